//! Asks the copy each second what has changed, and has the store save and seal that.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_adapter::lock;
use baton_api::{Feed, FeedRequest};
use baton_model::fingerprint_of_bytes;
use tokio::time::{sleep, timeout};

use crate::clock::{agreement, of_machine};
use crate::frame::Present;
use crate::series::clamped;
use crate::{Historian, blocking, peers};

/// A copy answers from memory, so one that takes longer is frozen.
const PATIENCE: Duration = Duration::from_secs(2);
/// Each line is sampled up to this long before the whole second, so that the lines of one machine do not all ask at once.
const MOST_LEAD_MS: u64 = 200;
/// In seconds: the most that is lost when every machine loses power at once.
const SYNC_EVERY: u64 = 5;
/// A disk that takes longer to save a second is reported.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// For the same reason as the lead, each wait between two looks at the files is drawn from up to this.
const LONGEST_UNTIDY_MS: u64 = 120_000;

/// A second that is missed here, because the copy is away or catching up, is mended from the others.
pub async fn keep_recording(historian: &Historian) -> Infallible {
    let Historian { adapter, store, clock, has_recorded, .. } = historian;
    let copy = adapter.copy().clone().with_timeout(PATIENCE);
    let lead = fingerprint_of_bytes(adapter.settings.line.as_bytes()) % MOST_LEAD_MS;
    let time = || clock.since_1970() + Duration::from_millis(lead);
    let (mut present, mut request) = (Present::default(), FeedRequest { after: None });
    loop {
        let (asked_at, asked_ms) = (Instant::now(), of_machine());
        let answer = copy.ask_for_bytes("/v1/history/feed", &request).await;
        let ours = [asked_ms, of_machine()];
        if clock.calls_for_comparing() {
            peers::compare_clocks(historian).await;
        }
        // If we were paused meanwhile, the feed is not of this second.
        let is_timely = asked_at.elapsed() <= PATIENCE;
        let feed = answer.ok().and_then(|bytes| Feed::from_bytes(&bytes));
        if let Some(feed) = &feed {
            let others = feed.clocks_ms.iter().map(|&theirs| agreement(theirs as i64, ours));
            clock.hear_copies(&Vec::from_iter(others), lock(&historian.peers).len() + 1);
        }
        let second = time().as_secs();
        if let Some(feed) = feed
            && is_timely
        {
            request.after = Some(feed.number);
            let is_whole = feed.points.is_some();
            let changes = present.take(clamped(second), feed);
            store.record(clamped(second), clock.take_leap(), &present, changes);
            has_recorded.notify_one();
            if is_whole {
                baton_os::memory::release_free_pages();
            }
        }
        // The timer is another clock's, and may ring a little early.
        while let Some(now) = Some(time()).filter(|now| now.as_secs() == second) {
            sleep(Duration::from_secs(second + 1) - now).await;
        }
    }
}

/// Each second is handed to the operating system at once, so a killed process loses none.
pub async fn keep_saving(historian: &Arc<Historian>) -> Infallible {
    let mut turn = baton_os::random::number() % SYNC_EVERY;
    loop {
        historian.has_recorded.notified().await;
        turn = (turn + 1) % SYNC_EVERY;
        let mut saving =
            pin!(blocking(historian, move |historian| historian.store.save(turn == 0)));
        let saved = match timeout(HUNG_AFTER, &mut saving).await {
            Ok(saved) => saved,
            Err(_) => {
                *lock(&historian.save_error) = Some(io::Error::other("its disk does not answer"));
                historian.report();
                saving.await
            }
        };
        *lock(&historian.save_error) = saved.err();
        historian.report();
        if historian.store.closed_journals() > 1 {
            historian.is_untidy.notify_one();
        }
    }
}

pub async fn keep_sealing(historian: &Arc<Historian>) -> Infallible {
    loop {
        let wait = Duration::from_millis(baton_os::random::number() % LONGEST_UNTIDY_MS);
        drop(timeout(wait, historian.is_untidy.notified()).await);
        let tidy = |historian: &Historian| {
            while historian.store.tidy(historian.clock.now())? {}
            Ok::<_, io::Error>(())
        };
        if let Err(error) = blocking(historian, tidy).await {
            tracing::warn!("cannot put its files in order: {error}");
        }
        baton_os::memory::release_free_pages();
    }
}
