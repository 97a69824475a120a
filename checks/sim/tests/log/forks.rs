//! Reseeds. They may give up saved writes, but only aloud, and must leave one history.

use baton_log::{Event, Trust};
use baton_model::CopyId;
use baton_sim::log::{DiskFault, Plant};
use baton_sim::{Damage, ms};

use crate::steps::{SETTLE, expect_one_state, isolate, line, mute, save, status, value};

/// Only `a` has the last five writes, and it is cut off: `b` missed them, and `c` has lost them.
fn line_without_its_last_writes(damage: Damage) -> (Plant, [CopyId; 3]) {
    let (mut plant, [a, b, c]) = line();
    save(&mut plant, a, 0);
    plant.run_for(ms(500));
    isolate(&mut plant, b);
    for _ in 0..5 {
        save(&mut plant, a, 1);
    }
    plant.run_for(ms(500));
    plant.mend_links();
    isolate(&mut plant, a);
    plant.kill(c, true);
    plant.run_for(SETTLE);
    plant.damage(c, damage);
    plant.start(c);
    plant.run_for(SETTLE);
    assert_eq!((plant.leader(0), value(&plant, b, 1)), (None, 0.0));
    (plant, [a, b, c])
}

fn elect(plant: &mut Plant, copy: CopyId, trust: Trust) {
    plant.relax(copy, trust);
    plant.run_for(SETTLE);
    assert!(plant.leader(0).is_some(), "no leader is elected");
}

#[track_caller]
fn expect_fork_given_up(plant: &mut Plant, copy: CopyId) {
    plant.mend_links();
    expect_one_state(plant);
    assert_eq!(value(plant, copy, 1), 0.0, "the history that was given up is back");
    assert!(plant.has_reported(copy, Event::Forked), "saved writes are dropped without an alarm");
}

#[test]
fn a_copy_that_returns_after_a_reseed_gives_up_its_longer_log() {
    let (mut plant, [a, b, _]) = line_without_its_last_writes(Damage::Empty);
    elect(&mut plant, b, Trust::Reseed(1));
    expect_fork_given_up(&mut plant, a);
}

#[test]
fn a_copy_that_hears_a_reseed_begin_gives_up_its_longer_log() {
    let (mut plant, [a, b, _]) = line_without_its_last_writes(Damage::Empty);
    plant.mend_links();
    mute(&mut plant, a);
    elect(&mut plant, b, Trust::Reseed(1));
    expect_fork_given_up(&mut plant, a);
}

#[test]
fn a_restarted_copy_that_hears_a_reseed_begin_gives_up_its_longer_log() {
    let (mut plant, [a, b, _]) = line_without_its_last_writes(Damage::Empty);
    plant.kill(a, false);
    plant.start(a);
    plant.mend_links();
    mute(&mut plant, a);
    elect(&mut plant, b, Trust::Reseed(1));
    expect_fork_given_up(&mut plant, a);
}

/// A leader that a restarted copy asks for a view stands without a pre-vote, and cannot win beside a dead copy.
#[test]
fn a_reseed_at_a_copy_that_already_stands_gives_the_view_its_number() {
    let (mut plant, [a, b, c]) = line();
    save(&mut plant, a, 0);
    plant.kill(c, true);
    plant.kill(b, true);
    plant.damage(b, Damage::Empty);
    plant.start(b);
    plant.run_for(SETTLE);
    assert_eq!(plant.leader(0), None);
    elect(&mut plant, a, Trust::Reseed(1));
    assert_eq!(status(&plant, a).joined.reseed(), 1, "a reseed's view lacks its number");
}

#[test]
fn a_reseed_is_good_for_one_election() {
    let (mut plant, [_, b, c]) = line_without_its_last_writes(Damage::Empty);
    elect(&mut plant, b, Trust::Reseed(1));
    plant.kill(c, true);
    plant.damage(c, Damage::Empty);
    plant.start(c);
    plant.run_for(SETTLE);
    plant.relax(b, Trust::Reseed(1));
    plant.run_for(SETTLE);
    assert_eq!(plant.leader(0), None, "a reseed that was used elects again");
}

/// Its log ranks below the other's, though it goes on from that one.
#[test]
fn a_reseed_at_a_copy_that_was_put_back_and_is_still_ahead_elects() {
    let (mut plant, [a, b, c]) = line();
    save(&mut plant, a, 0);
    plant.run_for(ms(500));
    plant.kill(b, false);
    for _ in 0..5 {
        save(&mut plant, a, 1);
    }
    plant.kill(c, true);
    plant.kill(a, false);
    plant.run_for(SETTLE);
    plant.start(a);
    plant.expose_old_disk(a);
    plant.relax(a, Trust::Reseed(1));
    plant.start(b);
    plant.run_for(SETTLE * 4);
    assert!(plant.leader(0).is_some(), "no leader is elected");
    save(&mut plant, a, 2);
}

#[test]
fn a_copy_that_returns_to_an_idle_reseeded_line_does_not_keep_a_state_of_its_own() {
    let (mut plant, [a, b, _]) = line_without_its_last_writes(Damage::Old);
    elect(&mut plant, b, Trust::Reseed(1));
    plant.mend_links();
    plant.run_for(SETTLE);
    let saved = save(&mut plant, b, 2);
    expect_one_state(&mut plant);
    assert_eq!(value(&plant, a, 2), saved);
}

#[test]
fn a_copy_that_returns_to_a_reseeded_line_with_a_shorter_fork_raises_an_alarm() {
    let (mut plant, [a, b, _]) = line_without_its_last_writes(Damage::Old);
    elect(&mut plant, b, Trust::Reseed(1));
    for _ in 0..9 {
        save(&mut plant, b, 2);
    }
    expect_fork_given_up(&mut plant, a);
}

#[test]
fn a_follower_of_a_reseeded_line_takes_no_snapshot_from_a_longer_fork() {
    let (mut plant, [a, b, c]) = line_without_its_last_writes(Damage::Old);
    elect(&mut plant, b, Trust::Reseed(1));
    let saved = save(&mut plant, c, 2);
    plant.mend_links();
    plant.cut(b, a);
    plant.cut(a, b);
    plant.survey(c);
    plant.run_for(SETTLE);
    assert_eq!(value(&plant, c, 2), saved, "a write of the new history is lost");
    expect_fork_given_up(&mut plant, a);
}

/// What it once said of its own history is no word on this one.
#[test]
fn a_copy_that_was_further_on_a_fork_is_not_taken_to_know_of_later_commits() {
    let (mut plant, [a, b, c]) = line_without_its_last_writes(Damage::Old);
    elect(&mut plant, b, Trust::Reseed(1));
    save(&mut plant, b, 2);
    expect_fork_given_up(&mut plant, a);
    plant.kill(a, false);
    plant.set_disk(c, Some(DiskFault::Hung));
    let call = plant.write(b, [2]);
    plant.run_until(SETTLE, |plant| status(plant, c).tip == status(plant, b).tip);
    plant.cut(b, c);
    plant.set_disk(c, None);
    plant.run_until(SETTLE, |plant| plant.calls(0)[call].ended.is_some());
    assert!(status(&plant, c).committed < status(&plant, b).committed);
    let saved = plant.calls(0)[call].saved_after();
    assert_eq!(saved, None, "a write is called saved while one copy alone knows of its commit");
}

#[test]
fn a_follower_of_a_branch_that_has_yet_to_open_takes_no_entries_from_the_old_one() {
    let (mut plant, [a, b, c]) = line_without_its_last_writes(Damage::Old);
    plant.relax(b, Trust::Reseed(1));
    while plant.leader(0).is_none() {
        plant.run_for(ms(1) / 100);
    }
    plant.set_disk(b, Some(DiskFault::Hung));
    plant.run_for(ms(20));
    assert_eq!(status(&plant, c).joined, status(&plant, b).joined);
    plant.mend_links();
    plant.cut(b, a);
    plant.cut(a, b);
    plant.survey(c);
    plant.run_for(ms(20));
    plant.set_disk(b, None);
    expect_fork_given_up(&mut plant, a);
}

#[test]
fn a_copy_that_returns_two_branches_later_raises_an_alarm() {
    let (mut plant, [a, b, c]) = line_without_its_last_writes(Damage::Old);
    elect(&mut plant, b, Trust::Reseed(1));
    for _ in 0..9 {
        save(&mut plant, b, 2);
    }
    plant.kill(c, false);
    plant.start(c);
    plant.run_for(SETTLE);
    elect(&mut plant, b, Trust::Reseed(2));
    expect_fork_given_up(&mut plant, a);
}
