//! Alarms. The one used here is raised after 1 s above 500 kPa, and clears after 5 s below 488.

use baton_control::AlarmState::{
    self, Acknowledged, Normal, Returned, Shelved, Suppressed, Unacknowledged,
};
use baton_model::Priority;

use crate::rig::{Rig, assert_near};

const ALARM: &str = "R01-PAH204";
const MINUTE_H: f64 = 1.0 / 60.0;

fn state_of(rig: &Rig, name: &str) -> AlarmState {
    rig.panel().alarms().iter().find(|row| row.name == name).map_or(Normal, |row| row.state)
}

fn after(rig: &mut Rig, seconds: f64, kpa: f32) -> AlarmState {
    rig.force("R01-PT204", kpa);
    rig.run(seconds);
    state_of(rig, ALARM)
}

/// The journal's entries for the alarm, oldest first.
fn history(rig: &Rig) -> Vec<AlarmState> {
    let entries = rig.entries.iter().filter(|entry| entry.wording.name == ALARM);
    entries.map(|entry| AlarmState::from_repr(entry.state.into()).unwrap()).collect()
}

#[test]
fn delays_and_the_deadband_keep_it_from_chattering() {
    let mut rig = Rig::new();
    for _ in 0..10 {
        assert_eq!((after(&mut rig, 0.8, 510.0), after(&mut rig, 0.1, 480.0)), (Normal, Normal));
    }
    assert_eq!(after(&mut rig, 1.2, 510.0), Unacknowledged);
    assert_eq!(after(&mut rig, 60.0, 490.0), Unacknowledged);
    assert_eq!(after(&mut rig, 4.8, 480.0), Unacknowledged);
    assert_eq!(after(&mut rig, 0.4, 480.0), Returned);
}

#[test]
fn a_dip_into_the_deadband_does_not_start_the_delay_again() {
    let mut rig = Rig::new();
    assert_eq!((after(&mut rig, 0.8, 510.0), after(&mut rig, 0.1, 499.0)), (Normal, Normal));
    assert_eq!(after(&mut rig, 0.4, 510.0), Unacknowledged);
}

#[test]
fn a_value_that_stays_in_the_deadband_after_a_spike_raises_nothing() {
    let mut rig = Rig::new();
    assert_eq!((after(&mut rig, 0.3, 510.0), after(&mut rig, 30.0, 499.0)), (Normal, Normal));
}

#[test]
fn it_is_normal_only_once_it_has_both_cleared_and_been_acknowledged() {
    let mut rig = Rig::new();
    after(&mut rig, 2.0, 510.0);
    rig.set("R01-PAH204.ACKED", 1.0);
    after(&mut rig, 6.0, 300.0);
    after(&mut rig, 2.0, 510.0);
    after(&mut rig, 6.0, 300.0);
    rig.set("R01-PAH204.ACKED", 1.0);
    rig.run(0.1);
    assert_eq!(
        history(&rig),
        [Unacknowledged, Acknowledged, Normal, Unacknowledged, Returned, Normal]
    );
}

#[test]
fn no_successor_raises_it_again_or_forgets_it() {
    // An order that its gateway has not carried out before it restarts is taken back.
    for (succeed, seen_for_s) in [(Rig::take_over as fn(&mut Rig), 0.0), (Rig::restart, 0.1)] {
        let mut rig = Rig::new();
        after(&mut rig, 2.0, 510.0);
        succeed(&mut rig);
        assert_eq!(after(&mut rig, 10.0, 510.0), Unacknowledged);
        rig.set("R01-PAH204.ACKED", 1.0);
        rig.run(seen_for_s);
        succeed(&mut rig);
        assert_eq!(after(&mut rig, 10.0, 495.0), Acknowledged);
        assert_eq!(history(&rig), [Unacknowledged, Acknowledged]);
    }
}

#[test]
fn a_shelf_expires_and_the_alarm_asks_for_attention_again() {
    let mut rig = Rig::new();
    after(&mut rig, 2.0, 510.0);
    rig.set("R01-PAH204.SHELVE", MINUTE_H);
    assert_eq!(after(&mut rig, 59.5, 510.0), Shelved);
    assert_eq!(after(&mut rig, 1.0, 510.0), Unacknowledged);
    rig.set("R01-PAH204.SHELVE", 1.0);
    rig.run(1.0);
    rig.set("R01-PAH204.SHELVE", 0.0);
    rig.restart();
    assert_eq!(after(&mut rig, 0.1, 510.0), Unacknowledged);
}

#[test]
fn a_shelf_survives_successors_who_can_shorten_it_but_not_prolong_it() {
    let mut rig = Rig::new();
    rig.set("R01-PAH204.SHELVE", 5.0 * MINUTE_H);
    for succeed in [Rig::take_over, Rig::restart, Rig::restart] {
        rig.run(65.0);
        succeed(&mut rig);
    }
    assert_near(rig.panel().alarms()[0].shelf_left_h * 3600.0, 90.0, 15.0);
    assert_eq!(after(&mut rig, 75.0, 300.0), Shelved);
    assert_eq!(after(&mut rig, 30.0, 300.0), Normal);
}

#[test]
fn shelving_again_starts_the_time_again() {
    let mut rig = Rig::new();
    for _ in 0..3 {
        rig.set("R01-PAH204.SHELVE", MINUTE_H);
        assert_eq!(after(&mut rig, 55.0, 510.0), Shelved);
    }
    assert_eq!(history(&rig), [Shelved]);
}

#[test]
fn an_alarm_that_means_nothing_now_is_suppressed() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MODE", 0.0);
    rig.force("R01-FT101", 0.0);
    rig.run(20.0);
    assert_eq!(state_of(&rig, "R01-FAL101"), Suppressed);
    rig.set("R01-FIC101.MODE", 1.0);
    rig.run(11.0);
    assert_eq!(state_of(&rig, "R01-FAL101"), Unacknowledged);
}

#[test]
fn a_failed_sensor_raises_its_alarm() {
    let mut rig = Rig::new();
    assert_eq!(after(&mut rig, 1.5, f32::NAN), Normal);
    assert_eq!(after(&mut rig, 2.0, f32::NAN), Unacknowledged);
    assert_eq!(rig.entries.last().unwrap().value, None);
}

#[test]
fn the_list_puts_the_unacknowledged_first_and_then_the_urgent() {
    let mut rig = Rig::new();
    for (sensor, reading) in [("R01-LT105", 1.0), ("R01-PT204", 510.0), ("R02-TT201", 99.0)] {
        rig.force(sensor, reading);
    }
    rig.run(2.0);
    rig.set("R02-TAH201.ACKED", 1.0);
    let list: Vec<_> = rig.panel().alarms().iter().map(|row| (row.name, row.priority)).collect();
    assert_eq!(
        list,
        [(ALARM, Priority::Medium), ("R01-LAL105", Priority::Low), ("R02-TAH201", Priority::High)]
    );
}

#[test]
fn each_change_is_noted_once_and_in_order_across_restarts() {
    let mut rig = Rig::new();
    for round in 0..300 {
        after(&mut rig, 1.5, 501.0 + round as f32 / 4.0);
        rig.restart();
        after(&mut rig, 5.5, 300.0);
    }
    assert_eq!(history(&rig), [Unacknowledged, Returned].repeat(300));
    assert!(rig.entries.is_sorted_by(|older, newer| older.unix_ms <= newer.unix_ms));
    let raising = &rig.entries[rig.entries.len() - 2];
    assert_eq!((raising.value, &*raising.wording.unit), (Some(575.75), "kPa"));
}

#[test]
fn a_new_holder_neither_loses_nor_doubles_an_alarm() {
    for change_holder in [Rig::take_over, Rig::restart] {
        let mut rig = Rig::new();
        rig.force("R02-PT204", 510.0);
        rig.run(5.0);
        // One alarm has stood for a while. Another rises with the first step.
        rig.force("R03-PT204", 510.0);
        rig.run(1.0);
        change_holder(&mut rig);
        rig.run(1.0);
        let entries = |name| rig.entries.iter().filter(|it| it.wording.name == name).count();
        assert_eq!(["R02-PAH204", "R03-PAH204"].map(entries), [1, 1]);
    }
}

#[test]
fn an_expressions_entry_says_in_words_whether_it_held() {
    let mut rig =
        Rig::unit("alarms = [{ name = 'BOTH', when = 'S1 > 80 AND S2 > 80', text = 'High' }]");
    rig.run(1.0);
    rig.force("T-S1", 90.0);
    rig.force("T-S2", 90.0);
    rig.run(3.0);
    let entry = rig.entries.last().unwrap();
    assert_eq!((entry.value, entry.words.as_deref()), (None, Some("S1 > 80 AND S2 > 80 is true")));
}

#[test]
fn a_raising_says_that_a_bad_reading_has_caused_it_and_a_true_one_does_not() {
    for (reading, text) in [(f32::NAN, "High (its reading is bad)"), (90.0, "High")] {
        for when in ["S1 > 80", "S1 + S2 > 80"] {
            let mut rig =
                Rig::unit(&format!("alarms = [{{ name = 'HI', when = '{when}', text = 'High' }}]"));
            rig.force("T-S1", 1.0);
            rig.force("T-S2", 1.0);
            rig.run(10.0);
            rig.force("T-S1", reading);
            rig.run(6.0);
            assert_eq!(rig.entries.last().unwrap().wording.text, text, "{when}");
        }
    }
}

#[test]
fn a_shelving_that_control_never_saw_is_taken_back_by_an_approximate_start() {
    let mut rig = Rig::new();
    after(&mut rig, 2.0, 510.0);
    rig.set("R01-PAH204.SHELVE", 1.0);
    rig.restart();
    assert_eq!(after(&mut rig, 1.0, 510.0), Unacknowledged);
}

#[test]
fn an_approximate_start_takes_back_an_acknowledgement_or_a_shelfs_new_length_unless_carried_out() {
    let orders = [
        (0.0, "R01-PAH204.ACKED", 0.0, 1.0),
        (1.0, "R01-PAH204.SHELVE", 1.0, 24.0),
        (1.0, "R01-PAH204.SHELVE", 1.0, 0.5),
    ];
    for (shelf_h, point, old, new) in orders {
        // Without its gateway's log nothing shows that a saved order was not carried out.
        let cases = [(0.0, old, false), (0.1, new, false), (0.0, new, true), (0.1, new, true)];
        for (seen_for_s, kept, is_log_lost) in cases {
            let mut rig = Rig::new();
            rig.set("R01-PAH204.SHELVE", shelf_h);
            after(&mut rig, 2.0, 510.0);
            rig.set(point, new);
            rig.run(seen_for_s);
            if is_log_lost {
                rig.lose_logs();
            }
            rig.restart();
            after(&mut rig, 1.0, 510.0);
            assert_eq!(rig.get(point), kept, "{point} = {new}, seen for {seen_for_s} s");
        }
    }
}

/// Control carries out an order to an alarm that is raised, and cannot save that it has.
fn after_an_unsaved_reply(point: &str, value: f64) -> Rig {
    let mut rig = Rig::new();
    after(&mut rig, 2.0, 510.0);
    rig.loses_saves = true;
    rig.set(point, value);
    rig.run(0.1);
    rig
}

fn after_a_restart(mut rig: Rig, point: &str) -> f64 {
    rig.loses_saves = false;
    rig.restart();
    after(&mut rig, 1.0, 510.0);
    rig.get(point)
}

#[test]
fn an_acknowledgement_or_a_shelf_that_was_carried_out_stands_though_control_could_not_save_that() {
    for (point, value) in [("R01-PAH204.ACKED", 1.0), ("R01-PAH204.SHELVE", 0.1)] {
        assert_eq!(after_a_restart(after_an_unsaved_reply(point, value), point), value);
    }
}

#[test]
fn an_unsaved_acknowledgement_does_not_stand_for_an_alarm_that_has_been_raised_again_since() {
    let mut rig = after_an_unsaved_reply("R01-PAH204.ACKED", 1.0);
    after(&mut rig, 10.0, 300.0);
    after(&mut rig, 2.0, 510.0);
    assert_eq!(after_a_restart(rig, "R01-PAH204.ACKED"), 0.0);
}

#[test]
fn an_acknowledgement_stands_though_its_gateways_log_has_lost_its_end_too() {
    let mut rig = after_an_unsaved_reply("R01-PAH204.ACKED", 1.0);
    rig.lose_logs();
    let acknowledged = after_a_restart(rig, "R01-PAH204.ACKED");
    assert!(acknowledged == 1.0, "it was taken back");
}

// Limit: an-unsaved-alarm-is-forgotten
#[test]
fn an_alarm_whose_second_raising_left_no_trace_stays_acknowledged() {
    let [acknowledged, mut raised_again] =
        [(); 2].map(|()| after_an_unsaved_reply("R01-PAH204.ACKED", 1.0));
    after(&mut raised_again, 10.0, 300.0);
    after(&mut raised_again, 2.0, 510.0);
    for field in ["ACKED", "TAKEN", "SHELVE", "SHELVED"] {
        let point = format!("R01-PAH204.{field}");
        assert_eq!(acknowledged.get(&point), raised_again.get(&point), "{point}");
    }
    raised_again.lose_logs();
    assert_eq!(after_a_restart(raised_again, "R01-PAH204.ACKED"), 1.0);
}

#[test]
fn an_earlier_release_keeps_its_acknowledgements_and_shelves() {
    const ALARM: &str = "alarms = [{ name = 'A', when = 'S1 > 40', text = 'High' }]";
    for (point, state) in [("T-A.ACKED", Acknowledged), ("T-A.SHELVE", Shelved)] {
        let mut earlier = Rig::unit(ALARM);
        earlier.run(1.0);
        earlier.set(point, 1.0);
        earlier.run(1.0);
        let mut upgraded = Rig::unit(ALARM);
        upgraded.start_on_the_disks_of(&earlier, |name| name != "T-A.TAKEN");
        upgraded.run(2.0);
        assert_eq!(upgraded.panel().alarms()[0].state, state);
    }
}

#[test]
fn no_value_that_a_client_may_write_upsets_control_or_the_panel() {
    let mut rig = Rig::new();
    let written = rig.line.catalog.range_of(baton_model::PointKind::Written);
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..300 {
        for _ in 0..500 {
            let id = baton_model::PointId(random.u32(written.clone()));
            let (min, max) = rig.line.catalog.span(id);
            rig.write(id, [min, max, min + (max - min) * random.f64()][random.usize(..3)]);
        }
        rig.run(0.3);
        [Rig::take_over, Rig::restart][round % 2](&mut rig);
        rig.run(0.3);
        let panel = rig.panel();
        assert!(rig.outputs().iter().all(|output| (0.0..=100.0).contains(output)));
        assert!(rig.line.motors.iter().all(|motor| panel.motor(motor).state.is_some()));
    }
}

#[test]
fn its_deadband_and_delays_can_be_written_while_it_runs() {
    let mut rig = Rig::unit(
        "alarms = [{ name = 'A', when = 'S1 > 60', deadband = 1, on_delay_s = 0, off_delay_s = 0, text = 'High' }]",
    );
    rig.set_together(&[("T-A.DEADBAND", 5.0), ("T-A.ONDELAY", 3.0), ("T-A.OFFDELAY", 2.0)], 0.0);
    for (reading, seconds, active) in
        [(61.0, 2.9, 0.0), (61.0, 0.3, 1.0), (56.0, 9.0, 1.0), (54.0, 1.9, 1.0), (54.0, 0.3, 0.0)]
    {
        rig.force("T-S1", reading);
        rig.run(seconds);
        assert_eq!(rig.get("T-A.ACTIVE"), active, "after {seconds} s at {reading}");
    }
}
