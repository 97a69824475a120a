//! The line needs a restarted copy's vote, and that copy hears something which makes waiting seem worth while.

use super::*;

impl Story {
    /// Holds back all that the copies' point planes say to each other for 4 s, and lets it trickle in 10 s late.
    fn lay_up_stragglers(&mut self) {
        self.plane = Some(Plane::Points);
        let clog = self.clog(&self.copies(), &self.copies());
        for _ in 0..80 {
            self.wait(50);
            self.world.hold_up_the_clogged(ms(10_000));
        }
        self.heal(clog);
        self.plane = None;
    }
}

/// C is out of sync, so no view can open without B's disk.
#[test]
fn a_restarted_copy_lends_its_vote_though_it_hears_a_third_whose_disk_hangs() {
    let mut story = on_the_lease_plane(Story::steady(Setup::default(), 0));
    let dead = story.kill(&[C]);
    story.wait(32_000);
    story.part(&[B], &[A, C]);
    story.restart(&[B]);
    story.inject(Fault::DiskStall(B));
    story.heal(dead);
    let dark = story.darkest(&[G1, G2]);
    assert!(dark < ms(2_000), "{dark:?}");
}

/// B's log waits for a gateway's word, which cannot reach it.
#[test]
fn a_restarted_copy_lends_its_vote_though_it_hears_a_third_that_cannot_begin() {
    let mut story = Story::steady(Setup::default(), 0);
    story.part(&[B], &[A, G1, G2]);
    story.restart_with(B, Damage::Empty);
    story.wait(2_000);
    story.restart(&[C]);
    let dark = story.darkest(&[G1, G2]);
    assert!(dark < ms(2_000), "{dark:?}");
}

#[test]
fn stragglers_from_the_last_lives_of_restarted_copies_do_not_put_off_their_election() {
    let mut story = Story::steady(Setup { copies: 5, gateways: 4, ..Setup::default() }, 0);
    story.go_without(C);
    // With G4 dead nobody can merely lend its vote.
    story.kill(&[G4]);
    story.lay_up_stragglers();
    story.wait(6_000);
    story.restart(&[A, D, E]);
    let dark = story.darkest(&[G1, G2, G3]);
    assert!(dark < ms(2_000), "{dark:?}");
}

#[test]
fn a_dead_leader_of_the_log_is_replaced_while_its_messages_still_drain_from_a_queue() {
    let mut story = Story::steady(Setup::default(), 0);
    let links = Links { from: story.copies(), to: story.copies(), only: Some(Plane::Points) };
    for delay in (50..4_000).step_by(50) {
        let queue = story.inject(Fault::Delay(links.clone(), ms(delay)));
        story.wait(150);
        story.heal(queue);
    }
    let view = story.status(A).view;
    story.kill(&[view.leader().into()]);
    let follower = story.next_after(view.leader().into());
    story.within(1_500, |story| story.status(follower).view > view);
    story.end();
}
