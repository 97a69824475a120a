//! The other copies' histories: who they are, whether they answer, and what time they make it.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use baton_api::client::{CopyClient, Error, Method};
use baton_api::{Directory, History, HistoryRequest, MendRequest};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::Historian;
use crate::clock::{self, Agreement};
use crate::mending::Level;
use crate::series::Second;
use crate::store::Store;

/// For an answer from memory. A frozen copy must not hold up what the next one can give.
pub const PROMPTLY: Duration = Duration::from_millis(1500);
/// For a copy that kept us waiting in vain the last time.
const BRIEFLY: Duration = Duration::from_millis(100);
const COMPARE_EVERY: Duration = Duration::from_secs(5);

pub type Peers = Vec<Arc<Peer>>;

pub struct Peer {
    /// Its copy's.
    pub name: String,
    root: String,
    copy: CopyClient,
    /// How far it has had nothing more for us.
    pub level: Mutex<Option<Level>>,
    is_silent: AtomicBool,
}

/// The copy is asked each time, since copies come and go. Says whether it answered: if not, the last list stands.
pub async fn learn(historian: &Historian) -> bool {
    let (adapter, settings) = (&historian.adapter, &historian.adapter.settings);
    let copy = adapter.copy().clone().with_timeout(PROMPTLY);
    let Ok(mut directory) = copy.get::<Directory>("/v1/plant").await else { return false };
    let mut roots = directory.lines.remove(&settings.line).unwrap_or_default();
    roots.remove(&settings.copy);
    let mut peers = lock(&historian.peers);
    let peer = |(name, root): (String, String)| {
        peers.iter().find(|peer| peer.root == root).cloned().unwrap_or_else(|| {
            let copy = adapter.copy_at(root.clone(), directory.second_roots.get(&root).cloned());
            Arc::new(Peer { name, root, copy, level: None.into(), is_silent: false.into() })
        })
    };
    *peers = roots.into_iter().map(peer).collect();
    true
}

pub async fn keep_comparing_clocks(historian: &Historian) -> Infallible {
    loop {
        sleep(COMPARE_EVERY).await;
        compare_clocks(historian).await;
    }
}

/// Returns as soon as a majority bears our own clock out. The other calls go on, and so tell who is silent.
pub async fn compare_clocks(historian: &Historian) {
    let peers = lock(&historian.peers).clone();
    let (machines, mut heard) = (peers.len() + 1, Vec::new());
    let call = |peer: Arc<Peer>| tokio::spawn(async move { peer.call(PROMPTLY).await });
    let mut calls = FuturesUnordered::from_iter(peers.into_iter().map(call));
    while let Some(answer) = calls.next().await {
        heard.extend(answer.ok().and_then(Result::ok).flatten());
        if 2 * (1 + heard.iter().filter(|it| it.contains(&0)).count()) > machines {
            break;
        }
    }
    historian.clock.hear(&heard, machines);
}

impl Peer {
    /// Before this second we have all its live readings. Its clock may be a little behind ours.
    pub fn compared_until(&self, store: &Store) -> Second {
        let level = lock(&self.level).filter(|it| it.losses == store.losses());
        level.map_or_else(|| store.compared_until(), |it| it.until.saturating_sub(clock::SLACK))
    }

    /// Whether its history is there, as far as a client can wait to learn.
    pub async fn answers(&self) -> bool {
        self.call(if self.is_silent.load(Relaxed) { BRIEFLY } else { PROMPTLY }).await.is_ok()
    }

    /// Asks its history for the time, which release 0.2.0 does not tell.
    pub async fn call(&self, patience: Duration) -> Result<Option<Agreement>, Error> {
        let request =
            HistoryRequest { points: Vec::new(), from_ms: 1, to_ms: 1, max_samples: None };
        let copy = self.copy.clone().with_timeout(patience);
        let (began, before) = (Instant::now(), clock::of_machine());
        let answer = copy.call::<History>(Method::POST, "/v1/history", &request).await;
        self.is_silent.store(answer.is_err() && began.elapsed() >= BRIEFLY, Relaxed);
        let ours = [before, clock::of_machine()];
        Ok(answer?.clock_ms.map(|theirs| clock::agreement(theirs as i64, ours)))
    }

    pub async fn ask(&self, patience: Duration, request: &MendRequest) -> Result<Vec<u8>, Error> {
        self.copy.clone().with_timeout(patience).ask_for_bytes("/v1/history/mend", request).await
    }
}
