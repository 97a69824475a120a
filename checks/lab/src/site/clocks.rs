//! Relates each host's monotonic clock to one reference, with a bound that rests on causality alone.
//!
//! The reference read its clock after we asked and before we heard the answer. So the offset lies in
//! an interval as wide as the round trip, however unequal the two directions are.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use baton_admin::files;
use baton_audit::{Clock, Time};

use crate::clock;

const PROBES: usize = 50;
const PAUSE: Duration = Duration::from_millis(5);
const PATIENCE: Duration = Duration::from_millis(100);
/// No drift explains an error this large: a host was rebooted, or the reference was set.
const WORST_ERROR: Duration = Duration::from_millis(500);

/// A question and its answer are equally long, so that the server amplifies nothing.
type Probe = [[u8; 8]; 2];

/// The least and the most that an offset can be, in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Bounds(i64, i64);

/// Tells this machine's wall time to all who ask, until the socket fails.
pub fn serve(socket: &UdpSocket) -> io::Result<()> {
    let mut probe = Probe::default();
    loop {
        let (length, asker) = socket.recv_from(probe.as_flattened_mut())?;
        let now = Time::from(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        probe[1] = now.0.to_be_bytes();
        if length == size_of::<Probe>() {
            // An asker that cannot be reached will ask again.
            _ = socket.send_to(probe.as_flattened(), asker);
        }
    }
}

/// Measures this host's offset from `reference`, and widens the statement in `dir` to cover it. So
/// measuring before and after a run also covers a steady drift between the two.
pub fn record(reference: SocketAddr, dir: &Path) -> Result<Clock> {
    let mut bounds = measure(reference)?;
    let path = dir.join(Clock::FILE_NAME);
    if path.exists() {
        bounds = bounds.covering(files::read_json(&path, "a statement of a clock")?);
    }
    let clock = bounds.as_clock();
    ensure!(
        clock.error() < WORST_ERROR,
        "{} is of another clock: after a reboot, keep new records in a new directory",
        path.display()
    );
    files::write_public(&path, &serde_json::to_vec(&clock)?).map(|()| clock)
}

/// The quickest of many round trips.
fn measure(reference: SocketAddr) -> Result<Bounds> {
    let socket = UdpSocket::bind(if reference.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(reference)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let answered = (0..PROBES).filter_map(|_| ask(&socket).ok());
    let quickest = answered.min_by_key(|Bounds(least, most)| most - least);
    quickest.with_context(|| format!("{reference} does not answer: run `baton clock serve` there"))
}

/// An answer echoes the time of its question, so a late one is still a true bound, if a poor one.
fn ask(socket: &UdpSocket) -> io::Result<Bounds> {
    sleep(PAUSE);
    let mut probe: Probe = [clock::now().0.to_be_bytes(), [0; 8]];
    socket.send(probe.as_flattened())?;
    socket.recv(probe.as_flattened_mut())?;
    let (heard, [asked, read]) = (clock::now().0.cast_signed(), probe.map(i64::from_be_bytes));
    let is_sane = (0..=heard).contains(&asked) && read > 0;
    is_sane.then(|| Bounds(read - heard, read - asked)).ok_or(io::ErrorKind::InvalidData.into())
}

impl Bounds {
    fn covering(self, Clock { offset_ns, error_ns }: Clock) -> Self {
        Self(
            self.0.min(offset_ns.saturating_sub_unsigned(error_ns)),
            self.1.max(offset_ns.saturating_add_unsigned(error_ns)),
        )
    }

    fn as_clock(self) -> Clock {
        Clock { offset_ns: self.0.midpoint(self.1), error_ns: self.0.abs_diff(self.1).div_ceil(2) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_covers_every_measurement_that_went_into_it() {
        let before = Bounds(-1000, -900).as_clock();
        assert_eq!(Bounds(-700, -650).covering(before), Bounds(-1000, -650));
        assert_eq!(Bounds(-960, -940).covering(before), Bounds(-1000, -900));
    }

    #[test]
    fn the_true_offset_lies_within_the_error_and_another_boot_is_refused() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (reference, dir) = (socket.local_addr().unwrap(), tempfile::tempdir().unwrap());
        std::thread::spawn(move || serve(&socket));
        let wall = || Time::from(SystemTime::now().duration_since(UNIX_EPOCH).unwrap());
        let readings = || (wall(), clock::now(), wall());

        // If the wall clock is stepped meanwhile, the quickest probe saw it either before or after.
        let (first, stated, last) =
            (readings(), record(reference, dir.path()).unwrap(), readings());
        let agrees = |(before, now, after): (Time, Time, Time)| {
            let now = stated.correct(now);
            before <= now + stated.error() && now - stated.error() <= after
        };
        let offset = stated.offset_ns;
        assert!(agrees(first) || agrees(last), "{offset} ns fits neither {first:?} nor {last:?}");

        let earlier_boot = Clock { offset_ns: stated.offset_ns - 60_000_000_000, ..stated };
        files::write_json(&dir.path().join(Clock::FILE_NAME), &earlier_boot).unwrap();
        assert!(record(reference, dir.path()).is_err());
    }
}
