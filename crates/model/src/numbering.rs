//! Ids that keep their meaning from one revision to the next.
//!
//! An id is given once, and never to another name. What a revision removes keeps its id, and has it
//! again if its name returns. So two nodes on different revisions never mean different things by one id.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::{Line, NodeIds, PointKind};

/// Every id that a line has given out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// In the order of their ids.
    pub(crate) points: Vec<Run>,
    pub(crate) keys: Keys,
    /// The nodes' slots.
    pub nodes: NodeIds,
}

/// Points whose ids and names both count up from the first's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub kind: PointKind,
    pub first: String,
    pub count: u32,
}

/// The stable numbers of what is otherwise known by its position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    /// By [`ActuatorKey`](crate::ActuatorKey).
    pub actuators: Roll,
    /// By [`Alarm::key`](crate::Alarm::key).
    pub alarms: Roll,
}

/// Names, one to a line, numbered in the order in which they first appeared.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll(String);

impl Line {
    /// Whether a node that runs `earlier` can change to this line as it runs: every id means what it did.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        let extends = |ours: &Roll, theirs: &Roll| ours.0.starts_with(&theirs.0);
        self.common_ground() == earlier.common_ground()
            && self.catalog.extends(&earlier.catalog)
            && extends(&self.keys.actuators, &earlier.keys.actuators)
            && extends(&self.keys.alarms, &earlier.keys.alarms)
    }
}

impl Roll {
    /// Every name that has had a number, in order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.lines()
    }

    /// The name that has this number, or an empty one.
    pub fn name(&self, number: u16) -> &str {
        self.names().nth(number.into()).unwrap_or_default()
    }

    /// The number of each of these names, unless the numbers have run out.
    pub(crate) fn enrol<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> Option<Vec<u16>> {
        let known: HashMap<_, _> = self.names().zip(0..).collect();
        let (mut added, mut next) = (String::new(), known.len()..);
        let number = |name| {
            let number = known.get(name).copied().or_else(|| {
                added.extend([name, "\n"]);
                next.next()
            });
            number?.try_into().ok()
        };
        let numbers = names.map(number).collect();
        self.0.push_str(&added);
        numbers
    }
}
