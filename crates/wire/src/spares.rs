//! The bytes of a message's [fragments](crate::fragments) and of its spares, which are a Reed-Solomon code.

use std::borrow::Cow;
use std::collections::BTreeMap;

// The faster engines need a table of 8 MiB, which a drive thread would have to fill at the first loss.
use reed_solomon_simd::engine::Naive;
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use crate::fragments::{Fragment, spares_for};
use crate::session::MAX_FRAGMENT;

/// Follows a message of several fragments. The code pads the last with zeros, and this shows where they begin.
const END: u8 = 1;

const VALID: &str = "the counts and lengths have been checked";

/// The fragments of a message, and then its spares.
pub(crate) fn cut(message: &[u8], has_spares: bool) -> Vec<Cow<'_, [u8]>> {
    let count = Fragment::count_for(message.len());
    if count == 1 {
        return vec![message.into()];
    }
    let (full, rest) = message.as_chunks::<MAX_FRAGMENT>();
    let mut fragments = Vec::from_iter(full.iter().map(|it| Cow::from(&it[..])));
    let last = [rest, &[END]].concat();
    fragments.push(last.clone().into());
    if has_spares && let spares @ 1.. = spares_for(count).into() {
        let encoder = HighRateEncoder::new(count.into(), spares, MAX_FRAGMENT, Naive::new(), None);
        let mut encoder = encoder.expect(VALID);
        for fragment in full.iter() {
            encoder.add_original_shard(fragment).expect(VALID);
        }
        encoder.add_original_shard(padded(last)).expect(VALID);
        let code = encoder.encode().expect(VALID);
        fragments.extend(code.recovery_iter().map(|spare| spare.to_vec().into()));
    }
    fragments
}

/// The message, from as many of its fragments and spares as it has fragments.
pub(crate) fn join(fragments: BTreeMap<u8, Vec<u8>>) -> Vec<u8> {
    let count = fragments.len() as u8;
    let mut own =
        BTreeMap::from_iter(fragments.into_iter().map(|(at, it)| (at.into(), padded(it))));
    let spares = own.split_off(&usize::from(count));
    if !spares.is_empty() {
        let (count, most) = (count.into(), spares_for(count).into());
        let decoder = HighRateDecoder::new(count, most, MAX_FRAGMENT, Naive::new(), None);
        let mut decoder = decoder.expect(VALID);
        for (&at, it) in own.iter() {
            decoder.add_original_shard(at, it).expect(VALID);
        }
        for (at, it) in spares.iter() {
            decoder.add_recovery_shard(at - count, it).expect(VALID);
        }
        let restored = decoder.decode().expect(VALID);
        own.extend(restored.restored_original_iter().map(|(at, it)| (at, it.to_vec())));
    }
    let mut message = Vec::from_iter(own.into_values()).concat();
    message.truncate(message.iter().rposition(|&byte| byte != 0).unwrap_or_default());
    message
}

fn padded(mut fragment: Vec<u8>) -> Vec<u8> {
    fragment.resize(MAX_FRAGMENT, 0);
    fragment
}
