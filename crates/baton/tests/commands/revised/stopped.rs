//! A stopped line's revision saves no value, and may be repeated.

use std::time::Duration;

use super::*;

const STOPPED: &str = "apply plant line.toml --yes --stopped";

impl Skid {
    fn stop(&self) {
        self.plant.supervisor.stop_all(Duration::ZERO);
    }

    fn start_again(&self) {
        self.plant.supervisor.start_all().unwrap();
        self.site().wait_for_health("healthy");
    }
}

#[test]
fn an_edit_that_would_have_to_replace_a_saved_value_is_refused() {
    let skid = Skid::start();
    skid.revise("Acid, Base", "Acid, Base, Water");
    skid.stop();
    for (from, to, point) in [
        ("initial = 3000", "initial = 70", "T-GLUE.Kg"),
        ("Acid, Base, Water", "Acid, Base", "T-MIX.Feed"),
    ] {
        skid.edit(from, to);
        skid.site().fails(STOPPED, &format!("{point} may have a saved value"));
        skid.edit(to, from);
    }
}

#[test]
fn a_motor_that_loses_its_auto_stops() {
    let (skid, plain) = (Skid::start(), r#"actuator = "P2""#);
    let automatic = format!("{plain}, auto = {{ pv = 'LEVEL', start = 50, stop = 20 }}");
    skid.revise(plain, &automatic);
    skid.site().ok("set T-P2.TRIP=0 T-P2.CMD=auto");
    skid.wait_for("T-P2", 100.0);
    skid.stop();
    skid.edit(&automatic, plain);
    skid.site().ok(STOPPED);
    skid.start_again();
    assert_eq!(skid.site().value("T-P2.CMD"), 0.0);
    skid.wait_for("T-P2", 0.0);
}

#[test]
fn one_that_has_been_repeated_is_still_rolled_back() {
    let skid = Skid::start();
    skid.revise("setpoint = 50", "setpoint = 40");
    skid.stop();
    skid.edit("setpoint = 40", "setpoint = 30");
    skid.site().ok(STOPPED);
    skid.site().ok(STOPPED);
    skid.start_again();
    skid.site().ok("rollback --yes");
    assert!(skid.text("plant/lines/line-01/line.toml").contains("setpoint = 40"));
}
