//! `apply`, `revisions` and `rollback`, on lines that are running.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use baton_files::disk::RevisionFile;
use baton_files::layout::PlantDir;
use baton_wire::PublicKeys;
use serde_json::Value;

use crate::harness::{Plant, RECIPE, SMALL, Site, block_on, eventually, files_under, text};

const FILE: &str = "plant/lines/line-01/line.toml";
const APPLY: &str = "apply plant new.toml --yes";

impl Plant {
    /// The first line's file, with one more unit before its others. So every point gets another id.
    fn file_with(&self, unit: &str, top: u32) -> String {
        let new = format!(
            "[[unit]]\nname = '{unit}'\ngateways = ['g1']\npoints = [{{ name = 'P', span = [0, {top}], initial = 1 }}]\n\
             calculations = [{{ name = 'C', value = '2 * P', span = [0, 200] }}]\n\n[[unit]]"
        );
        fs::read_to_string(self.site.path(FILE)).unwrap().replacen("[[unit]]", &new, 1)
    }

    /// As on a host whose share was never brought up to date.
    fn put_back(&self, first: impl AsRef<[u8]>) {
        fs::write(self.site.path(FILE), first).unwrap();
        fs::remove_file(self.site.path(FILE).with_file_name("revision")).unwrap();
    }

    fn propose(&self, file: &str) {
        fs::write(self.site.path("new.toml"), file).unwrap();
    }

    fn add_unit(&self, unit: &str) -> String {
        self.propose(&self.file_with(unit, 100));
        self.site.ok(&format!("{APPLY} --author ana"))
    }

    fn revision(&self) -> u64 {
        self.site.json("revisions")["lines"]["line-01"]["running"].as_u64().unwrap()
    }

    /// The revisions of a gateway's cycles, without repeats.
    fn obeyed(&self, gateway: &str) -> Vec<u64> {
        let files = files_under(self.process(gateway).log.as_ref().unwrap());
        let log = String::from_iter(files.iter().map(|it| fs::read_to_string(it).unwrap()));
        let cycles = log
            .lines()
            .flat_map(serde_json::from_str::<Value>)
            .filter(|it| it.get("cycle").is_some());
        let mut all = Vec::from_iter(cycles.filter_map(|it| it["revision"].as_u64()));
        all.dedup();
        all
    }

    fn wait_until_obeyed(&self, gateway: &str, revisions: &[u64]) {
        eventually(|| match self.obeyed(gateway) {
            found if found == revisions => Ok(()),
            found => Err(format!("{gateway} to obey {revisions:?}, and not {found:?}")),
        });
    }
}

fn assert_that_no_cycle_is_lost(flags: &str) {
    let plant = Plant::start_at(Site::alone(), flags);
    plant.assert_undisturbed_by(|| {
        assert!(plant.add_unit("X").contains("line-01 runs revision 2."));
        plant.site.ok("set X-P=7");
        plant.add_unit("Y");
        plant.site.ok("rollback --yes --author bo");
    });
    assert_eq!(plant.site.value("X-P"), 7.0);
    plant.site.fails("get Y-P", "Y-P");
    let listed = plant.site.json("revisions")["lines"]["line-01"]["applied"].clone();
    assert_eq!([0, 1, 2].map(|it| listed[it]["author"].clone()), ["bo", "ana", "ana"]);
    assert!(!fs::read_to_string(plant.site.path(FILE)).unwrap().contains("'Y'"));
    plant.site.ok("check plant");
}

#[test]
fn revisions_and_a_rollback_under_load_lose_no_cycle_and_no_write() {
    assert_that_no_cycle_is_lost("");
}

#[test]
fn revisions_and_a_rollback_lose_no_cycle_and_no_write_with_pairs_and_devices() {
    assert_that_no_cycle_is_lost("--paired");
}

#[test]
fn nodes_that_return_with_an_old_file_and_no_disk_drive_only_the_newest_revision() {
    let plant = Plant::start("");
    let first = fs::read(plant.site.path(FILE)).unwrap();
    plant.add_unit("X");
    plant.wait_until_obeyed("g1", &[1, 2]);
    plant.kill(&["c", "g1"]);
    plant.site.wait_for_health("degraded");
    plant.add_unit("Y");
    plant.site.ok("set Y-P=7");

    plant.put_back(&first);
    for node in ["c", "g1"] {
        fs::remove_dir_all(&plant.process(node).data).unwrap();
    }
    plant.restart(&["c", "g1"]);
    plant.site.wait_for_health("healthy");
    plant.wait_until_obeyed("g1", &[1, 2, 3]);

    plant.supervisor.stop_all(Duration::ZERO);
    plant.supervisor.start_all().unwrap();
    plant.site.wait_for_health("healthy");
    assert_eq!((plant.revision(), plant.site.value("Y-P")), (3, 7.0.into()));
    assert_eq!(plant.obeyed("g2"), [1, 2, 3]);
}

#[test]
fn the_arbiters_key_makes_no_revision_and_none_needs_it() {
    let plant = Plant::start("");
    let (site, dir) = (&plant.site, PlantDir::new(plant.site.path("plant")));
    fs::rename(dir.arbiter(), site.path("safe")).unwrap();
    plant.add_unit("X");
    fs::copy(site.path("safe/arbiter.key"), dir.key()).unwrap();
    site.fails("rollback --yes", "no revision that the plant's key has signed");
}

#[test]
fn a_plant_with_no_key_of_its_own_signs_with_the_arbiters_until_its_next_rotation() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    let dir = PlantDir::new(site.path("plant"));
    let path = dir.line("line-01").public_keys();
    let keys = PublicKeys::from_text(&fs::read_to_string(&path).unwrap()).unwrap();
    fs::write(path, PublicKeys { plant: None, ..keys }.to_text()).unwrap();
    fs::remove_file(dir.key()).unwrap();
    let plant = Plant::run(site);
    plant.add_unit("X");
    fs::remove_dir_all(dir.arbiter()).unwrap();
    plant.site.fails("rollback --yes", "make a new one with `baton rotate`");
    plant.site.ok("rotate");
    plant.site.ok("rollback --yes");
    assert_eq!(plant.revision(), 3);
}

#[test]
fn a_revision_outlasts_the_key_that_signed_it_and_that_key_signs_no_more() {
    let plant = Plant::start("");
    let key = PlantDir::new(plant.site.path("plant")).key();
    let (first, stolen) = (fs::read(plant.site.path(FILE)).unwrap(), fs::read(&key).unwrap());
    plant.add_unit("X");
    plant.site.ok("rotate --after-theft");
    plant.kill(&["g1"]);
    plant.put_back(&first);
    fs::remove_dir_all(&plant.process("g1").data).unwrap();
    plant.restart(&["g1"]);
    plant.site.wait_for_health("healthy");

    let current = fs::read(&key).unwrap();
    plant.propose(&plant.file_with("Y", 100));
    fs::write(&key, stolen).unwrap();
    plant.site.fails(APPLY, "key");
    fs::write(&key, current).unwrap();
    plant.site.ok(APPLY);
    plant.wait_until_obeyed("g1", &[1, 2, 3]);
}

#[test]
fn a_file_that_is_edited_after_a_revision_is_ignored_until_it_is_applied() {
    let plant = Plant::start("");
    plant.add_unit("X");
    plant.site.ok("set X-P=7");
    plant.supervisor.stop_all(Duration::ZERO);
    fs::write(plant.site.path(FILE), plant.file_with("Y", 100)).unwrap();
    plant.site.fails("check plant", "is ignored: it or a program of its differs from revision 2");
    plant.supervisor.start_all().unwrap();
    plant.site.wait_for_health("healthy");
    assert_eq!((plant.revision(), plant.site.value("X-P")), (2, 7.0.into()));

    plant.site.ok(&format!("apply plant {FILE} --yes"));
    assert_eq!((plant.revision(), plant.site.value("Y-P")), (3, 1.0.into()));
    plant.site.ok("check plant");
}

#[test]
fn a_saved_value_that_a_new_span_excludes_is_settled_as_the_plan_said() {
    let plant = Plant::start("");
    let narrower = plant.file_with("X", 50);
    plant.add_unit("X");
    plant.site.ok("set X-P=80");
    let watch = plant.site.spawn(&format!("watch X-P {RECIPE}"));
    watch.wait_for("80");
    plant.propose(&narrower);
    let plan = plant.site.ok(APPLY);
    assert!(plan.contains("no longer fits, and becomes"), "{plan}");
    let value = plant.site.value("X-P").as_f64().unwrap();
    assert!(plan.contains(&format!("becomes {value}")), "{value}: {plan}");
    plant.site.fails("set X-P=80", "50");
    plant.site.ok(&format!("set {RECIPE}=43.5"));
    watch.wait_for("43.5");
}

#[test]
fn what_cannot_be_applied_changes_nothing() {
    let plant = Plant::start("");
    let (site, good) = (&plant.site, plant.file_with("X", 100));
    let copy = |n| format!("\n[[copy]]\nname = 'd{n}'\naddress = '{}'", site.address(n));
    for (file, complaint) in [
        (format!("{good}\n["), "new.toml"),
        (good.replace("line-01", "line-09"), "line-09"),
        (good.clone() + &copy(200) + &copy(201) + &copy(202), "has 6 copies"),
    ] {
        plant.propose(&file);
        site.fails(APPLY, complaint);
    }
    plant.propose(&good);
    site.fails("apply plant new.toml", "--yes");
    assert!(site.ok("apply plant new.toml --dry-run").contains("X-P"));

    let key = PlantDir::new(site.path("plant")).key();
    fs::rename(&key, site.path("key")).unwrap();
    site.fails(APPLY, "only the plant's key");
    site.ok(&format!("init other {SMALL} {}", site.base()));
    fs::copy(PlantDir::new(site.path("other")).key(), &key).unwrap();
    site.fails(APPLY, "key");
    fs::rename(site.path("key"), &key).unwrap();

    plant.kill(&["b", "c"]);
    site.fails(APPLY, "majority");
    plant.restart(&["b", "c"]);
    site.wait_for_health("healthy");
    assert_eq!(plant.revision(), 1);
}

#[test]
fn of_two_at_once_one_is_refused_and_a_repeat_changes_nothing() {
    let plant = Plant::start("");
    let files = ["X", "Y"].map(|unit| (format!("{unit}.toml"), plant.file_with(unit, 100)));
    for (name, file) in files.iter() {
        fs::write(plant.site.path(name), file).unwrap();
    }
    let apply = |at: usize| plant.site.output(&format!("apply plant {} --yes", files[at].0));
    let outputs = std::thread::scope(|scope| {
        [0, 1].map(|at| scope.spawn(move || apply(at))).map(|it| it.join().unwrap())
    });
    let winner = outputs.iter().position(|it| it.status.success()).unwrap();
    assert!(text(outputs[1 - winner].stderr.clone()).contains("another revision"), "{outputs:?}");
    assert!(text(apply(winner).stdout).contains("Nothing changes"));
    assert_eq!(plant.revision(), 2);
}

#[test]
fn a_rollout_stops_at_the_first_line_that_is_not_healthy() {
    let plant = Plant::start("--lines 2");
    let second = fs::read_to_string(plant.site.path("plant/lines/line-02/line.toml")).unwrap();
    fs::write(plant.site.path("second.toml"), second + "\n# Edited\n").unwrap();
    plant.propose(&plant.file_with("X", 100));
    plant.kill(&["g2"]);
    plant.site.wait_for_health("degraded");
    let both = "apply plant new.toml second.toml --yes";
    plant.site.fails(both, "These lines are as they were: line-02");
    plant.restart(&["g2"]);
    plant.site.wait_for_health("healthy");
    assert!(plant.site.ok(both).contains("line-02 runs revision 2."));
    assert_eq!(plant.revision(), 2);
}

#[test]
fn a_line_that_waits_for_the_plants_lists_holds_up_no_other() {
    let plant = Plant::start("--lines 3");
    let site = &plant.site;
    for line in ["line-01", "line-02", "line-03"] {
        let text = fs::read_to_string(site.path(&format!("plant/lines/{line}/line.toml"))).unwrap();
        let edited = match line {
            "line-02" => text.replacen("[[copy]]\n", "[[copy]]\nhost = 'edge'\n", 1),
            _ => format!("{text}\n# Edited\n"),
        };
        assert_ne!(edited, text);
        fs::write(site.path(&format!("{line}.toml")), edited).unwrap();
    }
    let lists = fs::File::open(PlantDir::new(site.path("plant")).lines()).unwrap();
    lists.lock().unwrap();
    let mut apply = site.command("apply plant line-01.toml line-02.toml line-03.toml --yes");
    let mut apply = apply.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    for said in BufReader::new(apply.stdout.take().unwrap()).lines() {
        if said.unwrap().contains("line-03 runs revision 2.") {
            lists.unlock().unwrap();
        }
    }
    let output = apply.wait_with_output().unwrap();
    let warnings = text(output.stderr);
    assert!(output.status.success() && !warnings.contains("out of date"), "{warnings}");
}

impl Plant {
    fn black_out(&self) {
        // A later write leaves no copy in doubt that the revision was saved.
        self.site.ok("set X-P=7");
        self.supervisor.stop_all(Duration::ZERO);
        self.supervisor.start_all().unwrap();
        self.site.wait_for_health("healthy");
    }

    /// Every value that g1's rack has been given at the address which the first file has for `actuator`.
    fn written_to(&self, actuator: &str) -> Vec<f64> {
        let files = files_under(self.process("g1-rack").log.as_ref().unwrap());
        let log = String::from_iter(files.iter().map(|it| fs::read_to_string(it).unwrap()));
        let records = Vec::from_iter(log.lines().flat_map(serde_json::from_str::<Value>));
        let tags = records[0]["actuators"].as_array().unwrap();
        let at = tags.iter().position(|it| it == actuator).unwrap();
        let value =
            |it: &Value| it["values"][at.checked_sub(it["first"].as_u64()? as usize)?].as_f64();
        records.iter().filter_map(value).collect()
    }
}

#[test]
fn an_edit_that_was_never_applied_is_kept_aside_and_undoes_no_later_revision() {
    let plant = Plant::start("");
    plant.propose(&plant.file_with("X", 100));
    let draft = plant.file_with("DRAFT", 100);
    fs::write(plant.site.path(FILE), &draft).unwrap();
    let said = text(plant.site.output(APPLY).stderr);
    plant.black_out();
    assert_eq!(plant.revision(), 2);
    let kept = "plant/lines/line-01/unapplied.2/line.toml";
    assert!(said.contains(kept), "{said}");
    assert_eq!(fs::read_to_string(plant.site.path(kept)).unwrap(), draft);
    plant.site.ok("check plant");
}

#[test]
fn a_blackout_between_rewriting_a_program_and_the_lines_file_undoes_no_revision() {
    let plant = Plant::start("");
    let program = |n| format!("PROGRAM P VAR n : INT; END_VAR n := {n}; END_PROGRAM");
    let with_program = plant.file_with("X", 100).replacen(
        "name = 'X'",
        "name = 'X'\nprograms = [{ name = 'SEQ', file = 'p.st' }]",
        1,
    );
    fs::write(plant.site.path("p.st"), program(1)).unwrap();
    plant.propose(&with_program);
    plant.site.ok(APPLY);
    fs::write(plant.site.path("p.st"), program(2)).unwrap();
    plant.add_unit("Y");
    fs::write(plant.site.path(FILE), with_program).unwrap();
    plant.black_out();
    assert_eq!(plant.revision(), 3);
}

#[test]
fn a_stopped_line_takes_a_new_timing_from_the_plants_key_alone() {
    let plant = Plant::start("");
    let stopped = format!("{APPLY} --stopped");
    plant.add_unit("X");
    let slower = plant.file_with("Y", 100).replace("lease_ms = 1500", "lease_ms = 1600");
    fs::write(plant.site.path(FILE), &slower).unwrap();
    plant.black_out();
    assert_eq!(plant.revision(), 2);

    plant.propose(&slower);
    plant.site.fails(APPLY, "add `--stopped`");
    plant.site.fails(&stopped, "still running");
    plant.supervisor.stop_all(Duration::ZERO);
    assert!(plant.site.ok(&stopped).contains("Y-P"));
    plant.supervisor.start_all().unwrap();
    plant.site.wait_for_health("healthy");
    plant.site.ok("set Y-P=8");
    plant.put_back(plant.file_with("DRAFT", 100));
    plant.black_out();
    assert_eq!((plant.revision(), plant.site.value("Y-P")), (3, 8.0.into()));
    plant.add_unit("Z");
    plant.wait_until_obeyed("g1", &[1, 2, 3, 4]);
}

#[test]
fn a_revision_beside_the_file_counts_only_if_the_plants_key_has_signed_it() {
    let plant = Plant::start("");
    plant.add_unit("X");
    let beside = RevisionFile::new(plant.site.path(FILE).parent().unwrap());
    let mut deed = beside.load().unwrap().deed().unwrap();
    deed.revision = deed.revision.above(8);
    beside.save(&deed.signed(|_| [0; 64])).unwrap();
    plant.black_out();
    assert_eq!(plant.revision(), 2);
}

#[test]
fn one_copy_that_restarts_on_an_edited_file_takes_up_the_running_revision() {
    let plant = Plant::start("");
    plant.add_unit("X");
    plant.kill(&["c"]);
    fs::write(plant.site.path(FILE), plant.file_with("Y", 100)).unwrap();
    plant.restart(&["c"]);
    eventually(|| match block_on(plant.client("c").revisions()).map(|it| it.running) {
        Ok(2) => Ok(()),
        other => Err(format!("c to run revision 2, and not {other:?}")),
    });
}

#[test]
fn a_motor_that_a_rollback_brings_back_stays_off_as_the_plan_said() {
    let plant = Plant::start("");
    let motor = "name = 'X'\nactuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]";
    let wait_for = |point, wanted: f64| {
        eventually(|| (plant.site.value(point) == wanted).then_some(()).ok_or(point.to_string()));
    };
    plant.propose(&plant.file_with("X", 100).replacen("name = 'X'", motor, 1));
    plant.site.ok(APPLY);
    plant.site.ok("set X-M.CMD=1");
    wait_for("X-M.STATE", 1.0);
    plant.site.ok("rollback --yes");
    let plan = plant.site.ok("rollback --yes");
    wait_for("X-M.CMD", 0.0);
    wait_for("X-M.STATE", 0.0);
    assert!(!plan.contains("stays 1") && plan.contains("X-M: is not started"), "{plan}");
}

impl Plant {
    /// Wires a heater to a dosing pump's address, and gives the file from before.
    fn rewire(&self) -> String {
        let first = fs::read_to_string(self.site.path(FILE)).unwrap();
        let [pump, heater] = ["DP401", "EH403"].map(|it| format!("tag = \"R01-{it}\""));
        self.propose(&first.replace(&pump, "@@").replace(&heater, &pump).replace("@@", &heater));
        self.site.ok(APPLY);
        first
    }

    /// What that heater is given from now on.
    fn watch_the_heater(&self) -> impl Fn() -> Vec<f64> {
        let before = self.written_to("R01-DP401").len();
        move || self.written_to("R01-DP401").split_off(before)
    }
}

fn wait_for_heat(heater: impl Fn() -> Vec<f64>) -> Vec<f64> {
    eventually(|| {
        Some(heater()).filter(|it| it.len() > 3 && it.last() > Some(&0.0)).ok_or("heat".into())
    })
}

#[test]
fn a_gateway_that_starts_on_an_old_file_writes_nothing_by_its_map() {
    let plant = Plant::start("--modbus");
    let first = plant.rewire();
    wait_for_heat(plant.watch_the_heater());
    plant.put_back(&first);
    let g1 = plant.process("g1");
    for lost in [vec![&g1.data], vec![&g1.data, g1.log.as_ref().unwrap()]] {
        plant.kill(&["g1"]);
        for it in lost {
            fs::remove_dir_all(it).unwrap();
        }
        let heater = plant.watch_the_heater();
        plant.restart(&["g1"]);
        let values = wait_for_heat(heater);
        assert!(!values.contains(&0.0), "the heater was shut: {values:?}");
    }
}

#[test]
fn a_blank_gateway_that_hears_no_copy_leaves_the_safe_state_to_the_watchdogs() {
    let plant = Plant::start("--modbus");
    let first = plant.rewire();
    plant.kill(&["a", "b", "c", "g1"]);
    plant.put_back(&first);
    let (g1, heater) = (plant.process("g1"), plant.watch_the_heater());
    let log = g1.log.as_ref().unwrap();
    for it in [&g1.data, log] {
        fs::remove_dir_all(it).unwrap();
    }
    fs::create_dir(log).unwrap();
    plant.restart(&["g1"]);
    let is_due = |it: &PathBuf| fs::read_to_string(it).unwrap().contains("safe_state");
    eventually(|| files_under(log).iter().any(is_due).then_some(()).ok_or("the hold's end".into()));
    assert_eq!(heater(), [0.0; 0]);
}

#[test]
fn a_gateway_with_only_its_fence_that_hears_only_a_survivor_is_driven_by_the_newest_map() {
    let plant = Plant::start("--modbus");
    let first = plant.rewire();
    plant.kill(&["a", "b", "g1"]);
    plant.put_back(&first);
    let (g1, heater) = (plant.process("g1"), plant.watch_the_heater());
    fs::remove_dir_all(g1.log.as_ref().unwrap()).unwrap();
    plant.forget_all_but_the_fence("g1");
    plant.restart(&["g1"]);
    eventually(|| match plant.site.output("arbiter grant plant --survivor c --yes") {
        it if it.status.success() => Ok(()),
        it => Err(format!("{it:?}")),
    });
    plant.wait_for_command("g1", "c");
    plant.wait_until_obeyed("g1", &[2]);
    wait_for_heat(heater);
}

#[test]
fn a_survivor_drives_an_old_revision_only_on_the_operators_word() {
    for (emptied, driven) in [(&["g1"][..], 2), (&["g1", "g2"], 1)] {
        let plant = Plant::start("");
        let first = fs::read(plant.site.path(FILE)).unwrap();
        plant.kill(&["c"]);
        plant.site.wait_for_health("degraded");
        plant.add_unit("X");
        plant.kill(&["a", "b", "g1", "g2"]);
        plant.put_back(&first);
        for gateway in emptied {
            plant.forget_all_but_the_fence(gateway);
        }
        plant.restart(&["c", "g1", "g2"]);
        eventually(|| match plant.site.output("revisions") {
            it if text(it.stdout.clone()).contains(&format!("runs revision {driven}")) => Ok(()),
            it => Err(format!("{it:?}")),
        });
        let mut grant = String::from("arbiter grant plant --survivor c --yes");
        if driven == 1 {
            plant.site.fails(&grant, "c runs revision 1, but revision 2 has been applied");
            grant += " --accept-old-revision";
        }
        plant.site.ok(&grant);
        plant.wait_for_command("g1", "c");
        plant.wait_until_obeyed("g1", if driven == 2 { &[1, 2] } else { &[1, 2, 1] });
    }
}
