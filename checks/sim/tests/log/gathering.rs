//! On a busy host, writes share one round in each cycle, unless that would hold up a client or an urgent request.

use std::time::Duration;

use baton_log::{Operation, Register};
use baton_sim::log::{CONTENDED, Load, Plant, Setup, run_on_busy_hosts};
use baton_sim::ms;

use crate::linearizable::is_linearizable;

fn under_load(setup: Setup, rate: f64, seed: u64) -> (Plant, Load) {
    let (mut plant, mut load) = (Plant::new(setup, seed), Load::new(rate, setup.registers, seed));
    load.run(&mut plant, ms(4_000));
    (plant, load)
}

fn busy(copies: u8) -> Setup {
    Setup { copies, registers: 2_400, is_busy: true, ..Setup::default() }
}

/// How long each of the next ten seconds' writes took, in order of that, with the messages and syncs of a second.
fn measure(plant: &mut Plant, load: &mut Load) -> (Vec<Duration>, usize, usize) {
    let (first, _) = (plant.calls(0).len(), plant.take_costs());
    load.run(plant, ms(10_000));
    let (traffic, syncs) = plant.take_costs();
    plant.run_for(ms(2_000));
    let waits = plant.calls(0)[first..].iter().map(|it| it.saved_after().expect("it is saved"));
    let mut waits = Vec::from_iter(waits);
    waits.sort();
    (waits, traffic.datagrams / 10, syncs / 10)
}

#[test]
fn gathered_writes_take_half_the_syncs_and_wait_little_over_a_cycle() {
    for (copies, rate) in [(3, 50.0), (4, 50.0), (5, 50.0), (3, 500.0)] {
        let (mut plant, mut load) = under_load(Setup { is_busy: false, ..busy(copies) }, rate, 1);
        let (_, messages_before, syncs_before) = measure(&mut plant, &mut load);
        let (mut plant, mut load) = under_load(busy(copies), rate, 1);
        let (waits, messages, syncs) = measure(&mut plant, &mut load);
        println!(
            "{copies} {rate}: {messages_before} to {messages} messages, {syncs_before} to {syncs} syncs"
        );
        assert!(syncs * 2 < syncs_before && messages < messages_before);
        assert!(waits[waits.len() - 1] < ms(200));
    }
}

#[test]
fn occasional_writes_wait_for_nothing_even_on_a_busy_host() {
    let (mut plant, mut load) = under_load(busy(3), 5.0, 1);
    let (waits, ..) = measure(&mut plant, &mut load);
    assert!(waits[waits.len() - 1] < ms(20));
}

#[test]
fn a_request_that_may_not_wait_goes_at_once_and_behind_its_copys_earlier_ones() {
    let (mut plant, mut load) = under_load(busy(3), 50.0, 1);
    for at in plant.everyone().cycle().take(60) {
        load.run(&mut plant, ms(130));
        let earlier = plant.write(at, [2_000]);
        let urgent = plant.submit(at, Operation::Confirm(vec![Register(2_001)]).into(), ms(2_000));
        let has_ended = |plant: &Plant| plant.calls(0)[urgent].ended.is_some();
        assert!(plant.run_until(ms(20), has_ended).is_some());
        let position = |call: usize| plant.calls(0)[call].answer.unwrap().unwrap().position;
        assert!(position(earlier) < position(urgent));
    }
}

#[test]
fn clients_that_write_again_as_soon_as_they_are_answered_are_not_held_to_one_write_a_cycle() {
    for clients in [1, 4] {
        let mut plant = Plant::new(busy(3), 1);
        plant.run_for(ms(1_000));
        let (end, everyone) = (plant.now() + ms(20_000), Vec::from_iter(plant.everyone()));
        while plant.now() < end {
            let first = plant.calls(0).len();
            for client in 0..clients {
                plant.write(everyone[client % 3], [client as u32]);
            }
            let are_saved =
                |plant: &Plant| plant.calls(0)[first..].iter().all(|it| it.ended.is_some());
            plant.run_until(ms(2_000), are_saved).unwrap();
        }
        let waits = plant.calls(0).iter().map(|it| it.saved_after().unwrap());
        let held: Duration = waits.filter(|&it| it > ms(20)).sum();
        assert!(held / (clients as u32) < ms(3_000), "{clients} were held for {held:?}");
    }
}

#[test]
fn random_faults_break_no_promise_on_busy_hosts() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut calls = run_on_busy_hosts(seed);
        calls.retain(|it| it.request.operation.registers().any(|register| register.0 < CONTENDED));
        assert!(is_linearizable(&calls));
    }
}
