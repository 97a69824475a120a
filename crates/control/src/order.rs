//! Which orders come too early to count, and the stops that no such order can undo.
//!
//! The log refuses an order that was given before a halt which it holds. What is left to control is the order of the
//! writes that one step takes, and its own trips, which the log hears of only later.

use baton_model::PointId;

use crate::layout::{Layout, Slot};
use crate::scan::{Millis, Order, Scan, Turn};
use crate::state::Cell;

/// When control last did something that makes void the orders from before it.
#[derive(Debug)]
pub struct Cutoff(Cell<Millis>);

impl Cutoff {
    pub fn new(layout: &mut Layout<'_>, point: PointId) -> Self {
        Self(layout.cutoff(point))
    }

    pub fn move_to_now(&self, scan: &mut Scan<'_>) {
        scan.set(self.0, scan.now);
    }

    pub fn is_after(&self, scan: &Scan<'_>, given: Millis) -> bool {
        given < scan.get(self.0)
    }

    /// Whether a client has just written this point, after that event, and no sooner than the write at `halt`.
    pub fn judge(&self, scan: &Scan<'_>, slot: Slot, halt: Option<Turn>) -> Order {
        match scan.order(slot, scan.get(self.0)) {
            Order::Timely if scan.write(slot).map(|it| it.turn) < halt => Order::Late,
            order => order,
        }
    }
}

/// A point whose writes either halt a motor, whenever they arrive, or are orders that release it.
///
/// A snapshot of the log has only a point's newest write. So the copy that takes a halt also writes a second
/// point, its *mark*, which only control clears: no later order hides the halt, even from a blank state.
#[derive(Debug)]
pub struct Halt {
    pub point: Slot,
    pub mark: Slot,
    pub cutoff: Cutoff,
}

impl Halt {
    pub fn new(layout: &mut Layout<'_>, point: PointId, mark: PointId) -> Self {
        let cutoff = Cutoff::new(layout, point);
        let (point, mark) = (layout.slot(point), layout.slot(mark).cleared_by_control());
        Self { point, mark, cutoff }
    }

    /// Whether this step is the first to know of a halt.
    pub fn is_news(&self, scan: &Scan<'_>) -> bool {
        (scan.is_start || scan.is_written(self.mark)) && scan.setting(self.mark) != 0.0
    }

    /// The turn of the halt that this step has taken, if it has.
    pub fn turn(&self, scan: &Scan<'_>) -> Option<Turn> {
        let write = scan.write(self.mark)?;
        self.is_news(scan).then_some(write.turn)
    }

    /// Returns whether the point's value is a new order that counts, which it does only from the turn `halt` on.
    /// If it is not, the point goes back to `halted`, if there is a halt to go back to, or else to what it was.
    pub fn take_order(&self, scan: &mut Scan<'_>, halt: Option<Turn>, halted: Option<f64>) -> bool {
        let order = self.cutoff.judge(scan, self.point, halt.max(self.turn(scan)));
        match (order, halted) {
            (Order::Timely, _) | (Order::None, None) => {}
            (_, Some(halted)) => scan.reply(self.point, halted),
            (Order::Late, None) => scan.put_back(self.point),
        }
        order == Order::Timely
    }
}
