//! Fills holes from the other copies' histories. Each says what it has, and is sent what another saw better.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_adapter::lock;
use baton_api::client::{CopyClient, Error};
use baton_api::{Directory, Identity, MendRequest};
use tokio::time::sleep;

use crate::merge::Merge;
use crate::query::Query;
use crate::segment::{self, Segment};
use crate::series::{PERIOD, Second, Source, aligned, extent, now, seconds_in};
use crate::{Historian, blocking};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// We may yet record these last seconds ourselves.
const OURS_TO_RECORD: Second = 2;
/// For an answer from memory. A frozen copy must not hold up what the next one can give.
const PROMPTLY: Duration = Duration::from_millis(1500);
/// For a whole period, at the pace at which it is sent.
const PATIENCE: Duration = Duration::from_secs(120);
/// The points times the seconds that are lent for one query: a day of twenty.
const LENT_SAMPLES: Second = 2_000_000;

/// The other copies, and how the last round with them went.
#[derive(Default)]
pub struct Peers {
    all: Vec<(String, CopyClient)>,
    /// The places of those that did not answer.
    silent: Vec<usize>,
    /// None had anything for us before this second.
    pub mended_until: Second,
}

pub async fn keep_mending(historian: &Arc<Historian>) -> Infallible {
    loop {
        learn_peers(historian).await;
        let until = now().saturating_sub(OURS_TO_RECORD);
        let (peers, mut silent) = (lock(&historian.peers).all.clone(), Vec::new());
        for (place, (_, peer)) in peers.iter().enumerate() {
            if mend_from(historian, place, peer, until).await.is_err() {
                silent.push(place);
            }
        }
        {
            let mut peers = lock(&historian.peers);
            (peers.silent, peers.mended_until) = (silent, until);
        }
        sleep(ASK_EVERY).await;
    }
}

/// The copy is asked each time, since copies come and go. While it is away, the last list stands.
async fn learn_peers(historian: &Historian) {
    let (adapter, settings) = (&historian.adapter, &historian.adapter.settings);
    let copy = adapter.copy().clone().with_timeout(PROMPTLY);
    let Ok(mut directory) = copy.get::<Directory>("/v1/plant").await else { return };
    let mut roots = directory.lines.remove(&settings.line).unwrap_or_default();
    roots.remove(&settings.copy);
    let mut peers = lock(&historian.peers);
    if !peers.all.iter().map(|(root, _)| root).eq(roots.values()) {
        let client = |root: &String| {
            adapter.copy_at(root.clone(), directory.second_roots.get(root).cloned())
        };
        peers.all = roots.values().map(|root| (root.clone(), client(root))).collect();
    }
}

/// Takes piece after piece, until it has no more.
async fn mend_from(
    historian: &Arc<Historian>,
    place: usize,
    peer: &CopyClient,
    until: Second,
) -> anyhow::Result<()> {
    peer.clone().with_timeout(PROMPTLY).get::<Identity>("/v1/me").await?;
    loop {
        let window = historian.store.dropped_until()..until;
        let piece = ask(peer, PATIENCE, &historian.store.sources(), window, None).await?;
        if piece.is_empty() {
            return Ok(());
        }
        {
            // There is no telling how far back the hole goes.
            let mut peers = lock(&historian.peers);
            peers.mended_until = 0;
            peers.silent.retain(|&silent| silent != place);
        }
        blocking(historian, |historian| historian.store.insert(piece)).await?;
    }
}

/// Our own sources, and the others' for any seconds of the query that we have dropped or have yet to mend.
pub async fn sources_for(historian: &Historian, query: &Query) -> Vec<Arc<dyn Source>> {
    let mut sources = historian.store.sources();
    let (peers, mended_until) = {
        let Peers { all, silent, mended_until } = &*lock(&historian.peers);
        let heard = all.iter().enumerate().filter(|(place, _)| !silent.contains(place));
        (heard.map(|(_, (_, peer))| peer.clone()).collect::<Vec<_>>(), *mended_until)
    };
    let Range { start, end } = query.window;
    let may_be_dropped = start < historian.store.dropped_until();
    let window = if may_be_dropped { start } else { start.max(mended_until) }..end.min(now());
    for peer in peers {
        if is_seen_well(&sources, window.clone()) {
            break;
        }
        let piece = ask(&peer, PROMPTLY, &sources, window.clone(), Some(query.names.clone())).await;
        if let Some(piece) = piece.ok().and_then(|bytes| Segment::in_memory(bytes).ok()) {
            sources.push(Arc::new(piece));
        }
    }
    sources
}

/// Whether every second is there, and as good as the best that we have.
fn is_seen_well(sources: &[Arc<dyn Source>], window: Range<Second>) -> bool {
    let best = sources.iter().flat_map(|source| source.runs()).map(|run| run.grade).max();
    let ours = Merge::new(sources, window.clone());
    seconds_in(ours.runs()) == window.len() as u64
        && ours.runs().iter().all(|run| Some(run.grade) == best)
}

async fn ask(
    peer: &CopyClient,
    patience: Duration,
    sources: &[Arc<dyn Source>],
    window: Range<Second>,
    points: Option<Vec<String>>,
) -> Result<Vec<u8>, Error> {
    let known = Merge::new(sources, window.clone()).runs().to_vec();
    let request = MendRequest { from: window.start, until: window.end, known, points };
    let peer = peer.clone().with_timeout(patience);
    peer.ask_for_bytes("/v1/history/mend", &request).await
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
