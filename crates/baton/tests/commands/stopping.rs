//! A node ends only when it is told to, and then soon.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_admin::client::{Method, WatchRequest};
use baton_model::Line;
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, Site, block_on, eventually, id};

/// Two leases are the node's own. This is for the kernel to tear it down, and for us to see that.
const TO_BE_SEEN: Duration = Duration::from_millis(500);

#[test]
fn each_node_leaves_within_two_leases_of_sigterm_whoever_is_left_and_whoever_is_connected() {
    let plant = Plant::start_at(Site::alone(), "");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    plant.site.ok("handover --to a");
    let request = WatchRequest { points: vec![RECIPE.into()], every_ms: None };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _watch = runtime.block_on(plant.client("a").watch(&request)).unwrap();
    let mut stranger = TcpStream::connect(plant.socket("a")).unwrap();
    stranger.write_all(b"POST /sign-in HTTP/1.1\r\ncontent-length: 9\r\n\r\n{").unwrap();
    assert!(block_on(plant.client("a").write(&[(RECIPE, 1.0)])).unwrap().saved);

    // The holder goes first. The next has nobody to hand over to, and the last no majority.
    for node in ["a", "g1", "b", "c", "g2"] {
        assert!(plant.supervisor.reap().is_empty(), "a node has ended by itself");
        plant.supervisor.terminate(&id(node)).unwrap();
        let deadline = Instant::now() + 2 * line.timing.lease + TO_BE_SEEN;
        let exits = loop {
            let (is_late, exits) = (Instant::now() > deadline, plant.supervisor.reap());
            if !exits.is_empty() {
                break exits;
            }
            assert!(!is_late, "{node} is still there");
            sleep(Duration::from_millis(10));
        };
        assert!(exits.len() == 1 && exits[0].status.success(), "{node}: {exits:?}");
    }
}

#[test]
fn a_copy_leaves_though_its_disk_still_holds_up_a_sign_in() {
    let plant = Plant::start("");
    // To open a pipe that nobody reads hangs, as a disk may.
    let list = plant.site.path("plant/lines/line-01/a/changes/used-sign-in-codes");
    fs::remove_file(&list).unwrap();
    assert!(Command::new("mkfifo").arg(list).status().unwrap().success());
    let code = json!({ "code": plant.site.manifest().console.split_once("#code=").unwrap().1 });
    block_on(plant.client("a").call::<Value>(Method::POST, "/sign-in", &code)).unwrap();
    plant.supervisor.terminate(&id("a")).unwrap();
    let exit = eventually(|| plant.supervisor.reap().pop().ok_or("a to stop".into()));
    assert!(exit.status.success());
}
