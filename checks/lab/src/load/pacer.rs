//! Sends each request when it is due, whether or not earlier ones have been answered.
//!
//! It is a plain thread because the runtime's timers round up to a millisecond, which would be
//! charged to the plant as latency.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_audit::Time;
use fastrand::Rng;
use tokio::runtime::Handle;

use super::clients::{Clients, Order};
use super::tally::{Fate, WriteSample};
use super::targets::GROUP;
use super::workload::Workload;
use crate::clock;

/// One write in this many steps a setpoint, for the measure "setpoint to actuator".
const WRITES_PER_STEP: usize = 25;
const IDLE_NAP: Duration = Duration::from_millis(20);
const RECIPE_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) enum Request {
    Write {
        size: usize,
        is_pressure: bool,
    },
    /// The line's step with this number.
    Step(usize),
    Recipe,
    Read,
    Dose,
}

/// The thread that paces the workload. It ends when this is dropped.
pub(super) struct Pacer {
    /// `None` tells the thread to end.
    workload: Arc<Mutex<Option<Workload>>>,
    thread: Option<JoinHandle<()>>,
}

impl Pacer {
    pub fn start(lines: Vec<Arc<Clients>>, workload: Workload, runtime: Handle, rng: Rng) -> Self {
        let workload = Arc::new(Mutex::new(Some(workload)));
        let shared = workload.clone();
        Self { workload, thread: Some(thread::spawn(move || run(&lines, &shared, &runtime, rng))) }
    }

    /// No request of the old workload is sent after this returns.
    pub fn set(&self, workload: Workload) {
        *lock(&self.workload) = Some(workload);
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        *lock(&self.workload) = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn lock(workload: &Mutex<Option<Workload>>) -> MutexGuard<'_, Option<Workload>> {
    workload.lock().expect("nothing panics while it holds the workload")
}

fn run(lines: &[Arc<Clients>], shared: &Mutex<Option<Workload>>, runtime: &Handle, mut rng: Rng) {
    let mut writes = vec![0; lines.len()];
    let mut due = clock::now();
    let mut recipes = Recipes::new(lines.len(), due, rng.clone().fork());
    loop {
        let Some(workload) = *lock(shared) else { return };
        if workload.total() == 0.0 {
            thread::sleep(IDLE_NAP);
            due = clock::now();
            continue;
        }
        due = await_arrival(due, workload.total() * lines.len() as f64, &mut rng);
        let present = lock(shared);
        if *present == Some(workload) {
            let line = rng.usize(..lines.len());
            let request = choose(workload, &mut writes[line], &mut rng);
            send(&lines[line], request, due, runtime, rng.fork());
            if let Some(line) = recipes.take_due(due).filter(|_| workload.has_recipe) {
                send(&lines[line], Request::Recipe, due, runtime, recipes.rng.fork());
            }
        }
    }
}

/// Whose turn it is for a recipe. Turns are evenly spaced, so that a short run gets its fair share.
struct Recipes {
    lines: usize,
    spacing: Duration,
    next_line: usize,
    next_due: Time,
    /// Apart from the other requests', which are thus the same with recipes and without.
    rng: Rng,
}

impl Recipes {
    fn new(lines: usize, now: Time, mut rng: Rng) -> Self {
        let spacing = RECIPE_EVERY / lines as u32;
        Self { lines, spacing, next_line: 0, next_due: now + spacing.mul_f64(rng.f64()), rng }
    }

    /// The line whose turn has come. Turns that passed while the clients were idle are skipped.
    fn take_due(&mut self, now: Time) -> Option<usize> {
        let mut line = None;
        while self.next_due <= now {
            line = Some(self.next_line);
            self.next_line = (self.next_line + 1) % self.lines;
            self.next_due = self.next_due + self.spacing;
        }
        line
    }
}

/// Sleeps until the next arrival of a Poisson stream, and returns when that was due.
pub(super) fn await_arrival(last: Time, per_second: f64, rng: &mut Rng) -> Time {
    let due = last + Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / per_second);
    thread::sleep(due - clock::now());
    due
}

fn choose(workload: Workload, writes: &mut usize, rng: &mut Rng) -> Request {
    let chance = rng.f64() * workload.total();
    if chance >= workload.writes {
        let is_read = chance < workload.writes + workload.reads;
        return if is_read { Request::Read } else { Request::Dose };
    }
    *writes += 1;
    if writes.is_multiple_of(WRITES_PER_STEP) {
        return Request::Step(*writes / WRITES_PER_STEP - 1);
    }
    let size = if rng.f64() < workload.group_share { GROUP } else { 1 };
    Request::Write { size, is_pressure: false }
}

pub(super) fn send(
    clients: &Arc<Clients>,
    request: Request,
    due: Time,
    runtime: &Handle,
    mut rng: Rng,
) {
    let Ok(permit) = clients.in_flight.clone().try_acquire_owned() else {
        return shed(clients, request, due);
    };
    let clients = clients.clone();
    runtime.spawn(async move {
        perform(&clients, request, due, &mut rng).await;
        drop(permit);
    });
}

pub(super) async fn perform(clients: &Clients, request: Request, due: Time, rng: &mut Rng) {
    let targets = &clients.targets;
    match request {
        Request::Write { size, is_pressure } => {
            let settings = targets.draw_settings(size, rng);
            let write = clients.write(Order { settings, offset: 0.0, due, is_pressure }, rng).await;
            clients.tally().writes.push(write);
        }
        Request::Step(number) => {
            let (round, probe) = (number / targets.probes.len(), number % targets.probes.len());
            let settings = &targets.probes[probe..=probe];
            let offset = if round.is_multiple_of(2) { settings[0].step() } else { 0.0 };
            let order = Order { settings, offset, due, is_pressure: false };
            let write = clients.write(order, rng).await;
            clients.tally().writes.push(write);
        }
        Request::Recipe => {
            let order = Order { settings: &targets.recipe, offset: 0.0, due, is_pressure: false };
            let write = clients.write(order, rng).await;
            clients.tally().recipes.push(write);
        }
        Request::Read => clients.read(rng).await,
        Request::Dose => clients.dose(rng).await,
    }
}

fn shed(clients: &Clients, request: Request, due: Time) {
    let mut tally = clients.tally();
    tally.shed += 1;
    let is_pressure = matches!(request, Request::Write { is_pressure: true, .. });
    let (copy, fate) = (Default::default(), Fate::Shed);
    let write = WriteSample { copy, due, ended: due, fate, is_pressure };
    match request {
        Request::Write { .. } | Request::Step(_) => tally.writes.push(write),
        Request::Recipe => tally.recipes.push(write),
        Request::Read | Request::Dose => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_gets_one_recipe_a_minute() {
        let (mut recipes, mut counts) = (Recipes::new(7, Time(0), Rng::with_seed(1)), [0; 7]);
        let three_minutes = (1..=18_000).map(|tick| Time(0) + Duration::from_millis(10) * tick);
        for line in three_minutes.filter_map(|now| recipes.take_due(now)) {
            counts[line] += 1;
        }
        assert_eq!(counts, [3; 7]);
    }
}
