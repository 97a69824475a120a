//! What a phase learns of the actuators that it moves behind other gateways.
//!
//! Each of those sections reads the phase's `.STATE`. The phase reads it back from there, with a stance that tells of the actuators.

use std::collections::BTreeSet;

use baton_model::{ActuatorId, BatchState, GatewayId, Line, Phase};

use super::{Output, followers_of};
use crate::Stance;
use crate::carry::Scope;
use crate::layout::{Layout, Mirror, Signal};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};

/// This section's actuators that a phase of another section moves.
#[derive(Debug)]
pub struct Outpost {
    state: Signal,
    /// Each with its safe state.
    actuators: Box<[(Cell<f32>, Option<f32>)]>,
    stance: Cell<Stance>,
    /// Whether the phase was not at work when it was last heard.
    is_idle: Cell<bool>,
    unheard: Timer,
}

/// What a phase hears of one [`Outpost`].
#[derive(Debug)]
pub struct Echo {
    pub gateway: String,
    mirror: Mirror,
    out_of_reach: Timer,
    /// Whether the phase moves anything there other than by a loop that it watches.
    is_relied_on: bool,
}

impl Outpost {
    pub fn all(layout: &mut Layout<'_>) -> Box<[Self]> {
        let (line, gateway) = (layout.line, layout.gateway);
        let units = line.batch_units.iter().filter(|it| it.gateway != gateway);
        units.flat_map(|it| &it.phases).filter_map(|it| Self::of(layout, it)).collect()
    }

    fn of(layout: &mut Layout<'_>, phase: &Phase) -> Option<Self> {
        let (line, _named) = (layout.line, layout.name(Scope::Batch(phase.state)));
        let ours = actuators_of(line, phase, |_| true).into_iter().filter(|&id| layout.has(id));
        let actuators =
            Box::from_iter(ours.map(|id| (layout.output(id), line.actuators[id.index()].safe)));
        (!actuators.is_empty()).then(|| Self {
            state: layout.signal(phase.state),
            actuators,
            stance: layout.stance(phase.state),
            is_idle: layout.added_cell(),
            unheard: Timer::added(layout),
        })
    }

    /// That the work was cut short is told until the phase is heard to have left it, so no silence can hide that.
    pub fn watch(&self, scan: &mut Scan<'_>) {
        use BatchState::{Aborting, Running, Stopping};
        let state = scan.raw(self.state).map(BatchState::of);
        let is_idle =
            state.map_or(scan.get(self.is_idle), |it| !matches!(it, Running | Stopping | Aborting));
        scan.set(self.is_idle, is_idle);
        let is_given_up = self.unheard.has_lasted(scan, state.is_none(), GRACE_S);
        let upsets = || self.actuators.iter().map(|it| scan.upset(it.0));
        let was_safe = self.actuators.iter().zip(upsets()).any(|(&(at, safe), upset)| {
            upset.was_safe || upset.is_moved && safe == Some(scan.get(at))
        });
        let was_cut =
            scan.get(self.stance).was_cut || was_safe && !scan.has_no_past() || is_given_up;
        let stance = Stance::of_outpost(
            was_cut && !is_idle,
            upsets().any(|it| it.forced_to.is_some()),
            upsets().any(|it| it.is_lost),
        );
        scan.set(self.stance, stance);
    }
}

impl Echo {
    pub fn all(layout: &mut Layout<'_>, phase: &Phase) -> Box<[Self]> {
        let line = layout.line;
        let gateways = actuators_of(line, phase, |_| true)
            .into_iter()
            .map(|id| line.actuators[id.index()].gateway);
        let others: BTreeSet<GatewayId> = gateways.filter(|&it| it != layout.gateway).collect();
        let relied_on = actuators_of(line, phase, |it| !is_watched_loop(line, phase, it));
        Box::from_iter(others.into_iter().map(|id| {
            let gateway = line.name_of(id).to_string();
            let _named = layout.name(Scope::Item(&gateway));
            Self {
                mirror: layout.echo(phase.state, id),
                out_of_reach: Timer::added(layout),
                is_relied_on: relied_on.iter().any(|it| line.actuators[it.index()].gateway == id),
                gateway,
            }
        }))
    }

    /// Call this in every step.
    pub fn watch(&self, scan: &mut Scan<'_>) {
        self.out_of_reach.run(scan, self.heard(scan).is_none_or(|it| it.lacks_device));
    }

    /// Whether any of those actuators has been in its safe state during the work.
    pub fn was_cut(&self, scan: &Scan<'_>) -> bool {
        self.heard(scan).is_some_and(|it| it.was_cut)
    }

    /// Whether any is forced, or has long been out of reach.
    pub fn disobeys(&self, scan: &Scan<'_>) -> bool {
        if !self.is_relied_on {
            return false;
        }
        self.heard(scan).is_some_and(|it| it.is_overruled)
            || self
                .out_of_reach
                .since(&scan.next.state)
                .is_some_and(|it| scan.seconds_since(it) >= GRACE_S)
    }

    fn heard(&self, scan: &Scan<'_>) -> Option<Stance> {
        scan.get(self.mirror.value).map(|_| scan.get(self.mirror.stance))
    }
}

fn is_watched_loop(line: &Line, phase: &Phase, output: Output) -> bool {
    let Output::Loop(at) = output else { return false };
    let shown = [line.loops[at].pv, line.loops[at].points.actual_mode];
    phase.bindings.iter().filter_map(|it| it.point()).any(|it| shown.contains(&it))
}

/// The states of protocol 14 have no words for any of this.
fn actuators_of(
    line: &Line,
    phase: &Phase,
    counts: impl Fn(Output) -> bool,
) -> BTreeSet<ActuatorId> {
    let ordered = phase
        .targets()
        .filter_map(|it| Output::of(line, it).filter(|&it| counts(it)))
        .flat_map(|it| it.actuators(line));
    let all = ordered.chain(followers_of(line, phase.points.iter().map(|it| it.1)));
    all.filter(|_| line.protocol >= 15).collect()
}
