//! What the state keeps, through takeovers and through everything else that interrupts control.

use baton_control::AlarmState;
use baton_model::Mode;

use crate::rig::{Rig, assert_near, furthest};

/// The feed tank's level loop, without its integral action, and with a noisy sensor.
const P_ONLY: &[(&str, &str)] = &[
    ("gain = 3, integral_s = 60, feedforward = { from = \"FT101\", gain = 0.6 }", "gain = 2"),
    ("start = 60, fill_rate = 0,", "start = 60, fill_rate = 0, noise_percent = 1,"),
];

/// What the level loop's output would be with no error.
fn bias(rig: &Rig) -> f64 {
    f64::from(rig.output("R01-LV105")) - 2.0 * (60.0 - rig.get("R01-LT105"))
}

#[test]
fn a_hundred_takeovers_leave_every_output_the_same_to_the_bit() {
    let (mut rig, mut twin) = (Rig::edited(P_ONLY), Rig::edited(P_ONLY));
    for round in 0..100 {
        for rig in [&mut rig, &mut twin] {
            rig.set("R01-TIC201.SP", 70.0 + f64::from(round % 9));
            rig.set("R01-TIC403.SP", 130.0 + f64::from(round % 20));
            rig.run(0.7);
        }
        assert_eq!(rig.outputs(), twin.outputs());
        rig.take_over();
    }
}

#[test]
fn a_loop_without_integral_action_keeps_its_bias_whatever_interrupts_it() {
    let interruptions: [fn(&mut Rig); 4] = [
        |rig| bad_level(rig, 0.3),
        |rig| bad_level(rig, 5.0),
        |rig| rig.coast(4.0),
        Rig::restart_gateways,
    ];
    let mut rig = Rig::edited(P_ONLY);
    let before = bias(&rig);
    for interrupt in interruptions {
        for _ in 0..10 {
            interrupt(&mut rig);
            rig.run(1.0);
        }
        rig.run(150.0);
        assert_near(bias(&rig), before, 0.001);
    }
}

fn bad_level(rig: &mut Rig, seconds: f64) {
    rig.force("R01-LT105", f32::NAN);
    rig.run(seconds);
    rig.release("R01-LT105");
}

#[test]
fn it_glides_back_from_the_safe_state_and_takes_a_new_bias_only_from_an_operator() {
    let mut rig = Rig::edited(P_ONLY);
    rig.coast(4.0);
    rig.run(0.1);
    assert_near(rig.output("R01-LV105"), 0.0, 0.001);
    rig.set("R01-LIC105.MODE", 0.0);
    rig.set("R01-LIC105.MAN", 30.0);
    rig.run(0.1);
    rig.set("R01-LIC105.MODE", 1.0);
    rig.run(0.1);
    let chosen = bias(&rig);
    assert_eq!(rig.output("R01-LV105"), 30.0);
    rig.run(60.0);
    assert_near(bias(&rig), chosen, 0.001);
}

#[test]
fn a_short_bad_reading_resets_neither_a_ramp_nor_a_delay() {
    let mut rig =
        Rig::edited(&[("\"PT204 > 500\", deadband", "\"PT204 > 500\", on_delay_s = 20, deadband")]);
    rig.set("R01-TIC201.RAMP", 6.0);
    rig.set("R01-TIC201.SP", 86.85);
    for _ in 0..21 {
        assert_eq!(rig.get("R01-PAH204.ACTIVE"), 0.0);
        rig.force("R01-PT204", f32::NAN);
        rig.force("R01-TT202", f32::NAN);
        rig.run(0.1);
        rig.force("R01-PT204", 510.0);
        rig.release("R01-TT202");
        rig.run(0.9);
    }
    assert_eq!(rig.get("R01-PAH204.ACTIVE"), 1.0);
    assert_near(rig.get("R01-TIC201.WSP"), 76.85 + 21.0 * 0.09, 0.001);
}

#[test]
fn a_delay_of_ten_minutes_ends_on_time_through_a_hundred_takeovers_and_their_gaps() {
    let mut rig = Rig::edited(&[(
        "\"PT204 > 500\", deadband",
        "\"PT204 > 500\", on_delay_s = 600, deadband",
    )]);
    rig.force("R01-PT204", 510.0);
    for _ in 0..100 {
        rig.run(4.0);
        rig.coast(1.5);
        rig.take_over();
        rig.run(0.5);
    }
    assert_eq!(rig.get("R01-PAH204.ACTIVE"), 0.0);
    rig.run(0.1);
    assert_eq!(rig.get("R01-PAH204.ACTIVE"), 1.0);
}

#[test]
fn a_delay_whose_start_was_lost_counts_as_over() {
    let mut rig = Rig::edited(&[(
        "\"PT204 > 500\", deadband",
        "\"PT204 > 500\", on_delay_s = 600, deadband",
    )]);
    rig.force("R01-PT204", 510.0);
    rig.run(1.0);
    rig.restart();
    rig.run(0.1);
    assert_eq!(rig.get("R01-PAH204.ACTIVE"), 1.0);
}

#[test]
fn a_valve_that_an_interlock_shut_is_not_opened_by_an_old_manual_move() {
    for succeed in [Rig::take_over, Rig::restart_gateways, Rig::restart] {
        let mut rig = Rig::new();
        rig.set("R01-FIC103.MODE", 0.0);
        rig.set("R01-FIC103.MAN", 80.0);
        rig.run(0.1);
        assert_eq!(rig.output("R01-SC103"), 80.0);
        rig.force("R01-TT201", 120.0);
        rig.run(0.1);
        rig.release("R01-TT201");
        succeed(&mut rig);
        rig.run(2.0);
        assert_eq!(rig.output("R01-SC103"), 0.0);
    }
}

#[test]
fn an_order_that_was_given_while_control_was_down_sets_nothing_going() {
    let latching_mode = [(Rig::restart_gateways as fn(&mut Rig), 1.0), (Rig::restart, 0.0)];
    for (succeed, mode) in latching_mode {
        let mut rig = Rig::new();
        rig.set("R01-P404.CMD", 0.0);
        rig.force("R01-LT404", 90.0);
        rig.force("R01-TT201", 120.0);
        rig.run(1.0);
        rig.release("R01-TT201");
        let give_orders = |rig: &mut Rig| {
            rig.set("R01-FIC103.MODE", 1.0);
            rig.set("R01-P404.CMD", 2.0);
        };
        let seen = |rig: &Rig| {
            let moves = ["R01-SC103", "R01-P404"].map(|name| rig.output(name) > 0.0);
            (rig.get("R01-FIC103.MODE"), rig.get("R01-P404.CMD"), moves)
        };
        give_orders(&mut rig);
        succeed(&mut rig);
        rig.run(3.0);
        assert_eq!(seen(&rig), (0.0, 0.0, [false; 2]));

        // Orders that were carried out are settings, and outlast control. But a loop that may
        // have latched since waits for an operator, where it stands.
        give_orders(&mut rig);
        rig.run(3.0);
        succeed(&mut rig);
        rig.run(3.0);
        assert_eq!(seen(&rig), (mode, 2.0, [true; 2]));
    }
}

#[test]
fn a_latching_loop_stays_shut_if_its_gateway_restarts_before_control_sees_the_safe_state() {
    for restart in [Rig::restart_gateways, Rig::restart] {
        let mut rig = Rig::new();
        rig.coast(4.0);
        restart(&mut rig);
        rig.run(3.0);
        assert_eq!((rig.get("R01-FIC103.MODE"), rig.output("R01-SC103")), (0.0, 0.0));
    }
}

#[test]
fn a_loop_that_a_failed_sensor_has_latched_can_be_moved_by_hand() {
    let mut rig = Rig::new();
    rig.force("R01-FT103", f32::NAN);
    rig.run(5.0);
    rig.write_issued(rig.id("R01-FIC103.MAN"), 20.0, 0.3);
    rig.run(0.1);
    assert_eq!(rig.output("R01-SC103"), 20.0);
}

#[test]
fn a_valve_that_tracking_opened_stays_shut_after_the_safe_state() {
    let mut rig = Rig::edited(&[("output = 0 }, latch", "output = 90 }, latch")]);
    rig.force("R01-TT201", 120.0);
    rig.run(0.1);
    rig.release("R01-TT201");
    rig.coast(4.0);
    rig.run(1.0);
    assert_eq!(rig.output("R01-SC103"), 0.0);
}

#[test]
fn a_motor_that_is_started_during_a_takeover_starts() {
    let mut rig = Rig::new();
    rig.set("R01-XV405.CMD", 0.0);
    rig.run(5.0);
    rig.coast(0.5);
    rig.set("R01-XV405.CMD", 1.0);
    rig.take_over();
    rig.run(5.0);
    assert_eq!((rig.output("R01-XV405"), rig.get("R01-XV405.TRIP")), (100.0, 0.0));
}

#[test]
fn an_order_past_its_deadline_is_taken_back_but_a_stop_is_obeyed() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MODE", 0.0);
    rig.run(10.0);
    let before = rig.output("R01-FV101");
    for (command, ago_s, output) in [(0.0, 6.0, 0.0), (1.0, 6.0, 0.0), (1.0, 4.0, 100.0)] {
        rig.write_issued(rig.id("R01-XV405.CMD"), command, ago_s);
        rig.write_issued(rig.id("R01-FIC101.MAN"), 90.0, 6.0);
        rig.run(5.0);
        assert_eq!(rig.output("R01-XV405"), output);
        assert_eq!(rig.get("R01-XV405.CMD"), f64::from(output) / 100.0);
        assert_eq!(rig.output("R01-FV101"), before);
    }
}

#[test]
fn an_acknowledgement_from_before_an_alarm_is_not_of_that_alarm() {
    let mut rig = Rig::new();
    rig.force("R01-PT204", 510.0);
    rig.run(2.0);
    for (ago_s, state) in [(1.5, AlarmState::Unacknowledged), (0.5, AlarmState::Acknowledged)] {
        rig.write_issued(rig.id("R01-PAH204.ACKED"), 1.0, ago_s);
        rig.run(0.1);
        assert_eq!(rig.panel().alarms()[0].state, state);
    }
}

#[test]
fn a_setpoint_that_was_saved_under_wider_limits_is_brought_within_them() {
    let mut rig = Rig::edited(&[(
        "setpoint = 40, gain = 0.6",
        "setpoint = 40, setpoint_limits = [10, 50], gain = 0.6",
    )]);
    rig.write_issued(rig.id("R01-FIC101.SP"), 75.0, 0.0);
    rig.run(0.1);
    assert_eq!(rig.get("R01-FIC101.WSP"), 50.0);
}

#[test]
fn a_feedforward_whose_sensor_fails_on_every_fall_adds_up_to_nothing() {
    let mut rig =
        Rig::edited(&[("gain = 3, integral_s = 60, feedforward", "gain = 3, feedforward")]);
    rig.force("R01-LT105", 60.0);
    rig.force("R01-FT101", 40.0);
    rig.run(0.1);
    let before = rig.output("R01-LV105");
    for reading in [50.0, f32::NAN, 40.0].repeat(50) {
        rig.force("R01-FT101", reading);
        rig.run(0.1);
    }
    assert_near(rig.output("R01-LV105"), before, 0.001);
}

#[test]
fn a_loop_whose_device_is_lost_holds_and_shows_no_output() {
    let mut rig = Rig::new();
    let before = rig.output("R01-FV101");
    rig.lost.insert(rig.line.actuator_named("R01-FV101").unwrap().0);
    rig.set("R01-FIC101.SP", 60.0);
    rig.run(10.0);
    assert_eq!((rig.output("R01-FV101"), rig.modes("R01-FIC101").1), (before, Mode::Initializing));
    assert!(rig.get("R01-FIC101.OUT").is_nan());
}

#[test]
fn a_fault_stops_its_loop_and_no_other_until_an_operator_starts_it() {
    let (mut rig, mut twin) = (Rig::new(), Rig::new());
    let before = rig.output("R01-EH403");
    rig.force("R01-TT403", 3e38);
    rig.run(0.1);
    rig.release("R01-TT403");
    rig.take_over();
    rig.run(1.0);
    twin.run(1.1);
    assert_eq!(rig.modes("R01-TIC403"), (Mode::Manual, Mode::Manual));
    assert_eq!(rig.line.loops[rig.last[0].faulted.iter().next().unwrap()].name, "R01-TIC403");
    assert_eq!(rig.output("R01-EH403"), before);
    assert_eq!(rig.output("R01-FV101"), twin.output("R01-FV101"));
    assert!(furthest(&rig.outputs(), &twin.outputs()) < 0.25);

    rig.set("R01-TIC403.MODE", 1.0);
    rig.run(0.1);
    assert_eq!((rig.modes("R01-TIC403").1, rig.last[0].faulted.iter().count()), (Mode::Auto, 0));
}

#[test]
fn no_state_and_no_reading_makes_a_step_panic_or_give_an_output_out_of_range() {
    let mut rig = Rig::new();
    let mut random = fastrand::Rng::with_seed(1);
    let odd = [f64::NAN, f64::INFINITY, f64::MIN, -0.0, 1e-320];
    let inputs = rig.line.gateways[0].inputs.clone();
    for round in 0..3_000 {
        let scrambled = rig.state(0).scrambled(|word| match random.u32(..[400, 12][round % 2]) {
            0 => random.u64(..),
            1 => u64::MAX - random.u64(..2),
            2 => odd[random.usize(..odd.len())].to_bits(),
            3 => (odd[random.usize(..odd.len())] as f32).to_bits().into(),
            4 => 0,
            _ => word,
        });
        *rig.state(0) = scrambled;
        let sensor = rig.line.catalog.point(inputs[random.usize(..inputs.len())]).name.to_owned();
        rig.force(&sensor, f32::from_bits(random.u32(..)));
        rig.run(0.2);
        assert!(rig.outputs().iter().all(|output| (0.0..=100.0).contains(output)));
        if round % 10 == 0 {
            rig.restart();
            rig.run(0.2);
        }
    }
}

#[test]
fn an_ordinary_cycle_fits_in_one_datagram_with_its_lease() {
    let mut rig = Rig::new();
    for block in rig.line.loops.clone() {
        let (min, max) = rig.line.catalog.span(block.points.setpoint);
        rig.write(block.points.setpoint, rig.value(block.points.setpoint) + (max - min) / 20.0);
    }
    rig.run(0.1);
    println!("{:?} bytes for every setpoint at once", rig.patch_bytes);
    let mut largest = 0;
    for _ in 0..600 {
        rig.run(0.1);
        largest = rig.patch_bytes.iter().copied().fold(largest, usize::max);
    }
    let whole = rig.last[0].state.since(&rig.sections[0].blank()).bytes();
    println!("{largest} bytes at most, then {:?}; {whole} for a whole state", rig.patch_bytes);
    // The rest of a command is under 400 bytes on a line of five copies and four gateways.
    assert!(largest < 770);
}
