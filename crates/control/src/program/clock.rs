//! A program's own time. It stands still while the program's actuators are in their safe states, as a
//! stopped controller's does. Otherwise a batch would count as stirred while the stirrer was off.

use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// Neither word changes while the program runs in every step.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// How far it is behind the section's.
    behind: Cell<Millis>,
    /// How far it has gone in steps that skipped the program, since its last scan.
    unseen: Cell<Millis>,
}

impl Clock {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self { behind: layout.cell(), unseen: layout.cell() }
    }

    /// Moves on by one step, of which so much has `passed` for it. Gives its time, and how far it has gone since the last scan.
    pub fn advance(self, scan: &mut Scan<'_>, passed: Millis) -> (Millis, Millis) {
        let gap = scan.gap.as_millis() as Millis;
        scan.set(self.behind, scan.get(self.behind).wrapping_add(gap - passed));
        scan.set(self.unseen, scan.get(self.unseen).saturating_add(passed));
        (scan.now.wrapping_sub(scan.get(self.behind)), scan.get(self.unseen))
    }

    /// Its time in a state whose section's clock is at `now`.
    pub fn time(self, state: &State, now: Millis) -> Millis {
        now.wrapping_sub(state.get(self.behind))
    }

    /// Its time as the last step left it. Ask this before it advances.
    pub fn time_after_last_step(self, scan: &Scan<'_>) -> Millis {
        self.time(&scan.next.state, scan.now.wrapping_sub(scan.gap.as_millis() as Millis))
    }

    /// Takes the last step to have left it at this time.
    pub fn go_on_from(self, scan: &mut Scan<'_>, time: Millis) {
        let last_step = scan.now.wrapping_sub(scan.gap.as_millis() as Millis);
        scan.set(self.behind, last_step.wrapping_sub(time));
    }

    pub fn note_scan(self, scan: &mut Scan<'_>) {
        scan.set(self.unseen, 0);
    }
}
