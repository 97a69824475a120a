//! Programs in Structured Text, as the console shows them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether a program runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProgramState {
    /// Its tag.
    pub name: String,
    /// The point to write: 1 stops the program, and 0 lets it go on.
    pub fault: String,
    /// Why it has stopped, if it has.
    pub stopped: Option<String>,
    /// The line of its own file at which it faulted.
    pub line: Option<u32>,
    /// It is `stale` unless control is seen to run behind the program's gateway. The program may then not be running.
    pub quality: super::Quality,
}

/// A program's source, and the points that show its variables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// The path of its file, from the line's.
    pub file: String,
    /// That file's text.
    pub source: String,
    /// Its variables and externals that are points.
    pub variables: Vec<ListedVariable>,
}

/// One of a program's variables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedVariable {
    /// As the program writes it.
    pub name: String,
    /// The point to read or to watch.
    pub point: String,
    /// Its elementary type, such as `BOOL` or `TIME`.
    #[serde(rename = "type")]
    pub scalar: String,
    /// For an enumeration, the name of each value.
    pub members: BTreeMap<i32, String>,
}

/// The saved values of the line's `RETAIN` and `PERSISTENT` variables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Retained {
    /// Whether a majority has just confirmed that none is newer.
    pub confirmed: bool,
    /// By tag, those programs that retain anything.
    pub programs: BTreeMap<String, RetainedByProgram>,
}

/// What one program retains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetainedByProgram {
    /// Its own clock, by which its timers count.
    pub time_ms: u64,
    /// Each value as exact text, such as `TRUE`, `12.5`, `T#90000ms`, `Stirring` or `'lot 7'`.
    #[serde(deserialize_with = "baton_model::strict::distinct_keys")]
    pub variables: BTreeMap<String, String>,
}

/// Starts a program again from these values. A variable that is left out keeps its saved one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// Its tag.
    pub program: String,
    /// As they were read.
    pub values: RetainedByProgram,
    /// Only check that it can take them.
    #[serde(default)]
    pub dry_run: bool,
    /// Points are about to be restored too, so the program skips its scans until this is repeated without `wait`.
    /// If that takes over two seconds, it stops.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wait: bool,
}
