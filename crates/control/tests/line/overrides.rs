//! What goes round the log stands until the log ends it, and is never a new order.

use baton_model::OverrideKind;

use crate::rig::Rig;

const CMD: &str = "T-M.CMD";
const BLOCK: &str = "T-Block";
const FOLLOWED: &str = "T-Open";

const UNIT: &str = "
    points = [{ name = 'Block', span = [0, 1] }, { name = 'Open', span = [0, 100] }]
    actuators = [{ name = 'M', safe = 0 }, { name = 'V', safe = 0, follows = 'Open' }]
    motors = [{ actuator = 'M', interlocks = ['Block > 0.5'] }]";

fn soon(rig: &mut Rig, actuator: &str) -> f32 {
    rig.run(1.0);
    rig.output(actuator)
}

#[test]
fn a_stop_outlasts_entries_until_the_log_ends_it_and_then_needs_a_new_start() {
    let mut rig = Rig::unit(UNIT);
    rig.set(CMD, 1.0);
    assert_eq!(soon(&mut rig, "T-M"), 100.0);
    let stop = rig.go_round(CMD, 0.0);
    assert_eq!(soon(&mut rig, "T-M"), 0.0);
    rig.take_over();
    rig.set(CMD, 1.0);
    assert_eq!(soon(&mut rig, "T-M"), 0.0);
    assert_eq!(rig.override_of(CMD).map(|it| it.kind), Some(OverrideKind::Stop));
    rig.end(&stop);
    assert_eq!(soon(&mut rig, "T-M"), 0.0);
    assert_eq!(rig.override_of(CMD), None);
    rig.set(CMD, 1.0);
    assert_eq!(soon(&mut rig, "T-M"), 100.0);
}

#[test]
fn any_other_override_ends_at_a_clients_entry_and_at_no_timer() {
    let mut rig = Rig::unit(UNIT);
    rig.go_round(FOLLOWED, 30.0);
    rig.run(0.1);
    rig.take_over();
    rig.run(60.0);
    assert_eq!(rig.output("T-V"), 30.0);
    rig.set(FOLLOWED, 20.0);
    assert_eq!(soon(&mut rig, "T-V"), 20.0);
    assert_eq!(rig.override_of(FOLLOWED), None);
}

#[test]
fn a_missed_start_meets_an_unsaved_interlock_that_ends_in_the_same_step() {
    let mut rig = Rig::unit(UNIT);
    let interlock = rig.go_round(BLOCK, 1.0);
    rig.run(0.5);
    rig.set_together(&[(CMD, 1.0)], 1.0);
    rig.set(BLOCK, 0.0);
    rig.end(&interlock);
    assert_eq!(soon(&mut rig, "T-M"), 0.0);
    assert_eq!(rig.override_of(BLOCK), None);
}

#[test]
fn a_start_that_follows_the_end_of_an_unsaved_interlock_counts() {
    let mut rig = Rig::unit(UNIT);
    let interlock = rig.go_round(BLOCK, 1.0);
    rig.run(0.5);
    rig.end(&interlock);
    rig.set(BLOCK, 0.0);
    rig.set(CMD, 1.0);
    assert_eq!(soon(&mut rig, "T-M"), 100.0);
}

#[test]
fn a_table_feeds_a_lost_state_but_none_that_another_holder_has_driven_since() {
    let mut rig = Rig::unit(UNIT);
    let table = rig.go_round(FOLLOWED, 30.0);
    rig.take_over();
    rig.run(0.1);
    rig.give(&table, false);
    assert_eq!(soon(&mut rig, "T-V"), 0.0);
    rig.restart();
    rig.give(&table, false);
    assert_eq!(soon(&mut rig, "T-V"), 30.0);
}

#[test]
fn a_gateway_that_was_away_takes_the_table_and_starts_nothing() {
    let mut rig = Rig::unit(UNIT);
    let table = [rig.go_round(FOLLOWED, 30.0), rig.go_round(CMD, 1.0)].concat();
    rig.take_over();
    rig.give(&table, false);
    assert_eq!((soon(&mut rig, "T-V"), rig.output("T-M")), (30.0, 0.0));
}

#[test]
fn a_reseed_moves_nothing() {
    let mut rig = Rig::unit(UNIT);
    rig.set_together(&[(FOLLOWED, 30.0), (CMD, 1.0)], 0.0);
    rig.run(1.0);
    rig.reseed_from_nothing();
    assert_eq!((soon(&mut rig, "T-V"), rig.output("T-M")), (30.0, 100.0));
    assert_eq!(rig.override_of(FOLLOWED).map(|it| it.value), Some(30.0));
    rig.set(FOLLOWED, 0.0);
    assert_eq!(soon(&mut rig, "T-V"), 0.0);
}

#[test]
fn a_mode_that_only_a_dead_survivor_had_puts_a_loop_in_manual_but_takes_none_out() {
    for (from, to) in [(0.0, 1.0), (1.0, 0.0)] {
        let mut rig = Rig::new();
        rig.set("R01-FIC101.MODE", from);
        rig.run(10.0);
        rig.merge("R01-FIC101.MODE", to);
        rig.run(0.1);
        assert_eq!(["MODE", "ACTUAL"].map(|it| rig.get(&format!("R01-FIC101.{it}"))), [0.0; 2]);
        rig.set("R01-FIC101.MODE", 1.0);
        rig.run(0.1);
        assert_eq!(rig.get("R01-FIC101.ACTUAL"), 1.0);
    }
}

#[test]
fn what_a_reseed_keeps_gives_way_to_a_tables_stop_unless_control_has_had_that() {
    for was_heard in [false, true] {
        let mut rig = Rig::unit(UNIT);
        rig.set(BLOCK, 0.25);
        rig.run(1.0);
        let stop = rig.go_round(BLOCK, 1.0);
        if was_heard {
            rig.run(1.0);
            rig.end(&stop);
        }
        rig.give(&[], false);
        rig.set(BLOCK, 0.125);
        rig.run(1.0);
        rig.reseed_from_nothing();
        rig.run(1.0);
        assert_eq!(rig.override_of(BLOCK).map(|it| it.value), Some(0.125));
        rig.give(&stop, false);
        rig.run(1.0);
        let used = if was_heard { 0.125 } else { 1.0 };
        assert_eq!(rig.override_of(BLOCK).map(|it| it.value), Some(used));
    }
}
