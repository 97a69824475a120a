//! Every command says so if only a survivor has its change.

use std::fs;

use crate::harness::{Plant, Site};

const LINE: &str = r#"
name = "tank"
copy = [
  { name = "a", address = "127.0.0.1" },
  { name = "b", address = "127.0.0.2" },
  { name = "c", address = "127.0.0.3" },
]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }]

[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "LEVEL", span = [0, 100] }]
actuators = [{ name = "V", safe = 0 }]
alarms = [{ name = "LOW", when = "LEVEL < 1", text = "empty" }]
"#;

#[test]
fn an_acknowledgement_and_a_shelf_at_a_survivor_say_that_they_are_not_saved_and_so_do_their_records()
 {
    let site = Site::new();
    fs::write(
        site.path("tank.toml"),
        LINE.replace("127.0.0.", site.address(0).trim_end_matches('0')),
    )
    .unwrap();
    site.ok("init plant --from tank.toml");
    let plant = Plant::run(site);
    plant.site.wait_for_row("alarms", &["unacknowledged", "T-LOW"]);
    plant.kill(&["a", "b"]);
    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter grant plant --line tank --survivor c --yes");
    for command in ["acknowledge T-LOW", "shelve T-LOW --for 1h"] {
        assert!(plant.site.ok(command).contains("NOT SAVED"), "{command}");
    }
    // No answer waits for its record, so a kill may take the last moment's. One that has been listed must stay.
    plant.site.wait_for_row("records", &["T-LOW.SHELVE", "0 → 1"]);
    plant.kill(&["c"]);
    plant.restart(&["a", "b", "c"]);
    plant.site.wait_for_health("healthy");
    plant.site.wait_for_row("records", &["T-LOW.SHELVE", "0 → 1"]);
    assert!(plant.site.ok("records --json").contains("set to 1, without a majority"));
}

#[test]
fn the_record_of_a_survivors_write_that_gave_way_has_its_own_value_and_names_the_winner() {
    let plant = Plant::start("");
    let (site, point) = (&plant.site, crate::harness::RECIPE);
    plant.kill(&["c"]);
    // If a gateway's state heard of the saved write, the survivor's would be known to be later, and would win.
    let gateways = ["g1", "g2"].map(crate::harness::id);
    for gateway in &gateways {
        plant.supervisor.pause(gateway).unwrap();
    }
    site.ok(&format!("set {point}=20"));
    plant.kill(&["a", "b"]);
    for gateway in &gateways {
        plant.supervisor.resume(gateway).unwrap();
    }
    plant.restart(&["c"]);
    site.wait_for_health("no_output");
    site.ok("arbiter grant plant --survivor c --yes");
    site.ok(&format!("set {point}=40"));
    plant.restart(&["a", "b"]);
    site.wait_for_row("records", &["set to 40, without a majority"]);
    site.wait_for_row("records", &["a survivor's 40 gave way to the saved 20"]);
    let records = site.json(&format!("records {point}"));
    let values =
        records["records"].as_array().unwrap().iter().map(|it| &it["points"][point]["value"]);
    assert_eq!(values.filter(|&it| it == 20.0).count(), 1, "{records}");
}
