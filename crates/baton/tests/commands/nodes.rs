//! What a node's process does with signals, full disks, stalled files and the wrong configuration.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::time::Duration;

use baton_admin::client::{ActionRequest, Error, Link, State, Status};
use baton_admin::supervisor::Launch;
use baton_audit::LogEvent;
use nix::libc::O_NONBLOCK;
use serde_json::Value;

use crate::harness::{Plant, RECIPE, Site, block_on, eventually, id};

#[track_caller]
fn wait_for_status(plant: &Plant, copy: &str, is_so: impl Fn(&Status) -> bool) -> Status {
    eventually(|| match block_on(plant.client(copy).status()) {
        Ok(status) if is_so(&status) => Ok(status),
        other => Err(format!("another status than {other:?}")),
    })
}

/// Restarts a node from a shell that runs `script` first.
pub fn restart_after(plant: &Plant, node: &str, script: &str) {
    let wrapper = ["sh", "-c", &format!(r#"{script}; exec "$0" "$@""#)].map(Into::into).into();
    plant.supervisor.set_launch(&id(node), Launch { wrapper, ..Launch::default() });
    plant.restart(&[node]);
}

pub fn run(command: &str) {
    assert!(Command::new("sh").args(["-c", command]).status().unwrap().success(), "{command}");
}

#[test]
fn a_holder_that_is_told_to_stop_hands_the_line_over_first() {
    let plant = Plant::start("");
    let holder = wait_for_status(&plant, "a", |status| status.holder.is_some()).holder.unwrap();
    plant.supervisor.terminate(&id(&holder)).unwrap();
    let exit = eventually(|| plant.supervisor.reap().pop().ok_or("an exit".into()));
    assert!(exit.status.success(), "{}", exit.status);

    let others = ["a", "b", "c"].into_iter().filter(|copy| *copy != holder);
    let metrics: String = others.map(|c| block_on(plant.client(c).metrics()).unwrap()).collect();
    assert!(metrics.contains(r#"baton_elections_total{cause="handover"}"#), "{metrics}");
    plant.assert_audit_is_clean();
}

#[test]
fn a_copy_whose_standard_error_is_stalled_still_saves_and_drives() {
    let plant = Plant::start("");
    let pipe = plant.site.path("stalled").display().to_string();
    run(&format!("mkfifo {pipe}"));
    let mut unread = File::options().read(true).write(true).custom_flags(O_NONBLOCK).open(&pipe);
    while unread.as_mut().unwrap().write(&[0; 4096]).is_ok() {}

    restart_after(&plant, "c", &format!("exec 2>{pipe}"));
    plant.site.wait_for_health("healthy");
    assert!(block_on(plant.client("c").write(&[(RECIPE, 1.0)])).unwrap().saved);
    plant.site.ok("handover --to c");
    plant.wait_for_command("g1", "c");
}

#[test]
fn a_gateway_that_cannot_log_takes_no_commands_until_it_can_again() {
    let plant = Plant::start("");
    restart_after(&plant, "g1", "trap '' XFSZ");
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    plant.wait_for_command("g1", &holder);
    // The holder learns that a scan later. Until then its status looks just as it will after the fault.
    wait_for_status(&plant, &holder, |status| status.driven == ["g1", "g2"]);
    let pid = plant.supervisor.pid(&id("g1")).unwrap();
    let lives = || plant.log("g1").iter().filter(|e| matches!(e, LogEvent::Start { .. })).count();
    let lives_before = lives();

    // Room for a piece of a line, and no more.
    run(&format!("prlimit --pid {pid} --fsize=100:"));
    wait_for_status(&plant, &holder, |status| status.driven == ["g2"]);
    wait_for_status(&plant, &holder, |status| status.gateways[0].link == Link::Silent);
    wait_for_status(&plant, &holder, |status| {
        let says = |words| status.waiting.iter().any(|it| it.reason.contains(words));
        says("a disk of gateway g1") && !says("does not hear g1")
    });
    assert_eq!(lives(), lives_before);

    run(&format!("prlimit --pid {pid} --fsize=unlimited:"));
    wait_for_status(&plant, &holder, |status| status.driven == ["g1", "g2"]);
    assert_eq!(lives(), lives_before + 1);
    plant.assert_audit_is_clean();
}

#[test]
fn a_gateway_whose_log_alone_fails_is_not_called_silent() {
    let plant = Plant::start("");
    restart_after(&plant, "g1", "trap '' XFSZ");
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    plant.wait_for_command("g1", &holder);
    let (log, pid) =
        (plant.site.path("plant/lines/line-01/g1/log"), plant.supervisor.pid(&id("g1")).unwrap());
    // As on a full disk, small files can still be written in place, but the log can neither grow nor begin anew.
    fs::rename(&log, plant.site.path("log")).and_then(|()| fs::write(&log, "")).unwrap();
    run(&format!("prlimit --pid {pid} --fsize=8192:"));
    wait_for_status(&plant, "a", |status| {
        status.gateways[0].link == Link::Silent && status.gateways[0].disk_fails
    });
    plant.site.wait_for_row("alarms", &["SYS-GATEWAY-g1", "its disk is full"]);
}

#[test]
fn a_copy_without_its_disk_answers_only_its_status_until_it_has_every_saved_write() {
    let plant = Plant::start("");
    let saved = block_on(plant.client("a").write(&[(RECIPE, 7.0)])).unwrap().versions;
    plant.kill(&["b", "c"]);
    fs::remove_dir_all(&plant.process("c").data).unwrap();
    plant.restart(&["c"]);

    let names_b = |status: &Status| status.waiting.iter().any(|w| w.reason.contains("points of b"));
    assert_eq!(wait_for_status(&plant, "c", names_b).state, State::CatchingUp);
    let client = plant.client("c");
    let dose =
        ActionRequest { actuator: "R01-DP401".into(), value: 1.0, duration_ms: 1, fresh: false };
    let read = block_on(client.read(&[RECIPE])).err();
    let write = block_on(client.write(&[(RECIPE, 8.0)])).err();
    for refusal in [read, write, block_on(client.act("dose", &dose)).err()] {
        assert!(matches!(refusal, Some(Error::Refused { status: 503, .. })), "{refusal:?}");
    }

    plant.restart(&["b"]);
    wait_for_status(&plant, "c", |status| status.state == State::Serving);
    let read = block_on(plant.client("c").read(&[RECIPE])).unwrap().points.remove(RECIPE).unwrap();
    assert_eq!((read.value, read.version.as_ref()), (Some(7.0), saved.get(RECIPE)));
}

#[test]
fn a_copy_with_another_configuration_is_kept_out_and_both_sides_say_why() {
    let plant = Plant::start("");
    let path = plant.site.path("plant/lines/line-01/line.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.replace("lease_ms = 1500", "lease_ms = 1400")).unwrap();
    plant.restart(&["c"]);

    let blames = |peer: &'static str| {
        move |status: &Status| {
            status.peers.iter().any(|p| p.name == peer && p.link == Link::OtherConfiguration)
                && status.waiting.iter().any(|wait| wait.remedy.contains("line.toml"))
        }
    };
    wait_for_status(&plant, "a", blames("c"));
    assert_eq!(wait_for_status(&plant, "c", blames("a")).state, State::CatchingUp);
    let has_ended_its_silence =
        |status: &Status| !status.waiting.iter().any(|wait| wait.reason.contains("keeps silent"));
    let advice = wait_for_status(&plant, "c", has_ended_its_silence).waiting;
    assert!(advice.iter().all(|wait| !wait.remedy.contains("--survivor")), "{advice:?}");

    fs::write(&path, config).unwrap();
    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_copy_with_a_reversed_loop_never_drives_and_no_token_can_make_it() {
    let plant = Plant::start("");
    let path = plant.site.path("plant/lines/line-01/line.toml");
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains("direct = true"));
    fs::write(&path, config.replacen("direct = true", "direct = false", 1)).unwrap();
    plant.restart(&["c"]);
    wait_for_status(&plant, "c", Status::runs_other_logic);
    plant.site.wait_for_health("degraded");
    let before = plant.commands("g1").len();

    let status = plant.site.ok("status");
    assert!(status.contains("will never drive") && !status.contains("arbiter"), "{status}");
    assert!(!plant.site.output("handover --to c").status.success());
    plant.kill(&["a", "b"]);
    plant.site.fails("arbiter grant plant --survivor c --yes", "another configuration");
    assert!(plant.commands("g1")[before..].iter().all(|(_, holder)| holder != "c"));
}

#[test]
fn check_refuses_an_edit_that_the_plant_could_not_start_on() {
    let site = Site::new();
    site.ok(&format!("init plant {}", site.base()));
    let path = site.path("plant/lines/line-01/line.toml");
    let config = fs::read_to_string(&path).unwrap();
    let copy =
        |name, host| format!("[[copy]]\nname = '{name}'\naddress = '{}'\n", site.address(host));
    for (edited, complaint, remedy) in [
        (format!("{config}\n{}{}", copy("d", 100), copy("e", 101)), "d, e", "`baton apply"),
        (config.replacen("\"line-01\"", "\"resin\"", 1), "made as line-01", "`name` back"),
        (config.replacen(&site.address(1), "192.0.2.1", 1), "`address` of a", "`baton apply"),
    ] {
        fs::write(&path, edited).unwrap();
        site.fails("check plant", complaint);
        site.fails("check plant/lines/line-01/line.toml", remedy);
    }
    fs::write(&path, config).unwrap();
    site.ok("check plant");
}

#[test]
fn status_marks_a_simulated_gateway() {
    let plant = Plant::start("");
    wait_for_status(&plant, "a", |status| status.gateways.iter().all(|gateway| gateway.simulated));
    assert!(plant.site.ok("status").contains("(simulated)"));
}

#[test]
fn the_openapi_document_has_every_call_and_every_schema_that_it_mentions() {
    let plant = Plant::start("");
    let document: Value = block_on(plant.client("a").get("/openapi.json")).unwrap();
    for (method, path) in [
        ("get", "/v1/status"),
        ("get", "/v1/catalog"),
        ("post", "/v1/read"),
        ("post", "/v1/write"),
        ("put", "/v1/actions/{id}"),
        ("post", "/v1/handover"),
        ("get", "/metrics"),
    ] {
        let responses = &document["paths"][path][method]["responses"];
        assert!(responses["200"]["description"].is_string(), "{method} {path}");
    }
    for mention in document.to_string().split("#/components/schemas/").skip(1) {
        let name = mention.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
}

#[test]
fn a_write_that_lay_at_a_frozen_copy_does_not_overwrite_a_later_one() {
    let plant = Plant::start("");
    let client = plant.client("c");
    // Otherwise only a request for its clock would lie there.
    block_on(client.status()).unwrap();
    let asleep = |timeout| client.clone().with_timeout(Duration::from_millis(timeout));
    plant.freeze("c");
    let (impatient, patient) = (asleep(200), asleep(60_000));
    let waiting = std::thread::spawn(move || block_on(patient.write(&[(RECIPE, 1.0)])));
    assert!(block_on(impatient.write(&[(RECIPE, 2.0)])).is_err());
    std::thread::sleep(Duration::from_secs(3));
    assert!(block_on(plant.client("a").write(&[(RECIPE, 3.0)])).unwrap().saved);

    plant.supervisor.resume(&id("c")).unwrap();
    let Err(Error::Refused { status: 503, detail, .. }) = waiting.join().unwrap() else { panic!() };
    assert!(detail.contains("nothing has changed"), "{detail}");
    plant.site.wait_for_health("healthy");
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(plant.site.value(RECIPE), 3.0);
}

#[test]
fn diagnostics_can_be_one_json_object_a_line() {
    let plant = Plant::start("");
    let output = plant.site.path("diagnostics");
    restart_after(
        &plant,
        "c",
        &format!("export BATON_DIAGNOSTICS=json; exec 2>{}", output.display()),
    );
    eventually(|| {
        let text = fs::read_to_string(&output).unwrap_or_default();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let mut events = whole.map(|line| serde_json::from_str::<Value>(line).unwrap());
        let found =
            events.any(|event| event["message"] == "caught up" && event["basis"].is_string());
        if found { Ok(()) } else { Err(format!("a catch-up in {text}")) }
    });
}
