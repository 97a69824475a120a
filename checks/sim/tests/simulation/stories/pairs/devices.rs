//! A device that fails costs only itself: switching ends, at the better gateway.

use baton_model::{Outcome, Takeover};
use baton_sim::Device;

use super::*;

const RACKS: [Device; 2] = [Device::Valves, Device::Pump];

/// How a rack serves one gateway.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Service {
    Sound,
    Silent,
    RefusesWrites,
}

impl Story {
    fn serve(&mut self, at: NodeId, rack: Device, service: Service) {
        match service {
            Service::Sound => {}
            Service::Silent => drop(self.inject(Fault::DeviceLost(gateway(at), rack))),
            Service::RefusesWrites => self.world.refuse_writes(gateway(at), rack, true),
        }
    }

    fn turns_ended(&self) -> usize {
        self.count(|it| matches!(it, Record::StoodDown { .. }))
    }

    /// Waits, and gives the longest that each rack went without a command meanwhile, in milliseconds.
    fn gaps_at_racks(&mut self, millis: u64) -> [u64; 2] {
        let (mut last, mut gaps) =
            (RACKS.map(|it| (self.world.commands_taken(gateway(G1), it), 0)), [0; 2]);
        for waited in (50..=millis).step_by(50) {
            self.wait(50);
            for (at, rack) in RACKS.into_iter().enumerate() {
                gaps[at] = gaps[at].max(waited - last[at].1);
                let taken = self.world.commands_taken(gateway(G1), rack);
                if taken != last[at].0 {
                    last[at] = (taken, waited);
                }
            }
        }
        gaps
    }
}

/// Each of the two racks serves each of the two gateways in each way.
fn whatever_the_racks_do(has_one_connection: bool) {
    over_seeds(81, |case| {
        let all = [Service::Sound, Service::Silent, Service::RefusesWrites];
        let services = [[1, 3], [9, 27]].map(|digits| digits.map(|it| all[case as usize / it % 3]));
        let mut story = doses::one_pair(case % 3);
        if has_one_connection {
            story.world.allow_one_connection(gateway(story.writer(G1)), RACKS[0]);
        }
        story.wait(2_000);
        for (at, services) in [story.writer(G1), story.spare(G1)].into_iter().zip(services) {
            for (rack, it) in RACKS.into_iter().zip(services) {
                story.serve(at, rack, it);
            }
        }
        let gaps = story.gaps_at_racks(4_000);
        for rack in (0..2).filter(|&rack| services.iter().all(|it| it[rack] == Service::Sound)) {
            assert!(gaps[rack] < 2_000, "{services:?}: {gaps:?}");
        }
        // A writer may be replaced for one rack before it knows that the other's only connection has failed.
        let most = 2 + usize::from(has_one_connection);
        let (turns, gaps) = (story.turns_ended(), story.gaps_at_racks(8_000));
        assert!(
            turns <= most && story.turns_ended() == turns,
            "{services:?}: {turns} switches, and on"
        );
        let best = services.map(|it| it.iter().filter(|&&it| it == Service::Sound).count());
        let commanded = gaps.iter().filter(|&&gap| gap <= 200).count();
        assert_eq!(commanded, best[0].max(best[1]), "{services:?}: {gaps:?}");
    });
}

#[test]
fn whatever_two_racks_do_to_two_gateways_switching_ends_at_the_better_one() {
    whatever_the_racks_do(false);
}

#[test]
fn switching_ends_at_the_better_gateway_though_a_rack_takes_one_connection() {
    whatever_the_racks_do(true);
}

#[test]
fn whatever_befalls_the_writer_and_another_rack_a_sound_one_is_commanded_within_two_seconds() {
    use Blow::{WriterCutOff, WriterDeaf, WriterFrozen, WriterKilled, WriterMute};
    for blow in [WriterKilled, WriterFrozen, WriterCutOff, WriterDeaf, WriterMute] {
        over_seeds(6, |case| {
            let service =
                [Service::Sound, Service::Silent, Service::RefusesWrites][case as usize % 3];
            let mut story = doses::one_pair(case);
            let both = [story.writer(G1), story.spare(G1)];
            if case >= 3 {
                story.world.allow_one_connection(gateway(both[0]), RACKS[0]);
            }
            story.wait(1_000);
            story.deal(blow);
            for at in both {
                story.serve(at, RACKS[1], service);
            }
            let gaps = story.gaps_at_racks(6_000);
            assert!(gaps[0] < 2_000, "{blow:?} {case}: {gaps:?}");
        });
    }
}

#[test]
fn a_writer_whose_link_flaps_gives_up_the_only_connection() {
    over_seeds(4, |seed| {
        let mut story = doses::one_pair(seed);
        let writer = story.writer(G1);
        story.world.allow_one_connection(gateway(writer), RACKS[0]);
        story.wait(1_000);
        for _ in 0..50 {
            let cut = story.part(&[writer], &story.all_but(&[writer]));
            story.wait(150);
            story.heal(cut);
            story.wait(50);
        }
        assert!(story.gap_at_devices() < ms(2_000), "{seed}: {:?}", story.gap_at_devices());
    });
}

fn pair_with_a_refusing_rack() -> (Story, [NodeId; 2]) {
    let mut story = doses::one_pair(0);
    let both = [story.writer(G1), story.spare(G1)];
    for at in both {
        story.serve(at, Device::Valves, Service::RefusesWrites);
    }
    story.wait(5_000);
    assert_eq!(story.turns_ended(), 1);
    (story, [both[1], both[0]])
}

#[test]
fn a_rack_that_refuses_both_gateways_is_seldom_tried_again_and_never_during_a_dose() {
    let (mut story, _) = pair_with_a_refusing_rack();
    for number in 1..=20 {
        story.begin_paired_dose(number, 2_500);
        assert_eq!(story.paired_verdict(A, number, 2_500), Outcome::Done);
        story.wait(400);
    }
    assert_eq!(story.turns_ended(), 3);
}

/// A rack does so if it is too slow to answer both within its timeout.
#[test]
fn a_rack_that_keeps_missing_each_gateway_in_turn_soon_ceases_to_cut_doses_on_another() {
    let mut story = doses::one_pair(0);
    let both = [story.writer(G1), story.spare(G1)];
    let flap = |story: &mut Story, seconds| {
        for at in both.repeat(seconds) {
            let lost = story.inject(Fault::DeviceLost(gateway(at), Device::Valves));
            story.wait(300);
            story.heal(lost);
            story.wait(200);
        }
    };
    flap(&mut story, 30);
    let before = story.turns_ended();
    story.wait(4_000);
    story.begin_paired_dose(1, 3_000);
    flap(&mut story, 3);
    let verdict = story.paired_verdict(A, 1, 3_000);
    assert_eq!(verdict, Outcome::Done, "the dose is cut, after {before} switches");
    assert!(before <= 2, "{before} switches");
}

#[test]
fn short_outages_of_one_rack_at_either_gateway_cut_no_dose_on_another_and_seldom_bring_a_switch() {
    over_seeds(24, |seed| {
        let (mut story, mut dice) = (doses::one_pair(seed), fastrand::Rng::with_seed(seed));
        let both = [story.writer(G1), story.spare(G1)];
        let began = story.world.now();
        for number in 1..=4 {
            story.begin_paired_dose(number, 2_500);
            for _ in 0..8 {
                let at = gateway(both[dice.usize(..2)]);
                let lost = story.inject(Fault::DeviceLost(at, Device::Valves));
                story.wait(dice.u64(20..350));
                story.heal(lost);
                story.wait(dice.u64(150..400));
            }
            assert_eq!(story.paired_verdict(A, number, 2_500), Outcome::Done, "{seed}");
        }
        let most = 1 + (story.world.now() - began).as_secs() as usize / 15;
        assert!(story.turns_ended() <= most, "{seed}: {} switches", story.turns_ended());
        story.end();
    });
}

#[test]
fn a_rack_that_only_the_writer_loses_during_a_dose_on_another_is_soon_commanded_again() {
    let mut story = doses::one_pair(0);
    story.begin_paired_dose(1, 10_000);
    story.serve(story.writer(G1), Device::Valves, Service::Silent);
    let [valves, pump] = story.gaps_at_racks(3_000);
    assert!(valves <= 800 && pump <= 200, "{valves} and {pump} ms");
    story.end();
}

#[test]
fn a_rack_that_each_gateway_loses_in_turn_for_some_seconds_loses_no_cycle() {
    over_seeds(8, |seed| {
        let mut story = doses::one_pair(seed);
        for _ in 0..3 {
            story.forget();
            let lost = story.inject(Fault::DeviceLost(gateway(story.writer(G1)), Device::Valves));
            let [valves, _] = story.gaps_at_racks(1_300 + seed * 400);
            assert!(valves <= 200, "{seed}: {valves} ms");
            story.heal(lost);
            story.wait(3_000);
        }
        story.end();
    });
}

#[test]
fn a_rack_that_refuses_both_gateways_puts_off_no_switch_for_another() {
    let (mut story, [writer, _]) = pair_with_a_refusing_rack();
    story.serve(writer, Device::Pump, Service::Silent);
    assert!(story.gaps_at_racks(2_000)[1] <= 300);
}

#[test]
fn a_refusal_that_the_writer_has_seen_end_no_longer_counts_against_the_spare() {
    let (mut story, both @ [writer, _]) = pair_with_a_refusing_rack();
    for at in both {
        story.world.refuse_writes(gateway(at), Device::Valves, false);
    }
    story.wait(1_000);
    story.serve(writer, Device::Pump, Service::Silent);
    assert!(story.gaps_at_racks(2_000).iter().all(|&gap| gap <= 300));
}

#[test]
fn a_writer_does_not_yield_to_a_spare_that_has_lost_another_rack_than_it_has() {
    let mut story = doses::one_pair(0);
    let writer = story.writer(G1);
    story.serve(story.spare(G1), Device::Pump, Service::Silent);
    story.wait(2_000);
    story.serve(writer, Device::Valves, Service::Silent);
    story.wait(2_000);
    story.world.ask_to_yield(copy(A), gateway(writer));
    assert!(story.gaps_at_racks(3_000)[1] <= 200);
}

#[test]
fn a_copy_that_reaches_more_sections_takes_over_from_one_that_reaches_as_many_gateways() {
    over_seeds(4, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        story.kill(&[story.spare(G2)]);
        story.part(&story.machine_of(B), &story.machine_of(C));
        story.wait(4_000);
        story.part(&[A], &[story.writer(G2)]);
        story.wait(10_000);
        assert!(story.gap_at_devices() < ms(2_000), "{seed}: {:?}", story.gap_at_devices());
        story.end();
    });
}

#[test]
fn a_pair_whose_gateways_only_hear_the_holder_is_dark() {
    let mut story = doses::one_pair(0);
    let views = story.world.lease_status(copy(A)).unwrap().gateways;
    let [writer, spare] =
        [story.writer(G1), story.spare(G1)].map(|it| views[gateway(it).index()].unwrap());
    let is_dark = |views: [_; 2]| {
        let last =
            baton_lease::GatewayView::of_writer(&views.map(Some), story.world.line(), gateway(G1));
        last.unwrap().shows_a_dark_pair(&story.world.line().timing)
    };
    assert!(spare.report.is_controlled);
    assert_eq!(
        [[writer, spare], [spare, writer], [spare, spare]].map(is_dark),
        [false, false, true]
    );
}

#[test]
fn a_holder_that_loses_a_whole_pair_is_replaced_in_time_though_their_machines_are_apart() {
    over_seeds(8, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        story.part(&story.machine_of(B), &story.machine_of(C));
        story.wait(4_000);
        story.part(&[A], &[story.writer(G2), story.spare(G2)]);
        story.wait(5_000);
        assert!(story.gap_at_devices() < ms(2_000), "{seed}: {:?}", story.gap_at_devices());
        story.end();
    });
}

#[test]
fn a_rack_with_one_connection_is_commanded_soon_after_a_stall_though_the_spare_cannot_reach_it() {
    for (stall, are_apart) in
        [(300, false), (300, true), (2_500, false), (9_000, false), (40_000, false)]
    {
        let mut story = doses::one_pair(stall);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.world.allow_one_connection(gateway(writer), RACKS[0]);
        story.serve(spare, RACKS[0], Service::Silent);
        if are_apart {
            story.part(&[writer], &[spare]);
        }
        story.wait(2_000);
        let stalled = story.inject(Fault::DeviceLost(gateway(writer), RACKS[0]));
        assert!(story.gaps_at_racks(stall)[1] <= 300);
        story.heal(stalled);
        let gaps = story.gaps_at_racks(5_000);
        assert!(gaps[0] < 1_700 && gaps[1] <= 300, "{stall}, {are_apart}: {gaps:?}");
    }
}

#[test]
fn the_first_step_after_a_long_takeover_has_the_rack_with_one_connection() {
    over_seeds(8, |seed| {
        let setup = Setup { gateways: 1, takeover: Takeover::Wait, ..paired() };
        let mut story = Story::of_pairs(setup, Conditions::HEALTHY, seed);
        story.world.allow_one_connection(gateway(story.writer(G1)), RACKS[0]);
        story.wait(1_000);
        story.forget();
        story.wait(300);
        story.kill(&[A]);
        story.wait(3_000);
        assert!(story.gap_at_devices() > ms(1_000), "the takeover is a short one");
        // The valve's loop is still winding up, so it stands still only in a cycle that lacks its sensor.
        let valves = story.log().filter_map(|(_, _, record)| match record {
            Record::Cycle { values, .. } => Some(values[VALVE]),
            _ => None,
        });
        let valves = Vec::from_iter(valves);
        assert!(valves.windows(2).all(|it| it[0] != it[1]), "{seed}: it is held: {valves:?}");
        story.end();
    });
}

#[test]
fn a_new_lines_first_step_has_the_rack_with_one_connection() {
    over_seeds(8, |seed| {
        let mut story = Story::seeded(Setup { gateways: 1, ..paired() }, seed);
        story.world.allow_one_connection(gateway(G1), RACKS[0]);
        story.wait(6_000);
        let [valves, pump] = RACKS.map(|it| story.world.commands_taken(gateway(G1), it));
        assert!(valves > 10 && valves == pump, "{seed}: {valves} commands of {pump}");
    });
}

/// Its first command waits for the rack's timeout, and it shows its turn only then.
#[test]
fn a_new_writer_that_meets_a_rack_which_refuses_it_is_not_taken_for_dead() {
    over_seeds(12, |seed| {
        let mut story = doses::one_pair(seed);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.serve(writer, Device::Valves, Service::RefusesWrites);
        story.serve(spare, Device::Valves, Service::RefusesWrites);
        story.within(1_000, |story| story.turns_ended() == 1);
        for _ in 0..100 {
            story.wait(2);
            let view = story.world.lease_status(copy(A)).unwrap().gateways[gateway(writer).index()];
            let duty = view.unwrap().report.pair.unwrap().duty;
            assert_ne!(duty, baton_model::Duty::Called, "{seed}: the old writer is called back");
        }
    });
}

#[test]
fn a_frozen_writer_is_killed_only_for_a_spare_that_could_take_over() {
    let mut story = doses::one_pair(0);
    let (writer, spare) = (gateway(story.writer(G1)), story.spare(G1));
    assert!(story.world.would_be_killed_if_frozen(writer));
    let killed = story.kill(&[spare]);
    story.wait(1_000);
    assert!(!story.world.would_be_killed_if_frozen(writer));
    story.serve(spare, Device::Pump, Service::Silent);
    story.heal(killed);
    story.wait(4_000);
    assert!(story.world.would_be_killed_if_frozen(writer));
}

/// Both gateways have lost the valves, which somebody then moves. The spare finds them just after a handover.
#[test]
fn a_new_holder_goes_on_from_where_a_spare_finds_a_valve_that_the_writer_had_lost() {
    over_seeds(4, |case| {
        let mut story = doses::one_pair(0);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        for it in [writer, spare] {
            story.world.fit_watchdogs(gateway(it), ms(60_000));
        }
        let away = story.inject(Fault::DeviceLost(gateway(spare), Device::Valves));
        story.serve(writer, Device::Valves, Service::Silent);
        story.wait(3_000);
        for it in [writer, spare] {
            story.world.move_by_hand(gateway(it), VALVE, 80.0);
        }
        story.world.hand_over(copy(story.holder().unwrap()), None);
        story.wait(150 + 100 * case);
        story.heal(away);
        story.wait(3_000);
        let valve = story.outputs(G1)[VALVE];
        assert!(story.writer(G1) == spare && (valve - 80.0).abs() < 4.0, "{case}: {valve}");
        story.end();
    });
}
