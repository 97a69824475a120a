//! The history adapter: it keeps the past of every point, beside one copy.
//!
//! Each second it takes a snapshot through its copy's API (`recorder`), and saves it in files that
//! never change (`store`). Whatever it missed, it fetches from the other copies' histories
//! (`mending`). The copy brings it the clients' requests (`server`, `query`), and the holder's sends
//! everything on to VictoriaMetrics (`export`). All of these are one operation, `merge`.

mod block;
mod export;
mod frame;
mod mending;
mod merge;
mod query;
mod recorder;
mod segment;
mod series;
mod server;
mod store;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_adapter::{Adapter, Program, lock, ticks};
use baton_api::AdapterKind;
use tokio::task::spawn_blocking;

use self::frame::Layout;
use self::mending::Peers;
use self::store::{Limits, Store};

/// How it runs.
pub const PROGRAM: Program =
    Program { kind: AdapterKind::History, about: "Keeps a line's history", memory_mib: 600 };

const TELL_TROUBLES_EVERY: Duration = Duration::from_millis(500);

struct Historian {
    adapter: Arc<Adapter>,
    store: Store,
    /// Of the latest snapshot.
    layout: Mutex<Arc<Layout>>,
    peers: Mutex<Peers>,
    troubles: Mutex<Troubles>,
}

#[derive(Default)]
struct Troubles {
    disk: Option<String>,
    export: Option<String>,
}

/// Runs until the adapter is to stop, and then saves what is in memory.
pub async fn serve(adapter: Arc<Adapter>) -> Result<()> {
    let settings = adapter.settings.history.clone().context("the line's file has no [history]")?;
    let limits = Limits { seconds: settings.keep.as_secs(), bytes: settings.disk_bytes };
    let dir = adapter.state.join("data");
    let store = spawn_blocking(move || {
        Store::open(dir.clone(), limits).with_context(|| format!("cannot use {}", dir.display()))
    });
    let (layout, peers, troubles) = Default::default();
    let historian = Arc::new(Historian { adapter, store: store.await??, layout, peers, troubles });
    let export = async {
        match &settings.export {
            Some(root) => export::keep_exporting(&historian, root).await,
            None => pending().await,
        }
    };
    tokio::select! {
        result = server::serve(historian.clone()) => result.context("cannot listen on loopback")?,
        never = recorder::keep_recording(&historian) => match never {},
        never = recorder::keep_saving(&historian) => match never {},
        never = mending::keep_mending(&historian) => match never {},
        never = export => match never {},
        never = keep_telling_troubles(&historian) => match never {},
        () = historian.adapter.stopping() => {}
    }
    Ok(blocking(&historian, |historian| historian.store.flush()).await?)
}

async fn keep_telling_troubles(historian: &Historian) -> Infallible {
    let mut ticks = ticks(TELL_TROUBLES_EVERY);
    loop {
        ticks.tick().await;
        let full = "its disk is full, or at `disk_mib`, so it drops the oldest history early";
        let full = historian.store.is_full().then_some(full);
        let Troubles { disk, export } = &*lock(&historian.troubles);
        let all: Vec<_> =
            [disk.as_deref(), full, export.as_deref()].into_iter().flatten().collect();
        historian.adapter.report((!all.is_empty()).then(|| all.join("; and ")));
    }
}

/// Does what takes long, or waits for the disk, on another thread than the one that keeps the beat.
async fn blocking<T: Send + 'static>(
    historian: &Arc<Historian>,
    work: impl FnOnce(&Historian) -> T + Send + 'static,
) -> T {
    let historian = historian.clone();
    spawn_blocking(move || work(&historian)).await.expect("a panic ends the process")
}

/// What a history is given, and what its files hold. `checks/formats` holds its shape to the record.
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only its shape is used")]
pub struct Encodings {
    snapshot: baton_api::Snapshot,
    head: block::Head,
    index: segment::Index,
    run: baton_api::Run,
}
