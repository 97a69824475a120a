//! A gateway takes its floor while something else is wrong.

use super::*;

fn line(gateways: u8) -> Story {
    Story::steady(Setup { gateways, has_logic: true, ..Setup::default() }, 0)
}

impl Story {
    /// G1 restarts, and is driven within 2 s. G2 misses no cycle.
    #[track_caller]
    fn restart_g1_at_no_cost(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        self.forget();
        // A gap counts from a command.
        self.wait(200);
        self.respawn(G1);
        meanwhile(self);
        self.wait(4_000);
        let gaps = [G1, G2].map(|gateway| self.gap_at(gateway));
        assert!((ms(1_500)..ms(2_000)).contains(&gaps[0]) && gaps[1] < ms(120), "{gaps:?}");
    }
}

#[test]
fn a_floor_is_met_at_no_cost_beside_a_deaf_or_mute_sibling_and_hung_disks() {
    let cut = |from: &[NodeId], to: &[NodeId]| {
        Fault::Cut(Links { from: from.into(), to: to.into(), only: None })
    };
    for faults in [
        vec![cut(&[A, B, C], &[G3])],
        vec![cut(&[G3], &[A, B, C])],
        [A, B, C, G2, G3].map(Fault::DiskStall).into(),
        vec![Fault::Kill(C), Fault::Stall(B, Some(Plane::Points))],
        vec![Fault::Kill(C), Fault::Kill(G3), Fault::ClockRate(A, -10), Fault::ClockRate(G1, 10)],
    ] {
        let mut story = line(3);
        for fault in faults {
            story.inject(fault);
        }
        story.wait(3_000);
        story.restart_g1_at_no_cost(|_| {});
        story.end();
    }
}

#[test]
fn a_holder_meets_a_floor_on_a_stand_ins_vote() {
    let mut story = line(2);
    story.kill(&[C]);
    story.restart(&[B]);
    story.wait(4_000);
    story.restart_g1_at_no_cost(|_| {});
    story.end();
}

#[test]
fn a_gateway_in_a_crash_loop_keeps_no_restarted_sibling_dark() {
    for period in [1_300, 1_700, 2_000] {
        let mut story = line(3);
        story.respawn(G3);
        story.wait(period - 900);
        story.restart_g1_at_no_cost(|story| {
            story.wait(700);
            for _ in 0..4 {
                story.respawn(G3);
                story.wait(period);
            }
        });
        story.end();
    }
}

#[test]
fn a_dose_that_is_asked_for_as_the_holder_meets_a_siblings_floor_runs_once_and_whole() {
    over_seeds(12, |phase| {
        let mut story = line(2);
        story.respawn(G2);
        story.wait(1_400 + phase * 10);
        let call = story.world.dose_for(copy(B), gateway(G1), 1, ms(500));
        story.wait(3_000);
        assert!(story.epoch_at(G2).is_some());
        assert_eq!((story.times(Path::ActionRun), story.times(Path::ActionCut)), (1, 0));
        assert!(story.world.answer(call).is_some());
        story.end();
    });
}

#[test]
fn answers_to_a_life_from_before_a_token_do_not_set_the_floor_of_one_after_it() {
    let mut story = line(1);
    let late = story.clog(&[B], &[G1]);
    story.respawn(G1);
    story.wait(3_000);
    let apart = story.part(&[A], &[C, G1]);
    let apart = [apart, story.part(&[B], &[C]), story.cut(&[G1], &[B])].concat();
    story.make_survivor(C);
    let token = story.epoch();
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.wait(100);
    story.heal(late);
    story.wait(2_000);
    story.heal(apart);
    story.within(3_000, |story| story.epoch_at(G1).is_some());
    story.wait(500);
    assert!(story.epoch() > token, "the epoch fell");
    assert!(story.is_approximate(G1));
    story.end();
}

#[test]
fn a_fast_gateway_that_has_forgotten_a_token_waits_for_the_survivor_at_its_slow_sibling() {
    over_seeds(6, |phase| {
        let mut story = line(2);
        story.part(&[A, B], &[C, G2]);
        let apart = story.part(&[A, B], &[G1]);
        story.inject(Fault::ClockRate(G2, -10));
        story.inject_at(&[A, B], |it| Fault::ClockRate(it, 10));
        story.make_survivor(C);
        let token = story.epoch();
        story.wait(phase * 50);
        story.part(&[G1], &[C, G2]);
        story.inject(Fault::ClockRate(G1, 400));
        story.restart_with(G1, Damage::Empty);
        story.heal(apart);
        story.within(4_000, |story| story.epoch_at(G1) > Some(token));
        story.wait(2_000);
        story.end();
    });
}

#[test]
fn a_reseed_drives_a_gateway_that_got_its_floor_from_the_copies_that_are_lost() {
    let mut story = line(2);
    let before = story.epoch();
    story.respawn(G1);
    story.wait(500);
    let down = story.inject_at(&[A, B], Fault::PowerCut);
    for lost in [A, B] {
        story.world.damage(lost, Damage::Empty);
    }
    story.heal(down);
    story.survive(C, true);
    story.within(8_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
    assert!(story.epoch().generation() > before.generation());
    story.end();
}

#[test]
fn gateways_that_restart_one_after_another_are_each_driven_within_two_seconds() {
    let mut story = line(4);
    story.forget();
    story.wait(200);
    for gateway in [G1, G2, G3] {
        story.respawn(gateway);
        story.wait(1_200);
    }
    story.wait(4_000);
    let gaps = [G1, G2, G3, G4].map(|it| story.gap_at(it));
    assert!(gaps.iter().all(|&gap| gap < ms(2_000)), "the gaps are {gaps:?}");
    story.end();
}

#[test]
fn a_gateways_restart_costs_a_sound_sibling_no_cycle_while_a_third_ones_write_hangs() {
    let mut story = line(3);
    story.inject(Fault::DeviceStall(G3));
    story.wait(3_000);
    story.forget();
    story.wait(200);
    story.respawn(G1);
    story.wait(7_000);
    let gap = story.gap_at(G2);
    assert!(gap < ms(200), "the gap is {gap:?}");
    story.end();
}

/// The longest gap at a `sibling` while G1 restarts, if C is dead and one node's messages to A are so much late.
fn gap_beside_a_slow_link(sibling: NodeId, (slow, delay): (NodeId, u64), phase: u64) -> Duration {
    let mut story = line(3);
    story.kill(&[C]);
    story.inject(Fault::Delay(Links { from: vec![slow], to: vec![A], only: None }, ms(delay)));
    story.wait(4_000);
    story.forget();
    story.wait(200 + phase * 17);
    story.respawn(G1);
    story.wait(3_500);
    assert_eq!([G1, G3].map(|it| story.holder_at(it)), [Some(A); 2]);
    let gap = story.gap_at(sibling);
    story.end();
    gap
}

#[test]
fn a_gateways_restart_costs_a_sound_sibling_no_cycle_beside_a_slow_gateway_or_voter() {
    for link in [(G3, 60), (G3, 200), (G3, 350), (B, 150)] {
        let gaps = over_seeds(6, |phase| gap_beside_a_slow_link(G2, link, phase));
        assert!(gaps.iter().all(|&gap| gap < ms(120)), "{link:?}: {gaps:?}");
    }
}

#[test]
fn a_gateways_restart_costs_no_cycle_at_a_sibling_whose_own_link_is_slow() {
    let gap = gap_beside_a_slow_link(G3, (G3, 200), 0);
    baton_known::still_fails("a-gateways-restart-can-delay-the-others", "the gap is", || {
        assert!(gap < ms(200), "the gap is {gap:?}");
    });
}

#[test]
fn a_second_restart_at_any_moment_of_the_first_costs_a_sound_sibling_no_cycle() {
    over_seeds(24, |phase| {
        let mut story = line(3);
        story.forget();
        story.wait(200);
        story.respawn(G1);
        story.wait(1_300 + phase / 2 * 25);
        match phase % 2 {
            0 => story.respawn(G3),
            _ => story.restart_with(G3, Damage::Empty),
        }
        story.wait(4_000);
        assert!(story.epoch_at(G1).is_some() && story.gap_at(G2) < ms(120), "at {phase}");
        story.end();
    });
}

#[test]
fn another_copy_still_waits_for_a_write_that_hung_while_the_holder_met_a_floor() {
    let mut story = line(3);
    story.inject(Fault::DeviceStall(G3));
    story.respawn(G1);
    story.wait(500);
    story.within(2_000, |story| story.epoch_at(G1).is_some());
    story.kill(&[A]);
    story.wait(700);
    assert_eq!(story.epoch().owner(), copy(A));
    story.within(1_300, |story| story.holder_at(G2).is_some());
    story.end();
}
