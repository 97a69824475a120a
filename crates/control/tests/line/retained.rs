//! `RETAIN` and `PERSISTENT` variables, through blackouts, outages of the log and revisions.

use baton_model::Line;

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
