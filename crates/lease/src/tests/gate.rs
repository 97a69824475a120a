use super::*;
use crate::floor::{FloorAnswer, Past, Recollection};

const SILENCE: u64 = 1_500;
/// When a gate is at work.
const LATER: u64 = 2_000;

fn starting(saved_fence: Option<Epoch>) -> Gate {
    Gate::new(&line(), G1, OURS, saved_fence, seal_of(G1), at(0))
}

fn recollection(copy: CopyId, promised: Epoch) -> Recollection {
    Recollection {
        voters: 0,
        gateway: G1,
        life: OURS,
        copy,
        promised,
        token: Epoch::NONE,
        past: Past::NeverLeased,
        lapsed: Epoch::NONE,
    }
}

/// Hands the gate these answers, all by way of A, and returns its floor.
fn floor_after(gate: &mut Gate, millis: u64, answers: &[Recollection]) -> Option<Epoch> {
    for &body in answers {
        let answer = FloorAnswer { body, signature: seal_of(body.copy).sign(&body.text()) };
        gate.handle_message(at(millis), A.into(), Message::Floor(answer.into()));
    }
    gate.handle_timeout(at(millis));
    gate.report(at(millis).local).floor
}

/// On a line that has elected nobody yet.
fn at_work() -> Gate {
    let mut gate = starting(Some(Epoch::NONE));
    let answers = [A, B, C].map(|copy| recollection(copy, Epoch::NONE));
    assert_eq!(floor_after(&mut gate, LATER, &answers), Some(Epoch::NONE));
    gate
}

/// A command from a scan at `millis`, under a lease that counts from [`LATER`].
fn proof(epoch: Epoch, cycle: u64, millis: u64) -> Proof {
    let certificate = signed(lease(epoch, quote(OURS, LATER, Epoch::NONE)), &[A, B]);
    let scan = Stamp::new(OURS, at(millis).local);
    Proof { certificate, cycle, scan, sending: Some(scan), aged: None }
}

fn admit(gate: &mut Gate, millis: u64, proof: &Proof) -> Result<Admission, Rejection> {
    gate.admit(at(millis), proof.certificate.body.epoch.owner(), proof)
}

#[test]
fn a_command_is_obeyed_once_and_in_order() {
    let (gate, second) = (&mut at_work(), proof(epoch(1, A), 2, LATER));
    assert_eq!(admit(gate, LATER + 5, &second), Ok(Admission::Obey(ms(5))));
    assert_eq!(admit(gate, LATER + 6, &second), Ok(Admission::Repeat));
    assert_eq!(admit(gate, LATER + 7, &proof(epoch(1, A), 1, LATER)), Err(Rejection::StaleCycle));
    assert_eq!(
        admit(gate, LATER + 501, &proof(epoch(1, A), 3, LATER)),
        Err(Rejection::StaleInputs)
    );
}

#[test]
fn its_word_to_a_starting_copy_bars_the_leases_of_later_epochs_that_are_on_their_way() {
    let (gate, later) = (&mut at_work(), epoch(2, B));
    assert!(admit(gate, LATER, &proof(epoch(1, A), 1, LATER)).is_ok());
    gate.handle_message(at(LATER + 5), C.into(), Message::Witness(Stamp::new(THEIRS, at(0).local)));
    assert!(admit(gate, LATER + 6, &proof(epoch(1, A), 2, LATER)).is_ok());
    gate.handle_message(at(LATER + 7), B.into(), Message::Fence(signed(later, &[B, C]), None));
    gate.handle_message(at(LATER + 8), C.into(), Message::Witness(Stamp::new(THEIRS, at(0).local)));
    assert_eq!(admit(gate, LATER + 9, &proof(later, 1, LATER)), Err(Rejection::NotCovered));

    let certificate = signed(lease(later, quote(OURS, LATER + 6, Epoch::NONE)), &[A, B]);
    assert!(admit(gate, LATER + 9, &Proof { certificate, ..proof(later, 1, LATER) }).is_ok());
}

#[test]
fn a_lease_ends_on_the_gateways_clock_a_drift_margin_before_its_grants() {
    let last = LATER + line().timing.usable_lease().as_millis() as u64;
    let command = proof(epoch(1, A), 1, last);
    assert!(last < LATER + 1_500 && admit(&mut at_work(), last, &command).is_ok());
    assert_eq!(admit(&mut at_work(), last + 1, &command), Err(Rejection::LeaseExpired));
}

#[test]
fn a_command_needs_its_owner_a_majority_and_a_stamp_of_this_life() {
    let good = proof(epoch(1, A), 1, LATER);
    assert_eq!(at_work().admit(at(LATER), B, &good), Err(Rejection::WrongHolder));
    let of_last_life = lease(epoch(1, A), quote(THEIRS, LATER, Epoch::NONE));
    for (certificate, why) in [
        (signed(good.certificate.body.clone(), &[A]), Rejection::BadCertificate),
        (signed(of_last_life, &[A, B]), Rejection::NotCovered),
    ] {
        assert_eq!(admit(&mut at_work(), LATER, &Proof { certificate, ..good.clone() }), Err(why));
    }
}

#[test]
fn only_a_majoritys_fence_closes_the_window() {
    let gate = &mut at_work();
    for (cycle, voters) in [(1, &[B][..]), (2, &[B, C])] {
        assert!(admit(gate, LATER, &proof(epoch(1, A), cycle, LATER)).is_ok());
        gate.handle_message(at(LATER), B.into(), Message::Fence(signed(epoch(2, B), voters), None));
    }
    assert_eq!(admit(gate, LATER, &proof(epoch(1, A), 3, LATER)), Err(Rejection::StaleEpoch));
    let closed = Effect::Event(Event::WindowClosed(epoch(1, A), Closure::Fenced));
    assert!(std::iter::from_fn(|| gate.poll_effect()).any(|effect| effect == closed));
}

const SECOND_ERA: Epoch = Epoch(8_192);

#[test]
fn answers_that_come_during_the_silence_count_only_once_it_is_over() {
    let gate = &mut starting(Some(Epoch::NONE));
    let answers = [A, B, C].map(|copy| recollection(copy, Epoch::NONE));
    assert_eq!(floor_after(gate, SILENCE - 1, &answers), None);
    assert_eq!(admit(gate, SILENCE - 1, &proof(epoch(1, A), 1, 0)), Err(Rejection::Starting));
    assert_eq!(floor_after(gate, SILENCE, &[]), Some(Epoch::NONE));
}

#[test]
fn the_floor_is_the_era_after_a_majoritys_promises_and_raises_no_fence() {
    let gate = &mut starting(None);
    assert_eq!(floor_after(gate, LATER, &[recollection(A, epoch(1, A))]), None);
    let lone_claim = recollection(B, SECOND_ERA);
    assert_eq!(floor_after(gate, LATER, &[lone_claim]), Some(SECOND_ERA.next_era()));
    assert_eq!(floor_after(gate, LATER, &[recollection(C, epoch(2, A))]), Some(SECOND_ERA));
    assert_eq!(gate.report(at(LATER).local).quote.fence, Epoch::NONE);
    assert_eq!(admit(gate, LATER, &proof(epoch(3, A), 1, LATER)), Err(Rejection::Starting));
    assert!(admit(gate, LATER, &proof(SECOND_ERA, 1, LATER)).is_ok());
}

#[test]
fn the_floor_is_above_a_generation_that_an_earlier_release_left_on_the_disk() {
    let token = Epoch::of_token(3, C);
    let answers = [A, B].map(|copy| recollection(copy, epoch(1, A)));
    assert_eq!(floor_after(&mut starting(Some(token)), LATER, &answers), Some(token.next_era()));
}

#[test]
fn an_answer_counts_only_from_its_signer_for_this_life_of_this_gateway() {
    let (gate, good) = (&mut starting(None), recollection(B, epoch(1, A)));
    let others = [Recollection { life: THEIRS, ..good }, Recollection { gateway: G2, ..good }];
    floor_after(gate, LATER, &[recollection(A, epoch(1, A))]);
    let forged = FloorAnswer { body: good, signature: seal_of(A).sign(&good.text()) };
    gate.handle_message(at(LATER), A.into(), Message::Floor(forged.into()));
    assert_eq!(floor_after(gate, LATER, &others), None);
    assert_eq!(floor_after(gate, LATER, &[good]), Some(SECOND_ERA));
}

#[test]
fn a_start_waits_for_a_survivor_until_a_stamp_of_this_life_has_aged() {
    let gate = &mut starting(None);
    floor_after(gate, LATER, &[A, B].map(|copy| recollection(copy, epoch(1, A))));
    let aged =
        |life| Proof { aged: Some(Stamp::new(life, at(0).local)), ..proof(SECOND_ERA, 1, LATER) };
    assert_eq!(admit(gate, LATER, &aged(THEIRS)), Err(Rejection::TokenStands));
    assert!(admit(gate, LATER, &aged(OURS)).is_ok());
}

#[test]
fn a_fence_opens_an_era_only_on_a_date_that_is_fresh_and_follows_our_word_to_a_starting_copy() {
    let gate = &mut at_work();
    let opens = |gate: &mut Gate, millis, date: Option<u64>| {
        let date = date.map(|date| Stamp::new(OURS, at(date).local));
        gate.handle_message(
            at(millis),
            A.into(),
            Message::Fence(signed(SECOND_ERA, &[A, B]), date),
        );
        gate.report(at(millis).local).quote.fence == SECOND_ERA
    };
    assert!(!opens(gate, LATER, None) && !opens(gate, LATER, Some(0)));
    gate.handle_message(at(LATER + 5), C.into(), Message::Witness(Stamp::new(THEIRS, at(0).local)));
    assert!(!opens(gate, LATER + 9, Some(LATER)) && opens(gate, LATER + 9, Some(LATER + 6)));
}
