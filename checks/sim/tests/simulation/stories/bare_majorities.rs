//! By default a bare majority never guesses that its disks are current.

use baton_line::Record;
use baton_model::Outcome;
use baton_points::{Error, Standing, Waiting};
use baton_sim::Answer;

use super::clients::*;
use super::*;

/// C is cut off, and an image is taken of B's disk.
fn with_an_image_of_b() -> Story {
    let mut story = Story::driven(Setup::default());
    story.part(&[C], &[A, B, G1, G2]);
    story.wait(2_000);
    story.back_up(B);
    story
}

/// The same by default, and no gateway hears how far B's log goes from now on.
fn with_an_image_that_nobody_knows() -> Story {
    let mut story = with_an_image_of_b();
    story.plane = Some(Plane::Points);
    story.cut(&[A, B], &[G1, G2]);
    story.plane = None;
    story
}

impl Story {
    /// All power fails. Everything but A comes back, and B on its image. Returns A's fault.
    fn black_out_and_restore_b(&mut self) -> Vec<FaultId> {
        let mut down = self.inject_at(&self.nodes(), Fault::PowerCut);
        self.world.damage(B, Damage::Old);
        // It is not synced, and would otherwise stop a second dose by itself.
        self.world.lose_log(gateway(G1));
        self.reconnect();
        self.heal(down.split_off(1));
        self.wait(8_000);
        down
    }

    fn ask_for_batch_7(&mut self, at: NodeId) -> Answer {
        let call = self.world.dose_named(copy(at), gateway(G1), "batch-7", ms(20));
        self.await_answer(call)
    }

    fn doses_run(&self) -> usize {
        self.count(|record| matches!(record, Record::Action { .. }))
    }
}

#[test]
fn an_old_image_that_nobody_notices_hides_no_saved_write() {
    let mut story = with_an_image_that_nobody_knows();
    let saved = story.save(A);
    let a_is_down = story.black_out_and_restore_b();
    for node in [B, C] {
        assert_eq!(story.read(node, story.recipe(0)), Err(Error::CatchingUp));
        assert_eq!(story.status(node).waiting, Some(Waiting::Copies(vec![copy(A)])));
    }
    assert_eq!(story.holder(), None);
    story.heal(a_is_down);
    story.expect_all(Standing::Serving);
    story.assert_that_all_show(saved);
    story.end();
}

#[test]
fn an_old_image_that_nobody_notices_lets_no_dose_run_twice() {
    let mut story = with_an_image_that_nobody_knows();
    story.ask_for_batch_7(A);
    let a_is_down = story.black_out_and_restore_b();
    story.ask_for_batch_7(B);
    story.heal(a_is_down);
    story.wait(5_000);
    story.ask_for_batch_7(B);
    story.wait(1_000);
    assert_eq!(story.doses_run(), 1);
    story.end();
}

#[test]
fn a_dose_just_before_a_blackout_is_not_run_again_on_an_image() {
    for phase in (0..100).step_by(20) {
        let mut story = with_an_image_of_b();
        story.wait(10_000 + phase);
        assert_eq!(story.ask_for_batch_7(A), Answer::Acted(Some(Outcome::Running)));
        story.wait(25);
        story.black_out_and_restore_b();
        story.ask_for_batch_7(B);
        story.wait(2_000);
        assert_eq!(story.doses_run(), 1, "{phase} ms into a tick");
    }
}

#[test]
fn an_epoch_does_not_fall_when_a_whole_machine_comes_back_from_an_image() {
    let mut story = Story::driven(Setup { gateways: 3, ..Setup::default() });
    let mut third_is_away = story.kill(&[C, G3]);
    // Nobody learns that the image is old.
    story.wait(2_000);
    story.back_up(B);
    story.back_up(G2);
    for _ in 0..2 {
        story.restart(&[A, B, G1, G2]);
        story.wait(6_000);
        if story.epoch_at(G2).is_none() {
            story.heal(third_is_away);
            story.within(6_000, |story| story.epoch_at(G2).is_some());
            third_is_away = story.kill(&[C, G3]);
        }
    }
    let highest = story.epoch_at(G2).expect("the line is driven");
    let first_is_away = story.kill(&[A, G1]);
    story.restart_with(B, Damage::Old);
    story.restart_with(G2, Damage::Old);
    story.heal(third_is_away);
    story.wait(8_000);
    assert_eq!(story.epoch_at(G2), None);
    story.heal(first_is_away);
    story.wait(5_000);
    assert!(story.epoch_at(G2) >= Some(highest));
    story.end();
}

#[test]
fn a_failed_write_does_not_land_on_a_line_that_has_run_without_it() {
    let mut story = Story::driven(Setup::default());
    let write = story.append_write_at(B);
    story.part(&[B], &[A, C]);
    story.wait(100);
    let stalled = story.inject(Fault::DiskStall(B));
    assert_eq!(story.await_answer(write), Answer::Failed(Error::NoMajority));
    let b_is_down = story.inject(Fault::PowerCut(B));
    story.heal(stalled);
    story.reconnect();
    story.wait(10_000);
    let c_is_away = story.part(&[C], &[A, B, G1, G2]);
    story.heal(b_is_down);
    story.wait(10_000);
    assert_eq!(story.shown_at(A), Some(0.0));
    story.heal(c_is_away);
    story.expect_all(Standing::Serving);
    story.wait(2_000);
    assert_eq!([A, B, C].map(|node| story.shown_at(node)), [Some(0.0); 3]);
    story.end();
}

#[test]
fn a_bare_majority_is_made_whole_by_a_copy_with_an_empty_disk() {
    let mut story = Story::serving(small(3));
    let saved = story.save(A);
    let a_is_down = story.inject(Fault::PowerCut(A));
    story.restart(&story.nodes()[1..]);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(vec![copy(A)]));
    story.world.damage(A, Damage::Empty);
    story.heal(a_is_down);
    story.expect_all(Standing::Serving);
    story.assert_that_all_show(saved);
    story.within(3_000, |story| story.holder().is_some());
    story.end();
}

#[test]
fn a_new_plant_waits_for_its_last_copy() {
    let mut story = Story::cold(Setup::default());
    let a_is_down = story.kill(&[A]);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(vec![copy(A)]));
    story.heal(a_is_down);
    story.within(4_000, |story| story.holder_at(G1).is_some());
    story.end();
}
