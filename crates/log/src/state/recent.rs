//! What is remembered for a while.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

/// A map whose items expire in the order in which they were added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, String, V)>", into = "Vec<(u64, String, V)>")]
pub(super) struct Recent<V: Clone> {
    items: BTreeMap<String, V>,
    /// Each name with its time, oldest first.
    ages: VecDeque<(u64, String)>,
}

impl<V: Clone> Recent<V> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), ages: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.ages.len()
    }

    pub fn get(&self, name: &str) -> Option<&V> {
        self.items.get(name)
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut V> {
        self.items.get_mut(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &V)> {
        self.items.iter().map(|(name, item)| (name.as_str(), item))
    }

    pub fn insert(&mut self, time: u64, name: &str, item: V) {
        if self.items.insert(name.into(), item).is_none() {
            self.ages.push_back((time, name.into()));
        }
    }

    /// Forgets what is from before that time, and the oldest of the rest if there are more than `most`.
    pub fn expire(&mut self, before: u64, most: usize) {
        while self.len() > most || self.ages.front().is_some_and(|&(time, _)| time < before) {
            let (_, name) = self.ages.pop_front().expect("it is not empty");
            self.items.remove(&name);
        }
    }
}

impl<V: Clone> From<Vec<(u64, String, V)>> for Recent<V> {
    fn from(items: Vec<(u64, String, V)>) -> Self {
        let mut recent = Self::new();
        items.into_iter().for_each(|(time, name, item)| recent.insert(time, &name, item));
        recent
    }
}

impl<V: Clone> From<Recent<V>> for Vec<(u64, String, V)> {
    fn from(Recent { mut items, ages }: Recent<V>) -> Self {
        let with_item = |(time, name)| items.remove(&name).map(|item| (time, name, item));
        ages.into_iter().filter_map(with_item).collect()
    }
}
