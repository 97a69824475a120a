//! Whole replicas, where a test must reach inside one.

use baton_model::{BootId, CopyId, PointId};

use super::trio::Trio;
use crate::message::Part;
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::{Effect, Message, Recovered, Replica, Version, Written};

const POINT: PointId = PointId(0);

/// A saves a write with B, and C hears nothing. Whether B hears that it is saved is up to `tells_b`.
fn save_without_c(trio: &mut Trio, tells_b: bool) {
    trio.copies[0].handle_write(trio.now, vec![(POINT, 7.0)], &[]).unwrap();
    trio.deaf[2] = true;
    while trio.written.is_empty() {
        trio.deaf[1] = !tells_b && trio.copies[1].status(trio.now).pending > 0;
        trio.step(0);
        trio.step(1);
    }
    trio.deaf = [true, false, false];
    while trio.copies[0].poll_effect().is_some() {}
}

fn shown_after_quorum_read(trio: &mut Trio) -> Option<f64> {
    let has_read_quorum = |at| {
        trio.step(at);
        trio.copies[2].has_read_quorum()
    };
    assert!([2, 1].into_iter().cycle().take(1_000).any(has_read_quorum));
    trio.copies[2].read(trio.now, &[POINT]).unwrap()[0].value
}

#[test]
fn a_quorum_read_finds_a_saved_write_even_where_it_is_only_pending() {
    for tells_b in [true, false] {
        let mut trio = Trio::start(Default::default());
        save_without_c(&mut trio, tells_b);
        trio.copies[2].begin_quorum_read(trio.now);
        assert_eq!(shown_after_quorum_read(&mut trio), Some(7.0));
    }
}

#[test]
fn the_late_answer_to_an_earlier_quorum_read_does_not_end_a_later_one() {
    let mut trio = Trio::start(Default::default());
    trio.deaf[0] = true;
    trio.copies[2].begin_quorum_read(trio.now);
    trio.step(2);
    let late: Vec<Effect> = std::iter::from_fn(|| trio.copies[1].poll_effect()).collect();
    trio.deaf[0] = false;
    save_without_c(&mut trio, true);
    trio.copies[2].begin_quorum_read(trio.now);
    late.into_iter().for_each(|effect| trio.perform(1, effect));
    assert_eq!(shown_after_quorum_read(&mut trio), Some(7.0));
}

impl Trio {
    fn assert_each_copy_takes_a_write_that_all_show(&mut self) {
        for (at, value) in [1.0, 2.0, 3.0].into_iter().enumerate() {
            self.copies[at].handle_write(self.now, vec![(PointId(0), value)], &[]).unwrap();
            self.run_for(2);
            let Written { version, saved } = self.written.pop().unwrap();
            let shows =
                |copy: &Replica| copy.state.values.registers().get(Register(0)) == (version, value);
            assert!(saved && self.copies.iter().all(shows));
        }
    }
}

/// Each edge of the range, and of what is believed.
fn high_versions() -> impl Iterator<Item = Version> {
    let edges = [u64::MAX, 1 << 63, 1 << 61, (1 << 60) + (1 << 45), 1 << 60];
    let counters = edges.into_iter().flat_map(|edge| [edge, edge - 1]);
    counters.map(|counter| Version::written(counter, CopyId(2), BootId(2)))
}

#[test]
fn writes_go_on_after_a_copy_has_claimed_the_highest_version() {
    for version in high_versions() {
        let mut trio = Trio::start(Default::default());
        for to in 0..2 {
            let parts = vec![Part::Learn(Batch { version, values: vec![(Register(0), 9.0)] })];
            let (from, to_life) = (BootId(2), Some(BootId(to as u64)));
            let lie = Message {
                stage: Default::default(),
                from,
                restarts_seen: 0,
                to: to_life,
                revision: baton_model::example(3).revision.id(),
                parts,
                is_quiet: false,
            };
            trio.copies[to].handle_message(trio.now, CopyId(2).into(), lie);
        }
        trio.run_for(2);
        trio.assert_each_copy_takes_a_write_that_all_show();
    }
}

#[test]
fn writes_go_on_from_disks_that_hold_the_highest_version() {
    for version in high_versions() {
        let records = vec![Record::Shown(Register(0), version, 9.0)];
        let poisoned = Recovered { records, ..Recovered::default() };
        let mut trio = Trio::start([poisoned.clone(), poisoned, Recovered::default()]);
        assert!(
            trio.copies.iter().all(|copy| copy.state.values.registers().get(Register(0)).1 == 9.0)
        );
        trio.assert_each_copy_takes_a_write_that_all_show();
    }
}
