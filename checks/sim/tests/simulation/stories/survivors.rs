//! What a survivor shows when it has restarted, and has nobody to catch up from.

use baton_points::{Quality, Reading};
use baton_sim::Answer;

use super::*;

impl Story {
    pub(super) fn make_survivor(&mut self, node: NodeId) {
        self.wait(4_000);
        let token = self.token_for(node, ms(60_000));
        self.world.present(copy(node), token);
        self.wait(500);
        assert_eq!(self.holder_at(G1), Some(node));
    }

    /// G1's hand station, a sensor and a computed point.
    fn readings_at(&mut self, node: NodeId) -> [Reading; 3] {
        let readings = self.world.read(copy(node)).expect("it answers");
        [0, 1, 2].map(|index| readings[index].1)
    }
}

/// C shows a write that it did not help to save, and is the only copy to return from a blackout so much later.
fn survivor_of_a_blackout(after_ms: u64) -> (Reading, f64) {
    let mut story = Story::driven(Setup::default());
    let write = story.write_at(A);
    while story.shown_at(C) != Some(write.value()) {
        story.wait(1);
    }
    story.wait(after_ms);
    story.inject_at(&[A, B], Fault::PowerCut);
    story.restart(&[C, G1, G2]);
    story.make_survivor(C);
    let [station, ..] = story.readings_at(C);
    assert_eq!(station.last_known, Some(story.world.last_accepted(GatewayId(0)).unwrap().station));
    story.end();
    (station, write.value())
}

#[test]
fn a_survivor_does_not_go_below_a_write_that_it_showed_just_before_a_blackout() {
    for after_ms in [0, 5, 100] {
        let (station, written) = survivor_of_a_blackout(after_ms);
        assert_eq!((station.value, station.last_known), (None, Some(written)));
    }
}

#[test]
fn a_survivor_drives_on_a_write_that_it_showed_300_ms_before_a_blackout() {
    let (station, written) = survivor_of_a_blackout(300);
    assert_eq!((station.value, station.last_known), (None, Some(written)));
}

#[test]
fn a_copy_whose_disk_fails_shows_what_that_has_as_stale_and_its_control_does_not_wait() {
    for fault in [Fault::DiskFull(A), Fault::DiskStall(A)] {
        let mut story = Story::driven(Setup::default());
        let (kept, other) = (story.write_at(B).value(), story.world.writable_points()[1]);
        story.wait(500);
        let fault = story.inject(fault);
        let later = story.write_at(B).value();
        story.wait(1_500);
        let [station, ..] = story.readings_at(A);
        assert_eq!((station.value, station.quality), (Some(kept), Quality::Stale));
        assert_eq!(story.world.look(copy(A), &[other]).unwrap()[0].quality, Quality::Good);
        assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, later);

        story.heal(fault);
        story.wait(500);
        let [station, ..] = story.readings_at(A);
        assert_eq!((station.value, station.quality), (Some(later), Quality::Good));
        story.end();
    }
}

#[test]
fn a_survivor_whose_disk_is_empty_or_old_gives_a_setpoint_no_value_but_says_what_it_drives_on() {
    for damage in [Damage::Empty, Damage::Old] {
        let mut story = Story::driven(Setup::default());
        let before = story.write_at(A);
        story.wait(1_000);
        assert_eq!(story.shown_at(C), Some(before.value()));
        story.inject_at(&[A, B], Fault::Kill);
        story.restart_with(C, damage);
        story.make_survivor(C);
        let driven = story.world.last_accepted(GatewayId(0)).unwrap().station;
        let [station, ..] = story.readings_at(C);
        assert_eq!(
            (station.value, station.version, station.last_known),
            (None, None, Some(driven))
        );

        let after = story.write_at(C);
        story.wait(200);
        let [station, ..] = story.readings_at(C);
        assert_eq!((station.value, station.unsaved), (None, Some(after.value())));
        story.wait(300);
        assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, after.value());
        story.end();
    }
}

#[test]
fn a_survivor_that_lost_its_disk_in_a_blackout_shows_sensors_and_outputs_apart_from_their_values() {
    let mut story = Story::driven(Setup::default());
    // A gateway's incarnation rises as it restarts, and only the copies remember how far.
    for _ in 0..5 {
        story.restart(&[G1]);
        story.wait(4_000);
    }
    let [_, sensor, output] = story.readings_at(C);
    story.inject_at(&[A, B], Fault::PowerCut);
    story.restart_with(C, Damage::Empty);
    story.restart(&[G1, G2]);
    story.make_survivor(C);
    let [_, later_sensor, later_output] = story.readings_at(C);
    assert!(sensor.version.is_some() && output.version.is_some());
    for later in [later_sensor, later_output] {
        assert!(later.version.is_none() && later.unsaved.is_some(), "{later:?}");
    }
    story.end();
}

#[test]
fn a_survivor_that_lost_an_unsaved_value_shows_no_older_one_when_it_catches_up_under_its_token() {
    let mut story = Story::driven(Setup::default());
    story.write_at(A);
    story.wait(1_000);
    let parted = story.part(&[A], &[B, C, G1, G2]);
    let parted = [parted, story.part(&[B], &[C, G1, G2])].concat();
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(200);
    assert_eq!(story.readings_at(C)[0].unsaved, Some(unsaved.value()));
    story.wait(1);

    story.restart_with(C, Damage::Empty);
    story.make_survivor(C);
    story.heal(parted);
    for _ in 0..3_000 {
        story.wait(1);
        story.world.read(copy(C));
    }
    story.end();
}

/// C lost an unsaved value with its disk, has caught up under another token, and is cut off again.
/// It shows the saved value, which comes with it.
fn with_a_mended_survivor() -> (Story, Option<f64>) {
    let mut story = Story::driven(Setup::default());
    let saved = Some(story.write_at(A).value());
    story.wait(1_000);
    let points = story.part(&[C], &[A, B]);
    story.plane = Some(Plane::Lease);
    story.part(&[A, B], &[C, G1, G2]);
    story.part(&[A], &[B]);
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(200);
    assert_eq!(story.readings_at(C)[0].unsaved, Some(unsaved.value()));
    story.restart_with(C, Damage::Empty);
    story.make_survivor(C);
    story.heal(points);
    story.wait(5_000);
    assert_eq!(story.shown_at(C), saved);
    story.plane = None;
    story.part(&[C], &[A, B]);
    (story, saved)
}

#[test]
fn a_wiped_survivor_that_caught_up_under_its_token_and_restarted_does_not_go_back() {
    let (mut story, _) = with_a_mended_survivor();
    story.restart(&[C]);
    story.make_survivor(C);
    assert_eq!(story.shown_at(C), None);
    story.end();
}

#[test]
fn a_wiped_survivor_that_caught_up_does_not_go_back_when_its_token_is_renewed() {
    let (mut story, saved) = with_a_mended_survivor();
    story.wait(4_000);
    let token = story.token_for(C, ms(60_000));
    story.world.present(copy(C), token);
    for _ in 0..500 {
        story.wait(1);
        assert_eq!(story.shown_at(C), saved);
    }
    assert_eq!(story.holder_at(G1), Some(C));
    story.end();
}

#[test]
fn a_survivor_that_never_caught_up_and_is_given_an_old_disk_does_not_go_back() {
    let mut story = Story::driven(Setup::default());
    story.inject_at(&[A, B], Fault::PowerCut);
    story.restart(&[C]);
    story.wait(500);
    story.world.back_up(C);
    story.world.keep_only_last_backup(C);
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(500);
    assert_eq!(story.readings_at(C)[0].unsaved, Some(unsaved.value()));
    story.wait(1);
    story.restart_with(C, Damage::Old);
    story.make_survivor(C);
    assert_eq!(story.shown_at(C), None);
    story.end();
}

#[test]
fn a_mended_survivor_does_not_go_back_between_a_reseeding_token_and_a_plain_one() {
    let (mut story, saved) = with_a_mended_survivor();
    for reseed in [true, false] {
        story.wait(4_000);
        let terms = story.world.petition(copy(C), ms(60_000), reseed).unwrap();
        let token = story.world.grant(terms);
        story.world.present(copy(C), token);
        for t in 0..500 {
            story.wait(1);
            assert_eq!(story.shown_at(C), saved, "reseed {reseed}, after {t} ms");
        }
    }
    story.end();
}

#[test]
fn a_survivors_write_is_shown_apart_until_it_is_saved_and_its_loss_takes_no_value_back() {
    let mut story = Story::driven(Setup::default());
    let saved = Some(story.write_at(A).value());
    story.wait(1_000);
    let down = story.inject_at(&[A, B], Fault::PowerCut);
    story.make_survivor(C);
    let unsaved = story.write_at(C);
    story.wait(200);
    let [station, ..] = story.readings_at(C);
    assert_eq!((station.value, station.unsaved), (saved, Some(unsaved.value())));
    story.wait(1);
    story.restart_with(C, Damage::Empty);
    story.heal(down);
    story.wait(8_000);
    let [station, ..] = story.readings_at(C);
    assert_eq!(
        (station.value, station.unsaved, station.in_use),
        (saved, None, Some(unsaved.value()))
    );
    story.end();
}

#[test]
fn a_survivor_whose_next_token_is_held_up_by_a_full_disk_stops_when_a_majority_drives() {
    let mut story = Story::driven(Setup::default());
    let parted = story.part(&[A], &[B, C, G1, G2]);
    let parted = [parted, story.part(&[B], &[C, G1, G2])].concat();
    story.make_survivor(C);
    story.wait(4_000);
    let token = story.token_that_opens_a_generation(C, ms(60_000));
    story.inject_at(&[C], Fault::DiskFull);
    story.world.present(copy(C), token);
    story.wait(500);
    story.heal(parted);
    story.wait(10_000);
    assert!(story.epoch_at(G1).is_some_and(|epoch| !epoch.is_token()), "a majority drives");
    assert!(!story.world.status(copy(C)).unwrap().surviving, "C is still a survivor");
    story.end();
}

#[test]
fn tokens_that_never_take_effect_do_not_keep_a_copy_a_survivor() {
    let mut story = Story::driven(Setup::default());
    story.part(&[A], &[B, C, G1, G2]);
    story.part(&[B], &[C, G1, G2]);
    story.wait(4_000);
    let terms = story.world.petition(copy(C), ms(5_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(4_000);
    assert!(story.world.status(copy(C)).unwrap().surviving);
    story.world.forge(|plane, bytes| {
        let message = postcard::from_bytes(bytes).ok().filter(|_| plane == Plane::Lease);
        if let Some(baton_line::Message::Lease(baton_lease::Message::Cosign { .. })) = message {
            bytes.clear();
        }
    });
    for _ in 0..40 {
        let token = story.token_that_opens_a_generation(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(250);
    }
    assert!(
        !story.world.status(copy(C)).unwrap().surviving,
        "survivor 9 s after its reseeding token expired"
    );
    story.end();
}

#[test]
fn a_mended_survivor_does_not_go_back_while_its_next_token_is_slow_to_take_effect() {
    let (mut story, saved) = with_a_mended_survivor();
    story.wait(4_000);
    let token = story.token_for(C, ms(60_000));
    let cut = story.part(&[C], &[G2]);
    story.world.present(copy(C), token);
    for t in 0..500 {
        story.wait(10);
        assert_eq!(story.shown_at(C), saved, "after {t}0 ms");
    }
    story.heal(cut);
    story.wait(5_000);
    story.end();
}

/// C has missed two writes that control uses. It can know of them only from the gateways' states, which are slow to come.
#[test]
fn a_survivors_first_write_outranks_what_is_in_a_state_that_it_is_still_fetching() {
    for slow_for in [300, 1_000, 2_500, 8_000] {
        let sizes = Setup { more_loops: 74, has_more_meters: false, ..Setup::default() };
        let mut story = Story::steady(sizes, 0);
        story.part(&[C], &[A, B]);
        for _ in 0..2 {
            story.write_at(A);
            story.wait(500);
        }
        story.kill(&[A, B]);
        story.wait(4_000);
        let links = Links { from: vec![G1], to: vec![C], only: None };
        let narrow = story.inject(Fault::Narrow(links, 1_000));
        let token = story.token_for(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(200);
        let mut write = story.write_at(C);
        for _ in 0..slow_for / 100 {
            story.wait(100);
            if matches!(story.world.answer(write), Some(Answer::Failed(_))) {
                write = story.write_at(C);
            }
        }
        story.heal(narrow);
        if matches!(story.await_answer(write), Answer::Failed(_)) {
            write = story.write_at(C);
        }
        story.wait(3_000);
        assert!(matches!(story.world.answer(write), Some(Answer::Written(_))), "{slow_for} ms");
        let station = story.world.last_accepted(GatewayId(0)).unwrap().station;
        assert_eq!(station, write.value(), "{slow_for} ms");
    }
}
