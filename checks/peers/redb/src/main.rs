//! Gives the same commits to Baton's point log and to redb, and prints tables in Markdown.
//!
//! `cargo run --release` measures in the system's temporary directory; set `TMPDIR` for another disk.

mod device;
mod engines;
mod workload;

use std::path::Path;
use std::time::{Duration, Instant};

use crate::device::Device;
use crate::engines::{Engine, Log, Redb};
use crate::workload::{Commit, Workload};

const TRIALS: u64 = 1_000;

fn main() {
    let engines: [(&str, &dyn Engine); 3] = [
        ("point log", &Log),
        ("redb, defaults", &Redb { careful: false }),
        ("redb, two-phase and integrity check", &Redb { careful: true }),
    ];
    println!("| engine | points a commit | p50 ms | p99 ms | CPU µs | KiB written | reopen ms |");
    println!("|---|---|---|---|---|---|---|");
    for (points, commits) in [(1, 3_000), (500, 600)] {
        let workload = Workload::new(points, commits);
        for (name, engine) in engines {
            let directory = tempfile::tempdir().unwrap();
            println!("| {name} | {points} | {} |", cost(engine, &workload, directory.path()));
        }
    }

    // redb panics on some damage, which counts as noticing it.
    std::panic::set_hook(Box::new(|_| {}));
    println!("\n| engine | fault | noticed | harmless | silent damage |\n|---|---|---|---|---|");
    let workload = Workload::new(20, 50);
    for (name, engine) in engines {
        let trials = Trials::new(engine, &workload);
        println!("| {name} | a byte flipped anywhere | {} |", trials.run(Device::flip_any, false));
        println!(
            "| {name} | a byte flipped in the last commit | {} |",
            trials.run(Device::flip_recent, false)
        );
        println!("| {name} | power lost in the last commit | {} |", trials.run(Device::tear, true));
    }
}

/// Per commit, compaction included.
fn cost(engine: &dyn Engine, workload: &Workload, directory: &Path) -> String {
    let mut commit = engine.create_on_disk(workload, directory);
    workload.preload.iter().for_each(&mut commit);
    let before = (cpu_nanos(), bytes_written());
    let time = |next: &Commit| {
        let start = Instant::now();
        commit(next);
        start.elapsed()
    };
    let mut times: Vec<Duration> = workload.commits.iter().map(time).collect();
    let count = times.len() as f64;
    let (cpu, bytes) = ((cpu_nanos() - before.0) / count, (bytes_written() - before.1) / count);
    drop(commit);
    let start = Instant::now();
    engine.reopen_on_disk(workload, directory);
    let reopen = start.elapsed().as_secs_f64() * 1e3;
    times.sort();
    let [p50, p99] = [50, 99].map(|p| times[times.len() * p / 100].as_secs_f64() * 1e3);
    format!("{p50:.2} | {p99:.2} | {:.0} | {:.1} | {reopen:.1}", cpu / 1e3, bytes / 1024.0)
}

fn cpu_nanos() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

fn bytes_written() -> f64 {
    let text = std::fs::read_to_string("/proc/self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}

/// An engine that has been killed after its last commit, on a device that recorded that commit.
struct Trials<'a> {
    engine: &'a dyn Engine,
    workload: &'a Workload,
    device: Device,
}

impl<'a> Trials<'a> {
    fn new(engine: &'a dyn Engine, workload: &'a Workload) -> Self {
        let device = Device::default();
        let mut commit = engine.create(workload, device.clone());
        for next in workload.preload.iter().chain(&workload.commits) {
            device.begin_recording();
            commit(next);
        }
        std::mem::forget(commit);
        Self { engine, workload, device }
    }

    fn run(&self, fault: fn(&Device, &mut fastrand::Rng) -> Device, may_lose_last: bool) -> String {
        let commits = self.workload.commits.len();
        let (whole, without_last) =
            (self.workload.after(commits), self.workload.after(commits - 1));
        let (mut noticed, mut harmless, mut silent) = (0, 0, 0);
        for seed in 0..TRIALS {
            let device = fault(&self.device, &mut fastrand::Rng::with_seed(seed));
            let read = std::panic::AssertUnwindSafe(|| self.engine.read(self.workload, device));
            match std::panic::catch_unwind(read).ok().flatten() {
                None => noticed += 1,
                Some(rows) if rows == whole || (may_lose_last && rows == without_last) => {
                    harmless += 1
                }
                Some(_) => silent += 1,
            }
        }
        format!("{noticed} | {harmless} | {silent}")
    }
}
