//! A copy stays dead, and the line goes on without it through whatever befalls the rest.

use baton_points::{Error, Standing};

use super::clients::*;
use super::*;

impl Story {
    pub(super) fn out_of_sync(&mut self, at: NodeId) -> Vec<CopyId> {
        self.status(at).out_of_sync.iter().collect()
    }

    /// Within 5 s, a majority drives every gateway that runs, and each of its copies has this value and saves another.
    #[track_caller]
    fn expect_to_resume(&mut self, living: &[NodeId], saved: f64) -> f64 {
        let (copies, gateways): (Vec<NodeId>, Vec<_>) =
            living.iter().partition(|it| matches!(it, NodeId::Copy(_)));
        let began = self.world.now();
        self.forget();
        self.within(5_000, |story| {
            let is_driven = |&at: &NodeId| story.commands(at).any(|(_, epoch)| !epoch.is_token());
            gateways.iter().filter(|it| is_driven(it)).count()
                >= story.world.line().sections().count()
                && copies.iter().all(|&it| story.status(it).standing == Standing::Serving)
                && copies.iter().all(|&it| story.readiness(it) == baton_lease::Readiness::Voting)
                && story.holder().is_some()
        });
        for &it in copies.iter() {
            assert_eq!(self.shown(it).0, saved);
        }
        let saved = copies.iter().fold(saved, |_, &it| self.save(it));
        assert!(self.world.now() - began < ms(5_000));
        println!("resumed after {:?}", self.world.now() - began);
        self.wait(2_000);
        assert!(self.holder().is_some());
        saved
    }
}

/// Each living copy reboots, and then loses its disk. Then the power fails: by itself, and with a bad disk.
fn outlives(setup: Setup, dead: &[NodeId]) {
    let mut story = Story::steady(setup, 0);
    let line = story.world.line().clone();
    let (dead_nodes, living): (Vec<_>, Vec<_>) = (story.nodes().into_iter())
        .partition(|&node| dead.iter().any(|&it| line.host_of(it) == line.host_of(node)));
    let copies = Vec::from_iter(story.copies().into_iter().filter(|it| living.contains(it)));
    story.back_up(copies[0]);
    story.inject_at(&dead_nodes, Fault::PowerCut);
    story.wait(31_000);
    assert_eq!(story.out_of_sync(copies[0]), ids(dead));
    let mut saved = story.save(copies[0]);
    for &node in &copies {
        story.restart(&[node]);
        saved = story.expect_to_resume(&living, saved);
        story.restart_with(node, Damage::Empty);
        saved = story.expect_to_resume(&living, saved);
    }
    for damage in [None, Some(Damage::Empty), Some(Damage::Old)] {
        let (before, down) = (story.epoch(), story.inject_at(&living, Fault::PowerCut));
        if let Some(damage) = damage {
            story.world.damage(copies[0], damage);
        }
        story.heal(down);
        saved = story.expect_to_resume(&living, saved);
        assert!(story.epoch() > before);
    }
    story.start_all();
    story.expect_all(Standing::Serving);
    story.within(1_000, |story| story.out_of_sync(copies[0]).is_empty());
    story.assert_that_all_show(saved);
    story.end();
}

#[test]
fn two_copies_of_three_come_back_from_reboots_lost_disks_and_blackouts() {
    for dead in [A, B, C] {
        outlives(Setup::default(), &[dead]);
    }
}

#[test]
fn a_majority_of_four_or_five_copies_comes_back_from_reboots_lost_disks_and_blackouts() {
    for (copies, dead) in [(4, &[A][..]), (5, &[E]), (5, &[A, D])] {
        outlives(Setup { copies, ..Setup::default() }, dead);
    }
}

#[test]
fn two_machines_of_a_paired_line_come_back_from_reboots_lost_disks_and_blackouts() {
    for dead in [A, B, C] {
        outlives(Setup { is_paired: true, ..Setup::default() }, &[dead]);
    }
}

#[test]
fn a_copy_that_has_caught_up_again_can_take_anothers_place() {
    let mut story = Story::steady(Setup::default(), 0);
    let dead = story.kill(&[C]);
    story.wait(29_000);
    assert_eq!(story.out_of_sync(A), []);
    story.within(2_000, |story| story.out_of_sync(A) == ids(&[C]));
    let saved = story.save(A);
    story.heal(dead);
    story.wait(2_000);
    story.kill(&[A]);
    story.expect_to_resume(&[B, C, G1, G2], saved);
    story.end();
}

#[test]
fn a_restart_after_a_token_has_ended_needs_no_copy_that_had_long_been_dead() {
    let mut story = Story::steady(Setup::default(), 0);
    story.kill(&[C]);
    story.wait(31_000);
    let saved = story.save(B);
    story.part(&[B], &[A, G1, G2]);
    story.make_survivor(A);
    story.wait(60_000);
    assert_eq!(story.holder(), None);
    story.restart(&[B]);
    story.reconnect();
    story.expect_to_resume(&[A, B, G1, G2], saved);
    story.end();
}

/// C has been cut off for long, and returns as A dies.
fn swap_a_for_c(story: &mut Story) {
    story.part(&[C], &[A, B, G1, G2]);
    story.wait(31_000);
    story.kill(&[A]);
}

// Limit: a-copy-that-is-out-of-sync-replaces-no-other
#[test]
fn beside_a_copy_that_is_out_of_sync_a_stop_is_carried_out_and_an_empty_disk_brings_writes_back() {
    use super::unsaved_halts::{START, STOP, answer_to, running, runs};
    for at in [B, C] {
        let mut story = running();
        swap_a_for_c(&mut story);
        story.reconnect();
        story.wait(40_000);
        assert!(story.holder().is_some() && runs(&mut story));
        assert_eq!(story.out_of_sync(at), ids(&[C]), "{at:?} {:?}", story.status(at));
        let unsaved = baton_sim::Answer::Failed(Error::HaltedUnsaved);
        assert_eq!(answer_to(&mut story, at, &[STOP]), unsaved);
        assert_eq!(answer_to(&mut story, at, &[START]).saved(), None);
        assert!(!runs(&mut story));

        story.world.damage(A, Damage::Empty);
        story.start_all();
        story.wait(5_000);
        assert_eq!((runs(&mut story), story.value_at(A, STOP.0)), (false, Some(0.0)));
        assert_eq!(story.out_of_sync(at), []);
        story.end();
    }
}

fn reseeded_without_a() -> Story {
    let mut story = Story::steady(Setup::default(), 0);
    let saved = story.save(B);
    swap_a_for_c(&mut story);
    story.make_survivor(B);
    story.reconnect();
    story.wait(5_000);
    assert!(story.holder() == Some(B) && story.epoch().is_token());

    let terms = story.world.petition(copy(B), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(B), token);
    story.expect_to_resume(&[B, C, G1, G2], saved);
    story
}

#[test]
fn a_majority_that_could_save_nothing_leaves_a_survivor_alone_until_that_reseeds() {
    reseeded_without_a().end();
}

/// By A's log, those two need no third. Only the gateways can tell them of the reseed.
#[test]
fn a_copy_that_missed_a_reseed_does_not_go_on_beside_an_empty_disk() {
    let mut story = reseeded_without_a();
    story.blackout();
    story.world.damage(B, Damage::Empty);
    story.start(&[A, B]);
    story.expect_stuck(A);
    story.start(&[G1, G2]);
    story.expect_stuck(A);
    story.expect_stuck(B);
}

#[test]
fn a_takeover_needs_neither_a_leader_nor_a_disk_even_at_a_voter_whose_log_missed_the_ceiling() {
    let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, 0);
    story.plane = Some(Plane::Points);
    story.part(&[E], &[A, B, C, D]);
    story.wait(31_000);
    let before = story.epoch();
    story.restart(&[A, B, C, D, G1, G2]);
    story.wait(4_000);
    assert!(story.epoch() > before.rounds_later(60_000), "they took the ceiling");

    story.inject_at(&story.copies(), Fault::DiskStall);
    let holder = story.holder().unwrap();
    story.forget();
    story.wait(200);
    story.kill(&[holder, if holder == D { C } else { D }]);
    story.wait(2_000);
    assert!(holder != E && story.holder().is_some() && story.gap() < ms(2_000));
    story.end();
}
