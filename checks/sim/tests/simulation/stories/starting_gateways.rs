//! A gateway that restarts beside absent nodes needs only a majority, and its epoch does not fall.

use baton_line::Record;

use super::*;

fn with_gateways(gateways: u8) -> Story {
    Story::driven(Setup { gateways, ..Setup::default() })
}

/// C has driven under a token of which A and B never hear. Images of C and G1 are from before it.
fn after_a_token(gateways: u8) -> (Story, Epoch) {
    after_a_token_for_restarted(&[], gateways)
}

/// The same, if these gateways have `restarted` just before it.
fn after_a_token_for_restarted(restarted: &[NodeId], gateways: u8) -> (Story, Epoch) {
    let mut story = with_gateways(gateways);
    let token = story.drive_under_a_hidden_token(restarted);
    (story, token)
}

impl Story {
    fn drive_under_a_hidden_token(&mut self, restarted: &[NodeId]) -> Epoch {
        self.part(&[A, B], &self.nodes()[2..]);
        self.restart(restarted);
        self.wait(2_000);
        self.back_up(C);
        self.back_up(G1);
        self.make_survivor(C);
        self.epoch()
    }
}

/// The state of the last majority is not the gateway's last, so the judge also holds it to saying so.
fn goes_on_above_unaided(mut story: Story, token: Epoch) {
    story.reconnect();
    story.within(4_000, |story| story.epoch_at(G1) > Some(token));
    story.wait(2_000);
    story.end();
}

#[test]
fn a_lone_gateway_on_any_old_disk_is_driven_above_its_token_without_the_survivor() {
    let restores: [fn(&mut Story, NodeId); 4] = [
        from_an_image,
        Story::respawn_on_a_snapshot,
        |story, node| {
            let down = story.kill(&[node]);
            story.world.restore_files(node);
            story.heal(down);
        },
        |story, node| {
            from_an_image(story, node);
            story.wait(5_000);
            story.respawn(node);
        },
    ];
    for (restore, restarted) in restores.into_iter().flat_map(|it| [(it, &[][..]), (it, &[G1])]) {
        let (mut story, token) = after_a_token_for_restarted(restarted, 1);
        story.kill(&[C]);
        restore(&mut story, G1);
        goes_on_above_unaided(story, token);
    }
}

#[test]
fn images_of_both_the_survivor_and_a_gateway_that_had_just_started_hide_no_token() {
    let (mut story, token) = after_a_token_for_restarted(&[G1], 1);
    story.restart_with(C, Damage::Old);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(10_000);
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
}

/// C dies, and G1 and G2 go back to disks from before its token, for which these had just `restarted`.
fn after_two_gateways_forget(
    restarted: &[NodeId],
    restore: fn(&mut Story, NodeId),
) -> (Story, Epoch) {
    let mut story = with_gateways(2);
    story.back_up(G2);
    let token = story.drive_under_a_hidden_token(restarted);
    story.kill(&[C]);
    restore(&mut story, G1);
    restore(&mut story, G2);
    story.reconnect();
    story.wait(5_000);
    (story, token)
}

#[test]
fn two_gateways_on_old_disks_are_both_driven_above_the_token() {
    for restarted in [&[][..], &[G1]] {
        for restore in [from_an_image, Story::respawn_on_a_snapshot] {
            let (story, token) = after_two_gateways_forget(restarted, restore);
            assert!(story.epoch_at(G1).min(story.epoch_at(G2)) > Some(token), "the epoch fell");
        }
    }
}

/// There is no token, but A and B cannot know that.
fn both_are_driven_beside_a_dead_copy(stop: Stop) {
    let mut story = with_gateways(2);
    story.part(&[A, B], &[C, G1, G2]);
    story.wait(6_500);
    story.kill(&[C]);
    for gateway in [G1, G2] {
        story.restart_by(stop, gateway);
    }
    story.reconnect();
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some(), "it stays dark");
    story.end();
}

#[test]
fn two_gateways_that_restart_beside_a_dead_copy_are_driven() {
    both_are_driven_beside_a_dead_copy(Fault::Kill);
}

/// Every node that runs sees just what it sees when the gateways are images, and C was a survivor.
#[test]
fn two_gateways_that_reboot_beside_a_dead_copy_are_driven_if_there_was_no_token() {
    both_are_driven_beside_a_dead_copy(Fault::PowerCut);
}

#[test]
fn gateways_that_reboot_in_turn_beside_a_dead_copy_wait_for_nobody() {
    for (copies, gateways) in [(3, 2), (3, 3), (5, 2), (5, 3)] {
        let mut story = Story::driven(Setup { copies, gateways, ..Setup::default() });
        story.kill(&[C]);
        story.wait(3_000);
        for gateway in [G1, G2, G3].into_iter().take(gateways.into()) {
            let down = story.inject(Fault::PowerCut(gateway));
            story.wait(5_000);
            story.heal(down);
            story.within(4_000, |story| story.epoch_at(gateway).is_some());
        }
        story.end();
    }
}

#[test]
fn no_epoch_falls_at_two_images_under_a_majority_whose_clocks_stood_still() {
    let mut story = with_gateways(2);
    story.back_up(G2);
    let stalls = story.inject_at(&[A, B], |node| Fault::Stall(node, None));
    let clocks = story.inject_at(&[A, B], |node| Fault::ClockRate(node, -100));
    let token = story.drive_under_a_hidden_token(&[G1]);
    story.kill(&[C]);
    for gateway in [G1, G2] {
        from_an_image(&mut story, gateway);
    }
    story.wait(1_500);
    story.heal([clocks, stalls].concat());
    story.reconnect();
    story.wait(5_000);
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
}

#[test]
fn a_gateway_on_an_image_learns_of_a_token_from_a_sibling_at_work_with_no_copy_in_reach() {
    for restarted in [&[][..], &[G1]] {
        let (mut story, token) = after_a_token_for_restarted(restarted, 2);
        story.kill(&[C]);
        story.restart_with(G1, Damage::Old);
        story.wait(3_000);
        story.reconnect();
        story.part(&[B], &[G1]);
        story.within(4_000, |story| story.epoch_at(G1) > Some(token));
        story.wait(1_000);
        story.end();
    }
}

/// Hands the line on until the next election must open an era, and returns its holder.
fn use_up_the_era(story: &mut Story) -> NodeId {
    loop {
        let holder = story.holder_at(G1).expect("the line is driven");
        if story.epoch().rounds_later(1).is_token() {
            return holder;
        }
        let away = story.part(&[holder], &[G1]);
        story.within(5_000, |story| story.holder_at(G1).is_some_and(|it| it != holder));
        story.heal(away);
        story.wait(1_200);
    }
}

/// A starting copy is about to back a claim that opens an era. Returns the claimant, that copy and the last holder.
fn before_a_claim_that_only_a_starting_copy_backs(story: &mut Story) -> [NodeId; 3] {
    story.back_up(G1);
    let holder = use_up_the_era(story);
    let [claimant, backer] = match holder {
        A => [B, C],
        B => [A, C],
        _ => [A, B],
    };
    story.respawn(backer);
    story.wait(300);
    story.part(&[holder], &[claimant, backer, G1]);
    [claimant, backer, holder]
}

/// It drives under a token that stays in its era, and dies. G1 then forgets that.
fn after_a_snapshot_has_hidden(survivor: NodeId, story: &mut Story) -> Epoch {
    story.make_survivor(survivor);
    let token = story.epoch();
    assert_eq!(token.generation(), 0);
    story.kill(&[survivor]);
    story.respawn_on_a_snapshot(G1);
    story.reconnect();
    story.wait(8_000);
    token
}

#[test]
fn a_snapshot_hides_no_token_in_an_era_that_has_only_been_fenced() {
    let mut story = with_gateways(1);
    let [claimant, backer, _] = before_a_claim_that_only_a_starting_copy_backs(&mut story);
    story.until(Path::FenceSent);
    story.part(&[backer], &[claimant, G1]);
    let token = after_a_snapshot_has_hidden(claimant, &mut story);
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
}

#[test]
fn a_fence_whose_backer_has_restarted_takes_no_token_to_a_forgotten_era() {
    let mut story = with_gateways(1);
    let [claimant, backer, holder] = before_a_claim_that_only_a_starting_copy_backs(&mut story);
    story.until(Path::FenceSent);
    story.reconnect();
    story.plane = Some(Plane::Lease);
    let late = story.clog(&[claimant], &[G1]);
    story.respawn(backer);
    story.part(&[claimant], &[backer, holder]);
    story.part(&[holder], &[G1]);
    story.wait(100);
    story.part(&[backer], &[G1]);
    story.heal(late);
    let token = after_a_snapshot_has_hidden(claimant, &mut story);
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
}

/// C knows no more than that backer. If it named its ceiling, the next epoch would have to wait for the disks.
#[test]
fn a_copy_that_started_on_the_gateways_word_makes_no_later_start_wait_for_a_disk() {
    let mut story = with_gateways(1);
    story.kill(&[A]);
    story.respawn(C);
    story.wait(3_000);
    assert!(story.epoch_at(G1).is_some());
    story.start(&[A]);
    story.wait(5_000);
    story.inject_at(&[A, B, C], Fault::DiskStall);
    story.respawn(G1);
    story.wait(1);
    story.forget();
    story.within(2_000, |story| story.commands(G1).next().is_some());
    story.end();
}

#[test]
fn a_holder_does_not_vouch_for_a_gateway_that_had_time_for_the_quickest_token() {
    let restores = [from_an_image, Story::respawn_on_a_snapshot];
    for (phase, restore) in (0..300).step_by(50).flat_map(|at| restores.map(|it| (at, it))) {
        let mut story = with_gateways(1);
        story.back_up(G1);
        story.wait(phase);
        story.part(&[A, B], &[C, G1]);
        story.within(2_000, |story| {
            story.lease_status(C).gateways[0].is_some_and(|view| view.report.idle.is_none())
        });
        let token = story.token_for(C, ms(60_000));
        story.world.present(copy(C), token);
        story.within(3_000, |story| story.epoch().is_token());
        let token = story.epoch();
        story.kill(&[C]);
        restore(&mut story, G1);
        goes_on_above_unaided(story, token);
    }
}

#[test]
fn a_blank_sibling_does_not_confirm_an_old_disk() {
    let (mut story, token) = after_a_token_for_restarted(&[G1], 3);
    story.kill(&[C, G3]);
    let down = story.inject_at(&[G1, G2], Fault::PowerCut);
    story.world.damage(G1, Damage::Old);
    story.world.damage(G2, Damage::Empty);
    story.heal(down);
    story.reconnect();
    story.wait(4_000);
    assert!(story.epoch_at(G1) > Some(token) && story.is_approximate(G1));
    story.end();
}

#[test]
fn a_gateway_that_restarts_at_once_beside_dead_nodes_is_driven_before_its_safe_state() {
    for (gateways, dead) in [(1, &[C][..]), (2, &[G2]), (2, &[C, G2]), (4, &[C, G3, G4])] {
        restarts_at_once_beside(dead, gateways, Fault::Kill);
        restarts_at_once_beside(dead, gateways, Fault::PowerCut);
    }
}

fn restarts_at_once_beside(dead: &[NodeId], gateways: u8, stop: Stop) {
    let mut story = with_gateways(gateways);
    story.kill(dead);
    story.wait(3_000);
    story.forget();
    story.restart_by(stop, G1);
    story.within(2_200, |story| story.commands(G1).next().is_some());
    assert_eq!(story.count(|record| matches!(record, Record::SafeState)), 0);
    story.end();
}

#[test]
fn a_gateway_that_every_copy_vouches_for_is_driven_before_its_safe_state() {
    let mut story = with_gateways(2);
    let down = story.kill(&[G1]);
    story.kill(&[G2]);
    story.wait(5_000);
    story.heal(down);
    story.within(2_800, |story| story.epoch_at(G1).is_some());
    story.end();
}

/// The nodes are dead, and G1 is off for too long for its holder to vouch for it.
fn after_a_slow_restart(gateways: u8, dead: &[NodeId], stop: Stop) -> Story {
    let mut story = with_gateways(gateways);
    story.kill(dead);
    let down = story.inject(stop(G1));
    story.wait(5_000);
    story.heal(down);
    story.wait(10_000);
    story
}

#[test]
fn a_majority_drives_a_gateway_that_returns_beside_a_dead_machine() {
    for (gateways, dead) in [(1, &[C][..]), (2, &[C, G2]), (4, &[C, G3, G4])] {
        for stop in [Fault::Kill, Fault::PowerCut] {
            let story = after_a_slow_restart(gateways, dead, stop);
            assert!(story.epoch_at(G1).is_some(), "it stays dark");
            story.end();
        }
    }
}

#[test]
fn a_gateway_that_has_been_driven_since_its_reboot_trusts_its_disk_again() {
    let mut story = with_gateways(1);
    story.restart(&[G1]);
    story.wait(3_000);
    story.kill(&[story.owner()]);
    story.respawn(G1);
    story.within(5_000, |story| story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_majority_drives_a_lone_gateway_that_restarts_at_once_as_its_holder_dies() {
    restarts_at_once_as_its_holder_dies(Fault::Kill);
}

#[test]
fn a_majority_drives_a_lone_gateway_that_reboots_as_its_holder_dies() {
    restarts_at_once_as_its_holder_dies(Fault::PowerCut);
}

fn restarts_at_once_as_its_holder_dies(stop: Stop) {
    let mut story = with_gateways(1);
    let absent = story.kill(&[story.owner()]);
    story.restart_by(stop, G1);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some(), "it stays dark");
    story.heal(absent);
    story.within(4_000, |story| story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn an_epoch_does_not_fall_though_the_gateway_and_the_survivor_both_come_back_from_images() {
    let (mut story, _) = after_a_token(1);
    story.restart_with(C, Damage::Old);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(10_000);
    story.end();
}

#[test]
fn an_epoch_does_not_fall_at_a_lone_gateway_when_the_survivors_image_is_found_out() {
    let mut story = with_gateways(1);
    story.back_up(C);
    story.back_up(G1);
    story.save(C);
    story.wait(1_000);
    story.part(&[A, B], &[C, G1]);
    story.wait(2_000);
    story.make_survivor(C);
    story.restart_with(C, Damage::Old);
    story.restart_with(G1, Damage::Old);
    story.reconnect();
    story.wait(10_000);
    story.end();
}

#[test]
fn gateways_that_all_restart_beside_a_dead_holder_are_driven_soon_after_their_silence() {
    for seed in 0..12 {
        let mut story = Story::steady(Setup { gateways: 4, ..Setup::default() }, seed);
        story.wait(seed * 29);
        story.kill(&[A]);
        let gateways = story.gateways();
        let down = story.inject_at(&gateways, Fault::PowerCut);
        story.wait(900);
        story.heal(down);
        story.forget();
        // Of the 2 s that are promised, a real process needs some to start.
        story.within(1_820, |story| gateways.iter().all(|&at| story.commands(at).next().is_some()));
        story.end();
    }
}

#[test]
fn a_line_with_one_gateway_comes_back_unaided_from_a_blackout_in_which_a_copy_was_restored() {
    let mut story = with_gateways(1);
    story.back_up(B);
    story.save(B);
    story.wait(1_000);
    let down = story.inject_at(&story.nodes(), Fault::PowerCut);
    story.world.damage(B, Damage::Old);
    story.heal(down);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_line_with_one_gateway_comes_back_unaided_if_the_gateways_files_were_restored_with_a_copy() {
    let mut story = with_gateways(1);
    story.back_up(B);
    story.back_up(G1);
    story.save(B);
    story.wait(1_000);
    let down = story.inject_at(&story.nodes(), Fault::PowerCut);
    story.world.damage(B, Damage::Old);
    story.world.restore_files(gateway(G1));
    story.heal(down);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some());
    story.end();
}

/// C drives under a token while A and B are cut off, and the `frozen` ones stand still with their
/// clocks. Then C dies and G1 is restored. They wake as it ends its silence.
fn after_a_token_that_took_no_time_for(
    frozen: &[NodeId],
    restore: fn(&mut Story, NodeId),
) -> (Story, Epoch) {
    let mut story = with_gateways(1);
    story.back_up(G1);
    story.part(&[A, B], &[C, G1]);
    let stalls = story.inject_at(frozen, |node| Fault::Stall(node, None));
    let clocks = story.inject_at(frozen, |node| Fault::ClockRate(node, -100));
    story.wait(3_000);
    story.make_survivor(C);
    let token = story.epoch();
    story.kill(&[C]);
    restore(&mut story, G1);
    story.wait(1_500);
    story.heal([clocks, stalls].concat());
    (story, token)
}

fn from_an_image(story: &mut Story, node: NodeId) {
    story.restart_with(node, Damage::Old);
}

#[test]
fn a_holder_whose_clock_stood_still_through_a_token_cannot_vouch_for_a_gateway() {
    for restore in [from_an_image, Story::respawn_on_a_snapshot] {
        let (story, token) = after_a_token_that_took_no_time_for(&[A], restore);
        goes_on_above_unaided(story, token);
    }
}

#[test]
fn a_whole_majority_whose_clocks_stood_still_cannot_vouch_for_a_gateway_that_has_rebooted() {
    for restore in [from_an_image, |story: &mut Story, it| story.restart_with(it, Damage::Empty)] {
        let (story, token) = after_a_token_that_took_no_time_for(&[A, B], restore);
        goes_on_above_unaided(story, token);
    }
}

#[test]
fn a_majority_whose_clocks_stood_still_gives_no_old_state_to_a_gateway_that_went_back_with_no_reboot()
 {
    let (mut story, token) =
        after_a_token_that_took_no_time_for(&[A, B], Story::respawn_on_a_snapshot);
    story.reconnect();
    story.wait(5_000);
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
    assert!(story.is_approximate(G1), "an old state passed for exact");
}

#[test]
fn any_one_node_comes_back_unaided_on_any_disk_while_the_others_run() {
    let disks = [None, Some(Damage::Empty), Some(Damage::Corrupt), Some(Damage::Old)];
    for (gateways, damage) in [1, 2, 4].into_iter().flat_map(|it| disks.map(|disk| (it, disk))) {
        for off_for in [0, 4_000] {
            let mut story = with_gateways(gateways);
            // Each restart meets whatever the ones before it have left behind.
            for node in [A, G1, C, G1] {
                story.back_up(node);
                story.save(B);
                story.wait(1_000);
                let down = story.inject(Fault::PowerCut(node));
                if let Some(damage) = damage {
                    story.world.damage(node, damage);
                }
                story.wait(off_for);
                story.heal(down);
                story.wait(4_500);
                let case = format!("{node:?} on {damage:?}, {gateways} gateways, {off_for} ms");
                assert!(story.epoch_at(G1).is_some(), "{case}");
                story.expect_all(baton_points::Standing::Serving);
            }
            story.end();
        }
    }
}

#[test]
fn a_lone_gateway_that_starts_together_with_an_emptied_copy_needs_no_arbiter() {
    let mut story = with_gateways(1);
    let down = story.kill(&[C, G1]);
    story.world.damage(C, Damage::Empty);
    story.wait(4_000);
    story.heal(down);
    story.within(2_200, |story| story.epoch_at(G1).is_some());
    story.wait(4_000);
    story.expect_all(baton_points::Standing::Serving);
    story.end();
}

#[test]
fn a_new_era_costs_a_sibling_no_cycle_and_no_gateway_its_state_though_every_disk_hangs() {
    for phase in (0..100).step_by(10) {
        let mut story =
            Story::steady(Setup { gateways: 4, has_logic: true, ..Setup::default() }, 0);
        let (before, away) = (story.epoch(), story.kill(&[G3, G4]));
        story.kill(&[C]);
        let down = story.kill(&[G1]);
        story.wait(4_000 + phase);
        let hung = story.inject_at(&[A, B, G1, G2], Fault::DiskStall);
        story.forget();
        story.heal(down);
        story.wait(2_200);
        assert!(story.epoch_at(G1) >= Some(before.next_era()) && !story.is_approximate(G1));
        assert!(story.gap_at(G2) < ms(200), "{:?}", story.gap_at(G2));
        story.heal([hung, away].concat());
        story.wait(2_200);
        assert!(story.epoch_at(G3).is_some() && !story.is_approximate(G3));
        story.end();
    }
}

#[test]
fn a_lone_gateway_that_restarts_at_once_beside_a_dead_standby_gets_its_state_back() {
    let mut story = Story::steady(Setup { gateways: 1, has_logic: true, ..Setup::default() }, 0);
    story.kill(&[C]);
    story.respawn(G1);
    story.wait(2_200);
    assert!(story.epoch_at(G1).is_some() && !story.is_approximate(G1));
    story.end();
}

#[test]
fn a_new_lines_gateways_may_start_one_by_one_without_an_approximate_start() {
    let mut story = Story::cold(Setup { gateways: 4, has_logic: true, ..Setup::default() });
    for down in [G2, G3, G4].map(|late| story.kill(&[late])) {
        story.wait(2_500);
        story.heal(down);
    }
    story.wait(2_500);
    for gateway in story.gateways() {
        assert!(story.epoch_at(gateway).is_some() && !story.is_approximate(gateway), "{gateway:?}");
    }
    story.end();
}

#[test]
fn a_new_line_starts_as_new_though_its_first_election_comes_to_nothing() {
    let mut story = Story::cold(Setup { has_logic: true, ..Setup::default() });
    let first = story.until(Path::ElectedVacant);
    story.kill(&[first]);
    story.wait(4_000);
    for gateway in story.gateways() {
        assert!(story.epoch_at(gateway).is_some() && !story.is_approximate(gateway), "{gateway:?}");
    }
    story.end();
}

/// A young line's gateways go back to before their first lives and start out of the copies' reach,
/// while each copy in turn restarts and loses control's state.
fn after_losing_every_trace_of_a_life(restore: fn(&mut Story, NodeId)) -> Story {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    let away = story.part(&[A, B, C], &[G1, G2]);
    for node in [G1, G2] {
        let down = story.kill(&[node]);
        story.world.lose_log(gateway(node));
        restore(&mut story, node);
        story.heal(down);
    }
    for node in [A, B, C] {
        story.restart(&[node]);
        story.wait(6_000);
    }
    story.heal(away);
    story.wait(6_000);
    assert!(story.epoch_at(G1).is_some());
    story
}

#[test]
fn gateways_on_images_from_before_their_first_lives_do_not_start_as_new() {
    for restore in [from_an_image, Story::respawn_on_a_snapshot] {
        let story = after_losing_every_trace_of_a_life(restore);
        assert!(story.is_approximate(G1));
        story.end();
    }
}

#[test]
fn a_line_whose_nodes_all_go_back_to_before_their_first_start_passes_for_new() {
    let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
    let down = story.inject_at(&story.nodes(), Fault::PowerCut);
    for node in story.nodes() {
        story.world.damage(node, Damage::Old);
    }
    for node in [G1, G2] {
        story.world.lose_log(gateway(node));
    }
    story.heal(down);
    story.wait(4_000);
    assert!(story.epoch_at(G1).is_some());
    // Limit: a-snapshot-passes-for-a-new-line
    assert!(!story.is_approximate(G1), "it has noticed a life that left no trace");
}

#[test]
fn a_token_works_though_only_a_gateway_that_it_leaves_out_has_reached_a_new_era() {
    let mut story = with_gateways(2);
    story.kill(&[B]);
    let away = story.part(&[G1], &[A, C, G2]);
    story.respawn(G2);
    story.within(5_000, |story| story.epoch_at(G2) >= Some(Epoch::NONE.next_era()));
    story.wait(200);
    story.kill(&[A, G2]);
    story.heal(away);
    story.wait(2_000);
    story.make_survivor(C);
    story.end();
}

#[test]
fn a_token_orders_only_the_gateways_that_it_covers_and_the_next_majority_is_above_all() {
    let mut story = with_gateways(2);
    let before = story.epoch();
    story.part(&[A, B, G2], &[C, G1]);
    story.respawn(G2);
    story.within(6_000, |story| story.epoch_at(G2) >= Some(before.next_era()));
    let obeyed = story.epoch_at(G2);
    let down = story.kill(&[A, B, G2]);
    story.wait(2_000);
    story.make_survivor(C);
    assert!(story.epoch_at(G1) > Some(before));
    baton_known::still_fails("a-survivor-is-refused-by-its-rack", "the token is lower", || {
        assert!(story.epoch_at(G1) > obeyed, "the token is lower")
    });
    story.reconnect();
    story.heal(down);
    story.within(5_000, |story| story.epoch_at(G1).min(story.epoch_at(G2)) > obeyed);
}

#[test]
fn no_epoch_falls_after_a_token_that_only_an_old_disk_knew_of_though_its_siblings_are_reconnected()
{
    let mut story = with_gateways(3);
    story.back_up(G1);
    story.part(&[A, B], &[C, G1]);
    let isolated = story.kill(&[G2, G3]);
    story.wait(3_000);
    story.make_survivor(C);
    let (token, down) = (story.epoch(), story.inject_at(&[C, G1], Fault::PowerCut));
    story.world.damage(G1, Damage::Old);
    story.reconnect();
    story.heal([isolated, vec![down[0]]].concat());
    story.wait(4_000);
    story.heal(down);
    story.within(5_000, |story| story.epoch_at(G1).is_some());
    assert!(story.epoch_at(G1) > Some(token), "the epoch fell");
    story.wait(1_000);
    assert!(story.is_approximate(G1), "an old state passed for exact");
    story.end();
}

#[test]
fn a_gateway_that_remembers_a_token_gets_no_state_from_before_it_in_a_siblings_new_era() {
    for phase in (0..100).step_by(20) {
        let (mut story, token) = after_a_token(2);
        story.kill(&[C]);
        let down = story.kill(&[G2]);
        story.respawn_on_a_snapshot(G1);
        story.reconnect();
        story.within(6_000, |story| story.epoch_at(G1) > Some(token));
        let unheard = story.cut(&[G2], &[A, B]);
        story.wait(phase);
        story.heal(down);
        story.wait(2_000);
        story.heal(unheard);
        story.within(4_000, |story| story.epoch_at(G2) > Some(token));
        story.end();
    }
}

#[test]
fn a_gateway_that_opens_era_after_era_costs_its_sibling_no_cycle_and_no_state() {
    for takeover in [Takeover::Fence, Takeover::Wait] {
        let setup = Setup { gateways: 4, has_logic: true, takeover, ..Setup::default() };
        let mut story = Story::steady(setup, 0);
        story.kill(&[C, G3, G4]);
        story.wait(3_000);
        story.forget();
        // More than a ceiling's headroom, with each life ending at another moment of its new era.
        for life in 0..80 {
            story.respawn(G1);
            story.wait(1_690 + life * 3);
        }
        assert!(story.gap_at(G2) < ms(250), "{takeover:?}: {:?}", story.gap_at(G2));
        assert!(story.holder_at(G2) == Some(A) && !story.is_approximate(G2));
        story.end();
    }
}

#[test]
fn a_starting_gateway_that_regains_every_copy_at_once_waits_out_no_lease() {
    let mut story = with_gateways(2);
    story.kill(&[G2]);
    let (cut_off, down) = (story.part(&[G1], &[A, B, C]), story.kill(&[G1]));
    story.heal(down);
    story.wait(5_000);
    story.heal(cut_off);
    story.within(700, |story| story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_starting_gateway_is_driven_in_time_if_a_copy_is_dead_and_its_sibling_is_lost_just_then() {
    let mut story = with_gateways(2);
    story.kill(&[C]);
    let (cut_off, down) = (story.part(&[G1], &[A, B, G2]), story.kill(&[G1]));
    story.heal(down);
    story.wait(5_000);
    story.kill(&[G2]);
    story.heal(cut_off);
    let took = story.within(3_500, |story| story.epoch_at(G1).is_some());
    assert!(took <= ms(2_000), "output was late");
    story.end();
}

#[test]
fn a_bare_majority_that_is_completed_late_after_a_blackout_drives_within_two_seconds() {
    let setup = Setup { gateways: 4, ..Setup::default() };
    let mut story = Story::driven(setup);
    story.go_without(C);
    story.blackout();
    story.start(&[A, G1, G2, G3, G4]);
    story.wait(3_000);
    let before = story.epoch_at(G1);
    story.start(&[B]);
    let took = story.within(5_000, |story| story.epoch_at(G1) > before);
    assert!(took <= ms(2_000), "output took {took:?}");
    story.end();
}

#[test]
fn a_late_bare_majority_on_slow_clocks_that_is_set_to_wait_drives_within_two_seconds() {
    assert_eq!(late_on_slow_clocks(0), []);
}

/// In about one run of twenty the gateways become ready just after a scan.
#[test]
fn it_does_not_wait_for_the_gateways_next_scan() {
    for draw in 1..=6 {
        assert_eq!(late_on_slow_clocks(1_000 * draw), []);
    }
}

/// The slowest clock takes 1.67 s over the silence, and nobody's lease is left to wait for.
fn late_on_slow_clocks(first_seed: u64) -> Vec<Duration> {
    let takeover = Takeover::Wait;
    let mut took = over_seeds(20, |seed| {
        let mut story =
            Story::steady(Setup { gateways: 4, takeover, ..Setup::default() }, first_seed + seed);
        story.go_without(C);
        story.blackout();
        story.start(&[A, B]);
        story.inject_at(&story.nodes(), |node| Fault::ClockRate(node, -10));
        story.wait(3_000);
        let down = story.inject(Fault::PowerCut(B));
        story.start(&[G1, G2, G3, G4]);
        story.wait(3_000 + seed * 5);
        let before = story.epoch_at(G1);
        story.heal(down);
        story.within(5_000, |story| story.epoch_at(G1) > before)
    });
    took.retain(|&took| took > ms(2_000));
    took
}
