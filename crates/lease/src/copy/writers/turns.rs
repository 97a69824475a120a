//! One pair's turns within an epoch. This is the rule that keeps its two gateways' writes apart.

use std::time::Duration;

use baton_model::{BootId, Epoch, GatewayId, LocalTime, Now, Pair, PatientTime, Stamp};

use super::inheritance::First;
use super::watch::Watch;
use super::{Switch, Work};
use crate::copy::detector::{Detector, Heard};
use crate::outbox::Outbox;
use crate::{Event, Lease, Message, Report, StandDown, Then, WritePermit, figures};

#[derive(Debug)]
pub(super) struct Turns {
    pair: Pair,
    epoch: Epoch,
    turn: u32,
    writer: GatewayId,
    began: LocalTime,
    stage: Stage,
    /// For each gateway, the permit that ends last of those that it may still be using.
    permits: [Option<Given>; 2],
    /// The old writer is in good order, and has until then to end its actions and say so.
    courtesy_ends: LocalTime,
    next_order: LocalTime,
    watch: Watch,
    preferred: Option<GatewayId>,
    /// Until when the writer stays, even on the holder's machine.
    settled_until: LocalTime,
    /// The life of the gateway that last failed as the writer, and when it did.
    failed: Option<(BootId, LocalTime)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The writer has yet to say that it has forgotten its state and is ready.
    Summoned,
    /// It has, with this stamp and this progress. Its lease must count from no earlier stamp: a successor
    /// relies on that to know an old state.
    Ready(Stamp, Option<(Epoch, u64)>),
    /// This life of it had the pair's state when we took over, and goes on from that.
    Inherited(BootId),
}

impl Stage {
    fn life(self) -> Option<BootId> {
        match self {
            Self::Summoned => None,
            Self::Ready(answer, _) => Some(answer.boot()),
            Self::Inherited(life) => Some(life),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Given {
    life: BootId,
    turn: u32,
    ended_by: PatientTime,
}

impl Turns {
    pub fn new(now: LocalTime, pair: Pair, epoch: Epoch, first: First) -> Self {
        let (turn, stage) =
            first.has_state.map_or((2, Stage::Summoned), |life| (1, Stage::Inherited(life)));
        Self {
            pair,
            epoch,
            turn,
            writer: first.writer,
            began: now,
            stage,
            permits: [None; 2],
            courtesy_ends: now,
            next_order: now,
            watch: Watch::default(),
            preferred: None,
            settled_until: now,
            failed: None,
        }
    }

    pub fn writer(&self) -> GatewayId {
        self.writer
    }

    /// When this turn began.
    pub fn began(&self) -> LocalTime {
        self.began
    }

    /// A gateway may yet run an earlier revision, so permits are never shortened within an epoch.
    pub fn allow_for(&mut self, write_timeout: Duration) {
        self.pair.write_timeout = self.pair.write_timeout.max(write_timeout);
    }

    pub fn prefer(&mut self, gateway: GatewayId) {
        self.preferred = Some(gateway);
    }

    pub fn is_quoted(&self, gateway: GatewayId) -> bool {
        gateway == self.writer && self.stage != Stage::Summoned
    }

    pub fn turn_of(&self, report: &Report) -> Option<u32> {
        let is_current = self.has_carried_out(report, Then::Prepare)
            || self.stage == Stage::Inherited(report.quote.stamp.boot());
        (report.quote.gateway == self.writer && is_current).then_some(self.turn)
    }

    /// Whether a gateway may be commanded under this lease.
    pub fn allow(&self, gateway: GatewayId, lease: &Lease) -> bool {
        let is_fresh = lease.quote_of(gateway).is_some_and(|quote| match self.stage {
            Stage::Ready(answer, _) if quote.stamp.precedes(answer) => false,
            stage => stage.life() == Some(quote.stamp.boot()),
        });
        gateway == self.writer && is_fresh && self.permits[self.pair.place(self.idle())].is_none()
    }

    /// The permit counts from the last stamp that we heard, which was issued before we heard it.
    pub fn give_permit(
        &mut self,
        now: LocalTime,
        cycle: u64,
        detector: &Detector,
        out: &mut Outbox,
    ) -> Option<WritePermit> {
        let heard = detector.last_heard(self.writer)?;
        let timeout = detector.response_timeout(now).max(heard.report.response_timeout);
        let room = figures::room_for_a_command(timeout.min(out.timing.cycle), &out.timing);
        let span = (now - heard.at).min(out.timing.cycle) + room + self.pair.write_timeout;
        let (from, turn) = (heard.report.quote.stamp, self.turn);
        let ended_by = heard.patiently_at + out.timing.on_another_clock(span);
        let given = &mut self.permits[self.pair.place(self.writer)];
        let ended_by = given.map_or(ended_by, |earlier| earlier.ended_by.max(ended_by));
        *given = Some(Given { life: from.boot(), turn, ended_by });
        self.watch.ask(now, (self.epoch, cycle), detector, out);
        let idle = detector.last_heard(self.idle());
        let is_alone = idle.is_some_and(|idle| self.has_carried_out(&idle.report, Then::Wait));
        Some(WritePermit { turn, from, span, is_alone })
    }

    /// Does what is due. Returns whether the writer has just become ready for a lease.
    pub fn step(
        &mut self,
        now: Now,
        work: Work,
        last_switch: LocalTime,
        detector: &Detector,
        out: &mut Outbox,
    ) -> bool {
        if let Some(why) = self.reason_to_switch(now.local, work, last_switch, detector, out) {
            self.switch(now.local, why, detector, out);
        }
        self.outwait_the_old_writer(now, detector, out);
        let is_newly_ready = detector.last_heard(self.writer).is_some_and(|it| self.follow(it));
        self.give_orders(now.local, detector, out);
        is_newly_ready
    }

    /// Returns whether the writer has just answered its summons. One that has restarted is summoned again,
    /// since an order to be idle may still be on its way from an earlier turn.
    fn follow(&mut self, writer: &Heard) -> bool {
        let stamp = writer.report.quote.stamp;
        if self.stage.life() == Some(stamp.boot()) {
            return false;
        }
        let has_answered = self.has_carried_out(&writer.report, Then::Prepare);
        let stage =
            if has_answered { Stage::Ready(stamp, writer.progress()) } else { Stage::Summoned };
        if std::mem::replace(&mut self.stage, stage) != stage {
            self.watch.restart();
        }
        has_answered
    }

    fn idle(&self) -> GatewayId {
        self.pair.other(self.writer)
    }

    /// Whether the gateway has stood down from the last turn, and done at least that much since.
    fn has_carried_out(&self, report: &Report, then: Then) -> bool {
        report.pair.is_some_and(|pair| pair.stood_down >= Some(self.order(then)))
    }

    fn order(&self, then: Then) -> StandDown {
        StandDown { epoch: self.epoch, turn: self.turn - 1, then }
    }

    /// Whether the writer has committed a command in this turn.
    fn has_committed(&self, writer: &Heard) -> bool {
        let before = match self.stage {
            Stage::Summoned => return false,
            Stage::Ready(_, progress) => progress,
            Stage::Inherited(_) => None,
        };
        writer.progress() > before.max(Some((self.epoch, 0)))
    }

    fn reason_to_switch(
        &mut self,
        now: LocalTime,
        work: Work,
        last_switch: LocalTime,
        detector: &Detector,
        out: &mut Outbox,
    ) -> Option<Switch> {
        let (writer, spare) =
            (detector.last_heard(self.writer)?, detector.last_heard(self.idle())?);
        let (ours, theirs) = (writer.report.pair?, spare.report.pair?);
        let is_there = spare.report.quote.fence == self.epoch
            && spare.report.ready
            && now - spare.at < out.timing.cycle * figures::DOWN_CYCLES;
        let is_preferred = self.preferred.take() == Some(self.idle());
        if !is_there {
            return None;
        }
        let is_worse = theirs.unreached > ours.unreached && !self.pair.is_exclusive;
        let at_least = out.timing.cycle * if is_worse { figures::WORSE_SPARE_CYCLES } else { 0 };
        if !writer.report.ready
            || self.watch.has_failed(
                now,
                (writer, at_least),
                (spare, self.order(Then::Wait)),
                detector,
                out,
            )
        {
            return Some(Switch::WriterFailed);
        }
        let (can_begin, has_begun) = (theirs.revision >= out.revision, self.has_committed(writer));
        let has_had_time = now - self.began >= out.timing.cycle * figures::CURRENT_CYCLES;
        let is_stuck =
            matches!(self.stage, Stage::Ready(..)) && !has_begun && ours.revision < out.revision;
        if is_stuck && can_begin && has_had_time {
            return Some(Switch::WriterFailed);
        }
        // The writer may be the only one to have control's state.
        if theirs.is_leaving || !can_begin || !has_begun || work.lacking.contains(self.pair.first) {
            return None;
        }
        let is_fit = theirs.unreached <= ours.unreached
            && self.has_carried_out(&spare.report, Then::Wait)
            && now - spare.at < out.timing.cycle * figures::MISSED_CYCLES;
        let is_misplaced = out.near.contains(self.writer)
            && has_room_to_move(now, last_switch, spare, detector, out)
            && !out.near.contains(self.idle())
            && has_had_time
            && now >= self.settled_until
            && !self.has_lately_failed(now, spare, out);
        [
            (Switch::Leaving, ours.is_leaving),
            (Switch::DevicesLost, theirs.unreached < ours.unreached),
            (Switch::Ordered, is_preferred && is_fit),
            (Switch::Placement, is_misplaced && is_fit && !work.acting.contains(self.pair.first)),
        ]
        .into_iter()
        .find_map(|(why, holds)| holds.then_some(why))
    }

    fn has_lately_failed(&self, now: LocalTime, spare: &Heard, out: &Outbox) -> bool {
        self.failed.is_some_and(|(life, at)| {
            life == spare.report.quote.stamp.boot()
                && now - at < out.timing.cycle * figures::FAILED_WRITER_CYCLES
        })
    }

    fn switch(&mut self, now: LocalTime, why: Switch, detector: &Detector, out: &mut Outbox) {
        let has_failed = matches!(why, Switch::WriterFailed | Switch::DevicesLost);
        let life = detector.last_heard(self.writer).map(|heard| heard.report.quote.stamp.boot());
        self.failed = life.filter(|_| has_failed).map(|life| (life, now)).or(self.failed);
        let has_begun = detector.last_heard(self.writer).is_some_and(|it| self.has_committed(it));
        self.watch.false_starts += u32::from(!has_begun);
        self.watch.restart();
        let courtesy = if has_failed { Duration::ZERO } else { detector.response_timeout(now) * 2 };
        let stays = if why == Switch::Ordered { figures::ORDERED_WRITER_CYCLES } else { 0 };
        (self.courtesy_ends, self.settled_until) = (now + courtesy, now + out.timing.cycle * stays);
        (self.writer, self.turn, self.stage) = (self.idle(), self.turn + 1, Stage::Summoned);
        (self.began, self.next_order) = (now, now);
        out.tell(Event::Switched(self.writer, why));
    }

    /// Forgets the old writer's permit once it has surely ended, or that life has stood down from its turn.
    fn outwait_the_old_writer(&mut self, now: Now, detector: &Detector, out: &mut Outbox) {
        let (idle, epoch) = (self.idle(), self.epoch);
        let slot = &mut self.permits[self.pair.place(idle)];
        let Some(given) = *slot else { return };
        let has_stood_down = detector.last_heard(idle).is_some_and(|heard| {
            let order = heard.report.pair.and_then(|pair| pair.stood_down);
            heard.report.quote.stamp.boot() == given.life
                && order.is_some_and(|order| (order.epoch, order.turn) >= (epoch, given.turn))
        });
        let left = (given.ended_by - now.patient).max(self.courtesy_ends - now.local);
        if has_stood_down || left.is_zero() {
            *slot = None;
        } else {
            out.wake_at(now.local + left);
        }
    }

    /// Repeats each gateway's order until it has been carried out.
    fn give_orders(&mut self, now: LocalTime, detector: &Detector, out: &mut Outbox) {
        let heard = detector.last_heard(self.writer);
        let is_replaced = heard.is_some_and(|heard| self.has_committed(heard));
        let summons = (self.stage == Stage::Summoned).then_some((self.writer, Then::Prepare));
        let leave = (self.idle(), if is_replaced { Then::Idle } else { Then::Wait });
        let is_owed = |&(gateway, then): &(GatewayId, Then)| {
            detector.last_heard(gateway).is_some_and(|heard| {
                now - heard.at < out.timing.cycle * figures::DOWN_CYCLES
                    && heard.report.quote.fence == self.epoch
                    && !self.has_carried_out(&heard.report, then)
            })
        };
        let owed: Vec<_> = summons.into_iter().chain([leave]).filter(is_owed).collect();
        let is_urgent = !is_replaced;
        let again = if is_urgent {
            figures::probe_interval(detector.response_timeout(now))
        } else {
            out.timing.cycle
        };
        if !owed.is_empty() && out.fires(now, &mut self.next_order, again) {
            owed.into_iter()
                .for_each(|(to, then)| out.send(to, Message::StandDown(self.order(then))));
        }
        if summons.is_some() {
            // No command answers a summons.
            self.watch.ask(now, (self.epoch, u64::MAX), detector, out);
        }
        if is_replaced {
            self.watch.false_starts = 0;
        }
    }
}

/// On a slow network a switch takes about a second if it has the network to itself. So a move that can
/// wait does so until the line's last switch is over, and until the spare's machine has caught up.
fn has_room_to_move(
    now: LocalTime,
    last_switch: LocalTime,
    spare: &Heard,
    detector: &Detector,
    out: &Outbox,
) -> bool {
    let pause = out.timing.cycle * figures::SLOW_MOVE_CYCLES;
    let lived = Duration::from_millis(spare.report.quote.stamp.millis());
    !figures::is_slow(detector.response_timeout(now), out.timing.cycle)
        || now - last_switch >= pause && lived >= pause * 2
}
