//! A holder that shares its machine with gateways.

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
fn the_other_gateways_are_driven_within_2_s_of_the_machines_loss() {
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
        story.wait(3_000);
        assert!(story.gap_at(G4) < ms(2_000), "{seed}: {:?}", story.gap_at(G4));
        story.end();
    });
}

#[test]
fn the_slowest_gateway_stops_before_the_fastest_voters_are_free_of_its_lease() {
    over_seeds(30, |seed| {
        let (mut story, machine) = line(seed);
        let others = Vec::from_iter(story.nodes().into_iter().filter(|it| !machine.contains(it)));
        story.inject_at(&machine, |node| Fault::ClockRate(node, -10));
        story.inject_at(&others, |node| Fault::ClockRate(node, 10));
        story.wait(2_000);
        story.part(&machine, &others);
        story.wait(3_000);
        assert!(story.holder_at(G4).is_some_and(|holder| holder != A));
        story.end();
    });
}

#[test]
fn a_lease_does_not_lapse_while_all_is_well_or_a_standby_dies() {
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
fn a_holder_that_is_cut_from_its_voters_is_replaced_before_its_lease_lapses() {
    over_seeds(30, |seed| {
        let (mut story, _) = line(seed);
        story.part(&[A], &story.copies());
        story.wait(2_000);
        assert!(story.gap() < ms(200), "{seed}: {:?}", story.gap());
        story.end();
    });
}

#[test]
fn no_lease_lapses_when_a_network_turns_bad() {
    over_seeds(90, |seed| {
        let (mut story, _) = line(seed);
        story.turn([Busy, Lossy, Congested][seed as usize / 6 % 3]);
        story.wait(1_500);
        assert!(story.gap() < ms(1_000), "{seed}: {:?}", story.gap());
        story.wait(5_000);
        assert_eq!(lapses(&story), 0, "{seed}");
        story.end();
    });
}

/// A write leaves only if its whole timeout fits in the lease, and a file may give a device four cycles.
#[test]
fn every_command_leaves_a_gateway_beside_its_holder_the_time_for_any_write() {
    over_seeds(6, |seed| {
        let (mut story, _) = line(seed);
        let longest_timeout = story.world.line().timing.cycle * 4;
        for _ in 0..100 {
            story.wait(70);
            let until = story.world.permit(gateway(G1)).expect("it is commanded");
            let left = until - story.world.time_at(gateway(G1)).expect("it runs");
            assert!(left > longest_timeout, "{seed}: {left:?}");
        }
        story.end();
    });
}
