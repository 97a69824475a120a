//! A force lasts through all that leaves its gateway running, and never beyond its time.

use baton_line::Record;

use super::*;

/// The position of a loop's valve, and somewhere that the loop would not put it.
const VALVE: usize = 0;
const FORCED: f32 = 83.25;

/// The flow stays below its setpoint, so the loop moves the valve in every cycle in which it may.
fn with_a_moving_valve(seed: u64) -> Story {
    Story::seeded(Setup { flow: 59.0, ..Setup::default() }, seed).once_steady()
}

impl Story {
    /// Forces the valve behind G1, and waits until it stands there.
    fn force_valve(&mut self, at: NodeId, millis: u64) {
        self.world.force(copy(at), gateway(G1), VALVE, FORCED, ms(millis));
        self.within(1_000, |story| story.outputs(G1)[VALVE] == FORCED);
    }

    /// From the first command that forced it to the last. No other may have come between.
    fn time_forced(&self) -> Duration {
        let commands = self.log().filter_map(|(t, logger, record)| match record {
            Record::Cycle { values, .. } if *logger == gateway(G1) => {
                Some((*t, values[VALVE] == FORCED))
            }
            _ => None,
        });
        let commands: Vec<_> = commands.collect();
        let mut runs = commands.chunk_by(|one, next| one.1 == next.1).filter(|run| run[0].1);
        let run = runs.next().expect("it was forced");
        assert!(runs.next().is_none(), "the force was dropped, and came back");
        run[run.len() - 1].0 - run[0].0
    }
}

#[test]
fn a_force_runs_its_time_without_a_break_although_each_holder_dies_and_one_never_heard_of_it() {
    over_seeds(24, |seed| {
        let mut story = with_a_moving_valve(seed);
        let holder = story.holder().unwrap();
        let others: Vec<_> = story.copies().into_iter().filter(|&it| it != holder).collect();
        let deaf = story.cut(&[holder, others[1]], &[others[0]]);
        story.force_valve(holder, 15_000);
        for round in 0..3 {
            story.wait(7 * seed);
            let down = story.kill(&[story.holder().unwrap()]);
            if round == 0 {
                story.heal(deaf.clone());
            }
            story.wait(1_000);
            story.heal(down);
            story.wait(3_000);
        }
        story.wait(5_000);
        let lasted = story.time_forced();
        assert!(ms(14_300) < lasted && lasted < ms(15_000), "{lasted:?}");
        story.end();
    });
}

#[test]
fn a_force_does_not_come_back_after_a_blackout() {
    let mut story = with_a_moving_valve(1);
    story.force_valve(B, 60_000);
    story.wait(1_000);
    let down = story.kill(&[A, B, C, G1, G2]);
    story.wait(1_000);
    story.heal(down);
    story.wait(20_000);
    assert!(story.holder().is_some());
    // The loop's first step may leave the valve where it is found.
    assert!(story.time_forced() < ms(6_000) && story.outputs(G1)[VALVE] != FORCED);
    story.end();
}

#[test]
fn a_force_does_not_come_back_after_the_safe_state() {
    let mut story = with_a_moving_valve(1);
    story.force_valve(B, 60_000);
    let cut = story.part(&[A, B, C], &[G1]);
    story.wait(4_000);
    assert_eq!(story.outputs(G1)[VALVE], 0.0);
    story.heal(cut);
    story.wait(10_000);
    assert!(story.outputs(G1)[VALVE] > 0.0);
    assert!(story.time_forced() < ms(1_000));
    story.end();
}
