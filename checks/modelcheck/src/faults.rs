//! What the adversary may do, and the settings that a line may have.

use crate::specification::require;

/// How often a fault may strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Budget {
    /// This many times, over all nodes.
    AtMost(u8),
    /// Any number of times. The states are still finite, since nothing counts lives.
    Unlimited,
}

impl Budget {
    pub(crate) fn spend(&mut self) -> Option<()> {
        if let Self::AtMost(left) = self {
            require(*left > 0)?;
            *left -= 1;
        }
        Some(())
    }

    pub(crate) fn allows_any(self) -> bool {
        self != Self::AtMost(0)
    }
}

/// The worst that a restart may do to a disk. Each case includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disks {
    /// It keeps what was synced.
    Kept,
    /// It is empty, corrupt or found to be old, and its node knows.
    Lost,
    /// It is an old one, and nobody notices.
    Old,
}

impl Disks {
    /// This case, and those that it includes.
    pub(crate) fn cases(self) -> impl Iterator<Item = Self> {
        [Self::Kept, Self::Lost, Self::Old].into_iter().filter(move |&case| case <= self)
    }
}

/// How wrong clocks may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clocks {
    /// Within the drift margin, so a promise or a silence outlasts every stamp issued before it.
    Bounded,
    /// Anything: a promise or a silence may end at once. Only G1 is promised.
    Wild,
}

/// How a successor ends the old lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Takeover {
    /// Promises must expire.
    Wait,
    /// Promises expire, or fences make them void.
    Fence,
}
