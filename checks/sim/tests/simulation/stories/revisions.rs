//! Engineers change the line while it runs.

use baton_line::{Message, Record};
use baton_model::{Outcome, RevisionId};
use baton_points::Error;
use baton_sim::Answer;

use super::*;

type Edit = &'static [(&'static str, &'static str)];

const NEW_LOOP: Edit = &[
    ("points = [", "points = [{ name = 'NEW', span = [0, 100000], initial = 4 }, "),
    ("sensors = [", "sensors = [{ name = 'NT', span = [0, 100] }, "),
    (
        "]\n            loops = [",
        ", { name = 'NV', safe = 0, rest = 10 }]\nloops = [{ name = 'NIC', pv = 'NT', actuator = 'NV', setpoint = 50, gain = 1, integral_s = 5 }, ",
    ),
];
const NEW_GAIN: Edit = &[("gain = 1, integral_s", "gain = 0.5, integral_s")];
const ON_TIME: Duration = ms(120);

impl Story {
    fn apply(&mut self, at: NodeId, edit: Edit) -> RevisionId {
        self.world.apply(copy(at), edit).expect("the copy answers")
    }

    fn answer_to(&mut self, id: RevisionId) -> Result<(), Error> {
        self.within(2_000, |story| story.world.history().applies.contains_key(&id));
        self.world.history().applies[&id]
    }

    fn revision_at(&mut self, node: NodeId) -> Option<u32> {
        match node {
            NodeId::Copy(copy) => Some(self.world.line_at(copy)?.revision.id().number),
            NodeId::Gateway(gateway) => Some(self.world.last_accepted(gateway)?.revision),
        }
    }

    #[track_caller]
    fn until_all_run(&mut self, number: u32, nodes: &[NodeId], millis: u64) {
        self.within(millis, |story| nodes.iter().all(|&it| story.revision_at(it) == Some(number)));
    }
}

#[test]
fn twenty_revisions_of_a_full_line_lose_no_cycle_and_no_write() {
    let mut story = Story::steady(Setup::full_line(), 0);
    let (nodes, points) = (story.nodes(), story.world.writable_points());
    story.wait(2_000);
    story.forget();
    for number in 2..22 {
        story.apply([A, B, C][number as usize % 3], [NEW_LOOP, NEW_GAIN][number as usize % 2]);
        let write = |at: usize| {
            story.wait(7);
            story.world.write(copy([A, B, C][at % 3]), &points[at % 8..][..1])
        };
        let writes: Vec<_> = (0..20).map(write).collect();
        story.until_all_run(number, &nodes, 1_000);
        story.wait(50);
        assert!(writes.iter().all(|&it| story.world.answer(it).and_then(Answer::saved).is_some()));
    }
    assert!(story.gap() <= ON_TIME, "{:?}", story.gap());
    assert_eq!(story.count(|record| matches!(record, Record::Hold { .. })), 0);
    story.end();
}

#[test]
fn a_new_loop_runs_on_its_new_sensor_and_every_copy_shows_it() {
    let mut story = Story::of(3, Takeover::Fence);
    story.apply(B, NEW_LOOP);
    story.wait(3_000);
    assert!((13.0..15.0).contains(&story.outputs(G1)[3]), "{:?}", story.outputs(G1));
    for at in [A, B, C] {
        let line = story.world.line_at(copy(at)).unwrap();
        let points = ["T1-NEW", "T1-NT", "T2-NIC.WSP"].map(|it| line.catalog.find(it).unwrap());
        let readings = story.world.look(copy(at), &points).unwrap();
        assert_eq!(Vec::from_iter(readings.iter().map(|it| it.value)), [4.0, 42.0, 50.0].map(Some));
    }
    story.end();
}

#[test]
fn whoever_dies_at_whichever_step_the_line_ends_on_one_revision() {
    let steps = [
        Path::RevisionChecked,
        Path::PointsSynced,
        Path::RevisionChosen,
        Path::RevisionTaken,
        Path::RevisionSwitched,
    ];
    let victims: [&[NodeId]; 6] = [&[A], &[B], &[G1], &[A, G1], &[A, B, C], &[A, B, C, G1, G2]];
    let completed = over_seeds((steps.len() * victims.len() * 6) as u64, |seed| {
        let at = seed as usize;
        let (step, victims, nth) = (steps[at % 5], victims[at / 5 % 6], at / 30);
        let mut story = Story::steady(Setup::default(), seed);
        let id = story.apply(B, NEW_LOOP);
        let limit = story.world.now() + ms(400);
        (0..=nth).for_each(|_| _ = story.world.run_to(limit, &[step]));
        let faults = story.inject_at(victims, Fault::PowerCut);
        story.wait(100 + seed % 7 * 400);
        story.heal(faults);
        story.wait(6_000);
        let (number, nodes) = (story.world.latest_revision(), story.nodes());
        story.until_all_run(number, &nodes, 0);
        assert!(number == 2 || story.world.history().applies.get(&id) != Some(&Ok(())));
        story.end();
        number == 2
    });
    assert!(completed.contains(&true) && completed.contains(&false));
}

/// The judge sees to it that the steps which were lost are not part of the next state.
#[test]
fn a_restarted_gateway_changes_revision_before_any_step_has_reached_it() {
    over_seeds(20, |seed| {
        let mut story = Story::steady(Setup::default(), seed);
        story.world.forge(|plane, bytes| {
            let message = postcard::from_bytes(bytes).ok().filter(|_| plane == Plane::Lease);
            let Some(Message::Command(mut command)) = message else { return };
            let is_old = command.revision == 1;
            command
                .computed
                .take_if(|it| it.origin.is_none() && (is_old || it.by_way_of.len() < 2));
            *bytes = postcard::to_stdvec(&Message::Command(command)).unwrap();
        });
        story.restart(&[G1]);
        story.wait(1_800 + seed * 20);
        story.apply(B, NEW_GAIN);
        story.until_all_run(2, &[G1], 2_000);
        story.end();
    });
}

#[test]
fn two_engineers_at_once_get_one_winner_and_one_refusal() {
    over_seeds(40, |seed| {
        let mut story =
            Story::steady(Setup { copies: 3 + seed as u8 % 3, ..Setup::default() }, seed);
        let one = story.apply(B, NEW_LOOP);
        story.wait(seed);
        let other = story.apply([B, C][seed as usize % 2], NEW_GAIN);
        let mut answers = [one, other].map(|id| story.answer_to(id));
        answers.sort_by_key(Result::is_err);
        if other.number == one.number {
            assert_eq!(answers, [Ok(()), Err(Error::Overtaken)]);
        }
        story.end();
    });
}

#[test]
fn an_apply_without_a_majority_changes_nothing_then_or_later() {
    let mut story = Story::of(3, Takeover::Fence);
    story.part(&[B], &[A, C]);
    let id = story.apply(B, NEW_LOOP);
    assert_eq!(story.answer_to(id), Err(Error::NoMajority));
    story.reconnect();
    story.wait(5_000);
    assert_eq!(story.world.latest_revision(), 1);
    let id = story.apply(C, NEW_GAIN);
    assert_eq!(story.answer_to(id), Ok(()));
    story.end();
}

#[test]
fn a_copy_that_was_away_has_the_revision_before_it_votes() {
    for damage in [None, Some(Damage::Empty), Some(Damage::Old)] {
        let mut story = Story::of(3, Takeover::Fence);
        let down = story.kill(&[C]);
        for (number, edit) in [(2, NEW_LOOP), (3, NEW_GAIN), (4, NEW_LOOP)] {
            story.apply(A, edit);
            story.until_all_run(number, &[A, B, G1, G2], 1_000);
        }
        story.heal(down);
        damage.into_iter().for_each(|damage| story.restart_with(C, damage));
        assert_eq!(story.until(Path::CaughtUpFromWitnesses), C);
        assert_eq!(story.revision_at(C), Some(4));
        story.end();
    }
}

#[test]
fn a_survivor_that_missed_a_revision_takes_it_from_a_gateway_and_drives() {
    let mut story = Story::of(3, Takeover::Fence);
    let down = story.kill(&[C]);
    story.apply(A, NEW_LOOP);
    story.until_all_run(2, &[A, B, G1, G2], 1_000);
    story.kill(&[A, B]);
    story.heal(down);
    story.wait(2_500);
    let token = story.token_for(C, ms(10_000));
    story.world.present(copy(C), token);
    story.within(2_000, |story| story.holder_at(G1) == Some(C));
    story.until_all_run(2, &[C, G1, G2], 0);
    story.end();
}

#[test]
fn a_copy_whose_disk_is_stalled_still_drives_the_new_revision() {
    let mut story = Story::of(3, Takeover::Fence);
    story.inject(Fault::DiskStall(A));
    story.inject(Fault::DiskFull(G1));
    story.forget();
    story.apply(B, NEW_LOOP);
    story.until_all_run(2, &[A, B, C, G1, G2], 1_000);
    assert!(story.holder() == Some(A) && story.gap() <= ON_TIME);
    story.end();
}

#[test]
fn a_gateway_with_an_old_disk_is_not_taken_back_by_a_holder_that_lags() {
    let mut story = Story::of(3, Takeover::Fence);
    story.plane = Some(Plane::Points);
    let lag = story.part(&[C], &[A, B, G1, G2]);
    story.apply(A, NEW_LOOP);
    story.until_all_run(2, &[A, B, G1, G2], 1_000);
    story.cut(&[A, B], &[G1, G2]);
    story.restart_with(G1, Damage::Old);
    story.restart_with(G2, Damage::Old);
    story.kill(&[A]);
    story.wait(1_700);
    story.heal(lag);
    story.forget();
    story.within(3_000, |story| story.commands(G1).next().is_some());
    assert_eq!(story.revision_at(G1), Some(2));
    story.end();
}

#[test]
fn a_gateway_with_an_old_disk_is_not_taken_back_by_a_holder_that_never_saw_it_change() {
    let mut story = Story::of(3, Takeover::Fence);
    story.plane = Some(Plane::Points);
    story.part(&[G1], &[B, C]);
    story.plane = Some(Plane::Lease);
    let unseen = story.part(&[G1], &[B, C]);
    story.apply(A, NEW_GAIN);
    story.until_all_run(2, &[A, B, C, G1, G2], 1_000);
    story.kill(&[A]);
    story.restart_with(G1, Damage::Old);
    story.heal(unseen);
    story.forget();
    story.within(5_000, |story| story.commands(G1).next().is_some());
    assert_eq!(story.revision_at(G1), Some(2));
    story.end();
}

#[test]
fn a_gateway_with_only_its_log_is_not_taken_back_by_a_survivor_that_missed_a_revision() {
    let mut story = Story::of(3, Takeover::Fence);
    let down = story.kill(&[C]);
    story.apply(A, NEW_GAIN);
    story.until_all_run(2, &[A, B, G1, G2], 1_000);
    let lost = story.kill(&[A, B]);
    story.restart_with(G1, Damage::Empty);
    story.restart_with(G2, Damage::Empty);
    story.heal(down);
    story.wait(2_500);
    let token = story.token_for(C, ms(10_000));
    story.world.present(copy(C), token);
    story.until(Path::Surviving);
    story.wait(2_000);
    assert_eq!(story.revision_at(G1), Some(2));
    story.heal(lost);
    story.forget();
    story.within(8_000, |story| story.commands(G1).next().is_some());
    story.end();
}

#[test]
fn a_gateway_whose_point_plane_is_cut_is_driven_by_copies_that_have_forgotten_its_revision() {
    let mut story = Story::of(3, Takeover::Fence);
    story.plane = Some(Plane::Points);
    story.part(&[G2], &[A, B, C]);
    story.forget();
    story.apply(A, NEW_LOOP);
    story.until_all_run(2, &[A, B, C, G1], 1_000);
    assert!(story.gap() <= ON_TIME);
    story.restart(&[B]);
    story.wait(2_500);
    story.world.hand_over(copy(A), Some(copy(B)));
    story.wait(1_000);
    assert_eq!((story.holder_at(G2), story.revision_at(G2)), (Some(B), Some(2)));
    assert!(story.gap() <= ms(600), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_dose_runs_on_through_a_revision_unless_that_takes_actions_from_its_pump() {
    let no_actions: Edit = &[(", actions = true", "")];
    for (edit, is_cut) in [(NEW_LOOP, false), (no_actions, true)] {
        let mut story = Story::of(3, Takeover::Fence);
        story.world.dose_for(copy(B), gateway(G1), 1, ms(2_000));
        story.until(Path::ActionRun);
        story.apply(C, edit);
        story.wait(1_000);
        assert_eq!(story.outputs(G1)[baton_sim::PUMP], if is_cut { 0.0 } else { 100.0 });
        story.wait(1_500);
        let again = story.world.dose_for(copy(C), gateway(G1), 1, ms(2_000));
        story.wait(100);
        let Some(Answer::Acted(Some(outcome))) = story.world.answer(again) else {
            panic!("no outcome")
        };
        assert_eq!(
            (outcome == Outcome::Done, matches!(outcome, Outcome::Cut { .. })),
            (!is_cut, is_cut)
        );
        story.end();
    }
}
