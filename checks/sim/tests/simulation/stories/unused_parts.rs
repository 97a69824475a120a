//! A copy finds out that its disk or a link has failed before the line needs them.

use baton_model::Gateways;

use super::clients::*;
use super::*;

#[test]
fn a_disk_that_fails_while_nothing_is_written_is_noticed() {
    let mut story = Story::serving(small(3));
    let position = story.status(A).position;
    story.inject(Fault::DiskStall(B));
    story.inject(Fault::DiskFull(C));
    story.wait(11_500);
    assert!(story.status(B).is_disk_stalled && story.status(C).disk_error.is_some());
    assert_eq!(story.status(A).position, position, "an image that lacks nothing would seem old");
}

#[test]
fn a_standby_learns_that_a_gateway_does_not_hear_it() {
    let mut story = Story::serving(small(3));
    let cut = story.cut(&[C], &[G2]);
    story.wait(2_500);
    let unheard_by = [A, B, C].map(|node| Vec::from_iter(story.status(node).unheard_by.iter()));
    assert_eq!(unheard_by, [vec![], vec![], vec![gateway(G2)]]);
    story.heal(cut);
    story.within(2_000, |story| story.status(C).unheard_by == Gateways::default());
}

/// Standbys say nothing to each other on the lease plane, until the holder is gone and they must.
#[test]
fn two_standbys_learn_that_only_their_lease_ports_are_cut_apart() {
    let mut story = on_the_lease_plane(Story::driven(small(3)));
    story.part(&[B], &[C]);
    story.wait(5_000);
    let misses = |story: &mut Story, us, them| {
        let present = story.world.lease_status(copy(us)).unwrap().present;
        let peers = story.status(us).peers;
        !present.contains(copy(them)) || peers.iter().all(|&(peer, _)| peer != copy(them))
    };
    baton_known::still_fails("a-blocked-lease-port-goes-unseen", "neither knows", || {
        assert!(misses(&mut story, B, C) || misses(&mut story, C, B), "neither knows");
    });
}
