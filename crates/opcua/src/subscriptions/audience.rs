//! All the subscriptions of one user, and the messages that it may ask for again. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use baton_model::PointId;
use opcua::types::{
    DataChangeNotification, DateTime, NotificationMessage, PublishResponse, StatusCode,
    SubscriptionAcknowledgement,
};

use super::item::{Item, Source};
use super::subscription::Subscription;
use super::usage::Usage;
use crate::transport::{Result, require};

pub const MOST_SUBSCRIPTIONS: usize = 1000;
/// The messages that are kept until they are acknowledged, and the changes in them. The oldest make way.
const MOST_KEPT: usize = 1000;
const MOST_KEPT_CHANGES: usize = 50_000;

#[derive(Default)]
pub struct Audience {
    subscriptions: BTreeMap<u32, Subscription>,
    kept: VecDeque<Kept>,
    kept_changes: usize,
    /// For sessions that have yet to hear that a subscription is theirs no more.
    notices: VecDeque<(u64, u32, NotificationMessage)>,
    /// Counts the changes of its items.
    round: u64,
    has_changed: bool,
}

struct Kept {
    subscription: u32,
    message: NotificationMessage,
    changes: usize,
}

impl Audience {
    pub fn usage(&self) -> Usage {
        self.subscriptions.values().map(Subscription::usage).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.subscriptions.is_empty() && self.notices.is_empty()
    }

    pub fn ids_of(&self, session: u64) -> Vec<u32> {
        let theirs = self.subscriptions.iter().filter(|(_, it)| it.session == session);
        theirs.map(|(&id, _)| id).collect()
    }

    /// One of a session's subscriptions.
    pub fn get(&mut self, session: u64, id: u32, now: Instant) -> Result<&mut Subscription> {
        let found = self.subscriptions.get_mut(&id).filter(|it| it.session == session);
        let found = found.ok_or(StatusCode::BadSubscriptionIdInvalid)?;
        found.wanted = now;
        Ok(found)
    }

    /// Notes that other points are wanted, and gives the first round of the feed that will have them.
    pub fn next_round(&mut self) -> u64 {
        self.has_changed = true;
        self.round + 1
    }

    /// Begins a round, if its items have changed, and gives the points that they now name.
    pub fn begin_round(&mut self) -> Option<(u64, BTreeSet<PointId>)> {
        std::mem::take(&mut self.has_changed).then_some(())?;
        self.round += 1;
        let items = self.subscriptions.values().flat_map(Subscription::items);
        let points = items.filter_map(|(_, item)| match item.source {
            Source::Point { id, .. } => Some(id),
            _ => None,
        });
        Some((self.round, points.collect()))
    }

    pub fn has_room(&self) -> bool {
        self.subscriptions.len() < MOST_SUBSCRIPTIONS
    }

    /// Any items that it has were fed by another user's watch until now.
    pub fn insert(&mut self, id: u32, mut subscription: Subscription, now: Instant) {
        let next = self.round + 1;
        subscription.sample(now, |item| {
            if let Source::Point { round, .. } = &mut item.source {
                (*round, self.has_changed) = (next, true);
            }
        });
        self.subscriptions.insert(id, subscription);
    }

    pub fn remove(&mut self, id: u32) -> Option<Subscription> {
        self.forget(|kept| kept.subscription == id);
        let subscription = self.subscriptions.remove(&id)?;
        self.has_changed |= subscription.items().next().is_some();
        Some(subscription)
    }

    /// Ends its newest subscription that has any items, to make room for another user's.
    pub fn give_way(&mut self) {
        let newest = self.subscriptions.iter().rfind(|(_, it)| it.usage().items > 0);
        let Some((&id, _)) = newest else { return };
        self.end(id, StatusCode::BadTooManyMonitoredItems);
    }

    fn end(&mut self, id: u32, why: StatusCode) {
        let Some(ended) = self.remove(id) else { return };
        self.give_notice(id, (ended.session, ended.sequence), why);
    }

    /// Tells a subscription's session why it has lost it.
    pub fn give_notice(&mut self, id: u32, (session, sequence): (u64, u32), why: StatusCode) {
        if self.notices.len() == MOST_SUBSCRIPTIONS {
            self.notices.pop_front();
        }
        let message = NotificationMessage::status_change(sequence, DateTime::now(), why);
        self.notices.push_back((session, id, message));
    }

    /// A session has been activated, which it must be on each new connection.
    pub fn resume(&mut self, session: u64) {
        let theirs = self.subscriptions.values_mut().filter(|it| it.session == session);
        theirs.for_each(Subscription::resume);
    }

    pub fn transfer(&mut self, id: u32, to: u64, now: Instant) -> Result<&mut Subscription> {
        let moved = self.subscriptions.get_mut(&id).ok_or(StatusCode::BadSubscriptionIdInvalid)?;
        let (from, sequence) = (std::mem::replace(&mut moved.session, to), moved.sequence);
        moved.resume();
        self.notices.retain(|&(session, of, _)| (session, of) != (to, id));
        if from != to {
            self.give_notice(id, (from, sequence), StatusCode::GoodSubscriptionTransferred);
        }
        self.get(to, id, now)
    }

    /// Ends the subscriptions that nobody has asked after, and has `refresh` feed the items of the rest.
    pub fn sample(&mut self, now: Instant, mut refresh: impl FnMut(&mut Item)) {
        let expired = self.subscriptions.iter().filter(|(_, it)| it.has_expired(now));
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            self.end(id, StatusCode::BadTimeout);
        }
        for it in self.subscriptions.values_mut() {
            it.sample(now, &mut refresh);
        }
    }

    /// The answer to a session's Publish, without its header, if one is due. The longest overdue goes first.
    pub fn publish(
        &mut self,
        session: u64,
        now: Instant,
        bytes: usize,
    ) -> Result<Option<PublishResponse>> {
        let notice = self.notices.iter().position(|&(theirs, ..)| theirs == session);
        if let Some((_, id, message)) = notice.and_then(|at| self.notices.remove(at)) {
            return Ok(Some(response(id, message)));
        }
        let theirs = self.subscriptions.iter_mut().filter(|(_, it)| it.session == session);
        let mut theirs: Vec<_> = theirs.collect();
        require(!theirs.is_empty(), StatusCode::BadNoSubscription)?;
        for (_, it) in theirs.iter_mut() {
            it.wanted = now;
        }
        theirs.sort_by_key(|(_, it)| it.due);
        let published = theirs.into_iter().find_map(|(&id, subscription)| {
            Some((id, subscription.publish(now, bytes)?, subscription.has_more(now)))
        });
        Ok(published.map(|(id, message, more_notifications)| {
            self.keep(id, &message);
            let available_sequence_numbers = Some(self.available(id));
            PublishResponse {
                more_notifications,
                available_sequence_numbers,
                ..response(id, message)
            }
        }))
    }

    pub fn acknowledge(
        &mut self,
        session: u64,
        acknowledged: &SubscriptionAcknowledgement,
        now: Instant,
    ) -> Result<()> {
        self.get(session, acknowledged.subscription_id, now)?
            .acknowledge(acknowledged.sequence_number);
        let before = self.kept.len();
        self.forget(|kept| kept.is(acknowledged.subscription_id, acknowledged.sequence_number));
        require(self.kept.len() < before, StatusCode::BadSequenceNumberUnknown)
    }

    /// Every newest value follows, since the message may be gone, or be shown after a later one.
    pub fn republish(
        &mut self,
        (session, id): (u64, u32),
        sequence: u32,
        now: Instant,
    ) -> Result<NotificationMessage> {
        let kept = self.kept.iter().find(|kept| kept.is(id, sequence));
        let message = kept.map(|kept| kept.message.clone());
        let subscription = self.get(session, id, now)?;
        if sequence < subscription.sequence {
            subscription.repeat_soon();
        }
        message.ok_or(StatusCode::BadMessageNotAvailable)
    }

    /// The sequence numbers of the messages that can be had again.
    pub fn available(&self, id: u32) -> Vec<u32> {
        let kept = self.kept.iter().filter(|kept| kept.subscription == id);
        kept.map(|kept| kept.message.sequence_number).collect()
    }

    fn keep(&mut self, subscription: u32, message: &NotificationMessage) {
        let data = message.notification_data.iter().flatten();
        let data = data.filter_map(|data| data.inner_as::<DataChangeNotification>());
        let values = data.flat_map(|data| data.monitored_items.iter().flatten());
        let changes: usize = values.map(|change| super::weight_of(&change.value)).sum();
        if changes > 0 {
            self.kept_changes += changes;
            self.kept.push_back(Kept { subscription, message: message.clone(), changes });
        }
        self.keep_at_most(MOST_KEPT_CHANGES);
    }

    pub fn keep_at_most(&mut self, changes: usize) {
        while self.kept.len() > MOST_KEPT || self.kept_changes > changes {
            self.kept_changes -= self.kept.pop_front().map_or(0, |oldest| oldest.changes);
        }
    }

    fn forget(&mut self, is_done_with: impl Fn(&Kept) -> bool) {
        self.kept.retain(|kept| !is_done_with(kept));
        self.kept_changes = self.kept.iter().map(|kept| kept.changes).sum();
    }
}

impl Kept {
    fn is(&self, subscription: u32, sequence: u32) -> bool {
        (self.subscription, self.message.sequence_number) == (subscription, sequence)
    }
}

fn response(subscription_id: u32, notification_message: NotificationMessage) -> PublishResponse {
    PublishResponse { subscription_id, notification_message, ..Default::default() }
}
