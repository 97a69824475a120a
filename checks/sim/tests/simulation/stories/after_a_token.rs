//! Where a survivor's writes, and those that a reseed gave up, stand against later ones.

use baton_model::Restart;
use baton_points::{Event, Standing};

use super::clients::*;
use super::*;

fn line(copies: u8, restart: Restart) -> Story {
    let mut story = Story::serving(Setup { restart, ..small(copies) });
    story.plane = None;
    story
}

impl Story {
    fn write_as_survivor(&mut self, survivor: NodeId) -> f64 {
        let (value, answer) = self.write(survivor, &[self.recipe(0)]);
        assert!(!answer.unwrap().saved);
        value
    }

    /// A and B save some writes while C is cut off. Then B loses its disk, and A is away.
    fn lose_all_but_c(&mut self, away: impl FnOnce(&mut Self)) {
        self.part(&[C], &[A, B]);
        for _ in 0..20 {
            self.save(A);
        }
        self.wait(500);
        self.inject(Fault::PowerCut(B));
        self.world.damage(B, Damage::Empty);
        self.reconnect();
        away(self);
        self.start(&[B]);
    }

    /// A blackout, in which the gateways forget control's settings too.
    fn reseed_from_c_while_a_is_down(&mut self) {
        self.lose_all_but_c(|story| {
            story.inject(Fault::PowerCut(A));
            story.restart(&[G1, G2]);
        });
        self.reseed_from_c();
    }

    fn reseed_from_c(&mut self) {
        self.wait(2_000);
        self.survive(C, true);
        self.expect(B, Standing::Serving);
        self.within(10_000, |story| !story.status(C).surviving);
        self.wait(10_000);
        assert_eq!(self.world.last_accepted(gateway(G1)).unwrap().station, 0.0);
    }
}

#[test]
fn a_survivors_write_gives_way_to_one_saved_as_soon_as_the_majority_is_back() {
    let mut story = line(3, Restart::Provisional);
    story.inject_at(&[A, B], Fault::PowerCut);
    story.survive(C, false);
    story.write_as_survivor(C);
    story.inject_at(&[C, G1, G2], Fault::PowerCut);
    story.start(&[A, B, G1]);
    story.expect(A, Standing::Provisional);
    story.expect(B, Standing::Provisional);
    let saved = story.save(A);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn a_survivors_write_gives_way_to_one_saved_by_a_majority_that_never_heard_of_its_token() {
    let mut story = line(3, Restart::Strict);
    story.part(&[A, B], &[C, G1, G2]);
    story.survive(C, false);
    for _ in 0..20 {
        story.write_as_survivor(C);
    }
    let saved = story.save(A);
    story.reconnect();
    story.end_with_all_on(saved);
}

#[test]
fn a_survivors_write_replaces_a_saved_one_that_only_control_had_told_it_of() {
    let mut story = line(3, Restart::Strict);
    assert_eq!(story.holder_at(G1), Some(A));
    story.part(&[C], &[A, B]);
    story.save(A);
    story.wait(500);
    story.part(&[A, B], &[G1, G2]);
    story.survive(C, false);
    story.wait(500);
    let unsaved = story.write_as_survivor(C);
    story.wait(500);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, unsaved);
    story.reconnect();
    story.end_with_all_on(unsaved);
}

#[test]
fn a_second_survivors_write_replaces_the_firsts_that_it_never_saw() {
    let mut story = line(3, Restart::Strict);
    story.inject(Fault::PowerCut(A));
    story.part(&[B], &[C]);
    story.survive(C, false);
    for _ in 0..20 {
        story.write_as_survivor(C);
    }
    story.inject(Fault::PowerCut(C));
    story.restart(&[G1, G2]);
    story.wait(4_000);
    story.survive(B, false);
    let later = story.write_as_survivor(B);
    story.reconnect();
    story.start_all();
    story.end_with_all_on(later);
}

#[test]
fn a_write_saved_after_a_reseed_and_a_blackout_outranks_those_that_were_given_up() {
    let mut story = line(3, Restart::Provisional);
    story.reseed_from_c_while_a_is_down();
    story.blackout();
    story.start(&[B, C, G1]);
    story.expect(B, Standing::Provisional);
    story.expect(C, Standing::Provisional);
    let saved = story.save(C);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn a_write_that_a_reseed_gave_up_does_not_come_back_with_a_copy_that_was_down() {
    for has_blackout in [false, true] {
        let mut story = line(3, Restart::Strict);
        story.reseed_from_c_while_a_is_down();
        if has_blackout {
            story.blackout();
        }
        story.start_all();
        story.end_with_all_on(0.0);
    }
}

#[test]
fn nor_with_one_that_was_only_cut_off_and_then_drives() {
    let mut story = line(3, Restart::Strict);
    story.lose_all_but_c(|story| drop(story.part(&[A], &[B, C, G1, G2])));
    story.reseed_from_c();
    story.reconnect();
    story.wait(3_000);
    assert!(story.has_reported(A, &Event::MissedReseed));
    story.world.hand_over(copy(A), Some(copy(A)));
    story.within(2_000, |story| story.holder_at(G1) == Some(A));
    story.end_with_all_on(0.0);
}

#[test]
fn nor_with_a_backup_from_before_the_reseed() {
    let mut story = line(3, Restart::Strict);
    story.lose_all_but_c(|story| {
        story.back_up(A);
        story.inject(Fault::PowerCut(A));
    });
    story.reseed_from_c();
    story.start_all();
    story.expect(A, Standing::Serving);
    story.restart_with(A, Damage::Old);
    story.end_with_all_on(0.0);
}

#[test]
fn a_reseeding_token_that_no_majority_hears_of_gives_nothing_up() {
    let mut story = line(3, Restart::Strict);
    story.part(&[A, B], &[C, G1, G2]);
    story.survive(C, true);
    story.wait(3_000);
    let saved = story.save(A);
    story.reconnect();
    story.end_with_all_on(saved);
}
