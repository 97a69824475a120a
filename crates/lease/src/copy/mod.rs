//! A copy's side of the lease plane.

mod accounts;
mod aging;
mod campaign;
mod ceiling;
mod claimant;
mod departures;
mod detector;
mod drain;
mod floors;
mod handover;
mod heartbeats;
mod home;
mod links;
mod members;
mod office;
mod pacing;
mod quoted;
mod quoting;
mod relay;
mod reprieve;
mod request;
mod rivals;
mod role;
mod stagger;
mod stand_in;
mod start;
mod status;
mod succession;
mod survival;
mod term;
mod voter;
mod witnesses;

use std::time::Duration;

use baton_model::{
    BootId, CopyId, Epoch, GatewayId, Gateways, Line, LocalTime, LoggedCeiling, NodeId, Now,
    SanityLimit, Stamp,
};
use baton_wire::{LinkTable, QueueWatch};

pub use self::accounts::Accounts;
use self::aging::Aging;
use self::campaign::Campaign;
use self::ceiling::Ceiling;
use self::detector::Detector;
use self::floors::Floors;
pub use self::handover::HandoverError;
use self::home::Home;
pub use self::quoted::QuotedSince;
use self::quoted::{Quoted, Told};
use self::relay::Relay;
use self::reprieve::Reprieve;
use self::rivals::Rivals;
use self::role::{Member, Role};
use self::stand_in::StandIn;
pub use self::status::{GatewayView, Readiness, Status};
pub use self::succession::Cause;
use self::succession::Elections;
use self::survival::{Offer, Survival};
use self::term::Term;
use self::voter::Voter;
use crate::message::{Occasion, PreVote};
use crate::outbox::Outbox;
use crate::{Certificate, Effect, Lease, LeaseId, Message, Notary, Report, TokenError};

/// How lately its point plane must have been heard for a copy to relieve a holder, and for how long a
/// holder's must have been silent for it to ask.
const IN_TOUCH_CYCLES: u32 = 10;
const OUT_OF_TOUCH_CYCLES: u32 = 25;

/// Votes, stands for the line, and holds it.
///
/// Questions are answered as they come, but the elector takes no step of its own until
/// [`Self::handle_timeout`]. So a copy that was paused reads all that it missed before it acts.
pub struct Elector {
    me: CopyId,
    out: Outbox,
    sanity_limit: SanityLimit,
    rng: fastrand::Rng,
    role: Role,
    is_caught_up: bool,
    log_has_leader: bool,
    stand_in: StandIn,
    rivals: Rivals,
    reprieve: Reprieve,
    /// The newest epoch that this life signed for before it started again. The others see no new [life](crate::lives) in that.
    signed_before: Epoch,
    ceiling: Ceiling,
    /// The last claim or request for a lease that was above it, and when that came.
    above_ceiling: Option<(LocalTime, CopyId, Message)>,
    floors: Floors,
    detector: Detector,
    /// By gateway.
    aging: Vec<Aging>,
    /// What the gateways say of a command's time on its way. Only they see whether any is lost.
    in_flight_for: Duration,
    longest_in_flight: Duration,
    queue_watch: QueueWatch,
    elections: Elections,
    home: Home,
    next_waking: LocalTime,
    relay: Relay,
    /// What the promises that we have been given say of the gateways' leases.
    quoted: Told,
    is_leaving: bool,
    is_drained: bool,
    points_in_touch_at: LocalTime,

    offer: Option<Offer>,
    survival: Option<Survival>,
    token_used: Option<Epoch>,
    token_refusal: Option<TokenError>,
}

impl Elector {
    /// Starts a copy.
    pub fn new(line: &Line, me: CopyId, boot: BootId, notary: Box<dyn Notary>, now: Now) -> Self {
        let mut out = Outbox::new(line, me.into(), boot, notary);
        let others = line.roster().node_ids().filter(|&node| node != me.into());
        out.links =
            LinkTable::with_heartbeats(now.local + heartbeats::STAGGER * me.0.into(), others);
        Self {
            me,
            sanity_limit: SanityLimit::new(Epoch::NONE, now.local),
            role: Role::start(now, false, &out),
            out,
            rng: fastrand::Rng::with_seed(boot.0),
            is_caught_up: false,
            log_has_leader: false,
            stand_in: StandIn::No,
            rivals: Rivals::default(),
            reprieve: Reprieve::default(),
            signed_before: Epoch::NONE,
            ceiling: Ceiling::default(),
            above_ceiling: None,
            floors: Floors::default(),
            detector: Detector::new(line, me),
            aging: vec![Aging::default(); line.gateways.len()],
            in_flight_for: Duration::ZERO,
            longest_in_flight: Duration::ZERO,
            queue_watch: QueueWatch::default(),
            elections: Elections::default(),
            home: Home::new(line.homes()),
            next_waking: now.local,
            relay: Relay::default(),
            quoted: Told::default(),
            is_leaving: false,
            is_drained: false,
            points_in_touch_at: now.local,
            offer: None,
            survival: None,
            token_used: None,
            token_refusal: None,
        }
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        // No word for the past: the old voters alone get nothing from a copy that knows of the new.
        let is_outdated = message.asks_by().is_some_and(|it| it < self.out.roster.voters.number);
        if is_outdated
            || !message.fits(self.out.roster)
            || !self.sanity_limit.admits(now.local, message.highest_epoch())
        {
            return;
        }
        self.out.advance(now.local);
        // It comes in every cycle and changes nothing, so it is worth no step.
        if let Message::Look(asked) = message {
            if self.leased_epoch(now.local).is_some() {
                self.out.send(from, Message::Present(asked));
            }
            return;
        }
        self.out.wake_at(now.local);
        let message = self.quoted.take_from(from, message);
        self.out.hear(now.local, from, &message);
        if let NodeId::Copy(copy) = from {
            self.note_lives(copy, &message);
        }
        match (from, message) {
            (_, Message::Ping(heartbeat)) => self.out.answer_heartbeat(from, heartbeat),
            (_, Message::AskFloor(question)) => self.handle_floor_question(now, from, question),
            (NodeId::Copy(_), Message::Floor(answer)) => self.relay_floor(answer),
            (NodeId::Copy(copy), Message::Recall { asker }) => self.handle_recall(now, copy, asker),
            (_, Message::Vote { epoch, asked, signature, remainders, tenure, .. }) => {
                let elected =
                    self.role.member_mut().into_iter().flat_map(|it| it.office.terms_mut());
                let survival = self.survival.as_mut().map(|survival| &mut survival.term);
                if let Some(term) = elected.chain(survival).find(|term| term.epoch == epoch)
                    && term.may_count(from, asked, tenure, &self.detector)
                {
                    if tenure.is_some_and(|it| it.voters >= self.out.roster.voters.number) {
                        term.note_informed(from, asked);
                    }
                    term.handle_vote(now, from, asked, signature, &remainders, &self.detector);
                }
            }
            (NodeId::Gateway(gateway), message) => self.handle_gateway(now, gateway, message),
            (NodeId::Copy(copy), message) => self.handle_peer(now, copy, message),
        }
    }

    /// Takes the report that came with a gateway's scan.
    pub fn handle_report(&mut self, now: Now, from: GatewayId, report: Report) {
        self.out.wake_at(now.local);
        let has_restarted = self.detector.last_heard(from).is_some()
            && !self.knows_life(from, report.quote.stamp.boot());
        if report.fits(self.out.roster, from)
            && self.sanity_limit.admits(now.local, report.highest_epoch())
            && self.detector.hear(now, report)
        {
            if has_restarted {
                // It was no queue that kept its answers away.
                self.out.probed_at = None;
                self.elections.restarted.insert(from);
            }
            // Nor is it a queue that swallows our probes of a whole machine's gateways, while their partners obey us.
            let obeys_us =
                report.quote.fence.owner() == self.me && self.detector.shows_service(&report);
            self.out.probed_at.take_if(|_| obeys_us && report.pair.is_some());
            self.aging[from.index()].hear(now.patient, report.quote.stamp, self.out.timing.lease);
            if let Some(starting) = self.role.starting_mut() {
                starting.witnesses.hear_report(&report, &self.out);
            }
            self.floors.hear_report(now.local, &report);
            self.elections.hear_report(self.me, &report);
            let held = self.role.member_mut().and_then(|member| member.office.term_mut());
            let survival = self.survival.as_mut().map(|survival| &mut survival.term);
            for term in held.into_iter().chain(survival) {
                term.handle_report(now.local, &report, &self.detector);
            }
        }
    }

    /// Whether this is the life of the gateway that we take for its present one.
    pub fn knows_life(&self, gateway: GatewayId, boot: BootId) -> bool {
        self.detector
            .last_heard(gateway)
            .is_some_and(|heard| heard.report.quote.stamp.boot() == boot)
    }

    /// Whether the gateways find that the network loses and delays next to nothing.
    pub fn network_is_quiet(&self, now: LocalTime) -> bool {
        self.detector.is_quiet(now)
    }

    /// Whether the network has lately lost a gateway's report.
    pub fn network_is_lossy(&self, now: LocalTime) -> bool {
        self.detector.is_lossy(now)
    }

    /// Takes the ceiling that the copy's log has, whenever that changes.
    pub fn handle_ceiling(&mut self, now: Now, ceiling: LoggedCeiling) {
        self.sanity_limit.extend_to(ceiling.epoch);
        self.ceiling.handle_logged(ceiling);
        if let Some(voter) = self.role.voter() {
            // A new branch may have given up the ceiling over our promise.
            self.ceiling.covers(voter.promised(), &mut self.out);
        }
        self.out.wake_at(now.local);
    }

    /// Whether the copy's log has a leader, so that a majority can save writes.
    pub fn handle_log_leader(&mut self, now: Now, has_leader: bool) {
        self.log_has_leader = has_leader;
        self.out.wake_at(now.local);
    }

    /// The copy's point plane is working. A holder that goes long without this would miss new
    /// setpoints, so it offers the line to the others; and only a copy that has it accepts.
    pub fn handle_points_in_touch(&mut self, now: Now) {
        self.points_in_touch_at = now.local;
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        self.out.advance(now.local);
        self.allow_for_a_queue(now.local);
        self.step_heartbeats(now);
        loop {
            self.out.deadline = now.local + self.out.timing.renew;
            self.wake_the_gateways(now.local);
            self.step_start(now);
            self.step_ceiling(now);
            self.step_floors(now);
            self.step_offer(now.local);
            self.step_survival(now);
            self.step_term(now);
            self.step_campaign(now);
            self.step_handover(now.local);
            self.step_relay(now.local);
            while let Some(message) = self.out.pop_to_self() {
                self.handle_message(now, self.me.into(), message);
            }
            if self.out.deadline > now.local {
                if let Some(at) = self.out.links.heartbeat_deadline(now.local) {
                    self.out.wake_at(at);
                }
                return self.assert_state_is_legal();
            }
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

    /// The epoch in which we hold a lease now.
    pub fn leased_epoch(&self, now: LocalTime) -> Option<Epoch> {
        self.terms().filter(|term| term.is_leased(now, &self.out)).map(|term| term.epoch).max()
    }

    /// Between this epoch and any in which we were elected, no other copy was, and we know of no token.
    pub fn newest_rival(&self) -> Epoch {
        self.elections.newest_rival
    }

    /// Between this epoch and the last in which we were elected, none has had a lease, and we know of no token.
    pub fn last_driver(&self) -> Epoch {
        self.elections.last_driver
    }

    /// Between this epoch and the last in which we were elected, no other copy has driven. A claim alone does not count.
    pub fn last_rival_driver(&self) -> Epoch {
        self.newest_rival().min(self.last_driver())
    }

    /// Whether a majority's lease quotes this gateway, from the `first` on and before this epoch of ours. Only a
    /// paired line keeps track.
    pub fn quoted_since(
        &self,
        epoch: Epoch,
        gateway: GatewayId,
        first: Option<LeaseId>,
    ) -> QuotedSince {
        self.quoted.since(epoch, gateway, first, self.out.roster.voters)
    }

    /// The epoch that another copy has claimed, while some gateway has obeyed nobody since it started.
    pub fn heir(&self, now: LocalTime) -> Option<Epoch> {
        let is_wanted = self.detector.audible(now).any(|heard| !heard.report.has_obeyed());
        if is_wanted { self.claim_of_another() } else { None }
    }

    /// Whether another copy's claim is the newest. We may have missed it, but then we must hold no lease.
    pub fn may_be_heir(&self, now: LocalTime, claim: Epoch) -> bool {
        self.claim_of_another() == Some(claim)
            || claim > self.newest_epoch() && !claim.is_token() && self.leased_epoch(now).is_none()
    }

    /// The newest epoch, if another copy has claimed it from a majority.
    fn claim_of_another(&self) -> Option<Epoch> {
        Some(self.newest_epoch()).filter(|newest| newest.owner() != self.me && !newest.is_token())
    }

    /// The life of each gateway in reach that has obeyed nobody since it started.
    pub fn undriven_lives(&self, now: LocalTime) -> Vec<(GatewayId, BootId)> {
        let quotes = self.detector.audible(now).filter(|heard| !heard.report.has_obeyed());
        quotes.map(|heard| heard.report.quote).map(|it| (it.gateway, it.stamp.boot())).collect()
    }

    /// Whether this life has been elected, and has seen no gateway obey a later epoch.
    pub fn was_last_holder(&self) -> bool {
        let elected_in = self.elections.elected_in;
        elected_in != Epoch::NONE && elected_in >= self.detector.newest_obeyed()
    }

    /// Every command needs this. We can stall after getting it, so the gateway checks too.
    pub fn permit(&self, now: LocalTime, gateway: GatewayId) -> Option<&Certificate<Lease>> {
        let report = &self.detector.last_heard(gateway)?.report;
        let epoch = self.leased_epoch(now)?;
        self.terms().find(|term| term.epoch == epoch)?.permit(now, report, &self.out)
    }

    /// What a command is to carry as [`crate::Proof::aged`]. A gateway whose window is open waits for nothing.
    pub fn aged_stamp(&self, gateway: GatewayId) -> Option<Stamp> {
        let is_closed = self.detector.last_heard(gateway)?.report.idle.is_none();
        if is_closed { self.aging[gateway.index()].aged() } else { None }
    }

    /// What the roles' types cannot say. A survivor may also stand, for the returning majority.
    fn assert_state_is_legal(&self) {
        let (held, campaign) = (self.role.term(), self.role.campaign());
        let claimed = campaign.and_then(Campaign::epoch);
        assert!(self.is_caught_up || held.is_none() && campaign.is_none(), "a stand-in stood");
        let held = held.map(|term| term.epoch);
        assert!(claimed.is_none() || claimed > held, "claimed {claimed:?} while holding {held:?}");
        let token = self.survival.as_ref().map(|survival| survival.term.epoch);
        for (epoch, is_token) in [(held, false), (claimed, false), (token, true)] {
            let is_ours = |epoch: Epoch| epoch.owner() == self.me && epoch.is_token() == is_token;
            assert!(epoch.is_none_or(is_ours), "{epoch:?} is not ours to use in that way");
        }
    }

    fn handle_recall(&mut self, now: Now, from: CopyId, asker: BootId) {
        self.home.hear_start(from);
        self.out.send(
            from,
            Message::Memory { asker, memory: self.memory(), voters: self.out.roster.voters.number },
        );
        if let Some(recall) = self.role.recall() {
            recall.hear_question(now, from, &mut self.out);
        }
        if let Some(campaign) = self.role.campaign_mut() {
            campaign.handle_recall(now.local, from, &self.out);
        }
    }

    /// A claimant that waits for a starting copy would otherwise lose a round trip to each tenure that this changes.
    fn note_lives(&mut self, from: CopyId, message: &Message) {
        let before = self.out.lives.ours;
        self.out.lives.hear(from, message);
        let claim = self.claim_of_another().filter(|&claim| claim > self.detector.newest_obeyed());
        if let Some(claim) = claim
            && self.out.lives.ours != before
        {
            self.out.send(claim.owner(), Message::NewTenure(self.out.lives.ours));
        }
    }

    /// A slower echo is no sign that we could drive its gateway, which refuses a command that takes so long.
    fn is_prompt(&self, now: LocalTime, asked: Stamp) -> bool {
        asked.age(self.out.boot, now).is_some_and(|age| age <= self.out.timing.max_input_age)
    }

    fn is_out_of_touch(&self, now: LocalTime) -> bool {
        now - self.points_in_touch_at >= self.out.timing.cycle * OUT_OF_TOUCH_CYCLES
    }

    fn is_in_touch(&self, now: LocalTime) -> bool {
        now - self.points_in_touch_at < self.out.timing.cycle * IN_TOUCH_CYCLES
    }

    /// Whether we have a reason of our own, as opposed to a voter's, not to back this candidate.
    fn passes_over(&self, now: LocalTime, from: CopyId, pre_vote: PreVote) -> bool {
        // A candidate without setpoints can only hold the outputs, so the rest of us try first.
        let has_tried = |since| now - since >= crate::figures::OVERDUE;
        let may_do_better = self.is_caught_up
            && self.is_in_touch(now)
            && !self.role.member().and_then(|it| it.turn.suspecting_since).is_some_and(has_tried);
        self.rivals.outdo(now, from, &self.detector, &self.out.timing)
            || pre_vote.out_of_touch && may_do_better
            || pre_vote.suspect.is_token()
                && !self.is_caught_up
                && self.may_drive_on(now, pre_vote.suspect)
    }

    fn handle_gateway(&mut self, now: Now, gateway: GatewayId, message: Message) {
        match message {
            Message::Echo(asked, report) => {
                self.handle_report(now, gateway, report);
                if self.is_prompt(now.local, asked) {
                    self.detector.hear_echo(now.local, gateway, report.quote.stamp.boot());
                }
                if let Some(campaign) = self.role.campaign_mut().filter(|it| it.epoch().is_none()) {
                    campaign.links.hear_short_echo(now.local, gateway, asked, &mut self.out);
                }
            }
            Message::Resting(_, report) => self.handle_report(now, gateway, report),
            Message::Word(asked, report, all) if report.quote.gateway == gateway => {
                self.handle_report(now, gateway, report);
                self.hear_word(now, asked, &report, all);
            }
            Message::LongEcho(asked, life, _) if self.is_prompt(now.local, asked) => {
                self.detector.hear_echo(now.local, gateway, life);
                if let Some(it) = self.role.campaign_mut() {
                    it.links.proven.insert(gateway);
                }
            }
            Message::HiddenFence(quote) if quote.gateway == gateway => {
                self.detector.departures.hear_hidden_fence(quote);
            }
            Message::Statement(it) => self.detector.accounts.hear(gateway, it),
            Message::WouldCosign(epoch) => {
                self.handle_would_cosign(gateway, epoch);
            }
            Message::TokenRefused { epoch, why } => {
                self.handle_token_refused(epoch, why);
            }
            _ => {}
        }
    }

    fn handle_peer(&mut self, now: Now, from: CopyId, message: Message) {
        let (may_vote, is_about_to_vote) = (self.may_vote(now.local), self.is_about_to_vote(now));
        if let Some(starting) = self.role.starting_mut() {
            starting.is_vote_wanted |=
                matches!(message, Message::PreVote(_) | Message::Renew { .. });
        }
        let may_back = is_about_to_vote || may_vote && self.role.voter().is_some();
        self.rivals.hear(now.local, from, &message, may_back);
        if let Message::Renew { lease, case, .. } = &message {
            self.floors.hear_request(lease);
            self.speak_as_home(now.local, from, case);
        }
        let is_in_touch = self.is_in_touch(now.local);
        match message {
            Message::PreVote(pre_vote)
                if self.takes_its_reprieve(now.local, from, pre_vote)
                    || self.passes_over(now.local, from, pre_vote) => {}
            Message::Memory { asker, memory, voters }
                if asker == self.out.boot && voters <= self.out.roster.voters.number =>
            {
                if let Some(it) = self.role.recall_mut() {
                    it.hear(now, from, memory);
                }
            }
            Message::Claim(epoch, ..) | Message::Withdraw(epoch) if epoch.owner() != from => {}
            Message::PreVote(_)
            | Message::Claim(..)
            | Message::Withdraw(_)
            | Message::Renew { .. } => {
                if is_about_to_vote {
                    self.answer_early(now, from, message);
                } else if may_vote {
                    self.answer_as_voter(now, from, message);
                }
            }
            Message::Ceiling { branch, epoch } => {
                self.ceiling.hear(from, branch, epoch, &mut self.out)
            }
            Message::Stamps(stamps) => self.relay.note(now.local, &stamps),
            Message::AtHome => self.hear_from_home(now.local, from),
            Message::Invite { .. } if self.is_drained => {}
            Message::Invite { epoch, occasion, expiry }
                if is_in_touch || occasion != Occasion::OutOfTouch =>
            {
                self.handle_invite(now.local, from, epoch, occasion, expiry)
            }
            Message::Invited { epoch, stamp } => self.handle_invited(now.local, from, epoch, stamp),
            message => self.hear_as_candidate(now.local, from, message),
        }
    }

    /// Backs a candidate and its claim, though we cannot vote yet, and keeps its request for when we can.
    fn answer_early(&mut self, clocks: Now, from: CopyId, message: Message) {
        match message {
            Message::PreVote(PreVote { attempt, .. }) => self.back_early(from, attempt),
            Message::Claim(epoch, ..) => {
                let out = &mut self.out;
                // If it has to rise, it is saved by the time of our vote.
                self.ceiling.covers(epoch, out);
                self.floors.backed = self.floors.backed.max(epoch);
                let (signature, tenure) = (out.sign(&epoch), out.lives.ours);
                let (rival, leased) = (epoch, epoch);
                let promise = Message::Promise { epoch, signature, rival, leased, tenure };
                out.send(from, Quoted::forgotten().add_to(promise, out.has_pairs));
            }
            Message::Renew { .. } => {
                let starting = self.role.starting_mut().expect("it is about to vote");
                starting.early_request = Some((from, message));
                starting.recall.hear_question(clocks, from, &mut self.out);
            }
            _ => {}
        }
    }

    /// A request that has only just had to wait for the ceiling need not wait for its repeat too.
    fn step_ceiling(&mut self, now: Now) {
        if self.role.voter().is_some() || self.is_about_to_vote(now) {
            self.ceiling.ask(now.local, self.me, &mut self.out);
        }
        if let Some((at, from, request)) =
            self.above_ceiling.take_if(|_| !self.ceiling.is_unsaved())
            && now.local - at < self.out.timing.renew
        {
            self.handle_peer(now, from, request);
        }
    }

    fn answer_as_voter(&mut self, now: Now, from: CopyId, message: Message) {
        let token = self.newest_token();
        let Some(Member { voter, .. }) = self.role.member_mut() else { return };
        let (stands_in, ceiling, out) = (!self.is_caught_up, &mut self.ceiling, &mut self.out);
        if let Message::Claim(epoch, ..) | Message::Renew { lease: Lease { epoch, .. }, .. } =
            message
            && epoch >= ceiling.saved()
        {
            self.above_ceiling = Some((now.local, from, message.clone()));
        }
        match message {
            Message::PreVote(pre_vote) => {
                voter.handle_pre_vote(now, from, pre_vote, stands_in, &self.detector, out);
            }
            Message::Claim(epoch, round_trip, _) => {
                voter.quoted.token = token;
                voter.handle_claim(now, epoch, round_trip, &self.detector, ceiling, out)
            }
            Message::Withdraw(epoch) => voter.handle_withdrawal(epoch),
            // A straggler. No gateway would obey it, and no fence could release our grant.
            Message::Renew { lease, .. }
                if lease
                    .quotes
                    .iter()
                    .all(|quote| self.detector.has_outlived(now.local, quote)) => {}
            Message::Renew { lease, sent, case } if lease.epoch.owner() == from => {
                if lease.epoch >= voter.promised() {
                    self.quoted.untracked.bound_by(&lease, out.roster.gateways);
                }
                voter.handle_renew(now, &lease, (sent, case), &self.detector, ceiling, out);
            }
            _ => {}
        }
    }

    fn hear_as_candidate(&mut self, now: LocalTime, from: CopyId, message: Message) {
        let elections = &mut self.elections;
        match (self.role.campaign_mut(), message) {
            (Some(campaign), Message::PreVoteReply { attempt, promised, bound, stands_in, .. }) => {
                campaign.handle_pre_vote_reply(from, attempt, promised, bound, stands_in);
            }
            (Some(campaign), Message::Promise { epoch, signature, rival, leased, .. }) => {
                elections.newest_rival = elections.newest_rival.max(rival);
                elections.last_driver = elections.last_driver.max(leased);
                campaign.handle_promise(from.into(), epoch, signature);
            }
            (Some(campaign), Message::NewTenure(_)) => {
                if let Some(term) = campaign.term_mut() {
                    term.handle_new_tenure(from);
                }
            }
            (_, Message::Outranked(epoch)) => {
                elections.outranked_by = elections.outranked_by.max(epoch)
            }
            // It can move above that once it drives, which costs no cycle.
            (Some(campaign), Message::ClaimAbove(_)) if campaign.has_its_votes(&self.out) => {}
            (campaign, Message::ClaimAbove(epoch)) => {
                elections.outranked_by = elections.outranked_by.max(epoch);
                if let Some(campaign) = campaign {
                    campaign.claim_above(now, epoch);
                }
            }
            _ => {}
        }
    }

    /// Answers a pre-vote, though we cannot vote yet.
    fn back_early(&mut self, from: CopyId, attempt: Stamp) {
        let promised = self.detector.newest_fence().max(self.ceiling_to_name().unwrap_or_default());
        let (bound, stands_in, tenure) =
            (Gateways::default(), !self.is_caught_up, self.out.lives.ours);
        self.out.send(from, Message::PreVoteReply { attempt, promised, bound, stands_in, tenure });
    }

    fn newest_epoch(&self) -> Epoch {
        self.role.voter().map(Voter::promised).unwrap_or_default().max(self.detector.newest_fence())
    }

    /// The terms in which we may have a lease.
    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.role.term().into_iter().chain(self.survival.as_ref().map(|survival| &survival.term))
    }
}
