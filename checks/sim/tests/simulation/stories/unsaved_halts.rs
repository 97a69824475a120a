//! While a line drives, a halt gets through even if it cannot be saved.

use baton_points::{Error, Write};
use baton_sim::{Answer, CallId, FaultId, MOTOR};

use super::*;

pub(super) const STOP: (&str, f64) = ("T1-M.CMD", 0.0);
pub(super) const START: (&str, f64) = ("T1-M.CMD", 1.0);
const INTERLOCK: (&str, f64) = ("T1-RCP0001", 1.0);

pub(super) fn running() -> Story {
    running_on(Setup::default())
}

pub(super) fn running_on(setup: Setup) -> Story {
    let amendments = &[(r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 0.5']")];
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..setup }, 0);
    story.order(A, &[START]);
    story.wait(1_000);
    assert!(runs(&mut story));
    story
}

pub(super) fn runs(story: &mut Story) -> bool {
    story.outputs(G1)[MOTOR] == 100.0
}

pub(super) fn answer_to(story: &mut Story, at: NodeId, values: &[(&str, f64)]) -> Answer {
    let write = story.order(at, values);
    story.await_answer(write)
}

pub(super) fn under_one_key(story: &mut Story, at: NodeId, value: (&str, f64)) -> Answer {
    batch_under_one_key(story, at, &[value])
}

fn batch_under_one_key(story: &mut Story, at: NodeId, values: &[(&str, f64)]) -> Answer {
    let write = begin_under_one_key(story, at, values);
    story.await_answer(write)
}

fn begin_under_one_key(story: &mut Story, at: NodeId, values: &[(&str, f64)]) -> CallId {
    let key = Some(baton_log::Key { name: "stop-1".into(), digest: 0 });
    let values = Vec::from_iter(values.iter().map(|it| (story.world.point(it.0), it.1)));
    story.world.write_values_on(copy(at), &values, Write { key, ..Write::default() })
}

#[test]
fn a_halt_is_carried_out_while_every_disk_is_full_and_is_saved_later() {
    for halt in [STOP, ("T1-M.TRIP", 1.0), INTERLOCK] {
        for at in [A, C] {
            let mut story = running();
            let full = story.inject_at(&[A, B, C], Fault::DiskFull);
            assert_eq!(answer_to(&mut story, at, &[halt]), Answer::Failed(Error::HaltedUnsaved));
            assert!(!runs(&mut story), "{halt:?}");
            story.heal(full);
            story.wait(5_000);
            assert_eq!((runs(&mut story), story.value_at(B, halt.0)), (false, Some(halt.1)));
            story.end();
        }
    }
}

/// The motor runs behind another interlock, and every disk is full when this is written.
fn with_full_disks(amendments: &'static [(&str, &str)], values: &[(&str, f64)]) -> (Story, Answer) {
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(A, &[START]);
    story.wait(1_000);
    assert!(runs(&mut story));
    let full = story.inject_at(&[A, B, C], Fault::DiskFull);
    let answer = answer_to(&mut story, C, values);
    story.heal(full);
    (story, answer)
}

#[test]
fn a_value_that_sets_an_interlock_is_carried_out_without_the_rest_of_its_write() {
    let amendments = &[("T1-TE > 98", "RCP0001 > 50")];
    let values = [("T1-RCP0001", 90.0), ("T1-RCP0002", 7.0)];
    let (mut story, answer) = with_full_disks(amendments, &values);
    assert_eq!((answer, runs(&mut story)), (Answer::Failed(Error::HaltedUnsaved), false));
}

#[test]
fn a_stop_that_also_opens_something_leaves_no_half_of_its_write_behind() {
    let amendments = &[
        ("T1-TE > 98", "RCP0001 > 50"),
        (
            "[[copy]]",
            "[[unit]]\nname = 'U'\ngateways = ['g1']
             actuators = [{ name = 'DUMP', safe = 0, follows = 'T1-RCP0001' }]\n[[copy]]",
        ),
    ];
    let values = [("T1-RCP0001", 90.0), ("T1-RCP0002", 7.0)];
    let (mut story, answer) = with_full_disks(amendments, &values);
    assert!(answer != Answer::Failed(Error::HaltedUnsaved) && runs(&mut story));
    let (mut story, answer) = with_full_disks(amendments, &values[..1]);
    assert_eq!((answer, runs(&mut story)), (Answer::Failed(Error::HaltedUnsaved), false));
}

#[test]
fn a_point_that_is_declared_no_stop_waits_for_a_majority() {
    for amendments in
        [&[("T1-TE > 98", "RCP0001 > TE"), NO_STOPS], &[("T1-TE > 98", "RCP0001 > 50"), NO_STOPS]]
    {
        let (mut story, answer) = with_full_disks(amendments, &[("T1-RCP0001", 90.0)]);
        assert!(answer != Answer::Failed(Error::HaltedUnsaved) && runs(&mut story));
    }
}

#[test]
fn a_stop_that_never_reached_the_log_outlasts_its_holder_and_yields_to_the_next_start() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    let cut = story.cut(&[A, B, C], &[A, B, C]);
    story.wait(1_500);
    assert_eq!(answer_to(&mut story, C, &[STOP]), Answer::Failed(Error::HaltedUnsaved));
    story.kill(&[A]);
    story.heal(cut);
    story.wait(5_000);
    assert_eq!((runs(&mut story), story.value_at(B, STOP.0)), (false, Some(0.0)));
    assert!(answer_to(&mut story, B, &[START]).saved().is_some());
    story.within(300, runs);
    story.end();
}

#[test]
fn a_copy_that_cannot_catch_up_passes_a_stop_on() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    story.part(&[C], &[A, B]);
    story.restart(&[C]);
    story.wait(3_000);
    assert_eq!(answer_to(&mut story, C, &[START]), Answer::Failed(Error::CatchingUp));
    assert_eq!(answer_to(&mut story, C, &[STOP]), Answer::Failed(Error::HaltedUnsaved));
    assert!(!runs(&mut story));
    story.end();
}

#[test]
fn a_keyed_stop_that_is_repeated_at_a_copy_which_lacks_its_key_is_not_carried_out_again() {
    for is_catching_up in [false, true] {
        let mut story = running();
        let stop_at = |story: &mut Story, at| under_one_key(story, at, STOP);
        story.plane = Some(Plane::Points);
        story.part(&[C], &[A, B]);
        assert!(stop_at(&mut story, A).saved().is_some());
        story.wait(500);
        assert!(!runs(&mut story));
        assert!(answer_to(&mut story, A, &[START]).saved().is_some());
        if is_catching_up {
            story.restart(&[C]);
        }
        assert!(stop_at(&mut story, B).saved().is_some());
        story.wait(3_000);
        assert!(runs(&mut story), "a copy that knows the key changes nothing");
        let answer = stop_at(&mut story, C);
        assert!(runs(&mut story), "the motor was stopped again: {answer:?}");
    }
}

#[test]
fn an_unsaved_stop_that_the_network_held_up_does_not_undo_a_later_start() {
    let mut story = running();
    let queue = story.clog(&[C], &[A, B]);
    assert_eq!(answer_to(&mut story, C, &[STOP]), Answer::Failed(Error::NoMajority));
    assert!(answer_to(&mut story, B, &[START]).saved().is_some());
    story.heal(queue);
    story.wait(2_000);
    assert!(runs(&mut story));
    story.end();
}

#[test]
fn a_takeover_and_a_stop_that_was_just_saved_go_through_with_no_leader_and_every_disk_hung() {
    for at in [A, B, C] {
        let mut story = running();
        story.lead_from(A);
        story.world.hand_over(copy(A), Some(copy(A)));
        story.wait(1_000);
        story.order(A, &[START]);
        story.within(1_000, runs);
        story.cut(&[A], &[G1, G2]);
        assert!(answer_to(&mut story, at, &[STOP]).saved().is_some());
        story.inject_at(&[B, C], Fault::DiskStall);
        story.kill(&[A]);
        story.within(2_000, |it| it.holder_at(G1).is_some_and(|it| it != A) && !runs(it));
        story.wait(5_000);
        assert!(story.holder().is_some() && !runs(&mut story));
        assert!(answer_to(&mut story, B, &[START]).saved().is_none());
        story.end();
    }
}

fn runs_after_a_repeat(story: &mut Story, at: NodeId) -> bool {
    assert!(runs(story));
    under_one_key(story, at, STOP);
    story.wait(500);
    runs(story)
}

#[test]
fn a_keyed_stop_that_only_control_has_saved_is_not_carried_out_again() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[C], &[A, B]);
    assert_eq!(under_one_key(&mut story, C, STOP), Answer::Failed(Error::HaltedUnsaved));
    story.heal(cut);
    story.wait(1_000);
    assert!(answer_to(&mut story, A, &[START]).saved().is_some());
    story.wait(500);
    assert!(runs_after_a_repeat(&mut story, A), "the motor was stopped again");
    story.restart(&[B]);
    story.wait(15_000);
    assert!(under_one_key(&mut story, B, STOP).saved().is_some());
    assert!(runs_after_a_repeat(&mut story, B), "the key was forgotten");
}

/// C is cut off from the log, and has passed on a keyed stop. The motor has been started since.
fn started_after_an_unsaved_stop() -> Story {
    let mut story = running();
    story.plane = Some(Plane::Points);
    story.part(&[C], &[A, B]);
    assert_eq!(under_one_key(&mut story, C, STOP), Answer::Failed(Error::HaltedUnsaved));
    story.wait(500);
    assert!(answer_to(&mut story, A, &[START]).saved().is_some());
    story.within(500, runs);
    story
}

#[test]
fn an_unsaved_stop_that_is_repeated_round_the_log_is_not_carried_out_again() {
    assert!(runs_after_a_repeat(&mut started_after_an_unsaved_stop(), C));
}

#[test]
fn an_unsaved_stop_is_not_carried_out_again_after_another_stop_and_start() {
    let mut story = started_after_an_unsaved_stop();
    for order in [STOP, START] {
        assert!(answer_to(&mut story, A, &[order]).saved().is_some());
        story.wait(500);
    }
    assert!(runs_after_a_repeat(&mut story, C), "the motor was stopped again");
    assert!(runs_after_a_repeat(&mut story, B), "the repeat was saved");
}

#[test]
fn an_unsaved_stop_is_not_carried_out_again_round_the_log_after_ten_seconds() {
    let mut story = started_after_an_unsaved_stop();
    story.wait(10_000);
    assert!(runs_after_a_repeat(&mut story, C), "the motor was stopped again");
    assert!(runs_after_a_repeat(&mut story, B), "the repeat was saved");
}

/// C holds the line, and its log lacks a keyed stop and the start that followed.
fn held_by_a_successor_that_lacks_a_stop() -> Story {
    let mut story = running();
    story.plane = Some(Plane::Points);
    story.part(&[C], &[A, B]);
    assert!(under_one_key(&mut story, A, STOP).saved().is_some());
    story.within(500, |story| !runs(story));
    assert!(answer_to(&mut story, A, &[START]).saved().is_some());
    story.within(500, runs);
    story.world.hand_over(copy(A), Some(copy(C)));
    story.within(2_000, |story| story.holder() == Some(C));
    story
}

#[test]
fn a_keyed_stop_is_not_carried_out_again_by_a_successor_that_lacks_its_entry() {
    let mut story = held_by_a_successor_that_lacks_a_stop();
    assert!(runs_after_a_repeat(&mut story, C), "the motor was stopped again");
    assert_eq!(answer_to(&mut story, C, &[STOP]), Answer::Failed(Error::HaltedUnsaved));
    assert!(!runs(&mut story), "another stop must get through");
}

#[test]
fn a_successor_knows_a_keyed_stop_that_its_section_took_in_one_step_with_the_next_start() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    story.part(&[C], &[A, B]);
    story.wait(500);
    story.plane = Some(Plane::Lease);
    let queue = story.clog(&[G1], &[A]);
    assert!(under_one_key(&mut story, A, STOP).saved().is_some());
    assert!(answer_to(&mut story, A, &[START]).saved().is_some());
    story.heal(queue);
    story.wait(300);
    story.world.hand_over(copy(A), Some(copy(C)));
    story.within(2_000, |story| story.holder() == Some(C));
    assert!(runs_after_a_repeat(&mut story, C), "the motor was stopped again");
}

#[test]
fn a_holder_whose_log_lacks_a_stop_and_a_start_carries_out_another_stop_and_says_so() {
    let mut story = held_by_a_successor_that_lacks_a_stop();
    assert_eq!(answer_to(&mut story, C, &[STOP]), Answer::Failed(Error::HaltedUnsaved));
    assert!(!runs(&mut story));
    story.reconnect();
    story.wait(5_000);
    assert!(!runs(&mut story), "the start from before the stop has been carried out again");
    story.assert_in_use(&[A, B, C], STOP.0, STOP.1);
    start_again(&mut story);
    story.end();
}

/// C is cut off from the log, and has passed on the stops of this keyed batch.
fn stopped_round_the_log(batch: &[(&str, f64)]) -> (Story, Vec<FaultId>) {
    let mut story = running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[C], &[A, B]);
    assert_eq!(batch_under_one_key(&mut story, C, batch), Answer::Failed(Error::HaltedUnsaved));
    (story, cut)
}

fn spent(story: &Story) -> Answer {
    Answer::Failed(Error::Spent(story.world.point(STOP.0)))
}

fn start_again(story: &mut Story) {
    assert!(answer_to(story, B, &[START]).saved().is_some());
    story.within(500, runs);
}

#[test]
fn a_batch_whose_stop_was_carried_out_and_lifted_is_refused_whole_when_it_is_repeated() {
    let batch = [STOP, ("T1-FIC.SP", 70.0)];
    let (mut story, _) = stopped_round_the_log(&batch);
    start_again(&mut story);
    let answers = [A, B].map(|at| batch_under_one_key(&mut story, at, &batch));
    story.wait(500);
    assert!(runs(&mut story), "the motor was stopped again");
    assert_eq!(answers, [spent(&story); 2]);
    assert_ne!(story.value_at(B, "T1-FIC.SP"), Some(70.0));
}

#[test]
fn a_repeat_carries_out_just_the_stop_that_had_not_reached_its_gateway() {
    let (mut story, batch) = (running(), [STOP, ("T2-M.CMD", 0.0)]);
    story.order(A, &[("T2-M.CMD", 1.0)]);
    story.plane = Some(Plane::Points);
    story.part(&[C], &[A, B]);
    story.wait(1_000);
    let first = begin_under_one_key(&mut story, C, &batch);
    story.wait(900);
    story.plane = None;
    let cut = story.part(&[G2], &[A, B, C]);
    story.within(600, |story| !runs(story));
    story.world.hang_up(copy(C), first);
    story.wait(300);
    // The holder offers each stop until its own point is written.
    assert!(answer_to(&mut story, B, &[START, ("T2-M.CMD", 1.0)]).saved().is_some());
    story.within(500, runs);
    story.heal(cut);
    story.wait(2_000);
    assert_eq!(story.outputs(G2)[MOTOR], 100.0);
    let answer = batch_under_one_key(&mut story, B, &batch);
    story.wait(500);
    assert!(runs(&mut story), "the motor was stopped again");
    assert_eq!((answer, story.outputs(G2)[MOTOR]), (Answer::Failed(Error::HaltedUnsaved), 0.0));
}

#[test]
fn a_stop_that_is_repeated_at_a_copy_which_has_yet_to_apply_the_start_is_answered_as_a_repeat() {
    let (mut story, cut) = stopped_round_the_log(&[STOP]);
    start_again(&mut story);
    let repeat = begin_under_one_key(&mut story, C, &[STOP]);
    story.wait(10);
    story.heal(cut);
    assert!(story.await_answer(repeat).saved().is_some());
    story.wait(500);
    assert!(runs(&mut story), "the motor was stopped again");
}

/// The holder is cut off from the log, and has carried out a keyed stop and so many others. A start is saved after them.
fn started_unknown_to_the_holder(other_stops: usize) -> (Story, Vec<FaultId>) {
    let mut story = running();
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    let stop = begin_under_one_key(&mut story, A, &[STOP]);
    for _ in 0..other_stops {
        story.order(A, &[STOP]);
    }
    assert_eq!(story.await_answer(stop), Answer::Failed(Error::HaltedUnsaved));
    assert!(answer_to(&mut story, B, &[START]).saved().is_some());
    (story, cut)
}

#[test]
fn a_stop_that_was_listed_beside_a_start_is_not_carried_out_again_after_the_next() {
    for other_stops in [0, 3] {
        let (mut story, cut) = started_unknown_to_the_holder(other_stops);
        story.heal(cut);
        story.wait(2_000);
        assert!(!runs(&mut story), "nothing says that the start came after the stop");
        start_again(&mut story);
        assert!(runs_after_a_repeat(&mut story, B), "the motor was stopped again");
        assert_eq!(under_one_key(&mut story, C, STOP), spent(&story));
    }
}

// Limit: a-repeated-stop-passes-for-the-first
#[test]
fn a_majority_that_has_not_heard_of_an_unsaved_stop_saves_its_repeat_and_the_motor_stays_stopped() {
    let (mut story, cut) = started_unknown_to_the_holder(0);
    assert!(under_one_key(&mut story, B, STOP).saved().is_some());
    story.heal(cut);
    story.wait(3_000);
    assert_eq!((runs(&mut story), story.value_at(A, STOP.0)), (false, Some(0.0)));
}

#[test]
fn an_unsaved_stop_is_not_carried_out_again_once_its_copy_is_the_survivor() {
    let mut story = running();
    story.plane = Some(Plane::Points);
    story.part(&[A], &[B, C]);
    assert_eq!(under_one_key(&mut story, A, STOP), Answer::Failed(Error::HaltedUnsaved));
    story.kill(&[B, C]);
    story.survive(A, false);
    story.wait(1_000);
    answer_to(&mut story, A, &[START]);
    story.within(1_000, runs);
    assert!(runs_after_a_repeat(&mut story, A), "the motor was stopped again");
}

// Limit: a-cut-off-holder-forgets-old-stops
#[test]
fn a_successor_knows_the_last_64_keyed_stops_that_it_lacks_and_takes_an_older_one_for_new() {
    for (later_stops, is_known) in [(63, true), (64, false)] {
        let mut story = running();
        story.plane = Some(Plane::Points);
        story.part(&[C], &[A, B]);
        assert!(under_one_key(&mut story, A, STOP).saved().is_some());
        let stop = [(story.world.point(STOP.0), STOP.1)];
        for nth in 0..later_stops {
            let key = Some(baton_log::Key { name: format!("later-{nth}"), digest: 0 });
            let write =
                story.world.write_values_on(copy(A), &stop, Write { key, ..Write::default() });
            assert!(story.await_answer(write).saved().is_some());
        }
        story.within(500, |story| !runs(story));
        story.wait(500);
        assert!(answer_to(&mut story, A, &[START]).saved().is_some());
        story.within(500, runs);
        story.world.hand_over(copy(A), Some(copy(C)));
        story.within(2_000, |story| story.holder() == Some(C));
        assert_eq!(runs_after_a_repeat(&mut story, C), is_known, "after {later_stops} more");
    }
}
