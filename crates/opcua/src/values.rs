//! Readings and writes, in OPC UA's terms.

use std::time::Duration;

use baton_api::client::Error;
use baton_api::{CatalogPoint, Kind, Quality, Reading, Written};
use opcua::server::node_manager::ParsedWriteValue;
use opcua::types::{
    AttributeId, DataValue, DateTime, NumericRange, StatusCode, TimestampsToReturn, Variant,
};

/// What a client is shown of a point.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    pub value: Option<f64>,
    pub status: StatusCode,
    /// When the copy last knew the value to be current.
    pub source_time: DateTime,
}

impl Shown {
    pub fn new(reading: &Reading, now: DateTime) -> Self {
        let age = Duration::from_millis(reading.age_ms.unwrap_or_default());
        let source_time = (now.as_chrono() - age).into();
        Self { value: reading.latest(), status: status_of(reading), source_time }
    }

    /// For a point that the copy does not give.
    pub fn nothing(status: StatusCode, now: DateTime) -> Self {
        Self { value: None, status, source_time: now }
    }

    /// The same, from a watch that has fallen behind its copy.
    pub fn stale(self) -> Self {
        let stale = StatusCode::UncertainNoCommunicationLastUsableValue;
        Self { status: if self.status.is_bad() { self.status } else { stale }, ..self }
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

fn status_of(reading: &Reading) -> StatusCode {
    match reading.quality {
        Quality::Good => StatusCode::Good,
        Quality::Forced => StatusCode::GoodLocalOverride,
        Quality::Unconfirmed => StatusCode::UncertainSubNormal,
        Quality::Stale => StatusCode::UncertainNoCommunicationLastUsableValue,
        Quality::Unsaved => StatusCode::UncertainSubstituteValue,
        Quality::Bad if reading.version.is_some() => StatusCode::BadSensorFailure,
        Quality::Bad => StatusCode::BadWaitingForInitialData,
    }
}

/// Whether a read's status is about the value, and not a refusal to give one.
pub fn is_a_reading(status: StatusCode) -> bool {
    use StatusCode as Status;
    !status.is_bad()
        || [Status::BadSensorFailure, Status::BadWaitingForInitialData, Status::BadOutOfService]
            .contains(&status)
}

/// The number that a client wants in a point, if it may go there. Its timestamps are ignored.
pub fn to_write(point: &CatalogPoint, write: &ParsedWriteValue) -> Result<f64, StatusCode> {
    if write.attribute_id != AttributeId::Value || point.kind != Kind::Written {
        return Err(StatusCode::BadNotWritable);
    }
    if write.index_range != NumericRange::None || !write.value.status().is_good() {
        return Err(StatusCode::BadWriteNotSupported);
    }
    let number = match write.value.value {
        // A client that has only a Float means the decimal that it shows, and not the nearest binary fraction.
        Some(Variant::Float(number)) if number.fract() != 0.0 => {
            Some(baton_model::as_shown(number))
        }
        ref other => other.as_ref().filter(|value| value.is_numeric()).and_then(Variant::as_f64),
    };
    let number = number.ok_or(StatusCode::BadTypeMismatch)?;
    point.domain().admit(number).or(Err(StatusCode::BadOutOfRange))
}

/// Only a write that a majority has synced is Good.
pub fn status_of_write(answer: &Result<Written, Error>) -> StatusCode {
    match answer {
        Ok(Written { saved: true, .. }) => StatusCode::Good,
        Ok(_) => StatusCode::UncertainSubstituteValue,
        Err(error) if error.changed_nothing() => status_of_error(error),
        // It may or may not take effect.
        Err(_) => StatusCode::BadTimeout,
    }
}

/// For a request that has changed nothing.
pub fn status_of_error(error: &Error) -> StatusCode {
    match error {
        Error::Refused { status: 401 | 403, .. } => StatusCode::BadUserAccessDenied,
        Error::Refused { status: 429, .. } => StatusCode::BadServerTooBusy,
        // It came too late, or a newer write or a revision has overtaken it.
        Error::Refused { status: 408 | 409 | 412, .. } => StatusCode::BadOutOfService,
        Error::Refused { status: ..500, .. } => StatusCode::BadInvalidArgument,
        _ => StatusCode::BadOutOfService,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_float_fits_a_span_that_ends_at_the_decimal_which_it_stands_for() {
        let (name, description, unit, choices, states) = Default::default();
        let point = CatalogPoint {
            name,
            description,
            kind: Kind::Written,
            unit,
            min: 0.7,
            max: 1.1,
            whole: false,
            choices,
            states,
            steers_program: false,
            in_recipe: None,
            moves: None,
            usage: None,
            role: None,
        };
        let taken = |number: f32| {
            let write = opcua::types::WriteValue {
                attribute_id: AttributeId::Value as u32,
                value: DataValue::value_only(number),
                ..Default::default()
            };
            to_write(&point, &ParsedWriteValue::parse(write).unwrap())
        };
        assert_eq!(
            [0.7, 1.1, 1.100_001].map(taken),
            [Ok(0.7), Ok(1.1), Err(StatusCode::BadOutOfRange)]
        );
    }

    #[test]
    fn a_refusal_that_changed_nothing_is_told_from_one_that_may_have() {
        use baton_api::Effect;
        let status = |effect| {
            let detail = "no point is named `nothing has changed`".into();
            status_of_write(&Err(Error::Refused { status: 503, detail, effect, reason: None }))
        };
        assert_eq!(
            [Effect::None, Effect::Stops, Effect::Unknown].map(status),
            [StatusCode::BadOutOfService, StatusCode::BadTimeout, StatusCode::BadTimeout]
        );
    }
}
