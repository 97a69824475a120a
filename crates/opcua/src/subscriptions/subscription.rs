//! One subscription (part 4, 5.13). There is no I/O here.
//!
//! A message is made only when it can be sent. Until then changes wait in their items, so a client
//! that falls behind has no backlog of messages, and gets the newest values when it is ready.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use opcua::types::{
    DateTime, MonitoredItemNotification, MonitoringMode, NotificationMessage, StatusCode,
};

use super::item::Item;
use super::services::each;
use super::usage::Usage;
use super::{LONGEST_INTERVAL, has_come, revise_interval};
use crate::transport::{Result, require};

const USUAL_KEEP_ALIVE_COUNT: u32 = 10;
/// The standard's least number of keep-alives in a lifetime.
const KEEP_ALIVES_IN_A_LIFETIME: u32 = 3;
/// Longer than we can stall without hanging up, so that our own delay never ends a subscription.
const SHORTEST_LIFETIME: Duration = Duration::from_secs(5);
const MOST_IN_A_MESSAGE: u32 = 1000;
/// More than a point's notification takes, encoded.
const NOTIFICATION_BYTES: usize = 64;

/// What a client asks of a subscription. The counts are of publishing intervals.
#[derive(Clone, Copy)]
pub struct Timing {
    pub interval: Duration,
    pub keep_alive_count: u32,
    pub lifetime_count: u32,
    most_in_a_message: usize,
}

pub struct Subscription {
    pub session: u64,
    pub timing: Timing,
    pub is_publishing: bool,
    /// When its client last showed an interest in it.
    pub wanted: Instant,
    /// When it may next publish.
    pub due: Instant,
    spoke: Option<Instant>,
    /// That of its next message.
    pub sequence: u32,
    /// That of its last message with changes, until its client says that it has that.
    unacknowledged: Option<u32>,
    /// Whether its next sample is to report every item again.
    is_to_repeat: bool,
    /// Boxed, since the nodes of a map whose keys only rise are half empty.
    items: BTreeMap<u32, Box<Item>>,
    usage: Usage,
    /// The items that have something to report. They take turns, beginning with `next`.
    ready: BTreeSet<u32>,
    next: u32,
    /// Each triggering item, and an item that it makes report.
    links: BTreeSet<(u32, u32)>,
}

impl Timing {
    /// An abandoned subscription holds on to its user's share, so its lifetime has a limit.
    pub fn revise(
        interval_ms: f64,
        keep_alive: u32,
        lifetime: u32,
        most_in_a_message: u32,
    ) -> Self {
        let interval = revise_interval(interval_ms);
        let count = |span: Duration| span.div_duration_f64(interval).ceil() as u32;
        let or = |asked, usual| if asked == 0 { usual } else { asked };
        let keep_alive_count = or(keep_alive, USUAL_KEEP_ALIVE_COUNT).min(count(LONGEST_INTERVAL));
        let least = (KEEP_ALIVES_IN_A_LIFETIME * keep_alive_count).max(count(SHORTEST_LIFETIME));
        let most_in_a_message = or(most_in_a_message, MOST_IN_A_MESSAGE).min(MOST_IN_A_MESSAGE);
        Self {
            interval,
            keep_alive_count,
            lifetime_count: lifetime.min(count(LONGEST_INTERVAL)).max(least),
            most_in_a_message: most_in_a_message as usize,
        }
    }
}

impl Subscription {
    pub fn new(session: u64, timing: Timing, is_publishing: bool, now: Instant) -> Self {
        Self {
            session,
            timing,
            is_publishing,
            wanted: now,
            due: now + timing.interval,
            spoke: None,
            sequence: 1,
            unacknowledged: None,
            is_to_repeat: false,
            items: BTreeMap::new(),
            usage: Usage::default(),
            ready: BTreeSet::new(),
            next: 0,
            links: BTreeSet::new(),
        }
    }

    pub fn usage(&self) -> Usage {
        [self.usage, Usage::of_links(self.links.len())].into_iter().sum()
    }

    pub fn items(&self) -> impl Iterator<Item = (u32, &Item)> {
        self.items.iter().map(|(&id, item)| (id, &**item))
    }

    pub fn item(&self, id: u32) -> Result<&Item> {
        self.items.get(&id).map(Box::as_ref).ok_or(StatusCode::BadMonitoredItemIdInvalid)
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now > self.wanted + self.timing.interval * self.timing.lifetime_count
    }

    pub fn insert(&mut self, id: u32, item: Item, now: Instant) {
        self.usage += Usage::of(&item);
        self.items.insert(id, Box::new(item));
        self.change(id, now, |_| ()).expect("it is there");
    }

    pub fn remove(&mut self, ids: Vec<u32>) -> Option<Vec<StatusCode>> {
        let results = each(ids, |id| {
            self.usage -= Usage::of(self.item(id)?);
            self.items.remove(&id);
            self.ready.remove(&id);
            Ok(())
        });
        self.links
            .retain(|(from, to)| self.items.contains_key(from) && self.items.contains_key(to));
        results
    }

    /// Changes an item, and has it report whatever it then should.
    pub fn change(&mut self, id: u32, now: Instant, change: impl FnOnce(&mut Item)) -> Result<()> {
        let item = self.items.get_mut(&id).ok_or(StatusCode::BadMonitoredItemIdInvalid)?;
        self.usage -= Usage::of(item);
        change(item);
        self.usage += Usage::of(item);
        item.sample(now);
        match item.is_reporting() && item.has_news() {
            true => self.ready.insert(id),
            false => self.ready.remove(&id),
        };
        Ok(())
    }

    pub fn set_mode(&mut self, id: u32, mode: MonitoringMode, now: Instant) -> Result<()> {
        self.change(id, now, |item| item.set_mode(mode))
    }

    pub fn link(&mut self, trigger: u32, item: u32, room: &mut Usage) -> Result<()> {
        self.item(item)?;
        require(room.take(Usage::of_links(1)), StatusCode::BadTooManyOperations)?;
        self.links.insert((trigger, item));
        Ok(())
    }

    pub fn unlink(&mut self, trigger: u32, item: u32) -> Result<()> {
        require(self.links.remove(&(trigger, item)), StatusCode::BadMonitoredItemIdInvalid)
    }

    /// Has every item's newest value reported again.
    pub fn repeat(&mut self, now: Instant) {
        self.repeat_soon();
        self.sample(now, |_| ());
    }

    /// The same at its next sample, so that asking often costs no more.
    pub fn repeat_soon(&mut self) {
        self.is_to_repeat = true;
    }

    pub fn acknowledge(&mut self, sequence: u32) {
        self.unacknowledged.take_if(|last| *last == sequence);
    }

    /// Its client is back, perhaps on another connection. Not every client asks for what the last one lost.
    pub fn resume(&mut self) {
        self.is_to_repeat |= self.unacknowledged.is_some();
    }

    /// `refresh` gives an item its newest value.
    pub fn sample(&mut self, now: Instant, mut refresh: impl FnMut(&mut Item)) {
        let (mut triggered, repeats) = (Vec::new(), std::mem::take(&mut self.is_to_repeat));
        for (&id, item) in &mut self.items {
            refresh(item);
            if repeats {
                item.repeat();
            }
            if item.sample(now) {
                self.ready.extend(item.is_reporting().then_some(id));
                triggered.extend(self.links.range((id, 0)..=(id, u32::MAX)).map(|&(_, to)| to));
            }
        }
        self.ready.extend(triggered.into_iter().filter(|id| self.items[id].has_news()));
    }

    /// Whether it would publish more at once.
    pub fn has_more(&self, now: Instant) -> bool {
        self.has_news() && has_come(self.due, now)
    }

    /// Its changes, in at most `bytes`, or a keep-alive, if either is due.
    pub fn publish(&mut self, now: Instant, bytes: usize) -> Option<NotificationMessage> {
        if !has_come(self.due, now) {
            return None;
        }
        let silence = self.timing.interval * self.timing.keep_alive_count;
        let message = if self.has_news() {
            let (changes, sequence) = (self.take_changes(bytes), self.sequence);
            self.sequence = sequence.checked_add(1).unwrap_or(1);
            self.unacknowledged = Some(sequence);
            Some(NotificationMessage::data_change(sequence, DateTime::now(), changes, Vec::new()))
        } else {
            let is_time = self.spoke.is_none_or(|spoke| has_come(spoke + silence, now));
            is_time.then(|| NotificationMessage::keep_alive(self.sequence, DateTime::now()))
        };
        self.spoke = message.as_ref().map(|_| now).or(self.spoke);
        self.due = if self.has_news() { now } else { now + self.timing.interval };
        message
    }

    fn has_news(&self) -> bool {
        self.is_publishing && !self.ready.is_empty()
    }

    /// At least one, if there is any.
    fn take_changes(&mut self, bytes: usize) -> Vec<MonitoredItemNotification> {
        let (mut changes, mut taken) = (Vec::new(), 0);
        while let Some(&id) = self.ready.range(self.next..).next().or(self.ready.first()) {
            let item = self.items.get_mut(&id).expect("an item that is deleted is not ready");
            taken += item.weight * NOTIFICATION_BYTES;
            if changes.len() == self.timing.most_in_a_message
                || taken > bytes && !changes.is_empty()
            {
                break;
            }
            changes.extend(item.take_notification());
            self.next = id.wrapping_add(1);
            if !item.has_news() {
                self.ready.remove(&id);
            }
        }
        changes
    }
}
