//! A loop with no measurement holds its output, and so would never act on the setpoint of a hold, a stop or an abort.

use std::iter::successors;

use baton_model::{LoopPoints, Mode, Target};

use super::Grip;
use crate::layout::{Layout, Signal};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};

#[derive(Debug)]
pub struct Trust {
    /// The loop and those inside it, each with its measurement.
    cascade: Box<[(LoopPoints, Signal)]>,
    /// From a hold, a stop or an abort, until an operator or a running phase takes the loop over.
    is_entrusted: Cell<bool>,
    blind: Timer,
}

impl Trust {
    pub fn new(layout: &mut Layout<'_>, number: usize) -> Self {
        let loops = &layout.line.loops;
        let cascade = successors(Some(&loops[number]), |it| match it.target {
            Target::Inner(at) => Some(&loops[at]),
            _ => None,
        });
        Self {
            cascade: cascade.map(|it| (it.points, layout.signal(it.pv))).collect(),
            is_entrusted: layout.added_cell(),
            blind: Timer::added(layout),
        }
    }

    /// Whether its actuators must rest, which they need not if their output `is_placed` by logic.
    /// It keeps its mode, and so takes up the setpoint when it can see again.
    pub fn is_broken(&self, scan: &mut Scan<'_>, grip: Grip, is_placed: bool) -> bool {
        let mut controls =
            self.cascade.iter().flat_map(|(it, _)| [it.mode, it.manual, it.setpoint]);
        let is_taken =
            grip.is_guided || !scan.is_start && controls.any(|it| scan.is_point_written(it));
        let is_entrusted =
            !is_placed && (grip.is_entrusted || scan.get(self.is_entrusted) && !is_taken);
        scan.set(self.is_entrusted, is_entrusted);

        let read = |point| scan.section.read(scan.before, point);
        let is_manual = |point| read(point).map(Mode::of) == Some(Mode::Manual);
        let is_latched = |it: &LoopPoints| it.held.and_then(read).is_some_and(|it| it != 0.0);
        let mut automatic =
            self.cascade.iter().take_while(|(it, _)| !is_manual(it.mode) || is_latched(it));
        let is_blind = automatic.any(|(it, measurement)| {
            scan.raw(*measurement).is_none() || is_manual(it.actual_mode) && !is_manual(it.mode)
        });
        self.blind.has_lasted(scan, is_blind, GRACE_S) && is_entrusted
    }
}
