//! Our end of the preloaded library: installs it, and turns a node's dials.

use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_admin::supervisor::Launch;
use memmap2::MmapRaw;
use nix::time::{ClockId, clock_gettime};

use dials::{ANY_DESTINATION, CLOCKS, DIALS_VARIABLE, DISK_VARIABLE, Dials};

#[path = "../../../preload/src/dials.rs"]
mod dials;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));

/// A fault that the library makes for as long as its dial is turned.
#[derive(Clone, Copy, Debug)]
pub enum Dial {
    /// Syncs hang.
    DiskStall,
    /// Writes fail.
    DiskFull,
    /// Syncs fail.
    DiskFailing,
    /// Holds the drive thread's next command for this address, or else its next datagram.
    HoldDatagram(Option<Ipv4Addr>),
    /// Adds to the rate of these clocks, in percent.
    Rate(&'static [i32], f64),
}

/// Writes the library into `dir`.
pub fn install(dir: &Path) -> io::Result<PathBuf> {
    let path = dir.join("preload.so");
    // The loader would split such a path, and then start the node without the library.
    if path.to_string_lossy().contains([' ', ':']) {
        return Err(io::Error::other("choose a directory with no space or colon in its path"));
    }
    fs::write(&path, LIBRARY)?;
    Ok(path)
}

/// How to launch one node with its wall clock so far ahead. That takes an empty `dir`.
pub fn with_wrong_clock(dir: &Path, ms: i64) -> io::Result<Launch> {
    let (panel, launch) = Panel::create(&dir.join("dials"), &install(dir)?, dir)?;
    panel.step(&[libc::CLOCK_REALTIME], ms);
    Ok(launch)
}

/// One node's dials. They keep their settings when the node restarts, as its machine would.
pub struct Panel {
    memory: MmapRaw,
    /// A clock's dial bears any number of readers, but one writer.
    bending: Mutex<()>,
}

impl Panel {
    /// Creates the dials at `path`, and says how to launch a node so that it obeys them.
    pub fn create(path: &Path, library: &Path, data: &Path) -> io::Result<(Self, Launch)> {
        fs::write(path, [0; size_of::<Dials>()])?;
        let memory = MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?;
        let data = data.canonicalize()?;
        let env = [("LD_PRELOAD", library), (DIALS_VARIABLE, path), (DISK_VARIABLE, &data)];
        let env = env.map(|(name, value)| (name.into(), value.into())).into();
        Ok((Self { memory, bending: Mutex::default() }, Launch { env, ..Launch::default() }))
    }

    /// Begins or ends a fault.
    pub fn turn(&self, dial: Dial, on: bool) {
        let dials = self.dials();
        match dial {
            Dial::DiskStall => dials.disk_stalled.store(on, SeqCst),
            Dial::DiskFull => dials.write_errno.store(if on { libc::ENOSPC } else { 0 }, SeqCst),
            Dial::DiskFailing => dials.sync_errno.store(if on { libc::EIO } else { 0 }, SeqCst),
            Dial::HoldDatagram(to) => {
                let destination = to.map_or(ANY_DESTINATION, u32::from);
                dials.holding.store(false, SeqCst);
                dials.held_destination.store(if on { destination } else { 0 }, SeqCst);
            }
            Dial::Rate(clocks, percent) => {
                self.bend(clocks, 0, (percent * 1e4) as i64 * if on { 1 } else { -1 });
            }
        }
    }

    /// Sets these clocks so far ahead.
    pub fn step(&self, clocks: &[i32], ms: i64) {
        self.bend(clocks, ms.saturating_mul(1_000_000), 0);
    }

    /// Whether the drive thread is waiting with a datagram in hand.
    pub fn is_holding(&self) -> bool {
        self.dials().holding.load(SeqCst)
    }

    /// Whether its disk returns errors, which is a good reason for a node to stop.
    pub fn disk_fails(&self) -> bool {
        let dials = self.dials();
        dials.write_errno.load(SeqCst) != 0 || dials.sync_errno.load(SeqCst) != 0
    }

    /// Goes on from each clock's present error, so that a change of rate makes no step.
    fn bend(&self, clocks: &[i32], step_ns: i64, parts_per_million: i64) {
        let _alone = self.bending.lock();
        let chosen = CLOCKS.iter().zip(&self.dials().clocks).filter(|(id, _)| clocks.contains(id));
        for (&clock, dial) in chosen {
            let now = clock_gettime(ClockId::from_raw(clock)).expect("Linux has these clocks");
            let now = Duration::from(now).as_nanos() as i64;
            let old = dial.get();
            let new = [now, old.error_at(now) + step_ns, old.parts_per_million + parts_per_million];
            let spare = &dial.slots[(dial.changes.load(SeqCst) + 1) % 2];
            for (field, value) in spare.iter().zip(new) {
                field.store(value, SeqCst);
            }
            dial.changes.fetch_add(1, SeqCst);
        }
    }

    #[expect(unsafe_code)]
    fn dials(&self) -> &Dials {
        // SAFETY: the mapping is aligned, large enough and ours, and `Dials` is all atomics.
        unsafe { &*self.memory.as_ptr().cast() }
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Output};
    use std::time::SystemTime;

    use super::*;

    /// Runs a shell script under the library, in a directory whose `data` is the node's disk.
    fn run(script: &str, fault: impl Fn(&Panel)) -> Output {
        let dir = tempfile::tempdir().unwrap();
        let (data, library) = (dir.path().join("data"), install(dir.path()).unwrap());
        fs::create_dir(&data).unwrap();
        let (panel, launch) = Panel::create(&dir.path().join("dials"), &library, &data).unwrap();
        fault(&panel);
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(&dir).envs(launch.env).output().unwrap()
    }

    #[test]
    fn a_stepped_and_frozen_clock_shows_one_wrong_time() {
        let output = run("date +%s%N; sleep 0.05; date +%s%N", |panel| {
            panel.step(&[libc::CLOCK_REALTIME], -3_600_000);
            panel.turn(Dial::Rate(&CLOCKS, -100.0), true);
        });
        let text = String::from_utf8(output.stdout).unwrap();
        let readings: Vec<u64> = text.lines().map(|line| line.parse().unwrap()).collect();
        let behind = SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_nanos(readings[0]);
        assert_eq!((readings[1], behind.as_secs() / 60), (readings[0], 60));
    }

    #[test]
    fn a_full_disk_refuses_writes_to_the_data_directory_alone() {
        let write = |to| format!("dd if=/dev/zero of={to} count=1 conv=fsync");
        let full = |panel: &Panel| panel.turn(Dial::DiskFull, true);
        assert!(run(&write("elsewhere"), full).status.success());
        assert!(run(&write("data/file"), |_| ()).status.success());
        assert!(!run(&write("data/file"), full).status.success());
    }

    #[test]
    fn a_stalled_disk_hangs_a_sync() {
        let output = run("timeout 0.3 sync data", |panel| panel.turn(Dial::DiskStall, true));
        assert_eq!(output.status.code(), Some(124));
    }
}
