//! What the default rate allows: 42,400 bytes a second of sensors for each copy, at 5 bytes a change.

use baton_model::Line;

use super::*;

impl Story {
    /// The age of the oldest sensor at any copy. Copies that agree may only be equally far behind.
    fn oldest_sensor(&mut self) -> Duration {
        let (sensors, copies) = (self.sensors(), self.copies());
        let readings = copies.into_iter().flat_map(|node| self.look(node, &sensors).unwrap());
        readings.map(|reading| reading.age.expect("it has a value")).max().unwrap()
    }

    #[track_caller]
    fn assert_final_values_within(&mut self, millis: u64) {
        self.freeze_sensors();
        self.wait(millis);
        assert!(self.sensors_agree() && self.oldest_sensor() < ms(millis));
    }
}

/// All 46,000 take 5.4 s, and the copies pay half until a second after the last heavy loss.
#[test]
fn every_copy_has_a_lossy_burst_of_every_sensor_within_seven_seconds() {
    let mut story = Story::serving(Setup::full_line());
    story.world.set_changes_per_scan(11_500);
    story.watch_on(STRAINED, 1);
    story.inject(Fault::Network(Conditions { loss: 0.01, ..STRAINED }));
    story.assert_final_values_within(7_000);
}

/// The 28,000 that changed take 3.3 s.
#[test]
fn every_copy_has_what_changed_behind_a_queue_within_four_seconds_of_its_end() {
    let mut story = Story::serving(Setup::full_line());
    story.watch_on(with_round_trip(1_000), 10);
    story.assert_final_values_within(4_000);
}

/// A long round trip cannot be told from what is left of the queue, which is given 2 s to drain.
#[test]
fn sensors_are_current_ten_seconds_after_a_queue_has_gone_or_thirteen_on_a_long_round_trip() {
    for (round_trip, limit) in [(0, 10_000), (200, 10_000), (260, 11_000), (340, 13_000)] {
        let mut story = Story::full_line(3, 0);
        story.watch_on(with_round_trip(1_000), 10);
        let poor = story.watch_on(with_round_trip(round_trip), 15).last_poor;
        assert!(poor < ms(limit), "{poor:?} at {round_trip} ms");
    }
}

#[test]
fn sensors_are_current_ten_seconds_after_heavy_loss_on_any_round_trip_that_the_line_survives() {
    for round_trip in [0, 200, 340] {
        let mut story = Story::full_line(3, 0);
        story.watch_on(STRAINED, 15);
        let poor = story.watch_on(with_round_trip(round_trip), 15).last_poor;
        assert!(poor < ms(10_000), "{poor:?} at {round_trip} ms");
    }
}

#[test]
fn in_a_tenfold_flood_no_sensor_is_older_than_a_lap_and_all_are_current_ten_seconds_after_it() {
    let mut story = Story::full_line(3, 0);
    story.watch_on(STRAINED, 15);
    story.world.set_changes_per_scan(1_250);
    story.inject(Fault::Network(Conditions { loss: 0.0, ..STRAINED }));
    story.watch(22);
    let oldest = story.oldest_sensor();
    story.world.set_changes_per_scan(125);
    let poor = story.watch(15).last_poor;
    assert!(oldest < ms(6_500) && poor < ms(10_000), "{oldest:?} old, and poor for {poor:?}");
}

#[test]
fn a_start_or_an_outage_goes_beyond_the_budget_by_one_value_of_each_point_at_most() {
    const BYTES_PER_POINT: usize = 6;
    let upsets: [fn(&mut Story); 2] = [|story| story.restart(&[C]), |story| story.deafen_c(10)];
    for upset in upsets {
        let mut story = Story::full_line(3, 0);
        story.world.set_changes_per_scan(1_250);
        upset(&mut story);
        story.world.take_traffic(Plane::Points);
        story.wait(5_000);
        let line = story.world.line();
        let most = 5 * line.display_traffic() as usize + BYTES_PER_POINT * line.catalog.len();
        let sent = story.world.take_traffic(Plane::Points).bytes;
        assert!(sent < most, "{sent} of {most}");
    }
}

/// What a calm line sees in a plant of sixty behind one deep queue, while five lines flood. The queue
/// is fed with what a flooded line is measured to send in each second.
fn beside_five_floods(display_rate: u32) -> Vec<Seen> {
    let mut flooded = Story::serving(Setup { display_rate, ..Setup::full_line() });
    flooded.world.set_changes_per_scan(1_250);
    let mut calm = Story::full_line(3, 0);
    let healthy = mean(&calm.watch(3).both);
    let beside = |flood: f64| {
        let others = 54.0 * healthy + 5.0 * flood;
        let queue = Some(Queue { rate: 60.0 * 1.25 * healthy, others, depth: ms(1_500) });
        calm.watch_on(Conditions { queue, ..Conditions::HEALTHY }, 1)
    };
    flooded.watch(20).both.into_iter().map(beside).collect()
}

#[test]
fn a_calm_line_is_undisturbed_by_flooded_ones_unless_their_budgets_overrun_the_network() {
    let is_calm = |second: &Seen| {
        second.longest_gap < ms(110) && second.takeovers == 0 && second.age_p99(0) <= ms(300)
    };
    assert!(beside_five_floods(Line::USUAL_DISPLAY_RATE).iter().all(is_calm));
    assert!(!beside_five_floods(TEN_BUDGETS).iter().all(is_calm));
}
