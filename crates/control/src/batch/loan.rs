//! What a resume puts back, and nothing else restores a request. A hold, a stop or an abort changes no value, so a phase
//! that it calls only borrows the points by which the batch moves its equipment, and so does one that is run by hand.
//! The record says how they were found. It has the batch's own motors too, which no step is there to start again after a trip.
//! A step that is cut short leaves rest in the place of all that it could ask.

use baton_model::{
    Actuators, BatchState, BatchUnit, Binding, Command, Phase, PointId, PointKind, Writer, as_shown,
};

use super::phase::PhaseBlock;
use super::stops::is_stopped_by_force;
use super::{BatchBlock, Entry, Values, request_at_rest};
use crate::Offer;
use crate::carry::Scope;
use crate::last_stage::Work;
use crate::layout::{Layout, Slot};
use crate::owners::Output;
use crate::program::{Kind, Link, kind_of};
use crate::scan::Scan;
use crate::state::Cell;

/// One written point by which phases move owned equipment.
#[derive(Debug)]
pub struct Loan {
    name: String,
    point: PointId,
    moves: Actuators,
    slot: Slot,
    kind: Option<Kind>,
    /// Whether a hold's phase can change it.
    is_borrowed: bool,
    is_a_batchs_motor: bool,
    /// There is none if nothing would keep what it moves still while it was put back.
    rest: Option<f64>,
    is_lent: Cell<bool>,
    found: Cell<f64>,
}

impl Loan {
    /// There is none for `shared` equipment, which another unit may have by the resume.
    pub fn all(layout: &mut Layout<'_>, config: &BatchUnit, shared: &Actuators) -> Box<[Self]> {
        let line = layout.line;
        let mut of_the_batch =
            Actuators::from_iter(line.train(config).flat_map(|it| &it.owns).copied());
        of_the_batch.extend(config.phases.iter().flat_map(|it| &it.equipment.leaves_to_batch));
        let mut all = Vec::new();
        for request in config.requests.iter().filter(|it| it.moves.is_disjoint(shared)) {
            let (point, target) = (request.point, Binding::Point(request.point));
            let borrows = |phase: &Phase| {
                let can_change = !request.moves.is_disjoint(&phase.equipment.owns)
                    || phase.targets().any(|it| it == target);
                can_change && !phase.on.is_empty()
            };
            let is_borrowed = config.phases.iter().any(borrows);
            let kind = Output::of(line, target).map(|output| kind_of(line, point, output));
            let is_a_batchs_motor =
                kind == Some(Kind::Command) && !request.moves.is_disjoint(&of_the_batch);
            // The last stage keeps a `.MAN`.
            if line.catalog.kind(point) == PointKind::Written
                && let Some(rest) = request_at_rest(line, point)
            {
                let name = line.catalog.name(point).to_string();
                let (slot, _named) = (layout.slot(point), layout.name(Scope::Item(&name)));
                let (is_lent, found) = (layout.cell(), layout.cell());
                let any_holds =
                    request.moves.iter().any(|id| line.actuators[id.index()].safe.is_none());
                let rest = (!any_holds || kind == Some(Kind::Command)).then_some(rest);
                all.push(Self {
                    name,
                    point,
                    moves: request.moves.clone(),
                    slot,
                    kind,
                    is_borrowed,
                    is_a_batchs_motor,
                    rest,
                    is_lent,
                    found,
                });
            }
        }
        all.into()
    }

    /// What it adds to a line of the record, at most.
    pub fn bytes(&self) -> usize {
        self.name.len() + 2 * size_of::<f64>()
    }

    fn at_rest(&self) -> Option<(String, f64)> {
        Some((self.name.clone(), self.rest?))
    }

    fn set_by_hand(&self, scan: &Scan<'_>) -> Option<f64> {
        let (value, stop) = (scan.setting(self.slot), Command::Stop.value());
        if self.kind == Some(Kind::Command) && is_stopped_by_force(scan, self.point) {
            return Some(stop);
        }
        // A blank state gets each point's last write. One that is a person's is later than any that a phase has saved.
        let is_a_persons = |offer: &Offer| {
            scan.section.point_of(offer) == self.point && offer.setting.writer != Writer::Control
        };
        let is_written = scan.is_written(self.slot)
            && (!scan.is_start || scan.step.offers.iter().any(is_a_persons));
        is_written.then_some(value)
    }
}

impl BatchBlock {
    /// Call this as a batch ceases to run.
    pub(super) fn lend(&self, scan: &mut Scan<'_>, is_a_hold: bool) {
        // The loans have the batch's values, and not those of a phase by hand.
        if let Some(position) = self.phase_by_hand(scan) {
            for point in &self.phases[position].plain_points {
                point.keep_for_the_resume(scan);
            }
        }
        self.lend_some(scan, |loan, value| {
            let is_running = loan.is_a_batchs_motor && value != Command::Stop.value();
            (loan.is_borrowed || is_running) && (is_a_hold || loan.kind == Some(Kind::Mode))
        });
    }

    /// Call this before a phase that can move these is run by hand.
    pub(super) fn lend_by_hand(&self, scan: &mut Scan<'_>, moves: &Actuators) {
        self.lend_some(scan, |loan, _| !loan.moves.is_disjoint(moves));
        // The rest are in a vessel that the batch is about to take.
        let rest =
            self.loans.iter().filter(|it| !it.moves.is_disjoint(moves) && !scan.get(it.is_lent));
        self.enter_loans(scan, rest.filter_map(Loan::at_rest).collect());
    }

    fn lend_some(&self, scan: &mut Scan<'_>, is_chosen: impl Fn(&Loan, f64) -> bool) {
        let mut values = Values::new();
        for loan in self.loans.iter().filter(|loan| self.has_vessels_of(scan, &loan.moves)) {
            // A resume may have given it back in this very step.
            let value = loan.set_by_hand(scan).or(scan.asked(loan.slot));
            let value = value.or(self.wanted_command(scan, loan.point));
            let value = value.unwrap_or(scan.setting(loan.slot));
            if !scan.get(loan.is_lent) && is_chosen(loan, value) {
                values.push((loan.name.clone(), value));
            }
        }
        self.enter_loans(scan, values);
    }

    /// A step that can move these is cut short, and what it has asked ends with it.
    pub(super) fn rest_loans(&self, scan: &mut Scan<'_>, moves: &Actuators) {
        let loans = self.loans.iter().filter(|loan| loan.moves.is_subset(moves));
        self.enter_loans(scan, loans.filter_map(Loan::at_rest).collect());
    }

    fn enter_loans(&self, scan: &mut Scan<'_>, values: Values) {
        if !values.is_empty() {
            self.enter(scan, &Entry::Kept { values });
        }
    }

    /// Call this for each such line, whether it is new or recalled.
    pub(super) fn note_loans(&self, scan: &mut Scan<'_>, values: &Values) {
        for (name, value) in values {
            if let Some(loan) = self.loans.iter().find(|loan| loan.name == *name) {
                scan.set(loan.is_lent, true);
                scan.set(loan.found, *value);
            }
        }
    }

    /// What a person sets in the hold stands.
    pub(super) fn amend_loans(&self, scan: &mut Scan<'_>) {
        let mut values = Values::new();
        for loan in self.loans.iter().filter(|loan| scan.get(loan.is_lent)) {
            if let Some(value) = loan.set_by_hand(scan)
                && value != scan.get(loan.found)
            {
                values.push((loan.name.clone(), value));
            }
        }
        self.amend(scan, values);
    }

    /// So does what a step leaves that has worked through the hold, and is complete.
    pub(super) fn amend_loans_by(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        let mut values = Values::new();
        for loan in self.loans.iter().filter(|loan| scan.get(loan.is_lent)) {
            values
                .extend(phase.last_order(scan, loan.slot).map(|value| (loan.name.clone(), value)));
        }
        self.amend(scan, values);
    }

    fn amend(&self, scan: &mut Scan<'_>, values: Values) {
        self.note_loans(scan, &values);
        if !values.is_empty() && self.has_spare_room(scan) {
            self.enter(scan, &Entry::Kept { values });
        }
    }

    /// Call this just before the batch is resumed, or has ended. Its steps give their own orders again after a resume.
    pub(super) fn return_loans(&self, scan: &mut Scan<'_>) {
        let has_ended = scan.get(self.ending) != BatchState::Idle;
        let goes_on_by_hand = self.phase_by_hand(scan).is_some();
        for loan in &self.loans {
            let found = scan.get(loan.found);
            let has_worked_on_it = |phase: &PhaseBlock| {
                scan.get(phase.work) != Work::None && phase.last_order(scan, loan.slot).is_some()
            };
            match loan.kind {
                _ if !scan.get(loan.is_lent) || self.steps().any(has_worked_on_it) => {}
                _ if !self.has_vessels_of(scan, &loan.moves) => {}
                // The next batch puts all else back itself.
                kind if has_ended && kind != Some(Kind::Mode) => {}
                Some(Kind::Command | Kind::Mode) => scan.ask(loan.slot, found),
                // It is as the phase by hand has it.
                _ if goes_on_by_hand && !loan.is_borrowed => {}
                _ => scan.reply(loan.slot, found),
            }
        }
    }

    pub(super) fn forget_loans(&self, scan: &mut Scan<'_>) {
        for loan in &self.loans {
            scan.set(loan.is_lent, false);
        }
    }
}

impl PhaseBlock {
    /// What it has last asked by this point, unless a person has taken that back.
    fn last_order(&self, scan: &Scan<'_>, slot: Slot) -> Option<f64> {
        self.routine.links.iter().find_map(|&link| match link {
            Link::Order(order) if order.slot.index == slot.index => {
                let is_withheld = scan.get(order.is_stopped_by_hand);
                scan.get(order.standing)
                    .map(|it| if is_withheld { Command::Stop.value() } else { as_shown(it) })
            }
            Link::Setting(ours, _) if ours.index == slot.index => Some(scan.setting(slot)),
            _ => None,
        })
    }
}
