//! Samples the points that clients subscribe to, and hands their changes to the library.
//!
//! A quality can change without any update, by the passing of time, so points are read rather than
//! waited for. The library's own lists say which items still exist: it does not always tell us.

use std::collections::BTreeMap;

use baton_model::PointId;
use opcua::server::{CreateMonitoredItem, Subscription, SubscriptionCache};
use opcua::types::{DataValue, DateTime, StatusCode, TimestampsToReturn, Variant};
use tokio::sync::Mutex;

use super::RemoteService;
use super::values::Shown;

/// At one copy. Each takes over a kilobyte in the library.
const MOST_ITEMS: usize = 250_000;
/// In so many turns, an item that was deleted or disabled is noticed even if its point is steady.
const LOOK_UP_EVERY: u32 = 20;

pub struct Monitors {
    service: RemoteService,
    /// By the subscription's id. It is held across each read, so no item gets an older one later.
    subscriptions: Mutex<BTreeMap<u32, Monitored>>,
}

struct Monitored {
    session: u32,
    items: Vec<Item>,
}

struct Item {
    id: u32,
    point: PointId,
    /// What the library was last given, unless the item has been disabled since.
    last: Option<Shown>,
}

impl Monitors {
    pub fn new(service: RemoteService) -> Self {
        Self { service, subscriptions: Mutex::default() }
    }

    /// Gives each new item its first value and its status.
    pub async fn add(&self, session: u32, mut wanted: Vec<(PointId, &mut CreateMonitoredItem)>) {
        let mut subscriptions = self.subscriptions.lock().await;
        let room = MOST_ITEMS - subscriptions.values().map(|of| of.items.len()).sum::<usize>();
        for (_, item) in wanted.drain(room.min(wanted.len())..) {
            item.set_status(StatusCode::BadTooManyMonitoredItems);
        }
        let points: Vec<_> = wanted.iter().map(|&(point, _)| point).collect();
        let (readings, now) = (self.service.read(&points).await, DateTime::now());
        for (at, (point, item)) in wanted.into_iter().enumerate() {
            let shown = Shown::new(readings.as_ref().map(|readings| &readings[at]), now);
            item.set_initial_value(shown.to_data_value(now, TimestampsToReturn::Both));
            item.set_status(StatusCode::Good);
            let monitored = subscriptions.entry(item.handle().subscription_id);
            let items = &mut monitored.or_insert(Monitored { session, items: Vec::new() }).items;
            items.push(Item { id: item.handle().monitored_item_id, point, last: Some(shown) });
        }
    }

    /// A subscription may have been transferred to any of `sessions`. It gives the number of items
    /// whose subscription has ended since the last turn.
    pub async fn sample(&self, library: &SubscriptionCache, sessions: &[u32], turn: u32) -> usize {
        let mut orphans = 0;
        let mut subscriptions = self.subscriptions.lock().await;
        for (&id, Monitored { session, items }) in subscriptions.iter_mut() {
            let points: Vec<_> = items.iter().map(|item| item.point).collect();
            let (readings, now) = (self.service.read(&points).await, DateTime::now());
            let owner = [*session].into_iter().chain(sessions.iter().copied()).find_map(|owner| {
                let theirs = library.get_session_subscriptions(owner)?;
                let has_it = theirs.lock().contains(id);
                has_it.then_some((owner, theirs))
            });
            let Some((owner, theirs)) = owner else {
                orphans += std::mem::take(items).len();
                continue;
            };
            *session = owner;
            let mut theirs = theirs.lock();
            let subscription = theirs.get_mut(id).expect("it was there a moment ago");
            let mut readings = readings.iter().flatten();
            items.retain_mut(|item| {
                let reading = readings.next();
                let is_news = item.last.is_none_or(|last| !last.says_the_same_as(reading));
                // Looking an item up in the library is what costs, so steady ones take turns.
                let is_due = is_news || item.id % LOOK_UP_EVERY == turn % LOOK_UP_EVERY;
                !is_due || item.show(subscription, Shown::new(reading, now), now)
            });
        }
        subscriptions.retain(|_, monitored| !monitored.items.is_empty());
        orphans
    }
}

impl Item {
    /// Passes on a change, and says whether the item still exists.
    fn show(&mut self, subscription: &mut Subscription, mut shown: Shown, now: DateTime) -> bool {
        let Some(theirs) = subscription.get(&self.id) else { return false };
        if !theirs.is_sampling() {
            self.last = None;
            return true;
        }
        // After the wall clock has stepped back, the last timestamp says nothing.
        let last = self.last.filter(|last| last.source_time <= now);
        if let Some(last) = last {
            if (last.value, last.status) == (shown.value, shown.status) {
                return true;
            }
            // The library sets aside a value whose timestamp is too soon after the last, and can
            // then forget it. So we keep the sampling interval ourselves.
            let interval = theirs.sampling_interval_as_time_delta();
            if now - last.source_time < interval {
                return true;
            }
            shown.source_time = shown.source_time.max(last.source_time + interval);
        }
        if last.is_none_or(|last| last.value == shown.value) {
            subscription.notify_data_value(&self.id, gap(), &now);
        }
        subscription.notify_data_value(
            &self.id,
            shown.to_data_value(now, TimestampsToReturn::Both),
            &now,
        );
        self.last = Some(shown);
        true
    }
}

/// The library reports a new status only with a new value, so a steady value would never be seen
/// to go stale. This comes between the two, and is overwritten at once in a queue of one.
fn gap() -> DataValue {
    DataValue {
        value: Some(Variant::Empty),
        status: Some(StatusCode::BadNoData),
        ..DataValue::default()
    }
}
