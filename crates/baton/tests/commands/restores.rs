//! A backup has all that a person has set, and a plain restore moves no machinery and changes no meaning.

use std::fs;

use crate::batches::{KETTLE, put_kettle};
use crate::harness::{Plant, Site, eventually};

const UNIT: &str = r#"
[[unit]]
name = "T"
gateways = ["g2"]
points = [{ name = "HAND", span = [0, 100] }, { name = "DEMAND", span = [0, 100] }, { name = "HEAT", unit = "degF", span = [0, 250] },
  { name = "MOST", span = [0, 100] }, { name = "LAB", span = [0, 100] }, { name = "LOAD", span = [0, 100] }]
calculations = [{ name = "CURVE", value = "HAND / 2", span = [0, 100] }]
actuators = [{ name = "FV", safe = 0, follows = "CURVE" }, { name = "PUMP", safe = 0 }, { name = "AV", safe = 0 }]
loops = [{ name = "AIC", pv = "LAB", actuator = "AV", setpoint = 40, gain = 1, select_low = ["MOST"], feedforward = { from = "LOAD", gain = 1 } }]
motors = [{ actuator = "PUMP", auto = { pv = "DEMAND", start = 60, stop = 40 } }]
"#;

fn kettle_and_tank() -> Plant {
    let site = Site::new();
    put_kettle(&site);
    let gateways =
        format!("gateway = [{{ name = 'g2', address = '{}', simulate = true }},", site.address(99));
    let kettle = fs::read_to_string(site.path(KETTLE)).unwrap().replace("gateway = [", &gateways);
    fs::write(site.path(KETTLE), kettle + UNIT).unwrap();
    site.ok(&format!("init plant --from {KETTLE}"));
    Plant::run(site)
}

#[test]
fn a_plain_restore_brings_back_a_recipe_but_nothing_that_machinery_goes_by() {
    let Plant { site, .. } = &kettle_and_tank();
    site.ok("set K1-UF.Formalin=900 T-HAND=50 T-DEMAND=80");
    site.ok("backup backup.json");
    site.ok("set K1-UF.Formalin=1600 T-HAND=0 T-DEMAND=0");
    let values = || ["K1-UF.Formalin", "T-HAND", "T-DEMAND"].map(|it| site.value(it));
    site.ok("restore backup.json");
    assert_eq!(values(), [900.0, 0.0, 0.0]);
    site.ok("restore backup.json --with-modes");
    assert_eq!(values(), [900.0, 50.0, 80.0]);
}

#[test]
fn no_value_is_restored_in_another_unit() {
    let Plant { site, .. } = &kettle_and_tank();
    site.ok("set T-HEAT=110");
    site.ok("backup backup.json");
    site.ok("set T-HEAT=43");
    let backup = fs::read_to_string(site.path("backup.json")).unwrap();
    fs::write(site.path("backup.json"), backup.replace("degF", "K")).unwrap();
    site.fails("restore backup.json", "`K` at the backup");
    site.fails(&format!("init anew --from {KETTLE} --backup backup.json"), "`K` at the backup");
    site.ok("restore backup.json --skip-unfit");
    assert_eq!(site.value("T-HEAT"), 43.0);
}

#[test]
fn an_export_has_what_a_lone_copy_last_knew_after_a_blackout() {
    let plant = kettle_and_tank();
    plant.site.ok("set T-HEAT=70");
    crate::harness::block_on(plant.client("c").read_confirmed(&["T-HEAT"])).unwrap();
    plant.kill(&["a", "b", "c"]);
    plant.restart(&["c"]);
    eventually(|| {
        crate::harness::block_on(plant.client("c").last_known(&[])).map_err(|it| it.to_string())
    });
    plant.site.ok("export values.json");
    let export: serde_json::Value =
        serde_json::from_slice(&fs::read(plant.site.path("values.json")).unwrap()).unwrap();
    assert_eq!(export["points"]["T-HEAT"], 70.0);
}

#[test]
fn a_plain_restore_brings_back_a_setpoint_but_not_a_phases_nor_a_loops_other_inputs() {
    let Plant { site, .. } = &kettle_and_tank();
    site.ok("set T-AIC.SP=60 K1-TIC.SP=90 T-MOST=100 T-LAB=10 T-LOAD=20");
    site.ok("backup backup.json");
    site.ok("set T-AIC.SP=50 K1-TIC.SP=25 T-MOST=0 T-LAB=0 T-LOAD=0");
    let values = || ["T-AIC.SP", "K1-TIC.SP", "T-MOST", "T-LAB", "T-LOAD"].map(|it| site.value(it));
    site.ok("restore backup.json");
    assert_eq!(values(), [60.0, 25.0, 0.0, 0.0, 0.0]);
    site.ok("restore backup.json --with-modes");
    assert_eq!(values(), [60.0, 90.0, 100.0, 10.0, 20.0]);
}

#[test]
fn a_plain_restore_names_the_commands_that_differ() {
    let Plant { site, .. } = &kettle_and_tank();
    site.ok("set T-PUMP.CMD=run");
    site.ok("backup backup.json");
    site.ok("set T-PUMP.CMD=stop");
    assert!(!site.ok("restore backup.json --dry-run").contains("Nothing differs"));
    assert_eq!(site.json("restore backup.json")["left_out"][0]["point"], "T-PUMP.CMD");
    assert_eq!(site.value("T-PUMP.CMD"), 0.0);
}
