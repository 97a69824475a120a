//! The controller against the table in S. Skogestad, "Simple analytic rules for model reduction and
//! PID controller tuning" (2003). Time is stretched tenfold, so that the real 100 ms cycle is used.

use std::collections::VecDeque;

use baton_control::{Pid, Tuning};

const CYCLE_S: f64 = 0.1;
const DELAY_S: f64 = 10.0;

/// A process behind the delay: its next output, from its last output and its input.
type Process = fn(f64, f64) -> f64;

/// The integrated absolute error in units of the delay, the output's total variation, and the peak.
fn respond(process: Process, tuning: Tuning, setpoint: f64, load: f64) -> [f64; 3] {
    let mut pid = Pid::start(tuning, 0.0, 0.0, 0.0);
    let mut in_transit = VecDeque::from(vec![0.0; (DELAY_S / CYCLE_S) as usize]);
    let [mut measurement, mut last, mut error, mut variation, mut peak] = [0.0_f64; 5];
    for _ in 0..20_000 {
        let output = pid.step(setpoint, measurement, CYCLE_S, (f64::MIN, f64::MAX));
        error += (setpoint - measurement).abs() * CYCLE_S / DELAY_S;
        variation += (output - last).abs();
        (last, peak) = (output, peak.max(measurement));
        in_transit.push_back(output + load);
        measurement = process(measurement, in_transit.pop_front().unwrap());
    }
    [error, variation, peak]
}

#[track_caller]
fn check(process: Process, gain: f64, integral_s: f64, setpoint_row: [f64; 3], load_row: [f64; 2]) {
    let tuning = Tuning { gain, integral_s: Some(integral_s), derivative_s: None };
    let setpoint = respond(process, tuning, 1.0, 0.0).into_iter().zip(setpoint_row);
    let load = respond(process, tuning, 0.0, 1.0).into_iter().zip(load_row);
    for (got, published) in setpoint.chain(load) {
        println!("{got:.4} for {published}");
        assert!((got / published - 1.0).abs() < 0.01, "{got} for {published}");
    }
}

#[test]
fn pure_delay_under_integral_control() {
    let (gain, integral_gain) = (1e-6, 0.5 / DELAY_S);
    check(|_, input| input, gain, gain / integral_gain, [2.17, 1.09, 1.04], [2.17, 1.09]);
}

#[test]
fn first_order_with_delay() {
    let process = |y, input| input + (y - input) * (-CYCLE_S / (4.0 * DELAY_S)).exp();
    check(process, 2.0, 4.0 * DELAY_S, [2.17, 4.12, 1.04], [2.00, 1.09]);
}

#[test]
fn integrator_with_delay() {
    let process = |y, input| y + input * CYCLE_S / DELAY_S;
    check(process, 0.5, 8.0 * DELAY_S, [3.92, 1.22, 1.28], [16.0, 1.56]);
}
