//! One line and all that surrounds it: hosts, network, disks and true time.

mod action_log;
mod editions;
mod effects;
mod faults;
mod forces;
mod host;
mod members;
mod pairs;
mod people;
mod plant;
mod probes;
mod revisions;
mod trace;
mod transport;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_audit::Time;
use baton_model::{BootId, GatewayId, Line, NodeId};
use fastrand::Rng;

use self::host::Host;
pub use self::members::Aim;
pub use self::trace::Detail;
use self::trace::{Trace, trace};
use crate::agenda::Agenda;
use crate::judge::Judge;
use crate::network::{Datagram, Link, Network, up_to};
use crate::setup::Tank;
use crate::thread::Input;
use crate::{Fault, FaultId, History, Path, Plane, Setup, Tally, Verdict};

/// A socket's buffer, in messages.
const SOCKET_BUFFER: usize = 256;
/// A thread that wakes this often in a row with nothing to wait for would burn a core.
const MOST_SPINS: u32 = 1_000;

/// A simulated line. Time passes only in the `run_*` methods.
pub struct World {
    pub(crate) line: Arc<Line>,
    pub(crate) tanks: Vec<Tank>,
    pub(crate) judge: Judge,
    pub(crate) setup: Setup,
    /// What any conditions that name no queue have all the same.
    pub(crate) lasting_queue: Option<crate::Queue>,
    now: Time,
    rng: Rng,
    agenda: Agenda<Event>,
    hosts: Vec<Host>,
    editions: Option<editions::Editions>,
    members: Option<members::Members>,
    networks: Vec<Network>,
    clogged: Vec<(Link, Datagram)>,
    /// Numbers the messages that go in fragments.
    fragmented: u64,
    forger: Option<Forger>,
    faults: BTreeMap<FaultId, Fault>,
    /// The arbiter's record of its tokens.
    tokens: baton_lease::Tally,
    history: History,
    tally: Tally,
    /// By plane.
    wake_ups: [usize; 2],
    traps: Vec<Path>,
    sprung: Option<Moment>,
    trace: Trace,
}

type Forger = Box<dyn FnMut(Plane, &mut Vec<u8>)>;

/// A path that has just been reached. Its node has done nothing since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// What happened.
    pub path: Path,
    /// Where.
    pub node: NodeId,
}

/// Hosts are named by their positions, copies first.
enum Event {
    Arrive(Link, Datagram),
    /// It has passed whatever may obstruct its link.
    Straggle(Link, Datagram),
    /// Something from within the host, for one life of its process.
    Hand(usize, Plane, BootId, Input),
    Wake(usize, Plane),
    /// That plane's file may have been synced.
    Sync(usize, Plane, BootId),
    /// The devices behind a gateway look at their timers.
    Tick(GatewayId),
    /// A life that has no place on the line any more ends.
    Exit(usize, BootId),
}

impl World {
    /// A line whose nodes have all just started for the first time.
    pub fn new(setup: Setup, seed: u64, detail: Detail) -> Self {
        let line = Arc::new(setup.line());
        let roster = line.roster();
        let tanks: Vec<_> = line.sections().map(|id| setup.tank(&line, id)).collect();
        let mut world = Self {
            judge: Judge::new(Arc::clone(&line), &tanks, setup.scrutinises),
            hosts: roster
                .node_ids()
                .map(|node| Host::new(&setup, &line, &tanks, node, seed))
                .collect(),
            lasting_queue: None,
            editions: None,
            members: None,
            now: Time(0),
            rng: Rng::with_seed(seed),
            agenda: Agenda::new(),
            networks: (0..=u8::from(setup.has_two_networks)).map(|_| Network::default()).collect(),
            clogged: Vec::new(),
            fragmented: 0,
            forger: None,
            faults: BTreeMap::new(),
            tokens: Default::default(),
            history: History::default(),
            tally: Tally::default(),
            wake_ups: [0; 2],
            traps: Vec::new(),
            sprung: None,
            trace: Trace::new(detail),
            line,
            tanks,
            setup,
        };
        trace!(world, Story, None, "{:?}", world.setup);
        world.found_members();
        world.apply_faults();
        world
    }

    /// True time.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        self.run_to(self.now + span, &[]);
    }

    /// Lets time pass until `limit`, or stops a thread in its tracks when it reaches one of `traps`.
    pub fn run_to(&mut self, limit: Time, traps: &[Path]) -> Option<Moment> {
        traps.clone_into(&mut self.traps);
        self.sprung = None;
        while let Some((at, event)) = self.agenda.pop(limit) {
            self.now = at;
            self.handle(event);
            if self.sprung.is_some() {
                return self.sprung;
            }
        }
        self.now = limit.max(self.now);
        None
    }

    /// From now on, lets `forger` alter the encoding of each message, as a node with a bug or a thief
    /// with its key could. No promise survives that, but no node may crash of it.
    pub fn forge(&mut self, forger: impl FnMut(Plane, &mut Vec<u8>) + 'static) {
        self.forger = Some(Box::new(forger));
    }

    /// The thief has gone.
    pub fn stop_forging(&mut self) {
        self.forger = None;
    }

    /// How often each path has been reached so far.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// How often a plane's threads have woken since this was last asked.
    pub fn take_wake_ups(&mut self, plane: Plane) -> usize {
        std::mem::take(&mut self.wake_ups[plane as usize])
    }

    /// What the nodes have logged and reported so far.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Judges all that has happened.
    pub fn verdict(mut self) -> Verdict {
        let compared = self.judge.compared();
        let (violations, report) = self.judge.conclude(self.now);
        let trace = std::mem::take(&mut self.trace.text);
        Verdict { violations, report, tally: self.tally, compared, trace, lasted: self.now }
    }

    pub(crate) fn reach(&mut self, path: Path, node: NodeId) {
        self.tally.add(path, 1);
        if self.sprung.is_none() && self.traps.contains(&path) {
            self.sprung = Some(Moment { path, node });
        }
    }

    fn position(&self, node: impl Into<NodeId>) -> usize {
        match node.into() {
            NodeId::Copy(copy) => copy.index(),
            NodeId::Gateway(gateway) => self.line.copies.len() + gateway.index(),
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Arrive(link, datagram) => self.arrive(link, datagram),
            Event::Straggle(link, datagram) => self.receive(link, datagram),
            Event::Hand(at, plane, boot, input) if self.hosts[at].boot() == Some(boot) => {
                self.deliver(at, plane, input);
            }
            Event::Sync(at, plane, boot) if self.hosts[at].boot() == Some(boot) => {
                self.finish_sync(at, plane);
            }
            Event::Wake(at, plane) => {
                if let Some(thread) = self.hosts[at].thread(plane)
                    && thread.wakes_at == self.now
                {
                    thread.wakes_at = Time::NEVER;
                    self.run_thread(at, plane);
                }
            }
            Event::Tick(gateway) => self.tick_devices(gateway),
            Event::Exit(at, boot) if self.hosts[at].boot() == Some(boot) => self.stop(at),
            Event::Hand(..) | Event::Sync(..) | Event::Exit(..) => {}
        }
    }

    fn deliver(&mut self, at: usize, plane: Plane, input: Input) {
        let lag = self.hosts[at].faults.lag[plane as usize];
        let Some(thread) = self.hosts[at].thread(plane) else { return };
        let is_datagram = matches!(input, Input::Lease(..) | Input::Points(..));
        if is_datagram && thread.inbox.len() >= SOCKET_BUFFER {
            return;
        }
        if matches!(&input, Input::Points(_, message) if message.is_quiet()) {
            return thread.unread.extend((thread.unread.len() < SOCKET_BUFFER).then_some(input));
        }
        if matches!(input, Input::PointsSaved(Ok(()))) && !thread.awaits_save() {
            return thread.unread.push(input);
        }
        thread.inbox.push_back(input);
        if lag.is_zero() {
            self.run_thread(at, plane);
        } else if thread.inbox.len() == 1 {
            self.wake_after(at, plane, Duration::ZERO);
        }
    }

    /// Finishes what the thread had decided on, and gives it a step.
    fn run_thread(&mut self, at: usize, plane: Plane) {
        if self.hosts[at].faults.is_stalled[plane as usize] || !self.drain(at, plane) {
            return;
        }
        let node = self.hosts[at].node;
        let Some(thread) = self.hosts[at].thread(plane) else { return };
        for input in thread.unread.iter().chain(&thread.inbox) {
            trace!(self, Messages, Some(node), "<- {input:?}");
        }
        if let NodeId::Copy(copy) = node {
            for input in &thread.inbox {
                match input {
                    Input::Request(request) => self.judge.scrutinise_request(copy, request),
                    Input::Lease(_, message) => self.judge.heard(self.now, copy, message),
                    _ => {}
                }
            }
        }
        self.wake_ups[plane as usize] += 1;
        let sleep = self.hosts[at].step(self.now, plane);
        if plane == Plane::Points && self.setup.scrutinises {
            self.scrutinise(at);
        }
        self.inspect_step(at, plane);
        if !self.drain(at, plane) {
            return;
        }
        let host = &mut self.hosts[at];
        let sleep = sleep.into_iter().chain(host.news_of_devices(self.now, plane)).min();
        let spins = &mut host.spins[plane as usize];
        *spins = if sleep == Some(Duration::ZERO) { *spins + 1 } else { 0 };
        assert!(*spins < MOST_SPINS, "{node:?}'s {plane:?} thread never sleeps");
        if let Some(span) = sleep.and_then(|sleep| host.clock.true_span(sleep)) {
            self.wake_after(at, plane, span);
        }
    }

    /// Returns whether the thread is still running and has done it all.
    fn drain(&mut self, at: usize, plane: Plane) -> bool {
        loop {
            let Some(thread) = self.hosts[at].thread(plane) else { return false };
            if self.sprung.is_some() {
                self.wake_after(at, plane, Duration::ZERO);
                return false;
            }
            let decided = thread.stepped.0;
            let Some(output) = thread.outbox.pop_front() else { return true };
            self.perform(at, decided, output);
        }
    }

    fn wake_after(&mut self, at: usize, plane: Plane, span: Duration) {
        let lag = self.hosts[at].faults.lag[plane as usize];
        let time = self.now + span + up_to(lag, &mut self.rng);
        if let Some(thread) = self.hosts[at].thread(plane).filter(|t| time < t.wakes_at) {
            thread.wakes_at = time;
            self.agenda.push(time, Event::Wake(at, plane));
        }
    }

    /// Hands a thread something that does not come over the line's network.
    fn hand(&mut self, at: usize, plane: Plane, time: Time, input: Input) {
        if let Some(boot) = self.hosts[at].boot() {
            self.agenda.push(time, Event::Hand(at, plane, boot, input));
        }
    }
}
