//! While a majority of copies and disks work, every copy saves writes. The plant judges all else as it runs.

use std::time::Duration;

use baton_log::Trust;
use baton_model::CopyId;
use baton_sim::log::{At, DiskFault, Load, Plant, Setup};
use baton_sim::{Conditions, Damage, ms};

/// What a healthy line sends in a second, in bytes.
const HEALTHY_RATE: f64 = 230_000.0;

fn networks() -> [Conditions; 3] {
    [Conditions::HEALTHY, Conditions::LOSSY, Conditions::congested(HEALTHY_RATE)]
}

/// A plant under the standard load, whose links have got used to their network.
fn loaded(setup: Setup, network: Conditions) -> (Plant, Load) {
    let (mut plant, mut load) = (Plant::new(setup, 1), Load::new(50.0, 300, 1));
    plant.run_for(ms(500));
    plant.set_conditions(network);
    load.run(&mut plant, ms(4_000));
    (plant, load)
}

/// Every write that begins in the next seconds, but for those of the first `grace`, is saved.
#[track_caller]
fn assert_that_writes_are_saved(plant: &mut Plant, load: &mut Load, grace: Duration) {
    let begun = plant.now() + grace;
    load.run(plant, grace + ms(3_000));
    plant.run_for(ms(2_000));
    for line in plant.everyone().filter(|it| it.copy == CopyId(0)).map(|it| it.line) {
        let calls: Vec<_> = plant.calls(line).iter().filter(|it| it.begun > begun).collect();
        assert!(calls.len() > 50);
        assert_eq!(calls.iter().find(|it| it.saved_after().is_none()).map(|it| it.answer), None);
    }
}

fn follower(plant: &Plant, nth: u8, copies: u8) -> CopyId {
    CopyId((plant.leader(0).unwrap().copy.0 + nth) % copies)
}

#[test]
fn writes_go_on_when_the_leaders_of_sixty_lines_die_at_once_behind_one_queue() {
    let (mut plant, mut load) = loaded(Setup { lines: 60, ..Setup::default() }, networks()[2]);
    let leaders: Vec<At> = (0..60).map(|line| plant.leader(line).unwrap()).collect();
    for leader in leaders {
        plant.kill(leader, true);
    }
    assert_that_writes_are_saved(&mut plant, &mut load, ms(1_000));
}

#[test]
fn writes_go_on_at_every_copy_beside_a_link_that_has_failed_either_way_or_both() {
    for (network, ways) in networks().into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        let (mut plant, mut load) = loaded(Setup::default(), network);
        let (leader, other) = (follower(&plant, 0, 3), follower(&plant, 1, 3));
        let cuts = [(1, leader, other), (2, other, leader)];
        for (_, from, to) in cuts.into_iter().filter(|it| ways & it.0 > 0) {
            plant.cut(from, to);
        }
        assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
    }
}

#[test]
fn writes_go_on_at_every_copy_while_a_minority_of_disks_hang_the_leaders_among_them() {
    for (network, copies) in networks().into_iter().flat_map(|it| [(it, 3), (it, 5)]) {
        let (mut plant, mut load) = loaded(Setup { copies, ..Setup::default() }, network);
        for nth in 0..copies / 2 {
            plant.set_disk(follower(&plant, nth, copies), Some(DiskFault::Hung));
        }
        assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
    }
}

#[test]
fn a_copy_with_a_lost_disk_is_taken_back_while_another_disk_is_full() {
    for damage in [Damage::Empty, Damage::Corrupt, Damage::Old] {
        let (mut plant, mut load) = loaded(Setup::default(), Conditions::HEALTHY);
        let (full, lost) = (follower(&plant, 1, 3), follower(&plant, 2, 3));
        plant.set_disk(full, Some(DiskFault::Full));
        plant.kill(lost, true);
        plant.damage(lost, damage);
        plant.start(lost);
        assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
        assert!(plant.replica(lost).unwrap().status().is_serving);
    }
}

#[test]
fn a_recipe_is_saved_though_its_points_are_being_written_at_every_copy() {
    for network in networks() {
        let (mut plant, mut load) = loaded(Setup { registers: 2_400, ..Setup::default() }, network);
        for copy in 0..3 {
            let recipe = plant.write(CopyId(copy), 0..2_400);
            assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
            assert!(plant.calls(0)[recipe].saved_after().is_some());
        }
    }
}

#[test]
fn a_large_batch_is_committed_though_the_only_follower_that_has_it_cannot_sync() {
    let (mut plant, mut load) = loaded(Setup::default(), Conditions::HEALTHY);
    let origin = follower(&plant, 1, 3);
    plant.set_disk(origin, Some(DiskFault::Hung));
    let batch = plant.write(origin, 0..300);
    assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
    assert!(plant.calls(0)[batch].saved_after().is_some());
}

#[test]
fn a_copy_that_was_away_for_long_catches_up_from_a_snapshot_under_load() {
    for network in networks() {
        let (mut plant, mut load) = loaded(Setup { registers: 5_000, ..Setup::default() }, network);
        let (leader, away) = (follower(&plant, 0, 3), follower(&plant, 1, 3));
        plant.kill(away, true);
        for _ in 0..12 {
            plant.write(leader, 0..2_400);
            load.run(&mut plant, ms(2_000));
        }
        plant.start(away);
        load.run(&mut plant, ms(15_000));
        assert!(plant.replica(away).unwrap().status().is_serving);
        assert_that_writes_are_saved(&mut plant, &mut load, Duration::ZERO);
    }
}

#[test]
fn with_one_copy_long_dead_the_others_come_through_a_blackout() {
    for network in networks() {
        let setup = Setup { removes_after: Some(ms(30_000)), ..Setup::default() };
        let (mut plant, mut load) = loaded(setup, network);
        let [dead, left, emptied] = [0, 1, 2].map(|nth| follower(&plant, nth, 3));
        plant.kill(dead, true);
        load.run(&mut plant, ms(33_000));
        for copy in [left, emptied] {
            plant.kill(copy, true);
        }
        plant.damage(emptied, Damage::Empty);
        for copy in [left, emptied] {
            plant.start(copy);
        }
        assert_that_writes_are_saved(&mut plant, &mut load, ms(5_000));
    }
}

#[test]
fn a_reseed_brings_back_a_line_that_lost_most_disks_and_then_the_copy_that_it_left_out() {
    for (network, copies) in networks().into_iter().flat_map(|it| [(it, 3), (it, 5)]) {
        let (mut plant, mut load) = loaded(Setup { copies, ..Setup::default() }, network);
        let (seed, absent) = (follower(&plant, 1, copies), follower(&plant, 0, copies));
        plant.kill(seed, true);
        load.run(&mut plant, ms(1_000));
        for at in plant.everyone() {
            plant.kill(at, true);
            if ![seed, absent].contains(&at.copy) {
                plant.damage(at, Damage::Empty);
            }
        }
        for at in plant.everyone().filter(|it| it.copy != absent) {
            plant.start(at);
        }
        plant.run_for(ms(3_000));
        assert_eq!(plant.leader(0), None);
        plant.relax(seed, Trust::Reseed(1));
        assert_that_writes_are_saved(&mut plant, &mut load, ms(3_000));
        plant.start(absent);
        assert_that_writes_are_saved(&mut plant, &mut load, ms(3_000));
        assert!(plant.replica(absent).unwrap().status().is_serving);
        assert_eq!(plant.replica(absent).unwrap().state(), plant.replica(seed).unwrap().state());
    }
}

#[test]
fn a_token_that_has_reseeded_the_line_excuses_no_second_election() {
    let (mut plant, _) = loaded(Setup::default(), Conditions::HEALTHY);
    let [a, b, c] = [0, 1, 2].map(CopyId);
    plant.kill(c, true);
    for is_first in [true, false] {
        for copy in [a, b] {
            plant.kill(copy, true);
        }
        plant.damage(b, Damage::Empty);
        for copy in [a, b] {
            plant.start(copy);
        }
        plant.relax(a, Trust::Reseed(1));
        plant.run_for(ms(3_000));
        assert_eq!(plant.leader(0).is_some(), is_first);
    }
}

#[test]
fn a_copy_that_must_fetch_entries_on_a_lossy_network_serves_soon_after_the_last_fault() {
    for seed in [304_242, 321_195] {
        baton_sim::log::run(seed, false);
    }
}

#[test]
fn a_leader_whose_clock_has_stopped_is_replaced() {
    for network in networks() {
        let (mut plant, mut load) = loaded(Setup::default(), network);
        let stopped = follower(&plant, 0, 3);
        plant.set_clock(stopped, -100);
        let end = plant.now() + ms(3_000);
        while plant.now() < end {
            plant.write(CopyId((stopped.0 + 1) % 3), [0]);
            plant.run_for(load.next(1).0);
        }
        assert_ne!(follower(&plant, 0, 3), stopped);
    }
}

/// Their writes alone would take more than the queue has to spare.
#[test]
fn sixty_lines_of_five_back_off_behind_a_full_queue_and_come_through_their_leaders_deaths() {
    let setup = Setup { lines: 60, copies: 5, ..Setup::default() };
    let (mut plant, mut load) = loaded(setup, networks()[2]);
    let leaders: Vec<At> = (0..60).map(|line| plant.leader(line).unwrap()).collect();
    for leader in leaders {
        plant.kill(leader, true);
    }
    assert_that_writes_are_saved(&mut plant, &mut load, ms(1_000));
}
