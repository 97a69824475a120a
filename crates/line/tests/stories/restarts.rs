//! Nodes return, with or without their disks.

use baton_lease::{Notary, Readiness, Signer};
use baton_model::Takeover::{Fence, Wait};

use crate::network::Kind;
use crate::stage::{A, B, C, G1, G2, Seal, Stage, ms};

#[test]
fn a_restarted_voter_keeps_the_promise_that_it_has_forgotten() {
    let mut stage = Stage::held_by_a(3, Fence);
    // Only B knows of A's lease on G2. If it voted for C on waking, C would drive G1 at once.
    stage.cut(A, C);
    stage.cut(C, G2);
    stage.run(ms(4000));
    stage.start(B);
    stage.cut(A, G1);
    stage.cut(B, G2);
    stage.run(ms(1400));
    let now = stage.now();
    assert!(matches!(stage.elector(B).status(now).readiness, Readiness::Silent(_)));
    assert_eq!(stage.epoch().owner(), A);
}

#[test]
fn a_standby_returns_with_an_empty_disk_and_disturbs_nobody() {
    let mut stage = Stage::held_by_a(3, Fence);
    let epoch = stage.epoch();
    stage.wipe(B);
    stage.start(B);
    stage.run(ms(1600));
    let now = stage.now();
    assert_eq!(stage.elector(B).status(now).readiness, Readiness::Voting);
    assert_eq!(stage.epoch(), epoch);
}

#[test]
fn a_blackout_forgets_no_epoch_even_if_every_gateway_does() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.kill(A);
    stage.run(ms(1000));
    let before = stage.epoch();
    [G1, G2].into_iter().for_each(|gateway| stage.wipe(gateway));
    stage.wipe(B);
    stage.line.roster().node_ids().for_each(|node| stage.start(node));
    stage.run(ms(3000));
    assert!(stage.holder().is_some() && stage.epoch() > before);
}

#[test]
fn copies_that_have_lost_most_ceilings_say_so_and_a_token_that_reseeds_restarts_them() {
    let mut stage = Stage::held_by_a(3, Fence);
    let before = stage.epoch();
    [A, B].into_iter().for_each(|copy| stage.wipe(copy));
    [A, B, C].into_iter().for_each(|copy| stage.start(copy));
    stage.kill(B);
    stage.run(ms(3000));
    let now = stage.now();
    let awaited = Readiness::Recalling([B].into_iter().collect());
    assert_eq!(stage.elector(C).status(now).readiness, awaited);

    stage.start(B);
    stage.run(ms(3000));
    let (now, lost) = (stage.now(), Readiness::CeilingsLost([A, B].into_iter().collect()));
    assert_eq!([A, B, C].map(|copy| stage.elector(copy).status(now).readiness), [lost; 3]);

    let terms = stage.elector(C).petition(now).terms(0, ms(60_000), true).unwrap();
    let token = terms.sign(|text| Seal(Signer::Arbiter).sign(text));
    stage.elector(C).handle_token(now, token).unwrap();
    stage.run(ms(3000));
    assert!(stage.holder().is_some() && stage.epoch() > before && !stage.epoch().is_token());
}

#[test]
fn a_bare_majority_votes_provisionally_and_is_confirmed_without_a_gap() {
    for takeover in [Wait, Fence] {
        let mut stage = Stage::held_by_a(3, takeover);
        stage.line.roster().node_ids().for_each(|node| stage.start(node));
        stage.kill(C);
        stage.run(ms(3000));
        let now = stage.now();
        let awaited = [C].into_iter().collect();
        assert_eq!(stage.elector(A).status(now).readiness, Readiness::Provisional(awaited));
        let holder = stage.holder().unwrap();

        stage.log.clear();
        stage.start(C);
        stage.run(ms(3000));
        let now = stage.now();
        assert_eq!(stage.elector(A).status(now).readiness, Readiness::Voting);
        assert_eq!(stage.holder(), Some(holder));
        assert!(stage.gap() < ms(120));
    }
}

#[test]
fn an_empty_disk_never_counts_toward_a_bare_majority() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.kill(C);
    stage.wipe(B);
    stage.start(B);
    stage.run(ms(10_000));
    assert_eq!(stage.holder(), None);
}

#[test]
fn a_restarted_gateway_is_driven_again_while_the_other_carries_on() {
    let mut stage = Stage::held_by_a(3, Fence);
    let epoch = stage.epoch();
    stage.wipe(G2);
    stage.start(G2);
    stage.run(ms(3000));
    assert!(ms(1500) < stage.gap_at(G2) && stage.gap_at(G2) < ms(2000));
    assert_eq!((stage.gap_at(G1) < ms(120), stage.epoch()), (true, epoch));
}

#[test]
fn an_old_ceiling_stays_off_the_disk_until_the_newest_epoch_is_certain() {
    let mut line = Stage::held_by_a(3, baton_model::Takeover::Fence);
    let (ceiling, epoch) = (line.disk(A), line.epoch());
    line.cut(B, C);
    line.start(B);
    line.notify(&baton_points::Notice::OldDisk);
    line.run(ms(5000));
    assert_eq!(line.disk(B), None);
    assert!(line.disk(A) >= ceiling, "A was certain, so it saves again at once");
    assert_eq!((line.holder(), line.epoch()), (Some(A), epoch));

    line.heal();
    line.run(ms(1000));
    assert!(line.disk(B) > Some(epoch));
}

#[test]
fn a_copy_whose_old_ceiling_was_removed_is_not_ready_until_it_has_saved_another() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.start(B);
    stage.disks_are_stalled = true;
    stage.notify(&baton_points::Notice::OldDisk);
    stage.run(ms(2000));
    // Were it called ready, another disk could be replaced, and a blackout would find only one.
    let now = stage.now();
    assert_eq!(stage.disk(B), None);
    assert_eq!(stage.elector(B).status(now).readiness, Readiness::SavingCeiling);

    let ceiling = stage.epoch().rounds_later(1024);
    stage.elector(B).handle_saved(now, ceiling);
    assert_eq!(stage.elector(B).status(now).readiness, Readiness::Voting);
}

#[test]
fn a_gateway_whose_log_is_gone_needs_every_sibling_or_every_copy() {
    for log_is_gone in [false, true] {
        let mut stage = crate::bad_networks::stage(Kind::Quiet, Fence, 0);
        let logged = (!log_is_gone).then_some(stage.epoch());
        stage.kill(C);
        stage.kill(G2);
        stage.start(G1);
        stage.gateway(G1).handle_logged(logged);
        stage.log.clear();
        stage.run(ms(5000));
        assert_eq!(stage.commands(G1).next().is_none(), log_is_gone);

        stage.start(C);
        stage.run(ms(2000));
        assert!(stage.commands(G1).next().is_some());
    }
}
