//! A handover or a switch that is held up or repeated undoes no later one, and is on record if it is carried out.

use std::io::{Write as _, read_to_string};
use std::net::TcpStream;
use std::process::Command;
use std::thread;
use std::time::Duration;

use baton_api::{RecordKind, RecordQuery};
use serde_json::json;

use crate::harness::{Plant, SMALL, Site, block_on, eventually, id};

const HANDOVER: &str = "POST /v1/handover";
const SWITCH: &str = "POST /v1/switch";

/// In a network of its own, but on loopback, so that plain HTTP will do.
fn apart(test: impl FnOnce(&Plant)) {
    Site::apart(|| {
        let site = Site::new();
        site.ok(&format!("init plant {SMALL} --paired --base-address 127.34.1.0"));
        test(&Plant::run(site));
    });
}

fn nft(rules: &str) {
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

/// Drops the datagrams to and from copy c that meet `filter`.
fn cut_c(plant: &Plant, filter: &str) {
    nft("add table t; add chain t c { type filter hook input priority 0; }");
    for way in ["saddr", "daddr"] {
        nft(&format!("add rule t c ip {way} {} {filter} drop", plant.process("c").address));
    }
}

/// Sends a request as a client of its own, which may then hang up.
fn begin(plant: &Plant, copy: &str, (call, to): (&str, &str), more: &str) -> TcpStream {
    let (body, token) = (json!({"to": to}).to_string(), plant.site.manifest().token);
    let mut stream = TcpStream::connect(plant.socket(copy)).unwrap();
    let head = format!("{more}authorization: Bearer {token}\r\ncontent-length: {}", body.len());
    let request = format!("{call} HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn ask(plant: &Plant, copy: &str, order: (&str, &str), more: &str) -> String {
    read_to_string(begin(plant, copy, order, more)).unwrap()
}

fn insist(plant: &Plant, copy: &str, order: (&str, &str), more: &str) {
    eventually(|| {
        let answer = ask(plant, copy, order, more);
        answer.starts_with("HTTP/1.1 200").then_some(()).ok_or(answer)
    });
}

/// The header for a deadline that is so far ahead on a copy's clock.
fn deadline(plant: &Plant, copy: &str, ahead_ms: u64) -> String {
    let answer = ask(plant, copy, ("GET /v1/me", ""), "");
    let clock = answer.lines().find_map(|it| it.strip_prefix("baton-clock-ms: "));
    format!("baton-deadline-ms: {}\r\n", clock.unwrap().parse::<u64>().unwrap() + ahead_ms)
}

fn spare_of(writer: &str) -> &'static str {
    if writer == "g1" { "g1b" } else { "g1" }
}

fn writer(plant: &Plant) -> &'static str {
    eventually(|| {
        let status = block_on(plant.client("a").status()).map_err(|it| it.to_string())?;
        let spare = status.gateways.iter().find(|it| it.spare && it.name.starts_with("g1"));
        Ok(spare_of(&spare.ok_or("a spare")?.name))
    })
}

fn wait_for_writer(plant: &Plant, name: &str) {
    eventually(|| (writer(plant) == name).then_some(()).ok_or(format!("{name} to write")));
}

#[test]
fn a_copy_that_lacks_an_orders_key_does_not_take_its_repeat_for_new() {
    apart(|plant| {
        let key = |nth| format!("idempotency-key: k{nth}\r\n");
        cut_c(plant, "udp dport { 7402, 7403 }");
        for (nth, (call, first, later)) in
            [(HANDOVER, "b", "a"), (SWITCH, "g1b", "g1")].into_iter().enumerate()
        {
            insist(plant, "a", (call, first), &key(nth));
            insist(plant, "a", (call, later), "");
            let answer = ask(plant, "c", (call, first), &key(nth));
            assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
        }
        nft("flush ruleset");
        insist(plant, "c", (SWITCH, "g1b"), &key(1));
        assert_eq!(writer(plant), "g1");
    });
}

#[test]
fn an_order_that_cannot_get_through_by_its_deadline_is_not_made_when_the_network_heals() {
    apart(|plant| {
        insist(plant, "a", (HANDOVER, "a"), "");
        let first = writer(plant);
        for order in [(HANDOVER, "b"), (SWITCH, spare_of(first))] {
            plant.site.wait_for_health("healthy");
            cut_c(plant, "udp dport 7401");
            let late = begin(plant, "c", order, &deadline(plant, "c", 200));
            thread::sleep(Duration::from_millis(400));
            nft("flush ruleset");
            let answer = read_to_string(late).unwrap();
            assert!(!answer.starts_with("HTTP/1.1 200"), "{answer}");
        }
    });
}

#[test]
fn a_switch_that_waits_for_a_dose_has_its_key_and_one_record_whether_or_not_its_client_waits() {
    let plant = &Plant::start("--paired");
    let records = |to: &str| {
        let found = eventually(|| {
            block_on(plant.client("b").records(&RecordQuery::default()))
                .map_err(|it| it.to_string())
        });
        found.records.iter().filter(|it| it.kind == RecordKind::Order && it.subject == to).count()
    };
    let first = writer(plant);
    let spare = spare_of(first);
    for (count, hangs_up) in [(1, false), (2, true)] {
        plant.site.wait_for_health("healthy");
        let key = format!("idempotency-key: k{count}\r\n");
        eventually(|| {
            let dose = plant.site.json("act R01-DP401 80 --duration-ms 8000");
            (dose["state"] == "done").then_some(()).ok_or(dose.to_string())
        });
        if hangs_up {
            let _waiting = begin(plant, "b", (SWITCH, spare), &key);
            thread::sleep(Duration::from_millis(1_200));
        } else {
            let answer = ask(plant, "b", (SWITCH, spare), &key);
            assert!(answer.contains("a dose is running"), "{answer}");
            // Its 200 would say that the writer stays.
            let answer = ask(plant, "b", (SWITCH, first), "");
            assert!(answer.contains("an earlier order stands"), "{answer}");
        }
        wait_for_writer(plant, spare);
        eventually(|| (records(spare) == count).then_some(()).ok_or("the switch's record".into()));
        insist(plant, "a", (SWITCH, first), "");
        insist(plant, "b", (SWITCH, spare), &key);
        assert_eq!((writer(plant), records(spare)), (first, count));
    }
}

#[test]
fn the_repeat_of_a_switch_that_failed_for_want_of_a_spare_says_so_and_changes_nothing() {
    let plant = &Plant::start("--paired");
    let spare = spare_of(writer(plant));
    plant.kill(&[spare]);
    let key = "idempotency-key: k\r\n";
    assert!(!ask(plant, "a", (SWITCH, spare), key).starts_with("HTTP/1.1 200"));
    plant.restart(&[spare]);
    plant.site.wait_for_health("healthy");
    for copy in ["a", "b"] {
        let answer = ask(plant, copy, (SWITCH, spare), key);
        assert!(
            answer.starts_with("HTTP/1.1 409") && answer.contains("the order failed"),
            "{answer}"
        );
        assert_ne!(writer(plant), spare);
    }
    insist(plant, "a", (SWITCH, spare), "idempotency-key: another\r\n");
    assert_eq!(writer(plant), spare);
}

/// On a busy machine a fault can miss its moment.
const ATTEMPTS: usize = 20;

#[test]
fn a_handover_that_has_waited_in_a_paused_copys_socket_is_not_made_after_its_deadline() {
    let plant = &Plant::start("");
    // On a busy host b may also take the line from a late holder, so its holding shows nothing.
    let handovers_to_b = || {
        let metrics =
            eventually(|| block_on(plant.client("b").metrics()).map_err(|it| it.to_string()));
        let count = |line: &str| {
            line.strip_prefix(r#"baton_elections_total{cause="handover"} "#)?.parse::<u32>().ok()
        };
        metrics.lines().find_map(count).unwrap_or_default()
    };
    for _ in 0..ATTEMPTS {
        plant.site.wait_for_health("healthy");
        insist(plant, "a", (HANDOVER, "a"), "");
        plant.freeze("b");
        let answer = ask(plant, "a", (HANDOVER, "b"), &deadline(plant, "a", 500));
        assert!(!answer.starts_with("HTTP/1.1 200"), "{answer}");
        plant.supervisor.resume(&id("b")).unwrap();
        thread::sleep(Duration::from_secs(2));
        assert_eq!(handovers_to_b(), 0, "it was made after its deadline");
    }
    eventually(|| {
        insist(plant, "a", (HANDOVER, "a"), "");
        insist(plant, "a", (HANDOVER, "b"), "");
        (handovers_to_b() > 0).then_some(()).ok_or("a timely handover to be counted".into())
    });
}

#[test]
fn a_switch_is_made_once_though_its_copy_dies_before_it_can_record_it() {
    let plant = &Plant::start("--paired");
    let mut switches = 0;
    for nth in 0..ATTEMPTS {
        plant.site.wait_for_health("healthy");
        insist(plant, "a", (HANDOVER, "a"), "");
        let (first, key) = (writer(plant), format!("idempotency-key: k{nth}\r\n"));
        let order = (SWITCH, spare_of(first));
        // The copy waits for the dose before it answers.
        plant.site.output("act R01-DP401 80 --duration-ms 4000");
        let _waiting = begin(plant, "b", order, &key);
        thread::sleep(Duration::from_secs(1));
        plant.kill(&["b"]);
        plant.restart(&["b"]);
        thread::sleep(Duration::from_secs(5));
        if writer(plant) != first {
            insist(plant, "a", (SWITCH, first), "");
            insist(plant, "a", order, &key);
            assert_eq!(writer(plant), first, "its repeat undoes a later order");
            switches += 1;
        }
    }
    assert!(switches > 0, "no order outlived its copy, so no repeat was tried");
}
