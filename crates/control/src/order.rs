//! Which orders come too early to count, and the stops that no such order can undo.

use baton_model::{PointId, Rank};

use crate::layout::{Layout, Slot};
use crate::scan::{Millis, Order, Scan, Written};
use crate::state::Cell;

/// A write is dated by the last scan that its copy had heard of, and one copy may be a scan behind
/// another. So only a date that is earlier by more than this, in cycles, shows which came first.
const DATING_ERROR_CYCLES: f64 = 1.5;

/// The last event that makes void the orders from before it: by the clock, or by the order of writes.
#[derive(Debug)]
pub struct Cutoff {
    time: Cell<Millis>,
    rank: Cell<Rank>,
}

impl Cutoff {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self { time: layout.cell(), rank: layout.cell() }
    }

    /// The event is something that control has just done.
    pub fn move_to_now(&self, scan: &mut Scan<'_>) {
        scan.set(self.time, scan.now);
    }

    /// The event is the last write of this point. If that has no date, it counts from when it was seen.
    pub fn move_to_write(&self, scan: &mut Scan<'_>, slot: Slot) {
        let seen = scan.now.saturating_sub(if scan.is_start { scan.deadline() } else { 0 });
        let error = scan.timing.cycle.mul_f64(DATING_ERROR_CYCLES).as_millis() as Millis;
        let time = scan.issued(slot).unwrap_or(seen).saturating_sub(error);
        self.move_to(scan, scan.rank(slot), time);
    }

    /// The event is the write that gave this point its value. To write that again changes nothing.
    pub fn move_to_change(&self, scan: &mut Scan<'_>, slot: Slot) {
        match scan.written.get(&slot.index).and_then(|written| written.repeats) {
            Some(first) => self.move_to(scan, first, scan.now.saturating_sub(scan.deadline())),
            None => self.move_to_write(scan, slot),
        }
    }

    /// Whether a client has just written this point, and after the event.
    pub fn judge(&self, scan: &Scan<'_>, slot: Slot) -> Order {
        match scan.order(slot, scan.get(self.time)) {
            Order::Timely if scan.rank(slot) < self.rank(scan) => Order::Late,
            order => order,
        }
    }

    fn move_to(&self, scan: &mut Scan<'_>, rank: Rank, time: Millis) {
        scan.set(self.rank, self.rank(scan).max(rank));
        scan.set(self.time, scan.get(self.time).max(time));
    }

    /// Once every earlier write is past its deadline, the rank has done its work. It is then let go,
    /// since a line that has been reseeded may count from lower down.
    fn rank(&self, scan: &Scan<'_>) -> Rank {
        let is_recent = scan.now.saturating_sub(scan.get(self.time)) < 2 * scan.deadline();
        if is_recent { scan.get(self.rank) } else { Rank::default() }
    }
}

/// A point whose writes either halt a motor, whenever they arrive, or are orders that release it.
///
/// Control hears only of a point's newest write. So the copy that takes a halt also writes a second
/// point, its *mark*, which only control clears: no later order hides the halt, even from a blank state.
#[derive(Debug)]
pub struct Halt {
    pub point: Slot,
    pub mark: Slot,
    pub cutoff: Cutoff,
    /// When the last order that counted was given, in this life of the gateway.
    released_at: Cell<Millis>,
}

impl Halt {
    pub fn new(layout: &mut Layout<'_>, point: PointId, mark: PointId) -> Self {
        let (point, mark) = (layout.slot(point), layout.slot(mark));
        Self { point, mark, cutoff: Cutoff::new(layout), released_at: layout.cell() }
    }

    /// Whether this step is the first to know of a halt.
    pub fn is_news(&self, scan: &Scan<'_>) -> bool {
        (scan.is_start || scan.is_written(self.mark)) && scan.setting(self.mark) != 0.0
    }

    pub fn take_news(&self, scan: &mut Scan<'_>) {
        if scan.is_new_life {
            scan.set(self.released_at, 0);
        }
        if self.is_news(scan) {
            self.cutoff.move_to_write(scan, self.mark);
        }
    }

    /// Writes at different copies can overtake each other. So when a halt arrives, an order that is
    /// still within its deadline is judged again, as if the two had come together.
    pub fn reconsider_release(&self, scan: &mut Scan<'_>) {
        let released_at = scan.get(self.released_at);
        let stands = !scan.is_written(self.point) && !scan.rank(self.point).is_reply();
        if stands && scan.now.saturating_sub(released_at) < scan.deadline() {
            let written = Written { issued: Some(released_at), repeats: None };
            scan.written.insert(self.point.index, written);
        }
    }

    /// Returns whether the point's value is a new order that counts. If it is not, the point goes
    /// back to `halted`, if there is a halt to go back to, or else to what it was.
    pub fn take_release(&self, scan: &mut Scan<'_>, halted: Option<f64>) -> bool {
        let order = self.cutoff.judge(scan, self.point);
        match (order, halted) {
            (Order::Timely, _) => scan.set(self.released_at, scan.issued(self.point).unwrap_or(0)),
            (_, Some(halted)) => scan.reply(self.point, halted),
            (Order::Late, None) => scan.put_back(self.point),
            (Order::None, None) => {}
        }
        order == Order::Timely
    }
}
