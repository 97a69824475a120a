use baton_control::AlarmState::{Acknowledged, Normal, Returned, Unacknowledged};
use baton_model::Priority;

use super::*;

const NOW: u64 = 1_000_000;

fn seen(name: &str, state: AlarmState, unix_ms: u64) -> AlarmChange {
    let wording = Wording {
        name: name.into(),
        text: "Hot".into(),
        priority: Priority::High,
        unit: "°C".into(),
    };
    AlarmChange {
        wording: wording.into(),
        state: state as u8,
        unix_ms: Some(unix_ms),
        value: Some(95.0),
        words: None,
        is_forced: false,
        is_found: false,
        after_entry: Some(unix_ms / 10),
        is_at_rest: state == if is_trip(name) { Returned } else { Normal },
    }
}

fn found(name: &str, state: AlarmState, unix_ms: u64) -> AlarmChange {
    AlarmChange { is_found: true, ..seen(name, state, unix_ms) }
}

fn learn(journal: &mut Journal, records: &[Record]) {
    for record in records {
        journal.learn(record, NOW);
    }
}

/// Oldest first.
fn told(journal: &Journal) -> Vec<(u64, AlarmState, bool)> {
    let rows = journal.rows().into_iter().rev();
    rows.map(|row| (row.unix_ms.unwrap(), row.change.state, row.change.found)).collect()
}

#[test]
fn every_change_of_a_long_outage_is_recorded() {
    let mut journal = Journal::default();
    let changes =
        (1..=6_000).map(|nth| seen("T-HI", [Returned, Unacknowledged][nth as usize % 2], nth));
    let records = journal.enter(changes.collect(), NOW);
    assert!(records.iter().map(|record| record.number).eq(1..=6_000));
    assert!(journal.rows().iter().map(|row| row.sequence).eq((5_501..=6_000).rev()));
}

#[test]
fn an_absent_survivors_last_change_keeps_its_own_time_beside_what_the_next_holder_found() {
    let [mut survivor, mut successor] = <[Journal; 2]>::default();
    let own = survivor.enter(vec![seen("T-HI", Unacknowledged, 10)], NOW);
    assert_eq!(successor.enter(vec![found("T-HI", Unacknowledged, 9_000)], NOW), []);
    assert_eq!(successor.settle(NOW)[0].text, "raised: Hot (found so)");
    learn(&mut successor, &own);
    assert_eq!(told(&successor), [(10, Unacknowledged, false), (9_000, Unacknowledged, true)]);
    assert!(successor.rows().iter().all(|row| row.text == "Hot" && row.change.unit == "°C"));
}

#[test]
fn what_is_found_as_recorded_is_no_change_however_long_ago_that_was() {
    let [mut first, mut second] = <[Journal; 2]>::default();
    let mut records = first.enter(vec![seen("T-OLD", Acknowledged, 1)], NOW);
    let chatter = (2..900).map(|nth| seen("T-HI", [Unacknowledged, Normal][nth as usize % 2], nth));
    records.extend(first.enter(chatter.collect(), NOW));
    let all =
        [("T-OLD", Acknowledged), ("T-HI", Normal), ("T-NEW", Normal), ("SYS-TRIP-P", Returned)];
    second.enter(all.map(|(tag, state)| found(tag, state, 5_000)).into(), NOW);
    learn(&mut second, &records);
    assert_eq!(second.settle(NOW), []);
}

#[test]
fn a_change_follows_what_was_found_though_the_last_holders_clock_was_ahead() {
    let [mut first, mut second] = <[Journal; 2]>::default();
    learn(&mut second, &first.enter(vec![seen("T-HI", Unacknowledged, NOW)], NOW));
    let changes = vec![found("T-HI", Returned, NOW - 900), seen("T-HI", Normal, NOW - 800)];
    learn(&mut first, &second.enter(changes, NOW - 800));
    let states = Vec::from_iter(told(&first).into_iter().map(|(_, state, _)| state));
    assert_eq!(states, [Unacknowledged, Returned, Normal]);
}

#[test]
fn a_record_from_the_future_hides_no_later_one_and_is_shown_once() {
    let [mut fast, mut sound] = <[Journal; 2]>::default();
    let future = fast.enter(vec![seen("T-HI", Unacknowledged, NOW * 9)], NOW * 9);
    learn(&mut sound, &future);
    sound.enter(vec![seen("T-HI", Returned, NOW)], NOW);
    learn(&mut sound, &future);
    assert_eq!(told(&sound), [(NOW * 9, Unacknowledged, false), (NOW, Returned, false)]);
}

#[test]
fn a_trip_is_listed_before_the_alarms_of_its_cycle() {
    let changes = ["T-HI", "SYS-TRIP-P"].map(|tag| seen(tag, Unacknowledged, 7));
    let mut journal = Journal::default();
    let records = journal.enter(changes.into(), NOW);
    assert!(records[1].place() < records[0].place());
    assert_eq!((journal.rows().len(), journal.tripped_at("SYS-TRIP-P")), (1, Some(7)));
}

#[test]
fn the_journal_is_the_same_in_whatever_order_and_however_often_its_records_come() {
    for seed in 1..=20_u64 {
        let mut state = seed;
        let mut draw = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % below
        };
        let [mut holder, mut other] = <[Journal; 2]>::default();
        let changes = (1..700).map(|nth| {
            let state = AlarmState::from_repr(draw(6)).unwrap();
            seen(["T-A", "T-B", "T-C"][draw(3)], state, 1 + nth / 3)
        });
        let mut records = holder.enter(changes.collect(), NOW);
        records.extend(records.clone());
        while !records.is_empty() {
            other.learn(&records.swap_remove(draw(records.len())), NOW);
        }
        assert_eq!(other.rows(), holder.rows(), "seed {seed}");
        for tag in ["T-A", "T-B", "T-C"] {
            other.enter(vec![found(tag, holder.last[tag].state, 900)], NOW);
        }
        assert_eq!(other.settle(NOW), [], "seed {seed}");
    }
}

#[test]
fn a_raising_stands_until_a_later_change_is_seen_and_not_merely_found() {
    let mut journal = Journal::default();
    journal.enter(["T-A", "T-B"].map(|tag| seen(tag, Unacknowledged, 70)).into(), NOW);
    journal.enter(vec![found("T-A", Acknowledged, 90), seen("T-B", Acknowledged, 90)], NOW);
    journal.settle(NOW);
    assert_eq!(journal.raisings(), [("T-A".into(), 7)].into());
}
