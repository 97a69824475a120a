//! The table of links: timeouts, loss, lateness and patience.

use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime};
use baton_wire::{
    HEARTBEAT, Health, Heartbeat, LEAST_PATIENCE, LEAST_TIMEOUT, Latenesses, LinkTable,
    MOST_PATIENCE, PeerLink,
};

const A: CopyId = CopyId(0);
const B: CopyId = CopyId(1);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn at(millis: u64) -> LocalTime {
    LocalTime::default() + ms(millis)
}

/// A link that was asked every second for a minute, and always answered in this time.
fn link_with_round_trip(millis: u64) -> PeerLink {
    let mut link = PeerLink::default();
    for sent in (0..60).map(|second| second * 1_000) {
        link.note_question(at(sent));
        link.note_answer(at(sent + millis), at(sent));
    }
    link
}

#[test]
fn the_timeout_follows_the_round_trip_down_to_its_floor() {
    assert_eq!(link_with_round_trip(1).timeout(), LEAST_TIMEOUT);
    assert!((ms(200)..ms(201)).contains(&link_with_round_trip(200).timeout()));
}

#[test]
fn an_answer_to_an_earlier_sending_leaves_the_link_late_from_the_next() {
    let mut link = PeerLink::default();
    for sent in [0, 10, 20] {
        link.note_question(at(sent));
    }
    link.note_answer(at(25), at(0));
    assert_eq!((link.late_since(), link.round_trip()), (Some(at(10)), Some(ms(25))));
    assert!(!link.is_lossy(at(25)));
}

#[test]
fn an_answer_to_a_later_sending_ends_the_lateness_and_shows_a_loss() {
    let mut link = PeerLink::default();
    for sent in [0, 10] {
        link.note_question(at(sent));
    }
    link.note_answer(at(11), at(10));
    assert_eq!((link.late_since(), link.round_trip()), (None, Some(ms(1))));
    assert!(link.is_lossy(at(11)) && !link.is_lossy(at(11_000)));
}

#[test]
fn a_peer_that_comes_back_from_the_dead_has_not_made_its_link_lossy() {
    let mut link = PeerLink::default();
    for turn in 0..=500 {
        link.note_question(at(turn * 10));
    }
    assert_eq!(link.late_since(), Some(at(0)));
    link.note_answer(at(5_001), at(5_000));
    assert!(link.late_since().is_none() && !link.is_lossy(at(5_001)));
}

#[test]
fn patience_is_three_times_the_last_minutes_third_longest_lateness() {
    let mut latenesses = Latenesses::default();
    latenesses.note(at(0), ms(700));
    latenesses.note(at(10_000), ms(90));
    assert_eq!(latenesses.patience(at(10_000)), LEAST_PATIENCE);
    latenesses.note(at(20_000), ms(50));
    latenesses.note(at(30_000), ms(30));
    assert_eq!(latenesses.patience(at(30_000)), ms(150));
    assert_eq!(latenesses.patience(at(65_000)), ms(90));
    for _ in 0..3 {
        latenesses.note(at(70_000), ms(500));
    }
    assert_eq!(latenesses.patience(at(70_000)), MOST_PATIENCE);
}

#[test]
fn a_late_link_is_suspect_at_half_its_patience_and_down_at_all_of_it() {
    let mut table = LinkTable::<CopyId>::default();
    table.link_mut(A).note_question(at(0));
    let verdicts = [29, 30, 60].map(|now| {
        table.link_mut(B).note_message(at(now));
        table.health(at(now), A)
    });
    assert_eq!(verdicts, [Health::Up, Health::Suspect, Health::Down]);
    table.link_mut(A).note_answer(at(61), at(0));
    assert_eq!(table.health(at(61), A), Health::Up);
}

#[test]
fn a_node_that_hears_nobody_suspects_nobody() {
    let mut table = LinkTable::<CopyId>::default();
    table.link_mut(B).note_message(at(0));
    for peer in [A, B] {
        table.link_mut(peer).note_question(at(10));
    }
    assert_eq!([A, B].map(|peer| table.health(at(5_000), peer)), [Health::Up; 2]);
}

#[test]
fn only_an_idle_link_needs_a_heartbeat() {
    let mut link = PeerLink::default();
    assert_eq!(link.next_heartbeat(), at(0));
    link.note_question(at(100));
    assert_eq!(link.next_heartbeat(), at(100) + HEARTBEAT);
}

/// Polls a table with one peer every 100 ms for so long. The peer sends back at once what `passes`.
/// Returns how many heartbeats were of full size.
fn beat(
    table: &mut LinkTable<CopyId>,
    span: std::ops::Range<u64>,
    passes: fn(Heartbeat) -> bool,
) -> usize {
    let mut full = 0;
    for now in span.step_by(100) {
        for (peer, heartbeat) in table.poll_heartbeats(at(now), BootId(1)) {
            full += usize::from(heartbeat.padding.is_some());
            if passes(heartbeat) {
                table.note_heartbeat(at(now + 1), BootId(1), peer, heartbeat);
            }
        }
    }
    full
}

#[test]
fn a_link_that_loses_only_long_datagrams_is_called_narrow_within_five_seconds_and_then_sound_again()
{
    for began in (10_000..13_000).step_by(500) {
        let mut table = LinkTable::with_heartbeats(at(0), [A]);
        assert!(beat(&mut table, 0..began, |_| true) <= 4);
        beat(&mut table, began..began + 4_500, |heartbeat| heartbeat.padding.is_none());
        assert_eq!((table.narrow().count(), table.blocked(at(began + 4_500)).count()), (1, 0));
        beat(&mut table, began + 4_500..began + 5_500, |_| true);
        assert_eq!(table.narrow().count(), 0);
    }
}

#[test]
fn a_silent_peer_is_blocked_within_two_seconds_and_gets_only_one_long_datagram() {
    let mut table = LinkTable::with_heartbeats(at(0), [A]);
    let full = beat(&mut table, 0..2_000, |_| false);
    assert_eq!(Vec::from_iter(table.blocked(at(2_000))), [A]);
    assert_eq!((full + beat(&mut table, 2_000..60_000, |_| false), table.narrow().count()), (1, 0));
}

#[test]
fn answers_that_were_long_overtaken_show_no_queue() {
    let mut links = LinkTable::<CopyId>::default();
    for (now, sent) in [(5_001, 5_000), (5_100, 1_000), (5_200, 2_000)] {
        links.link_mut(A).note_answer(at(now), at(sent));
    }
    assert_eq!(links.present_round_trip(at(4_500)), Some(ms(1)));
}
