//! A line that is revised as it runs, beside a twin that is not.

use baton_control::{Reset, Settings};
use baton_model::{
    Line, LogPosition, Mode, PointKind, Renumbering, Setting, Sources, Writer, Writes,
};
use baton_plant::{Options, generate};
use fastrand::Rng;

use crate::rig::{Rig, assert_near};

const KETTLE: &str = include_str!("../../../../examples/sequence/kettle.toml");
const BATCH: &str = include_str!("../../../../examples/sequence/batch.st");
const STRATEGIES: &str = include_str!("../../../../examples/strategies.toml");

/// What is replaced, by what, and parts of the tags that may differ from the twin's afterwards.
type Edit = (&'static str, &'static str, &'static [&'static str]);

/// It comes first, and so shifts every id and every word.
const NEW_UNIT: &str = "
[[unit]]
name = 'NEW'
gateways = ['g1']
points = [{ name = 'P{1..7}', span = [0, 9] }]
sensors = [{ name = 'S{1..3}', span = [0, 100] }]
actuators = [{ name = 'A', safe = 0, rest = 30 }, { name = 'B', safe = 0 }, { name = 'M', safe = 0 }]
calculations = [{ name = 'C', value = 'S1', dead_time_s = 2, span = [0, 100] }]
loops = [
  { name = 'OUTER', pv = 'C', cascade = 'INNER', setpoint = 50, gain = 2, ramp_per_min = 1 },
  { name = 'INNER', pv = 'S2', setpoint = 70, gain = 2, split = [{ actuator = 'A', closed_at = 50, open_at = 0 }, { actuator = 'B', closed_at = 50, open_at = 100 }] },
]
motors = [{ actuator = 'M', command = 'run' }]
alarms = [{ name = 'HIGH', when = 'S3 > 90', text = 'High' }]
";

const RESIN_EDITS: &[Edit] = &[
    ("RCP{001..120}", "RCP{005..150}", &[]),
    ("setpoint = 40, gain = 0.6", "setpoint = 40, gain = 1.4", &["101"]),
    ("span = [0, 40], simulate", "span = [0, 25], simulate", &["302"]),
    ("setpoint = 25, gain = 0.6, integral_s = 2", "setpoint = 25, gain = 0.6", &["305"]),
    ("setpoint = 2500,", "setpoint = 2500, ramp_per_min = 60,", &["402"]),
    ("ramp_per_min = 12, gain = 10", "gain = 10", &["201", "202"]),
    ("setpoint_limits = [-25, 95]", "setpoint_limits = [-40, 140]", &["201", "202"]),
    ("closed_at = 50, open_at = 0", "closed_at = 45, open_at = 0", &["201", "202"]),
    ("setpoint = 300, direct = true", "setpoint = 300", &["204"]),
    (", derivative_s = 0.3", "", &["403"]),
    ("gain = 1, integral_s = 5", "gain = 1, integral_s = 5, derivative_s = 0.2", &["304"]),
    ("from = \"FT101\", gain = 0.156", "from = \"FT102\", gain = 0.156", &["104"]),
    ("pv = \"LT303\"", "pv = \"LT105\"", &["303"]),
    ("permissives = [\"PT204 < 500\"]", "permissives = [\"LT105 > 1\", \"PT204 < 500\"]", &[]),
    ("alarms = [\n  {", "alarms = [{ name = 'FIRST', when = 'TT301 > 11', text = '' }, {", &[]),
    ("  { name = \"LAL105\"", "# { name = \"LAL105\"", &[]),
];

const STRATEGY_EDITS: &[Edit] = &[
    ("value = \"FT\", lag_s = 0.5", "value = \"FT + 20\", lag_s = 0.5", &["FEED"]),
    ("[\"PIC\", \"MOST\"]", "[\"PIC\"]", &["FEED-F", "FEED-PIC"]),
    ("B{1..2}", "B{0..2}", &["HEADER", "B1", "B2"]),
    (
        "output_limits = [0, 70]",
        "output_limits = [0, 90], setpoint_limits = [10, 100]",
        &["HEADER", "B1", "B2"],
    ),
    ("limits = [0.4, 0.6]", "limits = [0.3, 0.9]", &["MIX"]),
    ("reset = \"ZERO = 1\"", "reset = \"ZERO > 0.5\"", &[]),
];

/// None of them changes what the kettle does.
const KETTLE_EDITS: &[Edit] = &[
    ("(Idle, Charging,", "(Idle, Rinsing, Charging,", &["BATCH.Now"]),
    (
        "VAR Target : REAL; Held : TON;",
        "VAR Spare : ARRAY[1..5] OF INT; held : TON; Target : REAL;",
        &[],
    ),
    ("START, DRAIN : BOOL;", "DRAIN, START : BOOL;", &[]),
    ("actuators = [\n", "actuators = [{ name = 'SPARE', safe = 0 },\n", &[]),
    ("alarms = [\n", "alarms = [{ name = 'FULL', when = 'WEIGHT > 100', text = '' },\n", &[]),
    ("{ actuator = \"AGITATOR\" }", "{ actuator = 'AGITATOR', interlocks = ['TEMP > 140'] }", &[]),
];

fn edited(text: &str, edits: &[&Edit], has_new_unit: bool) -> Line {
    let edit = |text: &str| edits.iter().fold(text.to_owned(), |text, it| text.replace(it.0, it.1));
    for (from, ..) in edits {
        assert!(text.contains(from) || BATCH.contains(from), "there is no `{from}`");
    }
    let unit = if has_new_unit { NEW_UNIT } else { "" };
    let text = edit(text).replacen("[[unit]]", &format!("{unit}[[unit]]"), 1);
    Line::parse_with("", &text, &Sources::from([("batch.st".into(), edit(BATCH))])).unwrap()
}

fn twins(text: &str) -> [Rig; 2] {
    [(); 2].map(|()| Rig::of(edited(text, &[], false)))
}

#[track_caller]
fn assert_same_bits_but_for(touched: &[&str], rig: &Rig, twin: &Rig) {
    let is_untouched = |tag: &&str| !touched.iter().any(|it| tag.contains(it));
    let catalog = &twin.line.catalog;
    let ids = catalog.ids().filter(|&id| !matches!(catalog.kind(id), PointKind::Measured(_)));
    for tag in ids.map(|id| catalog.point(id).name).filter(is_untouched) {
        if rig.line.catalog.find(tag).is_some() {
            assert_eq!(rig.get(tag).to_bits(), twin.get(tag).to_bits(), "{tag}");
        }
    }
    for tag in twin.line.actuators.iter().map(|it| &*it.name).filter(is_untouched) {
        assert_eq!(rig.output(tag).to_bits(), twin.output(tag).to_bits(), "{tag}");
    }
}

/// Every loop is far from its setpoint when the revision comes, so that a wrong memory shows.
fn revise_at_random(text: &str, edits: &[Edit], seed: u64) {
    let (mut random, [mut rig, mut twin]) = (Rng::with_seed(seed), twins(text));
    for block in twin.line.loops.clone() {
        let (id, (min, max)) =
            (block.points.setpoint, twin.line.catalog.span(block.points.setpoint));
        let (id, value) = match random.u8(..8) {
            0 => (block.points.mode, 0.0),
            _ => (id, twin.value(id) + (max - min) * (random.f64() - 0.5) / 5.0),
        };
        for it in [&mut rig, &mut twin] {
            it.write(id, value);
        }
    }
    for _ in 0..random.u8(5..30) {
        rig.run_beside(&mut twin);
    }
    // From here nothing but the revision can move an output quickly.
    for id in twin.line.gateways.clone().into_iter().flat_map(|it| it.inputs) {
        let tag = twin.line.catalog.point(id).name.to_owned();
        twin.force(&tag, twin.value(id) as f32);
    }
    rig.run_beside(&mut twin);

    let chosen = Vec::from_iter(edits.iter().filter(|_| random.u8(..3) == 0));
    let (touched, has_new_unit) =
        (Vec::from_iter(chosen.iter().flat_map(|it| it.2).copied()), random.bool());
    rig.revise(edited(text, &chosen, has_new_unit));
    for _ in 0..10 {
        let tags = Vec::from_iter(twin.line.actuators.iter().map(|it| it.name.clone()));
        let before = Vec::from_iter(tags.iter().map(|it| (rig.output(it), twin.output(it))));
        rig.run_beside(&mut twin);
        for (tag, (ours, theirs)) in tags.iter().zip(before) {
            let (ours, theirs) =
                ((rig.output(tag) - ours).abs(), (twin.output(tag) - theirs).abs());
            assert!(ours <= theirs + 1.0, "seed {seed}: {tag} moved by {ours} after {chosen:?}");
        }
        assert!(rig.last.iter().all(|it| it.faulted.iter().next().is_none()), "seed {seed}");
    }
    assert_same_bits_but_for(&touched, &rig, &twin);
    if has_new_unit {
        assert_near(rig.output("NEW-A"), 30.0, 0.01);
        assert_eq!(["NEW-B", "NEW-M"].map(|it| rig.output(it)), [0.0; 2]);
    }
}

#[test]
fn random_edits_of_the_generated_line_bump_nothing_and_leave_the_rest_bit_for_bit() {
    let text = generate(&Options { points: 0, sensor_rate: 0, ..Options::default() });
    for seed in 0..40 {
        revise_at_random(&text, RESIN_EDITS, seed);
    }
}

#[test]
fn random_edits_of_connected_loops_bump_nothing_and_leave_the_rest_bit_for_bit() {
    for seed in 0..300 {
        revise_at_random(STRATEGIES, STRATEGY_EDITS, seed);
    }
}

#[test]
fn a_batch_that_is_revised_twice_a_second_is_the_batch_that_it_would_have_been() {
    let (mut random, [mut rig, mut twin]) = (Rng::with_seed(1), twins(KETTLE));
    for it in [&mut rig, &mut twin] {
        it.set("K1-START", 1.0);
    }
    for _ in 0..1_200 {
        if random.u8(..5) == 0 {
            let chosen = Vec::from_iter(KETTLE_EDITS.iter().filter(|_| random.bool()));
            rig.revise(edited(KETTLE, &chosen, random.bool()));
        }
        rig.run_beside(&mut twin);
        assert_same_bits_but_for(KETTLE_EDITS[0].2, &rig, &twin);
    }
    assert_eq!(rig.get("K1-BATCH.Batches"), 1.0);
}

#[test]
fn a_lock_out_a_stop_and_a_latch_hold_when_their_blocks_change() {
    let text = generate(&Options { points: 0, sensor_rate: 0, ..Options::default() });
    let [mut rig, mut twin] = twins(&text);
    rig.set_together(&[("R01-M206.TRIP", 1.0), ("R02-XV405.CMD", 0.0)], 0.0);
    twin.force("R03-TT201", 120.0);
    rig.run_beside(&mut twin);
    twin.release("R03-TT201");
    for _ in 0..10 {
        rig.run_beside(&mut twin);
    }

    let more: [Edit; 2] =
        [("pv = \"FT103\"", "pv = \"FT103\", direct = true", &[]), ("\"TT403 > 100\"", "", &[])];
    rig.revise(edited(&text, &Vec::from_iter(RESIN_EDITS.iter().chain(&more)), true));
    // It was given before the loop latched.
    rig.set_together(&[("R03-FIC103.MODE", 2.0)], 1.5);
    for _ in 0..30 {
        rig.run_beside(&mut twin);
    }
    assert_eq!(["R01-M206", "R02-XV405", "R03-SC103"].map(|it| rig.output(it)), [0.0; 3]);
    assert_eq!((rig.get("R01-M206.TRIP"), rig.modes("R03-FIC103").0), (1.0, Mode::Manual));
}

#[test]
fn a_new_first_command_starts_no_motor_and_an_edited_program_repeats_no_order() {
    let always: Edit = ("    CASE Now OF", "Stir := TRUE; CASE Now OF", &[]);
    let [mut rig, mut twin] = twins(KETTLE);
    let mut stirs_after = |rig: &mut Rig, edits: &[&Edit]| {
        rig.run_beside(&mut twin);
        rig.revise(edited(KETTLE, edits, false));
        for _ in 0..5 {
            rig.run_beside(&mut twin);
        }
        rig.output("K1-AGITATOR") > 0.0
    };
    assert!(!stirs_after(
        &mut rig,
        &[&("= \"AGITATOR\" }", "= 'AGITATOR', command = 'run' }", &[])]
    ));
    assert!(stirs_after(&mut rig, &[&always]));
    rig.set("K1-AGITATOR.CMD", 0.0);
    assert!(!stirs_after(&mut rig, &[&always, &KETTLE_EDITS[2], &("Stir", "Mix", &[])]));
}

#[test]
fn an_actuator_that_loses_its_block_goes_to_its_safe_state() {
    let [mut rig, mut twin] = twins(KETTLE);
    rig.set("K1-TIC.SP", 90.0);
    for _ in 0..10 {
        rig.run_beside(&mut twin);
    }
    assert!(rig.output("K1-STEAM") > 50.0);
    let edit: Edit = (", { actuator = \"STEAM\", closed_at = 20, open_at = 100 }", "", &[]);
    rig.revise(edited(KETTLE, &[&edit], false));
    rig.run_beside(&mut twin);
    assert_eq!(rig.output("K1-STEAM"), 0.0);
}

#[test]
fn alarms_that_wait_their_turn_in_a_flood_are_all_raised_after_a_revision() {
    let alarms = (0..200)
        .map(|it| format!("{{ name = 'A{it}', when = 'PH > 10', on_delay_s = 0, text = '' }},"));
    let text =
        KETTLE.replace("alarms = [\n", &format!("alarms = [\n{}", String::from_iter(alarms)));
    let [mut rig, mut twin] = twins(&text);
    twin.force("K1-PH", 10.5);
    rig.run_beside(&mut twin);
    twin.release("K1-PH");
    let raised =
        |rig: &Rig| (0..200).filter(|it| rig.get(&format!("K1-A{it}.ACKED")) == 0.0).count();
    assert!(raised(&rig) < 100);
    rig.revise(edited(&text, &[&KETTLE_EDITS[4]], true));
    for _ in 0..30 {
        rig.run_beside(&mut twin);
    }
    assert_eq!(raised(&rig), 200);
}

#[test]
fn only_memory_that_no_longer_fits_is_called_reset() {
    let resets = |edits: &[Edit]| {
        let [old, new] = [&[], edits].map(|it| edited(KETTLE, &Vec::from_iter(it), !it.is_empty()));
        Reset::all_between(&old, &new, &Renumbering::between(&old, &new))
    };
    assert_eq!(resets(KETTLE_EDITS), []);
    assert_eq!(resets(&[("gain = 3", "gain = 4", &[])]), []);
    let edits: [Edit; 3] = [
        ("span = [0, 150]", "span = [0, 200]", &[]),
        ("value = \"TEMP\"", "value = \"TEMP * 2\"", &[]),
        ("Batches : DINT", "Batches : INT", &[]),
    ];
    let expected = [
        Reset::Controller("K1-TIC".into()),
        Reset::Filter("K1-RISE".into()),
        Reset::Variable("K1-BATCH.Batches".into()),
    ];
    assert_eq!(resets(&edits), expected);
}

const LOOP: &str = "\
actuators = [{ name = 'V', safe = 0 }]
loops = [{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1 }]";

/// A state that a revision has given this text, its section, and settings that lack its last entry.
fn behind_a_revised_state(text: &str) -> (Rig, Settings, LogPosition) {
    let mut rig = Rig::unit(LOOP);
    for _ in 0..3 {
        rig.set("T-C.SP", 40.0);
    }
    rig.run(1.0);
    rig.revise(Rig::unit(text).line);
    let (settings, position) =
        (Settings::new(&rig.sections[0]), rig.sections[0].position(&rig.last[0].state));
    (rig, settings, position.unwrap())
}

fn offered(rig: &Rig, settings: &Settings, name: &str) -> Option<f64> {
    let offers = settings.offers(&rig.sections[0], &rig.last[0].state);
    offers.iter().find(|it| rig.sections[0].point_of(it) == rig.id(name)).map(|it| it.setting.value)
}

#[test]
fn a_block_that_returns_gets_its_saved_values_from_a_holder_that_lacks_later_entries() {
    let text = LOOP.replace("'C'", "'D'");
    let (mut rig, mut settings, position) = behind_a_revised_state(&text);
    let through = LogPosition { index: position.index - 1, ..position };
    let saved = vec![(rig.id("T-D.GAIN"), Setting::new(3.0, through, Writer::Client(None)))];
    let writes = Writes { through, settings: saved, ..Writes::default() };
    settings.update(&rig.sections[0], &rig.line.catalog, &writes);
    for _ in 0..2 {
        assert_eq!(offered(&rig, &settings, "T-D.GAIN"), Some(3.0));
        rig.revise(Rig::unit(&text).line);
    }
}

#[test]
fn a_survivor_whose_last_entry_is_not_known_to_be_saved_takes_up_a_files_new_value() {
    let (rig, mut settings, through) =
        behind_a_revised_state(&LOOP.replace("gain = 1", "gain = 2"));
    settings.is_surviving = true;
    assert_eq!(offered(&rig, &settings, "T-C.GAIN"), None, "an entry that it lacks may say 1");
    settings.update_alone(
        &rig.sections[0],
        &rig.line.catalog,
        &Writes { through, ..Writes::default() },
    );
    assert_eq!(offered(&rig, &settings, "T-C.GAIN"), Some(2.0));
}

#[test]
fn a_blackout_keeps_a_trips_cause_unless_its_number_may_be_an_earlier_revisions() {
    let line = |interlocks: &str, edit: Option<u32>| {
        let text = format!(
            "name = 'test'
            copy = [{{ name = 'a', address = '127.0.0.1' }}, {{ name = 'b', address = '127.0.0.2' }}, {{ name = 'c', address = '127.0.0.3' }}]
            gateway = [{{ name = 'g1', address = '127.0.0.4', simulate = true }}]
            [[unit]]
            name = 'U'
            gateways = ['g1']
            points = [{{ name = 'SP', span = [0, 100] }}, {{ name = 'OTHER', span = [0, 100] }}]
            actuators = [{{ name = 'PUMP', safe = 0 }}]
            motors = [{{ actuator = 'PUMP', interlocks = [{interlocks}] }}]"
        );
        let mut line = baton_model::Line::parse_with("u.toml", &text, &Default::default()).unwrap();
        line.renumbered_trips.extend(edit.map(|edit| ("U-PUMP".into(), edit)));
        line
    };
    for (has_stepped, code) in [(true, 11.0), (false, 6.0)] {
        let mut rig = Rig::of(line("'SP > 70'", None));
        for (point, value) in [("U-PUMP.CMD", 1.0), ("U-SP", 80.0)] {
            rig.set(point, value);
            rig.run(1.0);
        }
        assert_eq!(rig.get("U-PUMP.TRIP"), 10.0);
        rig.revise(line("'OTHER > 90', 'SP > 70'", Some(1)));
        if has_stepped {
            rig.run(1.0);
        }
        rig.restart();
        rig.run(1.0);
        assert_eq!(rig.get("U-PUMP.TRIP"), code);
    }
}
