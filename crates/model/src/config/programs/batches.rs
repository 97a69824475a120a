//! A unit's phases, and the points that its batches bring.

use baton_logic::{Role, Variable};

use super::super::error::{Checked, require};
use super::super::families::{Family, Scale};
use super::super::file::{self, LARGEST_WHOLE, Name};
use super::super::names::{self, Pattern};
use super::super::scope::Unit;
use super::{Programs, bind, recipes, scale_of};
use crate::catalog::name_after;
use crate::{
    Alarm, BatchPoints, BatchState, BatchUnit, Binding, Comparison, HoldCause, Line, Phase,
    PointKind, Prompt, RecordRing,
};

const WHOLE: Scale<'_> = Scale { unit: "", min: 0.0, max: LARGEST_WHOLE };
const ANY: Scale<'_> = Scale { unit: "", min: -RecordRing::LARGEST, max: RecordRing::LARGEST };
const STATE: Scale<'_> = Scale { unit: "", min: 0.0, max: BatchState::Complete as u8 as f64 };
const NUMBER: Scale<'_> = Scale { unit: "", min: 0.0, max: BatchUnit::LAST_NUMBER as f64 };
const FIRST_BY: &str = "BY01";

/// The tag of the alarm that is raised when a batch holds by itself.
pub fn held_tag(unit: &Unit<'_>) -> String {
    unit.tag("BATCH-HELD")
}

/// All but the points of that alarm.
pub fn declare<'a>(
    unit: &Unit<'a>,
    programs: &Programs,
    families: &mut Vec<Family<'a>>,
) -> Checked<()> {
    let mut declare = |at: &'a Name, tag: String, count, kind, scale: Scale<'a>, initial| {
        families.push(Family { at, first: unit.tag(tag), count, kind, scale, initial });
    };
    let (written, computed) = (PointKind::Written, PointKind::Computed);
    for table in &unit.table.phases {
        let (at, code) = (&table.name, &programs.get(table).code);
        declare(at, format!("{at}.STATE"), 1, computed, STATE, 0.0);
        for (_, variable) in recorded(code) {
            let scale = scale_of(&variable.kind);
            declare(at, format!("{at}.{}", variable.name), 1, computed, scale, scale.min);
        }
        for Declared { name, span, .. } in prompts(code) {
            let scale = Scale::new(at, "", span.map(file::Number))?;
            declare(at, format!("{at}.{name}"), 1, computed, scale, scale.min);
        }
    }
    for file::Recipe { name: recipe, parameters, steps } in &unit.table.recipes {
        declare(recipe, format!("{}.START", names::plain(recipe)?), 1, written, NUMBER, 0.0);
        for file::Point { name, unit, span, initial, .. } in parameters {
            let (tag, scale) =
                (format!("{recipe}.{}", names::plain(name)?), Scale::new(name, unit, *span)?);
            declare(name, tag, 1, written, scale, initial.map_or(scale.min, |it| it.0));
        }
        for file::Step { name, .. } in steps {
            let tag = format!("{recipe}-{}.STATE", names::plain(name)?);
            declare(name, tag, 1, computed, STATE, 0.0);
        }
    }
    let [line, time, what, value] = RecordRing::FAMILIES;
    let own = [
        (&["HOLD", "STOP", "ABORT"][..], 1, written, NUMBER),
        (&["RESTART", "PROMPT", "LINES"], 1, written, WHOLE),
        (&["ANSWER"], 1, written, ANY),
        (&[FIRST_BY], BatchUnit::NAME_POINTS as u32, written, WHOLE),
        (&[line, time, what], RecordRing::LENGTH, written, WHOLE),
        (&[value], RecordRing::LENGTH, written, ANY),
        (&["NUMBER"], 1, computed, NUMBER),
        (&["STATE"], 1, computed, STATE),
        (&["CAUSE"], 1, computed, Scale::up_to(HoldCause::LAST_CODE)),
    ];
    for (suffixes, count, kind, scale) in own {
        for suffix in suffixes {
            declare(&unit.table.name, format!("BATCH.{suffix}"), count, kind, scale, 0.0);
        }
    }
    Ok(())
}

pub fn phase(
    unit: &Unit<'_>,
    table: &file::Program,
    programs: &Programs,
    (bindings, share): (Vec<Binding>, u32),
    line: &Line,
) -> Checked<Phase> {
    let (compiled, at, most) = (programs.get(table), &table.name, BatchUnit::MOST_VARIABLES);
    require!(!table.latch, at, "a phase always waits for an operator", "remove `latch`");
    require!(
        recorded(&compiled.code).count() <= most,
        at,
        "phase {at} has over {most} inputs and outputs",
        "move those that need not be in the record to VAR"
    );
    let own = |suffix: &str| bind::own(line, &unit.tag(format_args!("{at}.{suffix}")));
    let prompt = |Declared { name, text, span }| Prompt {
        name: name.into(),
        text,
        span: span.into(),
        point: own(name),
    };
    Ok(Phase {
        name: unit.tag(at),
        code: compiled.code.clone(),
        digest: compiled.digest,
        budget: table.max_instructions.map_or(share, u32::from),
        bindings,
        points: recorded(&compiled.code).map(|(at, it)| (at, own(&it.name))).collect(),
        prompts: prompts(&compiled.code).map(prompt).collect(),
        state: own("STATE"),
    })
}

/// Adds the unit to the line, once its phases are bound.
pub fn resolve(unit: &Unit<'_>, phases: Vec<Phase>, line: &mut Line) -> Checked<()> {
    let own = |suffix: &str| bind::own(line, &unit.tag(format_args!("BATCH.{suffix}")));
    let points = BatchPoints {
        hold: own("HOLD"),
        stop: own("STOP"),
        abort: own("ABORT"),
        restart: own("RESTART"),
        prompt: own("PROMPT"),
        answer: own("ANSWER"),
        by: std::array::from_fn(|nth| own(&name_after(FIRST_BY, nth as u32))),
        number: own("NUMBER"),
        state: own("STATE"),
        cause: own("CAUSE"),
    };
    let record = RecordRing { lines: own("LINES"), first: RecordRing::FAMILIES.map(own) };
    let recipes = unit.table.recipes.iter().map(|it| recipes::resolve(unit, it, &phases, line));
    let recipes = recipes.collect::<Checked<_>>()?;

    let by_itself = (points.cause, Comparison::Above, HoldCause::Ordered.code());
    let text = format!("The batch in {} has held itself, and waits for an operator", unit.name);
    line.alarms.push(bind::alarm(line, held_tag(unit), unit.gateway, by_itself, text));
    let own_alarms: Vec<_> =
        unit.table.alarms.iter().map(|it| unit.tag(&it.name)).chain([held_tag(unit)]).collect();
    let is_own = |&(_, alarm): &(usize, &Alarm)| own_alarms.contains(&alarm.name);
    let alarms = line.alarms.iter().enumerate().filter(is_own).map(|(at, _)| at).collect();

    let mut actuators = Vec::new();
    for table in &unit.table.actuators {
        let tags = Pattern::parse(&table.name)?;
        actuators.extend(tags.names().filter_map(|it| line.actuator_named(&unit.tag(it))));
    }
    let (name, gateway) = (unit.name.clone(), unit.gateway);
    let unit = BatchUnit { name, gateway, points, record, phases, recipes, actuators, alarms };
    line.batch_units.push(unit);
    Ok(())
}

/// A phase's inputs and outputs, by position.
fn recorded(code: &baton_logic::Program) -> impl Iterator<Item = (u32, &Variable)> {
    (0..).zip(code.variables()).filter(|(_, it)| matches!(it.role, Role::Input | Role::Output))
}

/// A variable of the type `PROMPT`, with its initial values.
struct Declared<'a> {
    name: &'a str,
    text: String,
    span: [f64; 2],
}

fn prompts(code: &baton_logic::Program) -> impl Iterator<Item = Declared<'_>> {
    let initial = code.initial();
    code.variables().iter().filter_map(move |variable| {
        let name = variable.name.strip_suffix(".Answered")?;
        let member = |member: &str| code.variable(&format!("{name}.{member}"));
        let span = [member("Low")?.number(&initial)?, member("High")?.number(&initial)?];
        Some(Declared { name, text: member("Text")?.text(&initial)?, span })
    })
}
