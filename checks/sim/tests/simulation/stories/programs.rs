//! Programs outlast their holder. The reference controller shares their machine, so these stories also
//! count for themselves.

use baton_line::Record;
use baton_sim::{DOSING_VALVE, SAWTOOTH};

use super::*;

fn with_programs(seed: u64) -> Story {
    Story::steady(Setup { has_programs: true, noise_percent: 0.25, ..Setup::default() }, seed)
}

impl Story {
    /// Where each obeyed command put one of the gateway's actuators.
    fn positions(&self, at: NodeId, actuator: usize) -> Vec<f32> {
        let positions =
            self.world.history().log.iter().filter_map(|(_, logger, record)| match record {
                Record::Cycle { values, .. } if *logger == gateway(at) => Some(values[actuator]),
                _ => None,
            });
        positions.collect()
    }

    /// From the first command until now.
    fn assert_that_no_scan_was_skipped_or_repeated(&self, at: NodeId) {
        let (steps, began) = (self.positions(at, SAWTOOTH), self.commands(at).next().unwrap().0);
        assert!(steps.windows(2).all(|it| it[1] == (it[0] + 1.0) % 100.0), "{steps:?}");
        assert!(ms(105) * steps.len() as u32 > self.world.now() - began, "{steps:?}");
    }

    /// Kills whoever holds the line, and starts it again once another has taken over.
    fn replace_holder(&mut self) {
        let down = self.kill(&[self.holder().expect("the line is driven")]);
        self.wait(600);
        for fault in down {
            self.world.heal(fault);
        }
        self.wait(3_000);
    }
}

#[test]
fn a_counter_skips_and_repeats_nothing_and_no_dose_is_repeated_through_takeovers() {
    over_seeds(12, |seed| {
        let mut story = with_programs(seed);
        for round in 0..10 {
            story.order(story.holder().unwrap(), &[("T2-GO", 1.0)]);
            story.wait(20 + 37 * round + seed);
            story.replace_holder();
        }
        story.assert_that_no_scan_was_skipped_or_repeated(G2);
        let openings =
            story.positions(G2, DOSING_VALVE).windows(2).filter(|it| it[1] > it[0]).count();
        assert_eq!((openings, story.value_at(A, "T2-TANK.Doses")), (10, Some(10.0)));
        story.end();
    });
}

#[test]
fn a_program_that_faults_costs_no_holder_and_stays_stopped_under_the_next() {
    for mischief in [1.0, 2.0, 3.0] {
        let mut story = with_programs(0);
        let epoch = story.epoch_at(G1);
        story.order(A, &[("T1-TANK.Mischief", mischief)]);
        story.wait(1_000);
        assert_eq!(
            (story.epoch_at(G1), story.value_at(B, "T1-TANK-FAULT.ACTIVE")),
            (epoch, Some(1.0))
        );
        assert_eq!(
            story.value_at(B, "T1-TANK-FAULT.CODE"),
            Some((29.0 + mischief) * -10.0 - mischief)
        );

        story.order(A, &[("T1-TANK.Mischief", 0.0)]);
        story.wait(200);
        story.replace_holder();
        assert_eq!((story.outputs(G1)[SAWTOOTH], story.value_at(B, "T1-TANK.Scans")), (0.0, None));
        story.assert_that_no_scan_was_skipped_or_repeated(G2);
        let scans = story.positions(G2, SAWTOOTH).len() as f64;
        assert!(story.value_at(B, "T2-TANK.Scans") > Some(scans - 5.0), "of {scans}");
        story.order(B, &[("T1-TANK-FAULT.CODE", 0.0)]);
        story.within(500, |story| story.outputs(G1)[SAWTOOTH] > 0.0);
        let resumed_at = story.outputs(G1)[SAWTOOTH];
        story.wait(1_050);
        assert_eq!(story.outputs(G1)[SAWTOOTH], resumed_at + 10.0);
        let counted: Vec<_> =
            story.positions(G1, SAWTOOTH).into_iter().filter(|&it| it > 0.0).collect();
        assert!(counted.iter().zip(1..).all(|(&it, nth)| it == nth as f32), "{counted:?}");
        story.end();
    }
}

#[test]
fn a_retained_counter_skips_nothing_in_takeovers_and_loses_only_its_last_second_in_a_blackout() {
    const COUNTS: &str =
        "PROGRAM Count VAR_EXTERNAL SAW : INT; END_VAR VAR_OUTPUT RETAIN Scans : DINT; END_VAR
        Scans := Scans + 1; SAW := Scans MOD 100; END_PROGRAM";
    over_seeds(8, |seed| {
        let setup = Setup { has_programs: true, program: COUNTS, ..Setup::default() };
        let mut story = Story::steady(setup, seed);
        for round in 0..4 {
            story.wait(20 + 270 * round + 31 * seed);
            story.replace_holder();
        }
        story.assert_that_no_scan_was_skipped_or_repeated(G2);
        for _ in 0..2 {
            let counted = story.value_at(A, "T2-TANK.Scans").unwrap();
            let commands = story.positions(G2, SAWTOOTH).len();
            let down = story.kill(&[A, B, C, G1, G2]);
            story.wait(2_000);
            for fault in down {
                story.world.heal(fault);
            }
            story.wait(8_000 + 130 * seed);
            let since = (story.positions(G2, SAWTOOTH).len() - commands) as f64;
            let lost = counted + since - story.value_at(A, "T2-TANK.Scans").unwrap();
            assert!(
                since > 10.0 && (-3.0..=14.0).contains(&lost),
                "{lost} of {counted} and {since}"
            );
        }
        story.end();
    });
}

/// A program of so many reals, each of which changes its sign in every scan.
fn with_restless_program(reals: usize, network: Conditions, seed: u64) -> Story {
    let source = format!(
        "PROGRAM Flip VAR Table : ARRAY[1..{reals}] OF REAL := [{reals}(1.5)]; END_VAR VAR_TEMP I : INT; END_VAR
        FOR I := 1 TO {reals} DO Table[I] := -Table[I] * 1.001; END_FOR; END_PROGRAM"
    );
    let amendments = &[(", max_instructions = 2000", "")];
    let setup =
        Setup { has_programs: true, program: source.leak(), amendments, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.inject(Fault::Network(network));
    story.forget();
    story
}

/// As many as one gateway's programs may have.
const MOST_REALS: usize = 4_850;

#[test]
fn the_largest_program_that_is_allowed_is_taken_over_in_time_on_a_lossy_network() {
    over_seeds(6, |seed| {
        let mut story = with_restless_program(MOST_REALS, Conditions::LOSSY, seed);
        story.wait(3_000);
        story.kill(&[story.epoch().owner().into()]);
        story.wait(5_000);
        assert!(story.gap() < ms(2_000), "{:?}", story.gap());
        story.end();
    });
}

/// The gap at a holder's death, if each command takes so long to compute.
fn gap_if_programs_take(millis: u64, phase: u64) -> Duration {
    let mut story = Story::steady(Setup { gateways: 1, ..Setup::default() }, 0);
    let compute = |story: &mut Story| {
        let holder = story.until(Path::CommandReady);
        let busy = story.inject(Fault::Stall(holder, Some(Plane::Lease)));
        story.wait(millis);
        story.heal(busy);
        story.wait(1);
    };
    for _ in 0..100 {
        compute(&mut story);
    }
    story.forget();
    for _ in 0..5 {
        compute(&mut story);
    }
    assert!(story.gap() < ms(120), "it is late with no fault");
    story.wait(phase);
    story.kill(&[story.holder().unwrap()]);
    for _ in 0..5 {
        compute(&mut story);
    }
    let gap = story.gap();
    story.end();
    gap
}

#[test]
fn a_takeover_loses_no_cycle_though_the_programs_fill_their_budgets() {
    let worst = |millis| {
        let phases = (0..100 - millis).step_by(9);
        phases.map(|phase| gap_if_programs_take(millis, phase)).max().unwrap()
    };
    let [light, heavy] = [1, 40].map(worst);
    assert!(light < ms(200) && heavy < ms(200), "{light:?}, {heavy:?}");
}
