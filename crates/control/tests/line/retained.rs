//! `RETAIN` and `PERSISTENT` variables, through blackouts, outages of the log and revisions.

use baton_control::{Origin, RetainedValues};
use baton_known::still_fails;
use baton_model::{Line, LogPosition, OpenBooks, Stop};

use crate::rig::{Rig, seeds};

const LINE: &str = r#"
name = "line"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4", simulate = true }]
[[unit]]
name = "U"
gateways = ["g1"]
points = [{ name = "HIGH", span = [0, 1] }, { name = "RESET", span = [0, 1] }]
actuators = [{ name = "FEED", safe = 0 }]
programs = [{ name = "P", file = "p.st" }]
"#;

const PROGRAM: &str = "PROGRAM P
VAR_EXTERNAL HIGH, RESET, FEED : BOOL; END_VAR
VAR RETAIN Locked : BOOL; Scans : DINT; Service : TON; END_VAR
VAR Plain : DINT; END_VAR
    Locked := (Locked OR HIGH) AND NOT RESET;
    FEED := NOT Locked;
    Scans := Scans + 1;
    Plain := Plain + 1;
    Service(TRUE, T#20s);
END_PROGRAM";

fn parse(edits: &[(&str, &str)]) -> Result<Line, String> {
    let source = edits.iter().fold(PROGRAM.to_owned(), |text, (from, to)| text.replace(from, to));
    Line::parse_with("u.toml", LINE, &[("p.st".into(), source)].into()).map_err(|it| it.to_string())
}

fn rig() -> Rig {
    Rig::of(parse(&[]).unwrap())
}

fn pulse(rig: &mut Rig, point: &str) {
    for value in [1.0, 0.0] {
        rig.set(point, value);
        rig.run(0.1);
    }
}

fn black_out(rig: &mut Rig) {
    rig.restart();
    rig.run(0.1);
}

#[test]
fn a_lock_out_a_count_and_a_timer_outlast_blackouts_and_nothing_else_does() {
    let mut rig = rig();
    rig.run(9.3);
    pulse(&mut rig, "U-HIGH");
    let scans = rig.get("U-P.Scans");
    black_out(&mut rig);
    black_out(&mut rig);
    assert_eq!(["U-P.Locked", "U-P.Plain"].map(|it| rig.get(it)), [1.0, 1.0]);
    assert_eq!(rig.output("U-FEED"), 0.0);
    assert!((scans - 10.0..=scans + 2.0).contains(&rig.get("U-P.Scans")));
    rig.run(8.0);
    assert_eq!(rig.get("U-P.Service.Q"), 0.0);
    rig.run(3.0);
    assert_eq!(rig.get("U-P.Service.Q"), 1.0);
}

#[test]
fn a_revision_keeps_them_by_name_and_one_that_drops_the_word_forgets_them() {
    let mut rig = rig();
    pulse(&mut rig, "U-HIGH");
    rig.revise(parse(&[("RETAIN Locked", "RETAIN Added : INT := 7; LOCKED")]).unwrap());
    black_out(&mut rig);
    assert_eq!(["U-P.LOCKED", "U-P.Added"].map(|it| rig.get(it)), [1.0, 7.0]);

    rig.revise(parse(&[("RETAIN", "")]).unwrap());
    pulse(&mut rig, "U-RESET");
    black_out(&mut rig);
    rig.run(1.5);
    rig.revise(parse(&[]).unwrap());
    rig.run(0.1);
    assert_eq!(rig.get("U-P.Locked"), 0.0);
    black_out(&mut rig);
    assert_eq!(rig.get("U-P.Locked"), 0.0);
}

#[test]
fn a_start_that_learns_late_of_what_was_saved_takes_it_and_does_not_overwrite_it() {
    let mut rig = rig();
    rig.run(3.0);
    pulse(&mut rig, "U-HIGH");
    let books = std::mem::take(&mut rig.books);
    rig.loses_saves = true;
    black_out(&mut rig);
    rig.run(2.0);
    (rig.books, rig.loses_saves) = (books, false);
    rig.run(2.0);
    black_out(&mut rig);
    assert_eq!(rig.get("U-P.Locked"), 1.0);
}

/// Restarts it as a survivor whose disk has these books, runs the `story`, and brings back a majority with the newer ones.
fn survive(rig: &mut Rig, stale: OpenBooks, story: impl FnOnce(&mut Rig)) {
    let newer = std::mem::replace(&mut rig.books, stale);
    (rig.is_alone, rig.loses_saves) = (true, true);
    black_out(rig);
    story(rig);
    (rig.books, rig.is_alone, rig.loses_saves) = (newer, false, false);
    rig.run(2.0);
}

#[test]
fn a_returning_majority_keeps_what_a_survivor_has_changed_and_brings_what_it_missed() {
    for (has_any_bookmark, is_locked_by_the_survivor) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut rig = rig();
        rig.run(3.0);
        let stale = if has_any_bookmark { rig.books.clone() } else { OpenBooks::default() };
        rig.run(3.0);
        if !is_locked_by_the_survivor {
            pulse(&mut rig, "U-HIGH");
        }
        survive(&mut rig, stale, |rig| {
            if is_locked_by_the_survivor {
                pulse(rig, "U-HIGH");
            }
            rig.run(10.0);
        });
        assert_eq!(rig.output("U-FEED"), 0.0);
        assert!(rig.get("U-P.Scans") >= if has_any_bookmark { 140.0 } else { 70.0 });
        black_out(&mut rig);
        assert_eq!(rig.get("U-P.Locked"), 1.0);
    }
}

#[test]
fn what_a_survivor_with_an_empty_disk_has_changed_stands_but_replaces_no_total() {
    for (kind, first) in [("INT", 0), ("INT", 1), ("REAL", 1), ("DWORD", 1)] {
        let declared = format!("Locked : {kind}");
        let code =
            format!("IF RESET THEN Locked := {first}; END_IF; IF HIGH THEN Locked := 7; END_IF;");
        let edits = [
            ("Locked : BOOL", &*declared),
            ("Locked := (Locked OR HIGH) AND NOT RESET;", &code),
            ("NOT Locked", "Locked <> 7"),
        ];
        let mut rig = Rig::of(parse(&edits).unwrap());
        pulse(&mut rig, "U-RESET");
        rig.run(30.0);
        survive(&mut rig, OpenBooks::default(), |rig| pulse(rig, "U-HIGH"));
        assert_eq!((rig.output("U-FEED"), rig.get("U-P.Service.Q")), (0.0, 1.0), "{kind}");
        assert!(rig.get("U-P.Scans") >= 300.0);
        black_out(&mut rig);
        assert_eq!(rig.get("U-P.Locked"), 7.0);
    }
}

/// A survivor has missed a count, the start of a retained timer, and 40 s. It is 3 s into a feed of 10 s.
fn feeding_as_the_majority_returns(has_any_bookmark: bool, more: &str) -> Rig {
    let code = format!(
        "IF HIGH THEN Scans := Scans + 1; Locked := TRUE; {more} END_IF;
         IF RESET THEN FEED := TRUE; END_IF; Feed_time(FEED, T#10s); FEED := FEED AND NOT Feed_time.Q;"
    );
    let edits = [
        ("Scans := Scans + 1;", ""),
        ("Locked := (Locked OR HIGH) AND NOT RESET;", ""),
        ("FEED := NOT Locked;", &code),
        ("Service : TON", "Service : TON; Began : TIME"),
        ("Plain : DINT", "Plain : DINT; Feed_time : TON"),
        ("Service(TRUE", "Service(Locked"),
    ];
    let mut rig = Rig::of(parse(&edits).unwrap());
    rig.run(3.0);
    let stale = if has_any_bookmark { rig.books.clone() } else { OpenBooks::default() };
    rig.run(35.0);
    pulse(&mut rig, "U-HIGH");
    rig.run(5.0);
    survive(&mut rig, stale, |rig| {
        pulse(rig, "U-RESET");
        rig.run(0.8);
    });
    assert_eq!(rig.get("U-P.Scans"), 1.0);
    rig
}

#[test]
fn a_returning_majority_cuts_no_timer_short_and_a_saved_one_goes_on_from_its_count() {
    for has_any_bookmark in [true, false] {
        let mut rig = feeding_as_the_majority_returns(has_any_bookmark, "");
        rig.run(6.5);
        assert_eq!(rig.output("U-FEED"), 100.0);
        rig.run(1.0);
        assert_eq!(rig.output("U-FEED"), 0.0);
        rig.run(4.0);
        assert_eq!(rig.get("U-P.Service.Q"), 0.0);
        rig.run(3.5);
        assert_eq!(rig.get("U-P.Service.Q"), 1.0);
    }
}

#[test]
fn a_program_that_may_have_missed_its_own_reading_of_the_clock_stops_and_says_so() {
    let rig = feeding_as_the_majority_returns(true, "Began := TIME();");
    assert!(rig.output("U-FEED") == 0.0 && rig.get("U-P-FAULT.CODE") != 0.0);
}

#[test]
fn a_count_that_a_stale_survivor_has_moved_gets_what_that_had_missed() {
    let mut rig = rig();
    rig.run(3.0);
    let stale = rig.books.clone();
    rig.run(30.0);
    survive(&mut rig, stale, |rig| rig.run(10.0));
    still_fails("a-survivors-count-replaces-a-saved-one", "the count lacks", || {
        assert!(rig.get("U-P.Scans") >= 430.0, "the count lacks what was saved meanwhile");
    });
}

#[test]
fn a_step_that_is_a_whole_number_is_saved_at_once_beside_a_count_that_is_not() {
    let edits = [
        ("Locked : BOOL", "Step : DINT"),
        ("Locked := (Locked OR HIGH) AND NOT RESET;", "IF HIGH THEN Step := Step + 10; END_IF;"),
        ("NOT Locked", "TRUE"),
    ];
    let mut rig = Rig::of(parse(&edits).unwrap());
    let mark = RetainedValues::bookmark_of(&rig.line.programs[0]);
    for tenths in 1..=10 {
        rig.run(f64::from(tenths) / 10.0);
        pulse(&mut rig, "U-HIGH");
        black_out(&mut rig);
        assert_eq!(rig.get("U-P.Step"), f64::from(tenths * 10));
    }
    let before = rig.books[&mark][0].number;
    rig.run(10.0);
    assert!(rig.books[&mark][0].number - before <= 11);
}

#[test]
fn a_retained_reading_of_the_clock_keeps_its_age() {
    let edits = [
        ("Scans : DINT; Service : TON", "Began : TIME := T#-1s"),
        ("Scans := Scans + 1;", "IF Began < T#0s THEN Began := TIME(); END_IF;"),
        ("Service(TRUE, T#20s);", "FEED := TIME() - Began < T#20s;"),
    ];
    let mut rig = Rig::of(parse(&edits).unwrap());
    rig.run(15.0);
    black_out(&mut rig);
    rig.run(4.0);
    assert_eq!(rig.output("U-FEED"), 100.0);
    rig.run(2.5);
    assert_eq!(rig.output("U-FEED"), 0.0);
}

#[test]
fn a_new_initial_value_changes_no_retained_one_though_the_line_was_stopped() {
    let mut before = rig();
    before.run(2.0);
    let mut after = Rig::of(parse(&[("Locked : BOOL", "Locked : BOOL := TRUE")]).unwrap());
    after.books = before.books.clone();
    black_out(&mut after);
    assert_eq!(after.get("U-P.Locked"), 0.0);
}

#[test]
fn a_restore_starts_the_program_again_from_the_values_that_were_spelt() {
    let mut rig = rig();
    let program = rig.line.programs[0].clone();
    let mark = |rig: &Rig| rig.books[&RetainedValues::bookmark_of(&program)][0].clone();
    pulse(&mut rig, "U-HIGH");
    rig.run(5.0);
    let (backup, counted) = (RetainedValues::of(&mark(&rig)), rig.get("U-P.Service.ET"));
    pulse(&mut rig, "U-RESET");
    rig.run(30.0);

    let (time, last) = ((backup.time_ms(), Origin::Backup), mark(&rig).number);
    let restored = |values| RetainedValues::default().restored(&program, time, &values, last);
    for (name, text) in [("Plain", "1"), ("Scans", "TRUE"), ("Scans", "3000000000")] {
        restored([(name.into(), text.into())].into()).unwrap_err();
    }
    restored(backup.spell(&program)).unwrap().add_to(&mut rig.books);
    rig.run(7.0);
    let shown = ["U-P.Locked", "U-P.Plain", "U-P.Service.Q"].map(|it| rig.get(it));
    assert_eq!(shown, [1.0, 70.0, 0.0]);
    assert!((6_000.0..=7_000.0).contains(&(rig.get("U-P.Service.ET") - counted)));
}

/// It is locked out while `HIGH` is 1. The backup has neither, so its values and today's input would lock it again.
fn half_restored() -> Rig {
    let mut rig = rig();
    rig.set("U-HIGH", 1.0);
    rig.run(1.0);
    restore_unlocked(&mut rig, Origin::HalfOfBackup);
    rig.run(0.5);
    rig
}

fn restore_unlocked(rig: &mut Rig, origin: Origin) {
    let program = rig.line.programs[0].clone();
    let last = rig.books[&RetainedValues::bookmark_of(&program)][0].number;
    let values = [("Locked".into(), "FALSE".into())].into();
    let restored = RetainedValues::default().restored(&program, (0, origin), &values, last);
    restored.unwrap().add_to(&mut rig.books);
}

#[test]
fn a_program_never_scans_between_a_backups_values_and_its_points() {
    let mut rig = half_restored();
    // Control hears of the last bookmark five scans before it hears of the write. Each of those is an entry too.
    let written = LogPosition { index: rig.position().index + 6, ..rig.position() };
    restore_unlocked(&mut rig, Origin::BackupAfter(written));
    rig.run(0.5);
    rig.set("U-HIGH", 0.0);
    rig.run(0.5);
    assert_eq!(["U-P.Locked", "U-P-FAULT.CODE"].map(|it| rig.get(it)), [0.0, 0.0]);
    assert!(rig.get("U-P.Plain") > 0.0);
}

#[test]
fn a_restore_that_is_cut_short_stops_the_program_until_it_is_reset_and_then_no_more() {
    for has_a_blackout in [false, true] {
        let mut rig = half_restored();
        if has_a_blackout {
            black_out(&mut rig);
        }
        rig.run(3.0);
        let shown = ["U-P.Locked", "U-P-FAULT.CODE"].map(|it| rig.get(it));
        assert_eq!(shown, [0.0, Stop::MemoryLost.value()]);
        rig.set("U-P-FAULT.CODE", 0.0);
        rig.run(2.0);
        black_out(&mut rig);
        rig.run(3.0);
        assert_eq!(["U-P.Locked", "U-P-FAULT.CODE"].map(|it| rig.get(it)), [1.0, 0.0]);
    }
}

#[test]
fn whatever_happens_a_blackout_finds_the_last_flag_that_could_be_saved() {
    for seed in seeds(40) {
        let (mut rig, mut random) = (rig(), fastrand::Rng::with_seed(seed));
        let mut is_locked = false;
        for _ in 0..40 {
            let scans = rig.get("U-P.Scans");
            match random.u8(..6) {
                0 | 1 => {
                    is_locked = random.bool();
                    pulse(&mut rig, if is_locked { "U-HIGH" } else { "U-RESET" });
                }
                2 => {
                    // A takeover changes nothing, saved or not.
                    rig.take_over();
                    rig.run(0.1);
                    assert_eq!(rig.get("U-P.Scans"), scans + 1.0, "seed {seed}");
                }
                3 => rig.loses_saves = true,
                4 => rig.run(f64::from(random.u8(1..20)) / 10.0),
                _ => {
                    rig.loses_saves = false;
                    rig.run(0.3);
                    black_out(&mut rig);
                    assert!(rig.get("U-P.Scans") >= scans - 10.0, "seed {seed}");
                }
            }
            assert_eq!(rig.get("U-P.Locked"), f64::from(is_locked), "seed {seed}");
        }
    }
}

#[test]
fn more_than_a_snapshot_should_carry_is_refused() {
    let error = parse(&[("Scans : DINT", "Scans : DINT; Log : ARRAY[1..4000] OF REAL")]).err();
    assert!(error.unwrap().contains("retain only what must outlast a blackout"));
}
