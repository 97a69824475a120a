//! A line on a link of its own that loses nothing, has a quarter to spare, and buffers 1.5 s.

use baton_sim::Queue;

use super::*;

/// A line of full size whose sensors change so many times a second, some time after it got that link.
fn behind_a_deep_queue(gateways: u8, changes_per_s: usize, seed: u64) -> Story {
    let (full, share) = (Setup::full_line(), |all: u32| all / u32::from(gateways));
    let setup = Setup {
        gateways,
        more_loops: share(300) - 1,
        has_more_meters: true,
        noise_percent: 0.25,
        displayed_sensors: share(46_000),
        changes_per_scan: changes_per_s / 10 / usize::from(gateways),
        ..full
    };
    on_a_link_of_its_own(setup, seed)
}

fn on_a_link_of_its_own(setup: Setup, seed: u64) -> Story {
    let mut story = Story::seeded(setup, seed);
    story.wait(5_000);
    story.traffic_in(0);
    let rate = story.traffic_in(2_000) as f64 / 2.0 * 1.25;
    let queue = Some(Queue { rate, others: 0.0, depth: ms(1_500) });
    story.inject(Fault::Network(Conditions { queue, has_room: true, ..Conditions::HEALTHY }));
    story.forget();
    story.wait(4_000 + seed * 37 % 200);
    story
}

impl Story {
    /// The bytes that both planes have sent since this was last asked, once so much more time has passed.
    fn traffic_in(&mut self, millis: u64) -> usize {
        self.wait(millis);
        [Plane::Lease, Plane::Points].map(|plane| self.world.take_traffic(plane).bytes).iter().sum()
    }
}

#[test]
fn a_line_in_which_nothing_fails_does_not_fill_its_own_queue() {
    let runs = over_seeds(6, |seed| {
        let mut story = behind_a_deep_queue([4, 8][seed as usize % 2], 1_000, seed);
        // The link comes all at once, and may cost a takeover before its round trip is known.
        let onset = story.gap();
        story.forget();
        story.wait(10_000);
        let seen = (onset, story.elections(), story.gap());
        story.end();
        seen
    });
    let is_sound = |&(onset, elections, gap)| onset < ms(2_000) && elections == 0 && gap < ms(200);
    assert!(runs.iter().all(is_sound), "{runs:?}");
}

/// The fewer sensors change, the slower is the link, and the more the takeover's own bytes count.
#[test]
fn a_takeover_does_not_fill_the_queue_that_it_must_pass() {
    let gaps = over_seeds(12, |seed| {
        let mut story = behind_a_deep_queue([4, 8][seed as usize % 2], 200, seed);
        story.kill(&[story.owner()]);
        let gateways = story.gateways();
        story.darkest(&gateways)
    });
    assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "{gaps:?}");
}

#[test]
fn a_recipe_or_a_restart_does_not_fill_the_queue() {
    let gaps = over_seeds(12, |seed| {
        let recipe = Setup { recipe_points: 1_199, encodes: false, ..Setup::default() };
        let mut small = on_a_link_of_its_own(recipe, seed);
        small.world.write(copy(B), &small.world.writable_points());
        let mut full = behind_a_deep_queue(4, 200, seed);
        full.restart(&[full.owner()]);
        [small, full].map(|mut story| story.darkest_of(&story.gateways()))
    });
    assert!(gaps.iter().flatten().all(|&gap| gap < ms(2_000)), "output stopped for {gaps:?}");
}

/// The longest gaps after an upset on a small line, whose link is so slow that a takeover is a burst too.
/// It first gets over the link's arrival, during which it would refuse writes and keep its displays quiet.
fn assert_small_line_bears(upset: impl Fn(&mut Story) + Sync) {
    let gaps = over_seeds(12, |seed| {
        let copies = 3 + 2 * (seed % 2) as u8;
        let setup = Setup { copies, recipe_points: 1_199, encodes: false, ..Setup::default() };
        let mut story = on_a_link_of_its_own(setup, seed);
        story.wait(8_000);
        upset(&mut story);
        story.darkest_of(&story.gateways())
    });
    assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "output stopped for {gaps:?}");
}

#[test]
fn a_small_line_bears_a_recipe() {
    assert_small_line_bears(|story| _ = story.world.write(copy(B), &story.world.writable_points()));
}

#[test]
fn a_small_line_bears_the_death_or_the_restart_of_its_holder() {
    assert_small_line_bears(|story| _ = story.kill(&[story.owner()]));
    assert_small_line_bears(|story| story.restart(&[story.owner()]));
}

#[test]
fn a_flood_of_sensors_and_a_recipe_at_every_copy_cost_a_full_line_no_takeover() {
    over_seeds(3, |seed| {
        let mut story = behind_a_deep_queue(4, 200, seed);
        story.forget();
        story.world.set_changes_per_scan(1_250);
        for at in story.copies() {
            story.world.write(copy(at), &story.world.writable_points());
        }
        story.wait(6_000);
        assert!(story.elections() == 0 && story.gap() < ms(1_000), "{:?}", story.gap());
        story.end();
    });
}

#[test]
fn a_burst_of_small_writes_costs_a_full_line_no_takeover() {
    for (writes, points) in [(60, 20), (450, 80), (1_000, 1)] {
        over_seeds(3, |seed| {
            let mut story = behind_a_deep_queue(4, 200, seed);
            story.wait(8_000);
            story.forget();
            let recipe = story.world.writable_points();
            for _ in 0..writes {
                story.world.write(copy(B), &recipe[..points]);
            }
            story.wait(4_000);
            assert!(story.elections() == 0 && story.gap() < ms(1_000), "{:?}", story.gap());
            story.end();
        });
    }
}

#[test]
fn a_copy_still_fetches_every_sensor_through_the_room_that_is_left() {
    let mut story = behind_a_deep_queue(4, 200, 0);
    let (owner, sensors) = (story.owner(), story.sensors());
    story.restart(&[owner]);
    story.wait(12_000);
    let readings = story.world.look(copy(owner), &sensors).unwrap();
    assert!(readings.iter().all(|it| it.quality == baton_points::Quality::Good));
}

/// Looks at so many seconds more.
fn assert_no_queue_stops_output_in(mut story: Story, seconds: u64) {
    story.forget();
    let waits = (0..seconds * 10).map(|_| {
        story.wait(100);
        story.world.queueing()
    });
    let queue = waits.max().unwrap();
    let gaps = Vec::from_iter(story.gateways().iter().map(|&it| story.longest_wait_at(it)));
    assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "no output for {gaps:?}, queue {queue:?}");
}

#[test]
fn a_takeover_does_not_fill_the_queue_of_a_link_that_also_loses_a_little() {
    let take_over_with = |loss| {
        let setup = Setup { gateways: 4, more_loops: 60, encodes: false, ..Setup::default() };
        let mut story = Story::seeded(setup, 0);
        story.wait(4_000);
        story.traffic_in(0);
        let rate = story.traffic_in(2_000) as f64 / 2.0 * 1.25;
        let queue = Some(Queue { rate, others: 0.0, depth: ms(1_500) });
        let link = Conditions { queue, has_room: true, loss, ..Conditions::HEALTHY };
        story.inject(Fault::Network(link));
        story.wait(5_000);
        story.kill(&[story.owner()]);
        assert_no_queue_stops_output_in(story, 8);
    };
    take_over_with(0.0);
    take_over_with(0.02);
}

/// The link carries three times what this line needs in health.
#[test]
fn a_recipe_that_a_gateway_has_missed_does_not_fill_the_queue_as_it_returns() {
    let amendments = &[(
        "[[copy]]",
        "[[unit]]
        name = 'U{0001..5000}'
        gateways = ['g1']
        points = [{ name = 'S', span = [0, 100] }]
        alarms = [{ name = 'XA', when = 'S > 5', text = 'High' }]
        [[copy]]",
    )];
    let return_after = |points: u32| {
        let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
        story.wait(5_000);
        let cut = story.part(&[G1], &[A, B, C]);
        let names: Vec<_> = (1..=points).map(|unit| format!("U{unit:04}-S")).collect();
        // Values with a pattern would be packed into one datagram.
        let values = (2..).map(|n| f64::from(n).sqrt().fract());
        let write = story.order(B, &Vec::from_iter(names.iter().map(String::as_str).zip(values)));
        assert!(story.await_answer(write).saved().is_some());
        story.wait(5_000);
        let queue = Some(Queue { rate: 100_000.0, others: 0.0, depth: ms(1_500) });
        story.inject(Fault::Network(Conditions { queue, has_room: true, ..Conditions::HEALTHY }));
        story.heal(cut);
        assert_no_queue_stops_output_in(story, 15);
    };
    return_after(1);
    return_after(5_000);
}
