//! Requests to a line, through whichever of its copies answers.

use std::cmp::Reverse;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use baton_api::Link;
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};

use super::writing::Experience;
use super::{Catalog, CopyClient, Error, State, Status};
use crate::manifest::Manifest;

/// A copy answers for its status from memory, so one that takes this long is frozen or cut off.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

/// Once most copies have said that the line has a leader and output, the rest get this much longer.
const STRAGGLERS_WITHIN: Duration = Duration::from_millis(150);

/// A stop waits no longer than this to learn which copy is current.
const CURRENT_WITHIN: Duration = Duration::from_millis(500);

/// A client of one line. It stays with a copy for as long as that copy answers.
#[derive(Debug)]
pub struct LineClient {
    name: String,
    copies: Vec<CopyClient>,
    seats: Vec<u8>,
    pub(super) current: AtomicUsize,
    pub(super) experience: Experience,
    /// A survivor that was driving when a copy was [chosen](Self::choose_copy).
    driving_survivor: OnceLock<usize>,
}

impl LineClient {
    /// A client of every copy of `line`.
    pub fn new(manifest: &Manifest, line: &str) -> Self {
        let copies = manifest.copies(line).map(|copy| CopyClient::new(copy, &manifest.token));
        let seats = manifest.copies(line).zip(0..).map(|(it, place)| it.seat.unwrap_or(place));
        Self::of_copies(line, copies.collect(), seats.collect())
    }

    pub(super) fn of_copies(line: &str, copies: Vec<CopyClient>, seats: Vec<u8>) -> Self {
        let experience = Experience::new(copies.len());
        let (current, driving_survivor) = Default::default();
        Self { name: line.into(), copies, seats, current, experience, driving_survivor }
    }

    /// The same client, giving up on each copy after `timeout`.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        let copies = self.copies.into_iter().map(|copy| copy.with_timeout(timeout)).collect();
        Self { copies, ..self }
    }

    /// The line's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its copies, in order.
    pub fn copies(&self) -> &[CopyClient] {
        &self.copies
    }

    /// The copy that owns an epoch.
    pub fn owner_of(&self, epoch: baton_model::Epoch) -> Option<&CopyClient> {
        Some(&self.copies[self.seats.iter().position(|&it| it == epoch.owner().0)?])
    }

    /// The copy of this name.
    pub fn copy(&self, id: &str) -> Result<&CopyClient> {
        self.copies.iter().find(|copy| copy.id() == id).with_context(|| {
            let ids: Vec<_> = self.copies.iter().map(CopyClient::id).collect();
            format!("{} has no copy {id}: its copies are {}", self.name, ids.join(", "))
        })
    }

    /// Asks every copy for its status, all at once.
    pub async fn statuses(&self) -> Vec<Result<Status, Error>> {
        join_all(self.copies.iter().map(prompt_status)).await
    }

    /// The line's points, loops and actuators, from any copy.
    pub async fn catalog(&self) -> Result<Catalog> {
        self.any(async |copy| copy.catalog().await).await
    }

    /// Picks the copy to try first: the quickest to say that all is well, or else a survivor, which
    /// has writes that no other copy does, or else the least troubled.
    pub async fn choose_copy(&self) {
        let ask = async |(at, copy)| (at, prompt_status(copy).await);
        let mut answers: FuturesUnordered<_> = self.copies.iter().enumerate().map(ask).collect();
        let (mut best, mut led, began) = (None, 0, Instant::now());
        let mut until = began + STATUS_TIMEOUT * 3;
        while let Ok(Some((at, answer))) = timeout_at(until, answers.next()).await {
            let Ok(Status { state, holder, log, waiting, driven, .. }) = answer else { continue };
            self.experience.hear(at, state);
            if state == State::Survivor && !driven.is_empty() {
                _ = self.driving_survivor.set(at);
            }
            led +=
                usize::from(state == State::Serving && log.leader.is_some() && !driven.is_empty());
            if led > self.copies.len() / 2 {
                until = until.min(Instant::now() + began.elapsed() + STRAGGLERS_WITHIN);
            }
            let signs = (
                state != State::CatchingUp,
                holder.is_some(),
                log.leader.is_some(),
                waiting.is_empty(),
            );
            let is_well = signs == (true, true, true, true);
            let merit = Some((is_well, state == State::Survivor, signs));
            if merit > best {
                best = merit;
                self.current.store(at, Ordering::Relaxed);
            }
            if is_well {
                break;
            }
        }
    }

    /// Moves to a survivor that drives, since it alone shows what control does. Otherwise it moves to a copy that now shows
    /// every saved write, as a majority has just confirmed, and only for want of one to a survivor that drives nothing.
    pub async fn current_copy(&self) -> Result<&CopyClient> {
        if let Some(&at) = self.driving_survivor.get()
            && self.copies[at].read_confirmed(&[]).await.is_ok_and(|it| it.state == State::Survivor)
        {
            return Ok(self.move_to(at));
        }
        let ask = async |(at, copy): (usize, &CopyClient)| (at, copy.read_confirmed(&[]).await);
        let mut answers: FuturesUnordered<_> = self.copies.iter().enumerate().map(ask).collect();
        let (mut best, mut failures) = (None, String::new());
        while let Some((at, answer)) = answers.next().await {
            match answer.map(|readings| readings.state) {
                Ok(State::Serving) => return Ok(self.move_to(at)),
                Ok(state) => best = best.max(Some((state != State::Survivor, at))),
                Err(error) => failures += &format!("\n  {}: {error}", self.copies[at].id()),
            }
        }
        best.map(|(_, at)| self.move_to(at)).with_context(|| {
            format!(
                "no copy of {} is sure of its values; `baton status` says more{failures}",
                self.name
            )
        })
    }

    /// Moves to a [current](Self::current_copy) copy, if one is quick to say so and no survivor drives.
    /// The [chosen](Self::choose_copy) one goes first, since a quicker one may have other trouble.
    pub async fn prefer_current_copy(&self) {
        if self.experience.has_met_survivor() {
            return;
        }
        let chosen = self.current.load(Ordering::Relaxed);
        let own = timeout(CURRENT_WITHIN, self.copies[chosen].read_confirmed(&[]));
        let (own, _) = join(own, timeout(CURRENT_WITHIN, self.current_copy())).await;
        if matches!(own, Ok(Ok(it)) if it.state == State::Serving) {
            self.move_to(chosen);
        }
    }

    /// For an order that lapses unless its copy can date it, which takes the word of a gateway. Unless the chosen copy
    /// is well, it waits for all, and moves to one that hears more gateways, or as many with less other trouble.
    pub async fn prefer_hearing_copy(&self) {
        let chosen = self.current.load(Ordering::Relaxed);
        if self.experience.has_met_survivor()
            || prompt_status(&self.copies[chosen]).await.is_ok_and(|it| it.waiting.is_empty())
        {
            return;
        }
        let mut best = None;
        for (at, status) in self.statuses().await.into_iter().enumerate() {
            if let Ok(Status { state: State::Serving, log, gateways, waiting, .. }) = status {
                let heard = gateways.iter().filter(|gateway| gateway.link == Link::Up).count();
                let merit = (log.leader.is_some(), heard, Reverse(waiting.len()), at == chosen);
                best = best.max(Some((merit, at)));
            }
        }
        if let Some((_, at)) = best {
            self.move_to(at);
        }
    }

    /// The chosen copy has taken such an order, which has lapsed all the same.
    pub fn try_next_copy(&self) {
        self.move_to((self.current.load(Ordering::Relaxed) + 1) % self.copies.len());
    }

    fn move_to(&self, at: usize) -> &CopyClient {
        self.current.store(at, Ordering::Relaxed);
        &self.copies[at]
    }

    /// Puts a request to one copy after another, until one answers or finds fault with it.
    pub async fn any<T>(
        &self,
        request: impl AsyncFn(&CopyClient) -> Result<T, Error>,
    ) -> Result<T> {
        let first = self.current.load(Ordering::Relaxed);
        let mut failures = String::new();
        for at in (first..self.copies.len()).chain(0..first) {
            match request(&self.copies[at]).await {
                Ok(answer) => {
                    self.current.store(at, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(error) if error.is_final() => return Err(error.into()),
                Err(error) => failures += &format!("\n  {}: {error}", self.copies[at].id()),
            }
        }
        Err(self.none_could_answer(&failures))
    }

    pub(super) fn none_could_answer(&self, failures: &str) -> anyhow::Error {
        anyhow!("no copy of {} could answer; `baton status` says more{failures}", self.name)
    }
}

pub(super) async fn prompt_status(copy: &CopyClient) -> Result<Status, Error> {
    copy.clone().with_timeout(STATUS_TIMEOUT).status().await
}
