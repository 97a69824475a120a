//! An integral that is rising pauses for a bad reading, and never for a takeover.

use baton_line::Record;

use super::*;

/// The steps at which G1's valve stands still, if A is replaced so long after a command.
/// The flow reads as `meanwhile` for a cycle from then.
fn steps_that_stand(replace: fn(&mut Story), phase_ms: u64, meanwhile: f32) -> usize {
    let mut story = Story::steady(Setup { noise_percent: 0.0, ..Setup::default() }, 0);
    story.world.set_sensor("T1-FT", SETPOINT - 2.0);
    story.wait(1_000);
    story.forget();
    story.wait(300);
    story.wait_until_after_a_command(phase_ms);
    replace(&mut story);
    story.world.set_sensor("T1-FT", meanwhile);
    story.wait(100);
    story.world.set_sensor("T1-FT", SETPOINT - 2.0);
    story.wait(1_000);
    assert_eq!(story.holder_at(G1), Some(B));
    let valve = Vec::from_iter(story.log().filter_map(|(_, at, record)| match record {
        Record::Cycle { values, .. } if *at == gateway(G1) => Some(values[VALVE]),
        _ => None,
    }));
    story.end();
    valve.windows(2).filter(|it| it[1] <= it[0]).count()
}

#[test]
fn a_new_holders_first_step_stands_only_if_its_scan_was_bad() {
    let ways: [fn(&mut Story); 3] = [
        |story| story.world.hand_over(copy(A), Some(copy(B))),
        |story| _ = story.kill(&[A]),
        |story| _ = story.inject(Fault::Stall(A, None)),
    ];
    for replace in ways {
        for phase_ms in (5..100).step_by(15) {
            assert_eq!(steps_that_stand(replace, phase_ms, SETPOINT - 2.0), 0, "{phase_ms} ms");
            assert_eq!(steps_that_stand(replace, phase_ms, f32::NAN), 1, "{phase_ms} ms");
        }
    }
}
