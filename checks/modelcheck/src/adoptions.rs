//! Adoptions: the entries that save a survivor's writes, a few at a time, with their keys and records.
//!
//! The log is given. There are two points and one survivor, which has missed every write that a majority saves. It learns
//! late what the log has taken, and an entry that it has given up may still land, until a later one has. Each write has a
//! key and its own value. [`merges`](crate::merges) has two survivors, and their readers.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const POINTS: usize = 2;
const WRITES: usize = 4;
/// The value of a majority's write.
const SAVED: u8 = u8::MAX;

const SLIP_FOLLOWS: &str = "a slip lands in a later entry than its values";
const SERIES: &str = "values that were set aside take effect";
const GIVES_WAY: &str = "a repeat is told that its write has given way";
const TWICE: &str = "a slip comes a second time";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Adoptions {
    /// How many writes the survivor takes. At most 4.
    pub writes: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes an adoption safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The log sets values aside until the last entry of their series.
    SetsAside,
    /// A series goes on only from what the log has set aside.
    FollowsWhatIsAside,
    /// An entry takes no slip of a write that came after its series began.
    SlipsFollowValues,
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
    Send { values: u8, slips: u8, goes_on: bool },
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
    /// The values that it held when its last series of entries began.
    series: [Set; POINTS],
    sent: [Entry; 2],
    /// The values that the log has set aside, and the last of their writes.
    aside: ([u8; POINTS], u8),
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    values: [u8; POINTS],
    slips: Set,
    through: u8,
    follows: Option<u8>,
    has_more: bool,
    has_landed: bool,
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

    fn pack(&self, state: &mut State, values: u8, slips: u8, goes_on: bool) -> Option<Entry> {
        let Entry { through, has_more, .. } = state.sent[0];
        require(has_more || !goes_on)?;
        if !goes_on {
            state.series = state.held.values;
        }
        let (follows, end) =
            (goes_on.then_some(through), last(state.series[0]).max(last(state.series[1])));
        let (has_more, end) = (values < end, if goes_on { end } else { state.begun });
        require(Some(values) > follows && values <= end)?;
        require(
            slips
                <= if has_more {
                    0
                } else if self.has(Rule::SlipsFollowValues) {
                    end
                } else {
                    state.begun
                },
        )?;
        // It goes on only once it has seen that its last entry was set aside.
        require(
            !goes_on
                || state.sent[0].has_landed && state.aside.1 == through
                || !self.has(Rule::FollowsWhatIsAside),
        )?;
        Some(Entry {
            values: state
                .series
                .map(|all| last(only(all, |it| Some(it) > follows && it <= values))),
            slips: only(state.held.slips, |it| it <= slips),
            through: values,
            follows,
            has_more,
            has_landed: false,
        })
    }

    fn apply(&self, state: &mut State, entry: Entry, seen: &mut Observer) {
        if entry.follows.is_some_and(|it| it != state.aside.1) && self.has(Rule::FollowsWhatIsAside)
        {
            return;
        }
        let earlier = Some(std::mem::take(&mut state.aside).0).filter(|_| entry.follows.is_some());
        let values = [0, 1].map(|it| entry.values[it].max(earlier.unwrap_or_default()[it]));
        if entry.has_more && self.has(Rule::SetsAside) {
            state.aside = (values, entry.through);
            return;
        }
        seen.reach(SERIES, values != entry.values);
        for (point, write) in values.into_iter().enumerate() {
            if write > state.judged[point] {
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
            seen.reach(SLIP_FOLLOWS, entry.values == [0; POINTS]);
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
            for goes_on in [false, true] {
                steps.extend((0..=self.writes).map(|slips| Step::Send { values, slips, goes_on }));
            }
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
                state.held.values = state.held.values.map(|all| only(all, |it| it == last(all)));
            }
            Step::Send { values, slips, goes_on } => {
                state.sent = [self.pack(state, values, slips, goes_on)?, state.sent[0]];
            }
            Step::Apply { nth } => {
                require(!state.sent[nth].has_landed)?;
                self.apply(state, state.sent[nth], seen);
                state.sent[nth].has_landed = true;
                state.sent[1] = Entry { has_landed: true, ..Entry::default() };
            }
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
        vec![SERIES, SLIP_FOLLOWS, GIVES_WAY, TWICE]
    }
}
