//! What a copy saves with a stop, so that no later order can hide it from control.

use baton_sim::MOTOR;

use super::*;

#[test]
fn a_stop_that_is_saved_while_its_gateway_is_cut_off_outlasts_a_late_order() {
    for (point, halt, order) in [("T1-M.CMD", 0.0, 1.0), ("T1-M.TRIP", 1.0, 0.0)] {
        for restarted in [&[][..], &[A, B, C, G1]] {
            let amendments = &[(r#""M", safe = 0"#, r#""M", safe = "hold""#)];
            let setup = Setup { has_logic: true, amendments, ..Setup::default() };
            let mut story = Story::steady(setup, 0);
            story.world.set_sensor("T1-TE", 50.0);
            story.order(A, &[("T1-M.CMD", 1.0)]);
            story.within(500, |story| story.outputs(G1)[MOTOR] == 100.0);

            story.part(&[A, B, C], &[G1]);
            for (at, value) in [(B, halt), (C, order)] {
                story.wait(500);
                story.order(at, &[(point, value)]);
            }
            story.wait(8_000);
            story.restart(restarted);
            story.reconnect();
            story.wait(6_000);
            assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, point)), (0.0, Some(halt)));
            story.end();
        }
    }
}

#[test]
fn a_start_stands_when_the_stop_before_it_reaches_the_holder_last() {
    for halt in [("T1-M.CMD", 0.0), ("T1-M.TRIP", 1.0)] {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.set_sensor("T1-TE", 50.0);
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(1_000);

        story.inject(Fault::Delay(Links { from: vec![B], to: vec![A], only: None }, ms(400)));
        story.order(B, &[halt]);
        story.wait(30);
        story.order(C, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.wait(3_000);
        assert_eq!((story.outputs(G1)[MOTOR], story.value_at(B, "T1-M.CMD")), (100.0, Some(1.0)));
        story.end();
    }
}

#[test]
fn a_trip_that_is_saved_late_does_not_stop_the_motor_that_was_restarted_since() {
    for gap in [400, 700, 1_000, 2_300] {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.set_sensor("T1-TE", 50.0);
        story.order(B, &[("T1-M.CMD", 1.0)]);
        story.wait(1_000);

        let only = Some(Plane::Points);
        let mute = story.inject(Fault::Cut(Links { from: vec![A], to: vec![B, C], only }));
        story.world.set_sensor("T1-TE", 99.0);
        story.within(500, |story| story.outputs(G1)[MOTOR] == 0.0);
        story.world.set_sensor("T1-TE", 50.0);
        story.wait(gap);
        story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.wait(400);
        story.heal(mute);
        story.wait(3_000);
        let trip = story.value_at(B, "T1-M.TRIP");
        assert_eq!((story.outputs(G1)[MOTOR], trip), (100.0, Some(0.0)), "after {gap} ms");
        story.end();
    }
}

#[test]
fn a_start_just_after_a_stop_stands_though_its_copy_has_missed_some_scans() {
    baton_known::still_fails("a-quick-restart-is-taken-back", "it was taken back", || {
        let mut story = Story::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.set_sensor("T1-TE", 50.0);
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(1_000);

        let loss = story.cut(&[G1], &[C]);
        story.wait(350);
        for (at, command) in [(B, 0.0), (C, 1.0)] {
            let write = story.order(at, &[("T1-M.CMD", command)]);
            assert!(story.await_answer(write).saved().is_some());
        }
        story.heal(loss);
        story.wait(2_000);
        assert_eq!(story.outputs(G1)[MOTOR], 100.0, "it was taken back");
    });
}
