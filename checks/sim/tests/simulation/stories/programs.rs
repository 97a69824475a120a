//! Programs outlast their holder. The reference controller shares their machine, so these stories also
//! count for themselves.

use baton_line::Record;
use baton_sim::{DOSING_VALVE, SAWTOOTH};

use super::*;

/// Each moves the variables, and the values of the enumeration, from where the other has them.
const REVISIONS: [&[(&str, &str)]; 2] = [
    &[
        ("VAR_OUTPUT ", "VAR_OUTPUT Added : INT; "),
        ("(Idle, Dosing, Settling)", "(Idle, Settling, Dosing)"),
    ],
    &[],
];

fn with_programs(seed: u64) -> Story {
    Story::steady(Setup { has_programs: true, noise_percent: 0.25, ..Setup::default() }, seed)
}

impl Story {
    /// Where each obeyed command put one of the gateway's actuators.
    fn positions(&self, at: NodeId, actuator: usize) -> Vec<f32> {
        let positions = self.log().filter_map(|(_, logger, record)| match record {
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
        down.into_iter().for_each(|fault| self.world.heal(fault));
        self.wait(3_000);
    }
}

#[test]
fn a_counter_skips_and_repeats_nothing_and_no_dose_is_repeated_through_takeovers_and_revisions() {
    let revisions = over_seeds(12, |seed| {
        let mut story = with_programs(seed);
        for round in 0..10 {
            story.order(story.holder().unwrap(), &[("T2-GO", 1.0)]);
            story.wait(20 + 37 * round + seed);
            // One that is given to the holder may die with it, and one given to a standby may not.
            let holder = story.holder().unwrap();
            let standby = story.copies().into_iter().find(|&it| it != holder).unwrap();
            let revision = REVISIONS[(story.world.latest_revision() as usize + 1) % 2];
            story.world.apply(copy([holder, standby][round as usize % 2]), revision);
            story.wait(15 * seed);
            story.replace_holder();
        }
        assert!(story.world.latest_revision() > 5);
        story.assert_that_no_scan_was_skipped_or_repeated(G2);
        let openings =
            story.positions(G2, DOSING_VALVE).windows(2).filter(|it| it[1] > it[0]).count();
        assert_eq!((openings, story.value_at(A, "T2-TANK.Doses")), (10, Some(10.0)));
        let revisions = story.world.latest_revision();
        story.end();
        revisions
    });
    assert!(revisions.iter().any(|&it| it > 6), "none outlived the holder that it was given to");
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

/// A program of so many reals, each of which changes its sign in every scan.
fn with_restless_program(reals: usize, network: Conditions, seed: u64) -> Story {
    let (mut story, table) =
        (with_programs(seed), format!("VAR Table : ARRAY[1..{reals}] OF REAL; Now"));
    let flip = format!("FOR I := 1 TO {reals} DO Table[I] := -Table[I]; END_FOR; SAW :=");
    story.world.apply(copy(A), &[("= 2000", "= 100000"), ("VAR Now", &table), ("SAW :=", &flip)]);
    story.wait(1_000);
    assert_eq!(story.world.latest_revision(), 2);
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

#[test]
#[ignore = "a survey"]
fn what_large_commands_cost_on_each_network() {
    for (name, network) in
        [("healthy", Conditions::HEALTHY), ("busy", Conditions::BUSY), ("lossy", Conditions::LOSSY)]
    {
        for reals in [1, 200, 1_000, 2_400, MOST_REALS] {
            let runs = over_seeds(12, |seed| {
                let mut story = with_restless_program(reals, network, seed);
                story.wait(20_000);
                let (cycles, steady) = (story.commands(G1).count(), story.gap());
                story.forget();
                story.kill(&[story.epoch().owner().into()]);
                story.wait(5_000);
                (cycles, steady, story.gap())
            });
            let (cycles, steady, gap) =
                runs.into_iter().fold((usize::MAX, ms(0), ms(0)), |a, b| {
                    (a.0.min(b.0), a.1.max(b.1), a.2.max(b.2))
                });
            println!(
                "{name}, {reals} reals: at least {cycles} of 200 cycles, gaps up to {steady:.0?}, and {gap:.0?} at a takeover"
            );
        }
    }
}
