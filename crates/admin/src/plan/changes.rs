//! What is added, changed and removed, in the words of the files.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use baton_model::{Entries, Files, Sources, differing_entries, fingerprint_of_bytes};
use serde::Serialize;
use similar::{Algorithm, DiffOp, TextDiff, capture_diff_slices};

/// One difference, and all that have it.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Change {
    /// What happens to them.
    pub verb: Verb,
    /// What they are, such as `loop`.
    pub kind: String,
    /// Which.
    pub tags: Vec<String>,
    /// The keys that differ, such as `gain 0.6 -> 0.8`.
    pub keys: Vec<String>,
    /// Of a program or a drawing, the lines that differ, as a unified diff has them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<String>,
    /// A digest of all that the added ones declare, since two edits may add different things under one tag.
    #[serde(skip)]
    added: u64,
}

/// What happens to something that a file declares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are the words themselves")]
pub enum Verb {
    Added,
    Changed,
    Removed,
}

type Keys = BTreeMap<String, String>;

/// The kind of a program's source, or of a drawing's.
const FILE: &str = "file";
/// So many lines that are the same are shown around each that differs.
const CONTEXT: usize = 2;

/// How two sets of a line's files differ. Neither has to be one that this release can run.
pub fn between(old: &Files, new: &Files) -> Vec<Change> {
    let [of_old, of_new] = differing_entries([&old.text, &new.text]);
    let (old, new) = (with_sources(of_old, &old.sources), with_sources(of_new, &new.sources));
    let mut alike = BTreeMap::<_, (Vec<_>, u64)>::new();
    for entry @ (kind, tag) in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        let (verb, keys, lines) = match (old.get(entry), new.get(entry)) {
            (None, _) => (Verb::Added, Vec::new(), Vec::new()),
            (_, None) => (Verb::Removed, Vec::new(), Vec::new()),
            (old, new) if old == new => continue,
            (Some(old), Some(new)) if kind == FILE => {
                (Verb::Changed, Vec::new(), unified(&old[""], &new[""]))
            }
            (Some(old), Some(new)) => (Verb::Changed, differences(old, new), Vec::new()),
        };
        let (tags, added) = alike.entry((verb, kind.clone(), keys, lines)).or_default();
        tags.push(tag.clone());
        // A device's address is each line's own.
        if verb == Verb::Added && kind != "device" {
            *added = fingerprint_of_bytes(format!("{added} {:?}", new[entry]).as_bytes());
        }
    }
    let change = |((verb, kind, keys, lines), (tags, added))| Change {
        verb,
        kind,
        tags,
        keys,
        lines,
        added,
    };
    alike.into_iter().map(change).collect()
}

fn with_sources(mut all: Entries, sources: &Sources) -> Entries {
    for (path, text) in sources {
        all.insert((FILE.into(), path.clone()), Rc::new([(String::new(), text.clone())].into()));
    }
    all
}

/// The way that lines end is no difference: an editor on another system changes that in all of them.
pub(super) fn edits(old: &str, new: &str) -> Vec<DiffOp> {
    let [old, new] = [old, new].map(|text| Vec::from_iter(text.lines()));
    capture_diff_slices(Algorithm::Patience, &old, &new)
}

fn unified(old: &str, new: &str) -> Vec<String> {
    let [old, new] = [old, new].map(|text| Vec::from_iter(text.lines()));
    let diff = TextDiff::configure().algorithm(Algorithm::Patience).diff_slices(&old, &new);
    let mut lines = Vec::new();
    for hunk in diff.unified_diff().context_radius(CONTEXT).iter_hunks() {
        lines.push(hunk.header().to_string());
        lines.extend(hunk.iter_changes().map(|line| format!("{}{}", line.tag(), line.value())));
    }
    lines
}

/// A file's text must not steer the terminal that shows it.
pub(super) fn printable(text: &str) -> String {
    text.replace(|it: char| it.is_control() && it != '\t', "\u{fffd}")
}

fn differences(old: &Keys, new: &Keys) -> Vec<String> {
    let keys = BTreeSet::from_iter(old.keys().chain(new.keys())).into_iter();
    let difference = |key: &String| {
        let [old, new] = [old, new].map(|it| it.get(key).map_or("none", String::as_str));
        (old != new).then(|| format!("{key} {old} -> {new}"))
    };
    keys.filter_map(difference).collect()
}
