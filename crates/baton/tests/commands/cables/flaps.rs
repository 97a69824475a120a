//! A whole line whose cables lose their carriers at random moments. The rack's log is the judge.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use baton_admin::supervisor::{Launch, Supervisor};
use baton_audit::{Promise, Report};
use serde_json::Value;

use super::wiring::{RACK, Way, Wiring};
use super::{GATEWAYS, paired_line};
use crate::harness::{Plant, Site, eventually, files_under, id};

/// Longer than a switch, and shorter than the time for which Linux keeps a packet.
const FLAP_MS: std::ops::Range<u64> = 200..900;
/// ARP asks again after a second, and what it has held arrives then.
const UNTIL_ARP_ASKS_AGAIN: Duration = Duration::from_millis(1200);

struct CabledLine {
    plant: Plant,
    wiring: Wiring,
    random: fastrand::Rng,
}

/// A setting for a longer run.
fn number_in(variable: &str, usual: u64) -> u64 {
    env::var(variable).map_or(usual, |text| text.parse().expect("a number"))
}

impl CabledLine {
    /// Its rack wants a pause between requests, so that a flap often comes just before a write.
    fn start(way: Way, keys: &str) -> Self {
        let site = Site::new();
        let wiring = Wiring::lay(&site, way);
        let keys = format!("address = {RACK:?}\nsimulate = true\nrequest_pause_ms = 8\n{keys}");
        fs::write(site.path("line.toml"), paired_line(&site, &keys)).unwrap();
        site.ok("init plant --from line.toml");
        let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
        let wrapper = wiring.rack.wrapper();
        supervisor.set_launch(&id("rack"), Launch { wrapper, ..Launch::default() });
        supervisor.start_all().unwrap();
        let random = fastrand::Rng::with_seed(number_in("BATON_FLAP_SEED", 1));
        Self { plant: Plant { supervisor, site }, wiring, random }
    }

    /// The cable by which each write has come, in the rack's order.
    fn senders(&self) -> Vec<usize> {
        let mut senders = Vec::new();
        let dir = self.plant.process("rack").log.as_ref().unwrap();
        if !dir.exists() {
            return senders;
        }
        for file in files_under(dir) {
            let log = fs::read_to_string(file).unwrap_or_default();
            for record in log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok()) {
                senders.extend(GATEWAYS.iter().position(|name| record["gateway"] == *name));
            }
        }
        senders
    }

    /// Waits until one gateway has made the last few writes, and gives its cable. One that a timer has killed is started again.
    fn steady_writer(&self) -> usize {
        let before = self.senders().len();
        eventually(|| {
            self.plant.supervisor.reap();
            self.plant.supervisor.start_all().unwrap();
            match self.senders()[before..].last_chunk::<6>() {
                Some(last) if last.iter().all(|&cable| cable == last[0]) => Ok(last[0]),
                _ => Err("a steady writer".into()),
            }
        })
    }

    /// Takes the writer's carrier away for a moment, and waits until whatever was held has arrived.
    fn flap(&mut self) {
        let cable = self.steady_writer();
        thread::sleep(Duration::from_micros(self.random.u64(..100_000)));
        let began = Instant::now();
        self.wiring.set_carrier(cable, false);
        thread::sleep(Duration::from_millis(self.random.u64(FLAP_MS)));
        self.wiring.set_carrier(cable, true);
        thread::sleep(UNTIL_ARP_ASKS_AGAIN.saturating_sub(began.elapsed()));
    }

    fn audit(&self) -> Report {
        self.steady_writer();
        self.plant.supervisor.stop_all(Duration::ZERO);
        baton_audit::audit_paths(&[self.plant.site.path("plant")], &Default::default()).unwrap()
    }
}

fn assert_that_flaps_bring_no_late_write(way: Way) {
    let (mut line, flaps) = (CabledLine::start(way, ""), number_in("BATON_FLAPS", 12));
    for _ in 0..flaps {
        line.flap();
    }
    let report = line.audit();
    // A late write shows as a change of writer that the audit refuses.
    let writers = &report.verdicts[&Promise::Writers];
    println!("flaps: {flaps}, changes of writer: {}, late: {}", writers.checked, writers.broken);
    assert!(report.is_clean(), "{report}");
    assert!(writers.checked > 0, "no flap brought a switch");
}

#[test]
fn flaps_of_the_cable_to_a_rack_bring_no_late_write() {
    Site::apart(|| assert_that_flaps_bring_no_late_write(Way::Direct));
}

#[test]
fn flaps_of_the_cable_to_a_router_bring_no_late_write() {
    Site::apart(|| assert_that_flaps_bring_no_late_write(Way::ThroughARouter));
}

/// The router keeps a write until the partner has taken over. It loses the reset that follows.
fn have_the_router_hold_a_write(line: &CabledLine) {
    let cable = line.steady_writer();
    let router = line.wiring.next_hop();
    // Requests are told apart by their sizes: only a write has more than 12 bytes, behind 52 of headers.
    router.run(&format!(
        "tc qdisc add dev far{cable} root handle 1: htb default 1
        tc class add dev far{cable} parent 1: classid 1:1 htb rate 1gbit
        tc class add dev far{cable} parent 1: classid 1:2 htb rate 320bit burst 1 cburst 1
        nft 'add table ip held; add chain ip held writes {{ type filter hook forward priority 0; }}'
        nft 'add rule ip held writes oifname far{cable} ip length > 64 meta priority set 1:2'
        nft 'add rule ip held writes oifname far{cable} tcp flags rst drop'"
    ));
    eventually(|| (line.steady_writer() != cable).then_some(()).ok_or("a switch".into()));
    eventually(|| {
        let queue = router.run(&format!("tc -s qdisc show dev far{cable}"));
        if queue.contains("backlog 0b") { Ok(()) } else { Err(queue) }
    });
}

// Limit: a-late-write-moves-machinery-again
#[test]
fn the_audit_fails_a_run_in_which_a_router_held_a_write() {
    Site::apart(|| {
        let line = CabledLine::start(Way::ThroughARouter, "");
        have_the_router_hold_a_write(&line);
        assert_eq!(Vec::from_iter(line.audit().broken()), [Promise::Writers]);
        assert_eq!(line.plant.site.output("audit plant").status.code(), Some(1));
    });
}

#[test]
fn a_rack_with_a_turn_refuses_a_write_that_a_router_held() {
    Site::apart(|| {
        let line = CabledLine::start(Way::ThroughARouter, "turn = 110");
        have_the_router_hold_a_write(&line);
        let report = line.audit();
        assert!(report.is_clean(), "{report}");
    });
}
