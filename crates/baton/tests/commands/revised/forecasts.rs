//! Random edits of a line that is at work. The plan's moves must be those at the rack.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_admin::init::LineFile;
use baton_sim::{Edit, Editor, Replacement};
use fastrand::Rng;

use super::{APPLY, Skid};

const EDITS: &[Edit] = &[
    &[["LEVEL > 95", "LEVEL > 50"]],
    &[["HAND", "KNOB"]],
    &[["address = 0, raw = [0, 10000]", "address = 0, raw = [0, 5000]"]],
    &[
        ["P1\", table = \"holding\", address = 1", "P1\", table = \"holding\", address = 2"],
        ["2\", table = \"holding\", address = 2", "2\", table = \"holding\", address = 1"],
    ],
    &[["Amount = 60000", "Amount = 70000"]],
    &[["[\"TEMP", "[\"LEVEL < 5\", \"TEMP"]],
    &[["TEMP > 80", "TEMP > 85"]],
    &[["P2", "Q2"]],
    &[["address = 7,", "address = 9,"]],
    &[["ACIDV := Feed = Acid", "ACIDV := Feed <> Nothing"]],
    &[["initial = 60", "initial = 97"]],
    &[["gain = 1", "gain = 3"]],
];

/// What operators do in between. Some are refused, by what the line then is.
const WORK: [&str; 14] = [
    "force bypass T-P1.INTERLOCK1 --for 1h",
    "set T-P1.TRIP=0 T-P1.CMD=1",
    "set T-P2.TRIP=0 T-P2.CMD=1",
    "set T-FIC.MAN=80",
    "set T-HAND=60",
    "set T-GLUE.START=1",
    "set T-MIX.Feed=2",
    "set T-Q2.TRIP=0 T-Q2.CMD=1",
    "set T-FIC.MAN=30",
    "set T-KNOB=20",
    "set T-TEMP=82",
    "force set T-STEAM 45 --for 1h",
    "force set T-FV 70 --for 1h",
    "batch resume",
];

impl Skid {
    /// Where the rack has each actuator, going by the map that the line runs.
    fn terminals(&self) -> BTreeMap<String, f64> {
        let line = LineFile::load(&self.site().path("plant/lines/line-01/line.toml")).unwrap().line;
        let outputs = line.gateways[0].devices[0].outputs.iter();
        BTreeMap::from_iter(outputs.map(|(at, channel)| {
            let word = f64::from(self.rack.state().value(channel.address));
            (line.actuators[*at].name.clone(), (word * 100.0 / channel.raw[1]).round())
        }))
    }

    fn assert_as_forecast(&self, command: &str) {
        self.wait_for_cycles(8);
        let before = self.terminals();
        let report = self.site().json(command);
        let plan = &report["lines"]["line-01"]["plan"];
        self.wait_for_cycles(8);
        for (tag, found) in self.terminals() {
            let moved = plan["moves"].as_array().unwrap().iter().find(|it| it["actuator"] == tag);
            let said = moved.and_then(|it| it["to"].as_f64()).or(before.get(&tag).copied());
            assert_eq!(found, said.unwrap_or_default().round(), "{tag}, from {before:?}: {plan}");
        }
    }

    fn replace(&self, all: Vec<Replacement>) {
        for [from, to] in all {
            self.edit(from, to);
        }
    }
}

#[test]
fn a_plan_foresees_the_moves_that_come_of_a_bypass_a_returning_value_new_wiring_and_a_batch() {
    let skid = Skid::start();
    for it in WORK[..6].iter() {
        skid.site().ok(it);
    }
    let mut editor = Editor::new(EDITS);
    for at in [0, 1, 1, 2, 3, 4] {
        skid.replace(editor.toggle(at));
        skid.assert_as_forecast(APPLY);
    }
}

#[test]
fn a_new_interlock_trips_nothing_for_an_old_write_even_after_a_blackout() {
    let skid = Skid::start();
    for write in ["set T-P2.TRIP=0 T-P2.CMD=1", "set T-LEVEL=97", "set T-LEVEL=60"] {
        skid.site().ok(write);
        skid.wait_for("T-P2", 100.0);
    }
    skid.edit(r#"actuator = "P2""#, r#"actuator = "P2", interlocks = ["LEVEL > 90"]"#);
    skid.assert_as_forecast(APPLY);
    skid.plant.supervisor.stop_all(Duration::ZERO);
    skid.plant.supervisor.start_all().unwrap();
    skid.site().wait_for_health("healthy");
    skid.wait_for_cycles(8);
    assert_eq!(skid.terminals()["T-P2"], 100.0);
}

/// `BATON_SEED` chooses other edits.
#[test]
fn random_edits_of_a_line_at_work_move_just_what_their_plans_say() {
    let seed = std::env::var("BATON_SEED").map_or(1, |it| it.parse().unwrap());
    let (skid, mut random) = (Skid::start(), Rng::with_seed(seed));
    let mut editor = Editor::new(EDITS);
    for _ in 0..5 {
        for it in WORK.iter().filter(|_| random.bool()) {
            skid.site().output(it);
        }
        skid.replace(editor.draw(&mut random));
        skid.assert_as_forecast(APPLY);
    }
    skid.plant.supervisor.stop_all(Duration::ZERO);
    skid.plant.supervisor.start_all().unwrap();
    skid.site().wait_for_health("healthy");
    skid.assert_as_forecast("rollback --yes");
}
