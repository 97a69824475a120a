use baton_model::PointId;

use super::*;
use crate::record::Record;
use crate::replica::reads::Reader;
use crate::replica::streams::Streams;
use crate::replica::survivor::Survivor;
use crate::version::COUNTER_STEP;
use crate::{Error, Quality, Reading, Recovered, Replica, Request, Written};

/// A survivor that hears nobody, and has taken a write of 7.
fn survive(standing: Standing) -> (Context, State, Survivor) {
    let ((mut cx, mut state), mut survivor) = (starting_as(standing), Survivor::default());
    wait(&mut cx, 5_000);
    survivor.begin(&mut cx, &mut state, 1, false);
    survivor.write(&mut cx, &mut state.values, vec![(POINT, 7.0)]).unwrap();
    (cx, state, survivor)
}

fn read(cx: &Context, state: &State) -> Reading {
    let streams = &Streams::new(&cx.line, cx.now.local);
    Reader { written_age: cx.uptime(), cx, values: &state.values, streams }
        .read(cx.now, &[PointId(0)])[0]
}

#[test]
fn a_survivors_write_is_shown_once_synced_as_unsaved_and_comes_before_a_majoritys_next() {
    let (mut cx, mut state, mut survivor) = survive(Standing::Serving);
    survivor.finish_synced_writes(&mut cx, &mut state);
    assert_eq!(read(&cx, &state).unsaved, None);
    sync(&mut cx);
    survivor.finish_synced_writes(&mut cx, &mut state);
    let Reading { value, unsaved, quality, .. } = read(&cx, &state);
    assert_eq!((value, unsaved, quality), (Some(0.0), Some(7.0), Quality::Unsaved));
    let Effect::Written(_, Ok(Written { version, saved })) = effects(&mut cx)[0] else { panic!() };
    assert!(!saved && Version::INITIAL < version && version.major < COUNTER_STEP);
}

#[test]
fn a_survivor_that_has_not_caught_up_gives_no_value() {
    let (cx, state, _) = survive(Standing::CatchingUp);
    let Reading { value, version, last_known, .. } = read(&cx, &state);
    assert_eq!((value, version, last_known), (None, None, Some(0.0)));
}

#[test]
fn unsaved_writes_are_proposed_only_after_a_majority_is_back_and_has_been_merged() {
    let (mut cx, mut state, mut survivor) = survive(Standing::Serving);
    let mut pulls = Pulls::new(cx.roster(), cx.now.local);
    sync(&mut cx);
    survivor.finish_synced_writes(&mut cx, &mut state);
    survivor.tick(&mut cx, &mut state, &pulls);
    assert!(survivor.survey().is_none());
    hear(&mut cx, B);
    survivor.tick(&mut cx, &mut state, &pulls);
    assert!(state.pending.is_empty());
    merge(&mut cx, &state, &mut pulls, B, Standing::Serving);
    survivor.finish_return(&mut cx, &mut state, &pulls);
    assert_eq!(recipients(&mut cx), [B.into(), C.into()]);
    assert_eq!(state.pending.batches().len(), 1);
}

#[test]
fn a_survivor_counts_from_what_it_holds_whatever_is_reserved_until_the_gap_is_full() {
    let (mut cx, mut state, mut survivor) = survive(Standing::Serving);
    let next_step = 5 * COUNTER_STEP;
    state.values.raise_counter(1 << 59);
    state.pending.learn(&mut cx, &mut state.values, write(next_step - 2, B, 1.0));
    let mut write = || survivor.write(&mut cx, &mut state.values, vec![(POINT, 7.0)]).err();
    assert_eq!([write(), write()], [None, Some(Error::SurvivorIsFull)]);
    assert_eq!(survivor.batches(&state.values).last().unwrap().version.major, next_step - 1);
}

#[test]
fn a_write_that_waits_for_a_state_does_not_replace_a_newer_one_that_had_no_need_to() {
    let (mut cx, mut state, mut survivor) = survive(Standing::Serving);
    let awaited = Register(1);
    let used = [state.values.registers().point_of(awaited).unwrap()];
    survivor.await_states(&mut cx, &mut state.values, &used);
    let older = survivor.write(&mut cx, &mut state.values, vec![(POINT, 8.0), (awaited, 1.0)]);
    survivor.write(&mut cx, &mut state.values, vec![(POINT, 9.0)]).unwrap();
    survivor.await_states(&mut cx, &mut state.values, &[]);
    sync(&mut cx);
    survivor.finish_synced_writes(&mut cx, &mut state);
    assert_eq!(read(&cx, &state).unsaved, Some(9.0));
    let is_refusal = |it: &_| matches!(*it, Effect::Written(ticket, Err(_)) if Ok(ticket) == older);
    assert!(effects(&mut cx).iter().any(is_refusal));
}

#[test]
fn a_survivor_waits_for_the_states_though_its_disk_names_no_plant() {
    let (line, now) = (Arc::new(baton_model::example(3)), Now::default());
    let saved = write(COUNTER_STEP, B, 1.0);
    let records = vec![Record::Pending(saved.clone()), Record::Saved(saved.version)];
    let disk = Recovered { label: label(), records, is_adopted: true };
    let mut replica = Replica::new(line, A, BootId(0), 0, disk, now);
    assert!(replica.adoption.is_some());
    let survive = Request::Survive { number: 1, reseed: false };
    for request in [Request::CountOnFrom(0), Request::AwaitsStates(vec![PointId(0)]), survive] {
        replica.handle_request(now, request);
    }
    let Replica { cx, state, survivor, .. } = &mut replica;
    survivor.write(cx, &mut state.values, vec![(POINT, 7.0)]).unwrap();
    assert!(!survivor.is_syncing());
    survivor.await_states(cx, &mut state.values, &[]);
    assert!(survivor.is_syncing());
}
