//! Which outputs would move, and where that cannot be told.

use std::collections::BTreeSet;

use baton_control::Trip;
use baton_model::{
    ActuatorId, BatchUnit, Binding, Command, Keeping, Line, Motor, Phase, Program, ROUNDING,
    Recipe, Whereabouts,
};
use serde::Serialize;

use super::{Fate, Present, Value};
use crate::trial::Trial;

/// An output that the revision would move.
#[derive(Debug, PartialEq, Serialize)]
pub struct Move {
    /// Its tag.
    pub actuator: String,
    /// Where it would otherwise be, in percent, unless it is new.
    pub from: Option<f64>,
    /// Where it would go.
    pub to: f64,
}

impl Move {
    /// A measurement's noise alone can change a loop's forecast by some percent.
    const NOISE: f64 = 10.0;

    /// Whether someone who has agreed to those moves, of an earlier plan, should be asked again.
    pub fn goes_beyond(&self, agreed: &[Self]) -> bool {
        let rises = |it: &Self| it.from.map(|from| it.to > from);
        let is_slight =
            self.to > 0.0 && self.from.is_some_and(|it| (self.to - it).abs() < Self::NOISE);
        !is_slight
            && !agreed.iter().any(|it| it.actuator == self.actuator && rises(it) == rises(self))
    }
}

/// Something that a plan's list of moves does not cover.
#[derive(Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// Control reads this sensor, which is new, is read in a new way, or has no good reading.
    Reading(String),
    /// This program or phase, or a setting of it, is new or changed. It assigns to these actuators and points.
    Program(String, Vec<String>),
    /// This motor is tripped or locked out, and goes. Under another tag it would be free to start.
    LostTrip(String),
    /// This motor stays tripped, by an interlock whose number is now another's.
    RenumberedTrip(String),
    /// This motor is new, or comes back, with a command to run. A revision is no order to start.
    Unstarted(String),
    /// This unit is making a batch whose recipe changes or goes, and which finishes on the old one.
    OldRecipe(String),
    /// It is not known whether this unit is making a batch, and what that would stand on changes.
    UnknownBatch(String),
    /// This actuator is new to an address that the line has not written, and goes on from whatever is found there.
    Unfound(String),
    /// No copy has given the state of this gateway's blocks.
    NoState(String),
    /// This point goes from the one unit to the other, and a stopped or absent copy may have a value for it.
    Unconverted(String, [String; 2]),
}

/// An actuator that goes is put in its safe state, unless another takes its terminal over. A new one is listed unless it would be in its own.
pub fn moves((old, twin): (&Line, &Trial), (new, revised): (&Line, &Trial)) -> Vec<Move> {
    let at = |line: &Line, trial: &Trial, tag: &str| {
        trial.read(Binding::Actuator(line.actuator_named(tag)?))
    };
    let gone = old.actuators.iter().filter(|it| new.actuator_named(&it.name).is_none());
    let vacated = Keeping(old, new).vacated();
    let heirs = |tag| revised.read(Binding::Actuator(vacated.get(&old.actuator_named(tag)?)?.1?));
    let moves = new.actuators.iter().chain(gone).filter_map(|it| {
        let (from, safe) = (at(old, twin, &it.name), it.fallback().map(f64::from));
        let to = at(new, revised, &it.name).or_else(|| heirs(&it.name)).or(safe)?;
        let is_elsewhere = from.or(safe).is_none_or(|from| (to - from).abs() > ROUNDING.into());
        is_elsewhere.then(|| Move { actuator: it.name.clone(), from, to })
    });
    moves.collect()
}

pub fn doubts(old: &Line, new: &Line, present: &Present, values: &[Value]) -> Vec<Doubt> {
    let inputs =
        new.gateways.iter().flat_map(|it| &it.inputs).map(|&id| (id, new.catalog.point(id).name));
    let unread = inputs.filter(|&(id, tag)| {
        old.catalog
            .find(tag)
            .map(|was| (old.channel_of(was), old.catalog.unit(was), old.catalog.span(was)))
            != Some((new.channel_of(id), new.catalog.unit(id), new.catalog.span(id)))
            || present.value(new, id).is_none()
    });
    let moved = BTreeSet::from_iter(
        values.iter().filter(|it| !matches!(it.fate, Fate::Overrides(_))).map(|it| &*it.point),
    );
    let changed = new.programs.iter().filter(|it| {
        let is_same = |was: &Program| was.name == it.name && essence(old, was) == essence(new, it);
        !old.programs.iter().any(is_same)
            || it.settings(&new.catalog).any(|id| moved.contains(new.catalog.point(id).name))
    });
    let tag = |target| match target {
        Binding::Point(id) => new.catalog.point(id).name.to_owned(),
        Binding::Actuator(ActuatorId(id)) => new.actuators[usize::from(id)].name.clone(),
    };
    let unstarted = unstarted(old, new, present).map(|it| Doubt::Unstarted(it.name.clone()));
    let unfound =
        Keeping(old, new).found(|_| 0.0).into_iter().filter(|it| it.1 == Whereabouts::Unknown);
    let sections = old.sections().filter(|&it| !old.actuators_of(it).is_empty());
    let unknown =
        sections.map(|it| old.name_of(it)).filter(|&it| !present.control.sections.contains_key(it));
    (unread.map(|(_, tag)| Doubt::Reading(tag.into())))
        .chain(changed.map(|it| Doubt::Program(it.name.clone(), it.targets().map(tag).collect())))
        .chain(
            old.motors
                .iter()
                .filter_map(|was| of_trip(was, new, Trip::of(present.value(old, was.trip)?)?)),
        )
        .chain(unstarted)
        .chain(super::values::unknown(old, new, present))
        .chain(unfound.map(|it| Doubt::Unfound(tag(Binding::Actuator(it.0)))))
        .chain(unknown.map(|it| Doubt::NoState(it.into())))
        .chain(
            changed_phases(old, new)
                .map(|(name, it)| Doubt::Program(name, it.targets().map(tag).collect())),
        )
        .chain(old.batch_units.iter().filter_map(|was| of_batch((old, was), new, present)))
        .collect()
}

/// The added motors whose command, the file's or one saved earlier, is to run.
pub fn unstarted<'a>(
    old: &Line,
    new: &'a Line,
    present: &Present,
) -> impl Iterator<Item = &'a Motor> {
    new.motors.iter().filter(move |it| {
        let command = present.value(new, it.command).unwrap_or(new.catalog.initial(it.command));
        command == Command::Run.value() && !old.motors.iter().any(|was| was.name == it.name)
    })
}

fn essence(line: &Line, it: &Program) -> String {
    line.spell(&(it.digest, it.budget, &it.bindings, &it.owns, line.name_of(it.gateway)))
}

/// Each with its tag.
fn changed_phases<'a>(old: &'a Line, new: &'a Line) -> impl Iterator<Item = (String, &'a Phase)> {
    let all = |line: &'a Line| {
        line.batch_units
            .iter()
            .flat_map(|unit| unit.own_phases().map(|it| (format!("{}-{}", unit.name, it.name), it)))
    };
    let essence = |line: &Line, (tag, it): &(String, &Phase)| {
        line.spell(&(
            tag,
            it.digest,
            it.budget,
            &it.bindings,
            &it.equipment,
            it.through_hold,
            &it.on,
        ))
    };
    let before = BTreeSet::from_iter(all(old).map(|it| essence(old, &it)));
    all(new).filter(move |it| !before.contains(&essence(new, it)))
}

fn of_batch((old, was): (&Line, &BatchUnit), new: &Line, present: &Present) -> Option<Doubt> {
    let now = new.batch_units.iter().find(|it| it.name == was.name);
    if let Some(running) = was.recipe_in_use(|point| present.value(old, point)) {
        let mut recipes = now.iter().flat_map(|unit| &unit.recipes);
        let is_same = |it: &Recipe| (&it.name, it.digest) == (&running.name, running.digest);
        return (!recipes.any(is_same)).then(|| Doubt::OldRecipe(was.name.clone()));
    }
    // A running line refuses this, unless it knows that there is no batch.
    let is_unknown = present.value(old, was.points.state).is_none() && !was.recipes.is_empty();
    let is_at_risk = is_unknown && Keeping(old, new).moved_footing(was).is_some();
    is_at_risk.then(|| Doubt::UnknownBatch(was.name.clone()))
}

fn of_trip(was: &Motor, new: &Line, trip: Trip) -> Option<Doubt> {
    let Some(motor) = new.motors.iter().find(|it| it.name == was.name) else {
        return Some(Doubt::LostTrip(was.name.clone()));
    };
    let cause = was.interlocks.get(trip.interlock()?)?;
    let stays = motor.interlocks.iter().any(|interlock| interlock.text == cause.text);
    (!stays).then(|| Doubt::RenumberedTrip(was.name.clone()))
}
