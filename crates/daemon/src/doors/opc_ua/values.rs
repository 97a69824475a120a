//! Readings and writes, in OPC UA's terms.

use std::time::Duration;

use baton_model::{Catalog, PointId, PointKind};
use baton_points::{Quality, Reading};
use opcua::server::node_manager::ParsedWriteValue;
use opcua::types::{
    AttributeId, DataValue, DateTime, NumericRange, StatusCode, TimestampsToReturn, Variant,
};

use crate::copy::Refusal;
use crate::doors::remote_service::Writing;

/// What a client is shown of a point.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    pub value: Option<f64>,
    pub status: StatusCode,
    /// When the copy last knew the value to be current.
    pub source_time: DateTime,
}

impl Shown {
    /// There is no reading while the copy is catching up.
    pub fn new(reading: Option<&Reading>, now: DateTime) -> Self {
        let age = reading.and_then(|reading| reading.age).unwrap_or(Duration::ZERO);
        let (value, status) = value_and_status(reading);
        Self { value, status, source_time: (now.as_chrono() - age).into() }
    }

    pub fn says_the_same_as(&self, reading: Option<&Reading>) -> bool {
        (self.value, self.status) == value_and_status(reading)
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

fn value_and_status(reading: Option<&Reading>) -> (Option<f64>, StatusCode) {
    reading.map_or((None, StatusCode::BadOutOfService), |reading| {
        (reading.latest(), status_of(reading))
    })
}

fn status_of(reading: &Reading) -> StatusCode {
    match reading.quality {
        Quality::Good => StatusCode::Good,
        Quality::Unconfirmed => StatusCode::UncertainSubNormal,
        Quality::Stale => StatusCode::UncertainNoCommunicationLastUsableValue,
        Quality::Unsaved => StatusCode::UncertainSubstituteValue,
        Quality::Bad if reading.version.is_some() => StatusCode::BadSensorFailure,
        Quality::Bad => StatusCode::BadWaitingForInitialData,
    }
}

/// The number that a client wants in a point, if it may go there. Its timestamps are ignored.
pub fn to_write(
    catalog: &Catalog,
    point: PointId,
    write: &ParsedWriteValue,
) -> Result<f64, StatusCode> {
    if write.attribute_id != AttributeId::Value || catalog.kind(point) != PointKind::Written {
        return Err(StatusCode::BadNotWritable);
    }
    if write.index_range != NumericRange::None || !write.value.status().is_good() {
        return Err(StatusCode::BadWriteNotSupported);
    }
    let number =
        write.value.value.as_ref().filter(|value| value.is_numeric()).and_then(Variant::as_f64);
    let number = number.ok_or(StatusCode::BadTypeMismatch)?;
    let (low, high) = catalog.span(point);
    (low..=high).contains(&number).then_some(number).ok_or(StatusCode::BadOutOfRange)
}

/// Only a write that a majority has synced is Good.
pub fn status_of_write(writing: &Writing) -> StatusCode {
    match writing {
        Writing::Saved => StatusCode::Good,
        Writing::Unsaved => StatusCode::UncertainSubstituteValue,
        Writing::NotTried => StatusCode::BadOutOfService,
        Writing::Refused(Refusal::Forbidden(_)) => StatusCode::BadUserAccessDenied,
        Writing::Refused(Refusal::Busy(_)) => StatusCode::BadServerTooBusy,
        Writing::Refused(Refusal::Unavailable(_)) => StatusCode::BadTimeout,
        Writing::Refused(_) => StatusCode::BadInvalidArgument,
    }
}
