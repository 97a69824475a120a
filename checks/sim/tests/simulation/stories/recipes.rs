//! Batches of many datagrams, on networks that lose some.
//!
//! `cargo test -p baton-sim survey_of_recipes -- --ignored --nocapture` prints how long they take.

use baton_points::MAX_BATCH;
use baton_sim::{Answer, CallId};

use super::*;

const RECIPE: usize = 2_400;

/// What a line of full size sends when it is healthy, in bytes a second.
const HEALTHY_RATE: f64 = 230_000.0;

/// Each value of a batch takes this much.
const VALUE_BYTES: usize = 10;

fn named_networks() -> [(&'static str, Conditions); 4] {
    [
        ("healthy", Conditions::HEALTHY),
        ("busy", Conditions::BUSY),
        ("lossy", Conditions::LOSSY),
        ("congested", Conditions::congested(HEALTHY_RATE)),
    ]
}

/// A line of three, four or five copies that has had time to learn its network.
fn line(network: Conditions, seed: u64) -> Story {
    let (copies, recipe_points) = (3 + (seed % 3) as u8, MAX_BATCH as u32 / 2);
    let mut story = Story::steady(Setup { copies, recipe_points, ..Setup::default() }, seed);
    story.inject(Fault::Network(network));
    for _ in 0..20 {
        story.write_at(B);
        story.wait(100);
    }
    story.wait(1_000);
    story.world.take_traffic(Plane::Points);
    story.forget();
    story
}

impl Story {
    /// G1's hand station is among the points.
    fn write_recipe_at(&mut self, node: NodeId, points: usize) -> CallId {
        let all = self.world.writable_points();
        self.world.write(copy(node), &all[..points])
    }

    /// How long it takes to save, unless it fails.
    fn time_to_save(&mut self, write: CallId) -> Option<Duration> {
        let began = self.world.now();
        while self.world.answer(write).is_none() {
            self.wait(1);
        }
        self.world.answer(write).and_then(Answer::saved).map(|_| self.world.now() - began)
    }

    /// The point plane's bytes in so long, once its messages have found their way round any cut.
    fn usual_traffic_in(&mut self, millis: u64) -> usize {
        self.wait(1_000);
        self.world.take_traffic(Plane::Points);
        self.wait(millis);
        self.world.take_traffic(Plane::Points).bytes
    }

    fn all_show(&mut self, write: CallId) -> bool {
        self.copies().into_iter().all(|node| self.shown_at(node) == Some(write.value()))
    }
}

fn assert_that_a_recipe_goes_about_once(name: &str, network: Conditions, seed: u64) {
    let mut story = line(network, seed);
    story.wait(3_000);
    let usual = story.world.take_traffic(Plane::Points).bytes;
    let write = story.write_recipe_at(B, RECIPE);
    let took = story.time_to_save(write).unwrap_or_else(|| panic!("{name}, seed {seed}"));
    story.world.run_for(ms(3_000) - took);
    assert!(story.all_show(write), "{name}, seed {seed}");
    let extra = story.world.take_traffic(Plane::Points).bytes - usual;
    let each = extra / (story.copies().len() - 1);
    assert!(each < 2 * RECIPE * VALUE_BYTES, "{name}, seed {seed}: {each} bytes for each copy");
    story.end();
}

#[test]
fn a_recipe_is_saved_on_every_named_network_and_goes_to_each_copy_about_once() {
    for ((name, network), seed) in named_networks().into_iter().cycle().zip(0..48) {
        assert_that_a_recipe_goes_about_once(name, network, seed);
    }
}

/// It is rare, so this searches until the first such run.
#[test]
fn a_recipe_never_goes_to_the_holder_from_two_copies() {
    baton_known::still_fails("a-recipe-can-travel-twice", "bytes for each copy", || {
        for seed in 0..3_000 {
            let network = Conditions::congested(HEALTHY_RATE);
            assert_that_a_recipe_goes_about_once("congested", network, seed * 3);
        }
    });
}

#[test]
fn the_largest_batch_is_saved_on_a_lossy_network() {
    for seed in 0..12 {
        let mut story = line(Conditions::LOSSY, seed);
        let write = story.write_recipe_at(B, MAX_BATCH);
        assert!(story.time_to_save(write).is_some(), "seed {seed}");
        story.end();
    }
}

#[test]
fn a_copy_that_lost_its_disk_fetches_the_largest_batch_on_every_named_network() {
    for ((name, network), seed) in named_networks().into_iter().cycle().zip(0..12) {
        let mut story = line(Conditions::HEALTHY, seed);
        let write = story.write_recipe_at(B, MAX_BATCH);
        story.wait(500);
        story.inject(Fault::Network(network));
        story.restart_with(C, Damage::Empty);
        story.wait(8_000);
        assert!(story.all_show(write), "{name}, seed {seed}");
        story.end();
    }
}

#[test]
fn recipes_one_after_another_on_a_slow_link_cost_no_cycle() {
    let mut story = line(Conditions::deep_queue(HEALTHY_RATE * 1.25), 2);
    for _ in 0..10 {
        let write = story.write_recipe_at(B, MAX_BATCH);
        assert!(story.time_to_save(write).is_some());
    }
    assert!(story.gap() < ms(200), "{:?}", story.gap());
    story.end();
}

#[test]
fn recipes_one_after_another_on_a_slow_link_cost_no_cycle_in_any_draw() {
    let gaps = over_seeds(24, |draw| {
        // Each of these seeds gives five copies.
        let mut story = line(Conditions::deep_queue(HEALTHY_RATE * 1.25), 2 + 3 * draw);
        for _ in 0..10 {
            let write = story.write_recipe_at(B, MAX_BATCH);
            assert!(story.time_to_save(write).is_some());
        }
        let gap = story.gap();
        story.end();
        gap
    });
    assert!(gaps.iter().all(|&gap| gap < ms(200)), "the gaps are {gaps:?}");
}

#[test]
fn a_pending_recipe_is_not_sent_again_to_a_copy_that_holds_it() {
    let mut story = line(Conditions::HEALTHY, 0);
    story.inject_at(&[A, B, C], Fault::DiskFull);
    story.write_recipe_at(B, MAX_BATCH);
    story.wait(100);
    story.world.take_traffic(Plane::Points);
    story.world.hand_over(copy(A), Some(copy(C)));
    story.wait(1_000);
    assert_eq!(story.holder(), Some(C));
    let bytes = story.world.take_traffic(Plane::Points).bytes;
    assert!(bytes < MAX_BATCH * VALUE_BYTES, "{bytes} bytes");
    story.end();
}

#[test]
fn the_pieces_of_a_recipe_are_not_mixed_with_those_of_its_writers_last_life() {
    let mut story = Story::steady(Setup { recipe_points: 2_000, ..Setup::default() }, 0);
    // The two are of one length, and only the first has the hand station.
    let (mut first, mut second) = (story.world.writable_points(), story.world.writable_points());
    first.remove(1);
    second.remove(0);
    story.world.write(copy(B), &first);
    story.wait(6);
    story.restart(&[B]);
    story.wait(2_500);
    let second = story.world.write(copy(B), &second);
    assert!(story.time_to_save(second).is_some());
    story.wait(5_000);
    assert!(story.copies().into_iter().all(|node| story.shown_at(node) == Some(0.0)));
    story.end();
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_recipes() {
    const SEEDS: u64 = 300;
    for (name, network) in named_networks() {
        for points in [1, RECIPE, MAX_BATCH] {
            let save = |seed| {
                let mut story = line(network, seed);
                let write = story.write_recipe_at(B, points);
                story.time_to_save(write)
            };
            let mut times: Vec<_> = (0..SEEDS).filter_map(save).collect();
            times.sort();
            let at = |percent| times.get(times.len() * percent / 100);
            let (saved, p50, p99) = (times.len(), at(50), at(99));
            println!("{name}, {points} points: {saved} of {SEEDS} saved; p50 {p50:?}, p99 {p99:?}");
        }
    }
}

#[test]
fn a_copy_that_pulls_a_recipe_before_its_first_piece_has_come_gets_it_only_once() {
    let mut story = line(Conditions::HEALTHY, 0);
    story.cut(&[A], &[C]);
    let usual = story.usual_traffic_in(2_000);
    // A hears that it is behind, and nothing of the recipe itself.
    assert_eq!(story.status(A).leader, Some(copy(C)));
    let to_a = Links { from: vec![B, C], to: vec![A], only: Some(Plane::Points) };
    let narrow = story.inject(Fault::Narrow(to_a, 1_000));
    let write = story.write_recipe_at(B, RECIPE);
    story.wait(600);
    story.heal(narrow);
    story.world.take_traffic(Plane::Points);
    story.wait(2_000);
    assert!(story.all_show(write));
    let extra = story.world.take_traffic(Plane::Points).bytes - usual;
    assert!(extra < 2 * RECIPE * VALUE_BYTES, "{extra} bytes");
    story.end();
}

#[test]
fn a_copy_that_lags_every_peer_pulls_a_recipe_from_only_one() {
    let mut story = line(Conditions { latency: ms(30), ..QUIET }, 2);
    story.plane = Some(Plane::Points);
    story.cut(&[B], &[C]);
    let usual = story.usual_traffic_in(3_000);
    let cut = story.cut(&[A, B, D, E], &[C]);
    let write = story.write_recipe_at(B, RECIPE);
    story.wait(1_500);
    story.heal(cut);
    story.world.take_traffic(Plane::Points);
    story.wait(3_000);
    assert!(story.all_show(write));
    let extra = story.world.take_traffic(Plane::Points).bytes.saturating_sub(usual);
    assert!(extra < 2 * RECIPE * VALUE_BYTES, "{extra} bytes");
    story.end();
}

/// G2 has restarted and A has died, so there is no state, and control must start from the saved settings.
fn under_recipes_at(writers: &[NodeId], seed: u64) -> (Duration, Story) {
    let setup = Setup { copies: 5, recipe_points: 2_499, encodes: false, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.inject(Fault::Network(Conditions::congested(HEALTHY_RATE)));
    story.wait(2_000);
    let cuts = [story.cut(&[B], &[A, C, D, E, G1, G2]), story.cut(&[G2], &[A, C, D, E])];
    story.restart(&[G2]);
    let write_recipes = |story: &mut Story| {
        for &writer in writers.iter().cycle().take(10) {
            story.write_recipe_at(writer, 5_000);
            story.wait(300);
        }
    };
    write_recipes(&mut story);
    story.kill(&[A]);
    story.heal(cuts.concat());
    story.forget();
    write_recipes(&mut story);
    let driven = story.commands(G2).next().map_or(story.world.now(), |(t, _)| t);
    (driven - story.since, story)
}

#[test]
fn a_stream_of_recipes_does_not_keep_a_restarted_gateway_waiting_for_a_new_holder() {
    over_seeds(12, |seed| {
        let (wait, story) = under_recipes_at(&[B, C, D, E], seed);
        assert!(wait < ms(2_000), "it is late: {wait:?} with seed {seed}");
        story.end();
    });
}

/// Seed 95 was late while each copy sent that recipe whole.
#[test]
fn a_stream_of_recipes_whose_writer_dies_does_not_keep_a_restarted_gateway_waiting() {
    over_seeds(12, |seed| {
        let (wait, story) = under_recipes_at(&[A, C, D, E], 90 + seed);
        assert!(wait < ms(2_000), "it is late: {wait:?} with seed {}", 90 + seed);
        story.end();
    });
}

#[test]
fn a_spell_of_loss_in_the_middle_of_a_recipe_does_not_have_it_pulled_from_another_copy() {
    let mut story = line(Conditions { latency: ms(10), ..QUIET }, 0);
    story.plane = Some(Plane::Points);
    story.wait(2_000);
    let usual = story.world.take_traffic(Plane::Points).bytes;
    let write = story.write_recipe_at(B, MAX_BATCH);
    story.wait(80);
    let cut = story.cut(&[B], &[C]);
    story.wait(700);
    story.heal(cut);
    story.wait(1_220);
    assert!(story.all_show(write));
    let extra = story.world.take_traffic(Plane::Points).bytes - usual;
    assert!(extra < 3 * MAX_BATCH * VALUE_BYTES, "{extra} bytes for two copies");
    story.end();
}

#[test]
fn a_recipe_is_saved_beside_any_cut_link_or_copy_that_gets_no_long_datagrams() {
    for (points, victim) in [90, 100, 1_000].into_iter().flat_map(|it| [(it, A), (it, C)]) {
        let links = |from: &[NodeId], to| Links {
            from: from.into(),
            to: vec![to],
            only: Some(Plane::Points),
        };
        let narrow = Fault::Narrow(links(&[A, B, C], victim), 700);
        for fault in [Fault::Cut(links(&[B], victim)), Fault::Cut(links(&[victim], B)), narrow] {
            let mut story = line(Conditions::HEALTHY, 0);
            story.inject(fault.clone());
            let write = story.write_recipe_at(B, points);
            let took = story.time_to_save(write);
            assert!(took.is_some_and(|it| it < ms(1_000)), "{points} points, {fault:?}: {took:?}");
        }
    }
}

#[test]
fn a_stream_of_recipes_is_saved_whichever_copy_gets_no_long_datagrams() {
    over_seeds(15, |seed| {
        let mut story = line(Conditions::HEALTHY, seed);
        let mut others = story.copies();
        let victim = others.remove(seed as usize / 3 % others.len());
        let links = Links { from: others.clone(), to: vec![victim], only: Some(Plane::Points) };
        story.inject(Fault::Narrow(links, 500));
        let sizes = [100, 1, 101, 300, 60, 1, 1_000].into_iter().cycle();
        let writes =
            Vec::from_iter(others.repeat(10).into_iter().zip(sizes).map(|(at, points)| {
                story.wait(70);
                (story.write_recipe_at(at, points), points)
            }));
        for (write, points) in writes {
            assert!(story.time_to_save(write).is_some(), "seed {seed}: {points} points");
        }
    });
}

/// Seed 572 of `STORY_DRAWS=3`. It was late until its draws moved, so it proves no fix.
const LATE_SEED: u64 = (3 << 32) + 572;

fn assert_in_time_under_recipes(seed: u64) {
    let (wait, _) = under_recipes_at(&[A, C, D, E], seed);
    assert!(wait < ms(2_000), "it is late: {wait:?} with seed {seed}");
}

/// About one in 80 was late while a copy that lacked several recipes could be elected.
/// `RECIPE_SEEDS=10000` runs more of them, and so finds another [`LATE_SEED`] when the draws have moved.
#[test]
fn no_takeover_under_a_stream_of_recipes_is_late_at_a_restarted_gateway() {
    let seeds = std::env::var("RECIPE_SEEDS").map_or(800, |it| it.parse().expect("a whole number"));
    over_seeds(seeds, assert_in_time_under_recipes);
}

#[test]
fn a_restarted_gateway_is_driven_in_time_while_recipes_wait_to_be_saved() {
    assert_in_time_under_recipes(LATE_SEED);
}
