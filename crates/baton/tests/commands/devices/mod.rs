//! What a device does when things fail, judged at the device.

mod doses;
mod doubt;
mod doubtful_starts;
mod last_word;
mod replaced;
mod silence;
mod starts;
mod watchdogs;

use std::fs;
use std::time::Duration;

use baton_control::Trip;
use baton_rack::Request;
use baton_rack::scripted::{Rack, Reply};

use crate::harness::{PATIENCE, Plant, Site, eventually, id};

/// The registers. The outputs are in hundredths of a percent, and are safe at 0.
const VALVE: u16 = 0;
const PUMP: u16 = 1;
const DOSE: u16 = 2;
const FLOW: u16 = 10;
const PRESSURE: u16 = 20;
const HEARTBEAT: u16 = 100;
const OUTPUTS: [u16; 3] = [VALVE, PUMP, DOSE];

fn moves(request: &Request) -> bool {
    OUTPUTS.iter().any(|&output| request.writes(output).is_some())
}

/// A line with a valve in manual, a pump and a dosing pump, all on one rack.
struct Rig {
    plant: Plant,
    rack: Rack,
}

impl Rig {
    fn idle() -> Self {
        Self::with(&format!("heartbeat = {HEARTBEAT}"))
    }

    /// `keys` are more for the rack.
    fn with(keys: &str) -> Self {
        let rig = Self::behind(Site::new(), "", keys);
        rig.wait_for_cycles(3);
        rig
    }

    /// The partner of `g1` is `g1b`.
    fn paired(keys: &str) -> Self {
        let site = Site::new();
        let partner =
            format!(", {{ name = 'g1b', address = '{}', partner_of = 'g1' }}", site.address(6));
        let rig = Self::behind(site, &partner, &format!("heartbeat = {HEARTBEAT}\n{keys}"));
        rig.plant.site.wait_for_health("healthy");
        rig
    }

    fn behind(site: Site, partner: &str, keys: &str) -> Self {
        let [a, b, c, g1, address] = [1, 2, 3, 4, 5].map(|host| site.address(host));
        let rack = Rack::at(&address);
        rack.state().heartbeat = Some(HEARTBEAT);
        rack.state().guarded = OUTPUTS.into();
        let port = rack.socket.port();
        let channel = |tag, table, address| {
            format!(
                "{{ tag = 'T-{tag}', table = '{table}', address = {address}, raw = [0, 10000] }}"
            )
        };
        let inputs = [("FT", FLOW), ("PT", PRESSURE)].map(|(tag, at)| channel(tag, "input", at));
        let outputs = [("FV", VALVE), ("PUMP", PUMP), ("DOSE", DOSE)]
            .map(|(tag, at)| channel(tag, "holding", at));
        let [inputs, outputs] = [inputs.join(", "), outputs.join(", ")];
        let file = format!(
            r#"name = "line-01"
            copy = [{{ name = "a", address = "{a}" }}, {{ name = "b", address = "{b}" }}, {{ name = "c", address = "{c}" }}]
            gateway = [{{ name = "g1", address = "{g1}" }}{partner}]
            [[unit]]
            name = "T"
            gateways = ["g1"]
            sensors = [{{ name = "FT", span = [0, 100] }}, {{ name = "PT", span = [0, 100] }}]
            actuators = [{{ name = "FV", safe = 0 }}, {{ name = "PUMP", safe = 0 }}, {{ name = "DOSE", safe = 0, actions = true }}]
            loops = [{{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 50, gain = 1, mode = "manual" }}]
            motors = [{{ actuator = "PUMP" }}]
            [[modbus]]
            name = "rack"
            gateway = "g1"
            address = "{address}"
            port = {port}
            {keys}
            inputs = [{inputs}]
            outputs = [{outputs}]"#
        );
        fs::write(site.path("rack.toml"), file).unwrap();
        site.ok("init plant --from rack.toml");
        Self { plant: Plant::run(site), rack }
    }

    fn pumping() -> Self {
        let rig = Self::idle();
        rig.start_pump();
        rig
    }

    fn start_pump(&self) {
        self.plant.site.ok("set T-PUMP.TRIP=0 T-PUMP.CMD=1");
        self.wait_for_output(PUMP, 10_000);
        // Until this is saved, control that lost its memory would take the order back, with no trip.
        let is_released = || self.plant.site.value("T-PUMP.HELD") == 0.0;
        eventually(|| is_released().then_some(()).ok_or("the start to be saved".into()));
    }

    #[track_caller]
    fn wait_for_output(&self, output: u16, wanted: u16) {
        eventually(|| {
            let value = self.rack.state().value(output);
            (value == wanted)
                .then_some(())
                .ok_or(format!("{output} to go from {value} to {wanted}"))
        });
    }

    fn wait_for_cycles(&self, more: usize) {
        let wanted = self.plant.cycles("g1").len() + more;
        eventually(|| {
            (self.plant.cycles("g1").len() >= wanted).then_some(()).ok_or("cycles".into())
        });
    }

    /// Arms the watchdog, and waits for it.
    #[track_caller]
    fn wait_for_watchdog(&self, time: Duration) {
        self.rack.state().watchdog.time = time;
        eventually(|| (self.rack.state().trips > 0).then_some(()).ok_or("the watchdog".into()));
        self.rack.state().watchdog.time = Duration::MAX;
    }

    /// Returns as the rack takes the last of so many writes of its outputs.
    fn wait_for_commands(&self, more: usize) {
        let (tell, told) = std::sync::mpsc::channel();
        self.rack.reply(move |request| {
            _ = moves(request).then(|| tell.send(()));
            Reply::Serve
        });
        for _ in 0..more {
            told.recv_timeout(PATIENCE).expect("a write of the outputs");
        }
    }

    /// Freezes the gateway just after a write, since one that is about to leave cannot be called back.
    fn stall(&self, during: impl FnOnce()) {
        self.wait_for_commands(1);
        self.plant.supervisor.pause(&id("g1")).unwrap();
        during();
        self.plant.supervisor.resume(&id("g1")).unwrap();
    }

    /// The pump has run once and been stopped. Control comes back, trips it and leaves it off.
    #[track_caller]
    fn assert_that_the_pump_trips(&self) {
        eventually(|| {
            assert_eq!(self.rack.openings(PUMP), 1, "the pump has started by itself");
            self.plant.site.value("T-PUMP.TRIP").as_f64().and_then(Trip::of).ok_or("a trip".into())
        });
        self.plant.site.wait_for_health("healthy");
        self.wait_for_cycles(5);
        assert_eq!((self.rack.openings(PUMP), self.rack.state().value(PUMP)), (1, 0));
    }
}

/// The quickest watchdog that the guide allows.
const WATCHDOG: Duration = Duration::from_secs(1);
/// Exception codes.
const BUSY: u8 = 6;
const BRIDGE_GOT_NO_ANSWER: u8 = 11;
