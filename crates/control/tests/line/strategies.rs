//! Loops that work together: cascade, split range, ratio and feedforward.

use baton_model::Mode;

use crate::rig::{Rig, assert_near, furthest};

const COOLING: &str = "R01-TV202A";
const STEAM: &str = "R01-TV202B";

/// The largest step that the jacket's valves make in one cycle, over the next second.
fn jacket_step(rig: &mut Rig) -> f32 {
    let valves = |rig: &Rig| [rig.output(COOLING), rig.output(STEAM)];
    let step = |_| {
        let before = valves(rig);
        rig.run(0.1);
        furthest(&before, &valves(rig))
    };
    (0..10).map(step).fold(0.0, f32::max)
}

#[test]
fn an_outer_loop_waits_for_its_inner_one_and_resumes_without_a_bump() {
    let mut rig = Rig::new();
    rig.set("R01-TIC202.MODE", Mode::Manual.value());
    rig.set("R01-TIC202.MAN", 34.0);
    rig.run(15.0);
    assert_eq!(rig.modes("R01-TIC201"), (Mode::Auto, Mode::Initializing));
    rig.set("R01-TIC202.MODE", Mode::Cascade.value());
    let step = jacket_step(&mut rig);
    println!("the largest step on resuming was {step}%");
    assert!(step < 0.5);
    assert_eq!(rig.modes("R01-TIC201"), (Mode::Auto, Mode::Auto));
    rig.run(300.0);
    assert_near(rig.get("R01-TT201"), 76.85, 0.05);
}

#[test]
fn a_bad_inner_measurement_stops_both_loops() {
    let mut rig = Rig::new();
    rig.force("R01-TT202", f32::NAN);
    assert_eq!(jacket_step(&mut rig), 0.0);
    assert_eq!(rig.modes("R01-TIC202"), (Mode::Cascade, Mode::Manual));
    assert_eq!(rig.modes("R01-TIC201"), (Mode::Auto, Mode::Initializing));
}

#[test]
fn an_outer_loop_in_manual_sets_the_inner_setpoint_through_a_takeover() {
    let mut rig = Rig::new();
    rig.set("R01-TIC201.MODE", Mode::Manual.value());
    rig.set("R01-TIC201.MAN", 25.0);
    rig.run(1.0);
    rig.take_over();
    rig.run(60.0);
    assert_near(rig.get("R01-TT202"), -25.0 + 120.0 / 4.0, 0.1);
}

#[test]
fn an_outer_loop_does_not_wind_up_against_an_inner_limit() {
    let mut rig = Rig::edited(&[("[-25, 95],", "[-25, 95], output_limits = [30, 100],")]);
    rig.force("R01-TT201", 77.35);
    rig.run(200.0);
    assert_eq!(rig.output(COOLING), 40.0);
    let asked = rig.get("R01-TIC202.WSP");
    rig.run(600.0);
    assert_near(rig.get("R01-TIC202.WSP"), asked, 0.2);
    rig.force("R01-TT201", 76.35);
    rig.run(5.0);
    assert!(rig.output(COOLING) < 38.0);
}

#[test]
fn a_split_range_never_heats_and_cools_at_once_and_is_read_back_on_either_side() {
    let mut rig = Rig::new();
    rig.set("R01-TIC202.MODE", Mode::Manual.value());
    for (output, cooling, steam) in [(10.0, 80.0, 0.0), (50.0, 0.0, 0.0), (75.0, 0.0, 50.0)] {
        rig.set("R01-TIC202.MAN", output);
        rig.run(0.1);
        rig.restart();
        rig.run(0.1);
        assert_eq!((rig.output(COOLING), rig.output(STEAM)), (cooling, steam));
        assert_eq!(rig.get("R01-TIC202.OUT"), output);
    }
}

#[test]
fn an_output_in_the_gap_of_a_split_range_survives_a_takeover() {
    let mut rig =
        Rig::edited(&[("closed_at = 50, open_at = 100", "closed_at = 60, open_at = 100")]);
    rig.set("R01-TIC202.MODE", Mode::Manual.value());
    rig.set("R01-TIC202.MAN", 57.0);
    rig.run(0.1);
    rig.take_over();
    rig.run(0.1);
    assert_eq!(
        (rig.get("R01-TIC202.OUT"), rig.output(COOLING), rig.output(STEAM)),
        (57.0, 0.0, 0.0)
    );
}

#[test]
fn a_ratio_follows_the_wild_flow_and_sheds_without_it() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.SP", 50.0);
    rig.set("R01-FIC102.RATIO", 1.8);
    rig.run(60.0);
    assert_near(rig.get("R01-FT102"), 90.0, 0.1);
    rig.force("R01-FT101", f32::NAN);
    rig.run(10.0);
    assert_eq!(rig.modes("R01-FIC102"), (Mode::Cascade, Mode::Manual));
    assert_near(rig.get("R01-FT102"), 90.0, 0.1);
    rig.set("R01-FIC102.MODE", Mode::Auto.value());
    rig.run(60.0);
    assert_near(rig.get("R01-FT102"), 60.0, 0.1);
}

#[test]
fn feedforward_takes_most_of_a_disturbance_away() {
    let upset = |mut rig: Rig| {
        rig.set("R01-FIC101.SP", 70.0);
        let error = |_| {
            rig.run(0.1);
            (rig.get("R01-TT104") - 77.0).abs()
        };
        (0..600).map(error).fold(0.0, f64::max)
    };
    let (with, without) = (upset(Rig::new()), upset(Rig::edited(&[("gain = 0.156", "gain = 0")])));
    println!("the preheater strays {with} K with feedforward, and {without} K without");
    assert!(with < without / 5.0);
}
