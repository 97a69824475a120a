//! What a finished hold has left loops to do. After a blackout they go on with it, though the hold's logic, which may dose, does not run again.

use baton_model::BatchState;

use super::checkpoint::{Saved, saved};
use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::{Kind, Order, Routine};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct Legacy(Box<[Bequest]>);

#[derive(Debug)]
struct Bequest {
    name: String,
    order: Order,
    /// A loop's setpoint or output.
    value: Cell<Option<f32>>,
}

impl Legacy {
    pub fn new(layout: &mut Layout<'_>, routine: &Routine) -> Self {
        let orders =
            routine.orders().filter(|it| matches!(it.1.kind, Kind::Setpoint | Kind::Manual));
        let bequest = |(at, order): (usize, _)| {
            let name = format!("left {}", routine.memory.code.externals()[at].tag());
            let _named = layout.name(Scope::Item(&name));
            Bequest { value: layout.added_cell(), name, order }
        };
        Self(orders.map(bequest).collect())
    }

    pub fn words(&self) -> impl Iterator<Item = Saved> {
        self.0.iter().map(|it| saved(&it.name, it.value))
    }

    /// A scan of a hold has left a loop with this value, or with none of its own.
    pub fn note(&self, scan: &mut Scan<'_>, order: Order, value: Option<f64>) {
        for it in self.0.iter().filter(|it| it.order.slot.index == order.slot.index) {
            scan.set(it.value, value.map(|it| it as f32));
        }
    }

    /// Call this early in each step. A loop stays on a setpoint that an operator changes, but a changed output is no longer the hold's.
    pub fn follow(&self, scan: &mut Scan<'_>, state: BatchState) {
        for it in &self.0 {
            let value = scan
                .get(it.value)
                .filter(|_| matches!(state, BatchState::Holding | BatchState::Held));
            let value = match it.order.kind {
                Kind::Setpoint => value.and(Some(scan.setting(it.order.slot) as f32)),
                _ => value.filter(|_| !it.order.is_taken_over(scan)),
            };
            scan.set(it.value, value);
        }
    }

    /// A held phase has been restored. A loop whose setpoint was not saved in time rests.
    pub fn renew(&self, scan: &mut Scan<'_>, routine: &Routine) {
        for &Bequest { order, value, .. } in &self.0 {
            scan.grip(order.output).is_entrusted |= order.kind == Kind::Setpoint;
            let Some(value) = scan.get(value) else { continue };
            let mut modes = routine
                .orders()
                .filter(|(_, it)| (it.kind, it.output) == (Kind::Mode, order.output));
            let is_saved = scan.setting(order.slot) as f32 == value;
            if order.kind == Kind::Setpoint {
                let grip = scan.grip(order.output);
                (grip.is_steered, grip.is_blind) = (is_saved, !is_saved);
            } else if modes.all(|(_, it)| it.is_halt(scan.setting(it.slot))) {
                scan.ask(order.slot, baton_model::as_shown(value));
                scan.grip(order.output).is_left = true;
            }
        }
    }
}
