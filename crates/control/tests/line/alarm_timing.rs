//! An alarm keeps its own time, through a flood of others and through a blackout.

use baton_control::AlarmState::{self, Acknowledged, Normal, Returned, Unacknowledged};

use crate::rig::Rig;

fn last_state(rig: &Rig) -> AlarmState {
    rig.panel().state(rig.line.alarms.last().unwrap())
}

#[test]
fn an_alarm_ends_in_the_same_state_with_a_flood_as_without() {
    let stories = [
        (50.0, 99.0, 3.0, Returned),
        (50.0, 99.0, 0.8, Normal),
        (50.0, f32::NAN, 4.0, Returned),
        (50.0, f32::NAN, 1.5, Normal),
        (99.0, 50.0, 3.0, Unacknowledged),
        (99.0, 50.0, 0.8, Acknowledged),
    ];
    for (usual, passing, seconds, expected) in stories {
        for air in [50.0, 0.0] {
            let mut rig = Rig::unit(
                "[[unit]]\nname = 'U{0001..4000}'\ngateways = ['g1']
                 alarms = [{ name = 'XA', when = 'T-S1 < 10', text = 'No air' }]
                 [[unit]]\nname = 'Z'\ngateways = ['g1']
                 alarms = [{ name = 'PAH', when = 'T-S2 > 90', off_delay_s = 1, text = 'High' }]",
            );
            rig.force("T-S2", usual);
            rig.run(3.0);
            rig.set("Z-PAH.ACKED", 1.0);
            for (sensor, reading, seconds) in
                [("T-S1", air, 2.5), ("T-S2", passing, seconds), ("T-S2", usual, 40.0)]
            {
                rig.force(sensor, reading);
                rig.run(seconds);
            }
            assert_eq!(last_state(&rig), expected, "{passing} for {seconds} s, with air at {air}");
        }
    }
}

#[test]
fn after_a_blackout_a_delay_counts_as_over_at_the_first_good_reading() {
    for silent_s in [0.0, 1.0, 30.0] {
        for (first, expected) in [(99.0, Unacknowledged), (50.0, Normal)] {
            let mut rig = Rig::unit(
                "alarms = [{ name = 'TAH', when = 'S1 > 90', on_delay_s = 600, text = 'Hot' }]",
            );
            rig.force("T-S1", f32::NAN);
            rig.restart();
            rig.run(silent_s);
            for reading in [first, f32::NAN, 99.0] {
                rig.force("T-S1", reading);
                rig.run(1.0);
            }
            assert_eq!(last_state(&rig), expected, "{first} after {silent_s} s");
        }
    }
}

#[test]
fn the_timers_of_alarms_with_scattered_limits_fit_a_few_datagrams() {
    let mut random = fastrand::Rng::with_seed(1);
    let alarm =
        |n| format!("{{ name = 'A{n}', when = 'S1 > {}', text = 'High' }},", random.u8(51..99));
    let mut rig = Rig::unit(&format!("alarms = [{}]", String::from_iter((0..4_000).map(alarm))));
    let patch = |_| {
        rig.force("T-S1", random.u8(50..100).into());
        rig.run(0.1);
        rig.patch_bytes[0]
    };
    let largest = (0..200).map(patch).max().unwrap();
    println!("{largest} bytes at most");
    assert!(largest < 3_500);
}

#[test]
fn a_flood_clears_after_one_delay() {
    let flood = "[[unit]]\nname = 'U{0001..1000}'\ngateways = ['g1']
                 alarms = [{ name = 'XA', when = 'T-S1 < 10', off_delay_s = 60, text = 'No air' }]";
    let mut rig = Rig::unit(flood);
    for (air, expected) in [(0.0, Unacknowledged), (50.0, Returned)] {
        rig.force("T-S1", air);
        rig.run(100.0);
        let others = rig.line.alarms.iter().filter(|it| rig.panel().state(it) != expected);
        assert_eq!(others.count(), 0, "with air at {air}");
    }
}
