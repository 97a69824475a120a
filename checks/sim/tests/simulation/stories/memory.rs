//! Control's memory outlasts its holder. Every story is also judged against the reference controller.

use baton_control::AlarmState;
use baton_line::Record;
use baton_sim::{Device, MOTOR, PUMP, VALVE};

use super::*;

/// The valve of the loop that has no integral action, and a latch.
const LEVEL_VALVE: usize = MOTOR + 1;

/// About what such a line sends when it is healthy, in bytes a second.
const HEALTHY_RATE: f64 = 200_000.0;

fn with_logic(amendments: &'static [(&'static str, &'static str)], seed: u64) -> Story {
    let setup = Setup { has_logic: true, noise_percent: 0.25, amendments, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.world.set_sensor("T2-TE", 50.0);
    story
}

/// With 80 loops behind each gateway.
fn large(seed: u64) -> Story {
    let setup = Setup { more_loops: 79, noise_percent: 0.25, ..Setup::default() };
    Story::steady(setup, seed)
}

impl Story {
    pub(super) fn order(&mut self, at: NodeId, values: &[(&str, f64)]) -> baton_sim::CallId {
        let batch: Vec<_> = values.iter().map(|&(name, it)| (self.world.point(name), it)).collect();
        self.world.write_values(copy(at), &batch)
    }

    pub(super) fn value_at(&mut self, at: NodeId, name: &str) -> Option<f64> {
        let point = self.world.point(name);
        self.world.look(copy(at), &[point]).unwrap()[0].value
    }

    /// Gives every loop of a large line a new setpoint and a new gain, in one batch.
    pub(super) fn retune_everything(&mut self, at: NodeId, setpoint: f64) -> baton_sim::CallId {
        let values = self.world.line().loops.iter().flat_map(|block| {
            let gain = self.world.line().catalog.initial(block.points.gain) * setpoint / 50.1;
            [(block.points.setpoint, setpoint), (block.points.gain, gain)]
        });
        let batch: Vec<_> = values.collect();
        self.world.write_values(copy(at), &batch)
    }

    pub(super) fn is_approximate(&self, at: NodeId) -> bool {
        let told = |node| self.world.history().histories.get(&(gateway(at), copy(node)));
        self.copies().into_iter().filter_map(told).any(|history| history.approximate.is_some())
    }
}

#[test]
fn a_successor_whose_points_stand_still_computes_its_first_command_and_loses_no_cycle() {
    let mut story = with_logic(&[], 0);
    story.inject_at(&[B, C], |node| Fault::Stall(node, Some(Plane::Points)));
    story.forget();
    story.kill(&[A]);
    story.wait(1_000);
    assert_eq!(story.count(|record| matches!(record, Record::Hold { .. })), 0);
    assert!(story.gap() < ms(200) && !story.is_approximate(G1), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_chain_of_holders_that_hear_no_majority_stops_when_the_settings_are_too_old() {
    let mut story = with_logic(&[], 0);
    story.inject_at(&[A, B, C], |node| Fault::Stall(node, Some(Plane::Points)));
    let stalled_at = story.world.now();
    for _ in 0..10 {
        let holder = story.holder().expect("the line is driven");
        let stalled = story.inject(Fault::Stall(holder, Some(Plane::Lease)));
        story.wait(1_500);
        story.heal(stalled);
        story.wait(1_500);
    }
    story.wait(5_000);
    let driven_for = story.commands(G1).next_back().unwrap().0 - stalled_at;
    // A holder takes up to a second to notice that it hears no majority.
    assert!(driven_for < ms(31_100), "{driven_for:?}");
    assert_eq!(story.outputs(G1)[VALVE], 0.0);
    story.reconnect();
    story.within(2_000, |story| story.holder_at(G1).is_some());
    story.end();
}

#[test]
fn a_valve_that_an_interlock_shut_stays_shut_although_nobody_else_heard_of_it() {
    let mut story = with_logic(&[], 0);
    story.order(A, &[("T1-LIC.MODE", 0.0), ("T1-LIC.MAN", 80.0)]);
    story.within(500, |story| story.outputs(G1)[LEVEL_VALVE] == 80.0);
    story.plane = Some(Plane::Points);
    story.part(&[A], &[B, C]);
    story.world.set_sensor("T1-TE", 98.0);
    story.wait(200);
    story.world.set_sensor("T1-TE", 50.0);
    story.kill(&[A]);
    story.wait(3_000);
    assert_eq!(story.outputs(G1)[LEVEL_VALVE], 0.0);
    story.end();
}

#[test]
fn a_successor_saves_the_trip_that_its_predecessor_owed_and_the_predecessor_never_undoes_the_reset()
{
    let mut story = with_logic(&[], 0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    story.wait(500);
    story.plane = Some(Plane::Points);
    story.part(&[A], &[B, C]);
    story.world.set_sensor("T1-TE", 99.0);
    story.wait(300);
    story.world.set_sensor("T1-TE", 50.0);
    story.plane = None;
    story.part(&[A], &[B, C, G1, G2]);
    story.within(2_000, |story| story.value_at(B, "T1-M.TRIP") == Some(10.0));
    story.wait(200);
    story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
    story.wait(60_000);
    story.reconnect();
    story.wait(5_000);
    for node in story.copies() {
        assert_eq!(story.value_at(node, "T1-M.TRIP"), Some(0.0));
    }
    assert_eq!(story.outputs(G1)[MOTOR], 100.0);
    story.end();
}

#[test]
fn an_order_that_is_saved_while_its_gateway_is_cut_off_starts_nothing_when_that_returns() {
    for lost_commands_ms in [0, 250] {
        let mut story = with_logic(&[("\"M\", safe = 0", "\"M\", safe = \"hold\"")], 0);
        story.cut(&[A, B, C], &[G1]);
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(lost_commands_ms);
        story.cut(&[G1], &[A, B, C]);
        story.wait(60_000);
        story.reconnect();
        story.wait(5_000);
        assert!(story.holder_at(G1).is_some());
        assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, "T1-M.CMD")), (0.0, Some(0.0)));
        story.end();
    }
}

#[test]
fn a_sensor_whose_scans_keep_arriving_late_counts_as_failed() {
    let mut story = with_logic(&[], 0);
    story.order(A, &[("T2-M.CMD", 1.0)]);
    story.within(500, |story| story.outputs(G2)[MOTOR] == 100.0);
    story.cut(&[G1], &[B, C]);
    story.clog(&[G1], &[A]);
    // A scan arrives every 300 ms, and each is 200 ms later than the one before.
    for scan in 0..30 {
        story.wait(100);
        story.world.hold_up_the_clogged(ms(200 * scan));
    }
    assert_eq!(story.outputs(G2)[MOTOR], 0.0);
    story.end();
}

#[test]
fn a_takeover_does_not_cut_a_dose_whose_interlock_is_behind_another_gateway() {
    const INTERLOCKED: &str = "actions = true, interlocks = [\"T1-TE > 90\"]";
    let mut story = with_logic(&[("actions = true", INTERLOCKED)], 0);
    story.world.dose_for(copy(A), gateway(G2), 1, ms(100_000));
    for _ in 0..20 {
        story.wait(2_530);
        let down = story.kill(&[story.holder().unwrap()]);
        story.wait(1_000);
        story.heal(down);
        assert_eq!(story.outputs(G2)[PUMP], 100.0);
    }
    story.end();
}

#[test]
fn a_device_that_flaps_does_not_put_off_the_trip_for_a_dead_sensor() {
    let mut story = with_logic(&[], 0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    story.wait(500);
    story.world.set_sensor("T1-TE", f32::NAN);
    for _ in 0..4 {
        let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Valves));
        story.wait(300);
        story.heal(lost);
        story.wait(300);
    }
    assert_eq!(story.outputs(G1)[MOTOR], 0.0);
    story.end();
}

#[test]
fn a_gateway_that_restarts_gets_its_state_back_unless_the_holder_went_too() {
    for (restarted, is_approximate) in [(&[G1][..], false), (&[G1, A], true)] {
        let mut story = large(0);
        story.restart(restarted);
        story.wait(5_000);
        assert!(story.holder_at(G1).is_some());
        assert_eq!([G1, G2].map(|at| story.is_approximate(at)), [is_approximate, false]);
        story.end();
    }
}

#[test]
fn a_recipe_for_every_loop_costs_no_cycle() {
    let mut story = large(0);
    story.forget();
    story.retune_everything(B, 55.0);
    story.within(500, |story| story.value_at(A, "T2-XIC79.WSP") == Some(55.0));
    assert!(story.gap() < ms(120), "{:?}", story.gap());
    story.end();
}

#[test]
fn with_a_recipe_in_flight_output_is_back_within_two_seconds_on_every_network() {
    let congested = Conditions::congested(HEALTHY_RATE);
    for network in [Conditions::HEALTHY, Conditions::BUSY, Conditions::LOSSY, congested] {
        for seed in 0..12 {
            let mut story = large(seed);
            story.retune_everything(A, 52.0);
            story.inject(Fault::Network(network));
            story.wait(3_000);
            story.forget();
            let holder = story.epoch().owner().into();
            let other = story.copies().into_iter().find(|&node| node != holder).unwrap();
            story.retune_everything(other, 55.0);
            story.wait(100 + seed * 40);
            story.inject(Fault::PowerCut(holder));
            story.wait(5_000);
            assert!(story.gap() < ms(2_000), "{network:?}, seed {seed}: {:?}", story.gap());
            assert_eq!(story.value_at(other, "T2-XIC79.WSP"), story.value_at(other, "T2-XIC79.SP"));
            story.end();
        }
    }
}

#[test]
fn a_round_trip_of_two_and_a_half_cycles_loses_none() {
    let mut story = with_logic(&[], 0);
    for one_way_ms in [10, 25, 50, 75, 100, 125] {
        story.inject(Fault::Network(Conditions { latency: ms(one_way_ms), ..QUIET }));
        story.wait(3_000);
    }
    story.forget();
    story.wait(10_000);
    assert!(story.gap() < ms(120), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_setpoint_that_was_lost_with_its_survivor_is_listed_beside_the_saved_one() {
    let mut story = Story::driven(Setup::default());
    let saved = story.write_at(A);
    story.wait(500);
    story.part(&[C], &[A, B]);
    story.wait(UNTIL_OUT_OF_SYNC);
    let down = story.kill(&[A, B]);
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(500);
    story.inject(Fault::PowerCut(C));
    story.heal(down);
    story.wait(15_000);
    story.assert_listed(&[A, B], "T1-HS", [saved.value(), unsaved.value()]);
    story.end_override(&[A, B], "T1-HS", saved.value());
    story.end();
}

#[test]
fn that_setpoint_is_listed_too_if_the_survivor_is_back_with_an_empty_disk() {
    let mut story = Story::driven(Setup::default());
    let saved = story.write_at(A);
    story.wait(500);
    let down = story.kill(&[A, B]);
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(500);
    story.restart_with(C, Damage::Empty);
    story.heal(down);
    story.wait(15_000);
    story.assert_listed(&[A, B, C], "T1-HS", [saved.value(), unsaved.value()]);
    story.end();
}

#[test]
fn an_alarm_that_comes_and_goes_before_a_successor_has_the_journal_is_entered_in_full() {
    let mut story = with_logic(&[], 0);
    story.inject_at(&[B, C], |node| Fault::Stall(node, Some(Plane::Points)));
    story.kill(&[A]);
    for (degrees, millis) in [(70.0, 3_000), (50.0, 2_000)] {
        story.world.set_sensor("T1-TE", degrees);
        story.wait(millis);
    }
    story.reconnect();
    story.wait(3_000);
    let states = super::every_alarm_is_entered::states_of(&story, "T1-TAH");
    assert_eq!(states, [AlarmState::Unacknowledged, AlarmState::Returned]);
    story.end();
}

#[test]
fn an_approximate_start_is_still_told_after_its_gateway_and_every_copy_have_restarted_in_turn() {
    let mut story = large(0);
    story.restart(&[G1, A]);
    story.wait(5_000);
    for node in [G1, A, B, C, G1] {
        story.restart(&[node]);
        story.wait(5_000);
    }
    assert_eq!([G1, G2].map(|at| story.is_approximate(at)), [true, false]);
    story.end();
}

#[test]
fn a_restarted_standby_learns_each_gateways_history_as_it_starts() {
    let mut story = large(0);
    for _ in 0..5 {
        story.restart(&[C]);
        story.wait(500);
        assert!(
            [G1, G2].into_iter().all(|at| story
                .world
                .history()
                .histories
                .contains_key(&(gateway(at), copy(C))))
        );
        story.wait(1_000);
    }
    story.end();
}
