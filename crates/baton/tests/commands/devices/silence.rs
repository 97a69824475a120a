//! A gateway that nobody confirms brings its outputs to rest, and gives way to a successor.

use std::net::IpAddr;

use baton_devices::Beat;

use super::replaced::replace;
use super::*;

/// Four for each scan, for longer than a hold and a look at the rack take.
const ENOUGH_REQUESTS: usize = 200;

impl Rig {
    /// What the first `g1` has asked of the rack.
    fn requests_of_the_first(&self) -> Vec<Request> {
        let first: IpAddr = self.plant.site.address(4).parse().unwrap();
        self.rack.state().requests.iter().filter(|it| it.origin.from == first).cloned().collect()
    }

    /// Boots the replaced gateway with no copy running, and gives its writes until it has left the rack alone.
    fn writes_of_the_replaced(&self) -> Vec<Vec<u16>> {
        self.plant.kill(&["a", "b", "c"]);
        self.rack.state().requests.clear();
        let repaired = self.plant.site.spawn("gateway old/plant/lines/line-01/g1");
        repaired.wait_for("another writer, and is left");
        let all = self.requests_of_the_first().into_iter().map(|it| it.written);
        all.filter(|it| !it.is_empty()).collect()
    }

    /// Starts the gateway with no copy running, and gives its writes until its safe state is long past.
    fn writes_when_alone(&self) -> Vec<Request> {
        self.rack.state().requests.clear();
        self.plant.restart(&["g1"]);
        let mut requests = eventually(|| {
            Some(self.requests_of_the_first())
                .filter(|it| it.len() > ENOUGH_REQUESTS)
                .ok_or("reads".into())
        });
        self.plant.kill(&["g1"]);
        requests.retain(|it| !it.written.is_empty());
        requests
    }
}

#[test]
fn a_replaced_gateway_that_hears_no_node_sees_its_successors_heartbeat_and_writes_nothing() {
    let rig = Rig::pumping();
    let _newcomers = replace(&rig, "g1");
    rig.start_pump();
    assert_eq!(rig.writes_of_the_replaced(), [[0; 0]; 0]);
}

// Limit: a-replaced-gateway-hears-nobody
#[test]
fn with_neither_key_a_replaced_gateway_that_hears_no_node_stops_its_successors_pump() {
    let rig = Rig::with("");
    let _newcomers = replace(&rig, "g1");
    rig.start_pump();
    rig.plant.kill(&["a", "b", "c"]);
    rig.rack.state().requests.clear();
    let _repaired = rig.plant.site.spawn("gateway old/plant/lines/line-01/g1");
    rig.wait_for_output(PUMP, 0);
    assert!(rig.requests_of_the_first().iter().flat_map(|it| &it.written).all(|&it| it == 0));
}

#[test]
fn with_only_a_watchdog_a_replaced_gateway_that_hears_no_node_writes_nothing() {
    let rig = Rig::with("watchdog_ms = 3000");
    let _newcomers = replace(&rig, "g1");
    rig.start_pump();
    assert_eq!(rig.writes_of_the_replaced(), [[0; 0]; 0]);
}

#[test]
fn a_rack_that_was_left_to_its_watchdog_is_driven_once_the_copies_are_back() {
    let rig = Rig::with("watchdog_ms = 3000");
    rig.plant.kill(&["a", "b", "c"]);
    let output = rig.plant.supervisor.output_path(&id("g1"));
    let has_left = || fs::read_to_string(&output).unwrap().contains("left to its watchdog");
    eventually(|| has_left().then_some(()).ok_or("silence".into()));
    rig.plant.restart(&["a", "b", "c"]);
    rig.plant.site.wait_for_health("healthy");
    rig.start_pump();
}

#[test]
fn a_gateway_that_restarts_with_no_copy_in_reach_stops_its_pump_and_writes_nothing_else() {
    let rig = Rig::pumping();
    rig.plant.kill(&["g1", "a", "b", "c"]);
    let writes = rig.writes_when_alone();
    assert_eq!(Vec::from_iter(writes.iter().map(|it| it.writes(PUMP))), [Some(0)]);
}

#[test]
fn a_gateway_with_no_copy_in_reach_stops_a_pump_that_was_started_by_hand_each_time() {
    let rig = Rig::with("");
    rig.plant.kill(&["g1", "a", "b", "c"]);
    rig.rack.state().put(PUMP, 10_000);
    rig.plant.restart(&["g1"]);
    rig.wait_for_output(PUMP, 0);
    rig.rack.state().put(PUMP, 10_000);
    rig.wait_for_output(PUMP, 0);
}

#[test]
fn a_gateway_that_has_left_a_rack_alone_drives_it_once_the_copies_are_back() {
    let rig = Rig::idle();
    rig.plant.kill(&["a", "b", "c"]);
    let output = rig.plant.site.path("plant/output");
    let mut beat = Beat::any();
    rig.rack.reply(move |it| match it.first == HEARTBEAT && it.written.is_empty() {
        true => {
            beat = beat.next();
            Reply::Show(beat.word())
        }
        false => Reply::Serve,
    });
    eventually(|| {
        let said = crate::harness::files_under(&output).into_iter().flat_map(fs::read_to_string);
        String::from_iter(said)
            .contains("may have another writer")
            .then_some(())
            .ok_or("silence".into())
    });
    rig.rack.mend();
    rig.plant.restart(&["a", "b", "c"]);
    rig.plant.site.wait_for_health("healthy");
    rig.start_pump();
}

/// The dose and the valve have changed places, of which the gateway knows nothing. No node runs.
fn rewired_unheard() -> Rig {
    let rig = Rig::idle();
    let (site, line) = (&rig.plant.site, "plant/lines/line-01");
    rig.plant.kill(&["g1"]);
    let first = fs::read_to_string(site.path(&format!("{line}/line.toml"))).unwrap();
    let rewired = first.replace("T-DOSE", "@").replace("T-FV", "T-DOSE").replace('@', "T-FV");
    fs::write(site.path("new.toml"), rewired).unwrap();
    site.ok("apply plant new.toml --yes --isolated");
    rig.plant.kill(&["a", "b", "c"]);
    fs::write(site.path(&format!("{line}/line.toml")), first).unwrap();
    fs::remove_file(site.path(&format!("{line}/revision"))).unwrap();
    rig
}

#[test]
fn a_gateway_that_missed_a_revision_and_hears_no_copy_writes_nothing_to_a_rack_at_rest() {
    assert_eq!(rewired_unheard().writes_when_alone().len(), 0);
}

// Limit: an-unheard-gateway-trusts-its-own-map
#[test]
fn a_gateway_that_missed_a_revision_and_hears_no_copy_shuts_what_is_open_by_its_own_map() {
    let rig = rewired_unheard();
    rig.rack.state().put(DOSE, 10_000);
    assert_eq!(Vec::from_iter(rig.writes_when_alone().iter().map(|it| it.writes(DOSE))), [Some(0)]);
}

#[test]
fn an_unconfirmed_gateway_repeats_a_stop_that_its_rack_has_ignored() {
    let rig = Rig::with("");
    rig.start_pump();
    rig.plant.kill(&["g1", "a", "b", "c"]);
    rig.rack.state().held.push(PUMP);
    rig.rack.state().requests.clear();
    rig.plant.restart(&["g1"]);
    let stops = || rig.requests_of_the_first().iter().filter_map(|it| it.writes(PUMP)).count();
    eventually(|| (stops() >= 3).then_some(()).ok_or("three stops".into()));
    rig.rack.state().held.clear();
    rig.wait_for_output(PUMP, 0);
}
