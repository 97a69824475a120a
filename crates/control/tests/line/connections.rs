//! Blocks that feed each other: the strategies of the guide's example.

use baton_model::{Line, Mode};

use crate::rig::{Rig, assert_near, furthest};

const LINE: &str = include_str!("../../../../examples/strategies.toml");

fn rig_with(edits: &[(&str, &str)]) -> Rig {
    let mut rig = Rig::of(Line::parse("line.toml", &edited(edits)).unwrap());
    rig.run(1.0);
    rig
}

fn edited(edits: &[(&str, &str)]) -> String {
    edits.iter().fold(LINE.to_owned(), |text, (from, to)| {
        assert!(text.contains(from), "the line has no `{from}`");
        text.replacen(from, to, 1)
    })
}

/// With one more calculation, `MIX-Y`, of the written point `MIX-LAB`.
fn calculating(keys: &str) -> Rig {
    let calculation =
        format!("calculations = [{{ name = \"Y\", value = \"LAB\", span = [0, 100], {keys} }}]");
    Rig::of(Line::parse("line.toml", &format!("{LINE}{calculation}")).unwrap())
}

/// The largest step of any output in one cycle.
fn largest_step(rig: &mut Rig, seconds: u32) -> f32 {
    let step = |_| {
        let before = rig.outputs();
        rig.run(0.1);
        furthest(&before, &rig.outputs())
    };
    (0..seconds * 10).map(step).fold(0.0, f32::max)
}

#[test]
fn the_line_starts_without_a_bump_and_every_loop_controls() {
    let mut rig = rig_with(&[]);
    assert!(furthest(&rig.outputs(), &[40.0, 50.0, 50.0, 20.0]) < 0.01, "{:?}", rig.outputs());
    assert!(largest_step(&mut rig, 10) < 0.01);
    for block in &rig.line.loops {
        assert_eq!(
            rig.modes(&block.name),
            (block.normal_mode, block.normal_mode),
            "{}",
            block.name
        );
    }
}

#[test]
fn a_selector_gives_the_valve_to_the_loop_that_asks_for_less_and_neither_winds_up() {
    let mut rig = rig_with(&[]);
    rig.run(600.0);
    // Each waits its proportional term away from the valve, and not at 100%.
    assert_near(rig.get("FEED-PIC.OUT"), 40.0 + 20.0, 0.01);
    rig.set("FEED-FIC.SP", 80.0);
    let pressures = (0..6_000).map(|_| (rig.run(0.1), rig.get("FEED-PT")).1);
    assert!(pressures.fold(0.0, f64::max) < 6.2);
    assert_near(rig.get("FEED-PT"), 6.0, 0.001);

    rig.set("FEED-FIC.SP", 58.0);
    rig.run(0.1);
    assert_near(rig.output("FEED-FV"), 60.0 - 0.5 * 2.0, 0.6);
    rig.run(30.0);
    assert_near(rig.get("FEED-FT"), 58.0, 0.01);
}

#[test]
fn a_high_selector_holds_the_valve_open_and_a_ceiling_wins_over_it() {
    let mut rig =
        rig_with(&[("select_low = [\"PIC\", ", "select_high = [\"PIC\"], select_low = [")]);
    rig.run(60.0);
    assert_near(rig.get("FEED-PT"), 6.0, 0.001);
    rig.set("FEED-MOST", 25.0);
    rig.run(0.1);
    assert_eq!(rig.output("FEED-FV"), 25.0);
}

#[test]
fn an_operator_has_the_valve_whatever_the_selector_says_and_gives_it_back_without_a_bump() {
    let mut rig = rig_with(&[]);
    rig.set("FEED-FIC.MODE", Mode::Manual.value());
    rig.set("FEED-FIC.MAN", 75.0);
    rig.set("FEED-FIC.SP", 75.0);
    rig.run(60.0);
    assert_eq!((rig.output("FEED-FV"), rig.modes("FEED-PIC").1), (75.0, Mode::Initializing));
    rig.set("FEED-FIC.MODE", Mode::Auto.value());
    assert!(largest_step(&mut rig, 30) < 1.0);
    assert_near(rig.get("FEED-PT"), 6.0, 0.01);
}

#[test]
fn a_limit_that_was_set_by_hand_outlasts_a_spell_of_the_valve_in_manual() {
    let mut rig = rig_with(&[]);
    rig.set_together(&[("FEED-PIC.MODE", 0.0), ("FEED-PIC.MAN", 100.0)], 0.0);
    for mode in [Mode::Auto, Mode::Manual, Mode::Auto] {
        rig.set("FEED-FIC.MODE", mode.value());
        rig.run(5.0);
    }
    assert_eq!(rig.get("FEED-PIC.OUT"), 100.0);
}

#[test]
fn a_change_of_a_feedforwards_gain_moves_nothing_until_the_disturbance_does() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'V', safe = 0, rest = 30 }]
        loops = [{ name = 'L', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, integral_s = 9, feedforward = { from = 'S2', gain = 1 } }]",
    );
    for (gain, reading, expected) in [(1.0, 55.0, 35.0), (3.0, 55.0, 35.0), (3.0, 60.0, 50.0)] {
        rig.set("T-L.FF", gain);
        rig.force("T-S2", reading);
        rig.run(0.5);
        assert_near(rig.output("T-V"), expected, 1e-3);
    }
}

#[test]
fn a_valve_opens_no_further_while_the_loop_that_guards_it_is_blind() {
    let mut rig = rig_with(&[]);
    rig.run(60.0);
    rig.force("FEED-PT", f32::NAN);
    rig.set("FEED-FIC.SP", 90.0);
    rig.run(60.0);
    assert_near(rig.output("FEED-FV"), 60.0, 0.01);
}

#[test]
fn after_the_safe_state_every_valve_goes_on_from_shut() {
    for succeed in [Rig::take_over, Rig::restart] {
        let mut rig = rig_with(&[]);
        rig.run(30.0);
        rig.coast(10.0);
        succeed(&mut rig);
        // No step is larger than two cycles' integral action on the flow's whole error.
        assert!(largest_step(&mut rig, 120) < 2.0);
        assert_near(rig.get("FEED-FT"), 40.0, 0.01);
        assert_near(rig.get("HEADER-PT"), 10.0, 0.01);
    }
}

#[test]
fn a_master_makes_up_for_a_follower_that_leaves_and_does_not_wind_up_against_the_rest() {
    let mut rig = rig_with(&[]);
    rig.set("B2-FIC.MODE", Mode::Auto.value());
    rig.set("B2-FIC.SP", 40.0);
    rig.run(120.0);
    assert_near(rig.get("B1-FT"), 60.0, 0.01);
    rig.set("B2-FIC.SP", 25.0);
    rig.run(600.0);
    assert_eq!(rig.output("B1-FV"), 70.0);
    assert!(rig.get("HEADER-PIC.OUT") < 76.0, "{}", rig.get("HEADER-PIC.OUT"));
}

#[test]
fn a_master_that_nobody_follows_waits_and_takes_the_first_back_without_a_bump() {
    let mut rig = rig_with(&[]);
    for boiler in ["B1", "B2"] {
        rig.set(&format!("{boiler}-FIC.MODE"), Mode::Manual.value());
        rig.set(&format!("{boiler}-FIC.MAN"), 45.0);
    }
    rig.run(120.0);
    assert_eq!(rig.modes("HEADER-PIC").1, Mode::Initializing);
    rig.set("B2-FIC.MODE", Mode::Cascade.value());
    assert!(largest_step(&mut rig, 120) < 0.2);
    assert_near(rig.get("B2-FT"), 55.0, 0.05);
}

#[test]
fn a_follower_that_cannot_hear_its_master_holds() {
    let mut rig = rig_with(&[]);
    rig.remote_age = std::time::Duration::from_secs(1);
    rig.run(1.0);
    rig.set("HEADER-PIC.SP", 11.0);
    rig.run(120.0);
    assert_eq!(rig.modes("B2-FIC"), (Mode::Cascade, Mode::Manual));
    assert_near(rig.output("B2-FV"), 50.0, 0.01);
}

#[test]
fn an_analyser_trims_a_ratio_once_for_each_sample() {
    let mut rig = rig_with(&[]);
    rig.set("MIX-LAB", 40.0);
    rig.run(29.1);
    assert_near(rig.get("MIX-AIC.OUT"), 50.0, 0.001);
    // Five for the error, and half as much again for half the integral time.
    rig.set("MIX-SAMPLE", 1.0);
    rig.run(3_600.0);
    assert_near(rig.get("MIX-AIC.OUT"), 57.5, 0.03);
    rig.set("MIX-SAMPLE", 2.0);
    rig.set("FEED-FIC.SP", 50.0);
    rig.run(60.0);
    assert_near(rig.get("MIX-AIC.OUT"), 62.5, 0.03);
    assert_near(rig.get("MIX-FT"), 50.0 * 0.525, 0.01);
}

#[test]
fn a_setpoint_can_be_any_point() {
    let mut rig = rig_with(&[(
        "select_low = [\"PIC\", \"MOST\"]",
        "select_low = [\"PIC\"], setpoint_from = \"B2-FT\"",
    )]);
    rig.run(60.0);
    assert_near(rig.get("FEED-FT"), 50.0, 0.01);
}

#[test]
fn a_deviation_alarm_has_a_deadband_and_a_limit_that_can_be_moved() {
    let mut rig = rig_with(&[]);
    rig.set("FEED-FIC.SP", 75.0);
    for (limit, is_active) in
        [(10.0, true), (16.0, true), (18.0, false), (16.0, false), (14.0, true)]
    {
        rig.set("FEED-FDA.LIMIT", limit);
        rig.run(30.0);
        assert_eq!(rig.get("FEED-FDA.ACTIVE") == 1.0, is_active, "at {limit}");
    }
    assert_eq!(rig.panel().alarms()[0].condition, "ABS(FT - FIC.WSP) > 14");
}

#[test]
fn a_total_counts_through_gaps_and_is_bad_until_reset_once_something_went_uncounted() {
    let holes: [fn(&mut Rig, f64); 2] = [Rig::coast, |rig, seconds| {
        rig.force("FEED-FT", f32::NAN);
        rig.run(seconds);
        rig.force("FEED-FT", 60.0);
    }];
    for hole in holes {
        let mut rig = rig_with(&[]);
        rig.force("FEED-FT", 60.0);
        let count_for_ten_seconds = |rig: &mut Rig| {
            rig.set("FEED-ZERO", 1.0);
            rig.run(0.1);
            rig.set("FEED-ZERO", 0.0);
            hole(rig, 1.5);
            rig.run(8.5);
            assert_near(rig.get("FEED-CHARGED"), 10.0, 1e-4);
        };
        count_for_ten_seconds(&mut rig);
        hole(&mut rig, 3.0);
        rig.run(10.0);
        assert!(rig.get("FEED-CHARGED").is_nan());
        count_for_ten_seconds(&mut rig);
        rig.restart();
        rig.run(10.0);
        assert!(rig.get("FEED-CHARGED").is_nan());
    }
}

#[test]
fn a_lead_lag_and_a_curve_give_what_the_textbook_says() {
    let mut rig = calculating("lag_s = 20, lead_s = 5");
    rig.set("MIX-LAB", 90.0);
    for second in 1..100 {
        rig.run(1.0);
        assert_near(rig.get("MIX-Y"), 90.0 - 30.0 * (-f64::from(second) / 20.0).exp(), 0.03);
    }
    let mut rig = calculating("curve = [[10, 0], [20, 80], [60, 100]]");
    for (input, output) in [(0.0, 0.0), (15.0, 40.0), (20.0, 80.0), (50.0, 95.0), (99.0, 100.0)] {
        rig.set("MIX-LAB", input);
        rig.run(0.1);
        assert_eq!(rig.get("MIX-Y"), output);
    }
}

#[test]
fn a_dead_time_delays_a_ramp_by_whatever_is_written() {
    for (configured, written) in
        [(0.5, 0.5), (3.0, 0.0), (3.0, 6.0), (40.0, 0.3), (40.0, 33.3), (40.0, 80.0)]
    {
        let mut rig = calculating(&format!("dead_time_s = {configured}"));
        rig.set("MIX-Y.DELAY", written);
        for cycle in 0..1_000 {
            let now = f64::from(cycle) / 10.0;
            rig.set("MIX-LAB", now);
            rig.run(0.1);
            if now > written + 2.0 {
                assert_near(rig.get("MIX-Y"), now - written, 1e-4);
            }
        }
    }
}

#[test]
fn takeovers_change_no_output_and_no_state_makes_a_step_panic() {
    let keys = "dead_time_s = 9, lag_s = 2, total = { per_s = 1, reset = \"LAB > 99\" }";
    let (mut rig, mut twin) = (calculating(keys), calculating(keys));
    for round in 0..100 {
        for rig in [&mut rig, &mut twin] {
            rig.set("FEED-FIC.SP", f64::from(round * 7 % 90));
            rig.set("HEADER-PIC.SP", f64::from(round % 15));
            rig.set("MIX-LAB", f64::from(round));
            rig.set("MIX-SAMPLE", f64::from(round / 3));
            rig.run(0.7);
        }
        assert_eq!((rig.outputs(), rig.get("MIX-Y")), (twin.outputs(), twin.get("MIX-Y")));
        rig.take_over();
    }
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..5_000 {
        let odd =
            |word| [random.u64(..), u64::MAX, 0].get(random.usize(..40)).copied().unwrap_or(word);
        *rig.state(round % 2) = rig.state(round % 2).scrambled(odd);
        rig.run(0.2);
        assert!(rig.outputs().iter().all(|output| (0.0..=100.0).contains(output)));
        if round % 10 == 0 {
            rig.restart();
            rig.run(0.2);
        }
    }
}

#[test]
fn a_strategy_that_cannot_work_is_refused() {
    for (from, to, expected) in [
        ("[\"PIC\", \"MOST\"]", "[\"MOST\"]", "FEED-PIC needs one output"),
        ("master = \"AIC\"", "master = \"FEED-PIC\"", "FEED-PIC needs one output"),
        ("master = \"HEADER-PIC\"", "master = \"FEED-FIC\"", "has an output of its own"),
        ("master = \"HEADER-PIC\"", "master = \"FT\"", "has no loop `FT`"),
        ("sample = ", "derivative_s = 1, sample = ", "has no slope"),
        ("limits = [0.4", "initial = 0.5, limits = [0.4", "either by operators or by a master"),
        ("master = \"AIC\"", "master = \"AIC\", setpoint_from = \"LAB\"", "from 2 places"),
        ("lag_s = 0.5", "lead_s = 0.5", "give it `lag_s` too"),
        ("lag_s = 0.5", "curve = [[1, 0], [1, 2]]", "with rising inputs"),
        (
            "\"SAMPLE\", setpoint = 50, gain = 0.5, integral_s = 60 },",
            "\"SAMPLE\", setpoint = 50, gain = 1 },\n{ name = \"X\", pv = \"LAB\", master = \"X\", setpoint = 1, gain = 1 },",
            "never reaches an actuator",
        ),
    ] {
        let error = Line::parse("line.toml", &edited(&[(from, to)])).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
