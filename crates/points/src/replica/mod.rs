//! The point plane in a copy: a shell around its [log](baton_log::Replica). This file takes the inputs, and
//! [`routes`] carries them to the roles, as [`applying`] does for what the log does.
//! A role owns its data, and is lent a [`Context`].
//!
//! | Role | Owns |
//! |---|---|
//! | [`writes`], [`dated`], [`timeline`], [`actions`] | the clients that wait for the log |
//! | [`halts`] | their stops, which get through even if the log fails them |
//! | [`spent`] | the keys of those, so that no repeat undoes a later write |
//! | [`overrides`] | what control uses in place of the log's values, for readers and for the log |
//! | [`chores`] | our own operations, until they are saved |
//! | [`shown`], [`freshness`], [`reads`] | what readers get, and how old it may be |
//! | [`control`], [`forces`], [`ceiling`] | what control and the lease have been told |
//! | [`streams`], [`eras`] | measured and computed values |
//! | [`revisions`] | the change from one revision of the line to the next |
//! | [`start`], [`rising`], [`opening`] | how far a start has come |
//! | [`disk`], [`reports`] | our saves, and what the other nodes remember of them |
//! | [`survivor`], [`reseeds`], [`refills`] | what a token allows, and what follows from it |
//! | [`link`], [`peers`] | the way to the others, and what they say of themselves |
//!
//! See `journal/decisions/a-replica-in-parts.md`.

mod actions;
mod applying;
mod bookmark;
mod books;
mod ceiling;
mod chores;
mod context;
mod control;
mod dated;
mod disk;
mod effects;
mod eras;
mod fits;
mod forces;
mod freshness;
mod halts;
mod link;
mod opening;
mod overrides;
mod peers;
mod raisings;
mod reads;
mod refills;
mod renewals;
mod reports;
mod reseeds;
mod revisions;
mod rising;
mod routes;
mod shown;
mod spent;
mod start;
mod streams;
mod survivor;
#[cfg(test)]
mod tests;
mod timeline;
mod writes;

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use baton_model::{
    ActionId, BootId, CopyId, Line, LocalTime, NodeId, Now, PointId, RevisionId, Stamp,
};

use self::actions::Actions;
pub use self::actions::Command;
pub use self::bookmark::Bookmark;
use self::ceiling::Ceiling;
use self::context::Context;
use self::control::Control;
use self::disk::OwnDisk;
pub use self::disk::SaveNumber;
use self::eras::Eras;
use self::freshness::Freshness;
use self::halts::Halts;
use self::opening::Opening;
use self::overrides::Overrides;
use self::refills::Refills;
use self::reports::Reports;
use self::reseeds::Reseed;
use self::shown::Shown;
use self::start::Start;
use self::streams::Streams;
use self::survivor::Survivor;
use self::writes::Writes;
use crate::message::{Condition, Message};
use crate::{
    Effect, Error, Event, Heard, Recovered, Request, Standing, Status, Ticket, Waiting, Write,
};

/// How often a replica looks over its work.
const TICK: Duration = Duration::from_millis(100);

/// One copy's points.
#[derive(Clone, Debug)]
pub struct Replica {
    cx: Context,
    writes: Writes,
    halts: Halts,
    overrides: Overrides,
    /// The direct writes that the driving side has.
    direct: Vec<(Stamp, RevisionId)>,
    actions: Actions,
    shown: Shown,
    freshness: Freshness,
    control: Control,
    ceiling: Ceiling,
    streams: Streams,
    eras: Eras,
    start: Start,
    opening: Opening,
    disk: OwnDisk,
    reports: Reports,
    survivor: Survivor,
    reseed: Reseed,
    refills: Refills,
    /// The save after which readers have all that was committed when we joined.
    catching_up_to: Option<SaveNumber>,
    /// What we last told our peers.
    condition: Condition,
    ticks: u64,
    next_tick: LocalTime,
    /// Whether there has been an input since the roles last looked at their work.
    has_input: bool,
}

impl Replica {
    /// A replica that begins to catch up, from whatever its disk held.
    pub fn new(line: Arc<Line>, me: CopyId, boot: BootId, recovered: Recovered, now: Now) -> Self {
        let (disk, loss) = (OwnDisk::new(line.roster(), &recovered, now.local), recovered.loss());
        let streams = Streams::new(&line, now.local);
        let mut cx = Context::new(line, me, boot, recovered, now);
        if let Some(loss) = loss {
            disk::announce_loss(&mut cx, loss);
        }
        let mut replica = Self {
            writes: Writes::default(),
            halts: Halts::default(),
            overrides: Overrides::default(),
            direct: Vec::new(),
            actions: Actions::default(),
            shown: Shown::new(&cx),
            freshness: Freshness::new(now.local),
            control: Control::new(&mut cx),
            ceiling: Ceiling::default(),
            eras: Eras::new(&cx, streams.len()),
            streams,
            start: Start::new(cx.log.status().joined),
            opening: Opening::new(now.local),
            disk,
            reports: Reports::new(cx.roster(), now.local),
            survivor: Survivor::default(),
            reseed: Reseed::default(),
            refills: Refills::default(),
            catching_up_to: None,
            condition: Condition { has_lost_data: loss.is_some(), ..Condition::default() },
            ticks: 0,
            next_tick: now.local,
            has_input: true,
            cx,
        };
        replica.declare();
        replica.take_whole_state();
        replica
    }

    fn take_input(&mut self, now: Now) {
        (self.cx.now, self.has_input) = (now, true);
    }

    /// Begins to save a batch. The answer is an [`Effect::Written`]. `heard` is each gateway's newest stamp, with
    /// how long ago it came. The write is dated by those.
    pub fn handle_write(
        &mut self,
        now: Now,
        write: impl Into<Write>,
        heard: &[Option<(Stamp, Duration)>],
    ) -> Result<Ticket, Error> {
        self.take_input(now);
        let Self { cx, writes, survivor, disk, .. } = self;
        if cx.is_surviving() && cx.log.status().loss.is_some() {
            survivor.follow(disk.remembered()[cx.me.index()].into());
        }
        let mut write = write.into();
        writes::check(&cx.line, &write.values)?;
        let (halt, deadline) = (halts::find(cx, &mut write), write.deadline);
        let begun = self
            .opening
            .check_answering(cx)
            .and_then(|()| writes.begin(cx, survivor, write, heard));
        self.halts.follow(cx, halt, deadline, begun)
    }

    /// Whether the write that was handed in last waits at the leader, to be saved with others.
    pub fn is_gathered(&self, ticket: Ticket) -> bool {
        self.writes.gathered == Some(ticket)
    }

    /// While half the copies' hosts are busy, a write that can neither stop nor start anything may wait a cycle, to be saved with others.
    pub fn set_host_busy(&mut self, is_busy: bool) {
        self.condition.is_host_busy = is_busy;
    }

    /// While half of them are short of cores, it may wait two.
    pub fn set_short_of_cores(&mut self, is_short: bool) {
        self.condition.is_short_of_cores = is_short;
    }

    /// Refuses a write because the rest of the copy is still catching up, but passes its stops on.
    pub fn handle_early_write(&mut self, now: Now, mut write: Write) -> Result<Ticket, Error> {
        self.take_input(now);
        writes::check(&self.cx.line, &write.values)?;
        let halt = halts::find(&mut self.cx, &mut write);
        self.halts.follow(&mut self.cx, halt, write.deadline, Err(Error::CatchingUp))
    }

    /// Whether this point may have been written by something that began after a write which was [sent](Write::sent) then.
    pub fn is_overtaken(&self, sent: LocalTime, point: PointId) -> bool {
        self.writes.dated.is_overtaken(sent, &[point])
    }

    /// Whether this write's key has been used, so that it will change nothing.
    pub fn knows_key_of(&self, write: &Write) -> bool {
        writes::first_verdict(&self.cx, write).is_some()
            || write.key.as_ref().is_some_and(|key| self.survivor.knows(&self.cx, key))
    }

    /// Begins to save an entry that changes nothing. By its [`Effect::Written`], this copy has every write that was
    /// saved before, and no write of these points that had failed can still take effect.
    pub fn handle_confirm(&mut self, now: Now, points: &[PointId]) -> Result<Ticket, Error> {
        self.take_input(now);
        self.opening.check_answering(&self.cx)?;
        self.writes.confirm(&mut self.cx, points)
    }

    /// The client of a write has gone, and may already be writing something newer elsewhere. Look for that after
    /// the last other input, and before polling: then this write cannot replace that one.
    pub fn handle_hang_up(&mut self, now: Now, ticket: Ticket) {
        self.take_input(now);
        self.writes.abandon(&mut self.cx, ticket);
        self.halts.abandon(&mut self.cx, ticket);
        self.survivor.abandon(&mut self.cx, ticket);
    }

    /// Saves an action under its id, or finds the one that is saved. `heard` is from the
    /// actuator's gateway. No leader takes it after the `deadline`. The answer is an [`Effect::Acted`].
    /// The `note` is entered if the action is new.
    pub fn handle_action(
        &mut self,
        now: Now,
        id: ActionId,
        command: Command,
        heard: Option<Heard>,
        deadline: Option<LocalTime>,
        note: Option<Box<crate::Note>>,
    ) -> Result<Ticket, Error> {
        self.take_input(now);
        self.opening.check_answering(&self.cx)?;
        self.actions.begin(&mut self.cx, id, command, heard, deadline, note)
    }

    /// Takes a message from another node of the line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        self.take_input(now);
        let message = message.under(self.cx.line.revision);
        let is_known = from != self.cx.me.into() && self.cx.roster().node_ids().any(|n| n == from);
        if !is_known || !message.parts.iter().all(|part| self.fits(part)) {
            return self.cx.effects.report(Event::Misfit(from));
        }
        match from {
            NodeId::Copy(copy) => self.hear_copy(copy, message),
            NodeId::Gateway(gateway) => self.hear_gateway(gateway, message),
        }
    }

    /// Takes a request from the side of the copy that drives.
    pub fn handle_request(&mut self, now: Now, request: Request) {
        self.take_input(now);
        self.take_request(self.cx.revisions.bring_up_to_date(request));
    }

    /// Takes the result of the last [`Effect::Save`].
    pub fn handle_saved(&mut self, now: Now, result: io::Result<()>) {
        self.take_input(now);
        self.disk.finish_save(result.as_ref().err().map(io::Error::to_string));
        self.shown.release_synced(&self.disk);
        self.cx.log.handle_saved(now, result);
    }

    /// Whether anything waits for the result of the save in flight. If not, a success may be handed in with the next input.
    pub fn awaits_save(&mut self) -> bool {
        self.cx.log.awaits_save() || self.survivor.is_busy() || self.cx.standing < Standing::Serving
    }

    /// Call this at the [deadline](Self::deadline). An early call does no harm.
    pub fn handle_timeout(&mut self, now: Now) {
        self.take_input(now);
        self.cx.log.handle_timeout(now);
        self.cx.log.pacer_mut().handle_timeout(now.local);
        self.cx.link.handle_timeout(now.local);
        if self.writes.dated.deadline().is_some_and(|it| it <= now.local) {
            self.writes.release(&mut self.cx);
        }
        if now.local >= self.next_tick {
            self.next_tick = now.local + TICK;
            self.writes.timeline.tick(&self.cx);
            self.tick();
        }
    }

    /// When to call [`Self::handle_timeout`] next.
    pub fn deadline(&self) -> LocalTime {
        let log = self.start.has_begun().then(|| self.cx.log.deadline());
        let start = self.start.deadline(&self.cx);
        log.into_iter()
            .chain(start)
            .chain(self.writes.dated.deadline())
            .chain(self.halts.deadline())
            .chain(self.survivor.deadline())
            .chain(self.cx.link.deadline())
            .chain(self.cx.log.pacer().deadline())
            .fold(self.next_tick, LocalTime::min)
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        if mem::take(&mut self.has_input) {
            self.advance();
            if self.next_tick > self.cx.now.local
                && let Some(beat) = self.cx.log.beat()
                && beat <= self.next_tick + TICK * 3 / 4
            {
                self.next_tick = beat;
            }
        }
        let Context { effects, link, log, now, .. } = &mut self.cx;
        effects.poll().or_else(|| {
            link.poll(now.local, log.pacer()).map(|(to, message)| Effect::Send { to, message })
        })
    }

    /// Begins to make sure of every write that has been saved by now.
    pub fn survey(&mut self, now: Now) {
        self.take_input(now);
        self.freshness.survey(&mut self.cx);
    }

    /// Has the other copies lead the log while they can, or ends that.
    pub fn set_drained(&mut self, now: Now, is_drained: bool) {
        self.take_input(now);
        self.cx.log.set_drained(now, is_drained);
    }

    /// Whether it shows every write that was saved before this time.
    pub fn is_level_since(&self, time: LocalTime) -> bool {
        self.shown.is_level_since(time)
    }

    /// Whether it knows the key of every change that was saved before this time. That waits for no disk.
    pub fn has_keys_since(&self, time: LocalTime) -> bool {
        self.freshness.is_level_since(time)
    }

    /// Whether a majority that has caught up hears us, so that a survey can end.
    pub fn is_in_touch(&self, now: Now) -> bool {
        self.freshness.is_in_touch(&self.cx, now.local)
    }

    /// The actuators that have a dose running, or asked for.
    pub fn dosed_actuators(&self) -> Vec<baton_model::ActuatorId> {
        self.actions.dosed(&self.cx)
    }

    /// Somebody is about to read, so what this copy holds goes to its disk at the next poll, and not at the next tick.
    pub fn expect_reader(&mut self, now: Now) {
        self.take_input(now);
        self.cx.log.hurry_save(now);
    }

    /// The save after which readers get all that this copy now knows to be saved, if they lack any of it.
    pub fn save_to_show(&self) -> Option<SaveNumber> {
        self.shown.last_save()
    }

    /// Whether a reader does well to wait for this save: it has yet to end, and the disk seems to work.
    pub fn is_saving(&self, save: SaveNumber) -> bool {
        !self.has_saved(save) && self.disk.seems_to_work(self.cx.now.local)
    }

    /// Whether this save, or a later one, has succeeded.
    pub fn has_saved(&self, save: SaveNumber) -> bool {
        self.disk.has_synced(save)
    }

    /// Whether it runs on a token, without a majority.
    pub fn is_surviving(&self) -> bool {
        self.cx.is_surviving()
    }

    /// How far the points can be trusted, and what this copy waits for.
    pub fn status(&self, now: Now) -> Status {
        let Self { cx, opening, .. } = self;
        let (standing, log) = (opening.public_standing(cx), cx.log.status());
        Status {
            standing,
            surviving: cx.is_surviving(),
            waiting: match standing < cx.standing {
                true => Some(Waiting::Fetching),
                false => self.start.waiting(cx, &self.reports),
            },
            fetched: opening.fetched_points(cx, &self.eras, &self.streams),
            points: cx.line.catalog.len(),
            cut_off: cx.peers.is_cut_off(now.local, cx.roster(), cx.me),
            age: now.local - self.freshness.level_at(cx),
            is_stale: self.is_stale(now.local),
            peers: cx.peers.in_reach(cx.now.local).map(|it| (it.0, it.1.public_standing)).collect(),
            unheard_by: self.reports.unheard_by(now.local),
            loss: log.loss,
            disk_error: self.disk.error().map(str::to_owned),
            is_disk_stalled: self.disk.is_stalled(now.local),
            leader: log.leader,
            is_leaderless: log.leader.is_none() && !self.freshness.was_just_led(now.local),
            out_of_sync: log.in_sync.left_out(cx.roster()),
            view: log.joined,
            position: log.committed.index,
            pending: (log.tip.index - log.committed.index) as usize,
            unsaved: cx.log.table().values().len(),
            overrides: self.overrides.listed().len(),
            actions: cx.log.state().actions().len(),
        }
    }
}
