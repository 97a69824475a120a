//! A writer is lost around a motor's start, and the spare must tell whether that runs.

use baton_control::Trip;
use baton_sim::Device;

use super::*;

/// The motor has been told to start, and its writer's next scan will be answered with that. Nothing else that a reset moves would give one away.
fn about_to_start(seed: u64) -> Story {
    let amendments = &[
        ("T1-TE > 98", "FT > 98"),
        (r#""LV", safe = 0"#, r#""LV", safe = "hold""#),
        (r#""TV{1..2}", safe = 0"#, r#""TV{1..2}", safe = "hold""#),
    ];
    let setup = Setup { gateways: 1, amendments, ..paired() };
    let mut story = Story::of_pairs(setup, Conditions::HEALTHY, seed);
    story.order(A, &[("T1-M.CMD", 0.0)]);
    story.wait(3_000);
    story.forget();
    let command = story.world.point("T1-M.CMD");
    story.world.write_values(copy(A), &[(command, 1.0)]);
    story
}

impl Story {
    /// Goes on to the very moment at which the device has the start, so that no word of that has arrived.
    fn until_the_motor_runs(&mut self) {
        for _ in 0..20_000 {
            if self.outputs(G1)[MOTOR] == 100.0 {
                return;
            }
            self.world.run_for(Duration::from_micros(50));
        }
        panic!("it never starts");
    }

    fn motors_moves(&self) -> Vec<f32> {
        let moves = self.world.history().moves.iter();
        let own = moves.filter(|it| it.0 >= self.since && it.1 == gateway(G1) && it.2 == MOTOR);
        own.map(|it| it.3).collect()
    }

    fn motors_trip(&mut self) -> Option<Trip> {
        let point = self.world.point("T1-M.TRIP");
        Trip::of(self.world.look(copy(A), &[point]).unwrap()[0].value.unwrap())
    }

    /// The holder hears nothing more of it from this moment, even what is on its way.
    fn lose_the_writer(&mut self, seed: u64) {
        let writer = self.writer(G1);
        self.cut(&[writer], &self.copies());
        let blows = [Blow::WriterKilled, Blow::WriterFrozen, Blow::WriterCutOff];
        self.deal(blows[seed as usize % 3]);
    }
}

#[test]
fn a_motor_that_was_reset_just_after_its_dying_writers_start_stays_stopped() {
    over_seeds(24, |seed| {
        let mut story = about_to_start(seed);
        story.until_the_motor_runs();
        let writer = story.writer(G1);
        story.lose_the_writer(seed);
        story.wait(seed * 5);
        story.world.trip_watchdog(gateway(writer), Device::Pump);
        story.wait(3_000);
        assert_eq!(story.motors_moves(), [100.0, 0.0], "{seed}");
        assert!(story.motors_trip().is_some(), "{seed}: nobody is told");
        assert!(story.gap_at_devices() < ms(2_000), "{seed}: {:?}", story.gap_at_devices());
        story.end();
    });
}

#[test]
fn so_does_one_whose_reset_cuts_a_living_writer_off() {
    over_seeds(12, |seed| {
        let mut story = about_to_start(seed);
        story.until_the_motor_runs();
        let writer = story.writer(G1);
        let unheard = story.cut(&[writer], &story.copies());
        story.deal(Blow::WriterLosesDevices);
        story.world.trip_watchdog(gateway(writer), Device::Pump);
        story.wait(20 + seed * 30);
        story.heal(unheard);
        story.wait(3_000);
        assert_eq!((story.switches(), story.motors_moves()), (1, vec![100.0, 0.0]), "{seed}");
        story.end();
    });
}

#[test]
fn a_motor_that_its_dying_writer_has_started_runs_on() {
    over_seeds(12, |seed| {
        let mut story = about_to_start(seed);
        story.until_the_motor_runs();
        story.lose_the_writer(seed);
        story.wait(3_000);
        assert_eq!((story.motors_moves(), story.motors_trip()), (vec![100.0], None), "{seed}");
        story.end();
    });
}

/// The spare may read the motor as off just before the old writer's start lands.
#[test]
fn whenever_the_writer_is_lost_a_start_is_made_once_or_raises_a_trip_and_nothing_stops_the_motor() {
    let trips = over_seeds(120, |seed| {
        let mut story = about_to_start(seed % 4);
        let writer = story.writer(G1);
        // Its commands are late, so that one is often on its way.
        for _ in 0..seed / 10 {
            let held = story.clog(&[A], &[writer]);
            story.wait(9);
            story.heal(held);
            story.wait(1);
        }
        let held = story.clog(&[A], &[writer]);
        story.wait(seed % 10);
        story.lose_the_writer(seed);
        story.heal(held);
        story.wait(3_000);
        let outcome = (story.motors_moves(), story.motors_trip());
        let has_tripped = outcome == (vec![], Some(Trip::FoundStopped));
        assert!(has_tripped || outcome == (vec![100.0], None), "{seed}: {outcome:?}");
        story.end();
        has_tripped
    });
    let tripped = trips.iter().filter(|&&it| it).count();
    assert!((1..=12).contains(&tripped), "{tripped} of 120 starts were in doubt");
}

#[test]
fn a_spare_that_once_saw_a_motor_at_rest_does_not_stop_it_while_its_device_is_briefly_away() {
    over_seeds(4, |seed| {
        let mut story = about_to_start(seed);
        story.wait(1_000);
        story.order(A, &[("T1-M.CMD", 0.0)]);
        story.wait(1_000);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.restart(&[spare]);
        story.wait(5_000);
        story.forget();
        story.order(A, &[("T1-M.CMD", 1.0)]);
        story.wait(3_000);

        let away =
            [writer, spare].map(|it| story.inject(Fault::DeviceLost(gateway(it), Device::Pump)));
        story.wait(400);
        story.deal(Blow::WriterKilled);
        story.wait(400);
        for it in away {
            story.heal(it);
        }
        story.wait(2_000);
        assert_eq!(story.writer(G1), spare, "{seed}");
        assert_eq!((story.motors_moves(), story.motors_trip()), (vec![100.0], None), "{seed}");
        story.end();
    });
}

/// The motor is at rest, and its device, which takes one connection, is about to fall silent.
fn at_rest_on_one_connection(seed: u64) -> Story {
    let mut story = about_to_start(seed % 4);
    story.wait(1_000);
    story.order(A, &[("T1-M.CMD", 0.0)]);
    story.world.allow_one_connection(gateway(story.writer(G1)), Device::Pump);
    story.wait(3_000 + seed % 100);
    story.forget();
    story
}

#[test]
fn a_start_while_a_device_with_one_connection_is_briefly_silent_is_made_once_it_is_back() {
    over_seeds(120, |seed| {
        let (mut story, mut dice) =
            (at_rest_on_one_connection(seed), fastrand::Rng::with_seed(seed));
        let both = [story.writer(G1), story.spare(G1)];
        let away = both.map(|it| story.inject(Fault::DeviceLost(gateway(it), Device::Pump)));
        // In every other story the start is computed before anybody knows of the silence.
        story.wait(dice.u64(..[80, 500][seed as usize % 2]));
        let command = story.world.point("T1-M.CMD");
        story.world.write_values(copy(A), &[(command, 1.0)]);
        story.wait(dice.u64(20..1_200));
        for fault in away {
            story.heal(fault);
        }
        story.wait(3_000);
        assert_eq!((story.motors_moves(), story.motors_trip()), (vec![100.0], None), "{seed}");
        story.end();
    });
}

#[test]
fn a_motor_that_such_a_device_has_started_and_then_stopped_in_its_silence_stays_stopped() {
    over_seeds(60, |seed| {
        let (mut story, mut dice) =
            (at_rest_on_one_connection(seed), fastrand::Rng::with_seed(seed));
        let command = story.world.point("T1-M.CMD");
        story.world.write_values(copy(A), &[(command, 1.0)]);
        story.until_the_motor_runs();
        story.wait(dice.u64(..[2, 400][seed as usize % 2]));
        let both = [story.writer(G1), story.spare(G1)];
        let away = both.map(|it| story.inject(Fault::DeviceLost(gateway(it), Device::Pump)));
        story.world.trip_watchdog(gateway(both[0]), Device::Pump);
        story.wait(dice.u64(20..1_200));
        for fault in away {
            story.heal(fault);
        }
        story.wait(3_000);
        assert_eq!(story.motors_moves(), [100.0, 0.0], "{seed}");
        assert!(story.motors_trip().is_some(), "{seed}: nobody is told");
        story.end();
    });
}

/// The new writer's first commands count as written, though they have not reached that device.
#[test]
fn a_dying_writers_start_is_not_repeated_by_a_partner_that_reaches_the_device_only_later() {
    over_seeds(90, |seed| {
        let mut story = about_to_start(seed % 4);
        story.until_the_motor_runs();
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        let away = story.inject(Fault::DeviceLost(gateway(spare), Device::Pump));
        story.lose_the_writer(seed);
        story.world.trip_watchdog(gateway(writer), Device::Pump);
        story.wait(seed * 15);
        story.heal(away);
        story.wait(3_000);
        assert_eq!(story.motors_moves(), [100.0, 0.0], "{seed}");
        assert!(story.motors_trip().is_some(), "{seed}: nobody is told");
        story.end();
    });
}
