//! A machine is drained, and then rebooted.

use baton_points::Event;

use super::*;

impl Story {
    fn has_work_on(&self, machine: &[NodeId]) -> bool {
        let mut events = self.world.history().point_events.iter();
        let leader = events.rfind(|it| matches!(it.2, Event::Leading(_))).map(|it| it.1.into());
        let writers = self.sections().into_iter().map(|section| self.writer(section));
        writers.chain(self.holder()).chain(leader).any(|node| machine.contains(&node))
    }
}

#[test]
fn a_drained_machine_stays_idle_and_its_reboot_makes_no_cycle_late() {
    over_seeds(18, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        let machine = story.machine_of([A, B, C][seed as usize % 3]);
        story.world.drain_machine(copy(machine[0]));
        story.wait(1_000);
        for _ in 0..70 {
            assert!(!story.has_work_on(&machine), "{seed}");
            story.wait(100);
        }
        let reboot = story.inject_at(&machine, Fault::PowerCut);
        story.wait(3_000);
        story.heal(reboot);
        story.wait(9_000);
        assert_eq!(story.holder(), Some(A));
        assert!(story.gap_at_devices() <= ms(120), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn a_drained_copy_lets_another_succeed_the_holder() {
    over_seeds(6, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        story.world.drain_machine(copy(B));
        story.wait(1_000);
        story.deal(Blow::HoldersMachineDies);
        story.wait(3_000);
        assert!(!story.has_work_on(&story.machine_of(B)), "{seed}");
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}

#[test]
fn drained_gateways_still_take_over_from_writers_that_fail() {
    over_seeds(6, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
        story.world.drain_machine(copy(B));
        story.wait(1_500);
        story.deal(Blow::WritersMachineDies);
        story.wait(3_000);
        assert!(story.gap_at_devices() < ms(200), "{seed}: {:?}", story.gap_at_devices());
        story.end_undisturbed(seed);
    });
}
