//! A survivor shows what control uses, and a majority that returns takes it back to no value that has been replaced.

use baton_sim::{Answer, STATION};

use super::undone_halts::line;
use super::unsaved_halts::answer_to;
use super::*;

const HAND: &str = "T1-HS";

impl Story {
    fn set_hand(&mut self, at: NodeId, value: f64) {
        let answer = answer_to(self, at, &[(HAND, value)]);
        assert!(matches!(answer, Answer::Written(_)), "{answer:?}");
    }

    fn take_a_token(&mut self, survivor: NodeId) {
        self.survive(survivor, false);
        self.wait(3_000);
        assert_eq!(self.holder_at(G1), Some(survivor));
    }
}

fn line_at(value: f64) -> Story {
    let mut story = line();
    story.plane = None;
    story.set_hand(A, value);
    story.wait(1_000);
    story
}

#[test]
fn a_survivors_write_wins_over_what_it_has_had_from_a_gateway_that_has_restarted_since() {
    for has_written_before in [false, true] {
        let mut story = line_at(10.0);
        let cut = story.part(&[C], &[A, B, G1, G2]);
        story.set_hand(A, 80.0);
        story.wait(500);
        let dead = story.kill(&[A, B]);
        story.heal(cut);
        story.take_a_token(C);
        story.assert_in_use(&[C], HAND, 80.0);
        if has_written_before {
            story.set_hand(C, 50.0);
        }
        story.restart(&[G1, G2]);
        story.take_a_token(C);
        story.set_hand(C, 20.0);
        story.heal(dead);
        story.wait(10_000);
        story.assert_in_use(&[A, B, C], HAND, 20.0);
        assert_eq!(story.value_at(A, HAND), Some(20.0));
    }
}

#[test]
fn a_survivor_shows_what_control_uses_in_place_of_its_own_earlier_write() {
    let mut story = line_at(80.0);
    let cut = story.part(&[B, C], &[A, G1, G2]);
    story.take_a_token(A);
    story.set_hand(A, 10.0);
    let alone = story.part(&[A], &[B, C, G1, G2]);
    story.restart(&[G1, G2]);
    story.heal(cut);
    story.wait(8_000);
    story.assert_in_use(&[B, C], HAND, 80.0);
    story.kill(&[B, C]);
    story.heal(alone);
    story.take_a_token(A);
    story.assert_in_use(&[A], HAND, 80.0);
    story.wait(10_000);
    story.assert_in_use(&[A], HAND, 80.0);
    story.set_hand(A, 30.0);
    story.assert_in_use(&[A], HAND, 30.0);
}

/// A slow link brings what it has missed bit by bit.
#[test]
fn a_survivor_that_catches_up_replays_no_value_that_has_been_replaced() {
    let mut stretches = 0;
    for (others, is_told_too) in
        [600, 900, 1_300].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut story = line_at(20.0);
        story.lead_from(B);
        story.part(&[B, C], &[G1, G2]);
        let cut = story.part(&[B, C], &[A]);
        story.take_a_token(A);
        story.set_hand(B, 90.0);
        for nth in 0..others {
            answer_to(&mut story, B, &[("T1-RCP0002", f64::from(nth))]);
        }
        story.set_hand(B, 20.0);
        if is_told_too {
            story.set_hand(A, 20.0);
        }
        let output = story.outputs(G1)[STATION];
        story.inject(Fault::Delay(Links { from: vec![B, C], to: vec![A], only: None }, ms(150)));
        story.heal(cut);
        for _ in 0..400 {
            story.wait(10);
            stretches += usize::from(story.status(A).pending > 100);
            story.assert_in_use(&[A], HAND, 20.0);
            assert_eq!(story.outputs(G1)[STATION], output);
        }
        story.set_hand(B, 40.0);
        story.wait(2_000);
        story.assert_in_use(&[A, B], HAND, 40.0);
    }
    assert!(stretches > 10, "it has always caught up at once");
}
