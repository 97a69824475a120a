//! The one interface between a gateway and its devices.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Account, ActuatorId, Deadline, Epoch, GatewayId, Line, Motor, PointId, Sharing};

/// Two outputs this close, in percent, are the same but for a device's rounding.
pub const ROUNDING: f32 = 0.5;
/// Some devices are slow to show a write. One that has not shown it after so long has undone it.
pub const SHOWN_WITHIN: Duration = Duration::from_secs(1);
/// An output this close to its safe value stands at it: one step of a converter of ten bits. It is
/// finer than [`ROUNDING`], since a pump that barely turns has not stopped.
const SAFE_WITHIN: f32 = 0.1;

/// A gateway's sensors and actuators: the simulated plant, or real I/O.
///
/// The gateway calls these on the thread that accepts commands, so none of them may block. The
/// defaults suit devices that are always in reach, and have moved by the time `write` returns.
/// An actuator's *position* is its place in the gateway's order.
pub trait Io {
    /// Takes the readings of a new cycle, and appends those that changed since the last scan.
    /// The first scan appends them all. A reading of bad quality is NaN.
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>);

    /// When the oldest good reading that control uses was taken, if that was before the last scan.
    fn oldest_reading(&self) -> Option<Deadline> {
        None
    }

    /// Where the actuators stand, in percent of span, by position.
    fn outputs(&self) -> &[f32];

    /// Moves the actuators for the holder, as far as the permit allows.
    fn write(&mut self, outputs: &[f32]);

    /// The same, when only one has changed since. Devices that do not have it need not be written.
    fn write_one(&mut self, outputs: &[f32], _position: usize) {
        self.write(outputs);
    }

    /// Says by when the holder's writes must have left. `None` withdraws those that have not.
    fn permit(&mut self, _until: Option<Deadline>) {}

    /// Moves some actuators on the gateway's own account, which takes no permit: to their safe
    /// state, or back from an action.
    fn retreat(&mut self, moves: &[(usize, f32)]) {
        let mut outputs = self.outputs().to_vec();
        for &(position, value) in moves.iter() {
            outputs[position] = value;
        }
        self.write(&outputs);
    }

    /// The last move of the actuator at `position` that its device has confirmed, if it says.
    fn last_move(&self, _position: usize) -> Option<Move<Deadline>> {
        None
    }

    /// Whether nothing more of the holder's writes can be sent to a device.
    fn is_settled(&self) -> bool {
        true
    }

    /// The devices that the last scan found out of reach, or newly in reach.
    fn take_findings(&mut self) -> Vec<Finding> {
        Vec::new()
    }

    /// The devices that were amiss at the last scan, by name, for operators to see.
    fn faults(&self) -> Vec<(String, DeviceFault)> {
        Vec::new()
    }

    /// Says what a paired gateway is to do. It begins as a [`Duty::Spare`].
    fn set_duty(&mut self, _duty: Duty) {}

    /// Whether each device that control needs has been read since the gateway was called, and its outputs lately, or is silent.
    /// The drive thread is woken when it becomes so, and scans at once.
    fn is_fresh(&self) -> bool {
        true
    }

    /// What it can do with each device: now, and not as of the last scan.
    /// A paired gateway's drive thread is woken when this changes, and when a command has settled.
    fn account(&self) -> Account {
        Account::default()
    }

    /// Says until when a paired gateway may have the only connection of a device. It then hangs up, whatever becomes of this thread.
    fn keep_connections(&mut self, _until: Deadline) {}

    /// Says how much the partner needs such connections.
    fn share_connections(&mut self, _sharing: &Sharing) {}

    /// How much of its permit a command needs: until its last request has lately left, and a timeout.
    fn write_time(&self) -> Duration {
        Duration::ZERO
    }

    /// How often a pair's permit has run out before a device had its whole command. This rises before that command settles.
    /// It also rises when a device is back after one failed request, which may have cost it a command.
    fn cut_short(&self) -> u64 {
        0
    }

    /// Says by when a paired gateway's retreats must have ended, timeout included. Those that have not
    /// left by then are dropped, since the partner may have begun a dose.
    fn limit_retreats(&mut self, _until: Deadline) {}

    /// Names the epoch and the turn of the writes that follow, for a device that can refuse lower ones.
    fn set_turn(&mut self, _epoch: Epoch, _turn: u32) {}
}

/// What a paired gateway does with its devices. Whatever it is, it writes only under a permit,
/// heartbeats included, or to end a dose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// It keeps its connections open, and reads one register of each device a second. Its scans bring nothing.
    Spare,
    /// It reads control's inputs and the outputs at once, and then for each scan, which finds every
    /// device in reach anew. The partner may still be writing.
    Called,
    /// It has been given a command. If an output has moved since it was last found, and not to where
    /// that command wants it, that voids the command only if a watchdog or a reset may have done it.
    Writer,
}

/// What is amiss with a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceFault {
    /// It does not answer, or never has.
    Silent,
    /// It refuses or ignores the writes of an output, or of the heartbeat.
    RefusesWrites,
    /// It refuses to give an input.
    RefusesReads,
    /// Commands come with too little of their lease left for a write to it, or each is voided by a read-back.
    MissesCommands,
    /// It refuses to say where an output stands, or gives a number that is no position.
    RefusesReadBack,
    /// It answers, but its readings grow too old before the next ones come.
    Slow,
}

/// News of one device's actuators.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// Those at these positions are out of reach, or their device refuses to move them.
    Lost(Vec<usize>),
    /// Their device has missed a request, or has yet to acknowledge that they are to open or to shut.
    Unconfirmed(Vec<usize>),
    /// They are in reach, and this is where they stand.
    Found(Vec<Found>),
    /// The gateway is called, and this scan was taken while it was not [fresh](Io::is_fresh), whatever it is by now.
    Unread,
}

/// An actuator, as its device has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Found {
    /// Which one.
    pub position: usize,
    /// Where it stands.
    pub value: f32,
    /// Whether anything but the gateway's orders may have put it there. If not, and it is not
    /// where it was commanded to be, then the command never arrived.
    pub has_moved: bool,
    /// Whether a write of the partner's, or of an earlier life, may be all that has moved it. Only the holder knows those.
    pub is_inherited: bool,
}

/// An actuator's arrival at a value, and the times between which that happened.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move<T> {
    /// Where it has stood since.
    pub value: f32,
    /// When it was last known to stand where it did before, less any time for which its device
    /// may have held back the move that took it there.
    pub earliest: T,
    /// When it was first known to stand here.
    pub latest: T,
    /// The last write to it that may yet land, before this move or since: its value, and when that
    /// became clear. It went unacknowledged, and no reading has shown it to have arrived.
    pub stray: Option<(f32, T)>,
}

/// Whether an output stands at its safe value.
pub fn stands_safe(value: f32, safe: f32) -> bool {
    (value - safe).abs() <= SAFE_WITHIN
}

impl Line {
    /// By position: where a watchdog, a reset or its device's own interlock leaves each of a gateway's actuators.
    pub fn stops_behind(&self, gateway: GatewayId) -> Vec<f32> {
        let ids = self.behind(gateway).actuators.clone();
        let mut stops =
            Vec::from_iter(ids.clone().map(|id| self.actuators[usize::from(id)].fallback()));
        for &Motor { actuator: ActuatorId(id), fails_open, .. } in &self.motors {
            if fails_open && ids.contains(&id) {
                stops[usize::from(id - ids.start)].get_or_insert(100.0);
            }
        }
        stops.into_iter().map(|stop| stop.unwrap_or(0.0)).collect()
    }
}
