//! Ends an adapter that is hung or has grown too large, so that any supervisor can mend it.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// As long as systemd gives a node.
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// A timer of the kernel's, which kills. Unlike a thread, it also ends a process that is frozen.
pub struct Watchdog {
    timer: Timer,
    most_mib: u64,
}

impl Watchdog {
    pub fn new(most_mib: u64) -> Result<Self> {
        let kill = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 });
        Ok(Self { timer: Timer::new(ClockId::CLOCK_MONOTONIC, kill)?, most_mib })
    }

    pub fn feed(&mut self) -> Result<()> {
        let (held, most) = (resident_mib().unwrap_or_default(), self.most_mib);
        ensure!(held <= most, "this adapter has grown to {held} MiB, and may have {most}");
        Ok(self.timer.set(Expiration::OneShot(HUNG_AFTER.into()), TimerSetTimeFlags::empty())?)
    }
}

fn resident_mib() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? >> 10)
}
