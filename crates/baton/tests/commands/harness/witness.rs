//! A witness of the moments at which the host itself kept a core from an urgent thread.
//!
//! A holder is replaced once it is 30 ms late, whoever is to blame. The witness shares nothing with the plant but the
//! scheduler, where it has a drive thread's standing, so the plant's own work cannot make it late.
//! See `journal/decisions/a-witness-of-the-host.md`.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_audit::{LineReport, Time};
use baton_lab::clock::now;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const BEAT: Duration = Duration::from_millis(5);
/// A core that is gone for the 30 ms of a holder's patience makes a beat at least this late.
const STALL: Duration = Duration::from_millis(25);
/// A gap this long has lost a cycle. A takeover that follows a stall is over sooner.
const TWO_CYCLES: Duration = Duration::from_millis(200);

/// A thread on each core, until it is dropped.
pub struct Witness {
    stalls: Arc<Mutex<Vec<Range<Time>>>>,
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Witness {
    pub fn start() -> Self {
        let mut witness = Self { stalls: Arc::default(), is_over: Arc::default(), threads: vec![] };
        let ours = sched_getaffinity(Pid::from_raw(0)).unwrap();
        for core in (0..CpuSet::count()).filter(|&core| ours.is_set(core).unwrap()) {
            let (stalls, is_over) = (witness.stalls.clone(), witness.is_over.clone());
            let watch = move || {
                let mut only = CpuSet::new();
                only.set(core).unwrap();
                sched_setaffinity(Pid::from_raw(0), &only).unwrap();
                let mut woke = now();
                while !is_over.load(Ordering::Relaxed) {
                    let due = woke + BEAT;
                    thread::sleep(BEAT);
                    woke = now();
                    if woke >= due + STALL {
                        stalls.lock().unwrap().push(due..woke);
                    }
                }
            };
            witness.threads.push(baton_os::threads::spawn_urgent("witness", None, watch).unwrap());
        }
        witness
    }

    pub fn stalls(&self) -> Stalls {
        Stalls(self.stalls.lock().unwrap().clone())
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            drop(thread.join());
        }
    }
}

/// Those of all cores.
#[derive(Debug)]
pub struct Stalls(Vec<Range<Time>>);

impl Stalls {
    /// Fails if a cycle was lost or the holder changed `during` that time, unless the host stalled just then.
    pub fn assert_explain_all_trouble(&self, line: &LineReport, during: &Range<Time>) {
        let spoilt = Self(Vec::from_iter(self.0.iter().map(|it| it.start..it.end + TWO_CYCLES)));
        assert!(
            spoilt.time_in(during) < (during.end - during.start) / 2,
            "the host stalled too often to judge the plant: {self:?}"
        );
        for gap in line.gaps.iter().filter(|gap| gap.until > during.start && gap.from < during.end)
        {
            assert!(
                self.explain_gap(&(gap.from..gap.until)),
                "cycles were lost: {gap:?}; {self:?}"
            );
        }
        // A paired line goes back to the holder that a stall took it from, once.
        let mut home = None;
        for [old, new] in line.tenures.array_windows() {
            if !line.needless_takeovers.contains(&new.first) {
                continue;
            }
            if home.take_if(|home| *home == &new.holder).is_some() {
                continue;
            }
            assert!(self.explain_takeover(new.first), "a needless takeover: {new:?}; {self:?}");
            home.get_or_insert(&old.holder);
        }
    }

    fn explain_gap(&self, gap: &Range<Time>) -> bool {
        gap.end - gap.start - self.time_in(gap) < TWO_CYCLES
    }

    fn explain_takeover(&self, first_command: Time) -> bool {
        !self.time_in(&(first_command - TWO_CYCLES..first_command)).is_zero()
    }

    /// For how much of this time some core was gone.
    fn time_in(&self, time: &Range<Time>) -> Duration {
        let mut stalls = self.0.clone();
        stalls.sort_by_key(|stall| stall.start);
        let (mut counted_until, mut sum) = (time.start, Duration::ZERO);
        for stall in stalls {
            let (start, end) = (stall.start.max(counted_until), stall.end.min(time.end));
            if start < end {
                sum += end - start;
                counted_until = end;
            }
        }
        sum
    }
}

#[test]
fn a_stall_excuses_only_its_own_moment_and_length() {
    let at = |ms| Time::from(Duration::from_millis(ms));
    let stalls = Stalls(vec![at(1020)..at(1100), at(1000)..at(1060)]);
    assert!(stalls.explain_gap(&(at(950)..at(1240))));
    assert!(!stalls.explain_gap(&(at(950)..at(1250))));
    assert!(!stalls.explain_gap(&(at(1100)..at(1300))));
    let explained = [990, 1040, 1290, 1300].map(|ms| stalls.explain_takeover(at(ms)));
    assert_eq!(explained, [false, true, true, false]);
}
