//! What the plant costs the machine, and how punctual the machine is by itself.

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_admin::manifest::{Kind, Process};
use baton_admin::supervisor::Supervisor;
use baton_audit::Time;
use nix::time::ClockId;
use nix::unistd::Pid;
use serde::Serialize;

use crate::clock;
use crate::counts::{Counts, Totals, field};

/// With less of the machine idle than this, the plant has been waiting for cores.
pub(crate) const CROWDED_PERCENT: f64 = 10.0;
const BEAT: Duration = Duration::from_millis(10);
const MIB: f64 = (1 << 20) as f64;

/// What all copies and gateways used during one case.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    /// Their CPU time for each second.
    pub cores: f64,
    /// The copies' part of that.
    pub copy_cores: f64,
    /// The gateways' part, which includes the simulated process unless racks run that.
    pub gateway_cores: f64,
    /// The simulated racks', which stand in for hardware. It is not part of `cores`.
    pub rack_cores: f64,
    /// The benchmark's own, for its clients and its bad networks. It is not part of `cores`.
    pub bench_cores: f64,
    /// Their proportional memory at the end.
    pub pss_mib: f64,
    /// How much of that was added during the case.
    pub pss_growth_mib: f64,
    /// How much of it is no file's. The rest is mostly the program, which a machine holds once.
    pub private_mib: f64,
    /// What they did.
    pub counts: Counts,
    /// Their data directories at the end.
    pub data_mib: f64,
    /// The gateways' logs at the end.
    pub log_mib: f64,
}

/// From the launch of the first process until every line was driven.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Start {
    /// How long that took.
    pub seconds: f64,
    /// The CPU time of all copies and gateways by then.
    pub cpu_seconds: f64,
}

impl Start {
    pub(crate) fn ends_now(began: Time, supervisor: &Supervisor) -> Self {
        let cpu_seconds = pids_of(supervisor).into_iter().filter_map(cpu_seconds).sum();
        Self { seconds: (clock::now() - began).as_secs_f64(), cpu_seconds }
    }
}

/// What had been used by one moment.
pub(crate) struct Usage {
    t: Time,
    copy_seconds: f64,
    gateway_seconds: f64,
    rack_seconds: f64,
    bench_seconds: f64,
    pss_mib: f64,
    private_mib: f64,
    lines: usize,
    totals: Totals,
    data_mib: f64,
    log_mib: f64,
}

impl Usage {
    pub fn of(supervisor: &Supervisor) -> Self {
        let processes = &supervisor.manifest().processes;
        let pid = |process: &Process| supervisor.pid(&process.process_id());
        let seconds = |counts: fn(Kind) -> bool| {
            processes
                .iter()
                .filter(|p| counts(p.kind))
                .filter_map(pid)
                .filter_map(cpu_seconds)
                .sum()
        };
        let ours = || processes.iter().filter(|process| process.kind != Kind::Device);
        let pids = pids_of(supervisor);
        let totals = Totals::of(&pids);
        let read = |pid| fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok();
        let rollups = Vec::from_iter(pids.iter().filter_map(read));
        let mib =
            |name| rollups.iter().filter_map(|it| field(it, name)).sum::<u64>() as f64 / 1024.0;
        Self {
            t: clock::now(),
            totals,
            lines: supervisor.manifest().lines().len(),
            // An adapter does what it does for its copy.
            copy_seconds: seconds(|kind| matches!(kind, Kind::Copy | Kind::Adapter(_))),
            gateway_seconds: seconds(|kind| kind == Kind::Gateway),
            rack_seconds: seconds(|kind| kind == Kind::Device),
            bench_seconds: cpu_seconds(std::process::id()).unwrap_or_default(),
            pss_mib: mib("Pss:"),
            private_mib: mib("Pss_Anon:"),
            data_mib: ours().map(|process| size_mib(&process.data)).sum(),
            log_mib: ours().filter_map(|p| p.log.as_deref()).map(size_mib).sum(),
        }
    }

    pub fn since(self, before: &Self) -> Cost {
        let seconds = (self.t - before.t).as_secs_f64();
        let copy_cores = (self.copy_seconds - before.copy_seconds) / seconds;
        let gateway_cores = (self.gateway_seconds - before.gateway_seconds) / seconds;
        Cost {
            cores: copy_cores + gateway_cores,
            copy_cores,
            gateway_cores,
            rack_cores: (self.rack_seconds - before.rack_seconds) / seconds,
            bench_cores: (self.bench_seconds - before.bench_seconds) / seconds,
            pss_mib: self.pss_mib,
            pss_growth_mib: self.pss_mib - before.pss_mib,
            private_mib: self.private_mib,
            counts: self.totals.since(&before.totals, seconds * self.lines as f64),
            data_mib: self.data_mib,
            log_mib: self.log_mib,
        }
    }
}

/// The process's CPU clock counts nanoseconds, where `/proc` counts ticks of 10 ms.
fn cpu_seconds(pid: u32) -> Option<f64> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(pid.cast_signed())).ok()?;
    Some(Duration::from(clock.now().ok()?).as_secs_f64())
}

/// Whether a node has yet to start its drive thread, which it does once it has read its line's file.
pub(crate) fn is_loading(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    !threads.any(|it| fs::read(it.path().join("comm")).is_ok_and(|name| name == b"drive\n"))
}

/// Those of a plant's processes that run, but for the racks.
fn pids_of(supervisor: &Supervisor) -> Vec<u32> {
    pids_on(supervisor, &supervisor.manifest().lines())
}

pub(crate) fn pids_on(supervisor: &Supervisor, lines: &[&str]) -> Vec<u32> {
    let processes = supervisor.manifest().processes.iter();
    let ours = processes.filter(|it| it.kind != Kind::Device && lines.contains(&it.line.as_str()));
    ours.filter_map(|it| supervisor.pid(&it.process_id())).collect()
}

fn size_mib(path: &Path) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_mib(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0.0, |file| file.len() as f64 / MIB),
    }
}

/// The time that all of the machine's cores have spent since it started, in ticks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    idle: u64,
    total: u64,
}

impl Ticks {
    pub fn now() -> Self {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let columns = stat.split_whitespace().skip(1).take(8).filter_map(|n| n.parse().ok());
        let columns: Vec<u64> = columns.collect();
        // The fourth column is idle, and the fifth is idle while a disk is awaited.
        Self { idle: columns.iter().skip(3).take(2).sum(), total: columns.iter().sum() }
    }

    pub fn idle_percent_since(self, before: Self) -> f64 {
        100.0 * self.idle.saturating_sub(before.idle) as f64
            / self.total.saturating_sub(before.total).max(1) as f64
    }
}

/// Runs `start` so that the threads it starts weigh as much as those that drive, if we are allowed that.
#[expect(unsafe_code)]
pub(crate) fn with_priority<T: Send>(start: impl FnOnce() -> T + Send) -> T {
    let favoured = || {
        // SAFETY: it takes no pointer. On Linux it affects this thread, and those that it starts.
        unsafe { libc::nice(-10) };
        start()
    };
    thread::scope(|scope| scope.spawn(favoured).join().expect("starting does not panic"))
}

/// A thread that does nothing but sleep, and notes how late it is woken.
pub(crate) struct JitterProbe {
    stop: SyncSender<()>,
    thread: JoinHandle<Vec<(Time, Duration)>>,
}

impl JitterProbe {
    pub fn start() -> Self {
        let (stop, stopped) = mpsc::sync_channel(0);
        let beat = move || {
            let due = clock::now() + BEAT;
            let is_running = stopped.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout);
            is_running.then(|| (due, clock::now() - due))
        };
        Self { stop, thread: thread::spawn(|| std::iter::from_fn(beat).collect()) }
    }

    /// When each beat was due, and how late it came.
    pub fn stop(self) -> Vec<(Time, Duration)> {
        drop(self.stop);
        self.thread.join().expect("sleeping does not panic")
    }
}
