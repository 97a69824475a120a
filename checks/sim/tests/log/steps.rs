//! What the stories that are placed by hand have in common. Each has one line of three copies.

use std::time::Duration;

use baton_log::{Register, Replica, Status};
use baton_model::CopyId;
use baton_sim::log::{Plant, Setup};
use baton_sim::ms;

/// Time enough for any election, and for every copy to catch up after it.
pub const SETTLE: Duration = ms(5_000);

/// A line that has a leader, and its copies with that one first. With `TRACE` set, it prints every step.
pub fn line() -> (Plant, [CopyId; 3]) {
    line_with(Setup::default())
}

pub fn line_with(setup: Setup) -> (Plant, [CopyId; 3]) {
    let mut plant = Plant::new(setup, 1);
    if std::env::var_os("TRACE").is_some() {
        plant.trace();
    }
    plant.run_for(SETTLE);
    let copies = leader_first(&plant);
    (plant, copies)
}

pub fn leader_first(plant: &Plant) -> [CopyId; 3] {
    let leader = plant.leader(0).expect("the line has a leader").copy;
    [0, 1, 2].map(|nth| CopyId((leader.0 + nth) % 3))
}

pub fn replica(plant: &Plant, copy: CopyId) -> &Replica {
    plant.replica(copy).expect("it runs")
}

pub fn status(plant: &Plant, copy: CopyId) -> Status {
    replica(plant, copy).status()
}

pub fn value(plant: &Plant, copy: CopyId, register: u32) -> f64 {
    replica(plant, copy).state().at(Register(register)).value
}

/// Nothing that it sends arrives.
pub fn mute(plant: &mut Plant, copy: CopyId) {
    for other in plant.everyone() {
        plant.cut(copy, other.copy);
    }
}

pub fn isolate(plant: &mut Plant, copy: CopyId) {
    mute(plant, copy);
    for other in plant.everyone() {
        plant.cut(other, copy);
    }
}

/// Returns the value that it saved.
#[track_caller]
pub fn save(plant: &mut Plant, copy: CopyId, register: u32) -> f64 {
    let call = plant.write(copy, [register]);
    plant.run_until(SETTLE, |plant| plant.calls(0)[call].ended.is_some());
    let call = &plant.calls(0)[call];
    assert!(call.saved_after().is_some(), "a write is not saved: {:?}", call.answer);
    value(plant, copy, register)
}

#[track_caller]
pub fn expect_one_state(plant: &mut Plant) {
    plant.run_for(SETTLE);
    let marks = [0, 1, 2].map(|copy| replica(plant, CopyId(copy)).state().mark());
    assert!(marks.iter().all(|&it| it == marks[0]), "the copies have different states: {marks:?}");
}
