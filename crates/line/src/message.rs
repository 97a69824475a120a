//! Everything that travels on the lease plane's socket.

use std::time::Duration;

use baton_control::{Latches, Patch, Sample};
use baton_lease::{Cause, Padding, Proof, Report};
use baton_model::{Action, ActionId, BootId, Epoch, GatewayConfig, Loops, Outcome, Stamp};
use baton_wire::Packet;
use serde::{Deserialize, Serialize};

use crate::HolderHistory;

/// A message between a line's drivers and gateways.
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
    Pursue(Action, Option<Epoch>, Stamp),
    /// From a gateway to a copy.
    Outcome(ActionId, Outcome),
    /// From a gateway to every copy, for operators to see.
    HolderHistory(HolderHistory),
    /// From the holder to a gateway whose scan names a state that the holder lacks.
    Want(StateId),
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
    },
    /// From a gateway that is timing an action to every copy, in case its own clock stands still.
    WantTime(Stamp),
    /// The answer.
    Time {
        /// The gateway's stamp.
        asked: Stamp,
        /// The copy's.
        at: Stamp,
    },
    /// From any node to another, to try their link at full length. Their threads see to these.
    LongPing(Padding),
    /// The answer.
    LongPong(Padding),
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
    /// Whether the command for it is still owed.
    pub awaits_command: bool,
    /// The state of the last command that this life of the gateway has obeyed.
    pub state: Option<StateId>,
    /// For how long a command is probably still on its way, and is not to be sent again.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub in_flight_for: Duration,
}

impl Scan {
    /// When its oldest good reading was taken.
    pub fn read(&self) -> Stamp {
        self.sample.taken.earlier_by(self.input_lag)
    }
}

/// Names a section's state by the command that brought it. A later state has a higher name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateId {
    /// The command's epoch.
    pub epoch: Epoch,
    /// Its number within the epoch.
    pub cycle: u64,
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

impl Scan {
    /// What the largest scan that a file allows has left for its alarms. That is enough for as many as a
    /// gateway may have, if their shelves have no more than 90 different lengths.
    const BYTES_FOR_ALARMS: usize = 33_000;

    /// Leaves out the alarms if this gateway's scan has no room for them, since it could then never be sent.
    pub(crate) fn fit(latches: Latches, gateway: &GatewayConfig) -> Latches {
        let spare_inputs = gateway.most_inputs().saturating_sub(gateway.inputs.len());
        let room = Self::BYTES_FOR_ALARMS + spare_inputs * size_of::<f32>();
        let alone = Latches { trips: Vec::new(), alarms: latches.alarms };
        let fits = postcard::to_stdvec(&alone).is_ok_and(|bytes| bytes.len() <= room);
        Latches { trips: latches.trips, alarms: alone.alarms.filter(|_| fits) }
    }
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
    /// The state that the holder last knew the gateway to hold. This one descends from it.
    pub origin: Option<StateId>,
    /// The steps in between: each one's number in the epoch, and when its oldest input was read.
    pub by_way_of: Vec<(u64, Stamp)>,
    /// How long before its scan the oldest input was read that it took as good, behind any gateway.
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
}

#[cfg(test)]
mod tests {
    use baton_control::Readback;
    use baton_model::LocalTime;

    use super::*;

    /// More than the rest of a scan takes.
    const BESIDE_THE_SAMPLE: usize = 512;

    #[test]
    fn a_scan_carries_all_of_a_lines_alarms_unless_its_inputs_leave_no_room() {
        let taken = |at| if at % 100 == 7 { f32::from(at % 3) + 0.5 } else { -1.0 };
        let alarms = Some((0..50_000).map(|at| (at, taken(at))).collect());
        let latches = Latches { trips: vec![(1, 2)], alarms };
        let mut gateway = baton_model::example(3).gateways.remove(0);
        let sent = postcard::to_stdvec(&Scan::fit(latches.clone(), &gateway)).unwrap();
        assert!(postcard::from_bytes::<Latches>(&sent).unwrap() == latches);

        gateway.inputs = vec![gateway.inputs[0]; gateway.most_inputs()];
        assert_eq!(Scan::fit(latches, &gateway), Latches { trips: vec![(1, 2)], alarms: None });
    }

    #[test]
    fn a_scan_with_every_input_has_room_for_every_alarm_that_its_gateway_may_have() {
        let mut gateway = baton_model::example(3).gateways.remove(0);
        gateway.inputs = vec![gateway.inputs[0]; gateway.most_inputs()];
        for lengths_of_shelf in [1, 90] {
            let alarm = |nth: u16| (4 * nth, f32::from(nth % lengths_of_shelf + 1) / 2.0);
            let alarms = Some((0..baton_model::Line::MOST_ALARMS as u16).map(alarm).collect());
            assert!(Scan::fit(Latches { trips: Vec::new(), alarms }, &gateway).alarms.is_some());
        }
    }

    #[test]
    fn the_largest_scan_that_a_file_allows_fits_in_a_message_even_after_an_upset() {
        let mut gateway = baton_model::example(3).gateways.remove(0);
        for actuators in [0, 400, 4_000] {
            gateway.actuators = 0..actuators;
            let all = || Vec::from_iter(0..actuators);
            let sample = Sample {
                taken: Stamp::new(BootId(u64::MAX), LocalTime::default()),
                number: u64::MAX,
                inputs: vec![0.0; gateway.most_inputs()],
                lost: all(),
                upsets: u32::MAX,
                readback: Some(Readback {
                    outputs: vec![0.0; actuators.into()],
                    safe: all(),
                    latches: Some(Box::new(Latches {
                        trips: all().into_iter().map(|at| (at, u8::MAX)).collect(),
                        alarms: Some(
                            (0..Scan::BYTES_FOR_ALARMS as u16).map(|at| (at, -1.0)).collect(),
                        ),
                    })),
                }),
                is_new: false,
            };
            let size = postcard::to_stdvec(&sample).unwrap().len();
            assert!(size + BESIDE_THE_SAMPLE <= baton_wire::MAX_MESSAGE, "{size} bytes");
        }
    }
}
