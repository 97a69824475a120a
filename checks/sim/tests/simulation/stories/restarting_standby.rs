//! The holder of three copies dies while a standby is restarting, so the line needs that standby's vote.

use baton_points::Standing;

use super::*;

/// A tenth of a line of 50,000 points, fetched at a tenth of 18,000 a second.
fn with_slow_catch_up(takeover: Takeover) -> Story {
    let (recipe_points, displayed_sensors, catch_up_rate) = (200, 2_300, Some(1_800));
    let setup = Setup { takeover, recipe_points, displayed_sensors, ..Setup::default() };
    let mut story = Story::steady(Setup { catch_up_rate, changes_per_scan: 25, ..setup }, 0);
    story.wait(1_000);
    story
}

#[test]
fn output_is_back_within_two_seconds_wherever_in_a_standbys_restart_the_holder_dies() {
    for takeover in [Takeover::Fence, Takeover::Wait] {
        for dies_after in (0..3_200).step_by(67) {
            let mut story = with_slow_catch_up(takeover);
            story.restart(&[C]);
            story.wait(dies_after);
            story.inject(Fault::PowerCut(A));
            story.wait(3_000);
            let gap = story.gap();
            assert!(gap < ms(2_000), "{gap:?} by {takeover:?}, when it died at {dies_after} ms");
            story.end();
        }
    }
}

#[test]
fn a_copy_that_already_votes_answers_no_client_until_it_has_the_sensors() {
    let mut story = with_slow_catch_up(Takeover::Fence);
    story.restart(&[C]);
    story.wait(2_600);
    assert_eq!(story.readiness(C), baton_lease::Readiness::Voting);
    assert_eq!(story.world.status(copy(C)).unwrap().standing, Standing::CatchingUp);
    assert_eq!(story.world.read(copy(C)), None);
    story.within(500, |story| story.world.read(copy(C)).is_some());
    story.end();
}

#[test]
fn output_is_back_in_time_beside_a_restarting_standby_on_a_busy_or_lossy_network_too() {
    for network in [Conditions::BUSY, Conditions::LOSSY] {
        over_seeds(300, |seed| {
            let mut story = Story::steady(Setup { encodes: false, ..Setup::default() }, seed);
            story.inject(Fault::Network(network));
            story.wait(3_500);
            let holder = story.owner();
            story.restart(&[story.next_after(holder)]);
            story.wait(seed * 5);
            story.kill(&[holder]);
            let dark = story.darkest_of(&[G1, G2]);
            assert!(dark < ms(2_000), "{network:?}, seed {seed}: {dark:?}");
            story.end();
        });
    }
}
