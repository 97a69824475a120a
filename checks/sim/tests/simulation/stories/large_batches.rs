//! No run of batches that are too large for a datagram starves catching up, or control.

use baton_points::{Quality, Standing};
use baton_sim::CallId;

use super::*;

const FIVE_MS_APART: Conditions = Conditions { latency: ms(5), ..Conditions::HEALTHY };
/// Just too many values for a datagram.
const BATCH: usize = 100;
const CLIENTS: usize = 32;

/// A line whose clients each begin a batch as soon as their last is saved.
struct Storm {
    story: Story,
    at: &'static [NodeId],
    calls: [Option<CallId>; CLIENTS],
    begun: usize,
}

impl Storm {
    /// Every written point has a value first, so a whole snapshot is long.
    fn at(at: &'static [NodeId], setup: Setup) -> Self {
        let mut story = Story::driven(Setup { encodes: false, ..setup });
        for points in story.world.writable_points().chunks(4_000) {
            assert!(story.write(A, points).1.is_ok());
        }
        story.inject(Fault::Network(FIVE_MS_APART));
        let mut storm = Self { story, at, calls: [None; CLIENTS], begun: 0 };
        storm.lasts(2_000, |_| false);
        storm
    }

    /// Writes until a condition holds, and says whether it came to.
    fn lasts(&mut self, millis: u64, mut until: impl FnMut(&mut Story) -> bool) -> bool {
        let recipe = self.story.world.writable_points().split_off(4);
        (0..millis).any(|_| {
            let world = &mut self.story.world;
            for (call, &at) in self.calls.iter_mut().zip(self.at.iter().cycle()) {
                if call.is_none_or(|call| world.answer(call).is_some()) {
                    self.begun += 1;
                    *call = Some(world.write(copy(at), &recipe[self.begun % 9 * BATCH..][..BATCH]));
                }
            }
            self.story.wait(1);
            until(&mut self.story)
        })
    }
}

fn with_recipes() -> Setup {
    Setup { recipe_points: 500, ..Setup::default() }
}

#[test]
fn every_copy_stays_current_under_a_storm_of_large_batches() {
    let is_stale =
        |story: &mut Story| [A, B, C].iter().any(|&it| story.shown(it).1 != Quality::Good);
    assert!(!Storm::at(&[A, B, C], with_recipes()).lasts(5_000, is_stale));
}

#[test]
fn a_restarted_copy_serves_under_a_storm_of_large_batches() {
    let mut storm = Storm::at(&[A, B], with_recipes());
    storm.story.restart(&[C]);
    assert!(storm.lasts(5_000, |story| story.status(C).standing == Standing::Serving));
}

#[test]
fn a_copy_that_begins_to_fetch_from_a_follower_serves_under_a_storm_of_large_batches() {
    let mut storm = Storm::at(&[B, C], with_recipes());
    let leader = storm.story.status(A).leader.unwrap().into();
    let restarted = if leader == A { B } else { A };
    storm.story.restart(&[restarted]);
    let cut = storm.story.part(&[restarted], &[leader]);
    storm.lasts(500, |_| false);
    storm.story.heal(cut);
    assert!(storm.lasts(5_000, |story| story.status(restarted).standing == Standing::Serving));
}

#[test]
fn an_empty_disk_refills_under_a_storm_of_large_batches() {
    let setup = Setup { gateways: 4, recipe_points: 9_999, ..Setup::default() };
    let mut storm = Storm::at(&[A, B], setup);
    storm.story.restart_with(C, Damage::Empty);
    assert!(storm.lasts(15_000, |story| story.status(C).standing == Standing::Serving));
}

/// Starting gateways get two leases, and then the promised 2 s begin.
const LONGEST_DARKNESS: Duration = ms(5_000);

/// The power fails so long after every copy of five began so many recipes of so many points.
fn darkness_after(millis: u64, recipes: usize, points: u32, seed: u64) -> Duration {
    darkness_on_a_line_of(points, millis, recipes, points as usize, seed)
}

/// The same with so many written points, which the recipes take in turn.
fn darkness_on_a_line_of(
    all: u32,
    millis: u64,
    recipes: usize,
    points: usize,
    seed: u64,
) -> Duration {
    let recipe_points = all / 2 - 1;
    let setup = Setup { copies: 5, recipe_points, encodes: false, ..Setup::default() };
    let mut story = Story::seeded(setup, seed);
    story.wait(3_000);
    story.inject(Fault::Network(Conditions::congested(230_000.0)));
    story.wait(3_000);
    let all = story.world.writable_points();
    for (at, recipe) in story.copies().repeat(recipes).into_iter().zip(all.chunks(points).cycle()) {
        story.world.write(copy(at), recipe);
    }
    story.wait(millis);
    story.restart(&story.nodes());
    let started = story.world.now();
    story.wait(300);
    story.within(30_000, |story| [G1, G2].iter().all(|&at| story.holder_at(at).is_some()));
    story.world.now() - started
}

#[track_caller]
fn assert_none_is_too_long(darkness: &[Duration]) {
    assert!(
        darkness.iter().all(|&dark| dark < LONGEST_DARKNESS),
        "dark for too long: {darkness:?}"
    );
}

fn assert_driven_in_time_after_a_blackout(recipes: usize, points: u32, seeds: u64) {
    assert_none_is_too_long(&over_seeds(seeds, |seed| darkness_after(300, recipes, points, seed)));
}

#[test]
fn recipes_that_a_blackout_interrupts_do_not_keep_the_line_dark() {
    assert_driven_in_time_after_a_blackout(1, 2_400, 24);
    assert_driven_in_time_after_a_blackout(1, 3_600, 24);
}

#[test]
fn more_interrupted_recipes_than_the_network_carries_do_not_keep_the_line_dark() {
    assert_driven_in_time_after_a_blackout(3, 5_000, 12);
}

#[test]
fn no_number_of_smaller_interrupted_writes_keeps_the_line_dark() {
    assert_driven_in_time_after_a_blackout(30, 500, 6);
    assert_driven_in_time_after_a_blackout(200, 80, 6);
}

#[test]
fn saved_recipes_that_have_yet_to_reach_every_copy_do_not_keep_the_line_dark() {
    assert_none_is_too_long(&over_seeds(24, |seed| darkness_after(1_000, 3, 5_000, 93 + seed)));
}

#[test]
fn saved_recipes_that_are_each_for_other_points_do_not_keep_the_line_dark() {
    let dark = |seed| darkness_on_a_line_of(20_000, 1_000, 3, 5_000, 649 + seed);
    assert_none_is_too_long(&over_seeds(12, dark));
}

/// How many are saved, if so many clients write so many points each at one moment.
fn saved_of(story: &mut Story, clients: usize, points: usize) -> usize {
    let recipe = story.world.writable_points();
    let calls = Vec::from_iter((0..clients).map(|_| story.world.write(copy(B), &recipe[..points])));
    story.wait(2_000);
    let is_saved = |&call: &CallId| story.world.answer(call).is_some_and(|it| it.saved().is_some());
    calls.into_iter().filter(is_saved).count()
}

#[test]
fn many_clients_writes_are_all_saved_on_slow_disks() {
    for (clients, points) in [(64, 100), (300, 50)] {
        let mut story = Story::driven(Setup { sync_time: ms(150), ..with_recipes() });
        story.inject(Fault::Network(FIVE_MS_APART));
        assert_eq!(saved_of(&mut story, clients, points), clients);
    }
}

#[test]
fn many_clients_writes_are_all_saved_where_the_copies_are_far_apart() {
    let mut story = Story::driven(Setup { sync_time: ms(150), ..with_recipes() });
    story.inject(Fault::Network(Conditions { latency: ms(25), ..Conditions::HEALTHY }));
    // It takes the copies a while to learn the round trip.
    story.wait(2_000);
    for _ in 0..10 {
        story.save(B);
    }
    let saved = saved_of(&mut story, 64, BATCH);
    assert_eq!(saved, 64, "some writes have failed");
}

const FAR_APART: Conditions = Conditions { latency: ms(25), ..Conditions::HEALTHY };

/// A line whose disks take up to 150 ms to sync, and whose copies have written nothing on this network.
fn on_slow_disks(setup: Setup, network: Conditions, seed: u64) -> Story {
    let mut story = Story::seeded(Setup { sync_time: ms(150), encodes: false, ..setup }, seed);
    story.wait(6_000);
    story.inject(Fault::Network(network));
    story.wait(2_000);
    story
}

#[test]
fn large_and_small_writes_are_all_saved_by_distant_copies_on_a_busy_network() {
    for network in [FAR_APART, Conditions { latency: FAR_APART.latency, ..Conditions::BUSY }] {
        for (clients, points) in [(64, BATCH), (300, 50)] {
            let saved =
                |seed| saved_of(&mut on_slow_disks(with_recipes(), network, seed), clients, points);
            assert_eq!(over_seeds(12, saved), [clients; 12]);
        }
    }
}

const FARTHER: Conditions = Conditions { latency: ms(50), ..FAR_APART };

#[test]
fn hundreds_of_writes_that_each_fill_a_datagram_are_all_saved() {
    for network in [FAR_APART, FARTHER] {
        let saved = saved_of(&mut on_slow_disks(with_recipes(), network, 0), 450, 80);
        assert_eq!(saved, 450, "some writes have failed");
    }
}

/// After some seconds the copies take it that the link may be narrow, though not all at the same time.
#[test]
fn many_writes_are_all_saved_on_a_link_that_jitters_and_loses_nothing() {
    let saved = over_seeds(48, |seed| {
        let sync_time = ms([2, 40][seed as usize % 2]);
        let mut story = Story::seeded(Setup { sync_time, encodes: false, ..with_recipes() }, seed);
        story.wait(3_000);
        story.inject(Fault::Network(Conditions { delay: ms(60), ..Conditions::HEALTHY }));
        story.wait(9_000);
        saved_of(&mut story, 300, 50)
    });
    assert_eq!(saved, [300; 48]);
}

#[test]
fn many_writes_are_all_saved_if_they_come_to_two_copies_at_once() {
    let mut story = on_slow_disks(with_recipes(), FARTHER, 0);
    let recipe = story.world.writable_points();
    for _ in 0..400 {
        story.world.write(copy(A), &recipe[100..180]);
    }
    let saved = saved_of(&mut story, 400, 80);
    assert_eq!(saved, 400, "some writes have failed");
}

/// No write replaces another here, so each must reach every copy.
#[test]
fn a_burst_for_many_points_does_not_keep_the_line_dark_at_however_many_copies_it_came() {
    for (writers, writes, points) in [(5, 200, 80), (5, 1_000, 8), (1, 450, 80), (1, 1_000, 4)] {
        assert_none_is_too_long(&over_seeds(3, |seed| {
            let setup = Setup { copies: 5, recipe_points: 9_999, ..Setup::default() };
            let mut story = on_slow_disks(setup, FARTHER, seed);
            let (all, turns) =
                (story.world.writable_points(), story.copies()[..writers].repeat(writes));
            for (at, recipe) in turns.into_iter().zip(all.chunks(points).cycle()) {
                story.world.write(copy(at), recipe);
            }
            story.wait(700);
            story.restart(&story.nodes());
            story.wait(300);
            let is_driven = |it: &mut Story| [G1, G2].iter().all(|&at| it.holder_at(at).is_some());
            ms(300) + story.within(30_000, is_driven)
        }));
    }
}

#[test]
fn writes_that_await_slow_disks_do_not_keep_the_line_dark_after_a_blackout() {
    let (congested, farther) =
        (Conditions::congested(230_000.0), Conditions { latency: ms(50), ..FAR_APART });
    for (network, millis, writes, points) in [
        (congested, 300, 200, 80),
        (FAR_APART, 300, 200, 80),
        (farther, 1_000, 7, 5_000),
        (farther, 1_000, 200, 80),
    ] {
        let darkness = over_seeds(6, |seed| {
            let setup = Setup { copies: 5, recipe_points: points / 2 - 1, ..Setup::default() };
            let mut story = on_slow_disks(setup, network, seed);
            let recipe = story.world.writable_points();
            for at in story.copies().repeat(writes) {
                story.world.write(copy(at), &recipe);
            }
            story.wait(millis);
            story.restart(&story.nodes());
            story.wait(300);
            let is_driven = |it: &mut Story| [G1, G2].iter().all(|&at| it.holder_at(at).is_some());
            ms(300) + story.within(30_000, is_driven)
        });
        assert!(darkness.iter().all(|&dark| dark < LONGEST_DARKNESS), "{darkness:?}");
    }
}

#[test]
fn recipes_take_turns_and_a_single_write_waits_for_none() {
    let mut story = Story::driven(Setup { recipe_points: 2_499, ..Setup::default() });
    story.inject(Fault::Network(FIVE_MS_APART));
    let recipe = story.world.writable_points();
    let recipes = [(); 4].map(|()| story.world.write(copy(B), &recipe));
    let single = story.world.write(copy(B), &[recipe[0]]);
    let is_saved =
        |story: &Story, call| story.world.answer(call).is_some_and(|it| it.saved().is_some());
    story.within(50, |story| is_saved(story, single));
    assert!(story.status(B).pending <= 1);
    story.within(1_000, |story| recipes.iter().all(|&call| is_saved(story, call)));
    story.end();
}
