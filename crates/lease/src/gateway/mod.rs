//! A gateway's side of the lease plane.

mod admit;
mod alibi;
mod bars;
mod cosign;
mod handback;
mod looking;
mod new_era;
mod patience;
mod rest;
mod spare;
mod start;
mod watch;

use baton_model::{
    BootId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, SanityLimit, Stamp, Takeover,
};

pub use self::admit::{Admission, Proof, Rejection};
use self::bars::Bars;
use self::cosign::HeldToken;
use self::handback::Handback;
use self::new_era::UnsavedEra;
use self::patience::Patience;
use self::rest::Rest;
use self::spare::Tended;
use self::start::Inquiry;
use self::watch::{Question, Watch};
use crate::certificate::Signers;
use crate::figures;
use crate::grants::Grants;
use crate::outbox::Outbox;
use crate::{Certificate, Closure, Effect, Event, Lease, Message, Notary, Quote, Report};

/// Decides, on the gateway's own clock, whose commands may move the actuators.
pub struct Gate {
    me: GatewayId,
    out: Outbox,
    sanity_limit: SanityLimit,
    /// Present until we obey a majority.
    inquiry: Option<Inquiry>,
    /// The newest token that we have taken, or been told of.
    newest_token: Epoch,
    /// The newest epoch seen. Nothing older is obeyed.
    fence: Epoch,
    saved_fence: Option<Epoch>,
    unsaved_era: Option<UnsavedEra>,
    /// See [`Report::has_own_epoch`]. An earlier life may otherwise have obeyed a later era than any token's.
    has_own_epoch: bool,
    /// While a write may still be sent to a device: what the fence was when it was accepted.
    unsettled: Option<Epoch>,
    /// The open window, which is always the fence's epoch's.
    window: Option<Window>,
    last_command: Option<LastCommand>,
    tended: Option<Tended>,
    obeyed_majority_at: Option<LocalTime>,
    /// When we started, or last saw a new lease of a majority's.
    renewed_at: LocalTime,
    renewed_in: Epoch,
    /// The first epoch of our [alibi].
    alibi_from: Option<Epoch>,
    /// The last certificate whose signatures were checked. It comes again with every command.
    verified: Option<Certificate<Lease>>,
    token: Option<HeldToken>,
    cosigned: Grants,
    /// Present while a survivor may be driving elsewhere on our signature.
    handback: Option<Handback>,
    bars: Bars,
    watch: Watch,
    look_at: Option<LocalTime>,
    rest: Rest,
    round: u8,
    /// The latest scan, until its command comes.
    unanswered: Option<Stamp>,
    /// Whether the copies should have a report before the next scan.
    owes_news: bool,
}

/// Which copies are to hear from a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// The owner of its fence.
    Holder,
    /// The others.
    Standbys,
    /// All of them.
    Everyone,
}

#[derive(Clone, Copy, Debug)]
struct Window {
    until: LocalTime,
}

#[derive(Clone, Copy, Debug)]
struct LastCommand {
    epoch: Epoch,
    boot: BootId,
    cycle: u64,
    at: LocalTime,
    repeated_at: Option<LocalTime>,
}

impl Gate {
    /// Starts a gateway, with the fence on its disk if it has one. One from a copied file is only [logged](Self::handle_logged).
    pub fn new(
        line: &Line,
        me: GatewayId,
        boot: BootId,
        saved_fence: Option<Epoch>,
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        let siblings = line.roster().gateway_ids().filter(|&gateway| gateway != me).collect();
        let gateways = line.roster().gateways.len() as u32;
        let mut gate = Self {
            me,
            sanity_limit: SanityLimit::new(saved_fence.unwrap_or_default(), now.local),
            out: Outbox::new(line, me.into(), boot, notary),
            inquiry: Some(Inquiry::new(now, line.timing.lease, line.roster(), saved_fence)),
            newest_token: saved_fence.filter(|fence| fence.is_token()).unwrap_or_default(),
            fence: saved_fence.unwrap_or_default(),
            saved_fence,
            unsaved_era: None,
            has_own_epoch: saved_fence > Some(Epoch::NONE),
            unsettled: None,
            window: None,
            last_command: None,
            tended: None,
            obeyed_majority_at: None,
            renewed_at: now.local,
            renewed_in: Epoch::NONE,
            alibi_from: None,
            verified: None,
            token: None,
            cosigned: Grants::default(),
            handback: Some(Handback::new(siblings, Stamp::new(boot, now.local))),
            bars: Bars::default(),
            watch: Watch::new(Patience::new(line.timing.cycle, gateways)),
            look_at: None,
            rest: Rest::default(),
            round: 0,
            unanswered: None,
            owes_news: false,
        };
        gate.stir(now.local);
        gate
    }

    /// Takes the nodes of a later revision, which the rest of the gateway need not run yet.
    pub fn handle_nodes(&mut self, line: &Line) {
        let roster = line.roster();
        self.out.has_pairs = line.pairs().next().is_some();
        self.out.roster = roster;
        self.watch.patience.gateways = roster.gateways.len() as u32;
        for it in self.inquiry.iter_mut() {
            it.revise(roster);
        }
    }

    /// The newest that it has been given.
    pub fn roster(&self) -> baton_model::Roster {
        self.out.roster
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        if !message.fits(self.out.roster)
            || !self.sanity_limit.admits(now.local, message.highest_epoch())
        {
            return;
        }
        self.out.advance(now.local);
        if let Message::Ping(heartbeat) = message {
            return self.answer_ping(now.local, from, heartbeat);
        }
        self.expire(now.local);
        // Whoever says anything else to a gateway has a reason to want its reports.
        if !matches!(message, Message::Present(_) | Message::Doubt(_) | Message::Pong(_)) {
            self.stir(now.local);
        }
        match (from, message) {
            (NodeId::Copy(_), Message::Floor(answer)) => self.handle_answer(now.local, &answer),
            (NodeId::Gateway(sibling), Message::AskFloor(question)) => {
                self.remind(now.local, sibling, question)
            }
            (NodeId::Gateway(sibling), Message::Reminder { life, alibi, token })
                if life == self.out.boot =>
            {
                self.handle_reminder(sibling, alibi, token)
            }
            _ if self.is_silent(now) => {}
            (NodeId::Gateway(_), Message::Doubt(epoch)) if epoch == self.fence => {
                self.look(now.local, Question::Doubt)
            }
            (NodeId::Copy(copy), Message::Present(asked)) => {
                self.handle_present(now.local, copy, asked)
            }
            (NodeId::Copy(_), Message::Probe(asked)) => {
                self.out.send(from, Message::Echo(asked, self.report(now.local)));
            }
            (NodeId::Copy(copy), Message::Witness { asked, began }) => {
                let report = self.report(now.local);
                if self.bars.is_first_of(copy, began) {
                    self.bars.add(report.quote.stamp, report.quote.fence, self.out.timing.lease);
                }
                self.out.send(from, Message::Word(asked, report, self.out.roster.gateways));
            }
            (NodeId::Copy(_), Message::LongProbe(asked, padding)) => {
                self.out.send(from, Message::LongEcho(asked, self.out.boot, padding));
            }
            (NodeId::Copy(_), Message::Fence(claim, date)) => {
                self.handle_fence(now.local, &claim, date);
                if self.keeps_its_holder_waiting() {
                    let quote = Quote { fence: self.fence, ..self.report(now.local).quote };
                    self.out.send(from, Message::HiddenFence(quote));
                }
            }
            (NodeId::Copy(copy), Message::Offer(token)) => {
                self.handle_offer(now.local, copy, &token)
            }
            (NodeId::Copy(copy), Message::Cosign { lease, token }) => {
                self.cosign(now, copy, &lease, *token);
            }
            _ => {}
        }
        self.schedule(now);
    }

    /// An earlier life's log shows that it obeyed this epoch. Call this before any other input.
    ///
    /// A log is not synced, so it can only add to what the disk and the other nodes remember.
    pub fn handle_logged(&mut self, epoch: Epoch) {
        self.inquiry.as_mut().expect("the log is read at the start").add_logged(epoch);
        self.fence = self.fence.max(epoch);
        if epoch.is_token() {
            self.newest_token = self.newest_token.max(epoch);
        }
    }

    /// The fence of a [`Effect::Save`] is on disk.
    pub fn handle_saved(&mut self, fence: Epoch) {
        self.saved_fence = self.saved_fence.max(Some(fence));
        self.note_saved_era(fence);
    }

    /// Says whether all that was obeyed has either reached the devices or been given up. Unless
    /// writes take no time, call this between each command and the next input.
    pub fn handle_settled(&mut self, now: Now, is_settled: bool) {
        let was_hiding = self.hides_fence();
        self.unsettled = (!is_settled).then_some(self.shown_fence());
        if was_hiding && is_settled {
            self.watch.fenced(now.local);
            self.owes_news = true;
            self.schedule(now);
        }
    }

    /// A command has come in good time, and was rejected only because it rests on an earlier one that
    /// was lost. So the holder's link is back, and all that it needs is a new scan.
    pub fn handle_link_back(&mut self, now: Now) {
        self.owes_news |= self.watch.give_second_chance(now.local);
        self.schedule(now);
    }

    /// When the open window ends, unless its lease is renewed.
    pub fn open_until(&self) -> Option<LocalTime> {
        self.window.map(|window| window.until)
    }

    /// The gateway has scanned its inputs, in the `cycle` that all the line's gateways count alike. Returns whether the
    /// copies are to hear of that.
    pub fn handle_scan(&mut self, now: Now, cycle: u64) -> bool {
        self.expire(now.local);
        self.watch.patience.is_narrow = self.network_is_narrow();
        self.plan_a_look(now.local);
        let speaks = !self.sleeps_through(now.local, cycle);
        self.round = self.round.wrapping_add(speaks.into());
        if speaks && self.is_ready() {
            self.unanswered = Some(self.out.stamp(now.local));
            self.watch.scanned(now.local);
            if !self.is_served(now.local) {
                self.watch.complain(now.local);
            }
        }
        self.schedule(now);
        speaks
    }

    /// Does what is due. Returns who should be sent a report now.
    pub fn handle_timeout(&mut self, now: Now) -> Option<Audience> {
        self.expire(now.local);
        let audience = self.step_watch(now.local);
        let news = std::mem::take(&mut self.owes_news);
        if news || self.watch.complaint().is_some() {
            self.stir(now.local);
        }
        self.schedule(now);
        if news { Some(Audience::Everyone) } else { audience }
    }

    /// The scan, or a spare's report, has been sent to the holder again.
    pub fn handle_repeat(&mut self, now: LocalTime) {
        if self.unanswered.is_some() {
            self.watch.patience.note_scan(now);
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.out.pop_effect()
    }

    /// When to call [`Self::handle_timeout`].
    pub fn deadline(&self) -> LocalTime {
        self.out.wakes_at()
    }

    /// Whether the gateway is still keeping the silence with which it starts.
    pub fn is_silent(&self, now: Now) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.is_silent(now))
    }

    /// Whether the copies have found the network [narrow](baton_wire::LinkTable::is_narrow).
    pub fn network_is_narrow(&self) -> bool {
        self.out.links.is_narrow()
    }

    /// Whether the link to the holder answers at once, unless it loses the question or the answer, as it lately has.
    pub fn link_is_quick_and_lossy(&self) -> bool {
        self.watch.patience.is_quick_and_lossy()
    }

    /// Whether the latest scan still waits for its command.
    pub fn awaits_command(&self) -> bool {
        self.unanswered.is_some()
    }

    /// How the gateway stands now.
    pub fn report(&self, now: LocalTime) -> Report {
        let is_open = self.window.is_some_and(|window| now < window.until);
        let since_command =
            if is_open { self.last_command.map(|last| now - last.at) } else { None };
        let is_latest = |last: &LastCommand| self.tended.is_none_or(|it| it.at <= last.at);
        let unanswered_for =
            self.since_heartbeat(now).map(|since| since.saturating_sub(self.rest.unasked_for));
        Report {
            quote: Quote {
                gateway: self.me,
                stamp: self.out.stamp(now),
                fence: self.shown_fence(),
            },
            ready: self.is_ready(),
            floor: self.floor(),
            start: self.start(),
            has_own_epoch: self.has_own_epoch,
            // The gate keeps no actions and no outputs. Whoever does may know better.
            knows_its_actions: false,
            is_controlled: false,
            pair: None,
            voters: self.out.roster.voters.number,
            idle: since_command.into_iter().chain(unanswered_for).min(),
            reminded: self
                .last_command
                .filter(|last| is_open && is_latest(last))
                .and_then(|last| Some(now - last.repeated_at?)),
            // The wait is ours, and complaints would only bring a new holder, who must stop the others for it.
            complaint: match self.watch.complaint() {
                Some(_) if self.keeps_its_holder_waiting() => None,
                complaint => complaint,
            },
            round: self.round,
            is_at_rest: self.is_at_rest(),
            rest: self.spares_rest(now),
            response_timeout: self.watch.patience.timeout(),
        }
    }

    /// Showing a fence releases the grants to every epoch below it, and a successor may then move
    /// valves at any gateway. So it waits until nothing more of those epochs can leave this one.
    fn shown_fence(&self) -> Epoch {
        self.unsettled.unwrap_or(self.fence)
    }

    fn hides_fence(&self) -> bool {
        self.shown_fence() < self.fence
    }

    /// Whether the hidden fence is of the very copy whose write is in flight.
    fn keeps_its_holder_waiting(&self) -> bool {
        self.hides_fence() && self.shown_fence().owner() == self.fence.owner()
    }

    /// The fence of a claimant that we could not obey would only end a token.
    fn handle_fence(&mut self, now: LocalTime, claim: &Certificate<Epoch>, date: Option<Stamp>) {
        let majority = Signers::MostOfEither(self.out.roster.voters);
        let is_news =
            self.floor().is_some_and(|floor| claim.body >= floor) && claim.body > self.fence;
        let may_enter = claim.body < self.fence.next_era()
            || date.is_some_and(|date| self.is_current(now, claim.body, date));
        if is_news && may_enter && claim.is_signed_by(majority, &*self.out.notary) {
            self.raise_fence(now, claim.body);
        }
    }

    /// Whether the voters that backed this epoch after that stamp of ours must still know of it.
    fn is_current(&self, now: LocalTime, epoch: Epoch, date: Stamp) -> bool {
        date.age(self.out.boot, now).is_some_and(|age| age < self.out.timing.usable_lease())
            && !self.bars.bar(epoch, date)
    }

    /// A majority's `epoch` must have met our floor.
    fn raise_fence(&mut self, now: LocalTime, epoch: Epoch) {
        if !epoch.is_token() {
            self.note_era(now, epoch);
            self.has_own_epoch = true;
        }
        if epoch > self.fence {
            self.close_window(Closure::Fenced);
            (self.fence, self.look_at) = (epoch, None);
            self.stir(now);
            self.watch.fenced(now);
            if self.unanswered.is_none() {
                // Its owner has nothing to answer until the next scan.
                self.watch.relieve(now, false);
            }
            // Our next life would take any that is saved for its own.
            if self.has_own_epoch {
                self.out.save(epoch);
            }
        }
    }

    /// Closes the window if its lease has run out.
    pub fn expire(&mut self, now: LocalTime) {
        if self.window.is_some_and(|window| now >= window.until) {
            self.close_window(Closure::Expired);
        }
    }

    fn close_window(&mut self, why: Closure) {
        if self.window.take().is_some() {
            self.out.tell(Event::WindowClosed(self.fence, why));
        }
    }

    /// Whether there is no lease, or so little left that renewals must have been failing. A holder
    /// cut off from its voters still answers every scan, so this is the only warning there is.
    fn lease_is_failing(&self, now: LocalTime) -> bool {
        let least = figures::failing_lease(&self.out.timing);
        let warns = self.out.takeover == Takeover::Fence && !self.fence.is_token();
        self.window.is_none_or(|window| warns && window.until - now < least)
    }

    /// Whether the holder has last sent us a heartbeat, and no command.
    fn is_spare(&self, now: LocalTime) -> bool {
        self.since_heartbeat(now).is_some()
            && self.tended.map(|it| it.at) > self.last_command.map(|it| it.at)
    }

    /// Whether a word from the holder is all that we need.
    fn is_served(&self, now: LocalTime) -> bool {
        self.is_spare(now) || !self.lease_is_failing(now)
    }

    fn schedule(&mut self, now: Now) {
        self.out.advance(now.local);
        self.out.deadline = now.local + self.out.timing.lease;
        self.continue_start(now);
        let news = self.owes_news.then_some(now.local);
        let expiry = self.window.map(|window| window.until);
        for time in [news, expiry, self.look_at, self.watch.next_try()].into_iter().flatten() {
            self.out.wake_at(time);
        }
    }
}
