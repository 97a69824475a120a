//! The second pass: control blocks, and the inputs that they need from each gateway.

use std::collections::BTreeMap;

use super::error::{Checked, require};
use super::file::{self, Name};
use super::scope::Unit;
use crate::{ActuatorId, Line, Loop, LoopPoints, Motor, OnOff, PointId, PointKind};

pub fn resolve(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    let mut drivers = BTreeMap::new();
    for unit in units {
        let mut resolver = Resolver { unit, line, drivers: &mut drivers };
        unit.table.loops.iter().try_for_each(|table| resolver.pid_loop(table))?;
        unit.table.motors.iter().try_for_each(|table| resolver.motor(table))?;
    }
    for gateway in &mut line.gateways {
        gateway.inputs.sort();
        gateway.inputs.dedup();
    }
    Ok(())
}

struct Resolver<'a> {
    unit: &'a Unit<'a>,
    line: &'a mut Line,
    /// The block that drives each actuator so far.
    drivers: &'a mut BTreeMap<ActuatorId, String>,
}

impl Resolver<'_> {
    fn pid_loop(&mut self, table: &file::Loop) -> Checked<()> {
        let name = self.unit.tag(&table.name);
        let [low, high] =
            table.output_limits.map_or([0.0, 100.0], |limits| limits.map(|end| end.0));
        require!(
            low < high,
            &table.name,
            "{name} has no room for its output",
            "write the low limit first"
        );
        let points = LoopPoints {
            setpoint: self.own(&name, "SP"),
            mode: self.own(&name, "MODE"),
            manual: self.own(&name, "MAN"),
            gain: self.own(&name, "GAIN"),
            integral: table.integral_s.map(|_| self.own(&name, "TI")),
            derivative: table.derivative_s.map(|_| self.own(&name, "TD")),
            output: self.own(&name, "OUT"),
            working_setpoint: self.own(&name, "WSP"),
            manual_seen: self.own(&name, "MANSEEN"),
        };
        let (pv, actuator) = (self.input(&table.pv)?, self.drive(&table.actuator, &name)?);
        let (direct, output_limits) = (table.direct, (low, high));
        self.line.loops.push(Loop { name, pv, actuator, direct, output_limits, points });
        Ok(())
    }

    fn motor(&mut self, table: &file::Motor) -> Checked<()> {
        let name = self.unit.tag(&table.actuator);
        let actuator = self.drive(&table.actuator, &name)?;
        let auto = table.auto.as_ref().map(|auto| self.on_off(auto)).transpose()?;
        let (command, state) = (self.own(&name, "CMD"), self.own(&name, "STATE"));
        self.line.motors.push(Motor { name, actuator, auto, command, state });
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

    fn own(&self, block: &str, suffix: &str) -> PointId {
        self.line.catalog.find(&format!("{block}.{suffix}")).expect("the first pass declared it")
    }

    /// Finds a sensor, and has its gateway send it with every scan.
    fn input(&mut self, name: &Name) -> Checked<PointId> {
        let id = self.unit.sensor(self.line, name)?;
        if let PointKind::Measured(gateway) = self.line.catalog.kind(id) {
            self.line.gateways[gateway.index()].inputs.push(id);
        }
        Ok(id)
    }

    /// Finds an actuator, and makes `block` its only driver.
    fn drive(&mut self, name: &Name, block: &str) -> Checked<ActuatorId> {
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
