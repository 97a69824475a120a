//! The memory that a drill shares with one process. Both sides compile this file.
//!
//! All zeroes means no fault.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU32, AtomicUsize};

/// The variable that names the file of [`Dials`].
pub const DIALS_VARIABLE: &str = "BATON_PRELOAD_DIALS";
/// The variable that names the directory to which disk faults apply.
pub const DISK_VARIABLE: &str = "BATON_PRELOAD_DISK";

/// `CLOCK_REALTIME`, `CLOCK_MONOTONIC_RAW` and `CLOCK_BOOTTIME`.
///
/// `CLOCK_MONOTONIC` stays true. Programs hand the kernel absolute deadlines on it, and hang if it
/// lies. No lease is timed by it.
pub const CLOCKS: [i32; 3] = [0, 4, 7];

/// In [`Dials::held_destination`], any datagram at all.
pub const ANY_DESTINATION: u32 = u32::MAX;

/// The faults in force.
#[repr(C)]
pub struct Dials {
    /// The error of each of [`CLOCKS`].
    pub clocks: [ClockDial; 3],
    /// Writes and syncs wait while this is set.
    pub disk_stalled: AtomicBool,
    /// The error of every write, unless zero.
    pub write_errno: AtomicI32,
    /// The error of every sync, unless zero.
    pub sync_errno: AtomicI32,
    /// The drive thread waits with its next command for this IPv4 address in hand.
    pub held_destination: AtomicU32,
    /// Set by the process while it waits so.
    pub holding: AtomicBool,
}

/// One clock's error. A change goes to the spare slot, so a reader never waits for the drill.
#[repr(C)]
pub struct ClockDial {
    /// Its lowest bit picks the slot in force.
    pub changes: AtomicUsize,
    /// The fields of a [`Bend`], in order.
    pub slots: [[AtomicI64; 3]; 2],
}

/// A clock's error, as a straight line.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bend {
    /// A true reading of the clock.
    pub since_ns: i64,
    /// The error at that reading.
    pub offset_ns: i64,
    /// How fast the error grows. At minus a million, the clock stands still.
    pub parts_per_million: i64,
}

impl ClockDial {
    /// The bend in force.
    pub fn get(&self) -> Bend {
        use std::sync::atomic::Ordering::SeqCst;
        loop {
            let changes = self.changes.load(SeqCst);
            let [since_ns, offset_ns, parts_per_million] =
                self.slots[changes % 2].each_ref().map(|field| field.load(SeqCst));
            if self.changes.load(SeqCst) == changes {
                return Bend { since_ns, offset_ns, parts_per_million };
            }
        }
    }
}

impl Bend {
    /// The error at a true reading.
    pub fn error_at(self, true_ns: i64) -> i64 {
        let drift = i128::from(true_ns - self.since_ns) * i128::from(self.parts_per_million);
        self.offset_ns + (drift / 1_000_000) as i64
    }
}
