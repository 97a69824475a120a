//! Everything that travels on the lease plane's socket.

use std::time::Duration;

use baton_control::{Patch, Sample};
use baton_lease::{Cause, Proof, Report};
use baton_model::{
    Action, ActionId, BootId, Epoch, GatewayId, KeyId, LogPosition, Loops, Outcome, OverrideId,
    PointId, RevisionId, Stamp,
};
use baton_points::Refill;
use baton_wire::Packet;
use serde::{Deserialize, Serialize};

use crate::{Hearsay, Heartbeat, HolderHistory, Parcel, Permit, StateId};

/// A message between a line's drivers and gateways.
#[expect(clippy::large_enum_variant, reason = "most messages are scans, and none is stored")]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// About who may drive.
    Lease(baton_lease::Message),
    /// From a gateway to the copy that owns its fence.
    Scan(Scan),
    /// From a gateway to the copies that need no inputs, with its [`Scan::in_flight_for`].
    Beacon(Report, #[serde(deserialize_with = "baton_model::bounded::span")] Duration),
    /// From the holder to a gateway.
    Command(Command),
    /// From any copy to a gateway: how did this action end? The holder adds its epoch, which makes
    /// it an order to run the action if it has not. The stamp is the copy's own.
    Pursue(Action, Option<Epoch>, Stamp, RevisionId),
    /// From a gateway to a copy.
    Outcome(ActionId, Outcome),
    /// From a gateway to every copy, for operators to see.
    HolderHistory(HolderHistory),
    /// From the holder to a gateway whose scan names a state that the holder lacks, with that sending's stamp.
    Want(StateId, Stamp),
    /// Between this life of one of them and the other: part of a state, or a receipt for one.
    Packet(BootId, Packet),
    /// From a copy that has just started, and would show no alarms until the next history was due.
    WantHistory,
    /// From the holder, with its own stamp, to a gateway whose sensors others need and whose scans are not coming.
    WantInputs(Stamp),
    /// The answer of one that is starting. It may not be driven for seconds, but it can read.
    Inputs {
        /// The holder's stamp.
        asked: Stamp,
        /// How old the oldest good reading is now.
        #[serde(deserialize_with = "baton_model::bounded::span")]
        age: Duration,
        /// What it last read.
        sample: Sample,
        /// The revision that it runs.
        revision: RevisionId,
    },
    /// From a gateway that is timing an action to every copy, in case its own clock stands still.
    WantTime(Stamp),
    /// The answer.
    Time {
        /// The gateway's stamp.
        asked: Stamp,
        /// That of the copy's machine.
        at: Stamp,
        /// The same moment in the copy's present life, by which its pings are dated.
        in_life: Stamp,
    },
    /// Between a gateway and a copy, when one may have lost the ids of some actions.
    Refill(Refill),
    /// From the copy that claims this epoch to a last holder that may not hear the restarted gateways:
    /// the life of each gateway that has obeyed nobody.
    WantStates(Epoch, Vec<(GatewayId, BootId)>),
    /// Between a copy that cannot save a stop, and the holder.
    Direct(Direct),
    /// From the holder to a paired gateway that is not to write.
    Heartbeat(Box<Heartbeat>),
    /// From the holder, with its own stamp, to a pair's writer that is late.
    Check(Stamp),
    /// A paired gateway's answer to either, or to a command once its writes have ended, with the holder's stamp.
    Receipt(Stamp, Report),
    /// From a paired gateway to its partner: it would show their sensors, and this is the last state that it obeyed.
    WouldShow(Option<StateId>),
    /// Between two nodes' [couriers](crate::Courier).
    Parcel(Parcel),
    /// Between two copies: which revision have you heard of?
    Hearsay(Hearsay),
}

/// How stops go round the log. The holder answers the first and the third.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Direct {
    /// From a copy whose clients wait, to every other.
    WantStamp,
    /// The holder's.
    Stamp(Stamp),
    /// Those whose clients still waited when the stamp came.
    Stops {
        /// That stamp.
        echo: Stamp,
        /// The revision that their ids are of.
        revision: RevisionId,
        /// Oldest first.
        stops: Vec<Stop>,
    },
    /// Every gateway that these concern has obeyed a command that has them.
    Stopped(RevisionId, Vec<Stopped>),
}

/// Some of the stops of one write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    /// The write's, which its entry has too.
    pub key: KeyId,
    /// The time from the stamp's arrival to its deadline.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub left: Duration,
    /// Its points, and their marks.
    pub values: Vec<(PointId, f64)>,
}

/// Those that have been carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stopped {
    /// The write's.
    pub key: KeyId,
    /// Their points.
    pub points: Vec<PointId>,
    /// The id of their overrides.
    pub id: OverrideId,
    /// And their base.
    pub base: LogPosition,
}

/// One reading of a gateway's inputs. It is sent again until its command comes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// How the gateway stands at this sending.
    pub report: Report,
    /// What it read.
    pub sample: Sample,
    /// How old the oldest good reading already was when the sample was taken.
    pub input_lag: Duration,
    /// How long after its cycle's beginning a spare took it.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub into_its_cycle: Duration,
    /// The positions in its read-back that may only show the last writes of its partner, or of its earlier life.
    pub inherited: Vec<u16>,
    /// Whether the command for it is still owed.
    pub awaits_command: bool,
    /// Whether it is a pair's writer that has left a device's only connection for want of the holder's word.
    /// Such a scan lacks that device's readings, and asks only for the word.
    pub awaits_connections: bool,
    /// The state of the last command that this life of the gateway has obeyed.
    pub state: Option<StateId>,
    /// The revision that its ids, and that state, are of.
    pub revision: RevisionId,
    /// That state's digest, if it has been carried from an earlier revision.
    pub carried: Option<u64>,
    /// For how long a command is probably still on its way, and is not to be sent again.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub in_flight_for: Duration,
}

impl Scan {
    /// Whether `other` has overtaken it. Two scans can be sent in one instant, as a gateway wakes.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        self.report.quote.stamp.precedes(other.report.quote.stamp)
            || self.sample.taken.precedes(other.sample.taken)
    }

    /// When its oldest good reading was taken.
    pub fn read(&self) -> Stamp {
        self.sample.taken.earlier_by(self.input_lag)
    }
}

/// Outputs for all of one gateway's actuators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// Why it may be obeyed.
    pub proof: Proof,
    /// Why its sender was elected, for the gateway's [`HolderHistory`]. A survivor was not.
    pub cause: Option<Cause>,
    /// `None` leaves the actuators where they are, while the holder waits for a state, or with none for
    /// the saved settings. No interlock is being watched meanwhile, so it does not put off the safe state.
    pub computed: Option<Computed>,
}

impl Command {
    /// The name of the state that it brings.
    pub fn id(&self) -> StateId {
        StateId { epoch: self.proof.certificate.body.epoch, cycle: self.proof.cycle }
    }
}

/// The next state of one gateway's blocks, with the outputs in it, and where it comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Computed {
    /// The revision that computed it.
    pub revision: RevisionId,
    /// Whether the holder has a later one ready, of which a majority has heard.
    pub has_successor: bool,
    /// The state that the holder last knew the gateway to hold. This one descends from it.
    pub origin: Option<StateId>,
    /// The steps in between: each one's number in the epoch, and when its oldest input was read.
    pub by_way_of: Vec<(u64, Stamp)>,
    /// How long before its scan the oldest input was read that it took as good, behind any gateway.
    #[serde(with = "baton_model::bounded::nanos")]
    pub input_lag: Duration,
    /// What `patch` applies to. `None` is the blank state.
    pub base: Option<StateId>,
    /// The changes.
    pub patch: Patch,
    /// The [`Sample::upsets`] that it has seen.
    pub upsets: u32,
    /// Whether a state may have been lost, so that it began again from the settings and the outputs.
    pub is_approximate: bool,
    /// How many seconds ago its state last began so, for a gateway that has restarted since.
    pub since_lost_s: Option<u16>,
    /// The positions whose interlocks hold, or are in doubt. They begin no action.
    pub interlocked: Vec<u16>,
    /// Those of them that an interlock is forcing. Any action of theirs ends.
    pub forced: Vec<u16>,
    /// The loops that a fault has stopped.
    pub faulted: Loops,
    /// Those whose last move by hand has been taken back.
    pub dropped_moves: Loops,
    /// Present if the gateway has a partner.
    pub permit: Option<Permit>,
}

#[cfg(test)]
mod tests {
    use baton_control::{Latches, Readback};
    use baton_model::{Line, LocalTime};

    use super::*;

    /// More than the rest of a scan takes.
    const BESIDE_THE_SAMPLE: usize = 512;

    /// As many as a gateway may have, spread over the line's numbers, with shelves of so many lengths.
    fn most_alarms(lengths: u16) -> Option<Vec<(u16, f32)>> {
        let alarm = |nth: u16| (4 * nth, f32::from(nth % lengths + 1) / 1000.0);
        Some((0..Line::MOST_ALARMS as u16).map(alarm).collect())
    }

    #[test]
    fn alarms_arrive_as_they_were_sent_and_a_flood_takes_a_byte_for_each() {
        let sent = |alarms| {
            let latches = Latches { trips: vec![(1, 2)], alarms };
            let bytes = postcard::to_stdvec(&latches).unwrap();
            assert!(postcard::from_bytes::<Latches>(&bytes).unwrap() == latches);
            bytes.len()
        };
        assert!(sent(None) < 8 && sent(Some(Vec::new())) < 8);
        assert!(sent(most_alarms(3)) < Line::MOST_ALARMS + 32);
        for lengths in [90, 1_000, 5_000, 5_400, 8_000, 16_000] {
            assert!(sent(most_alarms(lengths)) < 5 * Line::MOST_ALARMS + 32, "{lengths}");
        }
    }

    #[test]
    fn the_largest_scan_that_a_file_allows_fits_in_a_message_even_after_an_upset() {
        let mut gateway = baton_model::example(3).gateways.remove(0);
        for (actuators, lengths) in [(0, 16_000), (0, 5_400), (400, 16_000), (4_000, 16_000)] {
            gateway.actuators = 0..actuators;
            let all = || Vec::from_iter(0..actuators);
            let sample = Sample {
                taken: Stamp::new(BootId(u64::MAX), LocalTime::default()),
                number: u64::MAX,
                inputs: vec![0.0; gateway.most_inputs()],
                lost: all(),
                unconfirmed: Vec::new(),
                upsets: u32::MAX,
                readback: Some(Readback {
                    outputs: vec![0.0; actuators.into()],
                    safe: all(),
                    latches: Some(Box::new(Latches {
                        trips: all().into_iter().map(|at| (at, u8::MAX)).collect(),
                        alarms: most_alarms(lengths),
                    })),
                }),
                is_new: false,
            };
            let size = postcard::to_stdvec(&sample).unwrap().len();
            assert!(size + BESIDE_THE_SAMPLE <= baton_wire::MAX_MESSAGE, "{size} bytes");
        }
    }
}
