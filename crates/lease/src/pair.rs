//! What a gateway that has a partner adds to its reports.
//!
//! Leases keep epochs apart, and quote both partners. Within an epoch it is the holder that chooses which of
//! them writes, in [turns](Turn), and no voter has a say in that.

use baton_model::{Account, Duty, Epoch, RevisionId, Stamp, Timing, Unreached};
use serde::{Deserialize, Serialize};

use crate::{GatewayView, LeaseId};

/// A stretch of an epoch in which one gateway of a pair may write. A later one has a higher number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    /// The holder's epoch.
    pub epoch: Epoch,
    /// It rises at each switch.
    pub number: u32,
}

/// Names a section's state by the command that brought it. A later state has a higher name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateId {
    /// The command's epoch.
    pub epoch: Epoch,
    /// Its number within the epoch.
    pub cycle: u64,
}

/// How a gateway stands in its pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairReport {
    /// What it takes its duty to be. A writer that has been replaced may not have heard.
    pub duty: Duty,
    /// Nothing of an earlier turn can reach a device from this life.
    pub turn: Turn,
    /// The first epoch in which this life has had a command or a heartbeat.
    pub first_epoch: Option<Epoch>,
    /// The last computed command that this life has obeyed.
    pub obeyed: Option<Obeyed>,
    /// The newest command that its devices have carried out, but for outputs that are out of its reach.
    pub written: Option<StateId>,
    /// The last command that it had obeyed when a device last took the start of a motor.
    pub started: Option<StateId>,
    /// The newest state that it keeps in case it is made the writer.
    pub cached: Option<StateId>,
    /// The sum of its [`Statement`].
    pub unreached: Unreached,
    /// How much of a permit its writes need, in milliseconds.
    pub write_ms: u16,
    /// Counts the commands that came with less than that.
    pub too_late: u8,
    /// Whether it has a dose, or may yet write to close one.
    pub is_dosing: bool,
    /// Whether a dose runs on a device that it still has, and that a switch would therefore cut.
    pub has_sound_dose: bool,
    /// Whether it is the writer, and asks to be replaced.
    pub is_yielding: bool,
    /// Whether it has been told that it will be, has no dose, and will begin none.
    pub has_given_way: bool,
    /// Whether it is about to stop.
    pub is_leaving: bool,
    /// Whether its machine is drained, so that it is to write only if its partner cannot.
    pub is_drained: bool,
    /// Whether no life of it has ever been driven.
    pub is_new: bool,
    /// Whether it has lately learned that it may have written after its partner had taken over. That takes a faulty clock.
    pub may_have_overlapped: bool,
}

/// A paired gateway's account of its devices, as it tells it to the copies and to its partner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// When it was sent.
    pub stamp: Stamp,
    /// It rises whenever the account changes.
    pub edition: u64,
    /// The revision whose devices those are.
    pub revision: RevisionId,
    /// Whether it is the writer.
    pub is_writer: bool,
    /// What it can do with each device.
    pub account: Account,
}

impl Statement {
    /// Whether `other` has overtaken it.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.stamp.boot() == other.stamp.boot() && self.edition < other.edition
    }
}

impl GatewayView {
    /// For [a section's writer](Self::of_writer): whether it has a partner, and neither has obeyed a command for a lease.
    pub fn shows_a_dark_pair(&self, timing: &Timing) -> bool {
        let ago = |it: Obeyed| Some(self.age + self.report.quote.stamp.since(it.at)?);
        self.report
            .pair
            .is_some_and(|it| it.obeyed.and_then(ago).is_none_or(|it| it >= timing.lease))
    }
}

/// A command that was obeyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obeyed {
    /// The state that it brought.
    pub state: StateId,
    /// When.
    pub at: Stamp,
    /// For at least so many milliseconds it had then been the writer without a break, under whichever holders.
    pub writing_for_ms: u16,
    /// No earlier lease than this one can have brought the partner a later command.
    pub shared_from: LeaseId,
    /// Whether that was under a token which left the partner out.
    pub is_alone: bool,
}

impl Obeyed {
    /// The same span at a later stamp, if it is still the writer then.
    pub fn writing_for_ms_at(&self, stamp: Stamp) -> u16 {
        let since_ms = stamp.since(self.at).unwrap_or_default().as_millis();
        self.writing_for_ms.saturating_add(since_ms.try_into().unwrap_or(u16::MAX))
    }
}
