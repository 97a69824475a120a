//! A unit's recipes can run the phases of the units that it `uses`. `journal/decisions/a-recipe-spans-units.md` has the reasons.

use super::super::error::{Checked, Mistake, require};
use super::super::file::Name;
use super::super::scope::Unit;
use super::bind::check_size;
use crate::{BatchUnit, BlockId, Line, Phase};

/// Call this once each phase has its equipment.
pub fn resolve(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    for unit in units {
        let needed = unit.table.phases.iter().flat_map(|phase| &phase.needs);
        for name in unit.table.uses.iter().chain(needed) {
            check_near(unit, units, name)?;
        }
    }
    let makers = Vec::from_iter(units.iter().filter(|unit| unit.table.makes_batches()));
    for (position, unit) in makers.iter().enumerate() {
        let mut uses = Vec::from_iter(&unit.table.uses);
        // A batch has all of a unit that one of its phases needs.
        for needed in unit.table.phases.iter().flat_map(|phase| &phase.needs) {
            if !unit.table.recipes.is_empty() && !uses.contains(&needed) {
                uses.push(needed);
            }
        }
        line.batch_units[position].uses = uses.iter().map(|it| it.get_ref().clone()).collect();
        for name in uses {
            borrow(position, name, line)?;
            check_size(name, unit.gateway, line)?;
        }
    }
    for (unit, batch) in makers.iter().zip(&line.batch_units) {
        check_owns(&unit.table.name, batch, line)?;
        for (table, phase) in unit.table.phases.iter().zip(&batch.phases) {
            check_needs(&table.name, phase, batch, line)?;
        }
    }
    Ok(())
}

/// One step of one gateway decides who has a unit, and holds a whole batch.
fn check_near(unit: &Unit<'_>, units: &[Unit<'_>], name: &Name) -> Checked<()> {
    let ours = &unit.name;
    let Some(other) = units.iter().find(|other| other.name == *name.get_ref()) else {
        return Err(Mistake::at(
            name,
            format!("there is no unit `{name}`"),
            "name one of this line's",
        ));
    };
    require!(other.name != *ours, name, "a batch of {ours} always has {ours}", "remove it");
    require!(
        unit.table.makes_batches(),
        name,
        "unit {ours} has no recipe that could use {name}",
        "remove `uses`"
    );
    require!(
        other.gateway == unit.gateway,
        name,
        "{name} is behind another gateway than {ours}, so one hold could not stop both in the same cycle",
        "move it to the gateway or pair of {ours}, or give it a recipe of its own"
    );
    require!(
        unit.table.uses.iter().filter(|used| *used == name).count() <= 1,
        name,
        "{ours} uses {name} twice",
        "remove one"
    );
    Ok(())
}

/// The unit at this position gets the phases of the one named, but for those that need a unit which it cannot have.
fn borrow(position: usize, name: &Name, line: &mut Line) -> Checked<()> {
    let Some(lender) = line.batch_units.iter().find(|it| it.name == *name.get_ref()).cloned()
    else {
        return Ok(());
    };
    let state = lender.points.state;
    let reads_it = |it: &crate::Described| it.readings.iter().any(|it| it.point == state);
    let is_read = line.every_block().any(|block| {
        let is_anothers =
            matches!(block.id, BlockId::Batch(at) if line.batch_units[at].name != lender.name);
        !is_anothers && reads_it(&block)
    });
    let unit = &mut line.batch_units[position];
    let ours = unit.name.clone();
    require!(
        !is_read,
        name,
        "something goes by {name}-BATCH.STATE, which says nothing of a batch of {ours} in {name}",
        "have it go by a phase's `.STATE`"
    );
    for phase in lender.own_phases() {
        if phase.needs.iter().any(|needed| *needed != ours && !unit.uses.contains(needed)) {
            continue;
        }
        let (borrowed, most) = (format!("{name}.{}", phase.name), BatchUnit::LONGEST_NAME);
        require!(
            borrowed.len() <= most,
            name,
            "`{borrowed}` is too long for a batch's record",
            "keep it to {most} characters"
        );
        unit.phases.push(Phase { name: borrowed, ..phase.clone() });
    }
    for request in lender.requests {
        if unit.requests.iter().all(|ours| ours.point != request.point) {
            unit.requests.push(request);
        }
    }
    let (called, most) =
        (unit.phases.iter().filter(|it| !it.on.is_empty()), BatchUnit::MOST_CALLED);
    require!(
        called.count() <= most,
        name,
        "with those of {name}, too many phases of a batch of {ours} have `on`",
        "keep to {most} in all"
    );
    Ok(())
}

/// An actuator comes with the unit that declares it.
fn check_owns(at: &Name, batch: &BatchUnit, line: &Line) -> Checked<()> {
    for &id in &batch.owns {
        let tag = &line.actuators[id.index()].name;
        let Some(name) = line.vessel_of(tag) else { continue };
        require!(
            batch.name == name
                || batch.uses.iter().any(|used| used == name)
                || !line.shared_units(batch.gateway).contains(name),
            at,
            "unit {at} owns {tag}, though another batch may have {name}",
            "add {name} to `uses`, or move it to the `owns` of {name}"
        );
    }
    Ok(())
}

/// A phase must not fill or drain a unit that another batch may have.
fn check_needs(at: &Name, phase: &Phase, batch: &BatchUnit, line: &Line) -> Checked<()> {
    require!(
        phase.on.is_empty() || phase.needs.is_empty(),
        at,
        "phase {at} has `on`, so it cannot wait for another unit",
        "remove `needs`"
    );
    let (shared, moved) = (line.shared_units(batch.gateway), line.moved_by(batch, phase));
    for other in line.batch_units.iter().filter(|it| shared.contains(&*it.name)) {
        let name = &other.name;
        let Some(id) = other.actuators.iter().find(|id| moved.contains(id)) else {
            continue;
        };
        let tag = &line.actuators[id.index()].name;
        require!(
            *name == phase.unit || phase.needs.contains(name),
            at,
            "phase {at} can move {tag}, though another batch may have {name}",
            "write needs = [\"{name}\"], or declare that actuator in a unit of its own, as a header's are"
        );
    }
    Ok(())
}
