//! New keys for a plant that is running.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_admin::client::{AdapterCredentials, CopyClient, Error, Link};
use baton_admin::files::read_json;
use nix::sys::signal::Signal;

use crate::harness::{Plant, Remote, Site, block_on, copy_tree, eventually, files_under};

/// The plant's keys and certificates, apart from the authority's.
fn secrets(site: &Site) -> Vec<String> {
    let files = [files_under(&site.path("plant/arbiter")), files_under(&site.path("plant/lines"))];
    let files = files.concat().into_iter();
    let files =
        files.filter(|f| f.extension().is_some_and(|ending| ending == "key" || ending == "pem"));
    files.map(|file| fs::read_to_string(file).unwrap()).collect()
}

#[test]
fn under_load_every_key_is_replaced_twice_and_no_cycle_is_lost() {
    let plant = Plant::start_at(Site::alone(), "--lines 2 --copies mixed --tls");
    let before = secrets(&plant.site);
    plant.assert_undisturbed_by(|| {
        assert_eq!(plant.site.json("rotate")["editions"]["line-02"], 1);
        assert_eq!(plant.site.json("rotate")["editions"]["line-02"], 2);
    });
    let after = secrets(&plant.site);
    assert_eq!((before.len(), after.len()), (19, 19));
    assert!(before.iter().all(|old| !after.concat().contains(old)));

    plant.kill(&["a", "b"]);
    plant.site.ok("arbiter grant plant --line 1 --survivor c --yes");
    plant.wait_for_command("g1", "c");
}

#[test]
fn a_thief_with_the_old_keys_is_a_stranger_after_a_rotation() {
    let plant = Plant::start("");
    copy_tree(&plant.site.path("plant/lines/line-01"), &plant.site.path("stolen"));
    plant.site.ok("rotate");
    plant.kill(&["c"]);
    let killed = Instant::now();
    let _thief = plant.site.spawn("copy stolen/c");
    let forged = r#"baton_dropped_datagrams_total{plane="points",why="unauthentic"} "#;
    eventually(|| {
        let metrics = block_on(plant.client("a").metrics()).unwrap();
        let count = metrics.lines().find_map(|line| line.strip_prefix(forged)).unwrap();
        if count.parse::<u64>().unwrap() > 5 { Ok(()) } else { Err(format!("more than {count}")) }
    });
    sleep(Duration::from_secs(3));
    // The real c's last datagram may have been read a moment after it died.
    let since = killed.elapsed() - Duration::from_millis(500);
    let c = block_on(plant.client("a").status()).unwrap().peers.remove(1);
    assert!(c.link == Link::Silent && c.silent_ms >= Some(since.as_millis() as u64), "{c:?}");
}

#[test]
fn a_rotation_waits_for_a_node_that_is_down_and_goes_on_after_an_interruption() {
    let plant = Plant::start("");
    plant.kill(&["c"]);
    plant.site.fails("rotate --patience 3s", "c must be running");
    plant.restart(&["c"]);

    for step in ["2/3", "3/3"] {
        let mut rotation = plant.site.spawn("rotate");
        rotation.wait_for(step);
        rotation.stop(Signal::SIGKILL);
        plant.restart(&["b", "g1"]);
        plant.site.wait_for_health("healthy");
    }
    // It finishes the first, and then makes its own.
    assert_eq!(plant.site.json("rotate")["editions"]["line-01"], 2);
    plant.assert_audit_is_clean();
}

#[test]
fn across_hosts_each_step_is_carried_by_the_command_that_is_given() {
    let remote = Remote::start("");
    let site = &remote.site;
    site.fails("rotate --patience 3s", "with the files that are here");
    let rotation = site.json(&format!("rotate {}", remote.carrying_to(&[1, 2, 3])));
    // It finishes the first, and then makes its own.
    assert_eq!(rotation["editions"]["line-01"], 2);
    site.wait_for_health("healthy");
}

#[test]
fn no_key_outlasts_a_rotation_that_follows_an_interrupted_one() {
    let plant = Plant::start("--lines 2");
    let mut interrupted = plant.site.spawn("rotate --line 1");
    interrupted.wait_for("3/3");
    interrupted.stop(Signal::SIGKILL);

    let stolen = secrets(&plant.site).concat();
    plant.site.ok("rotate");
    let kept = secrets(&plant.site).into_iter().filter(|key| stolen.contains(key)).count();
    assert_eq!(kept, 0, "so many keys are as they were");
}

#[test]
fn rotating_the_only_line_by_name_leaves_the_arbiters_key() {
    let plant = Plant::start("");
    let key = || fs::read(plant.site.path("plant/arbiter/arbiter.key")).unwrap();
    let before = key();
    let report = plant.site.json("rotate --line 1");
    assert!(key() == before && report["arbiter_replaced"] == false, "{report}");
}

#[test]
fn a_rotation_ends_the_adapters_tokens_and_they_take_up_new_ones() {
    let plant = Plant::start("--opcua");
    let token_of = |copy| {
        let path = plant.site.path(&format!("plant/adapters/line-01.{copy}.opcua/adapter.json"));
        read_json::<AdapterCredentials>(&path, "credentials").unwrap().token
    };
    let stolen = ["a", "b", "c"].map(token_of);
    plant.site.ok("rotate");
    for (token, copy) in stolen.iter().flat_map(|token| ["a", "b", "c"].map(|copy| (token, copy))) {
        let answer = block_on(CopyClient::new(plant.process(copy), token).status());
        assert!(matches!(answer, Err(Error::Refused { status: 401, .. })), "{answer:?}");
    }
    eventually(|| {
        let reports = ["a", "b", "c"].map(|copy| block_on(plant.client(copy).status()).unwrap());
        let is_up = reports.iter().all(|status| status.adapters[0].up);
        is_up.then_some(()).ok_or("the adapters".into())
    });
}
