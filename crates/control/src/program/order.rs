//! A written point by which logic sets a motor, a loop or a follower going.

use baton_model::{Command, Line, Mode, PointId, safe_output};

use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::owners::Output;
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub kind: Kind,
    pub output: Output,
    pub slot: Slot,
    pub span: (f64, f64),
    /// What the logic assigned in its last scan, if anything.
    pub last: Cell<Option<f32>>,
    /// What it last assigned in any scan, until it lets go.
    pub standing: Cell<Option<f32>>,
    /// Whether an operator has stopped the motor since a phase began or was resumed.
    pub is_stopped_by_hand: Cell<bool>,
    /// The points by which an operator takes the output over.
    controls: [PointId; 2],
    /// The value that stops a motor, puts a loop in manual, or sends that to its safe state.
    halt: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `Pump := Level > 20` must not overrule an operator's stop or a trip in the next scan, so each of these three is given once.
    Command,
    Mode,
    Manual,
    /// These two are written whenever they are assigned.
    Setpoint,
    Followed,
}

impl Order {
    pub fn new(layout: &mut Layout<'_>, point: PointId, output: Output) -> Self {
        let (line, slot, _named) =
            (layout.line, layout.slot(point), layout.name(Scope::Order(point)));
        let controls = match output {
            Output::Loop(at) => [line.loops[at].points.mode, line.loops[at].points.manual],
            _ => [point; 2],
        };
        let kind = kind_of(line, point, output);
        let halt = match (kind, output) {
            (Kind::Command, _) => Some(Command::Stop.value()),
            (Kind::Mode, _) => Some(Mode::Manual.value()),
            (Kind::Manual, Output::Loop(at)) => safe_output(line, &line.loops[at].target),
            _ => None,
        };
        let (last, standing) = (layout.cell(), layout.cell());
        Self {
            kind,
            output,
            slot,
            span: line.catalog.span(point),
            last,
            standing,
            is_stopped_by_hand: layout.cell(),
            controls,
            halt,
        }
    }

    /// Carries out what a scan has assigned. Unless it `may_start` anything, it is taken to have been given before.
    pub fn give(self, scan: &mut Scan<'_>, assigned: Option<f64>, may_start: bool) {
        let is_new = self.is_new(scan, assigned);
        scan.set(self.last, assigned.map(|it| it as f32));
        let Some(value) = assigned else { return };
        scan.set(self.standing, Some(value as f32));
        match self.kind {
            Kind::Setpoint | Kind::Followed => scan.reply(self.slot, value),
            Kind::Command if self.is_halt(value) => scan.ask(self.slot, value),
            _ if is_new && (may_start || self.is_halt(value)) => scan.ask(self.slot, value),
            _ => {}
        }
    }

    pub fn is_new(self, scan: &Scan<'_>, assigned: Option<f64>) -> bool {
        assigned.is_some_and(|it| scan.get(self.last) != Some(it as f32))
    }

    /// Its point, if that is a motor's `.CMD`.
    pub fn command(self) -> Option<PointId> {
        (self.kind == Kind::Command).then_some(self.controls[0])
    }

    pub fn is_halt(self, value: f64) -> bool {
        self.halt == Some(value)
    }

    /// Whether the logic has set the output going.
    pub fn owns(self, scan: &Scan<'_>) -> bool {
        self.sets_going(scan.get(self.standing))
    }

    /// Tells the sweep that the logic still watches over it.
    pub fn keep(self, scan: &mut Scan<'_>) {
        scan.grip(self.output).is_kept |= self.sets_going(scan.get(self.standing));
    }

    /// The output goes to rest, unless a scan of this step assigns to it. To go on assigning the same starts nothing.
    pub fn let_go(self, scan: &mut Scan<'_>) {
        scan.grip(self.output).is_dropped |=
            self.sets_going(scan.get(self.standing).or(scan.get(self.last)));
        scan.set(self.standing, None);
    }

    /// The same, whatever the logic is known to have told it.
    pub fn let_go_in_doubt(self, scan: &mut Scan<'_>) {
        scan.grip(self.output).is_dropped |= self.kind != Kind::Setpoint;
        scan.set(self.standing, None);
    }

    /// The output stays as it is, and is the operator's.
    pub fn hand_over(self, scan: &mut Scan<'_>) {
        scan.grip(self.output).is_left |= self.owns(scan);
        scan.set(self.standing, None);
    }

    /// Whether a client has just told the output what to do.
    pub fn is_taken_over(self, scan: &Scan<'_>) -> bool {
        !scan.is_start && self.controls.iter().any(|&it| scan.is_point_written(it))
    }

    fn sets_going(self, order: Option<f32>) -> bool {
        order.is_some_and(|value| match self.kind {
            Kind::Command => !self.is_halt(value.into()),
            kind => kind != Kind::Setpoint,
        })
    }
}

/// What this point is to the output that it moves.
pub fn kind_of(line: &Line, point: PointId, output: Output) -> Kind {
    match output {
        Output::Motor(_) => Kind::Command,
        Output::Loop(at) if point == line.loops[at].points.mode => Kind::Mode,
        Output::Loop(at) if point == line.loops[at].points.manual => Kind::Manual,
        Output::Loop(_) => Kind::Setpoint,
        Output::Valve(_) | Output::Followed(_) => Kind::Followed,
    }
}
