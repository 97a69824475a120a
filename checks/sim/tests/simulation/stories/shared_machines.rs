//! A holder that shares its machine with gateways, which then have a short lease.

use baton_lease::Closure;
use baton_line::Record;

use super::bad_networks::Network::{Busy, Congested, Lossy};
use super::*;

const ONE_BESIDE: &[(&str, &str)] =
    &[("name = 'a'", "name = 'a'\nhost = 'm1'"), ("name = 'g1'", "name = 'g1'\nhost = 'm1'")];
const THREE_BESIDE: &[(&str, &str)] = &[
    ONE_BESIDE[0],
    ONE_BESIDE[1],
    ("name = 'g2'", "name = 'g2'\nhost = 'm1'"),
    ("name = 'g3'", "name = 'g3'\nhost = 'm1'"),
];

/// A calm line of four gateways, at any phase, and the nodes of its holder's machine.
fn line(seed: u64) -> (Story, Vec<NodeId>) {
    let (amendments, machine) = match seed % 2 {
        0 => (ONE_BESIDE, vec![A, G1]),
        _ => (THREE_BESIDE, vec![A, G1, G2, G3]),
    };
    let setup = Setup { copies: 3 + (seed % 3) as u8, gateways: 4, amendments, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.inject(Fault::Network(Conditions::HEALTHY));
    story.wait(6_000 + seed * 37 % 600);
    story.forget();
    (story, machine)
}

fn lapses(story: &Story) -> usize {
    story.count(|it| matches!(it, Record::WindowClosed { why: Closure::Expired, .. }))
}

#[test]
fn the_other_gateways_are_driven_within_400_ms_of_the_machines_loss() {
    over_seeds(90, |seed| {
        let (mut story, machine) = line(seed);
        match seed / 6 % 3 {
            0 => story.inject_at(&machine, Fault::PowerCut),
            1 => story.inject_at(&machine, |node| Fault::Stall(node, None)),
            _ => story.part(
                &machine,
                &Vec::from_iter(story.nodes().into_iter().filter(|it| !machine.contains(it))),
            ),
        };
        story.wait(2_000);
        assert!(story.gap_at(G4) < ms(400), "{seed}: {:?}", story.gap_at(G4));
        story.end();
    });
}

#[test]
fn the_lease_is_short_again_a_few_seconds_after_a_standby_has_restarted() {
    over_seeds(12, |seed| {
        let (mut story, machine) = line(seed);
        story.restart(&[B]);
        story.wait(5_000);
        story.forget();
        story.inject_at(&machine, Fault::PowerCut);
        story.wait(2_000);
        assert!(story.gap_at(G4) < ms(400), "{seed}: {:?}", story.gap_at(G4));
        story.end();
    });
}

#[test]
fn the_slowest_gateway_stops_before_the_fastest_voters_are_free_of_a_short_lease() {
    over_seeds(30, |seed| {
        let (mut story, machine) = line(seed);
        let others = Vec::from_iter(story.nodes().into_iter().filter(|it| !machine.contains(it)));
        story.inject_at(&machine, |node| Fault::ClockRate(node, -10));
        story.inject_at(&others, |node| Fault::ClockRate(node, 10));
        story.wait(2_000);
        story.part(&machine, &others);
        story.wait(2_000);
        assert!(story.holder_at(G4).is_some_and(|holder| holder != A));
        story.end();
    });
}

#[test]
fn a_short_lease_does_not_lapse_while_all_is_well_or_a_standby_dies() {
    over_seeds(12, |seed| {
        let (mut story, _) = line(seed);
        story.wait(5_000);
        story.kill(&[B]);
        story.wait(5_000);
        assert_eq!((lapses(&story), story.elections()), (0, 0), "{seed}");
        assert!(story.gap() < ms(105), "{seed}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn a_holder_that_is_cut_from_its_voters_is_replaced_before_its_short_lease_lapses() {
    over_seeds(30, |seed| {
        let (mut story, _) = line(seed);
        story.part(&[A], &story.copies());
        story.wait(2_000);
        assert!(story.gap() < ms(200), "{seed}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn the_lease_is_long_again_soon_after_a_network_turns_bad() {
    over_seeds(90, |seed| {
        let (mut story, _) = line(seed);
        story.turn([Busy, Lossy, Congested][seed as usize / 6 % 3]);
        story.wait(1_500);
        assert!(story.gap() < ms(1_000), "{seed}: {:?}", story.gap());
        story.forget();
        story.wait(5_000);
        assert_eq!(lapses(&story), 0, "{seed}");
        story.end();
    });
}
