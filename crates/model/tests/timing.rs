//! Timing that cannot keep the promises is refused, with a value that is accepted.

use std::collections::BTreeMap;

use baton_model::{ConfigError, Line};

const APART: &str = "A-PT > 90";
const SENSOR_ACROSS: &str = "B-PT > 90";
const BLOCK_ACROSS: &str = "B-M.STATE != 1";

type Settings = BTreeMap<String, u64>;

fn parse(settings: &Settings, interlock: &str, more: &str) -> Result<Line, ConfigError> {
    Line::parse("line.toml", &text(settings, interlock, more))
}

/// Two units behind a gateway each. The first has a dosing pump with this interlock.
fn text(settings: &Settings, interlock: &str, more: &str) -> String {
    let timing: String = settings.iter().map(|(key, ms)| format!("{key} = {ms}\n")).collect();
    format!(
        "name = 'L'
         copy = [{{ name = 'a', address = '::1' }}, {{ name = 'b', address = '::2' }},
                 {{ name = 'c', address = '::3' }}]
         gateway = [{{ name = 'g1', address = '::4', simulate = true }},
                    {{ name = 'g2', address = '::5', simulate = true }}]
         [timing]
         {timing}
         [[unit]]
         name = 'A'
         gateways = ['g1']
         points = [{{ name = 'LIMIT', span = [0, 100] }}]
         sensors = [{{ name = 'PT', span = [0, 100] }}]
         actuators = [{{ name = 'DP', safe = 0, actions = true, interlocks = ['{interlock}', 'LIMIT > 1'] }}]
         [[unit]]
         name = 'B'
         gateways = ['g2']
         sensors = [{{ name = 'PT', span = [0, 100] }}]
         actuators = [{{ name = 'M', safe = 0 }}]
         motors = [{{ actuator = 'M', interlocks = ['A-LIMIT > 1'] }}]
         {more}"
    )
}

fn remedy_for(key: &str, value: u64, interlock: &str) -> Option<String> {
    remedy(parse(&[(key.into(), value)].into(), interlock, ""))
}

fn remedy(verdict: Result<Line, ConfigError>) -> Option<String> {
    match verdict.err()? {
        ConfigError::Invalid { mut mistakes, .. } => Some(mistakes.remove(0).remedy),
        other => panic!("{other}"),
    }
}

#[test]
fn a_cycle_that_is_out_of_range_is_refused_with_the_harm_that_it_would_do() {
    for (cycle, harm) in
        [(5, "would pass for a holder's failure"), (500, "may not resume within 2 s")]
    {
        let refusal = parse(&[("cycle_ms".into(), cycle)].into(), APART, "").unwrap_err();
        assert!(refusal.to_string().contains(harm), "{refusal}");
    }
}

#[test]
fn timing_under_which_a_sound_line_would_falter_is_refused() {
    for (key, refused, accepted, remedy) in [
        ("cycle_ms", 201, 200, "set cycle_ms from 10 to 200"),
        ("cycle_ms", 9, 10, "set cycle_ms from 10 to 200"),
        ("renew_ms", 1170, 900, "lower renew_ms to 300"),
        ("renew_ms", 901, 900, "raise lease_ms to 1530"),
        ("lease_ms", 600, 674, "raise lease_ms to 674"),
        ("action_deadline_ms", 649, 650, "raise action_deadline_ms to 650"),
        ("hold_ms", 1999, 2000, "raise hold_ms to 2000"),
    ] {
        assert_eq!(remedy_for(key, refused, APART).as_deref(), Some(remedy));
        assert_eq!(remedy_for(key, accepted, APART), None, "{key}");
    }
}

#[test]
fn a_line_whose_actions_wait_for_no_written_interlock_needs_a_deadline_of_only_three_cycles() {
    let with = |ms: u64| {
        let text = text(&[("action_deadline_ms".into(), ms)].into(), APART, "");
        remedy(Line::parse("line.toml", &text.replace(", 'LIMIT > 1'", "")))
    };
    assert_eq!(with(299).unwrap(), "raise action_deadline_ms to 300");
    assert_eq!(with(300), None);
}

#[test]
fn a_line_that_reads_across_gateways_must_allow_its_values_three_cycles() {
    assert_eq!(remedy_for("max_input_age_ms", 100, APART), None);
    for interlock in [SENSOR_ACROSS, BLOCK_ACROSS] {
        let remedy = |key, value| remedy_for(key, value, interlock);
        assert_eq!(remedy("max_input_age_ms", 299).unwrap(), "raise max_input_age_ms to 300");
        assert_eq!(remedy("max_input_age_ms", 300), None);
        assert_eq!(remedy("cycle_ms", 200).unwrap(), "raise max_input_age_ms to 600");
    }
}

#[test]
fn a_line_with_devices_must_allow_their_readings_two_cycles() {
    let rack = "[[modbus]]\nname = 'rack'\ngateway = 'g2'\naddress = '::9'\ntimeout_ms = 50
                inputs = [{ tag = 'B-PT', table = 'input', address = 0 }]
                outputs = [{ tag = 'B-M', table = 'coil', address = 0 }]";
    let remedy = |ms| remedy(parse(&[("max_input_age_ms".into(), ms)].into(), APART, rack));
    assert_eq!([199, 200].map(remedy), [Some("raise max_input_age_ms to 200".into()), None]);
}

/// Sets each key that a remedy names to the number after it.
fn follow(remedy: &str, settings: &mut Settings) {
    let words: Vec<_> = remedy.split(' ').collect();
    let named = words.windows(3).filter(|words| words[0].contains('_'));
    settings.extend(named.map(|words| (words[0].into(), words[2].parse().unwrap())));
}

#[test]
fn following_the_remedies_always_leads_to_a_file_that_is_accepted() {
    let choices: [(&str, &[u64]); 6] = [
        ("cycle_ms", &[1, 30, 200, 900]),
        ("lease_ms", &[1, 1500, 9000]),
        ("renew_ms", &[1, 300, 5000]),
        ("retry_ms", &[1, 5000]),
        ("drift_percent", &[10, 25, 50]),
        ("max_input_age_ms", &[1, 500]),
    ];
    let all = choices.iter().fold(vec![Settings::new()], |all, &(key, values)| {
        let with = |settings: &Settings, value| {
            settings.clone().into_iter().chain([(key.into(), value)]).collect()
        };
        all.iter().flat_map(|it| values.iter().map(move |&value| with(it, value))).collect()
    });
    for mut settings in all {
        let mut is_accepted = || {
            let remedy = remedy(parse(&settings, BLOCK_ACROSS, ""));
            remedy.map(|remedy| follow(&remedy, &mut settings)).is_none()
        };
        assert!((0..8).any(|_| is_accepted()), "{settings:?}");
    }
}

#[test]
fn a_start_that_reads_another_block_needs_the_longer_deadline_too() {
    let text = text(&[("action_deadline_ms".into(), 649)].into(), APART, "");
    let text = text.replace(", 'LIMIT > 1'", "").replace("A-LIMIT > 1", "M.STATE = 3");
    assert_eq!(remedy(Line::parse("line.toml", &text)).unwrap(), "raise action_deadline_ms to 650");
}

#[test]
fn an_order_must_have_the_time_to_wait_behind_starts_that_read_across_gateways() {
    let with = |key: &str, ms| {
        let unit = "[[unit]]\nname = 'C'\ngateways = ['g1']
                    actuators = [{ name = 'N', safe = 0 }]
                    motors = [{ actuator = 'N', permissives = ['B-M.STATE = 1'] }]";
        remedy(parse(&[(key.into(), ms)].into(), APART, unit))
    };
    assert_eq!(with("action_deadline_ms", 1649).unwrap(), "raise action_deadline_ms to 1650");
    assert_eq!(with("action_deadline_ms", 1650), None);
    assert_eq!(with("max_input_age_ms", 5000).unwrap(), "raise action_deadline_ms to 10650");
}

#[test]
fn the_last_start_of_a_long_row_across_gateways_must_be_able_to_meet_its_deadline() {
    let row = |length: u32| {
        String::from_iter((1..=length).map(|at| {
            let permissives = if at == 1 { String::new() } else { format!("'K{}-N.STATE = 1'", at - 1) };
            format!(
                "[[unit]]\nname = 'K{at}'\ngateways = ['g{}']\nactuators = [{{ name = 'N', safe = 0 }}]
                 motors = [{{ actuator = 'N', permissives = [{permissives}] }}]\n",
                1 + at % 2
            )
        }))
    };
    let with = |ms, length| {
        remedy(parse(&[("action_deadline_ms".into(), ms)].into(), APART, &row(length)))
    };
    assert_eq!(with(5000, 60).unwrap(), "raise action_deadline_ms to 9400");
    assert_eq!([with(9400, 60), with(5000, 30)], [None, None]);
}
