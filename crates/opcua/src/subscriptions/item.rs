//! One monitored item (part 4, 5.12). There is no I/O here.
//!
//! It keeps the newest value beside the last one that it queued, and compares them at every sample.
//! So nothing that holds a change back, or pushes it out of the queue, can lose it for good.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use baton_model::PointId;
use opcua::types::{
    DataChangeFilter, DataValue, DeadbandType, MonitoredItemNotification, MonitoringMode,
    MonitoringParameters, ParsedDataChangeFilter, StatusCode, TimestampsToReturn,
};

use super::{has_come, revise_interval};
use crate::transport::Result;
use crate::tree::Node;

const LONGEST_QUEUE: u32 = 100;

/// Where an item's changes come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// A point, and the first round of its feed that began after the item had its first value.
    Point {
        id: PointId,
        round: u64,
    },
    /// One of a point's, which a revision may change.
    Property(Node),
    ServiceLevel,
    /// The server's time, by itself or within its status.
    Clock,
    /// It never changes.
    Fixed,
    /// The server takes subscribers to its events, and has none.
    Events,
}

/// What a client asks of an item.
pub struct Settings {
    pub handle: u32,
    pub interval: Duration,
    pub queue_size: usize,
    discards_oldest: bool,
    filter: Option<ParsedDataChangeFilter>,
    /// A percent deadband as it was asked for, and the span that `filter` takes it of.
    relative: Option<Box<(DataChangeFilter, (f64, f64))>>,
    timestamps: TimestampsToReturn,
}

pub struct Item {
    pub source: Source,
    /// How many points' worth of memory its value takes.
    pub weight: usize,
    pub newest: DataValue,
    mode: MonitoringMode,
    settings: Settings,
    /// What it last queued, and when. Without this it queues the next sample, whatever that is.
    queued: Option<(DataValue, Instant)>,
    queue: VecDeque<DataValue>,
}

impl Settings {
    /// A percent deadband needs the `span` of a point.
    pub fn revise(
        asked: &MonitoringParameters,
        timestamps: TimestampsToReturn,
        publishing_interval: Duration,
        (source, span): (Source, Option<(f64, f64)>),
    ) -> Result<Self> {
        let filter = match asked.filter.inner_as::<DataChangeFilter>() {
            Some(filter) => Some(ParsedDataChangeFilter::parse(filter.clone(), span)?),
            None if asked.filter.is_null() || source == Source::Events => None,
            None => return Err(StatusCode::BadFilterNotAllowed),
        };
        let relative = asked.filter.inner_as::<DataChangeFilter>();
        let relative = relative.filter(|it| it.deadband_type == DeadbandType::Percent as u32);
        let follows_subscription = asked.sampling_interval < 0.0;
        Ok(Self {
            handle: asked.client_handle,
            interval: match follows_subscription {
                true => publishing_interval,
                false => revise_interval(asked.sampling_interval),
            },
            queue_size: asked.queue_size.clamp(1, LONGEST_QUEUE) as usize,
            discards_oldest: asked.discard_oldest,
            filter,
            relative: relative.cloned().zip(span).map(Box::new),
            timestamps,
        })
    }
}

impl Item {
    /// Its first value is still to be given.
    pub fn new(source: Source, mode: MonitoringMode, settings: Settings) -> Self {
        let (newest, queue) = (DataValue::null(), VecDeque::with_capacity(1));
        Self { source, weight: 1, newest, mode, settings, queued: None, queue }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn is_reporting(&self) -> bool {
        self.mode == MonitoringMode::Reporting
    }

    pub fn has_news(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Queues the newest value if the client should have it, and says whether it did.
    pub fn sample(&mut self, now: Instant) -> bool {
        let is_on = self.mode != MonitoringMode::Disabled && self.source != Source::Events;
        let is_news = is_on
            && self.queued.as_ref().is_none_or(|(last, at)| {
                self.differs_from(last) && has_come(*at + self.settings.interval, now)
            });
        if is_news {
            self.queued = Some((self.newest.clone(), now));
            self.queue.push_back(self.newest.clone());
            self.trim();
        }
        is_news
    }

    /// Has the newest value reported, for a client that may lack it.
    pub fn repeat(&mut self) {
        self.queued = self.queued.take().filter(|_| self.has_news());
    }

    pub fn set_mode(&mut self, mode: MonitoringMode) {
        if mode == MonitoringMode::Disabled {
            self.queue.clear();
        }
        // The client may have been showing what another server reported.
        if std::mem::replace(&mut self.mode, mode) != MonitoringMode::Reporting {
            self.repeat();
        }
    }

    pub fn modify(&mut self, settings: Settings) {
        let is_renamed = settings.handle != self.settings.handle;
        self.settings = settings;
        self.trim();
        self.queue.shrink_to(self.settings.queue_size);
        if is_renamed {
            self.repeat();
        }
    }

    /// Keeps a percent deadband to its point's present span.
    pub fn follow_span(&mut self, span: (f64, f64)) {
        let Settings { relative: Some(relative), filter, .. } = &mut self.settings else { return };
        if std::mem::replace(&mut relative.1, span) != span {
            *filter = ParsedDataChangeFilter::parse(relative.0.clone(), Some(span)).ok();
        }
    }

    pub fn shorten_queue(&mut self) {
        self.settings.queue_size = 1;
    }

    pub fn take_notification(&mut self) -> Option<MonitoredItemNotification> {
        use TimestampsToReturn::{Both, Server, Source};
        let (mut value, wanted) = (self.queue.pop_front()?, self.settings.timestamps);
        value.source_timestamp.take_if(|_| !matches!(wanted, Source | Both));
        value.server_timestamp.take_if(|_| !matches!(wanted, Server | Both));
        Some(MonitoredItemNotification { client_handle: self.settings.handle, value })
    }

    /// A timestamp alone is no change: a steady point gets a new one whenever its copy looks at it.
    fn differs_from(&self, last: &DataValue) -> bool {
        let (newest, filter) = (&self.newest, &self.settings.filter);
        (&newest.value, newest.status) != (&last.value, last.status)
            && filter.as_ref().is_none_or(|filter| filter.is_changed(newest, last))
    }

    /// The newest always stays. The value next to a gap is marked, unless the queue only ever holds one.
    fn trim(&mut self) {
        let Settings { queue_size, discards_oldest, .. } = self.settings;
        let surplus = self.queue.len().saturating_sub(queue_size);
        let gap = if discards_oldest { 0 } else { queue_size - 1 };
        if surplus > 0 {
            self.queue.drain(gap..gap + surplus);
            let next = &mut self.queue[gap];
            next.status = Some(next.status().set_overflow(queue_size > 1));
        }
    }
}
