//! Plants that the last two releases have really made and run are migrated as the runbook says, and lose nothing.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use baton_admin::supervisor::Supervisor;
use baton_api::client::Method;
use serde_json::{Value, json};

use crate::guide;
use crate::harness::{Plant, Site, block_on, copy_tree, eventually, text};

const RELEASE_0_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/peers/8d373c71");
const RELEASE_0_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/peers/4b37983d");
const NEW_KETTLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/resin-kettle");

/// This release refuses the program, until it has brackets.
const PROGRAM: &str = "PROGRAM P VAR_INPUT A, B, C : BOOL; END_VAR VAR_OUTPUT Q : BOOL; END_VAR Q := A OR B XOR C; END_PROGRAM";

fn is_built() -> bool {
    let is_built = [RELEASE_0_3, RELEASE_0_4].iter().all(|it| Path::new(it).join("built").exists());
    if !is_built {
        eprintln!("This checks nothing until `scripts/build-last-release` has run.");
    }
    is_built
}

fn old(site: &Site, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(site.path("old-baton"));
    let ended = command.args(arguments.split(' ')).current_dir(site.path("")).output().unwrap();
    if ended.status.success() { Ok(text(ended.stdout)) } else { Err(text(ended.stderr)) }
}

fn run_by(release: &str, site: Site, file: &str) -> Plant {
    std::os::unix::fs::symlink(format!("{release}/baton"), site.path("old-baton")).unwrap();
    old(&site, &format!("init plant --from {file}")).unwrap();
    let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
    let plant = Plant { supervisor, site };
    start_old(&plant);
    plant
}

fn start_old(plant: &Plant) {
    plant.supervisor.start_all().unwrap();
    old(&plant.site, "status --wait 1m").unwrap();
}

fn stop(plant: &Plant) {
    plant.supervisor.stop_all(Duration::from_secs(10));
}

/// Each process has the arguments that it had.
fn start_new(Plant { supervisor, site }: &Plant) {
    for process in &supervisor.manifest().processes {
        supervisor.set_program(&process.process_id(), Some(Path::new(env!("CARGO_BIN_EXE_baton"))));
    }
    supervisor.start_all().unwrap();
    site.ok("status --wait 1m");
}

fn copy_kettle(site: &Site, from: &Path, to: &str) {
    copy_tree(from, &site.path(to));
    let file = site.path(&format!("{to}/kettle.toml"));
    let kettle = guide::on_site(&fs::read_to_string(&file).unwrap(), site);
    fs::write(file, kettle + "\n[history]\n").unwrap();
}

/// Of the kettle's weight, as this copy has them. There is at least one.
fn good_samples(plant: &Plant, copy: &str) -> Vec<Value> {
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let hour = [now_ms - 3_600_000, now_ms + 3_600_000];
    let request = json!({ "points": ["K1-WEIGHT"], "from_ms": hour[0], "to_ms": hour[1] });
    eventually(|| {
        let answer = block_on(plant.client(copy).call(Method::POST, "/v1/history", &request));
        let answer: Value = answer.map_err(|it| it.to_string())?;
        let samples = answer["points"]["K1-WEIGHT"].as_array().into_iter().flatten();
        let good = Vec::from_iter(samples.filter(|it| it[2] == "good").cloned());
        if good.is_empty() { Err(answer.to_string()) } else { Ok(good) }
    })
}

fn histories(plant: &Plant) -> [Vec<Value>; 3] {
    ["a", "b", "c"].map(|copy| good_samples(plant, copy))
}

/// Each history samples a sensor by itself, and may take another's sample of a second that it saw less well.
#[track_caller]
fn assert_begin_as(before: &[Vec<Value>; 3], after: &[Vec<Value>; 3]) {
    let begun_by = before.iter().filter_map(|had| had[0][0].as_u64()).max();
    for has in after {
        let is_as_early = has[0][0].as_u64() <= begun_by;
        let was_recorded = before.iter().flatten().any(|it| *it == has[0]);
        assert!(is_as_early && was_recorded, "{} is not the first of {before:?}", has[0]);
    }
}

#[track_caller]
fn assert_has_every_line_of(before: &str, after: &str) {
    let words = |line: &str| Vec::from_iter(line.split_whitespace()).join(" ");
    let kept = Vec::from_iter(after.lines().map(words));
    let lost = Vec::from_iter(before.lines().map(words).filter(|line| !kept.contains(line)));
    assert!(lost.is_empty(), "{lost:#?} are not in\n{after}");
}

#[test]
fn a_finished_batch_a_force_records_and_history_outlast_the_migration() {
    if !is_built() {
        return;
    }
    let site = Site::new();
    copy_kettle(&site, &Path::new(RELEASE_0_3).join("resin-kettle"), "old");
    copy_kettle(&site, Path::new(NEW_KETTLE), "new");
    let plant = run_by(RELEASE_0_3, site, "old/kettle.toml");
    let (site, migrate) = (&plant.site, "upgrade migrate plant --from new/kettle.toml --yes");
    site.fails(migrate, "is running");
    old(site, "batch start UF Formalin=900 Urea=333").unwrap();
    stop(&plant);
    site.fails(migrate, "batch 1 of K1 on kettle is");

    start_old(&plant);
    eventually(|| old(site, "batch abort --yes").or_else(|_| old(site, "batch abort")));
    eventually(|| {
        let status = old(site, "batch status")?;
        status.contains("is aborted").then_some(()).ok_or(status)
    });
    old(site, "set K1-UF.SecondUrea=77").unwrap();
    old(site, "force set K1-PH 7.5 --for 1h").unwrap();
    old(site, "backup old.json").unwrap();
    let past = histories(&plant);
    let [batch, records] = ["batch record --csv", "records"].map(|it| old(site, it).unwrap());
    assert!(records.contains("333") && records.contains("K1-PH"), "{records}");
    stop(&plant);

    for node in ["copy plant/lines/kettle/a", "gateway plant/lines/kettle/g1"] {
        assert!(!site.output(node).status.success());
    }
    site.ok(migrate);
    site.ok("check plant");
    start_new(&plant);
    // The released columns keep their places, and the lot comes after them.
    let lots = std::iter::once("\"lot\"").chain(std::iter::repeat("\"\""));
    let batch =
        String::from_iter(batch.lines().zip(lots).map(|(row, lot)| format!("{row},{lot}\n")));
    assert_has_every_line_of(&batch, &site.ok("batch record --csv"));
    assert_has_every_line_of(&records, &site.ok("records"));
    assert_begin_as(&past, &histories(&plant));
    // The last batch has used up its amount, and one that was written for the next still stands.
    eventually(|| {
        let amounts = ["K1-UF.Urea", "K1-UF.SecondUrea"].map(|it| site.value(it));
        if amounts == [540.0, 77.0] { Ok(()) } else { Err(format!("{amounts:?}")) }
    });
    site.ok("restore old.json --dry-run");
    // As at any restart of its gateway.
    eventually(|| {
        let forces = site.ok("force list");
        if forces.contains("K1-PH") { Err(forces) } else { Ok(()) }
    });
    site.ok("set K1-AGITATOR.TRIP=0");
    assert!(eventually(|| Ok(site.ok("batch start UF"))).contains("batch 2"));
    plant.assert_audit_is_clean();
}

/// A unit beside the kettle, whose program retains the highest of its inputs.
const PEAK: [&str; 2] = [
    "[[unit]]\nname = 'T'\ngateways = ['g1']\nprograms = [{ name = 'P', file = 'peak.st' }]\n",
    "PROGRAM P VAR_INPUT Now : REAL; END_VAR VAR RETAIN Most : REAL; END_VAR Most := MAX(Most, Now); END_PROGRAM",
];

fn old_shows(site: &Site, command: &str, words: &str) {
    eventually(|| {
        let shown = old(site, command)?;
        shown.contains(words).then_some(()).ok_or(shown)
    });
}

#[test]
fn a_plant_of_0_4_that_was_stopped_in_a_batch_has_all_that_it_had() {
    if !is_built() {
        return;
    }
    let site = Site::new();
    copy_kettle(&site, &Path::new(RELEASE_0_4).join("resin-kettle"), "old");
    let kettle = fs::read_to_string(site.path("old/kettle.toml")).unwrap();
    fs::write(site.path("old/kettle.toml"), kettle + PEAK[0]).unwrap();
    fs::write(site.path("old/peak.st"), PEAK[1]).unwrap();
    let plant = run_by(RELEASE_0_4, site, "old/kettle.toml");
    let site = &plant.site;
    let backup_in = |file: &str| -> Value {
        serde_json::from_slice(&fs::read(site.path(file)).unwrap()).unwrap()
    };
    old(site, "set T-P.Now=70").unwrap();
    old(site, "batch formula set UF THIN Urea=333").unwrap();
    old(site, "batch start UF --lot L-1").unwrap();
    eventually(|| old(site, "batch abort --yes").or_else(|_| old(site, "batch abort")));
    old_shows(site, "batch status", "is aborted");
    old(site, "set K1-AGITATOR.TRIP=0").unwrap();
    eventually(|| old(site, "batch start UF --lot L-2"));
    old_shows(site, "batch status", "is running");
    old_shows(site, "get T-P.Most", "70");
    old(site, "set T-P.Now=20").unwrap();
    eventually(|| {
        old(site, "backup old.json")?;
        let most = backup_in("old.json")["retained"]["T-P"]["variables"]["Most"].take();
        if most == "70" || most == "70.0" { Ok(()) } else { Err(most.to_string()) }
    });
    let past = histories(&plant);
    let records = old(site, "records").unwrap();
    stop(&plant);

    site.fails("copy plant/lines/kettle/a", "baton upgrade migrate");
    site.ok("upgrade migrate plant --yes");
    assert!(old(site, "copy plant/lines/kettle/a").is_err());
    start_new(&plant);
    assert_has_every_line_of(&records, &site.ok("records"));
    assert_begin_as(&past, &histories(&plant));
    assert_eq!(site.value("T-P.Now"), 20.0);
    site.wait_for_row("get T-P.Most", &["70"]);
    site.wait_for_row("batch status", &["L-2", "held"]);
    eventually(|| site.output("backup new.json").status.success().then_some(()).ok_or("no".into()));
    let [before, after] = ["old.json", "new.json"].map(backup_in);
    for key in ["formulas", "last_batches"] {
        assert!(!before[key].is_null() && before[key] == after[key], "{key}: {after}");
    }
    assert_eq!([&before, &after].map(|it| &it["batches"][0]["lot"]), ["L-1"; 2]);
    site.ok("restore old.json --dry-run");
    site.ok("set K1-AGITATOR.TRIP=0");
    eventually(|| {
        let refusal = text(site.output("batch resume").stderr);
        let status = site.ok("batch status");
        status.contains("is running").then_some(()).ok_or(refusal + &status)
    });
    plant.assert_audit_is_clean();
}

/// A line whose second revision this release refuses. `new/bar.toml` is its edited file.
fn revised_line() -> Plant {
    let site = Site::new();
    let node = |name, host| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
    let first = format!(
        "name = 'bar'
         copy = [{}, {}, {}]
         gateway = [{{ name = 'g1', address = '{}', simulate = true }}]
         [[unit]]
         name = 'T'
         gateways = ['g1']
         actuators = [{{ name = 'V', safe = 0 }}]
         points = [{{ name = 'SP', span = [0, 100], unit = 'degF' }}]\n",
        node("a", 1),
        node("b", 2),
        node("c", 3),
        site.address(4)
    );
    let second = format!("{first}programs = [{{ name = 'P', file = 'p.st' }}]");
    fs::write(site.path("first.toml"), first).unwrap();
    for (dir, program) in [("old", PROGRAM), ("new", &PROGRAM.replace("B XOR C", "(B XOR C)"))] {
        fs::create_dir(site.path(dir)).unwrap();
        fs::write(site.path(&format!("{dir}/bar.toml")), &second).unwrap();
        fs::write(site.path(&format!("{dir}/p.st")), program).unwrap();
    }
    let plant = run_by(RELEASE_0_3, site, "first.toml");
    old(&plant.site, "apply plant old/bar.toml --yes --author earlier").unwrap();
    old(&plant.site, "set T-SP=42").unwrap();
    stop(&plant);
    plant
}

#[test]
fn a_revision_that_this_release_refuses_is_followed_by_the_edited_file_and_is_still_listed() {
    if !is_built() {
        return;
    }
    let plant = revised_line();
    let site = &plant.site;
    site.fails("upgrade migrate plant --yes", "--from");
    let edited = fs::read_to_string(site.path("new/bar.toml")).unwrap();
    fs::write(site.path("new/moved.toml"), edited.replace(&site.address(4), &site.address(5)))
        .unwrap();
    site.fails("upgrade migrate plant --from new/moved.toml --yes", "changes `gateway`");
    fs::write(site.path("new/other.toml"), edited.replace("degF", "degC")).unwrap();
    site.fails(
        "upgrade migrate plant --from new/other.toml --yes",
        "changes the unit of point T-SP",
    );
    let plan = site.ok("upgrade migrate plant --from new/bar.toml --yes");
    assert!(plan.contains("The edit changes p.st."), "{plan}");
    site.ok("check plant");
    start_new(&plant);
    assert_eq!(site.value("T-SP"), 42.0);
    let revisions = site.ok("revisions");
    assert!(revisions.contains("earlier") && revisions.contains("edited for"), "{revisions}");
    site.fails("rollback --yes", "XOR");
    fs::write(site.path("new/bar.toml"), edited.replace("[0, 100]", "[0, 200]")).unwrap();
    site.ok("apply plant new/bar.toml --yes");
    site.ok("set T-SP=142");
    stop(&plant);
    site.fails("upgrade migrate plant --undo --yes", "from a backup");
}

#[test]
fn a_migration_is_undone_and_the_last_release_runs_on_with_sound_disks() {
    if !is_built() {
        return;
    }
    let plant = revised_line();
    let site = &plant.site;
    site.ok("upgrade migrate plant --from new/bar.toml --yes");
    assert!(old(site, "copy plant/lines/bar/a").is_err());
    site.ok("upgrade migrate plant --undo --yes");
    assert!(site.ok("upgrade migrate plant --undo --yes").contains("no migration"));
    start_old(&plant);
    assert!(old(site, "get T-SP").unwrap().contains("42"));
    old(site, "set T-SP=43").unwrap();
    stop(&plant);
    site.ok("upgrade migrate plant --from new/bar.toml --yes");
    start_new(&plant);
    assert_eq!(site.value("T-SP"), 43.0);
}

#[test]
fn a_plants_file_that_only_a_new_check_refuses_follows_the_next_revision() {
    if !is_built() {
        return;
    }
    let site = Site::new();
    let node = |name, host| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
    let first = format!(
        "name = 'bar'
         copy = [{}, {}, {}]
         gateway = [{{ name = 'g1', address = '{}', simulate = true }}]
         [[unit]]
         name = 'T'
         gateways = ['g1']
         sensors = [{{ name = 'FT', span = [0, 100] }}]
         actuators = [{{ name = 'M', safe = 0 }}]
         motors = [{{ actuator = 'M', interlocks = ['FT > LIMIT'] }}]
         points = [{{ name = 'LIMIT', span = [0, 100] }}]\n",
        node("a", 1),
        node("b", 2),
        node("c", 3),
        site.address(4)
    );
    let edited = first.replace("'LIMIT',", "'LIMIT', stops = false,");
    fs::write(site.path("second.toml"), format!("{first}# Revised.\n")).unwrap();
    fs::write(site.path("first.toml"), first).unwrap();
    fs::write(site.path("third.toml"), &edited).unwrap();
    let plant = run_by(RELEASE_0_3, site, "first.toml");
    let site = &plant.site;
    old(site, "apply plant second.toml --yes --author earlier").unwrap();
    stop(&plant);
    site.ok("upgrade migrate plant --yes");
    start_new(&plant);
    site.ok("apply plant third.toml --yes");
    assert_eq!(fs::read_to_string(site.path("plant/lines/bar/line.toml")).unwrap(), edited);
    site.ok("check plant");
}
