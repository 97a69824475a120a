//! Subscriptions, and the services on them.
//!
//! The library has these too. But it takes a value once and can then lose it in half a dozen ways,
//! with the client showing an old one as `Good`; it has no shares; and it never frees some of what it keeps.

mod audience;
mod item;
mod item_services;
mod services;
mod subscription;
#[cfg(test)]
mod tests;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_adapter::{Adapter, Catalog, lock};
use opcua::types::{
    DataValue, DateTime, ServerStatusDataType, StatusCode, TimestampsToReturn, Variant,
};

use self::audience::Audience;
pub use self::audience::MOST_SUBSCRIPTIONS;
use self::item::{Item, Source};
pub use self::item_services::NewItems;
use self::usage::Usage;
use crate::feeds::{Feed, Latest};
use crate::quotas::{ItemClaim, KEPT_CHANGES};
use crate::sessions::Session;
use crate::shares::{pause_after, timed};
use crate::transport::messages;
use crate::users::{self, User};
use crate::values::Shown;
use crate::{TICK, attributes};

/// For sampling, publishing, and between keep-alives.
const LONGEST_INTERVAL: Duration = Duration::from_secs(3600);
/// The encoded bytes of a value that takes as much memory as a point's.
const BYTES_OF_A_WEIGHT: usize = 16;

pub struct Subscriptions {
    adapter: Arc<Adapter>,
    subscribers: Vec<Subscriber>,
    last_subscription: u32,
    last_item: u32,
}

/// One user, or everyone who is anonymous.
struct Subscriber {
    user: Option<Arc<User>>,
    audience: Audience,
    /// While it has an item on a point.
    feed: Option<Feed>,
    /// One with very many items is sampled less often, so that it keeps to its share of the thread.
    due: Instant,
    /// What its last sample took.
    took: Duration,
}

impl Subscriptions {
    pub fn new(adapter: Arc<Adapter>) -> Self {
        Self { adapter, subscribers: Vec::new(), last_subscription: 0, last_item: 0 }
    }

    /// Gives every item its newest value.
    pub fn sample(&mut self, service_level: u8, now: Instant) {
        self.subscribers.retain(|it| {
            !it.audience.is_empty() && it.user.as_ref().is_none_or(|user| !user.is_revoked())
        });
        let mut all_took: Vec<_> = self.subscribers.iter().map(|it| it.took).collect();
        for (at, subscriber) in self.subscribers.iter_mut().enumerate() {
            subscriber.audience.keep_at_most(KEPT_CHANGES / all_took.len());
            if has_come(subscriber.due, now) {
                let ((), took) = timed(|| subscriber.sample(&self.adapter, service_level, now));
                (subscriber.took, all_took[at]) = (took, took);
                subscriber.due = now + pause_after(took, &all_took);
            }
        }
    }

    pub fn handle_activation(&mut self, before: &Session, after: &Session, now: Instant) {
        if !users::are_same(&before.user, &after.user) {
            self.change_user(before, after, now);
        }
        self.audience(after).resume(after.id);
    }

    /// A session that has signed in as another keeps its subscriptions, if that user has room for them.
    fn change_user(&mut self, before: &Session, after: &Session, now: Instant) {
        for id in self.audience(before).ids_of(before.id) {
            let Some(moved) = self.audience(before).remove(id) else { continue };
            let fits = after.user.is_some() && moved.usage().fits_in(self.room(after));
            let audience = self.audience(after);
            if fits && audience.has_room() {
                audience.insert(id, moved, now);
            } else {
                audience.give_notice(
                    id,
                    (after.id, moved.sequence),
                    StatusCode::BadUserAccessDenied,
                );
            }
        }
    }

    pub fn delete_all(&mut self, session: &Session) {
        let audience = self.audience(session);
        for id in audience.ids_of(session.id) {
            audience.remove(id);
        }
    }

    fn audience(&mut self, session: &Session) -> &mut Audience {
        let at = self.subscribers.iter().position(|it| users::are_same(&it.user, &session.user));
        let at = at.unwrap_or_else(|| {
            let user = session.user.clone();
            self.subscribers.push(Subscriber {
                user,
                audience: Audience::default(),
                feed: None,
                due: Instant::now(),
                took: Duration::ZERO,
            });
            self.subscribers.len() - 1
        });
        &mut self.subscribers[at].audience
    }

    /// What a session's user may take, once those with more than their share have made room for so
    /// many more items. What they give up beyond its claim is left for them to take again.
    fn make_room(&mut self, session: &Session, items: usize) -> Usage {
        let (before, ours) = (self.room(session), self.audience(session).usage().items);
        if items <= before.items || session.user.is_none() {
            return before;
        }
        let others =
            self.subscribers.iter_mut().filter(|it| !users::are_same(&it.user, &session.user));
        let mut others: Vec<_> = others.map(|other| &mut other.audience).collect();
        let mut theirs: Vec<_> = others.iter().map(|other| other.usage().items).collect();
        let claim = ItemClaim::new(self.adapter.catalog().places(), ours + items, &theirs);
        while let Some(at) = claim.who_gives_way(&theirs)
            && claim.items > ours
        {
            others[at].give_way();
            theirs[at] = others[at].usage().items;
        }
        let mut room = self.room(session);
        room.items = room.items.min(before.items.max(claim.items.saturating_sub(ours)));
        room
    }

    /// What a session's user may still take.
    fn room(&mut self, session: &Session) -> Usage {
        let others = self.subscribers.iter().filter(|it| !users::are_same(&it.user, &session.user));
        let others = others.map(|other| other.audience.usage());
        let limit = match session.user {
            Some(_) => Usage::limit(self.adapter.catalog().places(), others),
            None => usage::ANONYMOUS,
        };
        limit.beyond(self.audience(session).usage())
    }
}

impl Subscriber {
    fn sample(&mut self, adapter: &Arc<Adapter>, service_level: u8, now: Instant) {
        self.follow_items(adapter);
        let latest = self.feed.as_ref().map(|feed| lock(&feed.latest));
        let catalog = &adapter.catalog();
        let news =
            News { catalog, latest: latest.as_deref(), service_level, now, time: DateTime::now() };
        self.audience.sample(now, |item| news.refresh(item));
    }

    fn follow_items(&mut self, adapter: &Arc<Adapter>) {
        let (Some((round, points)), Some(user)) = (self.audience.begin_round(), &self.user) else {
            return;
        };
        if points.is_empty() {
            self.feed = None;
        } else {
            let new = || Feed::new(adapter.clone(), user.clone());
            self.feed.get_or_insert_with(new).want(round, points);
        }
    }
}

/// All that changes, at one sample.
struct News<'a> {
    catalog: &'a Catalog,
    latest: Option<&'a Latest>,
    service_level: u8,
    now: Instant,
    time: DateTime,
}

impl News<'_> {
    fn refresh(&self, item: &mut Item) {
        let newest = match item.source {
            Source::Point { id, .. } if !self.catalog.has(id) => {
                let gone = Shown::nothing(StatusCode::BadNodeIdUnknown, self.time);
                gone.to_data_value(self.time, TimestampsToReturn::Both)
            }
            Source::Property(node) => {
                DataValue { value: attributes::property(self.catalog, node), ..item.newest.clone() }
            }
            Source::Point { id, round } => {
                let point = self.catalog.point(id);
                item.follow_span((point.min, point.max));
                let shown = self.latest.and_then(|it| it.since(round, id, self.now, self.time));
                let Some(shown) = shown else { return };
                shown.to_data_value(self.time, TimestampsToReturn::Both)
            }
            Source::ServiceLevel => DataValue::new_at(self.service_level, self.time),
            Source::Clock => DataValue::new_at(self.with_time(&item.newest), self.time),
            Source::Fixed | Source::Events => return,
        };
        item.newest = newest;
    }

    fn with_time(&self, before: &DataValue) -> Variant {
        let status = match &before.value {
            Some(Variant::ExtensionObject(status)) => status.inner_as::<ServerStatusDataType>(),
            _ => None,
        };
        status.map_or(self.time.into(), |status| {
            ServerStatusDataType { current_time: self.time, ..status.clone() }.into()
        })
    }
}

/// We look once a tick, so a time counts as come at the tick that is nearest to it.
fn has_come(time: Instant, now: Instant) -> bool {
    now + TICK / 2 >= time
}

fn revise_interval(asked_ms: f64) -> Duration {
    Duration::from_millis(asked_ms as u64).clamp(TICK, LONGEST_INTERVAL)
}

/// How many points' worth of memory a value takes.
fn weight_of(value: &DataValue) -> usize {
    1 + value.value.as_ref().map_or(0, messages::size_of) / BYTES_OF_A_WEIGHT
}
