use baton_model::{Action, ActionId, ActuatorId, Stamp};

use super::*;
use crate::ledger::Entry;
use crate::replica::actions::{Actions, Command};
use crate::{Error, Notice};

fn id() -> ActionId {
    ActionId("dose".into())
}

fn dose(cx: &Context, value: f32) -> Action {
    let actuator = cx.line.actuators.iter().position(|actuator| actuator.actions).unwrap();
    let (actuator, stamp) = (ActuatorId(actuator as _), Stamp::new(BootId(1), cx.now.local));
    Action { id: id(), actuator, value, duration: ms(500), stamp }
}

fn begin(cx: &mut Context, actions: &mut Actions, value: f32) {
    let Action { actuator, duration, stamp, .. } = dose(cx, value);
    actions
        .begin(
            cx,
            id(),
            Command { actuator, value, duration },
            Some(crate::Heard { stamp, is_vouched_for: true }),
        )
        .unwrap();
}

/// B grants what was last asked of it. It may have voted for something earlier.
fn grant(cx: &mut Context, actions: &mut Actions, earlier: Option<Action>) {
    let Some((_, Part::Consider { round, mut entry, .. })) = sent(cx).pop() else { panic!() };
    if let Entry::Open { proposal: proposal @ None, .. } = &mut *entry {
        *proposal = earlier.map(|action| (Version::written(0, C, BootId(1)), action));
    }
    sync(cx);
    actions.take_vote(cx, B, round, &id(), &entry);
}

#[test]
fn an_action_is_pursued_only_after_a_majority_has_promised_and_then_voted() {
    let (mut cx, mut actions) = (context(Standing::Serving), Actions::new(0));
    begin(&mut cx, &mut actions, 50.0);
    grant(&mut cx, &mut actions, None);
    assert!(effects(&mut cx).is_empty());
    grant(&mut cx, &mut actions, None);
    let [Effect::Notice(Notice::Action(action))] = &effects(&mut cx)[..] else { panic!() };
    assert_eq!(*action, dose(&cx, 50.0));
}

#[test]
fn an_earlier_proposal_for_the_id_wins_and_our_client_is_told_of_the_conflict() {
    let (mut cx, mut actions) = (context(Standing::Serving), Actions::new(0));
    let earlier = dose(&cx, 20.0);
    begin(&mut cx, &mut actions, 50.0);
    grant(&mut cx, &mut actions, Some(earlier.clone()));
    grant(&mut cx, &mut actions, None);
    assert_eq!(actions.ledger().get(&id()).and_then(Entry::to_pursue), Some(&earlier));
    assert!(matches!(effects(&mut cx)[..], [_, Effect::Acted(_, Err(Error::Conflict))]));
}

#[test]
fn a_copy_that_is_catching_up_promises_nothing() {
    for (standing, answers) in [(Standing::CatchingUp, 0), (Standing::Serving, 1)] {
        let mut cx = context(standing);
        let entry = Entry::Open { promised: Version::written(1, B, BootId(1)), proposal: None };
        Actions::new(0).consider(&mut cx, B, 0, id(), &entry);
        sync(&mut cx);
        assert_eq!(sent(&mut cx).len(), answers);
    }
}
