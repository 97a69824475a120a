//! The unstable reactor, which shows what a gap in control costs.

use crate::rig::{Rig, assert_near};

const MIDDLE_CELSIUS: f64 = 76.85;

fn furthest_reactor(rig: &Rig) -> f64 {
    let error = |train| (rig.get(&format!("R{train:02}-TT201")) - MIDDLE_CELSIUS).abs();
    (1..=20).map(error).fold(0.0, f64::max)
}

#[test]
fn left_in_manual_it_leaves_the_middle_state() {
    let mut rig = Rig::new();
    rig.set("R01-TIC202.MODE", 0.0);
    rig.run(300.0);
    assert!((rig.get("R01-TT201") - MIDDLE_CELSIUS).abs() > 5.0);
}

#[test]
fn it_is_held_there_through_a_hundred_takeovers() {
    for succeed in [Rig::take_over, Rig::restart] {
        let (mut rig, mut worst) = (Rig::new(), 0.0_f64);
        for _ in 0..100 {
            rig.coast(2.0);
            succeed(&mut rig);
            rig.run(4.0);
            worst = worst.max(furthest_reactor(&rig));
        }
        println!("the furthest of 20 reactors strayed {worst} K");
        assert!(worst < 0.5);
    }
}

#[test]
fn after_going_cold_in_the_safe_state_it_is_ramped_back_without_a_runaway() {
    let (mut rig, mut hottest) = (Rig::new(), 0.0_f64);
    rig.coast(600.0);
    rig.take_over();
    for _ in 0..900 {
        rig.run(1.0);
        hottest = hottest.max(rig.get("R01-TT201"));
    }
    println!("it peaked at {hottest} C");
    assert!(hottest < 90.0);
    assert_near(rig.get("R01-TT201"), MIDDLE_CELSIUS, 0.05);
}
