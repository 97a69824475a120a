//! A writer whose machine is paused with its clock, while a command is on its way to it.

use super::*;

/// What the judge finds once it has been replaced, and has gone on. It hears nothing of the switch at first.
fn violations_after_a_pause_at(phase_ms: u64, stops_its_clock: bool) -> Vec<String> {
    let mut story = doses::one_pair(0);
    let (writer, spare) = (story.writer(G1), story.spare(G1));
    story.wait(phase_ms);
    let on_its_way = story.clog(&[A, B, C], &[writer]);
    story.wait(10);
    let mut pause = story.inject(Fault::Stall(writer, None));
    if stops_its_clock {
        pause.extend(story.inject(Fault::ClockRate(writer, -100)));
    }
    story.heal(on_its_way);
    story.wait(10);
    let unheard = story.cut(&[A, B, C], &[writer]);
    story.wait(3_000);
    assert_eq!(story.writer(G1), spare);
    story.heal(pause);
    story.wait(200);
    story.heal(unheard);
    story.wait(2_000);
    story.world.verdict().violations
}

fn violations_after_a_pause(stops_its_clock: bool) -> Vec<String> {
    (0..100).step_by(10).flat_map(|it| violations_after_a_pause_at(it, stops_its_clock)).collect()
}

#[test]
fn a_replaced_writer_refuses_the_command_that_waited_through_its_pause() {
    assert_eq!(violations_after_a_pause(false), [""; 0]);
}

#[test]
fn it_does_so_even_if_its_clock_stood_still() {
    baton_known::still_fails("a-paused-writer-obeys-an-old-command", "and forgets", || {
        let violations = violations_after_a_pause(true);
        assert!(violations.is_empty(), "{violations:?}");
    });
}
