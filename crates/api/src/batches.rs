//! Batches: what a unit can make, where its batches stand, and their records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A unit that makes batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchUnit {
    /// Its name.
    pub unit: String,
    /// What it can make.
    pub recipes: Vec<Recipe>,
    /// What can be run by hand while a batch is held.
    #[serde(default)]
    pub phases: Vec<HandPhase>,
    /// Its latest batches, newest first.
    pub batches: Vec<Batch>,
    /// The number that a start must name. It goes on from the backup's, in a line that was made from one.
    #[serde(default)]
    pub next: u32,
    /// The number of the next batch, if the last has ended, and its start is saved but not yet on the record. It can be held, stopped or aborted.
    pub starting: Option<u32>,
    /// The state of its batch as control last showed it, which may be ahead of what is saved.
    pub live_state: Option<String>,
    /// It is `stale` at a copy that may lack the newest lines.
    pub quality: crate::Quality,
}

/// What a unit does to make one product.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Recipe {
    /// Its name.
    pub name: String,
    /// What can be chosen for each batch.
    pub parameters: Vec<RecipeParameter>,
}

/// A number that can be chosen when a batch is started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecipeParameter {
    /// Its name.
    pub name: String,
    /// Its engineering unit.
    pub unit: String,
    /// The least that it can be.
    pub min: f64,
    /// The most.
    pub max: f64,
    /// What the next batch gets unless its start gives another: the recipe's, or what has been written for that batch.
    pub initial: f64,
}

/// A phase that can be run by hand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HandPhase {
    /// Its name.
    pub name: String,
    /// What it can be given. A time is in seconds.
    pub inputs: Vec<Quantity>,
}

/// A number that an operator can give to a held batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quantity {
    /// Its name.
    pub name: String,
    /// Its engineering unit, if that is known.
    pub unit: String,
    /// The least that it can be.
    pub min: f64,
    /// The most.
    pub max: f64,
    /// What it is if it is left out. With none, it must be given.
    pub initial: Option<f64>,
}

/// Who has an actuator that batches own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ownership {
    /// Its tag.
    pub actuator: String,
    /// The tags of the phases and units that can own it.
    pub owners: Vec<String>,
    /// The step or the batch that has it now and its state, in words, as far as the record is saved.
    pub now: Option<String>,
}

/// One batch, as far as its record is saved on a majority.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// Counted from 1 in its unit.
    pub number: u32,
    /// Its recipe, unless the record has lost its first lines.
    pub recipe: Option<String>,
    /// Its lot number, if its start gave one.
    #[serde(default)]
    pub lot: Option<String>,
    /// The formula that its start named.
    #[serde(default)]
    pub formula: Option<String>,
    /// `running`, `holding`, `held`, `restarting`, `stopping`, `stopped`, `aborting`, `aborted` or `complete`.
    /// It is `ended` if a reseed has given up the lines that said how.
    pub state: String,
    /// The line of the record at which it entered that. An order to restart names it.
    pub line: u64,
    /// Why it is held, if it is.
    pub why: Option<String>,
    /// Whether it cannot be restarted: a revision has changed a phase that it needs, or its record has lost lines.
    pub is_stranded: bool,
    /// When it began, since 1970.
    pub began_ms: Option<u64>,
    /// When it ended, if it has.
    pub ended_ms: Option<u64>,
    /// The values that it was started with.
    pub parameters: BTreeMap<String, f64>,
    /// The amounts that an operator has given some of those since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub corrected: BTreeMap<String, f64>,
    /// How many corrections it has taken.
    #[serde(default)]
    pub corrections: u32,
    /// While it is held: its parameters as it began with them, each with its present amount.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub adjustable: Vec<Quantity>,
    /// The steps that have begun, in that order, and then those that it has yet to begin.
    pub steps: Vec<BatchStep>,
    /// What it is waiting to be told.
    pub questions: Vec<Question>,
}

impl Batch {
    /// What to tell the operator of one that is stranded.
    pub const WHEN_STRANDED: &str = "a revision has changed what it stands on, or its record has lost lines or is full. Stop or abort the batch";

    /// The state of one that is over, though its record does not say how.
    pub const UNKNOWN_END: &str = "ended";

    /// Whether its unit is free for the next.
    pub fn has_ended(&self) -> bool {
        ["stopped", "aborted", "complete", Self::UNKNOWN_END].contains(&&*self.state)
    }
}

/// One step of a batch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchStep {
    /// Its name in the recipe. An earlier run of one that was repeated, or of a hold's phase, has `.1` added, and a phase that was run by hand is `PHASE.hand1`.
    pub name: String,
    /// Its phase's tag. The points `TAG.Variable` show the phase's inputs and outputs live.
    pub phase: String,
    /// One of a batch's states, or `idle`, `starting` or `skipped`.
    pub state: String,
    /// When it began, since 1970.
    pub began_ms: Option<u64>,
    /// When it ended.
    pub ended_ms: Option<u64>,
    /// What the recipe asked of it.
    pub inputs: BTreeMap<String, f64>,
    /// What it last reported, such as the amount that it has charged. One that was no number is left out.
    pub outputs: BTreeMap<String, f64>,
    /// If its turn has come, and another unit has some of its equipment: which, and who.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<String>,
}

/// A prompt that waits for an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Question {
    /// The line of the record at which it was asked. An answer names it.
    pub line: u64,
    /// The step that asks.
    pub step: String,
    /// Its words.
    pub text: String,
    /// The least answer.
    pub min: f64,
    /// The greatest.
    pub max: f64,
    /// Whether it asks for how many seconds a timed dose has fed. The batch cannot be resumed until that is answered.
    #[serde(default)]
    pub settles_a_dose: bool,
}

/// All that is saved of one batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchRecord {
    /// The line's name.
    pub line_name: String,
    /// The unit's.
    pub unit: String,
    /// Whether it has every line since the batch began. A reseed can give some up.
    pub is_whole: bool,
    /// What the lines add up to.
    pub batch: Batch,
    /// In order.
    pub lines: Vec<RecordLine>,
}

/// One thing that happened in a batch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordLine {
    /// Its number. They rise by one over all of a unit's batches. Parameters, inputs and outputs share that of the line above.
    pub line: u64,
    /// When, by the clock of the holder of the time.
    pub unix_ms: Option<u64>,
    /// `begun`, `parameter`, `lot`, `formula`, `departure`, `revision`, `plan`, `state`, `cause`, `phase`, `input`, `report`, `output`, `asked`, `withdrawn`, `answered`, `order`, `alarm`, `upset`, `waiting`, `kept`, `setting` or `full`.
    /// A correction is a `correction`, with a `set` for each amount and a `withheld` for each actuator, or is `refused`.
    /// After a reseed that has given up lines there is a `gap`, and a `found` for each step.
    /// One that has ended also has `force`, `write`, `action` and `doubt`, which share the number of the line above.
    pub kind: String,
    /// The step in which it happened.
    pub step: Option<String>,
    /// The recipe, parameter, phase, variable, prompt, order, alarm or equipment that it is about.
    pub name: Option<String>,
    /// A quantity, an answer, or the number of a batch or a revision.
    pub value: Option<f64>,
    /// A state, a parameter's unit, or words.
    pub text: Option<String>,
    /// The name of the token that gave an order or an answer.
    pub by: Option<String>,
}

/// An operator's order. It names the batch that it is meant for, so it is safe to repeat, at any copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
pub enum BatchOrder {
    /// Starts the batch after the last, which must have ended.
    Start {
        /// The recipe's name.
        recipe: String,
        /// The batch's lot number: any text of 1 to 64 characters, on one line.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lot: Option<String>,
        /// The name of one of the recipe's formulas, which gives the amounts that `parameters` leaves out.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        formula: Option<String>,
        /// Any that are left out have their formula's amounts, or else their recipe's, or what has been written for this batch.
        #[serde(default)]
        parameters: BTreeMap<String, f64>,
        /// Nothing starts unless each of these parameters has that unit.
        #[serde(rename = "as", default, skip_serializing_if = "BTreeMap::is_empty")]
        units: BTreeMap<String, String>,
    },
    /// Has it wait, in a safe condition.
    Hold {},
    /// Lets it go on.
    Restart {
        /// The batch's `line`, while it is held.
        line: u64,
    },
    /// Ends it early, in good order.
    Stop {},
    /// Ends it as fast as can be.
    Abort {},
    /// Gives parameters of a held batch other amounts, for every step that is not yet complete.
    Set {
        /// The batch's `line`, while it is held.
        line: u64,
        /// Each within the span that it had when the batch began.
        parameters: BTreeMap<String, f64>,
    },
    /// Leaves out a step of a held batch, or the rest of it.
    Skip {
        /// The batch's `line`, while it is held.
        line: u64,
        /// The step's name.
        step: String,
    },
    /// Has a step of a held batch run again from its beginning, once the batch is restarted.
    Repeat {
        /// The batch's `line`, while it is held.
        line: u64,
        /// The step's name.
        step: String,
    },
    /// Runs one phase now, after which the batch is held again.
    Run {
        /// The batch's `line`, while it is held.
        line: u64,
        /// The phase's name.
        phase: String,
        /// Its inputs. A time is in seconds.
        #[serde(default)]
        inputs: BTreeMap<String, f64>,
    },
    /// Answers a question.
    Answer {
        /// The question's `line`.
        line: u64,
        /// The answer.
        value: f64,
    },
}

impl BatchOrder {
    /// What it is called, if it sets a batch going. Such an order is void once a later one has halted that batch.
    pub fn name_if_it_sets_going(&self) -> Option<&'static str> {
        match self {
            Self::Start { .. } => Some("start"),
            Self::Restart { .. } => Some("resume"),
            Self::Run { .. } => Some("order to run a phase"),
            _ => None,
        }
    }

    /// A start with these amounts, and no lot or formula.
    pub fn start(recipe: &str, parameters: BTreeMap<String, f64>) -> Self {
        let (lot, formula, units) = Default::default();
        Self::Start { recipe: recipe.into(), lot, formula, parameters, units }
    }
}

/// What became of an order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchReceipt {
    /// Whether the record shows that control has taken it. If not, control may still, within seconds: ask again.
    pub is_taken: bool,
    /// The batch as it then stood, if it had begun.
    pub batch: Option<Batch>,
}
