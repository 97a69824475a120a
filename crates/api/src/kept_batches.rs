//! Ended batches, which a line keeps for good: side by side for people, and whole for a backup.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::{IntoParams, ToSchema};

/// Which ended batches to compare.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ComparisonQuery {
    /// Only those of this unit.
    pub unit: Option<String>,
    /// Only those of this recipe.
    pub recipe: Option<String>,
    /// Only those of this formula.
    pub formula: Option<String>,
    /// Only those whose lot numbers have this text, in either case.
    pub lot: Option<String>,
    /// How many at most: 50, unless you say.
    #[param(maximum = 65_535)]
    pub last: Option<u16>,
    /// The `next` of the page before.
    pub before: Option<String>,
}

/// A page of ended batches, newest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    /// A row for each.
    pub batches: Vec<ComparedBatch>,
    /// If there may be earlier ones: what to give as `before`. A search looks at 500 batches for each page, so one can be empty.
    pub next: Option<String>,
    /// Whether this copy may lack some that another has.
    pub incomplete: bool,
    /// Those of the unit, or of all, that it knows of and has no sound file of. Any of them may meet the query.
    pub missing: Vec<MissingBatches>,
}

/// A run of ended batches whose files are damaged or gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissingBatches {
    /// Their unit's name.
    pub unit: String,
    /// The number of the first.
    pub first: u32,
    /// That of the last.
    pub last: u32,
}

impl MissingBatches {
    /// A warning that names the first few.
    pub fn warning(all: &[Self]) -> Option<String> {
        const MOST_NAMED: usize = 10;
        let mut names = Vec::new();
        for Self { unit, first, last } in all.iter().take(MOST_NAMED) {
            let more = if first < last { format!(" to {last}") } else { String::new() };
            names.push(format!("{unit} batch {first}{more}"));
        }
        let (names, more) =
            (names.join(", "), if all.len() > MOST_NAMED { " and more" } else { "" });
        (!all.is_empty()).then(|| {
            format!(
                "this lacks {names}{more}, of which there is no sound file: keep any older backup"
            )
        })
    }
}

/// One row of that table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ComparedBatch {
    /// Its unit's name.
    pub unit: String,
    /// Its number there.
    pub number: u32,
    /// Its lot number.
    pub lot: Option<String>,
    /// Its recipe.
    pub recipe: Option<String>,
    /// Its formula.
    pub formula: Option<String>,
    /// How it ended.
    pub state: String,
    /// When it began, since 1970.
    pub began_ms: Option<u64>,
    /// Its times, amounts and results. Each has its column's name, which is the same in every batch that has it.
    pub figures: Vec<Figure>,
}

/// One cell of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Figure {
    /// `batch time (s)`, `time held (s)`, `corrections taken`, `Parameter (unit)`, `STEP time (s)`, or `STEP.Name` for an output or an answer.
    pub name: String,
    /// Its value.
    pub value: f64,
}

/// A page of the files of ended batches, newest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeptBatches {
    /// The files.
    pub batches: Vec<KeptBatch>,
    /// If there may be earlier ones: what to give as `before`.
    pub next: Option<String>,
    /// Whether this copy may lack some that another has.
    pub incomplete: bool,
    /// All that it knows of and has no sound file of.
    pub missing: Vec<MissingBatches>,
}

/// One such file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeptBatch {
    /// Its name, which begins with its unit and number.
    pub name: String,
    /// Its lot number, for people.
    pub lot: Option<String>,
    /// The JSON of its record, gzipped and in Base64.
    #[serde(serialize_with = "to_base64", deserialize_with = "from_base64")]
    #[schema(value_type = String)]
    pub packed: Vec<u8>,
}

fn to_base64<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
