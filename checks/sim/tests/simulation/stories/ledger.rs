//! The ledger of one-shot actions. The scrutiny checks throughout that an id has one record.

use baton_model::Outcome;
use baton_points::{Error, Notice, Standing};
use baton_sim::Answer;

use super::clients::*;
use super::*;

impl Story {
    fn is_pending(&self, node: NodeId) -> bool {
        let mut notices = self.notices(node).iter();
        let last = notices.rfind(|notice| matches!(notice, Notice::Action(_) | Notice::Settled(_)));
        matches!(last, Some(Notice::Action(_)))
    }

    fn pursuers(&self) -> Vec<NodeId> {
        self.copies().into_iter().filter(|&node| self.is_pending(node)).collect()
    }

    fn cut_leases(&mut self, from: &[NodeId], to: &[NodeId]) -> Vec<FaultId> {
        let links = Links { from: from.into(), to: to.into(), only: Some(Plane::Lease) };
        self.inject(Fault::Cut(links))
    }

    /// The gateways are heard but hear nobody, so no action gets an outcome.
    fn deafen_the_gateways(&mut self) -> Vec<FaultId> {
        self.cut_leases(&self.copies(), &[G1, G2])
    }

    fn run_a_dose(&mut self) {
        self.act(A, "dose", G1).unwrap();
        self.wait(200);
        assert_eq!(self.act(A, "dose", G1), Ok(Some(Outcome::Done)));
    }
}

#[test]
fn a_saved_action_is_pursued_everywhere_until_its_outcome_is_known() {
    let mut story = Story::serving(small(3));
    let deaf = story.deafen_the_gateways();
    let call = story.begin_action(A, "dose", G1);
    story.wait(20);
    assert_eq!(story.pursuers(), [A, B, C]);

    // Only C hears from the gateway how it went.
    story.cut_leases(&[G1], &[A, B]);
    story.heal(deaf);
    let answer = story.await_answer(call);
    assert!(matches!(answer, Answer::Acted(Some(Outcome::Running | Outcome::Done))), "{answer:?}");
    story.the_moment(200, |story| !story.is_pending(C));
    story.wait(5);
    assert_eq!(story.pursuers(), []);
    assert_eq!(story.act(A, "dose", G1), Ok(Some(Outcome::Done)));
    story.end();
}

#[test]
fn an_action_is_not_pursued_before_a_majority_has_synced_it() {
    let mut story = Story::serving(small(3));
    story.inject_at(&[B, C], Fault::DiskFull);
    assert_eq!(story.act(A, "dose", G1), Err(Error::NoMajority));
    assert_eq!((story.pursuers(), story.times(Path::ActionRun)), (vec![], 0));
    story.end();
}

#[test]
fn a_repeat_finds_the_outcome_at_a_copy_that_missed_it_even_with_the_gateway_unheard() {
    let mut story = Story::serving(small(3));
    let away = story.part(&[C], &[A, B]);
    story.cut_leases(&[G1], &[C]);
    story.wait(500);
    story.run_a_dose();
    story.heal(away);
    assert_eq!(story.act(C, "dose", G1), Ok(Some(Outcome::Done)));
    assert_eq!(story.act(C, "dose", G2), Err(Error::Conflict));
    assert_eq!(story.act(C, "another", G1), Err(Error::GatewayUnheard));
    story.end();
}

#[test]
fn one_id_given_to_all_copies_at_once_is_saved_once_and_all_are_answered() {
    let mut story = Story::serving(small(5));
    story.inject(Fault::Network(Conditions { delay: ms(5), ..FAST }));
    story.deafen_the_gateways();
    for round in 0..50 {
        let id = format!("dose-{round}");
        let calls = [(A, G1), (B, G2), (C, G1), (D, G2), (E, G1)]
            .map(|(node, gateway)| story.begin_action(node, &id, gateway));
        let [a, b, c, d, e] = calls.map(|call| story.await_answer(call));
        let (pending, conflict) = (Answer::Acted(None), Answer::Failed(Error::Conflict));
        assert!([(a, b), (b, a)].contains(&(pending, conflict)) && (c, d, e) == (a, b, a));
    }
    story.end();
}

#[test]
fn a_proposal_gets_no_vote_from_a_copy_that_has_promised_a_later_ballot() {
    let mut story = Story::serving(small(3));
    story.deafen_the_gateways();
    // The rivals hear only B, and keep in step: it promises A, promises C, and then gets A's proposal.
    story.part(&[A], &[C]);
    story.wait(10);
    story.world.set_sync_time(ms(0));
    let earlier = story.begin_action(A, "dose", G1);
    let later = story.begin_action(C, "dose", G2);
    assert_eq!(story.await_answer(earlier), Answer::Failed(Error::Conflict));
    assert_eq!(story.await_answer(later), Answer::Acted(None));
    story.end();
}

#[test]
fn a_pending_action_is_pursued_again_after_a_blackout_and_a_lost_disk() {
    let mut story = Story::serving(small(3));
    story.deafen_the_gateways();
    assert_eq!(story.act(A, "dose", G1), Ok(None));
    story.blackout();
    story.world.damage(A, Damage::Empty);
    story.start_all();
    story.expect_all(Standing::Serving);
    assert_eq!(story.pursuers(), [A, B, C]);
    story.end();
}

#[test]
fn an_id_is_kept_for_an_hour_and_then_forgotten_although_copies_restart() {
    let mut story = Story::serving(Setup { encodes: false, ..with_points(400) });
    story.run_a_dose();
    for node in [A, B, C, A] {
        assert_eq!(story.act(node, "dose", G1), Ok(Some(Outcome::Done)));
        story.restart_with(node, Damage::Empty);
        story.wait(20 * 60_000);
    }
    assert_eq!([A, B, C].map(|node| story.status(node).actions), [0; 3]);
    story.end();
}
