//! A node, a link or a device of a paired line fails in part, or for a moment.

use baton_model::Outcome;
use baton_sim::{Device, PUMP};

use super::*;

fn line(seed: u64) -> Story {
    Story::of_pairs(paired(), Conditions::HEALTHY, seed)
}

/// A line whose scans and commands are longer than its heartbeats.
fn full_line(seed: u64) -> Story {
    let setup = Setup {
        is_paired: true,
        has_more_meters: true,
        noise_percent: 0.02,
        displayed_sensors: 0,
        ..Setup::full_line()
    };
    Story::of_pairs(setup, Conditions::HEALTHY, seed)
}

impl Story {
    fn lose_long_datagrams_from(&mut self, node: NodeId) {
        let links = Links { from: vec![node], to: self.all_but(&[node]), only: None };
        self.inject(Fault::Narrow(links, 400));
    }
}

#[test]
fn a_deaf_holders_heartbeats_do_not_put_off_its_replacement() {
    over_seeds(12, |seed| {
        let mut story = line(seed);
        story.cut(&story.all_but(&[A]), &[A]);
        story.wait(3_000);
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_writer_that_answers_but_whose_scans_are_lost_is_replaced() {
    let mut story = full_line(0);
    story.lose_long_datagrams_from(story.writer(G1));
    story.wait(6_000);
    assert!(story.gap_at_devices() < ms(2_000), "{:?}", story.gap_at_devices());
    story.end_undisturbed(());
}

#[test]
fn a_holder_whose_heartbeats_arrive_but_not_its_commands_is_replaced() {
    let mut story = full_line(2);
    story.lose_long_datagrams_from(A);
    story.wait(15_000);
    assert!(story.gap_at_devices() < ms(2_000), "{:?}", story.gap_at_devices());
    story.end_undisturbed(());
}

#[test]
fn a_device_that_comes_back_to_the_spare_first_causes_no_switch() {
    let mut story = line(0);
    let both = [story.writer(G1), story.spare(G1)];
    let [writers, spares] =
        both.map(|at| story.inject(Fault::DeviceLost(gateway(at), Device::Valves)));
    story.wait(2_000);
    story.heal(spares);
    story.wait(250);
    story.heal(writers);
    story.wait(2_000);
    assert_eq!(story.switches(), 0);
    assert!(story.gap_at(both[0]) < ms(200));
    story.end();
}

#[test]
fn a_device_that_fails_whichever_gateway_writes_causes_ever_fewer_switches() {
    let mut story = line(0);
    let (mut both, began) = ([story.writer(G1), story.spare(G1)], story.world.now());
    let stood_down = |story: &Story| story.count(|it| matches!(it, Record::StoodDown { .. }));
    let is_over = |story: &Story| story.world.now() - began >= ms(20_000);
    while !is_over(&story) {
        let before = stood_down(&story);
        let lost = story.inject(Fault::DeviceLost(gateway(both[0]), Device::Valves));
        story.within(21_000, |story| stood_down(story) > before || is_over(story));
        story.heal(lost);
        both.reverse();
    }
    assert!((1..=7).contains(&stood_down(&story)), "{} switches", stood_down(&story));
    story.end();
}

#[test]
fn one_lost_request_to_another_device_cuts_no_dose() {
    over_seeds(6, |seed| {
        let mut story = doses::one_pair(seed);
        story.begin_paired_dose(1, 2_000);
        let writer = gateway(story.writer(G1));
        let lost = story.inject(Fault::DeviceLost(writer, Device::Valves));
        story.within(300, |story| {
            let view = story.world.lease_status(copy(A)).unwrap().gateways[writer.index()];
            view.unwrap().report.pair.unwrap().unreached.written != 0
        });
        story.heal(lost);
        assert_eq!(story.paired_verdict(A, 1, 2_000), Outcome::Done);
        story.end();
    });
}

#[test]
fn a_writer_with_no_spare_that_is_asked_to_stop_first_ends_its_dose() {
    let mut story = doses::one_pair(0);
    story.kill(&[story.spare(G1)]);
    story.wait(2_000);
    story.begin_paired_dose(1, 1_000);
    let writer = gateway(story.writer(G1));
    story.inject(Fault::Relieve(writer));
    story.within(2_000, |story| story.world.time_at(writer).is_none());
    assert_eq!(story.outputs(G1)[PUMP], 0.0);
    assert_eq!(story.paired_verdict(A, 1, 1_000), Outcome::Done);
    story.end();
}

#[test]
fn a_switch_that_was_asked_for_in_vain_does_not_come_later() {
    let mut story = line(0);
    let lost = story.lose_devices(story.spare(G1));
    story.world.ask_to_yield(copy(A), gateway(story.writer(G1)));
    story.wait(5_000);
    story.heal(lost);
    story.wait(3_000);
    assert_eq!(story.switches(), 0);
    story.end_undisturbed(());
}

#[test]
fn a_writer_that_wakes_to_find_itself_replaced_shows_no_sensors() {
    let mut story = line(0);
    let era = |story: &mut Story| {
        let (point, readings) = (story.world.point("T1-TE"), story.world.read(copy(A)).unwrap());
        readings.into_iter().find(|it| it.0 == point).unwrap().1.version.unwrap().0
    };
    let (old, frozen) = (story.writer(G1), story.deal(Blow::WriterFrozen));
    story.wait(3_000);
    let partners = era(&mut story);
    story.plane = Some(Plane::Lease);
    let slow = story.clog(&story.all_but(&[old]), &[old]);
    story.heal(frozen);
    story.wait(300);
    story.heal(slow);
    story.wait(2_000);
    assert_eq!(era(&mut story), partners);
    story.end();
}

#[test]
fn the_answers_of_a_gateway_that_has_woken_do_not_slow_its_next_replacement() {
    over_seeds(6, |seed| {
        let mut story = line(seed);
        for lasts in [500, 2_000, 1_000, 400, 3_000, 1_500, 2_000, 2_000, 1_000] {
            let frozen = story.deal(Blow::WriterFrozen);
            story.wait(lasts);
            story.heal(frozen);
            story.wait(4_000 + seed * 17);
        }
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_holder_whose_links_are_all_slow_replaces_no_writer() {
    let mut story = line(2);
    let links = Links { from: story.all_but(&[A]), to: vec![A], only: None };
    story.inject(Fault::Delay(links, ms(150)));
    story.wait(12_000);
    assert_eq!((story.holder(), story.switches()), (Some(A), 0));
    story.end_undisturbed(());
}

#[test]
fn the_old_state_of_a_gateway_that_thinks_it_still_writes_holds_up_no_successor() {
    over_seeds(12, |seed| {
        let mut story = line(seed);
        let old = story.writer(G1);
        story.cut(&[A], &[old]);
        story.inject(Fault::Delay(Links { from: vec![old], to: vec![B, C], only: None }, ms(3)));
        story.wait(600);
        story.kill(&[A]);
        story.wait(3_000);
        assert!(story.gap_at_devices() < ms(600), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_dose_that_one_partner_ran_is_not_run_by_the_other_after_a_reseed_has_forgotten_it() {
    for is_first_away in [false, true] {
        let mut story = doses::one_pair(0);
        let ignorant = story.part(&[C], &[A, B]);
        story.wait(2_000);
        story.begin_paired_dose(1, 300);
        assert_eq!(story.paired_verdict(A, 1, 300), Outcome::Done);
        let first = story.deal(Blow::WriterKilled);
        story.wait(500);
        let lost = story.inject_at(&[A, B], Fault::PowerCut);
        for it in [A, B] {
            story.world.damage(it, Damage::Empty);
        }
        story.heal([lost, ignorant, if is_first_away { vec![] } else { first }].concat());
        story.survive(C, true);
        story.forget();
        for _ in 0..20 {
            story.world.dose_for(copy(C), gateway(G1), 1, ms(300));
            story.wait(1_000);
        }
        assert!(story.epoch_at(G1).is_some_and(|it| !it.is_token()));
        assert_eq!(story.count(|it| matches!(it, Record::Action { .. })), 0);
        story.end();
    }
}

#[test]
fn cuts_from_home_that_follow_the_writers_within_seconds_cost_no_cycle() {
    let gaps = over_seeds(6, |seed| {
        let (mut story, mut dice) = (line(seed), fastrand::Rng::with_seed(seed));
        for _ in 0..10 {
            let cut = story.part(&[A], &story.machine_of(story.writer(G1)));
            story.wait(dice.u64(20..1_800));
            story.heal(cut);
            story.wait(dice.u64(20..2_200));
        }
        let gap = story.gap_at_devices();
        story.end_undisturbed(seed);
        gap
    });
    assert!(gaps.iter().all(|&gap| gap < ms(200)), "cycles were lost: {gaps:?}");
}

#[test]
fn a_returning_holder_does_not_prefer_the_state_of_the_writer_that_it_once_had() {
    over_seeds(6, |seed| {
        let mut story =
            Story::of_pairs(Setup { gateways: 1, ..paired() }, Conditions::HEALTHY, seed);
        let old = story.writer(G1);
        story.until(Path::CommandReady);
        let away =
            [story.part(&[A], &story.all_but(&[A])), story.part(&[old], &story.all_but(&[old]))];
        story.wait(4_000);
        story.part(&[old], &[B, C]);
        story.inject(Fault::Delay(Links { from: vec![old], to: vec![A], only: None }, ms(3)));
        let slow = Links { from: vec![B, C], to: vec![A], only: None };
        story.inject(Fault::Delay(slow, ms(10)));
        story.heal(away.concat());
        story.wait(1_000);
        story.forget();
        story.wait(300);
        story.world.hand_over(copy(A), Some(copy(A)));
        story.wait(3_000);
        assert!(story.was_elected(A));
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end();
    });
}

#[test]
fn a_command_that_is_lost_on_its_way_to_the_devices_is_made_up_for_within_its_cycle() {
    over_seeds(4, |seed| {
        let mut story =
            Story::of_pairs(Setup { gateways: 1, ..paired() }, Conditions::HEALTHY, seed);
        story.kill(&[story.spare(G1)]);
        story.wait(2_000);
        story.until(Path::CommandReady);
        let lost = story.lose_devices(story.writer(G1));
        story.wait(10);
        story.heal(lost);
        story.wait(1_000);
        assert!(story.gap_at_devices() < ms(180), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

/// The writer stays with the majority, which waits out the old lease. The spare is heard there, and hears nothing of it.
#[test]
fn a_spare_that_hears_no_successor_does_not_make_the_takeover_late() {
    over_seeds(10, |seed| {
        let mut story = Story::of_pairs(paired(), QUIET, seed);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.inject_at(&story.nodes(), |it| Fault::ClockRate(it, -10));
        let frozen = story.inject(Fault::Stall(spare, None));
        story.wait(700 + 30 * seed);
        story.cut(&[B, C, writer], &story.all_but(&[B, C, writer]));
        story.wait(450);
        story.heal(frozen);
        story.within(1_550, |story| story.holder_at(G1).is_some_and(|it| it != A));
        story.end();
    });
}
