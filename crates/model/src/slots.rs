//! Tables by a node's id. A node keeps its id for as long as it is on the line, so ids have holes.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// Something for each of a line's copies, or for each of its gateways, at the index of its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots<T>(Vec<Option<T>>);

impl<T> Slots<T> {
    /// How many slots are taken.
    pub fn len(&self) -> usize {
        self.iter().count()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// What is in a slot.
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.0.get(slot)?.as_ref()
    }

    /// What is in a slot, to change.
    pub fn get_mut(&mut self, slot: usize) -> Option<&mut T> {
        self.0.get_mut(slot)?.as_mut()
    }

    /// Fills a slot, whatever it held.
    pub fn insert(&mut self, slot: usize, value: T) {
        self.0.resize_with(self.0.len().max(slot + 1), || None);
        self.0[slot] = Some(value);
    }

    /// Empties a slot. The others stay where they are.
    pub fn remove(&mut self, slot: usize) -> Option<T> {
        let removed = self.0.get_mut(slot)?.take();
        while self.0.pop_if(|last| last.is_none()).is_some() {}
        removed
    }

    /// What is in the slots that are taken, in order. Counting these does not give their ids.
    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.0.iter().flatten()
    }

    /// The same, to change.
    pub fn iter_mut(&mut self) -> <&mut Self as IntoIterator>::IntoIter {
        self.0.iter_mut().flatten()
    }

    /// Each slot that is taken, with what is in it.
    pub fn entries(&self) -> impl Iterator<Item = (usize, &T)> + Clone {
        self.0.iter().enumerate().filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    /// A table with the same slots taken.
    pub fn map<U>(&self, each: impl Fn(&T) -> U) -> Slots<U> {
        self.entries().map(|(slot, value)| (slot, each(value))).collect()
    }
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<(usize, T)> for Slots<T> {
    fn from_iter<I: IntoIterator<Item = (usize, T)>>(entries: I) -> Self {
        let mut slots = Self::default();
        entries.into_iter().for_each(|(slot, value)| slots.insert(slot, value));
        slots
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    #[track_caller]
    fn index(&self, slot: usize) -> &T {
        self.get(slot).expect("the line has no node with that id")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    #[track_caller]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.get_mut(slot).expect("the line has no node with that id")
    }
}

impl<'a, T> IntoIterator for &'a Slots<T> {
    type Item = &'a T;
    type IntoIter = std::iter::Flatten<std::slice::Iter<'a, Option<T>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, T> IntoIterator for &'a mut Slots<T> {
    type Item = &'a mut T;
    type IntoIter = std::iter::Flatten<std::slice::IterMut<'a, Option<T>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}
