//! A running plant of the last release is upgraded as its runbook says, and loses nothing.

use std::path::Path;
use std::process::Command;
use std::{fs, thread};

use baton_admin::manifest::ProcessId;
use baton_admin::supervisor::Supervisor;
use baton_api::client::Write;
use serde_json::Value;

use crate::guide;
use crate::harness::{Plant, Site, block_on, copy_tree, eventually, text};

pub const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/peers/last-release");

fn old(site: &Site, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(format!("{KEPT}/baton"));
    let ended = command.args(arguments.split(' ')).current_dir(site.path("")).output().unwrap();
    if ended.status.success() { Ok(text(ended.stdout)) } else { Err(text(ended.stderr)) }
}

/// That release's own kettle, made and run by it.
fn old_kettle() -> Plant {
    let site = Site::new();
    copy_tree(&Path::new(KEPT).join("resin-kettle"), &site.path("kettle"));
    let file = site.path("kettle/kettle.toml");
    let kettle = guide::on_site(&fs::read_to_string(&file).unwrap(), &site);
    fs::write(file, kettle + "\n[history]\n").unwrap();
    old(&site, "init plant --from kettle/kettle.toml").unwrap();
    let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
    supervisor.start_all().unwrap();
    let plant = Plant { supervisor, site };
    old(&plant.site, "status --wait 1m").unwrap();
    plant
}

fn restart_in_turn(Plant { supervisor, site }: &Plant, are_gateways: bool) {
    let listed: Value =
        serde_json::from_slice(&fs::read(site.path("plant/processes.json")).unwrap()).unwrap();
    for process in listed["processes"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["kind"] != "device" && (it["kind"] == "gateway") == are_gateways)
    {
        let [line, name] = ["line", "id"].map(|key| process[key].as_str().unwrap());
        let id = ProcessId::new(line, name);
        supervisor.terminate(&id).unwrap();
        eventually(|| supervisor.reap().pop().ok_or(format!("{id} to stop")));
        supervisor.set_program(&id, Some(Path::new(env!("CARGO_BIN_EXE_baton"))));
        supervisor.start(&id).unwrap();
        // The others take a moment to miss it.
        thread::sleep(std::time::Duration::from_secs(1));
        site.ok("status --wait 1m");
    }
}

#[test]
fn a_batch_a_force_records_and_history_outlast_an_upgrade_from_the_last_release() {
    if !Path::new(KEPT).exists() {
        return eprintln!("This checks nothing until `scripts/build-last-release` has run.");
    }
    let plant = old_kettle();
    let site = &plant.site;
    for command in ["batch start UF Urea=333", "force set K1-PH 7.5 --for 1h", "backup old.json"] {
        old(site, command).unwrap();
    }
    let history = "history K1-WEIGHT --since 1h --json";
    let first_good = |printed: String| {
        let samples =
            serde_json::from_str::<Value>(&printed).unwrap_or_default()["points"]["K1-WEIGHT"]
                .take();
        samples
            .as_array()
            .and_then(|it| it.iter().find(|it| it[2] == "good").cloned())
            .ok_or(printed)
    };
    let sample = eventually(|| first_good(old(site, history)?));
    let assert_is_whole = || {
        let batch = site.ok("batch status");
        assert!(batch.contains("is running"), "{batch}");
        let records = site.ok("records");
        assert!(records.contains("333") && records.contains("K1-PH"), "{records}");
        assert_eq!(eventually(|| first_good(text(site.output(history).stdout))), sample);
        assert_eq!(site.value("K1-UF.Urea"), 333.0);
        site.ok("restore old.json --dry-run");
    };
    site.ok("check plant");
    restart_in_turn(&plant, false);
    // A force ends with its gateway.
    assert!(site.ok("force list").contains("K1-PH"));
    restart_in_turn(&plant, true);
    assert_is_whole();
    site.ok("backup new.json");
    old(site, "restore new.json --dry-run --skip-unfit").unwrap();
    site.ok("export values.json");
    old(site, "restore values.json --from-export --dry-run --skip-unfit").unwrap();
    site.ok("upgrade finish --yes");
    // Each now reads what it has stored under the new protocol.
    restart_in_turn(&plant, false);
    assert_is_whole();
    plant.assert_audit_is_clean();
}

#[test]
fn a_text_that_was_mended_before_the_upgrade_blocks_no_revision_and_the_old_command_makes_none_afterwards()
 {
    if !Path::new(KEPT).exists() {
        return eprintln!("This checks nothing until `scripts/build-last-release` has run.");
    }
    let plant = old_kettle();
    let (site, apply) = (&plant.site, "apply plant kettle/kettle.toml --yes");
    let plain = fs::read_to_string(site.path("kettle/kettle.toml")).unwrap();
    let with_unit = |unit: &str| {
        let more = format!(
            "[[unit]]\nname = 'X'\ngateways = ['g1']\npoints = [{{ name = 'P', unit = \"{unit}\", span = [0, 1] }}]"
        );
        fs::write(site.path("kettle/kettle.toml"), plain.clone() + &more).unwrap();
    };
    with_unit("k\\tg");
    assert!(!site.output("check kettle/kettle.toml").status.success());
    old(site, apply).unwrap();
    with_unit("kg");
    old(site, apply).unwrap();
    [false, true].into_iter().for_each(|it| restart_in_turn(&plant, it));
    site.ok("upgrade finish --yes");
    with_unit("lb");
    let refusal = old(site, apply).unwrap_err();
    assert!(refusal.contains("upgrade the `baton` command"), "{refusal}");
    site.ok(apply);
}

#[test]
fn a_survivor_that_goes_back_to_the_last_release_makes_no_keyed_write_twice() {
    if !Path::new(KEPT).exists() {
        return eprintln!("This checks nothing until `scripts/build-last-release` has run.");
    }
    let plant = old_kettle();
    let (site, client) = (&plant.site, plant.client("c"));
    let survivor = ProcessId::new("kettle", "c");
    let set_program = |to: &str| plant.supervisor.set_program(&survivor, Some(Path::new(to)));
    let urea = [("K1-UF.Urea", 333.0)];
    let write = Write::new(&urea).with_key("once");
    let submit = || eventually(|| block_on(client.submit(&write)).map_err(|it| it.to_string()));
    let saved = || {
        let read = || block_on(client.read_confirmed(&[urea[0].0])).map_err(|it| it.to_string());
        eventually(read).points[urea[0].0].value
    };
    plant.kill(&["c"]);
    set_program(env!("CARGO_BIN_EXE_baton"));
    plant.restart(&["c"]);
    plant.kill(&["a", "b"]);
    eventually(|| old(site, "arbiter grant plant --survivor c --yes"));
    submit();
    plant.kill(&["c"]);
    set_program(&format!("{KEPT}/baton"));
    plant.restart(&["a", "b", "c"]);
    eventually(|| (saved() == Some(333.0)).then_some(()).ok_or("its merge".into()));
    eventually(|| old(site, "set K1-UF.Urea=300"));
    submit();
    let value = saved();
    baton_known::still_fails("a-survivor-that-goes-back-forgets-its-keys", "made again", || {
        assert_eq!(value, Some(300.0), "it is made again");
    });
}
