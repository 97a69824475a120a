//! One copy's log. [`Replica`] takes the inputs, hands each message to the part that it is for, and changes roles:
//!
//! ```text
//!             enough support              a log, and enough promises
//!  Follower ─────────────────▶ Candidate ────────────────────────────▶ Leader
//!     ▲                          │   ▲     a restarted copy asks         │
//!     │       a later view       │   └───────────────────────────────────┤
//!     └──────────────────────────┴───────────────────────────────────────┘
//!                                       a later view, or no quorum
//! ```

mod candidate;
mod fanout;
mod follower;
mod leader;
mod progress;
mod sequencer;

use std::collections::VecDeque;
use std::time::Duration;
use std::{io, mem};

use baton_model::{BootId, Copies, CopyId, Epoch, LocalTime, Now};
use baton_wire::{LinkTable, Pacer};

use self::candidate::Candidate;
use self::follower::Follower;
use self::leader::{End, Leader};
use crate::belief::Belief;
use crate::fetch::{self, Fetcher, Need};
use crate::gathering::Gathering;
use crate::message::{Body, Entries, Fetch, News, Question};
use crate::node::Node;
use crate::peers::{Life, Peers};
use crate::saver::{Contents, Saver};
use crate::survey::Surveys;
use crate::timer::Timer;
use crate::writes::{Forwarded, LONGEST_WAIT, Large, Moment, Requests, Unsaved};
use crate::{
    Effect, Error, Event, InSync, Key, LogTime, Loss, Mark, Message, Options, Position, Recovered,
    Reported, Request, State, Table, Ticket, Trust, Version, View,
};

/// One copy's log.
#[derive(Clone, Debug)]
pub struct Replica {
    node: Node,
    role: Role,
    belief: Belief,
    requests: Requests,
    gathering: Gathering,
    unsaved: Unsaved,
    fetcher: Fetcher,
    surveys: Surveys,
    was_serving: bool,
    /// Whether there has been an input since every part last looked at its work.
    has_input: bool,
}

#[derive(Clone, Debug)]
enum Role {
    Follower(Follower),
    Candidate(Candidate),
    Leader(Leader),
}

/// How a replica stands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Status {
    /// Whether it has every write that was saved before it started, and takes requests.
    pub is_serving: bool,
    /// The leader that it hears, which may be itself.
    pub leader: Option<CopyId>,
    /// The highest view that it has promised.
    pub promised: View,
    /// The last view that it joined.
    pub joined: View,
    /// The last view that it knows to have opened.
    pub open: View,
    /// The first view that this life joined.
    pub first_view: Option<View>,
    /// Its last entry.
    pub tip: Position,
    /// Its last entry that has been applied.
    pub committed: Position,
    /// Its last entry that is on its own disk. Readers wait for that, so that a survivor has all that it has shown.
    pub synced: Option<Position>,
    /// The copies from which quorums are drawn.
    pub in_sync: InSync,
    /// The lease's voters sign only below this. It is committed.
    pub ceiling: Epoch,
    /// What is wrong with its disk, until it has joined a view.
    pub loss: Option<Loss>,
}

impl Replica {
    /// A replica that begins to catch up, from whatever its disk held.
    pub fn new(options: Options, me: CopyId, boot: BootId, recovered: Recovered, now: Now) -> Self {
        let Recovered { label, mut history, open, table, .. } = recovered;
        history.take_unchanged();
        let me = Life { copy: me, boot };
        let node = Node {
            me,
            options,
            timer: Timer::new(now),
            label,
            history,
            open,
            life: None,
            trust: Trust::Strict,
            present: Copies::default(),
            elections: 0,
            is_drained: false,
            holder: None,
            fetching_holder: None,
            last_moment: None,
            large: Large::default(),
            saver: Saver::default(),
            peers: Peers::new(me, options.roster),
            effects: VecDeque::new(),
        };
        Self {
            role: Role::Follower(Follower::new(&node, Duration::ZERO)),
            belief: Belief::new(now.local, label.promised, node.history.tip(), node.history.time()),
            node,
            requests: Requests::default(),
            gathering: Gathering::default(),
            unsaved: Unsaved::new(table),
            fetcher: Fetcher::default(),
            surveys: Surveys::default(),
            was_serving: false,
            has_input: true,
        }
    }

    /// Begins to save a request. Its [`Effect::Answer`] comes by the deadline, and within [`LONGEST_WAIT`].
    pub fn submit(
        &mut self,
        now: Now,
        request: Request,
        deadline: LocalTime,
    ) -> Result<Ticket, Error> {
        self.handle_timeout(now);
        self.requests.begin(&self.node, request, deadline)
    }

    /// Keeps a request that has just been submitted behind the earlier ones of this stream. It waits for no disk.
    pub fn put_in_stream(&mut self, ticket: Ticket, stream: u64) {
        self.requests.put_in_stream(ticket, stream);
    }

    /// Lets a request that has just been submitted wait for others, two cycles at most, if that saves work on a busy host.
    /// Returns whether it does.
    pub fn gather(&mut self, ticket: Ticket) -> bool {
        let now = self.node.now();
        if self.requests.can_wait(now, ticket)
            && let Some(longest) = self.gathering.keeps_write(now)
        {
            self.requests.let_wait(ticket, longest);
            return true;
        }
        false
    }

    /// Says whether the copies' hosts are short of cores, or their disks have much to do.
    pub fn set_host_busy(&mut self, is_busy: bool) {
        self.gathering.is_host_busy = is_busy;
    }

    /// Says whether it is cores that they lack. Writes are then gathered for twice as long.
    pub fn set_short_of_cores(&mut self, is_short: bool) {
        self.gathering.is_short_of_cores = is_short;
    }

    /// While writes are [gathered](Self::gather), when the next go. Other work does well to share that wake-up.
    pub fn beat(&self) -> Option<LocalTime> {
        self.gathering.beat()
    }

    /// A request's client has gone, and gets no answer. Look for that after the last other input, and before polling:
    /// then the request cannot replace anything that its client writes later.
    pub fn handle_hang_up(&mut self, ticket: Ticket) {
        self.requests.abandon(ticket);
    }

    /// Takes the nodes of a later revision. Those that have `gone` may have left their seats to others. A leader
    /// changes the log's voters to the roster's by itself.
    pub fn handle_roster(&mut self, now: Now, roster: baton_model::Roster, gone: Copies) {
        self.handle_timeout(now);
        self.node.options.roster = roster;
        self.node.peers.revise(roster, gone);
        if let Role::Leader(leader) = &mut self.role {
            leader.revise(&self.node, gone);
        }
    }

    /// Takes a message from another copy.
    pub fn handle_message(&mut self, now: Now, from: CopyId, message: Message) {
        self.handle_timeout(now);
        if !self.belief.admits(now.local, self.node.roster(), &message) {
            return;
        }
        let Some((from, news, body)) = self.node.peers.receive(now.local, from, message) else {
            return;
        };
        // A leader first ends its view, since its last word on that must not depend on what a later one did.
        let view = match &body {
            Body::Elect { view, .. } => *view,
            Body::Append(append) => append.view,
            _ => news.open,
        };
        if matches!(body, Body::Elect { .. } | Body::Append(_)) && view.leader() != from.copy {
            return;
        }
        if view.max(news.open) > self.node.label.promised && !matches!(self.role, Role::Follower(_))
        {
            self.follow(self.node.peers.courtesy(from.copy));
        }
        if news.open.reseed() > self.node.label.promised.reseed()
            && *self.table() != Table::default()
            && self.unsaved.table_mut().give_up_before(news.open.reseed())
        {
            self.node.report(Event::GaveUpUnsaved);
        }
        self.node.learn(news);
        if let Role::Follower(follower) = &mut self.role {
            follower.note_message(&self.node, from.copy);
        }
        self.dispatch(from, news, body);
    }

    fn dispatch(&mut self, from: Life, news: News, body: Body) {
        let Self { node, role, .. } = self;
        match (body, role) {
            (Body::PreVote { question, promised, rank }, Role::Follower(it)) => {
                it.take_pre_vote(node, from, question, (promised, rank));
            }
            (Body::PreVote { question, .. }, Role::Candidate(it))
                if node.now() >= it.undisturbed_until =>
            {
                follower::support(node, from.copy, question);
            }
            (Body::PreVote { .. }, Role::Leader(it)) => it.remind(from.copy),
            (Body::Support { question, promised, standing }, Role::Follower(it)) => {
                it.take_support(from.copy, question, promised, standing);
            }
            (Body::Elect { view, serial }, Role::Follower(it)) => {
                it.take_elect(node, from, view, serial)
            }
            (Body::Elect { view, serial }, _) => follower::refuse(node, from, view, serial),
            (
                Body::Vote { view, question: Question(boot, serial), promise },
                Role::Candidate(it),
            ) if (view, boot) == (it.view, node.me.boot) => match promise {
                Some(promise) => it.take_promise(from, serial, promise),
                None => self.follow(self.node.peers.courtesy(from.copy)),
            },

            (Body::Append(append), Role::Follower(it)) => it.take_append(node, from, news, append),
            (Body::Ack(ack), Role::Leader(it)) => it.take_ack(node, from, ack),
            (Body::Fetch(fetch), _) => self.serve(from, news.committed, fetch),
            (Body::Entries(entries), _) => self.take_entries(from, news, entries),

            (Body::Forward { view, serials, proposals, may_wait }, Role::Leader(it))
                if view == it.view =>
            {
                let may_wait = may_wait && self.gathering.keeps_forwarded(node.now());
                it.take_forward(node, Forwarded { from: from.copy, serials, proposals, may_wait });
            }
            (Body::Forward { .. }, Role::Leader(it)) => it.remind(from.copy),
            (Body::Retry { view, numbers }, _) => self.requests.retry(view, &numbers),
            (Body::Large(id, request), _) => {
                if request.is_some() {
                    node.large.note_long_datagram();
                }
                if node.large.keep(node.timer.now.local, node.history.state(), id, request) {
                    node.peers.send(from.copy, Body::Holding(id));
                } else if !node.peers.is_just_cut(node.now(), from.copy) {
                    node.large.note_missing(node.timer.now.local);
                }
            }
            (Body::Holding(id), _) => self.requests.note_holder(id, from.copy),

            (Body::Ask(question), _) if node.is_serving() => {
                node.peers.send(from.copy, self.surveys.answer(node, question))
            }
            (Body::Tell(question), _) => {
                self.surveys.take_answer(node, from.copy, question, (news, Position::default()))
            }
            (Body::TellStuck(question, tip), _) => {
                self.surveys.take_answer(node, from.copy, question, (news, tip))
            }

            // These are late, or for a role that we do not have. Their news has been taken.
            (
                Body::Ping
                | Body::PreVote { .. }
                | Body::Support { .. }
                | Body::Vote { .. }
                | Body::Append(_)
                | Body::Ack(_)
                | Body::Forward { .. }
                | Body::Ask(_),
                _,
            ) => {}
        }
    }

    fn serve(&mut self, to: Life, committed: Mark, fetch: Fetch) {
        let for_view = fetch.for_view.filter(|&view| match &mut self.role {
            Role::Follower(follower) => follower.lends_log(&self.node, to, view),
            Role::Candidate(_) => false,
            Role::Leader(leader) => leader.view == view,
        });
        fetch::serve(&mut self.node, to.copy, committed, &Fetch { for_view, ..fetch });
    }

    fn take_entries(&mut self, from: Life, news: News, entries: Entries) {
        if matches!(self.role, Role::Leader(_)) {
            return;
        }
        // A voter's next life lends its log too, but may have lost the one for which it was chosen.
        let is_another_life = matches!(&self.role, Role::Candidate(it) if !it.has_ballot_of(from));
        let is_needed = !is_another_life
            && entries.for_view.is_some_and(|view| self.need() == Some((from.copy, view)));
        match (fetch::take(&mut self.node, news, entries, is_needed), &mut self.role) {
            (Some(run), Role::Follower(follower)) => follower.take_log(&mut self.node, run),
            (Some(run), Role::Candidate(candidate)) => candidate.take_log(run),
            _ => {}
        }
    }

    fn need(&self) -> Option<Need> {
        match &self.role {
            Role::Follower(follower) => follower.need(&self.node),
            Role::Candidate(candidate) => candidate.need(),
            Role::Leader(_) => None,
        }
    }

    /// A full piece of a large message has come from that copy, so the rest is probably on its way.
    pub fn note_piece(&mut self, now: Now, from: CopyId) {
        self.node.timer.now = now;
        self.fetcher.note_piece(&self.node.timer, from);
        self.node.large.note_long_datagram();
    }

    /// That copy has said that it has the first pieces of a large message of ours.
    pub fn note_headway(&mut self, now: Now, at: CopyId) {
        self.node.large.note_headway(now.local, at);
    }

    /// A message to send if and when the last [`Effect::Save`] has succeeded. Whoever has synced it is awake, and
    /// this replica need not be. If nobody asks for it, it is sent in the usual way.
    pub fn take_acknowledgement(&mut self) -> Option<(CopyId, Message)> {
        let (node, Role::Follower(follower)) = (&self.node, &mut self.role) else { return None };
        follower
            .delegate_ack(node)
            .map(|(to, ack)| (to, node.peers.message(node.now(), node.news(), ack)))
    }

    /// Whether anything waits for the result of the save in flight. If not, a success may be handed in with the next input.
    pub fn awaits_save(&mut self) -> bool {
        let node = &self.node;
        let all = Contents {
            label: node.label,
            tip: node.history.tip(),
            unsaved: self.unsaved.changes(),
        };
        let is_routine = node.saver.only_appends().is_some() && node.saver.is_saving(all);
        let awaits = !is_routine
            || match &self.role {
                Role::Follower(follower) => follower.owes_ack(all.tip),
                Role::Candidate(_) => true,
                Role::Leader(leader) => leader.awaits_own_disk(node),
            };
        self.node.saver.is_unawaited = !awaits && all.tip == node.history.committed();
        awaits
    }

    /// Takes the result of the last [`Effect::Save`].
    pub fn handle_saved(&mut self, now: Now, result: io::Result<()>) {
        self.handle_timeout(now);
        if let Some(event) = self.node.saver.finish(now.local, result) {
            self.node.report(event);
        }
    }

    /// Call this at the [deadline](Self::deadline). An early call does no harm.
    pub fn handle_timeout(&mut self, now: Now) {
        (self.node.timer.now, self.has_input) = (now, true);
    }

    /// When to call [`Self::handle_timeout`] next, once every effect has been polled.
    pub fn deadline(&self) -> LocalTime {
        self.node.timer.deadline()
    }

    /// Begins to make sure of every write that has been saved by now. That needs a majority, but no leader and
    /// no disk. It ends with an [`Effect::Level`] of this time, or of a later survey's.
    pub fn survey(&mut self, now: Now) {
        self.handle_timeout(now);
        self.surveys.begin(&self.node);
    }

    /// Asks for a save even if nothing has changed, so that an idle disk which has failed is noticed.
    pub fn probe_disk(&mut self, now: Now) {
        self.handle_timeout(now);
        self.node.saver.wants_probe = true;
    }

    /// Has the next poll save all that we hold. Entries that were committed without us may otherwise wait for a cycle.
    pub fn hurry_save(&mut self, now: Now) {
        self.handle_timeout(now);
        self.node.saver.is_hurried = true;
    }

    /// Whether the link to that copy is so quick and sound that a datagram costs less than a wake-up.
    pub fn is_near(&self, copy: CopyId) -> bool {
        self.node.peers.is_near(self.node.now(), copy)
    }

    /// Whether there has been an input since the last poll.
    pub fn has_input(&self) -> bool {
        self.has_input
    }

    /// While a survey that began at this time has yet to end: the copies whose every commit from before then we have.
    pub fn covered_since(&self, time: LocalTime) -> Copies {
        self.surveys.covered_since(&self.node, time)
    }

    /// Whether the last answers to our surveys have shown entries of our view that are stuck, and that we lack.
    pub fn lacks_entries(&self) -> bool {
        self.surveys.lacks_entries(&self.node)
    }

    /// Names the copy that drives, which is then sent every commit at once.
    pub fn set_holder(&mut self, holder: Option<CopyId>) {
        self.node.holder = holder;
    }

    /// The copy that said it drives when it last fetched from us. What is carried to that one should go first.
    pub fn fetching_holder(&self) -> Option<CopyId> {
        self.node.fetching_holder
    }

    /// Whether the network is narrow, or has a queue. To repeat anything there only lengthens that.
    pub fn is_sparing(&self) -> bool {
        self.node.peers.only_delays()
    }

    /// This copy's pacer. Whoever [carries](Effect::Carry) its large messages goes by it too.
    pub fn pacer(&self) -> &Pacer {
        &self.node.peers.pace.pacer
    }

    /// The same, to tell it something.
    pub fn pacer_mut(&mut self) -> &mut Pacer {
        &mut self.node.peers.pace.pacer
    }

    /// How many times more rarely to send what is routine. On a narrow network that is much of what fills a queue.
    pub fn thrift(&self) -> u32 {
        let pace = &self.node.peers.pace;
        if pace.pacer.room.is_narrow && pace.has_queue() { 2 } else { 1 }
    }

    /// Lets an election of ours ask less of its voters, if it must. That opens a new [branch](View::branch).
    /// It lasts only until we are in an open view whose leader we hear.
    pub fn relax(&mut self, now: Now, trust: Trust) {
        self.handle_timeout(now);
        assert!(
            !matches!(trust, Trust::Reseed(number) if number > View::LAST_RESEED),
            "no line has so many tokens"
        );
        let is_new = mem::replace(&mut self.node.trust, trust) != trust;
        self.node.forget_reseed_before(self.node.open);
        // Such an election needs a view of a new branch.
        if matches!(&self.role, Role::Candidate(it) if it.trust != self.node.trust && (is_new || now.local >= it.undisturbed_until))
        {
            self.follow(Duration::ZERO);
        }
    }

    /// Drains this copy until it stops, or ends that. It gives up the view that it leads, and lets the others stand first.
    pub fn set_drained(&mut self, now: Now, is_drained: bool) {
        self.handle_timeout(now);
        self.node.is_drained = is_drained;
        let peers = &self.node.peers;
        let heirs = peers.others().filter(|&copy| !peers.is_suspect(now.local, copy));
        let has_heir = self.node.roster().voters.is_majority(heirs.collect());
        if is_drained && has_heir && matches!(self.role, Role::Leader(_)) {
            self.resign();
        }
    }

    /// Names the other copies that are known to run. A [relaxed](Self::relax) election waits for their logs.
    pub fn set_present(&mut self, copies: Copies) {
        self.node.present = copies;
    }

    /// Whether such an election is allowed, or under way.
    pub fn is_relaxed(&self) -> bool {
        self.node.trust != Trust::Strict
            || matches!(&self.role, Role::Candidate(it) if it.trust != Trust::Strict)
    }

    /// Another node remembers that our disk once held more. That matters only until we have joined a view.
    pub fn handle_old_disk(&mut self, now: Now) {
        self.handle_timeout(now);
        if self.node.life.is_none() {
            self.node.label.loss.get_or_insert(Loss::Old);
        }
    }

    /// What this copy has taken as a survivor, and the log has yet to judge. It is handed in as soon as there is a leader.
    pub fn table(&self) -> &Table {
        self.unsaved.table()
    }

    /// [Adds](Table::keep) to that, under the token of this number.
    pub fn keep(
        &mut self,
        now: Now,
        token: u32,
        write: Vec<Reported>,
        key: Option<(Key, Version)>,
    ) {
        self.handle_timeout(now);
        self.unsaved.table_mut().keep(token, write, key);
    }

    /// Keeps on our disk a value that a survivor runs on, and did not write.
    pub fn inherit(&mut self, now: Now, reported: Reported) {
        if self.table().lacks_inherited(&reported) {
            self.handle_timeout(now);
            self.unsaved.table_mut().inherit(reported);
        }
    }

    /// Forgets all of those.
    pub fn disinherit(&mut self, now: Now) {
        if self.table().inherited().len() > 0 {
            self.handle_timeout(now);
            self.unsaved.table_mut().disinherit();
        }
    }

    /// How often the table has changed in this life.
    pub fn table_changes(&self) -> u64 {
        self.unsaved.changes()
    }

    /// Whether our disk has so many of those changes.
    pub fn has_synced_table(&self, changes: u64) -> bool {
        self.node.saver.synced().is_some_and(|synced| synced.unsaved >= changes)
    }

    /// How many saves have succeeded in this life.
    pub fn saves(&self) -> u64 {
        self.node.saver.successes()
    }

    /// Whether the disk has completed all that it was given, but so slowly that a write may have no time for two saves.
    pub fn is_disk_idle_and_slow(&self) -> bool {
        self.node.saver.is_idle_and_slow()
    }

    /// The entries that may or may not be committed, with what each asks for. A reader should doubt the registers
    /// that they name.
    pub fn uncommitted(&self) -> impl Iterator<Item = (Position, &Request)> {
        self.node
            .history
            .uncommitted()
            .filter_map(|it| Some((it.mark.position, it.entry.request()?)))
    }

    /// The latest that the log's clock is known to have reached. It is counted on from the leader's last word, and
    /// never back from a later one, since our own clock may stand still between the two.
    pub fn time(&self, now: Now) -> LogTime {
        let applied = LogTime(self.state().mark().position.view, self.state().time());
        self.node
            .last_moment
            .map(|it| it.log_time_before(now.local))
            .unwrap_or_default()
            .max(applied)
    }

    /// How long ago an entry was appended, if we did that and still lead. Nobody else has the clock.
    pub fn age_of(&self, change: &crate::Change) -> Option<Duration> {
        let Role::Leader(leader) = &self.role else { return None };
        let age = Duration::from_millis(leader.time(&self.node).saturating_sub(change.time));
        (change.position.view == self.node.label.promised).then_some(age)
    }

    /// What the committed entries add up to.
    pub fn state(&self) -> &State {
        self.node.history.state()
    }

    /// The last entry that may be committed without our knowing, as a disk does not until its next save. A leader knows
    /// of its own, and drops them if it resigns.
    pub fn last_in_doubt(&self) -> Position {
        let Status { leader, joined, committed, .. } = self.status();
        let led = (leader == Some(self.node.me.copy)).then_some(joined);
        let mut positions = self.node.history.uncommitted().map(|it| it.mark.position);
        positions.rfind(|it| Some(it.view) != led).unwrap_or(committed)
    }

    /// What the entries up to that one add up to. A survivor runs on this.
    pub fn presumed_state(&self) -> std::sync::Arc<State> {
        self.node.history.state_at(self.last_in_doubt().index)
    }

    /// When a copy was last heard, by any route.
    pub fn heard_at(&self, copy: CopyId) -> Option<LocalTime> {
        self.node.peers.heard_at(copy)
    }

    /// How the links to the other copies stand.
    pub fn links(&self) -> &LinkTable {
        self.node.peers.links()
    }

    /// How this replica stands.
    pub fn status(&self) -> Status {
        let node = &self.node;
        Status {
            is_serving: node.is_serving(),
            leader: match &self.role {
                Role::Follower(follower) => follower.leader(node),
                Role::Candidate(_) => None,
                Role::Leader(_) => Some(node.me.copy),
            },
            promised: node.label.promised,
            joined: node.label.joined,
            open: node.open,
            first_view: node.life,
            tip: node.history.tip().position,
            committed: node.history.committed().position,
            synced: node.saver.synced().map(|it| it.tip.position),
            in_sync: node.in_sync(),
            ceiling: node.ceiling(),
            loss: node.label.loss,
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        if mem::take(&mut self.has_input) {
            self.advance();
        }
        self.node.effects.pop_front()
    }

    /// The effects that the inputs have had by themselves. Unlike a poll, this forwards no request and begins no sync.
    pub fn take_ready_effects(&mut self) -> Vec<Effect> {
        self.node.effects.drain(..).collect()
    }

    /// Every part looks at its work, in the order in which they feed each other.
    fn advance(&mut self) {
        self.node.timer.clear();
        if let Role::Leader(leader) = &mut self.role {
            leader.count(&mut self.node);
        }
        self.requests.answer(&mut self.node);
        self.unsaved.take_answer(&mut self.node, &self.requests);
        self.forward();
        while self.advance_role() {}

        let (need, is_urgent) = (self.need(), self.surveys.is_behind(&self.node));
        self.fetcher.advance(&mut self.node, need, is_urgent);
        self.surveys.advance(&mut self.node);

        let Self { node, role, unsaved, was_serving, .. } = self;
        if !mem::replace(was_serving, node.is_serving()) && *was_serving {
            node.report(Event::Serving);
        }
        let news = node.news();
        node.peers.flush(&node.timer, news, &mut node.effects);
        let save = node.saver.poll(
            &node.timer,
            (node.label, node.open),
            &mut node.history,
            unsaved,
            matches!(role, Role::Follower(it) if it.is_lazy()),
        );
        if let Some(save) = save {
            node.effects.push_back(Effect::Save(save));
            node.release_entries();
        }
    }

    fn forward(&mut self) {
        let Self { node, role, requests, gathering, unsaved, .. } = self;
        let moment: Option<Moment> = match role {
            Role::Follower(follower) => follower.moment(node),
            Role::Candidate(_) => None,
            Role::Leader(leader) => leader.moment(node),
        };
        let committed = node.history.committed().index();
        let is_beat = gathering.advance(&node.timer, committed, moment);
        let Some(moment) = moment else { return };
        node.last_moment = Some(moment);
        if node.is_in(moment.view) {
            node.trust = Trust::Strict;
        }
        unsaved.submit(node, requests);
        let Role::Leader(leader) = role else {
            requests.forward(node, moment, u64::MAX);
            return;
        };
        loop {
            let moment = leader.moment(node).expect("the view is open");
            if let Some(own) = requests.forward(node, moment, leader.held()) {
                leader.take_forward(node, own);
            }
            if is_beat {
                leader.propose_kept(node);
            }
            leader.append_held(node);
            let sent_back = leader.take_sent_back();
            if sent_back.is_empty() {
                return;
            }
            requests.retry(moment.view, &sent_back);
        }
    }

    /// Returns whether the role has changed.
    fn advance_role(&mut self) -> bool {
        let node = &mut self.node;
        match &mut self.role {
            Role::Follower(follower) => match follower.advance(node) {
                Some(above) => self.role = Role::Candidate(Candidate::new(node, &[], above)),
                None => return false,
            },
            Role::Candidate(candidate) => match candidate.advance(node) {
                Some(mandate) => self.role = Role::Leader(Leader::new(node, mandate)),
                None => return false,
            },
            Role::Leader(leader) => match leader.advance(node) {
                Some(End::Alone) => self.follow(Duration::ZERO),
                Some(End::Unfit) => self.resign(),
                // Its followers trust it, so it needs no pre-vote.
                Some(End::Renewal(petitions)) => {
                    self.follow(Duration::ZERO);
                    self.role = Role::Candidate(Candidate::new(
                        &mut self.node,
                        &petitions,
                        Default::default(),
                    ));
                }
                None => return false,
            },
        }
        true
    }

    fn resign(&mut self) {
        self.follow(LONGEST_WAIT);
        follower::announce_resignation(&mut self.node);
    }

    /// Gives up a view, and waits so long for another's.
    fn follow(&mut self, wait: Duration) {
        match mem::replace(&mut self.role, Role::Follower(Follower::new(&self.node, wait))) {
            Role::Follower(_) => unreachable!("a follower has no view to give up"),
            Role::Candidate(_) => {}
            Role::Leader(leader) => leader.end(&mut self.node),
        }
    }
}
