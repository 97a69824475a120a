//! The majority is away for little more than a lease, and the network turns bad before it is back.
//! The gateways time only their commands, so they still call it quiet.

use super::*;

fn goes_on_exactly_after(outage: impl Fn(&mut Story, u64) + Sync) {
    over_seeds(300, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        outage(&mut story, seed);
        story.wait(3_000);
        assert_eq!(story.approximate_starts(), 0, "{seed}");
        story.end();
    });
}

/// The copies come back from this fault between 1.1 and 2.9 s after it.
fn interrupt(story: &mut Story, seed: u64, faults: Vec<FaultId>) {
    story.wait(900);
    story.inject(Fault::Network(Conditions::CONGESTED_LINKS));
    story.wait(200 + seed * 61 % 1_800);
    story.heal(faults);
}

#[test]
fn a_pair_goes_on_exactly_after_all_copies_have_lost_power_for_a_moment() {
    goes_on_exactly_after(|story, seed| {
        let faults = story.inject_at(&story.copies(), Fault::PowerCut);
        story.wait(40 + seed * 61 % 1_000);
        story.heal(faults);
        story.wait(900);
        story.inject(Fault::Network(Conditions::CONGESTED_LINKS));
    });
}

#[test]
fn a_pair_goes_on_exactly_after_the_standbys_were_frozen_as_the_holder_died() {
    goes_on_exactly_after(|story, seed| {
        let faults = story.inject_at(&[B, C], |it| Fault::Stall(it, None));
        story.kill(&[A]);
        interrupt(story, seed, faults);
    });
}

#[test]
fn a_pair_goes_on_exactly_after_the_standbys_were_parted_as_the_holder_died() {
    goes_on_exactly_after(|story, seed| {
        let faults = story.part(&[B], &[C]);
        story.kill(&[A]);
        interrupt(story, seed, faults);
    });
}
