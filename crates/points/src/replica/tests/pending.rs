use super::*;
use crate::Written;
use crate::replica::reseeds;
use crate::replica::tickets::Asker;

/// Proposes a client's write of 7 to B.
pub(super) fn propose(cx: &mut Context, state: &mut State) -> Version {
    let (batch, ticket) =
        (write(1, A, 7.0), cx.tickets.issue(cx.now.local, Asker::Writer).unwrap());
    state.pending.propose_writes(cx, &mut state.values, vec![(batch.clone(), ticket)], only(B));
    assert_eq!(recipients(cx), [B.into()]);
    batch.version
}

fn is_saved(cx: &mut Context, state: &mut State, version: Version) -> bool {
    state.pending.finish_if_saved(cx, &mut state.values, version);
    let says_so = |e: &Effect| matches!(e, Effect::Written(_, Ok(Written { saved: true, .. })));
    let is_saved = effects(cx).iter().any(says_so);
    assert_eq!(shown(state) == 7.0, is_saved);
    is_saved
}

#[test]
fn a_write_is_saved_once_a_peer_and_our_own_disk_have_it() {
    let (mut cx, mut state) = serving();
    let version = propose(&mut cx, &mut state);
    assert!(state.pending.take_synced(&mut cx, B, 0, version));
    assert!(!is_saved(&mut cx, &mut state, version));
    sync(&mut cx);
    assert!(is_saved(&mut cx, &mut state, version));
    let news = [(B.into(), Part::Saved(version)), (C.into(), Part::Learn(write(1, A, 7.0)))];
    assert_eq!(sent(&mut cx), news);
}

#[test]
fn an_acknowledgement_counts_only_in_its_round() {
    let (mut cx, mut state) = serving();
    let version = propose(&mut cx, &mut state);
    state.pending.take_synced(&mut cx, B, 0, version);
    cx.peers.begin_round();
    state.pending.restart_proposals(&mut cx);
    assert!(!state.pending.take_synced(&mut cx, B, 0, version));
    sync(&mut cx);
    assert!(!is_saved(&mut cx, &mut state, version));
    assert!(state.pending.take_synced(&mut cx, B, 1, version));
    assert!(is_saved(&mut cx, &mut state, version));
}

#[test]
fn our_own_disk_counts_only_once_it_has_heard_of_the_latest_reseed() {
    let (mut cx, mut state) = serving();
    let version = propose(&mut cx, &mut state);
    sync(&mut cx);
    reseeds::learn(&mut cx, &mut state.values, Reseeds { heard: 1, done: 0 });
    assert!(state.pending.take_synced(&mut cx, B, 0, version));
    assert!(!is_saved(&mut cx, &mut state, version), "our next life would drop it");
    sync(&mut cx);
    assert!(is_saved(&mut cx, &mut state, version));
}

#[test]
fn the_rest_are_asked_when_the_quorum_is_slow() {
    let (mut cx, mut state) = serving();
    propose(&mut cx, &mut state);
    wait(&mut cx, 100);
    state.pending.retry(&mut cx, &mut state.values);
    assert_eq!(recipients(&mut cx), [C.into()]);
}

#[test]
fn a_quorum_leaves_out_a_peer_that_has_fallen_silent() {
    let (cx, state) = serving();
    assert_eq!(state.pending.quorum(&cx, Copies::default()), only(B));
    assert_eq!(state.pending.quorum(&cx, only(B)), only(C));
}

#[test]
fn a_peers_batch_is_acknowledged_once_synced_and_written_back_once_its_writer_is_silent() {
    let (mut cx, State { mut values, mut pending, .. }) = serving();
    let batch = write(1, B, 7.0);
    pending.take_proposal(&mut cx, &mut values, B, 3, batch.clone(), false);
    assert_eq!(sent(&mut cx), []);
    sync(&mut cx);
    assert_eq!(sent(&mut cx), [(B.into(), Part::Synced { round: 3, version: batch.version })]);
    wait(&mut cx, 1_000);
    hear(&mut cx, B);
    pending.retry(&mut cx, &mut values);
    assert_eq!(sent(&mut cx), []);
    wait(&mut cx, 1_000);
    pending.retry(&mut cx, &mut values);
    let proposal = Part::Propose { round: 0, batch, write_back: true };
    assert_eq!(sent(&mut cx), [B, C].map(|peer| (peer.into(), proposal.clone())));
}
