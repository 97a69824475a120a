//! The history adapter: it keeps the past of every point, beside one copy.
//!
//! Each second it asks its copy what has changed (`recorder`), and appends that `frame` to a `journal`. Every ten
//! minutes the journal becomes a `segment`, which is ordered by point and never changes. The `store` has both kinds.
//! Whatever it missed, it fetches from the other copies' histories (`peers`, `mending`, `thawing`), with whom it agrees on
//! the time (`clock`). The copy brings it the clients' requests (`server`, `shares`, `query`), for which it may need the
//! others too (`lending`). Sealing, mending and answering are one operation, `merge`.

mod block;
mod clock;
mod code;
mod frame;
mod journal;
mod layout;
mod lending;
mod mending;
mod merge;
mod peers;
mod query;
mod recorder;
mod segment;
mod series;
mod server;
mod shares;
mod store;
#[cfg(test)]
mod tests;
mod thawing;

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
pub use baton_adapter::Options;
use baton_adapter::{Adapter, Program, lock};
use baton_api::AdapterKind;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use self::clock::Clock;
use self::mending::Progress;
use self::peers::Peers;
use self::shares::Shares;
use self::store::Store;

/// How it runs.
pub const PROGRAM: Program =
    Program { kind: AdapterKind::History, about: "Keeps a line's history", memory_mib: 600 };

struct Historian {
    adapter: Arc<Adapter>,
    store: Store,
    clock: Clock,
    peers: Mutex<Peers>,
    progress: Mutex<Progress>,
    shares: Shares,
    /// Why the last seconds could not be saved.
    save_error: Mutex<Option<std::io::Error>>,
    has_recorded: Notify,
    /// Journals are piling up.
    is_untidy: Notify,
}

impl Historian {
    /// Has the copy told how we stand. We are not ready while the others may hold the last of anything.
    fn report(&self) {
        let lack = lock(&self.progress).lack(&self.store);
        let mut troubles = Vec::from_iter(lack.clone());
        troubles.extend(self.store.troubles().into_iter().chain(self.clock.trouble()));
        troubles.extend(lock(&self.save_error).as_ref().map(|it| format!("it cannot save: {it}")));
        let troubles = (!troubles.is_empty()).then(|| troubles.join("; and "));
        self.adapter.report_readiness(lack.is_none(), troubles);
    }
}

/// Runs until the adapter is to stop.
pub async fn serve(adapter: Arc<Adapter>) -> Result<()> {
    let Some(retention) = adapter.settings.history else {
        tracing::warn!("keeps nothing, since the line's file has no [history]");
        adapter.stopping().await;
        return Ok(());
    };
    let _claim = claim(&adapter.state)?;
    let dir = adapter.state.join("data");
    let store = spawn_blocking(move || {
        Store::open(&dir, retention).with_context(|| format!("cannot use {}", dir.display()))
    });
    let (clock, peers, progress, shares, save_error, has_recorded, is_untidy) = Default::default();
    let store = store.await??;
    let historian = Arc::new(Historian {
        adapter,
        store,
        clock,
        peers,
        progress,
        shares,
        save_error,
        has_recorded,
        is_untidy,
    });
    // The very first second needs the others' clocks, and the first answer may need their help.
    peers::learn(&historian).await;
    peers::compare_clocks(&historian).await;
    tokio::select! {
        biased;
        never = recorder::keep_recording(&historian) => match never {},
        result = server::serve(historian.clone()) => result.context("cannot listen on loopback")?,
        never = recorder::keep_saving(&historian) => match never {},
        never = recorder::keep_sealing(&historian) => match never {},
        never = mending::keep_mending(&historian) => match never {},
        never = peers::keep_comparing_clocks(&historian) => match never {},
        () = historian.adapter.stopping() => {}
    }
    if let Err(error) = blocking(&historian, |historian| historian.store.save(true)).await {
        tracing::warn!("cannot save its last seconds: {error}");
    }
    Ok(())
}

/// Two histories in one directory would remove each other's files.
fn claim(dir: &Path) -> Result<File> {
    let file = baton_os::directories::make_private(dir).and_then(|()| File::open(dir));
    let file = file.with_context(|| format!("cannot use {}", dir.display()))?;
    let in_use = || format!("another history runs in {}: stop that one first", dir.display());
    file.try_lock().with_context(in_use).map(|()| file)
}

/// Does what takes long, or waits for the disk, on another thread than the one that keeps the beat.
async fn blocking<T: Send + 'static>(
    historian: &Arc<Historian>,
    work: impl FnOnce(&Historian) -> T + Send + 'static,
) -> T {
    let historian = historian.clone();
    spawn_blocking(move || work(&historian)).await.expect("a panic ends the process")
}
