//! Revisions of the line: proposing one, hearing of one in the log, and going on under its ids.
//!
//! The log knows points by name, so only the roles around it are renumbered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use baton_log::{Bounds, Operation, Register, Revise};
use baton_model::{Keeping, Line, Now, PointId, PointKind, Settlement, Signed, Transition};

use super::Replica;
use super::context::Context;
use crate::registers::{Purpose, Registers};
use crate::{Effect, Error, Notice, Request, Ticket, Version};

#[derive(Clone, Debug)]
pub(super) struct Revisions {
    /// The number of the newest that we run or have declined, and of the newest that we have announced.
    settled: u64,
    announced: u64,
    /// Those that the driver had yet to hear of when it made its last request.
    unheard: VecDeque<Arc<Transition>>,
}

impl Revisions {
    pub fn new(line: &Line) -> Self {
        Self { settled: line.revision.number, announced: 0, unheard: VecDeque::new() }
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    pub fn bring_up_to_date(&self, request: Request) -> Request {
        self.unheard.iter().fold(request, |request, it| request.renumbered(it))
    }

    pub fn note_driver_revised(&mut self) {
        self.unheard.pop_front().expect("the driver answers each notice once");
    }
}

/// Whether the log has a revision that we have yet to take up or decline.
pub(super) fn is_pending(cx: &Context) -> bool {
    cx.log.state().revision().is_some_and(|(number, _)| number > cx.revisions.settled)
}

pub(super) fn announce(cx: &mut Context) {
    let Revisions { settled, announced, .. } = cx.revisions;
    if let Some((number, signed)) =
        cx.log.state().revision().filter(|it| it.0 > settled.max(announced))
    {
        let signed = signed.clone();
        cx.revisions.announced = number;
        cx.effects.notify(Notice::Committed(number));
        cx.effects.push(Effect::Revision { number, signed });
    }
}

impl Replica {
    /// Begins to save a revision whose signature has been checked. `line` is what it says. The answer is an
    /// [`Effect::Written`], with [`Error::Condition`] if a saved value neither fits nor is as `settled` found it.
    pub fn handle_apply(
        &mut self,
        now: Now,
        signed: Arc<Signed>,
        line: &Line,
        settled: &[Settlement],
        note: Option<crate::Note>,
    ) -> Result<Ticket, Error> {
        self.take_input(now);
        self.opening.check_answering(&self.cx)?;
        let revise = entry_for(&self.cx, signed, line, settled)?.into();
        let ours = &*self.cx.line;
        let operation = match Keeping(ours, line).rests_on_forces() {
            true => Operation::ReviseUnlessForced(revise, self.control.forces.next_number() - 1),
            false => Operation::Revise(revise),
        };
        let request = baton_log::Request { note: note.map(Box::new), ..operation.into() };
        self.writes.submit(&mut self.cx, request, None)
    }

    /// Goes on under a later revision. The driver must have been given it first.
    pub fn handle_revision(&mut self, now: Now, transition: Arc<Transition>) {
        assert_eq!(transition.old.revision, self.cx.line.revision, "transitions come in order");
        self.take_input(now);
        // Whatever the log has applied is told under the old ids.
        self.advance();
        let ids = &transition.ids;
        self.cx.line = transition.new.clone();
        self.cx.halts = baton_model::Halts::new(&transition.new).into();
        self.cx.link.revise(&transition.new);
        self.streams.revise(&transition, now.local);
        self.change_nodes(&transition);
        self.renumber();
        self.shown.revise(&self.cx, &transition);
        self.writes.dated.renumber(ids);
        self.cx.spent.renumber(ids);
        self.control.revise(&mut self.cx);
        self.overrides.renumber(ids);
        self.survivor.renumber(&transition);
        self.halts.renumber(&transition);
        self.refresh_overrides();
        self.tell_direct_writes();
        self.actions.renumber(&mut self.cx, ids);
        self.cx.revisions.unheard.push_back(transition);
        self.settle(self.cx.line.revision.number);
    }

    fn change_nodes(&mut self, Transition { old, new, .. }: &Transition) {
        let (now, roster) = (self.cx.now, new.roster());
        let gone = old
            .roster()
            .copy_ids()
            .filter(|&it| old.fate_in(new, it.into()) == baton_model::Fate::Forgotten);
        for it in gone.clone() {
            self.cx.peers.meet(now.local, it);
        }
        self.cx.log.handle_roster(now, roster, gone.collect());
        self.eras.grow_to(self.streams.len());
        self.disk.revise(roster);
        self.reports.revise(roster);
    }

    /// Whether the log has committed the entry that leaves it to the voters of this number.
    pub fn has_changed_voters(&self, number: u32) -> bool {
        self.cx.log.state().in_sync().numbers == [number; 2]
    }

    /// The revision of an [`Effect::Revision`] has been taken up, or is not going to be.
    pub fn handle_checked(&mut self, now: Now, number: u64) {
        self.take_input(now);
        self.settle(number);
    }

    fn settle(&mut self, number: u64) {
        self.cx.revisions.settled = number.max(self.cx.revisions.settled);
        self.control.end_refresh(&mut self.cx);
    }

    /// Whether the log has a revision that this copy has yet to take up, and so refuses its writes.
    pub fn awaits_revision(&self) -> bool {
        is_pending(&self.cx)
    }

    /// The newest revision in the log, and its number.
    pub fn logged_revision(&self) -> Option<(u64, &Arc<Signed>)> {
        self.cx.log.state().revision()
    }

    /// The saved values of points that the line no longer has. Each comes back with its name.
    pub fn dormant_values(&self) -> BTreeMap<String, f64> {
        let (state, registers) = (self.cx.log.state(), &self.cx.registers);
        let is_dormant = |&(name, it): &(&str, _)| {
            registers.purpose(it).is_none()
                && !name.contains(' ')
                && state.at(it).version != Version::INITIAL
        };
        state
            .names()
            .filter(is_dormant)
            .map(|(name, it)| (name.into(), state.at(it).value))
            .collect()
    }
}

fn entry_for(
    cx: &Context,
    signed: Arc<Signed>,
    line: &Line,
    settled: &[Settlement],
) -> Result<Revise, Error> {
    let (state, registers) = (cx.log.state(), Registers::new(line, cx.log.state()));
    let register = |point| registers.of(Purpose::Point(point));
    let (mut values, mut conditions) = (BTreeMap::new(), Vec::new());
    for &Settlement { ref point, from, to } in settled {
        let Some((point, register)) =
            line.catalog.find(point).and_then(|it| Some((it, register(it)?)))
        else {
            continue;
        };
        let cell = state.at(register);
        if cell.version != Version::INITIAL
            && let Some(ours) = cx.registers.point(register)
            && cx.line.catalog.as_used(ours, cell.value) != from
        {
            return Err(Error::Condition(ours));
        }
        values.insert(point, to);
        conditions.push((register, state.as_read(register).version));
    }
    let at_stake = Keeping(&cx.line, line).at_stake().into_iter();
    let at_stake = at_stake.filter_map(|it| cx.registers.of(Purpose::Point(it)));
    conditions.extend(at_stake.map(|it| (it, state.as_read(it).version)));
    values.extend(line.marks(|point| values.get(&point).copied()));
    let narrowed = narrowed(&cx.line, line).filter(|it| !values.contains_key(it));
    let bounds = narrowed.filter_map(|it| Some((line.catalog.domain(it).into(), register(it)?)));
    Ok(Revise {
        number: line.revision.number,
        signed,
        names: registers.next_to_declare(),
        bounds: grouped(&Vec::from_iter(bounds)),
        values: values.iter().filter_map(|(&it, &value)| Some((register(it)?, value))).collect(),
        conditions,
    })
}

/// The written points of `new` that may have been given a value which they no longer take.
fn narrowed(old: &Line, new: &Line) -> impl Iterator<Item = PointId> {
    new.catalog.range_of(PointKind::Written).map(PointId).filter(|&point| {
        let was = old.catalog.find(new.catalog.point(point).name);
        was.filter(|&it| old.catalog.kind(it) == PointKind::Written).is_none_or(|was| {
            let (was, now) = (old.catalog.domain(was), new.catalog.domain(point));
            now.min > was.min || now.max < was.max || now.is_whole && !was.is_whole
        })
    })
}

fn grouped(each: &[(Bounds, Register)]) -> Vec<(Bounds, Vec<Register>)> {
    let group = |alike: &[(Bounds, Register)]| (alike[0].0, alike.iter().map(|it| it.1).collect());
    each.chunk_by(|one, next| one.0 == next.0).map(group).collect()
}
