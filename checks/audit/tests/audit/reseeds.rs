//! A reseed excuses the loss of earlier writes, and nothing that comes after it.

use baton_audit::Promise::*;
use baton_audit::WriteAnswer::Saved;
use baton_audit::*;

use crate::story::*;

const BEFORE: (&str, f64, &str) = ("p", 1.0, "v1");
const GIVEN_UP: (&str, f64, &str) = ("p", 2.0, "v3");
const AFTER: (&str, f64, &str) = ("p", 3.0, "v4");

/// Two disks are lost at 1 s, and c reseeds the line a second later.
fn reseeded() -> Story {
    reseeded_and_driven_until(60_000)
}

fn reseeded_and_driven_until(ms: u64) -> Story {
    let mut story = Story::watched(60_000);
    story.drive("a", 8, 0..ms).write(100..110, Saved, &[BEFORE]).write(
        200..210,
        Saved,
        &[GIVEN_UP],
    );
    for copy in ["a", "b"] {
        story.fault(1_000..1_001, FaultKind::DiskLost(copy.into()));
    }
    let token = FaultKind::Token { survivor: "c".into(), without: vec![], reseed: true };
    story.fault(2_000..3_000, token);
    story
}

#[test]
fn a_reseed_excuses_the_loss_of_an_earlier_write_even_at_a_copy_that_showed_it_afterwards() {
    let mut story = reseeded();
    story.read("a", 5_000..5_001, &[GIVEN_UP]).read("a", 6_000..6_001, &[BEFORE]).settled();
    story.is_excused(G5);
    story.is_excused(G6);
}

#[test]
fn a_reseed_may_save_an_earlier_value_again_but_only_once() {
    let mut story = reseeded();
    story.read("a", 5_000..5_001, &[("p", 2.0, "v5")]).read("b", 6_000..6_001, &[("p", 2.0, "v5")]);
    story.is_excused(G5);
    story.read("a", 7_000..7_001, &[("p", 1.0, "v6")]).breaks(&[G5]);
}

#[test]
fn a_value_that_a_reseed_gave_up_does_not_return_over_a_later_write() {
    let mut story = reseeded();
    story.write(9_000..9_010, Saved, &[AFTER]);
    story.read("a", 9_100..9_101, &[("p", 2.0, "v5")]).breaks(&[G5]);
}

#[test]
fn lost_disks_excuse_nothing_until_the_reseed() {
    reseeded().read("a", 1_500..1_501, &[BEFORE]).settled().breaks(&[G5]);
}

#[test]
fn a_write_after_a_reseed_must_be_kept() {
    let mut story = reseeded();
    story.write(9_000..9_010, Saved, &[AFTER]).read("a", 9_100..9_101, &[AFTER]);
    story.read("a", 9_200..9_201, &[BEFORE]).settled().breaks(&[G5, G6]);
}

#[test]
fn a_write_after_a_reseed_must_outrank_those_that_it_gave_up() {
    reseeded().write(9_000..9_010, Saved, &[("p", 3.0, "v2")]).breaks(&[G7]);
}

#[test]
fn epochs_may_neither_fall_nor_overlap_after_a_reseed() {
    let mut story = reseeded();
    story.drive("a", 16, 9_000..9_500).drive("b", 9, 9_500..9_700);
    assert!([G1, G2].iter().all(|&promise| story.verdict(promise).broken > 0));
}

#[test]
fn output_is_owed_after_a_reseed_too() {
    let mut story = reseeded_and_driven_until(20_000);
    story.status("a", 3_000, State::Serving).status("b", 3_000, State::Serving);
    story.drive("a", 16, 23_000..60_000).breaks(&[G4]);
}

#[test]
fn most_disks_being_bad_excuses_no_falling_epoch() {
    let mut story = Story::watched(1_000);
    story.fault(300..301, FaultKind::DiskLost("a".into()));
    story.fault(300..301, FaultKind::DiskRolledBack("b".into()));
    story.drive("b", 2, 0..500).drive("a", 1, 700..1_000).breaks(&[G1, G2]);
}
