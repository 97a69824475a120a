//! Fetches what we lack from the other copies' histories, and knows whether any of that is left to do.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_adapter::lock;
use baton_api::Link;
use baton_api::client::Error;
use tokio::time::sleep;

use crate::lending::Wanted;
use crate::merge::Merge;
use crate::peers::{self, PROMPTLY, Peer};
use crate::series::{OURS_TO_RECORD, Second, Source};
use crate::store::Store;
use crate::{Historian, blocking, thawing};

/// How often we look for something to mend, and how often while the line's health waits for us.
const LOOK_EVERY: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(500)];
/// Mending shares the network with the commands, so seconds that we missed wait until our copy's sight has not changed for this many.
const STEADY_AFTER: Second = 5;
/// The others are asked this often even if we know of nothing that we missed.
const ASK_ANYWAY_AFTER: Second = 60;
/// A round that takes longer has more to fetch than a few missed seconds.
const LONG_ROUND: Duration = Duration::from_secs(5);
/// For a whole period, at the pace at which it is sent.
const PATIENCE: Duration = Duration::from_secs(120);
/// A piece of a few points comes at once, so we then wait this long for each of its bytes.
const PACE: Duration = Duration::from_micros(4);

/// We had all that another had before some second. That holds until we lose something.
#[derive(Clone, Copy)]
pub struct Level {
    pub until: Second,
    /// Our [`Store::losses`] at that time.
    pub losses: u64,
}

/// How far we are with the others as a whole.
#[derive(Default)]
pub struct Progress {
    /// With all that run.
    level: Option<Level>,
    /// Whether none runs.
    is_alone: bool,
    /// Since when we have been asking one that runs, without coming to an end.
    fetching_since: Option<Instant>,
    failure: Option<String>,
}

impl Level {
    /// Whether it leaves nothing out before our own recording began.
    fn reaches_recording(self, store: &Store) -> bool {
        self.losses == store.losses() && store.recorded().is_some_and(|it| it.start <= self.until)
    }
}

impl Progress {
    /// The words for what we lack, unless that is no more than a few seconds that we have missed.
    pub fn lack(&self, store: &Store) -> Option<String> {
        let is_level = self.is_alone || self.level.is_some_and(|it| it.reaches_recording(store));
        let is_busy = self.fetching_since.is_some_and(|it| it.elapsed() > LONG_ROUND);
        let fetching = || "it is fetching the past from the other histories".into();
        (!is_level || is_busy).then(|| self.failure.clone().unwrap_or_else(fetching))
    }
}

pub async fn keep_mending(historian: &Arc<Historian>) -> Infallible {
    loop {
        let is_awaited = lock(&historian.progress).lack(&historian.store).is_some();
        sleep(LOOK_EVERY[usize::from(is_awaited)]).await;
        // A folder that fails is reported by whoever saves to it.
        drop(blocking(historian, |historian| historian.store.look_around()).await);
        mend(historian).await;
        historian.report();
        if is_awaited {
            historian.adapter.fresh_copy_state().await;
        }
    }
}

/// One round, with those of the others with whom one is due.
async fn mend(historian: &Arc<Historian>) {
    let store = &historian.store;
    let until = match store.recorded() {
        Some(ours) => ours.end.saturating_sub(OURS_TO_RECORD).max(ours.start),
        None => historian.clock.now(),
    };
    let (level, steady_since) =
        (Level { until, losses: store.losses() }, steady_since(store, until));
    let is_due = |peer: &Arc<Peer>| {
        lock(&peer.level).is_none_or(|had| match store.recorded() {
            Some(_) => !had.reaches_recording(store) || Some(had.until) <= steady_since,
            None => had.losses != level.losses,
        })
    };
    let known = lock(&historian.peers).clone();
    if (known.is_empty() || known.iter().any(is_due)) && !peers::learn(historian).await {
        return;
    }
    let peers = lock(&historian.peers).clone();
    let (mut levels, mut failure) = (Vec::new(), None);
    for peer in &peers {
        match if is_due(peer) { mend_from(historian, peer, level).await } else { Ok(true) } {
            Ok(runs) => levels.extend(lock(&peer.level).filter(|_| runs)),
            Err(error) => {
                failure = Some(format!("it cannot fetch the past from {}: {error}", peer.name));
            }
        }
    }
    if let Some(until) = peers.iter().map(|it| it.compared_until(store)).min() {
        // Without the note, the next start only has more to compare.
        drop(blocking(historian, move |it| it.store.note_compared(until)).await);
    }
    let mut progress = lock(&historian.progress);
    if failure.is_none() {
        let level = levels.into_iter().min_by_key(|it| (it.losses, it.until));
        *progress = Progress { level, is_alone: level.is_none(), ..Progress::default() };
    }
    progress.failure = failure;
}

/// Since when our copy's sight has been as it is, if that is long enough. It looks back for a minute.
fn steady_since(store: &Store, until: Second) -> Option<Second> {
    let lately = until.saturating_sub(ASK_ANYWAY_AFTER)..until;
    let last = Merge::new(&store.sources(), lately).runs().last().copied()?;
    (last.until == until && until - last.from >= STEADY_AFTER).then_some(last.from)
}

/// Takes piece after piece, until it has no more. Says whether it runs at all.
async fn mend_from(historian: &Arc<Historian>, peer: &Peer, level: Level) -> anyhow::Result<bool> {
    let call = peer.call(PROMPTLY).await;
    if let Err(error) = &call
        && is_down(historian, peer, error).await
    {
        return Ok(false);
    }
    {
        let mut progress = lock(&historian.progress);
        progress.fetching_since.get_or_insert_with(Instant::now);
        if !lock(&peer.level).is_some_and(|it| it.reaches_recording(&historian.store)) {
            (progress.level, progress.is_alone) = (None, false);
        }
    }
    call?;
    let window = historian.store.wanted_since(level.until)..level.until;
    let mut wanted = Wanted { window, points: None, compared_until: Second::MAX };
    while let Some(request) = wanted.request(&historian.store.sources()) {
        let piece = peer.ask(PATIENCE, &request).await?;
        if wanted.take(&request, &piece)?.is_some() {
            blocking(historian, move |it| it.store.insert(&piece)).await?;
            wanted.window.start = historian.store.wanted_since(level.until);
        }
    }
    let store = &historian.store;
    let since = peer.compared_until(store).max(store.wanted_since(level.until));
    thaw_from(historian, peer, since..level.until).await?;
    *lock(&peer.level) = Some(level);
    Ok(true)
}

/// Takes its live readings of the points that are stale in these seconds of ours.
async fn thaw_from(
    historian: &Arc<Historian>,
    peer: &Peer,
    window: Range<Second>,
) -> anyhow::Result<()> {
    for period in thawing::flawed_periods(&historian.store, window) {
        let frozen = blocking(historian, |it| thawing::frozen_in(&it.store, period));
        for mut wanted in frozen.await? {
            while let Some(request) = wanted.request(&historian.store.sources()) {
                let bytes = peer.ask(PATIENCE, &request).await?;
                if let Some(piece) = wanted.take(&request, &bytes)? {
                    blocking(historian, move |it| thawing::keep(&it.store, &request, piece))
                        .await?;
                }
                sleep(PACE * bytes.len() as u32).await;
            }
        }
    }
    Ok(())
}

/// Whether its copy says so, or ours does not hear that one. The line is not healthy then, whatever we say.
async fn is_down(historian: &Historian, peer: &Peer, error: &Error) -> bool {
    if matches!(error, Error::Refused { status: 503, .. }) {
        return true;
    }
    let status = historian.adapter.copy().clone().with_timeout(PROMPTLY).status().await;
    status.is_ok_and(|it| !it.peers.iter().any(|it| it.name == peer.name && it.link == Link::Up))
}
