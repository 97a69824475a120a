//! A restarted copy that cannot catch up learns the epoch from the gateways, and lends its vote.

use baton_lease::Readiness;
use baton_points::{Error, Standing};

use super::*;

/// A dies as C restarts. Healing the fault returned brings A back.
fn one_dead_and_one_restarted(setup: Setup) -> (Story, Vec<FaultId>) {
    let mut story = Story::steady(setup, 0);
    // A gap runs from a command, so the last before the faults must not be forgotten.
    story.forget();
    story.wait(1_000);
    story.restart(&[C]);
    let a_is_down = story.inject(Fault::PowerCut(A));
    (story, a_is_down)
}

#[test]
fn a_stand_in_keeps_the_line_driven_and_neither_answers_nor_saves() {
    let (mut story, a_is_down) = one_dead_and_one_restarted(Setup::default());
    story.wait(5_000);
    assert!(matches!(story.readiness(C), Readiness::StandingIn(_)));
    assert_eq!(story.holder(), Some(B));
    assert_eq!(story.world.read(copy(C)), None);
    let (_, answer) = story.write(B, &[story.recipe(0)]);
    assert_eq!(answer, Err(Error::TooLate));

    story.heal(a_is_down);
    story.expect_all(Standing::Serving);
    story.save(B);
    assert!(story.gap() < ms(2_000), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_stand_in_never_takes_the_line() {
    let (mut story, _) = one_dead_and_one_restarted(Setup::default());
    story.wait(3_000);
    story.world.hand_over(copy(B), Some(copy(C)));
    story.wait(3_000);
    assert_eq!(story.holder(), Some(B));
    story.part(&[B], &[G1, G2]);
    story.wait(5_000);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn a_stand_in_gives_up_once_the_settings_are_too_old_and_a_token_then_works() {
    let (mut story, _) = one_dead_and_one_restarted(Setup::default());
    story.wait(29_000);
    assert_eq!(story.holder(), Some(B));
    story.wait(6_000);
    assert_eq!((story.holder(), story.readiness(C)), (None, Readiness::CatchingUp));
    story.make_survivor(B);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.end();
}

#[test]
fn a_stand_in_does_not_unseat_a_survivor() {
    let mut story = Story::steady(Setup::default(), 0);
    story.kill(&[A]);
    let c_is_down = story.kill(&[C]);
    story.wait(2_000);
    story.make_survivor(B);
    story.heal(c_is_down);
    story.wait(10_000);
    assert!(story.epoch_at(G1).is_some_and(Epoch::is_token));
    story.end();
}

/// The others are cut off from A and the gateways, and save a write. A then drives without it, under a token.
fn a_survivor_that_lacks_a_write(copies: u8) -> (Story, f64) {
    let mut story = Story::steady(Setup { copies, ..Setup::default() }, 0);
    story.part(&story.copies()[1..], &[A, G1, G2]);
    let saved = story.save(B);
    story.make_survivor(A);
    (story, saved)
}

fn station_at(story: &Story, at: NodeId) -> f64 {
    story.world.last_accepted(gateway(at)).expect("it has been driven").station
}

#[test]
fn a_survivor_that_restarts_stands_in_and_control_keeps_its_writes_and_takes_those_that_it_lacked()
{
    for (copies, dead) in [(3, &[B][..]), (5, &[B, E])] {
        let (mut story, saved) = a_survivor_that_lacks_a_write(copies);
        let (unsaved, _) = story.write(A, &[story.recipe(1)]);
        story.wait(40_000);
        story.kill(dead);
        story.restart(&[A]);
        story.reconnect();
        story.within(2_000, |story| story.epoch_at(G1).is_some_and(|epoch| !epoch.is_token()));
        story.wait(300);
        assert!(matches!(story.readiness(A), Readiness::StandingIn(_)));
        assert_eq!([G1, G2].map(|at| station_at(&story, at)), [saved, unsaved]);
        assert!(!story.is_approximate(G1));
        story.end();
    }
}

#[test]
fn a_stand_in_helps_to_replace_a_survivor_once_that_has_died_and_not_before() {
    let (mut story, saved) = a_survivor_that_lacks_a_write(3);
    story.restart(&[B]);
    story.reconnect();
    story.part(&[A], &[B, C]);
    story.wait(5_000);
    let next = story.token_for(A, ms(60_000));
    let epoch = next.terms.epoch;
    story.world.present(copy(A), next);
    story.wait(5_000);
    assert_eq!(story.epoch_at(G1), Some(epoch));

    story.kill(&[A]);
    story.within(2_000, |story| story.holder_at(G1) == Some(C));
    story.wait(300);
    assert_eq!(station_at(&story, G1), saved);
    story.end();
}

#[test]
fn a_survivor_that_stood_still_for_a_lease_has_lost_its_token_and_a_new_one_works() {
    let (mut story, _) = a_survivor_that_lacks_a_write(3);
    story.restart(&[B]);
    story.reconnect();
    story.part(&[A], &[B, C]);
    story.wait(3_000);
    let stall = story.inject(Fault::Stall(A, None));
    story.wait(1_500);
    story.heal(stall);
    story.wait(1_000);
    assert_eq!(story.holder_at(G1), Some(C));
    story.wait(32_000);
    assert_eq!(story.holder_at(G1), None);
    story.make_survivor(C);
    story.end();
}

#[test]
fn stand_ins_do_not_keep_a_survivors_superseded_settings_in_use_after_its_token() {
    for (copies, restarted, dead) in [(3, &[B][..], &[C][..]), (5, &[A, B], &[D, E])] {
        let mut story = Story::steady(Setup { copies, ..Setup::default() }, 0);
        let savers = [&[B], dead].concat();
        let others: Vec<_> = story.nodes().into_iter().filter(|it| !savers.contains(it)).collect();
        story.part(&savers, &others);
        story.save(B);
        story.make_survivor(A);
        story.kill(dead);
        story.wait(60_000);
        story.restart(restarted);
        story.reconnect();
        story.forget();
        story.wait(5_000);
        assert_eq!(story.commands(G1).count(), 0);
        story.end();
    }
}

/// A's token expires while C is dead. B, which may have saved a write with C, returns on an image from before.
fn is_driven_after_a_token_beside_a_restart(has_missed_a_write: bool) -> bool {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B, C], &[A, G1, G2]);
    story.back_up(B);
    if has_missed_a_write {
        story.save(B);
    }
    story.make_survivor(A);
    story.kill(&[C]);
    story.wait(60_000);
    match has_missed_a_write {
        true => story.restart_with(B, Damage::Old),
        false => story.restart(&[B]),
    }
    story.reconnect();
    story.forget();
    story.wait(5_000);
    let is_driven = story.commands(G1).count() > 0;
    story.end();
    is_driven
}

// Limit: a-restart-waits-for-a-copy-that-is-in-sync
#[test]
fn a_restart_after_a_token_waits_for_a_copy_that_is_in_sync_whether_or_not_a_write_was_missed() {
    assert!(!is_driven_after_a_token_beside_a_restart(true));
    assert!(!is_driven_after_a_token_beside_a_restart(false));
}

/// B's machine has not rebooted, and B ran elsewhere meanwhile or the machine went back to a snapshot.
/// So its receipt fits its disk, and a rule that counted on that drove the superseded setting for 28 s.
#[test]
fn a_restart_of_the_process_alone_does_not_show_that_a_stand_in_has_every_write() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B, C], &[A, G1, G2]);
    story.wait(1_500);
    story.back_up(B);
    story.save(B);
    story.make_survivor(A);
    story.kill(&[C]);
    story.wait(60_000);
    let down = story.kill(&[B]);
    story.world.damage(B, Damage::Old);
    story.heal(down);
    story.reconnect();
    story.forget();
    story.wait(5_000);
    assert_eq!(story.commands(G1).count(), 0);
    story.end();
}

#[test]
fn a_holder_that_a_stand_in_backs_has_a_write_whose_writer_died_as_it_was_saved() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B, C], &[A, G1, G2]);
    let saved = save_and_die(&mut story);
    story.make_survivor(A);
    story.restart(&[A]);
    story.reconnect();
    story.wait(3_000);
    assert_eq!((story.holder_at(G1), station_at(&story, G1)), (Some(C), saved));
    story.end();
}

#[test]
fn one_gateway_that_is_unheard_or_has_not_obeyed_keeps_a_copy_from_standing_in() {
    let hindrances: [fn(&mut Story); 2] =
        [|story| drop(story.part(&[C], &[G2])), |story| story.restart(&[G2])];
    for hinder in hindrances {
        let (mut story, _) = one_dead_and_one_restarted(Setup::default());
        hinder(&mut story);
        story.wait(8_000);
        assert_eq!((story.holder_at(G1), story.readiness(C)), (None, Readiness::CatchingUp));
        story.end();
    }
}

#[test]
fn a_stand_in_does_not_resume_a_line_on_settings_that_went_out_of_date_while_it_was_dark() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B], &[A, C]);
    story.plane = Some(Plane::Lease);
    story.part(&[A, B, C], &[G1, G2]);
    story.wait(40_000);
    story.kill(&[A]);
    story.restart(&[C]);
    story.reconnect();
    story.forget();
    story.wait(5_000);
    assert!(matches!(story.readiness(C), Readiness::StandingIn(_)));
    assert_eq!(story.commands(G1).count(), 0);
    story.end();
}

#[test]
fn a_takeover_beside_a_restart_waits_for_no_disk() {
    let (mut story, _) = one_dead_and_one_restarted(Setup::default());
    story.inject_at(&[B, C], Fault::DiskStall);
    story.wait(3_000);
    assert!(story.gap() < ms(2_000), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_takeover_waits_for_no_disk_if_the_holder_dies_when_the_standby_has_only_its_sync_left() {
    for hung in [&[C][..], &[B, C], &[A, B, C]] {
        for dies_after in (100..3_200).step_by(300) {
            let mut story = Story::steady(Setup::default(), 0);
            story.forget();
            story.wait(1_000);
            story.restart(&[C]);
            let disks_hang = story.inject_at(hung, Fault::DiskStall);
            story.wait(dies_after);
            let a_is_down = story.inject(Fault::PowerCut(A));
            story.wait(3_000);
            let gap = story.gap();
            assert!(gap < ms(2_000), "{hung:?}, at {dies_after} ms: {gap:?}");
            assert_eq!((story.holder(), story.world.read(copy(C))), (Some(B), None));

            story.heal([disks_hang, a_is_down].concat());
            story.expect_all(Standing::Serving);
            story.save(C);
            story.end();
        }
    }
}

/// How long output stops when a survivor dies, at the worst of several moments. C has been asking for B's vote
/// for `asked_for`, and the link between them is down from 1 s after the death until 1.7 s.
fn longest_gap_after_a_survivor(asked_for: u64) -> Duration {
    let gap = |later| {
        let (mut story, _) = a_survivor_that_lacks_a_write(3);
        story.restart(&[B]);
        story.forget();
        story.wait(3_000);
        story.reconnect();
        story.part(&[A], &[B, C]);
        story.wait(asked_for + later);
        story.kill(&[A]);
        story.wait(1_000);
        let spell = story.part(&[B], &[C]);
        story.wait(700);
        story.heal(spell);
        story.wait(1_500);
        assert_eq!(story.holder(), Some(C));
        let gap = story.gap();
        story.end();
        gap
    };
    (0..800).step_by(50).map(gap).max().unwrap()
}

#[test]
fn a_dead_survivor_is_replaced_in_time_however_long_its_successor_has_been_asking() {
    let [fresh, weary] = [0, 10_000].map(longest_gap_after_a_survivor);
    assert!(fresh < ms(2_000), "{fresh:?}");
    assert!(weary < ms(2_000), "output was late: {weary:?}");
}

/// Both stand-ins must answer, and each lost datagram used to cost 400 ms.
#[test]
fn a_dead_survivor_is_replaced_in_time_on_a_lossy_line_of_four() {
    let mut gaps = over_seeds(60, |seed| {
        let setup = Setup { copies: 4, encodes: false, ..Setup::default() };
        let mut story = Story::steady(setup, seed);
        story.part(&[B, C, D], &[A, G1, G2]);
        story.save(B);
        story.make_survivor(A);
        story.restart(&[B, D]);
        story.wait(3_000);
        story.reconnect();
        story.part(&[A], &[B, C, D]);
        story.inject(Fault::Network(Conditions::LOSSY));
        story.wait(7_000 + seed * 13 % 800);
        story.kill(&[A]);
        story.darkest(&[G1, G2])
    });
    gaps.retain(|&gap| gap >= ms(2_000));
    assert_eq!(gaps, []);
}

/// A has missed a write, and nothing has been driven for some seconds. It then gets B's vote, and none of its points.
/// Returns for how long it drives on the older setting.
fn driven_on_a_superseded_setting(has_had_a_token: bool) -> Duration {
    let mut story = Story::steady(Setup::default(), 0);
    let apart = story.part(&[B, C], &[A, G1, G2]);
    let saved = story.save(B);
    if has_had_a_token {
        story.make_survivor(A);
    }
    story.kill(&[C]);
    story.wait(62_000);
    assert_eq!(story.holder(), None);

    story.part(&[B], &[G1, G2]);
    story.plane = Some(Plane::Points);
    story.part(&[A], &[B]);
    story.heal(apart);
    let mut driven = Duration::ZERO;
    for _ in 0..350 {
        story.wait(100);
        if story.epoch_at(G1).is_some() && station_at(&story, G1) != saved {
            driven += ms(100);
        }
    }
    story.end();
    driven
}

#[test]
fn a_majority_that_cannot_exchange_points_does_not_go_on_with_a_survivors_superseded_settings() {
    assert_eq!(driven_on_a_superseded_setting(false), Duration::ZERO);
    let driven = driven_on_a_superseded_setting(true);
    assert!(driven.is_zero(), "it drove on a superseded setting for {driven:?}");
}

/// Reconnects everything but the points of these copies, which exchange none with any other. Nothing may be
/// driven without the saved write, and once their points pass too, output must soon follow.
fn end_without_superseded_output(mut story: Story, saved: f64, apart: &[NodeId]) {
    story.reconnect();
    story.plane = Some(Plane::Points);
    for &copy in apart {
        story.part(&[copy], &Vec::from_iter(story.copies().into_iter().filter(|&it| it != copy)));
    }
    for _ in 0..100 {
        story.wait(50);
        let is_majoritys = story.epoch_at(G1).is_some_and(|epoch| !epoch.is_token());
        assert!(!is_majoritys || station_at(&story, G1) == saved, "the setting is superseded");
    }
    story.reconnect();
    story.within(2_000, |story| story.epoch_at(G1).is_some() && station_at(story, G1) == saved);
    story.end();
}

#[test]
fn a_holder_of_five_does_not_go_on_with_a_survivors_settings_if_both_may_lack_a_write() {
    let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, 0);
    story.part(&[C, D, E], &[A, B, G1, G2]);
    story.part(&[A], &[B]);
    let saved = story.save(C);
    story.make_survivor(A);
    story.kill(&[A, E]);
    story.wait(5_000);
    end_without_superseded_output(story, saved, &[B, C, D]);
}

/// B saves a write, and dies in the instant that it says so.
fn save_and_die(story: &mut Story) -> f64 {
    let call = story.write_at(B);
    assert!(story.await_answer(call).saved().is_some());
    story.kill(&[B]);
    call.value()
}

#[test]
fn no_holder_follows_a_survivor_without_a_write_whose_writer_died_as_it_was_saved() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B, C], &[A, G1, G2]);
    let saved = save_and_die(&mut story);
    story.make_survivor(A);
    story.wait(61_000);
    end_without_superseded_output(story, saved, &[A]);
}

/// A drives under a token, and exchanges points with B, but no votes.
fn a_survivor_that_helps_to_save_writes() -> Story {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[C], &[A, B, G1, G2]);
    let apart = story.part(&[B], &[A, G1, G2]);
    story.make_survivor(A);
    story.plane = Some(Plane::Lease);
    story.part(&[B], &[A, G1, G2]);
    story.plane = None;
    story.heal(apart);
    story.wait(2_000);
    story
}

#[test]
fn no_holder_follows_a_survivor_without_a_write_which_that_helped_to_save_under_its_token() {
    let mut story = a_survivor_that_helps_to_save_writes();
    let saved = save_and_die(&mut story);
    story.wait(40_000);
    story.restart(&[A]);
    story.wait(3_000);
    end_without_superseded_output(story, saved, &[]);
}

#[test]
fn a_failed_write_that_a_survivor_holds_in_doubt_never_replaces_the_next_one() {
    // The next comes before the survivor would use the failed one, or after it has.
    for pause in [0, 3_000] {
        let mut story = a_survivor_that_helps_to_save_writes();
        let failed = story.write_at(B);
        story.the_moment(100, |story| story.status(A).pending == 1);
        story.part(&[B], &[A]);
        assert!(story.await_answer(failed).saved().is_none());
        story.wait(pause);
        let next = story.write_at(A).value();
        story.within(300, |story| station_at(story, G1) == next);
        for step in 0..200 {
            if step == 100 {
                story.reconnect();
            }
            story.wait(50);
            assert_eq!(station_at(&story, G1), next);
        }
        story.end();
    }
}

#[test]
fn a_write_that_failed_before_the_token_does_not_keep_stand_ins_from_replacing_its_survivor() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B, C], &[A, G1, G2]);
    let call = story.write_at(B);
    story.the_moment(100, |story| story.status(C).pending == 1);
    story.part(&[B], &[C]);
    assert!(story.await_answer(call).saved().is_none());
    story.make_survivor(A);
    story.restart(&[B]);
    story.forget();
    story.wait(3_000);
    story.kill(&[A]);
    story.reconnect();
    story.wait(4_000);
    assert_eq!(story.holder(), Some(C));
    assert!(story.gap() < ms(2_000), "{:?}", story.gap());
    story.end();
}
