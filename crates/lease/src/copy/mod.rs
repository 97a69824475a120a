//! A copy's side of the lease plane.

mod campaign;
mod ceiling;
mod start;
mod status;
mod succession;
mod survival;
mod term;
mod voter;
mod watch;

use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, Restart};

use self::campaign::Campaign;
use self::ceiling::Ceiling;
pub use self::status::{GatewayView, Readiness, Status};
use self::succession::Handover;
pub use self::succession::{Cause, HandoverError};
use self::survival::Survival;
use self::term::Term;
use self::voter::{Renewal, Voter};
use self::watch::Watch;
use crate::message::Memory;
use crate::outbox::Outbox;
use crate::recall::Recall;
use crate::{Certificate, Closure, Effect, Event, Lease, Message, Notary, Report, TokenError};

/// Votes, stands for the line, and holds it.
///
/// Questions are answered as they come, but the elector takes no step of its own until
/// [`Self::handle_timeout`]. So a copy that was paused reads all that it missed before it acts.
pub struct Elector {
    me: CopyId,
    restart: Restart,
    out: Outbox,
    rng: fastrand::Rng,
    role: Role,
    is_caught_up: bool,
    ceiling: Ceiling,
    watch: Watch,

    /// A majority's lease, and when its first certificate came.
    term: Option<Term>,
    leased_at: LocalTime,
    campaign: Option<Campaign>,
    aggrieved_since: Option<LocalTime>,
    /// The newest epoch with which a voter has refused us.
    outranked_by: Epoch,

    handover: Option<Handover>,
    /// The epoch that we were last asked to replace, and when.
    invitation: Option<(Epoch, LocalTime)>,
    is_leaving: bool,

    survival: Option<Survival>,
    token_refusal: Option<TokenError>,
}

enum Role {
    Starting(Recall),
    Voting(Voter),
}

impl Elector {
    /// Starts a copy, with the ceiling on its disk if it has one.
    pub fn new(
        line: &Line,
        me: CopyId,
        boot: BootId,
        ceiling: Option<Epoch>,
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        Self {
            me,
            restart: line.restart,
            out: Outbox::new(line, me.into(), boot, notary),
            rng: fastrand::Rng::with_seed(boot.0),
            role: Role::Starting(Recall::new(now, line.timing.lease)),
            is_caught_up: false,
            ceiling: Ceiling::new(ceiling),
            watch: Watch::new(line),
            term: None,
            leased_at: now.local,
            campaign: None,
            aggrieved_since: None,
            outranked_by: Epoch::NONE,
            handover: None,
            invitation: None,
            is_leaving: false,
            survival: None,
            token_refusal: None,
        }
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        self.out.wake_at(now.local);
        match (from, message) {
            (_, Message::Recall { asker }) => {
                if let Some(memory) = self.memory_for(now, from) {
                    self.out.send(from, Message::Memory { asker, memory });
                }
            }
            (_, Message::Vote { asked, signature }) => {
                self.terms_mut()
                    .for_each(|term| term.handle_vote(now.local, from, asked, signature));
            }
            (NodeId::Gateway(gateway), Message::Echo { attempt, report }) => {
                self.handle_report(now, gateway, report);
                self.campaign
                    .iter_mut()
                    .for_each(|campaign| campaign.handle_echo(gateway, attempt));
            }
            (NodeId::Gateway(_), Message::TokenRefused { epoch, why }) => {
                self.handle_token_refused(epoch, why);
            }
            (NodeId::Copy(copy), message) => self.handle_peer(now, copy, message),
            _ => {}
        }
    }

    /// Takes the report that came with a gateway's scan.
    pub fn handle_report(&mut self, now: Now, from: GatewayId, report: Report) {
        self.out.wake_at(now.local);
        if report.quote.gateway == from && self.watch.hear(now.local, report) {
            let survival = self.survival.as_mut().map(|survival| &mut survival.term);
            for term in self.term.iter_mut().chain(survival) {
                term.handle_report(now.local, &report, &self.watch);
            }
        }
    }

    /// The ceiling of a [`Effect::Save`] is on disk.
    pub fn handle_saved(&mut self, now: Now, ceiling: Epoch) {
        self.ceiling.handle_saved(ceiling);
        self.out.wake_at(now.local);
    }

    /// Whether the copy's points have caught up, so that it may vote. If they no longer have, its
    /// disk has turned out to be old, and it starts again as if from a crash.
    pub fn handle_caught_up(&mut self, now: Now, is_caught_up: bool) {
        if !is_caught_up && matches!(self.role, Role::Voting(_)) {
            self.role = Role::Starting(Recall::new(now, self.out.timing.lease));
            self.campaign = None;
            self.end_term(Closure::Expired);
        }
        self.is_caught_up = is_caught_up;
        self.out.wake_at(now.local);
    }

    /// Moves the line to another copy, or to any but its holder. Any voter can order this.
    pub fn hand_over(&mut self, now: Now, to: Option<CopyId>) -> Result<(), HandoverError> {
        if matches!(self.role, Role::Starting(_)) {
            return Err(HandoverError::Starting);
        }
        let epoch = self.held_epoch(now).filter(|epoch| !epoch.is_token());
        let epoch = epoch.ok_or(HandoverError::NoHolder)?;
        self.handover = Some(Handover { epoch, to, ordered_at: now.local, next_invite: now.local })
            .filter(|_| to != Some(epoch.owner()));
        self.out.wake_at(now.local);
        Ok(())
    }

    /// Prepares to shut down: gives the line away if we have it, and stands for it no more.
    pub fn leave(&mut self, now: Now) {
        self.is_leaving = true;
        self.out.wake_at(now.local);
    }

    /// Whether stopping now would cost the line nothing that waiting could save. A holder's
    /// successor may need its vote, so that is only once the successor drives.
    pub fn may_stop(&self, now: Now) -> bool {
        let is_moving = self.newest_epoch() > self.watch.newest_obeyed();
        let has_heir = self.term.is_some() && self.present(now.local).len() > 1;
        !(has_heir
            || self.campaign.is_some()
            || is_moving && !self.watch.reach(now.local).is_empty())
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        loop {
            self.out.deadline = now.local + self.out.timing.renew;
            self.step_start(now);
            self.step_survival(now.local);
            self.step_term(now.local);
            self.step_campaign(now.local);
            if self.is_leaving && self.term.is_some() && self.handover.is_none() {
                let _ = self.hand_over(now, None);
            }
            self.step_handover(now.local);
            while let Some(message) = self.out.pop_to_self() {
                self.handle_message(now, self.me.into(), message);
            }
            if self.out.deadline > now.local {
                return;
            }
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.out.pop_effect()
    }

    /// When to call [`Self::handle_timeout`].
    pub fn deadline(&self) -> LocalTime {
        self.out.deadline
    }

    /// The epoch in which we hold a lease now.
    pub fn leased_epoch(&self, now: LocalTime) -> Option<Epoch> {
        self.terms().filter(|term| term.is_leased(now, &self.out)).map(|term| term.epoch).max()
    }

    /// Every command needs this. We can stall after getting it, so the gateway checks too.
    pub fn permit(&self, now: LocalTime, gateway: GatewayId) -> Option<&Certificate<Lease>> {
        let quote = &self.watch.last_heard(gateway)?.report.quote;
        let epoch = self.leased_epoch(now)?;
        self.terms().find(|term| term.epoch == epoch)?.permit(now, quote, &self.out)
    }

    fn handle_peer(&mut self, now: Now, from: CopyId, message: Message) {
        let (ceiling, out) = (&mut self.ceiling, &mut self.out);
        match (&mut self.role, &mut self.campaign, message) {
            (Role::Starting(recall), _, Message::Memory { asker, memory }) if asker == out.boot => {
                recall.hear(from.into(), memory);
            }
            (Role::Voting(voter), _, Message::Canvass(canvass)) => {
                voter.handle_canvass(now, from, canvass, &self.watch, out);
            }
            (Role::Voting(voter), _, Message::Claim(epoch)) if epoch.owner() == from => {
                voter.handle_claim(now, epoch, ceiling, out);
            }
            (Role::Voting(voter), _, Message::Renew { lease, serving, present })
                if lease.epoch.owner() == from =>
            {
                let renewal = Renewal { epoch: lease.epoch, at: now.local, serving, present };
                voter.handle_renew(now, &lease, renewal, ceiling, out);
            }
            (_, Some(campaign), Message::Backing { attempt, promised, bound }) => {
                campaign.handle_backing(from, attempt, promised, bound);
            }
            (_, Some(campaign), Message::Promise { epoch, signature }) => {
                campaign.handle_promise(from.into(), epoch, signature);
            }
            (_, _, Message::Outranked(epoch)) => self.outranked_by = self.outranked_by.max(epoch),
            (_, _, Message::Invite(epoch)) => self.invitation = Some((epoch, now.local)),
            _ => {}
        }
    }

    fn step_start(&mut self, now: Now) {
        let ours = Memory::Disk { saved: self.ceiling.saved(), caught_up: self.is_caught_up };
        let Role::Starting(recall) = &mut self.role else { return };
        let (roster, lease) = (self.out.roster, self.out.timing.lease);
        let others = roster.copy_ids().filter(|&copy| copy != self.me);
        recall.ask(now, others.map(NodeId::Copy), &mut self.out);
        // Once it is clear that the rest are not answering. Our points have waited a lease for them.
        let settle = self.restart == Restart::Provisional && recall.asked_for(now) >= lease / 3;
        if self.is_caught_up
            && let Some(promised) = start::recalled(recall, ours, roster, settle)
        {
            self.role = Role::Voting(Voter::new(now.local, promised));
            self.ceiling.covers(promised, &mut self.out);
            self.out.tell(Event::Recalled(promised));
        }
    }

    fn memory_for(&self, now: Now, asker: NodeId) -> Option<Memory> {
        let saved = self.ceiling.saved();
        match (&self.role, asker) {
            (Role::Voting(voter), NodeId::Copy(_)) => Some(Memory::Live(voter.promised())),
            (Role::Starting(recall), NodeId::Copy(_)) if !recall.is_silent(now) => {
                Some(Memory::Disk { saved, caught_up: self.is_caught_up })
            }
            // A gateway asks about tokens. A ceiling in a later generation is the trace of one.
            (Role::Voting(_), NodeId::Gateway(_)) => {
                let generation = saved.unwrap_or_default().generation();
                let newest = self.newest_epoch();
                let past_token = Epoch::of_token(generation, self.me).rounds_later(1);
                Some(Memory::Live(if generation > newest.generation() {
                    past_token
                } else {
                    newest
                }))
            }
            (Role::Starting(_), _) => None,
        }
    }

    fn newest_epoch(&self) -> Epoch {
        match &self.role {
            Role::Voting(voter) => voter.promised().max(self.watch.newest_fence()),
            Role::Starting(_) => self.watch.newest_fence(),
        }
    }

    /// The terms in which we may have a lease.
    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.term.iter().chain(self.survival.as_ref().map(|survival| &survival.term))
    }

    /// The terms for which we may be gathering votes.
    fn terms_mut(&mut self) -> impl Iterator<Item = &mut Term> {
        let elected = self.campaign.as_mut().and_then(Campaign::term_mut);
        let survival = self.survival.as_mut().map(|survival| &mut survival.term);
        self.term.iter_mut().chain(elected).chain(survival)
    }
}
