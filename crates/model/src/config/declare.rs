//! The first pass: every point and actuator gets its id.

use super::error::{Checked, Mistake, require};
use super::file::{self, Name, Number, Safe};
use super::names::{self, Pattern};
use super::scope::Unit;
use crate::{Actuator, Catalog, Command, Line, Mode, Point, PointId, PointKind};

const MAX_POINTS: u64 = 5_000_000;
/// A command for all of a gateway's actuators must fit in one message.
const MAX_ACTUATORS: usize = 4_000;
/// How far tuning may be moved online from what the file says, either way: a guard against slips.
const TUNING_RANGE: f64 = 10.0;

pub fn declare(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    let mut families = Vec::new();
    for unit in units {
        Declarer { unit, families: &mut families }.points()?;
    }
    for unit in units {
        Declarer { unit, families: &mut families }.blocks()?;
    }
    line.catalog = number(families)?;
    for gateway in line.roster().gateway_ids() {
        let start = line.actuators.len() as u16;
        for unit in units.iter().filter(|unit| unit.gateway == gateway) {
            unit.table.actuators.iter().try_for_each(|table| actuators(unit, table, line))?;
        }
        let config = &mut line.gateways[gateway.index()];
        config.actuators = start..line.actuators.len() as u16;
        config.sensors = line.catalog.range_of(PointKind::Measured(gateway));
    }
    Ok(())
}

fn actuators(unit: &Unit<'_>, table: &file::Actuator, line: &mut Line) -> Checked<()> {
    let at = &table.name;
    let follows = table.follows.as_ref().map(|name| unit.point(line, name)).transpose()?;
    require!(
        follows.is_none_or(|id| line.catalog.kind(id) == PointKind::Written && !table.actions),
        at,
        "`{at}` can follow only a written point, and then takes no actions",
        "change `follows` or `actions`"
    );
    let safe = match table.safe {
        Safe::At(percent) => Some(percent.0 as f32),
        Safe::Hold(_) => None,
    };
    for name in Pattern::parse(at)?.names().map(|name| unit.tag(name)) {
        require!(
            line.actuator_named(&name).is_none(),
            at,
            "two actuators are `{name}`",
            "rename one"
        );
        require!(
            line.actuators.len() < MAX_ACTUATORS,
            at,
            "too many actuators",
            "keep to {MAX_ACTUATORS}"
        );
        let (gateway, actions, rest) = (unit.gateway, table.actions, table.rest.0 as f32);
        line.actuators.push(Actuator { name, gateway, safe, actions, rest, follows });
    }
    Ok(())
}

/// One point or a numbered run of them, and the place in the file that declared it.
struct Family<'a> {
    at: &'a Name,
    first: String,
    count: u32,
    kind: PointKind,
    scale: Scale<'a>,
    initial: f64,
}

/// An engineering unit and a span.
#[derive(Clone, Copy)]
struct Scale<'a>(&'a str, f64, f64);

const PERCENT: Scale<'_> = Scale("%", 0.0, 100.0);

impl<'a> Scale<'a> {
    fn new(at: &Name, unit: &'a str, [Number(min), Number(max)]: [Number; 2]) -> Checked<Self> {
        require!(min < max, at, "`{at}` runs from {min} to {max}", "write the low end first");
        Ok(Self(unit, min, max))
    }

    /// For a point whose values stand for the variants of an enumeration.
    fn up_to(last: u8) -> Self {
        Self("", 0.0, last.into())
    }
}

fn number(mut families: Vec<Family<'_>>) -> Checked<Catalog> {
    families.sort_by_key(|family| family.kind);
    let mut total = 0;
    for family in &families {
        total += u64::from(family.count);
        require!(total <= MAX_POINTS, family.at, "too many points", "keep to {MAX_POINTS}");
    }
    let catalog = Catalog::of_families(families.iter().map(|family| {
        let Family { kind, scale: Scale(unit, min, max), initial, .. } = *family;
        (Point { name: &family.first, kind, unit, min, max, initial }, family.count)
    }));
    match catalog.duplicate() {
        Some(id) => Err(duplicate(&catalog, &families, id)),
        None => Ok(catalog),
    }
}

fn duplicate(catalog: &Catalog, families: &[Family<'_>], id: PointId) -> Mistake {
    let mut end = 0;
    let family = families.iter().find(|family| {
        end += family.count;
        id.0 < end
    });
    let problem = format!("two points are `{}`", catalog.point(id).name);
    Mistake::at(family.expect("every id has a family").at, problem, "rename one")
}

struct Declarer<'a, 'b> {
    unit: &'b Unit<'a>,
    families: &'b mut Vec<Family<'a>>,
}

impl<'a> Declarer<'a, '_> {
    fn points(&mut self) -> Checked<()> {
        let table = self.unit.table;
        for point in &table.points {
            let scale = Scale::new(&point.name, &point.unit, point.span)?;
            let initial = point.initial.map_or(scale.1, |number| number.0);
            self.family(&point.name, PointKind::Written, scale, initial)?;
        }
        for sensor in &table.sensors {
            let scale = Scale::new(&sensor.name, &sensor.unit, sensor.span)?;
            self.family(&sensor.name, PointKind::Measured(self.unit.gateway), scale, scale.1)?;
        }
        Ok(())
    }

    fn blocks(&mut self) -> Checked<()> {
        let table = self.unit.table;
        table.loops.iter().try_for_each(|table| self.pid_loop(table))?;
        table.motors.iter().try_for_each(|table| self.motor(table))
    }

    fn pid_loop(&mut self, table: &'a file::Loop) -> Checked<()> {
        let name = &table.name;
        let measured = self.scale_of(&table.pv)?;
        let limits = table.setpoint_limits.map(|limits| Scale::new(name, measured.0, limits));
        let mode = table.mode.unwrap_or(Mode::Auto);
        self.written(name, "SP", limits.unwrap_or(Ok(measured))?, table.setpoint.0)?;
        self.written(name, "MODE", Scale::up_to(Mode::Auto as u8), (mode as u8).into())?;
        self.written(name, "MAN", PERCENT, 0.0)?;
        let tuning = [
            ("GAIN", "", Some(table.gain)),
            ("TI", "s", table.integral_s),
            ("TD", "s", table.derivative_s),
        ];
        for (suffix, unit, value) in tuning {
            if let Some(file::Positive(value)) = value {
                let scale = Scale(unit, value / TUNING_RANGE, value * TUNING_RANGE);
                self.written(name, suffix, scale, value)?;
            }
        }
        self.computed(name, "OUT", PERCENT)?;
        self.computed(name, "WSP", measured)?;
        self.computed(name, "MANSEEN", PERCENT)
    }

    fn motor(&mut self, table: &'a file::Motor) -> Checked<()> {
        let last = if table.auto.is_some() { Command::Auto } else { Command::Run };
        let command = table.command.unwrap_or(Command::Stop);
        self.written(&table.actuator, "CMD", Scale::up_to(last as u8), (command as u8).into())?;
        self.computed(&table.actuator, "STATE", Scale::up_to(1))
    }

    /// A loop's points take their scale from its sensor, before any point has an id.
    fn scale_of(&self, sensor: &Name) -> Checked<Scale<'a>> {
        self.unit.look_up(sensor, "sensor", |tag| {
            self.families.iter().find(|family| family.has_sensor(tag)).map(|family| family.scale)
        })
    }

    fn written(
        &mut self,
        block: &'a Name,
        suffix: &str,
        scale: Scale<'a>,
        initial: f64,
    ) -> Checked<()> {
        let first = self.unit.tag(format_args!("{}.{suffix}", names::plain(block)?));
        self.push(Family { at: block, first, count: 1, kind: PointKind::Written, scale, initial })
    }

    fn computed(&mut self, block: &'a Name, suffix: &str, scale: Scale<'a>) -> Checked<()> {
        let first = self.unit.tag(format_args!("{block}.{suffix}"));
        let (kind, initial) = (PointKind::Computed, scale.1);
        self.push(Family { at: block, first, count: 1, kind, scale, initial })
    }

    fn family(
        &mut self,
        at: &'a Name,
        kind: PointKind,
        scale: Scale<'a>,
        initial: f64,
    ) -> Checked<()> {
        let pattern = Pattern::parse(at)?;
        let (first, count) = (self.unit.tag(pattern.first()), pattern.count());
        self.push(Family { at, first, count, kind, scale, initial })
    }

    fn push(&mut self, family: Family<'a>) -> Checked<()> {
        let Family { at, ref first, scale: Scale(_, min, max), initial, .. } = family;
        require!(
            (min..=max).contains(&initial),
            at,
            "{first} would start at {initial}",
            "start it from {min} to {max}"
        );
        self.families.push(family);
        Ok(())
    }
}

impl Family<'_> {
    fn has_sensor(&self, tag: &str) -> bool {
        let measured = matches!(self.kind, PointKind::Measured(_));
        measured && crate::catalog::position_in(&self.first, tag).is_some_and(|at| at < self.count)
    }
}
