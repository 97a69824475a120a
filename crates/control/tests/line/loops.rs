//! One loop's modes, and what a successor makes of them. The feed flow's gain is 0.6, its span
//! 80 L/min and its setpoint 40, so a step to 48 moves its valve from 50% to 56%.

use crate::rig::{Rig, assert_near};

const VALVE: &str = "R01-FV101";

#[test]
fn a_setpoint_saved_during_a_takeover_acts_as_a_step() {
    let mut rig = Rig::new();
    rig.coast(1.0);
    rig.set("R01-FIC101.SP", 48.0);
    rig.take_over();
    rig.run(0.1);
    assert_near(rig.output(VALVE), 56.3, 0.1);
}

#[test]
fn a_step_already_made_is_not_repeated_from_old_hints() {
    let mut rig = Rig::new();
    let old = rig.hints();
    rig.set("R01-FIC101.SP", 48.0);
    rig.run(0.1);
    rig.take_over_with(&old);
    rig.run(0.1);
    assert_near(rig.output(VALVE), 56.6, 0.1);
}

#[test]
fn manual_holds_the_output_until_it_is_moved_and_auto_goes_on_from_there() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MAN", 5.0);
    rig.run(0.1);
    rig.set("R01-FIC101.MODE", 0.0);
    rig.run(5.0);
    assert_near(rig.output(VALVE), 50.0, 0.1);
    rig.set("R01-FIC101.MAN", 70.0);
    rig.run(20.0);
    assert_eq!(rig.output(VALVE), 70.0);
    rig.set("R01-FIC101.MODE", 1.0);
    rig.run(0.1);
    assert_near(rig.output(VALVE), 70.0, 1.0);
    rig.run(40.0);
    assert_near(rig.output(VALVE), 50.0, 0.1);
}

#[test]
fn a_successor_makes_a_new_manual_move_but_not_an_old_one() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MAN", 5.0);
    rig.run(0.1);
    rig.set("R01-FIC101.MODE", 0.0);
    for succeed in [Rig::take_over, Rig::restart] {
        succeed(&mut rig);
        rig.run(1.0);
        assert_near(rig.output(VALVE), 50.0, 0.1);
    }
    rig.set("R01-FIC101.MAN", 30.0);
    rig.take_over();
    rig.run(0.1);
    assert_eq!(rig.output(VALVE), 30.0);
}

#[test]
fn a_bad_measurement_holds_the_output_until_it_is_good_again() {
    let mut rig = Rig::new();
    let before = rig.output(VALVE);
    rig.force("R01-FT101", f32::NAN);
    rig.set("R01-FIC101.SP", 48.0);
    rig.run(10.0);
    assert_eq!(rig.output(VALVE), before);
    rig.release("R01-FT101");
    rig.run(0.1);
    assert_near(rig.output(VALVE), before, 0.5);
    rig.run(30.0);
    assert_near(rig.get("R01-FT101"), 48.0, 0.1);
}
