//! A line takes a revision while it runs. The audit compares every output with the reference controller's.

use baton_model::Outcome;
use baton_sim::Answer;

use super::*;

/// From the request until the last gateway has obeyed the new revision.
const CHANGE_OVER_MS: u64 = 300;

fn revisable() -> Setup {
    Setup { is_revised: true, ..Setup::default() }
}

impl Story {
    fn obeys(&self, number: u64) -> bool {
        [G1, G2].iter().all(|&it| self.world.revision_obeyed(gateway(it)) == number)
    }

    /// Asks again as an engineer would, until the gateways obey it.
    fn apply(&mut self, number: u64) {
        for _ in 0..20 {
            if self.world.revision_at(B) == Some(number - 1) {
                self.world.apply(copy(B));
            }
            self.wait(2 * CHANGE_OVER_MS);
            if self.obeys(number) {
                return;
            }
        }
        panic!("revision {number} is not obeyed");
    }

    fn end_on(mut self, number: u64) {
        let all = [A, B, C, G1, G2];
        self.within(9_000, |story| {
            all.iter().all(|&it| story.world.revision_at(it) == Some(number))
                && [G1, G2].iter().all(|&it| story.holder_at(it).is_some())
                && story.obeys(number)
        });
        self.end();
    }
}

#[test]
fn a_revision_costs_no_cycle_at_any_phase() {
    let mut story = Story::steady(revisable(), 0);
    story.forget();
    for number in 2..=31 {
        story.apply(number);
        story.wait(7);
    }
    assert!(story.gap() < ms(120), "{:?}", story.gap());
    story.end_on(31);
}

#[test]
fn any_node_may_lose_its_power_at_any_step() {
    over_seeds(CHANGE_OVER_MS / 5, |step| {
        for victims in [&[A][..], &[B], &[C], &[G1], &[A, G1], &[A, B, C, G1, G2]] {
            let mut story = Story::steady(revisable(), step);
            story.world.apply(copy(B));
            story.wait(5 * step);
            let down = story.inject_at(victims, Fault::PowerCut);
            story.wait(1_500);
            story.heal(down);
            story.apply(2);
            story.end_on(2);
        }
    });
}

#[test]
fn a_node_that_returns_on_any_disk_catches_up_with_several_revisions() {
    for node in [A, C, G1] {
        for damage in [None, Some(Damage::Empty), Some(Damage::Old), Some(Damage::Corrupt)] {
            let mut story = Story::steady(revisable(), 0);
            story.apply(2);
            let down = story.inject(Fault::PowerCut(node));
            story.wait(1_000);
            for _ in 3..=6 {
                story.world.apply(copy(B));
                story.wait(2 * CHANGE_OVER_MS);
            }
            if let Some(it) = damage {
                story.world.damage(node, it);
            }
            story.heal(down);
            story.end_on(6);
        }
    }
}

#[test]
fn a_dose_runs_on_through_revisions_and_only_once() {
    let mut story = Story::driven(revisable());
    let ask = |story: &mut Story| {
        let call = story.world.dose_for(copy(C), GatewayId(0), 1, ms(5_000));
        story.wait(200);
        story.world.answer(call)
    };
    for number in 2..=4 {
        assert!(matches!(ask(&mut story), Some(Answer::Acted(Some(Outcome::Running)))));
        story.apply(number);
    }
    story.wait(5_000);
    assert!(matches!(ask(&mut story), Some(Answer::Acted(Some(Outcome::Done)))));
    assert_eq!((story.times(Path::ActionRun), story.times(Path::ActionCut)), (1, 0));
    story.end_on(4);
}

/// The judge holds each step's settings against its revision's file.
#[test]
fn a_survivor_takes_the_new_files_values_though_no_majority_has_driven_that_revision() {
    over_seeds(16, |seed| {
        let mut story = Story::driven(Setup { edits: Some(seed), has_logic: true, ..revisable() });
        let apart = story.part(&[G1, G2], &[A, B, C]);
        story.wait(200);
        story.world.apply(copy(B));
        story.wait(2_000);
        story.inject_at(&[A, B], Fault::PowerCut);
        story.heal(apart);
        story.make_survivor(C);
        assert!(story.obeys(2));
        story.end();
    });
}

/// Its reading never changes, so only the gateway's first scan under the new revision can tell of it.
#[test]
fn a_steady_sensor_is_shown_again_after_a_change_of_its_unit() {
    over_seeds(4, |seed| {
        let mut story = Story::driven(Setup { edits: Some(seed), ..revisable() });
        story.world.set_sensor("T1-TE", 50.0);
        let sensors = ["T1-FT", "T1-TE"].map(|it| story.world.point(it));
        for number in 2..=9 {
            story.apply(number);
            story.wait(500);
            assert!(
                sensors.iter().all(|&it| story.read(B, it).unwrap().value.is_some()),
                "{number}"
            );
        }
        story.end();
    });
}
