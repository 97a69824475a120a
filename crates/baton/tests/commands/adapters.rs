//! The adapters as processes: what they may do, how their failures show, and how they are mended.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};

use baton_admin::client::{
    AdapterCredentials, AdapterReport, CREDENTIALS_FILE, CopyClient, Error, Identity, Method,
    Overview, Role,
};
use baton_admin::files::read_json;
use baton_admin::supervisor::Launch;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Plant, RECIPE, SMALL, Site, block_on, eventually, id, send, text};

const KINDS: [&str; 2] = ["opcua", "sparkplug"];

/// No broker answers there, which is the Sparkplug adapter's trouble and nobody else's.
fn both(site: &Site) -> String {
    format!("{SMALL} --opcua --mqtt mqtt://{}:1883", site.address(9))
}

fn end_of(plant: &Plant, adapter: &str) -> ExitStatus {
    let exit = eventually(|| plant.supervisor.reap().pop().ok_or(format!("{adapter} to end")));
    assert_eq!(exit.id, id(adapter));
    exit.status
}

fn adapter_token(site: &Site, adapter: &str) -> String {
    let path = site.path(&format!("plant/adapters/line-01.{adapter}")).join(CREDENTIALS_FILE);
    read_json::<AdapterCredentials>(&path, "credentials").unwrap().token
}

#[test]
fn a_frozen_adapter_shows_everywhere_ends_itself_and_costs_no_cycle() {
    let plant = Plant::start_whole(both);
    let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let metrics = || block_on(plant.client(&holder).metrics()).unwrap();
    plant.assert_no_cycle_is_lost(|| {
        for kind in KINDS {
            let adapter = format!("{holder}.{kind}");
            plant.supervisor.pause(&id(&adapter)).unwrap();
            plant.site.wait_for_health("degraded");
            assert!(plant.site.ok("status").contains(&format!("its {kind} adapter is down")));
            assert!(metrics().contains(&format!(r#"baton_adapter_down{{adapter="{kind}"}} 1"#)));
            let overview: Overview = block_on(plant.client(&holder).get("/v1/overview")).unwrap();
            let alarm = format!("SYS-ADAPTER-{adapter}");
            assert!(overview.system_alarms.iter().any(|raised| raised.name == alarm));

            // All that any supervisor does.
            assert_eq!(end_of(&plant, &adapter).signal(), Some(Signal::SIGKILL as i32));
            plant.supervisor.start(&id(&adapter)).unwrap();
            plant.site.wait_for_health("healthy");
            assert!(
                metrics().contains(&format!(r#"baton_adapter_starts_total{{adapter="{kind}"}} 2"#))
            );
        }
    });
    eventually(|| {
        let status = plant.site.ok("status");
        if status.contains("nothing is published to the MQTT broker") {
            Ok(())
        } else {
            Err(status)
        }
    });
    assert!(metrics().contains(r#"baton_adapter_troubled{adapter="sparkplug"} 1"#));
}

#[test]
fn an_adapter_that_outgrows_its_memory_ends_itself() {
    let plant = Plant::start("--opcua");
    let env = vec![("BATON_ADAPTER_MEMORY".into(), "1".into())];
    plant.supervisor.set_launch(&id("a.opcua"), Launch { env, ..Launch::default() });
    plant.restart(&["a.opcua"]);
    assert_eq!(end_of(&plant, "a.opcua").code(), Some(1));
    let output = fs::read_to_string(plant.supervisor.output_path(&id("a.opcua"))).unwrap();
    assert!(output.contains("and may have 1"), "{output}");
}

#[test]
fn up_starts_an_adapter_again_unasked() {
    let site = Site::new();
    let mut up = site.spawn(&format!("up {} {}", site.base(), both(&site)));
    up.wait_for("Under control");
    assert_eq!(site.status()["health"], "healthy");
    for adapter in site.manifest().adapters().filter(|adapter| adapter.id.starts_with("a.")) {
        let argv = adapter.argv.join("\0") + "\0";
        let is_it =
            |pid: &String| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap() == argv;
        send(Signal::SIGKILL, site.node_pids().into_iter().find(is_it).unwrap().parse().unwrap());
        up.wait_for(&format!("Started {} again", adapter.process_id()));
    }
    eventually(|| {
        let adapters = &site.status()["copies"][0]["status"]["adapters"];
        let is_back = |at: usize| adapters[at]["starts"] == 2 && adapters[at]["up"] == true;
        if is_back(0) && is_back(1) { Ok(()) } else { Err(adapters.to_string()) }
    });
    assert!(up.stop(Signal::SIGINT).success());
    assert_eq!(site.node_pids(), [""; 0]);
}

#[test]
fn up_without_an_adapters_program_says_how_to_build_it_and_starts_nothing() {
    let (site, alone) = (Site::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    fs::hard_link(env!("CARGO_BIN_EXE_baton"), alone.path().join("baton")).unwrap();
    let mut up = Command::new(alone.path().join("baton"));
    up.args(format!("up plant --opcua {SMALL} {}", site.base()).split(' '));
    let output = up.current_dir(site.path("")).output().unwrap();
    assert!(!output.status.success());
    assert!(text(output.stderr).contains("baton-opcua is missing: build it with `cargo build"));
    assert!(!site.path("plant/output").exists());
}

#[test]
fn an_adapter_has_a_viewers_token_and_only_an_adapter_speaks_for_itself_or_for_others() {
    let plant = Plant::start("--opcua");
    let token = adapter_token(&plant.site, "a.opcua");
    let (adapter, engineer) = (CopyClient::new(plant.process("a"), &token), plant.client("a"));
    assert_eq!(block_on(adapter.get::<Identity>("/v1/me")).unwrap().role, Role::Viewer);
    let is_forbidden = |error| matches!(error, Error::Refused { status: 403, .. });
    assert!(block_on(adapter.write(&[(RECIPE, 1.0)])).is_err_and(is_forbidden));

    let report = AdapterReport { life: 0, ready: true, trouble: None, listener: None };
    let other = CopyClient::new(plant.process("a"), &adapter_token(&plant.site, "b.opcua"));
    for client in [&engineer, &other] {
        let answer = client.call::<Value>(Method::PUT, "/v1/adapters/opcua", &report);
        assert!(block_on(answer).is_err_and(is_forbidden));
    }

    let own = &plant.supervisor.manifest().token;
    for (voucher, from) in [(own, [192, 0, 2, 1]), (&token, [192, 0, 2, 2])] {
        block_on(plant.client("a").relaying(voucher, from.into()).write(&[(RECIPE, 1.0)])).unwrap();
    }
    let record = eventually(|| {
        let record =
            fs::read_to_string(plant.site.path("plant/lines/line-01/a/changes/changes.log"));
        record.ok().filter(|record| record.contains("192.0.2.2")).ok_or("the record".into())
    });
    assert!(!record.contains("192.0.2.1"));
}

#[test]
fn an_adapter_can_be_added_later_keeps_an_older_releases_files_and_outlives_its_token() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    let (file, node) =
        (site.path("plant/lines/line-01/line.toml"), site.path("plant/lines/line-01/a"));
    fs::write(&file, fs::read_to_string(&file).unwrap() + "\n[opcua]\n").unwrap();
    fs::create_dir_all(node.join("opcua/trusted")).unwrap();
    fs::write(node.join("opcua/trusted/scada.der"), "").unwrap();
    assert!(site.ok("adapters").contains("line-01/c.opcua"));
    assert!(site.path("plant/adapters/line-01.a.opcua/trusted/scada.der").exists());
    assert!(site.manifest().copies("line-01").all(|copy| copy.opcua.is_some()));
    let listed: Value = read_json(&site.path("plant/processes.json"), "JSON").unwrap();
    assert_eq!(listed["processes"].as_array().unwrap().last().unwrap()["kind"], "opcua");

    let plant = Plant::run(site);
    let old = adapter_token(&plant.site, "a.opcua");
    plant.site.ok("token revoke adapter.a.opcua");
    plant.site.wait_for_health("degraded");
    plant.site.ok("adapters");
    plant.site.wait_for_health("healthy");
    assert_ne!(adapter_token(&plant.site, "a.opcua"), old);
}
