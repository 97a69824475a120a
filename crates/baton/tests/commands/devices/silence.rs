//! A gateway that nobody confirms shuts what it has left on, and writes nothing beside a successor.

use std::net::IpAddr;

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
    fn writes_of_the_replaced(&self, meanwhile: impl FnOnce()) -> Vec<Vec<u16>> {
        self.plant.kill(&["a", "b", "c"]);
        self.rack.state().requests.clear();
        let repaired = self.plant.site.spawn("gateway old/plant/lines/line-01/g1");
        meanwhile();
        repaired.wait_for("may have another writer");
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
    assert_eq!(rig.writes_of_the_replaced(|| ()), [[0; 0]; 0]);
}

#[test]
fn with_no_heartbeat_a_replaced_gateway_leaves_alone_a_pump_that_it_left_off() {
    let rig = Rig::with("");
    let list = rig.plant.process("g1").data.join("outputs");
    let is_noted = || fs::read_to_string(&list).is_ok_and(|it| it.contains("AtRest"));
    eventually(|| is_noted().then_some(()).ok_or("the disk".into()));
    let newcomers = replace(&rig, "g1");
    rig.start_pump();
    newcomers.started[0].kill(&id("g1")).unwrap();
    assert_eq!(rig.writes_of_the_replaced(|| ()), [[0; 0]; 0]);
}

// Limit: a-replaced-gateway-hears-nobody
#[test]
fn with_no_heartbeat_a_replaced_gateway_that_hears_no_node_stops_a_pump_that_it_left_on_once() {
    let rig = Rig::with("");
    rig.start_pump();
    let newcomers = replace(&rig, "g1");
    rig.start_pump();
    newcomers.started[0].kill(&id("g1")).unwrap();
    let start_it_again = || {
        rig.wait_for_output(PUMP, 0);
        rig.rack.state().put(PUMP, 10_000);
    };
    assert_eq!(rig.writes_of_the_replaced(start_it_again), [[0]]);
}

#[test]
fn a_gateway_that_restarts_with_no_copy_in_reach_stops_its_pump_and_writes_nothing_else() {
    let rig = Rig::pumping();
    rig.plant.kill(&["g1", "a", "b", "c"]);
    let writes = rig.writes_when_alone();
    assert_eq!(Vec::from_iter(writes.iter().map(|it| it.writes(PUMP))), [Some(0)]);
}

#[test]
fn the_log_shows_a_running_pump_that_the_list_of_outputs_has_missed() {
    let rig = Rig::idle();
    let list = rig.plant.process("g1").data.join("outputs");
    let old = eventually(|| {
        fs::read_to_string(&list).ok().filter(|it| it.contains("AtRest")).ok_or("the disk".into())
    });
    rig.start_pump();
    rig.plant.kill(&["g1", "a", "b", "c"]);
    fs::write(list, old).unwrap();
    rig.plant.restart(&["g1"]);
    rig.wait_for_output(PUMP, 0);
}

#[test]
fn a_gateway_that_has_left_a_rack_alone_drives_it_once_the_copies_are_back() {
    let rig = Rig::idle();
    rig.plant.kill(&["a", "b", "c"]);
    let output = rig.plant.site.path("plant/output");
    eventually(|| {
        rig.rack.state().put(HEARTBEAT, fastrand::u16(30_000..));
        let said = crate::harness::files_under(&output).into_iter().flat_map(fs::read_to_string);
        String::from_iter(said)
            .contains("may have another writer")
            .then_some(())
            .ok_or("silence".into())
    });
    rig.plant.restart(&["a", "b", "c"]);
    rig.plant.site.wait_for_health("healthy");
    rig.start_pump();
}

#[test]
fn a_gateway_that_missed_a_revision_and_hears_no_copy_writes_nothing_by_its_own_map() {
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
    assert_eq!(rig.writes_when_alone().len(), 0);
}

#[test]
fn an_unconfirmed_gateway_leaves_a_rack_that_ignores_its_stop_to_the_watchdog() {
    let rig = Rig::with("");
    rig.start_pump();
    rig.plant.kill(&["g1", "a", "b", "c"]);
    rig.rack.state().held.push(PUMP);
    rig.plant.site.spawn("gateway plant/lines/line-01/g1").wait_for("is left alone");
}
