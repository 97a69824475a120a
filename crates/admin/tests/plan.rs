//! What a plan says, held against what a revision then does to a line with all its memory.

use baton_admin::init::LineFile;
use baton_admin::plan::{Fate, Plan, Present};
use baton_admin::trial::Trial;
use baton_model::{Binding, Line, PointKind, Revision, Sources};
use baton_plant::{Options, generate};

const KETTLE: &str = include_str!("../../../examples/sequence/kettle.toml");
const BATCH: &str = include_str!("../../../examples/sequence/batch.st");
const ALL: [&str; 3] = ["a", "b", "c"];

fn resin() -> String {
    generate(&Options { points: 0, sensor_rate: 0, ..Options::default() })
}

fn file(text: &str, edits: &[(&str, &str)]) -> LineFile {
    assert!(edits.iter().all(|(from, _)| text.contains(from) || BATCH.contains(from)));
    let edit = |text: &str| edits.iter().fold(text.to_owned(), |text, it| text.replace(it.0, it.1));
    let line =
        Line::parse_with("", &edit(text), &Sources::from([("batch.st".into(), edit(BATCH))]));
    LineFile {
        text: edit(text),
        line: line.unwrap(),
        saved: Vec::new(),
        books: Vec::new(),
        batches: Vec::new(),
    }
}

/// Three seconds after these writes, with its sensors then held still.
fn running<'a>(line: &'a Line, writes: &[(&str, f64)]) -> Trial<'a> {
    let mut trial = Trial::new(line);
    trial.cycle();
    for &(tag, value) in writes.iter() {
        trial.write(line.catalog.find(tag).unwrap(), value);
    }
    for _ in 0..30 {
        trial.cycle();
    }
    for &id in line.gateways.iter().flat_map(|it| &it.inputs) {
        trial.force(id, trial.read(Binding::Point(id)));
    }
    trial
}

fn present(line: &Line, trial: &Trial) -> Present {
    let ids = line
        .catalog
        .ids()
        .filter(|&id| line.catalog.kind(id) != PointKind::Written || trial.is_saved(id));
    let value = |id| Some((line.catalog.point(id).name.into(), trial.read(Binding::Point(id))?));
    Present {
        values: ids.filter_map(value).collect(),
        control: trial.control_state(),
        is_whole: true,
        ..Present::default()
    }
}

/// Plans a revision, makes it, and checks that the outputs and the values are as the plan said.
fn apply<'a>(mut trial: Trial, old: &LineFile, new: &'a LineFile) -> (String, Trial<'a>) {
    let revision = Revision::first(&old.text, &old.line);
    let (_, plan) = Plan::of_revision(&revision, new, &present(&old.line, &trial), &ALL).unwrap();
    let settled = plan.settled().map(|(tag, value)| (new.line.catalog.find(tag).unwrap(), value));
    trial.cycle();
    let mut revised = trial.revised(&new.line, &Vec::from_iter(settled));
    for _ in 0..3 {
        trial.cycle();
        revised.cycle();
    }
    let after = |tag: &str| revised.read(new.line.binding(tag)?);
    for tag in old.line.actuators.iter().map(|it| &it.name) {
        let said = plan.moves.iter().find(|it| it.actuator == *tag).map(|it| it.to);
        let said = said.or(trial.read(old.line.binding(tag).unwrap())).unwrap();
        assert!(
            after(tag).is_none_or(|it| (it - said).abs() <= 0.6),
            "{tag}: {:?}\n{plan}",
            after(tag)
        );
    }
    for it in &plan.values {
        let said =
            if let Fate::Takes(value) | Fate::Settled(value) = it.fate { value } else { it.now };
        assert_eq!(after(&it.point), Some(said), "{plan}");
    }
    (plan.to_string(), revised)
}

#[track_caller]
fn assert_plan(text: &str, writes: &[(&str, f64)], edits: &[(&str, &str)], rows: &[&str]) {
    let (old, new) = (file(text, &[]), file(text, edits));
    let (plan, _) = apply(running(&old.line, writes), &old, &new);
    for row in rows.iter() {
        assert!(plan.contains(row), "no `{row}` in:\n{plan}");
    }
}

#[test]
fn a_file_that_only_looks_different_changes_nothing() {
    let edits = [("setpoint = 40,", "setpoint   = 40.0,"), ("# Feeds", "# The feeds")];
    assert_plan(&resin(), &[("R01-FIC101.SP", 55.0)], &edits, &["Nothing changes."]);
}

#[test]
fn a_plan_names_what_is_added_changed_removed_and_reset() {
    let edits = [
        ("LAL105", "LAL106"),
        ("setpoint = 40, gain = 0.6", "setpoint = 40, gain = 0.8"),
        ("setpoint = 300, direct = true", "setpoint = 300"),
        ("hold_ms = 3000", "hold_ms = 4000"),
    ];
    let rows = [
        "Added alarm R01-LAL106 ... R20-LAL106 (20)\n",
        "Changed loop R01-FIC101 ... R20-FIC101 (20): gain 0.6 -> 0.8\n",
        "Changed line line-01: timing.hold_ms 3000 -> 4000\n",
        "Removed alarm R01-LAL105",
        "reset:\n  R01-PIC204 ... R20-PIC204 (20): the controller starts again from its output\n\n",
        "no output is seen to move",
    ];
    assert_plan(&resin(), &[], &edits, &rows);
}

#[test]
fn only_a_value_that_was_written_wins_over_the_file_in_the_second_revision_too() {
    let files = ["40", "55", "30"]
        .map(|it| file(&resin(), &[("setpoint = 40, gain", &format!("setpoint = {it}, gain"))]));
    let (_, trial) =
        apply(running(&files[0].line, &[("R01-FIC101.SP", 40.0)]), &files[0], &files[1]);
    let (plan, _) = apply(trial, &files[1], &files[2]);
    assert!(plan.contains("  R01-FIC101.SP: stays 40, although the file says 30"), "{plan}");
    assert!(plan.contains("R20-FIC101.SP (19): 55 becomes the file's 30"), "{plan}");
    assert!(plan.contains("R02-FV101") && !plan.contains("R01-FV101"), "{plan}");
}

#[test]
fn a_value_that_no_longer_fits_is_settled_and_a_motor_that_loses_auto_stops() {
    let edits = [
        ("setpoint = 40, gain", "setpoint = 40, setpoint_limits = [0, 50], gain"),
        ("command = \"auto\", auto = { pv = \"LT404\", start = 70, stop = 20 }", "command = 'run'"),
        (", ratio = { of = \"FT101\", initial = 1.5, limits = [1, 2] }", ""),
    ];
    let rows = [
        "R01-FIC101.SP: 70 no longer fits, and becomes 50",
        "R20-P404.CMD (20): 2 no longer fits, and becomes 0",
        "R02-FIC102.MODE: 2 no longer fits, and becomes 1",
    ];
    assert_plan(&resin(), &[("R01-FIC101.SP", 70.0), ("R02-FIC102.MODE", 2.0)], &edits, &rows);
}

#[test]
fn a_new_interlock_shows_the_motor_that_it_trips_and_those_that_follow() {
    let rows = ["R02-M206 ... R20-M206 (19), R02-XV405 ... R20-XV405 (19): 100% -> 0%"];
    assert_plan(&resin(), &[("R01-M206.TRIP", 1.0)], &[("IT206 > 55", "IT206 > 20")], &rows);
}

#[test]
fn a_changed_program_is_tried_in_the_middle_of_its_batch() {
    let edits = [("/ Near, 100.0)", "/ Near, 60.0)")];
    let rows =
        ["Changed file batch.st\n", "K1-FORMALIN: 100% -> 60%", "K1-BATCH: may act otherwise on ["];
    assert_plan(KETTLE, &[("K1-START", 1.0)], &edits, &rows);
}

#[test]
fn a_plan_owns_up_to_a_sensor_that_it_cannot_read_and_to_a_lock_out_that_would_go() {
    let rows = ["R20-TT399 (20): control will act", "  R01-P404: is tripped or locked out"];
    assert_plan(
        &resin(),
        &[("R01-P404.TRIP", 1.0)],
        &[("TT301", "TT399"), ("P404", "P499")],
        &rows,
    );
}

#[test]
fn an_address_that_leaves_the_map_is_listed_with_its_safe_value() {
    let text = KETTLE.split("[[unit]]").next().unwrap().to_owned()
        + "[[unit]]\nname = 'T'\ngateways = ['g1']\n\
           actuators = [{ name = 'A', safe = 100 }, { name = 'B', safe = 'hold' }, { name = 'C', safe = 0 }]\n\
           [[modbus]]\nname = 'rack'\ngateway = 'g1'\naddress = '127.0.0.9'\noutputs = [\n\
           { tag = 'T-A', table = 'coil', address = 1 }, { tag = 'T-B', table = 'coil', address = 2 },\n\
           { tag = 'T-C', table = 'coil', address = 3 }]";
    let rows = [
        "Changed output rack/T-A: address 1 -> 7",
        "  rack coil 1 (T-A): first goes to 100%\n  rack coil 2 (T-B): first goes to 0%\n\n",
    ];
    assert_plan(
        &text,
        &[],
        &[("address = 1", "address = 7"), ("address = 2", "address = 8")],
        &rows,
    );
}

#[test]
fn a_revision_is_refused_unless_a_majority_serves_before_and_after_it() {
    let more =
        "copy = [{ name = 'd', address = '127.21.0.8' }, { name = 'e', address = '127.21.0.9' },";
    let (five, three) = (file(KETTLE, &[("copy = [", more)]), file(KETTLE, &[]));
    let plan = |serving: &[&str]| {
        let running = Revision::first(&five.text, &five.line);
        Plan::of_revision(&running, &three, &Present::default(), serving)
            .map_err(|it| it.to_string())
    };
    assert!(plan(&["a", "b"]).unwrap_err().contains("2 of 5"));
    assert!(plan(&["a", "d", "e"]).unwrap_err().contains("1 of 3"));
    assert!(plan(&["a", "b", "e"]).unwrap().1.to_string().contains("Removed copy d, e"));
}

#[test]
fn it_names_a_changed_phase_and_refuses_one_that_a_batch_stands_on() {
    let kettle = |from, to| {
        let text = include_str!("../../../examples/resin-kettle/kettle.toml").replace(from, to);
        let phases = include_str!("../../../examples/resin-kettle/phases.st").replace(from, to);
        let graphic = include_str!("../../../examples/resin-kettle/kettle.svg").replace(from, to);
        let sources = [("phases.st".into(), phases), ("kettle.svg".into(), graphic)];
        let line = Line::parse_with("", &text, &sources.into()).unwrap();
        LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() }
    };
    let old = kettle("", "");
    let present = present(&old.line, &running(&old.line, &[("K1-UF.START", 1.0)]));
    let first = Revision::first(&old.text, &old.line);
    // A copy that has just started shows no batch, which does not say that there is none.
    for present in [&present, &Present::default()] {
        let plan = |new| Plan::of_revision(&first, &new, present, &ALL).map(|it| it.1.to_string());
        assert!(plan(kettle("120.0", "125.0")).unwrap().contains("may act otherwise on [K1-UREA]"));
        let refusal = plan(kettle("Tare", "Zero")).unwrap_err().to_string();
        assert!(refusal.contains("K1 may be making a batch"), "{refusal}");
    }
    let (first, new) =
        (Revision::first(&old.text, &old.line), kettle("Target = 38", "Target = 39"));
    let plan = Plan::of_revision(&first, &new, &present, &ALL).unwrap().1.to_string();
    let says =
        ["finishes on the recipe", "be held", "may act otherwise"].map(|it| plan.contains(it));
    assert_eq!(says, [true, false, false], "{plan}");
}

#[test]
fn a_choice_that_left_unrecorded_is_checked_by_the_replaced_file_or_else_does_not_come_back() {
    const LINE: &str = "name = 'l'
        copy = [{ name = 'a', address = '10.0.0.1' }, { name = 'b', address = '10.0.0.2' }, { name = 'c', address = '10.0.0.3' }]
        gateway = [{ name = 'g', address = '10.0.0.4', simulate = true }]
        [[unit]]\nname = 'U'\ngateways = ['g']\nprograms = [{ name = 'MIX', file = 'mix.st' }]";
    let file = |name, members| {
        let program = format!(
            "TYPE Stuff : (Nothing, {members}); END_TYPE PROGRAM Mix VAR_INPUT Feed : Stuff; END_VAR
            VAR_OUTPUT Sour : BOOL; END_VAR Sour := Feed = Acid; END_PROGRAM"
        );
        let text = LINE.replace("MIX", name);
        let line = Line::parse_with("", &text, &[("mix.st".into(), program)].into()).unwrap();
        LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() }
    };
    let (away, back) = (file("AWAY", "Acid"), file("MIX", "Water, Acid, Base"));
    let plan = |replaced: Option<Line>| {
        let dormant = [("U-MIX.Feed".into(), 2.0)].into();
        let mut present = Present { dormant, ..Present::default() };
        present.meanings.note_absent(present.dormant.keys(), || replaced);
        Plan::of_revision(&Revision::first(&away.text, &away.line), &back, &present, &ALL)
    };
    let refusal = plan(Some(file("MIX", "Acid, Base").line)).unwrap_err();
    assert!(refusal.to_string().contains("U-MIX.Feed can hold Base"), "{refusal}");
    assert_eq!(plan(Some(back.line.clone())).unwrap().1.settled().count(), 0);
    assert_eq!(Vec::from_iter(plan(None).unwrap().1.settled()), [("U-MIX.Feed", 0.0)]);
}

#[test]
fn only_a_stop_or_a_move_beyond_noise_needs_a_new_answer() {
    let of = |from, to| baton_admin::plan::Move { actuator: "V".into(), from: Some(from), to };
    let moves = [of(50.0, 48.0), of(50.0, 90.0), of(50.0, 30.0), of(4.0, 0.0)];
    assert_eq!(moves.map(|it| it.goes_beyond(&[of(50.0, 70.0)])), [false, false, true, true]);
}
