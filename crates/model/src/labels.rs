//! What people call points and their values. Control never reads any of it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

/// The names of a point's values, for one that stands for a mode or a state. Some may have none.
pub type States = BTreeMap<i32, String>;

pub(crate) static NO_STATES: States = States::new();

/// The name of a value, if it has one.
pub fn state_name(states: &States, value: f64) -> Option<&str> {
    states.get(&(value as i32)).filter(|_| value.fract() == 0.0).map(String::as_str)
}

/// The value that has this name, in any case.
pub fn state_value(states: &States, name: &str) -> Option<f64> {
    states.iter().find(|(_, it)| it.eq_ignore_ascii_case(name)).map(|(&value, _)| value.into())
}

/// Only the families that have a label take room, and equal texts and lists are kept once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Labels {
    /// In the order of ids.
    labels: Vec<Label>,
    /// End to end.
    descriptions: String,
    states: Vec<States>,
}

#[derive(Clone, Debug)]
struct Label {
    ids: Range<u32>,
    description: Range<u32>,
    states: u32,
}

impl Labels {
    /// No two of the ranges may overlap.
    pub fn new<'a>(all: impl IntoIterator<Item = (Range<u32>, &'a str, States)>) -> Self {
        let (mut new, mut texts, mut lists) = (Self::default(), HashMap::new(), HashMap::new());
        for (ids, text, states) in all.into_iter().filter(|it| !it.1.is_empty() || !it.2.is_empty())
        {
            let description = texts.entry(text).or_insert_with(|| {
                new.descriptions.push_str(text);
                (new.descriptions.len() - text.len()) as u32..new.descriptions.len() as u32
            });
            let states = *lists.entry(states).or_insert_with_key(|states| {
                new.states.push(states.clone());
                new.states.len() as u32 - 1
            });
            new.labels.push(Label { ids, description: description.clone(), states });
        }
        new.labels.sort_by_key(|label| label.ids.start);
        new.labels.shrink_to_fit();
        new.descriptions.shrink_to_fit();
        new
    }

    /// A point's description and states.
    pub fn of(&self, id: u32) -> (&str, &States) {
        let label = self.labels.get(self.labels.partition_point(|it| it.ids.end <= id));
        label.filter(|it| it.ids.contains(&id)).map_or(("", &NO_STATES), |it| {
            let text = it.description.start as usize..it.description.end as usize;
            (&self.descriptions[text], &self.states[it.states as usize])
        })
    }
}
