//! A survivor whose control has a setting from a gateway's state that its own log lacks.

use super::clients::*;
use super::*;

/// B is cut off while a setting is saved, and has it only from the state that G1 hands to it as a survivor.
fn survivor_with_only_a_gateways_word() -> (Story, f64) {
    let mut story = Story::serving(small(3));
    story.part(&[B], &[A, C]);
    let saved = story.save(A);
    story.wait(500);
    story.kill(&[A, C]);
    story.make_survivor(B);
    (story, saved)
}

impl Story {
    /// Control uses another value than the saved one, and every copy shows both.
    #[track_caller]
    fn assert_that_all_list(&mut self, saved: f64, used: f64) {
        for at in self.copies() {
            let reading = self.read(at, self.recipe(0)).unwrap();
            assert_eq!((reading.value, reading.in_use), (Some(saved), Some(used)), "at {at:?}");
        }
        assert_eq!(self.world.last_accepted(gateway(G1)).unwrap().station, used);
    }
}

#[test]
fn a_survivor_does_not_go_below_a_setting_that_only_its_control_had_before_a_blackout() {
    let (mut story, saved) = survivor_with_only_a_gateways_word();
    story.wait(1_000);
    assert_eq!(story.read(B, story.recipe(0)).unwrap().unsaved, Some(saved));
    story.blackout();
    story.start(&[B, G1, G2]);
    story.wait(3_000);
    story.make_survivor(B);
    story.wait(2_000);
    let station = story.world.last_accepted(gateway(G1)).unwrap().station;
    assert_eq!(station, saved, "the valve went back");
    assert_eq!(story.read(B, story.recipe(0)).unwrap().latest(), Some(saved));
    story.reconnect();
    story.inject(Fault::Network(FAST));
    story.start_all();
    story.wait(10_000);
    story.assert_that_all_show(saved);
    story.end();
}

#[test]
fn a_survivor_keeps_an_inherited_setting_when_its_gateways_lose_their_state() {
    let (mut story, saved) = survivor_with_only_a_gateways_word();
    story.kill(&[G1, G2]);
    story.start(&[G1, G2]);
    story.make_survivor(B);
    story.wait(2_000);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
}

#[test]
fn an_inherited_setting_that_was_never_saved_is_listed_and_does_not_come_back_once_it_is_dropped() {
    let mut story = Story::serving(small(3));
    let saved = story.save(A);
    story.wait(500);
    story.kill(&[B, C]);
    story.make_survivor(A);
    let (unsaved, _) = story.write(A, &[story.recipe(0)]);
    story.wait(500);
    story.kill(&[A]);
    story.world.damage(A, Damage::Empty);
    story.start(&[B]);
    story.wait(60_000);
    story.make_survivor(B);
    assert_eq!(story.read(B, story.recipe(0)).unwrap().latest(), Some(unsaved));

    story.start_all();
    story.wait(20_000);
    story.assert_that_all_list(saved, unsaved);
    let saved = story.save(A);
    story.wait(500);
    story.assert_that_all_show(saved);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
    story.blackout();
    story.start(&[B, G1, G2]);
    story.wait(3_000);
    story.make_survivor(B);
    story.wait(2_000);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
}

#[test]
fn a_write_that_replaces_an_inherited_setting_wins_under_the_next_token() {
    for (writer, has_majority) in [(A, true), (B, true), (B, false)] {
        let (mut story, _) = survivor_with_only_a_gateways_word();
        story.wait(1_000);
        if has_majority {
            story.blackout();
            story.reconnect();
            story.start_all();
            story.wait(10_000);
        }
        let (later, answer) = story.write(writer, &[story.recipe(0)]);
        assert!(answer.is_ok());
        story.wait(1_000);
        assert_eq!(station_under_the_next_token(&mut story), later);
        assert_eq!(story.read(B, story.recipe(0)).unwrap().latest(), Some(later));
    }
}

/// After a blackout from which B is the only copy to return.
fn station_under_the_next_token(story: &mut Story) -> f64 {
    story.blackout();
    story.start(&[B, G1, G2]);
    story.wait(3_000);
    story.make_survivor(B);
    story.wait(2_000);
    story.world.last_accepted(gateway(G1)).unwrap().station
}

#[test]
fn an_inherited_setting_does_not_replace_a_later_one_that_a_gateway_has() {
    let (mut story, _) = survivor_with_only_a_gateways_word();
    story.wait(1_000);
    story.reconnect();
    story.part(&[B], &[A, C, G1, G2]);
    story.start_all();
    story.wait(60_000);
    story.kill(&[B]);
    story.reconnect();
    story.part(&[B], &[A, C]);
    story.start(&[B]);
    story.make_survivor(A);
    story.wait(20_000);
    let (later, answer) = story.write(A, &[story.recipe(0)]);
    assert!(answer.is_ok(), "{answer:?}");
    story.wait(1_000);
    story.kill(&[A, C]);
    story.wait(60_000);
    story.make_survivor(B);
    story.wait(2_000);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, later);
    assert_eq!(station_under_the_next_token(&mut story), later);
}

#[test]
fn a_reseed_keeps_what_its_own_survivor_inherited_and_ends_what_another_did() {
    for is_away in [false, true] {
        let (mut story, saved) = survivor_with_only_a_gateways_word();
        let kept = if is_away { 0.0 } else { saved };
        story.wait(1_000);
        story.blackout();
        story.reconnect();
        for node in [A, C] {
            story.world.damage(node, Damage::Empty);
        }
        story.start(if is_away { &[A, C, G1, G2] } else { &[A, B, C, G1, G2] });
        story.wait(5_000);
        story.survive(if is_away { A } else { B }, true);
        story.wait(20_000);
        story.start_all();
        story.wait(20_000);
        if is_away {
            story.assert_that_all_show(kept);
        } else {
            story.assert_that_all_list(0.0, kept);
        }
        assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, kept);
        assert_eq!(station_under_the_next_token(&mut story), kept);
    }
}

#[test]
fn an_inherited_setting_is_in_the_first_command_under_the_next_token() {
    let (mut story, saved) = survivor_with_only_a_gateways_word();
    story.wait(1_000);
    story.blackout();
    story.start(&[B, G1, G2]);
    story.wait(7_000);
    let token = story.token_for(B, ms(60_000));
    let epoch = story.epoch_at(G1);
    story.world.present(copy(B), token);
    story.the_moment(2_000, |story| story.epoch_at(G1).is_some_and(|now| Some(now) != epoch));
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
}

/// Between two tokens control is told to forget what it ran on alone, and its first step may come before it is told again.
#[test]
fn a_survivor_keeps_such_a_setting_from_one_token_to_the_next() {
    let (mut story, saved) = survivor_with_only_a_gateways_word();
    story.wait(1_000);
    story.blackout();
    story.start(&[B, G1, G2]);
    story.wait(3_000);
    story.make_survivor(B);
    story.wait(2_000);
    story.grant(B);
    story.until(Path::Surviving);
    story.inject(Fault::Stall(B, Some(Plane::Points)));
    story.wait(300);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
    story.end();
}
