//! The promises at the edges of the timing that a line's file may have.

use baton_lease::Closure;
use baton_line::Record;

use super::bad_networks::Network::{self, *};
use super::*;

type Amendments = &'static [(&'static str, &'static str)];

const LONGEST_CYCLE: Amendments = &[("[[unit]]", "timing = { cycle_ms = 200 }\n[[unit]]")];
const SHORTEST_LEASE: Amendments = &[("[[unit]]", "timing = { lease_ms = 674 }\n[[unit]]")];
const RAREST_RENEWAL: Amendments = &[("[[unit]]", "timing = { renew_ms = 900 }\n[[unit]]")];

/// A line that has had time to learn its network. Its size and its way of taking over go by the seed.
fn line(amendments: Amendments, network: Network, seed: u64) -> Story {
    let (copies, gateways) = (3 + (seed % 3) as u8, [2, 4][seed as usize / 3 % 2]);
    let takeover = [Takeover::Fence, Takeover::Wait][seed as usize / 6 % 2];
    let setup = Setup { copies, gateways, takeover, amendments, ..Setup::default() };
    let mut story = Story::seeded(Setup { encodes: false, flow: SETPOINT, ..setup }, seed);
    story.wait(5_000);
    story.turn(network);
    story.wait(3_000 + seed * 37 % 600);
    story.forget();
    story
}

#[test]
fn with_the_longest_cycle_output_resumes_within_two_seconds_on_a_congested_network() {
    over_seeds(120, |seed| {
        let mut story = line(LONGEST_CYCLE, Congested, seed);
        let holder = story.owner();
        match seed / 12 % 2 {
            0 => story.part(&[holder], &[G1]),
            _ => story.kill(&[holder]),
        };
        let dark = story.darkest_of(&[G1, G2]);
        assert!(dark < ms(2_000), "seed {seed}: {dark:?}");
    });
}

#[test]
fn on_a_sound_network_no_accepted_timing_loses_its_lease_or_its_holder() {
    for timing in [LONGEST_CYCLE, SHORTEST_LEASE, RAREST_RENEWAL] {
        over_seeds(12, |seed| {
            let mut story = line(timing, Quiet, seed);
            story.wait(10_000);
            let lapsed =
                |r: &Record| matches!(r, Record::WindowClosed { why: Closure::Expired, .. });
            assert_eq!((story.count(lapsed), story.elections()), (0, 0), "{timing:?} {seed}");
        });
    }
}

#[test]
fn with_the_shortest_lease_a_burst_of_loss_costs_a_claimant_no_second_election() {
    let mut story = line(SHORTEST_LEASE, Quiet, 0);
    // It can vote, but is no rival.
    story.part(&[C], &[G1, G2]);
    story.kill(&[A]);
    let claimant = story.until(Path::ElectedHolderFailed);
    let burst = story.cut(&story.copies(), &[claimant]);
    story.wait(400);
    story.heal(burst);
    story.wait(2_000);
    assert_eq!((story.elections(), story.holder()), (1, Some(claimant)));
    story.end();
}
