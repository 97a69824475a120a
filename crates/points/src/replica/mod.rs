//! The point plane in a copy. [`Replica`] only routes: this file takes its inputs, and [`routes`] carries
//! what one part returns to the next.
//!
//! Every other file is a part, with private fields. A part is lent a [`Context`] and what it needs
//! from parts that are higher in this table, and never calls back.
//!
//! | Part | Owns |
//! |---|---|
//! | [`Context`] | the peers and rounds, the link to them with its [`outlines`], the gateways' [`stamps`], the log, tickets and effects |
//! | [`values`] | the registers, a survivor's unsaved and [`inherited`] values, what readers get until our disk has synced, and what control was told |
//! | [`reseeds`] | nothing: it keeps the log's label up to date with reseeds |
//! | [`queries`] | writes that wait for their versions to be reserved |
//! | [`pending`], [`turns`], [`held`] | batches that wait for their turn, and then for a majority |
//! | [`withdrawal`] | writes that failed |
//! | [`denials`] | nothing: it asks whether a write whose writer is silent can have been saved |
//! | [`actions`] | the ledger, and ballots for ids |
//! | [`refills`] | how far the gateways' ids have been read, after a reseed |
//! | [`state`] | values, pending batches, withdrawals and actions, as one snapshot |
//! | [`pulls`] | snapshots on their way, and what each peer's last one said |
//! | [`preview`] | the points that control uses, and who has told a new holder of them |
//! | [`look`] | who has told the holder of them since an order came |
//! | [`rivals`] | how far the writes at other copies have come |
//! | [`dated`] | writes whose clients may have given them up unseen |
//! | [`streams`] | measured and computed values |
//! | [`reports`] | what the gateways were told, and which have answered |
//! | [`survivor`], [`catch_up`], [`opening`], [`quorum_read`] | how far each has come |
//! | [`adoption`] | a disk that names no plant, until others confirm it. Meanwhile no other part runs |
//! | [`validator`] | how high a number is believed |

mod actions;
mod adoption;
mod catch_up;
mod context;
mod dated;
mod denials;
mod effects;
mod held;
mod inherited;
mod large;
mod link;
mod look;
mod opening;
mod outlines;
mod peers;
mod pending;
mod preview;
mod pulls;
mod queries;
mod quorum;
mod quorum_read;
mod reads;
mod refills;
mod reports;
mod reseeds;
mod rivals;
mod routes;
mod stamps;
mod state;
mod streams;
mod survivor;
#[cfg(test)]
mod tests;
mod tickets;
mod turns;
mod unsaved;
mod unsynced;
mod validator;
mod values;
mod withdrawal;

use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use baton_model::{
    ActionId, ActuatorId, BootId, Copies, CopyId, GatewayId, Line, LocalTime, NodeId, Now, PointId,
    Stamp,
};

use self::actions::Command;
use self::adoption::Adoption;
use self::catch_up::CatchUp;
use self::context::Context;
use self::dated::DatedWrites;
use self::look::Looks;
use self::opening::Opening;
use self::preview::Previews;
use self::pulls::Pulls;
use self::queries::Queries;
use self::quorum_read::QuorumRead;
use self::reads::Reader;
use self::refills::Refills;
use self::reports::Reports;
use self::rivals::Rivals;
use self::state::State;
use self::streams::Streams;
use self::survivor::Survivor;
use self::validator::Validator;
use self::values::Values;
use crate::ledger::Origin;
use crate::log::{Log, SaveNumber};
use crate::message::Message;
use crate::record::{Record, STEP};
use crate::{
    Effect, Error, Event, Heard, Landmarks, Reading, Recovered, Request, Save, Standing, Status,
    Ticket, Waiting,
};

/// How often a replica sends heartbeats and looks over its work.
const TICK: Duration = Duration::from_millis(100);

/// One copy's points.
#[derive(Clone, Debug)]
pub struct Replica {
    cx: Context,
    state: State,
    queries: Queries,
    rivals: Rivals,
    dated: DatedWrites,
    pulls: Pulls,
    previews: Previews,
    looks: Looks,
    streams: Streams,
    reports: Reports,
    refills: Refills,
    survivor: Survivor,
    catch_up: CatchUp,
    opening: Opening,
    quorum_read: QuorumRead,
    validator: Validator,
    adoption: Option<Box<Adoption>>,
    next_tick: LocalTime,
}

impl Replica {
    /// A replica that begins to catch up, from whatever its disk held.
    pub fn new(
        line: Arc<Line>,
        me: CopyId,
        boot: BootId,
        seed: u64,
        recovered: Recovered,
        now: Now,
    ) -> Self {
        let adopted = recovered.is_adopted.then(|| recovered.clone());
        let Recovered { mut label, records, .. } = recovered;
        let roster = line.roster();
        let streams = Streams::new(&line, now.local);
        let mut values = Values::new(&line, streams.len());
        values.raise_counter(label.counter_ceiling);
        let mut validator = Validator::new(roster, &label, now.local);
        let records = records.into_iter().map(|r| validator.with_room_above(&values, r));
        // An action's last record goes first, or control would be told to pursue each one that has ended.
        let (actions, mut records): (Vec<_>, Vec<_>) =
            records.partition(|record| matches!(record, Record::Action(..)));
        records.extend(actions.into_iter().rev());
        label.remembered.resize(roster.copies.into(), 0);
        let mut replica = Self {
            cx: Context::new(line, me, boot, Log::new(label, values.registers().len()), now),
            dated: DatedWrites::new(values.registers().len()),
            state: State::new(values, seed),
            queries: Queries::new(roster),
            rivals: Rivals::new(roster, now.local),
            pulls: Pulls::new(roster, now.local),
            previews: Previews::default(),
            looks: Looks::default(),
            streams,
            reports: Reports::new(roster),
            refills: Refills::default(),
            survivor: Survivor::default(),
            catch_up: CatchUp::default(),
            opening: Opening::new(now.local),
            quorum_read: QuorumRead::default(),
            validator,
            adoption: None,
            next_tick: now.local,
        };
        catch_up::announce_loss(&mut replica.cx);
        replica.absorb(records, Origin::Recovered);
        replica.state.withdrawals.set_aside_recovered(&replica.cx, &mut replica.state.pending);
        let adoption = adopted.map(|it| Adoption::new(&replica.cx, &replica.state, (it, seed)));
        replica.adoption = adoption.filter(|it| !it.is_over(&replica.cx)).map(Box::new);
        replica
    }

    /// Takes the newest stamp that this copy has heard from a gateway, and how long ago it did.
    /// Call it ahead of other inputs. Nothing follows from it alone, so it is worth no wake-up.
    pub fn handle_stamp(&mut self, now: Now, gateway: GatewayId, stamp: Stamp, age: Duration) {
        self.cx.stamps.hear_gateway(gateway, stamp, now.local - age);
    }

    /// Begins to save a batch. The answer is an [`Effect::Written`].
    /// If a point is named twice, its last value counts. `heard` is each gateway's newest stamp, from
    /// which the deadline of an order counts.
    pub fn handle_write(
        &mut self,
        now: Now,
        values: Vec<(PointId, f64)>,
        heard: &[Option<Stamp>],
    ) -> Result<Ticket, Error> {
        self.handle_dated_write(now, None, values, heard)
    }

    /// The same for a client that may give up without hanging up, if it is known when that `sent` it.
    /// The write is then refused rather than replace a newer value.
    pub fn handle_dated_write(
        &mut self,
        now: Now,
        sent: Option<LocalTime>,
        values: Vec<(PointId, f64)>,
        heard: &[Option<Stamp>],
    ) -> Result<Ticket, Error> {
        self.cx.now = now;
        self.opening.check_answering(&self.cx)?;
        let register = |&(point, _): &_| self.state.values.registers().of_point(point);
        let named: Vec<_> = values.iter().filter_map(register).collect();
        sent.map_or(Ok(()), |sent| self.dated.check(&self.state, &named, sent))?;
        let ticket = self.begin_write(values, heard)?;
        self.dated.note_taken(&named, sent.unwrap_or(now.local));
        if let Some(sent) = sent.filter(|_| !self.cx.is_surviving()) {
            self.dated.insert(ticket, named, sent);
        }
        Ok(ticket)
    }

    /// Counts the time for which a write was held back, before it came here, against its time to be saved.
    pub fn answer_sooner(&mut self, ticket: Ticket, held_back: Duration) {
        self.cx.tickets.shorten(ticket, held_back);
    }

    fn begin_write(
        &mut self,
        values: Vec<(PointId, f64)>,
        heard: &[Option<Stamp>],
    ) -> Result<Ticket, Error> {
        let Self { cx, state, .. } = self;
        let mut values = state.values.with_marks(&cx.line, state.values.check(&cx.line, values)?);
        let dates = cx.stamps.begin(cx.now.local, cx.me, &values, heard);
        if cx.is_surviving() {
            cx.stamps.stamp((cx.now.local, cx.me), state.values.registers(), dates, &mut values);
            return self.survivor.write(cx, &mut state.values, values);
        }
        let quorum = state.pending.quorum(cx, Copies::default());
        self.queries.begin(cx, &mut state.values, (values, dates), state.pending.weight(), quorum)
    }

    /// The client of a write has gone, and may already be writing something newer elsewhere. If the
    /// write has no version yet it never gets one. If it has, it goes on, and every later write outranks it.
    pub fn handle_hang_up(&mut self, now: Now, ticket: Ticket) {
        self.cx.now = now;
        self.queries.abandon(&mut self.cx, ticket, Error::Abandoned);
        self.survivor.abandon(&mut self.cx, ticket);
    }

    /// Saves an action under its id, or finds the one that is saved. `heard` is from the
    /// actuator's gateway. The answer is an [`Effect::Acted`].
    pub fn handle_action(
        &mut self,
        now: Now,
        id: ActionId,
        actuator: ActuatorId,
        value: f32,
        duration: Duration,
        heard: Option<Heard>,
    ) -> Result<Ticket, Error> {
        self.cx.now = now;
        self.opening.check_answering(&self.cx)?;
        self.state.actions.begin(&mut self.cx, id, Command { actuator, value, duration }, heard)
    }

    /// Takes a message from another node of the line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        self.cx.now = now;
        let is_known = from != self.cx.me.into() && self.cx.roster().node_ids().any(|n| n == from);
        if !is_known || !message.parts.iter().all(|part| self.fits(part)) {
            return self.cx.effects.report(Event::Misfit(from));
        }
        if self.compare_disks(from, &message) {
            return;
        }
        match from {
            NodeId::Copy(copy) if self.cx.peers.has_outlived(now.local, copy, message.from) => {
                return;
            }
            NodeId::Copy(copy) => self.hear_copy(copy, message),
            NodeId::Gateway(gateway) => self.hear_gateway(gateway, message),
        }
        self.advance_catch_up();
    }

    /// Takes a request from the side of the copy that drives.
    pub fn handle_request(&mut self, now: Now, request: Request) {
        self.cx.now = now;
        // Only a token lets a copy drive that has not caught up, and whoever gave it has chosen this disk.
        // `CountOnFrom` is the first thing that control says under one.
        if matches!(
            request,
            Request::Survive { .. } | Request::Refresh(_) | Request::CountOnFrom(_)
        ) {
            self.adopt_disk();
        } else if self.adoption.is_some() && !matches!(request, Request::Uses(_)) {
            return;
        }
        let Self { cx, state, survivor, .. } = self;
        match request {
            Request::Uses(points) => return self.previews.note_used(points),
            Request::Refresh(epoch) => self.refresh(epoch),
            Request::ListSources(epoch) => {
                self.previews.want_sources(epoch);
                self.finish_refresh();
            }
            Request::Look(number) => {
                self.looks.begin(cx, state, &self.previews, number);
                self.looks.ask(cx, state, &self.previews, &self.pulls);
            }
            Request::Computed { epoch, gateway, cycle, values } => {
                self.streams.take_computed(cx, epoch, gateway, cycle, &values);
            }
            Request::Save(replies) => replies.into_iter().for_each(|reply| self.save_reply(reply)),
            Request::InUse(settings) => self.note_in_use(settings),
            Request::AwaitsStates(used) => survivor.await_states(cx, &mut state.values, &used),
            Request::Narrow(in_flight_for) => return cx.link.note_narrow(in_flight_for),
            Request::MakeRoom(round_trip) => cx.link.note_leases_queue(round_trip),
            Request::Outcome(id, outcome) => state.actions.take_outcome(cx, id, outcome),
            Request::Refill(from, it) => self.refills.take(cx, &mut state.actions, from, it),
            Request::CountOnFrom(counter) => {
                let theirs = Landmarks { counter, ..Landmarks::default() };
                self.validator.hear_landmarks(cx, &mut self.reports.landmarks, theirs);
            }
            Request::Survive { number, reseed } => self.survive(number, reseed),
            Request::StopSurviving => survivor.stop(cx),
        }
        self.advance_catch_up();
    }

    /// Takes the result of the last [`Effect::Save`].
    pub fn handle_saved(&mut self, now: Now, result: io::Result<()>) {
        let cx = &mut self.cx;
        cx.now = now;
        let error = result.err().map(|error| error.to_string());
        if error.is_some() != cx.log.error().is_some() {
            cx.effects.report(error.clone().map_or(Event::DiskRecovered, Event::DiskFailing));
        }
        cx.log.finish(error);
        cx.log.remember_ours(cx.me);
        cx.link.release_synced(&cx.log);
        self.state.values.unsynced.release_synced(&cx.log);
        self.state.values.inherited.release_synced(&cx.log);
        // Our own disk may complete some majorities.
        self.propose_reserved();
        self.state.pending.proposed().into_iter().for_each(|version| self.finish_if_saved(version));
        self.state.actions.advance_attempts(&mut self.cx);
        self.survivor.finish_synced_writes(&mut self.cx, &mut self.state);
        self.advance_catch_up();
    }

    /// Whether anything waits for the result of the save in flight. If not, a success may be handed
    /// in with the next input.
    pub fn awaits_save(&self) -> bool {
        self.cx.log.is_dirty()
            || self.cx.standing < Standing::Serving
            || !self.cx.log.has_synced_ceiling(self.state.values.counter())
            || self.state.values.unsynced.last_save().is_some()
            || self.state.values.inherited.is_syncing()
            || self.survivor.is_syncing()
            || self.cx.link.is_withholding()
            || !self.state.actions.is_idle()
            || self.state.pending.has_any_synced_by(self.cx.roster().majority() - 1)
    }

    /// Call this at the [deadline](Self::deadline). An early call does no harm.
    pub fn handle_timeout(&mut self, now: Now) {
        self.cx.now = now;
        if let Some(adoption) = &mut self.adoption {
            if now.local >= self.next_tick {
                self.next_tick = now.local + TICK;
                adoption.ask(&self.cx);
            }
            return;
        }
        let is_retry_due = self.cx.link.handle_timeout(now.local);
        let ticks = now.local >= self.next_tick;
        if ticks {
            self.next_tick = now.local + TICK;
            self.tick();
        }
        if ticks || is_retry_due {
            let Self { cx, state, .. } = self;
            cx.link.cancel_wake_up();
            self.queries.retry(cx);
            self.dated.enquire(cx, &self.queries, &mut self.rivals);
            self.rivals.retry(cx);
            state.pending.retry(cx, &mut state.values);
            state.actions.retry(cx);
            self.pulls.retry(cx);
            self.previews.ask(cx, state, &self.pulls);
            self.looks.ask(cx, state, &self.previews, &self.pulls);
        }
        self.advance_catch_up();
    }

    /// When to call [`Self::handle_timeout`] next.
    pub fn deadline(&self) -> LocalTime {
        let retry = self.cx.link.deadline().filter(|_| self.adoption.is_none());
        retry.map_or(self.next_tick, |at| at.min(self.next_tick))
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        if let Some(adoption) = &mut self.adoption {
            return adoption.poll().map(|(to, message)| Effect::Send { to, message });
        }
        if self.dated.has_verdicts(&self.cx, &self.state) {
            self.propose_reserved();
        }
        self.queries.flush(&mut self.cx);
        self.reports.set_landmarks(&mut self.cx, &self.state.values);
        if self.state.pending.has_waiting_writes() {
            self.propose_reserved();
        }
        self.quorum_read.note_settled(&self.state);
        self.looks.finish(&mut self.cx, &self.state);
        self.cx.log.keep_ceiling_above(self.state.values.counter());
        if self.queries.is_idle()
            && self.state.pending.is_empty()
            && self.state.actions.is_idle()
            && self.pulls.is_idle()
            && self.looks.is_idle()
        {
            // A wake-up costs more than a whole write, so work that is done leaves no timer.
            self.cx.link.cancel_wake_up();
        }
        self.cx.effects.poll().or_else(|| self.poll_save().map(Effect::Save)).or_else(|| {
            let Context { now, link, peers, log, .. } = &mut self.cx;
            let next = link.poll(now.local, peers.restarts_seen(), log.label.reseeds);
            next.map(|(to, message)| Effect::Send { to, message })
        })
    }

    fn poll_save(&mut self) -> Option<Save> {
        let Self { cx, state, reports, .. } = self;
        if !cx.log.wants_save() {
            return None;
        }
        // An image of our disk from before a mere probe lacks nothing.
        if cx.log.is_dirty() {
            catch_up::advance_position(cx, reports);
        }
        let image = cx.log.wants_image().then(|| {
            let unsaved = self.survivor.batches(&state.values).cloned().map(Record::Unsaved);
            state.image(cx).chain(unsaved).collect()
        });
        // An action's vote is withheld from its proposer, or counted here.
        let is_awaited =
            !state.pending.is_empty() || !state.actions.is_idle() || cx.link.is_withholding();
        let then_send = cx.link.take_withheld().map_or(Vec::new(), |mut later| {
            if is_awaited {
                reports.report_once_synced(cx, &state.values, &mut later);
            }
            iter::from_fn(|| later.poll(cx.peers.restarts_seen(), cx.log.label.reseeds)).collect()
        });
        Some(Save { then_send, ..cx.log.begin(image) })
    }

    /// Begins a quorum read, in place of any that is under way.
    pub fn begin_quorum_read(&mut self, now: Now) {
        self.cx.now = now;
        self.quorum_read.begin(&self.pulls);
        self.pulls.pull_from_all(&mut self.cx, &self.state);
    }

    /// Whether every write that was saved before the last [quorum read](Self::begin_quorum_read) began is shown.
    pub fn has_read_quorum(&self) -> bool {
        self.quorum_read.is_done(&self.cx, &self.state)
    }

    /// Whether the latest refresh has had an answer with only the points that control uses.
    pub fn has_a_preview(&self) -> bool {
        self.previews.has_any()
    }

    /// The counter of the newest write that this copy holds, above which it would count as a survivor.
    pub fn newest_counter(&self) -> u64 {
        self.state.values.newest().max(self.reports.landmarks.counter)
    }

    /// Whether that read has had to count on a provisional copy, whose disk may be old.
    pub fn is_quorum_read_in_doubt(&self) -> bool {
        self.quorum_read.is_in_doubt()
    }

    /// Whether a majority that has caught up hears us, so that a quorum read can end.
    pub fn is_in_touch(&self, now: Now) -> bool {
        self.cx.peers.is_in_touch(now.local)
    }

    /// How many batches have ceased to be pending in this life.
    pub fn settled_writes(&self) -> u64 {
        self.state.pending.arrivals() - self.state.pending.batches().len() as u64
    }

    /// The save after which readers get all that this copy now knows to be saved, if they lack any of it.
    pub fn save_to_show(&self) -> Option<SaveNumber> {
        self.state.values.unsynced.last_save()
    }

    /// Whether a reader does well to wait for this save: it has yet to end, and the disk seems to work.
    pub fn is_saving(&self, save: SaveNumber) -> bool {
        !self.cx.log.has_synced(save) && self.cx.log.seems_to_work()
    }

    /// Reads points, all at one moment. An id that the catalog lacks has no value.
    pub fn read(&self, now: Now, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        let Self { cx, state, streams, .. } = self;
        self.opening.check_answering(cx)?;
        let written_age = state.written_age(cx, now.local);
        Ok(Reader { cx, values: &state.values, streams, written_age }.read(now, points))
    }

    /// What this copy would drive on as a survivor. It answers in every state, and vouches for nothing.
    pub fn last_known(&self, points: &[PointId]) -> Vec<Reading> {
        reads::last_known(&self.cx, &self.state, points)
    }

    /// How far the points can be trusted, and what this copy waits for.
    pub fn status(&self, now: Now) -> Status {
        let Self { cx, state, opening, pulls, .. } = self;
        let standing = opening.public_standing(cx);
        Status {
            standing,
            surviving: cx.is_surviving(),
            waiting: match &self.adoption {
                Some(adoption) => Some(adoption.waiting(cx)),
                None if standing < cx.standing => Some(Waiting::Fetching),
                None => self.catch_up.waiting(cx, pulls, &self.reports),
            },
            fetched: opening.fetched_points(cx, &state.values, pulls, &self.streams),
            points: cx.line.catalog.len(),
            cut_off: cx.peers.is_cut_off(now.local),
            age: cx.peers.level_age(now.local),
            is_stale: state.shown_age(cx, now.local) >= reads::STALE_AFTER,
            peers: cx.peers.public_standings(cx.now.local).collect(),
            unheard_by: self.reports.unheard_by(now.local),
            loss: cx.log.label.loss(),
            disk_error: cx.log.error().map(str::to_owned),
            is_disk_stalled: cx.log.is_stalled(),
            position: cx.log.synced_position() / STEP,
            pending: state.pending.batches().len(),
            unsaved: state.values.unsaved().points(),
            actions: state.actions.ledger().len(),
        }
    }
}
