//! A live reading never gives way to a frozen one, whichever history saw more of that second.

use super::*;

const NAMES: [&str; 3] = ["AT", "BT", "CT"];

#[test]
fn after_a_split_every_history_has_each_reading_that_any_of_them_saw() {
    for sights in [[0..1, 1..3, 1..3], [0..1, 1..2, 2..3]] {
        let mut rigs = sights.map(|seen| {
            let rig = Rig::new(AMPLE);
            rig.record(0..700, &NAMES, |second, point| match second {
                550..650 if !seen.contains(&point) => FROZEN,
                _ => good(second % 100),
            });
            rig
        });
        for (one, other) in [(0, 1), (0, 2), (1, 0), (2, 1)] {
            rigs[one].mend_from(&rigs[other]);
            rigs[one].seal();
        }
        let expected = Vec::from_iter((0..700).map(|second| at(second, good(second % 100))));
        for rig in &rigs {
            for name in NAMES.iter() {
                assert_eq!(rig.ask(name, 0..700, None), expected);
            }
        }
    }
}

#[test]
fn a_restart_remembers_how_far_a_long_past_with_a_stale_point_has_been_compared() {
    let mut rig = Rig::new(AMPLE);
    for it in 0..5 {
        rig.record(it * PERIOD..it * PERIOD + 1, &NAMES, |_, _| FROZEN);
    }
    rig.store.note_compared(START + 4 * PERIOD + 1).unwrap();
    rig.restart();
    assert_eq!(rig.store.compared_until(), START + 4 * PERIOD);
}

#[test]
fn a_point_that_is_stale_everywhere_adds_no_file() {
    let rigs = [(); 2].map(|()| Rig::new(AMPLE));
    for rig in &rigs {
        rig.record(0..50, &NAMES, |second, point| if point == 0 { FROZEN } else { good(second) });
    }
    rigs[0].mend_from(&rigs[1]);
    assert_eq!(sizes_in(rigs[0].dir.path()).len(), 1);
}
