use super::*;

const MINUTE: Duration = ms(60_000);

/// A line on which C alone hears the gateways, and nobody drives. Healing the faults returned brings
/// A and B back to G1.
fn outage() -> (Story, Vec<FaultId>) {
    let mut story = Story::driven(Setup::default());
    story.part(&[A, B], &[C, G2]);
    let away = story.part(&[A, B], &[G1]);
    story.wait(2_000);
    assert_eq!(story.holder_at(G1), None);
    (story, away)
}

fn survival(duration: Duration) -> (Story, Vec<FaultId>) {
    let (mut story, away) = outage();
    let token = story.token_for(C, duration);
    story.world.present(copy(C), token);
    story.wait(500);
    assert_eq!([story.holder_at(G1), story.holder_at(G2)], [Some(C); 2]);
    (story, away)
}

fn ends_with_the_majority_at_g1(mut story: Story) {
    story.wait(5_000);
    let epochs = [story.epoch_at(G1), story.epoch_at(G2)];
    story.end();
    assert!(matches!(epochs, [Some(epoch), None] if !epoch.is_token()), "{epochs:?}");
}

#[test]
fn a_majority_that_returns_to_one_gateway_waits_until_the_survivor_has_lost_the_other() {
    let (mut story, away) = survival(MINUTE);
    story.part(&[C], &[G1]);
    story.heal(away);
    ends_with_the_majority_at_g1(story);
}

/// The wait is the gateway's, so a new holder would gain nothing.
#[test]
fn a_gateway_that_waits_out_its_co_signature_does_not_have_the_holder_replaced() {
    let mut story = Story::driven(Setup { copies: 5, ..Setup::default() });
    let away = story.part(&[A, B, D, E], &[C, G1, G2]);
    story.wait(2_000);
    let token = story.token_for(C, MINUTE);
    story.world.present(copy(C), token);
    story.wait(500);
    assert_eq!(story.holder_at(G1), Some(C));
    story.kill(&[C, G2]);
    story.heal(away);
    let dark = story.darkest_of(&[G1]);
    assert!(
        story.elections() == 1 && dark < ms(2_000),
        "{} elections, {dark:?}",
        story.elections()
    );
    story.end();
}

/// G2 is dead and shows no fence, so G1 will wait out its co-signature.
fn survivor_dies_as_the_majority_elects_it() -> Story {
    let mut story = Story::driven(Setup::default());
    let away = story.part(&[A, B], &[C, G1, G2]);
    story.wait(2_000);
    let token = story.token_for(C, MINUTE);
    story.world.present(copy(C), token);
    story.wait(500);
    story.kill(&[G2]);
    story.heal(away);
    // Otherwise all three stand at the same scan.
    let unheard = story.cut(&[A, B], &[G1]);
    assert_eq!(story.until(Path::ElectedAfterToken), C);
    story.heal(unheard);
    story.kill(&[C]);
    story.wait(1);
    story.forget();
    story
}

#[test]
fn a_survivor_that_dies_as_the_majority_elects_it_is_not_given_a_second_turn() {
    let mut story = survivor_dies_as_the_majority_elects_it();
    story.within(590, |story| story.elections() > 0);
    story.end();
}

#[test]
fn output_is_in_time_on_a_slow_network_if_a_survivor_dies_as_the_majority_elects_it() {
    let mut story = survivor_dies_as_the_majority_elects_it();
    story.inject(Fault::Network(Conditions { latency: ms(60), ..QUIET }));
    let dark = story.darkest_of(&[G1]);
    assert!(dark < ms(2_000), "it is late");
    story.end();
}

#[test]
fn a_gateway_that_restarts_still_waits_out_its_co_signature() {
    let (mut story, away) = survival(MINUTE);
    story.part(&[C], &[G1]);
    story.restart(&[G1]);
    story.heal(away);
    ends_with_the_majority_at_g1(story);
}

#[test]
fn a_gateway_with_an_old_disk_learns_of_the_token_from_its_sibling() {
    let (mut story, away) = survival(MINUTE);
    story.inject(Fault::Kill(C));
    story.restart_with(G1, Damage::Old);
    story.heal(away);
    ends_with_the_majority_at_g1(story);
}

#[test]
fn a_gateway_with_an_old_disk_learns_of_a_generation_from_one_sibling_of_two() {
    let mut story = Story::driven(Setup { gateways: 3, ..Setup::default() });
    let away = story.part(&[A, B], &[C, G1]);
    story.part(&[A, B], &[G2, G3]);
    story.wait(2_000);
    let token = story.token_that_opens_a_generation(C, MINUTE);
    story.world.present(copy(C), token);
    story.wait(500);
    let token_epoch = story.epoch_at(G1).expect("the survivor drives");

    story.kill(&[C, G3]);
    story.restart_with(G1, Damage::Old);
    story.heal(away);
    story.wait(4_000);
    assert!(story.epoch_at(G1) > Some(token_epoch));
    story.end();
}

#[test]
fn two_gateways_with_one_disk_between_them_are_both_driven_beside_a_dead_machine() {
    one_gateway_restarts_and_one_is_emptied(Fault::Kill);
    one_gateway_restarts_and_one_is_emptied(Fault::PowerCut);
}

fn one_gateway_restarts_and_one_is_emptied(stop: Stop) {
    let mut story = Story::driven(Setup { gateways: 3, ..Setup::default() });
    story.inject_at(&[C, G3], Fault::Kill);
    story.restart_by(stop, G1);
    story.restart_with(G2, Damage::Empty);
    story.wait(4_000);
    assert!(story.epoch_at(G1).is_some() && story.epoch_at(G2).is_some());
    story.end();
}

#[test]
fn a_gateway_obeys_no_token_that_a_restart_could_make_it_forget() {
    ends_with_the_majority_at_g1(after_a_token_that_no_gateway_could_save(Fault::Kill));
}

#[test]
fn a_gateway_obeys_no_token_that_a_blackout_could_make_it_forget() {
    ends_with_the_majority_at_g1(after_a_token_that_no_gateway_could_save(Fault::PowerCut));
}

#[test]
fn a_gateway_has_obeyed_no_forgotten_token_when_the_survivor_is_replaced_after_a_blackout() {
    let mut story = after_a_token_that_no_gateway_could_save(Fault::PowerCut);
    story.world.damage(C, Damage::Empty);
    story.start(&[C]);
    ends_with_the_majority_at_g1(story);
}

fn after_a_token_that_no_gateway_could_save(stop: Stop) -> Story {
    let (mut story, away) = outage();
    let full = story.inject_at(&[G1, G2], Fault::DiskFull);
    let token = story.token_for(C, MINUTE);
    story.world.present(copy(C), token);
    story.wait(500);
    story.inject(Fault::Kill(C));
    for gateway in [G1, G2] {
        story.restart_by(stop, gateway);
    }
    story.heal([full, away].concat());
    story
}

#[test]
fn a_token_ends_on_time_however_slow_the_survivors_clock() {
    let (mut story, _) = survival(ms(1_000));
    story.inject(Fault::ClockRate(C, -50));
    story.wait(800);
    assert_eq!(story.holder_at(G1), None);
    story.end();
}

#[test]
fn a_token_does_not_cover_a_second_outage() {
    let (mut story, away) = outage();
    let token = story.token_for(C, MINUTE);
    let deaf = story.cut(&[G1, G2], &[C]);
    story.heal(away);
    story.wait(2_000);
    assert!(story.holder_at(G1).is_some());
    story.inject_at(&[A, B], Fault::Kill);
    story.wait(2_000);
    story.heal(deaf);
    story.world.present(copy(C), token);
    story.wait(2_000);
    assert_eq!([story.holder_at(G1), story.holder_at(G2)], [None; 2]);
    story.end();
}

#[test]
fn a_token_whose_terms_were_altered_does_nothing() {
    let (mut story, _) = outage();
    let mut token = story.token_for(C, ms(1_000));
    token.terms.duration = MINUTE;
    story.world.present(copy(C), token);
    story.wait(500);
    assert_eq!(story.holder_at(G1), None);
    story.end();
}

#[test]
fn a_token_that_was_signed_for_another_line_does_nothing() {
    let (mut story, _) = outage();
    let mut terms = story.world.petition(copy(C), MINUTE, false).unwrap();
    terms.line = "another".into();
    let token = story.world.grant(terms);
    story.world.present(copy(C), token);
    story.wait(500);
    assert_eq!(story.holder_at(G1), None);
    story.end();
}

#[test]
fn a_copy_whose_token_begins_just_after_its_election_still_gets_its_setpoints() {
    let mut story = Story::driven(Setup { gateways: 1, ..Setup::default() });
    let apart = [story.part(&[A], &[B, C]), story.part(&[B], &[C])].concat();
    story.part(&[B, C], &[G1]);
    story.wait(2_000);
    let slow_disk = story.inject(Fault::DiskStall(G1));
    let token = story.token_for(A, MINUTE);
    story.world.present(copy(A), token);
    story.wait(200);

    // The majority returns while the gateway's signature is on its way.
    story.heal(apart);
    assert_eq!(story.until(Path::Claimed), A);
    let (promises, signature) = (story.clog(&[B, C], &[A]), story.clog(&[G1], &[A]));
    story.heal(slow_disk);
    story.wait(80);
    story.plane = Some(Plane::Points);
    let setpoints = story.clog(&[B, C], &[A]);
    story.plane = None;
    let fence = story.cut(&[A], &[G1]);
    story.heal(promises);
    assert_eq!(story.until(Path::ElectedAfterToken), A);
    story.heal(signature);
    assert_eq!(story.until(Path::Surviving), A);
    story.wait(1);
    story.heal([setpoints, fence].concat());

    let write = story.world.write(copy(B), &story.world.writable_points()[..1]);
    story.wait(1_000);
    assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, write.value());
    story.end();
}

/// The dead survivor and the dead B each have a turn before any that can take it.
#[test]
fn a_majority_that_returns_after_the_survivor_and_a_gateway_have_died_drives_in_time() {
    let mut story = Story::driven(Setup { copies: 5, ..Setup::default() });
    let away = story.part(&[B, C, D, E], &[A, G1, G2]);
    story.wait(2_500);
    let token = story.token_for(A, MINUTE);
    story.world.present(copy(A), token);
    story.wait(1_000);
    story.kill(&[A, B, G2]);
    story.heal(away);
    let dark = story.darkest_of(&[G1]);
    assert!(dark < ms(2_000), "{dark:?}");
    story.end();
}

/// G1's wait runs during the copies' silence.
#[test]
fn copies_that_start_after_a_gateways_death_has_ended_a_token_drive_in_time() {
    let mut story = Story::driven(Setup::default());
    let down = story.kill(&[A, B]);
    story.wait(2_500);
    let token = story.token_for(C, MINUTE);
    story.world.present(copy(C), token);
    story.wait(1_000);
    story.kill(&[G2]);
    story.wait(4_000);
    let token = story.epoch_at(G1);
    story.heal(down);
    story.within(2_000, |story| story.epoch_at(G1) > token);
    story.end();
}
