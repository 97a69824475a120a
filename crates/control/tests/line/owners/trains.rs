//! One recipe spans several units, each of which has one batch at a time.

use baton_control::batch::Correction;
use baton_model::BatchState::*;
use baton_model::Keeping;

use super::*;

/// The reactors A and B share the feed tank F, the tank T and the header's pump.
const PLANT: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }, { name = "g2", address = "127.0.0.5", simulate = true }]
[[unit]]
name = "FAR"
gateways = ["g2"]
actuators = [{ name = "FEED", safe = 0 }]
phases = [{ name = "FILL", file = "k.st" }]
[[unit]]
name = "H"
gateways = ["g1"]
actuators = [{ name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
[[unit]]
name = "F"
gateways = ["g1"]
actuators = [{ name = "FEED", safe = 0 }]
phases = [{ name = "FILL", file = "k.st" }]
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "HOT", span = [0, 1] }]
actuators = [{ name = "FEED", safe = 0 }, { name = "INLET", safe = 0 }, { name = "MIXER", safe = 0 }, { name = "COLD", safe = 0 }]
motors = [{ actuator = "MIXER" }]
alarms = [{ name = "TAH", when = "HOT = 1", text = "hot" }]
phases = [{ name = "FILL", file = "k.st" }, { name = "MIX", file = "k.st" }, { name = "COOL", file = "k.st", on = ["hold"] }]
recipes = [{ name = "R", steps = [{ name = "FILL", with = { Span = "T#2s" } }] }]
[[unit]]
name = "A"
gateways = ["g1"]
uses = ["F", "T"]
actuators = [{ name = "FEED", safe = 0 }]
phases = [{ name = "FILL", file = "k.st" }, { name = "SEND", file = "k.st", owns = ["H-PUMP", "T-INLET"], clock = [], needs = ["T"] }]
recipes = [{ name = "R", steps = [
  { name = "CHARGE", phase = "F.FILL", with = { Span = "T#2s" } }, { name = "FILL", with = { Span = "T#2s" } },
  { name = "SEND" }, { name = "MIX", phase = "T.MIX" }, { name = "THIN", phase = "T.FILL", with = { Span = "T#4s" } },
  { name = "RINSE", phase = "F.FILL", with = { Span = "T#1s" } },
] }]
[[unit]]
name = "B"
gateways = ["g1"]
uses = ["T", "F"]
actuators = [{ name = "FEED", safe = 0 }]
phases = [{ name = "FILL", file = "k.st" }]
recipes = [{ name = "R", steps = [
  { name = "FILL", with = { Span = "T#1s" } }, { name = "FIRST", phase = "T.FILL", with = { Span = "T#3s" } },
  { name = "CHARGE", phase = "F.FILL", with = { Span = "T#1s" } }, { name = "THIN", phase = "T.FILL", with = { Span = "T#1s" } },
  { name = "LAST", phase = "FILL", with = { Span = "T#5s" } },
] }]
"#;

const PHASES: &str = r#"
PROGRAM Fill VAR_EXTERNAL FEED : BOOL; END_VAR VAR_INPUT Span : TIME; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, Span); Done := T.Q; FEED := NOT Done; END_IF;
END_PROGRAM
PROGRAM Send VAR_EXTERNAL Pump AT "H-PUMP.CMD" : BOOL; Inlet AT "T-INLET" : BOOL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#1s); Done := T.Q; Pump := NOT Done; Inlet := NOT Done; END_IF;
END_PROGRAM
PROGRAM Mix VAR_EXTERNAL Run AT "MIXER.CMD" : BOOL; END_VAR
    IF State = Running THEN Run := TRUE; Done := TRUE; END_IF;
END_PROGRAM
PROGRAM Cool VAR_EXTERNAL COLD : BOOL; END_VAR VAR T : TON; END_VAR
    IF State = Running THEN T(TRUE, T#1s); Done := T.Q; COLD := NOT Done; END_IF;
END_PROGRAM"#;

fn try_plant(edits: &[(&str, &str)]) -> Result<Line, String> {
    try_parse(&edited(PLANT, edits), &[("k.st", PHASES)])
}

fn starting(units: &[&str]) -> Rig {
    let mut rig = Rig::of(try_plant(&[]).unwrap());
    for unit in units {
        rig.set(&format!("{unit}-R.START"), 1.0);
    }
    rig
}

pub fn state_of(rig: &Rig, tag: &str) -> BatchState {
    BatchState::of(rig.get(&format!("{tag}.STATE")))
}

#[track_caller]
fn run_until(rig: &mut Rig, tag: &str, state: BatchState) {
    let is_reached = (0..600).any(|_| (rig.run(0.1), state_of(rig, tag) == state).1);
    assert!(is_reached, "{tag} is {:?}, and not {state:?}", state_of(rig, tag));
}

/// To any question of how long a dose has fed.
fn answer_the_least(rig: &mut Rig, unit: &str) {
    let [prompt, answer] = ["PROMPT", "ANSWER"].map(|it| format!("{unit}-BATCH.{it}"));
    for (line, entry) in record_of(rig, unit) {
        if let Entry::Asked { span: (least, _), .. } = entry {
            rig.set_together(&[(&prompt, line as f64), (&answer, least)], 0.0);
            rig.run(0.3);
        }
    }
}

/// What its steps have waited for, and who had that.
fn waits(rig: &Rig, unit: &str) -> Vec<String> {
    let mut waits = Vec::new();
    for (_, entry) in record_of(rig, unit) {
        if let Entry::Waiting { step, equipment, unit } = entry {
            waits.push(format!("{step} {equipment} {unit}"));
        }
    }
    waits
}

#[test]
fn one_start_runs_the_phases_of_three_units_and_gives_one_record() {
    for (valve, seconds) in [("F-FEED", 3.0), ("A-FEED", 2.0), ("T-FEED", 4.0), ("H-PUMP", 1.0)] {
        let mut rig = starting(&["A"]);
        crate::rig::assert_near(seconds_on(&mut rig, valve, 20), seconds, 0.11);
        assert_eq!(state_of(&rig, "A-BATCH"), Complete);
        let steps = record_of(&rig, "A").into_iter().filter_map(|(_, entry)| match entry {
            Entry::Step { phase, .. } => Some(phase),
            Entry::Released { unit } => Some(format!("-{unit}")),
            _ => None,
        });
        let steps = Vec::from_iter(steps).join(" ");
        assert_eq!(steps, "F.FILL FILL SEND T.MIX T.FILL -T F.FILL");
        assert!(record_of(&rig, "T").is_empty() && record_of(&rig, "F").is_empty());
    }
}

#[test]
fn one_hold_stops_every_unit_that_the_batch_has_and_calls_their_phases() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "F-FILL", Running);
    rig.set("A-BATCH.HOLD", 1.0);
    assert_eq!((seconds_on(&mut rig, "T-COLD", 3), rig.output("F-FEED")), (0.0, 0.0));
    resume_in(&mut rig, "A");
    run_until(&mut rig, "T-FILL", Running);
    rig.run(1.0);
    assert_eq!((rig.output("T-MIXER"), rig.output("T-FEED")), (100.0, 100.0));
    rig.set("A-BATCH.HOLD", 1.0);
    assert_eq!(seconds_on(&mut rig, "T-COLD", 3), 1.0);
    assert_eq!((rig.output("T-MIXER"), rig.output("T-FEED")), (0.0, 0.0));
    assert_eq!(state_of(&rig, "T-FILL"), Held);
    resume_in(&mut rig, "A");
    rig.run(1.0);
    assert_eq!((rig.output("T-MIXER"), rig.output("T-FEED")), (100.0, 100.0));
    // What its steps have left running there ends with its last step there.
    run_until(&mut rig, "A-R-RINSE", Running);
    assert_eq!((rig.output("T-MIXER"), state_of(&rig, "A-BATCH")), (0.0, Running));
}

#[test]
fn a_units_own_batch_waits_through_a_hold_and_a_blackout_of_the_one_that_has_it() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "T-R.START", 1.0, 0.5);
    assert_eq!((waits(&rig, "T"), rig.output("T-MIXER")), (vec!["FILL T A".into()], 100.0));
    give(&mut rig, "A-BATCH.HOLD", 1.0, 3.0);
    rig.restart();
    rig.run(1.0);
    resume_in(&mut rig, "T");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "T-BATCH")), (0.0, Running));
    rig.set("A-BATCH.ABORT", 1.0);
    // Its product is still there.
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "T-BATCH")), (0.0, Held));
    resume_in(&mut rig, "T");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "T-BATCH")), (2.0, Complete));
}

#[test]
fn a_unit_passes_on_only_once_its_release_is_saved() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "T-R.START", 1.0, 1.0);
    rig.loses_saves = true;
    rig.run(10.0);
    assert_eq!((state_of(&rig, "A-R-THIN"), state_of(&rig, "T-R-FILL")), (Complete, Idle));
    rig.loses_saves = false;
    run_until(&mut rig, "T-BATCH", Complete);
}

#[test]
fn two_batches_that_take_two_units_in_opposite_orders_do_not_deadlock() {
    let mut rig = starting(&["A", "B"]);
    run_until(&mut rig, "B-BATCH", Complete);
    assert_eq!(state_of(&rig, "A-BATCH"), Complete);
    // T is free then, but with it B would wait for F, and A for T.
    assert_eq!((waits(&rig, "A"), &*waits(&rig, "B")[0]), (vec![], "FIRST F A"));
}

#[test]
fn a_units_alarm_is_in_the_record_of_the_batch_that_has_it() {
    let mut rig = starting(&["A", "B"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "T-HOT", 1.0, 3.0);
    let has_it = |unit| record_of(&rig, unit).iter().any(|it| matches!(it.1, Entry::Alarm { .. }));
    assert_eq!((has_it("A"), has_it("B")), (true, false));
}

#[test]
fn a_revision_that_leaves_the_recipe_alone_disturbs_no_batch_in_another_unit() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    let mut fed_s = seconds_on(&mut rig, "T-FEED", 2);
    rig.revise(try_plant(&[("[\"F\", \"T\"]", "['T', 'F']")]).unwrap());
    fed_s += seconds_on(&mut rig, "T-FEED", 3);
    assert_eq!((fed_s, state_of(&rig, "A-R-THIN")), (4.0, Complete));
}

#[test]
fn whatever_is_wider_or_could_mix_two_batches_is_refused_with_its_edit() {
    for (from, to, words) in [
        ("[\"F\", \"T\"]", "['F', 'T', 'FAR']", "FAR is behind another gateway than A"),
        ("needs = [\"T\"]", "needs = ['T', 'FAR']", "FAR is behind another gateway than A"),
        ("[\"F\", \"T\"]", "['F', 'T', 'X']", "there is no unit `X`"),
        ("[\"F\", \"T\"]", "['F', 'T', 'A']", "always has A"),
        ("[\"F\", \"T\"]", "['F', 'T', 'F']", "uses F twice"),
        ("[\"F\", \"T\"]", "['T']", "A's `uses`"),
        ("name = \"F\"\n", "name = 'F'\nowns = ['T-INLET']\n", "T-INLET"),
        ("\"T.MIX\"", "'T-MIX'", "write \"T.MIX\""),
        ("\"T.MIX\"", "'T.COOL'", "has `on`"),
        (", needs = [\"T\"]", "", "write needs = [\"T\"]"),
        ("on = [\"hold\"]", "on = ['hold'], needs = ['F']", "cannot wait for another unit"),
        ("HOT = 1", "BATCH.STATE = 2", "says nothing of a batch of A in T"),
        ("name = \"H\"", "name = 'H'\nuses = ['T']", "has no recipe that could use T"),
    ] {
        let refusal = try_plant(&[(from, to)]).map(|_| ()).expect_err(to);
        assert!(refusal.contains(words), "{to}: {refusal}");
    }
}

#[test]
fn two_units_that_only_have_recipes_overlap_their_batches_in_one_train() {
    let trains = "[[unit]]
        name = 'TRAIN{1..2}'
        gateways = ['g1']
        uses = ['F', 'T']
        recipes = [{ name = 'R', steps = [
            { name = 'CHARGE', phase = 'F.FILL', with = { Span = 'T#2s' } }, { name = 'THIN', phase = 'T.FILL', with = { Span = 'T#6s' } },
        ] }]";
    let mut rig = Rig::of(try_parse(&[PLANT, trains].concat(), &[("k.st", PHASES)]).unwrap());
    rig.set_together(&[("TRAIN1-R.START", 1.0), ("TRAIN2-R.START", 1.0)], 0.0);
    rig.run(3.5);
    assert_eq!((rig.output("F-FEED"), rig.output("T-FEED")), (100.0, 100.0));
    rig.run(15.0);
    assert_eq!(["TRAIN1-BATCH", "TRAIN2-BATCH"].map(|it| state_of(&rig, it)), [Complete; 2]);
}

#[test]
fn only_a_batch_that_was_started_before_another_ended_early_is_held_for_what_that_has_left() {
    for (is_started_before, has_a_blackout) in [(true, false), (true, true), (false, false)] {
        let mut rig = starting(&["A"]);
        run_until(&mut rig, "A-R-THIN", Running);
        if is_started_before {
            give(&mut rig, "B-R.START", 1.0, 0.2);
        }
        give(&mut rig, "A-BATCH.STOP", 1.0, 0.3);
        if has_a_blackout {
            rig.restart();
        }
        give(&mut rig, "B-R.START", 1.0, 0.0);
        let mut warned = Vec::new();
        for _ in 0..6 {
            rig.run(8.0);
            answer_the_least(&mut rig, "B");
            resume_in(&mut rig, "B");
        }
        for (_, entry) in record_of(&rig, "B") {
            if let Entry::Cause { why, .. } = entry {
                warned.extend(
                    ["T", "F"]
                        .into_iter()
                        .filter(|it| why.contains(&format!("A has ended early in {it}"))),
                );
            }
        }
        assert_eq!(warned, if is_started_before { &["T", "F"][..] } else { &[] });
        assert_eq!(state_of(&rig, "B-BATCH"), Complete);
    }
}

const WITHOUT_T: [(&str, &str); 4] = [
    ("{ name = \"SEND\", file", "{ name = 'OTHER', program = 'Send', file"),
    ("[\"F\", \"T\"]", "['F']"),
    (
        "{ name = \"MIX\", phase = \"T.MIX\" }, { name = \"THIN\", phase = \"T.FILL\", with = { Span = \"T#4s\" } },",
        "",
    ),
    ("{ name = \"SEND\" },", ""),
];

#[test]
fn a_revision_is_refused_that_could_make_an_unfinished_batch_forget_a_vessel() {
    let renamed =
        [("name = \"T\"", "name = 'U'"), ("\"T\"", "'U'"), ("\"T.", "\"U."), ("\"T-", "\"U-")];
    let old = try_plant(&[]).unwrap();
    let unshared = [("{ name = \"LAST\", phase = \"FILL\", with = { Span = \"T#5s\" } },", "")];
    for (new, takes_a_vessel) in [
        (try_plant(&WITHOUT_T), true),
        (
            try_parse(&edited(PLANT, &renamed), &[("k.st", &PHASES.replace("T-INLET", "U-INLET"))]),
            true,
        ),
        (try_plant(&[("name = \"A\"", "name = 'C'")]), true),
        (try_plant(&[("needs = [\"T\"]", "needs = ['T', 'F']")]), true),
        // B may have left something in T, of which A is yet to be warned.
        (try_plant(&[("name = \"B\"", "name = 'C'")]), true),
        (try_plant(&unshared), false),
    ] {
        let (new, mut rig) = (new.unwrap(), starting(&["A"]));
        let is_refused = |rig: &Rig| {
            let verdict = Keeping(&old, &new).check(|id| Some(rig.value(id)), &[]);
            verdict.is_err_and(|refusal| refusal.to_string().contains("A may be making a batch"))
        };
        run_until(&mut rig, "A-R-THIN", Running);
        assert_eq!(is_refused(&rig), takes_a_vessel);
        run_until(&mut rig, "A-BATCH", Complete);
        assert!(!is_refused(&rig));
    }
}

/// The lines that say who has a vessel land only after a blackout.
#[test]
fn neither_of_two_batches_that_are_found_in_one_vessel_runs_until_the_other_has_ended() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "A-BATCH.HOLD", 1.0, 3.0);
    let record = std::sync::Arc::make_mut(&mut rig.books).remove("batch/A").unwrap();
    rig.restart();
    rig.run(2.0);
    give(&mut rig, "T-R.START", 1.0, 1.0);
    std::sync::Arc::make_mut(&mut rig.books).insert("batch/A".into(), record);
    rig.run(1.0);
    for (unit, other) in [("A", "T"), ("T", "A")] {
        answer_the_least(&mut rig, unit);
        resume_in(&mut rig, unit);
        assert_eq!(seconds_on(&mut rig, "T-FEED", 3), 0.0);
        let says = |entry: &Entry| matches!(entry, Entry::Cause { why, .. } if why.contains(&format!("{other} is in T too")));
        assert!(record_of(&rig, unit).iter().any(|(_, entry)| says(entry)), "{unit}");
    }
    give(&mut rig, "T-BATCH.ABORT", 1.0, 1.0);
    resume_in(&mut rig, "A");
    run_until(&mut rig, "A-BATCH", Complete);
}

#[test]
fn a_batch_is_held_before_a_vessel_that_another_has_left_after_a_skip() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "T-R.START", 1.0, 0.5);
    give(&mut rig, "A-BATCH.HOLD", 1.0, 3.0);
    rig.ask_for("A", Correction::Skip("THIN".into()));
    rig.run(0.5);
    resume_in(&mut rig, "A");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "T-BATCH")), (0.0, Held));
    resume_in(&mut rig, "T");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "T-BATCH")), (2.0, Complete));
}

/// B is held short of T, in which A has been stopped since B was started.
fn held_before_leftovers() -> Rig {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "B-R.START", 1.0, 3.0);
    give(&mut rig, "B-BATCH.HOLD", 1.0, 1.0);
    give(&mut rig, "A-BATCH.STOP", 1.0, 1.0);
    rig
}

fn was_warned_of_t(rig: &Rig) -> bool {
    let warns = |entry: &Entry| matches!(entry, Entry::Cause { why, .. } if why.contains("A has ended early in T"));
    record_of(rig, "B").iter().any(|(_, entry)| warns(entry))
}

#[test]
fn a_phase_is_run_by_hand_onto_another_batchs_leftovers_only_after_a_warning() {
    let mut rig = held_before_leftovers();
    for seconds in [0.0, 2.0] {
        let inputs = vec![("Span".into(), 2.0)];
        rig.ask_for("B", Correction::Run { phase: "T.FILL".into(), inputs });
        rig.run(0.5);
        rig.order_the_run("B");
        assert_eq!((seconds_on(&mut rig, "T-FEED", 5), state_of(&rig, "B-BATCH")), (seconds, Held));
        assert!(was_warned_of_t(&rig));
    }
}

#[test]
fn the_hold_for_leftovers_outlasts_a_revision_that_is_rolled_back() {
    let mut rig = held_before_leftovers();
    for edits in [&[("{ name = \"FILL\", with = { Span = \"T#1s\" } }, ", "")][..], &[]] {
        rig.revise(try_plant(edits).unwrap());
        rig.run(1.0);
    }
    resume_in(&mut rig, "B");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), was_warned_of_t(&rig)), (0.0, true));
    resume_in(&mut rig, "B");
    assert_eq!(seconds_on(&mut rig, "T-FEED", 5), 3.0);
}

#[test]
fn the_hold_for_leftovers_outlasts_a_blackout_in_the_other_units_next_batch() {
    // After each of A's later batches, a bit says whether a blackout comes.
    for blackouts in 1..8 {
        let mut rig = held_before_leftovers();
        for number in [2, 3, 4] {
            // It is given up before it has taken anything.
            let next = f64::from(number);
            rig.set_together(&[("A-R.START", next), ("A-BATCH.ABORT", next)], 0.0);
            rig.run(2.0);
            assert_eq!((rig.get("A-BATCH.NUMBER"), state_of(&rig, "A-BATCH")), (next, Aborted));
            if blackouts >> (number - 2) & 1 == 1 {
                rig.restart();
                rig.run(2.0);
            }
        }
        resume_in(&mut rig, "B");
        assert_eq!((seconds_on(&mut rig, "T-FEED", 5), was_warned_of_t(&rig)), (0.0, true));
        resume_in(&mut rig, "B");
        assert_eq!(seconds_on(&mut rig, "T-FEED", 5), 3.0);
    }
}

#[test]
fn the_hold_for_leftovers_outlasts_a_reseed_of_the_other_units_record_and_a_blackout() {
    let mut rig = held_before_leftovers();
    std::sync::Arc::make_mut(&mut rig.books).remove("batch/A");
    rig.run(1.0);
    rig.restart();
    rig.run(2.0);
    resume_in(&mut rig, "B");
    assert_eq!((seconds_on(&mut rig, "T-FEED", 5), was_warned_of_t(&rig)), (0.0, true));
}

#[test]
fn leftovers_of_which_no_batch_is_to_be_warned_are_not_on_the_next_ones_record() {
    let mut rig = starting(&["A"]);
    run_until(&mut rig, "A-R-THIN", Running);
    give(&mut rig, "A-BATCH.STOP", 1.0, 1.0);
    give(&mut rig, "B-R.START", 1.0, 0.5);
    give(&mut rig, "A-R.START", 2.0, 0.5);
    assert!(!record_of(&rig, "A").iter().any(|(_, it)| matches!(it, Entry::Leftovers { .. })));
}

/// With this, SEND keeps the header until RINSE is complete, and that runs beside it.
const SEND_WAITS: (&str, &str) = (
    "Inlet AT \"T-INLET\" : BOOL; END_VAR VAR T : TON; END_VAR\n    IF State = Running THEN T(TRUE,",
    "Inlet AT \"T-INLET\" : BOOL; Rinse AT \"R-RINSE.STATE\" : REAL; END_VAR VAR T : TON; END_VAR\n    IF State = Running THEN T(Rinse > 0.0,",
);
const RINSE_BESIDE: (&str, &str) = ("name = \"RINSE\",", "name = 'RINSE', after = ['FILL'],");

#[test]
fn a_step_that_keeps_a_header_may_wait_for_no_step_that_another_batch_can_keep_waiting() {
    let needs_both = ("needs = [\"T\"]", "needs = ['T', 'F']");
    // T's phase makes the header shared.
    let flush = (
        "{ name = \"MIX\", file = \"k.st\" },",
        "{ name = 'MIX', file = 'k.st' }, { name = 'FLUSH', file = 'k.st', owns = ['H-PUMP'], clock = [] },",
    );
    let program = "\nPROGRAM Flush VAR_EXTERNAL Pump AT \"H-PUMP.CMD\" : BOOL; END_VAR Pump := TRUE; Done := TRUE; END_PROGRAM";
    let verdict = |edits: &[(&str, &str)], logic: &[(&str, &str)]| {
        try_parse(&edited(PLANT, edits), &[("k.st", &(edited(PHASES, logic) + program))]).map(drop)
    };
    let refusal = verdict(&[flush, RINSE_BESIDE], &[SEND_WAITS]).unwrap_err();
    for part in ["SEND keeps H-PUMP", "RINSE", "`needs`"] {
        assert!(refusal.contains(part), "{refusal}");
    }
    assert_eq!(verdict(&[flush, RINSE_BESIDE, needs_both], &[SEND_WAITS]), Ok(()));
    assert_eq!(verdict(&[flush, RINSE_BESIDE], &[]), Ok(()), "it ends by its own timer");
    assert_eq!(verdict(&[flush], &[SEND_WAITS]), Ok(()), "they run in turn");
    assert_eq!(verdict(&[RINSE_BESIDE], &[SEND_WAITS]), Ok(()), "nobody else needs the header");
}

/// A starts the mixer of T by a phase of its own, and then goes back to F.
const MIXED_BY_A: [(&str, &str); 3] = [
    ("{ name = \"MIX\", file = \"k.st\" }, ", ""),
    (
        "needs = [\"T\"] }",
        "needs = ['T'] }, { name = 'MIX', file = 'k.st', bind = { Run = 'T-MIXER.CMD' }, needs = ['T'] }",
    ),
    ("phase = \"T.MIX\"", "phase = 'MIX'"),
];

#[test]
fn a_motor_stops_with_the_release_of_the_unit_that_declares_it_whoever_owns_it() {
    let by_the_unit = [("name = \"A\"\n", "name = 'A'\nowns = ['T-MIXER']\n")];
    for more in [&[][..], &by_the_unit] {
        let mut rig = Rig::of(try_plant(&[&MIXED_BY_A, more].concat()).unwrap());
        rig.set("A-R.START", 1.0);
        run_until(&mut rig, "A-R-THIN", Running);
        assert_eq!(rig.output("T-MIXER"), 100.0);
        run_until(&mut rig, "A-R-RINSE", Running);
        assert_eq!(rig.output("T-MIXER"), 0.0);
    }
    let unneeded = [by_the_unit[0], ("CMD' }, needs = ['T']", "CMD' }, owns = []")];
    let refusal = try_plant(&[&MIXED_BY_A[..], &unneeded].concat()).map(drop).unwrap_err();
    assert!(refusal.contains("can move T-MIXER"), "{refusal}");
}

#[test]
fn a_unit_that_a_phase_needs_is_all_the_batchs_without_uses() {
    let mut rig = Rig::of(try_plant(&WITHOUT_T[1..3]).unwrap());
    rig.set("A-R.START", 1.0);
    run_until(&mut rig, "A-R-SEND", Running);
    rig.set("A-BATCH.HOLD", 1.0);
    assert_eq!(seconds_on(&mut rig, "T-COLD", 3), 1.0);
}

#[test]
fn a_tank_with_no_phases_has_its_alarm_recorded_and_its_motor_stopped_at_its_release() {
    let tank = "[[unit]]\nname = 'P'\ngateways = ['g1']\nactuators = [{ name = 'MIXER', safe = 0 }]\nmotors = [{ actuator = 'MIXER' }]
        alarms = [{ name = 'ON', when = 'MIXER.CMD = 1', text = 'on', on_delay_s = 0 }]
        [[unit]]\nname = 'C'\ngateways = ['g1']\nactuators = [{ name = 'FEED', safe = 0 }]
        phases = [{ name = 'MIX', file = 'k.st', bind = { Run = 'P-MIXER.CMD' }, needs = ['P'] }, { name = 'FILL', file = 'k.st' },
                  { name = 'THIN', file = 'k.st', program = 'Fill', needs = ['P'] }]
        recipes = [{ name = 'R', steps = [{ name = 'MIX' }, { name = 'THIN', with = { Span = 'T#2s' } }, { name = 'FILL', with = { Span = 'T#9s' } }] }]";
    let mut rig = Rig::of(try_parse(&[PLANT, tank].concat(), &[("k.st", PHASES)]).unwrap());
    give(&mut rig, "C-R.START", 1.0, 1.5);
    assert_eq!(rig.output("P-MIXER"), 100.0);
    run_until(&mut rig, "C-FILL", Running);
    assert_eq!(rig.output("P-MIXER"), 0.0);
    assert!(record_of(&rig, "C").iter().any(|(_, it)| matches!(it, Entry::Alarm { .. })));
}

#[test]
fn a_phase_moves_the_valve_of_a_tank_with_no_phases_that_it_does_not_need() {
    let tank = "[[unit]]\nname = 'P'\ngateways = ['g1']\nactuators = [{ name = 'FEED', safe = 0 }, { name = 'COLD', safe = 0 }]
        [[unit]]\nname = 'C'\ngateways = ['g1']\nactuators = [{ name = 'FEED', safe = 0 }]
        phases = [{ name = 'FILL', file = 'k.st', bind = { FEED = 'P-FEED' } }, { name = 'THIN', file = 'k.st', program = 'Fill', needs = ['P'] },
                  { name = 'COOL', file = 'k.st', bind = { COLD = 'P-COLD' }, on = ['abort'] }]
        recipes = [{ name = 'R', steps = [{ name = 'FILL', with = { Span = 'T#9s' } }, { name = 'THIN', with = { Span = 'T#2s' } }] }]";
    let mut rig = Rig::of(try_parse(&[PLANT, tank].concat(), &[("k.st", PHASES)]).unwrap());
    give(&mut rig, "C-R.START", 1.0, 1.5);
    let feed = rig.output("P-FEED");
    rig.set("C-BATCH.ABORT", 1.0);
    assert_eq!((feed, seconds_on(&mut rig, "P-COLD", 3)), (100.0, 1.0));
}
