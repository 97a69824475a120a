//! Each unit's graphic, and the tags that its names stand for.

mod svg;

use std::collections::BTreeMap;
use std::sync::Arc;

use super::error::{Checked, Mistake};
use super::programs;
use super::scope::Unit;
use crate::{Graphic, Line};
use svg::{Binding, Drawing};

pub fn resolve(
    units: &[Unit<'_>],
    files: &BTreeMap<String, String>,
    line: &mut Line,
) -> Checked<()> {
    let mut mistakes = Vec::new();
    for family in units.chunk_by(|one, other| std::ptr::eq(one.table, other.table)) {
        let Some(path) = &family[0].table.graphic else { continue };
        let source = programs::source(path, files)?;
        let Drawing { root, bindings, mut faults, .. } = Drawing::read(source.text);
        if let Some(drawing) = root.map(Arc::new) {
            for unit in family {
                let (tags, points, actuators) = Default::default();
                let mut graphic = Graphic {
                    unit: unit.name.clone(),
                    drawing: drawing.clone(),
                    tags,
                    points,
                    actuators,
                };
                faults.extend(
                    bindings.iter().filter_map(|it| bind(unit, line, it, &mut graphic).err()),
                );
                line.graphics.push(graphic);
            }
        }
        mistakes.extend(faults.into_iter().map(|(offset, message)| {
            let before = &source.text[..source.text.floor_char_boundary(offset)];
            let column = before.chars().rev().take_while(|&c| c != '\n').count() as u32 + 1;
            let line = before.matches('\n').count() as u32 + 1;
            baton_logic::Mistake { file: source.name.into(), line, column, message }
        }));
    }
    Mistake::in_programs(mistakes)
}

fn bind(
    unit: &Unit<'_>,
    line: &Line,
    binding: &Binding,
    graphic: &mut Graphic,
) -> Result<(), svg::Fault> {
    let Binding { offset, attribute, name } = binding;
    let is_readable = |tag: &str| line.binding(tag).is_some();
    let has_faceplate = |tag: &str| {
        line.loops.iter().any(|it| it.name == tag) || line.motors.iter().any(|it| it.name == tag)
    };
    let (what, fits): (_, &dyn Fn(&str) -> bool) = match *attribute {
        svg::ALARM => ("alarm", &|tag| line.alarms.iter().any(|it| it.name == tag)),
        svg::OPEN => ("loop, point or actuator", &|tag| has_faceplate(tag) || is_readable(tag)),
        _ => ("point or actuator", &is_readable),
    };
    let tag =
        [unit.tag(name), name.clone()].into_iter().find(|tag| fits(tag)).ok_or_else(|| {
            let problem = format!("unit {} has no {what} `{}`", unit.name, name.escape_debug());
            (*offset, format!("{problem}; declare it, or write the full tag of another unit's"))
        })?;
    match line.binding(&tag).filter(|_| graphic.tags.values().all(|it| *it != tag)) {
        Some(crate::Binding::Point(id)) => graphic.points.push(id),
        Some(crate::Binding::Actuator(id)) => graphic.actuators.push(id),
        None => {}
    }
    graphic.tags.insert(name.clone(), tag);
    Ok(())
}
