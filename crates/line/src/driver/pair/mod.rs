//! The holder's work for a pair: it chooses which gateway writes, and keeps the other ready.
//!
//! The section's [`Task`] sees only the writer, and takes a switch much as it takes a gateway's restart.
//!
//! | Part | Decides |
//! |---|---|
//! | [`permits`] | when the next writer may begin. Only this bears on safety |
//! | [`inheritance`] | which gateway a new epoch begins with, and whether its state is the last |
//! | [`watch`] | whether a gateway has failed |
//! | [`reach`] | whether the spare could do more with the devices |
//! | [`choice`] | when to call the spare, and when to switch |
//! | [`cache`] | which state the spare keeps |
//! | [`outputs`] | whether a new writer finds the actuators where its partner put them |
//!
//! See `journal/decisions/gateways-in-pairs.md`.

mod cache;
mod choice;
mod inheritance;
mod outputs;
mod permits;
mod reach;
mod watch;

use std::time::Duration;

use baton_lease::{Elector, GatewayView, LeaseId, PairReport, Proof, Report, Turn};
use baton_model::{Action, BootId, Duty, Epoch, GatewayId, Line, LocalTime, Now, Stamp, Timing};
use baton_wire::Health;

use self::cache::Cache;
pub(super) use self::outputs::Rack;
use self::outputs::{Look, Outputs, Stop, Window};
use self::permits::Permits;
use self::reach::Reach;
use self::watch::Watch;
use super::backing::Backing;
use super::first_sending::FirstSending;
use super::task::Task;
use super::{Driver, DriverEffect};
use crate::clock_bound::ClockBound;
use crate::transfer::{self, Transfers};
use crate::turns::motors_behind;
use crate::{Command, Heartbeat, Message, Permit, Scan, Spare, StateId};

/// A writer whose partner is gone or starting has so long for a command. That outlasts TCP's repeats of a write, so no timer need kill
/// it if it stalls.
const ALLOWANCE_ALONE: Duration = Duration::from_millis(700);
/// A partner that has been silent for less may only be cut off, and be needed as soon as it is back.
const GONE_AFTER_LEASES: u32 = 2;

#[derive(Debug)]
pub(super) struct Pair {
    partners: [Partner; 2],
    turn: Turn,
    /// When we first had a lease in that turn's epoch.
    leased_at: LocalTime,
    /// The place of the turn's writer among the partners, once the epoch has one.
    writer: Option<usize>,
    stage: Stage,
    /// The last turn whose writer we have known to write, since when, and for how long it had been writing by then.
    written_since: Option<(Turn, LocalTime, Duration)>,
    /// Unless the writer goes on from its own state: any that it holds up to this one is from an earlier turn.
    outdated: Option<StateId>,
    /// Until when we wait for whatever would make the epoch's start exact.
    inherits_until: Option<LocalTime>,
    /// An approximate start waits so long for an epoch that the partner can obey, which may make it exact.
    put_off_until: LocalTime,
    /// Whether neither partner has ever been driven.
    is_new: bool,
    /// The last lease under which we have told a writer that we will not switch.
    kept_lease: Option<LeaseId>,
    /// The newest token that was known when the epoch began. It may be above that, if it left the writer out.
    token: Epoch,
    permits: Permits,
    cache: Cache,
    outputs: Outputs,
    spare: Spare,
    reach: Reach,
    /// When the writer last sent a scan, or had an excuse.
    scanned_at: LocalTime,
    called_until: LocalTime,
    /// Since when the writer's scans have had no command, and since when its commands have not been obeyed.
    unanswered_since: Option<LocalTime>,
    unobeyed_since: Option<(LocalTime, StateId)>,
    deadline: Option<LocalTime>,
}

/// How far a turn has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The last turn's permit may still be in use.
    Waiting,
    /// Its writer has yet to obey a command.
    Relieving,
    Writing,
}

#[derive(Debug)]
struct Partner {
    id: GatewayId,
    watch: Watch,
    /// Its newest scan and when that came, until the section's task has it.
    scan: Option<(Scan, LocalTime)>,
    /// Whether it has spoken since its last heartbeat.
    awaits_heartbeat: bool,
    /// Its stamp when it last asked for one. A receipt's would make a deaf holder's next heartbeat pass for an answer.
    asked: Option<Stamp>,
    first_asked: FirstSending,
    /// Since when it has said that it is called.
    called_since: Option<LocalTime>,
    /// When it last had a command or a heartbeat from any holder, as far as we have heard.
    served_at: Option<LocalTime>,
    /// Whether it has left its devices' only connections for want of our word, and is owed that.
    awaits_recall: bool,
}

/// What a pair needs from the rest of the copy.
struct Context<'a> {
    now: Now,
    boot: BootId,
    epoch: Epoch,
    /// When we made that epoch known.
    claimed_at: Option<LocalTime>,
    line: &'a Line,
    timing: &'a Timing,
    elector: &'a Elector,
    backing: &'a Backing,
}

/// A paired gateway's newest report.
#[derive(Clone, Copy, Debug)]
struct Heard {
    report: Report,
    pair: PairReport,
    age: Duration,
}

impl Heard {
    fn last_state(&self) -> Option<StateId> {
        Some(self.pair.obeyed?.state)
    }

    /// How long the gateway had been running, by its own clock.
    fn lifetime(&self) -> Duration {
        Duration::from_millis(self.report.quote.stamp.millis())
    }
}

impl Context<'_> {
    fn heard(&self, gateway: GatewayId) -> Option<Heard> {
        let GatewayView { report, age } = self.elector.gateway_view(self.now, gateway)?;
        Some(Heard { report, pair: report.pair?, age })
    }

    /// The same, if it shows our epoch, and so all that the gateway did for earlier ones.
    fn fenced(&self, gateway: GatewayId) -> Option<Heard> {
        self.heard(gateway).filter(|heard| heard.report.quote.fence == self.epoch)
    }

    /// The earliest that a gateway can have issued a stamp, since a report that shows our fence is from after our claim.
    fn earliest(&self, gateway: GatewayId, stamp: Stamp) -> Option<LocalTime> {
        let fenced = self.fenced(gateway)?.report.quote.stamp;
        ClockBound::new(fenced, self.claimed_at?).earliest(stamp, self.timing)
    }

    /// The lease under which a gateway would be commanded now.
    fn lease_for(&self, gateway: GatewayId) -> Option<LeaseId> {
        Some(self.elector.permit(self.now.local, gateway)?.body.id())
    }

    /// What a stop of each actuator looks like, by the last word of the gateway that wrote last.
    /// Without its word, any device may lag.
    fn stops(&self, gateway: GatewayId) -> Vec<Stop> {
        let stated = self.elector.accounts().newest_of(gateway);
        let actuators = self.line.actuators_of(self.line.section_of(gateway)).iter();
        let mut stops =
            Vec::from_iter(actuators.zip(self.line.stops_behind(gateway)).map(|(it, at)| Stop {
                at,
                between_doses: it.actions.then_some(it.rest),
                may_lag: stated.is_none(),
                is_a_motors: false,
            }));
        for position in motors_behind(self.line, gateway) {
            stops[position].is_a_motors = true;
        }
        let each = stated.into_iter().flat_map(|it| it.account.iter());
        for (access, device) in each.zip(&self.line.behind(gateway).devices) {
            for &(at, _) in device.outputs.iter() {
                stops[at].may_lag = access.may_lag;
            }
        }
        stops
    }

    fn stamp(&self) -> Stamp {
        Stamp::new(self.boot, self.now.local)
    }
}

impl Pair {
    /// By section.
    pub fn all_of(line: &Line) -> Vec<Option<Self>> {
        let pair_of = |section| line.pairs().find(|&[first, _]| first == section).map(Self::new);
        line.roster().gateway_seats().map(pair_of).collect()
    }

    fn new(both: [GatewayId; 2]) -> Self {
        let partner = |id| Partner {
            id,
            watch: Watch::default(),
            scan: None,
            awaits_heartbeat: false,
            asked: None,
            first_asked: FirstSending::default(),
            called_since: None,
            served_at: None,
            awaits_recall: false,
        };
        Self {
            partners: both.map(partner),
            turn: Turn::default(),
            leased_at: LocalTime::default(),
            writer: None,
            stage: Stage::Writing,
            written_since: None,
            outdated: None,
            inherits_until: None,
            put_off_until: LocalTime::default(),
            is_new: false,
            kept_lease: None,
            token: Epoch::NONE,
            permits: Permits::default(),
            cache: Cache::default(),
            outputs: Outputs::default(),
            spare: Spare::Unable,
            reach: Reach::default(),
            scanned_at: LocalTime::default(),
            called_until: LocalTime::default(),
            unanswered_since: None,
            unobeyed_since: None,
            deadline: None,
        }
    }

    /// The section has changed to a revision that has its actuators at these positions.
    pub fn revise(&mut self, positions: &[Option<usize>]) {
        self.cache = Cache::default();
        self.outputs.renumber(positions);
    }

    fn partner(&mut self, gateway: GatewayId) -> &mut Partner {
        &mut self.partners[usize::from(self.partners[1].id == gateway)]
    }

    /// Settles who writes, and gives the task that gateway's newest scan.
    fn choose(&mut self, cx: &Context<'_>, task: &mut Task) {
        if cx.epoch > self.turn.epoch {
            self.begin_epoch(cx);
        }
        if self.writer.is_none() || self.may_inherit_again() {
            self.inherit(cx, task);
        }
        if let Some(writer) = self.writer {
            self.take_note(cx, writer);
            self.consider_a_switch(cx, writer, task);
        }
        for (place, partner) in self.partners.iter_mut().enumerate() {
            partner.watch.is_about_to_be_replaced =
                self.writer == Some(place) && cx.now.local < self.called_until;
        }
        let Some(writer) = self.writer else { return };
        self.advance(cx, writer, task);
        let may_step = self.stage != Stage::Waiting && cx.now.local >= self.put_off_until;
        if may_step && !self.spare_may_reach_more(cx, writer) {
            self.pass_on_scan(cx, writer, task);
        }
    }

    /// Its lease shows that every permit of earlier epochs has ended.
    fn begin_epoch(&mut self, cx: &Context<'_>) {
        // Whoever else has had a lease meanwhile may have chosen the other gateway.
        let token = cx.elector.newest_token();
        let has_new_token = std::mem::replace(&mut self.token, token).max(self.turn.epoch) < token;
        self.writer.take_if(|_| has_new_token || cx.elector.last_rival_driver() > self.turn.epoch);
        // An approximate start that has not been made may no longer be needed, now that the other can obey us.
        if self.begins_approximately() {
            self.writer = None;
        }
        (self.inherits_until, self.put_off_until) = (None, cx.now.local);
        self.permits.begin_epoch(self.turn.epoch);
        (self.turn, self.leased_at) = (Turn { epoch: cx.epoch, number: 1 }, cx.now.local);
        (self.unanswered_since, self.unobeyed_since, self.scanned_at) = (None, None, cx.now.local);
        for partner in self.partners.iter_mut() {
            partner.watch.forget_questions();
        }
    }

    fn take_note(&mut self, cx: &Context<'_>, writer: usize) {
        for (place, partner) in self.partners.iter_mut().enumerate() {
            let Some(Heard { report, pair, age }) = cx.fenced(partner.id) else { continue };
            if pair.is_dosing {
                self.outputs.note_dosing(cx.now.local - age);
            }
            partner.watch.hear_report(&report, cx.timing);
            let devices = &cx.line.behind(partner.id).devices;
            let is_dear = pair.is_dosing || devices.iter().any(|it| it.has_one_connection);
            partner.watch.note_role(place == writer, is_dear);
            self.permits.hear(report.quote.stamp.boot(), pair.turn);
            partner.called_since = match pair.duty {
                Duty::Called => partner.called_since.or(Some(cx.now.local)),
                _ => None,
            };
            let obeyed = if place == writer { pair.obeyed.map(|it| it.state) } else { None };
            self.unobeyed_since.take_if(|&mut (_, first)| obeyed >= Some(first));
            let has_written = obeyed.is_some_and(|it| it.epoch == cx.epoch)
                && (pair.turn, pair.duty) == (self.turn, Duty::Writer);
            if has_written && self.written_since.is_none_or(|(turn, ..)| turn != self.turn) {
                let before =
                    Duration::from_millis(pair.obeyed.map_or(0, |it| it.writing_for_ms.into()));
                self.written_since = Some((self.turn, cx.now.local, before));
            }
        }
    }

    fn advance(&mut self, cx: &Context<'_>, writer: usize, task: &mut Task) {
        let [new, old] = [writer, 1 - writer].map(|place| self.partners[place].id);
        let shows_turn = |heard: &Heard| heard.pair.turn == self.turn;
        if self.stage == Stage::Waiting && self.permits.wait(cx.now.patient).is_zero() {
            let obeyed = [old, new].map(|it| cx.heard(it)?.last_state());
            let is_last = cx.fenced(old).is_some_and(|it| shows_turn(&it));
            (self.stage, self.outdated) = (Stage::Relieving, Some(task.last_name(cx.epoch)));
            task.pass_to(new, obeyed[0].max(obeyed[1]), is_last);
        }
        if self.stage == Stage::Relieving
            && cx.fenced(new).is_some_and(|it| shows_turn(&it) && it.pair.duty == Duty::Writer)
        {
            (self.stage, self.cache) = (Stage::Writing, Cache::default());
        }
    }

    fn pass_on_scan(&mut self, cx: &Context<'_>, writer: usize, task: &mut Task) {
        let Some((mut scan, came)) = self.partners[writer].scan.take() else { return };
        self.scanned_at = self.scanned_at.max(came);
        if scan.awaits_connections {
            self.partners[writer].awaits_recall = true;
            return;
        }
        let is_called = scan.report.pair.is_some_and(|it| it.duty == Duty::Called);
        let statement = if is_called { cx.elector.accounts().behind(&scan.report) } else { None };
        if statement.is_some_and(|it| self.reach.awaits_a_connection(cx.now.local, &it.account)) {
            return;
        }
        scan.state.take_if(|&mut state| Some(state) <= self.outdated);
        // It has yet to hear that its last turn is over, and to look where its partner has put the outputs.
        if !is_called && scan.state.is_none() {
            return;
        }
        if let Some(positions) = task.keep_up_with(&scan) {
            self.revise(&positions);
        }
        if !task.admits(&scan) {
            return;
        }
        let watch = &self.partners[writer].watch;
        task.learn_clock(watch.last_receipt(), cx.timing);
        // A step from the blank state has nothing else to go by.
        let goes_on = is_called && !task.would_begin_afresh(scan.state);
        task.keep_readback(&scan.sample);
        if is_called {
            self.outputs.goes_on = goes_on;
        }
        self.outputs.note_scan(&scan.sample, !is_called);
        if self.outputs.goes_on
            && (is_called || !scan.inherited.is_empty())
            && let Some(readback) = &mut scan.sample.readback
        {
            let reader = scan.sample.taken.boot();
            let last = if is_called { task.relieved_at(reader) } else { scan.state };
            let read = scan.sample.taken.earlier_by(scan.input_lag);
            // With no date, any old command would explain a stop. A receipt will date a later scan.
            let by_claim = cx.earliest(self.partners[writer].id, read);
            let Some(read_at) = watch.earliest(read, cx.timing).or(by_claim) else { return };
            let stops = cx.stops(self.partners[1 - writer].id);
            let heard = self.partners.iter().filter_map(|it| cx.heard(it.id));
            let reports = Vec::from_iter(heard.map(|it| it.report));
            let racks = Rack::all_behind(cx.line, self.partners[writer].id);
            let look =
                Look { reader, read_at, last, stops: &stops, racks: &racks, reports: &reports };
            if !is_called {
                let found = (readback, &scan.inherited[..]);
                self.outputs.explain_inherited(cx.now.local, found, &look, cx.timing);
            } else if self.outputs.may_hide_a_stop(cx.now.local, readback, &look, cx.timing) {
                return;
            } else {
                self.outputs.explain(cx.now.local, readback, &look, cx.timing);
            }
        }
        // A heartbeat may have answered it.
        scan.awaits_command |= is_called;
        scan.sample.is_new &= self.is_new;
        if scan.awaits_command {
            self.unanswered_since.get_or_insert(cx.now.local);
        }
        // A spare's scan may be from before it first heard us, and would cast doubt on all that we have sent since.
        let newest = cx.heard(self.partners[writer].id).map(|it| it.report);
        let newest = newest.filter(|it| scan.report.quote.stamp.precedes(it.quote.stamp));
        task.handle_report(&newest.unwrap_or(scan.report), cx.elector.last_rival_driver());
        task.handle_scan(came, scan, cx.timing);
    }

    /// The permit for a command that is about to be sent.
    fn permit(&mut self, cx: &Context<'_>, id: StateId, task: &Task) -> Option<Permit> {
        let (now, writer) = (cx.now.local, self.writer?);
        let (heard, spare) = (cx.heard(task.writer)?, cx.fenced(self.partners[1 - writer].id));
        let partner = cx.heard(self.partners[1 - writer].id);
        let is_alone = partner
            .is_none_or(|it| !it.report.ready || it.age > cx.timing.lease * GONE_AFTER_LEASES);
        let watch = &mut self.partners[writer].watch;
        if self.permits.is_repeat(id) {
            watch.ask_again(now)
        } else {
            watch.ask(now)
        }
        let allowance =
            if is_alone { ALLOWANCE_ALONE } else { watch.allowance(self.spare != Spare::Unable) };
        let until = self.permits.give(cx, (self.turn, id), &heard, allowance);
        if let Some(outputs) = task.outputs_of(id) {
            self.unobeyed_since.get_or_insert((now, id));
            self.outputs.forget(|id| task.has_dropped(id));
            let ends_by = now + self.permits.wait(cx.now.patient);
            self.outputs.note_sent(id, Window { turn: self.turn, until, ends_by }, outputs);
        }
        let is_clear = spare.is_some_and(|it| it.pair.turn == self.turn && !it.pair.is_dosing);
        let (turn, sent) = (self.turn.number, cx.stamp());
        // Our next lease would leave out a spare that is silent, or a life that has ended, but a successor's claim may come first.
        let spare_id = self.partners[1 - writer].id;
        let lease = cx.elector.permit(now, task.writer).map(|it| &it.body);
        let quoted_life = lease.and_then(|it| it.quote_of(spare_id)).map(|it| it.stamp.boot());
        let may_be_wanted = cx.heard(spare_id).is_some_and(|it| {
            it.age < cx.timing.max_input_age
                && quoted_life.is_none_or(|life| life == it.report.quote.stamp.boot())
        });
        if !may_be_wanted {
            self.kept_lease = self.kept_lease.max(cx.lease_for(task.writer));
        }
        let keeps_the_lease =
            cx.lease_for(task.writer).is_some_and(|it| Some(it) <= self.kept_lease);
        Some(Permit { turn, until, sent, spare: self.spare, is_clear, keeps_the_lease })
    }

    /// What a gateway is to be sent besides commands.
    fn tend(
        &mut self,
        cx: &Context<'_>,
        place: usize,
        task: &Task,
        transfers: &mut Transfers,
    ) -> Option<Message> {
        if self.lets_another_copy_try(cx) {
            return None;
        }
        let (now, is_writer) = (cx.now.local, Some(place) == self.writer);
        let is_lossy = cx.elector.network_is_lossy(now);
        let is_writing = is_writer && self.has_begun_to_write(cx, place);
        let is_wanted_as_witness = self.needs_a_witness(now, 1 - place);
        let Partner {
            id, watch, scan, awaits_heartbeat, awaits_recall, asked, first_asked, ..
        } = &mut self.partners[place];
        let awaits_recall = std::mem::take(awaits_recall);
        let (certificate, heard) = (cx.elector.permit(now, *id)?, cx.heard(*id)?);
        if self.writer.is_none() || is_writing {
            let is_wanted = self.writer.is_none() || watch.is_idle(now, cx.timing);
            let is_due = awaits_recall || watch.is_due(now, is_wanted, is_lossy);
            return is_due.then(|| Message::Check(cx.stamp())).inspect(|_| watch.ask(now));
        }
        // A holder that has fallen silent at the writer, so that another copy may try, does so at the spare too.
        let is_silent = self.unanswered_since.is_some_and(|it| now - it > cx.timing.max_input_age);
        let is_called = is_writer || now < self.called_until;
        if is_silent && (is_writer || !is_called) {
            return None;
        }
        let has_scan = if is_writer && self.stage == Stage::Relieving && now >= self.put_off_until {
            task.has_scan_of(heard.report.quote.stamp.boot())
        } else {
            scan.as_ref().is_some_and(|&(_, came)| now - came < cx.timing.cycle * 2)
        };
        let wants_scan = is_called && !has_scan;
        let is_witness = is_called && !is_writer && is_wanted_as_witness;
        let is_wanted = wants_scan || is_witness || heard.pair.turn != self.turn;
        let is_due = watch.is_due(now, is_wanted, is_lossy);
        if !(std::mem::take(awaits_heartbeat) || is_due) {
            return None;
        }
        let is_tended = heard.report.quote.fence == cx.epoch && heard.pair.turn.epoch == cx.epoch;
        let outlook = transfer::outlook(heard.report.response_timeout, is_lossy, false);
        let may_cache = is_tended && !is_writer && watch.health(now) != Health::Down;
        let committed = if may_cache { task.committed() } else { None };
        let state = committed.and_then(|state| {
            self.cache.refresh(cx, (*id, heard.pair.cached), state, (task, transfers, outlook))
        });
        let wants_receipt = is_wanted || state.is_some() || watch.wants_timing(now);
        if wants_receipt {
            watch.ask(now);
        }
        let (turn, sent, answers) =
            (self.turn, cx.stamp(), asked.unwrap_or(heard.report.quote.stamp));
        let proof = (!is_tended).then(|| Proof {
            certificate: certificate.clone(),
            cycle: 0,
            scan: answers,
            sending: None,
            aged: cx.elector.aged_stamp(*id),
        });
        let waited = first_asked.take().and_then(|first| answers.since(first)).unwrap_or_default();
        let heartbeat = Heartbeat {
            turn,
            is_called,
            sent,
            answers,
            waited,
            wants_receipt,
            wants_scan,
            partner_writes_for: self.partner_writes_for(now, place),
            revision: cx.backing.newest(cx.epoch, cx.line),
            proof,
            state,
        };
        Some(Message::Heartbeat(heartbeat.into()))
    }

    /// A new writer answers no more heartbeats, and a slow device may keep it from showing its turn for a while.
    fn has_begun_to_write(&self, cx: &Context<'_>, writer: usize) -> bool {
        let obeyed = cx.heard(self.partners[writer].id).and_then(|it| it.last_state());
        match self.stage {
            Stage::Waiting => false,
            Stage::Relieving => {
                obeyed.is_some_and(|it| it.epoch == cx.epoch) && obeyed > self.outdated
            }
            Stage::Writing => true,
        }
    }

    /// For how long the other gateway is known to have been writing.
    fn partner_writes_for(&self, now: LocalTime, place: usize) -> Duration {
        match self.written_since {
            Some((turn, since, before)) if turn == self.turn && self.writer != Some(place) => {
                before + (now - since)
            }
            _ => Duration::ZERO,
        }
    }

    fn schedule(&mut self, cx: &Context<'_>) {
        let (now, is_lossy) = (cx.now.local, cx.elector.network_is_lossy(cx.now.local));
        let permit_ends =
            (self.stage == Stage::Waiting).then(|| now + self.permits.wait(cx.now.patient));
        let idle = self.writer.map(|writer| self.partners[writer].watch.idle_at(cx.timing));
        let looks = self.partners.iter().filter_map(|it| it.watch.next_look(now, is_lossy));
        let is_busy =
            self.stage != Stage::Writing || self.writer.is_none() || now < self.called_until;
        let repeated = if is_busy { &self.partners[..] } else { &[] };
        let repeats = repeated.iter().map(|it| it.watch.repeats_at(is_lossy));
        let witnessed = self.writer.and_then(|writer| self.silence_counts_from(now, writer));
        let looks = looks.chain(witnessed).chain(self.inherits_until);
        let times =
            looks.chain(repeats).chain(idle).chain(permit_ends).chain(self.reach.deadlines());
        self.deadline = times.filter(|&time| time > now).min();
    }
}

/// Where the driver meets its pairs.
impl Driver {
    /// Takes a paired gateway's scan or beacon, which is a spare's way to ask for a heartbeat.
    pub(super) fn hear_partner(
        &mut self,
        now: LocalTime,
        gateway: GatewayId,
        report: &Report,
        scan: Option<Scan>,
    ) {
        let section = self.line.section_of(gateway).index();
        let (Some(pair), task) = (&mut self.pairs[section], &mut self.tasks[section]) else {
            return;
        };
        let is_writing =
            pair.stage == Stage::Writing && pair.writer.is_some() && task.writer == gateway;
        let (partner, stamp) = (pair.partner(gateway), report.quote.stamp);
        if !is_writing {
            partner.first_asked.note(stamp, &self.line.timing);
        } else if scan.is_some() {
            task.first_sending.note(stamp, &self.line.timing);
        }
        if let Some(idle) = report.idle {
            partner.served_at = Some(now - idle);
        }
        partner.awaits_heartbeat = true;
        partner.asked = partner.asked.filter(|&it| stamp.precedes(it)).or(Some(stamp));
        let is_news = |scan: &Scan| !partner.scan.as_ref().is_some_and(|it| scan.is_behind(&it.0));
        if let Some(scan) = scan.filter(is_news) {
            partner.scan = Some((scan, now));
        }
    }

    pub(super) fn handle_receipt(
        &mut self,
        now: Now,
        from: GatewayId,
        sent: Stamp,
        report: Report,
    ) {
        self.handle_report(now, from, report);
        let section = self.line.section_of(from).index();
        let (Some(pair), Some(took)) = (&mut self.pairs[section], sent.age(self.boot, now.local))
        else {
            return;
        };
        pair.partner(from).watch.hear_receipt(now.local, now.local - took, report.quote.stamp);
        let obeyed = report.pair.and_then(|it| it.obeyed).map(|it| it.state);
        if let Some(state) = obeyed {
            pair.outputs.note_obeyed(now.local, state);
        }
        if let Some(state) = report.pair.and_then(|it| it.written) {
            pair.outputs.note_written(now.local, state, &self.line.timing);
        }
        if from == self.tasks[section].writer {
            let was_late = report.pair.is_some_and(|it| pair.permits.was_late(it.too_late));
            self.tasks[section].repeat_if_lost(now.local - took, obeyed, was_late);
        }
    }

    /// Comes before the sections are followed and driven.
    pub(super) fn choose_writers(&mut self, now: Now, epoch: Epoch) {
        self.with_pairs(now, epoch, |pair, cx, task, _, _| pair.choose(cx, task));
    }

    /// Comes after that, so that commands leave first.
    pub(super) fn tend_pairs(&mut self, now: Now, epoch: Option<Epoch>) {
        for pair in self.pairs.iter_mut().flatten() {
            pair.deadline = None;
        }
        let Some(epoch) = epoch else { return };
        self.with_pairs(now, epoch, |pair, cx, task, transfers, effects| {
            for place in 0..2 {
                let (message, to) =
                    (pair.tend(cx, place, task, transfers), pair.partners[place].id);
                effects.extend(message.map(|message| DriverEffect::Send(to.into(), message)));
            }
            pair.schedule(cx);
        });
    }

    pub(super) fn pairs_deadline(&self) -> Option<LocalTime> {
        self.pairs.iter().flatten().filter_map(|pair| pair.deadline).min()
    }

    /// The gateway that may be sent a section's commands now. A new writer's first are patches to what it has kept.
    pub(super) fn prepare_writer(&mut self, now: Now, section: GatewayId) -> Option<GatewayId> {
        let task = &mut self.tasks[section.index()];
        let Some(pair) = &self.pairs[section.index()] else {
            return (self.line.section_of(section) == section).then_some(section);
        };
        let is_current = self.elector.leased_epoch(now.local) == Some(pair.turn.epoch);
        if pair.writer.is_none() || !is_current || pair.stage == Stage::Waiting {
            return None;
        }
        if pair.stage == Stage::Relieving {
            let cached = self.elector.gateway_view(now, task.writer)?.report.pair?.cached;
            if let Some((id, state)) = pair.cache.get(cached) {
                task.build_on(id, state);
            }
        }
        Some(task.writer)
    }

    pub(super) fn send_command(&mut self, now: Now, section: GatewayId, mut command: Command) {
        let task = &self.tasks[section.index()];
        if let Some(pair) = &mut self.pairs[section.index()] {
            let (epoch, timing, elector) = (command.id().epoch, &self.line.timing, &self.elector);
            let cx = Context {
                now,
                boot: self.boot,
                epoch,
                claimed_at: None,
                line: &self.line,
                timing,
                elector,
                backing: &self.backing,
            };
            let id = command.id();
            for it in command.computed.iter_mut() {
                it.permit = pair.permit(&cx, id, task);
            }
            pair.unanswered_since = None;
        }
        self.effects.push_back(DriverEffect::Send(task.writer.into(), Message::Command(command)));
    }

    /// Whom to ask after an action: the life whose stamp it bears, or while that is unheard, both of a pair.
    pub(super) fn keepers_of(&self, now: Now, action: &Action) -> Vec<GatewayId> {
        let section = self.line.actuators[action.actuator.index()].gateway;
        let both = Vec::from_iter([section].into_iter().chain(self.line.partner(section)));
        let is_its_life = |view: GatewayView| {
            view.report.quote.stamp.boot() == action.stamp.boot()
                && view.age < self.line.timing.lease
        };
        let own =
            both.iter().find(|&&it| self.elector.gateway_view(now, it).is_some_and(is_its_life));
        own.map(|&own| vec![own]).unwrap_or(both)
    }

    fn with_pairs(
        &mut self,
        now: Now,
        epoch: Epoch,
        mut work: impl FnMut(&mut Pair, &Context<'_>, &mut Task, &mut Transfers, &mut Vec<DriverEffect>),
    ) {
        let claimed_at = (self.claim.epoch == epoch).then_some(self.claim.announced_at);
        let (timing, elector) = (&self.line.timing, &self.elector);
        let cx = Context {
            now,
            boot: self.boot,
            epoch,
            claimed_at,
            line: &self.line,
            timing,
            elector,
            backing: &self.backing,
        };
        let mut effects = Vec::new();
        for (pair, task) in self.pairs.iter_mut().zip(&mut self.tasks) {
            if let Some(pair) = pair.as_mut().filter(|pair| pair.turn.epoch <= epoch) {
                work(pair, &cx, task, &mut self.transfers, &mut effects);
            }
        }
        self.effects.extend(effects);
    }
}
