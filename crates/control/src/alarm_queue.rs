//! Alarms take turns when many change at once.
//!
//! Every change of the state travels in a command, which is lost if any of its datagrams is. So a step
//! runs alarms only while its patch has room, and the next goes on from there. An alarm that waits still
//! keeps its time, and is raised even if its cause has gone by its turn. That takes little room, since
//! timers that start or stop together move their words alike, and a long patch is deflated.

use crate::State;
use crate::alarm::{AlarmBlock, Wait};
use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;

const GROUP: usize = u64::BITS as usize;

#[derive(Debug)]
pub struct AlarmQueue {
    pub blocks: Box<[AlarmBlock]>,
    /// For each [`GROUP`] of them.
    backlogs: Box<[Backlog]>,
    /// The first that had to wait in the last step.
    first: Cell<u64>,
}

/// What has happened to a group of alarms while they waited, with a bit for each.
#[derive(Debug)]
struct Backlog {
    /// See [`Wait`].
    changed: Cell<u64>,
    due: Cell<u64>,
}

impl AlarmQueue {
    pub fn new(blocks: Vec<AlarmBlock>, layout: &mut Layout<'_>) -> Self {
        let backlog = |group| {
            let _named = layout.name(Scope::Backlog(group));
            Backlog { due: layout.cell(), changed: layout.cell() }
        };
        let backlogs = blocks.chunks(GROUP).map(backlog).collect();
        Self { blocks: blocks.into(), backlogs, first: layout.cell() }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let (room, count) = (scan.room(), self.blocks.len());
        let first = (scan.get(self.first) as usize).min(count);
        let mut first_to_wait = None;
        for at in (first..count).chain(0..first) {
            let (block, backlog) = (&self.blocks[at], &self.backlogs[at / GROUP]);
            let bit = 1 << (at % GROUP);
            let wait = backlog.wait(&scan.next.state, bit);
            let wait = if room.is_left(scan) || block.is_ordered(scan) {
                block.run(scan, wait);
                Wait::default()
            } else {
                first_to_wait.get_or_insert(at as u64);
                block.watch(scan, wait)
            };
            backlog.keep(&mut scan.next.state, bit, wait);
        }
        scan.set(self.first, first_to_wait.unwrap_or(0));
    }

    /// What has happened to each alarm since its last turn.
    pub fn waits(&self, state: &State) -> Vec<Wait> {
        (0..self.blocks.len())
            .map(|at| self.backlogs[at / GROUP].wait(state, 1 << (at % GROUP)))
            .collect()
    }

    /// Has an alarm wait on, in the group that a revision has put it in.
    pub fn resume(&self, state: &mut State, at: usize, wait: Wait) {
        self.backlogs[at / GROUP].keep(state, 1 << (at % GROUP), wait);
    }
}

impl Backlog {
    fn wait(&self, state: &State, bit: u64) -> Wait {
        let [has_changed, is_due] = [self.changed, self.due].map(|cell| state.get(cell) & bit != 0);
        Wait { has_changed, is_due }
    }

    fn keep(&self, state: &mut State, bit: u64, wait: Wait) {
        for (cell, is_set) in [(self.changed, wait.has_changed), (self.due, wait.is_due)] {
            state.set(cell, state.get(cell) & !bit | if is_set { bit } else { 0 });
        }
    }
}
