//! The points of one journal, in the order of their names. A point's place in that order is its *rank*.
//!
//! In a file their units follow their names. Release 0.2.0 neither writes nor reads them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::code::{Spelling, damaged, items, pack, parse_first, unpack};
use crate::series::Unit;

#[derive(Default, PartialEq)]
pub struct Layout {
    /// End to end.
    names: String,
    entries: Vec<Entry>,
    /// Each once, for the entries to share.
    units: BTreeSet<Arc<str>>,
}

#[derive(PartialEq)]
struct Entry {
    start: u32,
    end: u32,
    is_measured: bool,
    unit: Unit,
}

impl Layout {
    /// Adds a point whose name sorts after all the others.
    pub fn push(&mut self, name: &str, is_measured: bool, unit: Option<&str>) {
        let unit = unit.map(|it| self.units.get(it).cloned().unwrap_or_else(|| it.into()));
        self.units.extend(unit.clone());
        let start = self.names.len() as u32;
        self.names.push_str(name);
        self.entries.push(Entry { start, end: self.names.len() as u32, is_measured, unit });
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A point's name, and whether it is a sensor.
    pub fn point(&self, rank: usize) -> (&str, bool) {
        (self.name_of(&self.entries[rank]), self.entries[rank].is_measured)
    }

    pub fn unit(&self, rank: usize) -> Unit {
        self.entries[rank].unit.clone()
    }

    pub fn rank_of(&self, name: &str) -> Option<usize> {
        self.entries.binary_search_by(|entry| self.name_of(entry).cmp(name)).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        let spell = |before: &mut _, (name, is_measured)| {
            Some((Spelling::of(name, std::mem::replace(before, name)), is_measured))
        };
        let names = Vec::from_iter((0..self.len()).map(|rank| self.point(rank)).scan("", spell));
        pack(&(names, Vec::from_iter(self.entries.iter().map(|entry| &entry.unit))))
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (mut layout, mut name) = (Self::default(), String::new());
        let plain = unpack(bytes)?;
        let (names, units) = parse_first::<Vec<(Spelling, bool)>>(&plain)?;
        let mut units = items::<Option<&str>>(units);
        for (spelling, is_measured) in names {
            spelling.follow(&mut name).ok_or_else(damaged)?;
            layout.push(&name, is_measured, units.next().flatten());
        }
        Ok(layout)
    }

    fn name_of(&self, entry: &Entry) -> &str {
        &self.names[entry.start as usize..entry.end as usize]
    }
}
