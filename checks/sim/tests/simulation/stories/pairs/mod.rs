//! Gateways in pairs. The judge checks G12 at the devices, and every output against the reference controller.

mod doses;
mod figures;

use baton_lease::{Event, StandDown, Then};
use baton_line::Record;
use baton_points::Quality;
use baton_sim::{Device, MOTOR};

use super::*;

/// On a line of two pairs. A shares a machine with G2B, B with G1, and C with G1B and G2.
const G1B: NodeId = G3;
const G2B: NodeId = G4;
const COPIES: [NodeId; 3] = [A, B, C];

impl Story {
    /// Two pairs on a quiet network. A drives through G1 and G2, and the valves creep.
    fn paired(setup: Setup, seed: u64) -> Self {
        let story = Self::seeded(Setup { is_paired: true, ..setup }, seed).once_steady();
        assert_eq!(story.writer_of(G1), Some(G1));
        story
    }

    /// Whoever's command last reached the devices, if one has in the last cycle or so.
    fn writer_of(&self, section: NodeId) -> Option<NodeId> {
        let &(t, writer) = self.world.commands_at_devices(gateway(section)).last()?;
        (self.world.now() - t < ms(150)).then_some(writer.into())
    }

    /// The longest that the devices have gone without a command.
    fn gap_at_devices(&self, section: NodeId) -> Duration {
        let times = self.world.commands_at_devices(gateway(section)).iter().map(|&(t, _)| t);
        let ends = times.clone().skip(1).chain([self.world.now()]);
        let gaps = times.zip(ends).filter(|&(_, end)| end > self.since);
        gaps.map(|(start, end)| end - start).max().expect("they have had a command")
    }

    fn events(&self, counts: impl Fn(&Event) -> bool) -> usize {
        let events = self.world.history().lease_events.iter();
        events.filter(|(t, _, event)| *t >= self.since && counts(event)).count()
    }

    fn switches(&self) -> usize {
        self.events(|event| matches!(event, Event::Switched(..)))
    }

    fn elections_held(&self) -> usize {
        self.events(|event| matches!(event, Event::Elected(..)))
    }

    fn switch_to(&mut self, writer: NodeId) {
        let section = self.world.line().section_of(gateway(writer)).into();
        self.within(2_000, |story| {
            story.world.switch_to(copy(B), gateway(writer));
            story.writer_of(section) == Some(writer)
        });
    }

    fn lose_devices(&mut self, at: NodeId) -> Vec<FaultId> {
        Device::BOTH.map(|device| self.world.inject(Fault::DeviceLost(gateway(at), device))).into()
    }

    fn machine_of(&self, node: NodeId) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&it| self.world.line().share_a_host(it, node)).collect()
    }

    fn approximate_starts(&self) -> usize {
        let log = self.world.history().log.iter().filter(|(t, ..)| *t >= self.since);
        log.filter(|(.., record)| matches!(record, Record::Cycle { is_approximate: true, .. }))
            .count()
    }

    fn end_exactly(self) {
        assert_eq!(self.approximate_starts(), 0, "control lost its memory");
        self.end();
    }
}

type Failure = (&'static str, fn(&mut Story) -> Vec<FaultId>);

const FAILURES: [Failure; 4] = [
    ("killed", |story| story.kill(&[G1])),
    ("frozen", |story| story.inject(Fault::Stall(G1, None))),
    ("cut from the copies", |story| story.part(&[G1], &COPIES)),
    ("cut from its devices", |story| story.lose_devices(G1)),
];

fn with_logic() -> Setup {
    Setup { has_logic: true, ..Setup::default() }
}

#[test]
fn a_writer_that_fails_at_any_point_of_a_cycle_is_replaced_within_200_ms() {
    for (name, fail) in FAILURES {
        over_seeds(50, |seed| {
            let mut story = Story::paired(with_logic(), seed);
            story.wait(seed * 2);
            story.forget();
            let fault = fail(&mut story);
            story.wait(3_000);
            story.heal(fault);
            story.wait(3_000);
            let gaps = [G1, G2].map(|section| story.gap_at_devices(section));
            assert!(gaps[0] < ms(200) && gaps[1] < ms(120), "{name}, seed {seed}: {gaps:?}");
            assert_eq!((story.writer_of(G1), story.switches()), (Some(G1B), 1), "{name}");
            assert_eq!(story.elections_held(), 0, "{name}");
            story.end_exactly();
        });
    }
}

#[test]
fn a_writer_that_only_hears_or_is_only_heard_is_replaced() {
    for (from, to) in [(&[G1][..], &COPIES[..]), (&COPIES[..], &[G1][..])] {
        let mut story = Story::paired(Setup::default(), 0);
        story.forget();
        story.cut(from, to);
        story.wait(5_000);
        assert!(story.gap_at_devices(G1) < ms(300), "{:?}", story.gap_at_devices(G1));
        assert_eq!((story.writer_of(G1), story.elections_held()), (Some(G1B), 0));
        story.end_exactly();
    }
}

#[test]
fn both_partners_are_restarted_in_turn_with_no_gap() {
    over_seeds(50, |seed| {
        let mut story = Story::paired(with_logic(), seed);
        story.wait(seed * 2);
        story.forget();
        for (leaver, other) in [(G1, G1B), (G1B, G1)] {
            let (left, stopped) =
                (story.times(Path::Left), story.inject(Fault::StopGateway(gateway(leaver))));
            story.within(400, |story| story.times(Path::Left) > left);
            story.heal(stopped);
            story.wait(2_500);
            assert_eq!(story.writer_of(G1), Some(other));
        }
        assert!(story.gap_at_devices(G1) <= ms(120), "seed {seed}: {:?}", story.gap_at_devices(G1));
        story.end_exactly();
    });
}

#[test]
fn time_goes_on_evenly_across_switches() {
    let mut stories = [(); 2].map(|()| Story::paired(Setup::default(), 0));
    for story in &mut stories {
        story.wait(20_000);
    }
    let [switched, twin] = &mut stories;
    for writer in [G1B, G1].repeat(10) {
        switched.switch_to(writer);
        switched.wait(237);
    }
    twin.world.run_for(switched.world.now() - twin.world.now());
    // The valve creeps at 1% a second, so this is one cycle.
    let [ours, theirs] = [switched, twin].map(|story| story.world.outputs(gateway(G1))[VALVE]);
    assert!(ours < 100.0 && (ours - theirs).abs() < 0.15, "{ours} against {theirs}");
    stories.into_iter().for_each(Story::end_exactly);
}

#[test]
fn any_one_machine_of_three_loses_power_again_and_again() {
    over_seeds(12, |seed| {
        let mut story = Story::paired(Setup { gateways: 4, ..with_logic() }, seed);
        story.wait(2_000);
        for round in 0..6 {
            story.wait(seed * 8 + round * 17);
            story.forget();
            let machine = story.machine_of(COPIES[((seed + round * round) % 3) as usize]);
            let dark = story.inject_at(&machine, Fault::PowerCut);
            story.wait(3_000);
            story.heal(dark);
            story.wait(6_000);
            let gaps = [G1, G2, G3, G4].map(|section| story.gap_at_devices(section));
            assert!(gaps.iter().all(|&gap| gap < ms(200)), "seed {seed}, round {round}: {gaps:?}");
            assert_eq!(story.approximate_starts(), 0);
        }
        story.end();
    });
}

#[test]
fn the_holders_machine_loses_power_just_after_a_writer_has_moved_off_it() {
    over_seeds(40, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.world.hand_over(copy(A), Some(copy(B)));
        story.within(2_000, |story| story.writer_of(G1) == Some(G1B));
        story.wait(200 + seed * 7);
        story.forget();
        story.kill(&story.machine_of(B));
        story.wait(2_000);
        let gaps = [G1, G2].map(|section| story.gap_at_devices(section));
        assert!(gaps.iter().all(|&gap| gap < ms(200)), "seed {seed}: {gaps:?}");
        story.end_exactly();
    });
}

#[test]
fn a_writer_moves_off_the_holders_machine() {
    let mut story = Story::paired(Setup::default(), 0);
    story.forget();
    story.world.hand_over(copy(A), Some(copy(B)));
    story.wait(2_000);
    assert_eq!(
        (story.holder(), story.writer_of(G1), story.writer_of(G2)),
        (Some(B), Some(G1B), Some(G2))
    );
    assert!(story.gap_at_devices(G1) <= ms(120));
    story.end_exactly();
}

/// Both partners' leases stand, and both must be fenced.
#[test]
fn a_handover_at_any_point_of_a_switch_costs_no_cycle() {
    over_seeds(40, |seed| {
        let mut story = Story::paired(with_logic(), seed);
        story.forget();
        story.world.switch_to(copy(A), gateway(G1B));
        story.wait(seed * seed / 2);
        story.world.hand_over(copy(A), Some(copy(B)));
        story.wait(3_000);
        let gap = story.gap_at_devices(G1).max(story.gap_at_devices(G2));
        assert!(story.holder() == Some(B) && gap <= ms(120), "seed {seed}: {gap:?}");
        story.end_exactly();
    });
}

#[test]
fn a_dead_idle_partner_delays_no_takeover_and_costs_no_memory() {
    let mut story = Story::paired(Setup::default(), 0);
    story.forget();
    story.kill(&[A, G1B, G2B]);
    story.wait(3_000);
    assert!(story.gap_at_devices(G1) < ms(200) && story.gap_at_devices(G2) < ms(200));
    story.end_exactly();
}

/// The successor waits out G1's lease, by when G2's state is old, and G2B cannot be asked.
#[test]
fn a_pair_keeps_its_memory_while_the_successor_waits_for_another() {
    let mut story = Story::paired(Setup::default(), 0);
    story.forget();
    story.kill(&[A, G1, G2B]);
    story.wait(3_000);
    assert!(story.gap_at_devices(G1) < ms(2_000) && story.gap_at_devices(G2) < ms(2_000));
    assert_eq!((story.writer_of(G1), story.approximate_starts()), (Some(G1B), 1));
    story.end();
}

/// G1 never hears that it was replaced, so it still has a state when the holder and G1B die. Nor do the other
/// copies hear that G1B has one.
#[test]
fn a_successor_does_not_take_a_replaced_writers_state_for_the_latest() {
    for replaced_for in [250, 400, 700, 1_500] {
        let mut story = Story::paired(Setup::default(), 0);
        story.forget();
        let cut = story.part(&[G1], &COPIES);
        story.cut(&[G1B], &[B, C]);
        story.wait(replaced_for);
        assert_eq!(story.writer_of(G1), Some(G1B));
        story.kill(&[A, G1B]);
        story.heal(cut);
        story.wait(3_000);
        assert_eq!((story.writer_of(G1), story.approximate_starts()), (Some(G1), 1));
        story.end();
    }
}

/// The same, but G1B is back, with no memory, by the time that a majority is.
#[test]
fn a_restarted_partner_cannot_vouch_for_a_state() {
    let mut story = Story::paired(Setup::default(), 0);
    story.forget();
    let cut = story.part(&[G1], &COPIES);
    story.wait(500);
    let down = story.kill(&[A, B]);
    story.restart(&[G1B]);
    story.heal(cut);
    story.wait(2_500);
    story.heal(down);
    story.wait(4_000);
    assert!(story.writer_of(G1).is_some());
    assert_eq!(story.approximate_starts(), 1);
    story.end();
}

/// The dead G2's lease must be outwaited, and A drives G1 until then. So its state is younger than the election.
#[test]
fn a_writer_without_its_partner_keeps_its_state_through_a_takeover_that_has_to_wait() {
    over_seeds(8, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.forget();
        story.kill(&[G1B]);
        story.wait(2_000);
        story.kill(&[G2]);
        story.within(1_000, |story| story.writer_of(G2) == Some(G2B));
        story.world.hand_over(copy(A), Some(copy(B)));
        story.within(3_000, |story| story.holder_at(G1) == Some(B));
        story.wait(500);
        story.end_exactly();
    });
}

/// The network has been slow, so permits are long. G1's last command is held up, and so is the order that follows it.
#[test]
fn a_new_writer_waits_for_the_old_ones_last_permit() {
    over_seeds(12, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.inject(Fault::Network(Conditions { latency: ms(30), ..QUIET }));
        story.wait(3_000);
        story.switch_to(G1);
        story.wait(1_000);
        let holder = story.holder().unwrap();
        story.inject(Fault::Network(QUIET));
        let clog = story.clog(&COPIES, &[G1]);
        story.wait(100);
        story.world.switch_to(copy(holder), gateway(G1B));
        story.wait(20 + seed * 30);
        story.heal(clog);
        story.wait(2_000);
        assert_eq!(story.writer_of(G1), Some(G1B));
        story.end();
    });
}

/// Commands are overtaken by the orders to stand down, and arrive with some of their permits left.
#[test]
fn a_command_that_arrives_after_its_turn_is_not_obeyed() {
    let refused = over_seeds(12, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.inject(Fault::Network(Conditions { mean_delay: ms(40), ..QUIET }));
        for writer in [G1B, G1].repeat(150) {
            story.world.switch_to(copy(A), gateway(writer));
            story.wait(530);
        }
        let refused = story.times(Path::RejectedNotWriter);
        story.end();
        refused
    });
    assert!(refused.iter().sum::<u64>() > 0);
}

/// It would count a dose from a write that never left, and take its valves to be where they are not.
#[test]
fn a_command_that_its_lease_leaves_no_time_to_write_is_not_obeyed() {
    over_seeds(40, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.inject(Fault::Network(Conditions::BUSY));
        story.wait(3_000 + seed * 10);
        story.kill(&[B, C]);
        story.wait(2_000);
        let &(landed, writer) = story.world.commands_at_devices(gateway(G1)).last().unwrap();
        let mut later = story.world.history().log.iter().filter(|(t, ..)| *t > landed);
        assert!(!later.any(|(_, at, it)| *at == writer && matches!(it, Record::Cycle { .. })));
        story.end();
    });
}

#[test]
fn a_writer_stands_down_only_once_its_slow_write_has_landed() {
    let mut story = Story::paired(Setup::default(), 0);
    story.until(Path::CommandReady);
    story.inject(Fault::DeviceStall(G1));
    story.wait(500);
    assert_eq!(story.writer_of(G1), Some(G1B));
    story.end_exactly();
}

/// G1B was the writer until a moment ago, so its window is still open when it is needed again.
#[test]
fn writers_fail_together_just_after_they_have_taken_over() {
    let mut story = Story::paired(Setup::default(), 0);
    story.switch_to(G1B);
    story.switch_to(G2B);
    story.wait(400);
    story.forget();
    story.kill(&[G1B, G2B]);
    story.wait(1_000);
    assert!(story.gap_at_devices(G1) < ms(200) && story.gap_at_devices(G2) < ms(200));
    story.end_exactly();
}

/// G1B was told to be idle, and the order lies in a queue while it becomes the writer and restarts.
#[test]
fn an_old_order_does_not_stop_a_writer_that_has_restarted() {
    over_seeds(12, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.switch_to(G1B);
        story.wait(500);
        story.inject(Fault::Network(Conditions { duplication: 1.0, stragglers: 0.3, ..QUIET }));
        for writer in [G1, G1B].repeat(3) {
            story.switch_to(writer);
        }
        story.inject(Fault::Network(QUIET));
        story.kill(&[G1]);
        story.restart(&[G1B]);
        story.wait(2_500);
        story.forget();
        story.wait(10_000);
        assert!(story.gap_at_devices(G1) < ms(120), "{:?}", story.gap_at_devices(G1));
        story.end();
    });
}

#[test]
fn either_partner_alone_is_driven_by_way_of_a_standby_when_its_link_to_the_holder_fails() {
    for (writer, spare) in [(G1, G1B), (G1B, G1)] {
        let mut story = Story::paired(Setup::default(), 0);
        story.switch_to(writer);
        story.kill(&[spare]);
        story.wait(2_000);
        story.forget();
        story.part(&[A], &[writer]);
        story.wait(500);
        assert!(story.gap_at_devices(G1) <= ms(120), "{writer:?}: {:?}", story.gap_at_devices(G1));
        story.end_exactly();
    }
}

#[test]
fn a_blackout_of_the_network_changes_no_writer() {
    let mut story = Story::paired(Setup::default(), 0);
    story.forget();
    for round in 0..20 {
        let all = story.nodes();
        let cut = story.cut(&all, &all);
        story.wait(200);
        story.heal(cut);
        story.wait(1_000 + round * 5);
    }
    assert_eq!(story.switches(), 0);
    story.end_exactly();
}

#[test]
fn sensors_are_shown_from_whichever_partner_writes() {
    let mut story = Story::paired(Setup::default(), 0);
    for (dies, reading) in [(G1, 11.0), (G1B, 22.0), (G1, 33.0)] {
        let down = story.kill(&[dies]);
        story.world.set_sensor("T1-TE", reading);
        story.wait(1_000);
        for asked in COPIES {
            let (readings, sensor) =
                (story.world.read(copy(asked)).unwrap(), story.world.point("T1-TE"));
            let (_, shown) = readings.into_iter().find(|(point, _)| *point == sensor).unwrap();
            assert_eq!((shown.value, shown.quality), (Some(reading.into()), Quality::Good));
        }
        story.heal(down);
        story.wait(2_500);
    }
    story.end_exactly();
}

#[test]
fn a_running_motor_runs_on_through_a_switch_and_stays_off_after_the_watchdog() {
    let mut story = Story::paired(with_logic(), 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.wait(300);
    let order = [(story.world.point("T1-M.TRIP"), 0.0), (story.world.point("T1-M.CMD"), 1.0)];
    story.world.write_values(copy(B), &order);
    story.within(1_000, |story| story.world.outputs(gateway(G1))[MOTOR] == 100.0);
    story.switch_to(G1B);
    story.wait(4_000);
    story.switch_to(G1);
    story.wait(500);
    assert_eq!(story.world.outputs(gateway(G1))[MOTOR], 100.0);

    // Commands go on being obeyed, and none reaches the devices.
    let spare = story.lose_devices(G1B);
    story.lose_devices(G1);
    story.wait(4_000);
    story.heal(spare);
    story.wait(1_000);
    assert_eq!((story.writer_of(G1), story.world.outputs(gateway(G1))[MOTOR]), (Some(G1B), 0.0));
    story.end();
}

#[test]
fn without_commands_a_pair_writes_nothing_and_the_watchdog_acts() {
    let mut story = Story::paired(Setup::default(), 0);
    story.kill(&COPIES);
    story.wait(3_200);
    assert!(story.world.outputs(gateway(G1))[VALVE] > 0.0);
    story.wait(500);
    assert_eq!(story.world.outputs(gateway(G1))[VALVE], 0.0);
    story.end();
}

#[test]
fn a_survivor_switches_under_a_token_that_both_partners_sign() {
    let mut story = Story::paired(Setup::default(), 0);
    let down = story.kill(&[A, C]);
    story.wait(2_000);
    story.forget();
    let token = story.token_for(B, ms(60_000));
    story.world.present(copy(B), token);
    story.within(1_000, |story| story.writer_of(G2).is_some());
    story.lose_devices(G2);
    story.wait(1_000);
    assert_eq!((story.holder(), story.writer_of(G2)), (Some(B), Some(G2B)));

    story.forget();
    story.heal(down);
    story.wait(5_000);
    assert!(!story.epoch().is_token() && story.gap_at_devices(G2) < ms(300));
    story.end_exactly();
}

#[test]
fn a_holder_that_cannot_reach_a_dead_writers_partner_gives_way_to_one_that_can() {
    over_seeds(20, |seed| {
        let mut story = Story::paired(with_logic(), seed);
        story.wait(seed * 5);
        story.forget();
        story.kill(&[G1]);
        story.wait(seed * 7);
        story.part(&[A], &[G1B, G2B][..1 + seed as usize % 2]);
        story.wait(4_000);
        let gap = story.gap_at_devices(G1);
        assert!(gap < ms(2_000), "seed {seed}: {gap:?}");
        story.end();
    });
}

#[test]
fn a_holder_that_loses_the_writer_does_not_turn_to_a_partner_that_reaches_no_device() {
    over_seeds(20, |seed| {
        let mut story = Story::paired(with_logic(), seed);
        story.lose_devices(G1);
        story.wait(2_000 + seed * 5);
        story.forget();
        story.part(&[A], &[G1B, C][..1 + seed as usize % 2]);
        story.wait(4_000);
        let gap = story.gap_at_devices(G1);
        assert!(gap < ms(2_000), "seed {seed}: {gap:?}");
        story.end();
    });
}

/// The order is stamped by G1B, carried out and then overtaken by a trip that only A and G1 know of.
#[test]
fn an_approximate_start_does_not_carry_out_again_an_order_that_its_gateway_stamped_in_an_earlier_turn()
 {
    let mut story = Story::paired(with_logic(), 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.switch_to(G1B);
    story.wait(500);
    story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
    story.within(1_000, |story| story.world.outputs(gateway(G1))[MOTOR] == 100.0);
    story.switch_to(G1);
    story.wait(300);
    story.part(&[A, G1], &[B, C, G1B, G2, G2B]);
    story.world.set_sensor("T1-TE", 99.0);
    story.within(500, |story| story.world.outputs(gateway(G1))[MOTOR] == 0.0);
    story.world.set_sensor("T1-TE", 50.0);
    story.wait(3_000);
    assert_eq!((story.writer_of(G1), story.approximate_starts()), (Some(G1B), 1));
    assert_eq!(story.world.outputs(gateway(G1))[MOTOR], 0.0);
    story.end();
}

/// The others take the gateways that have the state for those that it should be serving.
#[test]
fn a_holder_that_has_only_the_spares_and_no_settings_is_relieved_when_it_asks() {
    let mut story = Story::paired(Setup { copies: 5, ..Setup::default() }, 0);
    story.plane = Some(Plane::Points);
    story.part(&[B], &[A, C, D, E, G1, G2, G1B, G2B]);
    story.plane = Some(Plane::Lease);
    story.part(&[B], &[G1, G2]);
    let no_rival = story.part(&[C, D, E], &[G1, G2, G1B, G2B]);
    story.wait(500);
    story.kill(&[A]);
    story.within(4_000, |story| story.holder() == Some(B));
    story.heal(no_rival);
    story.within(1_500, |story| story.writer_of(G1) == Some(G1));
    story.end();
}

/// An order has no stamp, and a deep queue can go on delivering repeats of it for seconds.
#[test]
fn late_repeats_of_a_dead_holders_order_do_not_keep_the_spare_from_complaining() {
    let mut story = Story::paired(Setup { gateways: 1, ..Setup::default() }, 0);
    let (spare, epoch) = (G2, story.epoch_at(G1).expect("A drives"));
    let order = baton_lease::Message::StandDown(StandDown { epoch, turn: 0, then: Then::Wait });
    story.kill(&[A, G1]);
    for _ in 0..200 {
        story.world.slip_in(A, spare, baton_line::Message::Lease(order.clone()));
        story.wait(20);
    }
    assert_eq!(story.writer_of(G1), Some(spare));
    story.end();
}

#[test]
fn an_order_that_is_saved_at_any_moment_of_a_switch_is_carried_out() {
    over_seeds(80, |seed| {
        let setup = Setup { sync_time: ms(40), ..with_logic() };
        let mut story = Story::paired(setup, seed);
        story.world.set_sensor("T1-TE", 50.0);
        story.wait(3_000);
        match seed % 2 {
            0 => drop(story.kill(&[G1])),
            _ => story.world.switch_to(copy(B), gateway(G1B)),
        }
        story.wait(seed / 2 * 5);
        story.order(C, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.wait(1_000);
        assert_eq!(story.writer_of(G1), Some(G1B));
        assert_eq!(story.world.outputs(gateway(G1))[MOTOR], 100.0, "seed {seed}");
        story.end_exactly();
    });
}
