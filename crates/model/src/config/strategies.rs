//! Connects each loop that has no output of its own to the loops that use it, and finds where every loop ends.

use super::error::{Checked, Mistake, require};
use super::file::Name;
use super::scope::Unit;
use crate::{Line, Loop, Remote, Target};

pub fn connect(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    let tables: Vec<_> = units.iter().flat_map(|unit| &unit.table.loops).collect();
    for (at, table) in tables.iter().enumerate() {
        line.loops[at].target = target(&line.loops, at, &table.name)?;
    }
    for (at, table) in tables.iter().enumerate() {
        let below = |it: &&Loop| it.target.loops().first().map(|&at| &line.loops[at]);
        let chain = std::iter::successors(Some(&line.loops[at]), below).take(tables.len() + 1);
        let Some(Target::Legs(legs)) = chain.clone().last().map(|it| &it.target) else {
            let remedy = "end it in a loop that has `actuator` or `split`";
            return Err(Mistake::at(&table.name, "this cascade never reaches an actuator", remedy));
        };
        require!(
            !table.latch
                || chain.clone().all(|it| matches!(it.target, Target::Legs(_) | Target::Inner(_))),
            &table.name,
            "a loop that feeds a selector or followers does not see the safe state, so it cannot latch",
            "give `latch` to the loops that have the actuators"
        );
        let actuator = legs[0].actuator;
        // A master stays with its unit, so that it outlives the gateway of any one follower.
        let master = chain.clone().find(|it| matches!(it.target, Target::Followers(_)));
        let gateway = master.map_or(line.actuators[actuator.index()].gateway, |it| it.gateway);
        (line.loops[at].actuator, line.loops[at].gateway) = (actuator, gateway);
    }
    Ok(())
}

fn target(loops: &[Loop], at: usize, name: &Name) -> Checked<Target> {
    let Loop { name: tag, points, target, .. } = &loops[at];
    let positions = |uses: &dyn Fn(&Loop) -> bool| {
        Vec::from_iter((0..loops.len()).filter(|&at| uses(&loops[at])))
    };
    let followers = positions(
        &|it| matches!(it.remote, Some(Remote::Master { output, .. }) if output == points.output),
    );
    if !matches!(target, Target::Followers(_)) {
        require!(
            followers.is_empty(),
            name,
            "{tag} is another loop's master, but has an output of its own",
            "remove that output, or give the other loop `setpoint_from = \"{tag}.OUT\"`"
        );
        return Ok(target.clone());
    }
    let selectors = positions(&|it| it.rivals.iter().any(|&(_, rival)| rival == points.output));
    match (&followers[..], &selectors[..]) {
        ([_, ..], []) => Ok(Target::Followers(followers)),
        ([], &[selector]) => Ok(Target::Selector(selector)),
        _ => {
            let remedy = "give it exactly one of `actuator`, `split` and `cascade`, or name it as other \
                          loops' `master`, or in one loop's `select_low` or `select_high`";
            Err(Mistake::at(name, format!("{tag} needs one output"), remedy).for_want_of(&[
                "master",
                "select_low",
                "select_high",
            ]))
        }
    }
}
