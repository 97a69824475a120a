use super::*;
use crate::grants::{Grants, Release};
use crate::{StandDown, Then};

/// A voter that has signed round 1 for G1, and is bound until 1,500 ms.
fn bound_voter() -> Grants {
    let mut grants = Grants::default();
    let lease = lease(epoch(1, A), quote(THEIRS, 0, epoch(1, A)));
    grants.make(at(0).patient, &lease, Release::Fence, |_| at(1_500).patient);
    grants
}

fn forbids(grants: &Grants, millis: u64, quote: Quote) -> bool {
    grants.forbid(at(millis).patient, &lease(epoch(2, B), quote))
}

#[test]
fn a_grant_forbids_a_later_epoch_until_it_ends() {
    let unfenced = quote(THEIRS, 10, epoch(1, A));
    assert!(forbids(&bound_voter(), 1_499, unfenced));
    assert!(!forbids(&bound_voter(), 1_500, unfenced));
}

#[test]
fn only_a_higher_fence_in_the_same_life_of_the_same_gateway_makes_it_void() {
    let fenced = quote(THEIRS, 10, epoch(2, B));
    assert!(!forbids(&bound_voter(), 20, fenced));
    assert!(forbids(&bound_voter(), 20, quote(OURS, 10, epoch(2, B))));
    assert!(forbids(&bound_voter(), 20, Quote { gateway: G2, ..fenced }));
}

#[test]
fn only_that_life_saying_later_that_it_is_replaced_in_that_epoch_releases_it() {
    let later = quote(THEIRS, 10, epoch(1, A));
    let replaced = StandDown { epoch: epoch(1, A), turn: 1, then: Then::Idle };
    let stands = |quote, order| {
        let mut grants = bound_voter();
        grants.release_replaced(&quote, order);
        forbids(&grants, 20, later)
    };
    assert!(!stands(later, replaced));
    assert!(stands(later, StandDown { then: Then::Wait, ..replaced }));
    assert!(stands(later, StandDown { then: Then::Prepare, ..replaced }));
    assert!(stands(later, StandDown { epoch: Epoch::NONE, ..replaced }));
    assert!(stands(quote(THEIRS, 0, epoch(1, A)), replaced));
    assert!(stands(quote(OURS, 10, epoch(1, A)), replaced));
    assert!(stands(Quote { gateway: G2, ..later }, replaced));
}

#[test]
fn only_a_fresh_stamp_prolongs_it() {
    for (stamped, stands) in [(0, false), (300, true)] {
        let mut grants = bound_voter();
        let renewal = lease(epoch(1, A), quote(THEIRS, stamped, epoch(1, A)));
        grants.make(at(300).patient, &renewal, Release::Fence, |_| at(1_800).patient);
        assert_eq!(forbids(&grants, 1_600, quote(THEIRS, 0, Epoch::NONE)), stands);
    }
}

#[test]
fn a_voter_that_hands_a_grant_over_still_names_it_to_the_next_claimant() {
    let (mut grants, unfenced) = (bound_voter(), quote(THEIRS, 10, epoch(1, A)));
    grants.make(at(100).patient, &lease(epoch(2, B), unfenced), Release::Fence, |_| {
        at(1_600).patient
    });
    let handed = grants.remainders(at(200).patient, &lease(epoch(3, C), unfenced), Release::Fence);
    let handed: Vec<_> = handed.iter().map(|one| (one.epoch, one.left)).collect();
    assert_eq!(handed, [(epoch(1, A), ms(1_300)), (epoch(2, B), ms(1_400))]);
}
