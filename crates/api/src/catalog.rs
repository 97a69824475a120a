//! The list of a line's points, loops and actuators.

use std::collections::BTreeMap;

use baton_model::Domain;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Role;

/// All that a line has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Catalog {
    /// Its points.
    pub points: Vec<CatalogPoint>,
    /// Its control loops.
    pub loops: Vec<CatalogLoop>,
    /// Its actuators.
    pub actuators: Vec<CatalogActuator>,
    /// The counts of its system alarms, which are read like points.
    #[serde(default)]
    pub alarm_counts: Vec<CatalogPoint>,
}

impl Catalog {
    /// The same, with the actuators and the counts among the points too. A point hides an actuator of its name.
    #[must_use]
    pub fn with_readables(mut self) -> Self {
        let taken =
            std::collections::HashSet::<&str>::from_iter(self.points.iter().map(|it| &*it.name));
        let readable = self.actuators.iter().filter(|it| !taken.contains(&*it.name));
        let points = Vec::from_iter(readable.map(|it| CatalogPoint {
            name: it.name.clone(),
            description: it.description.clone(),
            kind: Kind::Actuator,
            unit: "%".into(),
            min: 0.0,
            max: 100.0,
            whole: false,
            choices: Vec::new(),
            states: BTreeMap::new(),
            steers_program: false,
            in_recipe: None,
            moves: None,
            usage: None,
            role: None,
        }));
        self.points.extend(points);
        self.points.extend_from_slice(&self.alarm_counts);
        self
    }
}

/// One point of a catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CatalogPoint {
    /// Its tag.
    pub name: String,
    /// What people call it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// Who gives it values.
    pub kind: Kind,
    /// Its engineering unit.
    pub unit: String,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
    /// Whether it takes only whole numbers, as a choice or a code does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole: bool,
    /// The name of each of its values from 0, if it stands for a choice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub choices: Vec<String>,
    /// The names of its values, if it stands for a code, such as a trip. Some values may have none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub states: BTreeMap<i32, String>,
    /// Whether it is a written point that a program or phase goes by or assigns to, so that a change of it may start anything.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub steers_program: bool,
    /// What its recipe says, if it is the next batch's amount.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_recipe: Option<f64>,
    /// An actuator that follows this written point, or is switched, limited or controlled by it, however indirectly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moves: Option<String>,
    /// What it is for, if it is a written point: a `setting`, a `mode` that can move machinery, a `trip`, the next batch's `amount`, or a `record` that no backup keeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub usage: Option<baton_model::Usage>,
    /// The least role that may write it, if it is a written point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
}

impl CatalogPoint {
    /// Each of its values that has a name.
    pub fn names(&self) -> impl Iterator<Item = (i32, &String)> {
        (0..).zip(&self.choices).chain(self.states.iter().map(|(&value, name)| (value, name)))
    }

    /// The values that it takes.
    pub fn domain(&self) -> Domain<'_, String> {
        Domain { min: self.min, max: self.max, is_whole: self.whole, choices: &self.choices }
    }
}

/// Who gives a point its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Clients.
    Written,
    /// A gateway.
    Measured,
    /// The holder.
    Computed,
    /// An actuator's gateway. A copy lists those apart, and none among its points.
    Actuator,
}

impl From<baton_model::PointKind> for Kind {
    fn from(kind: baton_model::PointKind) -> Self {
        match kind {
            baton_model::PointKind::Written => Self::Written,
            baton_model::PointKind::Computed => Self::Computed,
            baton_model::PointKind::Measured(_) => Self::Measured,
        }
    }
}

/// One control loop of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CatalogLoop {
    /// Its tag.
    pub name: String,
    /// The point that it controls.
    pub pv: String,
    /// The point that holds its setpoint.
    pub sp: String,
    /// What it moves.
    pub actuator: String,
}

/// One actuator of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CatalogActuator {
    /// Its tag.
    pub name: String,
    /// What people call it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// The gateway that reaches it.
    pub gateway: String,
    /// Whether it takes one-shot actions.
    pub actions: bool,
    /// The written point that positions it, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<String>,
}
