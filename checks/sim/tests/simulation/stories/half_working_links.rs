//! Links that carry a copy's votes and probes, and not its commands: too slow, or only for short datagrams.

use baton_line::Record;

use super::*;

const G4_LIMIT: Duration = ms(2_000);

impl Story {
    fn delay(&mut self, from: &[NodeId], to: &[NodeId], millis: u64) {
        self.inject(Fault::Delay(
            Links { from: from.into(), to: to.into(), only: None },
            ms(millis),
        ));
    }

    fn delay_both_ways(&mut self, these: &[NodeId], those: &[NodeId], millis: u64) {
        self.delay(these, those, millis);
        self.delay(those, these, millis);
    }

    fn narrow(&mut self, from: &[NodeId], to: &[NodeId], bytes: usize) {
        self.inject(Fault::Narrow(Links { from: from.into(), to: to.into(), only: None }, bytes));
    }
}

/// A drives it. Its commands and its state are of a real size.
fn line(copies: u8, gateways: u8, seed: u64) -> Story {
    let sizes =
        Setup { more_loops: 74, has_more_meters: true, noise_percent: 0.25, ..Setup::default() };
    let mut story = Story::steady(Setup { copies, gateways, encodes: false, ..sizes }, seed);
    story.inject(Fault::Network(Conditions::HEALTHY));
    story.wait(seed * 37 % 300);
    story
}

/// The first is too short for a fence, and the second only for a command.
const NARROW_LINKS: [usize; 2] = [150, 600];

#[test]
fn standbys_whose_long_datagrams_are_lost_give_way_to_one_that_can_drive() {
    let cases: [(u8, &[NodeId]); 5] =
        [(3, &[B]), (5, &[B, C]), (5, &[B, D]), (5, &[D, E]), (5, &[B, C, D])];
    for (copies, useless) in cases {
        for (bytes, seed) in NARROW_LINKS.into_iter().cycle().zip(0..8) {
            let mut story = line(copies, 1 + seed as u8 / 4, seed);
            let gateways = story.gateways();
            story.narrow(useless, &gateways, bytes);
            story.kill(&[A]);
            let dark = story.darkest(&gateways);
            assert!(
                dark < G4_LIMIT,
                "{useless:?} of {copies}, {bytes} bytes, seed {seed}: {dark:?}"
            );
        }
    }
}

#[test]
fn standbys_that_get_no_long_datagram_give_way_to_one_that_can_drive() {
    for (copies, useless) in [(3, &[B][..]), (5, &[B, C])] {
        for (bytes, seed) in [150, 1_000].into_iter().cycle().zip(0..8) {
            let mut story = line(copies, 1 + seed as u8 / 4, seed);
            let gateways = story.gateways();
            story.narrow(&gateways, useless, bytes);
            story.kill(&[A]);
            let dark = story.darkest(&gateways);
            assert!(
                dark < G4_LIMIT,
                "{useless:?} of {copies}, {bytes} bytes, seed {seed}: {dark:?}"
            );
        }
    }
}

/// On that network the holder dies, and the next standby gets none of the gateways' long datagrams.
fn assert_a_standby_without_states_gives_way_in_time(network: Conditions) {
    let gaps = over_seeds(12, |seed| {
        let mut story = line(3, 2, seed);
        story.inject(Fault::Network(network));
        story.wait(2_000);
        let holder = story.owner();
        story.narrow(&[G1, G2], &[story.next_after(holder)], 1_000);
        story.kill(&[holder]);
        story.darkest(&[G1, G2])
    });
    assert!(gaps.iter().all(|&gap| gap < G4_LIMIT), "output stopped for {gaps:?}");
}

#[test]
fn a_standby_that_gets_no_state_gives_way_in_time_on_a_busy_network() {
    assert_a_standby_without_states_gives_way_in_time(Conditions::BUSY);
}

#[test]
fn a_standby_that_gets_no_state_gives_way_in_time_on_a_congested_network() {
    assert_a_standby_without_states_gives_way_in_time(Conditions::CONGESTED_LINKS);
}

/// Each loses long datagrams one way or the other, from the moment of the holder's death.
#[test]
fn standbys_that_could_not_drive_every_gateway_are_not_even_elected_on_a_bad_network() {
    let networks = [Conditions::LOSSY, Conditions::CONGESTED_LINKS];
    let wrongly_elected = over_seeds(48, |seed| {
        let mut story = line(5, 4, seed);
        story.inject(Fault::Network(networks[seed as usize % 2]));
        story.wait(4_000);
        let holder = story.owner();
        let first = story.next_after(holder);
        let useless = [first, story.next_after(first)];
        story.narrow(&[G2], &useless[..1], 1_000);
        story.narrow(&useless[1..], &story.gateways(), 600);
        story.kill(&[holder]);
        let dark = story.darkest_of(&story.gateways());
        assert!(dark < G4_LIMIT, "seed {seed}: {dark:?}");
        useless.into_iter().filter(|&node| story.was_elected(node)).count()
    });
    assert!(wrongly_elected.iter().sum::<usize>() <= 1, "{wrongly_elected:?}");
}

/// The one that can drive loses its long probes for a while, as it may by chance. The 2 s count from the end of that.
#[test]
fn a_standby_that_cannot_fetch_one_state_gives_way_in_time_though_it_was_elected() {
    let darkest = over_seeds(24, |seed| {
        let mut story = line(3, 4, seed);
        story.inject(Fault::Network(Conditions::CONGESTED_LINKS));
        story.wait(4_000);
        let holder = story.owner();
        let useless = story.next_after(holder);
        let (sound, gateways) = (story.next_after(useless), story.gateways());
        story.narrow(&[G2], &[useless], 1_000);
        let links = Links { from: vec![sound], to: gateways, only: None };
        let spell = story.inject(Fault::Narrow(links, 600));
        story.kill(&[holder]);
        story.wait(1_200);
        story.heal(spell);
        story.darkest_of(&[G2])
    });
    assert!(darkest.iter().all(|&dark| dark < G4_LIMIT), "it was dark for {darkest:?}");
}

#[test]
fn a_standby_that_is_far_from_the_gateway_does_not_keep_the_line_dark() {
    for (millis, seed) in (100..=800).step_by(20).zip(0..) {
        for is_handed_over in [false, true] {
            let mut story = line(3, 1, seed);
            story.delay_both_ways(&[B], &[G1], millis);
            story.wait(1_500);
            if is_handed_over {
                story.world.hand_over(copy(A), Some(copy(B)));
            } else {
                story.kill(&[A]);
            }
            let dark = story.darkest(&[G1]);
            assert!(dark < G4_LIMIT, "{millis} ms, handed over {is_handed_over}: {dark:?}");
        }
    }
}

#[test]
fn a_gateway_that_is_too_far_for_any_copy_costs_its_sibling_nothing() {
    for (millis, seed) in (260..=800).step_by(30).zip(0..) {
        let mut story = line(3, 2, seed);
        story.delay_both_ways(&[G2], &[A, B, C, G1], millis);
        story.wait(4_000);
        story.forget();
        story.wait(8_000);
        let (elections, gap) = (story.elections(), story.gap_at(G1));
        assert!(elections == 0 && gap < ms(200), "{millis} ms: {elections} elections, {gap:?}");
        story.end();
    }
}

#[test]
fn a_copy_that_hears_a_gateway_late_does_not_take_the_line_back() {
    for (millis, seed) in (600..=2_000).step_by(50).zip(0..) {
        let mut story = line(3, 2, seed);
        story.delay(&[G1], &[A], millis);
        story.forget();
        story.wait(12_000);
        assert_eq!(story.elections(), 1, "{millis} ms");
        assert!(story.gap() < G4_LIMIT, "{millis} ms: {:?}", story.gap());
        story.end();
    }
}

#[test]
fn a_gateway_that_hears_its_holder_keeps_its_lease_through_half_a_second_of_not_being_heard() {
    let is_lapse = |record: &Record| matches!(record, Record::WindowClosed { .. });
    for seed in 0..10 {
        let mut story = line(3, 2, seed);
        story.inject(Fault::Network(Conditions { latency: ms(90), ..QUIET }));
        story.wait(3_000);
        story.forget();
        let cut = story.cut(&[G1], &[A, B, C]);
        story.wait(500);
        story.heal(cut);
        story.wait(2_000);
        assert_eq!(story.count(is_lapse), 0, "seed {seed}");
        story.end();
    }
}

/// Its reports are still in a queue, and come for seconds after its next life has begun to answer probes.
/// That one never gets its floor, and so is never ready.
#[test]
fn a_gateways_last_life_does_not_pass_for_one_that_hears() {
    for phase in (0..300).step_by(60) {
        let mut story = line(3, 3, phase);
        story.kill(&[C]);
        let to_copies = Links { from: vec![G2], to: vec![A, B], only: None };
        let queue = story.inject(Fault::Delay(to_copies, ms(4_000)));
        story.wait(4_000);
        story.cut(&[B], &[G2]);
        story.lose_answers_to_starting_gateways();
        story.restart_with(G2, Damage::Empty);
        story.heal(queue);
        story.forget();
        story.wait(6_000);
        let (elections, gap) = (story.elections(), story.gap_at(G1));
        assert!(elections == 0 && gap < ms(200), "{elections} elections, {gap:?}");
        story.end();
    }
}

#[test]
fn a_holder_whose_link_to_one_gateway_narrows_gives_way_in_time() {
    for (from, to) in [(A, G2), (G2, A)] {
        for (bytes, seed) in [150, 300].into_iter().cycle().zip(0..4) {
            let mut story = line(3, 2, seed);
            story.narrow(&[from], &[to], bytes);
            let dark = story.darkest(&[G1, G2]);
            assert!(dark < G4_LIMIT, "from {from:?}, {bytes} bytes, seed {seed}: {dark:?}");
        }
    }
}
