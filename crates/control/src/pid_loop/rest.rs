//! An order toward a loop's safe state is never missed, whatever keeps the loop from controlling just then.
//! It passes down to every loop that is in cascade below it, behind any gateway.

use baton_model::Mode;

use super::{Downstream, GRACE_S, LoopBlock, Stance};
use crate::owners::Output;
use crate::scan::{Scan, Upset};
use crate::split::Legs;

impl LoopBlock {
    /// A move in manual counts though the device is out of reach, since it must overrule any that is still on its way.
    /// The gateway gives it up at the deadline of an order, unless it is toward the safe state.
    pub(super) fn move_for_a_lost_device(&self, scan: &mut Scan<'_>) -> Option<f64> {
        let Downstream::Legs(legs) = &self.downstream else { return None };
        let upset = legs.upset(scan);
        if !upset.is_lost || upset.forced_to.is_some() || self.target(scan) != Mode::Manual {
            return None;
        }
        // It has yet to learn where its actuators stand.
        scan.read(self.output)?;
        self.manual_move(scan)
    }

    /// Makes the last move again if its device is found elsewhere before it has stayed in reach for a while.
    /// Only control can remember it through a switch, a takeover or a gateway's restart.
    pub(super) fn with_undelivered_move(
        &self,
        scan: &mut Scan<'_>,
        mode: Mode,
        moved: Option<f64>,
    ) -> Option<f64> {
        let Downstream::Legs(legs) = &self.downstream else { return moved };
        let upset = legs.upset(scan);
        let is_by_hand = self.target(scan) == Mode::Manual
            && mode != Mode::Tracking
            && upset.forced_to.is_none();
        let has_restarted = scan.is_new_life && !self.is_paired;
        if upset.was_safe && !self.is_young_opening(scan) || has_restarted {
            scan.set(self.ordered_at, 0);
        }
        // To make it again does not prolong the wait, or a device that limits its output would be given it for ever.
        let awaits_delivery = scan.get(self.undelivered).is_some() && moved.is_none();
        let mut moved = moved;
        if is_by_hand && moved.is_some() {
            self.note_opening(scan, legs);
            // The gateway gives up a late one, should that turn out to lead away from the safe state.
            let late = self.late_move_toward_safe(scan).map(|_| scan.now - scan.deadline());
            scan.set(self.ordered_at, scan.issued(self.manual).or(late).unwrap_or_default());
        } else if is_by_hand && upset.is_moved {
            moved = self.move_that_stands(scan, legs);
        }
        let stays_in_reach = !upset.is_lost && !scan.is_new_life;
        let is_delivered =
            self.in_reach.has_lasted(scan, awaits_delivery && stays_in_reach, GRACE_S);
        if !is_by_hand || is_delivered {
            scan.set(self.undelivered, None);
            scan.set(self.ordered_at, 0);
        } else if let Some(output) = moved {
            scan.set(self.undelivered, Some(output as f32));
        }
        moved
    }

    /// One toward the safe state stands for good. Any other stands until the deadline of an order, and undoes no stop.
    fn move_that_stands(&self, scan: &Scan<'_>, legs: &Legs) -> Option<f64> {
        let ordered = f64::from(scan.get(self.undelivered)?);
        let found = scan.read(self.output)?;
        if legs.distance_from_safe(ordered) < legs.distance_from_safe(found) {
            return Some(ordered);
        }
        let ordered_at = scan.get(self.ordered_at);
        let is_in_time = ordered_at != 0 && scan.now.saturating_sub(ordered_at) < scan.deadline();
        let may_be_stopped = legs.stand_safe(scan) && !self.is_young_opening(scan);
        (is_in_time && !may_be_stopped).then_some(ordered)
    }

    /// A move of a loop that holds while those below are interrupted. No order for more may lie in wait for a device.
    pub(super) fn unheard_move(&self, scan: &mut Scan<'_>, upset: Upset) -> Option<f64> {
        let (is_lost, last) = (self.lacks_device(scan, upset), scan.read(self.output));
        self.manual_move(scan).filter(|&it| !is_lost || Some(it) <= last)
    }

    /// Rest is a state. It is reached when the device is back or a force has ended, and lasts until the next order.
    pub(super) fn keep_at_rest(&self, scan: &mut Scan<'_>, mode: Mode, moved: Option<f64>) {
        let is_safe = |output| matches!(&self.downstream, Downstream::Legs(it) if it.distance_from_safe(output) == Some(0.0));
        let is_sent = scan.rested_loops.contains(&self.number)
            || scan.asked(self.manual).is_some_and(is_safe) && moved.is_none_or(is_safe);
        let stays = scan.get(self.is_resting) && (moved.is_none() || mode == Mode::Tracking);
        let is_resting = (is_sent || stays) && self.target(scan) == Mode::Manual;
        scan.set(self.is_resting, is_resting);
        let is_rested = scan.rested_loops.contains(&self.number);
        if is_rested {
            // It may be in automatic from now on, and must start from its safe output.
            self.controller.forget(scan);
        }
        if is_resting || is_rested || self.masters_word(scan).rests {
            self.rest(scan);
        }

        let is_forgotten =
            scan.grips.get(&Output::Loop(self.number)).is_some_and(|it| it.is_forgotten);
        let may_rest = (is_forgotten || scan.get(self.may_rest))
            && moved.is_none()
            && self.target(scan) == Mode::Manual;
        scan.set(self.may_rest, may_rest);
        if may_rest {
            self.pass_doubt_down(scan);
        }
    }

    /// Call this before it computes.
    pub(super) fn rest_with_master(&self, scan: &mut Scan<'_>) {
        match self.masters_word(scan) {
            Stance { rests: true, .. } => self.await_setpoint(scan),
            Stance { may_rest: true, .. } => self.stay_as_found(scan),
            _ => {}
        }
    }

    fn masters_word(&self, scan: &Scan<'_>) -> Stance {
        let link = if self.target(scan) == Mode::Cascade { self.to_master.as_ref() } else { None };
        link.map(|it| it.master.stance(scan)).unwrap_or_default()
    }

    pub(super) fn note_stir(&self, scan: &mut Scan<'_>, upset: Upset) {
        if self.is_astir.exists()
            && !upset.is_lost
            && upset.forced_to.is_none()
            && self.legs().is_some_and(|it| !it.stand_safe(scan))
        {
            scan.set(self.is_astir, true);
        }
    }

    /// Rest is not saved. After a loss of memory, only actuators that stand in their safe states show it.
    fn stay_as_found(&self, scan: &mut Scan<'_>) {
        if self.is_found_at_rest(scan) {
            self.await_setpoint(scan);
        }
        self.pass_doubt_down(scan);
    }

    fn is_found_at_rest(&self, scan: &Scan<'_>) -> bool {
        match &self.downstream {
            Downstream::Legs(_) => !scan.get(self.is_astir),
            Downstream::Inner(inner) => inner.is_found_at_rest(scan),
            Downstream::Others(_) => false,
        }
    }

    fn pass_doubt_down(&self, scan: &mut Scan<'_>) {
        match self.inner() {
            Some(inner) if inner.target(scan) == Mode::Cascade => inner.stay_as_found(scan),
            Some(_) => {}
            None => scan.set(self.stance, Stance { may_rest: true, ..scan.get(self.stance) }),
        }
    }

    /// A loop below that an operator has taken out of cascade is theirs.
    pub(super) fn rest(&self, scan: &mut Scan<'_>) {
        scan.set(self.unlimited, None);
        for it in self.kept_move.iter() {
            it.forget(scan);
        }
        match &self.downstream {
            _ if self.mode(&scan.next.state) == Mode::Tracking => {}
            Downstream::Legs(legs) if legs.upset(scan).forced_to.is_some() => {}
            Downstream::Legs(legs) => {
                let output = legs.rest(scan, scan.read(self.output));
                self.note_output(scan, output);
                scan.set(self.undelivered, None);
                scan.set(self.is_parked, false);
                scan.set(self.is_astir, false);
            }
            Downstream::Inner(inner) => {
                scan.set(self.is_suspended, true);
                scan.set(self.is_placed, false);
                if inner.target(scan) == Mode::Cascade {
                    inner.rest(scan);
                }
            }
            Downstream::Others(_) => {
                self.note_output(scan, 0.0);
                scan.set(self.stance, Stance { rests: true, ..scan.get(self.stance) });
            }
        }
    }
}
