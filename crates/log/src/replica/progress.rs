//! What a leader knows of one follower, and what it sends it next.

use baton_model::{BootId, Copies, CopyId, LocalTime, Stamp};
use baton_wire::HEARTBEAT;

use crate::history::Chained;
use crate::message::{Append, Body, Invitation, Membership, ROOM, count_fitting};
use crate::node::{CYCLE, Node};
use crate::timer::Repeat;
use crate::writes::{LONGEST_WAIT, Moment};
use crate::{Operation, View};

/// That is the largest recipe, and a little more.
const MOST_LACKED: usize = 64 << 10;
/// Where nothing is lost or queued, it may lack what so many round trips would bring.
const LACKED_WINDOWS: usize = 4;

/// What an entry takes in a message, if its request has gone ahead.
const HOLLOW: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// A quorum or a client waits for it.
    AtOnce,
    /// It gets entries once they are committed. Only the holder is woken for them: any other reads them when it is asked for a value.
    OnceCommitted,
    /// On a poor link, fewer datagrams matter more.
    EachCycle,
    /// It is only asked how far it has come.
    Never,
}

impl Urgency {
    fn last_due(self, node: &Node) -> u64 {
        if self == Self::OnceCommitted { node.history.committed() } else { node.history.tip() }
            .index()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Progress {
    pub copy: CopyId,
    /// The last entry for whose commit a client of its own waits.
    pub awaits: u64,
    invitation: Invitation,
    /// Its life that has joined the view.
    member: Option<BootId>,
    /// Whether it has said that it cannot join.
    is_barred: bool,
    /// How many entries it is known to have, to have synced in this view, and how many were sent to it.
    held: u64,
    synced: Option<u64>,
    sent: u64,
    /// The last of some entries that later ones have overtaken, and when to send those again, unless we have.
    gap: Option<(u64, Option<LocalTime>)>,
    /// The last commit that was sent to it.
    told: u64,
    /// A commit that it has yet to sync and since when, and whether it synced the one before in time for a write.
    goal: Option<(u64, LocalTime)>,
    keeps_up: bool,
    sent_at: LocalTime,
    /// When it last showed that it can be part of a quorum.
    heard_at: LocalTime,
    /// While it owes an answer.
    repeat: Option<Repeat>,
    /// Whether it was last told that nobody waits for its answer.
    is_lazy: bool,
    /// Until it knows that the view is open.
    opening: Repeat,
    needs_reminder: bool,
}

impl Progress {
    pub fn new(node: &Node, copy: CopyId, invitation: Invitation) -> Self {
        Self {
            copy,
            awaits: 0,
            invitation,
            member: None,
            is_barred: false,
            held: 0,
            synced: None,
            sent: 0,
            gap: None,
            told: 0,
            goal: None,
            keeps_up: false,
            sent_at: node.now(),
            heard_at: node.now(),
            repeat: None,
            is_lazy: false,
            opening: Repeat::begun(&node.timer),
            needs_reminder: true,
        }
    }

    pub fn synced(&self) -> Option<u64> {
        self.synced
    }

    /// Whether the election knew of any life of its own.
    pub fn was_named(&self) -> bool {
        self.invitation.boot.is_some()
    }

    pub fn heard_at(&self) -> LocalTime {
        self.heard_at
    }

    pub fn may_be_lazy(&self, node: &Node) -> bool {
        self.member.is_some() && self.synced.is_some() && node.peers.is_near(node.now(), self.copy)
    }

    pub fn is_waiting(&self) -> bool {
        self.told < self.awaits
    }

    /// The best follower to complete a quorum is the one that has come furthest.
    pub fn rank(&self) -> (bool, Option<u64>) {
        (self.member.is_some(), self.synced)
    }

    /// Whether it has synced all that it was last told to be committed. Under steady writes a slower disk never has,
    /// so it is enough that it keeps up.
    pub fn is_level(&self, node: &Node) -> bool {
        self.member.is_some()
            && (self.synced >= Some(self.told) || self.keeps_up && self.is_in_time(node))
            && node.now() - self.heard_at < HEARTBEAT
    }

    fn is_in_time(&self, node: &Node) -> bool {
        self.goal.is_some_and(|it| node.now() - it.1 < LONGEST_WAIT)
    }

    /// Whether large requests should wait for it. Any copy may have to take the line over, and fetch all that it lacks
    /// before it drives. Only recent entries count, so one that cannot keep up slows recipes down and never stops them.
    pub fn lags(&self, node: &Node, time: u64) -> bool {
        let is_recent =
            |it: &&Chained| time.saturating_sub(it.entry.time) < LONGEST_WAIT.as_millis() as u64;
        let lacked = node.history.after(self.held).rev().take_while(is_recent).map(|it| it.size);
        let (pace, link) = (&node.peers.pace, node.peers.links().link(self.copy));
        let is_clear = pace.pacer.is_clear() && !link.is_lossy(node.now());
        let most = MOST_LACKED.max(if is_clear { pace.window() * LACKED_WINDOWS } else { 0 });
        self.member.is_some() && self.takes_entries(node) && lacked.sum::<usize>() > most
    }

    pub fn remind(&mut self) {
        self.needs_reminder = true;
    }

    pub fn take_ack(&mut self, node: &mut Node, boot: BootId, membership: Membership) {
        let Membership::Joined { held, synced, gap } = membership else {
            self.needs_reminder |= self.member.take_if(|member| *member != boot).is_some();
            self.is_barred = membership != Membership::Joining;
            if self.is_barred {
                self.repeat = None;
            } else {
                self.heard_at = node.now();
            }
            return;
        };
        let before = (self.member.replace(boot), self.held, self.synced);
        (self.is_barred, self.heard_at) = (false, node.now());
        // The view may have opened while it fetched the log.
        self.needs_reminder |= before.0.is_none() && node.peers.news(self.copy).open < node.open;
        self.held = self.held.max(held.min(node.history.tip().index()));
        self.sent = self.sent.max(self.held);
        self.gap.take_if(|it| it.0 <= self.held);
        if gap > 0 && held == self.held {
            let lost_at = node.now() + node.peers.timeout(self.copy) / 4;
            self.gap.get_or_insert((held.saturating_add(gap), Some(lost_at)));
        }
        let arrived = node.history.after(before.1).take((self.held - before.1) as usize);
        node.peers.pace.note_arrival(self.copy, arrived.map(size_as_sent).sum());
        // An acknowledgement counts for good, even if its copy has since lost its disk.
        let synced = synced.filter(|&it| node.history.contains(it)).map(|it| it.index());
        self.synced = self.synced.max(synced.filter(|&it| it >= self.invitation.start));
        if self.synced >= Some(self.goal.map_or(0, |it| it.0)) {
            self.keeps_up = self.is_in_time(node);
            self.goal = Some((node.history.committed().index(), node.now()));
        }
        if self.synced >= Some(self.sent) || self.is_lazy {
            self.repeat = None;
        } else if before != (self.member, self.held, self.synced) {
            self.repeat = Some(Repeat::begun(&node.timer));
        }
    }

    /// Sends whatever is due.
    pub fn advance(
        &mut self,
        node: &mut Node,
        view: View,
        moment: Option<Moment>,
        urgency: Urgency,
    ) {
        // Until the view opens, this is the last round of its election.
        let (timeout, poll): (_, fn(&mut Repeat, &_, _) -> _) = match node.open < view {
            true => (node.peers.election_timeout(), Repeat::poll),
            false => (node.peers.timeout(self.copy), Repeat::poll_patiently),
        };
        let timeout = timeout + node.saver.patience();
        let is_late =
            self.repeat.as_mut().is_some_and(|it| poll(it, &node.timer, timeout).is_some());
        let is_late = self.repeats_the_opening(node, view) || is_late;
        let is_idle = node.timer.has_come(self.sent_at.min(self.heard_at) + HEARTBEAT)
            && (self.repeat.is_none() && !self.is_barred
                || node.timer.has_come(self.sent_at + HEARTBEAT));
        let has_news = self.member.is_some()
            && (self.told < node.history.committed().index() || self.has_more(node, urgency));
        let is_due = || urgency != Urgency::EachCycle || node.timer.has_come(self.sent_at + CYCLE);
        if (is_late || is_idle) && node.peers.only_delays() {
            self.gap = None;
            self.send(node, view, moment, Urgency::Never, true);
        } else if is_late || is_idle {
            self.sent = self.held;
            self.send(node, view, moment, urgency, true);
        } else if let Some((end, _)) =
            self.gap.filter(|it| it.1.is_some_and(|at| node.timer.has_come(at)))
        {
            self.gap = Some((end, None));
            let sent = std::mem::replace(&mut self.sent, self.held);
            while self.sent < end.min(sent) && self.has_more(node, urgency) {
                self.send(node, view, moment, urgency, true);
            }
            self.sent = self.sent.max(sent);
        } else if self.needs_reminder
            || has_news
                && is_due()
                && node.peers.pace.has_turn(&node.timer, self.copy, self.unsent(node))
        {
            self.send(node, view, moment, urgency, false);
            while self.member.is_some() && self.has_more(node, urgency) {
                self.send(node, view, moment, urgency, false);
            }
        }
        self.repeat.as_mut().map(|it| poll(it, &node.timer, timeout));
        node.timer.has_come(self.sent_at + HEARTBEAT);
    }

    /// Every write waits for the view to open, and then for its copy to hear of that. So neither backs off.
    fn repeats_the_opening(&mut self, node: &Node, view: View) -> bool {
        let timeout = node.peers.election_timeout().max(CYCLE / 2);
        node.peers.news(self.copy).open < view
            && self.takes_entries(node)
            && self.opening.poll(&node.timer, timeout).is_some()
    }

    /// The bytes of the next entries that it has yet to be sent.
    fn unsent(&self, node: &Node) -> usize {
        node.history.after(self.sent).take(ROOM / HOLLOW * 2).map(size_as_sent).sum()
    }

    pub fn held(&self) -> u64 {
        self.held
    }

    fn takes_entries(&self, node: &Node) -> bool {
        !self.is_barred && !node.peers.is_lost(&node.timer, self.copy)
    }

    /// Whether there are entries to send, and room for them.
    fn has_more(&self, node: &mut Node, urgency: Urgency) -> bool {
        let in_flight = node.history.after(self.held).take((self.sent - self.held) as usize);
        let in_flight = in_flight.map(size_as_sent).sum();
        self.takes_entries(node)
            && self.sent < urgency.last_due(node)
            && node.history.mark_at(self.held).is_some()
            && node.peers.pace.has_room(node.timer.now.local, self.copy, in_flight)
    }

    /// Sends one datagram. If there is room, it repeats every entry that is not acknowledged, which
    /// makes up for loss and overtaking at no cost in time.
    fn send(
        &mut self,
        node: &mut Node,
        view: View,
        moment: Option<Moment>,
        urgency: Urgency,
        is_question: bool,
    ) {
        let history = &node.history;
        if self.member.is_none() {
            self.held =
                node.peers.news(self.copy).committed.index().min(history.committed().index());
            self.sent = self.held;
        }
        let sizes = |from| history.after(from).map(size_as_sent);
        let reach = |from| from + count_fitting(sizes(from)) as u64;
        // How far one datagram reaches from what it is known to have.
        let near = self.held + count_fitting(sizes(self.held).take_while(|&it| it <= ROOM)) as u64;
        let is_lazy = urgency == Urgency::OnceCommitted && !is_question && !self.needs_reminder;
        // Where nothing is lost, a repeat only asks. If entries are missing after all, the answer names the gap.
        let is_sparing = node.peers.only_delays();
        let last = match urgency {
            Urgency::Never => self.sent,
            _ if is_lazy => urgency.last_due(node),
            _ => history.tip().index(),
        };
        let from = if !is_lazy && !is_sparing && near == last { self.held } else { self.sent };
        // One that is further behind than we keep entries, or that cannot join, fetches what it needs.
        let (after, end) = match history.mark_at(from) {
            Some(after) if self.takes_entries(node) => (after, reach(from).min(last).max(from)),
            _ => (history.tip(), history.tip().index()),
        };
        let entries = history.after(after.index()).take((end - after.index()) as usize);
        let hollow =
            |it: &Chained| it.entry.map(|_, request| Some((!it.is_large).then(|| request.clone())));
        let mut tell =
            if urgency == Urgency::AtOnce { self.waiting(node) } else { Copies::default() };
        // A window that is in use must not wait for a disk, and its link must be timed.
        let is_question =
            is_question || end > after.index() && node.peers.pace.is_limiting(self.copy);
        if is_question {
            tell.insert(node.me.copy);
        }
        let append = Append {
            view,
            invitation: self.member.is_none().then_some(self.invitation),
            after,
            entries: entries.filter_map(hollow).collect(),
            stamp: Stamp::new(node.me.boot, node.now()),
            moment: moment.map(|it| (it.number, it.time)),
            tell,
            is_lazy,
        };
        let has_action = history.after(after.index()).take(append.entries.len()).any(is_of_action);
        // One that sleeps through a burst would fill its window.
        let is_quiet = is_lazy && !has_action && node.holder != Some(self.copy) && near >= end;
        if !self.is_barred
            && !is_lazy
            && (!append.entries.is_empty() || is_question || self.synced.is_none())
        {
            self.repeat.get_or_insert(Repeat::begun(&node.timer));
        }
        if !append.entries.is_empty() {
            self.sent = self.sent.max(end);
        }
        self.is_lazy = is_lazy && self.sent <= history.committed().index();
        self.repeat.take_if(|_| self.is_lazy);
        (self.told, self.sent_at, self.needs_reminder) =
            (history.committed().index(), node.now(), false);
        node.peers.pace.take_turn(self.sent_at, self.copy);
        match is_question {
            true => node.peers.ask(self.copy, Body::Append(append)),
            false if is_quiet => node.peers.post(self.copy, Body::Append(append)),
            false => node.peers.send(self.copy, Body::Append(append)),
        }
    }

    /// The copies whose clients wait to hear that this follower knows of the commits that are news to it.
    /// Where two are a majority, a follower's client needs only its own copy and the leader.
    fn waiting(&self, node: &Node) -> Copies {
        let committed = node.history.committed().index();
        let news = node.history.after(self.told).take_while(|it| it.mark.index() <= committed);
        let voters = node.roster().voters;
        let needs_more = |copy| !voters.is_majority([node.me.copy, copy].into_iter().collect());
        let is_counting = |&copy: &CopyId| copy == node.me.copy || needs_more(copy);
        news.filter_map(|it| Some(it.entry.id()?.copy)).filter(is_counting).collect()
    }
}

/// A copy pursues an action until it hears of its end.
fn is_of_action(chained: &Chained) -> bool {
    chained
        .entry
        .request()
        .is_some_and(|it| matches!(it.operation, Operation::Act(..) | Operation::Report(..)))
}

fn size_as_sent(chained: &Chained) -> usize {
    if chained.is_large { HOLLOW } else { chained.size + 1 }
}
