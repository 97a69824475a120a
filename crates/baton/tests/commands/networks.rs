//! A plant on two networks, and its clients. The drills cut the networks themselves.

use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use baton_admin::client::CopyClient;
use baton_admin::manifest::Process;

use crate::harness::{Plant, RECIPE, SMALL, Site, block_on, text};

/// A client of copy a, whose way over the first network ends at `host`.
fn misled_client(plant: &Plant, host: u8) -> CopyClient {
    let http = Some(format!("https://{}:7400", plant.site.address(host)));
    let copy = Process { http, ..plant.process("a").clone() };
    CopyClient::new(&copy, &plant.site.manifest().token)
}

#[test]
fn a_client_reaches_a_copy_on_the_second_network_if_the_first_refuses_or_says_nothing() {
    let plant = Plant::start("--networks 2 --tls");
    assert!(plant.site.ok("status").contains("either network may fail"));
    let _says_nothing = TcpListener::bind((plant.site.address(201), 7400)).unwrap();
    for host in [200, 201] {
        let value = f64::from(host - 150);
        assert!(block_on(misled_client(&plant, host).write(&[(RECIPE, value)])).unwrap().saved);
        let impatient = misled_client(&plant, host).with_timeout(Duration::from_millis(1400));
        assert_eq!(block_on(impatient.read(&[RECIPE])).unwrap().points[RECIPE].value, Some(value));
    }
}

#[test]
fn opc_ua_is_served_on_both_networks() {
    let plant = Plant::start("--networks 2 --opcua");
    let copy = plant.process("a");
    assert_eq!((copy.addresses.len(), copy.addresses[0]), (2, copy.address));
    let port: u16 = copy.opcua.as_ref().unwrap().rsplit(':').next().unwrap().parse().unwrap();
    for &at in copy.addresses.iter() {
        TcpStream::connect((at, port)).unwrap();
    }
}

#[test]
fn hosts_on_two_networks_need_a_second_address_each() {
    let site = Site::new();
    let list = |hosts: [u8; 3]| hosts.map(|host| site.address(host)).join(",");
    let init = format!("init plant {SMALL} --networks 2 --hosts {}", list([1, 2, 3]));
    let refused = site.output(&init);
    assert!(String::from_utf8_lossy(&refused.stderr).contains("--second-addresses"));
    site.ok(&format!("{init} --second-addresses {}", list([11, 12, 13])));
    let second = site.manifest().processes[0].second_address().unwrap();
    assert_eq!(second.to_string(), site.address(11));
}

#[test]
fn a_console_link_leads_to_the_address_that_answered() {
    let plant = Plant::start("--networks 2");
    let (site, copy) = (&plant.site, plant.process("a"));
    let mut misled = site.manifest();
    misled.processes[0].http = Some(format!("http://{}:7400", site.address(200)));
    misled.save(&site.path("plant")).unwrap();
    let link = site.ok("console");
    assert!(link.starts_with(&format!("{}/#code=", copy.second_http().unwrap())), "{link}");
}

#[test]
fn a_network_that_loses_only_long_datagrams_is_noticed_on_an_idle_line() {
    Site::apart(|| {
        let plant = Plant::start("--networks 2");
        let nft = |rules: &str| assert!(Command::new("nft").arg(rules).status().unwrap().success());
        let second = plant.process("b").second_address().unwrap();
        nft("add table t; add chain t c { type filter hook input priority 0; }");
        nft(&format!("add rule t c ip daddr {second} meta length > 1000 drop"));
        plant.site.wait_for_health("degraded");
        let status = text(plant.site.output("status").stdout);
        assert!(status.contains("network 2 is silent"), "{status}");
        nft("flush ruleset");
        plant.site.wait_for_health("healthy");
    });
}
