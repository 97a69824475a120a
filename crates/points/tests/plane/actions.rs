//! The ledger of one-shot actions. The harness checks throughout that an id has one record.

use baton_model::{ActionId, CopyId, Outcome};
use baton_points::*;

use crate::harness::*;

fn is_pursuing(plane: &Plane, copy: CopyId) -> bool {
    let mut notices = plane.hosts[copy.index()].notices.iter();
    let last = notices.rfind(|notice| matches!(notice, Notice::Action(_) | Notice::Settled(_)));
    matches!(last, Some(Notice::Action(_)))
}

fn report_done(plane: &mut Plane, copy: CopyId) {
    plane.request(copy, Request::Outcome(ActionId("dose".into()), Outcome::Done));
}

#[test]
fn a_saved_action_is_pursued_everywhere_until_its_outcome_is_known() {
    let mut plane = Plane::serving(small_line(3));
    let ticket = plane.begin_action(A, "dose", G1, true).unwrap();
    plane.run_for(ms(20));
    assert!(plane.copies().all(|copy| is_pursuing(&plane, copy)));
    report_done(&mut plane, C);
    assert_eq!(plane.await_answer(A, ticket), Answer::Action(Ok(Some(Outcome::Done))));
    plane.run_for(ms(1));
    assert!(plane.copies().all(|copy| !is_pursuing(&plane, copy)));
}

#[test]
fn an_action_is_not_pursued_before_a_majority_has_synced_it() {
    let mut plane = Plane::serving(small_line(3));
    plane.disk(B).set_failing(true);
    plane.disk(C).set_failing(true);
    assert_eq!(plane.act(A, "dose", G1, true), Err(Error::NoMajority));
    assert!(plane.copies().all(|copy| !is_pursuing(&plane, copy)));
}

#[test]
fn a_repeat_finds_the_outcome_at_a_copy_that_missed_it_even_with_the_gateway_unheard() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(C, &[A, B]);
    assert_eq!(plane.act(A, "dose", G1, true), Ok(None));
    report_done(&mut plane, B);
    plane.network.heal();
    assert_eq!(plane.act(C, "dose", G1, false), Ok(Some(Outcome::Done)));
    assert_eq!(plane.act(C, "dose", G2, true), Err(Error::Conflict));
    assert_eq!(plane.act(C, "another", G1, false), Err(Error::GatewayUnheard));
}

#[test]
fn one_id_given_to_all_copies_at_once_is_saved_once_and_all_are_answered() {
    let mut plane = Plane::serving(small_line(5));
    plane.network.jitter = ms(5);
    for round in 0..50 {
        let id = format!("dose-{round}");
        let begin = |(copy, gateway)| (copy, plane.begin_action(copy, &id, gateway, true).unwrap());
        let tickets = [(A, G1), (B, G2), (C, G1), (D, G2), (E, G1)].map(begin);
        let [a, b, c, d, e] = tickets.map(|(copy, ticket)| plane.await_answer(copy, ticket));
        let (pending, conflict) = (Answer::Action(Ok(None)), Answer::Action(Err(Error::Conflict)));
        assert!([(a, b), (b, a)].contains(&(pending, conflict)) && (c, d, e) == (a, b, a));
    }
}

#[test]
fn a_proposal_gets_no_vote_from_a_copy_that_has_promised_a_later_ballot() {
    let mut plane = Plane::serving(small_line(3));
    // The rivals hear only B, and keep in step: it promises A, promises C, and then gets A's proposal.
    plane.network.cut(A, &[C]);
    plane.run_for(ms(10));
    plane.disk_delay = ms(0);
    let earlier = plane.begin_action(A, "dose", G1, true).unwrap();
    let later = plane.begin_action(C, "dose", G2, true).unwrap();
    assert_eq!(plane.await_answer(A, earlier), Answer::Action(Err(Error::Conflict)));
    assert_eq!(plane.await_answer(C, later), Answer::Action(Ok(None)));
}

#[test]
fn a_pending_action_is_pursued_again_after_a_blackout_and_a_lost_disk() {
    let mut plane = Plane::serving(small_line(3));
    assert_eq!(plane.act(A, "dose", G1, true), Ok(None));
    plane.blackout();
    *plane.disk(A) = MemoryDisk::default();
    plane.start_all();
    plane.expect_all(Standing::Serving);
    assert!(plane.copies().all(|copy| is_pursuing(&plane, copy)));
}

#[test]
fn an_id_is_kept_for_an_hour_and_then_forgotten_although_copies_restart() {
    let mut plane = Plane::serving(line_of(3, 400, 3));
    assert_eq!(plane.act(A, "dose", G1, true), Ok(None));
    report_done(&mut plane, A);
    for copy in [A, B, C, A] {
        assert_eq!(plane.act(copy, "dose", G1, true), Ok(Some(Outcome::Done)));
        plane.restart_with(copy, MemoryDisk::default());
        plane.run_for(ms(20 * 60_000));
    }
    assert!(plane.copies().all(|copy| plane.status(copy).actions == 0));
}
