//! A plant that is made from a backup moves nothing that the old one had left at rest.

use std::fs;

use baton_audit::LogEvent;

use crate::harness::{Plant, Site, eventually};

const RUNBOOK: &str = include_str!("../../../../docs/runbooks/start-from-a-backup.md");

/// The simulated process starts with every actuator off but the fan.
fn write_file(site: &Site, name: &str, copies: &str) {
    let node = |name, host| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
    let copies =
        Vec::from_iter(copies.chars().zip(1..).map(|(it, host)| node(it.to_string(), host)));
    let file = format!(
        r#"name = "line-01"
        copy = [{}]
        gateway = [{}]
        [[unit]]
        name = "T"
        gateways = ["g1"]
        points = [{{ name = "HAND", span = [0, 100], initial = 80 }}]
        sensors = [{{ name = "TT", span = [0, 100], simulate = {{ start = 20 }} }}]
        actuators = [
          {{ name = "STEAM", safe = 0 }}, {{ name = "HEAT", safe = 0 }}, {{ name = "FEED", safe = 0 }},
          {{ name = "PUMP", safe = 0 }}, {{ name = "SUMP", safe = 0 }}, {{ name = "HV", safe = 0, follows = "HAND" }},
          {{ name = "FAN", safe = 0, rest = 100 }}, {{ name = "WATER", safe = 0 }},
        ]
        loops = [
          {{ name = "TIC", pv = "TT", actuator = "STEAM", setpoint = 70, gain = 1, integral_s = 1 }},
          {{ name = "HIC", pv = "TT", actuator = "HEAT", setpoint = 70, gain = 1, integral_s = 1, latch = true }},
        ]
        programs = [{{ name = "FILL", file = "fill.st" }}]
        motors = [
          {{ actuator = "FEED" }}, {{ actuator = "PUMP" }}, {{ actuator = "FAN", command = "run" }},
          {{ actuator = "SUMP", auto = {{ pv = "TT", start = 15, stop = 5 }} }},
        ]"#,
        copies.join(","),
        node("g1".into(), 9)
    );
    fs::write(site.path(name), file).unwrap();
    let program = "PROGRAM Fill VAR_EXTERNAL WATER : REAL; END_VAR WATER := 50.0; END_PROGRAM";
    fs::write(site.path("fill.st"), program).unwrap();
}

fn three_copies() -> Plant {
    let site = Site::new();
    write_file(&site, "line.toml", "abc");
    site.ok("init plant --from line.toml");
    Plant::run(site)
}

fn run_the_larger(site: &Site) -> Plant {
    let larger = Site::new();
    fs::rename(site.path("larger"), larger.path("plant")).unwrap();
    let manifest = fs::read_to_string(larger.path("plant/processes.json")).unwrap();
    let [old, new] = [site.path("larger"), larger.path("plant")].map(|it| it.display().to_string());
    fs::write(larger.path("plant/processes.json"), manifest.replace(&old, &new)).unwrap();
    // Its program waits for an operator, so the line is not healthy.
    let plant = Plant::run_until(larger, r#""driven":true"#);
    eventually(|| {
        let status = plant.site.status();
        let copies = status["copies"].as_array();
        let is_serving = |copy: &serde_json::Value| copy["status"]["state"] == "serving";
        if copies.unwrap().iter().all(is_serving) { Ok(()) } else { Err(status.to_string()) }
    });
    plant
}

fn wait_for(site: &Site, point: &str, value: f64) {
    eventually(|| (site.value(point) == value).then_some(()).ok_or(format!("{point} = {value}")));
}

#[test]
fn a_line_that_grows_by_the_runbook_moves_nothing_and_keeps_its_lock_outs() {
    let Plant { supervisor, site } = &mut three_copies();
    site.ok("set T-FEED.TRIP=1 T-TIC.MODE=0 T-TIC.SP=65 T-HAND=0 T-PUMP.CMD=1 T-SUMP.CMD=2");
    write_file(site, "larger.toml", "abcde");
    for command in RUNBOOK.lines().filter_map(|line| line.strip_prefix("$ baton ")) {
        site.ok(command);
    }
    supervisor.stop_all(std::time::Duration::ZERO);
    let plant = run_the_larger(site);

    plant.site.ok("set T-FEED.CMD=1");
    wait_for(&plant.site, "T-FEED.CMD", 0.0);
    // A device with `turn` would refuse any other. The old line has had no token, and so no second generation.
    let first = eventually(|| plant.commands("g1").into_iter().next().ok_or("a command".into()));
    assert!(baton_model::Epoch(first.0).generation() > 0, "it is not above the old line's epochs");
    for (point, value) in
        [("T-TIC.SP", 65.0), ("T-FEED.TRIP", 1.0), ("T-PUMP.TRIP", 3.0), ("T-HIC.MODE", 0.0)]
    {
        wait_for(&plant.site, point, value);
    }
    for event in plant.log("g1") {
        if let LogEvent::Cycle { values, .. } = event {
            assert_eq!(values[..], [0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 100.0, 0.0]);
        }
    }
    plant.site.ok("set T-FEED.TRIP=0 T-FEED.CMD=1");
    wait_for(&plant.site, "T-FEED.STATE", 1.0);
    plant.assert_audit_is_clean();
}

#[test]
fn no_plant_is_made_from_a_backup_that_does_not_fit() {
    let site = Site::new();
    write_file(&site, "line.toml", "abc");
    for (heading, points, complaint) in [
        (r#""line": "line-02""#, r#""T-HAND": 1"#, "is of line-02"),
        (r#""line": "line-01", "last_known": true"#, r#""T-HAND": 1"#, "no backup"),
        (r#""line": "line-01""#, r#""T-HAND": 101"#, "cannot be given T-HAND"),
        (r#""line": "line-01""#, r#""T-GONE": 1"#, "no such point"),
        (r#""line": "line-01""#, r#""T-TT": 0"#, "not a setting"),
    ] {
        let backup = format!(r#"{{{heading}, "taken": "", "points": {{{points}}}}}"#);
        fs::write(site.path("backup.json"), backup).unwrap();
        site.fails("init plant --from line.toml --backup backup.json", complaint);
        assert!(!site.path("plant").exists());
    }
    let other = fs::read_to_string(site.path("line.toml")).unwrap().replace("line-01", "line-02");
    fs::write(site.path("other.toml"), other).unwrap();
    site.fails(
        "init plant --from other.toml line.toml --backup backup.json",
        "line-02 has no backup",
    );
}

#[test]
fn a_restore_brings_lock_outs_back_and_stops_a_motor_only_when_asked() {
    let Plant { site, .. } = &three_copies();
    site.ok("set T-FEED.TRIP=1 T-PUMP.TRIP=1");
    site.ok("backup backup.json");
    site.ok("set T-FEED.TRIP=0 T-PUMP.TRIP=0 T-PUMP.CMD=1 T-SUMP.TRIP=1");
    wait_for(site, "T-PUMP.STATE", 1.0);
    let trips = || ["T-FEED.TRIP", "T-PUMP.TRIP", "T-SUMP.TRIP"].map(|point| site.value(point));

    let left_out = &site.json("restore backup.json")["left_out"];
    assert_eq!([0, 1].map(|at| &left_out[at]["point"]), ["T-PUMP.CMD", "T-PUMP.TRIP"]);
    assert_eq!(trips(), [1.0, 0.0, 1.0]);
    site.ok("restore backup.json --with-modes");
    assert_eq!(trips(), [1.0, 1.0, 1.0]);
}

#[test]
fn a_line_from_a_backup_does_not_go_on_with_what_a_batch_had_set_going() {
    let site = Site::new();
    write_file(&site, "line.toml", "abc");
    let recipes = "\nphases = [{ name = 'HOT', file = 'hot.st', owns = ['STEAM', 'HEAT', 'HV', 'FAN'] }]\nrecipes = [{ name = 'MIX', steps = [{ name = 'HOT' }] }]";
    let file = fs::read_to_string(site.path("line.toml")).unwrap() + recipes;
    let file = file.replace("latch = true", "select_low = ['HAND']");
    fs::write(site.path("line.toml"), file).unwrap();
    let phase = r#"PROGRAM Hot VAR_EXTERNAL HAND : REAL; Aim AT "TIC.SP" : REAL; Fan AT "FAN.CMD" : INT; END_VAR
        IF State = Running THEN HAND := 60.0; Aim := 90.0; Fan := 1; Done := HAND > 99.0; END_IF; END_PROGRAM"#;
    fs::write(site.path("hot.st"), phase).unwrap();
    site.ok("init plant --from line.toml");
    let Plant { supervisor, site } = &mut Plant::run(site);
    site.ok("set T-HAND=30");
    site.ok("backup idle.json");
    site.ok("batch start MIX");
    wait_for(site, "T-HAND", 60.0);
    site.ok("backup busy.json");
    supervisor.stop_all(std::time::Duration::ZERO);

    for (backup, wanted) in [("idle", [30.0, 1.0, 1.0, 1.0]), ("busy", [0.0; 4])] {
        site.ok(&format!("init larger --from line.toml --backup {backup}.json"));
        let Plant { site, .. } = &run_the_larger(site);
        let values = ["T-HAND", "T-TIC.MODE", "T-HIC.MODE", "T-FAN.CMD"].map(|it| site.value(it));
        assert_eq!(values, wanted, "{backup}");
    }
}
