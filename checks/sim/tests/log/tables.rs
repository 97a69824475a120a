//! A survivor's writes, and their way into the log.

use baton_log::{Operation, Register, Trust};
use baton_sim::{Damage, ms};

use crate::steps::{SETTLE, expect_one_state, isolate, line, mute, replica, save, status, value};

#[test]
fn a_survivors_writes_outlast_its_power_and_lose_only_to_later_ones() {
    let (mut plant, [a, b, _]) = line();
    isolate(&mut plant, a);
    plant.write_alone(a, 1, &[(Register(0), -1.0), (Register(1), -1.0)]);
    plant.write_alone(a, 1, &[(Register(0), -2.0)]);
    plant.run_for(SETTLE);
    plant.kill(a, true);
    let later = save(&mut plant, b, 1);
    plant.mend_links();
    plant.start(a);
    expect_one_state(&mut plant);
    assert_eq!([0, 1].map(|register| value(&plant, b, register)), [-2.0, later]);
    assert!(replica(&plant, a).table().is_empty());
}

#[test]
fn an_earlier_survivor_that_returns_last_does_not_replace_a_later_one() {
    let (mut plant, [a, b, c]) = line();
    isolate(&mut plant, a);
    plant.write_alone(a, 1, &[(Register(0), -1.0)]);
    plant.write_alone(b, 2, &[(Register(0), -2.0)]);
    plant.run_for(SETTLE);
    plant.mend_links();
    expect_one_state(&mut plant);
    assert_eq!(value(&plant, c, 0), -2.0);
}

/// So it is when a reseed has given up the entry that declared the register.
#[test]
fn a_table_of_a_register_that_the_line_lacks_is_not_appended_for_ever() {
    let (mut plant, [_, b, _]) = line();
    plant.write_alone(b, 1, &[(Register(0), -1.0), (Register(9_999), -1.0)]);
    plant.run_for(ms(1_000));
    let entries = status(&plant, b).tip.index;
    assert!(entries <= 1, "one table has taken {entries} entries in a second");
}

#[test]
fn a_write_that_was_given_up_does_not_replace_a_later_table() {
    let (mut plant, [a, b, c]) = line();
    mute(&mut plant, b);
    let held_up = plant.record(|plant| {
        let call = plant.write(b, [0]);
        plant.hang_up(0, call);
    });
    plant.mend_links();
    plant.run_for(ms(1));
    plant.write_alone(c, 1, &[(Register(0), -1.0)]);
    plant.run_for(ms(100));
    assert_eq!(value(&plant, a, 0), -1.0);
    for it in held_up.iter() {
        plant.replay(it);
    }
    expect_one_state(&mut plant);
    assert_eq!(value(&plant, a, 0), -1.0, "a write that was given up has replaced a table");
}

#[test]
fn a_table_does_not_land_on_another_point_that_a_reseeded_line_gave_its_number() {
    let (mut plant, [a, b, c]) = line();
    let declare = |name: &str| Operation::Declare(vec![name.into()]).into();
    isolate(&mut plant, b);
    plant.submit(a, declare("valve"), ms(2_000));
    plant.run_for(ms(500));
    plant.mend_links();
    isolate(&mut plant, a);
    plant.kill(c, true);
    let valve = replica(&plant, a).state().register("valve").expect("it is declared");
    plant.write_alone(a, 1, &[(valve, -1.0)]);
    plant.damage(c, Damage::Empty);
    plant.start(c);
    plant.run_for(SETTLE);
    plant.relax(b, Trust::Reseed(2));
    plant.run_for(SETTLE);
    plant.submit(b, declare("heater"), ms(2_000));
    plant.run_for(ms(500));
    plant.mend_links();
    expect_one_state(&mut plant);
    let heater = replica(&plant, b).state().register("heater").expect("it is declared");
    assert_eq!(value(&plant, b, heater.0), 0.0, "one point has taken another's value");
}
