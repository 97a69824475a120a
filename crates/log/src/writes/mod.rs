//! A request's way from the copy that takes it to the leader, and back to its answer.

mod large;
mod table;
mod unsaved;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime, Stamp};

use self::large::Convoy;
pub(crate) use self::large::Large;
pub use self::table::{MOST_TABLE_KEYS, MOST_TABLE_POINTS, Table};
pub(crate) use self::unsaved::Unsaved;
use crate::entry::{RequestId, size_of};
use crate::message::{Body, LARGE, Proposal, ROOM, Serials, count_fitting};
use crate::node::Node;
use crate::timer::Repeat;
use crate::{Effect, Error, LogTime, Operation, Request, Ticket, Verdict, View};

/// Every request is answered within this, which leaves its client 2 s even on a slow clock.
pub const LONGEST_WAIT: Duration = Duration::from_millis(1_750);

/// No client waits for a report of overrides, and a large one would only begin again. So it has this long to cross a slow link.
const LONGEST_REPORT: Duration = Duration::from_secs(60);

/// A request may take so many times as long as those before it.
const LEEWAY: f64 = 1.25;

/// An overloaded link still saves something. So long a time in which nothing is saved says nothing of the next request.
const OUTAGE: Duration = Duration::from_millis(600);

/// The longest key or id of an action, in bytes.
pub const LONGEST_KEY: usize = 128;

/// One request may have so many bytes. That is some 5,000 values, each with a version and a long name.
const LARGEST_REQUEST: usize = 512 << 10;
const MOST_BYTES: usize = LARGEST_REQUEST;
const MOST_REQUESTS: usize = 1_024;

/// Requests of up to so many bytes, such as a stop, wait for no larger ones.
const SMALL: usize = 160;

/// Every link carries a request of so many bytes.
pub(crate) const LONG: usize = 400;

/// What a proposal adds to its request, at most.
const PROPOSAL_BYTES: usize = 56 + RECOUNT_BYTES;
const _: () = assert!(LARGE + PROPOSAL_BYTES <= ROOM, "any proposal fits in a datagram by itself");

/// What [`Terms::recounted`](crate::Terms::recounted) adds to a request, at most.
const RECOUNT_BYTES: usize = 20;

/// The latest word of the leader of an open view.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    pub view: View,
    /// Its sequence number.
    pub number: u64,
    pub stamp: Stamp,
    /// The log's time then.
    pub time: u64,
    pub heard_at: LocalTime,
}

impl Moment {
    /// Thousands of years, and far below what an entry may have.
    pub const LATEST: u64 = 1 << 48;

    /// The same as [`Self::stamp_before`], on the log's clock.
    pub fn log_time_before(self, time: LocalTime) -> LogTime {
        let passed = self.stamp_before(time).since(self.stamp).unwrap_or_default();
        LogTime(self.view, self.time.saturating_add(passed.as_millis() as u64))
    }

    /// The same for a time before we heard it. That is too late if our clock has stood still since.
    fn log_time_back_at(self, time: LocalTime) -> Option<LogTime> {
        let passed = ((self.heard_at - time) * 5 / 4).as_millis() as u64;
        Some(LogTime(self.view, self.time.checked_sub(passed)?))
    }

    /// A reading of the leader's clock that comes no later than this time of ours, if both run within 10%.
    fn stamp_before(self, time: LocalTime) -> Stamp {
        self.stamp.later_by((time - self.heard_at) * 4 / 5)
    }
}

/// Proposals that have reached the leader together.
#[derive(Clone, Debug)]
pub(crate) struct Forwarded {
    pub from: CopyId,
    pub serials: Serials,
    pub proposals: Vec<Proposal>,
    /// For the [beat](crate::gathering).
    pub may_wait: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Requests {
    serial: u64,
    open: BTreeMap<u64, Open>,
    bytes: usize,
    /// When the first and the last of them were saved, since the last [outage](OUTAGE).
    flow: Option<(LocalTime, LocalTime)>,
}

#[derive(Clone, Debug)]
struct Open {
    id: RequestId,
    request: Arc<Request>,
    /// It gets its entry only once the earlier requests of this stream have theirs, or have ended.
    stream: Option<u64>,
    /// For how long the leader may keep its first proposal for the [beat](crate::gathering).
    may_wait: Duration,
    size: usize,
    /// Whether it travels [ahead](large) of its entry.
    goes_ahead: bool,
    begun: LocalTime,
    deadline: LocalTime,
    /// The branch on which it began. A later one may give up its entry.
    branch: u64,
    was_forwarded: bool,
    /// Whether it found no room when it last tried.
    is_held: bool,
    /// The last view in which it has found some, and when it first did.
    set_out: Option<(View, LocalTime)>,
    stage: Stage,
    repeat: Repeat,
}

#[derive(Clone, Debug)]
enum Stage {
    Proposing(Attempt),
    /// It is applied here, and waits until a majority knows that.
    Committed(Verdict),
}

/// All of it starts afresh in each view.
#[derive(Clone, Debug, Default)]
struct Attempt {
    view: View,
    /// Who has a large request.
    holders: Copies,
    /// The number that the leader drew for this request.
    own: Option<u64>,
    begun: LocalTime,
    flight: Flight,
    only_asks: bool,
    is_in_our_log: bool,
}

/// A request counts against the window until the leader has appended it, and a follower has that entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Flight {
    #[default]
    Waiting,
    OnItsWay,
    Arrived,
}

impl Requests {
    fn ticket(&mut self) -> Ticket {
        self.serial += 1;
        Ticket(self.serial)
    }

    pub fn begin(
        &mut self,
        node: &Node,
        request: Request,
        deadline: LocalTime,
    ) -> Result<Ticket, Error> {
        let life = node.life.ok_or(Error::CatchingUp)?;
        if !node.is_serving() {
            return Err(Error::CatchingUp);
        }
        let action =
            if let Operation::Act(id, _) = &request.operation { Some(&id.0) } else { None };
        let size = size_of(&request);
        if size > LARGEST_REQUEST
            || request.key.iter().map(|it| &it.name).chain(action).any(|it| it.len() > LONGEST_KEY)
        {
            return Err(Error::TooLarge);
        }
        // Large requests leave room for small ones, such as a stop.
        if self.open.len() >= MOST_REQUESTS || size > LARGE && self.bytes + size > MOST_BYTES {
            return Err(Error::Busy);
        }
        let known = node.history.state().repeat_of(&request);
        if deadline <= node.now() && known.is_none() {
            return Err(Error::TooLate);
        }
        let ticket = self.ticket();
        let longest = node.now() + longest_wait(&request, size);
        self.bytes += size;
        let open = Open {
            id: RequestId { copy: node.me.copy, life, serial: ticket.0 },
            request: Arc::new(request),
            stream: None,
            may_wait: Duration::ZERO,
            size,
            goes_ahead: large::must_go_ahead(node, size),
            begun: node.now(),
            deadline: if known.is_some() { longest } else { deadline.min(longest) },
            branch: node.open.branch(),
            was_forwarded: known.is_some(),
            is_held: false,
            set_out: None,
            stage: known.map_or(Stage::Proposing(Attempt::default()), Stage::Committed),
            repeat: Repeat::default(),
        };

        self.open.insert(ticket.0, open);
        Ok(ticket)
    }

    pub fn put_in_stream(&mut self, ticket: Ticket, stream: u64) {
        self.open.get_mut(&ticket.0).expect("it has just begun").stream = Some(stream);
    }

    /// Whether a request that has just begun could wait for the beat. It must be small, with time to spare.
    pub fn can_wait(&self, now: LocalTime, Ticket(serial): Ticket) -> bool {
        let open = &self.open[&serial];
        open.size <= LARGE
            && open.stream.is_none()
            && !open.was_forwarded
            && open.deadline - now >= LONGEST_WAIT / 2
    }

    pub fn let_wait(&mut self, ticket: Ticket, longest: Duration) {
        self.open.get_mut(&ticket.0).expect("it has just begun").may_wait = longest;
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket.0)
    }

    pub fn abandon(&mut self, ticket: Ticket) {
        self.bytes -= self.open.remove(&ticket.0).map_or(0, |open| open.size);
    }

    fn attempt(&mut self, id: RequestId) -> Option<(&mut Attempt, &mut Repeat)> {
        match self.open.get_mut(&id.serial).filter(|it| it.id == id)? {
            Open { stage: Stage::Proposing(attempt), repeat, .. } => Some((attempt, repeat)),
            Open { stage: Stage::Committed(_), .. } => None,
        }
    }

    pub fn retry(&mut self, view: View, numbers: &[(RequestId, u64)]) {
        for &(id, number) in numbers {
            let is_news = |it: &Attempt| it.view == view && it.own < Some(number);
            if let Some((attempt, repeat)) = self.attempt(id).filter(|it| is_news(it.0)) {
                (attempt.own, *repeat) = (Some(number), Repeat::default());
            }
        }
    }

    pub fn note_holder(&mut self, id: RequestId, holder: CopyId) {
        if let Some((attempt, repeat)) =
            self.attempt(id).filter(|it| !it.0.holders.contains(holder))
        {
            attempt.holders.insert(holder);
            *repeat = Repeat::default();
        }
    }

    /// Answers what is saved, or out of time, or has waited for room until its time would no longer do. That one would
    /// only take the link from a later request, which would then be as late.
    pub fn answer(&mut self, node: &mut Node) {
        let mut doubters = Copies::default();
        let longest = self.open.values().filter_map(|it| it.under_way_for(node)).max();
        let now = node.now();
        self.flow.take_if(|it| now - it.1 > OUTAGE);
        let longest = longest.min(self.flow.map(|it| now - it.0));
        let saved_by = now + longest.unwrap_or_default().mul_f64(LEEWAY);
        self.open.retain(|&serial, open| {
            let is_hopeless = open.is_held && !open.was_forwarded && open.deadline < saved_by;
            let refusal = is_hopeless.then_some(Err(Error::Busy));
            let Some(answer) = open.answer(node, &mut doubters).or(refusal) else { return true };
            self.bytes -= open.size;
            if answer.is_ok() {
                self.flow.get_or_insert((now, now)).1 = now;
            }
            node.effects.push_back(Effect::Answer(Ticket(serial), answer));
            false
        });
        // Any message tells them of the commit, and any answer tells us that they know.
        for copy in doubters.iter() {
            node.peers.ask(copy, Body::Ping);
        }
    }

    /// Sends the leader what is due. If that is ourselves, returns it instead.
    /// Some follower has so many entries of the view's log as are `held`.
    pub fn forward(&mut self, node: &mut Node, moment: Moment, held: u64) -> Option<Forwarded> {
        let (leader, view) = (moment.view.leader(), moment.view);
        let serials = Serials { oldest_open: *self.open.keys().next()?, newest: self.serial };
        if node.is_in(view) {
            self.find_in_log(node, leader, held);
        }
        // One that cannot wait takes the earlier ones along, or it could pass those that lie unread at the leader.
        let newest = self.open.values().rev();
        if newest.take_while(|it| !it.was_forwarded).any(|it| it.may_wait.is_zero()) {
            for open in self.open.values_mut() {
                if !std::mem::take(&mut open.may_wait).is_zero() && !open.is_in_log(view) {
                    open.repeat = Repeat::default();
                }
            }
        }
        let due = self.take_due(node, moment);
        if due.is_empty() {
            return None;
        }
        let may_wait = due.iter().all(|it| !self.open[&it.0.id.serial].may_wait.is_zero());
        if leader == node.me.copy {
            let proposals = due.into_iter().map(|it| it.0).collect();
            return Some(Forwarded { from: leader, serials, proposals, may_wait });
        }
        let mut due = due.into_iter();
        while let count @ 1.. = count_fitting(due.as_slice().iter().map(|it| it.1)) {
            let proposals = due.by_ref().take(count).map(|it| it.0).collect();
            let forward = Body::Forward { view, serials, proposals, may_wait };
            if may_wait {
                node.peers.post(leader, forward)
            } else {
                node.peers.ask(leader, forward)
            }
        }
        None
    }

    fn find_in_log(&mut self, node: &mut Node, leader: CopyId, held: u64) {
        for chained in node.history.uncommitted() {
            let Some(id) = chained.entry.id() else { continue };
            let sent = self.open.get(&id.serial).map_or(0, Open::size_as_sent);
            let Some((attempt, repeat)) = self.attempt(id) else { continue };
            if !std::mem::replace(&mut attempt.is_in_our_log, true) {
                *repeat = Repeat::begun(&node.timer);
            }
            if chained.mark.index() <= held && attempt.flight == Flight::OnItsWay {
                attempt.flight = Flight::Arrived;
                node.peers.pace.note_arrival(leader, sent);
            }
        }
    }

    /// The proposals that are due, with their sizes, as far as the pace allows.
    fn take_due(&mut self, node: &mut Node, moment: Moment) -> Vec<(Proposal, usize)> {
        let (view, leader, mut due) = (moment.view, moment.view.leader(), Vec::new());
        let [waiting, mut in_flight] = [Flight::Waiting, Flight::OnItsWay].map(|flight| {
            self.open
                .values()
                .filter(|it| it.flight(view) == flight)
                .fold(Bytes::default(), Bytes::with)
        });
        if leader != node.me.copy && !node.peers.pace.has_turn(&node.timer, leader, waiting.all) {
            return due;
        }
        let mut convoy = Convoy::default();
        for open in self.open.values().filter(|it| it.goes_ahead && it.has_set_out(view)) {
            convoy.add(open.size, open.flight(view));
        }
        let mut streams = BTreeMap::<u64, Before>::new();
        let mut asks_for_commits = false;
        for open in self.open.values_mut() {
            // The repeat of a request that is in our log only asks what is committed, and one answer serves them all.
            if open.awaits_commit(view) && std::mem::replace(&mut asks_for_commits, true) {
                open.is_held = false;
                continue;
            }
            let stream = open.stream.filter(|_| !open.is_in_log(view));
            let before = stream.and_then(|it| streams.insert(it, Before::Held));
            if before == Some(Before::Held) {
                continue;
            }
            let is_new = open.flight(view) == Flight::Waiting;
            let joins = is_new && open.goes_ahead && !open.has_set_out(view);
            let pace = &mut node.peers.pace;
            open.is_held = joins && !convoy.has_room(open.size, pace.window())
                || is_new && !pace.has_room(node.timer.now.local, leader, in_flight.ahead_of(open));
            if open.is_held {
                continue;
            }
            if joins {
                convoy.add(open.size, Flight::Waiting);
            }
            if !open.has_set_out(view) {
                open.set_out = Some((view, node.now()));
            }
            due.extend(open.propose(node, moment, before));
            if let Some(stream) = stream {
                let is_sent = open.flight(view) != Flight::Waiting;
                let this =
                    if is_sent { Before::Proposed(open.id.serial) } else { Before::Spreading };
                streams.insert(stream, this);
            }
            if is_new && open.flight(view) == Flight::OnItsWay {
                in_flight = in_flight.with(open);
            }
        }
        if !due.is_empty() {
            node.peers.pace.take_turn(node.timer.now.local, leader);
        }
        due
    }
}

/// How far the request has come that precedes another in its stream, and has no entry yet. The later one goes no further,
/// or it could take the room that the earlier needs.
#[derive(Clone, Copy, PartialEq)]
enum Before {
    /// It waits for room.
    Held,
    /// It may be going [ahead](large), and has yet to be proposed.
    Spreading,
    Proposed(u64),
}

fn timeout_of(node: &Node, leader: CopyId) -> Duration {
    if leader == node.me.copy { node.peers.least_timeout() } else { node.peers.timeout(leader) }
}

fn longest_wait(request: &Request, size: usize) -> Duration {
    if request.operation.is_report() && size > LARGE { LONGEST_REPORT } else { LONGEST_WAIT }
}

/// The bytes of some requests.
#[derive(Default)]
struct Bytes {
    small: usize,
    all: usize,
}

impl Bytes {
    fn with(self, open: &Open) -> Self {
        let size = open.size_as_sent();
        Self { all: self.all + size, small: self.small + if open.size <= SMALL { size } else { 0 } }
    }

    fn ahead_of(&self, open: &Open) -> usize {
        if open.size <= SMALL { self.small } else { self.all }
    }
}

impl Open {
    fn flight(&self, view: View) -> Flight {
        match &self.stage {
            Stage::Proposing(attempt) if attempt.view == view => attempt.flight,
            Stage::Proposing(_) => Flight::Waiting,
            Stage::Committed(_) => Flight::Arrived,
        }
    }

    fn is_in_log(&self, view: View) -> bool {
        self.awaits_commit(view) || matches!(self.stage, Stage::Committed(_))
    }

    fn awaits_commit(&self, view: View) -> bool {
        matches!(&self.stage, Stage::Proposing(it) if it.view == view && it.is_in_our_log)
    }

    fn has_set_out(&self, view: View) -> bool {
        self.set_out.is_some_and(|it| it.0 == view)
    }

    /// An election, or a report of any size, says nothing of what the next request will take.
    fn under_way_for(&self, node: &Node) -> Option<Duration> {
        let (view, since) = self.set_out?;
        (view == node.label.promised && !self.request.operation.is_report())
            .then(|| node.now() - since)
    }

    fn size_as_sent(&self) -> usize {
        PROPOSAL_BYTES + if self.goes_ahead { 0 } else { self.size }
    }

    fn answer(&mut self, node: &mut Node, doubters: &mut Copies) -> Option<Result<Verdict, Error>> {
        let is_given_up = node.label.promised.branch() != self.branch || node.label.loss.is_some();
        if let (Stage::Proposing(attempt), Some(verdict)) =
            (&self.stage, node.history.state().verdict(self.id))
        {
            if attempt.flight == Flight::OnItsWay {
                node.peers.pace.note_arrival(attempt.view.leader(), self.size_as_sent());
            }
            (self.stage, self.repeat) = (Stage::Committed(verdict), Repeat::begun(&node.timer));
        }
        let is_ours = |copy| node.peers.news(copy).open.branch() == self.branch;
        if let (Stage::Committed(verdict), false) = (&self.stage, is_given_up) {
            let knows = |copy| {
                is_ours(copy) && node.peers.news(copy).committed.index() >= verdict.position.index
            };
            let unaware = node.peers.others().filter(|&copy| !knows(copy));
            if node.is_majority(node.peers.others().filter(|&it| knows(it)).chain([node.me.copy])) {
                return Some(Ok(*verdict));
            }
            let timeout = unaware.clone().map(|copy| node.peers.timeout(copy)).min()?;
            if self.repeat.poll(&node.timer, timeout).is_some() {
                for copy in unaware {
                    doubters.insert(copy);
                }
            }
        }
        let error = if self.was_forwarded { Error::NoMajority } else { Error::TooLate };
        (is_given_up || node.timer.has_come(self.deadline)).then_some(Err(error))
    }

    /// Dates an order on the clock of a leader that has come since it was given.
    fn recount(&mut self, moment: Moment) {
        // Others may hold a large request already, and every copy of it must be the same.
        if self.size + RECOUNT_BYTES <= LARGE
            && let Operation::Order { terms, .. } | Operation::Halting { terms, .. } =
                &mut Arc::make_mut(&mut self.request).operation
            && terms.given.0 < moment.view
        {
            terms.recounted = terms.recounted.max(moment.log_time_back_at(self.begun));
        }
    }

    /// Whether it is an order that has no date on that leader's clock.
    fn is_undated(request: &Request, view: View) -> bool {
        matches!(&request.operation, Operation::Order { terms, .. } | Operation::Halting { terms, .. }
            if terms.given.0 < view && !terms.orders.is_empty())
    }

    /// Its proposal and that one's size, if it is due.
    fn propose(
        &mut self,
        node: &mut Node,
        moment: Moment,
        before: Option<Before>,
    ) -> Option<(Proposal, usize)> {
        let Stage::Proposing(attempt) = &mut self.stage else { return None };
        let leader = moment.view.leader();
        if attempt.view != moment.view {
            *attempt = Attempt { view: moment.view, begun: node.now(), ..Attempt::default() };
            // A new leader's first word may have stood in a queue, and would date an order too early.
            let is_undated = Self::is_undated(&self.request, moment.view);
            self.repeat = if is_undated { Repeat::begun(&node.timer) } else { Repeat::default() };
        }
        let timeout = timeout_of(node, leader);
        // That way finds a detour, and sends only the lost pieces again.
        self.goes_ahead |= self.size > LARGE
            && attempt.flight == Flight::OnItsWay
            && !attempt.is_in_our_log
            && large::is_overdue(node, attempt.begun);
        let is_large = self.goes_ahead;
        let sending = match attempt.is_in_our_log {
            true => self.repeat.poll_patiently(&node.timer, timeout + node.saver.patience())?,
            false if is_large && attempt.flight == Flight::Waiting => {
                self.repeat.poll_patiently(&node.timer, timeout)?
            }
            false if !self.may_wait.is_zero() => {
                self.repeat.poll(&node.timer, timeout + self.may_wait)?
            }
            // Its entry may be waiting for the leader's window.
            false if node.peers.pace.is_limiting(leader) => {
                self.repeat.poll(&node.timer, timeout * 2)?
            }
            false => self.repeat.poll(&node.timer, timeout)?,
        };
        if is_large
            && !attempt.is_in_our_log
            && !large::spread(
                node,
                (self.id, &self.request, attempt.begun),
                leader,
                attempt.holders,
                sending,
            )
        {
            return None;
        }
        let after = if let Some(Before::Proposed(serial)) = before { Some(serial) } else { None };
        if before == Some(Before::Spreading) {
            self.repeat = Repeat::default();
            return None;
        }
        if self.was_forwarded {
            self.may_wait = Duration::ZERO;
        }
        // So a leader that gets no long datagrams finds that out. This must not share a datagram with the request.
        let is_missing = attempt.flight == Flight::OnItsWay
            && !attempt.is_in_our_log
            && leader != node.me.copy
            && large::is_overdue(node, attempt.begun);
        attempt.only_asks = is_missing
            && (LONG..=LARGE).contains(&self.size)
            && !attempt.only_asks
            && !node.peers.pace.is_limiting(leader);
        if attempt.only_asks {
            node.peers.send(leader, Body::Large(self.id, None));
            return None;
        }
        (self.was_forwarded, attempt.flight) = (true, attempt.flight.max(Flight::OnItsWay));
        let (seen, is_in_our_log) =
            (moment.number.max(attempt.own.unwrap_or(0)), attempt.is_in_our_log);
        self.recount(moment);
        let proposal = Proposal {
            id: self.id,
            request: (!is_large && !is_in_our_log).then(|| self.request.clone()),
            seen,
            after,
            deadline: moment.stamp_before(self.deadline),
        };
        Some((proposal, self.size_as_sent()))
    }
}
