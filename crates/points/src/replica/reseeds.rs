//! Makes a reseed final: what it gave up does not come back with a copy that was away.
//!
//! Every message says which reseed its sender has heard of, and which it knows to be done. One is done
//! only when a majority's disks have heard of it. Any write that is saved after that is saved by copies
//! that have heard, and any before is among what the reseed merged, unless its disks were lost.
//! So a copy that first hears of a reseed when it is done holds no saved write that is still owed. It drops
//! its values, but for those that it has since taken as a survivor, and catches up. Until then nothing that
//! it says is taken.

use baton_model::{Epoch, SanityLimit};

use super::context::Context;
use super::survivor::Reseed;
use super::validator::counter_at;
use super::values::Values;
use crate::Landmarks;
use crate::record::Reseeds;
use crate::version::COUNTER_STEP;

/// How far the counter leaps at a reseed: a billion writes. Later writes then outrank those that were given
/// up, which clients have seen and control may still be using.
const COUNTER_LEAP: u64 = COUNTER_STEP << 30;

/// So many leaps take half of the counters that are believed outright.
const MOST_LEAPS_BY_GENERATION: u64 = 512;

/// Whether our token allows a reseed that we have yet to announce.
pub(super) fn is_due(cx: &Context) -> bool {
    cx.token.is_some_and(|token| token.reseed == Reseed::Allowed)
}

pub(super) fn announce(cx: &mut Context, landmarks: Landmarks) {
    let Some(token) = &mut cx.token else { return };
    token.reseed = Reseed::Announced;
    let heard = &mut cx.log.label.reseeds.heard;
    // A stolen key may have told the line of a later one than the arbiter has reached. If our disk has
    // lost that, the gateways remember.
    let latest = landmarks.reseed.max(*heard);
    *heard = token.number.max(latest + 1).min(Epoch::LAST_GENERATION);
    cx.log.touch();
}

/// We have merged a majority that has heard of the reseed.
pub(super) fn finish(cx: &mut Context, values: &mut Values) {
    let heard = cx.log.label.reseeds.heard;
    learn(cx, values, Reseeds { heard, done: heard });
}

/// Takes what a peer knows.
pub(super) fn learn(cx: &mut Context, values: &mut Values, theirs: Reseeds) {
    let ours = cx.log.label.reseeds;
    let both = Reseeds { heard: ours.heard.max(theirs.heard), done: ours.done.max(theirs.done) };
    if both.done > ours.done {
        values.raise_counter(counter_after(values.counter(), both.done));
    }
    if both != ours {
        cx.log.label.reseeds = both;
        cx.log.touch();
    }
}

/// With every disk lost, only the generation says how often the counter may have leapt before.
fn counter_after(counter: u64, generation: u32) -> u64 {
    let by_generation = u64::from(generation).min(MOST_LEAPS_BY_GENERATION) * COUNTER_LEAP;
    (counter + COUNTER_LEAP).max(by_generation).min(counter_at(SanityLimit::HALFWAY))
}
