//! The system's clocks.

use std::time::{Duration, SystemTime};

use baton_model::{Clock, Deadline, LocalTime, Now};
use nix::time::{ClockId, clock_gettime};

/// The clock that the protocols run by. Each thread has its own, and none is compared with another.
///
/// It is read through libc, so that a fault test can bend it in the binary that ships.
#[derive(Clone)]
pub struct SystemClock(Clock);

impl SystemClock {
    /// A clock whose time begins now.
    pub fn start() -> Self {
        Self(Clock::new(readings()))
    }

    /// Reads it.
    pub fn now(&mut self) -> Now {
        self.0.advance(readings())
    }

    /// For how long the machine had been up when it was last read.
    pub fn uptime(&self) -> Duration {
        self.0.readings()[1]
    }

    /// One of its times, in a form that another thread can check.
    pub fn deadline(&self, time: LocalTime) -> Deadline {
        self.0.deadline(time)
    }

    /// Its time at a [`moment`] that another thread has noted.
    pub fn time_of(&self, moment: Deadline) -> LocalTime {
        self.0.time_of(moment)
    }
}

/// The deadline that is `span` from now.
pub fn deadline_in(span: Duration) -> Deadline {
    moment().later_by(span)
}

/// How long there is until `deadline`.
pub fn left_until(deadline: Deadline) -> Duration {
    deadline.left_at(moment())
}

/// The present, in a form that means the same on every thread.
pub fn moment() -> Deadline {
    Deadline::at([read(ClockId::CLOCK_MONOTONIC_RAW), read(ClockId::CLOCK_BOOTTIME)])
}

/// How long ago a [`moment`] was. It counts through a stall, and through a suspend.
pub fn since(earlier: Deadline) -> Duration {
    moment().after(earlier)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("Linux has had both clocks since 2.6.39").into()
}

/// A thread that is held up between its two readings sees that time pass first on one clock and then on the
/// other, and a [`Clock`] would count it twice. So it reads them again.
fn readings() -> [Duration; 2] {
    const AT_ONCE: Duration = Duration::from_micros(200);
    const MOST_TRIES: usize = 3;
    let mut both = [read(ClockId::CLOCK_MONOTONIC_RAW), Duration::ZERO];
    for tries in 1..=MOST_TRIES {
        both[1] = read(ClockId::CLOCK_BOOTTIME);
        let after = read(ClockId::CLOCK_MONOTONIC_RAW);
        if after.abs_diff(both[0]) <= AT_ONCE || tries == MOST_TRIES {
            break;
        }
        both[0] = after;
    }
    both
}

/// The wall clock, as a span since 1970 or zero before. Nothing that must be right rests on it.
pub fn time_of_day() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// [`time_of_day`], to be formatted. The formatter panics at a time before 1970.
pub fn wall() -> SystemTime {
    SystemTime::UNIX_EPOCH + time_of_day()
}

/// The host's `CLOCK_MONOTONIC`, from the kernel's own vDSO, so that a gateway's log stays true when
/// libc's clocks are bent. It is for the record, and for the kernel's timers, which count on it.
pub fn host_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.try_into().expect("the host's clock begins at zero")
}
