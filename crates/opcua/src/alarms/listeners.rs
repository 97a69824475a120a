//! The monitored items that want events, and what each has yet to be given.
//!
//! The library's queues are short and overflow without a word, so we fill one only when it is empty.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use opcua::nodes::TypeTree;
use opcua::server::{CreateMonitoredItem, ServerHandle, Subscription};
use opcua::types::{ObjectTypeId, StatusCode};

use super::event::Event;
use super::filter::Filter;
use crate::monitors::with_subscription;
use crate::tree::folder_of;
use crate::users::User;

/// Each event is filtered once for each.
const MOST_OF_A_TOKEN: usize = 64;
/// A client that is this far behind is told to refresh instead.
const MOST_UNSENT: usize = 10_000;

pub struct Listeners {
    line: String,
    /// By the id of their item.
    all: BTreeMap<u32, Listener>,
}

struct Listener {
    user: Arc<User>,
    session: u32,
    subscription: u32,
    /// The folder whose alarms it wants, unless it wants the whole line's.
    unit: Option<String>,
    filter: Filter,
    unsent: VecDeque<Arc<Event>>,
    /// How many of those reach to the end of a refresh.
    refreshing: usize,
}

impl Listeners {
    pub fn new(line: String) -> Self {
        Self { line, all: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn add(
        &mut self,
        user: Arc<User>,
        session: u32,
        unit: Option<String>,
        item: &CreateMonitoredItem,
    ) -> StatusCode {
        if self.all.values().filter(|it| Arc::ptr_eq(&it.user, &user)).count() >= MOST_OF_A_TOKEN {
            return StatusCode::BadTooManyMonitoredItems;
        }
        let (subscription, (filter, unsent)) = (item.handle().subscription_id, Default::default());
        let new = Listener { user, session, subscription, unit, filter, unsent, refreshing: 0 };
        self.all.insert(item.handle().monitored_item_id, new);
        StatusCode::Good
    }

    pub fn set_filter(&mut self, item: u32, filter: Filter) {
        self.all.entry(item).and_modify(|listener| listener.filter = filter);
    }

    pub fn tell(&mut self, event: &Arc<Event>) {
        for listener in self.all.values_mut() {
            if listener.unsent.len() >= listener.refreshing + MOST_UNSENT {
                let marks = [
                    ObjectTypeId::EventQueueOverflowEventType,
                    ObjectTypeId::RefreshRequiredEventType,
                ];
                listener.unsent.truncate(listener.refreshing);
                listener.unsent.extend(marks.map(|kind| Arc::new(Event::mark(&self.line, kind))));
            }
            listener.offer(event);
        }
    }

    /// Sends what stands to one item of a subscription, or to all of them.
    pub fn refresh(
        &mut self,
        subscription: u32,
        item: Option<u32>,
        standing: &[Arc<Event>],
    ) -> StatusCode {
        let named = self.all.iter_mut().filter(|(id, listener)| {
            listener.subscription == subscription && item.is_none_or(|item| item == **id)
        });
        let named: Vec<_> = named.map(|(_, listener)| listener).collect();
        match item {
            _ if named.iter().any(|it| it.refreshing > 0) => {
                return StatusCode::BadRefreshInProgress;
            }
            Some(_) if named.is_empty() => return StatusCode::BadMonitoredItemIdInvalid,
            None if named.is_empty() => return StatusCode::BadNothingToDo,
            _ => {}
        }
        let [start, end] = [ObjectTypeId::RefreshStartEventType, ObjectTypeId::RefreshEndEventType]
            .map(|kind| Arc::new(Event::mark(&self.line, kind)));
        for listener in named {
            [&start].into_iter().chain(standing).chain([&end]).for_each(|it| listener.offer(it));
            listener.refreshing = listener.unsent.len();
        }
        StatusCode::Good
    }

    /// It also forgets the items that have ended.
    pub fn deliver(&mut self, library: &ServerHandle, sessions: &[u32]) {
        let (subscriptions, types) = (library.subscriptions(), library.type_tree().read());
        self.all.retain(|id, listener| {
            let (session, subscription) = (listener.session, listener.subscription);
            let deliver = |theirs: &mut _| listener.deliver(*id, theirs, &*types);
            let found = with_subscription(subscriptions, session, sessions, subscription, deliver);
            let Some((owner, exists)) = found else { return false };
            listener.session = owner;
            exists
        });
    }
}

impl Listener {
    /// Marks pass every filter, as the standard has it.
    fn offer(&mut self, event: &Arc<Event>) {
        let is_wanted = event.condition.as_ref().is_none_or(|condition| {
            self.unit.as_ref().is_none_or(|unit| unit == folder_of(&condition.name))
                && self.filter.passes(event)
        });
        if is_wanted {
            self.unsent.push_back(event.clone());
        }
    }

    /// Says whether the item still exists. The library drops what a disabled one is given.
    fn deliver(&mut self, id: u32, subscription: &mut Subscription, types: &dyn TypeTree) -> bool {
        let Some(item) = subscription.get(&id) else { return false };
        let room = if item.has_notifications() { 0 } else { item.queue_size() };
        for event in self.unsent.drain(..room.min(self.unsent.len())) {
            subscription.notify_event(&id, &*event, types);
        }
        self.refreshing = self.refreshing.saturating_sub(room);
        true
    }
}
