//! The changes that a running line cannot make in one revision.

use std::collections::BTreeSet;

use super::nodes::Place;
use super::readings::check_kinds;
use crate::{ConfigError, Line, Timing};

/// Why a file cannot be a line's next revision.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Refusal {
    #[error(transparent)]
    Invalid(#[from] ConfigError),
    #[error(
        "this file is for {theirs}, and the line is {ours}; choose that line, or correct `name`"
    )]
    AnotherLine { ours: String, theirs: String },
    #[error(
        "too few copies would stay for a majority: {staying} of {of}; nothing was changed: add, remove or move fewer copies at a time"
    )]
    NoMajority { staying: usize, of: usize },
    #[error(
        "only {serving} of {of} copies would be serving, which is no majority; nothing was changed: bring the others back first"
    )]
    TooFewServing { serving: usize, of: usize },
    #[error(
        "the file's {new} would take the name or a port of the line's {old}, which is another kind of node, or has \
         another part; remove {old} first, or give {new} a name and an address of its own"
    )]
    Clash { old: String, new: String },
    #[error(
        "nodes are added, removed and moved only while the line runs ({0}); put them back, or start the line and apply the file then"
    )]
    Nodes(String),
    #[error(
        "{what} would move from {from} to {to}, and both could then write it; remove it in one \
         revision, and add it in the next"
    )]
    MovedOutput { what: String, from: String, to: String },
    #[error(
        "of `timing`, only `hold_ms` and `max_settings_age_ms` can change while the line runs; put \
         the others back, or stop the line and add `--stopped`"
    )]
    Timing,
    #[error(
        "{point} can hold {choice} as the number {number}, which would no longer stand for it; nothing was \
         changed: add new members at the end, or keep the numbers, as in `{choice} := {number}`"
    )]
    Choice { point: String, choice: String, number: i32 },
    #[error(
        "the batch in {unit} was started with {parameter}, which would be removed, renamed or given another \
         unit; nothing was changed: let the batch finish, or stop it, and apply again"
    )]
    Parameter { unit: String, parameter: String },
    #[error(
        "{unit} may be making a batch, whose phases go by {tag}, which would be given another unit; nothing was \
         changed: let the batch finish, or stop it, and apply again while its gateway runs"
    )]
    Rescaled { unit: String, tag: String },
    #[error(
        "{unit} may be making a batch that can have {vessel}, and the file changes which units or phases need that; nothing \
         was changed: let the batch finish, or stop it, and apply again while its gateway runs"
    )]
    Vessel { unit: String, vessel: String },
    #[error(
        "{unit} may be making a batch, and the file changes {what}; nothing was changed: let the batch finish, and apply \
         again while its gateway runs; or add a phase under a new name, and run that by hand"
    )]
    Footing { unit: String, what: String },
    #[error(
        "an unfinished batch may have been started with {0}, which would be removed, renamed or given another \
         unit; nothing was changed: start the line, and make that change then"
    )]
    ParameterWhileStopped(String),
    #[error(
        "{0} would come back with a saved number, and no record says which choice that stood for; nothing was \
         changed: start the line, and make that change then"
    )]
    ChoiceWhileStopped(String),
    #[error(
        "{0} is forced, and would have another unit; nothing was changed: release it, and apply again"
    )]
    Forced(String),
    #[error(
        "{0} would change between a written point and a measured or computed one, whose versions have no common order; \
         nothing was changed: give the new point another tag"
    )]
    Kind(String),
}

pub fn check(old: &Line, new: &Line) -> Result<(), Refusal> {
    if old.name != new.name {
        return Err(Refusal::AnotherLine { ours: old.name.clone(), theirs: new.name.clone() });
    }
    // One node's safety rests on the others' having the same lease, and every timer counts in cycles.
    let Timing { hold, max_settings_age, .. } = old.timing;
    if old.timing != (Timing { hold, max_settings_age, ..new.timing }) {
        return Err(Refusal::Timing);
    }

    check_kinds(old, new)?;
    check_outputs(old, new)
}

pub fn check_same_nodes(old: &Line, new: &Line) -> Result<(), Refusal> {
    let [was, now] = [old, new]
        .map(|line| Vec::from_iter(line.roster().node_ids().map(|it| Place::of(line, it))));
    let is_in = |all: &[Place], one: &Place| {
        all.iter().any(|it| it.is(one) && it.partner_of == one.partner_of)
    };
    let changed = was.iter().chain(&now).filter(|it| !(is_in(&was, it) && is_in(&now, it)));
    let changed = Vec::from_iter(BTreeSet::from_iter(changed.map(|it| &*it.name)));
    if changed.is_empty() { Ok(()) } else { Err(Refusal::Nodes(changed.join(", "))) }
}

/// Gateways change over one by one, and the old one may be last.
fn check_outputs(old: &Line, new: &Line) -> Result<(), Refusal> {
    let actuators = old.actuators.iter().filter_map(|was| {
        let now = &new.actuators[new.actuator_named(&was.name)?.index()];
        Some((&was.name, old.name_of(was.gateway), new.name_of(now.gateway)))
    });
    let pairs = old
        .roster()
        .gateway_ids()
        .flat_map(|from| new.roster().gateway_ids().map(move |to| (from, to)));
    let devices = pairs.filter_map(|(from, to)| {
        Some((&old.device_also_behind(from, new, to)?.name, old.name_of(from), new.name_of(to)))
    });
    match actuators.chain(devices).find(|(_, from, to)| from != to) {
        Some((what, from, to)) => {
            Err(Refusal::MovedOutput { what: what.clone(), from: from.into(), to: to.into() })
        }
        None => Ok(()),
    }
}
