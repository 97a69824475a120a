//! Which writes wait for others on a busy host.

use super::tables::{with_points, with_unit};
use super::*;

#[test]
fn a_setting_waits_for_the_beat_and_a_stop_or_a_start_does_not() {
    let mut trio = with_unit(
        "actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]\n\
         points = [{ name = 'SET', span = [0, 1000] }]",
    );
    let [command, setting] = ["U-M.CMD", "U-SET"].map(|it| trio.line.catalog.find(it).unwrap());
    for at in [A, B] {
        trio.copies[at].replica.set_host_busy(true);
    }
    let mut gathered = 0;
    for nth in 0..300 {
        let at = nth % 3;
        let ticket = trio.begin(at, vec![(setting, nth as f64)]).unwrap();
        trio.run(21);
        if nth % 10 > 0 || !trio.copies[at].replica.is_gathered(ticket) {
            continue;
        }
        gathered += 1;
        let order = trio.begin(at, vec![(command, (gathered % 2).into())]).unwrap();
        assert!(!trio.copies[at].replica.is_gathered(order));
        trio.run(21);
        assert!(trio.answer(at, order).is_some());
    }
    assert!(gathered > 20);
}

#[test]
fn one_busy_host_of_three_makes_no_write_wait() {
    let mut trio = with_points(1);
    trio.copies[A].replica.set_host_busy(true);
    for nth in 0..300 {
        let ticket = trio.begin(nth % 3, vec![(POINT, nth as f64)]).unwrap();
        assert!(!trio.copies[nth % 3].replica.is_gathered(ticket));
        trio.run(21);
    }
}
