//! Changes several lines at once, each on a thread of its own.
//!
//! A change parses, syncs files and waits for locks. On a shared thread, the other lines' requests would time out meanwhile.

use std::sync::Mutex;

use anyhow::Result;
use tokio::runtime::{Builder, Handle};

/// Runs a command that may use [`each`]. Its connections and timers have a thread that no line holds up.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    Builder::new_multi_thread().worker_threads(1).enable_all().build()?.block_on(command)
}

/// Begins the items in their order, so many `at_once`, and gives their results in that order.
pub fn each<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    at_once: usize,
    work: impl AsyncFn(T) -> R + Sync,
) -> Vec<R> {
    let (runtime, items) = (Handle::current(), Vec::from_iter(items));
    let (at_once, waiting) = (at_once.min(items.len()), Mutex::new(items.into_iter().enumerate()));
    let take_one = || {
        let (at, item) = waiting.lock().expect("no work is done under it").next()?;
        Some((at, runtime.block_on(work(item))))
    };
    let mut results = std::thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| Vec::from_iter(std::iter::from_fn(take_one)));
        let threads = Vec::from_iter((0..at_once).map(spawn));
        let ended = threads.into_iter().map(|it| it.join());
        Vec::from_iter(ended.flat_map(|it| it.unwrap_or_else(|it| std::panic::resume_unwind(it))))
    });
    results.sort_by_key(|it| it.0);
    results.into_iter().map(|it| it.1).collect()
}
