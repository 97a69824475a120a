//! Where each input goes: a message, a request or a tick.

use baton_model::{BootId, CopyId, GatewayId};

use super::reseeds::Reseed;
use super::{Replica, control, overrides, spent};
use crate::message::{Message, Part};
use crate::stream::{Delivery, Mark};
use crate::{Effect, Event, Notice, Request, Standing};

/// A heartbeat goes at one tick in so many, unless it has news.
const HEARTBEAT_TICKS: u64 = 3;

/// Inputs.
impl Replica {
    /// Whether every id in a part exists here.
    pub(super) fn fits(&self, part: &Part) -> bool {
        match part {
            Part::Receipt { stream, .. } | Part::Newest { stream, .. } => {
                *stream < self.streams.len()
            }
            Part::Page { stream, delivery } => self.streams.fits(*stream, &delivery.page),
            _ => true,
        }
    }

    pub(super) fn hear_copy(&mut self, from: CopyId, message: Message) {
        let is_for_us = message.to == Some(self.cx.boot);
        // What is meant for our last life is older than anything that the copy has said to this one.
        let is_straggler = !is_for_us && message.to.is_some() && self.cx.peers.knows_us(from);
        if !is_straggler {
            self.note_life(from, message.from, is_for_us);
        }
        for part in message.parts.into_iter().filter(|it| is_for_us || matches!(it, Part::Log(_))) {
            self.take_from_copy(from, part);
        }
        if self.cx.link.take_headway(from) {
            self.cx.log.note_headway(self.cx.now, from);
        }
    }

    fn note_life(&mut self, of: CopyId, life: BootId, is_for_us: bool) {
        if self.cx.link.meet(of.into(), life) {
            self.cx.peers.meet(self.cx.now.local, of);
            self.opening.begin_pacing(self.cx.now.local);
            self.send_heartbeat(of, true);
        }
        self.cx.peers.hear(self.cx.now.local, of, is_for_us);
    }

    fn take_from_copy(&mut self, from: CopyId, part: Part) {
        let cx = &mut self.cx;
        if matches!(&part, Part::Packet(it) if it.is_full_piece()) {
            cx.log.note_piece(cx.now, from);
        }
        match part {
            Part::Log(_) | Part::Packet(_) if !self.start.has_begun() => {}
            Part::Log(message) => self.take_log_message(from, *message),
            Part::Packet(packet) => {
                match cx.link.take_packet(cx.now.local, from, packet, cx.log.pacer_mut()) {
                    None => {}
                    Some(Ok(message)) => self.take_log_message(from, message),
                    Some(Err(_)) => cx.effects.report(Event::Misfit(from.into())),
                }
            }
            Part::Heartbeat { condition, remembered } => {
                cx.peers.note_condition(from, condition);
                self.disk.note_own_word(
                    cx.now.local,
                    from,
                    &remembered,
                    condition.standing > Standing::CatchingUp,
                );
                self.disk.remember(cx, &remembered);
            }
            Part::Receipt { stream, receipt } => {
                self.streams.take_receipt(cx, from, stream, receipt)
            }
            Part::Page { stream, delivery } => self.take_page(stream, &delivery),
            Part::Newest { stream, mark } => self.take_newest(stream, mark),
            Part::Report { .. } | Part::Remembered { .. } | Part::Unheard => {
                cx.effects.report(Event::Misfit(from.into()))
            }
        }
    }

    /// The next input may be a write, which must not go by numbers that a snapshot has changed.
    fn take_log_message(&mut self, from: CopyId, message: baton_log::Message) {
        let cx = &mut self.cx;
        cx.link.drop_settled(cx.roster(), from, &message);
        let has_snapshot = message.has_snapshot();

        if message.is_survey() {
            self.freshness.join_survey(cx, from);
        }
        cx.log.handle_message(cx.now, from, message);
        if has_snapshot {
            self.renumber();
        }
    }

    pub(super) fn hear_gateway(&mut self, from: GatewayId, message: Message) {
        let is_for_us = message.to == Some(self.cx.boot);
        if self.cx.link.meet(from.into(), message.from) || !is_for_us {
            self.reports.report_to(&mut self.cx, (&self.eras, &self.disk), from);
        }
        if is_for_us {
            for part in message.parts.into_iter() {
                match part {
                    Part::Page { stream, delivery } => self.take_page(stream, &delivery),
                    Part::Newest { stream, mark } => self.take_newest(stream, mark),
                    Part::Remembered { positions, vouches, landmarks } => {
                        self.disk.remember(&mut self.cx, &positions);
                        self.reports.note_answer(self.cx.now.local, from, vouches, landmarks);
                    }
                    Part::Unheard => self.reports.note_unheard(self.cx.now.local, from),
                    _ => self.cx.effects.report(Event::Misfit(from.into())),
                }
            }
        }
    }

    pub(super) fn take_request(&mut self, request: Request) {
        let Self { cx, survivor, .. } = self;
        match request {
            Request::Refresh(epoch) => {
                if epoch.is_token() {
                    self.overrides.token_epoch = epoch;
                }
                self.refresh_survivor();
                self.control.refresh(&mut self.cx, epoch);
            }
            Request::Revised => cx.revisions.note_driver_revised(),
            Request::RaiseCeiling(to) => self.ceiling.raise(cx, to),
            Request::Taken { asked, id, base } => {
                self.halts.note_taken(asked);
                survivor.note_taken(cx, asked, id, base);
            }
            Request::Computed { epoch, gateway, cycle, values } => {
                self.streams.take_computed(cx, epoch, gateway, cycle, &values);
            }
            Request::Spent(stops) => {
                cx.spent.note(&cx.halts, stops);
                spent::tell(cx, false);
            }
            Request::Saved(stops) => self.overrides.note_saved(stops),
            Request::Save(reply) => control::save(cx, survivor, reply),
            Request::Append(lines) => super::books::append(cx, lines),
            Request::Journal(changes) => super::raisings::pass_on(cx, changes),
            Request::Forces(news) => self.control.forces.save_news(cx, &news),
            Request::InUse(in_use) => self.overrides.note_missed(cx, in_use),
            Request::Overrides(gateway, all) => self.overrides.note_held(cx, gateway, all),
            Request::Room(room) => cx.log.pacer_mut().room = room,
            Request::Outcome(id, outcome) => self.actions.take_outcome(cx, id, outcome),
            Request::Refill(from, refill) => self.refills.take(cx, from, refill),
            Request::Survive { number, reseed } => {
                let number = self.reports.number_token(cx, (&self.eras, &self.disk), number);
                cx.token = Some(number);
                self.reseed = Reseed::new(reseed);
                self.refresh_survivor();
            }
            Request::StopSurviving => {
                cx.token = None;
                cx.effects.notify(Notice::Rejoined);
                self.overrides.rejoin();
                self.reseed.stop(cx);
            }
        }
    }

    pub(super) fn tick(&mut self) {
        self.ticks += 1;
        let Self { cx, reports, .. } = self;
        cx.link.tick(cx.now.local, cx.log.links());
        let (now, ours) = (cx.now.local, self.condition);
        cx.log.set_host_busy(cx.peers.are_half(now, ours, |it| it.is_host_busy));
        cx.log.set_short_of_cores(cx.peers.are_half(now, ours, |it| it.is_short_of_cores));
        self.disk.tick(cx);
        self.freshness.tick(cx);
        self.actions.tick(cx);
        self.start.tick(cx, reports);

        self.reseed.tick(cx, reports);
        self.refills.tick(cx);
        let are_receipts_due = self.streams.tick(cx);
        reports.tick(cx, (&self.eras, &self.disk), are_receipts_due);
        if self.freshness.is_in_touch(cx, cx.now.local) {
            cx.effects.push(Effect::Notice(Notice::InTouch));
        }
        self.overrides.tick(cx);
        if overrides::is_table_pending(cx) {
            cx.effects.push(Effect::Notice(Notice::TablePending));
        }
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS * u64::from(cx.log.thrift()))
            || !(cx.is_caught_up() || cx.log.is_sparing())
        {
            for peer in cx.others() {
                self.send_heartbeat(peer, !self.cx.link.has_met(peer));
            }
        }
        self.refresh_survivor();
        self.tick_streams(are_receipts_due);
    }

    pub(super) fn send_heartbeat(&mut self, to: CopyId, wakes: bool) {
        let part = Part::Heartbeat {
            condition: self.condition,
            remembered: self.disk.remembered().into(),
        };
        if wakes { self.cx.link.greet(to, part) } else { self.cx.link.post(to, part) }
    }
}

/// Measured and computed points.
impl Replica {
    fn take_newest(&mut self, stream: usize, mark: Mark) {
        self.hear_origin(stream, mark);
        self.send_receipt(stream, false);
    }

    fn take_page(&mut self, stream: usize, delivery: &Delivery) {
        match delivery.relayed {
            true => self.eras.hear(&mut self.cx, stream, delivery.page.mark.era),
            false => self.hear_origin(stream, delivery.page.mark),
        }
        if self.streams.take_page(&self.cx, &self.eras, stream, delivery) {
            self.opening.note_progress(self.cx.now.local);
        }
        self.send_receipt(stream, false);
    }

    fn hear_origin(&mut self, stream: usize, mark: Mark) {
        let Self { cx, eras, disk, .. } = self;
        eras.hear(cx, stream, mark.era);
        if let Some(behind) = self.streams.hear_origin(cx, eras, stream, mark) {
            self.reports.report_to(cx, (eras, disk), behind);
        }
    }

    /// A stream's values may be shown from the moment that its era is committed.
    pub(super) fn follow_eras(&mut self) {
        for stream in self.eras.follow_log(&mut self.cx) {
            self.send_receipt(stream, false);
        }
    }

    fn send_receipt(&mut self, stream: usize, is_due: bool) {
        let share = self.opening.admitted_share(&self.cx);
        self.streams.send_receipt(&mut self.cx, &self.eras, stream, share, is_due);
    }

    fn tick_streams(&mut self, are_receipts_due: bool) {
        for stream in 0..self.streams.len() {
            if let Some(newest) = self.streams.computed_up_to(stream) {
                self.hear_origin(stream, newest);
            }
            if self.ticks.is_multiple_of(self.cx.log.thrift().into()) {
                self.streams.publish(&mut self.cx, &self.eras, stream);
            }
            self.send_receipt(stream, are_receipts_due);
        }
    }
}
