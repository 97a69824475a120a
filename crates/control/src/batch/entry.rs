//! One line of a batch's record. It has names and no ids, so it means the same under every revision.

use baton_model::{BatchState, BookLine, HoldCause};
use serde::{Deserialize, Serialize};

use super::{Correction, PlannedParameter, PlannedStep};

/// Numbers, each with its name.
pub type Values = Vec<(String, f64)>;

/// What a line says. Disks hold these by number, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Entry {
    /// A batch began, whose [plan](super::Plan) has this digest.
    Begun { number: u32, recipe: String, digest: u64, parameters: Values, units: Vec<String> },
    /// From here on it ran under the revision of this number.
    Revision(u64),
    /// An operator's order was taken. It came in the log's entry of this `index`, or with 0, unsaved.
    Order { order: Order, index: u64 },
    /// The batch of this number entered a state.
    State { number: u32, state: BatchState },
    /// It is to be held, or a phase cannot help to end it, and `why` says so in words. If it `is_stranded`, it can only be stopped or aborted. `digest` is unused.
    Cause { cause: HoldCause, why: String, digest: u64, is_stranded: bool },
    /// A step began, and its phase, whose [footing](baton_model::Line::footing_of_phase) is this `shape`, is `Starting`.
    Step { step: String, phase: String, shape: u64, inputs: Values },
    /// A phase, and so its step, entered another state. One that a hold, a stop or an abort calls begins so, as `Starting`.
    Phase { phase: String, state: BatchState, outputs: Values },
    /// A phase gave its outputs.
    Report { phase: String, outputs: Values },
    /// It asked a question.
    Asked { phase: String, prompt: String, text: String, span: (f64, f64) },
    /// It withdrew that.
    Withdrawn { phase: String },
    /// An operator answered it. `index` is as in an order.
    Answered { phase: String, prompt: String, value: f64, index: u64 },
    /// An alarm entered the [state](crate::AlarmState) of this number.
    Alarm { alarm: String, state: u8 },
    /// The batch has so many lines that it gets no more alarms, and no more reports on request.
    Full,
    /// Some of its equipment was forced, bypassed, tripped, lost or set by hand, or is back to normal. `index` is as in an order.
    Upset { subject: String, text: String, value: Option<f64>, index: u64 },
    /// A reseed has given up earlier lines of the batch of this number, which began so.
    Gap { number: u32, recipe: Option<String>, parameters: Values },
    /// How one of its steps stood after that.
    Found { step: String, phase: String, state: BatchState },
    /// A step's turn has come, and it waits for some equipment that another unit has.
    Waiting { step: String, equipment: String, unit: String },
    /// The resume, or the batch's end, will put these written points back to these values: as a halt has found them, or a person has set them since.
    Kept { values: Values },
    /// It has no more steps in another unit, and has given that back.
    Released { unit: String },
    /// The batch's [plan](super::Plan) has these steps, from the position `first` on. Only its first line has the parameters.
    Plan {
        recipe: String,
        parameters: Vec<PlannedParameter>,
        first: u8,
        steps: Vec<PlannedStep>,
        is_last: bool,
    },
    /// The correction of this [serial](super::Wanted::serial) was taken. It has `replaced` the amounts of the parameters at these positions.
    /// If it has cut a step short, what that could move of the batch's equipment is `withheld` until a step that moves it runs.
    Corrected {
        serial: u64,
        by: String,
        correction: Correction,
        replaced: Vec<(u8, f64)>,
        withheld: Vec<String>,
    },
    /// It was not.
    Refused { serial: u64, by: String, correction: Correction, why: String },
    /// A correction has changed these inputs of a step that is half done.
    Inputs { phase: String, inputs: Values },
    /// An earlier batch of this one's unit may have left something in that unit, and another batch has yet to be warned.
    Leftovers { unit: String },
    /// After a gap: the JSON of its start's [label](super::Label).
    Label(Vec<u8>),
    /// A digest of the [footings](baton_model::Line::footing_of_unit) of its unit and of its steps' phases.
    Footing(u64),
}

/// What an operator can tell a batch. Disks hold these by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
#[allow(missing_docs, reason = "they are the commands of ISA-88")]
pub enum Order {
    Start,
    Hold,
    Restart,
    Stop,
    Abort,
    /// Runs one phase by hand.
    Run,
}

impl Entry {
    /// What a saved line says, unless a later release wrote it.
    pub fn of(line: &BookLine) -> Option<Self> {
        // An older first line has no units, and the zero stands for none.
        postcard::from_bytes(&[&line.body[..], &[0]].concat()).ok()
    }

    /// The phase that it is about, if any.
    pub fn phase(&self) -> Option<&str> {
        match self {
            Self::Step { phase, .. }
            | Self::Phase { phase, .. }
            | Self::Report { phase, .. }
            | Self::Inputs { phase, .. }
            | Self::Asked { phase, .. }
            | Self::Withdrawn { phase }
            | Self::Answered { phase, .. } => Some(phase),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_first_line_without_units_is_read() {
        let body = [&[0, 7, 1, b'R', 9, 1, 1, b'A'][..], &2.5_f64.to_le_bytes()].concat().into();
        let entry = Entry::of(&BookLine { number: 1, unix_ms: 0, body });
        let Some(Entry::Begun { number: 7, parameters, units, .. }) = entry else {
            panic!("{entry:?}")
        };
        assert_eq!((parameters, units), (vec![("A".into(), 2.5)], vec![]));
    }
}
