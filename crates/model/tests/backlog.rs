//! What a copy has seen of alarms is entered once, whoever has used the journal meanwhile.

use baton_model::{AlarmChange, Backlog, JournalEntry, Priority, Wording};

fn change(key: u64, state: u8, unix_ms: u64) -> AlarmChange {
    let (key, unix_ms) = (Some(key), Some(unix_ms));
    let entry =
        JournalEntry { sequence: 0, unix_ms, alarm: 0, key, state, value: 0.0, is_forced: false };
    let wording =
        Wording { name: format!("A{key:?}"), text: "≥ 5 °C".into(), priority: Priority::High };
    AlarmChange { entry, wording: wording.into(), found_over: None, saved_before: 0 }
}

/// Returns all that it has added to the ring.
fn drain(backlog: &mut Backlog, ring: &mut Vec<JournalEntry>) -> Vec<JournalEntry> {
    let mut all = Vec::new();
    backlog.sift(ring, &[]);
    while !backlog.is_empty() {
        let batch = backlog.next_batch(ring, &[]);
        ring.extend(&batch);
        ring.drain(..ring.len().saturating_sub(500));
        all.extend(batch);
        backlog.sift(ring, &[]);
    }
    all
}

fn after_chatter(changes: u64) -> Vec<JournalEntry> {
    let mut backlog = Backlog::default();
    backlog.add(&[], 0, vec![change(7, 0, 10), change(7, 1, 11)]);
    for pair in 0..changes / 2 {
        backlog.add(&[], 0, vec![change(8, 0, 20 + pair), change(8, 1, 20 + pair)]);
    }
    drain(&mut Backlog::from_numbers(&backlog.to_numbers()), &mut Vec::new())
}

#[test]
fn more_changes_than_the_ring_holds_are_all_entered_after_a_restart() {
    assert!(after_chatter(1_600).iter().map(|it| it.sequence).eq(1..=1_602));
}

#[test]
fn each_change_keeps_its_own_words_through_a_restart() {
    let mut changes = vec![change(8, 0, 10), change(7, 0, 11), change(8, 1, 12), change(8, 0, 13)];
    std::sync::Arc::make_mut(&mut changes[2].wording).text = "reworded".into();
    let mut backlog = Backlog::default();
    backlog.add(&[], 0, changes.clone());
    let found = Backlog::from_numbers(&backlog.to_numbers());
    assert!(
        found.worded_after(&[]).map(|it| it.wording).eq(changes.into_iter().map(|it| it.wording))
    );
}

#[test]
fn an_alarm_that_chatters_beyond_all_room_pushes_out_only_its_own_oldest_changes() {
    let all = after_chatter(5_400);
    assert_eq!(all.iter().filter(|it| it.key == Some(7)).count(), 2);
    assert!((5_000..5_400).contains(&all.len()));
    assert_eq!(all.last().unwrap().unix_ms, Some(2_719));
}

#[test]
fn a_backlog_says_when_it_drops_changes() {
    let mut backlog = Backlog::default();
    let mut chatter = |count| backlog.add(&[], 0, vec![change(8, 0, 20); count]);
    assert_eq!([5_000, 1, 1].map(&mut chatter), [false, false, true]);
}

#[test]
fn a_late_change_is_entered_unless_a_successor_found_the_alarm_so_and_hides_no_later_one() {
    let (mut ring, [mut first, mut second]) = (Vec::new(), <[Backlog; 2]>::default());
    let found =
        |state, saved, at| vec![AlarmChange { found_over: Some(saved), ..change(7, state, at) }];
    first.add(&ring, 0, vec![change(7, 0, 10), change(7, 1, 11)]);
    second.add(&ring, 0, found(1, JournalEntry::NORMAL, 12));
    assert_eq!(drain(&mut second, &mut ring).len(), 1);
    assert!(drain(&mut first, &mut ring).iter().map(|it| (it.sequence, it.state)).eq([(2, 0)]));
    second.add(&ring, 0, found(1, 1, 13));
    assert_eq!(drain(&mut second, &mut ring), []);
    second.add(&ring, 0, vec![change(7, 0, 14)]);
    assert_eq!(drain(&mut second, &mut ring).len(), 1);
}

#[test]
fn an_absent_survivors_last_change_is_entered_with_its_own_time() {
    let (mut ring, [mut survivor, mut successor]) = (Vec::new(), <[Backlog; 2]>::default());
    survivor.add(&ring, 0, vec![change(7, 0, 10)]);
    let found = AlarmChange { found_over: Some(JournalEntry::NORMAL), ..change(7, 0, 9_000) };
    successor.add(&ring, 0, vec![found]);
    assert_eq!(drain(&mut successor, &mut ring).len(), 1);
    drain(&mut survivor, &mut ring);
    baton_known::still_fails("an-absent-survivors-alarm-is-dated-late", "was found", || {
        assert!(ring.iter().any(|it| it.unix_ms == Some(10)), "it is dated when it was found");
    });
}

#[test]
fn every_change_of_a_long_outage_is_entered() {
    let mut backlog = Backlog::default();
    for first in (0..6_000).step_by(100) {
        backlog.add(&[], 0, (first..first + 100).map(|it| change(7, (it % 2) as u8, it)).collect());
    }
    let entered = drain(&mut backlog, &mut Vec::new()).len();
    baton_known::still_fails("a-long-outage-drops-changes-of-alarms", "are lost", || {
        assert_eq!(entered, 6_000, "the oldest are lost");
    });
}

#[test]
fn a_clock_that_goes_back_costs_a_holder_no_change() {
    let (mut ring, mut backlog) = (Vec::new(), Backlog::default());
    backlog.add(&ring, 0, (0..700).map(|it| change(7, (it % 2) as u8, 1_000 - it)).collect());
    assert_eq!(drain(&mut backlog, &mut ring).len(), 700);
}
