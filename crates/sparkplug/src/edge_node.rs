//! What an edge node says: its birth, its data and its death. There is no I/O here.

use std::sync::Arc;
use std::time::SystemTime;

use baton_adapter::Catalog;
use baton_api::{AdapterSettings, Quality, Reading, Readings};
use baton_model::PointId;
use srad_types::payload::{
    DataType, Message as _, Metric, Payload, PropertySet, PropertyValue, metric, property_value,
};

const BIRTH_NUMBER: &str = "bdSeq";
const REBIRTH: &str = "Node Control/Rebirth";
const HOLDER: &str = "Properties/Holder";
const EPOCH: &str = "Properties/Epoch";

// The only qualities that Sparkplug has.
const BAD: u32 = 0;
const GOOD: u32 = 192;
const STALE: u32 = 500;

pub(crate) struct Message {
    pub topic: String,
    pub payload: Vec<u8>,
}

pub(crate) struct EdgeNode<'a> {
    settings: &'a AdapterSettings,
    group: &'a str,
    pub catalog: Arc<Catalog>,
    /// The revision that `latest` is of.
    pub revision: u64,
    birth_number: u8,
    sequence: u8,
    /// What the copy last said of each point, and what hosts were last told.
    latest: Vec<Told>,
    told: Vec<Told>,
    /// Whether `latest` was old when it was read, which makes every point stale.
    pub is_behind: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Told {
    value: Option<f64>,
    quality: u32,
}

impl<'a> EdgeNode<'a> {
    pub fn new(settings: &'a AdapterSettings, group: &'a str, catalog: Arc<Catalog>) -> Self {
        Self {
            settings,
            group,
            revision: 0,
            birth_number: 0,
            sequence: 0,
            latest: vec![Told { value: None, quality: BAD }; catalog.places()],
            catalog,
            told: Vec::new(),
            is_behind: false,
        }
    }

    pub fn note(&mut self, news: &Readings, is_behind: bool) {
        (self.is_behind, self.revision) = (is_behind, news.revision);
        for (name, reading) in &news.points {
            if let Some(id) = self.catalog.find(name) {
                self.latest[id.index()] = Told::of(reading);
            }
        }
    }

    /// The same at every copy, so that the broker itself ends the last holder's session.
    pub fn client_id(&self) -> String {
        format!("{}/{}", self.group, self.settings.line)
    }

    /// Those of hosts' commands, and of our own births.
    pub fn topics_to_hear(&self) -> [String; 2] {
        ["NCMD", "NBIRTH"].map(|kind| self.topic(kind))
    }

    /// The will of a new connection.
    pub fn next_will(&mut self, birth_number: u8) -> Message {
        self.birth_number = birth_number;
        self.death_at(None)
    }

    /// What it says when it leaves on purpose. Unlike a will, this knows its time.
    pub fn death(&self) -> Message {
        self.death_at(Some(millis_now()))
    }

    fn death_at(&self, timestamp: Option<u64>) -> Message {
        let metrics = vec![self.birth_number(millis_now())];
        let payload = Payload { timestamp, metrics, ..Payload::default() }.encode_to_vec();
        Message { topic: self.topic("NDEATH"), payload }
    }

    /// Every point's name, alias, unit and value.
    pub fn birth(&mut self, epoch: u64) -> Message {
        let (now, catalog) = (millis_now(), self.catalog.clone());
        let holder = metric::Value::StringValue(self.settings.copy.clone());
        let own = [
            self.birth_number(now),
            named(REBIRTH, DataType::Boolean, metric::Value::BooleanValue(false), now),
            named(HOLDER, DataType::String, holder, now),
            named(EPOCH, DataType::Int64, metric::Value::LongValue(epoch), now),
        ];
        self.told = self.latest.iter().map(|told| told.stale_if(self.is_behind)).collect();
        let all_told = self.told.clone();
        let points = catalog.ids().map(|id| {
            let (point, told) = (catalog.point(id), all_told[id.index()]);
            let mut metric = told.to_metric(id, now, told.quality != GOOD);
            metric.set_name(point.name.clone()).set_datatype(DataType::Double);
            if !point.unit.is_empty() {
                let unit = property_value::Value::StringValue(point.unit.clone());
                add_property(&mut metric, "engUnit", DataType::String, unit);
            }
            metric
        });
        self.sequence = 0;
        self.message("NBIRTH", now, own.into_iter().chain(points))
    }

    /// The points whose value or quality has changed, if any has.
    pub fn data(&mut self) -> Option<Message> {
        let now = millis_now();
        let changes = self.catalog.ids().filter_map(|id| {
            let (told, latest) = (self.told.get_mut(id.index())?, self.latest[id.index()]);
            let before = std::mem::replace(told, latest.stale_if(self.is_behind));
            // A host takes a metric without a quality to be good, or to be as it was.
            let needs_quality = before.quality != GOOD || told.quality != GOOD;
            (before != *told).then(|| told.to_metric(id, now, needs_quality))
        });
        let changes: Vec<_> = changes.collect();
        (!changes.is_empty()).then(|| self.message("NDATA", now, changes))
    }

    /// Protobuf messages merge when laid end to end, so a birth's metrics are never all in memory.
    fn message(
        &mut self,
        kind: &str,
        now: u64,
        metrics: impl IntoIterator<Item = Metric>,
    ) -> Message {
        let head =
            Payload { timestamp: Some(now), seq: Some(self.sequence.into()), ..Payload::default() };
        self.sequence = self.sequence.wrapping_add(1);
        let mut payload = head.encode_to_vec();
        for metric in metrics {
            let part = Payload { metrics: vec![metric], ..Payload::default() };
            part.encode(&mut payload).expect("a vector grows");
        }
        Message { topic: self.topic(kind), payload }
    }

    fn birth_number(&self, now: u64) -> Metric {
        named(
            BIRTH_NUMBER,
            DataType::Int64,
            metric::Value::LongValue(self.birth_number.into()),
            now,
        )
    }

    fn topic(&self, kind: &str) -> String {
        format!("spBv1.0/{}/{kind}/{}", self.group, self.settings.line)
    }
}

impl Told {
    fn of(reading: &Reading) -> Self {
        let quality = match reading.quality {
            Quality::Good => GOOD,
            Quality::Unconfirmed | Quality::Stale | Quality::Unsaved | Quality::Forced => STALE,
            Quality::Bad => BAD,
        };
        Self { value: reading.latest(), quality }
    }

    fn stale_if(self, is_behind: bool) -> Self {
        Self {
            quality: if is_behind && self.quality == GOOD { STALE } else { self.quality },
            ..self
        }
    }

    fn to_metric(self, id: PointId, now: u64, with_quality: bool) -> Metric {
        let mut metric = Metric::new();
        // Some hosts cannot tell an alias of zero from none.
        metric.set_alias(u64::from(id.0) + 1).set_timestamp(now);
        match self.value {
            Some(value) => metric.set_value(metric::Value::DoubleValue(value)),
            None => metric.set_null(),
        };
        if with_quality {
            let quality = property_value::Value::IntValue(self.quality);
            add_property(&mut metric, "Quality", DataType::Int32, quality);
        }
        metric
    }
}

/// Nothing else is ever asked of us: a command that names a point, or is no payload, is ignored.
pub fn asks_for_rebirth(command: &[u8]) -> bool {
    let asks = |metric: &Metric| {
        metric.name.as_deref() == Some(REBIRTH)
            && metric.value == Some(metric::Value::BooleanValue(true))
    };
    Payload::decode(command).is_ok_and(|payload| payload.metrics.iter().any(asks))
}

fn named(name: &str, kind: DataType, value: metric::Value, now: u64) -> Metric {
    let mut metric = Metric::new();
    metric.set_name(name.into()).set_datatype(kind).set_value(value).set_timestamp(now);
    metric
}

fn add_property(metric: &mut Metric, key: &str, kind: DataType, value: property_value::Value) {
    let PropertySet { keys, values } = metric.properties.get_or_insert_default();
    keys.push(key.into());
    values.push(PropertyValue { r#type: Some(kind as u32), is_null: None, value: Some(value) });
}

fn millis_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
