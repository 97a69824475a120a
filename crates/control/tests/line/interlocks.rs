//! An interlock can have a delay and a text.

use baton_model::Line;
use fastrand::Rng;

use crate::rig::Rig;

const DELAYED: &str = "{ when = 'FLOW < 5', delay_s = 3, text = 'No seal water' }";

fn line(interlocks: &str) -> Result<Line, String> {
    let text = format!(
        "name = 'test'
        copy = [{{ name = 'a', address = '127.0.0.1' }}, {{ name = 'b', address = '127.0.0.2' }}, {{ name = 'c', address = '127.0.0.3' }}]
        gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}]
        [[unit]]
        name = 'U'
        gateways = ['g1']
        points = [{{ name = 'ESD', span = [0, 1] }}]
        sensors = [{{ name = 'FLOW', span = [0, 100] }}]
        actuators = [{{ name = 'PUMP', safe = 0 }}]
        motors = [{{ actuator = 'PUMP', interlocks = [{interlocks}] }}]"
    );
    Line::parse_at("u.toml".as_ref(), &text).map_err(|error| error.to_string())
}

/// Its pump has just been told to run, at this flow.
fn starting(interlocks: &str, flow: f32) -> Rig {
    let mut rig = Rig::of(line(interlocks).unwrap());
    rig.force("U-FLOW", flow);
    rig.run(0.2);
    rig.set("U-PUMP.CMD", 1.0);
    rig.run(0.5);
    rig
}

fn first_out(rig: &Rig) -> Option<String> {
    rig.panel().motor(&rig.line.motors[0]).first_out.map(Into::into)
}

#[test]
fn it_trips_just_when_it_has_held_for_its_delay_through_takeovers_revisions_and_missed_readings() {
    let revisions =
        [DELAYED.to_owned(), format!("'FLOW > 99', {DELAYED}")].map(|it| line(&it).unwrap());
    let mut trips = 0;
    for seed in crate::rig::seeds(100) {
        let (mut dice, mut rig) = (Rng::with_seed(seed), starting(DELAYED, 50.0));
        let (mut flow, mut low_since) = (50.0, None);
        for cycle in 0..200 {
            match dice.u8(..40) {
                0 => flow = 50.0,
                1 | 2 => flow = 1.0,
                3 => rig.take_over(),
                4 => rig.revise(revisions[dice.usize(..2)].clone()),
                _ => {}
            }
            let is_missed = dice.u8(..10) == 0;
            rig.force("U-FLOW", if is_missed { f32::NAN } else { flow });
            rig.run(0.1);
            if !is_missed {
                low_since = if flow < 5.0 { low_since.or(Some(cycle)) } else { None };
            }
            let is_due = !is_missed && low_since.is_some_and(|since| cycle - since >= 30);
            assert_eq!(rig.output("U-PUMP") == 0.0, is_due, "seed {seed}, cycle {cycle}");
            if is_due {
                assert_eq!(first_out(&rig).unwrap(), "No seal water (FLOW < 5 for 3 s)");
                trips += 1;
                break;
            }
        }
    }
    assert!(trips > 0);
}

#[test]
fn it_blocks_a_start_from_its_first_moment() {
    let mut rig = starting(DELAYED, 1.0);
    for _ in 0..40 {
        assert_eq!(rig.output("U-PUMP"), 0.0);
        rig.run(0.1);
    }
    assert!(first_out(&rig).is_some());
}

#[test]
fn one_that_asks_for_its_motors_state_gives_that_time_to_make_its_flow() {
    for (flow, output) in [(1.0, 0.0), (50.0, 100.0)] {
        let mut rig = starting("{ when = 'FLOW < 5 AND PUMP.STATE = 1', delay_s = 3 }", 1.0);
        rig.run(2.0);
        assert_eq!(rig.output("U-PUMP"), 100.0);
        rig.force("U-FLOW", flow);
        rig.run(2.0);
        assert_eq!(rig.output("U-PUMP"), output);
    }
}

#[test]
fn a_failed_sensor_trips_it_after_two_seconds_however_long_its_delay() {
    let mut rig = starting("{ when = 'FLOW < 5', delay_s = 60 }", 50.0);
    rig.force("U-FLOW", f32::NAN);
    rig.run(2.2);
    assert_eq!(first_out(&rig).unwrap(), "a bad reading in the interlock FLOW < 5 for 60 s");
}

#[test]
fn the_faceplate_lists_each_before_it_acts() {
    let mut rig = starting(&format!("'FLOW > 90', {DELAYED}"), 50.0);
    for (flow, states) in
        [(50.0, ["clear"; 2]), (1.0, ["clear", "holds"]), (f32::NAN, ["unknown"; 2])]
    {
        rig.force("U-FLOW", flow);
        rig.run(0.5);
        let rows = rig.panel().motor(&rig.line.motors[0]).interlocks;
        let rows =
            Vec::from_iter(rows.iter().map(|it| (it.condition, it.text, it.delay_s, it.state)));
        let second = ("FLOW < 5", Some("No seal water"), 3.0, states[1]);
        assert_eq!(rows, [("FLOW > 90", None, 0.0, states[0]), second]);
        assert_eq!(rig.output("U-PUMP"), 100.0);
    }
}

#[test]
fn one_that_is_written_wrongly_is_refused() {
    for (interlocks, words) in [
        ("{ when = 'FLOW < 5', delay = 3 }", "delay_s"),
        ("{ when = 'FLOW < 5', delay_s = -1 }", "seconds from 0 to 3600"),
        ("{ text = 'No flow' }", "when"),
        ("{ when = 'FLO < 5' }", "no point `FLO`"),
        ("5", "a condition in quotes"),
        ("{ when = 'ESD > 0.5', delay_s = 1 }", "would not stop it at once"),
        ("'FLOW < 5', { when = 'FLOW < 5', delay_s = 1 }", "with two delays"),
    ] {
        let refusal = line(interlocks).map(|_| ()).expect_err(interlocks);
        assert!(refusal.contains(words), "{interlocks}: {refusal}");
    }
}
