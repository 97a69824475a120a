//! How one history gives another what it saw better, and how an answer borrows what is not ours.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use baton_adapter::lock;
use baton_api::{MendRequest, Run};
use futures_util::future::join_all;

use crate::Historian;
use crate::merge::Merge;
use crate::peers::Peer;
use crate::query::{Failure, Query};
use crate::segment::{self, Segment};
use crate::series::{FLAWLESS, PERIOD, Second, Source, aligned, extent, seconds_in};
use crate::store::Store;

/// The points times the seconds in one piece for a query: a day of twenty.
const LENT_SAMPLES: Second = 2_000_000;
/// The most that one answer borrows, and for how long. Its copy waits for 15 s.
const MOST_BORROWED: (u64, Duration) = (40 << 20, Duration::from_secs(10));
/// So many runs keep a request far below the largest that a copy takes.
const MOST_RUNS: usize = 5_000;

type Sources = Vec<Arc<dyn Source>>;

/// The seconds that another history has yet to be asked for. It gives them piece by piece, newest first.
pub struct Wanted {
    pub window: Range<Second>,
    /// If not all.
    pub points: Option<Vec<String>>,
    /// From this second on, its readings are wanted wherever any of our points was stale, even if more of its own were.
    pub compared_until: Second,
}

impl Wanted {
    /// The next request of one who has these sources, unless all has been asked for.
    pub fn request(&self, sources: &[Arc<dyn Source>]) -> Option<MendRequest> {
        let ours = Merge::new(sources, Some(self.window.clone()).filter(|it| !it.is_empty())?);
        let (older, known) = ours.runs().split_at(ours.runs().len().saturating_sub(MOST_RUNS));
        let (from, until) =
            (older.last().map_or(self.window.start, |it| it.until), self.window.end);
        let known = known.iter().map(|&run| match run.grade {
            FLAWLESS => run,
            _ => Run { until: run.until.min(self.compared_until), ..run },
        });
        let known = known.filter(|run| run.from < run.until).collect();
        Some(MendRequest { from, until, known, points: self.points.clone() })
    }

    /// Whether these sources leave nothing worth keeping a client waiting for.
    fn is_met_by(&self, sources: &[Arc<dyn Source>]) -> bool {
        let Range { start, end } = self.window;
        let uncompared = Merge::new(sources, start.max(self.compared_until)..end);
        is_seen_well(sources, start..end) && uncompared.runs().iter().all(|it| it.grade == FLAWLESS)
    }

    /// Takes the answer to that request.
    pub fn take(&mut self, request: &MendRequest, piece: &[u8]) -> io::Result<Option<Segment>> {
        let piece = (!piece.is_empty()).then(|| Segment::in_memory(piece.into())).transpose()?;
        self.window.end = piece.as_ref().map_or(request.from, |it| extent(it.runs()).start);
        Ok(piece)
    }
}

/// Our own sources and the others', for any seconds of the query that we did not see well. And whether that is all there is.
pub async fn sources_for(historian: &Historian, query: &Query) -> Result<(Sources, bool), Failure> {
    let (store, peers) = (&historian.store, lock(&historian.peers).clone());
    let (mut sources, Range { start, end }) = (store.sources(), query.window.clone());
    let window = start..end.min(historian.clock.now().saturating_add(1));
    let mut absent = Vec::new();
    let wanted_of = |peer: &Peer| Wanted {
        window: window.clone(),
        points: Some(query.names.clone()),
        compared_until: peer.compared_until(store),
    };
    if !peers.iter().all(|peer| wanted_of(peer).is_met_by(&sources)) {
        let answers = join_all(peers.iter().map(|peer| peer.answers())).await;
        let mut present = Vec::new();
        for (peer, answers) in peers.into_iter().zip(answers) {
            match answers {
                true => present.push((wanted_of(&peer), peer)),
                false => absent.push(peer),
            }
        }
        let borrowed = borrow(present, &mut sources).await;
        borrowed.map_err(|error| Failure::NotLent(error.to_string()))?;
    }
    let (end, losses) = (end.min(query.open_since), store.losses());
    let may_have_more = |peer: &Arc<Peer>| {
        let level = lock(&peer.level).filter(|it| it.losses == losses).map_or(0, |it| it.until);
        let unmended = [start..end.min(store.crowded_out_until()), start.max(level)..end];
        !unmended.into_iter().all(|seconds| is_seen_well(&sources, seconds))
    };
    let is_whole =
        !absent.iter().any(may_have_more) && !store.has_lost(query.window.clone(), &sources);
    Ok((sources, is_whole))
}

async fn borrow(peers: Vec<(Wanted, Arc<Peer>)>, sources: &mut Sources) -> anyhow::Result<()> {
    let (began, mut bytes) = (Instant::now(), 0);
    for (mut wanted, peer) in peers {
        while !wanted.is_met_by(sources)
            && let Some(request) = wanted.request(sources)
        {
            let piece = peer.ask(MOST_BORROWED.1.saturating_sub(began.elapsed()), &request).await?;
            bytes += piece.len() as u64;
            ensure!(bytes <= MOST_BORROWED.0, "it is too much");
            sources.extend(wanted.take(&request, &piece)?.map(|it| Arc::new(it) as _));
        }
    }
    Ok(())
}

/// Whether every second is there, and as good as the best that we have.
fn is_seen_well(sources: &[Arc<dyn Source>], window: Range<Second>) -> bool {
    let best = sources.iter().flat_map(|source| source.runs()).map(|run| run.grade).max();
    let ours = Merge::new(sources, window.clone());
    seconds_in(ours.runs()) == window.len() as u64
        && ours.runs().iter().all(|run| Some(run.grade) == best)
}

/// The answer to another history: a segment, or nothing. It has only the newest period in which we have
/// something better, or more if it is of a few points.
pub fn piece_for(request: &MendRequest, store: &Store) -> io::Result<Vec<u8>> {
    loop {
        let (losses, sources) = (store.losses(), store.sources());
        let better = |window| Merge::better_than(&request.known, &sources, window);
        let Some(last) = better(request.from..request.until).runs().last().copied() else {
            return Ok(Vec::new());
        };
        let start = match &request.points {
            None => aligned(last.until - 1, PERIOD).start,
            Some(names) => last.until.saturating_sub(LENT_SAMPLES / names.len().max(1) as Second),
        };
        let piece = better(start.max(request.from)..last.until);
        match segment::encode(&piece, request.points.as_deref()) {
            // A damaged file has been set aside, and the next attempt does without it.
            Err(_) if store.losses() != losses => {}
            piece => return piece,
        }
    }
}
