//! The holder stands again for each gateway that starts. That costs the other gateways nothing.

use super::*;

fn line(gateways: u8, takeover: Takeover) -> Story {
    Story::steady(Setup { gateways, takeover, has_logic: true, ..Setup::default() }, 0)
}

#[test]
fn a_gateways_reboot_on_any_disk_beside_a_dead_copy_costs_its_sibling_no_cycle() {
    let disks = [None, Some(Damage::Empty), Some(Damage::Old)];
    for takeover in [Takeover::Fence, Takeover::Wait] {
        for (damage, clock_percent) in disks.into_iter().zip([0, 10, -10]) {
            over_seeds(10, |phase| {
                let mut story = line(2, takeover);
                story.kill(&[C]);
                story.inject(Fault::ClockRate(G1, clock_percent));
                story.wait(1_000 + phase * 31);
                story.forget();
                story.wait(200);
                let down = story.inject(Fault::PowerCut(G1));
                if let Some(damage) = damage {
                    story.world.damage(G1, damage);
                }
                story.heal(down);
                story.wait(3_000);
                assert!(story.gap_at(G1) < ms(2_000), "{:?}", story.gap_at(G1));
                assert!(story.gap_at(G2) < ms(120), "{:?}", story.gap_at(G2));
                assert!(story.holder_at(G1) == Some(A) && !story.is_approximate(G1));
                story.end();
            });
        }
    }
}

#[test]
fn the_holder_meets_a_floor_only_once_a_dead_siblings_lease_has_run_out() {
    over_seeds(13, |tenths| {
        let mut story = line(3, Takeover::Fence);
        story.forget();
        story.wait(200);
        story.respawn(G1);
        story.wait(100 + tenths * 100);
        story.kill(&[G3]);
        story.within(2_000, |story| story.epoch_at(G1) >= Some(Epoch::NONE.next_era()));
        story.wait(2_000);
        assert!(story.gap_at(G2) < ms(120), "{:?} at {tenths}", story.gap_at(G2));
        story.end();
    });
}

#[test]
fn gateways_that_start_within_one_silence_share_an_era() {
    let mut story = line(4, Takeover::Fence);
    story.forget();
    story.wait(200);
    for gateway in [G1, G2, G3] {
        story.respawn(gateway);
        story.wait(400);
    }
    story.wait(3_000);
    assert_eq!((story.elections(), story.epoch()), (1, Epoch::NONE.next_era()));
    assert!(story.gap_at(G4) < ms(120) && story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_gateway_that_reaches_only_the_holder_gets_its_floor_by_way_of_it() {
    let mut story = line(1, Takeover::Fence);
    story.kill(&[C]);
    story.part(&[G1], &[B]);
    story.restart_with(G1, Damage::Empty);
    story.wait(1_000);
    story.within(1_000, |story| story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_gateway_that_keeps_restarting_beside_a_hung_disk_does_not_stop_its_sibling() {
    let mut story = line(2, Takeover::Fence);
    story.kill(&[C]);
    story.wait(1_000);
    let hung = story.inject(Fault::DiskStall(B));
    story.forget();
    story.wait(200);
    // A ceiling has room for 64 eras.
    for _ in 0..70 {
        story.respawn(G1);
        story.wait(1_700);
    }
    assert!(story.gap_at(G2) < ms(120), "{:?}", story.gap_at(G2));
    assert_eq!(story.epoch_at(G1), None);
    story.heal(hung);
    story.within(1_000, |story| story.epoch_at(G1).is_some());
}

#[test]
fn reports_of_a_gateways_last_life_do_not_hide_the_floor_of_one_with_an_empty_disk() {
    let mut story = line(2, Takeover::Fence);
    let queue = story
        .inject(Fault::Delay(Links { from: vec![G1], to: vec![A, B, C], only: None }, ms(6_000)));
    story.wait(6_000);
    story.restart_with(G1, Damage::Empty);
    story.heal(queue);
    story.within(2_000, |story| story.epoch_at(G1) >= Some(Epoch::NONE.next_era()));
    story.end();
}

#[test]
fn a_token_drives_a_gateway_whose_majority_died_after_giving_it_a_floor() {
    let mut story = line(2, Takeover::Fence);
    story.respawn(G1);
    story.wait(500);
    story.kill(&[A, B]);
    story.wait(3_000);
    let token = story.token_for(C, ms(60_000));
    story.world.present(copy(C), token);
    story.wait(3_000);
    assert_eq!([G1, G2].map(|it| story.holder_at(it)), [Some(C); 2]);
    story.end();
}

#[test]
fn a_majority_follows_the_token_that_bridged_a_machines_reboot_beside_a_dead_copy() {
    let mut story = line(2, Takeover::Fence);
    story.kill(&[C]);
    story.wait(1_000);
    story.restart(&[B, G1]);
    story.wait(5_000);
    let token = story.token_for(B, ms(8_000));
    story.world.present(copy(B), token);
    story.wait(3_000);
    assert!(story.epoch_at(G1).is_some_and(|it| it.is_token()));
    story.wait(10_000);
    assert!(story.epoch_at(G1).is_some_and(|it| !it.is_token()), "it stays dark");
    story.end();
}

#[test]
fn a_token_that_was_never_delivered_takes_no_later_one_out_of_its_era() {
    let mut story = line(1, Takeover::Fence);
    story.token_that_opens_a_generation(C, ms(1_000));
    story.wait(5_000);
    story.part(&[A, B], &[C, G1]);
    story.wait(2_500);
    story.make_survivor(C);
    let token = story.epoch();
    assert!(!token.opens_generation(), "the arbiter warns of those");
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    story.wait(4_000);
    assert!(story.epoch_at(G1) > Some(token), "{:?} after {token:?}", story.epoch_at(G1));
}

#[test]
fn a_sibling_that_a_token_left_out_is_no_witness_for_the_holders_state() {
    let mut story = line(2, Takeover::Fence);
    story.part(&[A, B], &[C, G1]);
    let isolated = story.kill(&[G2]);
    story.wait(3_000);
    story.make_survivor(C);
    story.wait(2_000);
    story.kill(&[C]);
    story.heal(isolated);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some());
    assert!(story.is_approximate(G1), "an old state passed for exact");
    story.end();
}

#[test]
fn a_token_is_above_a_generation_that_only_the_arbiter_remembers() {
    let mut story = line(1, Takeover::Fence);
    story.back_up(G1);
    story.part(&[A, B], &[C, G1]);
    story.kill(&[A]);
    story.wait(4_000);
    let first = story.token_that_opens_a_generation(C, ms(60_000));
    story.world.present(copy(C), first);
    story.within(1_000, |story| story.holder_at(G1) == Some(C));
    let first = story.epoch();
    story.kill(&[C]);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.make_survivor(B);
    assert!(story.epoch_at(G1) > Some(first), "{:?} after {first:?}", story.epoch_at(G1));
    story.end();
}

#[test]
fn a_sibling_that_ran_on_while_a_token_left_it_out_vouches_for_no_old_state() {
    let mut story = line(2, Takeover::Fence);
    story.part(&[A, B], &[C, G1]);
    story.part(&[G2], &[A, B, C, G1]);
    story.wait(3_000);
    story.make_survivor(C);
    story.wait(2_000);
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    let apart = story.part(&[G2], &[A, B]);
    story.wait(1_500);
    story.heal(apart);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some());
    assert!(story.is_approximate(G1), "an old state passed for exact");
    story.end();
}

// Limit: a-token-can-be-below-a-forgotten-era
#[test]
fn a_majority_is_below_a_forgotten_era_if_the_survivor_is_on_a_very_old_image_too() {
    let mut story = line(1, Takeover::Fence);
    story.back_up(B);
    story.back_up(G1);
    story.part(&[C], &[A, B, G1]);
    // More eras than the ceiling in the image has room for.
    for _ in 0..70 {
        story.respawn(G1);
        story.wait(2_000);
    }
    let forgotten = story.epoch();
    story.kill(&[A]);
    story.restart_with(B, Damage::Old);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(5_000);
    let token = story.token_for(B, ms(8_000));
    story.world.present(copy(B), token);
    story.wait(13_000);
    let epoch = story.epoch_at(G1).expect("it is driven");
    assert!(!epoch.is_token());
    assert!(epoch < forgotten, "{epoch:?} is above {forgotten:?}, so the limit can be narrowed");
}

/// A starting copy's question reaches the gateways just ahead of the fence, and their word to it bars that fence's date.
#[test]
fn an_era_opens_a_cycle_after_every_gateway_has_refused_its_first_fence() {
    for (is_paired, holder_dies) in [(false, false), (false, true), (true, false), (true, true)] {
        over_seeds(8, |seed| {
            let mut story = Story::seeded(Setup { copies: 5, is_paired, ..Setup::default() }, seed);
            story.wait(9_000);
            let (holder, gateways) = (story.holder().unwrap(), story.gateways());
            let (starting, era) = (story.next_after(holder), story.epoch().next_era());
            let questions = story.clog(&[starting], &gateways);
            story.cut(&story.copies(), &[starting]);
            story.respawn(starting);
            story.wait(2_000 + seed * 13);
            for &it in gateways.iter() {
                story.respawn(it);
            }
            if holder_dies {
                story.kill(&[holder]);
            }
            story.until(Path::Claimed);
            story.heal(questions);
            story.until(Path::FenceSent);
            story.wait(50);
            let has_entered = |&it: &NodeId| story.world.epoch_on_disk(it) >= Some(era);
            assert!(!gateways.iter().any(has_entered), "the fence was not refused");
            story.within(100, |story| gateways.iter().any(|&it| story.epoch_at(it) >= Some(era)));
            story.end();
        });
    }
}
