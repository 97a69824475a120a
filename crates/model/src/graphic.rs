//! Process graphics: a drawing whose elements are bound to a unit's points.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;

use crate::{ActuatorId, PointId};

/// One unit's graphic. Control never reads it.
#[derive(Clone, Debug)]
pub struct Graphic {
    /// The unit's name.
    pub unit: String,
    /// The units of a family share it.
    pub drawing: Arc<Element>,
    /// The full tag of each name that the drawing uses.
    pub tags: BTreeMap<String, String>,
    /// The points among those.
    pub points: Vec<PointId>,
    /// And the actuators.
    pub actuators: Vec<ActuatorId>,
}

/// An SVG element. Its tag and its attributes' names are ours, and never a file's, so it cannot hold a script or a link.
#[derive(Debug, Serialize)]
pub struct Element {
    /// Such as `rect`.
    pub tag: &'static str,
    /// By name.
    pub attributes: BTreeMap<&'static str, String>,
    /// In the order in which they are drawn.
    pub children: Vec<Child>,
}

/// What an [`Element`] holds.
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum Child {
    /// Words.
    Text(String),
    /// Another element.
    Element(Element),
}
