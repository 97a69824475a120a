//! A gateway may have forgotten a token of which the majority never heard. Its floor is above it all the same.
//!
//! The last stories show where that ends.

use super::*;

const DISKS: [Option<Damage>; 3] = [None, Some(Damage::Empty), Some(Damage::Old)];

/// C has driven under a token, and then every node has stopped. A and B never heard of it.
struct Blackout {
    story: Story,
    token: Epoch,
}

impl Blackout {
    /// The token is for gateways that have just started, and leaves some out.
    fn after_a_token(setup: Setup, left_out: &[NodeId]) -> Self {
        Self::after_a_cut_of(2_500, setup, left_out)
    }

    fn after_a_cut_of(millis: u64, setup: Setup, left_out: &[NodeId]) -> Self {
        let mut story = Story::driven(setup);
        let nodes = story.nodes();
        story.part(&[A, B], &nodes[2..]);
        story.part(left_out, &[C]);
        story.restart(&story.gateways());
        story.wait(millis);
        // Nobody else can know that this image is old.
        story.back_up(C);
        let token = story.token_for(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(500);
        let token = story.epoch_at(G1).expect("the survivor drives");
        story.inject_at(&nodes, Fault::PowerCut);
        story.reconnect();
        Self { story, token }
    }

    fn damage(&mut self, node: NodeId, damage: Option<Damage>) {
        if let Some(damage) = damage {
            self.story.world.damage(node, damage);
        }
    }

    /// A gateway that was left out may have obeyed the old majority. G1 must not have.
    #[track_caller]
    fn goes_on_above_the_token_with(mut self, nodes: &[NodeId]) {
        self.story.start(nodes);
        self.story.wait(4_000);
        assert!(self.story.epoch_at(G1) > Some(self.token), "{:?}", self.story.epoch_at(G1));
        let verdict = self.story.world.verdict();
        assert!(verdict.violations.is_empty(), "{verdict}");
    }
}

fn with(gateways: u8) -> Setup {
    Setup { gateways, ..Setup::default() }
}

#[test]
fn a_gateway_with_no_sibling_in_reach_is_driven_above_a_token_whatever_its_disk_and_the_survivors()
{
    for (gateways, left_out) in [(1, &[][..]), (2, &[]), (2, &[G2]), (4, &[])] {
        for (ours, survivors) in DISKS.into_iter().flat_map(|it| DISKS.map(|other| (it, other))) {
            let mut line = Blackout::after_a_token(with(gateways), left_out);
            line.damage(G1, ours);
            line.damage(C, survivors);
            line.goes_on_above_the_token_with(&[A, B, C, G1]);
        }
    }
}

#[test]
fn a_sibling_that_the_token_left_out_does_not_mislead_a_gateway_while_the_survivor_is_away() {
    for (gateways, damage) in [2, 4].into_iter().flat_map(|it| DISKS.map(|disk| (it, disk))) {
        let mut line = Blackout::after_a_cut_of(UNTIL_OUT_OF_SYNC, with(gateways), &[G2]);
        line.damage(G1, damage);
        // They vouch for the copies' disks, and tell nobody an epoch.
        let others = line.story.gateways().split_off(1);
        line.story.plane = Some(Plane::Lease);
        line.story.part(&others, &[A, B]);
        line.story.part(&others[1..], &[G1, G2]);
        line.goes_on_above_the_token_with(&[&[A, B, G1][..], &others].concat());
    }
}

#[test]
fn a_gateway_obeys_nobody_while_the_copies_that_missed_a_token_wait_for_the_third() {
    for damage in DISKS {
        let mut line = Blackout::after_a_token(with(4), &[G2]);
        line.damage(G1, damage);
        line.story.start(&[A, B, G1, G2]);
        line.story.wait(8_000);
        assert_eq!(line.story.epoch_at(G1), None);
        line.goes_on_above_the_token_with(&[C, G3, G4]);
    }
}

#[test]
fn a_lone_blank_gateway_is_driven_though_a_copy_has_restarted_meanwhile() {
    for has_token in [false, true] {
        let mut story = Story::driven(with(1));
        story.part(&[A, B], &[C, G1]);
        story.back_up(C);
        if has_token {
            story.wait(2_500);
            story.make_survivor(C);
        }
        let last = story.epoch_at(G1).expect("it is driven");
        story.inject_at(&[C, G1], Fault::PowerCut);
        story.reconnect();
        if has_token {
            story.world.damage(C, Damage::Old);
        }
        story.world.damage(G1, Damage::Empty);
        story.start(&[C]);
        story.wait(8_000);
        story.start(&[G1]);
        story.within(2_000, |story| story.epoch_at(G1) > Some(last));
        story.end();
    }
}

#[test]
fn gateways_that_all_lose_their_disks_under_running_copies_need_no_arbiter() {
    for gateways in [&[G1][..], &[G1, G2]] {
        let mut story = Story::driven(Setup { gateways: gateways.len() as u8, ..Setup::default() });
        for &gateway in gateways.iter() {
            story.restart_with(gateway, Damage::Empty);
        }
        story.wait(4_000);
        assert!(gateways.iter().all(|&gateway| story.epoch_at(gateway).is_some()));
        story.end();
    }
}

#[test]
fn no_one_dead_node_keeps_a_gateway_dark_after_a_restart_or_a_reboot() {
    for (gateways, stop) in
        (1..=4).flat_map(|it| [Fault::Kill, Fault::PowerCut].map(|stop| (it, stop)))
    {
        for dead in [C, G2].into_iter().take(gateways.into()) {
            let mut story = Story::driven(with(gateways));
            story.kill(&[dead]);
            story.restart_by(stop, G1);
            story.wait(4_000);
            assert!(
                story.epoch_at(G1).is_some(),
                "it stays dark: {gateways} gateways, {dead:?} dead"
            );
            story.end();
        }
    }
}

#[test]
fn a_machine_with_a_copy_and_a_gateway_is_replaced_without_the_arbiter() {
    let mut story = Story::driven(Setup::default());
    story.restart_with(C, Damage::Empty);
    story.restart_with(G1, Damage::Empty);
    story.wait(5_000);
    assert!(story.epoch_at(G1).is_some());
    story.end();
}

/// C is cut off from all, and A and B drive the only gateway into a later era than its backup's. Then they die.
/// Returns the last epoch, once C has restarted and the gateway is back on that disk.
fn after_an_era_that_only_the_dead_know(damage: Option<Damage>) -> (Story, Epoch) {
    let mut story = Story::driven(with(1));
    story.back_up(G1);
    story.world.keep_only_last_backup(G1);
    story.part(&[C], &[A, B, G1]);
    story.respawn(G1);
    story.wait(3_000);
    let last = story.epoch_at(G1).expect("it is driven");
    story.inject_at(&[A, B, C, G1], Fault::PowerCut);
    if let Some(damage) = damage {
        story.world.damage(G1, damage);
    }
    story.reconnect();
    story.start(&[C, G1]);
    story.wait(3_000);
    (story, last)
}

#[test]
fn a_token_is_above_an_era_that_only_a_restarted_gateways_disk_knows() {
    let (mut story, last) = after_an_era_that_only_the_dead_know(None);
    story.make_survivor(C);
    assert!(story.epoch() > last && story.epoch() < last.next_era());
    story.end();
}

#[test]
fn gateways_that_are_all_blank_get_no_token_and_the_next_majority_is_above_all_that_they_forgot() {
    let (mut story, last) = after_an_era_that_only_the_dead_know(Some(Damage::Empty));
    assert_eq!(story.world.petition(copy(C), ms(60_000), false), None);
    story.start(&[A, B]);
    story.within(5_000, |story| story.epoch_at(G1) > Some(last));
    story.end();
}

#[test]
fn a_blank_gateway_obeys_no_token_in_any_life_and_its_sibling_is_driven() {
    let mut story = Story::driven(Setup::default());
    story.kill(&[A, B]);
    story.restart_with(G1, Damage::Empty);
    for _ in 0..2 {
        story.wait(4_000);
        let token = story.token_for(C, ms(60_000));
        let epoch = token.terms.epoch;
        story.world.present(copy(C), token);
        story.wait(4_000);
        assert_eq!((story.epoch_at(G1), story.epoch_at(G2)), (None, Some(epoch)));
        story.restart(&[G1]);
    }
    story.start(&[A, B]);
    story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
    story.end();
}

#[test]
fn sound_disks_take_a_token_after_a_blackout_under_one() {
    let mut story = Story::driven(Setup::default());
    story.kill(&[A, B]);
    story.wait(3_000);
    story.make_survivor(C);
    let first = story.epoch();
    story.restart(&[C, G1, G2]);
    story.wait(3_000);
    story.make_survivor(C);
    assert!([G1, G2].iter().all(|&it| story.epoch_at(it) > Some(first)));
    story.end();
}

#[test]
fn a_line_whose_every_disk_is_empty_is_reseeded_and_driven_above_all_that_it_forgot() {
    let mut story = Story::driven(Setup::default());
    story.respawn(G1);
    story.wait(3_000);
    let last = story.epoch();
    story.inject_at(&[A, B, C, G1, G2], Fault::PowerCut);
    for node in [A, B, C, G1, G2] {
        story.world.damage(node, Damage::Empty);
    }
    story.start(&[A, B, C, G1, G2]);
    story.wait(4_000);
    let terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.within(8_000, |story| story.epoch_at(G1).is_some());
    assert!(story.epoch() > last && !story.epoch().is_token());
    story.end();
}

// Limit: a-token-can-be-below-a-forgotten-era
#[test]
fn a_token_is_below_an_era_that_nobody_who_takes_part_remembers_and_the_next_majority_is_above() {
    let (mut story, last) = after_an_era_that_only_the_dead_know(Some(Damage::Old));
    let petition = story.world.petition(copy(C), ms(60_000), false).unwrap();
    assert!(story.world.forgets_an_era(&petition));
    story.make_survivor(C);
    let token = story.epoch();
    story.start(&[A, B]);
    story.within(5_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
    assert!(story.epoch() > last);
    assert!(token < last, "{token:?} is above {last:?}, so the limit can be narrowed");
}

#[test]
fn no_epoch_falls_at_a_gateway_that_is_emptied_before_and_after_a_token() {
    let mut story = Story::driven(with(1));
    let first = story.epoch();
    story.part(&[A, B], &[C, G1]);
    story.restart(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.wait(3_000);
    // The arbiter would refuse it, and the gateway must not rely on that.
    let mut terms = story.world.petition(copy(C), ms(60_000), true).unwrap();
    (terms.reseed, terms.epoch) = (false, Epoch::of_token(terms.number, copy(C)));
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(4_000);
    assert_eq!(story.epoch_at(G1), None);
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    story.wait(4_000);
    assert!(story.epoch_at(G1) > Some(first));
    story.end();
}

/// The only gateway starts twice on one image: once beside C alone, which gets a token, and once beside A and B alone.
/// Returns the epochs of the token and of the majority.
fn epochs_of_two_starts(is_token_first: bool) -> [Epoch; 2] {
    let mut story = Story::steady(with(1), 0);
    story.back_up(G1);
    story.part(&[A, B], &[C]);
    let mut epochs = [Epoch::NONE; 2];
    for has_token in [is_token_first, !is_token_first] {
        let apart = story.part(if has_token { &[A, B] } else { &[C] }, &[G1]);
        story.restart_with(G1, Damage::Old);
        story.restart(&[C]);
        if has_token {
            story.make_survivor(C)
        } else {
            story.wait(4_500)
        }
        epochs[usize::from(!has_token)] = story.epoch_at(G1).expect("it is driven");
        story.heal(apart);
    }
    epochs
}

/// So in one of the two orders the epoch falls, in any design that drives the gateway both times.
#[test]
fn nobody_can_tell_whether_a_token_or_a_majority_came_first_at_a_gateway_that_forgets_both() {
    assert_eq!(epochs_of_two_starts(true), epochs_of_two_starts(false));
}

#[test]
fn a_reseed_beside_a_hidden_majority_is_below_that_majoritys_next_era() {
    let mut story = Story::driven(with(1));
    story.part(&[A, B], &[C, G1]);
    story.survive(C, true);
    story.wait(1_000);
    let token = story.epoch_at(G1).expect("the survivor drives");
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.reconnect();
    story.within(4_000, |story| story.epoch_at(G1) > Some(token));
    assert!(token.is_token());
    story.assert_that_epochs_never_overlapped();
}

#[test]
fn a_reseeded_majority_is_above_an_era_that_every_disk_has_forgotten() {
    let (mut story, last) = after_an_era_that_only_the_dead_know(Some(Damage::Old));
    for lost in [A, B] {
        story.world.damage(lost, Damage::Empty);
    }
    story.start(&[A, B]);
    story.survive(C, true);
    story.within(8_000, |story| story.epoch_at(G1).is_some_and(|it| !it.is_token()));
    assert!(story.epoch().generation() > last.generation());
}
