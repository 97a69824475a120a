//! Copies that come, go and move while the line runs.

use baton_audit::State;
use baton_model::{Line, Stage};
use baton_sim::Answer;

use super::*;

const F: NodeId = NodeId::Copy(CopyId(5));
/// A cycle, and the few round trips of a handover.
const NO_CYCLE_LOST: Duration = ms(120);

impl Story {
    fn with_spares(copies: u8, seed: u64) -> Self {
        let mut story =
            Self::steady(Setup { copies, spare_copies: 6 - copies, ..Setup::default() }, seed);
        story.forget();
        story
    }

    /// Three copies and the newcomers among `letters`, which are ready to vote.
    fn with_newcomers(letters: &str) -> Self {
        let mut story = Self::with_spares(3, 0);
        story.world.list_copies(letters);
        story.step_until(C, |line| line.has(E));
        story.until_serving(&[D, E]);
        story.wait(300);
        story
    }

    /// Offers the next step at `copy` until a revision has been chosen that `is_reached`.
    #[track_caller]
    fn step_until(&mut self, at: NodeId, is_reached: impl Fn(&Line) -> bool) {
        let began = self.world.now();
        while !is_reached(&self.world.latest_line()) {
            assert!(
                self.world.now() - began < ms(20_000),
                "{:?}",
                self.world.latest_line().members
            );
            self.world.apply(copy(at), &[]);
            self.world.run_to(self.world.now() + ms(100), &[Path::RevisionChosen]);
        }
    }

    fn go_to_stage(&mut self, at: NodeId, letters: &str, stage: u32) {
        self.world.list_copies(letters);
        self.step_until(at, |line| line.members.stage >= Stage(stage));
    }

    /// Takes every step, with a write at each.
    #[track_caller]
    fn change_to(&mut self, at: NodeId, letters: &str) {
        self.world.list_copies(letters);
        while !self.world.has_listed_copies() {
            let number = self.world.latest_revision();
            self.step_until(at, |line| line.revision.id().number > number);
            self.saves_soon(at);
        }
        self.wait(100);
    }

    #[track_caller]
    fn saves_soon(&mut self, at: NodeId) {
        let call = self.world.write(copy(at), &self.world.writable_points()[..1]);
        self.within(500, |story| story.world.answer(call).and_then(Answer::saved).is_some());
    }

    /// Offers the next step for so long, and says whether it was taken.
    fn takes_a_step_within(&mut self, at: NodeId, millis: u64) -> bool {
        let number = self.world.latest_revision();
        for _ in 0..millis / 100 {
            self.world.apply(copy(at), &[]);
            self.wait(100);
        }
        self.world.latest_revision() > number
    }

    fn until_serving(&mut self, nodes: &[NodeId]) {
        let is_serving = |story: &Self, node| story.world.state_of(copy(node)) == State::Serving;
        self.within(5_000, |story| nodes.iter().all(|&node| is_serving(story, node)));
    }

    #[track_caller]
    fn end_with_no_cycle_lost(mut self) {
        self.wait(500);
        for gateway in [G1, G2] {
            let longest = self.gap_at(gateway);
            assert!(longest <= NO_CYCLE_LOST, "{gateway:?} waited {longest:?}");
        }
        self.end();
    }
}

#[test]
fn three_copies_become_five_and_three_again_and_no_cycle_is_lost() {
    over_seeds(30, |seed| {
        let mut story = Story::with_spares(3, seed);
        story.change_to(C, "abcde");
        story.change_to(C, "cde");
        assert!([C, D, E].map(Some).contains(&story.holder()));
        story.end_with_no_cycle_lost();
    });
}

#[test]
fn five_copies_outlive_two_failures_that_three_would_not() {
    let mut story = Story::with_spares(3, 0);
    story.change_to(A, "abcde");
    story.kill(&[A, B]);
    story.within(2_000, |story| story.holder().is_some_and(|holder| holder > B));
    story.saves_soon(E);
    story.end();
}

#[test]
fn every_copy_is_replaced_at_once_and_the_old_ones_are_then_not_needed() {
    let mut story = Story::with_spares(3, 0);
    let points = story.world.writable_points();
    let first = story.world.write(copy(A), &points[1..]);
    story.go_to_stage(A, "def", 1);
    story.step_until(D, Line::is_final);
    story.wait(200);
    story.kill(&[A, B, C]);
    story.saves_soon(F);
    assert!(story.world.answer(first).and_then(Answer::saved).is_some());
    for at in [D, E, F] {
        let readings = story.world.read(copy(at)).unwrap();
        assert!(readings.iter().any(|(_, reading)| reading.value == Some(first.value())));
    }
    story.end_with_no_cycle_lost();
}

#[test]
fn a_dead_copy_is_replaced_while_a_gateway_is_dead_too() {
    let mut story = Story::steady(Setup { spare_copies: 1, gateways: 3, ..Setup::default() }, 0);
    let down = story.kill(&[C, G3]);
    story.forget();
    story.change_to(A, "abd");
    story.heal(down);
    story.within(5_000, |story| story.holder_at(G3).is_some());
    story.end_with_no_cycle_lost();
}

#[test]
fn the_holder_moves_to_another_address_by_way_of_leaving() {
    let mut story = Story::with_spares(3, 0);
    story.go_to_stage(B, "Abc", 2);
    assert_eq!(story.world.latest_line().members.voters().len(), 2);
    story.restart_with(A, Damage::Empty);
    story.change_to(B, "Abc");
    assert_eq!(story.world.latest_line().members.voters().len(), 3);
    story.end_with_no_cycle_lost();
}

#[test]
fn the_two_that_remain_during_a_move_start_again_from_either_disk() {
    let mut story = Story::with_spares(3, 0);
    story.go_to_stage(B, "Abc", 2);
    story.saves_soon(B);
    story.restart(&[A, B]);
    story.restart_with(C, Damage::Empty);
    story.until_serving(&[A, B, C]);
    story.change_to(B, "Abc");
    story.end();
}

#[test]
fn a_newcomer_that_never_starts_gets_no_vote_and_can_be_dropped_again() {
    let mut story = Story::with_spares(3, 0);
    story.kill(&[D]);
    story.world.list_copies("abcd");
    story.step_until(A, |line| line.has(D));
    story.wait(100);
    assert!(!story.takes_a_step_within(A, 5_000));
    story.restart(&[A, B, C]);
    story.until_serving(&[A, B, C]);
    story.wait(2_000);
    story.change_to(A, "abc");
    assert_eq!(story.world.latest_line().members.stage, Stage(0));
    story.end();
}

#[test]
fn a_newcomer_that_never_starts_does_not_keep_a_gateway_with_a_new_disk_waiting() {
    let mut story = Story::with_spares(3, 0);
    story.kill(&[D]);
    story.world.list_copies("abcd");
    story.step_until(A, |line| line.has(D));
    story.restart_with(G1, Damage::Empty);
    story.wait(300);
    story.within(3_000, |story| story.holder_at(G1).is_some());
    story.end();
}

/// No gateway waits for a newcomer's word on tokens.
#[test]
fn a_newcomer_cannot_be_the_survivor() {
    let mut story = Story::with_newcomers("cde");
    story.kill(&[A, B, C]);
    story.wait(2_000);
    let token = story.token_for(D, ms(60_000));
    story.world.present(copy(D), token);
    story.wait(3_000);
    assert_eq!(story.holder(), None);
    story.end();
}

#[test]
fn a_copy_that_is_added_beside_a_dead_gateway_does_not_keep_the_other_from_restarting() {
    let mut story = Story::with_spares(3, 0);
    story.kill(&[G2]);
    story.change_to(A, "abcd");
    story.restart(&[D, G1]);
    story.wait(300);
    story.within(5_000, |story| story.holder_at(G1).is_some());
    story.end();
}

#[test]
fn a_newcomer_gets_no_vote_until_its_disk_says_that_it_has_forgotten_nothing() {
    let mut story = Story::with_spares(3, 0);
    story.kill(&[G2]);
    story.world.list_copies("abcd");
    story.step_until(A, |line| line.has(D));
    story.until_serving(&[D]);
    let stalled = story.inject_at(&[D], Fault::DiskStall);
    assert!(!story.takes_a_step_within(A, 3_000));
    story.heal(stalled);
    story.change_to(A, "abcd");
    story.end();
}

/// For all it knows, it has been a survivor at the next stage and has lost its disk since.
#[test]
fn a_newcomer_gets_no_vote_until_some_gateway_has_reminded_it() {
    let mut story = Story::with_spares(3, 0);
    story.world.list_copies("abcd");
    story.step_until(A, |line| line.has(D));
    story.cut(&[D], &[G1, G2]);
    story.until_serving(&[D]);
    assert!(!story.takes_a_step_within(A, 3_000));
    story.reconnect();
    story.change_to(A, "abcd");
    story.end();
}

/// It may not stand again to get above that fence, and no other copy has cause to.
#[test]
fn a_holder_on_its_way_out_hands_over_though_an_idle_gateway_has_a_later_fence() {
    let mut story =
        Story::steady(Setup { is_paired: true, spare_copies: 1, ..Setup::default() }, 0);
    story.token_for(C, ms(1_000));
    story.kill(&[G4]);
    story.restart_with(G3, Damage::Empty);
    story.wait(2_000);
    story.go_to_stage(B, "bcd", 1);
    story.wait(50);
    story.world.admit(copy(B), gateway(G3));
    story.step_until(B, Line::is_final);
    story.end();
}

#[test]
fn a_write_that_only_the_leavers_and_one_other_had_outlives_them() {
    let mut story = Story::with_spares(5, 0);
    story.plane = Some(Plane::Points);
    let apart = story.part(&[A, B], &[C, D, E]);
    story.saves_soon(C);
    story.wait(1_100);
    story.world.list_copies("abc");
    assert!(!story.takes_a_step_within(C, 3_000));
    story.heal(apart);
    story.change_to(C, "abc");
    story.kill(&[C, D, E]);
    story.saves_soon(A);
    story.end();
}

#[test]
fn the_old_set_is_kept_for_a_lease_after_most_of_the_new_have_synced_what_it_saved() {
    let mut story = Story::with_spares(3, 0);
    story.go_to_stage(C, "cde", 1);
    let stalled = story.inject_at(&[D, E], Fault::DiskStall);
    story.wait(3_000);
    story.heal(stalled);
    assert!(!story.takes_a_step_within(C, 1_000));
    story.step_until(C, Line::is_final);
    story.end();
}

#[test]
fn a_holder_that_misses_the_change_loses_its_lease() {
    let mut story = Story::with_newcomers("cde");
    story.plane = Some(Plane::Points);
    story.cut(&[B, C, D, E, G1, G2], &[A]);
    story.go_to_stage(C, "cde", 1);
    story.within(2_000, |story| story.holder().is_some_and(|holder| holder != A));
    story.step_until(C, Line::is_final);
    story.end();
}

#[test]
fn a_copy_that_missed_the_change_saves_nothing_with_a_leaver_that_did_not() {
    let mut story = Story::with_newcomers("cde");
    let apart = story.part(&[A], &[B]);
    story.part(&[A], &[C, D, E, G1, G2]);
    story.change_to(C, "cde");
    story.heal(apart);
    let call = story.world.write(copy(A), &story.world.writable_points()[1..]);
    story.wait(3_000);
    assert_eq!(story.world.answer(call).and_then(Answer::saved), None);
    story.end();
}

#[test]
fn in_a_joint_stage_neither_majority_saves_a_write_without_the_other() {
    for (writer, dead) in [(A, [D, E]), (C, [A, B])] {
        let mut story = Story::with_newcomers("cde");
        story.go_to_stage(C, "cde", 1);
        story.wait(200);
        story.kill(&dead);
        let call = story.world.write(copy(writer), &story.world.writable_points());
        story.wait(3_000);
        assert_eq!(story.world.answer(call).and_then(Answer::saved), None);
        assert_eq!(story.holder(), None);
        story.end();
    }
}

#[test]
fn the_last_lease_that_the_old_set_granted_is_over_before_the_new_set_is_alone() {
    let mut story = Story::with_newcomers("cde");
    story.world.hand_over(copy(A), Some(copy(C)));
    story.wait(500);
    story.part(&[G2], &[A, B, C, D, E]);
    story.go_to_stage(D, "cde", 2);
    story.wait(60);
    story.kill(&[C]);
    story.within(2_500, |story| story.holder_at(G1).is_some_and(|holder| holder != C));
    story.end();
}

#[test]
fn a_copy_that_was_removed_unawares_can_do_nothing_with_one_whose_disk_is_lost() {
    let mut story = Story::with_spares(3, 0);
    let everyone = [A, B, D, G1, G2];
    story.part(&[C], &everyone);
    story.change_to(A, "abd");
    story.reconnect();
    story.part(&[B, C], &[A, D, G1, G2]);
    story.restart_with(B, Damage::Empty);
    let calls = [B, C].map(|at| story.world.write(copy(at), &story.world.writable_points()[..1]));
    story.wait(5_000);
    assert!(calls.iter().all(|&call| story.world.answer(call).and_then(Answer::saved).is_none()));
    story.reconnect();
    story.until_serving(&[B]);
    story.end_with_no_cycle_lost();
}

#[test]
fn the_change_waits_for_a_gateway_that_is_in_reach_and_cannot_fetch_it() {
    let mut story = Story::with_newcomers("ade");
    let deaf = story.cut(&[A, B, C, D, E], &[G2]);
    story.go_to_stage(A, "ade", 1);
    story.wait(100);
    assert!(!story.takes_a_step_within(A, 5_000));
    story.heal(deaf);
    story.change_to(A, "ade");
    story.end();
}

#[test]
fn no_node_comes_or_goes_while_a_survivor_drives_unknown_to_the_majority() {
    let mut story = Story::with_spares(3, 0);
    story.part(&[A, B], &[C, G1, G2]);
    story.wait(2_000);
    let token = story.token_for(C, ms(60_000));
    story.world.present(copy(C), token);
    story.within(3_000, |story| story.holder() == Some(C));
    story.world.list_copies("abd");
    assert!(!story.takes_a_step_within(A, 3_000));
    story.reconnect();
    story.change_to(A, "abd");
    story.end();
}

#[test]
fn a_power_cut_of_any_node_or_of_all_at_any_step_leaves_a_change_that_can_be_finished() {
    use Path::*;
    let steps =
        [RevisionChecked, RevisionChosen, JointStageTaken, PointsInherited, FinalStageTaken];
    let all = [A, B, C, D, E, G1, G2];
    // Each path is reached by several nodes, and some in each of the three revisions.
    let (victims, passes) = (all.len() as u64 + 1, 6);
    over_seeds(steps.len() as u64 * victims * passes, |seed| {
        let (step, victim) = (steps[(seed / victims / passes) as usize], (seed % victims) as usize);
        let mut story = Story::with_spares(3, seed);
        story.saves_soon(A);
        story.world.list_copies("cde");
        let mut to_pass = 1 + seed / victims % passes * if step == RevisionChosen { 3 } else { 1 };
        let limit = story.world.now() + ms(5_000);
        while to_pass > 0 && story.world.now() < limit {
            match story.world.run_to(story.world.now() + ms(100), &[step]) {
                Some(_) => to_pass -= 1,
                None if story.world.has_listed_copies() => break,
                None => drop(story.world.apply(copy(C), &[])),
            }
        }
        story.restart(all.get(victim..=victim).unwrap_or(&all));
        story.step_until(C, |line| line.is_final() && line.has(E));
        story.until_serving(&[C, D, E]);
        story.wait(300);
        story.kill(&[A, B]);
        story.within(5_000, |story| story.holder().is_some());
        story.saves_soon(D);
        story.end();
    });
}

#[test]
fn a_gateway_is_removed_and_added_again_while_the_others_lose_no_cycle() {
    let mut story = Story::steady(Setup { gateways: 3, ..Setup::default() }, 0);
    story.forget();
    story.remove_third_gateway();
    story.wait(4_000);
    assert_eq!(story.holder_at(G3), None);
    story.world.apply(copy(B), &[]);
    story.within(3_000, |story| story.holder_at(G3).is_some());
    story.end_with_no_cycle_lost();
}

#[test]
fn the_lease_at_a_gateway_that_has_just_been_removed_is_still_waited_out() {
    let mut story = Story::steady(Setup { gateways: 3, ..Setup::default() }, 0);
    story.remove_third_gateway();
    story.kill(&[A]);
    story.within(2_000, |story| story.holder_at(G1).is_some_and(|holder| holder != A));
    story.end();
}

impl Story {
    fn remove_third_gateway(&mut self) {
        let table = "[[gateway]]\nname = 'g3'\naddress = '127.0.0.6'\n";
        self.world.apply(copy(B), &[("T{1..3}", "T{1..2}"), (", \"g3\"", ""), (table, "")]);
        self.within(500, |story| story.world.latest_revision() == 2);
        self.wait(100);
    }
}
