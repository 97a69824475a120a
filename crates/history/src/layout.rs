//! The points of one journal, in the order of their names. A point's place in that order is its *rank*.

use std::io;

use crate::code::{Spelling, damaged, pack, parse, unpack};

#[derive(Default, PartialEq)]
pub struct Layout {
    /// End to end.
    names: String,
    entries: Vec<Entry>,
}

#[derive(PartialEq)]
struct Entry {
    start: u32,
    end: u32,
    is_measured: bool,
}

impl Layout {
    /// Adds a point whose name sorts after all the others.
    pub fn push(&mut self, name: &str, is_measured: bool) {
        let start = self.names.len() as u32;
        self.names.push_str(name);
        self.entries.push(Entry { start, end: self.names.len() as u32, is_measured });
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A point's name, and whether it is a sensor.
    pub fn point(&self, rank: usize) -> (&str, bool) {
        (self.name_of(&self.entries[rank]), self.entries[rank].is_measured)
    }

    pub fn rank_of(&self, name: &str) -> Option<usize> {
        self.entries.binary_search_by(|entry| self.name_of(entry).cmp(name)).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        let spell = |before: &mut _, (name, is_measured)| {
            Some((Spelling::of(name, std::mem::replace(before, name)), is_measured))
        };
        pack(&Vec::from_iter((0..self.len()).map(|rank| self.point(rank)).scan("", spell)))
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (mut layout, mut name) = (Self::default(), String::new());
        for (spelling, is_measured) in parse::<Vec<(Spelling, bool)>>(&unpack(bytes)?)? {
            spelling.follow(&mut name).ok_or_else(damaged)?;
            layout.push(&name, is_measured);
        }
        Ok(layout)
    }

    fn name_of(&self, entry: &Entry) -> &str {
        &self.names[entry.start as usize..entry.end as usize]
    }
}
