//! Formulas: named sets of amounts for a recipe.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// All the formulas of a line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Formulas {
    /// Whether a majority has confirmed that these are the newest.
    pub confirmed: bool,
    /// By unit, recipe and name.
    pub formulas: Vec<Formula>,
}

/// The amounts that make one grade.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Formula {
    /// The unit's name.
    pub unit: String,
    /// The recipe's.
    pub recipe: String,
    /// Its own.
    pub name: String,
    /// It rises with every change. A batch's record names the one that it was given.
    pub version: u64,
    /// The name of the token that last changed it.
    pub who: String,
    /// When, since 1970.
    pub unix_ms: u64,
    /// By parameter. One that is left out has its recipe's amount.
    #[serde(deserialize_with = "baton_model::strict::distinct_keys")]
    pub amounts: BTreeMap<String, f64>,
    /// The unit of each of those, or the name of its choice.
    #[serde(rename = "as", deserialize_with = "baton_model::strict::distinct_keys")]
    pub meanings: BTreeMap<String, String>,
    /// Why no batch can start with it, if a revision has changed its recipe so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfit: Option<String>,
}

/// A change of one formula. No batch that has begun is affected.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FormulaRequest {
    /// The unit's name.
    pub unit: String,
    /// The recipe's.
    pub recipe: String,
    /// The formula's, of up to 32 characters.
    pub name: String,
    /// What to do.
    #[serde(default)]
    pub change: FormulaChange,
    /// Nothing changes unless the formula has this version, or with 0, unless there is none of that name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_version: Option<u64>,
    /// By parameter.
    #[serde(default)]
    pub amounts: BTreeMap<String, f64>,
    /// Nothing changes unless each of these parameters has that unit.
    #[serde(rename = "as", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub meanings: BTreeMap<String, String>,
}

/// What can be done to a formula.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FormulaChange {
    /// Gives it these amounts, and keeps its others. It is made if there is none.
    #[default]
    Set,
    /// The same, but drops its others.
    Replace,
    /// Removes it.
    Remove,
}
