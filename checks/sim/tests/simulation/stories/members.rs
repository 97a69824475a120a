//! Copies are added, removed and moved while the line runs.

use baton_sim::Aim;

use super::*;

const FIVE: &[(u8, u8)] = &[(0, 0), (1, 0), (2, 0), (3, 0), (4, 0)];
/// Without the first holder and leader.
const LAST_THREE: &[(u8, u8)] = &[(2, 0), (3, 0), (4, 0)];
const A_MOVED: &[(u8, u8)] = &[(0, 1), (1, 0), (2, 0)];
const A_REPLACED: &[(u8, u8)] = &[(1, 0), (2, 0), (3, 0)];
const CHANGES: [(u8, &[(u8, u8)]); 4] = [(3, FIVE), (5, LAST_THREE), (3, A_MOVED), (3, A_REPLACED)];

fn made_with(copies: u8) -> Setup {
    Setup { copies: 7, first_copies: Some(copies), is_revised: true, ..Setup::default() }
}

impl Story {
    fn aim_at(&mut self, copies: &[(u8, u8)]) -> usize {
        let copies = copies.to_vec();
        self.world.aim_at(&Aim { copies, is_revised: false }).unwrap().len()
    }

    fn voters(&self) -> Vec<NodeId> {
        self.world.roster().voters.new.iter().map(NodeId::Copy).collect()
    }

    /// Returns whether the line has come to within so many steps of its aim in 10 s.
    fn advances_to(&mut self, left: usize) -> bool {
        (0..1_000).any(|turn| {
            let before = self.world.steps_left();
            if before > left {
                self.world.apply(CopyId((turn % 7) as u8));
                self.wait(10);
            }
            // The command waits for the nodes to change over.
            if self.world.steps_left() < before && self.world.steps_left() > left {
                self.wait(300);
            }
            before <= left
        })
    }

    #[track_caller]
    fn end_with(mut self, saved: f64) {
        assert!(self.advances_to(0));
        self.wait(6_000);
        for it in self.voters() {
            assert_eq!(self.shown(it).0, saved);
        }
        for it in self.voters() {
            self.save(it);
        }
        assert!(self.holder().is_some());
        self.end();
    }
}

#[test]
fn no_change_of_copies_costs_a_cycle_or_a_write() {
    over_seeds(20, |seed| {
        for (first, aim) in CHANGES {
            let mut story = Story::steady(made_with(first), seed);
            let saved = story.save(B);
            story.wait(5 * seed);
            story.forget();
            story.aim_at(aim);
            assert!(story.advances_to(0));
            story.wait(2_000);
            assert!(story.gap() <= ms(120), "{aim:?}: {:?}", story.gap());
            story.end_with(saved);
        }
    });
}

#[test]
fn any_node_may_lose_its_power_at_any_step_of_a_change() {
    let victims = [&[A][..], &[B], &[C], &[D], &[G1], &[A, G1], &[A, B, C, D, E, G1, G2]];
    over_seeds(victims.len() as u64 * 2, |seed| {
        for ((first, aim), left) in
            CHANGES.into_iter().flat_map(|it| (0..7).map(move |left| (it, left)))
        {
            let mut story = Story::steady(made_with(first), seed);
            let saved = story.save(B);
            if left >= story.aim_at(aim) {
                continue;
            }
            assert!(story.advances_to(left));
            story.wait(seed % 2 * 70);
            let down = story.inject_at(victims[seed as usize / 2], Fault::PowerCut);
            story.wait(1_500);
            story.heal(down);
            story.end_with(saved);
        }
    });
}

#[test]
fn a_dead_copy_is_replaced_and_then_another_may_die() {
    for aim in [A_MOVED, A_REPLACED] {
        let mut story = Story::steady(made_with(3), 0);
        story.inject_at(&[A], Fault::PowerCut);
        story.wait(40_000);
        let saved = story.save(B);
        story.aim_at(aim);

        assert!(story.advances_to(0));
        story.inject_at(&[B], Fault::PowerCut);
        story.wait(3_000);
        assert_eq!(story.shown(C).0, saved);
        story.save(C);
        assert!(story.holder().is_some());
        story.end();
    }
}

#[test]
fn an_outgoing_copy_drives_while_the_new_voters_can_only_lend_their_votes() {
    over_seeds(8, |seed| {
        let mut story = Story::steady(made_with(5), seed);
        let saved = story.save(B);
        let steps = story.aim_at(LAST_THREE);
        assert!(story.advances_to(steps - 1));
        story.wait(1_000);
        story.forget();

        let down = story.kill(&[C]);
        story.restart(&[D, E]);
        story.wait(6_000);
        assert!(matches!(story.holder(), Some(A | B)), "{:?} drives", story.holder());
        assert!(story.gap() <= ms(2_000), "{:?}", story.gap());

        story.heal(down);
        story.end_with(saved);
    });
}

// Limit: a-change-of-voters-only-goes-forward
#[test]
fn while_both_sets_count_the_line_needs_a_majority_of_each() {
    let mut story = Story::steady(made_with(5), 0);
    let saved = story.save(B);
    let steps = story.aim_at(LAST_THREE);
    assert!(story.advances_to(steps - 1));
    let down = story.inject_at(&[D, E], Fault::Kill);
    story.wait(3_000);
    story.aim_at(FIVE);
    assert!(!story.advances_to(0) && story.holder().is_none());
    story.heal(down);
    story.end_with(saved);
}
