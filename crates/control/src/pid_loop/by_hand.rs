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
use crate::watch::GRACE_S;

/// No watchdog behind a pair may be quicker, and one behind a single gateway is set to about `hold_ms`.
const QUICKEST_WATCHDOG: Duration = Duration::from_secs(2);
/// In percent. A device that has carried out a move may show it only to the nearest step of its register.
const COARSEST_STEP: f64 = 1.0;

/// What has become of a client's last move.
#[derive(Debug)]
pub struct HandMove {
    /// Its value, until it is known whether the output has stayed there.
    owed: Cell<Option<f32>>,
    /// Its value, until something else takes the output further from its safe state.
    made: Cell<Option<f32>>,
    /// Its value, if control has lost its memory since, and has yet to learn where the output stands.
    forgotten: Cell<Option<f32>>,
    /// Whether the output has not stayed there, and nothing has been asked of the loop since.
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
            made: layout.cell(),
            forgotten: layout.cell(),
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
        let HandMove { owed, made, is_dropped, .. } = self.hand_move;
        let target = self.target(scan);
        let is_let_go = target != Mode::Manual
            && (matches!(mode, Mode::Auto | Mode::Cascade)
                || !scan.is_start && target != Mode::of(self.target_mode.value(scan.before)));
        if is_let_go {
            scan.set(owed, None);
            scan.set(made, None);
            scan.set(is_dropped, false);
        } else if let Some(offer) = self.new_move(scan) {
            scan.set(owed, Some(offer.setting.value as f32));
            scan.set(made, Some(offer.setting.value as f32));
            scan.set(is_dropped, false);
        } else if mode == Mode::Tracking
            || upset.forced_to.is_some()
            || scan.asked(self.manual).is_some()
            || scan.get(self.is_resting)
        {
            // Something later has the output now.
            scan.set(owed, None);
        }

        let is_on_its_way = scan.get(self.undelivered).is_some()
            || self.kept_move.as_ref().is_some_and(|it| it.waits(scan));
        if let Some(ordered) = scan.get(owed)
            && !is_on_its_way
        {
            scan.set(owed, None);
            self.take_back_if_elsewhere(scan, ordered);
        }
        let is_judged = scan.get(owed).is_none() && scan.get(self.hand_move.forgotten).is_none();
        if is_judged && target == Mode::Manual {
            self.withdraw_if_overtaken(scan);
        }
        if scan.get(is_dropped) {
            scan.next.dropped_moves.insert(self.number);
        }
    }

    /// After a loss of memory, a client's last move is judged once the output is known. If that stands neither there
    /// nor in its safe state, the move is owed. It is made if it leads toward that state, and cannot be an old one.
    pub(super) fn with_forgotten_move(
        &self,
        scan: &mut Scan<'_>,
        (mode, upset): (Mode, Upset),
        moved: Option<f64>,
    ) -> Option<f64> {
        let HandMove { owed, made, forgotten, .. } = self.hand_move;
        if scan.is_start {
            self.recall_last_move(scan);
        }
        let Some(ordered) = scan.get(forgotten) else { return moved };
        let controls = matches!(mode, Mode::Auto | Mode::Cascade);
        if moved.is_some() || controls || upset.forced_to.is_some() || self.new_move(scan).is_some()
        {
            scan.set(forgotten, None);
            return moved;
        }
        // Any loop may lack its first readings for a moment.
        let blind_since = self.bad_input.since(&scan.next.state);
        let is_by_hand = self.target(scan) == Mode::Manual
            || blind_since.is_some_and(|since| scan.seconds_since(since) >= GRACE_S);
        if !is_by_hand || upset.is_lost {
            return None;
        }
        let found = scan.read(self.output)?;
        scan.set(forgotten, None);
        let stands_safe = self.legs().is_some_and(|legs| legs.stand_safe(scan));
        if stands_safe || (found - f64::from(ordered)).abs() <= COARSEST_STEP {
            return None;
        }
        scan.set(owed, Some(ordered));
        let Downstream::Legs(legs) = &self.downstream else { return None };
        let ordered = f64::from(scan.get(made)?);
        (legs.distance_from_safe(ordered) < legs.distance_from_safe(found)).then_some(ordered)
    }

    /// A loop whose sensor has failed obeys `.MAN` in any mode. But only in manual is an old move withdrawn.
    fn recall_last_move(&self, scan: &mut Scan<'_>) {
        let Some(offer) = scan.step.offers.iter().find(|it| it.index == self.manual.index) else {
            return;
        };
        let mode_since = scan.write(self.target_mode).map(|it| it.since);
        if offer.setting.issued().is_none() || Some(offer.setting.turn()) < mode_since {
            return;
        }
        let ordered = Some(offer.setting.value as f32);
        scan.set(self.hand_move.forgotten, ordered);
        if scan.is_written(self.manual) {
            scan.set(self.hand_move.made, ordered);
        }
    }

    /// So a `.MAN` that is still a client's is never an old one that would undo what has been done since.
    fn withdraw_if_overtaken(&self, scan: &mut Scan<'_>) {
        let Downstream::Legs(legs) = &self.downstream else { return };
        let Some(ordered) = scan.get(self.hand_move.made) else { return };
        let Some(output) = scan.read(self.output) else { return };
        if (output - f64::from(ordered)).abs() > COARSEST_STEP
            && legs.distance_from_safe(ordered.into()) < legs.distance_from_safe(output)
        {
            self.take_back(scan, ordered, output as f32);
        }
    }

    fn take_back_if_elsewhere(&self, scan: &mut Scan<'_>, ordered: f32) {
        let output = scan.read(self.output).map(|it| it as f32);
        if output.is_some_and(|output| (output - ordered).abs() <= ROUNDING) {
            return;
        }
        scan.set(self.hand_move.is_dropped, true);
        if let Some(output) = output {
            self.take_back(scan, ordered, output);
        }
    }

    fn take_back(&self, scan: &mut Scan<'_>, ordered: f32, output: f32) {
        scan.set(self.hand_move.made, None);
        // A batch may have put the output there that it will resume with.
        if scan.setting(self.manual) as f32 == ordered {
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
