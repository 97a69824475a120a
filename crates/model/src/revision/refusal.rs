//! The changes that a running line cannot make in one revision.

use crate::{ConfigError, Line, Member, NodeId, Timing};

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
        "too few copies would stay for a majority: {staying} of {of}; change fewer copies in each revision"
    )]
    NoMajority { staying: usize, of: usize },
    #[error(
        "only {serving} of {of} copies would be serving, which is no majority; bring the others back first"
    )]
    TooFewServing { serving: usize, of: usize },
    #[error(
        "{0} would have another address, port or partner; add a node of another name in one revision, \
         and remove {0} in the next"
    )]
    MovedNode(String),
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
    check_nodes(old, new)?;
    check_outputs(old, new)
}

fn check_nodes(old: &Line, new: &Line) -> Result<(), Refusal> {
    let members = old.members();
    let has_moved = |it: &Member| members.iter().any(|was| was.name == it.name && was != it);
    if let Some(moved) = new.members().into_iter().find(has_moved) {
        return Err(Refusal::MovedNode(moved.name));
    }
    for gateway in new.roster().gateway_ids() {
        let name = new.name_of(gateway);
        if let Some(NodeId::Gateway(was)) = old.node_named(name)
            && old.name_of(old.section_of(was)) != new.name_of(new.section_of(gateway))
        {
            return Err(Refusal::MovedNode(name.into()));
        }
    }
    let staying = old.copies.iter().filter(|it| new.node_named(&it.name).is_some()).count();
    let of = old.copies.len().max(new.copies.len());
    if 2 * staying > of { Ok(()) } else { Err(Refusal::NoMajority { staying, of }) }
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
