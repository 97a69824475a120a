//! Each saved change has one record, and no change lands after its deadline.

use baton_model::{ActionId, ActuatorId, Stamp};

use super::*;
use crate::{Command, Heard, Ledger, Note, Recorded};

fn note(bytes: usize) -> Note {
    Note { ledger: Ledger::Changes, unix_ms: 1, body: vec![0; bytes], signatures: Vec::new() }
}

impl Trio {
    fn recorded_numbers(&self, at: usize) -> Vec<u64> {
        let numbers = self.copies[at].done.iter().filter_map(|it| match it {
            Effect::Recorded(Recorded::Line(_, line)) => Some(line.number),
            _ => None,
        });
        numbers.collect()
    }
}

#[test]
fn every_copy_is_handed_each_record_of_a_burst_that_overflows_the_ledger() {
    let mut trio = Trio::serving();
    for _ in 0..100 {
        let write = Write { note: Some(note(1_000).into()), ..vec![(POINT, 1.0)].into() };
        trio.begin(A, write).unwrap();
    }
    trio.run(2_000);
    assert!(trio.copies[A].replica.book("changes").unwrap().lines().count() < 50);
    for at in [A, B, C] {
        assert_eq!(trio.recorded_numbers(at), Vec::from_iter(1..=100));
    }
}

#[test]
fn a_dose_that_two_copies_save_at_once_has_one_record() {
    let mut trio = Trio::serving();
    let actuator = ActuatorId(trio.line.actuators.iter().position(|it| it.actions).unwrap() as u16);
    let command = Command { actuator, value: 50.0, duration: Duration::from_secs(1) };
    let heard = Some(Heard { stamp: Stamp::new(BootId(0), trio.now.local), is_vouched_for: true });
    for at in [A, B] {
        let (replica, id) = (&mut trio.copies[at].replica, ActionId("dose".into()));
        replica.handle_action(trio.now, id, command, heard, None, Some(note(1).into())).unwrap();
    }
    trio.run(1_000);
    assert_eq!(trio.recorded_numbers(C), [1]);
}

#[test]
fn a_table_of_forces_that_has_missed_its_deadline_is_never_saved() {
    let mut trio = Trio::serving();
    let [leader, follower, _] = trio.roles();
    trio.copies[follower].is_cut_off = true;
    let deadline = Some(trio.now.local + Duration::from_millis(200));
    trio.copies[follower].replica.handle_forces(trio.now, &[], None, note(1), deadline).unwrap();
    trio.run(600);
    trio.copies[follower].is_cut_off = false;
    trio.run(2_000);
    assert_eq!(trio.copies[leader].replica.book("forces").unwrap().last(), 0);
}
