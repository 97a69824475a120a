//! Runs the ordered log by itself, on the simulator's network, clocks and disks.
//!
//! A [`Plant`] is some lines of copies that share one queue. It does nothing unbidden: a story tells it what to
//! break, and [`run`] draws all of that from a seed. Every step is judged, and a broken promise panics.

mod host;
mod judge;
mod load;
mod swarm;
mod wires;

use std::time::Duration;

use baton_audit::Time;
use baton_log::{Cell, Effect, Event, Message, Options, Register, Replica, Request, State, Trust};
use baton_model::{CopyId, Roster};
use fastrand::Rng;

pub use self::host::DiskFault;
use self::host::{Host, Input};
pub use self::judge::Call;
use self::judge::Judge;
pub use self::load::Load;
pub use self::swarm::{CONTENDED, run, run_on_busy_hosts, run_with_tokens};
use self::wires::Wires;
use crate::agenda::Agenda;
use crate::network::up_to;
use crate::{Conditions, Damage, Traffic, ms};

/// How often a sync that hangs is looked at again.
const SYNC_RETRY: Duration = ms(50);

/// What a plant is like before anything goes wrong.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// How many lines.
    pub lines: usize,
    /// How many copies each has.
    pub copies: u8,
    /// How many registers each has.
    pub registers: u32,
    /// The longest that a healthy disk takes to sync.
    pub sync_time: Duration,
    /// As in [`Options`].
    pub removes_after: Option<Duration>,
    /// For up to how long a copy goes on taking inputs before it polls.
    pub batches: Duration,
    /// Whether the hosts say that they are busy, so that plain writes may be gathered.
    pub is_busy: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            lines: 1,
            copies: 3,
            registers: 300,
            sync_time: ms(2),
            removes_after: None,
            batches: Duration::ZERO,
            is_busy: false,
        }
    }
}

/// One copy of one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct At {
    /// Its line.
    pub line: usize,
    /// Which of that line's copies.
    pub copy: CopyId,
}

/// A copy of the first line.
impl From<CopyId> for At {
    fn from(copy: CopyId) -> Self {
        Self { line: 0, copy }
    }
}

/// A message that was [recorded](Plant::record), whether or not it arrived.
#[derive(Clone, Debug)]
pub struct Sent {
    /// The copy that sent it.
    pub from: At,
    /// The copy of the same line that it was sent to.
    pub to: CopyId,
    /// What it said.
    pub message: Message,
}

/// Lines of copies, and everything around them.
pub struct Plant {
    setup: Setup,
    now: Time,
    rng: Rng,
    /// Each input is for one life of its host, unless it is a datagram.
    agenda: Agenda<(At, Input)>,
    hosts: Vec<Vec<Host>>,
    judges: Vec<Judge>,
    wires: Wires,
    syncs: usize,
    events: Vec<(At, Event)>,
    recording: Option<Vec<Sent>>,
    is_traced: bool,
}

impl Plant {
    /// One whose copies have all just been started, on new disks and a healthy network.
    pub fn new(setup: Setup, seed: u64) -> Self {
        let roster = Roster::of(setup.copies, 0);
        let options = Options { roster, removes_after: setup.removes_after };
        let first = State::first(
            roster,
            (0..setup.registers).map(|it| (format!("P{it}"), Cell::default())),
        );
        let line = |_| roster.copy_ids().map(|copy| Host::new(options, copy, &first)).collect();
        let mut plant = Self {
            setup,
            now: Time(0),
            rng: Rng::with_seed(seed),
            agenda: Agenda::new(),
            hosts: (0..setup.lines).map(line).collect(),
            judges: (0..setup.lines).map(|_| Judge::new(setup)).collect(),
            wires: Wires::new(setup.lines),
            syncs: 0,
            events: Vec::new(),
            recording: None,
            is_traced: false,
        };
        for at in plant.everyone() {
            plant.start(at);
        }
        plant
    }

    /// From now on, prints every fault, message and answer.
    pub fn trace(&mut self) {
        self.is_traced = true;
    }

    /// The true time.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Every copy of every line.
    pub fn everyone(&self) -> impl Iterator<Item = At> + Clone + use<> {
        let Setup { lines, copies, .. } = self.setup;
        (0..lines).flat_map(move |line| (0..copies).map(move |it| At { line, copy: CopyId(it) }))
    }

    /// A copy's replica, while it runs.
    pub fn replica(&self, at: impl Into<At>) -> Option<&Replica> {
        let at = at.into();
        self.hosts[at.line][at.copy.index()].replica()
    }

    /// The copy that leads a line's latest view, if one does.
    pub fn leader(&self, line: usize) -> Option<At> {
        let status =
            |at: At| self.replica(at).map(Replica::status).filter(|it| it.leader == Some(at.copy));
        let leaders = self
            .everyone()
            .filter(|it| it.line == line)
            .filter_map(|at| Some((status(at)?.joined, at)));
        leaders.max_by_key(|it| it.0).map(|it| it.1)
    }

    /// What the clients of a line have asked and been told.
    pub fn calls(&self, line: usize) -> &[Call] {
        self.judges[line].calls()
    }

    /// How many views of a line have opened.
    pub fn views(&self, line: usize) -> usize {
        self.judges[line].views()
    }

    /// What has been sent since this was last asked, and how many syncs were made.
    pub fn take_costs(&mut self) -> (Traffic, usize) {
        (self.wires.take_traffic(), std::mem::take(&mut self.syncs))
    }

    /// Whether any life of a copy has reported this.
    pub fn has_reported(&self, at: impl Into<At>, event: Event) -> bool {
        self.events.contains(&(at.into(), event))
    }

    /// Returns the messages of one datagram that are sent while something is done.
    pub fn record(&mut self, act: impl FnOnce(&mut Self)) -> Vec<Sent> {
        self.recording = Some(Vec::new());
        act(self);
        self.recording.take().expect("recordings are not nested")
    }

    /// Delivers a message now, however old it is, and even over a link that is cut.
    pub fn replay(&mut self, Sent { from, to, message }: &Sent) {
        self.note(*from, format_args!("is heard late by {}: {message}", name(*to)));
        self.deliver(At { copy: *to, ..*from }, Input::Datagram(from.copy, host::whole(message)));
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        let limit = self.now + span;
        while let Some((time, (at, input))) = self.agenda.pop(limit) {
            self.now = time;
            self.deliver(at, input);
        }
        self.now = limit;
    }

    /// Lets time pass until something holds, for so long at most. Returns how long that took.
    pub fn run_until(&mut self, most: Duration, holds: impl Fn(&Self) -> bool) -> Option<Duration> {
        let begun = self.now;
        while !holds(self) {
            if self.now - begun >= most {
                return None;
            }
            self.run_for(ms(1));
        }
        Some(self.now - begun)
    }

    /// Has a client ask a copy for something, and wait so long. Returns its place among the line's [calls](Self::calls).
    pub fn submit(&mut self, at: impl Into<At>, request: Request, wait: Duration) -> usize {
        let at = at.into();
        let call = self.judges[at.line].begin(self.now, at.copy, request.clone(), wait);
        self.deliver(at, Input::Submit(call, request, wait));
        call
    }

    /// The same for a write, of a value that no other has.
    pub fn write(&mut self, at: impl Into<At>, registers: impl IntoIterator<Item = u32>) -> usize {
        let at = at.into();
        let value = self.calls(at.line).len() as f64 + 1.0;
        let values = registers.into_iter().map(|it| (Register(it), value)).collect();
        let write = baton_log::Operation::Write { values, conditions: Vec::new() };
        self.submit(at, write.into(), ms(2_000))
    }

    /// Has a copy take a write as the survivor of this token. No call should have the same values.
    pub fn write_alone(&mut self, at: impl Into<At>, token: u32, values: &[(Register, f64)]) {
        self.deliver(at.into(), Input::WriteAlone(token, values.to_vec()));
    }

    /// The client of a call goes away, unless it has had its answer.
    pub fn hang_up(&mut self, line: usize, call: usize) {
        if let Some(copy) = self.judges[line].give_up(self.now, call) {
            self.note(At { line, copy }, format_args!("loses the client of call {call}"));
            self.hosts[line][copy.index()].hang_up(call);
        }
    }

    /// Has a copy begin a survey.
    pub fn survey(&mut self, at: impl Into<At>) {
        self.deliver(at.into(), Input::Survey);
    }

    /// When the last survey that a copy has finished began.
    pub fn level(&self, at: impl Into<At>) -> Option<Time> {
        let at = at.into();
        self.judges[at.line].level(at.copy)
    }

    /// Lets a copy's election ask less of its voters. Saved writes may then be lost, so the line is no longer judged.
    pub fn relax(&mut self, at: impl Into<At>, trust: Trust) {
        let at = at.into();
        self.judges[at.line].excuse();
        self.deliver(at, Input::Relax(trust));
    }

    /// Tells a copy that another node remembers more than its disk holds.
    pub fn expose_old_disk(&mut self, at: impl Into<At>) {
        let at = at.into();
        self.hosts[at.line][at.copy.index()].is_damaged = true;
        self.deliver(at, Input::OldDisk);
    }

    /// Changes how every link behaves.
    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.note(CopyId(0).into(), format_args!("and all others now have {conditions:?}"));
        self.wires.set_conditions(conditions);
    }

    /// Makes a link lose everything, in one direction.
    pub fn cut(&mut self, from: impl Into<At>, to: CopyId) {
        let from = from.into();
        self.note(from, format_args!("can no longer reach {}", name(to)));
        self.wires.cut(from, to);
    }

    /// Ends every cut.
    pub fn mend_links(&mut self) {
        self.note(CopyId(0).into(), format_args!("and all others have their links back"));
        self.wires.mend();
    }

    /// Starts a copy, unless it runs.
    pub fn start(&mut self, at: impl Into<At>) {
        let at = at.into();
        if self.replica(at).is_none() {
            self.note(at, format_args!("starts"));
            self.hosts[at.line][at.copy.index()].start(self.now, self.setup.is_busy, &mut self.rng);
            self.judges[at.line].start(at.copy);
            self.deliver(at, Input::Timer);
        }
    }

    /// Ends a copy's process. If it `loses_power`, what it had not synced may be lost or torn.
    pub fn kill(&mut self, at: impl Into<At>, loses_power: bool) {
        let at = at.into();
        self.note(at, format_args!("dies, and loses power: {loses_power}"));
        self.hosts[at.line][at.copy.index()].kill(loses_power, &mut self.rng);
        self.judges[at.line].kill(self.now, at.copy);
    }

    /// Makes a copy's thread stand still.
    pub fn stall(&mut self, at: impl Into<At>, span: Duration) {
        let at = at.into();
        if self.replica(at).is_none() {
            return;
        }
        self.note(at, format_args!("stalls for {span:?}"));
        let until = &mut self.hosts[at.line][at.copy.index()].stalled_until;
        *until = (self.now + span).max(*until);
        self.judges[at.line].stall(at.copy, *until);
    }

    /// Makes a copy's disk fail, or work again.
    pub fn set_disk(&mut self, at: impl Into<At>, fault: Option<DiskFault>) {
        let at = at.into();
        self.note(at, format_args!("has the disk fault {fault:?}"));
        self.hosts[at.line][at.copy.index()].set_disk(fault);
    }

    /// Makes a copy's clocks wrong by this many percent.
    pub fn set_clock(&mut self, at: impl Into<At>, percent: i32) {
        let at = at.into();
        self.hosts[at.line][at.copy.index()].clock.set(self.now, percent, false);
        self.deliver(at, Input::Timer);
    }

    /// Takes an image of a copy's disk.
    pub fn back_up(&mut self, at: impl Into<At>) {
        let at = at.into();
        self.hosts[at.line][at.copy.index()].back_up();
    }

    /// Whether no more than a minority of its line's disks would be bad if this one were.
    pub fn may_damage(&self, at: At) -> bool {
        let line = self.hosts[at.line].iter().enumerate();
        let others =
            line.filter(|(copy, host)| *copy != at.copy.index() && host.is_damaged).count();
        others < (usize::from(self.setup.copies) - 1) / 2
    }

    /// Damages the disk of a copy that is down. An old image shows no sign of being one.
    pub fn damage(&mut self, at: impl Into<At>, damage: Damage) {
        let at = at.into();
        self.note(at, format_args!("has its disk damaged: {damage:?}"));
        self.hosts[at.line][at.copy.index()].damage(damage, &mut self.rng);
    }

    fn note(&self, at: At, what: std::fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{} {}{} {what}", self.now, at.line, name(at.copy));
        }
    }

    fn deliver(&mut self, at: At, input: Input) {
        let (host, judge) = (&mut self.hosts[at.line][at.copy.index()], &mut self.judges[at.line]);
        if self.now < host.stalled_until {
            return self.agenda.push(host.stalled_until, (at, input));
        }
        if matches!(input, Input::Synced(_)) && host.has_hung_disk() {
            return self.agenda.push(self.now + SYNC_RETRY, (at, input));
        }
        let polls = self.setup.batches.is_zero() || matches!(input, Input::EndOfBatch);
        if !host.take(self.now, input, judge) {
            return;
        }
        if !polls {
            judge.look(self.now, at.copy, host.replica().expect("it has taken an input"));
            let end = self.now + up_to(self.setup.batches, &mut self.rng);
            return self.agenda.push(end, (at, Input::EndOfBatch));
        }
        while let Some(effect) = self.hosts[at.line][at.copy.index()].poll() {
            self.perform(at, effect);
        }
        let host = &mut self.hosts[at.line][at.copy.index()];
        while let Some((to, bytes)) = host.poll_packet() {
            self.wires.send(self.now, (at, to), bytes, &mut self.rng, &mut self.agenda);
        }
        if let Some(time) = host.set_timer(self.now) {
            self.agenda.push(time, (at, Input::Timer));
        }
        self.judges[at.line].look(
            self.now,
            at.copy,
            host.replica().expect("it has taken an input"),
        );
    }

    fn perform(&mut self, at: At, effect: Effect) {
        match &effect {
            Effect::Send(to, it) | Effect::Carry(to, _, it) => {
                self.note(at, format_args!("→ {} {it}", name(*to)))
            }
            Effect::Save(_) => self.note(at, format_args!("saves")),
            Effect::Applied(change) => self.note(at, format_args!("applies {}", change.position)),
            other => self.note(at, format_args!("{other:?}")),
        }
        let (host, judge) = (&mut self.hosts[at.line][at.copy.index()], &mut self.judges[at.line]);
        match effect {
            Effect::Send(to, message) => {
                if let Some(recording) = &mut self.recording {
                    recording.push(Sent { from: at, to, message: message.clone() });
                }
                self.wires.send(
                    self.now,
                    (at, to),
                    host::whole(&message),
                    &mut self.rng,
                    &mut self.agenda,
                );
            }
            Effect::Carry(to, subject, message) => host.carry(to, subject, &message),
            Effect::Save(save) => {
                self.syncs += 1;
                let done = self.now + up_to(self.setup.sync_time, &mut self.rng);
                self.agenda.push(done, (at, host.begin_save(save)));
            }
            Effect::Answer(ticket, answer) => {
                let (call, replica) = host.answered(ticket);
                judge.answer(self.now, call, answer, Some(replica.state()));
            }
            Effect::Level(begun) => {
                let (begun, replica) = host.leveled(begun);
                judge.reach_level(at.copy, begun, replica.state());
            }
            Effect::Applied(change) => judge.apply(self.now, &change),
            Effect::Replaced => judge.compare(host.replica().expect("it runs").state()),
            Effect::Event(event) => {
                judge.hear(&event);
                host.is_damaged |= event == Event::Forked;
                self.events.push((at, event));
            }
        }
    }
}

fn name(copy: CopyId) -> char {
    char::from(b'a' + copy.0)
}
