use super::*;
use crate::replica::denials::{answer, take};

/// Whether we deny a write of B's, once this has happened to it.
fn denies(standing: Standing, before: impl FnOnce(&mut Context, &mut State, Batch)) -> bool {
    let ((mut cx, mut state), batch) = (starting_as(standing), write(1, B, 7.0));
    let writes = vec![(batch.version, POINT)];
    before(&mut cx, &mut state, batch.clone());
    answer(&mut cx, &state.pending, state.values.registers(), C, ms(1), writes);
    let has_denied = sent(&mut cx).iter().any(|(_, part)| matches!(part, Part::Denied { .. }));
    // Rounds end once, and only when the write itself is acknowledged.
    for (batch, ends) in [(write(2, B, 8.0), false), (batch.clone(), true), (batch, true)] {
        state.pending.take_proposal(&mut cx, &mut state.values, B, 0, batch, false);
        assert_eq!(cx.peers.restarts_seen(), u64::from(has_denied && ends));
    }
    has_denied
}

#[test]
fn only_a_serving_copy_denies_a_write_and_not_one_that_it_has_acknowledged_or_shows() {
    assert!(denies(Standing::Serving, |_, _, _| {}));
    assert!(denies(Standing::Serving, |cx, it, batch| it.pending.hold(cx, &mut it.values, batch)));
    assert!(!denies(Standing::Provisional, |_, _, _| {}));
    assert!(!denies(Standing::Serving, |cx, it, batch| it.pending.learn(
        cx,
        &mut it.values,
        batch
    )));
    assert!(!denies(Standing::Serving, |cx, it, batch| {
        it.pending.take_proposal(cx, &mut it.values, B, 0, batch, false);
    }));
}

#[test]
fn a_denial_counts_only_if_it_was_asked_for_after_our_last_acknowledgement() {
    for (asked, is_let_go) in [(5, false), (10, false), (15, true)] {
        let ((mut cx, State { mut values, mut pending, .. }), batch) =
            (serving(), write(1, B, 7.0));
        for _ in 0..2 {
            pending.take_proposal(&mut cx, &mut values, B, 0, batch.clone(), false);
            wait(&mut cx, 10);
        }
        for from in [B, C] {
            take(&mut cx, &mut pending, from, ms(asked), vec![batch.version]);
        }
        assert_eq!(pending.is_empty(), is_let_go);
    }
}

#[test]
fn a_copy_that_has_denied_several_writes_ends_the_rounds_whichever_it_acknowledges() {
    for acknowledged in 1..=3 {
        let (mut cx, mut state) = starting_as(Standing::Serving);
        let writes = [2, 3, 1].map(|counter| (write(counter, B, 7.0).version, POINT));
        answer(&mut cx, &state.pending, state.values.registers(), C, ms(1), writes.into());
        let batch = write(acknowledged, B, 7.0);
        state.pending.take_proposal(&mut cx, &mut state.values, B, 0, batch, false);
        assert_eq!(cx.peers.restarts_seen(), 1);
    }
}
