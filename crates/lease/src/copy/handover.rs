//! Giving the line away: on an order, before stopping, or while our points are out of touch.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, GatewayId, LocalTime, Now, Stamp};

use super::Elector;
use super::succession::ring_from;
use crate::Message;
use crate::figures;
use crate::message::{Expiry, Occasion};
use crate::outbox::Outbox;

/// Why a handover was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    /// Only the holder can give the line away, and only a voter can ask for it.
    #[error("this copy is still starting")]
    Starting,
    /// There is no line to hand over.
    #[error("no majority holds the line")]
    NoHolder,
}

/// An order to give the line to another copy.
#[derive(Clone, Copy, Debug)]
pub(super) struct Handover {
    /// The epoch to be replaced.
    epoch: Epoch,
    /// The successor, or `None` for any.
    to: Option<CopyId>,
    /// Whether nobody ordered it, and it stands only while our points are out of touch.
    is_offer: bool,
    /// Whether a person ordered it.
    is_ordered: bool,
    ordered_at: LocalTime,
    /// Nobody is invited from then on.
    deadline: Option<LocalTime>,
    next_invite: LocalTime,
    answer: Option<Answer>,
}

/// An invited copy has told us its time.
#[derive(Clone, Copy, Debug)]
struct Answer {
    copy: CopyId,
    stamp: Stamp,
    heard_at: LocalTime,
}

impl Handover {
    fn new(now: LocalTime, epoch: Epoch, to: Option<CopyId>) -> Self {
        Self {
            epoch,
            to,
            is_offer: false,
            is_ordered: false,
            ordered_at: now,
            deadline: None,
            next_invite: now,
            answer: None,
        }
    }

    fn lapses_at(&self, lease: Duration) -> LocalTime {
        let latest = self.ordered_at + lease;
        self.deadline.map_or(latest, |deadline| deadline.min(latest))
    }

    /// The stamp was taken before we heard it, so the order lapses there no later than here.
    fn expiry_at(&self, copy: CopyId, lease: Duration) -> Option<Expiry> {
        let answer = self.answer.filter(|it| it.copy == copy)?;
        Some(Expiry { since: answer.stamp, after: self.lapses_at(lease) - answer.heard_at })
    }

    /// Unless one is named, each copy that votes is given a few cycles, and then the next.
    fn successor(&self, now: LocalTime, present: Copies, out: &Outbox) -> Option<CopyId> {
        let others = ring_from(self.epoch.owner(), out.roster).skip(1);
        let turn = (now - self.ordered_at).div_duration_f32(figures::current_for(out.timing.cycle))
            as usize;
        self.to.or_else(|| others.filter(|&copy| present.contains(copy)).cycle().nth(turn))
    }
}

impl Elector {
    /// Moves the line to another copy, or to any but its holder. Any voter can order this.
    pub fn hand_over(&mut self, now: Now, to: Option<CopyId>) -> Result<(), HandoverError> {
        self.hand_over_by(now, to, None)
    }

    /// The same, but the order lapses at its deadline.
    pub fn hand_over_by(
        &mut self,
        now: Now,
        to: Option<CopyId>,
        deadline: Option<LocalTime>,
    ) -> Result<(), HandoverError> {
        let epoch = self.held_epoch(now).filter(|epoch| !epoch.is_token());
        let member = if self.is_caught_up { self.role.member_mut() } else { None };
        let member = member.ok_or(HandoverError::Starting)?;
        let epoch = epoch.ok_or(HandoverError::NoHolder)?;
        let is_there_already = to == Some(epoch.owner());
        let handover =
            Handover { is_ordered: true, deadline, ..Handover::new(now.local, epoch, to) };
        member.handover = (!is_there_already).then_some(handover);
        self.out.wake_at(now.local);
        Ok(())
    }

    /// Asks a pair's writer to have itself replaced, once its doses have ended. The request may be lost,
    /// so repeat it until the gateway's reports show it. One that comes after the deadline is ignored.
    pub fn ask_to_yield(&mut self, writer: GatewayId, deadline: LocalTime) {
        if let Some(heard) = self.detector.last_heard(writer) {
            let expiry = Expiry { since: heard.report.quote.stamp, after: deadline - heard.at };
            self.out.send(writer, Message::Yield(expiry));
        }
    }

    /// Offers the line that we hold to that copy, or to any, unless it is on its way elsewhere.
    pub(super) fn give_away(&mut self, now: LocalTime, epoch: Epoch, to: Option<CopyId>) {
        if let Some(member) = self.role.member_mut() {
            member.handover.get_or_insert(Handover::new(now, epoch, to));
        }
    }

    /// Prepares to shut down: gives the line away if we have it, and stands for it no more.
    pub fn leave(&mut self, now: Now) {
        self.is_leaving = true;
        self.out.wake_at(now.local);
    }

    /// Whether stopping now would cost the line nothing that waiting could save. A holder's
    /// successor may need its vote, so that is only once the successor drives.
    pub fn may_stop(&self, now: Now) -> bool {
        let is_moving = self.newest_epoch() > self.detector.newest_obeyed();
        let has_heir = self.role.term().is_some() && self.present(now.local).len() > 1;
        !(has_heir
            || self.role.campaign().is_some()
            || is_moving && !self.detector.reach(now.local).is_empty())
    }

    /// Invites the successor until the line has moved, or until it is clear that it will not.
    pub(super) fn step_handover(&mut self, now: LocalTime) {
        let timing = self.out.timing;
        let stands_aside = self.stands_aside();
        let is_offer = !stands_aside && self.is_out_of_touch(now);
        let present = self.present(now);
        let Some(member) = self.role.member_mut() else { return };
        member.handover.take_if(|handover| handover.is_offer && !is_offer);
        if let Some(term) = member.office.term()
            && (stands_aside || is_offer)
        {
            member
                .handover
                .get_or_insert(Handover { is_offer, ..Handover::new(now, term.epoch, None) });
        }
        let stands = |handover: &Handover| {
            self.detector.newest_fence() <= handover.epoch && now < handover.lapses_at(timing.lease)
        };
        member.handover.take_if(|handover| !stands(handover));
        let Some(handover) = &mut member.handover else { return };
        if self.out.fires(now, &mut handover.next_invite, timing.retry)
            && let Some(successor) = handover.successor(now, present, &self.out)
        {
            let occasion = match handover.is_ordered {
                _ if is_offer && handover.to.is_none() => Occasion::OutOfTouch,
                true => Occasion::Ordered,
                false => Occasion::Leaving,
            };
            let expiry = handover.expiry_at(successor, timing.lease);
            self.out.send(successor, Message::Invite { epoch: handover.epoch, occasion, expiry });
        }
    }

    /// An order may have waited in our socket through a pause, and its giver have been told that it failed.
    pub(super) fn handle_invite(
        &mut self,
        now: LocalTime,
        from: CopyId,
        epoch: Epoch,
        occasion: Occasion,
        expiry: Option<Expiry>,
    ) {
        if occasion == Occasion::Ordered {
            let stamp = self.out.stamp(now);
            let Some(expiry) = expiry else {
                return self.out.send(from, Message::Invited { epoch, stamp });
            };
            if expiry.has_come(stamp) {
                return;
            }
        }
        self.home.ordered_from = (occasion == Occasion::Ordered).then_some(epoch);
        if let Some(member) = self.role.member_mut() {
            member.invitation = Some((epoch, now));
        }
    }

    pub(super) fn handle_invited(
        &mut self,
        now: LocalTime,
        copy: CopyId,
        epoch: Epoch,
        stamp: Stamp,
    ) {
        let handover = self.role.member_mut().and_then(|member| member.handover.as_mut());
        if let Some(handover) = handover.filter(|it| it.epoch == epoch) {
            handover.answer = Some(Answer { copy, stamp, heard_at: now });
            handover.next_invite = now;
            self.out.wake_at(now);
        }
    }
}
