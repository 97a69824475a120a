//! What the holder tells the point plane of one section. All of it follows from committed states.

use std::time::Duration;

use baton_control::{Section, Settings, State};
use baton_model::{LocalTime, PointId, Reply, Serial};

/// How long a reply may go unsaved before it is made again.
pub(super) const REPEAT_AFTER: Duration = Duration::from_secs(2);

/// It lasts for one epoch, so a successor shows every value and repeats every reply that is unsaved.
#[derive(Debug, Default)]
pub(super) struct Reporter {
    /// The computed points as last shown, in the section's order.
    shown: Vec<Option<f32>>,
    replied: Serial,
    repeats_at: LocalTime,
    /// What the last revision computed. Those that this one does not are shown as bad.
    earlier: Vec<PointId>,
}

impl Reporter {
    /// For the revision after this one, which lays out its points anew.
    pub fn after(section: &Section) -> Self {
        let earlier = section.shown(&section.blank()).into_iter().map(|it| it.point);
        Self { earlier: earlier.collect(), ..Self::default() }
    }

    /// The computed points that have changed by more than their deadband. A bad one is NaN.
    pub fn changes(&mut self, section: &Section, state: &State) -> Vec<(PointId, f32)> {
        let (shown, is_first) = (section.shown(state), self.shown.is_empty());
        self.shown.resize(shown.len(), None);
        let mut gone = std::mem::take(&mut self.earlier);
        gone.retain(|&point| shown.iter().all(|it| it.point != point));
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
        changes.chain(gone.into_iter().map(|point| (point, f32::NAN))).collect()
    }

    pub fn is_due_to_repeat(&self, now: LocalTime) -> bool {
        now >= self.repeats_at
    }

    /// The replies that are new, and now and then all that are unsaved.
    pub fn replies(
        &mut self,
        now: LocalTime,
        section: &Section,
        settings: &Settings,
        state: &State,
    ) -> Vec<Reply> {
        let after = std::mem::replace(&mut self.replied, section.last_serial(state));
        if self.is_due_to_repeat(now) {
            self.repeats_at = now + REPEAT_AFTER;
            return settings.unsaved(section, state, Serial::default());
        }
        if after == self.replied { Vec::new() } else { settings.unsaved(section, state, after) }
    }
}
