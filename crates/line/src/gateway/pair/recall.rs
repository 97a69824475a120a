//! A writer that hears no holder leaves a device's only connection, in case its partner has been called to it.
//!
//! After a long takeover it therefore lacks that device's readings, and control would hold the device's loops and
//! start them again. So its scans say that they are of no use, until the holder's word has brought the device back.

use baton_model::{Account, LocalTime, Proof, Timing};

/// The other devices wait so many cycles for one that does not come back.
const MOST_CYCLES: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Recall {
    /// Until when the holder's last word lets us have such connections.
    connects_until: LocalTime,
    /// If we had gone without that: until when we wait to get them back.
    waits_until: LocalTime,
    last_scan: LastScan,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum LastScan {
    #[default]
    Whole,
    LacksADevice,
    /// The device was back by then, but its sensors may have been looked at a moment earlier.
    MayLackOne,
}

/// Whether we have left a device that we have had as the writer.
fn has_left_any(account: &Account) -> bool {
    account.iter().any(|it| it.reads == Proof::Untried && it.past.best_reads != Proof::Failed)
}

impl Recall {
    /// Returns until when we may now have the connections.
    pub fn hear_the_holder(&mut self, now: LocalTime, timing: &Timing) -> LocalTime {
        if now >= self.connects_until {
            self.waits_until = now + timing.cycle * MOST_CYCLES;
        }
        self.connects_until = now + timing.connection_kept_for();
        self.connects_until
    }

    pub fn note_scan(&mut self, now: LocalTime, is_writer: bool, account: &Account) {
        let may_wait = is_writer && (now >= self.connects_until || now < self.waits_until);
        self.last_scan = if !may_wait {
            LastScan::Whole
        } else if has_left_any(account) {
            LastScan::LacksADevice
        } else if self.last_scan == LastScan::LacksADevice {
            LastScan::MayLackOne
        } else {
            LastScan::Whole
        };
    }

    pub fn spoils_the_scan(&self) -> bool {
        self.last_scan != LastScan::Whole
    }

    /// Whether a scan taken now would be of more use than the last.
    pub fn wants_scan(&self, account: &Account) -> bool {
        self.spoils_the_scan() && !has_left_any(account)
    }
}
