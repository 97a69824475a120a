//! A plant across hosts. Each loopback address stands for a machine.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use baton_admin::manifest::Manifest;
use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{RECIPE, Running, SMALL, Site, copy_tree, eventually, files_under};

fn init_on_hosts(site: &Site, count: u8, flags: &str) {
    let hosts: Vec<_> = (1..=count).map(|host| site.address(host)).collect();
    site.ok(&format!("init plant {SMALL} {flags} --hosts {}", hosts.join(",")));
}

/// Gives a host its share on an otherwise empty disk, and starts it.
fn install(site: &Site, host: u8, flags: &str) -> Running {
    let disk = site.path(&format!("host{host}"));
    drop(fs::remove_dir_all(&disk));
    copy_tree(&site.path(&format!("plant/hosts/{}", site.address(host))), &disk);
    site.spawn(&format!("up host{host} {flags}"))
}

fn first_start(site: &Site, host: u8) -> String {
    format!("--first-start plant/first-start/{}", site.address(host))
}

#[test]
fn a_share_holds_its_own_keys_and_no_other_secret_and_no_disk() {
    let site = Site::new();
    init_on_hosts(&site, 5, "--lines 6 --copies mixed");
    let plant = site.manifest();
    for host in (1..=5).map(|host| site.address(host)) {
        let share = site.path(&format!("plant/hosts/{host}")).canonicalize().unwrap();
        let own: Vec<_> =
            plant.processes.iter().filter(|p| p.address.to_string() == host).collect();
        assert_eq!(Manifest::load(&share).unwrap().processes.iter().collect::<Vec<_>>(), own);

        let public =
            ["line.toml", "public-keys.toml", "api-tokens.toml", "processes.json", "plant.json"];
        let (public, rest): (Vec<_>, Vec<_>) = files_under(&share)
            .into_iter()
            .partition(|f| public.iter().any(|name| f.ends_with(name)));
        let secrets = own.iter().flat_map(|p| {
            let node = p.node_dir(&site.path("plant").canonicalize().unwrap());
            [Some(node.key()), p.http.as_ref().map(|_| node.certificate())]
        });
        assert_eq!(rest, secrets.flatten().collect::<Vec<_>>());
        assert!(
            public.iter().all(|file| !fs::read_to_string(file).unwrap().contains(&plant.token))
        );
    }
    assert!(!files_under(&site.path("plant/lines")).iter().any(|file| file.ends_with("node.key")));
    site.fails("up", "on its share");
}

#[test]
fn a_replaced_host_knows_that_its_disk_is_lost() {
    let site = Site::new();
    init_on_hosts(&site, 3, "");
    let [mut a, mut b, _c] = [1, 2, 3].map(|host| install(&site, host, &first_start(&site, host)));
    site.wait_for_health("healthy");
    site.ok(&format!("set {RECIPE}=61"));

    // With c, a disk that passed for new would make a majority, and perhaps one without the write.
    a.stop(Signal::SIGKILL);
    b.stop(Signal::SIGKILL);
    install(&site, 2, &first_start(&site, 2)).wait_for("holds no new disk");
    let _b = install(&site, 2, "");
    sleep(Duration::from_secs(6));
    let status = site.wait_for_health("no_output");
    assert_eq!(status["copies"][1]["status"]["state"], "catching_up");

    let _a = site.spawn("up host1");
    site.wait_for_health("healthy");
    assert_eq!(site.value(RECIPE), 61.0);
}

#[test]
fn a_run_in_which_a_host_is_replaced_can_be_audited() {
    let site = Site::new();
    let reference = format!("{}:7300", site.address(9));
    let _clock = site.spawn(&format!("clock serve {reference}"));
    init_on_hosts(&site, 3, &format!("--gateway-hosts {}", site.address(4)));
    let mut hosts = [1, 2, 3, 4].map(|host| install(&site, host, &first_start(&site, host)));
    let holder = site.wait_for_health("healthy")["holder"].clone();
    let victim = (1..).zip(["a", "b", "c"]).find(|(_, copy)| holder == *copy).unwrap().0;
    let measure = |dir| site.ok(&format!("clock measure {reference} {dir}"));
    _ = ["host4", "clients"].map(measure);

    let load = site.spawn("load clients --duration 12s");
    eventually(|| site.path("clients/history").metadata().map_err(|_| "a history".into()));
    sleep(Duration::from_secs(2));
    let now = || humantime::format_rfc3339(SystemTime::now()).to_string();
    let from = now();
    hosts[usize::from(victim) - 1].stop(Signal::SIGKILL);
    sleep(Duration::from_secs(4));
    let replacement = install(&site, victim, "");
    replacement.wait_for("is running");
    let (hosts, until) = ([site.address(victim)], now());
    load.wait_for("never sent");
    assert!(!load.printed().contains("PROBLEM"), "{}", load.printed());
    _ = ["host4", "clients"].map(measure);

    let outage =
        json!({"what": "replaced", "hosts": hosts, "from": from, "until": until, "slack_ms": 1000});
    fs::write(site.path("outages.json"), json!([outage]).to_string()).unwrap();
    let review = site.json("audit host4 clients --outages outages.json");
    for promise in ["G2", "G4", "G5"] {
        assert_eq!(review["verdicts"][promise]["status"], "held", "{promise}: {review:#}");
    }
    assert!(review["outages"][0]["gaps_ms"]["holder"][0].is_number(), "{review:#}");
}

#[test]
fn a_plant_whose_shares_could_not_be_written_is_no_plant_and_is_made_by_a_repeat() {
    let site = Site::new();
    let init = format!("init plant {SMALL} {} --history --shares", site.base());
    fs::create_dir(site.path("plant")).unwrap();
    fs::write(site.path("plant/first-start"), "in the way").unwrap();
    site.fails(&init, "cannot move");
    site.fails("check plant", "there is no plant");
    fs::remove_file(site.path("plant/first-start")).unwrap();
    site.ok(&init);
    site.ok("check plant");
}
