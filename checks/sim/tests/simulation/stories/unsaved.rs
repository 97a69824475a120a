//! The points of one copy under the arbiter's token.

use baton_points::{Event, Quality, Standing, Waiting};

use super::clients::*;
use super::*;

impl Story {
    /// The other copies reach each other, but neither this one nor a gateway.
    fn isolate(&mut self, survivor: NodeId) {
        let others: Vec<_> = self.copies().into_iter().filter(|&node| node != survivor).collect();
        self.plane = None;
        self.part(&[survivor], &others);
        self.plane = Some(Plane::Lease);
        self.part(&[G1, G2], &others);
        self.plane = Some(Plane::Points);
    }

    /// Waits for any lease to end, gives a copy a token, and runs until that has taken effect.
    pub(super) fn survive(&mut self, survivor: NodeId, reseed: bool) {
        self.wait(2_000);
        // The arbiter gives blank gateways only a token that reseeds. The nodes must not rely on that.
        let mut terms = self.world.petition(copy(survivor), ms(60_000), true).unwrap();
        terms.reseed = reseed;
        let token = self.world.grant(terms);
        self.world.present(copy(survivor), token);
        assert_eq!(self.until(Path::Surviving), survivor);
        self.wait(1);
    }

    fn write_unsaved(&mut self) -> f64 {
        let (value, answer) = self.write(A, &[self.recipe(0)]);
        assert!(!answer.unwrap().saved);
        let reading = self.read(A, self.recipe(0)).unwrap();
        assert_eq!((reading.unsaved, reading.quality), (Some(value), Quality::Unsaved));
        assert_ne!(reading.value, Some(value));
        assert_eq!(self.world.in_use(gateway(G1), self.recipe(0)), Some(value));
        value
    }

    /// Runs until a majority has ended A's token, and half a second more.
    fn end_the_token(&mut self) {
        self.within(5_000, |story| !story.status(A).surviving);
        self.wait(500);
    }

    fn has_reported_conflict(&self, unsaved: f64, saved: f64) -> bool {
        self.has_reported(A, &Event::Conflict { point: self.recipe(0), unsaved, saved })
    }
}

#[test]
fn a_survivors_write_is_saved_when_the_majority_returns() {
    let mut story = Story::serving(small(3));
    story.kill(&[B, C]);
    story.survive(A, false);
    let value = story.write_unsaved();
    story.start_all();
    story.expect_all(Standing::Serving);
    story.end_the_token();
    story.assert_that_all_show(value);
    story.end();
}

#[test]
fn a_survivors_write_gives_way_to_a_saved_one_that_it_never_saw_and_the_conflict_is_reported() {
    let mut story = Story::serving(small(3));
    story.isolate(A);
    let saved = (1..5).map(|_| story.save(B)).last().unwrap();
    story.survive(A, false);
    let unsaved = story.write_unsaved();
    story.reconnect();
    story.end_the_token();
    story.assert_that_all_show(saved);
    assert!(story.has_reported_conflict(unsaved, saved));
    story.end();
}

#[test]
fn a_survivor_that_returns_late_does_not_undo_what_the_majority_did_since() {
    for has_listed_it in [false, true] {
        let mut story = Story::serving(small(3));
        story.isolate(A);
        story.survive(A, false);
        let unsaved = story.write_unsaved();
        story.inject(Fault::PowerCut(A));
        if has_listed_it {
            story.reconnect();
            story.until(Path::ElectedAfterToken);
            story.wait(1);
        }
        let saved = story.save(C);
        story.reconnect();

        story.start(&[A]);
        story.wait(1_000);
        story.assert_that_all_show(saved);
        // A value that was on the list when it was replaced has had its turn.
        assert!(has_listed_it || story.has_reported_conflict(unsaved, saved));
        story.end();
    }
}

#[test]
fn a_survivor_that_never_caught_up_sees_the_plant_and_keeps_its_writes_across_a_restart() {
    // A power cut may by chance keep what was never synced.
    (0..10).for_each(a_wiped_survivor_writes_and_loses_power);
}

fn a_wiped_survivor_writes_and_loses_power(seed: u64) {
    let mut story = Story::seeded(small(3), seed).once_serving();
    story.blackout();
    story.world.damage(A, Damage::Empty);
    story.start(&[A, G1, G2]);
    story.survive(A, false);
    let reading = story.read(A, story.recipe(0)).unwrap();
    assert_eq!(
        (reading.value, reading.quality, reading.last_known),
        (None, Quality::Stale, Some(0.0))
    );
    let value = story.write_unsaved();
    story.wait(200);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, value);
    assert_eq!(story.read(A, story.world.point("T1-FT")).unwrap().quality, Quality::Unsaved);

    story.restart(&[A]);
    story.start_all();
    story.expect_all(Standing::Serving);
    story.wait(500);
    story.assert_that_all_show(value);
    story.end();
}

/// A has lost an unsaved value with its disk, has just caught up with no token, and is cut off again.
/// Returns the value that is saved, and that one, which control still uses.
fn with_a_mended_copy() -> (Story, [f64; 2]) {
    let mut story = Story::serving(small(3));
    let saved = story.save(A);
    story.isolate(A);
    story.survive(A, false);
    let unsaved = story.write_unsaved();
    story.restart_with(A, Damage::Empty);
    story.reconnect();
    story.expect(A, Standing::Serving);
    story.isolate(A);
    (story, [saved, unsaved])
}

#[track_caller]
fn ends_under_a_new_token_with(mut story: Story, value: Option<f64>, latest: f64) {
    story.survive(A, false);
    let reading = story.read(A, story.recipe(0)).unwrap();
    assert_eq!((reading.value, reading.latest()), (value, Some(latest)));
    story.wait(500);
    story.assert_in_use(&[A], "T1-HS", latest);
    story.end();
}

#[test]
fn a_wiped_survivor_that_caught_up_and_restarted_before_it_answered_does_not_go_back() {
    let (mut story, [_, in_use]) = with_a_mended_copy();
    story.restart(&[A]);
    ends_under_a_new_token_with(story, None, in_use);
}

#[test]
fn a_wiped_survivor_that_caught_up_and_was_then_long_cut_off_does_not_go_back() {
    let (mut story, [saved, in_use]) = with_a_mended_copy();
    story.world.run_for(story.world.line().timing.lease * 5);
    ends_under_a_new_token_with(story, Some(saved), in_use);
}

#[test]
fn a_mended_copy_that_has_had_no_token_answers_when_it_is_cut_off() {
    let (mut story, [saved, _]) = with_a_mended_copy();
    story.wait(2_000);
    assert_eq!(story.shown(A), (saved, Quality::Stale));
    story.end();
}

#[test]
fn only_a_token_that_says_so_lets_empty_copies_reseed() {
    let mut story = Story::serving(small(3));
    let value = story.save(A);
    story.within(100, |story| story.shown(A).0 == value);
    story.blackout();
    for node in [B, C] {
        story.world.damage(node, Damage::Empty);
    }
    story.start_all();
    story.survive(A, false);
    assert_eq!(story.expect_stuck(B), Waiting::Reseed(ids(&[B, C])));

    story.survive(A, true);
    story.expect_all(Standing::Serving);
    story.within(5_000, |story| !story.status(A).surviving);
    story.assert_that_all_show(value);
    story.save(C);
    story.end();
}

#[test]
fn a_copy_whose_disk_hangs_shows_nothing_that_it_would_lack_as_a_survivor() {
    let mut story = Story::serving(small(3));
    let kept = story.save(A);
    story.wait(200);
    let hung = story.inject(Fault::DiskStall(C));
    story.save(A);
    story.wait(5);
    assert_eq!(story.shown(C).0, kept);
    story.wait(1_000);
    assert_eq!(story.shown(C), (kept, Quality::Stale));
    assert_eq!(story.read(C, story.recipe(1)).unwrap().quality, Quality::Good);
    // Otherwise it is a matter of chance whether the save that hangs gets through as the power fails.
    let full = story.inject(Fault::DiskFull(C));
    story.blackout();
    story.heal([hung, full].concat());
    story.start(&[C, G1, G2]);
    story.survive(C, false);
    let reading = story.read(C, story.recipe(0)).unwrap();
    assert_eq!((reading.value, reading.last_known), (None, Some(kept)));
    story.end();
}

#[test]
fn a_majority_lists_the_write_of_a_survivor_that_is_heard_and_hears_no_copy() {
    let mut story = Story::serving(small(3));
    let saved = story.save(B);
    story.isolate(A);
    story.survive(A, false);
    let unsaved = story.write_unsaved();
    let is_driven =
        |story: &mut Story, value| story.world.last_accepted(gateway(G1)).unwrap().station == value;
    story.within(1_000, |story| is_driven(story, unsaved));
    story.reconnect();
    story.inject(Fault::Cut(Links { from: vec![B, C], to: vec![A], only: None }));
    story.wait(15_000);
    story.assert_listed(&[B, C], "T1-HS", [saved, unsaved]);
    story.end();
}
