//! A client's move of a loop in manual is carried out, or else it is taken back with an alarm.
//! `journal/bugs/a-restart-drops-a-saved-move.md` has the reasons.

use std::time::Duration;

use baton_model::{Mode, ROUNDING, Writer, as_shown};

use super::{Downstream, LoopBlock};
use crate::Offer;
use crate::layout::Layout;
use crate::scan::{Millis, Scan, Upset};
use crate::split::Legs;
use crate::state::Cell;

/// No watchdog behind a pair may be quicker, and one behind a single gateway is set to about `hold_ms`.
const QUICKEST_WATCHDOG: Duration = Duration::from_secs(2);
/// In percent. A device that has carried out a move may show it only to the nearest step of its register.
const COARSEST_STEP: f64 = 1.0;

/// What has become of a client's last move.
#[derive(Debug)]
pub struct HandMove {
    /// Its value, until it is known whether the output has stayed there.
    owed: Cell<Option<f32>>,
    /// Whether it has not, and nothing has been asked of the loop since.
    is_dropped: Cell<bool>,
    /// Whether it leads out of the safe state.
    opens: Cell<bool>,
    /// For so long after an order, neither a watchdog nor the gateway's safe state can have undone it.
    unshut_for: Millis,
}

impl HandMove {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let devices = &layout.line.behind(layout.gateway).devices;
        let watchdogs = devices.iter().filter_map(|device| device.watchdog);
        let unshut_for = watchdogs.fold(QUICKEST_WATCHDOG.min(layout.line.timing.hold), Ord::min);
        Self {
            owed: layout.cell(),
            is_dropped: layout.cell(),
            opens: layout.cell(),
            unshut_for: unshut_for.as_millis() as Millis,
        }
    }
}

impl LoopBlock {
    /// Like a stop, a move toward the safe state has no deadline, and outlasts a restart of its gateway.
    /// It must still be known to be later than the loop's last latch.
    pub(super) fn late_move_toward_safe(&self, scan: &Scan<'_>) -> Option<f64> {
        let Downstream::Legs(legs) = &self.downstream else { return None };
        let offer = self.new_move(scan)?;
        if self.manual_since.is_after(scan, scan.section.given_at(scan, offer)?) {
            return None;
        }
        let (ordered, found) = (offer.setting.value, scan.read(self.output)?);
        (legs.distance_from_safe(ordered) < legs.distance_from_safe(found)).then_some(ordered)
    }

    /// Call this as a move is made, before the actuators are driven.
    pub(super) fn note_opening(&self, scan: &mut Scan<'_>, legs: &Legs) {
        scan.set(self.hand_move.opens, legs.stand_safe(scan));
    }

    /// Whether the last move leads out of the safe state, and is too young to have been carried out and undone.
    /// Actuators that are found in that state have then yet to get it.
    pub(super) fn is_young_opening(&self, scan: &Scan<'_>) -> bool {
        let ordered_at = scan.get(self.ordered_at);
        scan.get(self.hand_move.opens)
            && scan.now.saturating_sub(ordered_at) < self.hand_move.unshut_for
            && !self.manual_since.is_after(scan, ordered_at)
    }

    /// Call this once it has computed.
    pub(super) fn judge_hand_move(&self, scan: &mut Scan<'_>, mode: Mode, upset: Upset) {
        let HandMove { owed, is_dropped, .. } = self.hand_move;
        if self.target(scan) != Mode::Manual {
            scan.set(owed, None);
            scan.set(is_dropped, false);
        } else if let Some(offer) = self.new_move(scan) {
            scan.set(owed, Some(offer.setting.value as f32));
            scan.set(is_dropped, false);
        } else if mode == Mode::Tracking
            || upset.forced_to.is_some()
            || scan.asked(self.manual).is_some()
            || scan.get(self.is_resting)
        {
            // Something later has the output now.
            scan.set(owed, None);
        } else if let Some(ordered) = self.forgotten_move(scan, upset) {
            scan.set(owed, Some(ordered as f32));
        }

        let is_on_its_way = scan.get(self.undelivered).is_some()
            || self.kept_move.as_ref().is_some_and(|it| it.waits(scan));
        if let Some(ordered) = scan.get(owed)
            && !is_on_its_way
        {
            scan.set(owed, None);
            self.take_back_if_elsewhere(scan, ordered);
        }
        if scan.get(is_dropped) {
            scan.next.dropped_moves.insert(self.number);
        }
    }

    /// After a loss of memory: a client's last move, if the actuators are found neither there nor in their safe state.
    /// It may be last week's, so it moves nothing.
    fn forgotten_move(&self, scan: &Scan<'_>, upset: Upset) -> Option<f64> {
        let Downstream::Legs(legs) = &self.downstream else { return None };
        if !scan.is_start || !scan.is_written(self.manual) || upset.is_lost || legs.stand_safe(scan)
        {
            return None;
        }
        let setting = &scan.step.offers.iter().find(|it| it.index == self.manual.index)?.setting;
        let is_elsewhere = (scan.read(self.output)? - setting.value).abs() > COARSEST_STEP;
        (setting.issued().is_some() && is_elsewhere).then_some(setting.value)
    }

    fn take_back_if_elsewhere(&self, scan: &mut Scan<'_>, ordered: f32) {
        let output = scan.read(self.output).map(|it| it as f32);
        if output.is_some_and(|output| (output - ordered).abs() <= ROUNDING) {
            return;
        }
        scan.set(self.hand_move.is_dropped, true);
        // A batch may have put the output there that it will resume with.
        if let Some(output) = output
            && scan.setting(self.manual) as f32 == ordered
        {
            let (lowest, highest) = self.limits.fixed;
            scan.reply(self.manual, as_shown(output).clamp(lowest, highest));
        }
    }

    /// The client's write of `.MAN` that this step is the first to take. An old one that comes again is none.
    fn new_move<'a>(&self, scan: &Scan<'a>) -> Option<&'a Offer> {
        if !scan.is_written(self.manual) {
            return None;
        }
        let taken_through = scan.section.position(scan.before)?;
        let offer = scan.step.offers.iter().find(|it| it.index == self.manual.index)?;
        let is_new =
            offer.setting.writer != Writer::Control && offer.setting.position > taken_through;
        is_new.then_some(offer)
    }
}
