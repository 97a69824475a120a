//! What the copies are told of an action's end, and of an id that is used again.
//!
//! [`action`](crate::action) shows that an id has one record at a time, so here the copies are one
//! ledger. When it has forgotten the first record it may save a second. Any word of the gateway's
//! on the saved record reaches it at any time, or never.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Endings {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps an answer true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An accepted action is running, and done only when its time is up.
    DoneOnlyAtTheEnd,
    /// A verdict answers only for the record that it was given on.
    VerdictForOneRecord,
    /// The refusal of a second record is a verdict too, and outlasts the first's.
    RememberReuse,
    /// An action whose end is not in the log was cut by the restart.
    UnendedIsCut,
    /// The log answers only for the life that a record is bound to.
    LogForOneLife,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The saved record reaches the gateway.
    Pursue,
    /// The running action's time is up.
    Finish,
    /// An interlock, the safe state or a lost device ends it.
    Cut,
    /// A word of the gateway's reaches the ledger.
    Hear(Word),
    /// The ledger forgets the first record, which has long ended, and saves a second.
    Reuse,
    /// The gateway drops its oldest verdict.
    Forget,
    /// The gateway restarts.
    Restart {
        /// Whether its log is still there.
        keeps_log: bool,
    },
}

/// What is said of a record. Of two words the ledger keeps the later in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs, reason = "these are the outcomes of the same names")]
pub enum Word {
    Running,
    Unknown,
    Reused,
    Cut,
    Done,
}

const WORDS: [Word; 5] = [Word::Running, Word::Unknown, Word::Reused, Word::Cut, Word::Done];

/// The ledger, the gateway and the past. Arrays are by record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    saved: usize,
    ledger: Option<Word>,
    /// By word: whether it has been said of the saved record.
    said: [bool; WORDS.len()],
    /// Whether the saved record was stamped in an earlier life, or before a forgotten verdict.
    is_doubtful: bool,
    verdicts: [Option<Word>; 2],
    logged: [Option<Word>; 2],
    /// What the actuator really did.
    truth: [Option<Word>; 2],
}

const CUT: &str = "a client is told of a cut";
const REFUSED: &str = "a second use is refused";
const RUNS_AGAIN: &str = "a second use runs, once the first is wholly forgotten";

impl Endings {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn pursue(&self, state: &mut State) -> Word {
        let (ours, other) = (state.saved, 1 - state.saved);
        if let Some(word) = state.verdicts[ours] {
            return word;
        }
        if state.is_doubtful {
            let anothers = state.logged[other].filter(|_| !self.keeps(Rule::LogForOneLife));
            return state.logged[ours].or(anothers).unwrap_or(Word::Unknown);
        }
        match state.verdicts[other] {
            Some(word) if !self.keeps(Rule::VerdictForOneRecord) => word,
            Some(_) => {
                state.verdicts[ours] = self.keeps(Rule::RememberReuse).then_some(Word::Reused);
                Word::Reused
            }
            None => {
                state.set(Word::Running);
                if self.keeps(Rule::DoneOnlyAtTheEnd) { Word::Running } else { Word::Done }
            }
        }
    }

    fn restart(&self, state: &mut State, keeps_log: bool) {
        if state.truth[state.saved] == Some(Word::Running) {
            state.truth[state.saved] = Some(Word::Cut);
            let guess = if self.keeps(Rule::UnendedIsCut) { Word::Cut } else { Word::Done };
            state.logged[state.saved] = Some(guess);
        }
        state.logged = state.logged.map(|word| word.filter(|_| keeps_log));
        (state.verdicts, state.is_doubtful) = ([None; 2], true);
    }
}

impl State {
    fn set(&mut self, word: Word) {
        for known in [&mut self.truth, &mut self.verdicts, &mut self.logged] {
            known[self.saved] = Some(word);
        }
        self.said[word as usize] = true;
    }

    fn end(&mut self, word: Word) -> Option<()> {
        require(self.truth[self.saved] == Some(Word::Running)).map(|()| self.set(word))
    }

    fn ledger_is_true(&self) -> bool {
        match self.ledger {
            None | Some(Word::Unknown) => true,
            Some(Word::Running) => self.truth[self.saved].is_some(),
            Some(Word::Reused) => self.truth[self.saved].is_none(),
            end @ Some(Word::Cut | Word::Done) => self.truth[self.saved] == end,
        }
    }
}

impl Specification for Endings {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Pursue, Step::Finish, Step::Cut, Step::Reuse, Step::Forget];
        steps.extend(WORDS.map(Step::Hear));
        steps.extend([true, false].map(|keeps_log| Step::Restart { keeps_log }));
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Pursue => {
                let word = self.pursue(state);
                state.said[word as usize] = true;
            }
            Step::Finish => state.end(Word::Done)?,
            Step::Cut => state.end(Word::Cut)?,
            Step::Hear(word) => {
                require(state.said[word as usize])?;
                state.ledger = state.ledger.max(Some(word));
            }
            Step::Reuse => {
                require(state.saved == 0 && state.truth[0] != Some(Word::Running))?;
                (state.saved, state.ledger, state.said, state.is_doubtful) =
                    (1, None, [false; WORDS.len()], false);
            }
            Step::Forget => {
                let oldest = state.verdicts.iter().position(Option::is_some)?;
                state.verdicts[oldest] = None;
                state.is_doubtful |= oldest == state.saved;
            }
            Step::Restart { keeps_log } => self.restart(state, keeps_log),
        }
        seen.check(Guarantee::OutcomeIsTrue, state.ledger_is_true());
        seen.reach(CUT, state.ledger == Some(Word::Cut));
        seen.reach(REFUSED, state.ledger == Some(Word::Reused));
        seen.reach(RUNS_AGAIN, state.truth == [Some(Word::Done); 2]);
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![CUT, REFUSED, RUNS_AGAIN]
    }
}
