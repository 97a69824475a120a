//! Where a survivor's writes, and those that a reseed gave up, stand against later ones.

use baton_points::{Event, Request, Standing, Waiting};

use super::clients::*;
use super::*;

fn line(copies: u8) -> Story {
    let mut story = Story::serving(small(copies));
    story.plane = None;
    story
}

impl Story {
    fn write_as_survivor(&mut self, survivor: NodeId) -> f64 {
        let (value, answer) = self.write(survivor, &[self.recipe(0)]);
        assert!(!answer.unwrap().saved);
        value
    }

    /// A and B save some writes while C is cut off. Then B loses its disk, and A is away.
    fn lose_all_but_c(&mut self, away: impl FnOnce(&mut Self)) {
        self.part(&[C], &[A, B]);
        for _ in 0..20 {
            self.save(A);
        }
        self.wait(500);
        self.inject(Fault::PowerCut(B));
        self.world.damage(B, Damage::Empty);
        self.reconnect();
        away(self);
        // Or else a reseed would have the last write from their states.
        self.restart(&[G1, G2]);
        self.start(&[B]);
    }

    /// A blackout, in which the gateways forget control's settings too.
    fn reseed_from_c_while_a_is_down(&mut self) {
        self.lose_all_but_c(|story| {
            story.inject(Fault::PowerCut(A));
        });
        self.reseed_from_c();
    }

    /// After a blackout, from A.
    fn reseed_without_c(&mut self) {
        self.start(&[A, B, G1, G2]);
        self.wait(2_000);
        self.survive(A, true);
        self.expect(B, Standing::Serving);
        self.within(10_000, |story| !story.status(A).surviving);
    }

    fn reseed_from_c(&mut self) {
        self.wait(2_000);
        self.survive(C, true);
        self.expect(B, Standing::Serving);
        self.within(10_000, |story| !story.status(C).surviving);
        self.wait(10_000);
        assert_eq!(self.world.last_accepted(gateway(G1)).unwrap().station, 0.0);
    }
}

#[test]
fn a_survivors_write_gives_way_to_one_saved_as_soon_as_the_majority_is_back() {
    let mut story = line(3);
    story.part(&[C], &[A, B]);
    story.wait(UNTIL_OUT_OF_SYNC);
    story.inject_at(&[A, B], Fault::PowerCut);
    story.reconnect();
    story.survive(C, false);
    story.write_as_survivor(C);
    story.inject_at(&[C, G1, G2], Fault::PowerCut);
    story.start(&[A, B, G1]);
    story.expect(A, Standing::Serving);
    story.expect(B, Standing::Serving);
    let saved = story.save(A);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn a_survivors_write_gives_way_to_one_saved_by_a_majority_that_never_heard_of_its_token() {
    let mut story = line(3);
    story.part(&[A, B], &[C, G1, G2]);
    story.survive(C, false);
    for _ in 0..20 {
        story.write_as_survivor(C);
    }
    let saved = story.save(A);
    story.reconnect();
    story.end_with_all_on(saved);
}

#[test]
fn a_survivors_write_replaces_a_saved_one_that_only_control_had_told_it_of() {
    let mut story = line(3);
    assert_eq!(story.holder_at(G1), Some(A));
    story.part(&[C], &[A, B]);
    story.save(A);
    story.wait(500);
    story.part(&[A, B], &[G1, G2]);
    story.survive(C, false);
    story.wait(500);
    let unsaved = story.write_as_survivor(C);
    story.wait(500);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, unsaved);
    story.reconnect();
    story.end_with_all_on(unsaved);
}

#[test]
fn a_second_survivors_write_replaces_the_firsts_that_it_never_saw() {
    let mut story = line(3);
    story.inject(Fault::PowerCut(A));
    story.part(&[B], &[C]);
    story.survive(C, false);
    for _ in 0..20 {
        story.write_as_survivor(C);
    }
    story.inject(Fault::PowerCut(C));
    story.restart(&[G1, G2]);
    story.wait(4_000);
    story.survive(B, false);
    let later = story.write_as_survivor(B);
    story.reconnect();
    story.start_all();
    story.end_with_all_on(later);
}

#[test]
fn a_write_saved_after_a_reseed_and_a_blackout_outranks_those_that_were_given_up() {
    let mut story = line(3);
    story.reseed_from_c_while_a_is_down();
    story.wait(UNTIL_OUT_OF_SYNC);
    story.blackout();
    story.start(&[B, C, G1]);
    story.expect(B, Standing::Serving);
    story.expect(C, Standing::Serving);
    let saved = story.save(C);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn a_write_that_a_reseed_gave_up_does_not_come_back_with_a_copy_that_was_down() {
    for has_blackout in [false, true] {
        let mut story = line(3);
        story.reseed_from_c_while_a_is_down();
        if has_blackout {
            story.blackout();
        }
        story.start_all();
        story.end_with_all_on(0.0);
    }
}

#[test]
fn a_given_up_write_does_not_come_back_with_a_copy_that_was_only_cut_off_and_then_drives() {
    let mut story = line(3);
    story.lose_all_but_c(|story| drop(story.part(&[A], &[B, C, G1, G2])));
    story.reseed_from_c();
    story.reconnect();
    story.wait(3_000);
    assert!(story.has_reported(A, &Event::MissedReseed));
    story.world.hand_over(copy(A), Some(copy(A)));
    story.within(2_000, |story| story.holder_at(G1) == Some(A));
    story.end_with_all_on(0.0);
}

#[test]
fn a_given_up_write_does_not_come_back_with_a_backup_from_before_the_reseed() {
    let mut story = line(3);
    story.lose_all_but_c(|story| {
        story.back_up(A);
        story.inject(Fault::PowerCut(A));
    });
    story.reseed_from_c();
    story.start_all();
    story.expect(A, Standing::Serving);
    story.restart_with(A, Damage::Old);
    story.end_with_all_on(0.0);
}

#[test]
fn a_given_up_write_does_not_come_back_with_an_earlier_survivor() {
    let mut story = line(3);
    story.part(&[A], &[B, C]);
    story.part(&[B], &[C]);
    story.survive(A, false);
    story.write_as_survivor(A);
    story.blackout();
    story.world.damage(B, Damage::Empty);
    story.reconnect();
    story.start(&[B, C, G1, G2]);
    story.reseed_from_c();
    story.start_all();
    story.end_with_all_on(0.0);
}

#[test]
fn a_later_survivor_keeps_its_writes_although_its_disk_knew_nothing_of_the_reseed() {
    for (has_lost_its_disk, restarts) in [(false, false), (true, false), (true, true)] {
        let mut story = line(3);
        story.reseed_from_c_while_a_is_down();
        if has_lost_its_disk {
            story.start_all();
            story.expect(A, Standing::Serving);
            story.inject(Fault::PowerCut(A));
            story.world.damage(A, Damage::Empty);
        }
        story.part(&[B, C], &[A, G1, G2]);
        story.start(&[A]);
        story.survive(A, false);
        let unsaved = story.write_as_survivor(A);
        if restarts {
            story.restart(&[A]);
        }
        story.reconnect();
        story.end_with_all_on(unsaved);
    }
}

#[test]
fn a_reseeding_token_that_no_majority_hears_of_gives_nothing_up() {
    let mut story = line(3);
    story.part(&[A, B], &[C, G1, G2]);
    story.survive(C, true);
    story.wait(3_000);
    let saved = story.save(A);
    story.reconnect();
    story.end_with_all_on(saved);
}

#[test]
fn a_write_saved_while_a_copy_returns_is_kept_however_far_the_reseed_had_come() {
    for (copies, after_ms) in
        [3, 4, 5].into_iter().flat_map(|n| [0, 3, 100, 2_000].map(|ms| (n, ms)))
    {
        let mut story = line(copies);
        let all = story.copies();
        let (away, rest) = all.split_at((all.len() - 1) / 2);
        let (seed, lost) = (rest[0], &rest[1..]);
        story.part(&[seed], &[away, lost].concat());
        story.save(A);
        story.inject_at(lost, Fault::PowerCut);
        for &node in lost.iter() {
            story.world.damage(node, Damage::Empty);
        }
        story.reconnect();
        story.part(away, &[rest, &[G1, G2]].concat());
        story.start_all();
        story.survive(seed, true);
        story.wait(after_ms);
        story.reconnect();
        let saved = (0..100).find_map(|_| {
            let (value, answer) = story.write(A, &[story.recipe(0)]);
            story.wait(30);
            answer.is_ok_and(|written| written.saved).then_some(value)
        });
        story.end_with_all_on(saved.expect("no write was saved"));
    }
}

#[test]
fn a_second_reseed_from_the_copy_that_missed_the_first_costs_no_later_write() {
    let mut story = line(3);
    story.reseed_from_c_while_a_is_down();
    story.save(C);
    story.blackout();
    story.world.damage(B, Damage::Empty);
    story.reseed_without_c();
    let saved = story.save(A);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn a_reseed_that_is_only_begun_at_the_copy_that_missed_the_first_costs_no_write() {
    let mut story = line(3);
    story.reseed_from_c_while_a_is_down();
    let saved = story.save(C);
    story.part(&[B, C], &[A, G1, G2]);
    story.start(&[A]);
    story.survive(A, true);
    story.wait(2_000);
    story.reconnect();
    story.end_with_all_on(saved);
}

impl Story {
    /// C takes a write as a survivor, and dies. B, which has missed a saved write that C had, takes the next.
    fn end_with_two_survivors(mut self, in_between: impl FnOnce(&mut Self)) {
        self.part(&[B], &[A, C]);
        self.save(C);
        self.inject(Fault::PowerCut(A));
        self.survive(C, false);
        let earlier = self.write_as_survivor(C);
        self.inject(Fault::PowerCut(C));
        in_between(&mut self);
        self.wait(4_000);
        self.survive(B, false);
        let later = self.write_as_survivor(B);
        self.reconnect();
        self.start_all();
        self.wait(10_000);
        assert_ne!(self.shown(B).0, earlier, "the earlier write has won");
        self.end_with_all_on(later);
    }

    /// A thief makes up a reseed while C is down, and C returns. Later there is a blackout, in which these
    /// nodes lose their disks, and after which C stays down.
    fn lose_disks_after_a_thiefs_reseed(&mut self, emptied: &[NodeId]) {
        self.inject(Fault::PowerCut(C));
        let made_up = Request::Survive { number: 1_000, reseed: true };
        self.world.slip_in_request(copy(A), made_up);
        self.restart(&[B]);
        self.expect(B, Standing::Serving);
        self.blackout();
        self.start_all();
        self.expect_all(Standing::Serving);

        self.blackout();
        for &node in emptied.iter() {
            self.world.damage(node, Damage::Empty);
        }
        self.start(&[A, B, G1, G2]);
        self.wait(3_000);
    }

    fn restart_b_beside_empty_gateways(&mut self) {
        self.inject_at(&[B, G1, G2], Fault::PowerCut);
        for node in [G1, G2] {
            self.world.damage(node, Damage::Empty);
        }
        self.start(&[B, G1, G2]);
        self.wait(3_000);
    }
}

#[test]
fn a_second_survivors_write_replaces_the_firsts_even_if_it_has_missed_a_saved_one() {
    line(3).end_with_two_survivors(|story| story.restart(&[G1, G2]));
}

#[test]
fn a_second_survivors_write_wins_if_it_has_restarted_and_one_gateway_has_lost_its_disk() {
    line(3).end_with_two_survivors(|story| {
        story.restart(&[B, G2]);
        story.restart_with(G1, Damage::Empty);
        story.wait(3_000);
    });
}

#[test]
fn a_second_survivors_write_wins_if_the_first_has_taken_thousands_of_writes() {
    let mut story = line(3);
    story.inject(Fault::PowerCut(A));
    story.part(&[B], &[C]);
    story.survive(C, false);
    for _ in 0..2_500 {
        story.world.write(copy(C), &[story.recipe(1)]);
        story.world.run_for(ms(1) / 4);
    }
    story.write_as_survivor(C);
    story.wait(300);
    story.inject(Fault::PowerCut(C));
    story.restart(&[G1, G2]);
    story.wait(4_000);
    story.survive(B, false);
    let later = story.write_as_survivor(B);
    story.reconnect();
    story.start_all();
    story.end_with_all_on(later);
}

#[test]
fn a_second_survivors_write_replaces_the_firsts_even_if_every_gateway_has_lost_its_disk() {
    line(3).end_with_two_survivors(Story::restart_b_beside_empty_gateways);
}

/// C has asked for a token, and the arbiter has signed it. A and C could still save a write, but not drive.
fn with_a_token_for_c() -> (Story, Token) {
    let mut story = line(3);
    story.part(&[B], &[A, C]);
    story.plane = Some(Plane::Lease);
    story.part(&[A], &[C, G1, G2]);
    story.plane = None;
    story.wait(4_000);
    let token = story.token_for(C, ms(60_000));
    (story, token)
}

/// Writes at a copy, and returns the value and its counter.
fn counted_write(story: &mut Story, at: NodeId, is_saved: bool) -> (f64, String) {
    let (value, answer) = story.write(at, &[story.recipe(0)]);
    let written = answer.unwrap();
    assert_eq!(written.saved, is_saved);
    (value, written.version.to_string()[..16].to_owned())
}

fn write_at_b_as_second_survivor(story: &mut Story) -> (f64, String) {
    story.restart_b_beside_empty_gateways();
    story.wait(4_000);
    story.survive(B, false);
    counted_write(story, B, false)
}

/// Two histories in which B, the gateways and the arbiter see the same before B's write, and A and C the
/// same before the saved one. That must win in the first, and C's write replaces it in the second.
#[test]
fn a_second_survivors_write_wins_if_the_first_has_learned_of_a_saved_write_since_its_request() {
    let (mut story, _unused) = with_a_token_for_c();
    story.part(&[A, C], &[G1, G2]);
    let (_, survivors_counter) = write_at_b_as_second_survivor(&mut story);
    let (saved, saved_counter) = counted_write(&mut story, C, true);
    story.reconnect();
    story.end_with_all_on(saved);

    let (mut story, token) = with_a_token_for_c();
    assert_eq!(counted_write(&mut story, C, true).1, saved_counter);
    story.inject(Fault::PowerCut(A));
    story.world.present(copy(C), token);
    assert_eq!(story.until(Path::Surviving), C);
    story.wait(1);
    let earlier = story.write_as_survivor(C);
    story.inject(Fault::PowerCut(C));
    assert_eq!(write_at_b_as_second_survivor(&mut story).1, survivors_counter);
    story.reconnect();
    story.start_all();
    story.wait(10_000);
    assert_ne!(story.shown(B).0, earlier, "the earlier write has won");
}

/// C saves a write to this point after it has asked for its token, takes one as a survivor, and dies. A is cut off,
/// every gateway forgets, and B takes the next. Returns the three values.
fn with_a_saved_write_between_two_survivors(point: usize) -> (Story, [f64; 3]) {
    let (mut story, token) = with_a_token_for_c();
    let (saved, answer) = story.write(C, &[story.recipe(point)]);
    assert!(answer.unwrap().saved);
    story.wait(500);
    story.part(&[A], &[B, C, G1, G2]);
    story.world.present(copy(C), token);
    assert_eq!(story.until(Path::Surviving), C);
    story.wait(1);
    assert_eq!(story.read(C, story.recipe(point)).unwrap().value, Some(saved));
    let earlier = story.write_as_survivor(C);
    assert_eq!(story.read(C, story.recipe(0)).unwrap().latest(), Some(earlier));
    story.inject(Fault::PowerCut(C));
    let (later, _) = write_at_b_as_second_survivor(&mut story);
    story.wait(300);
    (story, [saved, earlier, later])
}

/// The first point's values that G1 is given over some seconds, and those that A shows, each without repeats.
fn driven_and_shown(story: &mut Story, values: &mut [Vec<f64>; 2]) {
    for _ in 0..4_000 {
        values[0].extend(story.world.last_accepted(gateway(G1)).map(|last| last.station));
        values[1].extend(story.read(A, story.recipe(0)).ok().and_then(|reading| reading.value));
        values.iter_mut().for_each(Vec::dedup);
        story.wait(1);
    }
}

/// The cure would be worse. With the saved write on the same point, C has shown its own write after that one,
/// which has replaced B's before anybody could know of C's. So B's is the lowest in any fixed order.
#[test]
fn the_second_survivors_write_never_comes_back_once_it_has_been_replaced() {
    for point in [0, 1] {
        let (mut story, [saved, earlier, later]) = with_a_saved_write_between_two_survivors(point);
        let mut seen = [vec![], vec![]];
        story.reconnect();
        driven_and_shown(&mut story, &mut seen);
        let at_b = story.read(B, story.recipe(0)).unwrap().latest();
        assert_eq!(at_b, Some(if point == 0 { saved } else { later }));
        story.start_all();
        driven_and_shown(&mut story, &mut seen);
        for values in seen {
            let times = values.iter().filter(|&&value| value == later).count();
            assert!(times <= 1, "{later} came back, after {saved} or {earlier}: {values:?}");
        }
        story.end();
    }
}

#[test]
fn a_first_survivors_write_replaces_a_saved_one_that_it_saw_though_the_seconds_gave_way_to_that() {
    let mut story = line(3);
    story.part(&[B], &[A, C]);
    let saved = story.save(C);
    story.part(&[A], &[C, G1, G2]);
    story.make_survivor(C);
    assert_eq!(story.shown_at(C), Some(saved));
    let earlier = story.write_as_survivor(C);
    story.part(&[C], &[G1, G2]);
    story.restart(&[G1, G2]);
    story.make_survivor(B);
    story.write_as_survivor(B);
    story.reconnect();
    story.part(&[C], &[A, B, G1, G2]);
    story.wait(4_000);
    assert_eq!(story.read(B, story.recipe(0)).unwrap().latest(), Some(saved));
    story.reconnect();
    story.end_with_all_on(earlier);
}

/// B takes writes as a survivor. Behind a cut, A and C then save a write to this point, and C takes one as a
/// survivor, whose value is returned. Neither survivor has met a majority since.
fn two_survivors_in_order(writes: usize, point: usize, is_record_lost: bool) -> (Story, f64) {
    let mut story = line(3);
    let apart = story.part(&[A, C], &[B, G1, G2]);
    story.wait(2_000);
    if is_record_lost {
        story.token_for(B, ms(60_000));
    }
    story.survive(B, false);
    for _ in 1..writes {
        story.world.write(copy(B), &[story.recipe(0)]);
        story.world.run_for(ms(1) / 4);
    }
    story.write_as_survivor(B);
    story.wait(300);
    story.part(&[B], &[A, C, G1, G2]);
    assert!(story.write(C, &[story.recipe(point)]).1.unwrap().saved);
    story.part(&[A], &[C, G1, G2]);
    story.heal(apart);
    story.wait(4_000);
    let mut terms = story.world.petition(copy(C), ms(60_000), false).unwrap();
    if is_record_lost {
        terms.number = 1;
    }
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    assert_eq!(story.until(Path::Surviving), C);
    story.wait(1);
    let later = story.write_as_survivor(C);
    (story, later)
}

/// Joins two copies alone for long enough to save what they hold.
fn let_meet(story: &mut Story, copies: [NodeId; 2]) {
    story.reconnect();
    let rest = story.nodes().into_iter().filter(|node| !copies.contains(node));
    story.part(&copies, &Vec::from_iter(rest));
    story.wait(4_000);
}

#[test]
fn a_second_survivor_does_not_give_way_to_a_first_that_has_counted_further_into_its_gap() {
    let (mut story, later) = two_survivors_in_order(2_500, 1, false);
    let_meet(&mut story, [A, B]);
    story.reconnect();
    story.end_with_all_on(later);
}

#[test]
fn a_first_survivor_does_not_replace_later_writes_if_tokens_were_numbered_afresh_since() {
    let (mut story, later) = two_survivors_in_order(1, 0, true);
    let_meet(&mut story, [A, C]);
    story.reconnect();
    story.end_with_all_on(later);
}

#[test]
fn a_reseed_that_a_thief_made_up_does_not_outrank_a_later_one_from_an_empty_disk() {
    for emptied in [&[A, B][..], &[A, B, G1], &[A, G1, G2], &[B, G1, G2]] {
        let mut story = line(3);
        story.lose_disks_after_a_thiefs_reseed(emptied);
        story.reseed_without_c();
        let saved = story.save(A);
        story.start_all();
        story.wait(10_000);
        assert_eq!(story.shown(A).0, saved, "a saved write is gone");
    }
}

#[test]
fn if_no_node_that_runs_could_remember_a_reseed_the_next_waits_for_the_absent_copy() {
    for is_replaced in [false, true] {
        let mut story = line(3);
        story.lose_disks_after_a_thiefs_reseed(&[A, B, G1, G2]);
        story.survive(A, true);
        assert_eq!(story.expect_stuck(B), Waiting::Copies(ids(&[C])));
        assert_eq!((story.status(A).surviving, story.holder_at(G1)), (true, None));
        if is_replaced {
            story.world.damage(C, Damage::Empty);
        }
        story.start_all();
        story.expect_all(Standing::Serving);
        story.within(10_000, |story| !story.status(A).surviving);
        let saved = story.save(A);
        story.wait(10_000);
        story.assert_that_all_show(saved);
    }
}

/// A reseed after the loss of every disk can tell how far counters have leapt only by the count of tokens.
#[test]
fn to_replace_a_disk_after_a_reseed_and_a_token_makes_no_counter_leap() {
    let mut story = line(3);
    story.reseed_from_c_while_a_is_down();
    story.save(C);
    story.inject(Fault::PowerCut(B));
    story.survive(C, false);
    story.start_all();
    story.expect_all(Standing::Serving);
    let highest_digits = |story: &mut Story| {
        story.write(A, &[story.recipe(0)]).1.unwrap().version.to_string()[..4].to_owned()
    };
    let before = highest_digits(&mut story);
    story.inject(Fault::PowerCut(B));
    story.world.damage(B, Damage::Empty);
    let cut = story.part(&[B], &[A, C]);
    story.start_all();
    story.wait(500);
    story.heal(cut);
    story.expect(B, Standing::Serving);
    assert_eq!(highest_digits(&mut story), before);
}
