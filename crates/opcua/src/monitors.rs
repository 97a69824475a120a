//! Hands the library the changes of the points that clients subscribe to.
//!
//! The library's own lists say which items still exist: it does not always tell us.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use baton_adapter::{Adapter, Catalog, lock};
use opcua::server::{CreateMonitoredItem, Subscription, SubscriptionCache};
use opcua::types::{DataValue, DateTime, StatusCode, TimestampsToReturn, Variant};

use crate::feeds::Feed;
use crate::users::User;
use crate::values::{Live, Shown};

/// At one adapter. Each takes over a kilobyte in the library.
const MOST_ITEMS: usize = 250_000;
/// In so many turns, an item that was deleted or disabled is noticed even if its point is steady.
const LOOK_UP_EVERY: u32 = 20;

pub struct Monitors {
    adapter: Arc<Adapter>,
    audiences: Mutex<Vec<Audience>>,
}

/// All the subscriptions of one user.
struct Audience {
    feed: Feed,
    /// Counts the changes of its items.
    round: u64,
    /// By their id.
    subscriptions: BTreeMap<u32, Monitored>,
    has_changed: bool,
}

struct Monitored {
    session: u32,
    items: Vec<Item>,
}

struct Item {
    id: u32,
    node: Live,
    /// The first round that began after it had its first value.
    round: u64,
    /// What the library was last given, unless the item has been disabled since.
    last: Option<Shown>,
}

impl Monitors {
    pub fn new(adapter: Arc<Adapter>) -> Self {
        Self { adapter, audiences: Mutex::default() }
    }

    /// Gives each new item its first value and its status.
    pub fn add<'a>(
        &self,
        user: Arc<User>,
        session: u32,
        wanted: impl Iterator<Item = (Live, Shown, &'a mut CreateMonitoredItem)>,
    ) {
        let (mut audiences, now) = (lock(&self.audiences), DateTime::now());
        let room = MOST_ITEMS - audiences.iter().map(|of| of.items().count()).sum::<usize>();
        let at = audiences.iter().position(|audience| Arc::ptr_eq(&audience.feed.user, &user));
        let at = at.unwrap_or_else(|| {
            let (feed, subscriptions) = (Feed::new(self.adapter.clone(), user), BTreeMap::new());
            audiences.push(Audience { feed, round: 0, subscriptions, has_changed: false });
            audiences.len() - 1
        });
        let audience = &mut audiences[at];
        for (count, (node, shown, item)) in wanted.enumerate() {
            if count >= room {
                item.set_status(StatusCode::BadTooManyMonitoredItems);
                continue;
            }
            item.set_initial_value(node.to_data_value(
                &self.adapter.catalog,
                shown,
                now,
                TimestampsToReturn::Both,
            ));
            item.set_status(StatusCode::Good);
            let monitored = audience.subscriptions.entry(item.handle().subscription_id);
            let items = &mut monitored.or_insert(Monitored { session, items: Vec::new() }).items;
            let (id, round) = (item.handle().monitored_item_id, audience.round + 1);
            items.push(Item { id, node, round, last: Some(shown) });
            audience.has_changed = true;
        }
    }

    /// A subscription may have been transferred to any of `sessions`.
    pub fn sample(&self, library: &SubscriptionCache, sessions: &[u32], turn: u32) {
        lock(&self.audiences).retain_mut(|audience| {
            let before = audience.items().count();
            audience.sample(&self.adapter.catalog, library, sessions, turn);
            if std::mem::take(&mut audience.has_changed) || audience.items().count() < before {
                audience.round += 1;
                audience
                    .feed
                    .want(audience.round, audience.items().map(|item| item.node.point).collect());
            }
            !audience.subscriptions.is_empty()
        });
    }
}

impl Audience {
    fn items(&self) -> impl Iterator<Item = &Item> {
        self.subscriptions.values().flat_map(|monitored| &monitored.items)
    }

    fn sample(
        &mut self,
        catalog: &Catalog,
        library: &SubscriptionCache,
        sessions: &[u32],
        turn: u32,
    ) {
        let (latest, now) = (lock(&self.feed.latest), DateTime::now());
        self.subscriptions.retain(|&id, Monitored { session, items }| {
            let sample = |subscription: &mut _| {
                items.retain_mut(|item| {
                    let Some(shown) = latest.since(item.round, item.node.point, now) else {
                        return true;
                    };
                    let is_news = item.last.is_none_or(|last| !last.says_the_same_as(shown));
                    // Looking an item up in the library is what costs, so steady ones take turns.
                    let is_due = is_news || item.id % LOOK_UP_EVERY == turn % LOOK_UP_EVERY;
                    !is_due || item.show(catalog, subscription, shown, now)
                })
            };
            let found = with_subscription(library, *session, sessions, id, sample);
            found.inspect(|(owner, ())| *session = *owner).is_some() && !items.is_empty()
        });
    }
}

impl Item {
    /// Passes on a change, and says whether the item still exists.
    fn show(
        &mut self,
        catalog: &Catalog,
        subscription: &mut Subscription,
        mut shown: Shown,
        now: DateTime,
    ) -> bool {
        let Some(theirs) = subscription.get(&self.id) else { return false };
        if !theirs.is_sampling() {
            self.last = None;
            return true;
        }
        // After the wall clock has stepped back, the last timestamp says nothing.
        let last = self.last.filter(|last| last.source_time <= now);
        if let Some(last) = last {
            if last.says_the_same_as(shown) {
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
            self.node.to_data_value(catalog, shown, now, TimestampsToReturn::Both),
            &now,
        );
        self.last = Some(shown);
        true
    }
}

/// Finds a subscription that was `session`'s, and may have been transferred to any of `others`.
/// Gives its owner too.
pub fn with_subscription<T>(
    library: &SubscriptionCache,
    session: u32,
    others: &[u32],
    id: u32,
    work: impl FnOnce(&mut Subscription) -> T,
) -> Option<(u32, T)> {
    let (owner, theirs) =
        [session].into_iter().chain(others.iter().copied()).find_map(|owner| {
            let theirs = library.get_session_subscriptions(owner)?;
            let has_it = theirs.lock().contains(id);
            has_it.then_some((owner, theirs))
        })?;
    let result = work(theirs.lock().get_mut(id)?);
    Some((owner, result))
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
