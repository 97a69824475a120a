//! Fills holes from the other copies' histories. Each says what it has, and is sent what another saw better.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use baton_adapter::lock;
use baton_api::client::{CopyClient, Error};
use baton_api::{Directory, Identity, MendRequest};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::merge::Merge;
use crate::query::Query;
use crate::segment::{self, Segment};
use crate::series::{OURS_TO_RECORD, PERIOD, Second, Source, aligned, extent, now, seconds_in};
use crate::{Historian, blocking};

/// How often we look for seconds that we missed. Mending shares the network with the commands, so it also waits
/// until our copy's sight has not changed for this many.
const LOOK_EVERY: Second = 5;
/// The others are asked this often even if we know of nothing that we missed.
const ASK_ANYWAY_AFTER: Second = 60;
/// For an answer from memory. A frozen copy must not hold up what the next one can give.
const PROMPTLY: Duration = Duration::from_millis(1500);
/// For a copy that did not answer the last time.
const BRIEFLY: Duration = Duration::from_millis(100);
/// For a whole period, at the pace at which it is sent.
const PATIENCE: Duration = Duration::from_secs(120);
/// The points times the seconds that are lent for one query: a day of twenty.
const LENT_SAMPLES: Second = 2_000_000;

/// The other copies.
pub type Peers = Vec<Arc<Peer>>;

pub struct Peer {
    root: String,
    copy: CopyClient,
    /// It had nothing for us before this second.
    mended_until: AtomicU32,
    is_silent: AtomicBool,
}

pub async fn keep_mending(historian: &Arc<Historian>) -> Infallible {
    loop {
        sleep(Duration::from_secs(LOOK_EVERY.into())).await;
        let until = now().saturating_sub(OURS_TO_RECORD);
        if is_due(historian, until) {
            learn_peers(historian).await;
            let peers = lock(&historian.peers).clone();
            for peer in peers {
                let outcome = mend_from(historian, &peer, until).await;
                peer.is_silent.store(outcome.is_err_and(|error| error.is::<Error>()), Relaxed);
            }
        }
    }
}

fn is_due(historian: &Historian, until: Second) -> bool {
    let lately = until.saturating_sub(ASK_ANYWAY_AFTER)..until;
    let last = Merge::new(&historian.store.sources(), lately).runs().last().copied();
    let steady_since = last.filter(|run| run.until == until).map_or(until, |run| run.from);
    let peers = lock(&historian.peers);
    let mended_until = peers.iter().map(|peer| peer.mended_until.load(Relaxed)).min();
    until - steady_since >= LOOK_EVERY && mended_until.is_none_or(|it| it <= steady_since)
}

/// We have lost something that we had, so every other history may have something for us again.
pub fn start_over(historian: &Historian) {
    lock(&historian.peers).iter().for_each(|peer| peer.mended_until.store(0, Relaxed));
}

/// The copy is asked each time, since copies come and go. While it is away, the last list stands.
pub async fn learn_peers(historian: &Historian) {
    let (adapter, settings) = (&historian.adapter, &historian.adapter.settings);
    let copy = adapter.copy().clone().with_timeout(PROMPTLY);
    let Ok(mut directory) = copy.get::<Directory>("/v1/plant").await else { return };
    let mut roots = directory.lines.remove(&settings.line).unwrap_or_default();
    roots.remove(&settings.copy);
    let mut peers = lock(&historian.peers);
    let peer = |root: String| {
        peers.iter().find(|peer| peer.root == root).cloned().unwrap_or_else(|| {
            let copy = adapter.copy_at(root.clone(), directory.second_roots.get(&root).cloned());
            Arc::new(Peer { root, copy, mended_until: 0.into(), is_silent: false.into() })
        })
    };
    *peers = roots.into_values().map(peer).collect();
}

/// Takes piece after piece, until it has no more.
async fn mend_from(historian: &Arc<Historian>, peer: &Peer, until: Second) -> anyhow::Result<()> {
    peer.copy.clone().with_timeout(PROMPTLY).get::<Identity>("/v1/me").await?;
    peer.is_silent.store(false, Relaxed);
    loop {
        let window = historian.store.dropped_until().min(until)..until;
        let request = request_for(&historian.store.sources(), window, None);
        let piece = peer.ask(PATIENCE, &request).await?;
        // There is no telling how far back a hole goes.
        peer.mended_until.store(if piece.is_empty() { until } else { 0 }, Relaxed);
        if piece.is_empty() {
            return Ok(());
        }
        blocking(historian, |historian| historian.store.insert(piece)).await?;
    }
}

/// Our own sources, and the others' for any seconds of the query that we have dropped or have yet to mend.
pub async fn sources_for(historian: &Historian, query: &Query) -> Vec<Arc<dyn Source>> {
    let (mut sources, peers) = (historian.store.sources(), lock(&historian.peers).clone());
    let Range { start, end } = query.window;
    let may_be_dropped = start < historian.store.dropped_until();
    let requests = peers.into_iter().filter_map(|peer| {
        let mended_until = if may_be_dropped { 0 } else { peer.mended_until.load(Relaxed) };
        let window = start.max(mended_until)..end.min(now().saturating_add(1));
        let is_wanted = !window.is_empty() && !is_seen_well(&sources, window.clone());
        is_wanted.then(|| peer.borrow(request_for(&sources, window, Some(query.names.clone()))))
    });
    let pieces = join_all(Vec::from_iter(requests)).await;
    sources.extend(pieces.into_iter().flatten().map(|piece| Arc::new(piece) as _));
    sources
}

impl Peer {
    async fn borrow(self: Arc<Self>, request: MendRequest) -> Option<Segment> {
        let patience = if self.is_silent.load(Relaxed) { BRIEFLY } else { PROMPTLY };
        let answer = self.ask(patience, &request).await;
        self.is_silent.store(answer.is_err(), Relaxed);
        Segment::in_memory(answer.ok()?).ok()
    }

    async fn ask(&self, patience: Duration, request: &MendRequest) -> Result<Vec<u8>, Error> {
        self.copy.clone().with_timeout(patience).ask_for_bytes("/v1/history/mend", request).await
    }
}

/// Whether every second is there, and as good as the best that we have.
fn is_seen_well(sources: &[Arc<dyn Source>], window: Range<Second>) -> bool {
    let best = sources.iter().flat_map(|source| source.runs()).map(|run| run.grade).max();
    let ours = Merge::new(sources, window.clone());
    seconds_in(ours.runs()) == window.len() as u64
        && ours.runs().iter().all(|run| Some(run.grade) == best)
}

fn request_for(
    sources: &[Arc<dyn Source>],
    window: Range<Second>,
    points: Option<Vec<String>>,
) -> MendRequest {
    let known = Merge::new(sources, window.clone()).runs().to_vec();
    MendRequest { from: window.start, until: window.end, known, points }
}

/// The answer to another history: a segment, or nothing. Of all the points it has only the newest
/// period in which we have something better.
pub fn piece_for(request: &MendRequest, sources: &[Arc<dyn Source>]) -> io::Result<Vec<u8>> {
    let better = |window| Merge::better_than(&request.known, sources, window);
    let mut piece = better(request.from..request.until);
    if piece.runs().is_empty() {
        return Ok(Vec::new());
    }
    let newest = extent(piece.runs()).end;
    let start = match &request.points {
        None => aligned(newest - 1, PERIOD).start,
        Some(names) => newest.saturating_sub(LENT_SAMPLES / names.len().max(1) as Second),
    };
    piece = better(start.max(request.from)..newest);
    segment::encode(&piece, request.points.as_deref())
}
