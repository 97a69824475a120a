//! A copy finds out that its disk or a link has failed before the line needs them.

use baton_model::Gateways;
use baton_points::Quality;

use super::clients::*;
use super::*;

#[test]
fn a_disk_that_fails_while_nothing_is_written_is_noticed() {
    let mut story = Story::serving(small(3));
    let position = story.status(A).position;
    story.inject(Fault::DiskStall(B));
    story.inject(Fault::DiskFull(C));
    story.wait(2_000);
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
    assert!(misses(&mut story, B, C) || misses(&mut story, C, B), "neither knows");
}

fn blocked(story: &mut Story, standby: NodeId) -> Vec<NodeId> {
    story.world.lease_status(copy(standby)).unwrap().blocked
}

#[test]
fn a_standby_names_a_lease_port_that_is_blocked_one_way_within_two_seconds() {
    for (copies, from, to) in [(3, C, G2), (3, B, C), (5, E, G1), (5, D, B)] {
        for phase in [0, 200, 400] {
            let mut story = on_the_lease_plane(Story::driven(small(copies)));
            story.wait(phase);
            let cut = story.cut(&[from], &[to]);
            story.within(2_000, |story| blocked(story, from) == [to]);
            story.heal(cut);
            story.within(1_000, |story| blocked(story, from).is_empty());
        }
    }
}

#[test]
fn a_holder_that_a_blocked_lease_port_has_cost_the_line_names_it_within_two_seconds() {
    let mut story = on_the_lease_plane(Story::driven(small(3)));
    story.cut(&[A], &[G2]);
    story.within(2_000, |story| blocked(story, A) == [G2]);
    assert_ne!(story.holder_at(G2), Some(A));
}

#[test]
fn a_blocked_lease_port_is_not_forgotten_at_a_handover() {
    let mut story = on_the_lease_plane(Story::driven(small(3)));
    story.cut(&[C], &[G2]);
    story.wait(2_000);
    story.world.hand_over(copy(A), Some(copy(B)));
    for _ in 0..100 {
        story.wait(20);
        assert_eq!([A, B, C].map(|it| blocked(&mut story, it)), [vec![], vec![], vec![G2]]);
    }
    assert_eq!(story.holder_at(G1), Some(B));
}

#[test]
fn no_link_is_called_blocked_for_loss_or_congestion() {
    for conditions in [Conditions::BUSY, Conditions::LOSSY, Conditions::CONGESTED_LINKS] {
        over_seeds(6, |seed| {
            let mut story = Story::steady(small(5), seed);
            story.inject(Fault::Network(conditions));
            for _ in 0..600 {
                story.wait(100);
                assert_eq!([A, B, C, D, E].map(|it| blocked(&mut story, it)).concat(), []);
                assert_eq!([A, B, C, D, E].map(|it| story.lease_status(it).narrow).concat(), []);
            }
        });
    }
}

#[test]
fn a_lease_port_that_gets_only_short_datagrams_is_named_within_five_seconds() {
    for phase in [0, 1_000, 2_000] {
        let mut story = Story::driven(small(3));
        story.wait(phase);
        let links = Links { from: vec![G1], to: vec![C], only: Some(Plane::Lease) };
        let fault = story.inject(Fault::Narrow(links, 300));
        story.within(5_000, |story| story.lease_status(C).narrow == [G1]);
        story.heal(fault);
        story.within(1_000, |story| story.lease_status(C).narrow.is_empty());
    }
}

#[test]
fn a_copy_whose_slow_disk_holds_saved_writes_back_says_that_it_is_stale() {
    let mut story = Story::serving(with_points(10));
    let mut stale_reads = 0;
    // No sync takes a second, but a write that just misses one waits for the next too.
    for _ in 0..4 {
        let stall = story.inject(Fault::DiskStall(C));
        for _ in 0..9 {
            story.save(A);
            story.wait(90);
            if story.shown(C).1 == Quality::Stale {
                stale_reads += 1;
                assert!(story.status(C).is_stale, "it reads stale, and says nothing");
            }
        }
        story.heal(stall);
        story.world.run_to(story.world.now() + Duration::from_micros(1_200), &[]);
    }
    assert!(stale_reads > 0);
    story.within(1_000, |story| !story.status(C).is_stale);
}
