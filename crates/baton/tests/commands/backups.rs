//! `backup`, `restore` and `get` go by every saved value, or say that they cannot.

use std::time::Duration;
use std::{fs, thread};

use baton_admin::files::read_json;
use baton_admin::manifest::Manifest;
use serde_json::Value;

use crate::harness::{Plant, RECIPE, Site, block_on, eventually, id, text};

fn backed_up(site: &Site, flags: &str) -> Value {
    site.ok(&format!("backup backup.json {flags}"));
    let file: Value = serde_json::from_slice(&fs::read(site.path("backup.json")).unwrap()).unwrap();
    file["points"][RECIPE].clone()
}

fn save(plant: &Plant, copy: &str, value: f64) {
    eventually(|| {
        block_on(plant.client(copy).write(&[(RECIPE, value)])).map_err(|e| e.to_string())
    });
}

#[test]
fn a_copy_without_a_majority_gives_no_backup_and_the_last_good_one_is_left_alone() {
    let plant = Plant::start("");
    save(&plant, "a", 10.0);
    assert_eq!(backed_up(&plant.site, ""), 10.0);
    let good = fs::read(plant.site.path("backup.json")).unwrap();

    // To c, a cut looks just the same, and it has had no time to notice.
    plant.kill(&["a", "b"]);
    plant.site.fails("backup backup.json", "may be old");
    assert_eq!(fs::read(plant.site.path("backup.json")).unwrap(), good);
    plant.site.fails("restore backup.json", "may be old");
    assert_eq!(plant.site.json(&format!("get {RECIPE}"))["points"][RECIPE]["quality"], "stale");
}

#[test]
fn a_backup_from_a_copy_that_took_no_part_in_a_write_has_it_a_moment_later() {
    let plant = Plant::start("");
    let mut only_c = plant.site.manifest();
    only_c.processes.retain(|process| process.id == "c");
    Manifest::save(&only_c, &plant.site.path("far")).unwrap();

    for value in (1..=10).map(f64::from) {
        plant.supervisor.pause(&id("c")).unwrap();
        save(&plant, "a", value);
        plant.supervisor.resume(&id("c")).unwrap();
        // It may refuse, if it has been still for long enough to think itself cut off.
        let read = eventually(|| {
            block_on(plant.client("c").read_confirmed(&[RECIPE])).map_err(|e| e.to_string())
        });
        assert_eq!(read.points[RECIPE].value, Some(value));
    }
    save(&plant, "b", 70.0);
    assert_eq!(backed_up(&plant.site, "--plant far"), 70.0);
}

#[test]
fn an_export_leaves_the_last_good_backup_alone_and_is_not_taken_for_one() {
    let plant = Plant::start("");
    assert!(backed_up(&plant.site, "").is_number());
    let good = fs::read(plant.site.path("backup.json")).unwrap();
    plant.kill(&["a", "b"]);
    plant.site.ok("export survivor.json");
    plant.site.ok("arbiter grant plant --survivor c --yes");
    plant.site.fails("backup backup.json", "may lack a saved write");
    plant.site.fails("export backup.json", "a name of its own");
    assert_eq!(fs::read(plant.site.path("backup.json")).unwrap(), good);

    plant.site.ok(&format!("set {RECIPE}=33"));
    plant.site.ok("export survivor.json");
    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    plant.site.ok(&format!("set {RECIPE}=44"));
    let export = fs::read_to_string(plant.site.path("survivor.json")).unwrap();
    fs::write(plant.site.path("old.json"), export.replace("last_known", "from_survivor")).unwrap();
    plant.site.fails("restore survivor.json", "no backup");
    plant.site.fails("restore old.json", "no backup");
    assert_eq!(plant.site.value(RECIPE), 44.0);
    plant.site.ok("restore survivor.json --from-export");
    assert_eq!(plant.site.value(RECIPE), 33.0);
}

#[test]
fn a_restore_of_modes_says_which_manual_outputs_it_leaves_elsewhere() {
    let plant = Plant::start("");
    let warnings = || text(plant.site.output("restore backup.json --with-modes").stderr);
    eventually(|| {
        plant.site.ok("set R01-FIC101.MODE=0 R01-FIC101.MAN=5");
        let shown = &plant.site.json("get R01-FIC101.OUT")["points"]["R01-FIC101.OUT"];
        (shown["value"] == 5.0).then_some(()).ok_or(shown.to_string())
    });
    plant.site.ok("backup backup.json");
    eventually(|| Some(warnings()).filter(|it| !it.contains("FIC101")).ok_or("it warns".into()));
    eventually(|| {
        plant.site.ok("set R01-FIC101.MODE=1");
        thread::sleep(Duration::from_millis(500));
        let said = warnings();
        said.contains("`baton set R01-FIC101.MAN=5` moves it").then_some(()).ok_or(said)
    });
}

#[test]
fn under_a_token_the_commands_read_from_the_survivor_and_not_from_its_companion() {
    let plant = Plant::start("--copies 5");
    plant.kill(&["a", "b", "c"]);
    plant.site.ok("arbiter grant plant --survivor e --yes");
    plant.wait_for_command("g1", "e");
    plant.site.ok(&format!("set {RECIPE}=70"));
    for _ in 0..10 {
        plant.site.ok("export survivor.json");
        let file: Value = read_json(&plant.site.path("survivor.json"), "an export").unwrap();
        assert_eq!(file["points"][RECIPE], 70.0);
        assert_eq!(plant.site.json(&format!("get {RECIPE}"))["state"], "survivor");
    }
}

#[test]
fn a_backup_has_all_of_a_batch_or_none() {
    let (plant, last) = (Plant::start(""), "R20-RCP120");
    thread::scope(|scope| {
        let backups = scope.spawn(|| {
            for _ in 0..15 {
                let first = backed_up(&plant.site, "");
                let file: Value = read_json(&plant.site.path("backup.json"), "a backup").unwrap();
                assert_eq!(file["points"][last], first);
            }
        });
        let client = plant.client("b");
        block_on(async {
            for value in (0..100).cycle().map(f64::from).take_while(|_| !backups.is_finished()) {
                _ = client.write(&[(RECIPE, value), (last, value)]).await;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        });
    });
}

#[test]
fn a_plain_restore_moves_no_actuator_that_follows_a_point() {
    let plant = Plant::start("");
    plant.site.ok("set LINE-BURST=2");
    plant.site.ok("backup backup.json");
    plant.site.ok("set LINE-BURST=1");
    let plain = plant.site.output("restore backup.json");
    assert_eq!(plant.site.value("LINE-BURST"), 1.0);
    assert!(plain.status.success() && text(plain.stderr).contains("LINE-BURST"));
    let said = text(plain.stdout);
    assert!(said.contains("1 point that differs is left out"), "{said}");
    assert!(!said.contains("Nothing differs"), "{said}");
    assert_eq!(plant.site.json("restore backup.json")["left_out"][0]["point"], "LINE-BURST");
    plant.site.ok("restore backup.json --with-modes");
    assert_eq!(plant.site.value("LINE-BURST"), 2.0);
}

#[test]
fn a_restore_is_refused_under_a_token_and_afterwards_undoes_what_the_survivor_missed() {
    let plant = Plant::start("");
    save(&plant, "c", 10.0);
    plant.site.ok("backup backup.json");
    plant.kill(&["c"]);
    save(&plant, "a", 90.0);
    plant.kill(&["a", "b"]);
    plant.restart(&["c"]);
    eventually(|| {
        let output = plant.site.output("arbiter grant plant --survivor c --yes");
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
    plant.site.fails("restore backup.json", "a survivor cannot save a restore");

    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    assert_eq!(plant.site.value(RECIPE), 90.0);
    plant.site.ok("restore backup.json");
    assert_eq!(plant.site.value(RECIPE), 10.0);
}

/// The catalog alone costs it two seconds of its rate.
#[test]
fn a_backup_waits_for_a_token_that_is_over_its_rate() {
    let Plant { site, .. } = &Plant::start("");
    let token = site.ok("token add nightly --role viewer --rate 20");
    let backup = site.command("backup nightly.json").env("BATON_TOKEN", token.trim()).output();
    let backup = backup.unwrap();
    assert!(backup.status.success(), "{}", text(backup.stderr));
}
