//! Doses while a pair switches. The judge times each at its pump, and sees any that opens twice.

use baton_model::{Cut, Outcome};
use baton_sim::{Answer, PUMP};

use super::*;

impl Story {
    pub(super) fn begin_paired_dose(&mut self, number: u32, millis: u64) {
        self.world.dose_for(copy(A), gateway(G1), number, ms(millis));
        self.within(4_500, |story| story.outputs(G1)[PUMP] > 0.0);
    }

    pub(super) fn paired_verdict(&mut self, at: NodeId, number: u32, millis: u64) -> Outcome {
        for _ in 0..100 {
            let call = self.world.dose_for(copy(at), gateway(G1), number, ms(millis));
            self.wait(150);
            if let Some(Answer::Acted(Some(outcome))) = self.world.answer(call)
                && outcome.is_final()
            {
                return outcome;
            }
        }
        panic!("dose {number} has no verdict");
    }
}

pub(super) fn one_pair(seed: u64) -> Story {
    let setup = Setup { gateways: 1, is_paired: true, encodes: false, ..Setup::default() };
    Story::of_pairs(setup, Conditions::HEALTHY, seed)
}

#[test]
fn a_planned_switch_waits_for_a_running_dose_and_the_next_need_not_wait() {
    let mut story = one_pair(0);
    story.begin_paired_dose(1, 3_000);
    story.deal(Blow::WritersMachineIsDrained);
    story.wait(2_900);
    assert_eq!(story.switches(), 0);
    assert_eq!(story.paired_verdict(A, 1, 3_000), Outcome::Done);
    story.within(500, |story| story.switches() == 1);
    story.wait(10);
    story.world.dose_for(copy(A), gateway(G1), 2, ms(300));
    story.within(200, |story| story.outputs(G1)[PUMP] > 0.0);
    assert!(story.gap_at_devices() <= ms(120));
    story.end_undisturbed(());
}

#[test]
fn a_dose_runs_its_time_through_the_loss_of_the_holder() {
    over_seeds(12, |seed| {
        let mut story = one_pair(seed);
        story.begin_paired_dose(1, 500);
        story.wait(300 + seed * 20);
        story.deal(Blow::HoldersMachineDies);
        assert_eq!(story.paired_verdict(C, 1, 500), Outcome::Done);
        story.end();
    });
}

#[test]
fn a_pairs_dose_is_done_though_the_copies_miss_its_first_question_of_the_time() {
    let mut story = one_pair(0);
    story.world.dose_for(copy(A), gateway(G1), 1, ms(120));
    let writer = story.until(Path::ActionRun);
    let lost = story.cut(&[writer], &story.copies());
    story.wait(20);
    story.heal(lost);
    assert_eq!(story.paired_verdict(A, 1, 120), Outcome::Done);
    story.end();
}

#[test]
fn a_switch_cuts_a_dose_and_its_writer_does_not_go_on_with_it_when_it_returns() {
    for blow in [Blow::WriterFrozen, Blow::WriterCutOff, Blow::WriterMute] {
        let mut story = one_pair(0);
        story.begin_paired_dose(1, 2_500);
        let fault = story.deal(blow);
        story.within(200, |story| story.outputs(G1)[PUMP] == 0.0);
        story.wait(500);
        story.heal(fault);
        story.wait(500);
        story.deal(Blow::WriterKilled);
        let verdict = story.paired_verdict(A, 1, 2_500);
        assert!(
            matches!(verdict, Outcome::Cut { ran, why: Cut::Switch } if ran < ms(200)),
            "{verdict:?}"
        );
        story.wait(1_000);
        assert_eq!(story.switches(), 2);
        story.end();
    }
}

#[test]
fn the_dose_of_a_writer_that_stays_dead_is_unknown() {
    let mut story = one_pair(0);
    story.begin_paired_dose(1, 60_000);
    story.deal(Blow::WriterKilled);
    assert_eq!(story.paired_verdict(A, 1, 60_000), Outcome::Unknown);
    story.end();
}

#[test]
fn a_writer_that_is_cut_off_closes_no_dose_of_its_partners() {
    let mut story = one_pair(0);
    story.begin_paired_dose(1, 2_000);
    story.deal(Blow::WriterCutOff);
    story.wait(500);
    story.begin_paired_dose(2, 3_000);
    assert_eq!(story.paired_verdict(A, 2, 3_000), Outcome::Done);
    story.end();
}

/// `PAIR_SEEDS=1100` makes it over 10,000 switches.
#[test]
fn in_many_switches_during_doses_none_runs_twice_and_none_that_was_short_or_long_is_done() {
    let seeds = std::env::var("PAIR_SEEDS").map_or(60, |it| it.parse().expect("a whole number"));
    let runs = over_seeds(seeds, |seed| {
        let (mut story, mut dice) = (one_pair(seed), fastrand::Rng::with_seed(seed));
        for node in story.nodes() {
            story.inject(Fault::ClockRate(node, dice.i32(-10..=10)));
        }
        let mut done = 0;
        for number in 0..10 {
            let (lasts, writer) = (dice.u64(50..1_500), story.writer(G1));
            story.begin_paired_dose(number, lasts);
            story.wait(dice.u64(..lasts));
            story.world.delay_next_write(
                gateway(writer),
                baton_sim::Device::Pump,
                ms(dice.u64(..30)),
            );
            let blows = [
                Blow::WriterKilled,
                Blow::WriterFrozen,
                Blow::WriterCutOff,
                Blow::WriterDeaf,
                Blow::WriterMute,
                Blow::WriterLosesDevices,
            ];
            let fault = story.deal(dice.choice(blows).unwrap());
            story.wait(dice.u64(250..3_000));
            story.heal(fault);
            done += usize::from(story.paired_verdict(A, number, lasts) == Outcome::Done);
            story.wait(2_500);
        }
        let switches = story.switches();
        story.end();
        (switches, done)
    });
    let (switches, done) = runs.into_iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    println!("{switches} switches during {} doses, of which {done} were done", seeds * 10);
    assert!(switches as u64 > seeds * 9);
}

#[test]
fn a_dose_that_ran_on_while_its_only_writer_was_frozen_is_not_said_to_have_been_ended_early() {
    over_seeds(12, |seed| {
        let mut story = one_pair(seed);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.kill(&[spare]);
        story.wait(3_000);
        story.begin_paired_dose(1, 1_000);
        story.wait(250);
        let frozen = story.inject(Fault::Stall(writer, None));
        story.wait([2_800, 7_000][seed as usize % 2]);
        story.heal(frozen);
        story.wait(2_000);
        let verdict = story.paired_verdict(A, 1, 1_000);
        let is_true = matches!(verdict, Outcome::Cut { why: Cut::Late | Cut::DeviceLost, ran } if ran > ms(2_500));
        assert!(is_true, "{seed}: {verdict:?}");
    });
}

#[test]
fn a_long_dose_is_done_only_if_its_gateways_clock_keeps_pace_with_the_copies() {
    let rates = [0, 40, 9, -9, -17];
    over_seeds(10, |seed| {
        let (mut story, percent) = (one_pair(seed), rates[seed as usize % rates.len()]);
        story.inject(Fault::ClockRate(story.writer(G1), percent));
        story.wait(3_000);
        story.begin_paired_dose(1, 20_000);
        story.wait(25_000);
        let verdict = story.paired_verdict(A, 1, 20_000);
        assert_eq!(verdict == Outcome::Done, percent == 0, "{percent}%: {verdict:?}");
    });
}

/// The valve creeps by 1% in each second of control's clock, by which phases time their feeds.
#[test]
fn controls_clock_keeps_true_time_through_many_switches() {
    over_seeds(6, |seed| {
        let (mut story, mut dice) = (one_pair(seed), fastrand::Rng::with_seed(seed));
        let (began, from) = (story.world.now(), story.outputs(G1)[VALVE]);
        for _ in 0..25 {
            story.wait(dice.u64(..100));
            let deaf = story.deal(Blow::WriterDeaf);
            story.wait(500);
            story.heal(deaf);
            story.wait(1_000);
        }
        assert!(story.switches() > 15, "{seed}: {}", story.switches());
        let (took, crept) = (story.world.now() - began, story.outputs(G1)[VALVE] - from);
        assert!((took.as_secs_f32() - crept).abs() < 0.2, "{seed}: {crept}% in {took:?}");
    });
}

/// Its kernel would kill it if it stalled with a write that TCP could repeat after its permit.
#[test]
fn a_writer_whose_partner_is_gone_has_permits_that_outlast_tcps_repeats() {
    let mut story = one_pair(0);
    let (writer, spare) = (gateway(story.writer(G1)), story.spare(G1));
    let longest_left = |story: &mut Story| {
        let left = (0..25).map(|_| {
            story.wait(4);
            story.world.permit(writer).unwrap() - story.world.time_at(writer).unwrap()
        });
        left.max().unwrap()
    };
    assert!(longest_left(&mut story) < ms(200));
    story.kill(&[spare]);
    story.wait(3_500);
    for _ in 0..20 {
        assert!(longest_left(&mut story) > ms(650));
    }
    story.end_undisturbed(());
}
