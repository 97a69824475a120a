//! The simulated process. A gateway simulates alone, so nothing here reaches behind another.

use super::error::{Checked, Mistake, require};
use super::file::{self, Name};
use super::names::Pattern;
use super::scope::Unit;
use crate::{Influence, Line, PointId, Reactor, Response};

const LAG_S: f64 = 1.0;
const NOISE_PERCENT: f64 = 0.02;

pub fn resolve(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    for unit in units {
        for sensor in &unit.table.sensors {
            if let Some(table) = &sensor.simulate {
                let response = response(unit, line, &sensor.name, table)?;
                line.simulation.responses.push(response);
            }
        }
        if let Some(table) = &unit.table.simulate_reactor {
            line.simulation.reactors.push(Reactor {
                temperature: simulated(unit, line, &table.temperature)?,
                concentration: simulated(unit, line, &table.concentration)?,
                jacket: simulated(unit, line, &table.jacket)?,
            });
        }
        for actuator in unit.table.actuators.iter().filter(|actuator| actuator.simulate_burst) {
            line.simulation.bursts.push(unit.actuator(line, &actuator.name)?);
        }
    }
    Ok(())
}

/// A forgotten `[[modbus]]` table must not turn a real gateway into one that makes its readings up.
pub fn check_intended(file: &file::File, line: &Line) -> Checked<()> {
    let responses = &line.simulation.responses;
    let is_all_simulated = file.modbus.is_empty() && !responses.is_empty();
    for node in &file.gateway {
        let gateway = &line.gateways[super::scope::any_gateway(line, &node.name)?.index()];
        let has_responses = responses.iter().any(|r| gateway.sensors.contains(&r.sensor.0));
        let is_unused = gateway.sensors.is_empty() && gateway.actuators.is_empty();
        let is_intended = node.simulate || has_responses || is_all_simulated;
        let name = &node.name;
        require!(
            !gateway.devices.is_empty() || is_intended || is_unused,
            name,
            "gateway {name} has no devices",
            "give it a [[modbus]] table, or add `simulate = true` to it if its readings are to be made up"
        );
    }
    Ok(())
}

fn response(
    unit: &Unit<'_>,
    line: &Line,
    name: &Name,
    table: &file::Response,
) -> Checked<Response> {
    require!(
        Pattern::parse(name)?.count() == 1,
        name,
        "a family of sensors cannot have `simulate`",
        "declare each simulated sensor by itself"
    );
    let gains = table.gains.iter().map(|(name, gain)| Ok((influence(unit, line, name)?, gain.0)));
    Ok(Response {
        sensor: unit.sensor(line, name)?,
        start: table.start.0,
        lag_s: table.lag_s.map_or(LAG_S, |lag| lag.0),
        fill_rate: table.fill_rate.map(|rate| rate.0),
        gains: gains.collect::<Checked<_>>()?,
        noise_percent: table.noise_percent.map_or(NOISE_PERCENT, |noise| noise.0),
    })
}

fn influence(unit: &Unit<'_>, line: &Line, name: &Name) -> Checked<Influence> {
    match unit.actuator(line, name) {
        Ok(id) if line.actuators[id.index()].gateway == unit.gateway => Ok(Influence::Actuator(id)),
        _ => simulated(unit, line, name).map(Influence::Sensor),
    }
}

fn simulated(unit: &Unit<'_>, line: &Line, name: &Name) -> Checked<PointId> {
    if unit.table.sensors.iter().any(|sensor| sensor.name == *name && sensor.simulate.is_some()) {
        return unit.sensor(line, name);
    }
    let problem = format!("unit {} simulates nothing called `{name}`", unit.name);
    Err(Mistake::at(
        name,
        problem,
        "name an actuator behind its gateway, or a sensor of its own that has `simulate`",
    ))
}
