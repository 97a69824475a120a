//! Doses behind a pair. The judge sees to it that none is reopened, or said to have run longer than it did.

use baton_model::{Cut, Outcome};
use baton_sim::{Answer, PUMP};

use super::*;

impl Story {
    /// Asks for a dose at G1's pump, and waits until it is open.
    fn open_pump(&mut self, number: u32, duration: Duration) {
        self.world.dose_for(copy(B), gateway(G1), number, duration);
        self.within(5_000, |story| story.world.outputs(gateway(G1))[PUMP] == 100.0);
    }

    /// Asks again until there is a last word.
    fn ending_of(&mut self, number: u32, duration: Duration) -> Outcome {
        for _ in 0..100 {
            let call = self.world.dose_for(copy(C), gateway(G1), number, duration);
            self.wait(100);
            if let Some(Answer::Acted(Some(outcome))) = self.world.answer(call)
                && outcome.is_final()
            {
                return outcome;
            }
        }
        panic!("dose {number} has no outcome")
    }

    fn pump_times(&self) -> Vec<Duration> {
        self.world.doses_at_devices(gateway(G1))
    }
}

#[test]
fn a_dose_runs_for_its_time_through_a_takeover() {
    for millis in [20, 250, 1_030] {
        let mut story = Story::paired(Setup::default(), 0);
        story.open_pump(1, ms(millis));
        story.kill(&[A]);
        assert_eq!(story.ending_of(1, ms(millis)), Outcome::Done);
        assert!(story.pump_times()[0].abs_diff(ms(millis)) < ms(5), "{:?}", story.pump_times());
        story.end();
    }
}

#[test]
fn a_dose_ends_on_time_with_no_copy_left() {
    let mut story = Story::paired(Setup::default(), 0);
    story.open_pump(1, ms(1_000));
    story.kill(&COPIES);
    story.wait(5_000);
    assert!(story.pump_times()[0].abs_diff(ms(1_000)) < ms(5), "{:?}", story.pump_times());
    story.end();
}

#[test]
fn a_dose_whose_gateway_fails_is_closed_and_reported_as_cut() {
    for (name, fail) in FAILURES {
        let mut story = Story::paired(Setup::default(), 0);
        story.open_pump(1, ms(2_000));
        story.wait(550);
        let fault = fail(&mut story);
        let Outcome::Cut { ran, .. } = story.ending_of(1, ms(2_000)) else { panic!("{name}") };
        let [open] = story.pump_times()[..] else { panic!("{name}: {:?}", story.pump_times()) };
        assert!(
            open < ms(750) && ran <= open && open - ran < ms(200),
            "{name}: {ran:?} of {open:?}"
        );

        story.heal(fault);
        story.wait(2_000);
        story.switch_to(G1);
        story.wait(1_000);
        assert_eq!(story.pump_times(), [open], "{name}");
        story.end();
    }
}

/// Its time passes while it is frozen, so by its own clock the dose was whole.
#[test]
fn a_dose_for_a_writer_that_had_died_is_unknown_as_soon_as_that_is_back() {
    let mut story = Story::paired(Setup::default(), 0);
    story.restart(&[G1]);
    let asked = story.world.now();
    assert_eq!(story.ending_of(1, ms(100)), Outcome::Unknown);
    assert!(story.world.now() - asked < ms(2_500) && story.pump_times().is_empty());
    story.end();
}

#[test]
fn a_writer_that_wakes_does_not_say_that_its_dose_was_done() {
    let mut story = Story::paired(Setup::default(), 0);
    story.open_pump(1, ms(400));
    let frozen = story.inject(Fault::Stall(G1, None));
    story.wait(420);
    story.heal(frozen);
    assert!(matches!(story.ending_of(1, ms(400)), Outcome::Cut { why: Cut::Switch, .. }));
    story.end();
}

/// G1 can neither hear of the switch nor read the pump back closed, so it closes it when its own dose is due.
#[test]
fn a_new_writer_starts_no_dose_that_its_partner_could_end() {
    over_seeds(20, |seed| {
        let mut story = Story::paired(Setup::default(), seed);
        story.open_pump(1, ms(1_000));
        story.part(&[G1], &COPIES);
        story.inject(Fault::DeviceStall(G1));
        story.inject(Fault::ClockRate(G1, -10));
        story.within(1_000, |story| story.writer_of(G1) == Some(G1B));
        story.wait(10 + seed);
        story.open_pump(2, ms(2_000));
        assert_eq!(story.ending_of(2, ms(2_000)), Outcome::Done);
        story.end();
    });
}

#[test]
fn a_writer_on_the_holders_machine_stays_until_its_dose_is_done() {
    let mut story = Story::paired(Setup::default(), 0);
    story.open_pump(1, ms(3_000));
    story.world.hand_over(copy(A), Some(copy(B)));
    assert_eq!(story.ending_of(1, ms(3_000)), Outcome::Done);
    story.within(1_000, |story| story.writer_of(G1) == Some(G1B));
    story.end();
}

#[test]
fn no_dose_runs_twice_or_is_reopened_in_ten_thousand_switches() {
    const EACH: u32 = 100;
    let switches = over_seeds(100, |seed| {
        let (mut story, mut rng) =
            (Story::paired(Setup::default(), seed), fastrand::Rng::with_seed(seed));
        story.forget();
        for number in 0..EACH {
            let (old, new) = if story.writer_of(G1) == Some(G1) { (G1, G1B) } else { (G1B, G1) };
            story.open_pump(number, ms(1_500));
            story.wait(rng.u64(..300));
            let (fault, recovery) = match rng.u8(..8) {
                0 => (story.kill(&[old]), 2_200),
                1 => (story.inject(Fault::StopGateway(gateway(old))), 2_200),
                2 => (story.inject(Fault::Stall(old, None)), 300),
                3 => (story.part(&[old], &COPIES), 300),
                4 => (story.clog(&COPIES, &[old]), 300),
                5 => (story.lose_devices(old), 300),
                _ => (Vec::new(), 200),
            };
            assert_eq!(story.world.outputs(gateway(G1))[PUMP], 100.0);
            story.switch_to(new);
            // A client that has heard nothing asks again.
            story.world.dose_for(copy(C), gateway(G1), number, ms(1_500));
            story.wait(rng.u64(..400));
            story.heal(fault);
            assert!(matches!(story.ending_of(number, ms(1_500)), Outcome::Cut { .. }));
            story.wait(recovery);
        }
        assert_eq!(story.pump_times().len(), EACH as usize);
        let switches = story.switches();
        story.end_exactly();
        switches
    });
    assert!(switches.iter().sum::<usize>() >= 10_000);
}
