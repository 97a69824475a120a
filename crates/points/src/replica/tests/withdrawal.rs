use super::pending::propose;
use super::*;
use crate::message::Revocable;
use crate::record::Record;

#[test]
fn a_write_is_withdrawn_when_its_client_is_told_that_it_failed_and_until_each_peer_confirms() {
    let (mut cx, mut state) = serving();
    let version = propose(&mut cx, &mut state);
    let State { pending, withdrawals, .. } = &mut state;
    assert!(!withdrawals.withdraw_failed(&mut cx, pending));
    assert!(cx.tickets.poll_expired(cx.now.local + ms(1_000)).is_none());
    assert!(cx.tickets.poll_expired(cx.now.local + ms(2_000)).is_some());
    assert!(withdrawals.withdraw_failed(&mut cx, pending) && pending.is_empty());
    withdrawals.take_withdrawn(B, &[version]);
    withdrawals.tell(&mut cx);
    assert_eq!(sent(&mut cx), [(C.into(), Part::Withdraw(vec![version]))]);
}

#[test]
fn a_batch_is_let_go_whoever_brings_its_withdrawal_but_not_after_a_write_back() {
    for (from, write_back) in [(B, false), (C, false), (B, true), (C, true)] {
        let (mut cx, State { mut values, mut pending, mut withdrawals, .. }) = serving();
        let batch = write(1, B, 7.0);
        pending.take_proposal(&mut cx, &mut values, B, 0, batch.clone(), write_back);
        withdrawals.take(&mut cx, &mut pending, from, vec![batch.version]);
        assert_eq!(pending.is_empty(), !write_back);
    }
}

#[test]
fn a_withdrawal_is_passed_on_once_and_kept_on_disk_until_all_have_heard() {
    let (mut cx, mut state) = serving();
    let version = write(1, B, 7.0).version;
    state.withdrawals.take(&mut cx, &mut state.pending, B, vec![version]);
    state.withdrawals.tell(&mut cx);
    let passed_on = (C.into(), Part::Withdraw(vec![version]));
    assert_eq!(sent(&mut cx), [(B.into(), Part::Withdrawn(vec![version])), passed_on]);
    assert!(state.image(&cx).eq([Record::Withdrawn(version)]));

    state.withdrawals.take_withdrawn(C, &[version]);
    state.withdrawals.take(&mut cx, &mut state.pending, B, vec![version]);
    assert_eq!(state.image(&cx).count(), 0);
}

#[test]
fn what_was_pending_on_our_disk_is_set_aside_and_can_be_taken_up() {
    let (mut cx, mut state) = starting_as(Standing::CatchingUp);
    state.pending.hold(&mut cx, &mut state.values, write(1, B, 7.0));
    state.withdrawals.set_aside_recovered(&cx, &mut state.pending);
    assert!(state.pending.is_empty());
    assert_eq!(state.image(&cx).count(), 1);
    state.take_up_set_aside(&mut cx);
    assert!(state.pending.batches().eq([&write(1, B, 7.0)]));
}

#[test]
fn a_withdrawn_batch_is_left_out_of_a_snapshot_only_if_its_source_would_let_it_go() {
    let (mut cx, State { mut pending, mut withdrawals, .. }) = serving();
    let (loose, bound, live) = (write(1, B, 7.0), write(2, B, 7.0), write(3, B, 7.0));
    withdrawals.take(&mut cx, &mut pending, B, vec![loose.version, bound.version]);
    let revocable = [&loose, &live].map(|it| Revocable { version: it.version, is_overdue: true });
    let mut records = [loose, bound.clone(), live.clone()].map(Record::Pending).to_vec();
    withdrawals.leave_out_withdrawn(&mut records, &revocable);
    assert_eq!(records, [bound, live].map(Record::Pending));
}

/// The disks that are bound may have saved it, and the copy must show that before it serves.
#[test]
fn a_provisional_copy_keeps_a_withdrawn_batch_to_which_a_peer_is_bound() {
    let batch = write(1, B, 7.0);
    let (mut their_cx, mut theirs) = serving();
    let State { values, pending, withdrawals, .. } = &mut theirs;
    pending.take_proposal(&mut their_cx, values, B, 0, batch.clone(), true);
    withdrawals.take(&mut their_cx, pending, B, vec![batch.version]);

    let (mut cx, mut state) = starting_as(Standing::Provisional);
    Pulls::new(cx.roster(), cx.now.local).pull(&mut cx, &state, C, Scope::Pending);
    let Some((_, Part::Pull(pull))) = sent(&mut cx).pop() else { panic!("it does not pull") };
    let (_, records) = state.unpack(&cx, theirs.snapshot(&their_cx, &pull));
    records.for_each(|record| state.apply(&mut cx, record));
    state.withdrawals.take(&mut cx, &mut state.pending, B, vec![batch.version]);
    assert!(state.pending.batches().eq([&batch]));
}

/// Any other writer, and this life, may still be counting acknowledgements.
#[test]
fn a_copy_that_begins_to_serve_withdraws_only_what_its_earlier_lives_took_and_did_not_save() {
    let (mut cx, State { mut values, mut pending, mut withdrawals, .. }) =
        starting_as(Standing::CatchingUp);
    let earlier = BootId(cx.boot.0 + 1);
    let writers = [(A, earlier), (A, earlier), (A, cx.boot), (B, earlier)];
    let batches = (1..).zip(writers).map(|(counter, (copy, life))| Batch {
        version: Version::written(counter, copy, life),
        values: vec![(POINT, 7.0)],
    });
    let batches: Vec<_> = batches.collect();
    batches.iter().for_each(|batch| withdrawals.set_aside(&cx, batch.clone()));
    pending.learn(&mut cx, &mut values, batches[0].clone());
    withdrawals.discard_set_aside(&mut cx, &values);
    let withdrawn = batches.iter().map(|batch| withdrawals.is_known(batch.version));
    assert!(withdrawn.eq([false, true, false, false]));
}
