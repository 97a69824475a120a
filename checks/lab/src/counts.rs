//! What the nodes do each second, as the kernel counts it. Unlike CPU time, this hardly depends on the machine.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde::Serialize;

const SYSTEM_CALLS: &str = "raw_syscalls:sys_enter";
const SYNCS: [&str; 2] = ["syscalls:sys_enter_fsync", "syscalls:sys_enter_fdatasync"];

/// For each line and second, of all its copies, gateways and adapters.
#[derive(Clone, Debug, Serialize)]
pub struct Counts {
    /// How often a thread went to sleep, and so was woken.
    pub sleeps: f64,
    /// How often one lost its core. This does depend on the machine's load.
    pub preemptions: f64,
    /// The datagrams that were sent. Without a network of its own, the benchmark counts the whole machine's.
    pub datagrams: f64,
    /// What was sent to a disk, in whole pages. A plant on a `tmpfs` sends nothing.
    pub written_kb: f64,
    /// Only the case `counts` has these two, and only if `perf` may trace.
    pub system_calls: Option<f64>,
    /// Calls of `fsync` and `fdatasync`.
    pub syncs: Option<f64>,
}

/// The kernel's totals at one moment.
#[derive(Default)]
pub(crate) struct Totals {
    sleeps: u64,
    preemptions: u64,
    datagrams: u64,
    written_bytes: u64,
}

impl Totals {
    pub fn of(pids: &[u32]) -> Self {
        let mut totals = Self::default();
        for pid in pids {
            for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten()
            {
                let status = fs::read_to_string(thread.path().join("status")).unwrap_or_default();
                totals.sleeps += field(&status, "voluntary_ctxt_switches:").unwrap_or(0);
                totals.preemptions += field(&status, "nonvoluntary_ctxt_switches:").unwrap_or(0);
            }
            let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
            totals.written_bytes += field(&io, "write_bytes:").unwrap_or(0);
        }
        let table =
            pids.first().and_then(|pid| fs::read_to_string(format!("/proc/{pid}/net/snmp")).ok());
        Self { datagrams: table.and_then(|it| datagrams_in(&it)).unwrap_or(0), ..totals }
    }

    /// A thread that has ended takes its counts with it.
    pub fn since(&self, before: &Self, line_seconds: f64) -> Counts {
        let rate = |of: fn(&Self) -> u64| of(self).saturating_sub(of(before)) as f64 / line_seconds;
        Counts {
            sleeps: rate(|it| it.sleeps),
            preemptions: rate(|it| it.preemptions),
            datagrams: rate(|it| it.datagrams),
            written_kb: rate(|it| it.written_bytes) / 1000.0,
            system_calls: None,
            syncs: None,
        }
    }
}

/// The system calls of these processes in the next `span`, and the syncs among them.
pub(crate) fn trace_calls(pids: &[u32], span: Duration) -> Option<[u64; 2]> {
    let pids = Vec::from_iter(pids.iter().map(u32::to_string)).join(",");
    let events = [SYSTEM_CALLS, SYNCS[0], SYNCS[1]].join(",");
    // It may mount the kernel's trace points, which the rest of the machine is not to see.
    let mut perf = Command::new("unshare");
    perf.args(["--mount", "perf", "stat", "-x,", "-e", &events, "-p", &pids, "sleep"]);
    let ended = perf.arg(span.as_secs_f64().to_string()).stdin(Stdio::null()).output().ok()?;
    let said = String::from_utf8_lossy(&ended.stderr);
    let calls = calls_in(&said);
    if calls.is_none() {
        eprintln!("perf counted no system calls: {}", said.trim());
    }
    calls
}

fn calls_in(report: &str) -> Option<[u64; 2]> {
    let count = |event| {
        let row = report.lines().find(|row| row.split(',').nth(2) == Some(event))?;
        row.split(',').next()?.parse::<u64>().ok()
    };
    Some([count(SYSTEM_CALLS)?, count(SYNCS[0])? + count(SYNCS[1])?])
}

fn datagrams_in(table: &str) -> Option<u64> {
    let mut rows = table.lines().filter(|row| row.starts_with("Udp:"));
    let (names, numbers) = (rows.next()?.split(' '), rows.next()?.split(' '));
    names.zip(numbers).find(|it| it.0 == "OutDatagrams")?.1.parse().ok()
}

/// The number that follows `name` in one of the kernel's lists.
pub(crate) fn field(list: &str, name: &str) -> Option<u64> {
    let rest = list.lines().find_map(|line| line.strip_prefix(name))?;
    rest.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_lists_are_read_by_whole_names() {
        let status = "nonvoluntary_ctxt_switches:\t3\nvoluntary_ctxt_switches:\t7\nPss:  12 kB\n";
        assert_eq!(field(status, "voluntary_ctxt_switches:"), Some(7));
        assert_eq!(field(status, "Pss:"), Some(12));
        let table = "Udp: InDatagrams OutDatagrams\nUdp: 1 2\nUdpLite: OutDatagrams\nUdpLite: 9\n";
        assert_eq!(datagrams_in(table), Some(2));
    }

    #[test]
    fn calls_that_perf_could_not_count_are_not_taken_for_none() {
        let report =
            |first| format!("{first},,{SYSTEM_CALLS},1\n2,,{},1\n3,,{},1\n", SYNCS[0], SYNCS[1]);
        assert_eq!(calls_in(&report("90")), Some([90, 5]));
        assert_eq!(calls_in(&report("<not counted>")), None);
    }
}
