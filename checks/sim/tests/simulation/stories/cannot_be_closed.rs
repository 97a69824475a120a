//! Values that surprise, where no node can tell the history from one in which they are right.

use baton_known::still_fails;
use baton_points::Standing;

use super::clients::*;
use super::failed_writes::line_of;
use super::*;

fn valve(story: &Story) -> f64 {
    story.world.last_accepted(gateway(G1)).unwrap().station
}

/// Had C's acknowledgement reached B, the client would have been told "saved", and A and C would have
/// seen exactly the same.
#[test]
fn a_failed_write_stays_failed_even_if_its_writer_dies() {
    still_fails("a-failed-write-can-land-late", "has moved its valve", || {
        let mut story = line_of(3);
        let a_from_the_rest = story.part(&[A], &[B, C]);
        let write = story.stamp_write_at_b();
        let deaf = story.cut(&[C], &[B]);
        story.wait(20);
        let mute = story.cut(&[B], &[C]);
        story.await_failure(write);
        let down = story.inject(Fault::PowerCut(B));
        story.wait(60_000);
        story.heal([a_from_the_rest, deaf, mute].concat());
        story.wait(3_000);
        story.heal(down);
        let ended_at = valve(&story);
        story.end_with_station_at(ended_at);
        assert_ne!(ended_at, write.value(), "a write that failed a minute ago has moved its valve");
    });
}

#[test]
fn a_survivor_drives_on_what_it_showed_even_if_its_disk_is_old_and_nobody_knows() {
    still_fails("a-survivor-with-a-bad-disk-goes-back", "drives on an older value", || {
        let mut story = Story::serving(small(3));
        story.part(&[A, B, C], &[G1, G2]);
        story.back_up(C);
        let saved = story.save(A);
        story.wait(500);
        story.assert_that_all_show(saved);
        story.blackout();
        story.reconnect();
        story.world.damage(C, Damage::Old);
        story.start(&[C, G1, G2]);
        story.make_survivor(C);
        assert_eq!(story.status(C).loss, None, "`baton arbiter` would have refused it");
        let driven = valve(&story);
        story.end();
        assert_eq!(driven, saved, "the survivor drives on an older value than it has shown");
    });
}

#[test]
fn a_line_that_has_lost_a_saved_write_does_not_start_unaided() {
    still_fails("two-bad-disks-can-lose-a-write-unnoticed", "serves without", || {
        let mut story = Story::serving(small(3));
        story.part(&[A, B], &[C, G1, G2]);
        story.wait(500);
        story.back_up(B);
        let saved = story.save(A);
        story.blackout();
        story.reconnect();
        story.world.damage(A, Damage::Empty);
        story.world.damage(B, Damage::Old);
        story.start_all();
        story.wait(10_000);
        let is_wrong = story.status(B).standing == Standing::Serving && story.shown(B).0 != saved;
        assert!(!is_wrong, "the line serves without a saved write");
    });
}
