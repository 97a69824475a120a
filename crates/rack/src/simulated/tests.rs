use baton_files::log_files::read_backward;
use baton_plant::Options;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::request::tests::from;

const SECTION: GatewayId = GatewayId(1);
const G2: [u8; 4] = [127, 20, 0, 5];
const STRANGER: [u8; 4] = [127, 0, 0, 9];

struct Rig {
    rack: Simulated,
    line: Line,
    log: TempDir,
}

impl Rig {
    fn new(turn: Option<u16>) -> Self {
        let racks = (8..12).map(|host| ([127, 20, 0, host], 502).into()).collect();
        let text = baton_plant::generate(&Options { racks, ..Options::default() });
        let (line, dir) = (Line::parse("", &text).unwrap(), tempfile::tempdir().unwrap());
        let device = modbus::Device { turn, ..line.behind(SECTION).devices[0].clone() };
        let log = Log::start(dir.path().into(), &line, SECTION, &device).unwrap();
        Self { rack: Simulated::new(&line, SECTION, &device, log), line, log: dir }
    }

    /// Says whether the rack took it.
    fn write(&mut self, sender: [u8; 4], first: u16, words: &[u16]) -> bool {
        let (table, count, origin) = (Table::Holding, words.len() as u16, from(sender));
        let request = Request { function: 16, table, first, count, written: words.into(), origin };
        matches!(self.rack.answer(&request), Ok(Answer::Now(answer)) if answer[0] == 16)
    }

    fn logged(&self, fields: &[&str]) -> Value {
        let text = read_backward(self.log.path()).next().unwrap();
        let records = serde_json::Deserializer::from_slice(&text).into_iter::<Value>();
        let pick = |record: Value| Value::from_iter(fields.iter().map(|it| record[it].clone()));
        records.map(Result::unwrap).skip(1).map(pick).collect()
    }
}

#[test]
fn a_rack_shows_what_the_gateways_own_simulator_would_after_the_same_command() {
    let mut rig = Rig::new(None);
    let device = rig.line.behind(SECTION).devices[0].clone();
    let mut twin = Simulator::new(&rig.line, SECTION, SECTION.0.into());
    let command: Vec<_> = (0..device.outputs.len()).map(|at| (at % 100) as f32).collect();
    twin.write(&command);
    rig.rack.next_step += Duration::from_secs(3600);
    for (position, channel) in &device.outputs {
        rig.write(G2, channel.address, &Vec::from_iter(words::encode(channel, command[*position])));
    }
    let mut readings = Vec::new();
    for _ in 0..50 {
        twin.scan(&mut readings);
        rig.rack.step();
    }
    let latest: BTreeMap<_, _> = readings.into_iter().collect();
    for (id, channel @ Channel { span: [low, high], .. }) in &Vec::from_iter(device.inputs.iter()) {
        let expected = (f64::from(latest[id]) - low) / (high - low) * channel.raw[1];
        let shown = f64::from(rig.rack.registers[channel.table][usize::from(channel.address)]);
        assert!((shown - expected).abs() <= 0.5, "{id:?}: {shown}, not {expected}");
    }
}

#[test]
fn a_rack_obeys_anybody_and_logs_each_write_with_its_sender() {
    let mut rig = Rig::new(None);
    assert!(rig.write(G2, 3, &[25_000, 50_000]) && rig.write(STRANGER, 4, &[0]));
    assert_eq!(
        rig.logged(&["from", "gateway", "first", "values"]),
        json!([["127.20.0.5", "g2", 3, [50.0, 100.0]], ["127.0.0.9", null, 4, [0.0]]])
    );
}

#[test]
fn a_racks_watchdog_gives_the_safe_state_once_its_heartbeat_has_stood_still() {
    let (mut rig, later) = (Rig::new(None), Instant::now() + Duration::from_secs(60));
    let heartbeat = rig.rack.heartbeat.unwrap();
    rig.rack.catch_up(later).unwrap();
    assert_eq!(rig.rack.registers[Table::Holding][0], 25_000, "it trips before its first beat");

    rig.write(G2, heartbeat, &[7]);
    rig.rack.catch_up(later).unwrap();
    assert_eq!(rig.rack.registers[Table::Holding][0], 0);

    rig.write(G2, heartbeat, &[7]);
    rig.rack.catch_up(later).unwrap();
    assert_eq!(rig.logged(&["kind"]), json!([["write"], ["watchdog"], ["write"]]));
}

#[test]
fn a_rack_with_turn_registers_refuses_a_writer_that_has_been_replaced() {
    let mut rig = Rig::new(Some(900));
    let (earlier, later) = ([0, 0, 0, 5, 0, 9], [0, 0, 0, 6, 0, 1]);
    assert!(rig.write(G2, 900, &earlier) && rig.write(G2, 0, &[1]));
    assert!(!rig.write(STRANGER, 0, &[2]));
    assert!(rig.write(STRANGER, 900, &later) && rig.write(STRANGER, 0, &[3]));
    assert!(!rig.write(G2, 0, &[4]) && !rig.write(G2, 900, &earlier));
    assert_eq!(rig.rack.registers[Table::Holding][0], 3);
}
