//! A copy that follows a leader, backs a candidate, or looks for support to stand itself.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime, Stamp};

use crate::fetch::Need;
use crate::history::Run;
use crate::message::{Ack, Append, Body, Invitation, Membership, News, Question, Rank};
use crate::node::{CYCLE, Node, TERM_OF_GRACE};
use crate::peers::Life;
use crate::quorum::{Standing, Voter};
use crate::timer::{Repeat, Sending};
use crate::writes::Moment;
use crate::{LONGEST_WAIT, Mark, Trust, View};

/// So many runs of entries wait for an earlier one that they overtook. That is twice the widest window.
const MOST_EARLY: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Follower {
    chief: Option<Chief>,
    canvass: Option<Canvass>,
    /// It does not stand before this.
    quiet_until: LocalTime,
}

/// The copy whose view we have promised.
#[derive(Clone, Debug)]
struct Chief {
    life: Life,
    view: View,
    /// When we first heard it in this view.
    since: LocalTime,
    /// We give it up then, unless it has shown more of itself.
    trusted_until: LocalTime,
    probe: Repeat,
    office: Office,
}

#[derive(Clone, Debug)]
enum Office {
    /// With its question, while it is owed word that our promise is synced.
    Candidate(Option<u64>),
    Leader(Box<Following>),
}

#[derive(Clone, Debug, Default)]
struct Following {
    invitation: Option<Invitation>,
    /// That of its last message.
    stamp: Option<Stamp>,
    moment: Option<Moment>,
    early: VecDeque<Run>,
    /// Whether we have had all that it had committed, at some time.
    has_the_bulk: bool,
    /// The last entry that it has sent without a request that we lack.
    hollow: u64,
    acknowledged: Option<Mark>,
    /// What the thread that syncs has been given an acknowledgement of.
    delegated: Option<Mark>,
    /// Whether nobody waits for our acknowledgement.
    is_lazy: bool,
    /// Our request for another view.
    petition: Repeat,
    /// Who waits for our word.
    tell: Copies,
}

/// A pre-vote.
#[derive(Clone, Debug)]
struct Canvass {
    question: Question,
    begun: LocalTime,
    asked_all_at: LocalTime,
    supporters: Vec<(Voter, View)>,
    repeat: Repeat,
}

impl super::Replica {
    /// Whether a copy in reach has committed entries that we lack.
    pub fn is_behind_a_peer(&self) -> bool {
        let Node { peers, history, .. } = &self.node;
        peers.others().any(|copy| {
            peers.heard_at(copy).is_some_and(|at| self.node.now() - at < LONGEST_WAIT)
                && peers.news(copy).committed.position > history.tip().position
        })
    }
}

impl Follower {
    /// One that knows of no leader, and waits so long for one.
    pub fn new(node: &Node, wait: Duration) -> Self {
        Self { chief: None, canvass: None, quiet_until: node.now() + wait }
    }

    /// The leader, unless it is lost.
    pub fn leader(&self, node: &Node) -> Option<CopyId> {
        let chief = self.chief.as_ref().filter(|it| matches!(it.office, Office::Leader(_)))?;
        chief.is_trusted(node).then_some(chief.life.copy)
    }

    /// The leader's last word, unless it is lost. To go on sending it requests would only fill the network's queue.
    pub fn moment(&self, node: &Node) -> Option<Moment> {
        self.following().filter(|it| it.0.is_trusted(node))?.1.moment
    }

    fn following(&self) -> Option<(&Chief, &Following)> {
        let chief = self.chief.as_ref()?;
        if let Office::Leader(it) = &chief.office { Some((chief, it)) } else { None }
    }

    /// The leader's log, if we lack a large request in it, could join its view with it, or must have the bulk
    /// before asking for another view.
    pub fn need(&self, node: &Node) -> Option<Need> {
        let (chief, following) = self.following()?;
        let is_wanted = match node.is_in(chief.view) {
            true => following.hollow > node.history.tip().index(),
            false => following.start(node).is_some() || !following.has_the_bulk,
        };
        (is_wanted && chief.is_trusted(node)).then_some((chief.life.copy, chief.view))
    }

    /// Whether we have promised this view to that copy, which may therefore take our log.
    pub fn lends_log(&mut self, node: &Node, to: Life, view: View) -> bool {
        let is_theirs = |it: &&mut Chief| (it.life, it.view) == (to, view);
        let chief = self.chief.as_mut().filter(is_theirs);
        chief.map(|chief| chief.trusted_until = node.grace_from_now()).is_some()
    }

    /// The acknowledgement of the save in flight, if our leader is near and waits for it. We then send none ourselves.
    pub fn delegate_ack(&mut self, node: &Node) -> Option<(CopyId, Body)> {
        let Some(Chief { view, office: Office::Leader(following), .. }) = &mut self.chief else {
            return None;
        };
        let is_awaited = !following.is_lazy
            && node.is_in(*view)
            && node.peers.is_near(node.now(), view.leader());
        if !is_awaited {
            return None;
        }
        let tip = node.saver.only_appends()?;
        following.delegated = Some(tip);
        let membership = Membership::Joined { held: tip.index(), synced: Some(tip), gap: 0 };
        Some((view.leader(), Body::Ack(Ack { view: *view, membership })))
    }

    /// Whether our leader waits to hear from us that we have synced so far.
    pub fn owes_ack(&self, tip: Mark) -> bool {
        self.following().is_none_or(|(_, it)| !it.is_lazy && it.delegated != Some(tip))
    }

    /// Whether our leader has last said that nobody waits for our disk.
    pub fn is_lazy(&self) -> bool {
        self.following().is_some_and(|it| it.1.is_lazy)
    }

    /// Drops a chief that has restarted, or been superseded.
    pub fn note_message(&mut self, node: &Node, from: CopyId) {
        self.chief.take_if(|it| node.peers.has_ended(it.life, it.since));
        if self.chief.take_if(|it| it.view < node.label.promised).is_some() {
            self.quiet_until = node.now() + node.peers.courtesy(from);
        }
    }

    pub fn take_pre_vote(
        &mut self,
        node: &mut Node,
        from: Life,
        question: Question,
        (promised, rank): (View, Rank),
    ) {
        // It has given its view up.
        self.chief.take_if(|it| it.life == from && it.view <= promised);
        if let Some(chief) = self.chief.as_ref().filter(|it| it.is_trusted(node)) {
            // Our own link to it decides. That is late only if we ask something.
            node.peers.ask(chief.life.copy, Body::Ping);
            // If we have long needed a detour ourselves, the asker may have none.
            let late_since = node.peers.links().link(chief.life.copy).late_since();
            if late_since.is_some_and(|it| node.now() - it > TERM_OF_GRACE)
                && !node.peers.is_suspect(node.now(), from.copy)
            {
                support(node, from.copy, question);
            }
            return;
        }
        // The best log saves a fetch, so its copy has the first try.
        let has_waited =
            self.canvass.as_ref().is_some_and(|it| node.now() - it.begun > TERM_OF_GRACE / 2);
        if rank >= node.rank() || has_waited || node.is_drained || !node.may_lead() {
            support(node, from.copy, question);
        }
    }

    pub fn take_support(
        &mut self,
        from: CopyId,
        question: Question,
        promised: View,
        standing: Standing,
    ) {
        if let Some(canvass) = self.canvass.as_mut().filter(|it| it.question == question) {
            canvass.supporters.retain(|(voter, _)| voter.copy != from);
            canvass.supporters.push((Voter { copy: from, standing, is_synced: true }, promised));
        }
    }

    pub fn take_elect(&mut self, node: &mut Node, from: Life, view: View, serial: u64) {
        if view > node.label.promised {
            let trusted_until = node.back(view);
            self.chief = Some(Chief {
                trusted_until,
                ..Chief::new(node, from, view, Office::Candidate(None))
            });
        }
        match self.chief.as_mut().filter(|it| (it.life, it.view) == (from, view)) {
            Some(Chief { office: Office::Candidate(owed), .. }) => {
                let promise = node.promise();
                *owed = if promise.is_synced { None } else { (*owed).max(Some(serial)) };
                node.peers.send(
                    from.copy,
                    Body::Vote {
                        view,
                        question: Question(from.boot, serial),
                        promise: Some(promise),
                    },
                );
            }
            Some(_) => {}
            None => refuse(node, from, view, serial),
        }
    }

    pub fn take_append(&mut self, node: &mut Node, from: Life, news: News, append: Append) {
        let view = append.view;
        if view < node.label.promised {
            let wants_view = !self.chief.as_ref().is_some_and(|it| it.is_trusted(node));
            let membership = Membership::Barred { promised: node.label.promised, wants_view };
            return node.peers.send(from.copy, Body::Ack(Ack { view, membership }));
        }
        node.label.promised = view;
        let is_known = self.following().is_some_and(|(it, _)| (it.life, it.view) == (from, view));
        if !is_known {
            self.chief = Some(Chief::new(node, from, view, Office::Leader(Box::default())));
        }
        if let Some(Chief { trusted_until, office: Office::Leader(following), .. }) =
            &mut self.chief
        {
            // One whose clock stands still goes on answering, but does nothing that waits for a timer.
            if following.stamp.replace(append.stamp) != Some(append.stamp) {
                *trusted_until = node.now() + TERM_OF_GRACE;
            }
            following.take_append(node, news, append);
        }
    }

    /// Takes the log that was [needed](Self::need).
    pub fn take_log(&mut self, node: &mut Node, run: Run) {
        if let Some(Chief { view, office: Office::Leader(following), .. }) = &mut self.chief {
            following.has_the_bulk = true;
            following.tell.insert(view.leader());
            following.take_run(node, *view, run);
        }
    }

    /// Returns the view to stand above, and what that takes on trust, once enough copies would promise one.
    pub fn advance(&mut self, node: &mut Node) -> Option<(View, Trust)> {
        if let Some(chief) = &mut self.chief {
            chief.advance(node);
            if chief.is_trusted(node) {
                self.canvass = None;
                if node.is_drained {
                    self.quiet_until = node.now() + TERM_OF_GRACE;
                }
                return None;
            }
        }
        if !node.may_lead() || !node.timer.has_come(self.quiet_until) {
            return None;
        }
        self.canvass.get_or_insert_with(|| Canvass::new(node)).advance(node)
    }
}

pub(super) fn support(node: &mut Node, candidate: CopyId, question: Question) {
    let (promised, standing) = (node.label.promised, node.standing());
    node.peers.send(candidate, Body::Support { question, promised, standing });
}

/// A leader's pre-vote tells its followers that its view is over. Nobody waits for this one's answers.
pub(super) fn announce_resignation(node: &mut Node) {
    let pre_vote = pre_vote(node, Question(node.me.boot, 0));
    for copy in node.peers.others() {
        node.peers.send(copy, pre_vote.clone());
    }
}

fn pre_vote(node: &Node, question: Question) -> Body {
    Body::PreVote { question, promised: node.label.promised, rank: node.rank() }
}

pub(super) fn refuse(node: &mut Node, candidate: Life, view: View, serial: u64) {
    node.peers.send(
        candidate.copy,
        Body::Vote { view, question: Question(candidate.boot, serial), promise: None },
    );
}

impl Chief {
    fn new(node: &Node, life: Life, view: View, office: Office) -> Self {
        let (since, trusted_until) = (node.now(), node.now() + TERM_OF_GRACE);
        Self { life, view, since, trusted_until, probe: Repeat::default(), office }
    }

    fn is_trusted(&self, node: &Node) -> bool {
        !node.timer.has_come(self.trusted_until)
            && !node.peers.is_lost(&node.timer, self.life.copy)
            && !node.peers.only_straggles(node.now(), self.life.copy)
    }

    fn advance(&mut self, node: &mut Node) {
        let (to, view) = (self.life.copy, self.view);
        match &mut self.office {
            Office::Leader(following) => following.advance(node, view),
            Office::Candidate(owed) => {
                if let Some(serial) = owed.take_if(|_| node.saver.has_promised(view)) {
                    node.peers.send(
                        to,
                        Body::Vote {
                            view,
                            question: Question(self.life.boot, serial),
                            promise: Some(node.promise()),
                        },
                    );
                }
                // Nothing else is asked of a candidate, so its death would go unnoticed.
                if self.probe.poll(&node.timer, node.peers.timeout(to) * 2) == Some(Sending::Again)
                {
                    node.peers.ask(to, Body::Ping);
                }
            }
        }
    }
}

impl Following {
    /// How long a log we need to join, if we may. A life that has joined no view may have forgotten a promise,
    /// unless the election came after its start.
    fn start(&self, node: &Node) -> Option<u64> {
        let admits = |it: &Invitation| node.life.is_some() || it.boot == Some(node.me.boot);
        self.invitation.filter(admits).map(|it| it.start)
    }

    fn take_append(&mut self, node: &mut Node, news: News, append: Append) {
        let Append { view, invitation, after, entries, stamp, moment, tell, is_lazy } = append;
        self.invitation = invitation.or(self.invitation);
        self.tell = self.tell.iter().chain(tell.iter()).collect();
        if let Some((number, time)) = moment.filter(|it| {
            self.moment.is_none_or(|known| known.stamp.precedes(stamp) || known.number < it.0)
        }) {
            self.moment = Some(Moment {
                view,
                number,
                stamp,
                time: time.min(Moment::LATEST),
                heard_at: node.now(),
            });
        }
        let run = node.large.fill_in(after, &entries);
        if run.end().index() - after.index() < entries.len() as u64 {
            self.hollow = self.hollow.max(run.end().index() + 1);
        }
        self.take_run(node, view, run);
        node.learn(news);
        self.is_lazy = is_lazy && node.history.tip() == node.history.committed();
        self.has_the_bulk |= node.history.contains(news.committed);
        if !node.is_in(view) || !self.early.is_empty() {
            self.tell.insert(view.leader());
        }
    }

    fn take_run(&mut self, node: &mut Node, view: View, run: Run) {
        let end = run.end();
        if !node.is_in(view) {
            // Until we can join, our own log must stay as we have said it is.
            if self.start(node).is_some_and(|start| end.index() >= start)
                && node.history.splice(run)
            {
                node.join(view, end);
            }
            return;
        }
        if self.early.len() == MOST_EARLY {
            self.early.pop_front();
        }
        self.early.retain(|it| (it.after(), it.end()) != (run.after(), end));
        self.early.push_back(run);
        while let Some(next) =
            self.early.iter().position(|it| it.after().index() <= node.history.tip().index())
        {
            node.history.splice(self.early.remove(next).expect("it has just been found"));
        }
    }

    fn advance(&mut self, node: &mut Node, view: View) {
        let mut has_news = false;
        let membership = if node.is_in(view) {
            let synced = node.saver.synced_in(view);
            has_news = std::mem::replace(&mut self.acknowledged, synced) != synced
                && self.delegated != synced;
            let held = node.history.tip().index();
            let gap = self
                .early
                .iter()
                .map(|it| it.after().index().saturating_sub(held))
                .min()
                .unwrap_or(0);
            Membership::Joined { held, synced, gap }
        } else if self.start(node).is_some() {
            Membership::Joining
        } else {
            let wants_view = self.has_the_bulk && self.invitation.is_some();
            let timeout = node.peers.timeout(view.leader()).max(CYCLE);
            if wants_view && self.petition.poll(&node.timer, timeout).is_some() {
                self.tell.insert(view.leader());
            }
            Membership::Barred { promised: view, wants_view }
        };
        if has_news && self.is_lazy && !self.tell.contains(view.leader()) {
            node.peers.post(view.leader(), Body::Ack(Ack { view, membership }));
        } else if has_news {
            self.tell.insert(view.leader());
        }
        let tell = std::mem::take(&mut self.tell);
        for copy in node.peers.others().filter(|&copy| tell.contains(copy)) {
            let is_leader = copy == view.leader();
            node.peers.send(
                copy,
                if is_leader { Body::Ack(Ack { view, membership }) } else { Body::Ping },
            );
        }
    }
}

impl Canvass {
    fn new(node: &Node) -> Self {
        let question =
            Question(node.me.boot, (node.now() - LocalTime::default()).as_millis() as u64);
        Self {
            question,
            begun: node.now(),
            asked_all_at: node.now(),
            supporters: Vec::new(),
            repeat: Repeat::default(),
        }
    }

    fn advance(&mut self, node: &mut Node) -> Option<(View, Trust)> {
        let me = Voter { is_synced: true, ..node.promise().of(node.me.copy) };
        let voters: Vec<_> = self.supporters.iter().map(|it| it.0).chain([me]).collect();
        let is_enough = |&trust: &Trust| node.in_sync().can_elect(node.roster(), &voters, trust);
        if let Some(trust) = [Trust::Strict, node.trust].into_iter().find(is_enough) {
            let promised =
                self.supporters.iter().map(|it| it.1).fold(node.label.promised, View::max);
            let above = match trust {
                Trust::Strict => promised,
                Trust::Reseed(number) if number > promised.reseed() => View::of_reseed(number),
                Trust::Reseed(_) => promised.next_branch(),
            };
            return Some((above, trust));
        }

        self.repeat.poll(&node.timer, node.peers.election_timeout())?;
        let pre_vote = pre_vote(node, self.question);
        // A supporter's standing may change, so it too is asked again now and then.
        let asks_all = node.now() - self.asked_all_at >= TERM_OF_GRACE / 2;
        self.asked_all_at = if asks_all { node.now() } else { self.asked_all_at };
        let is_asked =
            |&copy: &CopyId| asks_all || self.supporters.iter().all(|it| it.0.copy != copy);
        for copy in node.peers.others().filter(is_asked) {
            node.peers.ask(copy, pre_vote.clone());
        }
        None
    }
}
