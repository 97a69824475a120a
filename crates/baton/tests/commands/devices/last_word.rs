//! A saved move is the last word at its device.

use std::thread::sleep;

use baton_model::modbus::Table;

use super::*;

impl Rig {
    /// The valve stands at `from`. The bridge fails as it is told to go `to`, and delivers that.
    fn lose_the_bridge_with_a_move(&self, from: u16, to: u16) {
        self.plant.site.ok(&format!("set T-FIC.MAN={from}"));
        self.wait_for_output(VALVE, from * 100);
        let failure = Reply::Refuse(BRIDGE_GOT_NO_ANSWER);
        self.rack.reply_once(move |it| it.writes(VALVE) == Some(to * 100), failure, failure);
        self.plant.site.ok(&format!("set T-FIC.MAN={to}"));
        let is_lost = || self.plant.site.json("get T-FV")["points"]["T-FV"]["quality"] == "bad";
        eventually(|| is_lost().then_some(()).ok_or("the valve to be out of reach".into()));
        self.rack.state().put(VALVE, to * 100);
    }

    fn correct_it_to(&self, percent: u16, outage: Duration) {
        self.plant.site.ok(&format!("set T-FIC.MAN={percent}"));
        self.wait_for_cycles(3);
        sleep(outage);
        self.rack.mend();
    }
}

/// Longer than `action_deadline_ms`.
const LONG_OUTAGE: Duration = Duration::from_secs(6);

#[test]
fn a_move_that_is_saved_while_a_bridge_is_down_overrules_the_one_that_it_delivers_late() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 5);
    rig.correct_it_to(65, Duration::ZERO);
    rig.wait_for_output(VALVE, 6_500);
}

#[test]
fn a_move_toward_the_safe_value_outlasts_a_long_outage_of_a_bridge() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 95);
    rig.correct_it_to(10, LONG_OUTAGE);
    rig.wait_for_output(VALVE, 1_000);
}

#[test]
fn a_move_toward_the_safe_value_outlasts_its_gateway_and_its_holder() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 95);
    rig.plant.site.ok("set T-FIC.MAN=10");
    rig.wait_for_cycles(3);
    rig.plant.site.ok("handover");
    rig.wait_for_cycles(3);
    rig.plant.restart(&["g1"]);
    rig.wait_for_cycles(5);
    rig.rack.mend();
    rig.wait_for_output(VALVE, 1_000);
}

#[test]
fn a_move_for_more_does_not_lie_in_wait_through_a_long_outage() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 5);
    rig.correct_it_to(65, LONG_OUTAGE);
    rig.wait_for_commands(10);
    assert_eq!(rig.rack.moves(Table::Holding, VALVE), [6_000]);
}

#[test]
fn a_write_that_lands_after_its_correction_is_not_taken_for_somebody_elses_move() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 95);
    rig.rack.state().put(VALVE, 6_000);
    rig.correct_it_to(10, Duration::ZERO);
    rig.wait_for_output(VALVE, 1_000);
    // The bridge fails again as it delivers that, so a read-back is the first to meet it.
    rig.rack.reply(|_| Reply::Refuse(BRIDGE_GOT_NO_ANSWER));
    rig.wait_for_cycles(3);
    rig.rack.state().put(VALVE, 9_500);
    rig.rack.mend();
    rig.wait_for_output(VALVE, 1_000);
}

/// One command takes this rack over three cycles, so the writer is never done.
fn pair_at_a_slow_rack() -> Rig {
    let site = Site::new();
    let [a, b, c, g1, g1b, address] = [1, 2, 3, 4, 5, 6].map(|host| site.address(host));
    let rack = Rack::at(&address);
    let port = rack.socket.port();
    let file = format!(
        "name = 'line-01'
        copy = [{{ name = 'a', address = '{a}' }}, {{ name = 'b', address = '{b}' }}, {{ name = 'c', address = '{c}' }}]
        gateway = [{{ name = 'g1', address = '{g1}' }}, {{ name = 'g1b', address = '{g1b}', partner_of = 'g1' }}]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        sensors = [{{ name = 'FT', span = [0, 100] }}]
        actuators = [{{ name = 'FV', safe = 0 }}, {{ name = 'V{{01..34}}', safe = 0, follows = 'OPEN' }}]
        points = [{{ name = 'OPEN', span = [0, 100] }}]
        loops = [{{ name = 'FIC', pv = 'FT', actuator = 'FV', setpoint = 50, gain = 1, mode = 'manual' }}]
        [[modbus]]
        name = 'rack'
        gateway = 'g1'
        address = '{address}'
        port = {port}
        heartbeat = {HEARTBEAT}
        single_writes = true
        timeout_ms = 100
        inputs = [{{ tag = 'T-FT', table = 'input', address = 0, raw = [0, 10000] }}]
        outputs = [
          {{ tag = 'T-FV', table = 'holding', address = {VALVE}, raw = [0, 10000] }},
          {{ tag = 'T-V{{01..34}}', table = 'holding', address = 1, raw = [0, 10000] }},
        ]"
    );
    fs::write(site.path("rack.toml"), file).unwrap();
    site.ok("init plant --from rack.toml");
    let rig = Rig { plant: Plant::run(site), rack };
    rig.rack.reply(|_| Reply::ServeAfter(Duration::from_millis(10)));
    rig
}

#[test]
fn a_switch_at_a_slow_rack_neither_drops_a_move_nor_undoes_it() {
    let rig = pair_at_a_slow_rack();
    let switch_to = |gateway| {
        eventually(|| {
            let output = rig.plant.site.output(&format!("switch --to {gateway}"));
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        });
    };
    switch_to("g1");
    let wanted = [8_000, 1_000, 8_000, 0, 5_000, 0];
    for (value, spare) in wanted.into_iter().zip(["g1b", "g1"].into_iter().cycle()) {
        // A holder that had heard of no finished write for 2 s believed whatever the spare read.
        sleep(Duration::from_millis(2_500));
        rig.plant.site.ok(&format!("set T-FIC.MAN={}", value / 100));
        sleep(Duration::from_millis(150));
        switch_to(spare);
        rig.wait_for_output(VALVE, value);
    }
    rig.wait_for_commands(10);
    assert_eq!(rig.rack.moves(Table::Holding, VALVE), wanted);
}

#[test]
fn a_move_that_is_given_up_raises_an_alarm_and_is_taken_back() {
    let rig = Rig::idle();
    rig.lose_the_bridge_with_a_move(60, 5);
    rig.correct_it_to(65, LONG_OUTAGE);
    let site = &rig.plant.site;
    site.wait_for_row("records", &["SYS-MOVE-T-FIC", "raised"]);
    let is_taken_back = || site.value("T-FIC.MAN") == 5.0;
    eventually(|| is_taken_back().then_some(()).ok_or("the move to be taken back".into()));
    site.ok("set T-FIC.MAN=0");
    site.wait_for_row("records", &["SYS-MOVE-T-FIC", "cleared"]);
}
