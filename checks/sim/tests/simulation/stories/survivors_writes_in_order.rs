//! All of a survivor's writes are saved, in their order, and control and readers follow that one order.

use baton_model::PointId;
use baton_points::Standing;

use super::clients::*;
use super::*;

impl Story {
    fn hand_station(&self) -> f64 {
        self.world.last_accepted(gateway(G1)).unwrap().station
    }

    /// Once G1's hand station has this value, it keeps it for so long.
    #[track_caller]
    fn expect_the_station_to_keep(&mut self, value: f64, millis: u64) {
        self.within(1_000, |story| story.hand_station() == value);
        for _ in 0..millis / 20 {
            self.wait(20);
            assert_eq!(self.hand_station(), value);
        }
    }

    fn has_saved(&mut self, at: NodeId, point: PointId, value: f64) -> bool {
        self.read(at, point).is_ok_and(|it| it.value == Some(value))
    }
}

/// Only the lease plane fails. Returns the log's leader too, and then the survivor.
fn with_a_survivor_that_follows(seed: u64) -> (Story, NodeId, NodeId) {
    let mut story = on_the_lease_plane(Story::steady(Setup::default(), seed));
    let leader = NodeId::from(story.status(A).view.leader());
    let survivor = story.next_after(leader);
    story.kill(&[story.next_after(survivor)]);
    story.cut(&story.copies(), &story.copies());
    story.make_survivor(survivor);
    (story, leader, survivor)
}

#[test]
fn a_survivor_drives_on_the_later_of_two_writes_that_are_saved_in_quick_succession() {
    let (mut story, leader, _) = with_a_survivor_that_follows(0);
    for phase in (0..100).step_by(5) {
        // A tick finds the first one uncommitted.
        let disk = story.inject(Fault::DiskStall(leader));
        let scans = story.inject(Fault::Stall(G1, Some(Plane::Lease)));
        story.write_at(leader);
        story.wait(110 + phase);
        story.heal(disk);
        let later = story.save(leader);
        story.wait(5);
        story.heal(scans);
        story.expect_the_station_to_keep(later, 300);
    }
    story.end();
}

/// The story of seed 11036421. A leader that survives does not run on its own uncommitted entries, but replaces them.
#[test]
fn a_survivors_write_is_not_undone_by_an_earlier_entry_that_is_committed_afterwards() {
    let mut story = on_the_lease_plane(Story::steady(Setup::default(), 0));
    story.lead_from(C);
    story.cut(&story.copies(), &story.copies());
    story.make_survivor(C);
    let disks = story.inject_at(&[A, B], Fault::DiskStall);
    story.write_at(A);
    story.wait(20);
    let (ours, answer) = story.write(C, &[story.recipe(0)]);
    assert!(!answer.unwrap().saved);
    story.expect_the_station_to_keep(ours, 100);
    // The entry is committed, and the survivor's write only some cycles later.
    let before = story.status(C).position;
    story.heal(disks);
    story.the_moment(100, |story| story.status(C).position > before);
    let unheard = story.inject(Fault::Cut(Links { from: vec![A, B], to: vec![C], only: None }));
    story.expect_the_station_to_keep(ours, 300);
    story.heal(unheard);
    story.expect_the_station_to_keep(ours, 2_000);
    assert!(story.has_saved(A, story.recipe(0), ours));
    story.end();
}

#[test]
fn a_survivor_drives_on_a_saved_write_that_has_beaten_its_own() {
    let (mut story, _, survivor) = with_a_survivor_that_follows(0);
    story.start_all();
    story.wait(3_000);
    story.plane = Some(Plane::Points);
    let apart = story.part(&[survivor], &story.copies());
    story.write(survivor, &[story.recipe(0)]).1.unwrap();
    story.wait(3_000);
    let later = story.save(story.next_after(survivor));
    story.heal(apart);
    story.wait(2_000);
    story.expect_the_station_to_keep(later, 1_000);
    assert_eq!(story.holder(), Some(survivor));
    story.end();
}

/// The story of seeds 11004000 and 11025908. The second survivor has the shorter log, and is merged first.
#[test]
fn a_survivors_batch_is_seen_whole_though_a_later_survivor_has_replaced_a_part() {
    let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, 0);
    let [kept, replaced] = [2, 3].map(|nth| story.recipe(nth));
    story.plane = Some(Plane::Lease);
    story.cut(&story.copies(), &story.copies());
    story.make_survivor(B);
    story.plane = None;
    story.part(&[B], &[G1, G2]);
    let behind = story.part(&[C], &[A, B, D, E]);
    story.wait(3_000);
    story.save(A);
    story.wait(300);
    story.part(&[B], &[A, D, E]);
    let (first, answer) = story.write(B, &[kept, replaced]);
    assert!(!answer.unwrap().saved);
    story.part(&[B], &[C]);
    story.make_survivor(C);
    let (second, _) = story.write(C, &[replaced]);
    story.heal(behind);
    story.within(5_000, |story| story.has_saved(A, replaced, second));
    story.reconnect();
    story.within(5_000, |story| story.has_saved(A, kept, first));
    let [kept, replaced] = [kept, replaced].map(|it| story.read(A, it).unwrap());
    assert_eq!(replaced.value, Some(second));
    assert!(replaced.version >= kept.version, "{replaced:?} passes for older than {kept:?}");
    story.end();
}

#[test]
fn a_survivors_recipes_are_saved_over_a_long_link_before_its_later_setpoint_which_control_keeps() {
    let mut story = Story::driven(Setup { encodes: false, ..with_points(20_000) });
    let mut points = story.world.writable_points();
    points.truncate(baton_log::MOST_TABLE_POINTS);
    let links =
        |from: &[NodeId], to: &[NodeId]| Links { from: from.into(), to: to.into(), only: None };
    story.inject(Fault::Delay(links(&[C], &[A, B]), ms(120)));
    story.inject(Fault::Delay(links(&[A, B], &[C]), ms(120)));
    let apart = [story.part(&[A], &story.nodes()), story.part(&[B], &story.nodes())].concat();
    story.make_survivor(C);
    let recipes = Vec::from_iter(points[1..].chunks(1_250).map(|it| (it[0], story.write(C, it).0)));
    let (setpoint, _) = story.write(C, &points[..1]);
    story.wait(300);
    story.heal(apart);
    story.within(60_000, |story| {
        story.expect_the_station_to_keep(setpoint, 20);
        story.has_saved(A, points[0], setpoint)
    });
    assert!(recipes.into_iter().all(|(point, value)| story.has_saved(A, point, value)));
    story.expect_all(Standing::Serving);
    story.end();
}

/// The story of seed 9026576. The batch waits for a gateway, and the later write of its other point need not.
#[test]
fn a_survivors_later_write_has_the_later_version_though_control_has_it_first() {
    let (mut story, _, survivor) = with_a_survivor_that_follows(0);
    let [followed, unused] = [0, 3].map(|nth| story.recipe(nth));
    story.wait(1_000);
    let stall = story.inject(Fault::Stall(G1, None));
    let batch = story.world.write(copy(survivor), &[followed, unused]);
    story.wait(50);
    let later = story.world.write(copy(survivor), &[unused]);
    story.wait(200);
    story.heal(stall);
    let versions = [batch, later].map(|call| match story.await_answer(call) {
        baton_sim::Answer::Written(written) => written.version,
        other => panic!("{other:?}"),
    });
    assert!(versions[0] < versions[1], "{versions:?}");
    story.end();
}

/// The safe state leaves this motor running, so only the interlock can stop it.
#[test]
fn a_gateway_that_was_away_gets_a_survivors_interlock_though_it_has_been_cleared() {
    for is_back_under_the_token in [true, false] {
        let amendments = &[
            (r#"interlocks = ["T1-TE > 98"]"#, "interlocks = ['RCP0001 > 0.5']"),
            (r#"name = "M", safe = 0"#, r#"name = "M", safe = "hold""#),
        ];
        let mut story = Story::steady(Setup { has_logic: true, amendments, ..Setup::default() }, 0);
        story.order(A, &[unsaved_halts::START]);
        story.wait(1_000);
        story.kill(&[B, C]);
        story.make_survivor(A);
        story.plane = None;
        let away = story.part(&[G1], &[A, B, C]);
        for value in [1.0, 0.0] {
            unsaved_halts::answer_to(&mut story, A, &[("T1-RCP0001", value)]);
        }
        story.wait(4_000);
        if !is_back_under_the_token {
            story.start(&[B, C]);
            story.wait(5_000);
        }
        assert!(unsaved_halts::runs(&mut story));
        story.heal(away);
        story.within(10_000, |story| !unsaved_halts::runs(story));
    }
}
