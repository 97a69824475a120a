//! A line that has not really tried an edit vouches for it to no other.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Plant, Site, eventually};

const TEMPLATE: &str = r#"name = "${name}"
copy = [{ name = "a", address = "${a}" }, { name = "b", address = "${b}" }, { name = "c", address = "${c}" }]
gateway = [{ name = "g1", address = "${g}", simulate = true }]
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "FLOW", span = [0, 9], initial = 1 }, { name = "MOST", span = [0, 150], initial = 110, stops = false }]
sensors = [{ name = "TEMP", span = [0, 150], simulate = { start = 20 } }]
calculations = [{ name = "RATE", span = [0, 100], value = "100 / FLOW" }]
actuators = [{ name = "HEAT", safe = 0 }, { name = "PUMP", safe = 0 }, { name = "V", safe = 0 }, { name = "STIR", safe = 0, follows = "RATE" }]
loops = [{ name = "TIC", pv = "TEMP", actuator = "HEAT", setpoint = 60, gain = 0.3, integral_s = 5 }]
motors = [{ actuator = "PUMP", interlocks = ["TEMP > MOST"] }]
alarms = [{ name = "TAH", when = "TEMP > 92", text = "It is hot", priority = "high" }]
programs = [{ name = "P", file = "logic.st" }]
"#;
const LOGIC: &str = "PROGRAM P
VAR_EXTERNAL V : REAL; END_VAR
VAR_INPUT CutOut : REAL := 100.0; END_VAR VAR Base, Trim : REAL; Zero : INT; END_VAR
Base := 40.0;
Trim := 1.0;
V := MIN(Base + Trim + TO_REAL(Zero), CutOut);
END_PROGRAM
";

fn start() -> Plant {
    start_with(&["north", "south"])
}

fn start_with(lines: &[&str]) -> Plant {
    let (site, mut list) = (Site::new(), "template = 'tank.toml'\n".to_owned());
    for (name, first) in lines.iter().zip([1, 11, 21]) {
        let [a, b, c, g] = [0, 1, 2, 3].map(|host| site.address(first + host));
        list += &format!("[[line]]\nname = '{name}'\na = '{a}'\nb = '{b}'\nc = '{c}'\ng = '{g}'\n");
    }
    for (name, text) in [("list.toml", &*list), ("tank.toml", TEMPLATE), ("logic.st", LOGIC)] {
        fs::write(site.path(name), text).unwrap();
    }
    site.ok("init plant --from list.toml");
    Plant::run(site)
}

fn edit(site: &Site, file: &str, from: &str, to: &str) {
    let text = fs::read_to_string(site.path(file)).unwrap();
    assert!(text.contains(from), "{file} has no `{from}`");
    fs::write(site.path(file), text.replace(from, to)).unwrap();
}

fn revisions(site: &Site) -> [Value; 2] {
    let report = site.json("revisions");
    ["north", "south"].map(|line| report["lines"][line]["running"].clone())
}

#[test]
fn a_rollout_that_has_lost_a_calculation_stops_at_the_same_line_when_it_is_run_again() {
    let plant = start();
    let site = &plant.site;
    let rate = || site.json("get --line north T-RATE")["points"]["T-RATE"]["value"].clone();
    eventually(|| if rate() == 100.0 { Ok(()) } else { Err("a rate".into()) });
    edit(site, "tank.toml", "100 / FLOW", "100 / (FLOW - 1)");
    for _ in 0..2 {
        site.fails("apply plant list.toml --yes", "T-RATE has no value");
        assert_eq!(revisions(site), [2, 1]);
    }
    site.ok("rollback --line north --yes");
    assert_eq!(revisions(site), [3, 1]);
}

#[test]
fn an_idle_line_vouches_for_no_calculation() {
    let plant = start_with(&["north", "south", "west"]);
    let site = &plant.site;
    site.ok("set --line north T-FLOW=0");
    for (line, rate) in [("north", Value::Null), ("south", json!(100.0)), ("west", json!(100.0))] {
        eventually(|| {
            let read = site.json(&format!("get --line {line} T-RATE"));
            if read["points"]["T-RATE"]["value"] == rate { Ok(()) } else { Err(read.to_string()) }
        });
    }
    edit(site, "tank.toml", "100 / FLOW", "100 / (FLOW - FLOW)");
    site.fails("apply plant list.toml --yes", "These lines are as they were: west");
}
