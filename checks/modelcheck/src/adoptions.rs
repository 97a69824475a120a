//! Adoptions: the entries that save a survivor's writes, a few at a time, with their keys and records.
//!
//! The log is given. There are two points and one survivor, which has missed every write that a majority saves. It learns
//! late what the log has taken, and an entry that it has sent may land at any time, however often. Each write has a
//! key and its own value. [`merges`](crate::merges) has two survivors, and their readers.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const POINTS: usize = 2;
const WRITES: usize = 4;
/// The value of a majority's write.
const SAVED: u8 = u8::MAX;

const SLIP_FOLLOWS: &str = "a slip lands in a later entry than its values";
const GIVES_WAY: &str = "a repeat is told that its write has given way";
const TWICE: &str = "a slip comes a second time";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Adoptions {
    /// How many writes the survivor takes. At most 4.
    pub writes: u8,
    /// Whether one entry may lack room for the values that it holds.
    pub splits: bool,
    /// Whether it drops values that it has replaced.
    pub prunes: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes an adoption safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An entry takes the oldest writes.
    OldestFirst,
    /// It takes no slip without the values of its write, and of all before.
    SlipsFollowValues,
    /// The log passes over a value unless it is later than the last that it has judged for that point.
    JudgesOnce,
    /// It passes over a slip unless that is later than the last that it has entered.
    EntersOnce,
    /// The key of a write that has given way gets a refusal.
    RefusesBeaten,
}

/// What can happen. Writes are numbered from 1, and 0 is the file's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The survivor takes a write.
    WriteAlone { points: [bool; POINTS] },
    /// It drops the values that it has replaced.
    Prune,
    /// It sends an entry that has room for the values and slips up to these writes.
    Send { values: u8, slips: u8 },
    /// The log applies the last entry that was sent, or the one before.
    Apply { nth: usize },
    /// The survivor learns what the log has.
    Learn,
    /// A majority saves a write.
    Save { point: usize },
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    begun: u8,
    /// By point, the writes that have named it.
    written: [Set; POINTS],
    held: Writes,
    sent: [Writes; 2],
    cells: [u8; POINTS],
    /// By point, the last write that the log has judged.
    judged: [u8; POINTS],
    /// The writes that have a record.
    entered: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writes {
    /// By point.
    values: [Set; POINTS],
    slips: Set,
}

fn only(set: Set, is_kept: impl Fn(u8) -> bool) -> Set {
    set.iter().filter(|&it| is_kept(it as u8)).collect()
}

fn last(set: Set) -> u8 {
    set.iter().last().unwrap_or(0) as u8
}

impl Adoptions {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn pack(&self, state: &State, values: u8, slips: u8) -> Option<Writes> {
        require(values == state.begun || self.splits && values < state.begun)?;
        require(slips <= values || !self.has(Rule::SlipsFollowValues))?;
        let fits = |it| it == values || it < values && self.has(Rule::OldestFirst);
        let newest = |all| only(all, |it| it == last(only(all, fits)));
        Some(Writes {
            values: state.held.values.map(newest),
            slips: only(state.held.slips, |it| it <= slips),
        })
    }

    fn apply(&self, state: &mut State, entry: Writes, seen: &mut Observer) {
        for (point, write) in entry.values.map(last).into_iter().enumerate() {
            if write > state.judged[point] || write > 0 && !self.has(Rule::JudgesOnce) {
                state.judged[point] = write;
                if state.cells[point] != SAVED {
                    seen.check(Guarantee::LaterWriteWins, write >= state.cells[point]);
                    state.cells[point] = write;
                }
            }
        }
        for write in entry.slips.iter().map(|it| it as u8) {
            seen.reach(TWICE, state.entered.contains(write));
            if write <= last(state.entered) && self.has(Rule::EntersOnce) {
                continue;
            }
            let points = (0..POINTS).filter(|&it| state.written[it].contains(write));
            let mut cells = points.map(|it| state.cells[it]);
            let is_refused = self.has(Rule::RefusesBeaten) && cells.clone().any(|it| it == SAVED);
            let is_made = cells.all(|it| (write..SAVED).contains(&it));
            seen.check(Guarantee::OutcomeIsTrue, is_refused != is_made);
            // Each write is recorded once, and none is passed over.
            seen.check(Guarantee::OneRecordPerAction, write == last(state.entered) + 1);
            seen.reach(GIVES_WAY, is_refused);
            seen.reach(SLIP_FOLLOWS, entry.values == [Set::default(); POINTS]);
            state.entered.insert(write);
        }
        let shows = |until| {
            let mut points = state.cells.into_iter().zip(state.written);
            points.all(|(cell, all)| cell == SAVED || cell == last(only(all, |it| it <= until)))
        };
        seen.check(Guarantee::BatchIsSeenWhole, (0..=state.begun).any(shows));
    }
}

impl Specification for Adoptions {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(usize::from(self.writes) <= WRITES);
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps =
            vec![Step::Prune, Step::Learn, Step::Apply { nth: 0 }, Step::Apply { nth: 1 }];
        steps.extend(
            [[true, false], [false, true], [true; 2]].map(|points| Step::WriteAlone { points }),
        );
        steps.extend((0..POINTS).map(|point| Step::Save { point }));
        for values in 1..=self.writes {
            steps.extend((0..=self.writes).map(|slips| Step::Send { values, slips }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::WriteAlone { points } => {
                require(state.begun < self.writes)?;
                state.begun += 1;
                state.held.slips.insert(state.begun);
                for point in (0..POINTS).filter(|&it| points[it]) {
                    state.written[point].insert(state.begun);
                    state.held.values[point].insert(state.begun);
                }
            }
            Step::Prune => {
                require(self.prunes)?;
                state.held.values = state.held.values.map(|all| only(all, |it| it == last(all)));
            }
            Step::Send { values, slips } => {
                state.sent = [self.pack(state, values, slips)?, state.sent[0]];
            }
            Step::Apply { nth } => self.apply(state, state.sent[nth], seen),
            Step::Learn => {
                for (held, judged) in state.held.values.iter_mut().zip(state.judged) {
                    *held = only(*held, |it| it > judged);
                }
                state.held.slips = only(state.held.slips, |it| it > last(state.entered));
            }
            Step::Save { point } => state.cells[point] = SAVED,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![SLIP_FOLLOWS, GIVES_WAY, TWICE]
    }
}
