//! A snapshot that is too large to be carried is never sent, and its asker never catches up.

use baton_model::{Action, ActionId, ActuatorId, Line, LocalTime, Outcome, Stamp};

use super::*;
use crate::ledger::{Entry, MAX_IDS};
use crate::message::Pull;
use crate::record::Record;
use crate::{ACTION_RETENTION, Event, MAX_ACTION_ID, MAX_BATCH};

/// As many as five copies may have in flight.
const PENDING_BATCHES: usize = 40;

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

#[test]
fn the_largest_snapshot_that_a_file_allows_can_be_carried() {
    let points = Line::MOST_WRITTEN_POINTS as usize;
    let version = Version::written(1 << 61, A, BootId(u64::MAX));
    let batch = |length| Batch { version, values: vec![(Register(points as u32), 0.0); length] };
    let id = ActionId("x".repeat(MAX_ACTION_ID));
    let stamp = Stamp::new(BootId(u64::MAX), LocalTime::default() + Duration::from_secs(1 << 30));
    let (actuator, duration) = (ActuatorId(u16::MAX), Action::LONGEST - ms(1));
    let action = Action { id: id.clone(), actuator, value: 0.0, duration, stamp };
    let entry = Entry::Saved { action, outcome: Some(Outcome::Done) };
    let dose = Record::Action(id, entry.into(), ACTION_RETENTION - ms(1));

    let total = points * size(&batch(1))
        + MAX_IDS * size(&dose)
        + PENDING_BATCHES * size(&batch(MAX_BATCH));
    assert!(total <= baton_wire::MAX_CARRIED, "{total} bytes");
}

#[test]
fn one_that_is_too_large_all_the_same_is_reported_once() {
    let (mut cx, mut state) = serving();
    let mut batch = write(1, B, 0.0);
    batch.values = batch.values.repeat(baton_wire::MAX_CARRIED / size_of::<f64>());
    state.apply(&mut cx, Record::Pending(batch));
    let (since, has, has_set_aside) = Default::default();
    let pull = Pull {
        number: 1,
        scope: Scope::Pending,
        since,
        digest: 1,
        has,
        has_set_aside,
        has_first_hand: false,
    };
    let mut pulls = Pulls::new(cx.roster(), cx.now.local);
    (0..2).for_each(|_| pulls.answer(&mut cx, &state, C, &pull));
    let is_report = |it: &Effect| matches!(it, Effect::Event(Event::SnapshotTooLarge(_)));
    assert_eq!(effects(&mut cx).into_iter().filter(is_report).count(), 1);
}
