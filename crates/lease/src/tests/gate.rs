use super::*;

const SILENCE: u64 = 1_500;
/// When a gate is at work.
const LATER: u64 = 2_000;

fn starting(saved_fence: Option<Epoch>) -> Gate {
    Gate::new(&line(), G1, OURS, saved_fence, seal_of(G1), at(0))
}

fn is_ready_after(gate: &mut Gate, millis: u64, answers: &[(NodeId, Memory)]) -> bool {
    answers
        .iter()
        .for_each(|&(from, memory)| gate.handle_message(at(millis), from, answer(memory)));
    gate.handle_timeout(at(millis));
    gate.report(at(millis).local).ready
}

fn all_copies(memory: Memory) -> [(NodeId, Memory); 3] {
    [A, B, C].map(|copy| (copy.into(), memory))
}

const SIBLING: [(NodeId, Memory); 1] = [(NodeId::Gateway(G2), Memory::Live(Epoch::NONE))];

fn at_work() -> Gate {
    let mut gate = starting(Some(Epoch::NONE));
    assert!(is_ready_after(&mut gate, LATER, &SIBLING));
    gate
}

/// A command from a scan at `millis`, under a lease that counts from [`LATER`].
fn proof(epoch: Epoch, cycle: u64, millis: u64) -> Proof {
    let certificate = signed(lease(epoch, quote(OURS, LATER, Epoch::NONE)), &[A, B]);
    let scan = Stamp::new(OURS, at(millis).local);
    Proof { certificate, cycle, scan, sending: scan, aged: None }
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
    gate.handle_message(at(LATER + 7), B.into(), Message::Fence(signed(later, &[B, C])));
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
        gate.handle_message(at(LATER), B.into(), Message::Fence(signed(epoch(2, B), voters)));
    }
    assert_eq!(admit(gate, LATER, &proof(epoch(1, A), 3, LATER)), Err(Rejection::StaleEpoch));
    let closed = Effect::Event(Event::WindowClosed(epoch(1, A), Closure::Fenced));
    assert!(std::iter::from_fn(|| gate.poll_effect()).any(|effect| effect == closed));
}

#[test]
fn answers_that_come_during_the_silence_count_for_nothing() {
    let gate = &mut starting(Some(Epoch::NONE));
    assert!(!is_ready_after(gate, SILENCE - 1, &SIBLING) && !is_ready_after(gate, LATER, &[]));
    assert_eq!(admit(gate, LATER, &proof(epoch(1, A), 1, LATER)), Err(Rejection::Starting));
}

#[test]
fn a_blank_gateway_needs_every_node_and_takes_the_highest_answer() {
    let (gate, token) = (&mut starting(None), Epoch::of_token(1, C));
    assert!(!is_ready_after(gate, 9_000, &all_copies(Memory::Live(epoch(1, A)))));
    assert!(is_ready_after(gate, 9_000, &[(G2.into(), Memory::Live(token))]));
    assert_eq!(gate.report(at(9_000).local).quote.fence, token);
}

#[test]
fn copies_confirm_a_restored_disk_only_if_none_may_have_forgotten() {
    let gate = &mut starting(Some(Epoch::NONE));
    gate.handle_restored();
    assert!(!is_ready_after(gate, 9_000, &all_copies(Memory::Incomplete(Epoch::NONE))));
    assert!(is_ready_after(gate, 9_000, &all_copies(Memory::Live(Epoch::NONE))));
}

#[test]
fn a_pass_counts_only_from_the_arbiter_for_this_life_of_this_gateway() {
    let stamp = |boot| Stamp::new(boot, at(LATER).local);
    let fence = Epoch::of_token(3, A);
    let good = PassTerms { line: line().name, gateway: G1, stamp: stamp(OURS), fence };
    let fence_after = |terms: PassTerms, signer| {
        let (mut gate, pass) = (starting(None), terms.sign(|text| Seal(signer).sign(text)));
        gate.handle_message(at(LATER), A.into(), Message::Admit(pass.into()));
        Some(gate.report(at(LATER).local)).filter(|report| report.ready).map(|r| r.quote.fence)
    };
    assert_eq!(fence_after(good.clone(), Signer::Arbiter), Some(fence));
    assert_eq!(fence_after(good.clone(), Signer::Node(A.into())), None);
    for terms in [
        PassTerms { gateway: G2, ..good.clone() },
        PassTerms { stamp: stamp(THEIRS), ..good.clone() },
        PassTerms { line: "another".into(), ..good.clone() },
    ] {
        assert_eq!(fence_after(terms, Signer::Arbiter), None);
    }
}
