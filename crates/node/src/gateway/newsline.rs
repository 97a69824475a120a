//! What a gateway's drive thread tells its point thread, and when it wakes that.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{LocalTime, Transition};
use baton_points::Scanned;

use super::outputs::Outputs;
use crate::queue;

/// A spare publishes no readings, so its scans wake the point thread only this far apart, to hear the copies.
const SPARE_WAKES_AFTER: Duration = Duration::from_millis(250);

/// What the drive thread tells of its scans.
pub enum News {
    Scan(Scanned, Outputs),
    /// The scans that follow are of a later revision.
    Revised(Arc<Transition>),
    Leftovers(baton_api::Leftovers),
    AskLeftovers(u64),
}

impl queue::Merge for News {
    fn merge(&mut self, next: Self) -> Option<Self> {
        match (self, next) {
            (Self::Scan(ours, outputs), Self::Scan(next, later)) => {
                (ours.needs_room, ours.is_hidden) = (next.needs_room, next.is_hidden);
                if let Some(changed) = ours.changed.merge(next.changed) {
                    return Some(Self::Scan(Scanned { changed, ..next }, later));
                }
                *outputs = later;
                None
            }
            (_, next) => Some(next),
        }
    }
}

pub struct Newsline {
    queue: queue::Sender<News>,
    next_wake: LocalTime,
}

impl Newsline {
    pub fn new(queue: queue::Sender<News>) -> Self {
        Self { queue, next_wake: LocalTime::default() }
    }

    /// The end of the next scan wakes the point thread for it.
    pub fn send(&mut self, news: News) {
        self.queue.send(news);
    }

    pub fn end_scan(&mut self, now: LocalTime, scanned: Scanned, outputs: Outputs) {
        if scanned.is_hidden && now < self.next_wake {
            self.queue.post(News::Scan(scanned, outputs));
        } else {
            self.next_wake = now + SPARE_WAKES_AFTER;
            self.queue.send(News::Scan(scanned, outputs));
        }
        self.queue.flush();
    }
}
