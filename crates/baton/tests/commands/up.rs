//! `init` and `up`.

use std::fs;

use baton_admin::client::{LineClient, Method};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{RECIPE, Running, SMALL, Site, block_on, eventually, send};

fn up(site: &Site, flags: &str) -> Running {
    let up = site.spawn(&format!("up {flags}"));
    up.wait_for("Under control");
    up
}

/// Kills the holder as a user would, by the id that `status` shows, and returns its name.
fn kill_holder(site: &Site) -> String {
    let status = site.wait_for_health("healthy");
    let holder = status["copies"].as_array().unwrap().iter().find(|c| c["id"] == status["holder"]);
    send(Signal::SIGKILL, holder.unwrap()["pid"].as_u64().unwrap() as u32);
    status["holder"].as_str().unwrap().into()
}

#[test]
fn ctrl_c_leaves_nothing_running_and_a_second_up_finds_the_saved_setpoints() {
    let site = Site::new();
    let mut first = up(&site, &site.base());
    assert!(first.printed().contains(&site.manifest().console));
    assert_eq!(site.node_pids().len(), 7 + 3, "each copy has a history");
    let line = &site.json("check")["lines"][0];
    assert_eq!([&line["loops"], &line["actuators"], &line["points"]], [300, 400, 50_000]);
    assert_eq!(site.json(&format!("set {RECIPE}=42.5"))["saved"], true);

    assert!(first.stop(Signal::SIGINT).success());
    assert_eq!(site.node_pids(), [""; 0]);

    let mut second = up(&site, "");
    assert_eq!(site.value(RECIPE), 42.5);
    assert!(second.stop(Signal::SIGTERM).success());
    assert_eq!(site.node_pids(), [""; 0]);
}

#[test]
fn the_link_that_up_prints_signs_in_at_a_copy_that_has_lost_its_list_of_used_links() {
    let site = Site::new();
    assert!(up(&site, &format!("{SMALL} {}", site.base())).stop(Signal::SIGINT).success());
    for dir in ["data", "changes"] {
        fs::remove_dir_all(site.path("plant/lines/line-01/a").join(dir)).unwrap();
    }
    let mut up = site.spawn("up");
    up.wait_for("Console: ");
    let manifest = site.manifest();
    assert!(up.printed().contains(&manifest.console));
    let code = json!({ "code": manifest.console.split_once("#code=").unwrap().1 });
    let line = LineClient::new(&manifest, "line-01");
    let sign_in = || block_on(line.copies()[0].call::<Value>(Method::POST, "/sign-in", &code));
    eventually(|| sign_in().map_err(|error| error.to_string()));
    assert!(sign_in().is_err(), "the link has worked twice");
    assert!(up.stop(Signal::SIGINT).success());
}

#[test]
fn no_node_outlives_an_up_that_is_killed() {
    let site = Site::new();
    let mut up = up(&site, &format!("{SMALL} {} --lines 3 --copies mixed", site.base()));
    assert_eq!(site.node_pids().len(), 3 + 4 + 5 + 3 * 2);
    assert!(site.ok("status").contains("3 lines: 3 healthy"));
    up.stop(Signal::SIGKILL);
    eventually(|| if site.node_pids().is_empty() { Ok(()) } else { Err("all to end".into()) });
}

#[test]
fn a_gateway_that_started_late_is_not_called_unreachable_once_the_line_is_under_control() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    let mut manifest = site.manifest();
    let late = manifest.processes.iter_mut().find(|process| process.id == "g2").unwrap();
    late.argv.splice(..0, ["sh", "-c", r#"sleep 2.1; exec "$@""#, "sh"].map(String::from));
    manifest.save(&site.path("plant")).unwrap();
    let _up = up(&site, "");
    let status = site.status().to_string();
    assert!(!status.contains("gets no answer"), "{status}");
}

#[test]
fn a_killed_holder_stays_down_and_up_says_so_and_carries_on() {
    let site = Site::new();
    let mut up = up(&site, &format!("{SMALL} {}", site.base()));
    let killed = kill_holder(&site);
    up.wait_for(&format!("line-01/{killed} was killed"));
    eventually(|| match site.status()["holder"].as_str() {
        Some(holder) if holder != killed => Ok(()),
        _ => Err("a successor".into()),
    });
    site.ok(&format!("set {RECIPE} 7"));
    assert_eq!((site.value(RECIPE), site.node_pids().len()), (7.0.into(), 4 + 3));
    assert!(up.stop(Signal::SIGINT).success());
}

#[test]
fn with_respawn_a_killed_holder_comes_back() {
    let site = Site::new();
    let up = up(&site, &format!("{SMALL} {} --respawn", site.base()));
    let killed = kill_holder(&site);
    up.wait_for(&format!("Started line-01/{killed} again"));
    site.wait_for_health("healthy");
}

#[test]
fn a_killed_gateway_of_a_pair_comes_back_unasked_since_it_may_have_fenced_itself() {
    let site = Site::new();
    let up = up(&site, &format!("{SMALL} {} --paired", site.base()));
    let status = site.wait_for_health("healthy");
    send(Signal::SIGKILL, status["gateways"][0]["pid"].as_u64().unwrap() as u32);
    up.wait_for("Started line-01/g1 again");
    site.wait_for_health("healthy");
}

#[test]
fn a_plant_is_never_remade_or_run_twice() {
    let site = Site::new();
    let flags = format!("{SMALL} {} --copies 4", site.base());
    site.ok(&format!("init plant {flags}"));
    site.fails("init plant", "already holds a plant");
    site.fails("up --copies 3", "was made with --copies 4");
    site.fails("up --catch-up-rate 10", "was made without --catch-up-rate");

    let _up = up(&site, &flags);
    site.fails("up", "already up");

    fs::remove_file(site.path("plant/processes.json")).unwrap();
    site.fails("up", "restore that file");
}

#[test]
fn a_line_written_by_hand_runs_even_after_its_directory_has_moved() {
    let site = Site::new();
    let node = |(table, name, host)| {
        format!("[[{table}]]\nname = '{name}'\naddress = '{}'\n", site.address(host))
    };
    let nodes = [("copy", "x", 1), ("copy", "y", 2), ("copy", "z", 3), ("gateway", "rack", 4)];
    let tank = "
        [[unit]]
        name = 'TANK'
        gateways = ['rack']
        sensors = [{ name = 'FT', unit = 'L/min', span = [0, 200], simulate = { start = 100, lag_s = 2, gains = { FV = 2 } } }]
        actuators = [{ name = 'FV', safe = 0, rest = 50 }]
        loops = [{ name = 'FIC', pv = 'FT', actuator = 'FV', setpoint = 100, gain = 0.6, integral_s = 2 }]";
    let text = format!("name = 'wash'\n{}{tank}", nodes.map(node).concat());
    fs::write(site.path("wash.toml"), &text).unwrap();
    fs::write(site.path("typo.toml"), text.replacen("address", "adress", 1)).unwrap();
    site.fails("check typo.toml", "typo.toml:4");
    site.fails("init new --from typo.toml", "typo.toml:4");
    site.fails("init new --from wash.toml wash.toml", "two lines are called wash");

    site.ok("init new --from wash.toml");
    fs::rename(site.path("new"), site.path("plant")).unwrap();
    let _up = up(&site, "");
    assert!(site.ok("get").contains("TANK-FIC"));
    assert!(!site.path("new").exists());
}
