//! The merged files, as the state that the log begins with.

use baton_log::{Cell, Dose, State};
use baton_model::{ActionId, Epoch, Line, NodeId, SanityLimit};
use baton_points::registers;

use crate::merge::Merged;
use crate::old::{Entry, Name};

/// It has a register for all that the line has, so that a survivor can write before there has been a leader.
pub fn state(line: &Line, merged: &Merged) -> State {
    let values = merged.values.iter().filter_map(|(name, &cell)| {
        let value = if matches!(name, Name::Point(_)) {
            cell.value
        } else {
            f64::from_bits(cell.version.0)
        };
        Some((register_name(name)?, Cell { value, ..cell }))
    });
    // A proposal that was not known to be saved may have been. Its stamp is from a life of its gateway that is over,
    // so it cannot run now, and the gateway's log says whether it did.
    let actions = merged.actions.iter().filter_map(|(id, (entry, age))| match entry {
        Entry::Saved { action, outcome } => Some((id, action, *outcome, *age)),
        Entry::Open { proposal, .. } => Some((id, &proposal.as_ref()?.1, None, *age)),
    });
    let actuators = actions.clone().filter_map(|it| register_name(&it.1.actuator));
    let blank = registers::first_state(line, |_| Cell::default());
    let names = blank.names().map(|it| it.0.to_owned());
    let unwritten = actuators.chain(names).map(|name| (name, Cell::default()));
    let state = State::first(line.roster(), values.chain(unwritten));
    let doses = actions.filter_map(|(id, action, outcome, age)| {
        let actuator = state.register(&register_name(&action.actuator)?)?;
        let dose =
            Dose { actuator, value: action.value, duration: action.duration, stamp: action.stamp };
        Some((ActionId(id.clone()), dose, outcome, age))
    });
    let doses = doses.collect();
    state.with_actions(doses)
}

/// The highest epoch that the points name.
pub fn newest_epoch(merged: &Merged) -> Epoch {
    let computed = merged.values.iter().filter(|(name, _)| matches!(name, Name::Epoch(_)));
    let reseeded = Epoch::of_generation(merged.reseed).min(SanityLimit::HALFWAY);
    computed.map(|(_, cell)| Epoch(cell.version.0)).fold(reseeded, Epoch::max)
}

/// A ceiling above `newest`, each node's old ceiling or fence, and any token in their eras.
pub fn ceiling(line: &Line, newest: Epoch, found: &[(NodeId, Option<Epoch>)]) -> Epoch {
    let highest = found.iter().filter_map(|it| it.1).fold(newest, Epoch::max);
    let lost = found.iter().filter(|it| matches!(it, (NodeId::Copy(_), None))).count();
    match highest {
        Epoch::NONE => Epoch::NONE,
        // Those copies may have elected any epoch of this generation by themselves.
        _ if lost >= line.roster().copies.majority() => {
            Epoch::of_generation(highest.generation() + 1).past_tokens()
        }
        _ => highest.next_era().past_tokens(),
    }
}

/// The reseed that the log's first view comes after. That makes the copies ask the gateways for ids that they may lack,
/// which is due only while the old ledger said so, by an entry under the empty id. Gateways keep the number either way.
pub fn reseed(merged: &Merged) -> u32 {
    if merged.actions.contains_key("") { merged.reseed } else { 0 }
}

fn register_name(name: &Name) -> Option<String> {
    match name {
        Name::Point(name) => Some(name.clone()),
        Name::Incarnation(gateway) => Some(registers::incarnation(gateway)),
        Name::Epoch(gateway) => Some(registers::epoch(gateway)),
        Name::Actuator(name) => Some(registers::actuator(name)),
        // An order's date is from a life of its gateway that is over. With no date, it starts nothing.
        Name::Issued(_) => None,
    }
}
