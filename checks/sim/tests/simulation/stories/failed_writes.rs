//! A write whose client was told that it failed does not take effect long afterwards.

use baton_points::Error;
use baton_sim::{Answer, CallId};

use super::clients::small;
use super::*;

const LONG: u64 = 60_000;

pub(super) fn line_of(copies: u8) -> Story {
    let mut story = Story::steady(Setup { copies, ..Setup::default() }, 0);
    story.plane = Some(Plane::Points);
    story.lead_from(B);
    story
}

impl Story {
    /// Has the log elect leaders until this one leads it. The holder stays.
    pub(super) fn lead_from(&mut self, node: NodeId) {
        let plane = self.plane.replace(Plane::Points);
        let others = Vec::from_iter(self.copies().into_iter().filter(|&it| it != node));
        for phase in 0..100 {
            if self.status(node).leader == Some(copy(node)) {
                self.plane = plane;
                return;
            }
            // Copies that lose each other at one instant canvass in step, and the same one wins every tie.
            let mut spokes = self.cut(&[node], &others);
            self.wait(phase * 37 % 400);
            spokes.extend(self.cut(&others, &[node]));
            let rim = self.cut(&others, &others);
            self.wait(1_100 + phase * 7);
            self.heal(spokes);
            self.wait(200);
            self.heal(rim);
            self.wait(1_500);
        }
        panic!("{node:?} never came to lead");
    }

    /// Begins a write at a copy that leads, and stops when that has appended it and not yet told anybody.
    pub(super) fn append_write_at(&mut self, node: NodeId) -> CallId {
        self.lead_from(node);
        let write = self.write_at(node);
        assert_eq!(self.until(Path::PointSaveBegun), node);
        write
    }

    #[track_caller]
    pub(super) fn await_failure(&mut self, write: CallId) {
        let failed = Some(Answer::Failed(Error::NoMajority));
        assert!((0..2_000).any(|_| {
            self.wait(1);
            self.world.answer(write) == failed
        }));
    }

    fn pending_at(&mut self, node: NodeId) -> usize {
        self.world.status(copy(node)).expect("it runs").pending
    }

    /// Ends the story, in which every copy and the valve must have come to this value.
    #[track_caller]
    pub(super) fn end_with_station_at(mut self, value: f64) {
        self.wait(8_000);
        for node in self.copies() {
            assert_eq!((self.shown_at(node), self.pending_at(node)), (Some(value), 0), "{node:?}");
        }
        assert_eq!(self.world.last_accepted(GatewayId(0)).unwrap().station, value);
        self.end();
    }
}

#[test]
fn a_failed_write_stays_failed_when_its_copy_is_reconnected() {
    let mut story = line_of(3);
    let write = story.append_write_at(B);
    let cut = story.part(&[B], &[A, C]);
    story.await_failure(write);
    story.wait(LONG);
    story.heal(cut);
    story.end_with_station_at(0.0);
}

#[test]
fn a_failed_recipe_that_was_still_on_its_way_does_not_arrive_after_its_withdrawal() {
    for phase in (0..200).step_by(25) {
        let mut story = Story::steady(Setup { recipe_points: 2_400, ..Setup::default() }, 0);
        story.plane = Some(Plane::Points);
        story.lead_from(B);
        story.inject(Fault::Network(Conditions { latency: ms(20), ..QUIET }));
        let write = story.world.write(copy(B), &story.world.writable_points());
        assert_eq!(story.until(Path::PointSaveBegun), B);
        let cut = story.part(&[B], &[A, C]);
        story.await_failure(write);
        story.wait(phase);
        story.heal(cut);
        story.end_with_station_at(0.0);
    }
}

#[test]
fn a_failed_write_stays_failed_when_its_copy_is_killed_at_once_and_restarts_later() {
    let mut story = line_of(3);
    let write = story.append_write_at(B);
    let cut = story.part(&[B], &[A, C]);
    story.await_failure(write);
    let down = story.inject(Fault::PowerCut(B));
    story.heal(cut);
    story.wait(LONG);
    story.heal(down);
    story.end_with_station_at(0.0);
}

#[test]
fn a_failed_write_stays_failed_when_its_copy_restarts_while_another_is_away() {
    let mut story = line_of(3);
    let write = story.append_write_at(B);
    let cut = story.part(&[B], &[A, C]);
    story.await_failure(write);
    story.wait(20);
    let down = story.inject(Fault::PowerCut(B));
    story.heal(cut);
    story.wait(LONG);
    let away = story.inject(Fault::PowerCut(C));
    story.heal(down);
    story.wait(8_000);
    story.heal(away);
    story.end_with_station_at(0.0);
}

#[test]
fn a_write_that_was_never_answered_does_not_come_back_with_its_copy() {
    let mut story = line_of(3);
    story.append_write_at(B);
    let cut = story.part(&[B], &[A, C]);
    story.wait(500);
    let down = story.inject(Fault::Kill(B));
    story.heal(cut);
    story.wait(LONG);
    story.heal(down);
    story.end_with_station_at(0.0);
}

/// Of five copies, B and C hold B's write, and are cut off from the rest.
fn with_a_write_at_a_minority() -> (Story, CallId, Vec<FaultId>) {
    let mut story = line_of(5);
    let write = story.append_write_at(B);
    let cut = story.part(&[B, C], &[A, D, E]);
    story.wait(200);
    assert_eq!(story.pending_at(C), 1);
    (story, write, cut)
}

#[test]
fn a_write_that_failed_on_the_smaller_side_of_a_partition_stays_failed() {
    let (mut story, write, cut) = with_a_write_at_a_minority();
    story.await_failure(write);
    story.wait(LONG);
    story.heal(cut);
    story.end_with_station_at(0.0);
}

#[test]
fn a_helper_that_was_away_when_the_write_failed_is_told_before_it_spreads_it() {
    let (mut story, write, cut) = with_a_write_at_a_minority();
    let apart = story.part(&[B], &[C]);
    story.await_failure(write);
    story.wait(LONG);
    story.heal([cut, apart].concat());
    story.end_with_station_at(0.0);
}

#[test]
fn a_failed_write_stays_failed_when_a_partition_that_stopped_the_line_heals() {
    for phase in (0..200).step_by(25) {
        let (mut story, write, _) = with_a_write_at_a_minority();
        story.plane = None;
        story.part(&[B], &[A, C, D, E]);
        story.part(&[A, C], &[D, E]);
        story.await_failure(write);
        story.wait(10_000 + phase);
        story.reconnect();
        story.end_with_station_at(0.0);
    }
}

#[test]
fn two_copies_that_return_together_with_a_failed_write_do_not_bring_it_back() {
    let (mut story, _, cut) = with_a_write_at_a_minority();
    let down = story.inject_at(&[B, C], Fault::PowerCut);
    story.heal(cut);
    story.wait(LONG);
    story.heal(down);
    story.end_with_station_at(0.0);
}

impl Story {
    /// The write reaches one other disk. All copies are then cut apart for so long, and meet again.
    /// Says whether the write has taken effect.
    fn lands_after_a_cut(&mut self, writer: NodeId, millis: u64) -> bool {
        let write = self.append_write_at(writer);
        assert_ne!(self.until(Path::PointSaveBegun), writer);
        self.plane = None;
        let cuts = [self.part(&[A], &[B, C]), self.part(&[B], &[C])].concat();
        self.await_failure(write);
        self.wait(millis);
        self.heal(cuts);
        self.wait(5_000);
        assert!(self.holder_at(G1).is_some());
        self.world.last_accepted(GatewayId(0)).unwrap().station != 0.0
    }
}

/// Any of these copies writes, with their ticks ten ways apart and ten moments at which they meet.
#[track_caller]
fn stays_failed_when_the_cut_heals(writers: &[NodeId], prepare: impl Fn(&mut Story, u64) + Sync) {
    let landed = over_seeds(10 * writers.len() as u64, |seed| {
        let (phase, writer) = (seed % 10, writers[seed as usize / 10]);
        let mut story = Story::steady(small(3), 0);
        prepare(&mut story, phase * 10 + 1);
        let has_landed = story.lands_after_a_cut(writer, 5_000 + phase * 37);
        story.end();
        has_landed
    });
    assert!(!landed.contains(&true), "{landed:?}");
}

impl Story {
    fn restart_after(&mut self, node: NodeId, millis: u64) {
        let down = self.inject(Fault::PowerCut(node));
        self.wait(millis);
        self.heal(down);
        self.wait(5_000);
    }
}

#[test]
fn a_failed_write_stays_failed_when_its_writer_or_its_helper_takes_the_line_after_a_cut() {
    stays_failed_when_the_cut_heals(&[A, B], |story, phase| {
        story.restart_after(B, phase);
        story.inject(Fault::PowerCut(C));
        story.wait(2_000);
    });
}

#[test]
fn a_failed_write_stays_failed_when_the_new_holder_need_not_ask_its_writer() {
    stays_failed_when_the_cut_heals(&[A, B, C], |story, phase| {
        story.restart_after(B, phase);
        story.restart_after(C, 2 * phase);
    });
}

#[test]
fn a_write_that_failed_at_a_survivor_stays_failed_when_its_disk_works_again() {
    for fault in [Fault::DiskFull(C), Fault::DiskStall(C)] {
        let mut story = line_of(3);
        let down = story.inject_at(&[A, B], Fault::PowerCut);
        story.make_survivor(C);
        let fault = story.inject(fault);
        let write = story.write_at(C);
        story.await_failure(write);
        story.wait(10_000);
        story.heal(fault);
        story.wait(1_000);
        assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, 0.0);
        story.restart(&[C]);
        story.heal(down);
        story.end_with_station_at(0.0);
    }
}

/// C's own disk and A's are C's majority. If A then let go, the loss of one disk would lose the write.
#[test]
fn a_write_that_another_copy_has_counted_on_is_not_withdrawn() {
    let mut story = line_of(3);
    let write = story.append_write_at(B);
    let a_from_b = story.part(&[A], &[B]);
    story.cut(&[C], &[B]);
    story.wait(20);
    story.cut(&[B], &[C]);
    while story.pending_at(A) == 0 {
        story.world.run_for(ms(1) / 2);
    }
    story.cut(&[C], &[A]);
    story.await_failure(write);
    assert_eq!(story.shown_at(C), Some(write.value()));
    story.heal(a_from_b);
    story.wait(1_000);
    story.restart_with(C, Damage::Empty);
    story.reconnect();
    story.end_with_station_at(write.value());
}

/// The writer dies as it answers. Too few sound disks are left to elect another leader.
#[test]
fn control_takes_a_saved_write_whose_writer_dies_as_it_answers_though_nobody_can_be_elected() {
    let cases: [(u8, &[NodeId]); 3] = [(3, &[A]), (4, &[A]), (5, &[A, E])];
    for (copies, bad_disks) in cases {
        for fault in [Fault::DiskFull, Fault::DiskStall] {
            let mut story = line_of(copies);
            story.inject_at(bad_disks, fault);
            let others: Vec<_> = story.copies().into_iter().filter(|&node| node != B).collect();
            let links = Links { from: others, to: vec![B], only: None };
            story.inject(Fault::Delay(links, ms(100)));
            let write = story.append_write_at(B);

            assert!(story.await_answer(write).saved().is_some());
            story.kill(&[B]);
            story.wait(2_500);
            assert_eq!(story.holder(), Some(A));
            let station = story.world.last_accepted(GatewayId(0)).unwrap().station;
            assert_eq!(station, write.value(), "{copies} copies");
        }
    }
}
