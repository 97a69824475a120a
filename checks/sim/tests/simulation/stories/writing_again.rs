//! To be sure of a value, write it again: a saved write beats every write that was over before it began.

use baton_points::{Error, Standing};
use baton_sim::Answer;

use super::clients::*;
use super::*;

/// Every way in which a tie between the two copies could break.
const PAIRS: [(NodeId, NodeId); 2] = [(B, A), (A, B)];

impl Story {
    /// A copy loses power with a write that no other has.
    fn die_with_a_write(&mut self, node: NodeId) {
        let others: Vec<_> = self.copies().into_iter().filter(|&other| other != node).collect();
        self.append_write_at(node);
        self.part(&[node], &others);
        self.wait(100);
        self.inject(Fault::PowerCut(node));
        self.reconnect();
        self.wait(5_000);
    }

    #[track_caller]
    pub(super) fn end_with_all_on(mut self, value: f64) {
        self.wait(10_000);
        self.assert_that_all_show(value);
        assert_eq!(self.world.last_accepted(gateway(G1)).unwrap().station, value);
        self.end();
    }
}

#[test]
fn a_write_that_was_never_answered_does_not_replace_a_later_one_after_a_blackout() {
    for (first, second) in PAIRS {
        let mut story = Story::serving(small(3));
        story.die_with_a_write(first);
        let again = story.save(second);
        story.blackout();
        story.start_all();
        story.end_with_all_on(again);
    }
}

/// Only their ceilings tell the others of the first write's version.
#[test]
fn an_unanswered_write_does_not_replace_a_later_one_if_the_others_restart_between_them() {
    for (first, second) in PAIRS {
        let setup = small(3);
        let mut story = Story::serving(setup);
        story.die_with_a_write(first);
        story.wait(UNTIL_OUT_OF_SYNC);
        story.restart(&[second, C]);
        story.expect(second, Standing::Serving);
        story.expect(C, Standing::Serving);
        let again = story.save(second);
        story.blackout();
        story.start_all();
        story.end_with_all_on(again);
    }
}

#[test]
fn a_write_that_failed_does_not_replace_the_one_that_was_saved_to_make_sure() {
    let mut story = Story::serving(small(5));
    let failed = story.append_write_at(B);
    story.part(&[B, C], &[A, D, E]);
    story.wait(20);
    story.part(&[B], &[C]);
    assert_eq!(story.await_answer(failed), Answer::Failed(Error::NoMajority));
    assert_eq!(story.status(C).pending, 1);
    let again = story.save(A);
    story.inject(Fault::PowerCut(B));
    story.reconnect();
    story.wait(5_000);
    story.start_all();
    story.end_with_all_on(again);
}

#[test]
fn a_write_that_was_given_up_at_a_cut_off_copy_does_not_replace_a_later_one() {
    for (first, second) in PAIRS {
        let mut story = Story::serving(small(3));
        story.cut(&[first], &[second, C]);
        let abandoned = story.write_at(first);
        story.wait(300);
        story.world.hang_up(copy(first), abandoned);
        story.wait(50);
        let again = story.save(second);
        story.reconnect();
        story.end_with_all_on(again);
    }
}

#[test]
fn a_write_that_was_given_up_and_whose_proposal_is_delayed_does_not_replace_a_later_one() {
    for (first, second) in PAIRS {
        let mut story = Story::serving(small(3));
        let abandoned = story.append_write_at(first);
        story.clog(&[first], &[second, C]);
        story.wait(300);
        story.world.hang_up(copy(first), abandoned);
        let again = story.save(second);
        story.reconnect();
        story.end_with_all_on(again);
    }
}

#[test]
fn writes_at_one_copy_keep_their_order_when_a_rival_outbids_the_first() {
    let mut story = Story::serving(small(3));
    story.part(&[A], &[B, C]);
    story.save(B);
    story.reconnect();
    let writes = [A; 3].map(|node| story.write_at(node));
    let versions = writes.map(|write| story.await_answer(write).saved().unwrap());
    assert!(versions.is_sorted());
    story.end_with_all_on(writes[2].value());
}
