//! Holds one line to what the log promises, after every step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_audit::Time;
use baton_log::{
    Cell, Change, Error, Event, Operation, Position, Register, Replica, Request, State, Verdict,
    Version, View,
};
use baton_model::CopyId;

use super::Setup;
use crate::ms;

/// Every request is answered within this, unless its copy stalls or dies.
const ANSWER_WITHIN: Duration = ms(2_000);

/// What one client asked of one copy.
#[derive(Clone, Debug)]
pub struct Call {
    /// The copy.
    pub copy: CopyId,
    /// What it asked for.
    pub request: Request,
    /// When.
    pub begun: Time,
    /// When it was answered, gave up, or saw its copy die.
    pub ended: Option<Time>,
    /// The answer, if it had one.
    pub answer: Option<Result<Verdict, Error>>,
    /// What a confirmed read showed.
    pub shown: Vec<Cell>,
    /// The entry that wrote its values, whether or not it was told, and when that was first applied.
    pub landed: Option<(Position, Time)>,
    wait: Duration,
    /// When its copy took it.
    arrived: Option<Time>,
}

impl Call {
    /// How long it took to be saved, if it was.
    pub fn saved_after(&self) -> Option<Duration> {
        self.answer?.ok().and(self.ended).map(|ended| ended - self.begun)
    }

    /// Each write has a value to itself, which its repeats share.
    fn value(&self) -> Option<u64> {
        value_of(&self.request)
    }
}

fn value_of(request: &Request) -> Option<u64> {
    let Operation::Write { values, .. } = &request.operation else { return None };
    values.first().map(|it| it.1.to_bits())
}

#[derive(Clone, Debug, Default)]
struct Life {
    /// How many entries were committed when it began.
    owed: u64,
    committed: u64,
    /// The last entry that it has been seen to have appended.
    appended: Position,
    level: Option<Time>,
    stalled_until: Time,
}

pub(super) struct Judge {
    is_excused: bool,
    calls: Vec<Call>,
    /// By value.
    attempts: BTreeMap<u64, Vec<usize>>,
    open: BTreeSet<usize>,
    /// What each committed entry changed.
    changes: Vec<Change>,
    /// When the last saved entry rose, and to what.
    saved: Vec<(Time, u64)>,
    /// For each register: the entries that wrote or confirmed it, and when their calls began.
    touches: BTreeMap<Register, BTreeMap<u64, Time>>,
    opened: BTreeSet<View>,
    lives: Vec<Life>,
}

impl Judge {
    pub fn new(setup: Setup) -> Self {
        let (calls, attempts, open, changes, saved, touches, opened) = Default::default();
        let lives = vec![Life::default(); setup.copies.into()];
        Self { is_excused: false, calls, attempts, open, changes, saved, touches, opened, lives }
    }

    pub fn calls(&self) -> &[Call] {
        &self.calls
    }

    pub fn views(&self) -> usize {
        self.opened.len()
    }

    pub fn level(&self, copy: CopyId) -> Option<Time> {
        self.lives[copy.index()].level
    }

    pub fn excuse(&mut self) {
        self.is_excused = true;
    }

    #[track_caller]
    fn require(&self, holds: bool, promise: &str) {
        assert!(holds || self.is_excused, "broken: {promise}");
    }

    pub fn start(&mut self, copy: CopyId) {
        self.lives[copy.index()] = Life { owed: self.changes.len() as u64, ..Life::default() };
    }

    pub fn stall(&mut self, copy: CopyId, until: Time) {
        self.lives[copy.index()].stalled_until = until;
    }

    pub fn kill(&mut self, now: Time, copy: CopyId) {
        for call in self.open.extract_if(.., |&it| self.calls[it].copy == copy).collect::<Vec<_>>()
        {
            self.calls[call].ended = Some(now);
        }
    }

    pub fn begin(&mut self, begun: Time, copy: CopyId, request: Request, wait: Duration) -> usize {
        let (ended, answer, shown, landed, arrived) = Default::default();
        let call = Call { copy, request, begun, ended, answer, shown, landed, wait, arrived };
        if let Some(value) = call.value() {
            self.attempts.entry(value).or_default().push(self.calls.len());
        }
        self.open.insert(self.calls.len());
        self.calls.push(call);
        self.calls.len() - 1
    }

    pub fn is_waiting(&self, call: usize) -> bool {
        self.open.contains(&call)
    }

    pub fn arrive(&mut self, now: Time, call: usize) {
        self.calls[call].arrived = Some(now);
    }

    /// Returns its copy, if it was still waiting.
    pub fn give_up(&mut self, now: Time, call: usize) -> Option<CopyId> {
        self.open.remove(&call).then(|| {
            self.calls[call].ended = Some(now);
            self.calls[call].copy
        })
    }

    pub fn answer(
        &mut self,
        now: Time,
        number: usize,
        answer: Result<Verdict, Error>,
        state: Option<&State>,
    ) {
        if self.give_up(now, number).is_none() {
            return;
        }
        self.calls[number].answer = Some(answer);
        if let Some(attempts) = self.calls[number].value().map(|it| &self.attempts[&it]) {
            self.require(
                self.calls[attempts[0]].landed.is_none()
                    || attempts
                        .iter()
                        .map(|&it| self.calls[it].answer)
                        .any(|it| matches!(it, None | Some(Ok(_) | Err(Error::NoMajority)))),
                "what has landed is never said to have changed nothing",
            );
        }
        let (Ok(verdict), Some(state)) = (answer, state) else { return };
        let (call, index) = (&self.calls[number], verdict.position.index);
        let change = self.changes.get(index as usize - 1);
        self.require(
            change.map(|it| it.position) == Some(verdict.position),
            "a saved entry is committed",
        );
        if let Some(value) = call.value() {
            let landed = self.calls[self.attempts[&value][0]].landed.map(|it| it.0);
            let expected = verdict.refusal.is_none().then_some(verdict.position);
            self.require(landed == expected, "a write lands just where its verdict says");
        }
        if self.saved.last().is_none_or(|last| last.1 < index) {
            self.saved.push((now, index));
        }
        if let Operation::Confirm(registers) = call.request.operation.clone() {
            self.calls[number].shown = registers.iter().map(|&it| state.at(it)).collect();
            for register in registers {
                self.touch(register, index, self.calls[number].begun);
                for change in &self.changes[index as usize..] {
                    self.check_order(change, register);
                }
            }
        }
    }

    fn touch(&mut self, register: Register, index: u64, begun: Time) {
        self.touches.entry(register).or_default().insert(index, begun);
    }

    /// Whether a write of this register follows a write or a confirmed read that began after it was given up.
    fn check_order(&self, change: &Change, register: Register) {
        let Some(&(_, value)) = change.values.iter().find(|it| it.0 == register) else { return };
        let Some(attempts) = self.attempts.get(&value.to_bits()).filter(|_| !change.is_merge)
        else {
            return;
        };
        let ends = attempts.iter().map(|&it| self.calls[it].ended.unwrap_or(Time::NEVER));
        let (ended, earlier) = (ends.max(), self.touches.get(&register));
        // Whatever began after it ended is among the last few.
        let mut earlier =
            earlier.into_iter().flat_map(|it| it.range(..change.position.index).rev().take(64));
        self.require(
            earlier.all(|(_, &begun)| Some(begun) <= ended),
            "a write that was given up replaces no later one",
        );
    }

    pub fn apply(&mut self, now: Time, change: &Change) {
        let index = change.position.index as usize;
        if let Some(first) = self.changes.get(index - 1) {
            return self.require(first == change, "every copy applies the same entries");
        }
        self.require(index == self.changes.len() + 1, "entries are applied in order");
        self.changes.push(change.clone());
        let Some(attempts) =
            change.values.first().and_then(|it| self.attempts.get(&it.1.to_bits()))
        else {
            return;
        };
        let (attempts, first) = (attempts.clone(), &self.calls[attempts[0]]);
        let Operation::Write { values, .. } = &first.request.operation else { return };
        self.require(*values == change.values, "a batch lands whole");
        self.require(first.landed.is_none(), "a write lands once");
        let may_land = |it: &Call| it.answer.is_none_or(|it| it == Err(Error::NoMajority));
        self.require(
            attempts.iter().any(|&it| may_land(&self.calls[it])),
            "what changed nothing never lands",
        );
        let begun = first.begun;
        for &it in attempts.iter() {
            self.calls[it].landed = Some((change.position, now));
        }
        for &(register, _) in change.values.iter().take(8) {
            self.check_order(change, register);
            self.touch(register, change.position.index, begun);
        }
    }

    /// Holds a whole state against the entries that lead to it.
    pub fn compare(&self, state: &State) {
        let mut cells = vec![Cell::default(); state.registers()];
        for change in self.changes.iter().take(state.mark().index() as usize) {
            for &(register, value) in &change.values {
                if let Some(cell) = cells.get_mut(register.0 as usize) {
                    let own = change.own_versions.get(&register).copied();
                    *cell = Cell { version: own.unwrap_or(Version::of(change.position)), value };
                }
            }
        }
        let is_right =
            cells.iter().zip(0..).all(|(&cell, register)| state.at(Register(register)) == cell);
        self.require(is_right, "a state is what its entries add up to");
    }

    pub fn reach_level(&mut self, copy: CopyId, begun: Time, state: &State) {
        let owed = self.saved.iter().rev().find(|it| it.0 < begun).map_or(0, |it| it.1);
        self.require(
            state.mark().index() >= owed,
            "a survey brings every write that was saved before it",
        );
        self.lives[copy.index()].level = Some(begun);
    }

    pub fn hear(&mut self, event: &Event) {
        self.require(*event != Event::Forked, "the log never forks");
        if let Event::Opened(view) = *event {
            let is_new = self.opened.insert(view);
            self.require(is_new, "a view opens once");
        }
    }

    /// Looks at a copy after a step of its own.
    pub fn look(&mut self, now: Time, copy: CopyId, replica: &Replica) {
        let (status, life) = (replica.status(), self.lives[copy.index()].clone());
        let committed = status.committed.index;
        self.require(committed >= life.committed, "what a copy shows never goes back");
        self.require(
            !status.is_serving || committed >= life.owed,
            "a copy serves only with all that was committed before it started",
        );
        let known =
            committed.checked_sub(1).map(|it| self.changes.get(it as usize).map(|it| it.position));
        self.require(
            known.is_none_or(|it| it == Some(status.committed)),
            "copies commit the same entries",
        );
        if life.committed == 0 && committed > 0 {
            self.compare(replica.state());
        }
        let is_ours =
            |position: Position| position.view == status.joined && status.leader == Some(copy);
        for (_, request) in replica.uncommitted().filter(|it| is_ours(it.0) && it.0 > life.appended)
        {
            let mut attempts =
                value_of(request).into_iter().flat_map(|it| &self.attempts[&it]).peekable();
            // The deadline is on the clock of the call's copy, which may be a tenth slow.
            let is_in_time =
                |call: &Call| call.arrived.is_some_and(|at| now <= at + call.wait * 10 / 9);
            self.require(
                attempts.peek().is_none() || attempts.any(|&it| is_in_time(&self.calls[it])),
                "nothing is appended after its deadline",
            );
        }
        let is_late = |call: &Call| {
            call.copy == copy && now > call.begun.max(life.stalled_until) + ANSWER_WITHIN
        };
        self.require(
            !self.open.iter().take(8).any(|&it| is_late(&self.calls[it])),
            "a request is answered within 2 s",
        );
        self.lives[copy.index()] =
            Life { committed, appended: status.tip.max(life.appended), ..life };
    }
}
