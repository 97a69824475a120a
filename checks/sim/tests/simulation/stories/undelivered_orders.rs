//! An order whose write never reached the device is carried out when that returns, but not past its deadline.

use baton_sim::{Device, MOTOR};

use super::*;

/// Control gets an order `late_by` milliseconds after it was given. The write is lost, and the device is away
/// for three seconds. Returns where the actuator then stands.
fn after_an_outage(order: (&str, f64), (device, position): (Device, usize), late_by: u64) -> f32 {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[("T1-FIC.MODE", 0.0)]);
    story.wait(1_000);

    story.plane = Some(Plane::Points);
    let held_up = story.clog(&[B, C], &[A]);
    story.order(B, &[order]);
    story.wait(late_by);
    let unanswered = story.inject(Fault::DeviceStall(G1));
    story.heal(held_up);
    story.wait(300);
    let away = story.inject(Fault::DeviceLost(gateway(G1), device));
    story.heal(unanswered);
    story.wait(3_000);
    story.heal(away);
    story.wait(1_000);
    let output = story.outputs(G1)[position];
    story.end();
    output
}

#[test]
fn a_start_that_was_lost_on_its_way_to_the_device_keeps_the_deadline_of_its_order() {
    let motor = |late_by| after_an_outage(("T1-M.CMD", 1.0), (Device::Pump, MOTOR), late_by);
    assert_eq!([500, 2_500].map(motor), [100.0, 0.0]);
}

#[test]
fn a_manual_move_that_was_lost_on_its_way_to_the_device_keeps_the_deadline_of_its_order() {
    let valve = |late_by| after_an_outage(("T1-FIC.MAN", 80.0), (Device::Valves, VALVE), late_by);
    assert_eq!([500, 2_500].map(valve), [80.0, 30.0]);
}

/// The stop never reaches the device, so it is the watchdog that stops the motor. Control hears of that first.
#[test]
fn an_order_from_before_a_watchdog_stopped_the_motor_is_void_though_it_arrives_later() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[("T1-M.CMD", 1.0)]);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);
    let away = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.order(A, &[("T1-M.CMD", 0.0)]);
    story.wait(500);

    story.plane = Some(Plane::Points);
    let held_up = story.clog(&[B, C], &[A]);
    story.order(B, &[("T1-M.CMD", 1.0)]);
    story.wait(300);
    assert_eq!(story.outputs(G1)[MOTOR], 100.0);
    story.world.trip_watchdog(gateway(G1), Device::Pump);
    story.heal(away);
    story.wait(300);
    story.heal(held_up);
    story.wait(1_000);
    assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, "T1-M.CMD")), (0.0, Some(0.0)));

    story.order(B, &[("T1-M.CMD", 1.0)]);
    story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);
    story.end();
}
