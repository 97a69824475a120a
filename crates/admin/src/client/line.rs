//! Requests to a line, through whichever of its copies answers.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::{Catalog, CopyClient, Error, State, Status};
use crate::manifest::Manifest;

/// A copy answers for its status from memory, so one that takes this long is frozen or cut off.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

/// A stop waits no longer than this to learn which copy is current.
const CURRENT_WITHIN: Duration = Duration::from_millis(500);

/// A client of one line. It stays with a copy for as long as that copy answers.
#[derive(Debug)]
pub struct LineClient {
    name: String,
    copies: Vec<CopyClient>,
    seats: Vec<u8>,
    current: AtomicUsize,
    has_met_survivor: AtomicBool,
}

impl LineClient {
    /// A client of every copy of `line`.
    pub fn new(manifest: &Manifest, line: &str) -> Self {
        let copies = manifest.copies(line).map(|copy| CopyClient::new(copy, &manifest.token));
        Self {
            name: line.into(),
            copies: copies.collect(),
            seats: manifest
                .copies(line)
                .zip(0..)
                .map(|(it, place)| it.seat.unwrap_or(place))
                .collect(),
            current: AtomicUsize::new(0),
            has_met_survivor: AtomicBool::new(false),
        }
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
        let mut best = None;
        while let Some((at, answer)) = answers.next().await {
            let Ok(Status { state, holder, log, waiting, .. }) = answer else { continue };
            self.has_met_survivor.fetch_or(state == State::Survivor, Ordering::Relaxed);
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
                return;
            }
        }
    }

    /// Moves to a copy that now shows every saved write, as a majority has just confirmed. Only if
    /// there is none does a survivor do, which may lack what a majority has saved beyond a cut.
    pub async fn current_copy(&self) -> Result<&CopyClient> {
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
        if self.has_met_survivor() {
            return;
        }
        let chosen = self.current.load(Ordering::Relaxed);
        let own = timeout(CURRENT_WITHIN, self.copies[chosen].read_confirmed(&[]));
        let (own, _) = join(own, timeout(CURRENT_WITHIN, self.current_copy())).await;
        if matches!(own, Ok(Ok(it)) if it.state == State::Serving) {
            self.move_to(chosen);
        }
    }

    /// Whether a survivor was among the copies from which we [chose](Self::choose_copy).
    pub(super) fn has_met_survivor(&self) -> bool {
        self.has_met_survivor.load(Ordering::Relaxed)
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
        bail!("no copy of {} could answer; `baton status` says more{failures}", self.name)
    }
}

pub(super) async fn prompt_status(copy: &CopyClient) -> Result<Status, Error> {
    copy.clone().with_timeout(STATUS_TIMEOUT).status().await
}
