use super::*;
use crate::message::Echo;

#[test]
fn a_round_ends_when_a_peer_restarts_or_has_seen_another_restart() {
    let mut cx = context(Standing::Serving);
    let mut ends_round = |message, is_new| cx.peers.hear(cx.now.local, B, &message, is_new, true);
    assert!(!ends_round(message(1, 0), false));
    assert!(ends_round(message(1, 1), false));
    assert!(!ends_round(message(1, 1), false));
    assert!(ends_round(message(2, 0), true));
}

#[test]
fn a_former_life_is_ignored_only_while_the_present_one_is_surely_alive() {
    let Context { mut peers, now: Now { local: now, .. }, .. } = context(Standing::Serving);
    for life in [1, 2] {
        peers.hear(now, B, &message(life, 0), true, true);
    }
    assert!(!peers.has_outlived(now, B, BootId(1)));
    let echo = Some(Echo { sent_ms: 0, held_ms: 0 });
    peers.take_heartbeat(now, B, &Heartbeat { echo, ..heartbeat() });
    assert!(peers.has_outlived(now, B, BootId(1)));
    assert!(!peers.has_outlived(now, B, BootId(2)));
    assert!(!peers.has_outlived(now + ms(500), B, BootId(1)));
}

#[test]
fn to_hear_a_majority_again_is_not_yet_to_be_in_touch() {
    let mut cx = context(Standing::Serving);
    wait(&mut cx, 10_000);
    let now = cx.now.local;
    assert!(cx.peers.is_cut_off(now));
    hear(&mut cx, B);
    assert!(!cx.peers.is_cut_off(now) && !cx.peers.is_in_touch(now));
    cx.peers.note_level(now, B);
    assert!(cx.peers.is_in_touch(now));
}
