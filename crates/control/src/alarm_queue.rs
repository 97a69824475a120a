//! Alarms take turns when many change at once.
//!
//! Every change of the state travels in a command, which is lost if any of its datagrams is. So a step
//! runs alarms only while its patch has room, and the next goes on from there. An alarm that waits is
//! still watched, in a few bits, and is raised even if its cause has gone by the time of its turn.

use crate::State;
use crate::alarm::{AlarmBlock, Wait};
use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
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
    /// Those whose conditions began to hold together, and still do, and since when. One that begins
    /// later is timed from when these are done, or from its turn.
    timing: Cell<u64>,
    since: Cell<Millis>,
    /// Those whose delays have run out.
    due: Cell<u64>,
}

impl AlarmQueue {
    pub fn new(blocks: Vec<AlarmBlock>, layout: &mut Layout<'_>) -> Self {
        let backlog = |group| {
            let _named = layout.name(Scope::Backlog(group));
            Backlog { timing: layout.cell(), since: layout.cell(), due: layout.cell() }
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
            if room.is_left(scan) || block.is_ordered(scan) {
                let wait = backlog.leave(scan, bit);
                block.run(scan, wait);
            } else {
                first_to_wait.get_or_insert(at as u64);
                backlog.watch(scan, bit, block);
            }
        }
        scan.set(self.first, first_to_wait.unwrap_or(0));
    }

    /// What has happened to each alarm since its last turn.
    pub fn waits(&self, state: &State) -> Vec<Wait> {
        (0..self.blocks.len())
            .map(|at| self.backlogs[at / GROUP].wait(state, 1 << (at % GROUP)))
            .collect()
    }

    /// Has an alarm wait on, in the group that a revision has put it in. None is timed from too early.
    pub fn resume(&self, state: &mut State, at: usize, wait: Wait) {
        let (&Backlog { timing, since, due }, bit) = (&self.backlogs[at / GROUP], at % GROUP);
        state.set(timing, state.get(timing) | u64::from(wait.rising_since.is_some()) << bit);
        state.set(since, state.get(since).max(wait.rising_since.unwrap_or(0)));
        state.set(due, state.get(due) | u64::from(wait.is_due) << bit);
    }
}

impl Backlog {
    fn watch(&self, scan: &mut Scan<'_>, bit: u64, block: &AlarmBlock) {
        let timing = scan.get(self.timing);
        match block.is_rising(scan) {
            None => return,
            Some(false) => return scan.set(self.timing, timing & !bit),
            Some(true) if timing == 0 => scan.set(self.since, scan.now),
            Some(true) => {}
        }
        let since = scan.get(self.since);
        let is_timed = timing & bit != 0 || since == scan.now;
        if is_timed {
            scan.set(self.timing, timing | bit);
        }
        if block.has_outlasted_delay(scan, if is_timed { since } else { scan.now }) {
            scan.set(self.due, scan.get(self.due) | bit);
        }
    }

    fn leave(&self, scan: &mut Scan<'_>, bit: u64) -> Wait {
        let wait = self.wait(&scan.next.state, bit);
        [self.timing, self.due].into_iter().for_each(|cell| scan.set(cell, scan.get(cell) & !bit));
        wait
    }

    fn wait(&self, state: &State, bit: u64) -> Wait {
        let [is_timed, is_due] = [self.timing, self.due].map(|cell| state.get(cell) & bit != 0);
        Wait { rising_since: is_timed.then(|| state.get(self.since)), is_due }
    }
}
