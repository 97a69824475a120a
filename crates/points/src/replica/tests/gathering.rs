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

#[test]
fn a_write_that_somebody_awaits_goes_at_once_amid_a_stream_that_waits_one_cycle_or_two() {
    for (is_short_of_cores, longest_ms) in [(false, 147), (true, 252)] {
        let mut trio = with_points(1);
        for at in [A, B] {
            trio.copies[at].replica.set_host_busy(true);
            trio.copies[at].replica.set_short_of_cores(is_short_of_cores);
        }
        let (mut stream, mut gathered) = (Vec::new(), 0);
        for nth in 0..300 {
            let (at, is_awaited) = (nth % 3, nth % 25 == 0);
            let write = Write { is_awaited, ..vec![(POINT, nth as f64)].into() };
            let ticket = trio.begin(at, write).unwrap();
            gathered += usize::from(trio.copies[at].replica.is_gathered(ticket));
            stream.push((at, ticket));
            trio.run(21);
            assert!(!is_awaited || trio.answer(at, ticket).is_some(), "{nth} has waited");
            if let Some(oldest) = stream.len().checked_sub(longest_ms / 21 + 1) {
                let (at, ticket) = stream[oldest];
                assert!(trio.answer(at, ticket).is_some_and(|it| it.is_ok()), "{oldest} is late");
            }
        }
        assert!(gathered > 150, "{gathered}");
    }
}
