//! A phase's own time. Its work is timed by how long its outputs have acted.
//!
//! The logic for a hold needs timers too. So the clock runs ahead during a hold, and is put back when the work goes on.

use baton_logic::Scalar;

use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::{Memory, Variable};
use crate::scan::{Millis, Scan};
use crate::state::Cell;

#[derive(Debug)]
pub struct Clock {
    /// As the logic last read it.
    time: Cell<Millis>,
    /// How much of that was spent in the present hold.
    ahead: Cell<Millis>,
    /// For how long its outputs have acted since its work was last scanned.
    unseen: Cell<Millis>,
    timers: Box<[Timer]>,
}

/// A `TON`, `TOF` or `TP`.
#[derive(Debug)]
struct Timer {
    start: Variable,
    elapsed: Variable,
    /// Whether it times the present hold, and not the work that this has interrupted.
    is_the_holds: Cell<bool>,
}

impl Clock {
    pub fn new(layout: &mut Layout<'_>, memory: &Memory) -> Self {
        let time = layout.cell();
        let timers = memory.code.variables().iter().filter_map(|it| {
            let name = it.name.strip_suffix(".ET")?;
            let start = memory.variable(memory.code.variable(&format!("{name}.Start"))?)?;
            let (elapsed, _named) = (memory.variable(it)?, layout.name(Scope::Item(name)));
            ([start.scalar, elapsed.scalar] == [Scalar::Time; 2]).then(|| Timer {
                start,
                elapsed,
                is_the_holds: layout.added_cell(),
            })
        });
        Self {
            time,
            timers: timers.collect(),
            ahead: layout.added_cell(),
            unseen: layout.added_cell(),
        }
    }

    /// A step begins.
    pub fn reset(&self, scan: &mut Scan<'_>) {
        self.put_back(scan);
        scan.set(self.unseen, 0);
    }

    /// Its outputs have been at work for so long.
    pub fn count(&self, scan: &mut Scan<'_>, passed: Millis) {
        scan.set(self.unseen, scan.get(self.unseen).saturating_add(passed));
    }

    /// How far it has gone for a scan of the work. Logic may divide by that, so a step's first has a cycle.
    pub fn worked(&self, scan: &Scan<'_>) -> Millis {
        Some(scan.get(self.unseen))
            .filter(|&it| it != 0)
            .unwrap_or(scan.timing.cycle.as_millis() as Millis)
    }

    pub fn after(&self, scan: &Scan<'_>, elapsed: Millis) -> Millis {
        scan.get(self.time).wrapping_add(elapsed)
    }

    /// A scan has seen so much time.
    pub fn note_scan(&self, scan: &mut Scan<'_>, elapsed: Millis, is_in_a_hold: bool) {
        scan.set(self.time, self.after(scan, elapsed));
        match is_in_a_hold {
            true => scan.set(self.ahead, scan.get(self.ahead).wrapping_add(elapsed)),
            false => scan.set(self.unseen, 0),
        }
    }

    /// Keeps the time of a hold from the timers that the work has started, unless some output is on all the same.
    pub fn hold_timers(&self, scan: &mut Scan<'_>, elapsed: Millis, is_at_rest: bool) {
        let is_first = scan.get(self.ahead) == 0;
        for timer in self.timers.iter().filter(|_| self.ahead.exists()) {
            let [start, counted] =
                [timer.start, timer.elapsed].map(|it| it.read(&scan.next.state) as i32);
            let is_going = start.wrapping_add(counted) == scan.get(self.time) as i32
                && (is_first || counted != 0);
            scan.set(timer.is_the_holds, scan.get(timer.is_the_holds) || !is_going);
            if !scan.get(timer.is_the_holds) && (is_first || is_at_rest) {
                // With nothing counted it would pass for one that the hold has started anew.
                timer.show(scan, counted.max(1), self.after(scan, elapsed));
            }
        }
    }

    /// Ends a hold. Each timer goes on from what it has counted.
    pub fn put_back(&self, scan: &mut Scan<'_>) {
        if scan.get(self.ahead) == 0 {
            return;
        }
        scan.set(self.time, scan.get(self.time).wrapping_sub(scan.get(self.ahead)));
        scan.set(self.ahead, 0);
        for timer in &self.timers {
            timer.show(scan, timer.elapsed.read(&scan.next.state) as i32, scan.get(self.time));
            scan.set(timer.is_the_holds, false);
        }
    }
}

impl Timer {
    fn show(&self, scan: &mut Scan<'_>, counted: i32, at: Millis) {
        self.elapsed.write(&mut scan.next.state, counted.into());
        self.start.write(&mut scan.next.state, (at as i32).wrapping_sub(counted).into());
    }
}
