//! Decoders for numbers that their recipient will add to. Use them with `#[serde(deserialize_with)]`.
//!
//! They are for numbers that are forgotten at a restart. Those that are kept need a [`SanityLimit`](crate::SanityLimit).

use std::time::Duration;

use serde::de::{Deserialize, Deserializer, Error};

const CENTURY: Duration = Duration::from_hours(24 * 36_525);

/// A count of scans, ticks or messages. At a million a second, it would take 146,000 years to come this far.
pub fn count<'de, D: Deserializer<'de>>(decoder: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(decoder)?;
    if count < 1 << 62 { Ok(count) } else { Err(D::Error::custom("no count can be so high")) }
}

/// A length of time, which can then be added to a clock's reading or multiplied by a few.
pub fn span<'de, D: Deserializer<'de>>(decoder: D) -> Result<Duration, D::Error> {
    let span = Duration::deserialize(decoder)?;
    if span <= CENTURY { Ok(span) } else { Err(D::Error::custom("no span can be so long")) }
}

/// The same, if there is one.
pub fn optional_span<'de, D: Deserializer<'de>>(decoder: D) -> Result<Option<Duration>, D::Error> {
    #[derive(serde::Deserialize)]
    struct Span(#[serde(deserialize_with = "span")] Duration);
    Ok(Option::deserialize(decoder)?.map(|Span(span)| span))
}

/// A length of time as one number, which saves a byte in the messages of every cycle. Use it with `#[serde(with)]`.
pub mod nanos {
    use serde::Serializer;

    use super::{CENTURY, Deserialize, Deserializer, Duration, Error};

    /// Encodes it.
    pub fn serialize<S: Serializer>(span: &Duration, encoder: S) -> Result<S::Ok, S::Error> {
        encoder.serialize_u64(span.as_nanos().try_into().unwrap_or(u64::MAX))
    }

    /// Decodes it, within the bound of [`span`](super::span).
    pub fn deserialize<'de, D: Deserializer<'de>>(decoder: D) -> Result<Duration, D::Error> {
        let span = Duration::from_nanos(u64::deserialize(decoder)?);
        if span <= CENTURY { Ok(span) } else { Err(D::Error::custom("no span can be so long")) }
    }
}
