//! One point's halt that goes round the log any number of times, beside two writes that lift it.
//!
//! The halt may also get an entry under its key, once, and control may save it. As in the `halts` model, a holder has
//! any prefix of the log, and a step takes only the newest write in that.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const LIFTS: u8 = 2;
const ENTRIES: usize = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Pins {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What gives such a halt its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It pins its point against the log's writes.
    HaltPins,
    /// A write that is dated later ends that.
    LaterDateLifts,
    /// So does the entry with its key.
    KeyReleases,
    /// So does the reply that saves it.
    ReplyReleases,
    /// A holder that has its key does not take it.
    KnownKeyIsNotTaken,
    /// Nor does one whose section has taken it by either route, and then a later write.
    StateKeepsKey,
    /// The reply brings its key to the log, so that no repeat is saved over a later write.
    ReplyBearsKey,
    /// A step keeps the key of every halt that it passes, and not only of the newest write.
    HiddenKeyIsKept,
    /// If a later write ends the pin first, control tells the log of the key alone.
    LiftedKeyIsTold,
    /// But never while the pin holds, since the halt may yet be lost with the state.
    PinnedKeyIsNotTold,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A client gives this write that lifts the halt.
    Give(u8),
    /// The log saves it, with or without a date.
    Save(u8, bool),
    /// The log saves the halt under its key.
    SaveHalt,
    /// The halt, or a repeat of it, reaches the holder.
    GoRound,
    /// The holder, or the next, has so many entries.
    Hold(u8),
    /// A step takes those.
    Take,
    /// Control sends its halt to the log.
    Reply,
    /// That arrives.
    LandReply,
    /// Control's word of the key alone reaches the log.
    Tell,
    /// The section starts again from the holder's log.
    LoseState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Lift(u8, bool),
    Halt,
    Reply,
}

/// The log, the holder and the section.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: [Option<Entry>; ENTRIES],
    applied: u8,
    position: u8,
    is_halted: bool,
    is_pinned: bool,
    /// Whether a step has taken the halt's own entry as the newest write, or has ended its pin.
    keeps_key: bool,
    /// Whether the state has passed that entry, and whether a later write has ended the pin.
    has_passed_entry: bool,
    was_lifted: bool,
    /// The latter, in any state that the section has had.
    has_ever_lifted: bool,
    /// Whether the last pin went with its state, which nothing can prevent.
    was_lost: bool,
    /// Whether control has yet to tell the log of the key alone, and whether it has.
    owes_key: bool,
    is_told: bool,
    /// The position that control's reply had seen.
    reply: Option<u8>,
    given: Set,
    saved: Set,
    /// Those two, when the point was last pinned.
    given_before: Set,
    saved_before: Set,
}

const PASSED_OVER: &str = "an earlier write is passed over";
const LIFTED_BY_POSITION: &str = "a write with no date lifts the halt";

impl State {
    fn length(&self) -> u8 {
        self.log.iter().flatten().count() as u8
    }

    fn append(&mut self, entry: Entry) -> Option<()> {
        *self.log.iter_mut().find(|it| it.is_none())? = Some(entry);
        Some(())
    }

    fn has(&self, entry: Entry, among: u8) -> bool {
        self.log[..among.into()].contains(&Some(entry))
    }
}

impl Pins {
    /// With every rule.
    pub const BASE: Self = Self { without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take_entries(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        require(state.applied > state.position)?;
        let (was_pinned, has_key) = (state.is_pinned, state.has(Entry::Halt, state.applied));
        state.is_pinned &= !(has_key && self.keeps(Rule::KeyReleases));
        state.has_passed_entry |= has_key && !state.has(Entry::Halt, state.position);
        state.keeps_key |= state.has_passed_entry && self.keeps(Rule::HiddenKeyIsKept);
        state.position = state.applied;
        match state.log[usize::from(state.applied) - 1]? {
            Entry::Halt => (state.is_halted, state.keeps_key) = (true, true),
            Entry::Reply => {
                state.is_halted = true;
                state.is_pinned &= !self.keeps(Rule::ReplyReleases);
                // Whatever comes next has been saved after the halt.
                seen.check(Guarantee::LaterWriteWins, !state.is_pinned);
            }
            Entry::Lift(lift, is_dated) => {
                let is_later = is_dated && !state.given_before.contains(lift);
                state.is_pinned &= !(is_later && self.keeps(Rule::LaterDateLifts));
                state.is_halted = state.is_pinned;
                let is_earlier = state.saved_before.contains(lift) && !has_key && !state.was_lost;
                let is_earlier = is_earlier && !state.has(Entry::Reply, state.applied);
                seen.check(Guarantee::HaltStands, state.is_halted || !is_earlier);
                seen.check(Guarantee::LaterWriteWins, !(state.is_halted && (is_later || has_key)));
                seen.reach(PASSED_OVER, is_earlier);
                seen.reach(LIFTED_BY_POSITION, was_pinned && !is_dated && !state.is_halted);
            }
        }
        state.keeps_key |= was_pinned && !state.is_pinned && !has_key;
        if was_pinned && !state.is_halted && !has_key {
            (state.was_lifted, state.owes_key) = (true, self.keeps(Rule::LiftedKeyIsTold));
            state.has_ever_lifted = true;
        }
        Some(())
    }
}

impl Specification for Pins {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let lifts = (0..LIFTS).flat_map(|it| [Give(it), Save(it, true), Save(it, false)]);
        let holders = (0..=ENTRIES as u8).map(Hold);
        lifts
            .chain(holders)
            .chain([SaveHalt, GoRound, Take, Reply, LandReply, Tell, LoseState])
            .collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Give(lift) => state.given.insert(lift),
            Step::Save(lift, is_dated) => {
                require(state.given.contains(lift) && !state.saved.contains(lift))?;
                state.saved.insert(lift);
                state.append(Entry::Lift(lift, is_dated))?;
            }
            Step::SaveHalt => {
                require(!state.has(Entry::Halt, state.length()))?;
                let ends_lifted =
                    matches!(state.log.iter().flatten().last(), Some(Entry::Lift(..)));
                if ends_lifted && state.is_told {
                    // The refusal says that a later write has replaced the halt.
                    seen.check(
                        Guarantee::HaltStands,
                        state.saved != state.saved_before || state.has_ever_lifted,
                    );
                    return Some(());
                }
                let is_lifted = ends_lifted && state.has(Entry::Reply, state.length());
                require(!(is_lifted && self.keeps(Rule::ReplyBearsKey)))?;
                // The log cannot know better while control's word is on its way.
                let is_known = is_lifted || ends_lifted && state.was_lifted && !state.owes_key;
                seen.check(Guarantee::LaterWriteWins, !is_known);
                state.append(Entry::Halt)?;
            }
            Step::GoRound => {
                let has_key = state.has(Entry::Halt, state.applied);
                require(!(state.is_pinned || has_key && self.keeps(Rule::KnownKeyIsNotTaken)))?;
                let is_spent = state.keeps_key && !state.is_halted;
                require(!(is_spent && self.keeps(Rule::StateKeepsKey)))?;
                let was_lifted = state.has(Entry::Halt, state.position) && !state.is_halted;
                seen.check(
                    Guarantee::LaterWriteWins,
                    !(is_spent || (has_key || state.has_passed_entry) && was_lifted),
                );
                (state.is_halted, state.is_pinned) = (true, self.keeps(Rule::HaltPins));
                (state.given_before, state.saved_before) = (state.given, state.saved);
                state.was_lost = false;
            }
            Step::Hold(applied) => {
                require(applied <= state.length())?;
                state.applied = applied;
            }
            Step::Tell => {
                require(
                    state.owes_key || state.is_pinned && !self.keeps(Rule::PinnedKeyIsNotTold),
                )?;
                (state.owes_key, state.is_told) = (false, true);
            }
            Step::LoseState => {
                state.was_lost = true;
                let newest = state.log[..state.applied.into()].last().copied().flatten();
                state.is_halted = matches!(newest, Some(Entry::Halt | Entry::Reply));
                (state.position, state.is_pinned, state.keeps_key) = (state.applied, false, false);
                (state.has_passed_entry, state.was_lifted, state.owes_key) = (false, false, false);
            }
            Step::Take => self.take_entries(state, seen)?,
            Step::Reply => state.reply = Some(state.is_pinned.then_some(state.position)?),
            Step::LandReply => {
                require(state.reply.take()? == state.length())?;
                state.append(Entry::Reply)?;
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![PASSED_OVER, LIFTED_BY_POSITION]
    }
}
