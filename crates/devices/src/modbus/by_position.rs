//! Something for each of a device's outputs, by its position at the gateway.

use std::ops::{Index, IndexMut};

/// A sorted list. A command looks each output up some thirty times, and a device's positions mostly
/// have no gaps, so a look-up first tries the place that this would give it.
#[derive(Clone)]
pub struct ByPosition<T>(Vec<(usize, T)>);

impl<T> ByPosition<T> {
    pub fn get(&self, position: usize) -> Option<&T> {
        Some(&self.0[self.find(position).ok()?].1)
    }

    /// Changes the one at this position, if there is one.
    pub fn modify(&mut self, position: usize, change: impl FnOnce(&mut T)) {
        if let Ok(at) = self.find(position) {
            change(&mut self.0[at].1);
        }
    }

    pub fn insert(&mut self, position: usize, item: T) {
        match self.find(position) {
            Ok(at) => self.0[at].1 = item,
            Err(at) => self.0.insert(at, (position, item)),
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(usize, T)> {
        self.0.iter()
    }

    #[inline]
    fn find(&self, position: usize) -> Result<usize, usize> {
        let guess = position.wrapping_sub(self.0.first().map_or(0, |it| it.0));
        match self.0.get(guess) {
            Some(it) if it.0 == position => Ok(guess),
            _ => self.0.binary_search_by_key(&position, |it| it.0),
        }
    }
}

impl<T> Default for ByPosition<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Index<usize> for ByPosition<T> {
    type Output = T;

    fn index(&self, position: usize) -> &T {
        self.get(position).expect("the output is this device's")
    }
}

impl<T> IndexMut<usize> for ByPosition<T> {
    fn index_mut(&mut self, position: usize) -> &mut T {
        let at = self.find(position).expect("the output is this device's");
        &mut self.0[at].1
    }
}

impl<T> IntoIterator for ByPosition<T> {
    type Item = (usize, T);
    type IntoIter = std::vec::IntoIter<(usize, T)>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<T> FromIterator<(usize, T)> for ByPosition<T> {
    fn from_iter<I: IntoIterator<Item = (usize, T)>>(items: I) -> Self {
        let mut items = Vec::from_iter(items);
        items.sort_by_key(|it| it.0);
        Self(items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_with_gaps_are_found_as_surely_as_those_without() {
        let mut outputs = ByPosition::from_iter([9, 3, 4].map(|it| (it, it)));
        for it in [6, 2, 4] {
            outputs.insert(it, it);
        }
        let found = (0..12).filter_map(|position| Some((position, *outputs.get(position)?)));
        assert!(found.eq([2, 3, 4, 6, 9].map(|it| (it, it))));
    }
}
