//! The arbiter, by network and by carried files. What counts is what the gateways' logs show.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use baton_admin::arbiter::Token;
use baton_admin::client::State;
use baton_admin::files;
use baton_audit::LogEvent;
use baton_files::disk::DataDir;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{CopyId, Epoch};

use crate::harness::{Plant, RECIPE, SMALL, block_on, copy_tree, eventually, id, text};
use crate::health::Held;

const GRANT: &str = "arbiter grant plant --line line-01 --survivor c";
const REQUEST: &str = "arbiter request plant --line line-01 --survivor c";

/// A line whose only living copy is `c`.
fn without_majority(flags: &str) -> Plant {
    let plant = Plant::start(flags);
    plant.kill(&["a", "b"]);
    plant
}

/// Waits until output has stopped, and sees that it stays so for ten cycles.
fn assert_dark(plant: &Plant) {
    for gateway in ["g1", "g2"] {
        // A gateway also notes its wait for a command that is merely late.
        let is_news = |event: &LogEvent| !matches!(event, LogEvent::Uncommanded);
        eventually(|| match plant.log(gateway).into_iter().rfind(is_news) {
            Some(LogEvent::Cycle { .. } | LogEvent::Hold { .. }) => {
                Err(format!("output to stop at {gateway}"))
            }
            _ => Ok(()),
        });
    }
    let accepted = || plant.commands("g1").len() + plant.commands("g2").len();
    let before = accepted();
    sleep(Duration::from_secs(1));
    assert_eq!(accepted(), before);
}

fn assert_no_token_was_obeyed(plant: &Plant) {
    assert_dark(plant);
    let commands = [plant.commands("g1"), plant.commands("g2")].concat();
    assert!(commands.iter().all(|&(epoch, _)| !Epoch(epoch).is_token()));
}

fn wait_for_value_at_every_copy(plant: &Plant, value: f64) {
    for copy in ["a", "b", "c"] {
        eventually(|| {
            let readings =
                block_on(plant.client(copy).read(&[RECIPE])).map_err(|e| e.to_string())?;
            let reading = &readings.points[RECIPE];
            let saved = reading.quality == baton_admin::client::Quality::Good;
            (saved && reading.value == Some(value))
                .then_some(())
                .ok_or(format!("{copy}: {reading:?}"))
        });
    }
}

#[test]
fn a_survivor_drives_until_the_majority_returns_and_its_writes_are_then_saved() {
    let plant = without_majority("");
    plant.site.fails(GRANT, "may lack saved writes");
    assert_no_token_was_obeyed(&plant);

    let status = plant.site.json(&format!("{GRANT} --yes"));
    assert_eq!([&status["state"], &status["holder"]], ["survivor", "c"]);
    let epoch = Epoch(plant.wait_for_command("g1", "c"));
    assert!(
        Some(epoch) == Epoch::NONE.next_token_for(epoch.owner()),
        "an unanswered question used a token's round"
    );
    assert_eq!(plant.wait_for_command("g2", "c"), epoch.0);
    assert_eq!(plant.site.json(&format!("set {RECIPE}=33"))["saved"], false);
    let reading = recipe_reading(&plant);
    assert!(reading["quality"] == "unsaved" && reading["unsaved"] == 33.0, "{reading}");
    assert_ne!(reading["value"], 33.0);

    plant.restart(&["a", "b"]);
    let status = plant.site.wait_for_health("healthy");
    assert!(plant.wait_for_command("g1", status["holder"].as_str().unwrap()) > epoch.0);
    wait_for_value_at_every_copy(&plant, 33.0);
    plant.assert_audit_is_clean();
}

#[test]
fn carried_files_work_once_and_never_cover_a_second_outage() {
    let plant = without_majority("");
    let site = &plant.site;
    fs::create_dir(site.path("safe")).unwrap();
    fs::rename(site.path("plant/arbiter"), site.path("safe/arbiter")).unwrap();
    fs::create_dir_all(site.path("safe/lines/line-01")).unwrap();
    copy_tree(&site.path("plant/lines/line-01/line.toml"), &site.path("safe/lines/line-01"));
    site.fails(&format!("{GRANT} --yes"), "no arbiter's key");

    site.ok(REQUEST);
    site.ok("arbiter sign safe request.json --yes");
    site.ok("arbiter deliver plant token.json");
    plant.wait_for_command("g1", "c");

    plant.restart(&["a", "b"]);
    site.wait_for_health("healthy");
    plant.kill(&["a", "b"]);
    site.wait_for_health("no_output");
    site.fails("arbiter deliver plant token.json", "later epoch");
    // Nor does the old request help, though its new token has a higher epoch.
    site.ok("arbiter sign safe request.json --yes");
    site.fails("arbiter deliver plant token.json", "a majority has driven");
    assert_dark(&plant);
    plant.assert_audit_is_clean();
}

#[test]
fn the_keys_machine_needs_none_of_the_lines_programs() {
    let plant = crate::amounts::plant();
    let site = &plant.site;
    fs::create_dir_all(site.path("safe/lines/line-01")).unwrap();
    fs::rename(site.path("plant/arbiter"), site.path("safe/arbiter")).unwrap();
    copy_tree(&site.path("plant/lines/line-01/line.toml"), &site.path("safe/lines/line-01"));
    plant.kill(&["a", "b"]);
    site.wait_for_health("no_output");
    site.ok(REQUEST);
    site.ok("arbiter sign safe request.json --yes");
    site.ok("arbiter deliver plant token.json");
    plant.wait_for_command("g1", "c");
}

#[test]
fn a_forged_altered_or_misdirected_token_does_nothing() {
    let plant = without_majority("--lines 2");
    let site = &plant.site;
    site.ok(REQUEST);
    site.ok(&format!("init other {SMALL}"));
    site.ok("arbiter sign other request.json --yes");
    site.fails("arbiter deliver plant token.json", "not signed by this plant's arbiter");

    site.ok("arbiter sign plant request.json --yes --duration 10m");
    let genuine: Token = files::read_json(&site.path("token.json"), "a token").unwrap();
    let alterations: [fn(&mut Token); 3] = [
        |token| token.terms.duration *= 2,
        |token| token.terms.reseed = true,
        |token| token.terms.stamps.truncate(1),
    ];
    for alter in alterations {
        let mut token = genuine.clone();
        alter(&mut token);
        files::write_json(&site.path("altered.json"), &token).unwrap();
        site.fails("arbiter deliver plant altered.json", "not signed by this plant's arbiter");
    }

    // The same petition under the other line's name, so that only the name is wrong.
    let request = fs::read_to_string(site.path("request.json")).unwrap();
    fs::write(site.path("request.json"), request.replace("line-01", "line-02")).unwrap();
    site.ok("arbiter sign plant request.json --yes --out misdirected.json");
    let misdirected = files::read_json(&site.path("misdirected.json"), "a token").unwrap();
    let refusal = block_on(plant.client("c").offer_token(&misdirected)).unwrap_err();
    assert!(refusal.is_final() && refusal.to_string().contains("another line"), "{refusal}");
    site.fails("arbiter deliver plant request.json", "is not a token");
    assert_no_token_was_obeyed(&plant);

    site.ok("arbiter deliver plant token.json");
    assert_eq!(plant.wait_for_command("g1", "c"), genuine.terms.epoch.0);
}

#[test]
fn a_token_ends_with_its_duration_or_the_survivors_life() {
    let plant = without_majority("");
    let site = &plant.site;
    let carry = |duration: &str| {
        site.ok(REQUEST);
        site.ok(&format!("arbiter sign plant request.json --yes --duration {duration}"));
        site.ok("arbiter deliver plant token.json");
        plant.wait_for_command("g1", "c")
    };
    let first = carry("8s");
    assert_dark(&plant);
    site.fails("arbiter deliver plant token.json", "expired");

    assert!(carry("1h") > first);
    plant.restart(&["c"]);
    site.fails("arbiter deliver plant token.json", "restarted");
    assert_dark(&plant);
    plant.assert_audit_is_clean();
}

#[test]
fn a_line_with_a_majority_gets_no_token_and_obeys_none() {
    let plant = Plant::start("");
    plant.site.fails(&format!("{GRANT} --yes"), "needs no token");
    assert!(!plant.site.path("plant/arbiter/grants").exists());

    // Safety does not rest on that check: here the request is fetched behind its back.
    let petition = block_on(plant.client("c").petition()).unwrap();
    files::write_json(&plant.site.path("request.json"), &petition).unwrap();
    plant.site.ok("arbiter sign plant request.json --yes");
    plant.site.fails("arbiter deliver plant token.json", "a majority has driven");
    let status = plant.site.wait_for_health("healthy");
    plant.wait_for_command("g1", status["holder"].as_str().unwrap());
    assert!(plant.commands("g1").iter().all(|&(epoch, _)| !Epoch(epoch).is_token()));
}

#[test]
fn a_grant_right_after_the_loss_works_for_the_copy_that_was_driving() {
    let plant = Plant::start("");
    plant.site.ok("handover --to c");
    plant.kill(&["a", "b"]);
    plant.site.ok(&format!("{GRANT} --yes"));
    assert!(Epoch(plant.wait_for_command("g1", "c")).is_token());
}

#[test]
fn a_second_token_ends_the_first() {
    let plant = without_majority("--copies 4");
    plant.site.ok(REQUEST);
    plant.site.ok("arbiter sign plant request.json --yes");
    plant.site.ok("arbiter deliver plant token.json");
    let first = plant.wait_for_command("g1", "c");

    plant.site.ok("arbiter grant --survivor d --yes");
    plant.site.fails("arbiter deliver plant token.json", "later epoch");
    assert!(plant.wait_for_command("g1", "d") > first && plant.wait_for_command("g2", "d") > first);
    plant.assert_audit_is_clean();
}

#[test]
fn a_dead_gateway_is_left_out_only_on_the_operators_word() {
    let plant = without_majority("");
    plant.kill(&["g2"]);
    plant.site.fails(&format!("{GRANT} --yes"), "--isolated g2");
    let output = plant.site.output(&format!("{GRANT} --yes --isolated g2"));
    let warnings = text(output.stderr);
    assert!(output.status.success() && warnings.contains("leaves out g2"), "{warnings}");
    assert!(Epoch(plant.wait_for_command("g1", "c")).is_token());
}

/// Every copy dies, and `a` returns alone, without its data, to drive under a token.
fn survive_on_an_empty_disk(plant: &Plant) {
    plant.kill(&["a", "b", "c"]);
    fs::remove_dir_all(&plant.process("a").data).unwrap();
    plant.restart(&["a"]);
    let grant = "arbiter grant plant --line line-01 --survivor a --yes --accept-lost-disk";
    eventually(|| plant.site.output(grant).status.success().then_some(()).ok_or("a token".into()));
}

#[test]
fn a_copy_whose_disk_is_lost_or_old_gets_no_token_unless_the_operator_accepts_that() {
    for is_image in [false, true] {
        let plant = Plant::start("");
        let log = plant.process("a").data.join("points.log");
        let image = fs::read(&log).unwrap();
        plant.site.ok(&format!("set {RECIPE}=77"));
        wait_for_value_at_every_copy(&plant, 77.0);
        // It reports its position to the gateways before it can serve again.
        plant.kill(&["a"]);
        plant.restart(&["a"]);
        plant.site.wait_for_health("healthy");
        plant.kill(&["a", "b", "c"]);
        if is_image { fs::write(&log, image) } else { fs::remove_file(&log) }.unwrap();
        plant.restart(&["a"]);
        eventually(|| {
            let status = plant.site.status()["copies"][0]["status"].clone();
            (status["lost_disk"] == true).then_some(()).ok_or(status.to_string())
        });

        for step in ["grant plant --yes", "request plant"] {
            eventually(|| {
                let output = plant.site.output(&format!("arbiter {step} --survivor a"));
                let said = String::from_utf8_lossy(&output.stderr).into_owned();
                assert!(!output.status.success(), "{said}");
                said.contains("--accept-lost-disk").then_some(()).ok_or(said)
            });
        }
        plant.site.ok("arbiter grant plant --yes --survivor a --accept-lost-disk");
        // Its token can be renewed as any other.
        plant.site.ok("arbiter grant plant --yes --survivor a");
    }
}

#[test]
fn a_survivor_that_lost_its_disk_gives_a_setpoint_no_value_but_says_what_it_drives_on() {
    let plant = Plant::start("");
    plant.site.ok(&format!("set {RECIPE}=77"));
    wait_for_value_at_every_copy(&plant, 77.0);
    survive_on_an_empty_disk(&plant);

    let reading = recipe_reading(&plant);
    assert!(reading["value"].is_null() && reading["version"].is_null(), "{reading}");
    assert!(plant.site.ok(&format!("get {RECIPE}")).contains("last known, may be old"));
    plant.site.ok(&format!("set {RECIPE}=78"));
    let reading = recipe_reading(&plant);
    assert!(reading["value"].is_null() && reading["unsaved"] == 78.0, "{reading}");
}

fn recipe_reading(plant: &Plant) -> serde_json::Value {
    plant.site.json(&format!("get {RECIPE}"))["points"][RECIPE].clone()
}

#[test]
fn a_survivor_that_lost_its_disk_gives_no_backup_but_takes_one() {
    let plant = Plant::start("");
    plant.site.ok(&format!("set {RECIPE}=77"));
    wait_for_value_at_every_copy(&plant, 77.0);
    plant.site.ok("backup before.json");
    survive_on_an_empty_disk(&plant);

    assert!(!plant.site.output("backup after.json").status.success());
    assert!(plant.site.ok("restore before.json --unsaved").contains("restored, NOT SAVED"));
    assert_eq!(recipe_reading(&plant)["unsaved"], 77.0);
    assert_eq!(plant.site.json("restore before.json --unsaved")["saved"], false);
}

#[test]
fn copies_with_lost_disks_start_from_the_survivor_only_with_reseed() {
    let plant = Plant::start("");
    plant.site.ok(&format!("set {RECIPE}=77"));
    wait_for_value_at_every_copy(&plant, 77.0);
    plant.kill(&["a", "b"]);
    for copy in ["a", "b"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.restart(&["a", "b"]);

    plant.site.ok(&format!("{GRANT} --yes"));
    sleep(Duration::from_secs(5));
    let status = plant.site.wait_for_health("survivor");
    assert!((0..2).all(|copy| status["copies"][copy]["status"]["state"] == "catching_up"));

    plant.site.ok(&format!("{GRANT} --yes --reseed"));
    plant.site.wait_for_health("healthy");
    wait_for_value_at_every_copy(&plant, 77.0);
    assert_eq!(plant.site.json(&format!("set {RECIPE}=78"))["saved"], true);
    plant.assert_audit_is_clean();
}

#[test]
fn a_reseed_whose_answer_was_lost_is_not_reported_as_refused() {
    let plant = without_majority("");
    for copy in ["a", "b"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.restart(&["a", "b"]);
    plant.site.ok(&format!("{GRANT} --yes"));
    plant.site.ok(REQUEST);
    plant.site.ok("arbiter sign plant request.json --yes --reseed");

    // The token works, and the majority that it reseeds ends it.
    plant.site.ok("arbiter deliver plant token.json");
    plant.site.wait_for_health("healthy");
    plant.site.fails("arbiter deliver plant token.json", "has been used");

    // So it looks to a delivery whose first offer did all that, and got no answer.
    let is_first = AtomicBool::new(true);
    plant.relay(move |request| {
        if !request.is("POST /v1/arbiter/token") || !is_first.swap(false, Ordering::Relaxed) {
            request.pass();
        }
    });
    plant.site.ok("arbiter deliver relayed token.json");
    plant.assert_audit_is_clean();
}

#[test]
fn a_reseed_saves_no_part_of_a_missed_batch_and_lists_what_control_uses_of_it() {
    const FOLLOWED: &str = "LINE-BURST";
    const SETPOINT: &str = "R01-FIC101.SP";
    let plant = Plant::start("");
    plant.site.ok(&format!("set {FOLLOWED}=1.25 {RECIPE}=77"));
    wait_for_value_at_every_copy(&plant, 77.0);
    plant.kill(&["c"]);
    for batch in [format!("{FOLLOWED}=1.5 {RECIPE}=78"), format!("{SETPOINT}=35 R01-RCP002=1")] {
        eventually(|| {
            let is_saved = plant.site.output(&format!("set {batch}")).status.success();
            is_saved.then_some(()).ok_or("a saved write".into())
        });
    }
    let cycles = || ["g1", "g2"].map(|it| plant.cycles(it).len());
    let before = cycles();
    eventually(|| {
        let have_both = cycles().iter().zip(before).all(|(&now, before)| now > before + 10);
        have_both.then_some(()).ok_or("the gateways to have both writes".into())
    });
    plant.kill(&["a", "b"]);
    for copy in ["a", "b"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.restart(&["a", "b", "c"]);
    eventually(|| {
        let granted = plant.site.output(&format!("{GRANT} --yes --reseed"));
        granted.status.success().then_some(()).ok_or(text(granted.stderr))
    });
    wait_for_value_at_every_copy(&plant, 77.0);
    eventually(|| {
        let listed = block_on(plant.client("a").overrides()).map_err(|it| it.to_string())?;
        let in_use = Vec::from_iter(listed.iter().map(|it| (&*it.point, it.in_use.value)));
        (in_use == [(FOLLOWED, 1.5), (SETPOINT, 35.0)]).then_some(()).ok_or(format!("{listed:?}"))
    });
    plant.site.wait_for_health("degraded");
    plant.site.ok(&format!("overrides --drop {FOLLOWED}"));
    plant.site.ok("overrides --keep");
    plant.site.wait_for_health("healthy");
    let read = block_on(plant.client("a").read(&[FOLLOWED, SETPOINT])).unwrap();
    assert_eq!([FOLLOWED, SETPOINT].map(|it| read.points[it].value), [1.25, 35.0].map(Some));
    plant.assert_audit_is_clean();
}

/// `c` drives under a token and everything stops. `c` loses its data, and `g1` its data and its log.
/// The copies and `g1` start again. Returns the token's epoch.
fn forget_a_token(plant: &Plant) -> u64 {
    plant.site.ok(&format!("{GRANT} --yes"));
    let token = plant.wait_for_command("g1", "c");
    plant.kill(&["c", "g1", "g2"]);
    let g1 = plant.process("g1");
    for dir in [&plant.process("c").data, &g1.data, g1.log.as_ref().unwrap()] {
        fs::remove_dir_all(dir).unwrap();
    }
    fs::create_dir(g1.log.as_ref().unwrap()).unwrap();
    plant.restart(&["a", "b", "c", "g1"]);
    token
}

fn first_epoch_at_g1(plant: &Plant) -> u64 {
    eventually(|| plant.commands("g1").first().map(|&(epoch, _)| epoch).ok_or("a command".into()))
}

#[test]
fn a_gateway_that_has_forgotten_a_token_is_driven_above_it_with_no_sibling() {
    let plant = without_majority("");
    let token = forget_a_token(&plant);
    assert!(first_epoch_at_g1(&plant) > token);
}

#[test]
fn beside_a_dead_machine_a_gateway_is_driven_in_a_new_era_on_any_disk() {
    let plant = Plant::start("");
    let last_epoch = || plant.commands("g1").last().map_or(Epoch::NONE, |&(epoch, _)| Epoch(epoch));
    let wait_for = |least: Epoch| {
        eventually(|| (last_epoch() >= least).then_some(()).ok_or(format!("epoch {least}")));
    };
    wait_for(Epoch(1));
    plant.kill(&["c", "g2"]);
    // An earlier release left a seal beside the fence.
    for script in
        ["cp fence ../image; echo old >fence.seal", "cp ../image fence", "echo >fence", "rm ./*"]
    {
        plant.kill(&["g1"]);
        let (floor, data) = (last_epoch().next_era(), plant.process("g1").data.clone());
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(data).status().unwrap().success());
        plant.restart(&["g1"]);
        wait_for(floor);
    }
}

#[test]
fn a_gateway_that_waits_for_a_majority_names_only_the_copy_that_is_away() {
    let plant = Plant::start("");
    plant.kill(&["a", "b", "c", "g1", "g2"]);
    plant.restart(&["a", "c", "g1", "g2"]);
    eventually(|| {
        let waits = plant.site.status()["copies"][0]["status"]["waiting"].to_string();
        let says = waits.contains("gateway g1 is starting, and waits for a majority of copies")
            && waits.contains("if this lasts, start or reconnect b\"");
        says.then_some(()).ok_or(waits)
    });
}

#[test]
fn no_epoch_falls_though_the_survivor_and_every_gateway_are_put_back_with_no_reboot() {
    let plant = without_majority("");
    let nodes = ["c", "g1", "g2"];
    let image = |node: &str| plant.site.path(&format!("image-{node}"));
    plant.kill(&nodes);
    for node in nodes {
        copy_tree(&plant.process(node).data, &image(node));
    }
    plant.restart(&nodes);
    eventually(|| {
        let output = plant.site.output(&format!("{GRANT} --yes"));
        let said = text(output.stderr);
        let warns = said.contains("no gateway has been driven since it started");
        (output.status.success() && warns).then_some(()).ok_or(said)
    });
    let token = || plant.commands("g1").pop().filter(|&(epoch, _)| Epoch(epoch).is_token());
    let (token, _) = eventually(|| token().ok_or("a command under the token".into()));

    plant.kill(&nodes);
    for node in nodes {
        let process = plant.process(node);
        for dir in process.log.iter().chain([&process.data]) {
            fs::remove_dir_all(dir).unwrap();
        }
        for dir in process.log.iter() {
            fs::create_dir(dir).unwrap();
        }
        copy_tree(&image(node), &process.data);
    }
    plant.restart(&["a", "b", "c", "g1", "g2"]);
    assert!(first_epoch_at_g1(&plant) > token, "the epoch fell");
}

#[test]
fn admit_only_waits_until_the_gateway_is_driven() {
    let plant = without_majority("");
    forget_a_token(&plant);
    let admit = "arbiter admit plant --line line-01 --gateway";
    first_epoch_at_g1(&plant);
    plant.site.ok(&format!("{admit} g1 --yes"));
    plant.site.fails(&format!("{admit} g9"), "choose from g1, g2");
    plant.site.fails(&format!("{admit} g2"), "g2 is NOT driven");
}

#[test]
fn status_advises_a_token_only_when_it_is_plain_that_nobody_drives() {
    let plant = without_majority("");
    let advice_comes = |words: &str| {
        eventually(|| {
            Some(plant.site.ok("status")).filter(|s| s.contains(words)).ok_or(words.into())
        })
    };
    advice_comes("--survivor c");
    plant.kill(&["g2"]);
    assert!(!advice_comes("Another copy may be driving g2").contains("--survivor"));
}

/// Kills every copy after a write, and starts it again on a faithful copy of its files.
fn with_every_copy_moved(has_changed_machines: bool) -> Plant {
    let plant = Plant::start("");
    plant.site.ok(&format!("set {RECIPE}=77"));
    plant.kill(&["a", "b", "c"]);
    let line = load::line(&LineDir::new(plant.site.path("plant/lines/line-01"))).unwrap();
    for (id, copy) in (0..).map(CopyId).zip(["a", "b", "c"]) {
        let (data, moved) = (&plant.process(copy).data, plant.site.path("moved"));
        copy_tree(data, &moved);
        fs::remove_dir_all(data).unwrap();
        fs::rename(moved, data).unwrap();
        if has_changed_machines {
            fs::remove_file(DataDir::receipt_of(data, &line, id).unwrap()).unwrap();
        }
    }
    plant.restart(&["a", "b", "c"]);
    plant
}

#[test]
fn copies_whose_files_were_moved_within_their_machines_start_unaided() {
    let plant = with_every_copy_moved(false);
    plant.site.wait_for_health("healthy");
    wait_for_value_at_every_copy(&plant, 77.0);
}

#[test]
fn copies_whose_files_were_copied_wait_for_a_reseed_and_then_have_every_value() {
    let plant = with_every_copy_moved(true);
    eventually(|| {
        let waits = plant.site.status()["copies"][2]["status"]["waiting"].to_string();
        let says_all = waits.contains("put back") && waits.contains("--survivor c --reseed");
        says_all.then_some(()).ok_or(waits)
    });

    plant.site.ok(&format!("{GRANT} --yes --reseed"));
    plant.site.wait_for_health("healthy");
    wait_for_value_at_every_copy(&plant, 77.0);
    plant.assert_audit_is_clean();
}

/// A line whose other copies have saved 77 without `c`, and are frozen.
fn with_a_write_that_c_missed() -> Plant {
    let plant = Plant::start("");
    // A copy throws away what came while it was frozen.
    plant.freeze("c");
    eventually(|| block_on(plant.client("a").write(&[(RECIPE, 77.0)])).map_err(|e| e.to_string()));
    for copy in ["a", "b"] {
        plant.freeze(copy);
    }
    sleep(Duration::from_secs(1));
    plant.supervisor.resume(&id("c")).unwrap();
    plant
}

#[test]
fn a_survivor_gives_no_backup_since_it_may_have_missed_a_saved_write() {
    let plant = with_a_write_that_c_missed();
    plant.site.ok(&format!("{GRANT} --yes"));
    plant.site.fails("backup survivor.json", "baton export");
    assert!(!plant.site.path("survivor.json").exists());
}

#[test]
fn a_survivor_whose_disk_hangs_as_the_majority_returns_answers_at_once_and_says_why() {
    let plant = with_a_write_that_c_missed();
    plant.site.ok(&format!("{GRANT} --yes"));
    let held = Held::new(&plant, "c", "point-log");
    for copy in ["a", "b"] {
        plant.supervisor.resume(&id(copy)).unwrap();
    }

    // A look at a majority ends only once the disk has what it brought, and readers wait for a look.
    let hasty = plant.client("c").with_timeout(Duration::from_millis(200));
    eventually(|| {
        (0..20).try_for_each(|_| {
            sleep(Duration::from_millis(20));
            let status = block_on(hasty.status()).map_err(|error| error.to_string())?;
            assert_ne!(status.state, State::Serving);
            let says = |words| status.waiting.iter().any(|wait| wait.reason.contains(words));
            let is_back = status.state == State::Provisional && !says("majority,");
            (is_back && says("not finished a sync")).then_some(()).ok_or(format!("{status:?}"))
        })
    });
    drop(held);
    plant.site.wait_for_health("healthy");
    wait_for_value_at_every_copy(&plant, 77.0);
}

#[test]
fn a_survivor_whose_token_has_ended_says_serving_only_once_it_has_what_it_missed() {
    let plant = with_a_write_that_c_missed();
    let after_the_token = || {
        eventually(|| match block_on(plant.client("c").read(&[RECIPE])) {
            Ok(read) if read.state != State::Survivor => Ok(read),
            other => Err(format!("the token to end: {other:?}")),
        })
    };

    plant.site.ok(&format!("{GRANT} --yes --duration 3s"));
    let read = after_the_token();
    assert_eq!(read.state, State::Provisional, "{read:?}");

    plant.site.ok(&format!("{GRANT} --yes"));
    for copy in ["a", "b"] {
        plant.supervisor.resume(&id(copy)).unwrap();
    }
    let serving = eventually(|| {
        Some(after_the_token()).filter(|it| it.state == State::Serving).ok_or("serving".into())
    });
    assert_eq!(serving.points[RECIPE].value, Some(77.0));
}

#[test]
fn a_survivor_that_hears_only_empty_copies_answers_at_once_after_its_token_and_takes_another() {
    let plant = without_majority("");
    for copy in ["a", "b"] {
        fs::remove_dir_all(&plant.process(copy).data).unwrap();
    }
    plant.restart(&["a", "b"]);
    plant.site.ok(&format!("{GRANT} --yes --duration 3s"));
    plant.site.wait_for_health("no_output");

    // Readers would wait for up to two seconds each, if it kept looking for a majority.
    eventually(|| {
        let hasty = plant.client("c").with_timeout(Duration::from_millis(200));
        (0..20).try_for_each(|_| {
            sleep(Duration::from_millis(20));
            let state = block_on(hasty.status()).map_err(|error| error.to_string())?.state;
            assert_ne!(state, State::Serving);
            Ok(())
        })
    });
    plant.site.ok(&format!("{GRANT} --yes --reseed"));
    plant.site.wait_for_health("healthy");
}
