//! Follows `docs/programs.md`, on addresses of its own.

use std::fs;
use std::path::Path;
use std::sync::Once;

use baton_audit::LogEvent;
use serde_json::Value;

use crate::console::in_a_browser_at;
use crate::control::kill_the_holder;
use crate::guide;
use crate::harness::{Plant, Site, block_on, copy_tree, eventually};
use crate::one_record::LINE;

const GUIDE: &str = include_str!("../../../../docs/programs.md");

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// It has the guide's two files.
fn mixer() -> Site {
    let site = Site::new();
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site)).unwrap();
    edit(&site, &[]);
    site
}

fn edit(site: &Site, edits: &[(&str, &str)]) {
    let source = guide::blocks(GUIDE, "iecst\n").next().unwrap().to_owned();
    let edited = edits.iter().fold(source, |text, (from, to)| text.replace(from, to));
    fs::write(site.path("mix.st"), edited).unwrap();
}

#[test]
fn the_guides_commands_print_what_it_shows() {
    let site = mixer();
    for (command, shown) in guide::steps(GUIDE) {
        guide::check(site.ok(&command.strip_prefix("baton ").unwrap().replace('\'', "")), shown)
            .unwrap();
    }
    site.ok("try mixer.toml --set 1s:START=1 --blackout 9s --expect 8s:FILL=100 --expect 9s:MIX.FILL+FILL=0 --expect 1m:FILL=0");
}

#[test]
fn a_trial_fails_for_an_expectation_or_a_fault_and_a_check_for_each_mistake() {
    let site = mixer();
    site.fails(
        "try mixer.toml --set 5s:START=1 --expect FILL=0",
        "at 5s: `FILL=0` does not hold, FILL is 100",
    );
    site.fails("try mixer.toml --expect 2m:FILL=0", "after the end");
    site.fails("try mixer.toml --for 1M", "minutes or months");
    edit(&site, &[("Batches + 1", "1 / Batches")]);
    site.fails("try mixer.toml --set START=1", "division by zero at mix.st:23");
    edit(&site, &[("LEVEL >= Full", "LEVL >= Full"), ("T#20s", "20")]);
    site.fails("check mixer.toml", "mix.st:18:41: this is a plain number");
    site.fails("check mixer.toml", "mix.st:21:22: there is no variable `LEVL`");
}

#[test]
fn a_program_saved_by_notepad_goes_on_through_a_kill_and_is_served_with_its_fault() {
    let site = mixer();
    // The harness knows a plant's first line by this name.
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site).replace("mixer", "line-01"))
        .unwrap();
    edit(&site, &[("T#20s", "T#3s"), ("    FILL :=", "    WHILE Full = 0 DO END_WHILE; FILL :=")]);
    let source = fs::read_to_string(site.path("mix.st")).unwrap();
    fs::write(site.path("mix.st"), format!("\u{feff}{}", source.replace('\n', "\r\n"))).unwrap();
    site.ok("init plant --from mixer.toml");
    edit(&site, &[]);
    site.fails("up --from mixer.toml", "was made from other files");
    fs::remove_file(site.path("mix.st")).unwrap();
    let plant = Plant::run(site);
    let site = &plant.site;
    let reaches = |point: &str, wanted: f64| {
        eventually(|| {
            Some(site.value(point))
                .filter(|it| *it != wanted)
                .map_or(Ok(()), |it| Err(format!("{point} is {it}")))
        });
    };
    site.ok("set M1-MIX.Full=20 M1-START=1");
    reaches("M1-MIX.Now", 2.0);
    kill_the_holder(&plant);
    reaches("M1-MIX.Batches", 1.0);
    assert_eq!(moves(&plant), [[0, 0, 0], [100, 0, 0], [0, 100, 0], [0, 0, 100], [0, 0, 0]]);

    site.ok("backup backup.json");
    site.ok("set M1-MIX.Full=0");
    assert_eq!(site.json("restore backup.json")["left_out"][0]["point"], "M1-MIX.Full");
    reaches("M1-MIX-FAULT.ACTIVE", 1.0);
    let get = |path| {
        eventually(|| block_on(plant.client("a").get::<Value>(path)).map_err(|it| it.to_string()))
    };
    let text = "Program M1-MIX has stopped: too many instructions in one scan at mix.st:25";
    eventually(|| {
        Some(get("/v1/programs")).filter(|it| it[0]["stopped"] == text).ok_or(text.into())
    });
    assert_eq!(get("/v1/programs/M1-MIX")["source"], source);
    site.ok("set M1-MIX.Full=20 M1-MIX-FAULT.CODE=0 M1-START=1");
    reaches("M1-MIX.Now", 2.0);
    plant.assert_audit_is_clean();
}

#[test]
fn a_retained_flag_outlasts_the_death_of_every_node_and_a_stopped_program_is_not_healthy() {
    let site = mixer();
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site).replace("mixer", "line-01"))
        .unwrap();
    let count = "Zähler : DINT; END_VAR VAR RETAIN Seen : BOOL; END_VAR VAR Stirred";
    let body = "IF Full = 61 THEN Seen := TRUE; END_IF; Zähler := TO_DINT(Seen); FILL :=";
    edit(&site, &[("Stirred : TON", &format!("{count} : TON")), ("FILL :=", body)]);
    site.ok("init plant --from mixer.toml");
    let plant = Plant::run(site);
    let reaches = |site: &Site, point: &str, wanted: f64| {
        eventually(|| match site.value(point) {
            found if found == wanted => Ok(()),
            found => Err(format!("{point} is {found}")),
        });
    };
    plant.site.ok("set M1-MIX.Full=61");
    reaches(&plant.site, "M1-MIX.Zähler", 1.0);
    // The log takes entries in order, and the bookmark was sent before that value was shown.
    plant.site.ok("set M1-MIX.Full=60");
    let all = ["a", "b", "c", "g1"];
    plant.kill(&all);
    plant.restart(&all);

    let site = &plant.site;
    eventually(|| {
        match site.status()["copies"][0]["status"]["stopped_logic"][0]["reason"].as_str() {
            Some("Program M1-MIX has stopped: its memory was lost") => Ok(()),
            other => Err(format!("{other:?}")),
        }
    });
    site.wait_for_health("degraded");
    eventually(|| {
        site.ok("set M1-MIX-FAULT.CODE=0");
        if site.value("M1-MIX.Zähler") == 1.0 { Ok(()) } else { Err("it has not run".into()) }
    });
    site.wait_for_health("healthy");
}

#[test]
fn a_returning_majority_keeps_a_lock_out_that_a_stale_survivor_has_retained() {
    let site = Site::new();
    let program =
        "PROGRAM P VAR_EXTERNAL SP : REAL; END_VAR VAR RETAIN Locked : BOOL; Scans : DINT; END_VAR
        IF SP > 70.0 THEN SP := 0.0; Locked := TRUE; END_IF; Scans := Scans + 1; END_PROGRAM";
    fs::write(site.path("p.st"), program).unwrap();
    let units = format!("{LINE}programs = [{{ name = 'P', file = 'p.st' }}]");
    site.init_units(&["a", "b", "c"], &units);
    let plant = Plant::run(site);
    let saved = |name: &str| {
        let retained =
            eventually(|| block_on(plant.client("a").retained()).map_err(|it| it.to_string()));
        retained.programs["T-P"].variables[name].clone()
    };
    let wait_for_a_save = || {
        let before = saved("Scans");
        eventually(|| (saved("Scans") != before).then_some(()).ok_or("a newer count".into()));
    };
    wait_for_a_save();
    plant.kill(&["c"]);
    for _ in 0..3 {
        wait_for_a_save();
    }
    plant.kill(&["a", "b", "g1"]);
    plant.restart(&["c", "g1"]);
    let insist = |command: &str| {
        eventually(|| {
            plant.site.output(command).status.success().then_some(()).ok_or(command.into())
        })
    };
    insist("arbiter grant plant --line line-01 --survivor c --yes");
    eventually(|| {
        block_on(plant.client("c").write(&[("T-SP", 80.0)])).map_err(|it| it.to_string())
    });
    eventually(|| {
        let shown = &plant.site.json("get T-P.Locked")["points"]["T-P.Locked"];
        (shown["unsaved"] == 1.0).then_some(()).ok_or("the lock-out".into())
    });
    plant.restart(&["a", "b"]);
    eventually(|| (saved("Locked") == "TRUE").then_some(()).ok_or("its save".into()));
}

#[test]
fn retained_values_come_back_from_a_backup_in_a_running_line_and_in_a_new_one() {
    let site = mixer();
    fs::write(site.path("mixer.toml"), guide::line_file(GUIDE, &site).replace("mixer", "line-01"))
        .unwrap();
    let retained = "VAR RETAIN Most : REAL; Lot : STRING; END_VAR VAR Stirred : TON";
    let body = "IF Full > Most THEN Most := Full; Lot := TO_STRING(Full); END_IF; FILL :=";
    edit(&site, &[("VAR\n    Stirred : TON", retained), ("FILL :=", body)]);
    site.ok("init plant --from mixer.toml");
    let plant = Plant::run(site);
    let backs_up = |site: &Site, file: &str, most: &str| {
        eventually(|| {
            site.ok(&format!("backup {file}"));
            let backup: Value =
                serde_json::from_slice(&fs::read(site.path(file)).unwrap()).unwrap();
            let found = &backup["retained"]["M1-MIX"]["variables"];
            let wanted = serde_json::json!({ "Most": most, "Lot": format!("'{most}'") });
            if *found == wanted { Ok(()) } else { Err(format!("{wanted} in {backup}")) }
        });
    };
    let site = &plant.site;
    site.ok("set M1-MIX.Full=70.5");
    backs_up(site, "first.json", "70.5");
    site.ok("set M1-MIX.Full=60");
    backs_up(site, "first.json", "70.5");
    site.ok("set M1-MIX.Full=80.5");
    backs_up(site, "second.json", "80.5");
    site.ok("set M1-MIX.Full=60");

    let output = site.output("restore first.json --with-modes");
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --with-retained"));
    let text = fs::read_to_string(site.path("first.json")).unwrap();
    fs::write(site.path("bad.json"), text.replace("\"70.5\"", "\"TRUE\"")).unwrap();
    for command in
        ["restore bad.json --with-retained", "init other --from mixer.toml --backup bad.json"]
    {
        let error = String::from_utf8_lossy(&site.output(command).stderr).into_owned();
        assert!(error.contains("M1-MIX.Most cannot hold TRUE"), "{error}");
    }
    site.ok("restore first.json --with-retained --dry-run");
    site.ok("set M1-MIX.Full=75");
    site.fails("restore first.json --with-retained", "today's M1-MIX.Full");
    backs_up(site, "second.json", "80.5");
    // On today's input, the backup's value would rise to 75.
    site.ok("restore first.json --with-retained --with-modes");
    site.wait_for_row("records", &["M1-MIX", "2 retained values from a backup"]);
    site.wait_for_row("alarms", &["M1-MIX", "its memory was lost"]);
    // A program's variables reach the displays later than an alarm does.
    let shows_the_backups = |site: &Site| {
        eventually(|| match site.value("M1-MIX.Most") {
            found if found == 70.5 => Ok(()),
            found => Err(format!("Most is {found}")),
        });
    };
    shows_the_backups(site);

    let new = mixer();
    fs::write(new.path("mixer.toml"), guide::line_file(GUIDE, &new).replace("mixer", "line-01"))
        .unwrap();
    fs::copy(site.path("mix.st"), new.path("mix.st")).unwrap();
    fs::write(new.path("first.json"), text).unwrap();
    new.ok("init plant --from mixer.toml --backup first.json");
    let plant = Plant::run_until(new, "degraded");
    backs_up(&plant.site, "third.json", "70.5");
    shows_the_backups(&plant.site);
}

#[test]
fn a_restore_lists_a_programs_point_that_is_written_while_it_runs() {
    let site = Site::new();
    let program = "PROGRAM P VAR_EXTERNAL SP : REAL; END_VAR VAR RETAIN Scans : DINT; END_VAR
        IF SP > 0.0 THEN Scans := Scans + 1; END_IF; END_PROGRAM";
    fs::write(site.path("p.st"), program).unwrap();
    let units = format!("{LINE}programs = [{{ name = 'P', file = 'p.st' }}]");
    site.init_units(&["a", "b", "c"], &units);
    let plant = Plant::run(site);
    let site = &plant.site;
    site.ok("backup all.json");
    let mut backup: Value =
        serde_json::from_slice(&fs::read(site.path("all.json")).unwrap()).unwrap();
    backup["retained"]["T-P"]["variables"]["Scans"] = "-5".into();
    fs::write(site.path("all.json"), backup.to_string()).unwrap();
    // The points have been compared by the time that it asks for the program.
    let (operator, once) = (plant.client("a"), Once::new());
    plant.relay(move |request| {
        if request.is("GET /v1/programs/T-P") {
            let write = || block_on(operator.write(&[("T-SP", 80.0)])).map_err(|it| it.to_string());
            once.call_once(|| drop(eventually(write)));
        }
        request.pass();
    });
    let report = site.json("restore all.json --plant relayed --with-modes --with-retained");
    assert_eq!(
        report["changes"],
        serde_json::json!([{ "point": "T-SP", "from": 80.0, "to": 60.0 }])
    );
    assert_eq!(site.value("T-SP"), 60.0);
}

#[test]
fn a_revision_whose_program_faults_goes_no_further_than_the_first_line() {
    let (site, names) = (mixer(), ["line-01", "line-02"]);
    for name in names {
        let text = guide::line_file(GUIDE, &site).replace("mixer", name);
        let text = if name == names[0] {
            text
        } else {
            (1..=4).fold(text, |text, host| {
                text.replace(&format!(".{host}\""), &format!(".1{host}\""))
            })
        };
        fs::write(site.path(&format!("{name}.toml")), text).unwrap();
    }
    site.ok("init plant --from line-01.toml line-02.toml");
    let plant = Plant::run(site);
    edit(&plant.site, &[("    FILL :=", "    Batches := 1 / Batches; FILL :=")]);
    plant.site.fails(
        "apply plant line-01.toml line-02.toml --yes",
        "is not healthy (Program M1-MIX has stopped: division by zero at mix.st:25)",
    );
    let lines = &plant.site.json("status")["lines"];
    assert_eq!([&lines[0]["health"], &lines[1]["health"]], ["degraded", "healthy"]);
}

#[test]
fn the_examples_trials_print_what_their_guides_show() {
    let site = Site::new();
    copy_tree(&Path::new(ROOT).join("examples"), &site.path("examples"));
    for page in ["docs/strategies.md", "examples/sequence/README.md"] {
        let page = fs::read_to_string(Path::new(ROOT).join(page)).unwrap();
        for (command, shown) in guide::steps(&page) {
            let printed = site.ok(&command.strip_prefix("baton ").unwrap().replace('\'', ""));
            guide::check(printed, shown).unwrap();
        }
    }
}

#[test]
fn the_console_follows_the_kettles_batch_through_a_takeover_and_stops_and_resets_it() {
    in_a_browser_at("programs.py", "kettle", |site| {
        copy_tree(&Path::new(ROOT).join("examples/sequence"), &site.path("kettle"));
        let file = site.path("kettle/kettle.toml");
        let text = fs::read_to_string(&file).unwrap().replace("\"kettle\"", "\"line-01\"");
        fs::write(file, guide::on_site(&text, site)).unwrap();
        "--from kettle/kettle.toml".into()
    });
}

#[test]
fn one_command_makes_and_starts_a_line_that_has_programs() {
    let site = mixer();
    site.spawn("up --from mixer.toml").wait_for("Under control");
}

/// Each position that the three actuators have had, in turn.
fn moves(plant: &Plant) -> Vec<[u8; 3]> {
    let positions = plant.log("g1").into_iter().filter_map(|event| match event {
        LogEvent::Cycle { values, .. } => Some([0, 1, 2].map(|at| values[at] as u8)),
        _ => None,
    });
    let mut moves: Vec<_> = positions.collect();
    moves.dedup();
    moves
}
