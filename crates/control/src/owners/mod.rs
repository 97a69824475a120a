//! Who owns each output, and the sweep that puts to rest what has lost its owner.
//!
//! Logic owns what it has set going only for as long as it says so in every step. So nobody has to remember to stop
//! anything: a phase that is held, cannot run or has been revised away just falls silent.

mod outpost;
mod reach;
mod trust;

use baton_model::{ActuatorId, BlockId, Command, Mode, PointId};

pub use self::outpost::Echo;
use self::outpost::Outpost;
pub use self::reach::{Output, downstream_of, driven, followers_of, halt_of, upstream_of};
use self::trust::Trust;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::scan::Scan;
use crate::state::Cell;

/// What logic has said of one output in this step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grip {
    /// It has set it going, and still watches over it.
    pub is_kept: bool,
    /// It leaves it as it is, to the operator.
    pub is_left: bool,
    /// It has chosen this loop's setpoint, and so leaves it as it is unless it is in manual.
    pub is_steered: bool,
    /// It may have owned it, and lets go.
    pub is_dropped: bool,
    /// It cannot say what this loop's setpoint should be. The loop rests until some logic `wakes` it.
    pub is_blind: bool,
    pub wakes: bool,
    /// A running phase has given this loop its setpoint. One that `was_running` after the last step is still there to say what comes next.
    pub is_guided: bool,
    pub was_running: bool,
    /// A hold, a stop or an abort leaves it to this loop to reach a setpoint.
    pub is_entrusted: bool,
    /// The sweep tells a loop the rest. Logic owns this master, or has entrusted it, perhaps through loops above it.
    pub owns_followers: bool,
    pub entrusts_followers: bool,
    /// Logic may have put it to rest, in a state that has just been lost.
    pub is_forgotten: bool,
}

/// All that logic could own in one section, under this revision or the last.
#[derive(Debug)]
pub struct Owners {
    /// Each after so many blocks have run, the last of which assigns to it. They are in that order.
    outputs: Box<[(usize, Output, Rest)]>,
    outposts: Box<[Outpost]>,
}

/// How an output is put to rest. One whose safe state is to hold has no way.
#[derive(Debug)]
enum Rest {
    /// Phases drive it, or else nothing does, and it rests only if a revision has taken its driver away.
    Valve {
        actuator: Cell<f32>,
        safe: f32,
        is_abandoned: Option<Cell<bool>>,
    },
    Motor {
        command: Slot,
        is_owned: Cell<bool>,
    },
    Followed {
        point: Slot,
        value: f64,
        is_owned: Cell<bool>,
    },
    Loop {
        number: usize,
        mode: Slot,
        manual: Slot,
        is_owned: Cell<bool>,
        is_guided: Cell<bool>,
        wakes_in: Cell<Option<f32>>,
        trust: Box<Trust>,
        is_assigned: bool,
    },
}

impl Owners {
    /// Call this once every block has its slots. `blocks` are the section's, in order.
    pub fn new(layout: &mut Layout<'_>, blocks: &[BlockId]) -> Self {
        let line = layout.line;
        let assigned = Vec::from_iter(blocks.iter().map(|&it| Output::assigned_by(line, it)));
        let all = Output::all(line, layout.gateway, layout.settings.iter().map(|it| it.0));
        let mut outputs = Vec::from_iter(all.into_iter().filter_map(|output| {
            let turn = assigned.iter().rposition(|it| it.contains(&output)).map_or(0, |it| it + 1);
            Some((turn, output, Rest::of(layout, output, turn != 0)?))
        }));
        outputs.sort_by_key(|it| it.0);
        Self { outputs: outputs.into(), outposts: Outpost::all(layout) }
    }

    /// Puts to rest what has lost its owner, of the outputs on which logic has had its say once so many blocks have run.
    pub fn sweep(&self, scan: &mut Scan<'_>, turn: usize) {
        self.outposts.iter().filter(|_| turn == 0).for_each(|it| it.watch(scan));
        let rest = &self.outputs[self.outputs.partition_point(|it| it.0 < turn)..];
        for (_, output, rest) in rest.iter().take_while(|it| it.0 == turn) {
            rest.sweep(scan, scan.grips.get(output).copied().unwrap_or_default());
        }
    }

    /// The word that keeps an actuator which nothing drives in its safe state.
    pub fn abandonment(&self, id: ActuatorId) -> Option<Cell<bool>> {
        match self.outputs.iter().find(|it| it.1 == Output::Valve(id))?.2 {
            Rest::Valve { is_abandoned, .. } => is_abandoned,
            _ => None,
        }
    }
}

impl Rest {
    fn of(layout: &mut Layout<'_>, output: Output, is_assigned: bool) -> Option<Self> {
        let line = layout.line;
        let safe =
            output.actuators(line).into_iter().find_map(|it| line.actuators[it.index()].safe)?;
        let mut word = |point: PointId| {
            let _named = layout.name(Scope::Point(point));
            layout.added_cell()
        };
        Some(match output {
            Output::Valve(id) => {
                let _named = layout.name(Scope::Actuator(id));
                let is_abandoned = (!is_assigned).then(|| layout.added_cell());
                Self::Valve { actuator: layout.output(id), safe, is_abandoned }
            }
            Output::Motor(at) => {
                let point = line.motors[at].command;
                Self::Motor { is_owned: word(point), command: layout.slot(point) }
            }
            Output::Followed(id) => {
                let value = reach::value_at_rest(line, id);
                Self::Followed { is_owned: word(id), point: layout.slot(id), value }
            }
            Output::Loop(number) => {
                let points = line.loops[number].points;
                let (is_owned, _named) =
                    (word(points.mode), layout.name(Scope::Point(points.mode)));
                let (mode, manual) = (layout.slot(points.mode), layout.slot(points.manual));
                Self::Loop {
                    number,
                    mode,
                    manual,
                    is_owned,
                    is_guided: layout.added_cell(),
                    wakes_in: layout.added_cell(),
                    trust: Trust::new(layout, number).into(),
                    is_assigned,
                }
            }
        })
    }

    fn sweep(&self, scan: &mut Scan<'_>, grip: Grip) {
        match *self {
            Self::Valve { actuator, safe, is_abandoned } => {
                if !grip.is_kept && is_abandoned.is_none_or(|it| scan.get(it)) {
                    scan.drive(actuator, safe.into());
                }
            }
            Self::Motor { command, is_owned } => {
                if grip.has_lost_its_owner(scan, is_owned) {
                    scan.ask(command, Command::Stop.value());
                }
            }
            Self::Followed { point, value, is_owned } => {
                if grip.has_lost_its_owner(scan, is_owned) {
                    scan.reply(point, value);
                }
            }
            Self::Loop {
                number,
                mode,
                manual,
                is_owned,
                is_guided,
                wakes_in,
                ref trust,
                is_assigned,
            } => {
                if is_assigned && scan.is_start && scan.is_approximate {
                    scan.grip(Output::Loop(number)).is_forgotten = true;
                }
                let is_placed = scan.asked(manual).is_some();
                if trust.is_broken(scan, grip, is_placed) {
                    scan.rested_loops.push(number);
                }
                let is_taken =
                    scan.asked(mode).is_some() || scan.is_written(mode) || scan.is_written(manual);
                let woken = scan.get(wakes_in).filter(|_| !is_taken);
                scan.set(wakes_in, woken.filter(|_| !grip.wakes));
                woken.filter(|_| grip.wakes).into_iter().for_each(|it| scan.ask(mode, it.into()));

                let target = scan.asked(mode).unwrap_or(scan.setting(mode));
                let controls = Mode::of(target) != Mode::Manual;
                let grip = Grip { is_left: grip.is_left || grip.is_steered && controls, ..grip };
                let is_lost = grip.has_lost_its_owner(scan, is_owned);
                let is_blind = grip.is_blind || scan.get(is_guided) && !grip.was_running;
                scan.set(is_guided, grip.is_guided);
                if is_lost || is_blind && controls {
                    scan.set(wakes_in, Some(target as f32).filter(|_| !is_lost));
                    scan.ask(mode, Mode::Manual.value());
                    scan.rested_loops.push(number);
                }
            }
        }
    }
}

impl Grip {
    /// That is so in one step only, after which an operator may run the output.
    fn has_lost_its_owner(self, scan: &mut Scan<'_>, is_owned: Cell<bool>) -> bool {
        let was_owned = scan.get(is_owned) || self.is_dropped;
        scan.set(is_owned, self.is_kept && !self.is_left);
        was_owned && !self.is_kept && !self.is_left
    }
}
