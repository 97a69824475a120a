//! A dose runs once at most.

use baton_line::Message;
use baton_model::Takeover::Fence;
use baton_model::{Cut, Outcome};
use baton_points::Error;
use baton_sim::{Answer, CallId, Device, PUMP};

use super::*;

impl Story {
    /// Asks for a dose of a second at G1. Asking again is a retry.
    pub(super) fn dose_at(&mut self, node: NodeId, number: u32) -> CallId {
        self.world.dose_for(copy(node), gateway(G1), number, ms(1_000))
    }

    /// Asks B for dose 1, and runs until G1 has begun it.
    pub(super) fn begin_dose(&mut self) {
        self.dose_at(B, 1);
        assert_eq!(self.until(Path::ActionRun), G1);
        self.wait(0);
        assert_eq!(self.pump(), 100.0);
    }

    /// How many doses have run, and what a client that asks B about this one is told.
    pub(super) fn doses_and_outcome(&mut self, number: u32) -> (u64, Option<Outcome>) {
        let call = self.dose_at(B, number);
        self.wait(100);
        let outcome = match self.world.answer(call) {
            Some(Answer::Acted(outcome)) => outcome,
            _ => None,
        };
        (self.times(Path::ActionRun), outcome)
    }

    pub(super) fn pump(&mut self) -> f32 {
        self.outputs(G1)[PUMP]
    }

    /// Two disks are destroyed in a blackout, and the line is reseeded from C's.
    fn reseed_after_a_blackout(&mut self) {
        self.reseed_after_gateways_stop_by(Fault::PowerCut);
    }

    /// The same, but the gateways' machines stay up, so their logs are whole.
    fn reseed_beside_whole_logs(&mut self) {
        self.reseed_after_gateways_stop_by(Fault::Kill);
    }

    fn reseed_after_gateways_stop_by(&mut self, stop: Stop) {
        self.inject_at(&self.copies(), Fault::PowerCut);
        self.inject_at(&self.gateways(), stop);
        for node in [A, B] {
            self.world.damage(node, Damage::Empty);
        }
        self.reconnect();
        self.start_all();
        self.wait(2_000);
        self.survive(C, true);
        self.wait(10_000);
    }

    fn freeze_with_clocks(&mut self, nodes: &[NodeId], millis: u64) {
        let freeze = |&node: &NodeId| [Fault::Stall(node, None), Fault::ClockRate(node, -100)];
        let frozen = nodes.iter().flat_map(freeze).flat_map(|fault| self.inject(fault)).collect();
        self.wait(millis);
        self.heal(frozen);
    }

    /// While this is on, no copy hears how an action ended, so each holder orders it again.
    fn lose_outcomes(&mut self, is_on: bool) {
        self.world.forge(move |plane, bytes| {
            let is_outcome = || matches!(postcard::from_bytes(bytes), Ok(Message::Outcome(..)));
            if is_on && plane == Plane::Lease && is_outcome() {
                bytes.clear();
            }
        });
    }
}

#[test]
fn a_dose_that_a_successor_repeats_runs_once_and_for_its_whole_time() {
    let mut story = Story::of(3, Fence);
    story.lose_outcomes(true);
    story.begin_dose();
    story.wait(10);
    story.kill(&[A]);
    story.wait(700);
    assert_eq!(story.holder(), Some(B));
    story.lose_outcomes(false);
    story.wait(280);
    assert_eq!(story.pump(), 100.0);
    story.wait(20);
    assert_eq!(story.pump(), 0.0);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Done)));
    story.end();
}

#[test]
fn a_gateway_that_has_restarted_without_its_log_says_unknown_and_does_not_dose_again() {
    let mut story = Story::of(3, Fence);
    story.lose_outcomes(true);
    story.begin_dose();
    story.wait(10);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(1);
    assert_eq!(story.pump(), 0.0, "the dose ran on through the crash");
    // The order is repeated until the new life's clock has passed the action's stamp.
    story.wait(3_500);
    story.lose_outcomes(false);
    story.wait(500);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Unknown)));
    story.end();
}

#[test]
fn a_pump_that_holds_in_the_safe_state_does_not_hold_a_dose() {
    let amendments = &[(r#""DP", safe = 0"#, r#""DP", safe = "hold""#)];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
    let safe_state = story.world.line().safe_state(gateway(G1));
    assert!(safe_state.contains(&(PUMP, 0.0)), "a failed log would leave it dosing");

    story.begin_dose();
    story.kill(&[A, B, C]);
    story.restart(&[G1]);
    story.wait(1);
    assert_eq!(story.pump(), 0.0, "the dose ran on through the crash");

    story.find_at_g1(Device::Pump, &[(PUMP, 80.0)]);
    story.wait(100);
    assert_eq!(story.pump(), 0.0, "the dose ran on at a device that was out of reach");
    story.end();
}

#[test]
fn a_dose_that_misses_its_deadline_never_runs() {
    let mut story = Story::of(3, Fence);
    story.part(&[A, B, C], &[G1]);
    story.dose_at(B, 1);
    story.wait(5_000);
    story.reconnect();
    story.wait(2_000);
    assert_eq!(story.doses_and_outcome(1), (0, Some(Outcome::Expired)));
    story.end();
}

#[test]
fn a_second_dose_is_refused_while_the_first_runs() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(100);
    assert_eq!(story.doses_and_outcome(2), (1, Some(Outcome::Refused)));
    story.end();
}

#[test]
fn a_dose_whose_device_is_lost_or_found_at_rest_is_cut_and_stays_off() {
    for is_found in [false, true] {
        let mut story = Story::of(3, Fence);
        story.begin_dose();
        story.wait(290);
        let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
        if is_found {
            story.world.trip_watchdog(gateway(G1), Device::Pump);
        } else {
            story.wait(100);
        }
        story.heal(lost);
        story.wait(200);
        assert_eq!(story.pump(), 0.0);
        let (_, outcome) = story.doses_and_outcome(1);
        let Some(Outcome::Cut { ran, why: Cut::DeviceLost }) = outcome else {
            panic!("{outcome:?}")
        };
        assert!((ms(290)..=ms(400)).contains(&ran), "{ran:?}");
        story.end();
    }
}

#[test]
fn a_dose_that_is_asked_for_again_after_a_blackout_and_a_reseed_does_not_run_again() {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B, G1, G2]);
    story.begin_dose();
    assert_eq!(story.doses_and_outcome(3), (1, Some(Outcome::Refused)));
    story.wait(2_000);
    story.reseed_beside_whole_logs();
    assert_eq!([1, 3].map(|id| story.doses_and_outcome(id)), [(1, Some(Outcome::Reused)); 2]);
    assert_eq!(story.doses_and_outcome(2), (2, Some(Outcome::Running)));
    story.end();
}

#[test]
fn a_dose_does_not_run_again_after_a_reseed_though_its_gateway_has_lost_the_record() {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B, G1, G2]);
    story.begin_dose();
    story.wait(2_000);
    story.world.lose_log(gateway(G1));
    story.reseed_after_a_blackout();
    assert_eq!(story.doses_and_outcome(1).0, 1, "the dose has run twice");
}

/// A repeat of an id that a reseed gave up gets 409: because nobody knows, or because its gateway does.
const UNTRACEABLE: Option<Answer> = Some(Answer::Failed(Error::Untraceable));
const REUSED: Option<Answer> = Some(Answer::Acted(Some(Outcome::Reused)));

/// C misses a dose that runs and one that is refused, and the line is reseeded from it.
fn after_a_reseed_that_gave_up_doses() -> Story {
    let mut story = after_doses_that_a_copy_has_missed();
    story.reseed_beside_whole_logs();
    story
}

fn after_doses_that_a_copy_has_missed() -> Story {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B, G1, G2]);
    story.begin_dose();
    assert_eq!(story.doses_and_outcome(2), (1, Some(Outcome::Refused)));
    story.wait(2_000);
    story
}

#[test]
fn a_dose_that_nobody_has_asked_for_before_runs_after_a_reseed_and_a_lost_log() {
    let mut story = after_a_reseed_that_gave_up_doses();
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(10_000);
    let call = story.dose_at(A, 3);
    story.wait(2_000);
    let (answer, runs) = (story.world.answer(call), story.times(Path::ActionRun));
    story.end();
    assert_eq!(runs, 2, "{answer:?}");
}

#[test]
fn a_new_dose_runs_after_a_reseed_a_blackout_and_a_lost_disk_and_none_that_was_given_up_does() {
    let mut story = after_a_reseed_that_gave_up_doses();
    story.blackout();
    story.world.lose_log(gateway(G1));
    story.world.damage(C, Damage::Empty);
    story.start_all();
    story.wait(4_000);
    for (node, new) in [(A, 3), (B, 4), (C, 5)] {
        let calls = [1, 2, new].map(|id| story.dose_at(node, id));
        story.wait(2_000);
        let [ran, refused, _] = calls.map(|call| story.world.answer(call));
        assert!([ran, refused].iter().all(|it| [UNTRACEABLE, REUSED].contains(it)), "{ran:?}");
        assert_eq!(story.times(Path::ActionRun), u64::from(new) - 1);
    }
    story.end();
}

#[test]
fn a_new_dose_runs_if_the_log_was_lost_before_the_reseed() {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B]);
    story.begin_dose();
    assert_eq!(story.doses_and_outcome(2), (1, Some(Outcome::Refused)));
    story.wait(2_000);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(10_000);
    story.reseed_beside_whole_logs();
    assert_eq!([1, 2].map(|id| story.doses_and_outcome(id)), [(1, Some(Outcome::Reused)); 2]);
    assert_eq!(story.doses_and_outcome(3), (2, Some(Outcome::Running)));
    story.end();
}

#[test]
fn a_log_is_not_refilled_from_a_copy_that_has_missed_a_dose() {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B]);
    story.begin_dose();
    story.wait(2_000);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(3_000);
    story.kill(&[A, B]);
    story.wait(10_000);
    story.reseed_after_a_blackout();
    assert_eq!(story.doses_and_outcome(1).0, 1, "the dose has run twice");
    story.end();
}

#[test]
fn the_ids_that_were_read_after_one_reseed_do_not_do_for_the_next() {
    let mut story = after_a_reseed_that_gave_up_doses();
    story.part(&[C], &[A, B, G1, G2]);
    story.wait(3_000);
    assert_eq!(story.doses_and_outcome(3), (2, Some(Outcome::Running)));
    story.wait(2_000);
    story.world.lose_log(gateway(G1));
    story.reseed_after_a_blackout();
    assert_eq!(story.doses_and_outcome(3).0, 2, "the dose has run twice");
    story.end();
}

#[test]
fn a_dose_that_waits_while_its_gateways_log_is_refilled_still_runs() {
    let mut story = Story::of(3, Fence);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(5_000);
    story.world.forge(|plane, bytes| {
        let is_order = || matches!(postcard::from_bytes(bytes), Ok(Message::Pursue(..)));
        if plane == Plane::Lease && is_order() {
            bytes.clear();
        }
    });
    story.dose_at(A, 1);
    story.wait(3_000);
    story.world.forge(|_, _| {});
    story.wait(500);
    assert_eq!(story.times(Path::ActionRun), 1);
}

/// The same as [`a_dose_does_not_run_again_after_a_reseed_though_its_gateway_has_lost_the_record`], but for
/// a first request that only the lost disks and the lost log could show.
#[test]
fn a_new_dose_is_refused_if_the_log_was_lost_together_with_most_disks() {
    let mut story = Story::of(3, Fence);
    story.part(&[C], &[A, B, G1, G2]);
    story.wait(2_000);
    story.world.lose_log(gateway(G1));
    story.reseed_after_a_blackout();
    let call = story.dose_at(A, 1);
    story.wait(2_000);
    let (answer, runs) = (story.world.answer(call), story.times(Path::ActionRun));
    story.end();
    // Limit: a-new-dose-is-refused-after-a-reseed
    assert!(runs == 0 && format!("{answer:?}").contains("Untraceable"), "{runs}, {answer:?}");
}

/// A log may lack its last records once its machine has rebooted, so it counts as lost.
#[test]
fn a_new_dose_is_refused_if_its_gateway_lost_power_together_with_most_disks() {
    let mut story = after_doses_that_a_copy_has_missed();
    story.reseed_after_a_blackout();
    assert_eq!([1, 2].map(|id| story.doses_and_outcome(id).0), [1, 1], "a repeat has run");
    let call = story.dose_at(A, 3);
    story.wait(2_000);
    let (answer, runs) = (story.world.answer(call), story.times(Path::ActionRun));
    story.end();
    // Limit: a-new-dose-is-refused-after-a-reseed
    assert!(runs == 1 && format!("{answer:?}").contains("Untraceable"), "{runs}, {answer:?}");
}

#[test]
fn a_gateway_that_loses_its_log_after_a_reseed_starts_no_id_that_the_copies_lack() {
    lose_the_log_and_repeat_the_doses(after_a_reseed_that_gave_up_doses(), REUSED);
}

#[test]
fn a_gateway_that_had_no_ids_to_give_the_copies_starts_none_that_they_lack() {
    let mut story = after_doses_that_a_copy_has_missed();
    story.world.lose_log(gateway(G1));
    story.reseed_beside_whole_logs();
    lose_the_log_and_repeat_the_doses(story, UNTRACEABLE);
}

#[test]
fn a_gateway_that_lost_power_with_the_copies_starts_no_id_that_they_lack() {
    for is_log_lost_too in [false, true] {
        let mut story = after_doses_that_a_copy_has_missed();
        if is_log_lost_too {
            story.world.lose_log(gateway(G1));
        }
        story.reseed_after_a_blackout();
        see_repeats_refused_without_the_log(&mut story, UNTRACEABLE);
        story.end();
    }
}

fn lose_the_log_and_repeat_the_doses(mut story: Story, refusal: Option<Answer>) {
    see_repeats_refused_without_the_log(&mut story, refusal);
    assert!(story.act(A, "elsewhere", G2).is_ok(), "the other gateway has lost nothing");
    story.end();
}

fn see_repeats_refused_without_the_log(story: &mut Story, refusal: Option<Answer>) {
    story.world.lose_log(gateway(G1));
    for restarted in [vec![G1], vec![A], story.nodes()] {
        story.restart(&restarted);
        story.wait(10_000);
        for node in [A, B, C] {
            let calls = [1, 2].map(|id| story.dose_at(node, id));
            story.wait(500);
            for call in calls {
                assert_eq!(story.world.answer(call), refusal);
            }
        }
    }
    assert_eq!(story.times(Path::ActionRun), 1);
}

#[test]
fn a_forgotten_id_does_not_start_at_a_copy_that_missed_the_reseed_or_has_lost_its_disk_since() {
    repeat_a_dose_at_copies_that_missed_the_reseed(false, REUSED);
    repeat_a_dose_at_copies_that_missed_the_reseed(true, UNTRACEABLE);
}

fn repeat_a_dose_at_copies_that_missed_the_reseed(is_log_lost_too: bool, refusal: Option<Answer>) {
    let mut story = Story::of(5, Fence);
    story.part(&[C, E], &[A, B, D, G1, G2]);
    story.begin_dose();
    story.wait(2_000);
    if is_log_lost_too {
        story.world.lose_log(gateway(G1));
        story.restart(&[G1]);
    }
    story.kill(&[A, B, D]);
    for node in [A, B, D] {
        story.world.damage(node, Damage::Empty);
    }
    story.reconnect();
    story.part(&[E], &[A, B, C, D, G1, G2]);
    story.start_all();
    story.wait(2_000);
    story.survive(C, true);
    story.wait(10_000);
    story.reconnect();
    story.wait(5_000);
    story.kill(&[A]);
    story.world.damage(A, Damage::Empty);
    story.start_all();
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(10_000);
    for node in [A, E] {
        let call = story.dose_at(node, 1);
        story.wait(500);
        assert_eq!(story.world.answer(call), refusal, "{node:?}");
    }
    assert_eq!(story.times(Path::ActionRun), 1);
}

#[test]
fn a_reseed_alone_stops_no_dose_though_its_gateway_has_restarted() {
    let mut story = after_a_reseed_that_gave_up_doses();
    assert_eq!(story.doses_and_outcome(3), (2, Some(Outcome::Running)));
}

#[test]
fn a_reseed_stops_no_dose_at_a_copy_that_has_just_probed_the_gateway() {
    let mut story = after_a_reseed_that_gave_up_doses();
    let holder = story.holder_at(G1).unwrap();
    let standby = story.copies().into_iter().find(|&node| node != holder).unwrap();
    story.kill(&[holder]);
    let mut calls = Vec::new();
    for id in 3..200 {
        calls.push(story.dose_at(standby, id));
        story.wait(2);
    }
    story.wait(2_000);
    let refusal = Some(Answer::Failed(Error::Untraceable));
    assert!(calls.into_iter().all(|call| story.world.answer(call) != refusal));
}

#[test]
fn a_lost_log_alone_stops_no_dose() {
    let mut story = Story::of(3, Fence);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(5_000);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Running)));
}

#[test]
fn doses_run_again_once_the_ids_that_a_reseed_gave_up_would_have_been_forgotten() {
    let mut story = after_a_reseed_that_gave_up_doses();
    story.wait(76 * 60_000);
    story.world.lose_log(gateway(G1));
    story.restart(&[G1]);
    story.wait(5_000);
    assert_eq!(story.doses_and_outcome(3), (2, Some(Outcome::Running)));
}

#[test]
fn a_dose_that_runs_on_while_its_gateway_is_frozen_with_its_clock_is_not_done() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    let frozen = [Fault::Stall(G1, None), Fault::ClockRate(G1, -100)];
    let frozen = frozen.map(|fault| story.inject(fault)).concat();
    story.wait(2_000);
    story.heal(frozen);
    story.wait(2_000);
    let (_, outcome) = story.doses_and_outcome(1);
    assert_ne!(outcome, Some(Outcome::Done), "three times the dose is called done");
}

/// G1 and some copies are frozen with their clocks, this far into a dose of a second, and hear nothing.
fn outcome_of_a_frozen_dose(copies: &[NodeId], after: u64) -> Option<Outcome> {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(after);
    story.part(&[G1], &[A, B, C, G2]);
    let freeze = |&node: &NodeId| [Fault::Stall(node, None), Fault::ClockRate(node, -100)];
    let frozen = copies.iter().chain(&[G1]).flat_map(freeze);
    let frozen = frozen.flat_map(|fault| story.inject(fault)).collect();
    story.wait(2_000);
    story.reconnect();
    story.heal(frozen);
    story.wait(3_000);
    story.doses_and_outcome(1).1
}

#[test]
fn one_copys_clock_shows_the_freeze_even_at_the_very_end_of_the_dose() {
    for (copies, after, reason) in
        [(&[][..], 10, Cut::Late), (&[], 995, Cut::Late), (&[A, B], 500, Cut::ClocksDisagree)]
    {
        let outcome = outcome_of_a_frozen_dose(copies, after);
        let Some(Outcome::Cut { ran, why }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(why, reason);
        assert!(ran > ms(1_600), "over a fifth less than the freeze: {ran:?}");
    }
}

/// G1 is cut off during a dose of a second, frozen with its clock for so long, and back 2 s later.
fn outcome_of_a_dose_that_ends_out_of_reach(frozen_for: u64) -> Option<Outcome> {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(500);
    story.part(&[G1], &[A, B, C, G2]);
    let frozen = [Fault::Stall(G1, None), Fault::ClockRate(G1, -100)];
    let frozen = frozen.map(|fault| story.inject(fault)).concat();
    story.wait(frozen_for);
    story.heal(frozen);
    story.wait(2_000);
    story.reconnect();
    story.wait(1_000);
    story.doses_and_outcome(1).1
}

#[test]
fn a_dose_that_ends_out_of_every_copys_reach_is_done_only_once_a_copys_clock_agrees() {
    assert_eq!(outcome_of_a_dose_that_ends_out_of_reach(0), Some(Outcome::Done));
    let outcome = outcome_of_a_dose_that_ends_out_of_reach(2_000);
    assert!(matches!(outcome, Some(Outcome::Cut { why: Cut::Late, .. })), "{outcome:?}");
}

#[test]
fn a_dose_is_unknown_if_its_gateway_restarts_before_any_copy_has_vouched_for_it() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.part(&[G1], &[A, B, C, G2]);
    story.wait(2_000);
    story.restart(&[G1]);
    story.reconnect();
    story.wait(5_000);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Unknown)));
    story.end();
}

#[test]
fn a_dose_is_unknown_if_drift_during_a_long_silence_could_hide_its_gateways_freeze() {
    for (frozen_for, outcome) in [(0, Outcome::Done), (1_000, Outcome::Unknown)] {
        let mut story = Story::of(3, Fence);
        story.begin_dose();
        story.wait(200);
        story.part(&[G1], &[A, B, C, G2]);
        story.freeze_with_clocks(&[G1], frozen_for);
        story.wait(10_000);
        story.reconnect();
        story.wait(2_000);
        assert_eq!(story.doses_and_outcome(1), (1, Some(outcome)));
    }
}

#[test]
fn a_dose_is_unknown_if_every_copy_restarts_while_its_gateway_is_frozen() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(200);
    let copies_are_down = story.kill(&[A, B, C]);
    story.freeze_with_clocks(&[G1], 2_000);
    story.heal(copies_are_down);
    story.wait(8_000);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Unknown)));
}

/// The standbys are out of the gateway's reach for only the dose's first 10 ms.
#[test]
fn a_dose_is_done_though_its_holder_dies_and_its_first_question_is_lost() {
    let mut story = Story::of(3, Fence);
    story.dose_at(B, 1);
    story.part(&[G1], &[B, C]);
    assert_eq!(story.until(Path::ActionRun), G1);
    story.kill(&[A]);
    story.wait(10);
    story.reconnect();
    story.wait(5_000);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Done)));
    story.end();
}

/// A dies as a dose of a second begins, and G1 is then frozen with its clock for so long.
/// B restarts, and C hears nothing of the dose until `c_is_back` after that.
fn outcome_when_only_a_ping_comes_before_it(frozen_for: u64, c_is_back: u64) -> Option<Outcome> {
    let mut story = Story::of(3, Fence);
    story.dose_at(B, 1);
    let b_is_away = story.part(&[G1], &[B]);
    story.part(&[G1], &[C]);
    assert_eq!(story.until(Path::ActionRun), G1);
    let a_is_dead = story.kill(&[A]);
    story.wait(0);
    story.freeze_with_clocks(&[G1], frozen_for);
    story.restart(&[B]);
    story.heal(b_is_away);
    story.wait(c_is_back);
    story.reconnect();
    story.wait(3_000);
    story.heal(a_is_dead);
    story.wait(8_000);
    story.doses_and_outcome(1).1
}

#[test]
fn a_standbys_ping_from_before_a_dose_vouches_for_its_beginning_unless_its_gateway_then_froze() {
    for c_is_back in [10, 700, 1_500, 2_500] {
        let outcome = |frozen_for| outcome_when_only_a_ping_comes_before_it(frozen_for, c_is_back);
        assert_eq!(outcome(0), Some(Outcome::Done), "{c_is_back} ms");
        assert_eq!(outcome(400), Some(Outcome::Unknown), "{c_is_back} ms");
    }
}

#[test]
fn a_dose_is_done_if_different_copies_vouch_for_its_beginning_and_its_end() {
    let mut story = Story::of(3, Fence);
    assert_eq!(story.holder(), Some(A));
    story.part(&[G1], &[B, C]);
    story.begin_dose();
    story.wait(300);
    story.reconnect();
    story.wait(400);
    story.kill(&[A]);
    story.wait(2_000);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Done)));
}

/// A has started the dose, and no question about it reaches any copy until it is over.
/// The others have restarted since G1 last heard them.
#[test]
fn the_only_copy_that_can_vouch_for_a_dose_is_waited_for_though_not_for_ever() {
    for (back_after, outcome) in [(1_500, Outcome::Done), (3_000, Outcome::Unknown)] {
        let mut story = Story::of(3, Fence);
        assert_eq!(story.holder(), Some(A));
        let mut others_are_away = story.cut(&[B, C], &[G1]);
        for copy in [B, C] {
            story.restart(&[copy]);
            story.wait(5_000);
        }
        others_are_away.extend(story.cut(&[G1], &[B, C]));
        story.begin_dose();
        story.part(&[G1], &[A]);
        story.wait(1_100);
        story.heal(others_are_away);
        story.wait(back_after);
        story.reconnect();
        story.wait(2_000);
        assert_eq!(story.doses_and_outcome(1), (1, Some(outcome)));
        story.end();
    }
}

#[test]
fn clocks_as_far_apart_as_they_may_be_cut_no_dose() {
    for rate in [-10, 10] {
        let mut story = Story::of(3, Fence);
        story.inject(Fault::ClockRate(G1, rate));
        for node in [A, B, C] {
            story.inject(Fault::ClockRate(node, -rate));
        }
        story.begin_dose();
        story.wait(2_000);
        assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Done)));
    }
}

#[test]
fn a_dose_that_a_jump_of_its_gateways_clock_has_shortened_is_not_done() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(100);
    story.world.step_clock(G1, 600);
    story.wait(4_000);
    assert_eq!(story.doses_and_outcome(1).1, Some(Outcome::Unknown));
}

#[test]
fn one_copy_whose_clock_jumps_does_not_shorten_a_dose() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(100);
    story.world.step_clock(C, 5_000);
    story.wait(880);
    assert_eq!(story.pump(), 100.0);
}

#[test]
fn one_copy_whose_clock_jumps_does_not_have_a_sound_dose_called_late() {
    for (node, after) in [A, B, C].into_iter().flat_map(|node| [(node, 100), (node, 995)]) {
        let mut story = Story::of(3, Fence);
        story.begin_dose();
        story.wait(after);
        story.world.step_clock(node, 500);
        story.wait(3_000);
        let outcome = story.doses_and_outcome(1).1;
        let is_true =
            matches!(outcome, Some(Outcome::Done | Outcome::Cut { why: Cut::ClocksDisagree, .. }));
        assert!(is_true, "{outcome:?} after a jump at {node:?}");
    }
}

#[test]
fn a_freeze_at_the_end_of_a_dose_is_seen_by_the_one_clock_that_ran_on_whoever_answers_first() {
    let outcomes = [[A, B], [A, C], [B, C]].map(|copies| outcome_of_a_frozen_dose(&copies, 995));
    assert!(!outcomes.contains(&Some(Outcome::Done)), "an overdose is called done");
}

/// G1 is frozen with A and B at the end of a dose of a second. C, whose clock runs on, is out of its
/// reach from so far into the dose until so far, by G1's clock. So are the others, if `is_alone`.
fn outcome_with_the_sound_clock_away(from: u64, until: u64, is_alone: bool) -> Option<Outcome> {
    const FROZEN_AT: u64 = 995;
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    let (mut now, mut events) = (0, [from, until, FROZEN_AT]);
    events.sort();
    for at in events {
        story.wait(at - std::mem::replace(&mut now, at));
        if at == from {
            story.part(&[G1], if is_alone { &[A, B, C] } else { &[C] });
        } else if at == until {
            story.reconnect();
        } else {
            story.freeze_with_clocks(&[A, B, G1], 2_000);
        }
    }
    story.wait(3_000);
    story.doses_and_outcome(1).1
}

#[test]
fn that_clock_is_waited_for_though_it_misses_a_few_questions_or_all_were_out_of_reach() {
    for (from, until, is_alone) in [(450, 750, false), (900, 1_250, false), (100, 3_000, true)] {
        let outcome = outcome_with_the_sound_clock_away(from, until, is_alone);
        let is_cut = matches!(outcome, Some(Outcome::Cut { why: Cut::ClocksDisagree, .. }));
        assert!(is_cut, "{outcome:?} with C away from {from} to {until} ms");
    }
}

// Limit: a-frozen-gateway-overdoses-unawares
#[test]
fn an_overdose_is_done_if_the_only_clock_that_ran_on_stays_out_of_reach_as_a_dead_copys_would() {
    assert_eq!(outcome_with_the_sound_clock_away(900, 3_000, false), Some(Outcome::Done));
}

#[test]
fn a_copy_that_dies_at_the_end_of_a_sound_dose_holds_up_its_done_for_half_a_second_at_most() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(900);
    story.kill(&[C]);
    story.wait(650);
    assert_eq!(story.doses_and_outcome(1), (1, Some(Outcome::Done)));
    story.end();
}

#[test]
fn a_dose_is_shortened_by_as_much_as_most_copies_show_its_gateway_to_have_lost() {
    let mut story = Story::of(3, Fence);
    story.begin_dose();
    story.wait(100);
    for node in [A, B] {
        story.world.step_clock(node, 5_000);
    }
    story.wait(500);
    assert_eq!(story.pump(), 0.0);
}

// Limit: a-frozen-gateway-overdoses-unawares
#[test]
fn an_overdose_is_done_if_every_clock_of_its_line_stood_still() {
    assert_eq!(outcome_of_a_frozen_dose(&[A, B, C], 500), Some(Outcome::Done));
}

#[test]
fn a_dose_that_a_stalled_gateway_ends_late_is_cut_with_its_true_time() {
    for stall in [2_000, 5_000] {
        let mut story = Story::of(3, Fence);
        story.begin_dose();
        let stalled = story.inject(Fault::Stall(G1, Some(Plane::Lease)));
        story.wait(stall);
        story.heal(stalled);
        story.wait(2_000);
        let (_, outcome) = story.doses_and_outcome(1);
        let Some(Outcome::Cut { ran, why: Cut::Late }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(ran.as_millis(), stall.into());
        story.end();
    }
}
