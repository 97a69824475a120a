//! Units, and what a name means inside one: the unit's own tag first, and then a full tag.

use super::error::{Checked, Mistake, require};
use super::file::{self, Name};
use super::names::Pattern;
use crate::{ActuatorId, Catalog, GatewayId, Line, NodeId, PointId, PointKind};

const MAX_UNITS: usize = 10_000;

/// One of the units that a `[[unit]]` table stands for.
pub struct Unit<'a> {
    pub name: String,
    pub gateway: GatewayId,
    pub table: &'a file::Unit,
}

/// Deals each table's units out to its gateways, in turn.
pub fn units<'a>(file: &'a file::File, line: &Line) -> Checked<Vec<Unit<'a>>> {
    let mut units = Vec::new();
    for table in &file.unit {
        let (name, pattern) = (&table.name, Pattern::parse(&table.name)?);
        let total = units.len() + pattern.count() as usize;
        require!(total <= MAX_UNITS, name, "the line has {total} units", "keep to {MAX_UNITS}");
        require!(!table.gateways.is_empty(), name, "`{name}` has no gateway", "name at least one");
        let gateways = table.gateways.iter().map(|name| gateway(line, name));
        let gateways = gateways.collect::<Checked<Vec<_>>>()?;
        let dealt = pattern.names().zip(gateways.into_iter().cycle());
        units.extend(dealt.map(|(name, gateway)| Unit { name, gateway, table }));
    }
    Ok(units)
}

/// A gateway that may have units and devices.
pub fn gateway(line: &Line, name: &Name) -> Checked<GatewayId> {
    let gateway = any_gateway(line, name)?;
    let first = line.name_of(line.section_of(gateway));
    require!(
        line.section_of(gateway) == gateway,
        name,
        "{name} is the partner of {first}, and has nothing of its own",
        "write `{first}`"
    );
    Ok(gateway)
}

pub fn any_gateway(line: &Line, name: &Name) -> Checked<GatewayId> {
    if let Some(NodeId::Gateway(gateway)) = line.node_named(name.get_ref()) {
        return Ok(gateway);
    }
    let known: Vec<_> = line.gateways.iter().map(|gateway| gateway.name.as_str()).collect();
    let remedy = format!("write one of {}", known.join(", "));
    Err(Mistake::at(name, format!("there is no gateway `{name}`"), remedy))
}

impl Unit<'_> {
    /// The full tag of something declared in this unit.
    pub fn tag(&self, name: impl std::fmt::Display) -> String {
        format!("{}-{name}", self.name)
    }

    pub fn point(&self, line: &Line, name: &Name) -> Checked<PointId> {
        self.point_in(&line.catalog, name)
    }

    pub fn point_in(&self, catalog: &Catalog, name: &Name) -> Checked<PointId> {
        self.look_up(name, "point", |tag| catalog.find(tag))
    }

    pub fn sensor(&self, line: &Line, name: &Name) -> Checked<PointId> {
        let measured = |&id: &PointId| matches!(line.catalog.kind(id), PointKind::Measured(_));
        self.look_up(name, "sensor", |tag| line.catalog.find(tag).filter(measured))
    }

    pub fn actuator(&self, line: &Line, name: &Name) -> Checked<ActuatorId> {
        self.look_up(name, "actuator", |tag| line.actuator_named(tag))
    }

    pub fn look_up<T>(
        &self,
        name: &Name,
        what: &str,
        find: impl Fn(&str) -> Option<T>,
    ) -> Checked<T> {
        find(&self.tag(name)).or_else(|| find(name.get_ref())).ok_or_else(|| {
            let problem = format!("unit {} has no {what} `{name}`", self.name);
            Mistake::at(name, problem, "declare it, or write the full tag of another unit's")
        })
    }
}
