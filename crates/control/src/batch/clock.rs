//! A phase's own time. Its work is timed by how long its outputs have acted.
//!
//! The logic for a hold needs timers too. So the clock runs ahead during a hold, and is put back when the work goes on.

use baton_logic::Scalar;

use crate::State;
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
    output: Variable,
    /// Its `Q` and its `ET` when the present hold interrupted the work, if it was timing that.
    resumed_output: Cell<Option<f32>>,
    resumed_count: Cell<Millis>,
}

impl Clock {
    pub fn new(layout: &mut Layout<'_>, memory: &Memory) -> Self {
        let time = layout.cell();
        let timers = memory.code.variables().iter().filter_map(|it| {
            let name = it.name.strip_suffix(".ET")?;
            let start = memory.variable(memory.code.variable(&format!("{name}.Start"))?)?;
            let output = memory.variable(memory.code.variable(&format!("{name}.Q"))?)?;
            let (elapsed, _named) = (memory.variable(it)?, layout.name(Scope::Item(name)));
            ([start.scalar, elapsed.scalar] == [Scalar::Time; 2]).then(|| Timer {
                start,
                elapsed,
                output,
                resumed_output: layout.added_cell(),
                resumed_count: layout.added_cell(),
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

    pub fn readings(&self, scan: &Scan<'_>) -> Vec<Reading> {
        self.timers.iter().map(|it| it.reading(&scan.next.state)).collect()
    }

    /// Gives no time, in a scan `at` this one, to the work's timers that it would leave run out. Returns whether there are any.
    pub fn stall_timers(&self, scan: &mut Scan<'_>, after: &[Reading], at: Millis) -> bool {
        let mut has_stalled = false;
        for (timer, after) in self.timers.iter().zip(after) {
            let now = timer.reading(&scan.next.state);
            let runs_out = after.output != now.output && !after.is_reset(&now, now.output);
            if runs_out && timer.mark(scan).is_some() {
                timer.show(scan, now.count, at);
                has_stalled = true;
            }
        }
        has_stalled
    }

    /// Notes where the work's timers are to go on from. Call it after each scan of a hold, before [`Self::note_scan`].
    pub fn mark_timers(&self, scan: &mut Scan<'_>, before: &[Reading], work_goes_on: bool) {
        let is_first = scan.get(self.ahead) == 0;
        for (timer, was) in self.timers.iter().zip(before) {
            let is = timer.reading(&scan.next.state);
            let was_going = was.start.wrapping_add(was.count) == scan.get(self.time) as i32;
            let mut mark = if is_first && was_going {
                Some((was.output, was.count))
            } else {
                timer.mark(scan)
            };
            if work_goes_on && mark == Some((was.output, was.count)) {
                mark = Some((is.output, is.count));
            }
            // One that the hold's logic has reset stays so.
            mark.take_if(|it| is.is_reset(was, it.0));
            scan.set(timer.resumed_output, mark.map(|it| it.0));
            scan.set(timer.resumed_count, mark.map_or(0, |it| it.1 as Millis));
        }
    }

    /// Ends a hold. The work's timers go on from where it was interrupted, and the others from what they have counted.
    pub fn put_back(&self, scan: &mut Scan<'_>) {
        if scan.get(self.ahead) == 0 {
            return;
        }
        scan.set(self.time, scan.get(self.time).wrapping_sub(scan.get(self.ahead)));
        scan.set(self.ahead, 0);
        for timer in &self.timers {
            let shown = timer.reading(&scan.next.state);
            let (output, count) = timer.mark(scan).unwrap_or((shown.output, shown.count));
            timer.output.write(&mut scan.next.state, output.into());
            timer.show(scan, count, scan.get(self.time));
            scan.set(timer.resumed_output, None);
        }
    }
}

/// What a timer shows.
pub struct Reading {
    start: i32,
    count: i32,
    output: f32,
}

impl Reading {
    /// `output` is its `Q` while it counts. A pulse that has run out shows no count either.
    fn is_reset(&self, was: &Self, output: f32) -> bool {
        self.start != was.start || self.count == 0 && self.output >= output
    }
}

impl Timer {
    fn reading(&self, state: &State) -> Reading {
        let [start, count, output] =
            [self.start, self.elapsed, self.output].map(|it| it.read(state));
        Reading { start: start as i32, count: count as i32, output: output as f32 }
    }

    fn mark(&self, scan: &Scan<'_>) -> Option<(f32, i32)> {
        Some((scan.get(self.resumed_output)?, scan.get(self.resumed_count) as i32))
    }

    fn show(&self, scan: &mut Scan<'_>, counted: i32, at: Millis) {
        self.elapsed.write(&mut scan.next.state, counted.into());
        self.start.write(&mut scan.next.state, (at as i32).wrapping_sub(counted).into());
    }
}
