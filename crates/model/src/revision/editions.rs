//! The files of a line's earlier revisions, each as the lines by which it differs from the next.
//!
//! They travel in the deed, so whatever keeps a line's revision keeps them too. See `journal/decisions/what-changed-can-be-read.md`.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use similar::{Algorithm, DiffTag, capture_diff_slices};

use crate::{Deed, Revision, Sources};

/// Every node holds a deed, so the oldest editions go once all take more than this. The plant's directory keeps those.
const MOST_BYTES: usize = 64 << 10;

/// A line's file, with the programs and drawings that it names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Files {
    /// The line's file.
    pub text: String,
    /// The others, by name.
    pub sources: Sources,
}

/// The files that some revisions in a row have had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edition {
    /// Those revisions. A change of nodes takes several.
    pub numbers: RangeInclusive<u64>,
    /// A digest of all the files of the list that made them, if one did.
    pub list: Option<u64>,
    /// The files.
    pub files: Files,
}

/// What a deed has of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Editions {
    /// The first revision that had the deed's own files. An earlier release has left that zero.
    since: u64,
    /// See [`Edition::list`].
    pub list: Option<u64>,
    /// The newest comes first.
    earlier: Vec<Packed>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Packed {
    numbers: RangeInclusive<u64>,
    list: Option<u64>,
    text: Vec<Piece>,
    sources: BTreeMap<String, Vec<Piece>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Piece {
    /// These lines of the next edition's file of that name.
    Shared(Range<usize>),
    Own(String),
}

impl Revision {
    /// Its files.
    pub fn files(&self) -> Files {
        Files { text: self.text.clone(), sources: self.sources.clone() }
    }
}

impl Deed {
    /// All that it has, from its own back to the oldest.
    pub fn editions(&self) -> impl Iterator<Item = Edition> + use<> {
        let Editions { since, list, earlier } = self.editions_in_full();
        let numbers = since..=self.revision.number();
        let own = Edition { numbers, list, files: self.revision.files() };
        let mut earlier = earlier.into_iter();
        std::iter::successors(Some(own), move |next| earlier.next()?.unpack(&next.files))
    }

    /// The deed of an earlier release has only the files that it replaces.
    fn editions_in_full(&self) -> Editions {
        if self.editions.since != 0 {
            return self.editions.clone();
        }
        Editions::after(None, &self.replaces, &self.revision)
    }
}

impl Editions {
    /// Those of the deed that follows the `last`. A line that has had none runs `first`.
    pub(super) fn after(last: Option<&Deed>, first: &Revision, next: &Revision) -> Self {
        let (mut editions, before) = match last {
            Some(last) => (last.editions_in_full(), &last.revision),
            None => (Self { since: first.number(), ..Self::default() }, first),
        };
        if (&before.text, &before.sources) == (&next.text, &next.sources) {
            return editions;
        }
        let pack = |(name, text): (&String, &String)| {
            (name.clone(), pieces(text, next.sources.get(name).map_or("", String::as_str)))
        };
        let packed = Packed {
            numbers: editions.since..=before.number(),
            list: editions.list,
            text: pieces(&before.text, &next.text),
            sources: before.sources.iter().map(pack).collect(),
        };
        editions.earlier.insert(0, packed);
        let mut bytes = 0;
        editions.earlier.retain(|packed| {
            bytes += postcard::to_stdvec(packed).expect("an edition is plain data").len();
            bytes <= MOST_BYTES
        });
        Self { since: next.number(), list: None, ..editions }
    }

    /// Makes room in a deed that is too large. Returns whether there was anything to give up.
    pub(super) fn drop_the_older_half(&mut self) -> bool {
        let had_any = !self.earlier.is_empty();
        self.earlier.truncate(self.earlier.len() / 2);
        had_any
    }
}

impl Packed {
    fn unpack(self, next: &Files) -> Option<Edition> {
        let mut files = Files { text: joined(&self.text, &next.text)?, sources: Sources::new() };
        for (name, pieces) in self.sources {
            let text = joined(&pieces, next.sources.get(&name).map_or("", String::as_str))?;
            files.sources.insert(name, text);
        }
        Some(Edition { numbers: self.numbers, list: self.list, files })
    }
}

fn lines(text: &str) -> Vec<&str> {
    text.split_inclusive('\n').collect()
}

fn pieces(text: &str, next: &str) -> Vec<Piece> {
    let (own, mut pieces) = (lines(text), Vec::new());
    for edit in capture_diff_slices(Algorithm::Patience, &lines(next), &own) {
        match edit.tag() {
            DiffTag::Equal => pieces.push(Piece::Shared(edit.old_range())),
            DiffTag::Insert | DiffTag::Replace => {
                pieces.push(Piece::Own(own[edit.new_range()].concat()));
            }
            DiffTag::Delete => {}
        }
    }
    pieces
}

fn joined(pieces: &[Piece], next: &str) -> Option<String> {
    let (next, mut text) = (lines(next), String::new());
    for piece in pieces {
        match piece {
            Piece::Shared(range) => text.extend(next.get(range.clone())?.iter().copied()),
            Piece::Own(own) => text.push_str(own),
        }
    }
    Some(text)
}
