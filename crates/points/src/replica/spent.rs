//! The keys of stops that control has carried out without their entries. No repeat under one undoes a later write.
//!
//! See `journal/decisions/a-halt-spends-its-key.md`.

use std::collections::VecDeque;

use baton_log::{Refusal, Register, Spent, Verdict};
use baton_model::{Halts, KeyId, PointId, Renumbering};

use super::context::Context;
use crate::registers::Purpose;
use crate::{Error, Notice, Write};

/// So many wait for the log.
const MOST_UNLOGGED: usize = 4_096;

#[derive(Clone, Debug, Default)]
pub(super) struct SpentKeys {
    /// Those of our own control that the log lacks, oldest first.
    unlogged: VecDeque<(PointId, KeyId)>,
    told: Ends,
}

/// The oldest and the newest of the log's keys, and the newest of those that it lacks.
type Ends = ([Option<(KeyId, Register)>; 2], Option<(PointId, KeyId)>);

impl SpentKeys {
    /// Control clears a mark by itself, and that lifts nothing.
    pub fn note(&mut self, halts: &Halts, stops: Vec<(PointId, KeyId)>) {
        self.unlogged.extend(stops.into_iter().filter(|it| !halts.is_mark(it.0)));
        self.unlogged.drain(..self.unlogged.len().saturating_sub(MOST_UNLOGGED));
    }

    pub fn renumber(&mut self, ids: &Renumbering) {
        self.unlogged = ids.keys(std::mem::take(&mut self.unlogged));
    }

    pub fn are_all_logged(&self) -> bool {
        self.unlogged.is_empty()
    }
}

/// What the log says of a point's stop under this key.
pub(super) fn logged(cx: &Context, key: KeyId, point: PointId) -> Option<Spent> {
    cx.log.state().spent(key, cx.registers.of(Purpose::Point(point))?)
}

/// Those that the log lacks, as it takes them.
pub(super) fn unlogged(cx: &Context) -> Vec<(Register, KeyId)> {
    let all = cx.spent.unlogged.iter();
    all.filter_map(|&(point, key)| Some((cx.registers.of(Purpose::Point(point))?, key))).collect()
}

/// Tells control of them all, if any has come or gone.
pub(super) fn tell(cx: &mut Context, is_renumbered: bool) {
    let mut unlogged = std::mem::take(&mut cx.spent.unlogged);
    unlogged.retain(|&(point, key)| logged(cx, key, point).is_none());
    let in_log = || cx.log.state().spent_keys();
    let ends = ([in_log().next(), in_log().next_back()], unlogged.back().copied());
    if ends != cx.spent.told || is_renumbered && ends != Default::default() {
        let in_log = in_log().filter_map(|(key, it)| Some((cx.registers.point(it)?, key)));
        let all = in_log.chain(unlogged.iter().copied()).collect();
        cx.effects.notify(Notice::Spent(all));
    }
    cx.spent = SpentKeys { unlogged, told: ends };
}

/// Refuses the repeat of such a stop over a survivor's later value, as the log would.
pub(super) fn check_at_survivor(cx: &Context, write: &Write) -> Result<(), Error> {
    let Some(key) = write.key.as_ref().map(|key| key.id()) else { return Ok(()) };
    for &(point, value) in &write.values {
        let kept = cx.log.table().get(cx.line.catalog.point(point).name).map(|it| it.get().value);
        let is_logged = logged(cx, key, point).is_some();
        let later = if is_logged { kept.or(Some(cx.cell(point).value)) } else { kept };
        if later.is_some_and(|later| later != value)
            && (is_logged || cx.spent.unlogged.contains(&(point, key)))
        {
            return Err(Error::Spent(point));
        }
    }
    Ok(())
}

/// If all of this write has been saved as such stops, and it would now undo a later one, or the log has refused it
/// for that. Until then it may land, with its note.
pub(super) fn verdict(cx: &Context, write: &Write) -> Option<Verdict> {
    let key = cx.log.state().spent_keys().next().and(write.key.as_ref())?;
    let refusal = cx.log.state().verdict_under(key).and_then(|it| it.refusal);
    let (key, was_lifted) = (key.id(), matches!(refusal, Some(Refusal::Spent(_))));
    let saved_at = |&(point, value): &(_, _)| {
        logged(cx, key, point)?.saved.filter(|it| it.0 == value).map(|it| it.1)
    };
    let positions: Vec<_> = write.values.iter().map(saved_at).collect::<Option<_>>()?;
    let position = positions.into_iter().max_by_key(|it| it.index)?;
    let is_lifted = write.values.iter().any(|&(point, value)| cx.cell(point).value != value);
    (is_lifted || was_lifted).then_some(Verdict { position, refusal: None, is_repeat: true })
}
