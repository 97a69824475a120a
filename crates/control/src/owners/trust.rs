//! A loop with no measurement holds its output, and so would never act on the setpoint of a hold, a stop or an abort.
//! Nor would a follower that cannot hear its master ever learn that it is to rest.

use std::iter::successors;

use baton_model::{Line, Loop, LoopPoints, Mode, Phase, Target};

use super::{Grip, Output};
use crate::layout::{Layout, Signal};
use crate::pid_loop::Master;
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
    /// The position of the last of them, if that is a master.
    leader: Option<usize>,
    /// Its own master, and whether an operator has placed its output since it could last control.
    master: Option<(Master, Cell<bool>)>,
    /// Whether that is behind another gateway, and a phase can move it.
    has_a_far_phase: bool,
}

impl Trust {
    pub fn new(layout: &mut Layout<'_>, number: usize) -> Self {
        let loops = &layout.line.loops;
        let cascade = successors(Some(number), |&at| match loops[at].target {
            Target::Inner(at) => Some(at),
            _ => None,
        });
        Self {
            leader: cascade.clone().find(|&at| matches!(loops[at].target, Target::Followers(_))),
            cascade: cascade.map(|at| (loops[at].points, layout.signal(loops[at].pv))).collect(),
            master: Master::of(layout, &loops[number]).map(|it| (it, layout.added_cell())),
            has_a_far_phase: has_a_far_phase(layout.line, number),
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
        let follows =
            |it: &LoopPoints| read(it.mode).map(Mode::of) == Some(Mode::Cascade) || is_latched(it);
        let leader = self.leader.filter(|_| self.cascade[1..].iter().all(|it| follows(&it.0)));
        let master = self.master.map(|it| it.0).filter(|_| follows(&self.cascade[0].0));
        // Its last word is lost with the state, and it may never give another.
        if self.has_a_far_phase && scan.is_start && scan.is_approximate {
            master
                .filter(|it| !it.is_heard(scan))
                .into_iter()
                .for_each(|it| it.take_for_owned(scan));
        }
        let above = master.map(|it| it.stance(scan)).unwrap_or_default();
        let is_orphan = above.is_owned && master.is_some_and(|it| !it.is_heard(scan));

        let goes_on_alone = grip.is_steered && !is_manual(self.cascade[0].0.mode);
        if let Some(at) = leader {
            let below = scan.grip(Output::Loop(at));
            below.owns_followers |=
                grip.is_kept && !goes_on_alone || grip.is_guided || above.is_owned;
            below.entrusts_followers |= is_entrusted || above.is_entrusted;
        }
        let is_by_hand = self.is_by_hand(scan, is_blind);
        self.blind.has_lasted(scan, is_blind, GRACE_S)
            && (is_entrusted || (above.is_entrusted || is_orphan) && !is_by_hand)
    }

    fn is_by_hand(&self, scan: &mut Scan<'_>, is_blind: bool) -> bool {
        let Some((_, cell)) = self.master else { return false };
        let is_moved =
            !scan.is_start && self.cascade.iter().any(|it| scan.is_point_written(it.0.manual));
        scan.set(cell, is_blind && (is_moved || scan.get(cell)));
        scan.get(cell)
    }
}

fn has_a_far_phase(line: &Line, follower: usize) -> bool {
    let is_far_master = |it: &Loop| {
        it.gateway != line.loops[follower].gateway
            && matches!(&it.target, Target::Followers(all) if all.contains(&follower))
    };
    line.loops.iter().any(is_far_master) && {
        let targets = line.batch_units.iter().flat_map(|it| &it.phases).flat_map(Phase::targets);
        let ours = Output::Loop(follower).actuators(line);
        let outputs = targets
            .filter_map(|it| Output::of(line, it))
            .filter(|&it| it != Output::Loop(follower));
        outputs.flat_map(|it| it.actuators(line)).any(|it| ours.contains(&it))
    }
}
