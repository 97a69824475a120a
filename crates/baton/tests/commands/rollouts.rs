//! A bad edit reaches one line, whichever lines come before it.

use std::fs;

use crate::guide;
use crate::harness::{Plant, Site};

const LINE: &str = r#"name = "line-0N"
copy = [
  { name = "a", address = "127.21.0.N1" },
  { name = "b", address = "127.21.0.N2" },
  { name = "c", address = "127.21.0.N3" },
]
gateway = [{ name = "g1", address = "127.21.0.N4", simulate = true }]
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "PARTS", span = [0, 10], initial = 2 }, { name = "ZERO", span = [0, 10] }]
sensors = [{ name = "LEVEL", span = [0, 100], simulate = { start = 50, noise_percent = 0 } }]
actuators = [{ name = "STIR", safe = 0 }, { name = "V", safe = 0, follows = "C" }]
calculations = [
  { name = "C", span = [0, 100], value = "LEVEL / 2.0" },
  { name = "SHOWN", span = [0, 100], value = "LEVEL / 4.0" },
]
programs = [{ name = "P", file = "p.st" }]
"#;
const PROGRAM: &str = "PROGRAM P
VAR_EXTERNAL STIR : BOOL; PARTS : DINT; END_VAR
VAR Each : DINT; END_VAR
    STIR := TRUE;
    Each := 100 / PARTS;
END_PROGRAM";
const FILES: &str = "1.toml 2.toml 3.toml";
const NO_PARTS: (&str, &str) = ("initial = 2", "initial = 0");

fn three_lines() -> Plant {
    let site = Site::new();
    for number in ["1", "2", "3"] {
        let text =
            LINE.replace("-0N", &format!("-0{number}")).replace(".0.N", &format!(".0.{number}"));
        fs::write(site.path(&format!("{number}.toml")), guide::on_site(&text, &site)).unwrap();
    }
    fs::write(site.path("p.st"), PROGRAM).unwrap();
    site.ok(&format!("init plant --from {FILES}"));
    Plant::run(site)
}

fn edit(plant: &Plant, files: &str, (old, new): (&str, &str)) {
    for path in files.split(' ').map(|it| plant.site.path(it)) {
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(old));
        fs::write(path, text.replace(old, new)).unwrap();
    }
}

fn stops_before(plant: &Plant, untouched: &str) {
    let words = format!("These lines are as they were: {untouched}");
    plant.site.fails(&format!("apply plant {FILES} --yes"), &words);
}

#[test]
fn a_line_that_the_edit_leaves_alone_vouches_for_no_other() {
    let plant = three_lines();
    edit(&plant, "2.toml 3.toml", NO_PARTS);
    stops_before(&plant, "line-03");
}

#[test]
fn a_line_with_another_edit_vouches_for_no_other() {
    let plant = three_lines();
    edit(&plant, "1.toml", ("initial = 2", "initial = 4"));
    edit(&plant, "2.toml 3.toml", NO_PARTS);
    stops_before(&plant, "line-03");
}

#[test]
fn a_line_whose_program_is_stopped_by_hand_vouches_for_no_other() {
    let plant = three_lines();
    plant.site.ok("set T-P-FAULT.CODE=1 --line line-01");
    edit(&plant, "p.st", ("100 / PARTS", "100 / (PARTS - 2)"));
    stops_before(&plant, "line-03");
}

#[test]
fn a_calculation_that_loses_its_value_stops_a_rollout_only_if_control_goes_by_it() {
    let plant = three_lines();
    edit(&plant, FILES, ("LEVEL / 4.0", "LEVEL / ZERO"));
    plant.site.ok(&format!("apply plant {FILES} --yes"));
    edit(&plant, FILES, ("LEVEL / 2.0", "LEVEL / ZERO"));
    stops_before(&plant, "line-02, line-03");
}
