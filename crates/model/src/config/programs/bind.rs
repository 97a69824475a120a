//! Connects each program's externals, and bounds what all the programs can add to a step.
//! It comes after the other blocks, so it knows what they drive.

use std::collections::BTreeMap;

use baton_logic::External;

use super::super::error::{Checked, Mistake, require};
use super::super::file;
use super::super::scope::Unit;
use super::unshared::{self, Bound};
use super::{Programs, alarm_tag, batches, fit, is_own_actuator, owns, published, recipes, trains};
use crate::{
    ActuatorId, Alarm, Binding, Comparison, Condition, GatewayId, Line, PointId, PointKind,
    Priority, Program,
};

/// All of a line's programs share so many instructions for each millisecond of its cycle. If every one
/// used its whole share at once, they would take about a quarter of the cycle.
const INSTRUCTIONS_PER_MS: u64 = 50_000;
/// No program gets more unless it asks, so that an endless loop is stopped within a few milliseconds.
const MOST_UNASKED: u64 = 1_000_000;
const LEAST_UNASKED: u64 = 1_000;

pub fn resolve(
    units: &[Unit<'_>],
    programs: &Programs,
    drivers: BTreeMap<ActuatorId, String>,
    line: &mut Line,
) -> Checked<()> {
    let tables =
        || units.iter().flat_map(|unit| unit.table.programs.iter().map(move |it| (unit, it)));
    let phases = units.iter().flat_map(|unit| &unit.table.phases);
    let share = share(tables().map(|(_, table)| table).chain(phases).collect(), line)?;
    let mut binder = Binder { line, drivers, writers: BTreeMap::new(), mistakes: Vec::new() };
    let (mut all, mut retained_bytes) = (Vec::new(), 0);
    for (unit, table) in tables() {
        let (compiled, name) = (programs.get(table), unit.tag(&table.name));
        let bindings = binder.bind_all(unit, &name, &compiled.code);
        let (tag, code) = (name.clone(), &*compiled.code);
        all.push(Bound { unit, tag, is_a_phase: false, code, bindings: bindings.clone() });
        let line = &mut *binder.line;
        let own = |tag: String| own(line, &tag);
        let points =
            published(&compiled.code).map(|(at, it)| (at, own(format!("{name}.{}", it.name))));
        let positions =
            compiled.code.externals().iter().zip(&bindings).filter_map(|(it, &binding)| {
                let Binding::Actuator(id) = binding else { return None };
                is_own_actuator(unit, it).then(|| (id, own(format!("{name}.{}", it.name))))
            });
        let program = Program {
            gateway: unit.gateway,
            code: compiled.code.clone(),
            digest: compiled.digest,
            budget: table.max_instructions.map_or(share, u32::from),
            latches: table.latch,
            positions: positions.collect(),
            bindings,
            owns: Default::default(),
            requests: Vec::new(),
            points: points.collect(),
            fault: own(format!("{}.CODE", alarm_tag(&name))),
            locked: own(format!("{}.LOCKED", alarm_tag(&name))),
            name,
        };
        let (tag, text) =
            (alarm_tag(&program.name), format!("Program {} is running again", program.name));
        line.alarms.push(alarm(
            line,
            tag,
            unit.gateway,
            (program.fault, Comparison::Unequal, 0.0),
            text,
        ));
        retained_bytes += program.retained_bytes();
        check_retained(table, program.retained_bytes(), retained_bytes)?;
        line.programs.push(program);
        check_size(&table.name, unit.gateway, line)?;
    }
    let makers = units.iter().filter(|unit| unit.table.makes_batches());
    let bound = binder.bind_phases(makers, programs);
    Mistake::in_programs(binder.mistakes)?;
    for (unit, bindings) in &bound {
        for (table, bindings) in unit.table.phases.iter().zip(bindings.clone()) {
            let (tag, code) = (unit.tag(&table.name), &*programs.get(table).code);
            all.push(Bound { unit, tag, is_a_phase: true, code, bindings });
        }
    }
    Mistake::in_programs(unshared::mistakes(&all, binder.line))?;
    for (unit, bindings) in bound {
        batches::resolve(unit, programs, (bindings, share), line)?;
        for table in &unit.table.phases {
            check_size(&table.name, unit.gateway, line)?;
        }
    }
    units.iter().try_for_each(|unit| check_spans(unit, line))?;
    owns::resolve(units, programs, line)?;
    trains::resolve(units, line)?;
    recipes::resolve_all(units, line)
}

/// A program's number has only the range of its type. Across that, a valve would stand at 50% for 0.
fn check_spans(unit: &Unit<'_>, line: &Line) -> Checked<()> {
    let followed = unit.table.actuators.iter().filter_map(|it| it.follows.as_ref());
    for name in followed.chain(unit.table.loops.iter().map(|it| &it.pv)) {
        let point = unit.point(line, name)?;
        let phases = line.batch_units.iter().flat_map(|it| &it.phases).flat_map(|it| &it.points);
        let mut variables = line.programs.iter().flat_map(|it| &it.points).chain(phases);
        let is_a_programs =
            line.catalog.point(point).name.contains('.') && variables.any(|it| it.1 == point);
        require!(
            !is_a_programs || line.catalog.span(point) == (0.0, 1.0),
            name,
            "`{name}` has no span, which a loop's gain or an actuator's stroke needs",
            "pass it through a calculation"
        );
    }
    Ok(())
}

/// Structured Text ignores case, and the line's file does not.
pub fn find(unit: &Unit<'_>, name: &str, line: &Line) -> Option<Binding> {
    let file::Unit { points, sensors, actuators, .. } = unit.table;
    let declared = points.iter().map(|it| &it.name).chain(sensors.iter().map(|it| &it.name));
    let declared =
        declared.chain(actuators.iter().map(|it| &it.name)).map(|it| it.get_ref().clone());
    let spellings =
        declared.filter(|it| it.eq_ignore_ascii_case(name)).chain([name.to_ascii_uppercase()]);
    let tags = [unit.tag(name), name.into()].into_iter().chain(spellings.map(|it| unit.tag(it)));
    tags.into_iter().find_map(|tag| line.binding(&tag))
}

pub fn own(line: &Line, tag: &str) -> PointId {
    line.catalog.find(tag).expect("the first pass declared it")
}

/// The budget of a program that does not ask for one.
fn share(tables: Vec<&file::Program>, line: &Line) -> Checked<u32> {
    let Some(last) = tables.last() else { return Ok(0) };
    let total = line.timing.cycle.as_millis() as u64 * INSTRUCTIONS_PER_MS;
    let asked = || tables.iter().filter_map(|it| it.max_instructions).map(|it| u64::from(it.get()));
    let (others, left) =
        ((tables.len() - asked().count()) as u64, total.checked_sub(asked().sum()));
    require!(
        left >= Some(others * LEAST_UNASKED),
        &last.name,
        "the programs could take more than {total} instructions in a cycle",
        "lower their max_instructions, or have fewer"
    );
    Ok((left.unwrap_or(0) / others.max(1)).min(MOST_UNASKED) as u32)
}

fn check_retained(table: &file::Program, own: usize, of_the_line: usize) -> Checked<()> {
    let (most, most_of_a_line) =
        (Program::MOST_RETAINED_BYTES, Program::MOST_RETAINED_BYTES_OF_A_LINE);
    require!(
        own <= most && of_the_line <= most_of_a_line,
        &table.name,
        "its RETAIN variables take {own} bytes, which makes {of_the_line} for the line; a program may have {most}, and a line {most_of_a_line}",
        "retain only what must outlast a blackout"
    );
    Ok(())
}

pub fn check_size(at: &file::Name, gateway: GatewayId, line: &Line) -> Checked<()> {
    let (bytes, most, name) =
        (line.program_bytes(gateway), Program::MOST_PATCH_BYTES, line.name_of(gateway));
    require!(
        bytes <= most,
        at,
        "the variables of {name}'s programs could add {bytes} bytes to one command, and {most} is the most",
        "make tables VAR CONSTANT and working space VAR_TEMP, or move a unit to another gateway"
    );
    require!(line.alarms.len() <= Alarm::MAX, at, "too many alarms", "have fewer programs");
    Ok(())
}

/// An alarm that follows a point at once.
pub fn alarm(
    line: &Line,
    name: String,
    gateway: GatewayId,
    (point, comparison, limit): (PointId, Comparison, f64),
    text: String,
) -> Alarm {
    let [active, acknowledged, shelve, shelved, taken] =
        ["ACTIVE", "ACKED", "SHELVE", "SHELVED", "TAKEN"]
            .map(|it| own(line, &format!("{name}.{it}")));
    let sign = if comparison == Comparison::Above { ">" } else { "!=" };
    let when = format!("{} {sign} {limit}", line.catalog.point(point).name);
    Alarm {
        text,
        priority: Priority::High,
        gateway,
        when: Condition::new(point, comparison, limit, &when),
        limit: None,
        deadband: Default::default(),
        on_delay_s: Default::default(),
        off_delay_s: Default::default(),
        unless: None,
        active,
        acknowledged,
        shelve,
        shelved,
        taken,
        name,
    }
}

struct Binder<'a> {
    line: &'a mut Line,
    drivers: BTreeMap<ActuatorId, String>,
    /// The program that assigns to each point so far.
    writers: BTreeMap<PointId, String>,
    mistakes: Vec<baton_logic::Mistake>,
}

impl Binder<'_> {
    /// Phases may share what they assign to. No recipe runs such phases at once, and units take turns.
    fn bind_phases<'u, 't>(
        &mut self,
        units: impl Iterator<Item = &'u Unit<'t>>,
        programs: &Programs,
    ) -> Vec<(&'u Unit<'t>, Vec<Vec<Binding>>)> {
        let (drivers, writers) = (self.drivers.clone(), self.writers.clone());
        let mut bound = Vec::new();
        for unit in units {
            let mut bindings = Vec::new();
            for table in &unit.table.phases {
                let code = &programs.get(table).code;
                bindings.push(self.bind_all(unit, &unit.tag(&table.name), code));
                self.drivers.clone_from(&drivers);
                self.writers.clone_from(&writers);
            }
            bound.push((unit, bindings));
        }
        bound
    }

    fn bind_all(
        &mut self,
        unit: &Unit<'_>,
        name: &str,
        code: &baton_logic::Program,
    ) -> Vec<Binding> {
        let mut bindings = Vec::new();
        for external in code.externals() {
            match self.bind(unit, name, external) {
                Ok(binding) => bindings.push(binding),
                Err(message) => {
                    self.mistakes.push(baton_logic::Mistake { message, ..external.place.clone() })
                }
            }
        }
        bindings
    }

    /// The error is what is wrong, and the remedy.
    fn bind(
        &mut self,
        unit: &Unit<'_>,
        program: &str,
        external: &External,
    ) -> Result<Binding, String> {
        let name = external.tag();
        let binding = find(unit, name, self.line).ok_or_else(|| {
            format!(
                "unit {} has no point or actuator `{name}`; declare it, or name its tag with AT",
                unit.name
            )
        })?;
        match binding {
            Binding::Actuator(id) => {
                self.check_actuator(unit.gateway, program, id, external.is_assigned)?
            }
            Binding::Point(id) if external.is_assigned => {
                self.check_point(unit.gateway, program, id)?
            }
            Binding::Point(id) => {
                if let PointKind::Measured(gateway) = self.line.catalog.kind(id) {
                    self.line.gateways[gateway.index()].inputs.push(id);
                }
            }
        }
        fit::check(external, binding, self.line)?;
        Ok(binding)
    }

    fn check_actuator(
        &mut self,
        gateway: GatewayId,
        program: &str,
        id: ActuatorId,
        is_assigned: bool,
    ) -> Result<(), String> {
        let (actuator, tag) =
            (&self.line.actuators[id.index()], &self.line.actuators[id.index()].name);
        if actuator.gateway != gateway {
            return Err(format!(
                "{tag} is behind another gateway than {program}; move the program to its unit"
            ));
        }
        if is_assigned && (actuator.actions || actuator.follows.is_some()) {
            return Err(format!(
                "{program} cannot drive {tag}, which takes actions or follows a point; give it an actuator of its own"
            ));
        }
        match is_assigned.then(|| self.drivers.insert(id, program.into())).flatten() {
            Some(other) => Err(format!(
                "{other} and {program} both drive {tag}; give each an actuator of its own"
            )),
            None => Ok(()),
        }
    }

    /// A program may write what an operator writes to steer a block, but may not reset a trip, release a
    /// latch or silence an alarm.
    fn check_point(
        &mut self,
        gateway: GatewayId,
        program: &str,
        id: PointId,
    ) -> Result<(), String> {
        let (line, tag) = (&*self.line, self.line.catalog.point(id).name);
        let is_here = |actuator: ActuatorId| line.actuators[actuator.index()].gateway == gateway;
        let of_loops = line.loops.iter().filter(|it| it.gateway == gateway).flat_map(|it| {
            let orders = [it.points.mode, it.points.manual].into_iter().filter(|_| !it.latch);
            it.settings().chain(orders)
        });
        let of_motors = line.motors.iter().filter(|it| is_here(it.actuator)).map(|it| it.command);
        // Only the points of blocks have a dot in their names.
        let is_free = !tag.contains('.') || of_loops.chain(of_motors).any(|it| it == id);
        if line.catalog.kind(id) != PointKind::Written || !is_free {
            return Err(format!(
                "{program} cannot assign to {tag}; assign only to actuators, written points, and the settings of loops and motors behind its own gateway, other than trips and latches"
            ));
        }
        match self.writers.insert(id, program.into()) {
            Some(other) => {
                Err(format!("{other} and {program} both assign to {tag}; leave it to one"))
            }
            None => Ok(()),
        }
    }
}
