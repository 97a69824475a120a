//! The names of the values that are codes: a motor's trip, a program's stop, and a variable of an enumerated type.

use std::collections::BTreeMap;

use baton_logic::Kind;
use baton_model::{Line, Motor, PointId, Program, Stop};

use crate::Trip;

/// By value. A choice's are in the catalog, and are not here.
pub fn names(line: &Line, point: PointId) -> BTreeMap<i32, String> {
    if let Some(choices) = line.choices_of_parameter(point) {
        return choices;
    }
    let domain = line.catalog.domain(point);
    if !domain.is_whole || !domain.choices.is_empty() {
        return BTreeMap::new();
    }
    let motor = line.motors.iter().find(|it| [it.trip, it.locked].contains(&point));
    let of_programs = || line.programs.iter().find_map(|it| of_program(it, point));
    motor.map(trips).or_else(of_programs).unwrap_or_default()
}

/// That of one value, of a choice or of a code.
pub fn name(line: &Line, point: PointId, value: f64) -> Option<String> {
    let choice = line.catalog.domain(point).choices.get(value as usize).map(|&it| it.into());
    choice.or_else(|| names(line, point).remove(&(value as i32)))
}

fn trips(motor: &Motor) -> BTreeMap<i32, String> {
    use Trip::{FormerInterlock, FoundStopped, LockedOut, NotRunning, NotStopped, SafeState};
    let interlocks =
        (0..motor.interlocks.len()).flat_map(|at| [Trip::Interlock(at), Trip::BadReading(at)]);
    let trips = interlocks.chain([
        LockedOut,
        SafeState,
        FoundStopped,
        NotRunning,
        NotStopped,
        FormerInterlock,
    ]);
    let names = trips.map(|it| (it.value() as i32, crate::panel::in_words(motor, it).into()));
    names.chain([(0, "none".into())]).collect()
}

fn of_program(program: &Program, point: PointId) -> Option<BTreeMap<i32, String>> {
    if [program.fault, program.locked].contains(&point) {
        let stops = [Stop::ByHand, Stop::SafeState, Stop::MemoryLost];
        let names = stops.map(|it| (it.value() as i32, it.explain(&program.code).to_string()));
        return Some(names.into_iter().chain([(0, "none".into())]).collect());
    }
    let (variable, _) = program.variables().find(|it| it.1 == point)?;
    let Kind::Enumeration(members) = &variable.kind else { return None };
    Some(members.0.iter().map(|(name, value)| (*value, name.to_string())).collect())
}
