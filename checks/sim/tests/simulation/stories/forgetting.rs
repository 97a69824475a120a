//! A gateway may have forgotten a token of which the majority never heard.
//!
//! These tokens open generations, so that no new era outranks them. `starting_gateways.rs` has the other tokens.

use baton_lease::Awaited;

use super::*;

/// C has driven under a token, and then every node has stopped. A and B never heard of it.
struct Blackout {
    story: Story,
    token: Epoch,
    down: Vec<(NodeId, FaultId)>,
}

impl Blackout {
    fn after_a_token(gateways: u8, left_out: &[NodeId]) -> Self {
        Self::of(Setup { gateways, ..Setup::default() }, left_out)
    }

    /// The same, on a line where A and B can start without C.
    fn provisional_after_a_token(gateways: u8, left_out: &[NodeId]) -> Self {
        Self::of(provisional(Setup { gateways, ..Setup::default() }), left_out)
    }

    fn of(setup: Setup, left_out: &[NodeId]) -> Self {
        let mut story = Story::driven(setup);
        let nodes = story.nodes();
        story.part(&[A, B], &nodes[2..]);
        story.part(left_out, &[C]);
        story.wait(2_000);
        // Nobody else can know that this image is old.
        story.back_up(C);
        let token = story.token_that_opens_a_generation(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(500);
        let token = story.epoch_at(G1).expect("the survivor drives");
        let cuts = story.inject_at(&nodes, Fault::PowerCut);
        story.reconnect();
        Self { story, token, down: nodes.into_iter().zip(cuts).collect() }
    }

    fn damage(mut self, node: NodeId, damage: Damage) -> Self {
        self.story.world.damage(node, damage);
        self
    }

    fn start(&mut self, nodes: &[NodeId]) {
        let ours = self.down.iter().filter(|(node, _)| nodes.contains(node));
        self.story.heal(ours.map(|&(_, id)| id).collect());
        self.story.wait(8_000);
    }

    #[track_caller]
    fn assert_g1_waits_for(&mut self, nodes: &[NodeId]) {
        assert_eq!(self.story.epoch_at(G1), None);
        let Awaited { copies, gateways, .. } =
            self.story.world.awaited_by(gateway(G1), copy(A)).expect("A hears it wait");
        let awaited = copies.iter().map(NodeId::from).chain(gateways.iter().map(NodeId::from));
        assert_eq!(awaited.collect::<Vec<_>>(), nodes);
    }

    fn admit_g1(&mut self) {
        self.story.world.admit(copy(A), gateway(G1));
        self.story.wait(2_000);
    }

    /// A gateway that was left out may have obeyed the old majority. G1 must not have.
    #[track_caller]
    fn ends_above_the_token(self) {
        assert!(self.story.epoch_at(G1) > Some(self.token), "{:?}", self.story.epoch_at(G1));
        let verdict = self.story.world.verdict();
        assert!(verdict.violations.is_empty(), "{verdict}");
    }
}

#[test]
fn a_blank_gateway_waits_for_its_siblings_though_every_copy_answers() {
    for survivors_disk in [Damage::Empty, Damage::Old] {
        let mut line =
            Blackout::after_a_token(4, &[]).damage(C, survivors_disk).damage(G1, Damage::Empty);
        line.start(&[A, B, C, G1]);
        line.assert_g1_waits_for(&[G2, G3, G4]);
        line.start(&[G2, G3, G4]);
        line.ends_above_the_token();
    }
}

#[test]
fn the_arbiter_admits_a_blank_gateway_above_the_token_that_everyone_in_reach_has_forgotten() {
    let mut line =
        Blackout::after_a_token(4, &[]).damage(C, Damage::Empty).damage(G1, Damage::Empty);
    line.start(&[A, B, C, G1]);
    line.admit_g1();
    line.ends_above_the_token();
}

#[test]
fn a_blank_gateway_is_not_let_go_by_a_sibling_that_the_token_left_out() {
    let mut line = Blackout::provisional_after_a_token(2, &[G2]).damage(G1, Damage::Empty);
    // It vouches for their disks, and tells them no epoch.
    line.story.plane = Some(Plane::Lease);
    line.story.part(&[G2], &[A, B]);
    line.start(&[A, B, G1, G2]);
    line.assert_g1_waits_for(&[C]);
    line.start(&[C]);
    line.ends_above_the_token();
}

#[test]
fn a_lone_gateway_and_a_survivor_that_have_both_forgotten_wait_for_the_arbiter() {
    let mut line =
        Blackout::after_a_token(1, &[]).damage(C, Damage::Empty).damage(G1, Damage::Empty);
    line.start(&[A, B, C]);
    // It has a ceiling again, and must still know that it once had none.
    line.story.restart(&[C]);
    line.start(&[G1]);
    line.assert_g1_waits_for(&[]);
    line.admit_g1();
    line.ends_above_the_token();
}

#[test]
fn a_lone_blank_gateway_is_not_let_go_by_a_survivor_whose_disk_is_old() {
    let mut line = Blackout::after_a_token(1, &[]).damage(C, Damage::Old).damage(G1, Damage::Empty);
    line.start(&[A, B, C, G1]);
    line.assert_g1_waits_for(&[]);
    line.admit_g1();
    line.ends_above_the_token();
}

/// The only gateway gets an empty disk, and C restarts meanwhile on its disk as it was when both fell silent.
/// Either they were down all that time, or C drove under a token and was then put back from an image.
fn a_lone_gateway_is_emptied_beside_a_restart(has_token: bool) -> Blackout {
    let mut story = Story::driven(Setup { gateways: 1, ..Setup::default() });
    story.part(&[A, B], &[C, G1]);
    story.back_up(C);
    if has_token {
        story.wait(2_500);
        let token = story.token_that_opens_a_generation(C, ms(60_000));
        story.world.present(copy(C), token);
        story.wait(500);
    }
    let token = story.epoch_at(G1).expect("it is driven");
    assert_eq!(token.is_token(), has_token);
    let down = story.inject_at(&[C, G1], Fault::PowerCut);
    story.wait(if has_token { 0 } else { 3_000 });
    story.reconnect();
    let line = Blackout { story, token, down: [C, G1].into_iter().zip(down).collect() };
    let line = if has_token { line.damage(C, Damage::Old) } else { line };
    let mut line = line.damage(G1, Damage::Empty);
    line.start(&[C]);
    line
}

#[test]
fn a_lone_blank_gateway_cannot_tell_a_copys_plain_restart_from_a_survivors_image() {
    let [plain, image] = [false, true].map(|has_token| {
        let mut line = a_lone_gateway_is_emptied_beside_a_restart(has_token);
        let story = &mut line.story;
        let known = [A, B, C].map(|it| {
            (story.world.epoch_on_disk(it), story.readiness(it), story.status(it).loss.is_some())
        });
        line.start(&[G1]);
        line.story.assert_that_epochs_never_overlapped();
        if has_token {
            line.assert_g1_waits_for(&[]);
            line.admit_g1();
            line.ends_above_the_token();
        }
        known
    });
    assert_eq!(plain, image);
}

#[test]
fn a_lone_blank_gateway_is_driven_though_a_copy_has_restarted_meanwhile() {
    let mut line = a_lone_gateway_is_emptied_beside_a_restart(false);
    line.start(&[G1]);
    baton_known::still_fails("an-emptied-gateway-waits-beside-a-restart", "it stays dark", || {
        assert!(line.story.epoch_at(G1).is_some(), "it stays dark");
    });
}

#[test]
fn a_survivor_that_lost_its_disk_learns_of_its_token_again_and_keeps_it() {
    let mut line = Blackout::provisional_after_a_token(1, &[]).damage(C, Damage::Empty);
    line.story.part(&[A, B], &[G1]);
    line.story.plane = Some(Plane::Lease);
    line.start(&[A, B, C]);
    line.story.part(&[A, B], &[C]);
    line.start(&[G1]);
    line.story.world.admit(copy(C), gateway(G1));
    line.story.wait(2_000);
    let down = line.story.inject_at(&[C, G1], Fault::PowerCut);
    line.story.world.damage(G1, Damage::Old);
    line.story.reconnect();
    line.story.heal(down);
    line.story.wait(8_000);
    line.ends_above_the_token();
}

#[test]
fn by_default_a_lone_gateways_old_disk_is_not_confirmed_by_a_survivor_that_lost_its_own() {
    let mut line = Blackout::after_a_token(1, &[]).damage(C, Damage::Empty).damage(G1, Damage::Old);
    line.start(&[A, B, C, G1]);
    line.assert_g1_waits_for(&[]);
    line.admit_g1();
    line.ends_above_the_token();
}

#[test]
fn an_old_disk_is_not_confirmed_by_a_survivor_that_lost_its_own() {
    let mut line = Blackout::after_a_token(2, &[]).damage(C, Damage::Empty).damage(G1, Damage::Old);
    line.start(&[A, B, C, G1]);
    line.assert_g1_waits_for(&[G2]);
    line.start(&[G2]);
    line.ends_above_the_token();
}

#[test]
fn a_survivor_that_lost_its_disk_does_not_confirm_an_old_one_after_a_restart_either() {
    let mut line = Blackout::after_a_token(2, &[]).damage(C, Damage::Empty).damage(G1, Damage::Old);
    line.start(&[A, B, C]);
    line.story.restart(&[C]);
    line.start(&[G1]);
    line.assert_g1_waits_for(&[G2]);
    line.start(&[G2]);
    line.ends_above_the_token();
}

#[test]
fn a_survivor_that_lost_its_disk_does_not_confirm_an_old_one_though_it_has_saved_a_ceiling_since() {
    let line = Blackout::after_a_token(2, &[G2]);
    let mut line = line.damage(C, Damage::Empty).damage(G1, Damage::Old);
    line.start(&[A, B, C, G2]);
    assert!(line.story.world.epoch_on_disk(C).is_some(), "it has not voted");
    line.story.restart(&[C]);
    line.story.wait(4_000);
    line.story.kill(&[G2]);
    line.start(&[G1]);
    line.assert_g1_waits_for(&[G2]);
    line.admit_g1();
    line.ends_above_the_token();
}

#[test]
fn gateways_that_all_lose_their_disks_under_running_copies_need_no_arbiter() {
    for gateways in [&[G1][..], &[G1, G2]] {
        let mut story = Story::driven(Setup { gateways: gateways.len() as u8, ..Setup::default() });
        gateways.iter().for_each(|&gateway| story.restart_with(gateway, Damage::Empty));
        story.wait(4_000);
        assert!(gateways.iter().all(|&gateway| story.epoch_at(gateway).is_some()));
        story.end();
    }
}

#[test]
fn an_old_disk_is_not_confirmed_by_one_sibling_of_three() {
    let mut line = Blackout::provisional_after_a_token(4, &[G2]).damage(G1, Damage::Old);
    line.story.plane = Some(Plane::Lease);
    line.story.part(&[G2], &[A, B]);
    line.start(&[A, B, G1, G2]);
    line.assert_g1_waits_for(&[C, G3, G4]);
    line.start(&[G3]);
    line.ends_above_the_token();
}

#[test]
fn by_default_the_copies_that_missed_a_token_wait_as_well_as_the_gateway_that_forgot_it() {
    for damage in [Damage::Empty, Damage::Old] {
        let mut line = Blackout::after_a_token(4, &[G2]).damage(G1, damage);
        line.start(&[A, B, G1, G2]);
        line.assert_g1_waits_for(&[A, B, C, G3, G4]);
        line.start(&[C, G3, G4]);
        line.ends_above_the_token();
    }
}

#[test]
fn a_pass_does_not_admit_a_later_life_of_its_gateway() {
    let mut story = Story::driven(Setup::default());
    story.kill(&[C]);
    story.restart_with(G1, Damage::Empty);
    story.wait(3_000);
    let on_its_way = story.clog(&[A], &[G1]);
    story.world.admit(copy(A), gateway(G1));
    story.wait(10);
    story.restart(&[G1]);
    story.wait(3_000);
    story.heal(on_its_way);
    story.wait(3_000);
    assert_eq!(story.epoch_at(G1), None);
    story.world.admit(copy(A), gateway(G1));
    story.within(2_000, |story| story.epoch_at(G1).is_some());
    story.end();
}

#[test]
fn a_pass_whose_epoch_was_altered_does_nothing() {
    let mut line = Blackout::provisional_after_a_token(2, &[]).damage(G1, Damage::Empty);
    // G2 vouches for the copies' disks, and is dead to the lease plane.
    line.story.plane = Some(Plane::Lease);
    line.story.part(&[G2], &[A, B, G1]);
    line.start(&[A, B, G1, G2]);
    let mut pass = line.story.world.sign_pass(copy(A), gateway(G1)).unwrap();
    pass.terms.fence = Epoch::NONE;
    line.story.world.deliver_pass(copy(A), pass);
    line.story.wait(2_000);
    line.assert_g1_waits_for(&[C, G2]);
    line.admit_g1();
    line.ends_above_the_token();
}

#[test]
fn no_one_dead_node_keeps_a_gateway_with_a_sound_disk_dark() {
    for gateways in 1..=4 {
        for dead in [C, G2].into_iter().take(gateways.into()) {
            a_gateway_restarts_beside(dead, gateways, Fault::Kill);
        }
    }
}

#[test]
fn nor_one_that_has_rebooted() {
    still_stays_dark_after_a_reboot(|stop| a_gateway_restarts_beside(C, 1, stop));
    for gateways in 2..=4 {
        for dead in [C, G2] {
            a_gateway_restarts_beside(dead, gateways, Fault::PowerCut);
        }
    }
}

fn a_gateway_restarts_beside(dead: NodeId, gateways: u8, stop: Stop) {
    let mut story = Story::driven(Setup { gateways, ..Setup::default() });
    story.kill(&[dead]);
    story.restart_by(stop, G1);
    story.wait(4_000);
    assert!(story.epoch_at(G1).is_some(), "it stays dark: {gateways} gateways, {dead:?} dead");
    story.end();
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
