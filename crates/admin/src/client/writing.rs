//! Repeats a write whose outcome is open, under its key, until some copy says what became of it.
//!
//! It does not wait for a copy that has fallen silent, and never asks twice for mere slowness.

use std::sync::atomic::Ordering;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use baton_api::Reason;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::line::prompt_status;
use super::{Error, LineClient, State, Way, Write, Written};

/// It outlasts an election, and with the wait for one copy is within the ten seconds for which the busiest line remembers a key.
const REPEAT_FOR: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(200);

/// A client earns one repeat by so many writes, so it cannot multiply the load of a line that is busy.
const WRITES_PER_REPEAT: u32 = 10;
/// It begins with so many, and saves up no more.
const MOST_REPEATS: u32 = 100;

const IN_DOUBT: &str = "this write may or may not have taken effect; look before you give it again";

/// What a client has learned of its line.
#[derive(Debug)]
pub(super) struct Experience(Mutex<Learned>);

#[derive(Debug)]
struct Learned {
    /// What each copy last said of itself, and when.
    states: Vec<Option<(State, Instant)>>,
    /// In writes.
    credit: u32,
}

impl Experience {
    pub fn new(copies: usize) -> Self {
        let credit = MOST_REPEATS * WRITES_PER_REPEAT;
        Self(Mutex::new(Learned { states: vec![None; copies], credit }))
    }

    pub fn hear(&self, copy: usize, state: State) {
        self.learned().states[copy] = Some((state, Instant::now()));
    }

    pub fn has_met_survivor(&self) -> bool {
        self.learned().states.iter().any(|it| matches!(it, Some((State::Survivor, _))))
    }

    fn has_served_since(&self, copy: usize, since: Instant) -> bool {
        matches!(self.learned().states[copy], Some((State::Serving, at)) if at >= since)
    }

    fn earn(&self) {
        let credit = &mut self.learned().credit;
        *credit = (*credit + 1).min(MOST_REPEATS * WRITES_PER_REPEAT);
    }

    fn can_repeat(&self) -> bool {
        self.learned().credit >= WRITES_PER_REPEAT
    }

    fn spend_repeat(&self) -> bool {
        let credit = &mut self.learned().credit;
        let Some(left) = credit.checked_sub(WRITES_PER_REPEAT) else { return false };
        *credit = left;
        true
    }

    fn learned(&self) -> MutexGuard<'_, Learned> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// What became of a write.
#[derive(Debug)]
pub struct Delivery {
    /// The answer, or why there is none.
    pub written: Result<Written>,
    /// Whether some attempt may have taken effect, though none has succeeded.
    pub is_open: bool,
    /// Every attempt that has ended, with its copy's place in the line and its failure if any.
    pub attempts: Vec<(usize, Option<Error>)>,
}

/// A write on its way.
struct Errand<'a> {
    line: &'a LineClient,
    write: &'a Write<'a>,
    began: Instant,
    /// Whether its repeats say when that was.
    is_dated: bool,
    is_open: bool,
    /// That news must not wait for more rounds, nor be lost in them.
    has_stopped: bool,
    /// Whether some copy has had to work on it since a repeat was last paid for.
    has_cost: bool,
    attempts: Vec<(usize, Option<Error>)>,
}

impl LineClient {
    /// Has a write made once at most, through whichever copies answer. No repeat undoes what was saved after it began.
    pub async fn write(&self, write: &Write<'_>) -> Result<Written> {
        self.send(self.current.load(Ordering::Relaxed), write, true).await.written
    }

    /// The same for a load, whose writes of one point may overlap in any order. It begins with the copy in this place
    /// unless that is silent.
    pub async fn deliver(&self, first: usize, write: &Write<'_>) -> Delivery {
        self.send(first, write, false).await
    }

    async fn send(&self, first: usize, write: &Write<'_>, is_dated: bool) -> Delivery {
        self.experience.earn();
        let mut errand = Errand {
            line: self,
            write,
            began: Instant::now(),
            is_dated,
            is_open: false,
            has_stopped: false,
            has_cost: false,
            attempts: Vec::new(),
        };
        let written = errand.run(first).await;
        Delivery { is_open: errand.is_open && written.is_err(), written, attempts: errand.attempts }
    }

    /// Gives `at` back with the answer.
    async fn attempt(
        &self,
        at: usize,
        write: &Write<'_>,
        first_tried: Option<Instant>,
        repeat_until: Option<Instant>,
    ) -> (usize, Result<Written, Error>) {
        let asked = async {
            if let Some(until) = repeat_until {
                self.check_that_key_is_known(at, until).await?;
            }
            let copy = &self.copies()[at];
            let written = match first_tried {
                Some(first_tried) => copy.clone().repeating(first_tried).submit(write).await?,
                None => copy.submit(write).await?,
            };
            self.experience.hear(at, if written.saved { State::Serving } else { State::Survivor });
            Ok(written)
        };
        (at, asked.await)
    }

    /// A survivor does not know a majority's keys, nor a majority a survivor's.
    async fn check_that_key_is_known(&self, at: usize, until: Instant) -> Result<(), Error> {
        if !self.experience.has_met_survivor() {
            self.ask_state(at).await.map_err(|error| match error {
                // It is not the write that went unanswered.
                Error::NoAnswer(why) => Error::NotSent(why),
                error => error,
            })?;
        }
        if self.experience.has_met_survivor() || Instant::now() > until {
            return Err(Error::unavailable(
                "not asked, since it might not know the write for a repeat",
            ));
        }
        Ok(())
    }

    async fn ask_state(&self, at: usize) -> Result<State, Error> {
        let state = prompt_status(&self.copies()[at]).await?.state;
        self.experience.hear(at, state);
        Ok(state)
    }

    /// Waits until `way` is silent although one of the `others` serves, and gives that one.
    /// On a line that is slow throughout, `way` answers as soon as they do.
    async fn relief(&self, way: Way<'_>, others: &[usize], until: Instant) -> usize {
        loop {
            let since = Instant::now();
            way.falls_silent().await;
            if self.experience.can_repeat()
                && let Some(other) = self.first_to_serve(others, since).await
                && way.is_silent()
                && !self.experience.has_met_survivor()
                && Instant::now() < until
                && self.experience.spend_repeat()
            {
                return other;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn first_to_serve(&self, copies: &[usize], since: Instant) -> Option<usize> {
        let is_heard = |at: usize| !self.copies()[at].way().is_silent();
        let mut answers = FuturesUnordered::new();
        for &at in copies {
            if self.experience.has_served_since(at, since) && is_heard(at) {
                return Some(at);
            }
            answers.push(async move { (at, self.ask_state(at).await) });
        }
        while let Some((at, answer)) = answers.next().await {
            if matches!(answer, Ok(State::Serving)) {
                return Some(at);
            }
        }
        None
    }
}

impl Errand<'_> {
    async fn run(&mut self, first: usize) -> Result<Written> {
        loop {
            let error = match self.round(first).await {
                Err(error) if self.is_open && !error.downcast_ref().is_some_and(is_verdict) => {
                    error
                }
                settled => return settled,
            };
            if self.has_stopped {
                return Err(error.context("its stops are in effect, but this write is NOT SAVED"));
            }
            let experience = &self.line.experience;
            if self.began.elapsed() > REPEAT_FOR
                || experience.has_met_survivor()
                || !experience.can_repeat()
            {
                return Err(error.context(IN_DOUBT));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Asks each copy once at most: the next when the last has failed, or has fallen silent.
    async fn round(&mut self, first: usize) -> Result<Written> {
        let (line, write, until) = (self.line, self.write, self.began + REPEAT_FOR);
        let (copies, first_tried) = (line.copies(), self.is_dated.then_some(self.began));
        let mut unasked = Vec::from_iter((first..copies.len()).chain(0..first));
        unasked.sort_by_key(|&at| copies[at].way().is_silent());
        let (mut pending, mut failures) = (FuturesUnordered::new(), String::new());
        let (mut latest, mut verdict) = (None, None::<Error>);
        loop {
            if latest.is_none() && !unasked.is_empty() && self.may_ask_again() {
                let (at, is_repeat) = (unasked.remove(0), self.is_open || !pending.is_empty());
                latest = Some((at, copies[at].way()));
                let is_first = self.attempts.is_empty() && pending.is_empty();
                let first_tried = if is_first { None } else { first_tried };
                pending.push(line.attempt(at, write, first_tried, is_repeat.then_some(until)));
            }
            let relief = async {
                match latest {
                    Some((_, way)) if !unasked.is_empty() => {
                        line.relief(way, &unasked, until).await
                    }
                    _ => std::future::pending().await,
                }
            };
            let ended = tokio::select! {
                biased;
                ended = pending.next() => ended,
                at = relief => {
                    unasked.retain(|&it| it != at);
                    latest = Some((at, copies[at].way()));
                    pending.push(line.attempt(at, write, first_tried, None));
                    continue;
                }
            };
            // Until a request has ended, its deadline may not have passed, so no failure is reported before that.
            let Some((at, answer)) = ended else {
                return Err(verdict.map_or_else(|| line.none_could_answer(&failures), Into::into));
            };
            self.attempts.push((at, answer.as_ref().err().cloned()));
            let error = match answer {
                Ok(written) => {
                    line.current.store(at, Ordering::Relaxed);
                    return Ok(written);
                }
                Err(error) => error,
            };
            self.hear(&error);
            failures += &format!("\n  {}: {error}", copies[at].id());
            latest.take_if(|it| it.0 == at);
            if error.is_final() {
                unasked.clear();
                verdict.get_or_insert(error);
            }
        }
    }

    fn may_ask_again(&mut self) -> bool {
        if self.has_cost && self.line.experience.spend_repeat() {
            self.has_cost = false;
        }
        !self.has_cost
    }

    fn hear(&mut self, error: &Error) {
        self.is_open |= !error.changed_nothing();
        self.has_stopped |= error.has_stopped_unsaved();
        self.has_cost |= !matches!(error, Error::NotSent(_)) && !error.is_for(Reason::CatchingUp);
    }
}

/// Whether every request under the same key gets this refusal.
fn is_verdict(error: &Error) -> bool {
    matches!(error, Error::Refused { status: 409 | 412 | 422, .. })
}

#[cfg(test)]
mod tests;
