use baton_model::PointId;
use baton_sim::{Answer, CallId};

use super::*;

impl Story {
    /// G1's hand station.
    fn station(&self) -> PointId {
        self.world.writable_points()[0]
    }

    pub(super) fn write_at(&mut self, node: NodeId) -> CallId {
        self.world.write(copy(node), &[self.station()])
    }

    fn is_saved(&self, write: CallId) -> bool {
        self.world.answer(write).and_then(Answer::saved).is_some()
    }

    pub(super) fn shown_at(&mut self, node: NodeId) -> Option<f64> {
        let station = self.station();
        self.world.read(copy(node))?.into_iter().find(|(point, _)| *point == station)?.1.value
    }
}

fn driven_with(copies: u8) -> Story {
    let mut story = Story::driven(Setup { copies, ..Setup::default() });
    story.plane = Some(Plane::Points);
    story
}

#[test]
fn a_write_is_not_saved_while_a_majority_of_disks_cannot_take_it() {
    for full in [[B, C], [A, C]] {
        let mut story = driven_with(3);
        story.inject_at(&full, Fault::DiskFull);
        story.inject(Fault::Stall(C, None));
        let write = story.write_at(A);
        story.wait(2_000);
        assert!(!story.is_saved(write));
        story.end();
    }
}

#[test]
fn the_acknowledgement_of_a_copy_that_has_since_lost_its_disk_does_not_count() {
    let mut story = driven_with(5);
    // Only B gets E's write, and acknowledges it.
    story.append_write_at(E);
    story.part(&[E], &[A, D]);
    let e_from_c = story.part(&[E], &[C]);
    let b_from_rest = story.cut(&[B], &[A, C, D]);
    story.wait(20);

    // B loses its disk, and recovers from the three that lack the write. E never hears of that.
    story.part(&[E], &[B]);
    story.restart_with(B, Damage::Empty);
    story.heal(b_from_rest);
    assert_eq!(story.until(Path::CaughtUpFromWitnesses), B);

    // C's would be the third acknowledgement, of a write that only two copies have.
    story.part(&[C], &[A, B, D]);
    story.heal(e_from_c);
    story.wait(1_000);
    let later = story.write_at(A);
    story.wait(500);
    assert!(story.is_saved(later));
    assert!(story.times(Path::ViewOpened) > 1);
    story.end();
}

#[test]
fn a_write_that_only_its_lost_writer_knew_to_be_saved_is_shown_when_the_writer_returns() {
    let mut story = driven_with(3);
    let write = story.write_at(B);
    assert_eq!(story.until(Path::WriteSaved), B);
    assert_eq!(story.shown_at(B), Some(write.value()));
    // The others hold it as pending, and will be slow to write it back themselves.
    story.inject_at(&[A, C], |node| Fault::ClockRate(node, -100));
    story.restart_with(B, Damage::Empty);
    story.wait(1_500);
    assert_eq!(story.shown_at(B), Some(write.value()));
    story.end();
}

#[test]
fn a_copy_with_a_lost_or_old_disk_does_not_serve_without_the_only_copy_that_has_a_saved_write() {
    for damage in [Damage::Empty, Damage::Old] {
        let mut story = Story::driven(Setup::default());
        story.plane = Some(Plane::Points);
        let behind = story.part(&[A, B], &[C]);
        let write = story.write_at(A);
        story.wait(500);
        assert!(story.is_saved(write));
        let dead = story.inject(Fault::Kill(A));
        story.restart_with(B, damage);
        story.heal(behind);
        story.wait(5_000);
        assert_eq!(story.shown_at(B), None);
        story.heal(dead);
        story.wait(2_000);
        assert_eq!(story.shown_at(B), Some(write.value()));
        story.end();
    }
}

#[test]
fn a_setpoint_that_neither_holder_had_is_in_use_a_cycle_after_the_takeover() {
    let mut story = driven_with(5);
    let behind = story.part(&[A, B], &[C, D, E]);
    let write = story.write_at(C);
    story.wait(300);
    assert!(story.is_saved(write));
    story.kill(&[A]);
    story.within(1_000, |story| story.holder_at(G1) == Some(B));
    story.heal(behind);
    story.within(200, |story| {
        story.world.last_accepted(gateway(G1)).unwrap().station == write.value()
    });
    story.end();
}

#[test]
fn a_successor_that_missed_a_setpoint_computes_from_it_all_the_same() {
    let mut story = driven_with(3);
    let behind = story.part(&[A, C], &[B]);
    let write = story.write_at(A);
    story.wait(300);
    story.inject(Fault::Kill(A));
    story.heal(behind);
    story.inject(Fault::Stall(B, Some(Plane::Points)));
    story.within(1_000, |story| story.holder_at(G1) == Some(B));
    assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, write.value());
    story.reconnect();
    story.wait(1_000);
    assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, write.value());
    story.end();
}

#[test]
fn a_holder_that_hears_of_a_setpoint_but_cannot_fetch_it_gives_way() {
    let mut story = driven_with(3);
    story.cut(&[A], &[B, C]);
    let deaf = story.cut(&[B, C], &[A]);
    let write = story.write_at(B);
    story.wait(300);
    story.heal(deaf);
    story.wait(6_000);
    assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, write.value());
    story.end();
}

#[test]
fn a_dose_that_is_retried_elsewhere_after_its_gateway_restarted_runs_once() {
    let mut story = driven_with(3);
    story.world.dose(copy(A), GatewayId(0), 1);
    assert_eq!(story.until(Path::ActionRun), G1);
    story.restart(&[A, G1]);
    story.wait(3_000);
    assert!(story.holder_at(G1).is_some());
    let retry = story.world.dose(copy(C), GatewayId(0), 1);
    story.wait(1_000);
    let cut = baton_model::Outcome::Cut { ran: ms(0), why: baton_model::Cut::GatewayRestart };
    assert_eq!(story.world.answer(retry), Some(baton_sim::Answer::Acted(Some(cut))));
    assert_eq!(story.times(Path::ActionRun), 1);
    story.end();
}
