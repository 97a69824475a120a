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
