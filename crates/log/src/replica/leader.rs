//! The copy that appends entries, and alone counts their acknowledgements.

use std::collections::BTreeMap;

use baton_model::{Copies, CopyId, LocalTime, PatientTime, Stamp};

use super::candidate::Mandate;
use super::fanout::Fanout;
use super::progress::{Progress, Urgency};
use super::sequencer::{Admission, Arrival, Sequencer};
use crate::entry::{Content, Entry, RequestId, size_of};
use crate::message::{Ack, Body, Ending, Invitation, LARGE, Membership, Proposal, WIDE_ROOM};
use crate::node::{CYCLE, Node, TERM_OF_GRACE};
use crate::peers::Life;
use crate::writes::{Forwarded, LONG, Moment};
use crate::{Event, InSync, View};

/// While so many bytes are uncommitted, requests are ignored. Their copies send them again.
const MOST_UNCOMMITTED: usize = 1 << 20;
/// So many datagrams of requests wait for the beat, at most.
const MOST_KEPT: usize = 64;
/// So many numbers fit in any datagram.
const MOST_SENT_BACK: usize = 32;
/// A view lasts for so many timeouts, or for a second, before it is ended for a restarted copy. An election takes four.
const LEAST_TERM_TIMEOUTS: u32 = 25;

#[derive(Clone, Debug)]
pub(super) struct Leader {
    pub view: View,
    /// The length of the log with which the view began.
    start: u64,
    /// When it began, and then when it opened.
    since: LocalTime,
    /// The log's time when it began, and our own.
    epoch: (u64, PatientTime),
    followers: Vec<Progress>,
    sequencer: Sequencer,
    /// Whether an entry has been appended to try the copies that a removal would leave.
    has_tried_the_rest: bool,
    /// While the voters change, an index that is not before the entry which began that.
    change_committed_by: Option<u64>,
    fanout: Fanout,
    /// What waits for the [beat](crate::gathering).
    kept: Vec<Forwarded>,
    /// Requests of streams, each by the one before it, whose entry it waits for.
    successors: BTreeMap<RequestId, Arrival>,
    /// The requests that are to be sent back, with their numbers.
    sent_back: Vec<(RequestId, u64)>,
    /// The lives that cannot join this view and want another, with what they have promised.
    petitions: Vec<(Life, View)>,
}

/// Why a leader ends its view.
pub(super) enum End {
    /// No quorum hears it.
    Alone,
    /// Only short datagrams reach it, or it is leaving the line.
    Unfit,
    /// These lives need another, above the views that they have promised.
    Renewal(Vec<(Life, View)>),
}

impl Leader {
    pub fn new(node: &mut Node, Mandate { view, start, lives }: Mandate) -> Self {
        assert_eq!((view, view.leader()), (node.label.promised, node.me.copy), "it is our view");
        node.join(view, start);
        let invitation =
            |copy: CopyId| Invitation { start: start.index(), boot: lives[copy.index()] };
        let counted_on = node.last_moment.map_or(0, |it| it.log_time_before(node.now()).1);
        Self {
            view,
            start: start.index(),
            since: node.now(),
            epoch: (node.history.time().max(counted_on), node.timer.now.patient),
            followers: node
                .peers
                .others()
                .map(|it| Progress::new(node, it, invitation(it)))
                .collect(),
            sequencer: Sequencer::default(),
            has_tried_the_rest: false,
            change_committed_by: None,
            fanout: Fanout::default(),
            kept: Vec::new(),
            successors: BTreeMap::new(),
            sent_back: Vec::new(),
            petitions: Vec::new(),
        }
    }

    /// Our sequence number and clock, once the view is open.
    pub fn moment(&self, node: &Node) -> Option<Moment> {
        let (stamp, heard_at) = (Stamp::new(node.me.boot, node.now()), node.now());
        let moment = Moment {
            view: self.view,
            number: self.sequencer.number(),
            stamp,
            time: self.time(node),
            heard_at,
        };
        (node.open == self.view).then_some(moment)
    }

    pub fn time(&self, node: &Node) -> u64 {
        self.epoch.0 + (node.timer.now.patient - self.epoch.1).as_millis() as u64
    }

    /// The most entries that any follower is known to have.
    pub fn held(&self) -> u64 {
        self.followers.iter().map(Progress::held).max().unwrap_or_default()
    }

    fn follower(&mut self, copy: CopyId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|it| it.copy == copy)
    }

    /// The line has other copies. No election knew of the newcomers, so they will ask for one.
    pub fn revise(&mut self, node: &Node, gone: Copies) {
        self.followers.retain(|it| !gone.contains(it.copy));
        for copy in node.peers.others() {
            if self.follower(copy).is_none() {
                self.followers.push(Progress::new(
                    node,
                    copy,
                    Invitation { start: self.start, boot: None },
                ));
            }
        }
    }

    /// A copy seems to know less than we have told it.
    pub fn remind(&mut self, copy: CopyId) {
        self.follower(copy).into_iter().for_each(Progress::remind);
    }

    pub fn take_ack(&mut self, node: &mut Node, from: Life, Ack { view, membership }: Ack) {
        if view != self.view {
            return;
        }
        if let Membership::Barred { promised, wants_view: true } = membership {
            self.petitions.retain(|it| it.0.copy != from.copy);
            self.petitions.push((from, promised));
        }
        if let Some(follower) = self.follower(from.copy) {
            follower.take_ack(node, from.boot, membership);
        }
    }

    /// Takes a copy's requests, or our own. If they cannot wait, those that were kept go first.
    pub fn take_forward(&mut self, node: &mut Node, forwarded: Forwarded) {
        let may_wait = forwarded.may_wait;
        self.kept.push(forwarded);
        if !may_wait || self.kept.len() > MOST_KEPT {
            self.propose_kept(node);
        }
    }

    pub fn propose_kept(&mut self, node: &mut Node) {
        for forwarded in std::mem::take(&mut self.kept) {
            self.propose(node, forwarded);
        }
    }

    /// Appends requests, unless they must be sent again.
    fn propose(&mut self, node: &mut Node, Forwarded { from, serials, proposals, .. }: Forwarded) {
        if node.open != self.view {
            return;
        }
        let is_full =
            node.history.uncommitted().map(|it| it.size).sum::<usize>() >= MOST_UNCOMMITTED;
        for Proposal { id, request, seen, after, deadline } in proposals {
            let size = request.as_ref().map(size_of);
            if size > Some(LONG) {
                node.large.note_long_datagram();
            }
            // A copy errs early with a deadline, and less so with a fresh stamp.
            if !self.is_wanted(node, id, deadline) {
                self.remind(from);
                continue;
            }
            let is_full = is_full
                || size.is_none_or(|it| it > LARGE)
                    && self.followers.iter().any(|it| it.lags(node, self.time(node)));
            let Some(request) = node.large.fill(id, &request) else { continue };
            if id.copy != from || is_full {
                continue;
            }
            let arrival = Arrival { id, serials, request, seen, deadline };
            match after.map(|serial| RequestId { serial, ..id }) {
                Some(before) if !self.is_settled(node, before) => {
                    self.successors.insert(before, arrival);
                }
                _ => self.admit(node, arrival),
            }
        }
        self.send_back(node);
    }

    /// Whether a request has its entry, or will never get one.
    fn is_settled(&self, node: &Node, id: RequestId) -> bool {
        node.history.state().is_over(id) || self.sequencer.has_appended(id)
    }

    fn is_wanted(&self, node: &Node, id: RequestId, deadline: Stamp) -> bool {
        !self.is_settled(node, id) && Stamp::new(node.me.boot, node.now()).precedes(deadline)
    }

    /// Appends a request and those that have waited for it, as far as each may be.
    fn admit(&mut self, node: &mut Node, first: Arrival) {
        let mut next = Some(first);
        while let Some(arrival) = next.take() {
            let id = arrival.id;
            match self.sequencer.admit(node, arrival) {
                Admission::Append(arrival) => next = self.append_request(node, arrival),
                Admission::Retry(number) => self.sent_back.push((id, number)),
                Admission::Held => {}
            }
        }
    }

    /// Tells the other copies. Ours [asks](Self::take_sent_back).
    fn send_back(&mut self, node: &mut Node) {
        for copy in node.peers.others() {
            let numbers = Vec::from_iter(self.sent_back.extract_if(.., |it| it.0.copy == copy));
            for numbers in numbers.chunks(MOST_SENT_BACK) {
                node.peers.send(copy, Body::Retry { view: self.view, numbers: numbers.into() });
            }
        }
    }

    /// Those of our own requests that must be proposed again, with their numbers.
    pub fn take_sent_back(&mut self) -> Vec<(RequestId, u64)> {
        std::mem::take(&mut self.sent_back)
    }

    /// Appends the requests whose turns have come.
    pub fn append_held(&mut self, node: &mut Node) {
        while let Some(arrival) = self.sequencer.next_in_turn(node) {
            if let Some(successor) = self.append_request(node, arrival) {
                self.admit(node, successor);
            }
        }
        self.send_back(node);
        let now = Stamp::new(node.me.boot, node.now());
        self.successors.retain(|_, it| now.precedes(it.deadline));
    }

    /// Returns the request that has waited for this one.
    fn append_request(
        &mut self,
        node: &mut Node,
        Arrival { id, serials, request, .. }: Arrival,
    ) -> Option<Arrival> {
        let size =
            self.append(node, Content::Request { id, oldest_open: serials.oldest_open, request });
        if let Some(origin) = self.follower(id.copy) {
            origin.awaits = node.history.tip().index();
        }
        if (LARGE..WIDE_ROOM).contains(&size) && node.large.fill(id, &None).is_none() {
            node.history.send_last_whole();
        } else if size > LARGE {
            // Only its copy knows who has it.
            self.fanout.spread(node);
        }
        self.successors.remove(&id).filter(|it| self.is_wanted(node, it.id, it.deadline))
    }

    fn append(&mut self, node: &mut Node, content: Content) -> usize {
        assert!(
            node.open == self.view && node.is_in(self.view),
            "only an open view is appended to"
        );
        let time = self.time(node);
        node.history.append(Entry { view: self.view, time, content }).size
    }

    /// Whether only our own disk is lacking for the next commit.
    pub fn awaits_own_disk(&self, node: &Node) -> bool {
        let ahead =
            self.followers.iter().filter(|it| it.synced() > Some(node.history.committed().index()));
        node.in_sync()
            .is_quorum(node.roster(), ahead.map(|it| it.copy).chain([node.me.copy]).collect())
    }

    /// Commits what a quorum has synced, and opens the view with the first such quorum.
    pub fn count(&mut self, node: &mut Node) {
        let ours = (node.me.copy, node.saver.synced_in(self.view).map(|it| it.index()));
        let synced = self.followers.iter().map(|it| (it.copy, it.synced())).chain([ours]);
        let in_sync = node.in_sync();
        let has_quorum = |&index: &u64| {
            let holders = synced.clone().filter(|it| it.1 >= Some(index)).map(|it| it.0);
            in_sync.is_quorum(node.roster(), holders.collect())
        };
        let Some(index) = synced.clone().filter_map(|it| it.1).filter(has_quorum).max() else {
            return;
        };
        assert!(index >= self.start, "a copy joins with the whole log");
        let opens = node.open < self.view;
        node.commit(index, self.view);
        self.sequencer.forget_committed(node);
        if opens {
            self.since = node.now();
            self.followers.iter_mut().for_each(Progress::remind);
            node.report(Event::Opened(self.view));
            if node.is_newly_branched() {
                self.append(node, Content::InSync(node.in_sync()));
            }
        }
    }

    /// Sends what is due, unless the view must end.
    pub fn advance(&mut self, node: &mut Node) -> Option<End> {
        let is_heard = |it: &&Progress| !node.timer.has_come(it.heard_at() + TERM_OF_GRACE);
        let heard = self.followers.iter().filter(is_heard).map(|it| it.copy).chain([node.me.copy]);
        let has_quorum = node.in_sync().is_quorum(node.roster(), heard.collect());
        // So a copy that keeps restarting leaves most of the time for writes.
        let least_term = (node.peers.least_timeout() * LEAST_TERM_TIMEOUTS).min(TERM_OF_GRACE);
        let has_newcomer = self.followers.iter().any(|it| {
            !it.was_named() && self.petitions.iter().any(|(life, _)| life.copy == it.copy)
        });
        if has_newcomer
            || !self.petitions.is_empty() && node.timer.has_come(self.since + least_term)
        {
            return Some(End::Renewal(std::mem::take(&mut self.petitions)));
        }
        if !has_quorum {
            return Some(End::Alone);
        }
        let patience = CYCLE * 3 + node.peers.least_timeout() * 8;
        if node.large.missed_for(self.since) > patience && !node.peers.pace.has_queue()
            || !node.may_lead()
        {
            return Some(End::Unfit);
        }
        if let Some(in_sync) = self.next_in_sync(node) {
            self.append(node, Content::InSync(in_sync));
        }
        let (eager, moment) = (self.fanout.choose(node, &self.followers), self.moment(node));
        for follower in &mut self.followers {
            let urgency = match eager.contains(follower.copy) {
                true => Urgency::AtOnce,
                false if follower.may_be_lazy(node) => Urgency::OnceCommitted,
                false => Urgency::EachCycle,
            };
            follower.advance(node, self.view, moment, urgency);
        }
        None
    }

    /// The next step toward a set with every one of the newest voters that has caught up, and none that has long been silent.
    /// Each step waits until the one before is committed.
    fn next_in_sync(&mut self, node: &Node) -> Option<InSync> {
        let in_sync @ InSync { old, numbers, .. } = node.in_sync();
        if node.open != self.view || node.history.open_change().is_some() {
            return None;
        }
        if in_sync != in_sync.ended() {
            return (numbers[0] == numbers[1] || self.is_change_saved(node))
                .then(|| in_sync.ended());
        }
        self.change_committed_by = None;
        let (voters, next) = (in_sync.voters(node.roster())?, node.roster().voters);
        let is_gone = |copy| {
            let heard_at = node.peers.heard_at(copy).unwrap_or_default();
            node.options.removes_after.is_some_and(|span| node.now() - heard_at >= span)
        };
        let belongs = |it: &&Progress| match old.contains(it.copy)
            || !voters.new.contains(it.copy) && it.synced().is_some()
        {
            true => !is_gone(it.copy),
            false => !is_gone(it.copy) && it.is_level(node),
        };
        let members = self.followers.iter().filter(belongs).map(|it| it.copy);
        let new = members.chain([node.me.copy]).collect::<Copies>().within(next.new);
        let change = InSync { old, new, numbers: [voters.number, next.number] };
        let is_change = change != in_sync && new.len() >= next.new.majority();
        // A change counts even if it never commits. So first see that the rest can commit: one of their disks may be full.
        let must_try = is_change && !old.without(new).is_empty() && !self.has_tried_the_rest;
        self.has_tried_the_rest = must_try;
        is_change.then_some(if must_try { in_sync } else { change })
    }

    /// Whether most voters of both sets know that a change between them has begun. A survey of the old ones could otherwise miss
    /// what the new ones save.
    fn is_change_saved(&mut self, node: &Node) -> bool {
        let index = *self.change_committed_by.get_or_insert(node.history.committed().index());
        let knows = |&copy: &CopyId| {
            let news = node.peers.news(copy);
            news.open.branch() == node.branch() && news.committed.index() >= index
        };
        node.is_majority(node.peers.others().filter(knows).chain([node.me.copy]))
    }

    /// Ends the view for good, and drops what it appended and did not commit.
    pub fn end(self, node: &mut Node) {
        if node.open != self.view {
            return;
        }
        // Quorums have already been counted by a change of the set, so that stays.
        let change = node.history.open_change().filter(|it| it.1 != node.history.state().in_sync());
        let last = change.map_or(node.history.committed(), |(mark, _)| mark);
        node.history.truncate(last.index());
        node.label.ending = Some(Ending { view: self.view, last });
        node.report(Event::Ended(self.view));
    }
}
