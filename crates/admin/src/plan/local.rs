//! Finds the changes that were made to one line, and that files from elsewhere would overwrite.
//!
//! Those files go back to some edition of the line's. What the line has got since then, and they lack, is such a change.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_model::{Deed, Edition, Files, differing_entries};
use serde::Serialize;
use similar::{DiffOp, DiffTag};

use super::changes::{edits, printable};

/// Changes that a revision would overwrite.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Overwritten {
    /// The revisions since the edition that the new files go back to, each with its author.
    pub revisions: Vec<(u64, String)>,
    /// Each says where, and what the line has there now.
    pub changes: Vec<String>,
}

impl Overwritten {
    /// What the files of this deed would overwrite, if they replace the `running` ones.
    pub fn by(deed: &Deed, running: &Files) -> Option<Self> {
        let new = deed.revision.files();
        let editions = Vec::from_iter(deed.editions().skip_while(|it| it.files != *running));
        let base = if deed.editions.list.is_some() {
            last_from_a_list(&editions)?
        } else {
            // A file of one line's goes back to the edition that it is most like, or the newest of several.
            editions.iter().min_by_key(|edition| distance(&edition.files, &new))?
        };
        if base.files == *running {
            return None;
        }
        let mut changes = lost_keys(&base.files.text, &running.text, &new.text);
        for name in BTreeSet::from_iter(base.files.sources.keys().chain(running.sources.keys())) {
            let [base, running, new] = [&base.files, running, &new].map(|it| source(it, name));
            changes.extend(lost_lines(name, base, running, new));
        }
        let since = base.numbers.end() + 1..deed.revision.number();
        let applied = deed.history.iter().filter(|it| since.contains(&it.number));
        let revisions = applied.map(|it| (it.number, it.author.clone())).collect();
        (!changes.is_empty()).then_some(Self { revisions, changes })
    }
}

/// A list knows nothing of what has happened since the last, or since the line's first files. A rollback may have brought either back.
fn last_from_a_list(editions: &[Edition]) -> Option<&Edition> {
    let first = editions.last()?;
    let listed = Vec::from_iter(editions.iter().filter(|it| it.list.is_some()).chain([first]));
    editions.iter().find(|edition| listed.iter().any(|it| it.files == edition.files))
}

/// In keys of the line's file, and in lines of the others.
fn distance(old: &Files, new: &Files) -> usize {
    let differing = |old: &str, new: &str| -> usize {
        changed(old, new).iter().map(|it| it.old_range().len().max(it.new_range().len())).sum()
    };
    let names = BTreeSet::from_iter(old.sources.keys().chain(new.sources.keys()));
    let of_sources = names.into_iter().map(|name| differing(source(old, name), source(new, name)));
    let [old, new] = differing_entries([&old.text, &new.text]);
    let mut keys = 0;
    for entry in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        keys += match (old.get(entry), new.get(entry)) {
            (Some(old), Some(new)) => {
                let all = BTreeSet::from_iter(old.keys().chain(new.keys()));
                all.into_iter().filter(|&key| old.get(key) != new.get(key)).count()
            }
            _ => 1,
        };
    }
    keys + of_sources.sum::<usize>()
}

fn source<'a>(files: &'a Files, name: &str) -> &'a str {
    files.sources.get(name).map_or("", String::as_str)
}

fn changed(old: &str, new: &str) -> Vec<DiffOp> {
    let mut all = edits(old, new);
    all.retain(|edit| edit.tag() != DiffTag::Equal);
    all
}

/// One line of the file can declare a dozen things, so it is compared by keys.
fn lost_keys(base: &str, running: &str, new: &str) -> Vec<String> {
    let ([before, local], [now, then]) =
        (differing_entries([base, running]), differing_entries([running, new]));
    let mut lost = Vec::new();
    for entry @ (kind, tag) in BTreeSet::from_iter(before.keys().chain(local.keys())) {
        let name = format!("{kind} {tag}");
        match [before.get(entry), local.get(entry), now.get(entry), then.get(entry)] {
            [None, Some(_), Some(_), None] => lost.push(format!("{name}, which was added")),
            [Some(_), None, None, Some(_)] => lost.push(format!("{name}, which was removed")),
            [before, Some(local), Some(_), then] => {
                let keys = local.keys().chain(before.into_iter().flat_map(|it| it.keys()));
                for key in BTreeSet::from_iter(keys) {
                    let value = local.get(key);
                    if before.and_then(|it| it.get(key)) != value
                        && then.and_then(|it| it.get(key)) != value
                    {
                        lost.push(format!(
                            "{name}: {key} {}",
                            value.map_or("none", String::as_str)
                        ));
                    }
                }
            }
            _ => {}
        }
    }
    lost.iter().map(|it| printable(it)).collect()
}

fn lost_lines(name: &str, base: &str, running: &str, new: &str) -> Vec<String> {
    let (lines, coming) = (Vec::from_iter(running.lines()), changed(running, new));
    let mut lost = Vec::new();
    for local in changed(base, running) {
        let place = local.new_range();
        let is_overwritten = |lines: Range<usize>| {
            coming.iter().any(|edit| {
                let edited = edit.old_range();
                if lines.is_empty() {
                    !edit.new_range().is_empty()
                        && (edited.start..=edited.end).contains(&lines.start)
                } else {
                    edited.contains(&lines.start)
                }
            })
        };
        if place.is_empty() && is_overwritten(place.clone()) {
            lost.push(format!("{name}:{}: lines that were removed", place.start + 1));
        }
        for at in place.filter(|&at| is_overwritten(at..at + 1)) {
            lost.push(printable(&format!("{name}:{}: {}", at + 1, lines[at].trim())));
        }
    }
    lost
}
