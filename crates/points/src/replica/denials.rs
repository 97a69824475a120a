//! Lets go of a write that has long been pending here, whose writer is not there to [withdraw](super::withdrawal) it.
//!
//! If enough copies to meet every majority deny having acknowledged it, it has not been saved. Its writer
//! may only be paused, and could yet add their acknowledgements to ours. So a denier that acknowledges it
//! after all ends the writer's round, [as a restart does](super::peers), and ours no longer counts then.
//! A denial alone ends none: a copy that is hardly heard may ask for ever, and would hold up every write.
//!
//! Nobody promises to refuse the write, so there is no promise to forget. On a line of three it takes the
//! writer's own word, and nobody is asked.

use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::context::Context;
use super::pending::Pending;
use super::withdrawal::let_go;
use crate::message::Part;
use crate::registers::{Register, Registers};
use crate::{Standing, Version};

/// How many writes are sure to fit in one datagram.
const MOST_IN_A_MESSAGE: usize = 32;

/// Asks about each overdue write, at every tick until we begin to write it back.
pub(super) fn ask(cx: &mut Context, pending: &Pending, registers: &Registers) {
    let serving = cx.peers_in_reach().filter(|&(_, standing)| standing == Standing::Serving);
    let serving: Vec<_> = serving.map(|(peer, _)| peer).collect();
    let could_be_denied = |version: Version| {
        are_enough(cx, serving.iter().filter(|&&peer| peer != version.writer()).count())
    };
    let orphans = pending.orphans(cx).filter(|batch| could_be_denied(batch.version));
    let writes: Vec<_> = orphans
        .filter_map(|batch| Some((batch.version, registers.first_uncovered(batch)?)))
        .collect();
    for writes in writes.chunks(MOST_IN_A_MESSAGE) {
        let question = Part::Question { asked: cx.uptime(), writes: writes.to_vec() };
        serving.iter().for_each(|&peer| cx.link.send(peer, question.clone()));
    }
}

/// A copy that is Serving holds or shows whatever it has acknowledged, in any life, while that can count.
pub(super) fn answer(
    cx: &mut Context,
    pending: &Pending,
    registers: &Registers,
    from: CopyId,
    asked: Duration,
    writes: Vec<(Version, Register)>,
) {
    let is_denied = |&(version, register): &(Version, Register)| {
        registers.get(register).0 < version && !pending.is_relied_on(version)
    };
    let versions: Vec<_> = writes.into_iter().filter(is_denied).map(|it| it.0).collect();
    if cx.standing == Standing::Serving && !versions.is_empty() {
        versions.iter().for_each(|&version| cx.peers.note_denied(version));
        cx.link.send(from, Part::Denied { asked, versions });
    }
}

pub(super) fn take(
    cx: &mut Context,
    pending: &mut Pending,
    from: CopyId,
    asked: Duration,
    versions: Vec<Version>,
) {
    let asked: LocalTime = cx.now.local - cx.uptime().saturating_sub(asked);
    for version in versions {
        if are_enough(cx, pending.take_denial(from, asked, version)) {
            let_go(cx, pending, version);
        }
    }
}

fn are_enough(cx: &Context, deniers: usize) -> bool {
    deniers + cx.roster().majority() > usize::from(cx.roster().copies)
}
