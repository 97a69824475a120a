//! What goes into one step of a section, and what comes out.

use std::time::Duration;

use baton_model::{Epoch, Forces, KeyId, LogPosition, Loops, OpenBooks, PointId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Offer, State};

/// What a gateway found in one scan. Actuators are named by their positions in its order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// When the inputs were read.
    pub taken: Stamp,
    /// How many cycles this life of the gateway had begun by then.
    pub number: u64,
    /// The inputs, in the configuration's order. A bad one is NaN.
    pub inputs: Vec<f32>,
    /// The actuators whose devices are out of reach.
    pub lost: Vec<u16>,
    /// The others whose devices have not confirmed how they stand, at some scan since the last command.
    pub unconfirmed: Vec<u16>,
    /// How often, in this life, something other than control has placed an actuator.
    pub upsets: u32,
    /// Where those were placed, until a command that has seen the last of them is obeyed.
    pub readback: Option<Readback>,
    /// Whether the gateway has never been driven, so that there is no past to be cautious about.
    pub is_new: bool,
}

/// Where the safe state or a device has put actuators, or where a starting gateway found them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Readback {
    /// An output for each actuator. It is NaN for one that control placed last. Any [lateness](Self::lateness) follows.
    pub outputs: Vec<f32>,
    /// Those that have been in the safe state.
    pub safe: Vec<u16>,
    /// Those of the last command of an earlier life, if its log is sure of them.
    pub latches: Option<Box<Latches>>,
}

impl Readback {
    /// Says that its gateway stood still, and so gave the safe state this late.
    pub fn note_lateness(&mut self, lateness: Duration) {
        self.outputs.push(lateness.as_secs_f32());
    }

    /// What was noted so, at a gateway with so many actuators.
    pub fn lateness(&self, actuators: usize) -> Option<Duration> {
        Duration::try_from_secs_f32(*self.outputs.get(actuators)?).ok()
    }
}

/// What control has decided that no device shows. It may never be saved, so the gateway logs it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latches {
    /// The motors with automatic control that are tripped, by position, each with its `.TRIP`.
    pub trips: Vec<(u16, u8)>,
    /// The alarms that are shelved or await an acknowledgement, by their position among the line's,
    /// in order, each with its `.TAKEN`. `None` if they are not known.
    #[serde(with = "packed")]
    pub alarms: Option<Vec<(u16, f32)>>,
}

/// A flood leaves thousands of alarms with one value, and a starting gateway sends them with each scan.
/// So each value goes once, with the steps from one of its alarms to the next: about a byte for each.
/// If few share a value it is shorter to give each its own, so none takes much over five.
mod packed {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    type Alarms = Option<Vec<(u16, f32)>>;
    /// By the bits of the value.
    type Steps = BTreeMap<u32, Vec<u16>>;

    #[derive(Serialize, Deserialize)]
    enum Packed {
        Unknown,
        ByValue(Steps),
        /// Each with the step from the last.
        OneByOne(Vec<(u16, f32)>),
    }

    /// What an alarm takes with a value of its own, and a value takes before its steps.
    const BYTES_ALONE: usize = 5;
    const BYTES_OF_VALUE: usize = 6;

    pub fn serialize<S: Serializer>(alarms: &Alarms, to: S) -> Result<S::Ok, S::Error> {
        let Some(alarms) = alarms else { return Packed::Unknown.serialize(to) };
        let steps = pack(alarms);
        let bytes_of_step = |step: &u16| 1 + step.checked_ilog2().unwrap_or(0) as usize / 7;
        let bytes = steps.values().flatten().map(bytes_of_step).sum::<usize>();
        if bytes + steps.len() * BYTES_OF_VALUE <= alarms.len() * BYTES_ALONE {
            return Packed::ByValue(steps).serialize(to);
        }
        let mut before = 0;
        let step = |&(number, taken): &(u16, f32)| {
            (number.wrapping_sub(std::mem::replace(&mut before, number)), taken)
        };
        Packed::OneByOne(alarms.iter().map(step).collect()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Alarms, D::Error> {
        let mut alarms = match Packed::deserialize(from)? {
            Packed::Unknown => return Ok(None),
            Packed::ByValue(steps) => unpack(steps),
            Packed::OneByOne(steps) => numbered(steps).collect(),
        };
        alarms.sort_by_key(|&(number, _)| number);
        Ok(Some(alarms))
    }

    fn pack(alarms: &[(u16, f32)]) -> Steps {
        let (mut steps, mut last) = (Steps::new(), BTreeMap::new());
        for &(number, taken) in alarms {
            let before = last.insert(taken.to_bits(), number).unwrap_or(0);
            steps.entry(taken.to_bits()).or_default().push(number.wrapping_sub(before));
        }
        steps
    }

    fn unpack(steps: Steps) -> Vec<(u16, f32)> {
        let of_value = |(taken, steps): (u32, Vec<u16>)| {
            numbered(steps.into_iter().map(move |step| (step, f32::from_bits(taken))))
        };
        steps.into_iter().flat_map(of_value).collect()
    }

    fn numbered(steps: impl IntoIterator<Item = (u16, f32)>) -> impl Iterator<Item = (u16, f32)> {
        steps.into_iter().scan(0_u16, |number, (step, taken)| {
            *number = number.wrapping_add(step);
            Some((*number, taken))
        })
    }
}

/// A value from behind another gateway.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Aged {
    /// The value, if it is good.
    pub value: Option<f64>,
    /// A loop's, if the point is its `.ACTUAL`.
    pub stance: crate::Stance,
    /// The longest ago that it can have been read.
    pub age: Duration,
}

impl Aged {
    /// Its value, in 32 bits if that is how those are shown.
    pub(crate) fn shortest(self) -> Option<f64> {
        let value = self.value?;
        let short = f64::from(value as f32);
        Some(if short == value || baton_model::as_shown(value as f32) == value {
            short
        } else {
            value
        })
    }
}

/// Everything that a step depends on, apart from the state.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// The gateway's scan.
    pub sample: Sample,
    /// The longest ago that it can have been taken.
    pub sample_age: Duration,
    /// The holder's.
    pub epoch: Epoch,
    /// The time since the state's last scan, on the holder's clock, if that is known.
    pub downtime: Duration,
    /// The newest that is known of each of [`Section::remote_points`](crate::Section::remote_points).
    pub remote: Vec<Option<Aged>>,
    /// Settings to take in place of those in the state.
    pub offers: Vec<Offer>,
    /// How far those cover the log. It is `None` if the step leaves entries for later.
    pub through: Option<LogPosition>,
    /// The keys of the saved stops beyond the state's position, each with the index of its entry, oldest first.
    pub stop_keys: Vec<(u64, KeyId)>,
    /// What the log has of each unit's present or last batch.
    pub books: OpenBooks,
    /// Whether a majority has lately confirmed that there are no others.
    pub is_confirmed: bool,
    /// The `.CMD` of each motor that reads blocks which may not yet show all that earlier writes do.
    pub unsettled: Vec<PointId>,
    /// The log's table of forces, as it is at [`Self::through`].
    pub forces: Forces,
}

/// The outcome of a step.
#[derive(Clone, Debug, PartialEq)]
pub struct Stepped {
    /// The next state, which holds the outputs.
    pub state: State,
    /// The actuators whose interlocks hold, or are in doubt. They begin no action.
    pub interlocked: Vec<u16>,
    /// Those of them that an interlock or a force has placed. Any action of theirs ends.
    pub forced: Vec<u16>,
    /// The loops that a fault has stopped.
    pub faulted: Loops,
    /// Those whose last move by hand has been taken back.
    pub dropped_moves: Loops,
    /// How long before the scan the oldest good value from behind another gateway may have been read.
    pub remote_lag: Duration,
}

impl From<State> for Stepped {
    fn from(state: State) -> Self {
        Self {
            state,
            interlocked: Vec::new(),
            forced: Vec::new(),
            faulted: Loops::default(),
            dropped_moves: Loops::default(),
            remote_lag: Duration::ZERO,
        }
    }
}
