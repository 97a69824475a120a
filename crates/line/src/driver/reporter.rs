//! What the holder tells the point plane of one section. All of it follows from committed states.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::{Section, State};
use baton_model::{Append, LocalTime, OverrideId, PointId};
use baton_points::Held;

/// How long a reply may go unsaved before it is made again.
pub(super) const REPEAT_AFTER: Duration = Duration::from_secs(2);

/// It lasts for one epoch, so a successor shows every value and repeats every reply that is unsaved.
#[derive(Debug, Default)]
pub(super) struct Reporter {
    /// The computed points as last shown, in the section's order.
    shown: Vec<Option<f32>>,
    /// What was unsaved in the last committed state.
    replied: Vec<(PointId, f64, OverrideId)>,
    repeats_at: LocalTime,
    /// The clients' overrides that we last told of, and when to do so again.
    overrides: Option<(Held, LocalTime)>,
    /// By book: the last line that we have asked to have saved, and when to ask again.
    appended: BTreeMap<String, (Option<u64>, LocalTime)>,
}

impl Reporter {
    /// The computed points that have changed by more than their deadband. A bad one is NaN.
    pub fn changes(&mut self, section: &Section, state: &State) -> Vec<(PointId, f32)> {
        let (shown, is_first) = (section.shown(state), self.shown.is_empty());
        self.shown.resize(shown.len(), None);
        let changes = shown.into_iter().zip(&mut self.shown).filter_map(|(now, last)| {
            let has_changed = match now.value.zip(*last) {
                Some((value, last)) => (value - last).abs() > now.deadband,
                None => is_first || now.value != *last,
            };
            has_changed.then(|| {
                *last = now.value;
                (now.point, now.value.unwrap_or(f32::NAN))
            })
        });
        changes.collect()
    }

    /// Those of the `unsaved` that end in a new line, or have waited for long.
    pub fn lines(&mut self, now: LocalTime, mut unsaved: Vec<Append>) -> Vec<Append> {
        self.appended.retain(|_, it| now < it.1);
        unsaved.retain(|Append { book, lines, .. }| {
            let last = lines.last().map(|it| it.number);
            let is_due = self.appended.get(book).is_none_or(|it| it.0 != last);
            self.appended.extend(is_due.then(|| (book.clone(), (last, now + REPEAT_AFTER))));
            is_due
        });
        unsaved
    }

    /// What a state holds, if that has changed, or has stood for long.
    pub fn overrides(&mut self, now: LocalTime, held: Held) -> Option<Held> {
        if let Some((told, repeats_at)) = &self.overrides
            && *told == held
            && (held == Held::default() || now < *repeats_at)
        {
            return None;
        }
        self.overrides = Some((held.clone(), now + REPEAT_AFTER));
        Some(held)
    }

    /// Those of the `unsaved` values that are new, and now and then all.
    pub fn replies(
        &mut self,
        now: LocalTime,
        mut unsaved: Vec<(PointId, f64, OverrideId)>,
    ) -> Vec<(PointId, f64, OverrideId)> {
        unsaved.sort_unstable_by_key(|it| it.0);
        let replied = std::mem::replace(&mut self.replied, unsaved.clone());
        if replied.is_empty() || now >= self.repeats_at {
            self.repeats_at = now + REPEAT_AFTER;
        } else {
            unsaved.retain(|it| {
                !replied.binary_search_by_key(&it.0, |it| it.0).is_ok_and(|at| replied[at] == *it)
            });
        }
        unsaved
    }
}
