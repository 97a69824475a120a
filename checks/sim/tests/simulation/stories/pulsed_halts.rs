//! Control misses no saved halt, even if the next write clears it before any step.

use baton_points::Error;
use baton_sim::Answer;

use super::unsaved_halts::{START, STOP, answer_to, runs};
use super::*;

const PULSE: [(&str, f64); 2] = [("T1-RCP0001", 1.0), ("T1-RCP0001", 0.0)];
const PLAIN: &str = "interlocks = ['RCP0001 > 0.5']";
const EXPRESSION: &str = "interlocks = ['2 * RCP0001 + RCP0002 > 1']";

fn line(interlocks: &'static str) -> Story {
    let alarm = "alarms = [{ name = 'A1', when = 'RCP0001 > 0.5', on_delay_s = 0, off_delay_s = 0, text = '1' },";
    let mut amendments =
        vec![(r#"interlocks = ["T1-TE > 98"]"#, interlocks), ("alarms = [", alarm)];
    if interlocks == EXPRESSION {
        amendments.push(NO_STOPS);
    }
    let amendments = amendments.leak();
    Story::steady(Setup { has_logic: true, is_revised: true, amendments, ..Setup::default() }, 0)
}

fn running(interlocks: &'static str) -> Story {
    let mut story = line(interlocks);
    story.order(A, &[START]);
    story.within(1_000, runs);
    story
}

/// Whether the motor runs once a single step has taken all these writes, and what follows them.
fn runs_after(mut story: Story, writes: &[(&str, f64)], then: fn(&mut Story)) -> bool {
    let unheard = story.part(&[G1, G2], &[A, B, C]);
    for &write in writes {
        assert!(answer_to(&mut story, A, &[write]).saved().is_some());
    }
    then(&mut story);
    story.heal(unheard);
    story.wait(2_000);
    let runs = runs(&mut story);
    assert_eq!(story.value_at(B, PULSE[1].0), Some(0.0));
    story.end();
    runs
}

#[test]
fn an_interlock_that_is_set_and_cleared_between_two_steps_trips_its_motor() {
    for interlocks in [PLAIN, EXPRESSION, "interlocks = ['A1.ACTIVE = 1']"] {
        assert!(runs_after(running(interlocks), &PULSE[1..], |_| {}), "{interlocks}");
        assert!(!runs_after(running(interlocks), &PULSE, |_| {}), "{interlocks}");
    }
}

#[test]
fn such_an_interlock_stops_a_start_from_before_it_and_none_from_after_it() {
    assert!(!runs_after(line(PLAIN), &[START, PULSE[0], PULSE[1]], |_| {}));
    assert!(runs_after(line(PLAIN), &[PULSE[0], PULSE[1], START], |_| {}));
}

#[test]
fn such_an_interlock_counts_though_a_revision_leaves_the_holder_only_each_points_last_write() {
    let revise_twice = |story: &mut Story| {
        for number in [2, 3] {
            story.world.apply(copy(B));
            story.within(500, |it| {
                [A, B, C].iter().all(|&at| it.world.revision_at(at) == Some(number))
            });
        }
    };
    assert!(runs_after(running(PLAIN), &PULSE[1..], revise_twice));
    assert!(!runs_after(running(PLAIN), &PULSE, revise_twice));
}

#[test]
fn a_value_that_a_long_burst_has_pushed_out_is_not_taken_for_the_one_before_it() {
    let amendments = &[("T1-TE > 98", "RCP0001 > RCP0002"), NO_STOPS];
    let setup = Setup { has_logic: true, is_revised: true, amendments, ..Setup::default() };
    let mut story = Story::steady(setup, 0);
    story.order(A, &[START]);
    story.within(1_000, runs);
    let unheard = story.part(&[G1, G2], &[A, B, C]);
    assert!(answer_to(&mut story, A, &[PULSE[0], ("T1-RCP0002", 2.0)]).saved().is_some());
    for value in 3..43 {
        assert!(answer_to(&mut story, A, &[("T1-RCP0002", value.into())]).saved().is_some());
    }
    story.heal(unheard);
    story.wait(2_000);
    assert!(runs(&mut story));
    story.end();
}

/// The point that trips the motor above 0.5 also keeps one at the other gateway from starting, from 50.
fn running_beside_a_higher_limit() -> Story {
    running_beside("permissives = ['T1-RCP0001 < 50']")
}

fn running_beside(conditions: &str) -> Story {
    let unit = format!(
        "[[unit]]\nname = 'U'\ngateways = ['g2']\nactuators = [{{ name = 'M', safe = 0 }}]
         motors = [{{ actuator = 'M', {conditions} }}]\n[[copy]]"
    );
    let amendments =
        vec![(r#"interlocks = ["T1-TE > 98"]"#, PLAIN), ("[[copy]]", &*unit.leak())].leak();
    let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
    story.order(A, &[START]);
    story.within(1_000, runs);
    story
}

#[test]
fn a_halt_that_frees_another_motor_is_saved_while_only_a_copy_or_only_that_ones_gateway_is_away() {
    for away in [C, G2] {
        let mut story = running_beside_a_higher_limit();
        story.kill(&[away]);
        story.wait(5_000);
        assert!(answer_to(&mut story, B, &PULSE[..1]).saved().is_some());
        story.within(300, |it| !runs(it));
    }
}

#[test]
fn a_batch_that_sets_an_interlock_stops_its_motor_though_an_absent_gateway_has_it_too() {
    let mut story = running_beside("interlocks = ['T1-RCP0001 > 0.5']");
    story.kill(&[C, G2]);
    story.wait(5_000);
    let answer = answer_to(&mut story, B, &[(PULSE[0].0, 10.0), ("T1-RCP0002", 10.0)]);
    story.wait(300);
    assert!(answer.saved().is_some() && !runs(&mut story));
}

#[test]
fn a_halt_that_has_acted_says_so_though_the_gateway_of_a_higher_limit_is_away() {
    for (value, halts_only_here) in [(10.0, true), (60.0, false)] {
        let mut story = running_beside_a_higher_limit();
        story.plane = Some(Plane::Points);
        story.part(&[A], &[B]);
        story.kill(&[C, G2]);
        story.wait(5_000);
        let answer = answer_to(&mut story, B, &[(PULSE[0].0, value)]);
        let error = if halts_only_here { Error::HaltedUnsaved } else { Error::NoMajority };
        assert_eq!((answer, runs(&mut story)), (Answer::Failed(error), false));
    }
}

#[test]
fn a_halt_acts_at_once_and_is_saved_though_its_write_could_lift_another_at_an_absent_gateway() {
    for write in [&[(PULSE[0].0, 10.0)][..], &[STOP, (PULSE[1].0, 0.25)]] {
        let mut story = running_beside_a_higher_limit();
        story.kill(&[C, G2]);
        story.wait(5_000);
        let values = Vec::from_iter(write.iter().map(|it| (story.world.point(it.0), it.1)));
        let call = story.world.write_audited(copy(B), &values);
        story.within(300, |it| !runs(it));
        assert!(story.await_answer(call).saved().is_some());
        story.start(&[C, G2]);
        story.wait(6_000);
        assert_eq!((runs(&mut story), story.value_at(C, write[0].0)), (false, Some(write[0].1)));
        story.end();
    }
}

#[test]
fn a_write_that_could_lift_a_halt_is_saved_while_its_gateway_and_a_copy_are_away() {
    let mut story = line(PLAIN);
    story.kill(&[C, G1]);
    story.wait(5_000);
    for write in PULSE {
        assert!(answer_to(&mut story, B, &[write]).saved().is_some());
    }
    story.start(&[C, G1]);
    story.wait(6_000);
    story.assert_in_use(&[A, B, C], PULSE[1].0, 0.0);
}
