//! The headers of a change. One that cannot be read is refused, since its client counts on it.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use baton_api::{
    AGE_HEADER, CLOCK_HEADER, DEADLINE_HEADER, FURTHEST_DEADLINE, KEY_HEADER, Problem, SENT_HEADER,
    STREAM_HEADER, parse_key,
};
use baton_model::Deadline;
use baton_node::copy::Terms;
use utoipa::IntoParams;

use super::clock;

/// For the OpenAPI document.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("baton-deadline-ms"))]
#[expect(dead_code)]
pub struct DeadlineHeader(
    /// The change is not begun after this reading of the copy's clock, which every answer gives in the
    /// header `baton-clock-ms`. It may be a minute ahead at most. Otherwise the answer is 408.
    #[param(nullable = false)]
    Option<u64>,
);

/// For the OpenAPI document.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
#[expect(dead_code)]
pub struct KeyHeader(
    /// The client's own name for this one change. A repeat with the same token changes nothing,
    /// at any copy but a survivor.
    #[param(nullable = false, pattern = "^[!-~]{1,128}$")]
    Option<String>,
);

pub fn read(headers: &HeaderMap) -> Result<Terms, Problem> {
    let age =
        number_in(headers, AGE_HEADER)?.map(|it| Duration::from_millis(it).min(FURTHEST_DEADLINE));
    Ok(Terms {
        key: only(headers, KEY_HEADER, parse_key)?,
        deadline: moment_in(headers, DEADLINE_HEADER, Duration::from_millis)?,
        sent: moment_in(headers, SENT_HEADER, Duration::from_micros)?,
        given: age.map(|age| baton_os::clock::moment().earlier_by(age)),
        place: only(headers, STREAM_HEADER, str::parse)?,
        ..Terms::default()
    })
}

fn moment_in(
    headers: &HeaderMap,
    name: &str,
    unit: fn(u64) -> Duration,
) -> Result<Option<Deadline>, Problem> {
    let of_another_clock = || {
        let detail = format!(
            "`{name}` is not of this copy's clock, or is over {} s ahead; nothing has changed. \
             Count from the `{CLOCK_HEADER}` of this answer",
            FURTHEST_DEADLINE.as_secs()
        );
        Problem::new(StatusCode::REQUEST_TIMEOUT, detail)
    };
    let reading = number_in(headers, name)?;
    reading.map(|it| clock::moment_of(unit(it)).ok_or_else(of_another_clock)).transpose()
}

fn number_in(headers: &HeaderMap, name: &str) -> Result<Option<u64>, Problem> {
    only(headers, name, |text| text.parse().map_err(|_| "use a whole number".into()))
}

fn only<T>(
    headers: &HeaderMap,
    name: &str,
    parse: impl FnOnce(&str) -> Result<T, String>,
) -> Result<Option<T>, Problem> {
    let mut values = headers.get_all(name).iter();
    let value = match (values.next(), values.next()) {
        (None, _) => return Ok(None),
        (Some(value), None) => parse(&String::from_utf8_lossy(value.as_bytes())),
        _ => Err("give it only once".into()),
    };
    value.map(Some).map_err(|remedy| {
        Problem::new(StatusCode::BAD_REQUEST, format!("the header `{name}` is wrong: {remedy}"))
    })
}
