//! A write that comes a while after its client gave it is dated by then.

use super::tables::{keyed, with_unit};
use super::*;

#[test]
fn a_start_that_was_given_before_a_stop_does_not_undo_it_whoever_leads_by_then() {
    for (is_stopped, is_led_anew) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut trio =
            with_unit("actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M' }]");
        let [command, trip] = ["U-M.CMD", "U-M.TRIP"].map(|it| trio.line.catalog.find(it).unwrap());
        let [leader, other, at] = trio.roles();
        trio.write(other, vec![(command, 0.0)]).unwrap();
        trio.run(300);
        let given = Some(trio.now.local);
        trio.run(300);
        if is_stopped {
            trio.write(other, vec![(trip, 1.0)]).unwrap();
        }
        trio.copies[leader].is_cut_off = is_led_anew;
        trio.run(3_000);
        let answer = trio.write(at, Write { given, ..vec![(command, 1.0)].into() });
        assert_eq!(answer.err(), is_stopped.then_some(Error::Halted(command)), "{is_led_anew}");
    }
}

#[test]
fn a_repeat_replaces_what_was_saved_before_its_first_try_and_nothing_later() {
    for is_replaced in [false, true] {
        let mut trio = Trio::serving();
        trio.run(300);
        trio.save(A, 1.0);
        let given = Some(trio.now.local);
        trio.run(300);
        if is_replaced {
            trio.save(A, 3.0);
        }
        let refusal = is_replaced.then_some(Error::Condition(POINT));
        assert_eq!(trio.write(B, Write { given, ..keyed(2.0) }).err(), refusal);
        assert_eq!(trio.write(C, keyed(2.0)).err(), refusal, "the first try comes last");
    }
}

#[test]
fn a_copy_that_has_started_since_the_first_try_leaves_the_repeat_to_another() {
    let mut trio = Trio::serving();
    trio.run(300);
    let write = Write { given: Some(trio.now.local), ..keyed(2.0) };
    trio.run(300);
    trio.restart(B);
    trio.run(5_000);
    trio.save(B, 1.0);
    assert_eq!(trio.begin(B, write.clone()), Err(Error::CatchingUp));
    trio.run(6_000);
    assert_eq!(trio.write(B, write), Err(Error::Condition(POINT)), "it is not put off for ever");
}

#[test]
fn a_repeat_at_a_survivor_replaces_nothing_that_it_has_taken_since_the_first_try() {
    for is_replaced in [false, true] {
        let mut trio = Trio::serving();
        trio.survive(C);
        trio.write(C, vec![(POINT, 1.0)]).unwrap();
        let write = Write { given: Some(trio.now.local), ..keyed(2.0) };
        trio.run(300);
        trio.write(C, vec![(if is_replaced { POINT } else { OTHER }, 3.0)]).unwrap();
        let refusal = is_replaced.then_some(Error::Condition(POINT));
        for _ in 0..2 {
            assert_eq!(trio.write(C, write.clone()).err(), refusal);
            trio.run(300);
        }
        assert_eq!(trio.read(C, POINT).unsaved, Some(if is_replaced { 3.0 } else { 2.0 }));
    }
}

#[test]
fn a_repeat_lifts_no_stop_that_has_followed_its_first_try_however_closely() {
    for phase in (0..100).step_by(10) {
        let mut trio = with_unit(
            "points = [{ name = 'H', span = [0, 100] }]\nactuators = [{ name = 'V', safe = 0, follows = 'H' }]",
        );
        let hand = trio.line.catalog.find("U-H").unwrap();
        trio.run(300 + phase);
        let given = Some(trio.now.local);
        trio.write(A, vec![(hand, 0.0)]).unwrap();
        trio.run(500);
        let answer = trio.write(A, Write { given, ..vec![(hand, 80.0)].into() });
        assert_eq!(answer.err(), Some(Error::Condition(hand)), "{phase}");
    }
}
