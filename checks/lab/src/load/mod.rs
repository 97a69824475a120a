//! Clients for a whole plant. They keep up a workload through all copies, and record every attempt
//! and its answer for the audit.

mod clients;
mod lookout;
mod pacer;
mod probing;
mod recorder;
mod scrapers;
mod tally;
mod targets;
mod watchers;
mod workload;

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::client::{CopyClient, LineClient, State};
use baton_admin::init::PlantOptions;
use baton_admin::manifest::{Manifest, ProcessId};
use baton_audit::{Fault, FaultKind, Record, Run, Time, Voters};
use fastrand::Rng;
use futures_util::future::join_all;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use self::clients::Clients;
use self::lookout::Lookout;
use self::pacer::Pacer;
use self::recorder::Recorder;
pub use self::tally::{Fate, Tally, WriteSample};
pub use self::targets::Targets;
pub use self::workload::{Pressure, Workload};
use crate::clock;

/// How long connected copies are given to converge, once the last write has been answered.
const QUIET: Duration = Duration::from_secs(3);
/// In a tenfold burst, up to 500 requests wait for a line's silent copy until they time out.
const IN_FLIGHT_PER_LINE: usize = 512;
/// Enough to overload one line.
const LEAST_IN_FLIGHT: usize = 8192;

/// The clients of a running plant. Its methods block, and may be called from many threads.
pub struct Load {
    runtime: Runtime,
    lines: Vec<Arc<Clients>>,
    /// What each line's history will end with.
    runs: Mutex<Vec<Run>>,
    most_in_flight: usize,
    pacer: Pacer,
    recorder: Recorder,
    rng: Mutex<Rng>,
}

impl Load {
    /// Begins the run of a plant that `init` generated and that is under control, with these
    /// options. Histories go to `history` in the plant's directory.
    pub fn start(
        manifest: &Manifest,
        plant: &Path,
        options: &PlantOptions,
        workload: Workload,
        seed: u64,
    ) -> Result<Self> {
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        // A thread for each core. Among a busy plant's hundreds, each gets less than half of one.
        let runtime = Runtime::new()?;

        let names = manifest.lines();
        // Generated lines are all alike.
        let first = names.first().and_then(|line| manifest.copies(line).next());
        let first = CopyClient::new(first.context("the plant has no copies")?, &manifest.token);
        let targets = Arc::new(runtime.block_on(Targets::survey(&first))?);
        let (recorder, histories) = Recorder::start(&plant.join("history"), &names)
            .context("cannot start the clients' history")?;
        reserve_files(LEAST_IN_FLIGHT.min(most_files as usize / 4));
        let most_in_flight =
            most_in_flight(names.len(), most_files as usize / usize::from(options.networks));
        let in_flight = Arc::new(Semaphore::new(most_in_flight));
        let clients = |(line, history): (&&str, _)| {
            let client = LineClient::new(manifest, line);
            Arc::new(Clients {
                line: line.to_string(),
                copies: client.copies().iter().cloned().map(Lookout::new).collect(),
                usual_client: workload.has_keys.then_some(client),
                targets: targets.clone(),
                history,
                in_flight: in_flight.clone(),
                tally: Mutex::default(),
            })
        };
        let lines: Vec<_> = names.iter().zip(histories).map(clients).collect();
        for (line, copy) in
            lines.iter().flat_map(|l| (0..l.copies.len()).map(move |c| (l.clone(), c)))
        {
            runtime.spawn(async move { line.copies[copy].watch(&line).await });
        }
        let runs =
            Mutex::new(names.iter().map(|line| begin_run(manifest, line, options)).collect());
        let mut rng = Rng::with_seed(seed);
        let pacer = Pacer::start(lines.clone(), workload, runtime.handle().clone(), rng.fork());
        Ok(Self { runtime, lines, runs, most_in_flight, pacer, recorder, rng: Mutex::new(rng) })
    }

    /// Changes what the clients ask from now on.
    pub fn set_workload(&self, workload: Workload) {
        self.pacer.set(workload);
    }

    /// The points that the clients touch.
    pub fn targets(&self) -> Arc<Targets> {
        self.lines[0].targets.clone()
    }

    /// Runs a call of the caller's own on the clients' runtime.
    pub fn block_on<T>(&self, call: impl Future<Output = T>) -> T {
        self.runtime.block_on(call)
    }

    /// Adds a fault to a line's history. Every fault must be there before [`Self::finish`].
    pub fn record_fault(&self, line: &str, fault: Fault) {
        self.line(line).history.record(Record::Fault(fault));
    }

    /// Adds to a line's history that it had these copies too, at most for this span.
    pub(crate) fn record_guests(&self, line: &str, guests: &[&str], span: std::ops::Range<Time>) {
        let at =
            self.lines.iter().position(|it| it.line == line).expect("it is one of the plant's");
        let run = &mut self.runs.lock().expect("recording does not panic")[at];
        if run.voters.is_empty() {
            run.voters.push(Voters {
                from: Time(0),
                until: Time::NEVER,
                copies: run.copies.clone(),
            });
            run.copies.extend(guests.iter().map(|&it| it.into()));
        }
        run.voters.push(Voters { from: span.start, until: span.end, copies: run.copies.clone() });
    }

    /// When each copy was last asked its state, and what it said if it answered. A Serving copy is
    /// asked again only when a request to it fails.
    pub fn states(&self) -> BTreeMap<ProcessId, (Time, Option<State>)> {
        let copies = self.lines.iter().flat_map(|line| line.copies.iter().map(move |c| (line, c)));
        copies.map(|(line, c)| (ProcessId::new(&line.line, &c.name), c.sighting())).collect()
    }

    /// Has a copy's state looked at again, as after a restart that no client may have noticed.
    pub fn doubt(&self, copy: &ProcessId) {
        let lookouts = self.line(&copy.line).copies.iter();
        lookouts.filter(|lookout| lookout.name == copy.id).for_each(Lookout::doubt);
    }

    /// Waits until every copy of a line has said afresh that it is Serving.
    pub fn wait_until_serving(&self, line: &str, patience: Duration) -> Result<()> {
        let asked = clock::now();
        let copies = &self.line(line).copies;
        copies.iter().for_each(Lookout::doubt);
        for copy in copies {
            while !matches!(copy.sighting(), (t, Some(State::Serving)) if t >= asked) {
                let (name, state) = (&copy.name, copy.sighting().1);
                let is_patient = clock::now() - asked < patience;
                ensure!(is_patient, "{line}/{name} is not Serving after {patience:?}: {state:?}");
                thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    /// Ends the workload, lets the plant fall quiet, and reads all written points at every copy.
    /// Call it with all faults healed. It fails if a copy does not answer.
    pub fn settle(&self) -> Result<()> {
        self.drain();
        thread::sleep(QUIET);
        for line in &self.lines {
            let answered = self.block_on(join_all(line.copies.iter().map(|c| line.sweep(c, true))));
            if let Some((copy, _)) =
                line.copies.iter().zip(answered).find(|(_, answered)| !answered)
            {
                anyhow::bail!("{}/{} did not answer the last read", line.line, copy.name);
            }
        }
        Ok(())
    }

    /// Ends the run and completes the histories. Call it before the plant is stopped.
    pub fn finish(self) -> Result<BTreeMap<String, Tally>> {
        let until = clock::now();
        // A write that is missing from the history would look invented when it is read.
        self.drain();
        let Self { runtime, lines, runs, pacer, recorder, .. } = self;
        drop((pacer, runtime));
        let close = |(line, run): (Arc<Clients>, Run)| {
            for it in absences(&run) {
                line.history.record(Record::Fault(it));
            }
            line.history.record(Record::Run(Run { until, ..run }));
            (line.line.clone(), std::mem::take(&mut *line.tally()))
        };
        let tallies = lines
            .into_iter()
            .zip(runs.into_inner().expect("recording does not panic"))
            .map(close)
            .collect();
        recorder.finish().context("cannot write the clients' history").map(|()| tallies)
    }

    /// Ends the workload, and waits for the last answers.
    fn drain(&self) {
        self.set_workload(Workload::default());
        _ = self.block_on(self.lines[0].in_flight.acquire_many(self.most_in_flight as u32));
    }

    fn line(&self, name: &str) -> &Arc<Clients> {
        self.lines.iter().find(|line| line.line == name).expect("the line is one of the plant's")
    }

    fn fork_rng(&self) -> Rng {
        self.rng.lock().expect("drawing does not panic").fork()
    }
}

/// Points a second at which a generated line's written points take well under half a lease.
const BRISK_CATCH_UP: u32 = 18_000;

/// Each unanswered request holds a connection on each network. As many may lie idle at each of two other copies.
fn most_in_flight(lines: usize, files_for_each: usize) -> usize {
    (lines * IN_FLIGHT_PER_LINE).min(files_for_each / 4).max(LEAST_IN_FLIGHT)
}

/// A guest is down between its visits, and gives the line away in each if it has come to hold it.
fn absences(run: &Run) -> Vec<Fault> {
    let Some((own, visits)) = run.voters.split_first() else { return Vec::new() };
    let edges = visits.iter().flat_map(|it| [it.from, it.until]);
    let edges = Vec::from_iter([Time(0)].into_iter().chain(edges).chain([Time::NEVER]));
    let spans =
        edges.array_windows().zip([FaultKind::Down, FaultKind::Handover].into_iter().cycle());
    let each = spans.flat_map(|(&[from, until], kind)| {
        run.copies[own.copies.len()..].iter().map(move |it| Fault {
            from,
            until,
            slack_ms: 0,
            what: kind(it.clone()),
        })
    });
    each.collect()
}

/// Each doubling of the kernel's table of files holds up new connections, which would be charged to the plant.
fn reserve_files(count: usize) {
    drop(Vec::from_iter((0..count).map(|_| std::io::stderr().as_fd().try_clone_to_owned())));
}

fn begin_run(manifest: &Manifest, line: &str, options: &PlantOptions) -> Run {
    let timing = options.timing();
    Run {
        from: clock::now(),
        until: Time::NEVER,
        copies: manifest.copies(line).map(|copy| copy.id.as_str().into()).collect(),
        gateways: manifest.gateways(line).map(|gateway| gateway.id.as_str().into()).collect(),
        lease_ms: timing.lease.as_millis() as u64,
        action_deadline_ms: timing.action_deadline.as_millis() as u64,
        max_settings_age_ms: timing.max_settings_age.as_millis() as u64,
        restarts_count: options.catch_up_rate.is_none_or(|rate| rate >= BRISK_CATCH_UP),
        voters: Vec::new(),
    }
}
