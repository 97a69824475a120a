//! The second pass: control blocks, and the inputs that they need from each gateway.

use std::collections::BTreeMap;

use super::error::{Checked, require};
use super::file::{self, Name};
use super::names::Pattern;
use super::programs::{self, Programs};
use super::scope::Unit;
use super::{calculations, strategies};
use crate::{
    ActuatorId, Alarm, Confirmation, Line, Motor, OnOff, PointId, PointKind, Priority, Tunable,
};

/// Every change of an alarm is a saved write, so by default none follows noise cycle by cycle.
const ON_DELAY_S: f64 = 1.0;
const OFF_DELAY_S: f64 = 5.0;

pub fn resolve(units: &[Unit<'_>], programs: &Programs, line: &mut Line) -> Checked<()> {
    let mut drivers = BTreeMap::new();
    for unit in units {
        let mut resolver = Resolver { unit, line, drivers: &mut drivers };
        unit.table.calculations.iter().try_for_each(|table| resolver.calculation(table))?;
        resolver.loops()?;
        unit.table.motors.iter().try_for_each(|table| resolver.motor(table))?;
        unit.table.alarms.iter().try_for_each(|table| resolver.alarm(table))?;
        unit.table.actuators.iter().try_for_each(|table| resolver.action_interlocks(table))?;
    }
    calculations::check_circles(units, line)?;
    strategies::connect(units, line)?;
    programs::resolve(units, programs, drivers, line)?;
    for gateway in &mut line.gateways {
        gateway.inputs.sort();
        gateway.inputs.dedup();
    }
    check_inputs_fit(units, line)?;
    check_alarms_fit(units, line)?;
    Ok(())
}

fn check_inputs_fit(units: &[Unit<'_>], line: &Line) -> Checked<()> {
    for unit in units {
        let gateway = &line.gateways[unit.gateway.index()];
        let (name, inputs, most) = (&gateway.name, gateway.inputs.len(), gateway.most_inputs());
        require!(
            inputs <= most,
            &unit.table.name,
            "blocks read {inputs} sensors behind {name}, which do not fit in one scan",
            "keep them to {most}, by spreading the units over more `gateways`"
        );
    }
    Ok(())
}

fn check_alarms_fit(units: &[Unit<'_>], line: &Line) -> Checked<()> {
    let mut counts = vec![(0, 0); line.gateways.len()];
    for (alarm, is_watched) in line.alarms.iter().zip(line.watched_alarms()) {
        let (all, watched) = &mut counts[alarm.gateway.index()];
        (*all, *watched) = (*all + 1, *watched + usize::from(is_watched));
    }
    for unit in units.iter().filter(|unit| !unit.table.alarms.is_empty()) {
        let name = &line.gateways[unit.gateway.index()].name;
        let (all, watched) = counts[unit.gateway.index()];
        let limits = [
            (watched, Line::MOST_WATCHED_ALARMS, "that other blocks watch, whose trips"),
            (all, Line::MOST_ALARMS, "in all, and a takeover"),
        ];
        for (count, most, which) in limits {
            require!(
                count <= most,
                &unit.table.name,
                "{name} has {count} `alarms` {which} could be late in a flood",
                "keep them to {most}, by spreading the units over more `gateways`"
            );
        }
    }
    Ok(())
}

pub struct Resolver<'a> {
    pub unit: &'a Unit<'a>,
    pub line: &'a mut Line,
    /// The block that drives each actuator so far.
    drivers: &'a mut BTreeMap<ActuatorId, String>,
}

impl Resolver<'_> {
    fn motor(&mut self, table: &file::Motor) -> Checked<()> {
        let (at, name) = (&table.actuator, self.unit.tag(&table.actuator));
        let actuator = self.drive(at, &name)?;
        let passive = if table.fails_open { 100.0 } else { 0.0 };
        require!(
            self.line.actuators[actuator.index()].safe.is_none_or(|safe| safe == passive),
            at,
            "the safe state would switch {name} on",
            "give its actuator safe = {passive} or safe = \"hold\". A valve with safe = 100 needs fails_open = true"
        );
        let most = Motor::MAX_INTERLOCKS;
        require!(table.interlocks.len() <= most, at, "too many interlocks", "keep to {most}");
        let motor = Motor {
            actuator,
            fails_open: table.fails_open,
            auto: table.auto.as_ref().map(|auto| self.on_off(auto)).transpose()?,
            permissives: self.conditions(&table.permissives)?,
            interlocks: self.interlocks(&table.interlocks)?,
            confirmation: table
                .confirm
                .as_ref()
                .map(|table| self.confirmation(table))
                .transpose()?,
            command: self.own(&name, "CMD"),
            trip: self.own(&name, "TRIP"),
            held: self.own(&name, "HELD"),
            locked: self.own(&name, "LOCKED"),
            on: table.auto.as_ref().map(|_| self.own(&name, "ON")),
            state: self.own(&name, "STATE"),
            name,
        };
        self.line.motors.push(motor);
        Ok(())
    }

    fn on_off(&mut self, table: &file::OnOff) -> Checked<OnOff> {
        let (start, stop) = (table.start.0, table.stop.0);
        require!(
            start != stop,
            &table.pv,
            "it would chatter at {start}",
            "set `start` and `stop` apart"
        );
        Ok(OnOff { pv: self.input(&table.pv)?, start, stop })
    }

    fn confirmation(&mut self, table: &file::Confirmation) -> Checked<Confirmation> {
        Ok(Confirmation { when: self.condition(&table.when)?, within_s: table.within_s.0 })
    }

    fn alarm(&mut self, table: &file::Alarm) -> Checked<()> {
        let (name, most) = (self.unit.tag(&table.name), Alarm::MAX);
        require!(self.line.alarms.len() < most, &table.name, "too many alarms", "keep to {most}");
        let tunable = |suffix, given: Option<file::NotNegative>, usual| Tunable {
            value: given.map_or(usual, |it| it.0),
            point: self.line.catalog.find(&format!("{name}.{suffix}")),
        };
        let alarm = Alarm {
            text: table.text.clone(),
            priority: table.priority.unwrap_or(Priority::Low),
            gateway: self.unit.gateway,
            limit: self.line.catalog.find(&format!("{name}.LIMIT")),
            deadband: tunable("DEADBAND", table.deadband, 0.0),
            on_delay_s: tunable("ONDELAY", table.on_delay_s, ON_DELAY_S),
            off_delay_s: tunable("OFFDELAY", table.off_delay_s, OFF_DELAY_S),
            when: self.condition(&table.when)?,
            unless: table.unless.as_ref().map(|text| self.condition(text)).transpose()?,
            active: self.own(&name, "ACTIVE"),
            acknowledged: self.own(&name, "ACKED"),
            shelve: self.own(&name, "SHELVE"),
            shelved: self.own(&name, "SHELVED"),
            taken: self.own(&name, "TAKEN"),
            name,
        };
        require!(
            alarm.when.formula.is_none() || alarm.limit.is_some() || alarm.deadband.value == 0.0,
            &table.when,
            "an expression has no deadband",
            "use off_delay_s, or end it with `>` or `<` and a number"
        );
        self.line.alarms.push(alarm);
        Ok(())
    }

    fn action_interlocks(&mut self, table: &file::Actuator) -> Checked<()> {
        let Some(first) = table.interlocks.first() else { return Ok(()) };
        require!(
            table.actions,
            first,
            "only an actuator that takes actions has interlocks of its own",
            "put them on its motor, or give its loop `track`"
        );
        let interlocks = self.interlocks(&table.interlocks)?;
        for name in Pattern::parse(&table.name)?.names() {
            let id = self.line.actuator_named(&self.unit.tag(name)).expect("it was declared");
            self.line.actuators[id.index()].interlocks = interlocks.clone();
        }
        Ok(())
    }

    pub fn own(&self, block: &str, suffix: &str) -> PointId {
        self.line.catalog.find(&format!("{block}.{suffix}")).expect("the first pass declared it")
    }

    /// Any point that a block is to read.
    pub fn input(&mut self, name: &Name) -> Checked<PointId> {
        self.unit.point(self.line, name).inspect(|&id| self.need(id))
    }

    /// If the point is a sensor, has its gateway send it with every scan.
    pub fn need(&mut self, id: PointId) {
        if let PointKind::Measured(gateway) = self.line.catalog.kind(id) {
            self.line.gateways[gateway.index()].inputs.push(id);
        }
    }

    /// Finds an actuator, and makes `block` its only driver.
    pub fn drive(&mut self, name: &Name, block: &str) -> Checked<ActuatorId> {
        let id = self.unit.actuator(self.line, name)?;
        let actuator = &self.line.actuators[id.index()];
        let tag = &actuator.name;
        require!(
            !actuator.actions && actuator.follows.is_none(),
            name,
            "{block} cannot drive {tag}, which takes actions or follows a point",
            "give it an actuator of its own"
        );
        let other = self.drivers.insert(id, block.into()).unwrap_or_default();
        require!(
            other.is_empty(),
            name,
            "{other} and {block} both drive {tag}",
            "give each an actuator of its own"
        );
        Ok(id)
    }
}
