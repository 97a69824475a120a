//! The points of one journal, in the order of their names. A point's place in that order is its *rank*.
//!
//! In a file their units follow their names. Release 0.2.0 neither writes nor reads them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::code::{Spelling, damaged, items, pack, parse_first, unpack};
use crate::series::Unit;

#[derive(Default, PartialEq)]
pub struct Layout {
    /// End to end.
    names: String,
    /// For each point: where its name ends, and its place in `traits`.
    entries: Vec<(u32, u32)>,
    /// Whether a point is a sensor, and its unit. Thousands share a few of these.
    traits: Vec<(bool, Unit)>,
    places: BTreeMap<(bool, Unit), u32>,
}

impl Layout {
    /// Adds a point whose name sorts after all the others.
    pub fn push(&mut self, name: &str, is_measured: bool, unit: Option<&str>) {
        let place =
            self.places.entry((is_measured, unit.map(Arc::from))).or_insert_with_key(|it| {
                self.traits.push(it.clone());
                self.traits.len() as u32 - 1
            });
        self.names.push_str(name);
        self.entries.push((self.names.len() as u32, *place));
    }

    /// Call it after the last point.
    pub fn shrink_to_fit(&mut self) {
        self.names.shrink_to_fit();
        self.entries.shrink_to_fit();
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A point's name, and whether it is a sensor.
    pub fn point(&self, rank: usize) -> (&str, bool) {
        (self.name_of(rank), self.traits_of(rank).0)
    }

    pub fn unit(&self, rank: usize) -> Unit {
        self.traits_of(rank).1.clone()
    }

    pub fn rank_of(&self, name: &str) -> Option<usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.name_of(middle).cmp(name) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Some(middle),
                Ordering::Greater => high = middle,
            }
        }
        None
    }

    pub fn encode(&self) -> Vec<u8> {
        let spell = |before: &mut _, (name, is_measured)| {
            Some((Spelling::of(name, std::mem::replace(before, name)), is_measured))
        };
        let names = Vec::from_iter((0..self.len()).map(|rank| self.point(rank)).scan("", spell));
        pack(&(names, Vec::from_iter((0..self.len()).map(|rank| &self.traits_of(rank).1))))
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
        layout.shrink_to_fit();
        Ok(layout)
    }

    fn name_of(&self, rank: usize) -> &str {
        let start = rank.checked_sub(1).map_or(0, |before| self.entries[before].0);
        &self.names[start as usize..self.entries[rank].0 as usize]
    }

    fn traits_of(&self, rank: usize) -> &(bool, Unit) {
        &self.traits[self.entries[rank].1 as usize]
    }
}
