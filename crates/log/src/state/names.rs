//! The registers' names. A line has thousands, so they lie end to end, and every copy of a state shares them.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Register;

/// In a message or on a disk, it is a map from name to register.
#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    text: String,
    /// In the order of the names.
    places: Vec<Place>,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    start: u32,
    end: u32,
    register: Register,
}

impl Names {
    pub fn get(&self, name: &str) -> Option<Register> {
        self.search(name).ok().map(|at| self.places[at].register)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, Register)> {
        self.places.iter().map(|it| (self.name_at(it), it.register))
    }

    pub fn insert(&mut self, name: &str, register: Register) {
        let (at, start) = (self.search(name).expect_err("it is new"), self.text.len() as u32);
        self.text.push_str(name);
        self.places.insert(at, Place { start, end: self.text.len() as u32, register });
    }

    fn search(&self, name: &str) -> Result<usize, usize> {
        self.places.binary_search_by(|it| self.name_at(it).cmp(name))
    }

    fn name_at(&self, place: &Place) -> &str {
        &self.text[place.start as usize..place.end as usize]
    }
}

impl PartialEq for Names {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Serialize for Names {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let map = BTreeMap::<&str, Register>::deserialize(from)?;
        let text = String::with_capacity(map.keys().map(|it| it.len()).sum());
        let mut names = Self { text, places: Vec::with_capacity(map.len()) };
        for (name, register) in map {
            names.insert(name, register);
        }
        Ok(names)
    }
}
