//! Takes a snapshot from the copy at each whole second, and keeps the disk in order.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use baton_adapter::lock;
use baton_api::{Snapshot, SnapshotRequest};
use tokio::time::sleep;

use crate::frame::{Frame, Layout};
use crate::series::{now, since_1970};
use crate::{Historian, blocking};

/// A copy answers from memory, so one that takes longer is frozen.
const PATIENCE: Duration = Duration::from_secs(2);
/// In seconds: the most that is lost when every machine loses power at once.
const SAVE_EVERY: u64 = 5;
/// Between two snapshots, and so that a minute ends with a file.
const SAVE_SOONER_BY: Duration = Duration::from_millis(500);

/// A second that is missed here, because the copy is away or catching up, is mended from the others.
pub async fn keep_recording(historian: &Historian) -> Infallible {
    let copy = historian.adapter.copy().clone().with_timeout(PATIENCE);
    let mut request = SnapshotRequest { known: None };
    loop {
        let answer = copy.ask_for_bytes("/v1/snapshot", &request).await;
        if let Some(mut snapshot) = answer.ok().and_then(|bytes| Snapshot::from_bytes(&bytes)) {
            let at = now();
            if let Some(points) = snapshot.points.take() {
                *lock(&historian.layout) = Arc::new(Layout::new(points));
            }
            let catalog = snapshot.catalog;
            let frame = Frame::new(at, lock(&historian.layout).clone(), snapshot);
            request.known = frame.is_some().then_some(catalog);
            frame.into_iter().for_each(|frame| historian.store.record(frame));
        }
        sleep(until_multiple_of(1, Duration::ZERO)).await;
    }
}

pub async fn keep_saving(historian: &Arc<Historian>) -> Infallible {
    loop {
        sleep(until_multiple_of(SAVE_EVERY, SAVE_SOONER_BY)).await;
        let save = |historian: &Historian| {
            historian.store.flush()?;
            // After a long outage many spans are due, and each turn takes a few.
            let began = now();
            while now() == began && historian.store.compact(began)? {}
            Ok::<_, std::io::Error>(())
        };
        let failure = blocking(historian, save).await.err();
        lock(&historian.troubles).disk = failure.map(|error| format!("it cannot save: {error}"));
    }
}

fn until_multiple_of(seconds: u64, sooner_by: Duration) -> Duration {
    let now = since_1970() + sooner_by;
    Duration::from_secs((now.as_secs() / seconds + 1) * seconds) - now
}
