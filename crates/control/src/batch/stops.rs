//! Which motors an operator has stopped. Only a later resume, a new step or a new order of the work starts one again.

use baton_model::{BatchState, BookLine, PointId, Writer};

use super::phase::PhaseBlock;
use super::{BatchBlock, Entry};
use crate::program::Order;
use crate::scan::{Scan, Turn};

impl PhaseBlock {
    /// A stop of an idle motor has stopped nothing, unless a resume is about to start that.
    pub fn note_stops(&self, scan: &mut Scan<'_>) {
        let is_resuming = match scan.get(self.state) {
            BatchState::Running => scan.get(self.gives_orders_anew),
            state => state == BatchState::Restarting,
        };
        for (point, order) in self.commands() {
            if is_stopped_by_force(scan, point) {
                scan.set(order.is_stopped_by_hand, true);
            } else if order.is_taken_over(scan) {
                let counts = is_resuming
                    || !order.is_halt(order.slot.value(scan.before))
                    || scan.get(order.is_stopped_by_hand);
                scan.set(
                    order.is_stopped_by_hand,
                    counts && order.is_halt(scan.setting(order.slot)),
                );
            } else if !order.is_halt(scan.setting(order.slot)) {
                // A later step has started it again.
                scan.set(order.is_stopped_by_hand, false);
            }
        }
    }

    /// If that is for an order of this step, the stops after its `turn` stand.
    pub fn forget_stops(&self, scan: &mut Scan<'_>, turn: Option<Turn>) {
        for (_, order) in self.commands() {
            let is_later =
                scan.write(order.slot).zip(turn).is_some_and(|(it, turn)| it.turn >= turn);
            scan.set(order.is_stopped_by_hand, is_later && order.is_halt(scan.setting(order.slot)));
        }
    }

    fn commands(&self) -> impl Iterator<Item = (PointId, Order)> {
        self.routine.orders().filter_map(|(_, it)| Some((it.command()?, it)))
    }
}

impl BatchBlock {
    /// Call this for each line that is recalled.
    pub(super) fn recall_stops(&self, scan: &mut Scan<'_>, entry: &Entry) {
        if let Entry::Order { order: super::Order::Restart | super::Order::Run, .. } = entry {
            for it in self.phases.iter() {
                it.forget_stops(scan, None);
            }
        } else if let Some((point, Some(is_stop))) = self.command_in(entry) {
            self.note_stop(scan, point, is_stop);
        }
    }

    /// The record lacks a stop if it was full, or if control never had that. A blank state gets each point's last write from the log.
    pub(super) fn recall_unrecorded_stops(&self, scan: &mut Scan<'_>, lines: &[BookLine]) {
        let entries = Vec::from_iter(lines.iter().rev().filter_map(Entry::of));
        let last_go = entries.iter().enumerate().find_map(|(at, it)| match *it {
            Entry::Order {
                order: super::Order::Start | super::Order::Restart | super::Order::Run,
                index,
            } => Some((&entries[..at], index)),
            _ => None,
        });
        if !scan.is_start {
            return;
        }
        let Some((since, index)) = last_go else { return };
        for offer in &scan.step.offers {
            let (point, write) = (scan.section.point_of(offer), offer.setting);
            let last = since.iter().find(|it| self.command_in(it).is_some_and(|it| it.0 == point));
            // An unsaved stop gets its place in the log only later.
            let stopped_nothing = last.is_some_and(|it| {
                matches!(*it, Entry::Upset { index, .. } if index == 0 || index >= write.position.index)
                    && self.command_in(it) == Some((point, None))
            });
            let is_stop = self.orders_by(point).any(|it| it.is_halt(write.value));
            if is_stop
                && write.writer != Writer::Control
                && write.position.index > index
                && !stopped_nothing
            {
                self.note_stop(scan, point, true);
            }
        }
    }

    fn command_in(&self, entry: &Entry) -> Option<(PointId, Option<bool>)> {
        let Entry::Upset { subject, text, .. } = entry else { return None };
        self.subjects.iter().find(|it| it.name == *subject)?.command(text)
    }

    fn note_stop(&self, scan: &mut Scan<'_>, point: PointId, is_stop: bool) {
        for it in self.orders_by(point) {
            scan.set(it.is_stopped_by_hand, is_stop);
        }
    }

    fn orders_by(&self, point: PointId) -> impl Iterator<Item = Order> {
        self.phases
            .iter()
            .flat_map(PhaseBlock::commands)
            .filter(move |it| it.0 == point)
            .map(|it| it.1)
    }
}

/// Whether a force takes back a motor's command by this point in this step.
pub fn is_stopped_by_force(scan: &Scan<'_>, point: PointId) -> bool {
    !scan.step.forces.is_empty()
        && scan.section.motors().any(|it| it.is_stopped_by_force(scan, point))
}
