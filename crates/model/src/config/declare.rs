//! The first pass: every point and actuator gets its id.

use super::conditions::{Threshold, Watched};
use super::error::{Checked, require};
use super::families::{self, COMPUTED, Family, Scale, written};
use super::file::{self, Name, Number, Positive, Safe};
use super::names::{self, Pattern};
use super::programs::{self, Programs};
use super::scope::Unit;
use crate::strict::Pair;
use crate::{Actuator, Alarm, Catalog, Command, Line, Mode, Motor, PointKind, Steps, Usage};

/// A command for all of a gateway's actuators must fit in one message.
const MAX_ACTUATORS: usize = 4_000;
/// How far tuning may be moved online from what the file says, either way: a guard against slips.
const TUNING_RANGE: f64 = 10.0;
const USUAL_LONGEST_DELAY_S: f64 = 60.0;
/// The largest whole number that a point holds exactly.
pub const LARGEST_WHOLE: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
const FLAG: &[&str] = &["no", "yes"];

pub fn declare(units: &[Unit<'_>], programs: &Programs, line: &mut Line) -> Checked<()> {
    let mut families = Vec::new();
    for unit in units {
        points(unit, programs, &mut families)?;
        for table in unit.table.programs.iter() {
            programs.declare(unit, table, &mut families);
        }
        programs::batches::declare(unit, units, programs, &mut families)?;
    }
    let plain = families.iter().filter(|family| family.kind == PointKind::Written).count();
    for unit in units {
        blocks(unit, &mut families)?;
    }
    // An alarm's limit takes its scale from the point that it watches, which may be any of those.
    let (others, mut limits) = (families::number(&mut families)?, Vec::new());
    for unit in units {
        unit.table.alarms.iter().try_for_each(|it| alarm_tuning(unit, it, &others, &mut limits))?;
    }
    // They open the blocks' points, so that a client that picks from the catalog's end finds what it did before.
    families.splice(plain..plain, limits);
    line.catalog = families::number(&mut families)?;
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
        follows.is_none_or(
            |id| !matches!(line.catalog.kind(id), PointKind::Measured(_)) && !table.actions
        ),
        at,
        "`{at}` can follow only a written or computed point, and then takes no actions",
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
        line.actuators.push(Actuator {
            name,
            gateway,
            safe,
            actions,
            rest,
            follows,
            interlocks: Vec::new(),
        });
    }
    Ok(())
}

fn points<'a>(unit: &Unit<'a>, programs: &Programs, families: &mut Vec<Family<'a>>) -> Checked<()> {
    let mut declare = |at: &'a Name, (kind, usage), scale: Scale<'a>, initial: Option<Number>| {
        let pattern = Pattern::parse(at)?;
        let (first, count) = (unit.tag(pattern.first()), pattern.count());
        let initial = initial.map_or(scale.min, |number| number.0);
        families.push(Family { at, first, count, kind, usage, scale, initial });
        Checked::Ok(())
    };
    for point in &unit.table.points {
        let scale = programs.scale_of_point(unit, point)?;
        declare(&point.name, written(Usage::Setting), scale, point.initial)?;
    }
    for file::Calculation { name, unit, span, .. } in &unit.table.calculations {
        names::plain(name)?;
        declare(name, COMPUTED, Scale::new(name, unit, *span)?, None)?;
    }
    let measured = (PointKind::Measured(unit.gateway), Usage::Record);
    for file::Sensor { name, unit, span, .. } in &unit.table.sensors {
        declare(name, measured, Scale::new(name, unit, *span)?, None)?;
    }
    Ok(())
}

fn blocks<'a>(unit: &Unit<'a>, families: &mut Vec<Family<'a>>) -> Checked<()> {
    for table in &unit.table.loops {
        // A loop's points take their scale from its measurement, before any point has an id.
        let scale = |tag: &str| {
            let declared = families.iter().find(|f| f.has(tag)).map(|f| f.scale);
            declared.or(tag.ends_with(".OUT").then_some(Scale::PERCENT))
        };
        let measured = Scale { steps: Steps::Any, ..unit.look_up(&table.pv, "sensor", scale)? };
        let highest_mode = unit.table.highest_mode(table);
        Block::new(unit, &table.name, families)?.pid_loop(table, measured, highest_mode)?;
    }
    for table in &unit.table.motors {
        Block::new(unit, &table.actuator, families)?.motor(table);
    }
    for table in &unit.table.alarms {
        Block::new(unit, &table.name, families)?.alarm();
    }
    for table in &unit.table.calculations {
        Block::new(unit, &table.name, families)?.calculation(table);
    }
    for table in &unit.table.programs {
        let tag = programs::alarm_tag(&unit.tag(&table.name));
        Block { at: &table.name, tag, families }.alarm();
    }
    if unit.table.makes_batches() {
        Block { at: &unit.table.name, tag: programs::batches::held_tag(unit), families }.alarm();
    }
    Ok(())
}

fn alarm_tuning<'a>(
    unit: &Unit<'a>,
    table: &'a file::Alarm,
    catalog: &'a Catalog,
    families: &mut Vec<Family<'a>>,
) -> Checked<()> {
    let mut block = Block::new(unit, &table.name, families)?;
    block.slack("ONDELAY", ("s", USUAL_LONGEST_DELAY_S), table.on_delay_s);
    block.slack("OFFDELAY", ("s", USUAL_LONGEST_DELAY_S), table.off_delay_s);
    // The second pass reports any mistake.
    let threshold = Threshold::of(unit, catalog, &table.when).ok().flatten();
    let Some(Threshold { watched, limit, .. }) =
        threshold.filter(|it| it.comparison.is_threshold())
    else {
        return Ok(());
    };
    let scale = match watched {
        Watched::Point(id) => {
            let (min, max) = catalog.span(id);
            Scale { unit: catalog.unit(id), min, max, steps: Steps::Any }
        }
        Watched::Expression(_) => {
            Scale { min: -file::LARGEST, steps: Steps::Any, ..Scale::up_to(file::LARGEST) }
        }
    };
    block.written("LIMIT", Usage::Setting, scale, limit);
    block.slack("DEADBAND", (scale.unit, (scale.max - scale.min) / TUNING_RANGE), table.deadband);
    Ok(())
}

/// Declares the points that one block brings with it.
struct Block<'a, 'b> {
    at: &'a Name,
    tag: String,
    families: &'b mut Vec<Family<'a>>,
}

impl<'a, 'b> Block<'a, 'b> {
    fn new(unit: &Unit<'a>, at: &'a Name, families: &'b mut Vec<Family<'a>>) -> Checked<Self> {
        Ok(Self { at, tag: unit.tag(names::plain(at)?), families })
    }

    fn pid_loop(mut self, table: &file::Loop, measured: Scale<'a>, highest: Mode) -> Checked<()> {
        let at = self.at;
        let limited = |scale: Scale<'a>, limits: Option<_>| {
            limits.map_or(Ok(scale), |limits| Scale::new(at, scale.unit, limits))
        };
        let output_limits = table.output_limits.map(|ends| Pair(ends.0.map(|end| Number(end.0))));
        let output = limited(Scale::PERCENT, output_limits)?;
        self.written(
            "SP",
            Usage::Setting,
            limited(measured, table.setpoint_limits)?,
            table.setpoint.0,
        );
        let modes = Scale::choices(&Mode::NAMES[..=highest as usize]);
        self.written("MODE", Usage::Mode, modes, table.mode.unwrap_or(highest).value());
        self.written("MAN", Usage::Mode, output, output.min);
        self.tuning("GAIN", "", Some(table.gain));
        self.tuning("TI", "s", table.integral_s);
        self.tuning("TD", "s", table.derivative_s);
        self.tuning("RAMP", "/min", table.ramp_per_min);
        if let Some(file::Feedforward { gain: Number(gain), .. }) = table.feedforward {
            // It can be turned off, but not round.
            let end = gain * TUNING_RANGE;
            let (min, max) = if gain == 0.0 {
                (-TUNING_RANGE, TUNING_RANGE)
            } else {
                (end.min(0.0), end.max(0.0))
            };
            self.written(
                "FF",
                Usage::Setting,
                Scale { unit: "", min, max, steps: Steps::Any },
                gain,
            );
        }
        if let Some(file::Ratio { of, initial, limits }) = &table.ratio {
            let scale = Scale::new(at, "", *limits)?;
            require!(
                initial.is_some() != table.master.is_some(),
                of,
                "a ratio is set either by operators or by a master",
                "give it `initial`, or give the loop `master`"
            );
            for initial in initial.iter() {
                self.written("RATIO", Usage::Setting, scale, initial.0);
            }
        }
        if table.latch {
            self.written("HELD", Usage::Record, Scale::choices(FLAG), 0.0);
        }
        self.computed("OUT", Scale::PERCENT);
        self.computed("WSP", measured);
        self.computed("ACTUAL", Scale::choices(Mode::NAMES));
        Ok(())
    }

    fn calculation(mut self, table: &file::Calculation) {
        self.tuning("LAG", "s", table.lag_s);
        self.tuning("LEAD", "s", table.lead_s);
        // Its memory is of a fixed size, so a wider range would cost it detail.
        if let Some(Positive(delay)) = table.dead_time_s {
            self.written(
                "DELAY",
                Usage::Setting,
                Scale { unit: "s", min: 0.0, max: 2.0 * delay, steps: Steps::Any },
                delay,
            );
        }
    }

    fn motor(mut self, table: &file::Motor) {
        let highest = if table.auto.is_some() { Command::Auto } else { Command::Run };
        let command = table.command.unwrap_or(Command::Stop);
        self.written(
            "CMD",
            Usage::Mode,
            Scale::choices(&Command::NAMES[..=highest as usize]),
            command.value(),
        );
        let trips = Scale::up_to(Motor::FIRST_BAD_READING + Motor::MAX_INTERLOCKS as u8);
        self.written("TRIP", Usage::Trip, trips, 0.0);
        self.written("LOCKED", Usage::Record, trips, 0.0);
        // Earlier releases kept it only for automatic motors. Any other may be running without it.
        let is_held = command == Command::Stop && table.auto.is_some();
        self.written("HELD", Usage::Record, Scale::choices(FLAG), u8::from(is_held).into());
        if table.auto.is_some() {
            self.written("ON", Usage::Record, Scale::choices(FLAG), 0.0);
        }
        self.computed("STATE", Scale::choices(Motor::STATES));
    }

    fn alarm(mut self) {
        let hours = Scale { unit: "h", min: 0.0, max: Alarm::LONGEST_SHELF_H, steps: Steps::Any };
        self.written(
            "ACTIVE",
            Usage::Record,
            Scale::choices(&["clear", "active", "suppressed"]),
            0.0,
        );
        self.written("ACKED", Usage::Record, Scale::choices(FLAG), 1.0);
        self.written("SHELVE", Usage::Record, hours, 0.0);
        self.written("SHELVED", Usage::Record, hours, 0.0);
        self.written(
            "TAKEN",
            Usage::Record,
            Scale { min: Alarm::AWAITS_ACKNOWLEDGEMENT, ..hours },
            0.0,
        );
    }

    fn tuning(&mut self, suffix: &str, unit: &'a str, value: Option<Positive>) {
        if let Some(Positive(value)) = value {
            let (min, max) = (value / TUNING_RANGE, value * TUNING_RANGE);
            let scale = Scale { unit, min, max, steps: Steps::Any };
            self.written(suffix, Usage::Setting, scale, value);
        }
    }

    /// It can be turned off, and raised to `roomy` even if the file has next to none.
    fn slack(
        &mut self,
        suffix: &str,
        (unit, roomy): (&'a str, f64),
        value: Option<file::NotNegative>,
    ) {
        if let Some(file::NotNegative(value)) = value {
            let max = roomy.max(value * TUNING_RANGE);
            self.written(
                suffix,
                Usage::Setting,
                Scale { unit, min: 0.0, max, steps: Steps::Any },
                value,
            );
        }
    }

    fn written(&mut self, suffix: &str, usage: Usage, scale: Scale<'a>, initial: f64) {
        self.point(suffix, written(usage), scale, initial);
    }

    fn computed(&mut self, suffix: &str, scale: Scale<'a>) {
        self.point(suffix, COMPUTED, scale, scale.min);
    }

    fn point(
        &mut self,
        suffix: &str,
        (kind, usage): (PointKind, Usage),
        scale: Scale<'a>,
        initial: f64,
    ) {
        let first = format!("{}.{suffix}", self.tag);
        self.families.push(Family { at: self.at, first, count: 1, kind, usage, scale, initial });
    }
}
