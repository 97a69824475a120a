//! Where each message goes, and what follows in the roles from what the log does.

use std::{iter, mem};

use baton_log::{Cell, Change, Operation};
use baton_model::{BootId, CopyId, GatewayId};

use super::reseeds::Reseed;
use super::{Replica, control, overrides, spent, writes};
use crate::message::{Condition, Message, Part};
use crate::registers::{Purpose, Registers};
use crate::stream::{Delivery, Mark};
use crate::{Effect, Event, Notice, Request, Standing, Version};

/// A heartbeat goes at one tick in so many, unless it has news.
const HEARTBEAT_TICKS: u64 = 3;
/// So many names are declared by one entry, which keeps that far below the largest request.
pub(super) const MOST_DECLARED: usize = 2_000;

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
        for part in message.parts.into_iter().filter(|_| is_for_us) {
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
            Request::Spent(key, points) => {
                cx.spent.note(&cx.halts, key, points);
                spent::tell(cx, false);
            }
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
        cx.log.set_host_busy(cx.peers.is_half_busy(cx.now.local, self.condition));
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
            cx.others().for_each(|peer| self.send_heartbeat(peer, !self.cx.link.has_met(peer)));
        }
        self.refresh_survivor();
        self.tick_streams(are_receipts_due);
    }

    fn send_heartbeat(&mut self, to: CopyId, wakes: bool) {
        let part = Part::Heartbeat {
            condition: self.condition,
            remembered: self.disk.remembered().into(),
        };
        if wakes { self.cx.link.greet(to, part) } else { self.cx.link.post(to, part) }
    }
}

/// What the log does.
impl Replica {
    /// Every role looks at its work, once all waiting inputs are in.
    pub(super) fn advance(&mut self) {
        let may_fetch =
            || self.opening.admitted_points(&self.cx) as usize >= self.cx.written_points().len();
        if !self.start.has_begun() && may_fetch() {
            self.start.begin(&self.cx, &self.reports);
        }
        if !self.start.has_begun() {
            self.advance_start(&self.cx.log.status());
        }
        self.survivor.advance(&mut self.cx, &mut self.overrides);
        // The rest of a start waits for our disk.
        let is_starting = self.condition.public_standing < Standing::Serving;
        if is_starting && self.cx.log.has_input() && self.cx.log.status().is_serving {
            self.cx.log.hurry_save(self.cx.now);
        }
        while self.start.has_begun() {
            let cx = &mut self.cx;
            self.overrides.report(cx);
            cx.chores.submit(cx.now, &mut cx.log);
            if cx.log.is_relaxed() {
                cx.log.set_present(self.start.present(cx));
            }
            cx.log.set_holder(self.control.is_refreshing().then_some(cx.me).or(self.eras.holder()));
            cx.link.prefer(cx.log.fetching_holder());
            let effects = Vec::from_iter(iter::from_fn(|| cx.log.poll_effect()));
            let log = self.perform_all(effects);
            self.disk.advance(&self.cx, &log);
            self.freshness.advance(&self.cx, &log);
            self.advance_start(&log);
            if !self.cx.log.has_input() {
                break;
            }
        }
        super::revisions::announce(&mut self.cx);
        self.actions.answer(&mut self.cx);
        self.control.list_sources(&mut self.cx);
        self.halts.advance(&mut self.cx);
        self.refresh_overrides();
        self.tell_direct_writes();
    }

    pub(super) fn refresh_overrides(&mut self) {
        self.overrides.refresh(&mut self.cx, self.survivor.unfinished_points());
    }

    pub(super) fn tell_direct_writes(&mut self) {
        let mut all = Vec::from_iter(self.halts.overdue().chain(self.survivor.sent()));
        all.sort_by(|a, b| b.asked.precedes(a.asked).cmp(&a.asked.precedes(b.asked)));
        let names = Vec::from_iter(all.iter().map(|it| (it.asked, it.revision)));
        if names != self.direct {
            self.cx.effects.notify(Notice::Direct(all.into_iter().cloned().collect()));
            self.direct = names;
        }
    }

    /// The survivor tells control how far the log goes, so control must first have the entries that the inputs so far have committed.
    fn refresh_survivor(&mut self) {
        if self.cx.is_surviving() && self.start.has_begun() {
            let effects = self.cx.log.take_ready_effects();
            self.perform_all(effects);
        }
        self.refresh_overrides();
    }

    fn perform_all(&mut self, effects: Vec<baton_log::Effect>) -> baton_log::Status {
        let cx = &mut self.cx;
        let log = cx.log.status();
        if !cx.registers.undeclared.is_empty() && !cx.registers.are_all_of(cx.log.state()) {
            self.renumber();
        }
        self.control.follow(&mut self.cx, &effects);
        effects.into_iter().for_each(|effect| self.perform(effect, &log));
        log
    }

    fn perform(&mut self, effect: baton_log::Effect, log: &baton_log::Status) {
        use baton_log::Effect::*;
        let cx = &mut self.cx;
        match effect {
            Send(to, message) if message.is_quiet() => cx.link.post(to, Part::Log(message.into())),
            Send(to, message) => cx.link.greet(to, Part::Log(message.into())),
            Carry(to, subject, message) => {
                cx.link.carry(cx.now.local, to, subject, &message, cx.log.pacer())
            }
            Save(save) => {
                self.disk.begin_save(cx.now.local, log);
                let ack = cx.log.take_acknowledgement();
                let then_send =
                    ack.map(|(to, it)| (to.into(), cx.link.address(to, Part::Log(it.into()))));
                cx.effects.push(Effect::Save { save, then_send });
            }
            Applied(change) => self.apply(change),
            Replaced => self.take_whole_state(),
            Answer(ticket, answer) => {
                let result = writes::accepted(cx, answer);
                cx.chores.take_answer(ticket, answer.is_ok());
                self.writes.take_answer(cx, ticket, result);
                self.actions.take_answer(cx, ticket, result);
                self.overrides.take_answer(cx, ticket, answer.is_ok());
            }
            Level(at) => {
                self.freshness.note_level(cx.now.local, at);
                self.shown.note_level(at);
                // The log now has whatever of that was saved.
                if !cx.is_surviving() {
                    cx.log.disinherit(cx.now);
                    self.refresh_overrides();
                }
                self.control.note_level(&mut self.cx, at);
            }
            Event(event) => self.take_event(event),
        }
    }

    fn take_event(&mut self, event: baton_log::Event) {
        let event = match event {
            baton_log::Event::Opened(view) => Event::Leading(view),
            baton_log::Event::Ended(view) => Event::Resigned(view),
            baton_log::Event::Serving => return,
            baton_log::Event::Forked => {
                self.fall();
                Event::MissedReseed
            }
            baton_log::Event::GaveUpUnsaved => Event::MissedReseed,
            baton_log::Event::DiskFailing(error) => Event::DiskFailing(error),
            baton_log::Event::DiskRecovered => Event::DiskRecovered,
        };
        self.cx.effects.report(event);
    }

    fn apply(&mut self, change: Change) {
        super::books::announce_records(&mut self.cx, &change);
        self.overrides.note_change(&self.cx, &change);
        let Change { position, through, values, own_versions, is_merge, lost, action, .. } = change;
        let current_at = self.freshness.current_at(&self.cx);
        let current_at =
            self.freshness.in_doubt_since().map_or(current_at, |it| it.min(current_at));
        let wait = (self.disk.save_with(position), current_at);
        let mut has_misfits = false;
        for &(register, value) in &values {
            match self.cx.registers.purpose(register) {
                Some(Purpose::Point(point)) => {
                    let version =
                        own_versions.get(&register).copied().unwrap_or(Version::of(position));
                    self.shown.show(&self.disk, wait, point, Cell { version, value });
                    has_misfits |= super::fits::fitted(&self.cx, point, value).is_some();
                    if is_merge || through != Some(self.cx.me) {
                        self.writes.note_rival(&self.cx, point);
                    }
                }
                Some(Purpose::Era(_)) => self.follow_eras(),
                _ => {}
            }
        }
        let cx = &mut self.cx;
        for &(register, cell) in &change.renewed {
            if let Some(point) = cx.registers.point(register) {
                self.shown.show(&self.disk, wait, point, cx.or_initial(point, cell));
            }
        }
        if !change.renewed.is_empty() {
            super::renewals::ask(cx);
        }
        if has_misfits || !change.renewed.is_empty() {
            super::fits::ask(cx);
        }
        action.into_iter().for_each(|id| self.actions.follow(cx, id));
        if is_merge && !values.is_empty() {
            cx.effects.report(Event::WritingAgain(values.len()));
        }
        self.report_conflicts(lost);
    }

    fn report_conflicts(&mut self, lost: Vec<(baton_log::Register, f64)>) {
        let cx = &mut self.cx;
        for (register, unsaved) in lost {
            if let Some(point) =
                cx.registers.point(register).filter(|&it| cx.cell(it).value != unsaved)
            {
                let saved = cx.cell(point).value;
                cx.effects.report(Event::Conflict { point, unsaved, saved });
            }
        }
    }

    /// Any register may have changed.
    pub(super) fn take_whole_state(&mut self) {
        self.disk.note_replaced();
        let Self { cx, disk, .. } = self;
        self.overrides.note_replaced();
        let wait = (disk.next_save(), self.freshness.current_at(cx));
        for point in cx.written_points() {
            self.shown.show(disk, wait, point, cx.as_read(point));
            self.writes.note_rival(cx, point);
        }
        self.actions.follow_all(cx);
        super::renewals::ask(cx);
        super::fits::ask(cx);
        cx.effects.push(Effect::Recorded(crate::Recorded::Unknown));
        self.refresh_overrides();
    }

    pub(super) fn renumber(&mut self) {
        self.cx.registers = Registers::new(&self.cx.line, self.cx.log.state());
        self.declare();
    }

    /// Asks for the registers and renewals that our configuration needs and the log lacks.
    pub(super) fn declare(&mut self) {
        let cx = &mut self.cx;
        cx.chores.retain(|it| !matches!(it, Operation::Declare(_)));
        if let Some(names) = cx.registers.undeclared.chunks(MOST_DECLARED).next() {
            cx.chores.add(Operation::Declare(names.into()));
        }
        super::renewals::ask(cx);
        super::fits::ask(cx);
        self.follow_eras();
    }
}

/// Starting.
impl Replica {
    fn advance_start(&mut self, log: &baton_log::Status) {
        self.ceiling.advance(&mut self.cx, log);
        let has_joined = log.is_serving && self.disk.has_joined();
        if self.cx.standing < Standing::Serving && has_joined {
            let save =
                *self.catching_up_to.get_or_insert(self.shown.last_save().unwrap_or_default());
            // If we may not rise yet, more may have been saved by the time that we may.
            let has_shown_all =
                self.catching_up_to.take_if(|_| self.disk.has_synced(save)).is_some();
            if has_shown_all {
                self.start.rise(&mut self.cx, log.joined);
                self.streams.open(&self.eras);
                self.opening.note_progress(self.cx.now.local);
                self.freshness.survey(&mut self.cx);
                self.cx.effects.notify(Notice::Standing(self.cx.standing));
            }
        }
        let Self { cx, eras, disk, opening, .. } = self;
        opening.advance(cx, eras, &mut self.freshness, &self.streams);
        self.reports.advance(cx, (eras, disk), log.promised.reseed());
        let condition = Condition {
            standing: cx.standing,
            public_standing: opening.public_standing(cx),
            has_joined,
            has_lost_data: log.loss.is_some(),
            is_host_busy: self.condition.is_host_busy,
            // One that is heard and hears too few can save nothing, and control must not wait for it.
            has_table: !cx.log.table().is_empty()
                && (cx.log.status().leader.is_some()
                    || !cx.peers.is_cut_off(cx.now.local, cx.roster(), cx.me)),
        };
        if mem::replace(&mut self.condition, condition) != condition {
            self.cx.others().for_each(|peer| self.send_heartbeat(peer, true));
        }
    }

    fn fall(&mut self) {
        self.catching_up_to = None;
        if self.start.fall(&mut self.cx) {
            self.cx.effects.notify(Notice::Standing(Standing::CatchingUp));
        }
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
    fn follow_eras(&mut self) {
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
