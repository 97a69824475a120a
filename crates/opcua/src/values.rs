//! Readings and writes, in OPC UA's terms.

use std::time::Duration;

use baton_adapter::Catalog;
use baton_api::client::Error;
use baton_api::{CatalogPoint, HistorySample, Kind, Quality, Reading, Written};
use baton_model::PointId;
use opcua::server::node_manager::ParsedWriteValue;
use opcua::types::{
    AttributeId, DataValue, DateTime, LocalizedText, NumericRange, StatusCode, TimestampsToReturn,
    Variant,
};

const TICKS_PER_MS: i64 = 10_000;

/// What a client is shown of a point.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    pub value: Option<f64>,
    pub status: StatusCode,
    /// When the copy last knew the value to be current.
    pub source_time: DateTime,
}

/// A node whose value is a point's.
#[derive(Clone, Copy)]
pub struct Live {
    pub point: PointId,
    /// Whether it gives the name of that value.
    pub is_text: bool,
}

impl Live {
    /// A value that has no name is written as a number.
    pub fn to_data_value(
        self,
        catalog: &Catalog,
        shown: Shown,
        now: DateTime,
        timestamps: TimestampsToReturn,
    ) -> DataValue {
        let mut data = shown.to_data_value(now, timestamps);
        if let Some(value) = shown.value.filter(|_| self.is_text) {
            let name = catalog.point(self.point).state(value);
            let text = name.map_or_else(|| value.to_string(), String::from);
            data.value = Some(LocalizedText::from(text).into());
        }
        data
    }
}

impl Shown {
    pub fn new(reading: &Reading, now: DateTime) -> Self {
        let age = Duration::from_millis(reading.age_ms.unwrap_or_default());
        let source_time = (now.as_chrono() - age).into();
        let if_bad = match reading.version {
            Some(_) => StatusCode::BadSensorFailure,
            None => StatusCode::BadWaitingForInitialData,
        };
        Self { value: reading.latest(), status: status_of(reading.quality, if_bad), source_time }
    }

    /// For a point that the copy does not give.
    pub fn nothing(status: StatusCode, now: DateTime) -> Self {
        Self { value: None, status, source_time: now }
    }

    pub fn says_the_same_as(self, other: Self) -> bool {
        (self.value, self.status) == (other.value, other.status)
    }

    pub fn to_data_value(self, now: DateTime, timestamps: TimestampsToReturn) -> DataValue {
        use TimestampsToReturn::{Both, Server, Source};
        DataValue {
            value: self.value.map(Variant::Double),
            status: Some(self.status),
            source_timestamp: matches!(timestamps, Source | Both).then_some(self.source_time),
            server_timestamp: matches!(timestamps, Server | Both).then_some(now),
            ..DataValue::default()
        }
    }
}

/// The history does not say why a point had no value.
pub fn shown_of_sample(&(ms, value, quality): &HistorySample) -> Shown {
    let status = status_of(quality, StatusCode::BadNoData);
    Shown { value, status, source_time: time_of(ms as i64) }
}

/// Within what OPC UA can say.
pub fn time_of(unix_ms: i64) -> DateTime {
    let ticks =
        unix_ms.saturating_mul(TICKS_PER_MS).saturating_add(DateTime::ymd(1970, 1, 1).ticks());
    ticks.clamp(0, DateTime::endtimes_ticks()).into()
}

fn status_of(quality: Quality, if_bad: StatusCode) -> StatusCode {
    match quality {
        Quality::Good => StatusCode::Good,
        Quality::Forced => StatusCode::GoodLocalOverride,
        Quality::Unconfirmed => StatusCode::UncertainSubNormal,
        Quality::Stale => StatusCode::UncertainNoCommunicationLastUsableValue,
        Quality::Unsaved => StatusCode::UncertainSubstituteValue,
        Quality::Bad => if_bad,
    }
}

/// The number that a client wants in a point, if it may go there. Its timestamps are ignored.
pub fn to_write(point: &CatalogPoint, write: &ParsedWriteValue) -> Result<f64, StatusCode> {
    if write.attribute_id != AttributeId::Value || point.kind != Kind::Written {
        return Err(StatusCode::BadNotWritable);
    }
    if write.index_range != NumericRange::None || !write.value.status().is_good() {
        return Err(StatusCode::BadWriteNotSupported);
    }
    let number =
        write.value.value.as_ref().filter(|value| value.is_numeric()).and_then(Variant::as_f64);
    let number = number.ok_or(StatusCode::BadTypeMismatch)?;
    (point.min..=point.max).contains(&number).then_some(number).ok_or(StatusCode::BadOutOfRange)
}

/// Only a write that a majority has synced is Good.
pub fn status_of_write(answer: &Result<Written, Error>) -> StatusCode {
    match answer {
        Ok(Written { saved: true, .. }) => StatusCode::Good,
        Ok(_) => StatusCode::UncertainSubstituteValue,
        Err(error) => status_of_failed_change(error),
    }
}

pub fn status_of_failed_change(error: &Error) -> StatusCode {
    match error {
        Error::NotSent(_) | Error::Refused { status: ..500, .. } => status_of_error(error),
        // It may or may not take effect.
        _ => StatusCode::BadTimeout,
    }
}

/// For a request that has changed nothing.
pub fn status_of_error(error: &Error) -> StatusCode {
    match error {
        Error::Refused { status: 401 | 403, .. } => StatusCode::BadUserAccessDenied,
        Error::Refused { status: 429, .. } => StatusCode::BadServerTooBusy,
        Error::Refused { status: ..500, .. } => StatusCode::BadInvalidArgument,
        _ => StatusCode::BadOutOfService,
    }
}
