use crate::replica::preview::Previews;
use baton_model::Epoch;
use baton_wire::ReliableTransport;

use super::*;
use crate::message::Pull;
use crate::record::Record;
use crate::replica::quorum_read::QuorumRead;

fn start() -> (Context, State, Pulls) {
    let (cx, state) = serving();
    let pulls = Pulls::new(cx.roster(), cx.now.local);
    (cx, state, pulls)
}

#[test]
fn only_the_answer_to_the_latest_pull_is_merged_and_only_once() {
    let (mut cx, state, mut pulls) = start();
    let [old, new] = [(); 2].map(|()| ask(&mut cx, &state, &mut pulls, B, Standing::Serving));
    let answers = [&old, &new, &new].map(|source| pulls.accept(&mut cx, &state, B, source));
    assert_eq!(answers, [None, Some(Scope::Pending), None]);
}

#[test]
fn a_refresh_needs_a_snapshot_asked_for_after_it_began_from_a_peer_that_has_caught_up() {
    let (mut cx, state, mut pulls) = start();
    merge(&mut cx, &state, &mut pulls, B, Standing::Serving);
    assert!(pulls.begin_refresh(&mut cx, &state, Epoch(8)));
    assert_eq!(recipients(&mut cx), [B.into(), C.into()]);
    merge(&mut cx, &state, &mut pulls, C, Standing::CatchingUp);
    assert_eq!(
        pulls.poll_refreshed(|it| Previews::default().are_from_a_majority(&cx, &state, it)),
        None
    );
    merge(&mut cx, &state, &mut pulls, C, Standing::Serving);
    assert_eq!(
        pulls.poll_refreshed(|it| Previews::default().are_from_a_majority(&cx, &state, it)),
        Some(Epoch(8))
    );
}

#[test]
fn a_peer_that_is_ahead_is_pulled_from_only_when_the_lag_lasts() {
    let (mut cx, state, mut pulls) = start();
    pulls.converge(&mut cx, &state, B, &heartbeat());
    let ahead = Heartbeat { cursor: Cursor { values: 1, actions: 0 }, digest: 1, ..heartbeat() };
    for is_pulled in [false, true] {
        wait(&mut cx, 200);
        pulls.converge(&mut cx, &state, B, &ahead);
        assert_eq!(pulls.is_pulling_from(B), is_pulled);
    }
}

#[test]
fn a_quorum_read_waits_for_the_batches_that_it_found_pending_and_for_no_later_one() {
    let (mut cx, mut state, mut pulls) = start();
    let (mut read, found) = (QuorumRead::default(), write(1, B, 7.0));
    read.begin(&pulls);
    merge(&mut cx, &state, &mut pulls, B, Standing::Serving);
    state.apply(&mut cx, Record::Pending(found.clone()));
    read.advance(&cx, &state.pending, &pulls);
    state.apply(&mut cx, Record::Pending(write(2, B, 8.0)));
    assert!(!read.is_done(&cx, &state));
    state.apply(&mut cx, Record::Saved(found.version));
    assert!(!read.is_done(&cx, &state), "readers do not have it until our disk does");
    sync(&mut cx);
    assert!(read.is_done(&cx, &state));
}

#[test]
fn a_snapshot_brings_another_copy_to_the_same_state() {
    let ((mut cx, mut theirs), (_, mut ours)) = (serving(), serving());
    theirs.pending.learn(&mut cx, &mut theirs.values, write(1, B, 7.0));
    theirs.apply(&mut cx, Record::Pending(write(2, B, 8.0)));
    let (since, digest) = (Cursor::default(), ours.digest());
    let (has, has_set_aside) = Default::default();
    let pull = Pull {
        number: 1,
        scope: Scope::Pending,
        since,
        digest,
        has,
        has_set_aside,
        has_first_hand: false,
    };
    let (_, records) = ours.unpack(&cx, theirs.snapshot(&cx, &pull));
    records.for_each(|record| ours.apply(&mut cx, record));
    assert_eq!((shown(&ours), ours.digest()), (7.0, theirs.digest()));
    assert!(ours.pending.batches().eq([&write(2, B, 8.0)]));
}

#[test]
fn a_starting_peer_gets_the_saved_value_in_place_of_a_set_aside_batch_that_it_has_replaced() {
    let (mut cx, mut state) = starting_as(Standing::CatchingUp);
    let [replaced, saved, later] = [1, 2, 3].map(|counter| Batch {
        version: Version::written(counter, B, BootId(1)),
        values: vec![(POINT, 1.0)],
    });
    state.withdrawals.set_aside(&cx, replaced);
    state.withdrawals.set_aside(&cx, later.clone());
    state.apply(&mut cx, Record::Shown(POINT, saved.version, 1.0));
    let pull = Pull {
        number: 1,
        scope: Scope::All { open_since: 0 },
        since: Cursor::default(),
        digest: 0,
        has: Vec::new(),
        has_set_aside: Vec::new(),
        has_first_hand: false,
    };
    let snapshot = state.snapshot(&cx, &pull);
    assert_eq!((snapshot.shown, snapshot.set_aside), (vec![saved], vec![later]));
}

/// Whether we ask B afresh when we come level with it, while the first pieces of its whole snapshot arrive.
fn gives_up_the_snapshot_of(standing: Standing) -> bool {
    let (mut cx, state) = starting_as(Standing::CatchingUp);
    let mut pulls = Pulls::new(cx.roster(), cx.now.local);
    ask(&mut cx, &state, &mut pulls, B, standing);
    let mut theirs = ReliableTransport::default();
    theirs.send(cx.now.local, A.into(), (), || vec![0; 50_000]);
    let (_, piece) = theirs.poll_packet(cx.now.local).expect("the first piece leaves at once");
    assert!(cx.link.take_packet(cx.now.local, B, piece).is_none());

    let cursor = Cursor { values: 1, actions: 0 };
    let level = Heartbeat { standing, cursor, digest: state.digest(), ..heartbeat() };
    pulls.converge(&mut cx, &state, B, &level);
    sent(&mut cx).iter().any(|(_, part)| matches!(part, Part::Pull(_)))
}

#[test]
fn a_starting_peers_snapshot_is_left_to_arrive_since_it_brings_what_that_peer_has_set_aside() {
    assert!(gives_up_the_snapshot_of(Standing::Serving));
    assert!(!gives_up_the_snapshot_of(Standing::CatchingUp));
}
