//! Takeovers that have little of their 2 s to spare. These stories read the gateways' logs, and excuse nothing.

use super::*;

const G4_LIMIT: Duration = ms(2_000);
/// So many loops give a gateway a state of four pieces, as on the generated line.
const LOOPS_OF_A_REAL_STATE: u32 = 115;

/// A line that has had time to learn its network.
fn line(network: Conditions, setup: Setup, seed: u64) -> Story {
    let mut story = Story::seeded(Setup { encodes: false, ..setup }, seed);
    story.wait(3_000);
    story.inject(Fault::Network(network));
    story.wait(3_000 + seed * 37 % 300);
    story
}

/// Tells a story with each of so many seeds. Returns the gaps that are too long, each with its seed.
fn late_of(seeds: u64, story: impl Fn(u64) -> Duration + Sync) -> Vec<(Duration, u64)> {
    let mut runs = over_seeds(seeds, |seed| (story(seed), seed));
    runs.retain(|&(gap, _)| gap >= G4_LIMIT);
    runs
}

/// Spells of loss have no longest length, so a few may be late.
#[test]
fn a_state_of_real_size_is_handed_over_in_time_when_the_holder_dies_with_a_gateway() {
    let late = late_of(1_000, |seed| {
        let (copies, more_loops) = (3 + (seed % 3) as u8, LOOPS_OF_A_REAL_STATE);
        let setup = Setup { copies, gateways: 4, more_loops, ..Setup::default() };
        let mut story = line(Conditions::SATURATED, setup, seed);
        story.inject_at(&[story.owner(), G4], Fault::PowerCut);
        story.darkest_of(&[G1, G2, G3])
    });
    assert!(late.len() <= 3, "{late:?}");
}
