//! What is remembered for a while.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A map whose items expire in the order in which they were added.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Recent<K, V> {
    items: BTreeMap<K, V>,
    /// Each name with its time, oldest first.
    ages: VecDeque<(u64, K)>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), ages: VecDeque::new() }
    }
}

impl<K: Clone + Ord, V> Recent<K, V> {
    pub fn len(&self) -> usize {
        self.ages.len()
    }

    pub fn get(&self, name: &K) -> Option<&V> {
        self.items.get(name)
    }

    pub fn get_mut(&mut self, name: &K) -> Option<&mut V> {
        self.items.get_mut(name)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        self.items.iter()
    }

    pub fn oldest_first(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.ages.iter().map(|(_, name)| (name, &self.items[name]))
    }

    pub fn insert(&mut self, time: u64, name: K, item: V) {
        if self.items.insert(name.clone(), item).is_none() {
            self.ages.push_back((time, name));
        }
    }

    /// Makes an item as young as this time.
    pub fn renew(&mut self, time: u64, name: &K) {
        let at = self.ages.iter().rposition(|it| it.1 == *name);
        if let Some((_, name)) = at.and_then(|at| self.ages.remove(at)) {
            self.ages.push_back((time, name));
        }
    }

    /// Forgets what is from before that time, but for the newest so many.
    pub fn expire(&mut self, before: u64, spared: usize) {
        while self.len() > spared
            && let Some((_, name)) = self.ages.pop_front_if(|(time, _)| *time < before)
        {
            self.items.remove(&name);
        }
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for Recent<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.ages.iter().map(|(time, name)| (time, name, &self.items[name])))
    }
}

impl<'de, K: Clone + Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de>
    for Recent<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (items, mut recent) = (Vec::deserialize(deserializer)?, Self::default());
        for (time, name, item) in items {
            recent.insert(time, name, item);
        }
        Ok(recent)
    }
}
