//! Motors, and actuators that no block drives.

use crate::rig::Rig;

#[test]
fn a_pump_keeps_its_sump_between_the_thresholds_through_takeovers() {
    let mut rig = Rig::new();
    let mut switches = Vec::new();
    for _ in 0..3_000 {
        let before = rig.output("R01-P404");
        rig.restart();
        rig.run(1.0);
        if rig.output("R01-P404") != before {
            switches.push((rig.get("R01-LT404") / 2.0).round() * 2.0);
        }
    }
    assert_eq!(switches, [70.0, 20.0, 70.0, 20.0]);
}

#[test]
fn a_hand_station_follows_its_point() {
    let mut rig = Rig::new();
    assert_eq!(rig.output("R07-HC900"), 0.0);
    rig.set(baton_plant::BURST, 10.0);
    rig.run(0.1);
    assert_eq!(rig.output("R07-HC900"), 100.0);
}
