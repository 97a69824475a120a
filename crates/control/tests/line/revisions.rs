//! What a revision does to a running line: nothing to what it leaves alone, and no bump to the rest.

use baton_model::Mode;

use crate::rig::{Rig, assert_near};

/// Two lines in the middle of the same moves.
fn twins() -> [Rig; 2] {
    [Rig::new(), Rig::new()].map(|mut rig| {
        rig.set("R01-TIC201.SP", 80.0);
        rig.set("R01-FIC101.SP", 50.0);
        rig.set("R02-TIC403.SP", 160.0);
        rig.set("R02-TIC403.GAIN", 3.0);
        rig.run(3.0);
        rig.hold_process_still();
        rig
    })
}

#[test]
fn whatever_a_revision_leaves_alone_goes_on_bit_for_bit_though_every_position_moves() {
    let [mut rig, mut twin] = twins();
    let first = &[
        ("actuators = [\n", "actuators = [\n{ name = 'NV', safe = 0, rest = 25 },\n"),
        (
            "loops = [\n",
            "loops = [\n{ name = 'NIC', pv = 'FT101', actuator = 'NV', setpoint = 40, gain = 1, integral_s = 5, derivative_s = 1 },\n",
        ),
        ("alarms = [\n", "alarms = [\n{ name = 'NAH', when = 'FT101 > 70', text = 'New' },\n"),
        (
            "points = [{ name = \"RCP",
            "points = [{ name = 'N{1..9}', span = [0, 1] }, { name = \"RCP",
        ),
    ][..];
    for edits in [first, &[], first] {
        rig.revise(edits);
        for _ in 0..30 {
            [&mut rig, &mut twin].into_iter().for_each(|rig| rig.run(0.1));
            for actuator in &twin.line.actuators {
                assert_eq!(
                    rig.output(&actuator.name),
                    twin.output(&actuator.name),
                    "{}",
                    actuator.name
                );
            }
        }
    }
    assert!(rig.output("R01-NV") != 25.0, "the new loop does nothing");
    assert_eq!(rig.panel().journal(), twin.panel().journal());
}

#[test]
fn no_change_to_a_loop_moves_its_output_by_more_than_a_cycle_of_control() {
    let flow = "setpoint = 40, gain = 0.6, integral_s = 2 }";
    let cascade = "ramp_per_min = 12, gain = 10";
    let changes = [
        ("R01-FV101", flow, "setpoint = 40, gain = 3, integral_s = 2 }"),
        ("R01-FV101", flow, "setpoint = 40, gain = 0.6 }"),
        ("R01-FV101", flow, "setpoint = 40, gain = 0.6, integral_s = 2, derivative_s = 5 }"),
        ("R01-FV101", flow, "setpoint = 40, gain = 0.6, integral_s = 2, direct = true }"),
        ("R01-FV101", flow, "setpoint = 40, gain = 0.6, integral_s = 2, ramp_per_min = 1 }"),
        ("R01-FV101", flow, "setpoint = 40, gain = 0.6, integral_s = 2, latch = true }"),
        (
            "R01-FV101",
            flow,
            "setpoint = 40, gain = 0.6, integral_s = 2, feedforward = { from = 'R02-FT102', gain = 1 } }",
        ),
        ("R01-FV101", "pv = \"FT101\", actuator", "pv = \"FT102\", actuator"),
        (
            "R01-FV101",
            "actuator = \"FV101\"",
            "split = [{ actuator = 'FV101', closed_at = 20, open_at = 90 }]",
        ),
        ("R01-FV101", "span = [0, 80], simulate", "span = [0, 400], simulate"),
        ("R01-TV202A", cascade, "gain = 10"),
        ("R01-TV202A", cascade, "ramp_per_min = 12, gain = 10, derivative_s = 2"),
        ("R01-TV202A", "setpoint_limits = [-25, 95]", "setpoint_limits = [0, 60]"),
        ("R02-EH403", "gain = 2, integral_s = 15, derivative_s = 0.3", "gain = 1, integral_s = 15"),
    ];
    for (actuator, from, to) in changes {
        let [mut rig, _] = twins();
        let before = rig.output(actuator);
        rig.revise(&[(from, to)]);
        rig.run(0.1);
        assert!(
            (rig.output(actuator) - before).abs() < 1.0,
            "{to}: {before} to {}",
            rig.output(actuator)
        );
        let name = if actuator == "R01-FV101" { "R01-FIC101" } else { "R01-TIC201" };
        assert_eq!(rig.modes(name), (Mode::Auto, Mode::Auto), "{to}");
    }
}

#[test]
fn a_saved_value_wins_over_the_file_and_one_that_nobody_wrote_follows_it() {
    let [mut rig, _] = twins();
    rig.revise(&[("setpoint = 40, gain = 0.6", "setpoint = 45, gain = 0.6")]);
    rig.run(0.1);
    assert_near(rig.get("R01-FIC101.WSP"), 50.0, 0.0);
    assert_near(rig.get("R02-FIC101.WSP"), 45.0, 0.0);
}

#[test]
fn a_ramp_goes_on_from_where_it_is_when_its_loop_is_changed() {
    let [mut rig, mut twin] = twins();
    rig.revise(&[("gain = 10, integral_s = 40", "gain = 10, integral_s = 40, derivative_s = 1")]);
    [&mut rig, &mut twin].into_iter().for_each(|rig| rig.run(2.0));
    assert_eq!(rig.get("R01-TIC201.WSP"), twin.get("R01-TIC201.WSP"));
    assert!((77.0..79.0).contains(&rig.get("R01-TIC201.WSP")));
}

#[test]
fn a_changed_motor_goes_on_running_or_stays_tripped_and_a_new_default_starts_nothing() {
    let [mut rig, _] = twins();
    rig.force("R02-IT206", 58.0);
    rig.set("R03-M206.CMD", 0.0);
    rig.run(0.5);
    rig.force("R02-IT206", 0.0);
    rig.revise(&[
        ("[\"IT206 > 55\"]", "[\"R04-PT204 > 590\", \"IT206 > 56\"]"),
        ("command = \"auto\", auto", "command = \"run\", auto"),
    ]);
    rig.run(1.0);
    assert_eq!(
        ["R01-M206", "R02-M206", "R03-M206", "R01-P404"].map(|it| rig.output(it)),
        [100.0, 0.0, 0.0, 0.0]
    );
    assert!(rig.get("R02-M206.TRIP") != 0.0);
}

#[test]
fn the_journal_still_names_an_alarm_that_a_revision_has_removed() {
    let [mut rig, _] = twins();
    rig.force("R01-PT204", 550.0);
    rig.run(2.0);
    rig.revise(&[("name = \"PAH204\"", "name = \"PAH205\"")]);
    rig.run(2.0);
    let panel = rig.panel();
    let names: Vec<_> =
        panel.journal().iter().map(|row| row.name).filter(|it| it.contains("PAH")).collect();
    assert_eq!(names, ["R01-PAH205", "R01-PAH204"]);
}
