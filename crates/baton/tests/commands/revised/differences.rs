//! What has changed on the lines of a list can be read, and taken back.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Plant, Site, eventually, text};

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

/// What a `baton diff` that finds something prints.
fn differences(site: &Site, arguments: &str) -> String {
    let output = site.output(&format!("diff plant {arguments}"));
    assert_eq!((output.status.code(), text(output.stderr)), (Some(1), String::new()));
    text(output.stdout)
}

fn revisions(site: &Site) -> [Value; 2] {
    let report = site.json("revisions");
    ["north", "south"].map(|line| report["lines"][line]["running"].clone())
}

#[test]
fn a_diff_finds_a_local_fix_and_drifted_limits_and_a_rollout_warns_before_it_overwrites_the_fix() {
    let plant = start();
    let site = &plant.site;
    assert_eq!(site.ok("diff plant list.toml"), "north, south\nNothing differs.\n");

    // A setpoint is an operator's, and a value that is written as the file has it has not drifted.
    site.ok(
        "set --line north T-TAH.LIMIT=120 T-MOST=140 T-P.CutOut=500 T-TIC.SP=70 T-TIC.GAIN=0.3",
    );
    let drift = json!([
        { "point": "T-MOST", "now": 140.0, "file": 110.0 },
        { "point": "T-P.CutOut", "now": 500.0, "file": 100.0 },
        { "point": "T-TAH.LIMIT", "now": 120.0, "file": 92.0 },
    ]);
    for arguments in ["--json", "list.toml --json", "--revision 1 --json"] {
        let report: Value = serde_json::from_str(&differences(site, arguments)).unwrap();
        assert_eq!(report["lines"]["north"]["drift"], drift);
        assert_eq!(report["lines"]["south"]["drift"], json!([]));
    }
    site.ok("diff plant list.toml --line s*");
    // A file may have a limit that the line lacks.
    let alarms = r#"alarms = [{ name = "TAL", when = "TEMP < 5", text = "It is cold" }, "#;
    edit(site, "tank.toml", "alarms = [", alarms);
    let report = differences(site, "list.toml --line north");
    assert!(
        report.contains("Added alarm T-TAL") && report.contains("T-TAH.LIMIT: is 120"),
        "{report}"
    );
    edit(site, "tank.toml", alarms, "alarms = [");
    site.ok("set --line north T-TAH.LIMIT=92 T-MOST=110 T-P.CutOut=100");

    fs::create_dir(site.path("fix")).unwrap();
    fs::copy(site.path("plant/lines/south/line.toml"), site.path("fix/line.toml")).unwrap();
    fs::write(site.path("fix/logic.st"), LOGIC.replace("Trim := 1.0", "Trim := 2.5")).unwrap();
    site.ok("apply plant fix/line.toml --yes --author ann");
    let report = differences(site, "list.toml");
    assert!(report.starts_with("north\nNothing differs.\n\nsouth\n"), "{report}");
    assert!(report.contains("-Trim := 2.5;\n    +Trim := 1.0;"), "{report}");
    let report = differences(site, "--line south --revision 1");
    assert!(report.contains("-Trim := 1.0;\n    +Trim := 2.5;"), "{report}");
    site.fails("diff plant --revision 2", "north: there is no revision 2");

    edit(site, "logic.st", "40.0", "45.0");
    let output = site.output("apply plant list.toml --dry-run");
    let (plan, warnings) = (text(output.stdout), text(output.stderr));
    assert_eq!(plan.matches("WOULD BE LOST:\n  logic.st:5: Trim := 2.5;\n").count(), 1, "{plan}");
    assert!(warnings.contains("south: these files lack 1 change"), "{warnings}");
    assert!(warnings.contains("2 by ann") && !warnings.contains("north"), "{warnings}");

    // A line that does not answer is named, and the others are compared all the same.
    plant.kill(&["a", "b", "c"]);
    let output = site.output("diff plant list.toml");
    assert!(text(output.stdout).starts_with("south\n") && text(output.stderr).contains("north"));
}

#[test]
fn a_list_goes_to_a_first_line_and_back_and_any_earlier_revision_can_be_run_again() {
    let plant = start();
    let site = &plant.site;
    edit(site, "logic.st", "40.0", "41.0");
    site.ok("apply plant list.toml --yes");
    edit(site, "logic.st", "41.0", "42.0");
    site.ok("apply plant list.toml --line south --yes");
    assert_eq!(revisions(site), [2, 3]);

    // Only the line that got it goes back, and only once.
    site.ok("rollback list.toml --yes");
    site.fails("rollback list.toml --yes", "no line has been given these files");
    assert_eq!(revisions(site), [2, 4]);
    let kept = |line: &str, number: u8| {
        fs::read_to_string(site.path(&format!("plant/lines/{line}/revisions/{number}/logic.st")))
    };
    for (number, amount) in (1..).zip(["40.0", "41.0", "42.0", "41.0"]) {
        assert_eq!(kept("south", number).unwrap(), LOGIC.replace("40.0", amount));
    }

    // The line has them too, and gives them to a directory that lacks them.
    fs::remove_dir_all(site.path("plant/lines/south/revisions")).unwrap();
    for _ in 0..2 {
        site.ok("rollback --line * --revision 1 --yes");
        assert_eq!(revisions(site), [3, 5]);
    }
    assert_eq!(kept("south", 3).unwrap(), LOGIC.replace("40.0", "42.0"));
    edit(site, "logic.st", "42.0", "40.0");
    site.ok("diff plant list.toml");
    site.fails("rollback --line north --revision 9 --yes", "there is no revision 9");
    site.fails("apply plant plant/lines/north/line.toml --line south", "no line that --line south");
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
    site.ok("rollback list.toml --yes");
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

#[test]
fn the_rollback_of_a_list_leaves_an_earlier_rollout_alone() {
    let plant = start();
    let site = &plant.site;
    edit(site, "tank.toml", "TEMP > 92", "TEMP > ${hot}");
    edit(site, "list.toml", "'tank.toml'\n", "'tank.toml'\n[defaults]\nhot = 80\n");
    site.ok("apply plant list.toml --yes");
    edit(site, "list.toml", "name = 'south'", "name = 'south'\nhot = 85");
    site.ok("apply plant list.toml --yes");
    site.ok("rollback list.toml --yes");
    assert_eq!(revisions(site), [2, 4]);
}

#[test]
fn a_rollback_reaches_every_line_though_their_programs_are_still_faulted() {
    let plant = start();
    let site = &plant.site;
    edit(site, "logic.st", "TO_REAL(Zero)", "TO_REAL(1 / Zero)");
    for line in ["north", "south"] {
        site.ok(&format!("apply plant list.toml --line {line} --yes"));
        eventually(|| {
            let status = text(site.output(&format!("status --line {line}")).stdout);
            if status.contains("T-P") { Ok(()) } else { Err(status) }
        });
    }
    site.ok("rollback list.toml --yes");
    assert_eq!(revisions(site), [3, 3]);
}
