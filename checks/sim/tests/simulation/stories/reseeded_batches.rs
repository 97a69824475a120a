//! A survivor has missed writes, and has from a gateway only those of their values that control uses.

use baton_points::Standing;
use baton_sim::{FaultId, MOTOR, STATION};

use super::*;

/// Control uses the first two, and not the last.
const POINTS: [&str; 3] = ["T1-HS", "T1-FIC.SP", "T1-RCP0001"];
const SETPOINT: f64 = 40.0;
const INTERLOCK: &str = "T1-BAR";

/// Writes the first and the last of [`POINTS`] together, and returns their value.
fn write_batch(story: &mut Story, at: NodeId) -> f64 {
    let (value, answer) = story.write(at, &[POINTS[0], POINTS[2]].map(|it| story.world.point(it)));
    answer.unwrap();
    story.wait(400);
    value
}

fn save(story: &mut Story, values: &[(&str, f64)]) {
    assert!(unsaved_halts::answer_to(story, A, values).saved().is_some());
    story.wait(400);
}

/// The motor runs, and C is cut off. Returns the value of the last batch that it has.
fn without_c() -> (Story, f64, Vec<FaultId>) {
    let amendments = &[
        (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['BAR > 0.5']"),
        ("points = [", "points = [{ name = 'BAR', span = [0, 1], initial = 0 }, "),
    ];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    save(&mut story, &[("T1-M.CMD", 1.0), (POINTS[1], SETPOINT)]);
    let before = write_batch(&mut story, C);
    assert_eq!(story.outputs(G1)[MOTOR], 100.0);
    let cut = story.part(&[C], &[A, B]);
    story.wait(2_000);
    (story, before, cut)
}

fn lose_the_other_disks(story: &mut Story, cut: Vec<FaultId>) {
    for node in [A, B] {
        story.restart_with(node, Damage::Empty);
    }
    story.heal(cut);
}

fn values(story: &mut Story, at: NodeId) -> [Option<f64>; 3] {
    POINTS.map(|it| story.value_at(at, it))
}

/// The value that the station's valve stands at. Its span is a thousand times the valve's.
fn followed(story: &mut Story) -> f64 {
    (f64::from(story.outputs(G1)[STATION]) * 1_000.0).round()
}

fn reseed(story: &mut Story) {
    story.survive(C, true);
    story.wait(6_000);
    story.expect_all(Standing::Serving);
}

#[test]
fn a_reseed_saves_no_part_of_a_missed_batch_and_moves_nothing() {
    for restarts_first in [false, true] {
        let (mut story, before, cut) = without_c();
        save(&mut story, &[(POINTS[1], 45.0)]);
        let missed = write_batch(&mut story, A);
        lose_the_other_disks(&mut story, cut);
        if restarts_first {
            story.survive(C, false);
            story.wait(1_000);
            story.restart(&[C, G1, G2]);
            story.wait(3_000);
        }
        reseed(&mut story);
        assert_eq!(values(&mut story, A), [before, SETPOINT, before].map(Some));
        assert_eq!(followed(&mut story), missed);
        story.assert_listed(&[A, B, C], POINTS[0], [before, missed]);
        story.assert_listed(&[A, B, C], POINTS[1], [SETPOINT, 45.0]);
        story.end();
    }
}

#[test]
fn a_reseed_that_gives_up_a_batch_keeps_its_halts() {
    for halt in [("T1-M.CMD", 0.0), ("T1-M.TRIP", 1.0), (INTERLOCK, 1.0)] {
        let (mut story, before, cut) = without_c();
        let others = [(POINTS[0], before + 1.0), (POINTS[1], 45.0), (POINTS[2], before + 1.0)];
        save(&mut story, &[&[halt, ("T1-FIC.MODE", 0.0)], &others[..]].concat());
        lose_the_other_disks(&mut story, cut);
        story.survive(C, true);
        for _ in 0..200 {
            story.wait(30);
            assert_eq!(story.outputs(G1)[MOTOR], 0.0, "it has started again");
        }
        story.expect_all(Standing::Serving);
        assert_eq!(values(&mut story, A), [before, SETPOINT, before].map(Some), "half a batch");
        for (point, value) in [halt, ("T1-FIC.MODE", 0.0), others[0], others[1]] {
            story.assert_in_use(&[A, B, C], point, value);
        }
        assert_eq!(story.world.listed_stops(copy(A)), 2, "{halt:?} and the manual mode are stops");
        story.end();
    }
}

#[test]
fn a_reseed_keeps_a_missed_batch_that_has_been_written_again_at_its_survivor() {
    let (mut story, before, cut) = without_c();
    let missed = write_batch(&mut story, A);
    lose_the_other_disks(&mut story, cut);
    story.survive(C, false);
    story.wait(1_000);
    assert_eq!(values(&mut story, C), [before, SETPOINT, before].map(Some));
    assert_eq!(followed(&mut story), missed);
    let again = write_batch(&mut story, C);
    reseed(&mut story);
    assert_eq!(values(&mut story, A), [again, SETPOINT, again].map(Some));
    story.end();
}

/// Opens the station's valve, which follows this point. Then C misses `writes`, and is reseeded.
fn reseeded_after(follows: &'static [(&str, &str)], writes: &[&[(&str, f64)]]) -> Story {
    let mut story = Story::steady(Setup { amendments: follows, ..Setup::default() }, 0);
    save(&mut story, &[(WANT, 70.0), (POINTS[2], 1.0)]);
    assert_eq!(story.outputs(G1)[STATION], 70.0);
    let cut = story.part(&[C], &[A, B]);
    story.wait(2_000);
    for it in writes.iter() {
        save(&mut story, it);
    }
    lose_the_other_disks(&mut story, cut);
    reseed(&mut story);
    story
}

const WANT: &str = "T1-WANT";
const WITH_WANT: (&str, &str) = ("points = [", "points = [{ name = 'WANT', span = [0, 100] }, ");
const CALCULATED: &[(&str, &str)] = &[
    WITH_WANT,
    (r#"follows = "HS""#, "follows = 'POS'"),
    (
        "actuators = [",
        "calculations = [{ name = 'POS', value = 'MIN(WANT, 90)', span = [0, 100] }]\nactuators = [",
    ),
];

#[test]
fn a_reseed_opens_no_valve_that_a_missed_batch_has_shut() {
    const DIRECT: &[(&str, &str)] = &[WITH_WANT, (r#"follows = "HS""#, "follows = 'WANT'")];
    const SAFE_WHEN_OPEN: &[(&str, &str)] =
        &[WITH_WANT, (r#"safe = "hold", follows = "HS""#, "safe = 100, follows = 'WANT'")];
    let shut: &[_] = &[(WANT, 0.0), (POINTS[1], 0.0), (POINTS[2], 2.0)];
    let repeated = [&shut[..1], shut];
    for (follows, writes) in [
        (CALCULATED, &repeated[1..]),
        (CALCULATED, &repeated),
        (DIRECT, &repeated[1..]),
        (SAFE_WHEN_OPEN, &repeated[1..]),
    ] {
        let mut story = reseeded_after(follows, writes);
        assert_eq!(story.outputs(G1)[STATION], 0.0, "it has opened again");
        story.assert_listed(&[A, B, C], WANT, [70.0, 0.0]);
        story.assert_in_use(&[A, B, C], POINTS[1], 0.0);
        story.end();
    }
}

#[test]
fn a_reseed_keeps_a_missed_batch_that_feeds_a_calculation_whole_or_not_at_all() {
    let mut story = reseeded_after(CALCULATED, &[&[(WANT, 80.0), (POINTS[2], 2.0)]]);
    let left = [WANT, POINTS[2]].map(|it| story.value_at(A, it).unwrap());
    assert!([[70.0, 1.0], [80.0, 2.0]].contains(&left), "half a batch");
    story.assert_in_use(&[A, B, C], WANT, 80.0);
}

/// C's write was listed, and then ended by a write of the value that C has as saved. C knows of neither.
#[test]
fn a_survivors_write_that_has_had_its_turn_comes_back_at_no_blackout_or_reseed() {
    for reseeds in [false, true] {
        let (mut story, before, cut) = without_c();
        story.plane = None;
        let apart = story.part(&[C, G1, G2], &[A, B]);
        story.wait(4_000);
        story.survive(C, false);
        story.wait(1_000);
        let own = write_batch(&mut story, C);
        story.kill(&[C]);
        story.heal(apart);
        story.wait(10_000);
        story.assert_listed(&[A, B], POINTS[0], [before, own]);
        save(&mut story, &[(POINTS[0], before)]);
        story.kill(&[A, B]);
        story.start(&[C]);
        story.wait(4_000);
        story.survive(C, false);
        story.wait(1_000);
        if reseeds {
            lose_the_other_disks(&mut story, cut);
            story.start(&[A, B]);
            reseed(&mut story);
        } else {
            story.restart(&[C, G1, G2]);
            story.wait(4_000);
            story.survive(C, false);
            story.wait(2_000);
        }
        assert_eq!(followed(&mut story), before, "reseeds: {reseeds}");
    }
}
