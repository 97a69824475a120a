//! What follows in the roles from what the log does.

use std::iter;

use baton_log::{Cell, Change, Operation};

use super::context::Context;
use super::{Replica, writes};
use crate::message::Part;
use crate::registers::{Purpose, Registers};
use crate::{Effect, Event, Notice, Standing, Version};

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
    pub(super) fn refresh_survivor(&mut self) {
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
            if cx.registers.take_next(cx.log.state()) {
                declare_next(cx);
            } else {
                self.renumber();
            }
        }
        self.control.follow(&mut self.cx, &effects);
        for effect in effects {
            self.perform(effect, &log);
        }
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
        if let Some(id) = action {
            self.actions.follow(cx, id);
        }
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
        declare_next(cx);
        super::renewals::ask(cx);
        super::fits::ask(cx);
        self.follow_eras();
    }
}

fn declare_next(cx: &mut Context) {
    cx.chores.retain(|it| !matches!(it, Operation::Declare(_)));
    let names = cx.registers.next_to_declare();
    if !names.is_empty() {
        cx.chores.add(Operation::Declare(names));
    }
}
