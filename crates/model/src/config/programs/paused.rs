//! Only a phase's work moves the plant. Logic that a phase keeps for `Held` or `Restarting` would be dropped, or would
//! take effect later than its author meant, so the file is refused.

use baton_logic::{Assignee, Assignment};

use super::super::error::{Checked, Mistake};
use super::super::file;
use crate::{
    Actuators, BatchState, Binding, Command, Flow, Line, Mode, Phase, PointId, safe_output,
    value_at_rest,
};

pub struct Paused<'a> {
    pub table: &'a file::Program,
    pub phase: &'a Phase,
    pub names_held: bool,
    pub batch_state: PointId,
    pub line: &'a Line,
    pub flow: &'a Flow<'a>,
}

impl Paused<'_> {
    pub fn check(&self) -> Checked<()> {
        let is_a_step = self.phase.on.is_empty();
        let is_paused = is_a_step && !self.phase.through_hold;
        if is_paused || self.names_held {
            // What it assigns in `Held`, and not in a state that no phase sees, it has chosen by name.
            let mut by_name = Vec::new();
            if self.names_held {
                by_name = self.assignments(BatchState::Holding, BatchState::Held)?;
            }
            for assignment in self.assignments(BatchState::Running, BatchState::Held)? {
                let is_by_name = by_name.iter().any(|it| it.departs && it.to == assignment.to);
                self.check_held(assignment, is_paused, is_by_name)?;
            }
        }
        if is_a_step {
            for assignment in self.assignments(BatchState::Running, BatchState::Restarting)? {
                self.check_restarting(assignment)?;
            }
        }
        Ok(())
    }

    fn assignments(&self, usual: BatchState, state: BatchState) -> Checked<Vec<Assignment>> {
        let given = |state: BatchState| {
            let is_done = state != BatchState::Running;
            [("VAR_GLOBAL.State", state as u64), ("VAR_GLOBAL.Done", is_done.into())]
        };
        let assignments = self.phase.code.assignments(&given(usual), &given(state));
        assignments.ok_or_else(|| {
            let at = &self.table.name;
            let problem = format!("phase {at} is too large to tell what it does in a hold");
            Mistake::at(at, problem, "move some of its work to a program")
        })
    }

    fn check_held(&self, assignment: Assignment, is_paused: bool, is_by_name: bool) -> Checked<()> {
        let Some(target) = self.target(assignment.to) else { return Ok(()) };
        let moves = self.flow.reach(target);
        let left = &moves & &self.phase.equipment.leaves;
        // An output stays true in a hold, and so does all that goes by it and has no owner.
        let is_output = matches!(assignment.to, Assignee::Variable(_));
        if is_output && is_paused && moves.is_subset(&self.phase.equipment.leaves) {
            return Ok(());
        }
        if is_output && moves.is_empty() {
            return Ok(());
        }
        let has_chosen = self.table.through_hold.is_some() || !self.phase.on.is_empty();
        let is_as_in_running = !assignment.departs || assignment.is_as_usual;
        let may_stir = self.names_held && !moves.is_disjoint(&self.phase.equipment.leaves_to_batch);
        let may_mean_to_work_on = (assignment.departs || is_by_name || may_stir)
            && !has_chosen
            && !moves.is_subset(&self.phase.equipment.leaves);
        if is_as_in_running && !may_mean_to_work_on {
            return Ok(());
        }
        let is_rest = is_paused && self.is_rest(assignment, target);
        if is_rest && left.is_subset(&self.going_by_state()) {
            return Ok(());
        }
        let (problem, remedy) = if is_rest {
            (
                "in which what it `leaves` goes on, as it does after an abort",
                "move that to `owns`, or have an interlock or a calculation shut it by the phase's `.STATE`, \
                 or put that logic under `IF State = Running` if it is to go on",
            )
        } else if !self.phase.on.is_empty() {
            ("which a phase that has `on` never is", "do that while it is `Running`")
        } else if self.phase.through_hold {
            (
                "but `through_hold` keeps it `Running`",
                "delete that logic, or move it to a phase of its own that has on = [\"hold\"]",
            )
        } else if is_as_in_running {
            (
                "in which it moves nothing",
                "write through_hold = true if the whole phase works on, or through_hold = false, \
                 or move that logic to a phase of its own that has on = [\"hold\"]",
            )
        } else {
            (
                "in which it moves nothing",
                "move that logic to a phase of its own that has on = [\"hold\"], \
                 or put it under `IF State = Running` if a hold is not meant",
            )
        };
        Err(self.mistake(assignment, &format!("`Held`, {problem}"), remedy))
    }

    /// The actuators that its state, or its batch's, can shut.
    fn going_by_state(&self) -> Actuators {
        let mut all = self.flow.governed_by(self.phase.state);
        all.extend(self.flow.governed_by(self.batch_state));
        all
    }

    fn check_restarting(&self, assignment: Assignment) -> Checked<()> {
        if !assignment.departs || assignment.is_as_usual {
            return Ok(());
        }
        let waits = self.phase.reads_state()
            && self.name_of(assignment.to) == "Done"
            && assignment.value != Some(1.0);
        let opens = match self.target(assignment.to) {
            // One that is worked out as it always is may go by a variable that the resume sets.
            Some(valve @ Binding::Actuator(_)) => {
                (assignment.is_its_own || assignment.value.is_some())
                    && !self.is_rest(assignment, valve)
            }
            _ => false,
        };
        if !waits && !opens {
            return Ok(());
        }
        let remedy = "wait or flush while it is `Running`: set a variable in `Restarting`, \
                      and go on with the work only once that is cleared";
        Err(self.mistake(
            assignment,
            "`Restarting`, which lasts one scan and moves no valve",
            remedy,
        ))
    }

    fn mistake(&self, assignment: Assignment, state: &str, remedy: &str) -> Mistake {
        let (at, name) = (&self.table.name, self.name_of(assignment.to));
        let (file, line) = self.phase.code.locate(assignment.line);
        let problem = format!("phase {at} assigns to {name} ({file}:{line}) when it is {state}");
        Mistake::at(at, problem, remedy)
    }

    fn name_of(&self, assignee: Assignee) -> &str {
        match assignee {
            Assignee::External(at) => &self.phase.code.externals()[at].name,
            Assignee::Variable(at) => {
                self.phase.code.variables()[at].name.trim_start_matches("VAR_GLOBAL.")
            }
        }
    }

    /// What the line sees of it, if anything.
    fn target(&self, assignee: Assignee) -> Option<Binding> {
        match assignee {
            Assignee::External(at) => Some(self.phase.bindings[at]),
            Assignee::Variable(at) => {
                let mut points = self.phase.points.iter();
                let &(_, point) = points.find(|&&(position, _)| position as usize == at)?;
                Some(Binding::Point(point))
            }
        }
    }

    /// Whether it only asks for what a hold does anyway.
    fn is_rest(&self, assignment: Assignment, target: Binding) -> bool {
        let Some(value) = assignment.value else { return false };
        let code = &self.phase.code;
        match (assignment.to, target) {
            (Assignee::Variable(at), _) => {
                code.variables()[at].number(&code.initial()) == Some(value)
            }
            (Assignee::External(at), Binding::Actuator(id)) => {
                let is_bool = code.externals()[at].scalar == baton_logic::Scalar::Bool;
                let percent = if is_bool { value * 100.0 } else { value.clamp(0.0, 100.0) };
                self.line.actuators[id.index()].safe == Some(percent as f32)
            }
            (Assignee::External(_), Binding::Point(point)) => self.is_rest_of(point, value),
        }
    }

    fn is_rest_of(&self, point: PointId, value: f64) -> bool {
        let (line, (least, most)) = (self.line, self.line.catalog.span(point));
        let value = value.clamp(least, most);
        if line.motors.iter().any(|motor| motor.command == point) {
            return Command::of(value) == Command::Stop;
        }
        for (position, config) in line.loops.iter().enumerate() {
            let below = line.actuators_below(position);
            if point == config.points.mode {
                return Mode::of(value) == Mode::Manual;
            } else if point == config.points.manual {
                return safe_output(line, &config.target).unwrap_or(least) == value;
            } else if point == config.points.setpoint {
                // The least setpoint shuts a loop's only valve. Where it has two, that opens the other.
                return value == least && below.len() == 1;
            }
        }
        value == value_at_rest(line, point)
    }
}
