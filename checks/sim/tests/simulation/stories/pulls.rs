//! A copy fetches a batch of many datagrams that it missed.

use baton_points::MAX_BATCH;

use super::clients::*;
use super::*;

impl Story {
    fn write_every_point(&mut self) -> f64 {
        let (value, answer) = self.write(A, &self.world.writable_points());
        assert!(answer.unwrap().saved);
        value
    }

    /// The one value that C shows for every point.
    #[track_caller]
    fn whole_at_c(&mut self) -> f64 {
        let readings = self.world.look(copy(C), &self.world.writable_points()).unwrap();
        assert!(readings.iter().all(|reading| reading.value == readings[0].value));
        readings[0].value.unwrap()
    }

    /// Lets C pull from A until 10 kB have been sent. What is then on its way takes `span` longer.
    fn pull_a_few_pieces(&mut self, span: Duration) {
        self.reconnect();
        self.part(&[C], &[B]);
        self.world.take_traffic(Plane::Points);
        let mut sent = 0;
        self.the_moment(1_000, |story| {
            sent += story.world.take_traffic(Plane::Points).payload();
            sent > 10_000
        });
        self.cut(&[C], &[A]);
        let clog = self.clog(&[A], &[C]);
        self.world.run_for(HOP);
        assert!(self.world.hold_up_the_clogged(span) > 0);
        self.cut(&[A], &[C]);
        self.heal(clog);
    }
}

#[test]
fn the_largest_batch_fits_in_a_message_and_reaches_a_copy_that_missed_it_whole() {
    let mut story = Story::serving(with_points(MAX_BATCH as u32));
    story.part(&[C], &[A, B]);
    let value = story.write_every_point();
    assert!(story.world.take_traffic(Plane::Points).most_fragments <= 51);

    story.reconnect();
    story.inject(Fault::Network(STRAINED));
    story.the_moment(5_000, |story| {
        let [first, last] = [0, MAX_BATCH - 1].map(|nth| story.recipe(nth));
        let ends = story.world.look(copy(C), &[first, last]).unwrap();
        ends.iter().any(|reading| reading.value != Some(0.0))
    });
    assert_eq!(story.whole_at_c(), value);
    story.end();
}

/// C has missed a batch of 2,000 points and has begun to pull it, and the pieces that are on their
/// way take `span` longer. A then writes all the points again, and drops its snapshot.
fn with_an_outdated_pull(span: Duration) -> (Story, f64) {
    let mut story = Story::serving(with_points(2_000));
    story.part(&[C], &[A, B]);
    story.write_every_point();
    story.wait(500);
    story.pull_a_few_pieces(span);
    let second = story.write_every_point();
    story.wait(3_000);
    (story, second)
}

fn ends_with_the_second_batch_whole(mut story: Story, second: f64) {
    assert_eq!(story.whole_at_c(), 0.0, "the pull was not cut short");
    story.reconnect();
    story.part(&[C], &[B]);
    story.the_moment(1_000, |story| story.shown(C).0 != 0.0);
    assert_eq!(story.whole_at_c(), second);
    story.end();
}

#[test]
fn a_pull_that_is_cut_short_does_not_finish_with_the_chunks_of_a_later_snapshot() {
    let (story, second) = with_an_outdated_pull(ms(0));
    ends_with_the_second_batch_whole(story, second);
}

#[test]
fn a_late_chunk_of_an_earlier_snapshot_is_dropped() {
    let (mut story, second) = with_an_outdated_pull(ms(4_500));
    // The first snapshot's pieces come when C has begun on the second.
    story.pull_a_few_pieces(ms(0));
    story.wait(1_500);
    ends_with_the_second_batch_whole(story, second);
}
