//! Holds what clients saw against a single copy of the contended registers, with an existing checker.

use baton_log::{Cell, Operation, Register, Verdict, Version};
use baton_sim::log::{CONTENDED, Call};
use porcupine_rs::{Model, check_operations};

#[derive(Clone, Debug)]
struct Registers;

#[derive(Clone, Debug)]
enum Step {
    /// It wrote these cells, and its conditions held. Versions are the order that clients are told of, so it must
    /// follow the write with the next lower one.
    Wrote {
        cells: Vec<(Register, Cell)>,
        conditions: Vec<(Register, Version)>,
        after: Version,
    },
    /// Its conditions did not hold.
    Refused(Vec<(Register, Version)>),
    Read(Vec<Cell>),
}

impl Model for Registers {
    type State = [(Version, u64); CONTENDED as usize];
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        Default::default()
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let hold = |conditions: &[(Register, Version)]| {
            conditions.iter().all(|(it, seen)| state[it.0 as usize].0 == *seen)
        };
        let mut next = *state;
        let is_possible = match step {
            Step::Wrote { cells, conditions, after } => {
                for (it, cell) in cells.iter() {
                    next[it.0 as usize] = (cell.version, cell.value.to_bits())
                }
                hold(conditions) && state.iter().map(|it| it.0).max() == Some(*after)
            }
            Step::Refused(conditions) => !hold(conditions),
            Step::Read(cells) => cells.iter().map(|it| (it.version, it.value.to_bits())).eq(*state),
        };
        (is_possible, next)
    }
}

/// Whether one order of the calls explains every answer, and keeps to when each began and ended.
///
/// A write without a verdict may take effect at any later time, or never. To spare the search, the simulator says
/// whether it did, and by when. That hides nothing: if it were wrong, a read would show a value that nobody wrote.
pub fn is_linearizable(calls: &[Call]) -> bool {
    let is_first =
        |&(nth, call): &(usize, &Call)| !calls[..nth].iter().any(|it| is_repeat(call, it));
    let operations = calls.iter().enumerate().filter(is_first).filter_map(|(_, call)| {
        let attempts = calls.iter().filter(|it| is_repeat(call, it)).chain([call]);
        let answered =
            attempts.filter_map(|it| Some((it.ended?, it.answer?.ok()?))).min_by_key(|it| it.0);
        let step = step_of(call, answered.map(|it| it.1))?;

        Some(porcupine_rs::Operation::<Registers> {
            client_id: None,
            call_time: call.begun.0 as i64,
            return_time: answered.map(|it| it.0).or(call.landed.map(|it| it.1))?.0 as i64,
            op: step,
            metadata: None,
        })
    });
    let mut operations: Vec<_> = operations.collect();
    let version = |step: &Step| {
        if let Step::Wrote { cells, .. } = step { Some(cells[0].1.version) } else { None }
    };
    operations.sort_by_key(|it| version(&it.op));
    let mut last = Version::INITIAL;
    for operation in &mut operations {
        if let Step::Wrote { cells, after, .. } = &mut operation.op {
            *after = std::mem::replace(&mut last, cells[0].1.version);
        }
    }
    check_operations(&operations)
}

fn is_repeat(call: &Call, other: &Call) -> bool {
    call.request.key.is_some() && call.request.key == other.request.key
}

fn step_of(call: &Call, verdict: Option<Verdict>) -> Option<Step> {
    let Operation::Write { values, conditions } = &call.request.operation else {
        return verdict.map(|_| Step::Read(call.shown.clone()));
    };
    if verdict.is_some_and(|it| it.refusal.is_some()) {
        return Some(Step::Refused(conditions.clone()));
    }
    let version = Version::of(verdict.map(|it| it.position).or(call.landed.map(|it| it.0))?);
    let contended = values.iter().filter(|it| it.0.0 < CONTENDED);
    let cells = contended.map(|&(it, value)| (it, Cell { version, value })).collect();
    Some(Step::Wrote { cells, conditions: conditions.clone(), after: Version::INITIAL })
}
