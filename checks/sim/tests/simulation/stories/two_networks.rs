//! A line on two networks.

use baton_model::Network::{self, First, Second};
use baton_points::Standing;

use super::clients::small;
use super::*;

/// A cycle is on time up to this long after the last.
const ON_TIME: Duration = ms(120);

impl Story {
    fn on_two_networks(copies: u8) -> Self {
        let mut story =
            Self::driven(Setup { has_two_networks: true, ..small(copies) }).once_serving();
        story.forget();
        story
    }

    fn spoil(&mut self, network: Network, fault: Fault) -> Vec<FaultId> {
        self.inject(Fault::OnOneNetwork(network, fault.into()))
    }
}

fn links(from: &[NodeId], to: &[NodeId]) -> Links {
    Links { from: from.into(), to: to.into(), only: None }
}

#[test]
fn whatever_befalls_one_network_every_cycle_is_on_time_and_every_write_is_saved() {
    let all = [A, B, C, G1, G2];
    let faults = [
        Fault::Cut(links(&all, &all)),
        Fault::Cut(links(&[A], &all)),
        Fault::Cut(links(&all, &[A])),
        Fault::Clog(links(&all, &all)),
        Fault::Network(Conditions::SATURATED),
        Fault::Network(Conditions::deep_queue(1_000.0)),
    ];
    for (network, fault) in
        Network::BOTH.into_iter().flat_map(|on| faults.clone().map(|it| (on, it)))
    {
        let mut story = Story::on_two_networks(3);
        let spoiled = story.spoil(network, fault.clone());
        for copy in [A, B, C] {
            let value = story.save(copy);
            story.wait(2_000);
            story.assert_that_all_show(value);
        }
        story.heal(spoiled);
        story.wait(3_000);
        assert!(story.gap() <= ON_TIME, "{network}, {fault:?}: {:?}", story.gap());
        assert_eq!((story.elections(), story.holder()), (0, Some(A)), "{network}, {fault:?}");
        story.end();
    }
}

#[test]
fn networks_that_fail_in_turn_cost_no_cycle() {
    let mut story = Story::on_two_networks(3);
    let all = story.nodes();
    for (turn, &network) in (0..60).zip(Network::BOTH.iter().cycle()) {
        let cut = story.spoil(network, Fault::Cut(links(&all, &all)));
        story.wait(7 + turn * 13);
        story.heal(cut);
        // What was sent during the cut must have come by the other network before that one fails.
        story.wait(2);
    }
    assert!(story.gap() <= ON_TIME && story.elections() == 0, "{:?}", story.gap());
    story.end();
}

#[test]
fn a_holder_that_is_mute_on_one_network_and_deaf_on_the_other_drives_on() {
    let mut story = Story::on_two_networks(5);
    let all = story.nodes();
    story.spoil(First, Fault::Cut(links(&[A], &all)));
    story.spoil(Second, Fault::Cut(links(&all, &[A])));
    story.wait(5_000);
    story.save(A);
    assert!(story.gap() <= ON_TIME && story.elections() == 0);
    story.end();
}

#[test]
fn on_the_network_that_is_left_a_copy_catches_up_and_takes_over() {
    for network in Network::BOTH {
        let mut story = Story::on_two_networks(3);
        let all = story.nodes();
        story.spoil(network, Fault::Cut(links(&all, &all)));
        let value = story.save(A);
        story.restart_with(B, Damage::Empty);
        story.expect(B, Standing::Serving);
        story.wait(2_000);
        story.assert_that_all_show(value);
        story.inject(Fault::PowerCut(A));
        assert!(story.darkest_of(&[G1, G2]) <= ms(2_000));
        story.end();
    }
}

#[test]
fn output_stops_when_both_networks_fail() {
    let mut story = Story::on_two_networks(3);
    let all = story.nodes();
    for network in Network::BOTH {
        story.spoil(network, Fault::Cut(links(&all, &all)));
    }
    assert!(story.darkest_of(&[G1, G2]) >= ms(3_900));
}
