//! A hold changes no value. So a phase that a hold calls only borrows the points by which the batch moves its equipment:
//! the record says how it found them, and the resume puts them back.

use baton_model::BatchState::Holding;
use baton_model::{BatchUnit, Binding, Command, PointId, PointKind, Writer};

use super::phase::PhaseBlock;
use super::stops::is_stopped_by_force;
use super::{BatchBlock, Entry, Values};
use crate::Offer;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::owners::Output;
use crate::program::{Kind, kind_of};
use crate::scan::Scan;
use crate::state::Cell;

/// One written point that a hold's phases can change.
#[derive(Debug)]
pub struct Loan {
    /// In the record. No variable can have such a name.
    name: String,
    point: PointId,
    slot: Slot,
    kind: Option<Kind>,
    is_lent: Cell<bool>,
    found: Cell<f64>,
}

impl Loan {
    pub fn all(layout: &mut Layout<'_>, config: &BatchUnit) -> Box<[Self]> {
        let line = layout.line;
        let mut all = Vec::new();
        for request in &config.requests {
            let (point, target) = (request.point, Binding::Point(request.point));
            let mut borrowers = config.phases.iter().filter(|phase| phase.on.contains(&Holding));
            let is_borrowed = borrowers.any(|phase| {
                !request.moves.is_disjoint(&phase.equipment.owns)
                    || phase.targets().any(|it| it == target)
            });
            let kind = Output::of(line, target).map(|output| kind_of(line, point, output));
            // The last stage keeps the output of a loop in manual.
            let is_kept =
                line.catalog.kind(point) == PointKind::Written && kind != Some(Kind::Manual);
            if is_borrowed && is_kept {
                let name = format!("({} at the resume)", line.catalog.name(point));
                let (slot, _named) = (layout.slot(point), layout.name(Scope::Item(&name)));
                let (is_lent, found) = (layout.cell(), layout.cell());
                all.push(Self { name, point, slot, kind, is_lent, found });
            }
        }
        all.into()
    }

    /// Of a motor only a stop counts, since the resume ends a person's use of it.
    fn set_by_hand(&self, scan: &Scan<'_>) -> Option<f64> {
        let (value, stop) = (scan.setting(self.slot), Command::Stop.value());
        // A blank state gets each point's last write. One that is a person's is later than any that the phase has saved.
        let is_a_persons = |offer: &Offer| {
            scan.section.point_of(offer) == self.point && offer.setting.writer != Writer::Control
        };
        let is_written = scan.is_written(self.slot)
            && (!scan.is_start || scan.step.offers.iter().any(is_a_persons));
        if self.kind != Some(Kind::Command) {
            return is_written.then_some(value);
        }
        (is_written && value == stop || is_stopped_by_force(scan, self.point)).then_some(stop)
    }
}

impl BatchBlock {
    /// For the line with which a hold's phase starts: the points that no other has borrowed yet, as they are.
    pub(super) fn values_to_lend(&self, scan: &Scan<'_>) -> Values {
        let unlent = self.loans.iter().filter(|loan| !scan.get(loan.is_lent));
        unlent.map(|loan| (loan.name.clone(), scan.setting(loan.slot))).collect()
    }

    /// Call this for each line of a phase, whether it is new or recalled.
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
        let mut outputs = Values::new();
        for loan in self.loans.iter().filter(|loan| scan.get(loan.is_lent)) {
            if let Some(value) = loan.set_by_hand(scan)
                && value != scan.get(loan.found)
            {
                outputs.push((loan.name.clone(), value));
            }
        }
        self.note_loans(scan, &outputs);
        let has_borrowed = |phase: &&PhaseBlock| phase.on.contains(&Holding);
        if let Some(phase) = self.phases.iter().find(has_borrowed)
            && !outputs.is_empty()
            && self.outbox.has_room(&scan.next.state)
        {
            self.enter(scan, &Entry::Report { phase: phase.name.clone(), outputs });
        }
    }

    /// Call this just before the batch is resumed. Its steps give their own orders again after that.
    pub(super) fn return_loans(&self, scan: &mut Scan<'_>) {
        for loan in &self.loans {
            let found = scan.get(loan.found);
            match loan.kind {
                _ if !scan.get(loan.is_lent) => {}
                Some(Kind::Command | Kind::Mode) => scan.ask(loan.slot, found),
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
