//! What is added, changed and removed, in the words of the files.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use baton_model::{Entries, Line, differing_entries, fingerprint_of_bytes};
use serde::Serialize;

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
    /// A digest of the texts that `keys` leaves out. Two edits of one file, or two additions under one tag, may differ.
    #[serde(skip)]
    unshown: u64,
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

/// The kind of a program's source, whose text is too long to show.
const FILE: &str = "file";

pub fn between(old: (&str, &Line), new: (&str, &Line)) -> Vec<Change> {
    let [of_old, of_new] = differing_entries([old.0, new.0]);
    let (old, new) = (with_sources(of_old, old.1), with_sources(of_new, new.1));
    let mut alike = BTreeMap::<_, (Vec<_>, u64)>::new();
    for entry @ (kind, tag) in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        let (verb, keys) = match (old.get(entry), new.get(entry)) {
            (None, _) => (Verb::Added, Vec::new()),
            (_, None) => (Verb::Removed, Vec::new()),
            (old, new) if old == new => continue,
            _ if kind == FILE => (Verb::Changed, Vec::new()),
            (Some(old), Some(new)) => (Verb::Changed, differences(old, new)),
        };
        let (tags, unshown) = alike.entry((verb, kind.clone(), keys)).or_default();
        tags.push(tag.clone());
        // A device's address is each line's own.
        if kind == FILE || (verb == Verb::Added && kind != "device") {
            let texts = format!("{unshown} {:?} {:?}", old.get(entry), new.get(entry));
            *unshown = fingerprint_of_bytes(texts.as_bytes());
        }
    }
    let change = |((verb, kind, keys), (tags, unshown))| Change { verb, kind, tags, keys, unshown };
    alike.into_iter().map(change).collect()
}

fn with_sources(mut all: Entries, line: &Line) -> Entries {
    for (path, text) in &line.sources {
        all.insert((FILE.into(), path.clone()), Rc::new([(String::new(), text.clone())].into()));
    }
    all
}

fn differences(old: &Keys, new: &Keys) -> Vec<String> {
    let keys = BTreeSet::from_iter(old.keys().chain(new.keys())).into_iter();
    let difference = |key: &String| {
        let [old, new] = [old, new].map(|it| it.get(key).map_or("none", String::as_str));
        (old != new).then(|| format!("{key} {old} -> {new}"))
    };
    keys.filter_map(difference).collect()
}
