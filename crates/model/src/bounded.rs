//! Decoders for numbers that their recipient will add to. Use them with `#[serde(deserialize_with)]`.
//!
//! They are for numbers that are forgotten at a restart. Those that are kept need a [`Horizon`](crate::Horizon).

use serde::de::{Deserialize, Deserializer, Error};

/// A count of scans, ticks or messages. At a million a second, it would take 146,000 years to come this far.
pub fn count<'de, D: Deserializer<'de>>(decoder: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(decoder)?;
    if count < 1 << 62 { Ok(count) } else { Err(D::Error::custom("no count can be so high")) }
}
