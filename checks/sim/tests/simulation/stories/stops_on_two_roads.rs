//! A stop goes to the log, and round it once it is overdue. It acts once and in time, and no number of others keeps it out.

use baton_known::still_fails;
use baton_points::{Error, Standing, Write};
use baton_sim::{Answer, CallId, STATION};

use super::undone_halts::line;
use super::unsaved_halts::{START, STOP, answer_to, running, runs, under_one_key};
use super::*;

const HAND: &str = "T1-HS";
const SHUT: (&str, f64) = (HAND, 0.0);
const OPEN: (&str, f64) = (HAND, 60_000.0);
const INTERLOCK: (&str, f64) = ("T1-RCP0001", 1.0);

impl Story {
    fn expect_saved(&mut self, at: NodeId, values: &[(&str, f64)]) {
        let answer = answer_to(self, at, values);
        assert!(answer.saved().is_some(), "{values:?} got {answer:?}");
    }

    fn is_open(&mut self) -> bool {
        self.outputs(G1)[STATION] > 0.0
    }

    fn shut_within(&mut self, at: NodeId, millis: u64) -> CallId {
        let deadline = self.world.time_at_copy(copy(at)).map(|now| now + ms(millis));
        let values = [(self.world.point(HAND), 0.0)];
        self.world.write_values_on(copy(at), &values, Write { deadline, ..Write::default() })
    }
}

fn open_and_running() -> Story {
    let mut story = line();
    story.expect_saved(A, &[OPEN, START]);
    story.wait(1_000);
    assert!(story.is_open() && runs(&mut story));
    story
}

/// The stalls lie on both sides of the second after which a stop is overdue, and of the cycles that follow.
#[test]
fn a_write_that_follows_a_slow_stop_takes_effect() {
    over_seeds(3 * 14, |nth| {
        let (at, stall) = ([A, B, C][nth as usize % 3], 940 + nth / 3 * 45);
        for is_in_a_row in [false, true] {
            let mut story = open_and_running();
            let hung = story.inject_at(&[A, B, C], Fault::DiskStall);
            let stop = story.order(at, &[SHUT, STOP]);
            story.wait(300);
            let next = is_in_a_row.then(|| story.order(at, &[OPEN, START]));
            story.wait(stall - 300);
            story.heal(hung);
            assert!(story.await_answer(stop).saved().is_some());
            let next = next.unwrap_or_else(|| story.order(at, &[OPEN, START]));
            let (answer, case) = (story.await_answer(next), (at, stall, is_in_a_row));
            story.wait(1_500);
            assert!(answer.saved().is_some(), "{case:?}: {answer:?}");
            assert!(story.is_open() && runs(&mut story), "{case:?}");
            story.assert_in_use(&[A, B, C], HAND, OPEN.1);
            assert_eq!(story.world.overridden(copy(B)), [], "{case:?}");
            story.end();
        }
    });
}

#[test]
fn a_stops_entry_does_not_end_a_later_stop_that_its_repeat_has_replaced() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    story.wait(1_500);
    assert!(under_one_key(&mut story, B, INTERLOCK).saved().is_some());
    story.expect_saved(B, &[(INTERLOCK.0, 0.0)]);
    assert_eq!(answer_to(&mut story, A, &[INTERLOCK]), Answer::Failed(Error::HaltedUnsaved));
    assert_eq!(under_one_key(&mut story, A, INTERLOCK), Answer::Failed(Error::HaltedUnsaved));
    story.heal(cut);
    story.wait(3_000);
    story.assert_listed(&[A, B, C], INTERLOCK.0, [0.0, 1.0]);
}

#[test]
fn a_stop_at_a_copy_that_is_catching_up_counts_until_its_deadline_and_no_longer() {
    for (cut_for, is_in_time) in [(50, true), (120, true), (210, false), (450, false), (950, false)]
    {
        let mut story = open_and_running();
        story.part(&[C], &[A, B]);
        story.restart(&[C]);
        story.wait(3_000);
        story.plane = None;
        let cut = story.part(&[C], &[A, B]);
        story.shut_within(C, 200);
        story.wait(cut_for);
        story.heal(cut);
        story.wait(2_000);
        assert_eq!(story.is_open(), !is_in_time, "cut off for {cut_for} ms");
    }
}

#[test]
fn a_stop_that_the_network_holds_up_beyond_its_deadline_is_not_carried_out() {
    for (delay, is_in_time) in [(50, true), (400, false)] {
        let mut story = open_and_running();
        story.part(&[C], &[A, B]);
        story.inject(Fault::Delay(Links { from: vec![C], to: vec![A], only: None }, ms(delay)));
        // It is overdue at half of that, and then takes the delay twice.
        story.shut_within(C, 1_200);
        story.wait(3_000);
        assert_eq!(story.is_open(), !is_in_time, "held up for {delay} ms");
    }
}

#[test]
fn writes_of_one_point_keep_out_no_stop_of_another() {
    for (at, every) in [(C, 50), (C, 1), (B, 7)] {
        let mut story = open_and_running();
        story.lead_from(A);
        let others = Vec::from_iter([A, B, C].into_iter().filter(|&it| it != at));
        story.part(&[at], &others);
        story.order(at, &[INTERLOCK, SHUT]);
        for nth in 0..1_750 / every {
            story.order(A, &[(HAND, 50_000.0 + nth as f64)]);
            story.wait(every);
        }
        assert!(!runs(&mut story), "a write every {every} ms");
    }
}

/// They are more than a copy takes for the log, and more than one round holds.
#[test]
fn every_stop_of_a_burst_is_carried_out() {
    let valve = |nth| format!("{{ name = 'V{nth:04}', safe = 0, follows = 'H{nth:04}' }},");
    let unit = format!(
        "[[unit]]\nname = 'U'\ngateways = ['g1']\nactuators = [{}]
         points = [{{ name = 'H{{0001..1250}}', span = [0, 100], initial = 50 }}]\n[[copy]]",
        String::from_iter((1..=1_250).map(valve))
    );
    let amendments = &*vec![("[[copy]]", &*unit.leak())].leak();
    for (at, can_save) in [(C, true), (C, false), (A, false)] {
        let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
        if !can_save {
            story.inject_at(&[A, B, C], Fault::DiskFull);
        }
        let hands =
            Vec::from_iter((1..=1_250).map(|nth| story.world.point(&format!("U-H{nth:04}"))));
        let stops = Vec::from_iter(
            hands.iter().map(|&it| story.world.write_values(copy(at), &[(it, 0.0)])),
        );
        story.wait(2_000);
        for (hand, stop) in hands.into_iter().zip(stops) {
            let answer = story.world.answer(stop).unwrap();
            assert!(
                answer.saved().is_some() || answer == Answer::Failed(Error::HaltedUnsaved),
                "{answer:?}"
            );
            assert_eq!(story.world.in_use(gateway(G1), hand), Some(0.0));
        }
    }
}

#[test]
fn the_repeat_of_a_stop_that_control_has_saved_gets_one_answer_whatever_follows() {
    let mut story = open_and_running();
    story.part(&[C], &[A, B]);
    assert_eq!(under_one_key(&mut story, C, STOP), Answer::Failed(Error::HaltedUnsaved));
    story.wait(500);
    let answers = [START, STOP].map(|order| {
        story.expect_saved(A, &[order]);
        story.wait(500);
        under_one_key(&mut story, A, STOP)
    });
    assert!(answers[0].saved().is_some() && answers[1] == answers[0], "{answers:?}");
}

#[test]
fn a_survivors_stop_is_not_carried_out_again_once_its_table_is_saved() {
    let mut story = open_and_running();
    story.part(&[C], &[A, B]);
    story.plane = None;
    let cut = story.part(&[B, C], &[A, G1, G2]);
    story.survive(A, false);
    story.wait(2_000);
    assert!(matches!(under_one_key(&mut story, A, SHUT), Answer::Written(_)));
    assert!(matches!(answer_to(&mut story, A, &[OPEN]), Answer::Written(_)));
    story.heal(cut);
    story.wait(8_000);
    assert_eq!(story.value_at(B, HAND), Some(OPEN.1));
    under_one_key(&mut story, C, SHUT);
    story.wait(500);
    assert!(story.is_open());
}

#[test]
fn an_override_that_a_reseed_has_given_up_does_not_come_back_with_a_copy_that_missed_that() {
    let mut story = line();
    story.plane = None;
    let cut = story.part(&[A, G1, G2], &[B, C]);
    story.survive(A, false);
    story.wait(2_000);
    answer_to(&mut story, A, &[OPEN]);
    story.restart_with(A, Damage::Empty);
    story.heal(cut);
    story.wait(10_000);
    assert_eq!(story.world.overridden(copy(B)), [story.world.point(HAND)]);

    let off = story.kill(&[B]);
    story.restart_with(A, Damage::Empty);
    story.restart_with(C, Damage::Empty);
    story.restart(&[G1, G2]);
    story.wait(2_000);
    story.survive(A, true);
    story.wait(8_000);
    story.expect_saved(A, &[SHUT]);
    story.heal(off);
    story.expect_all(Standing::Serving);
    story.wait(3_000);
    story.world.hand_over(copy(story.holder().unwrap()), Some(copy(B)));
    story.wait(2_000);
    assert_eq!((story.holder(), story.is_open()), (Some(B), false));
    story.assert_in_use(&[A, B, C], HAND, 0.0);
}

#[test]
fn a_stop_at_a_copy_that_hears_nobody_is_carried_out() {
    let mut story = running();
    story.cut(&[A, B, G1, G2], &[C]);
    story.wait(10_000);
    answer_to(&mut story, C, &[STOP]);
    story.wait(1_000);
    still_fails("a-deaf-copy-drops-a-stop", "runs on", || assert!(!runs(&mut story), "it runs on"));
}

#[test]
fn a_stop_that_was_carried_out_and_not_saved_outlasts_a_blackout() {
    let mut story = open_and_running();
    let cut = story.part(&[A, B, C], &[A, B, C]);
    story.wait(1_500);
    assert_eq!(answer_to(&mut story, A, &[SHUT]), Answer::Failed(Error::HaltedUnsaved));
    story.wait(3_000);
    story.restart(&[A, B, C, G1, G2]);
    story.heal(cut);
    story.wait(8_000);
    still_fails("a-blackout-forgets-an-unsaved-stop", "has opened", || {
        assert!(!story.is_open(), "the valve has opened again");
    });
}
