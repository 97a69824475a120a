use baton_model::{PointId, Update};

use super::*;
use crate::{Error, Event, Notice};

fn show(cx: &mut Context, state: &mut State, batch: &Batch) -> bool {
    let before = state.values.registers().get(POINT);
    state.values.show(cx, cx.log.barrier(), POINT, batch.version, batch.values[0].1);
    state.values.registers().get(POINT) != before
}

#[test]
fn a_shown_value_never_goes_backward_and_the_next_version_is_above_it() {
    let (mut cx, mut state) = serving();
    assert!(show(&mut cx, &mut state, &write(5, C, 50.0)));
    assert!(!show(&mut cx, &mut state, &write(4, B, 40.0)));
    assert_eq!(shown(&state), 50.0);
    assert!(state.values.next_version(&cx) > write(5, C, 50.0).version);
}

#[test]
fn control_that_was_told_a_value_early_never_hears_an_older_one() {
    let (mut cx, mut state) = serving();
    let early = write(5, C, 50.0);
    state.values.tell_control(&mut cx, POINT, early.version, 50.0);
    show(&mut cx, &mut state, &write(4, B, 40.0));
    show(&mut cx, &mut state, &early);
    let [Effect::Notice(Notice::Settings(told))] = &effects(&mut cx)[..] else { panic!() };
    assert_eq!(told[..], [Update::Value(PointId(0), early.version.setting(50.0))]);
}

#[test]
fn an_unsaved_value_yields_to_a_later_saved_one_and_the_conflict_is_reported() {
    let (mut cx, mut state) = serving();
    state.values.show_unsaved(&mut cx, write(5, A, 50.0), false);
    assert_eq!(state.values.latest(POINT).1, 50.0);
    assert_ne!(shown(&state), 50.0);
    show(&mut cx, &mut state, &write(6, B, 60.0));
    assert_eq!(state.values.latest(POINT).1, 60.0);
    let is_lost =
        |e: &Effect| matches!(e, Effect::Event(Event::Conflict { unsaved_wins: false, .. }));
    assert!(effects(&mut cx).iter().any(is_lost));
}

#[test]
fn a_write_must_name_written_points_and_stay_in_their_spans() {
    let (cx, state) = serving();
    let check = |values| state.values.check(&cx.line, values);
    let (point, sensor) = (PointId(0), PointId(state.values.registers().points()));
    assert_eq!(check(vec![(point, 1.0), (point, 2.0)]), Ok(vec![(POINT, 2.0)]));
    assert_eq!(check(vec![(point, f64::NAN)]), Err(Error::OutOfRange(point)));
    assert_eq!(check(vec![(sensor, 1.0)]), Err(Error::NotWritable(sensor)));
    assert_eq!(check(vec![]), Err(Error::BatchSize));
}

#[test]
fn readers_get_values_in_order_as_our_disk_takes_them_even_after_it_has_failed() {
    let (mut cx, State { mut values, mut pending, .. }) = serving();
    let mut save = |cx: &mut Context, counter, error: Option<&str>| {
        cx.log.tick();
        pending.learn(cx, &mut values, write(counter, B, counter as f64));
        cx.log.begin(cx.log.wants_image().then(Vec::new));
        pending.learn(cx, &mut values, write(counter + 1, B, counter as f64 + 1.0));
        cx.log.finish(error.map(str::to_owned));
        values.unsynced.release_synced(&cx.log);
        values.unsynced.before(POINT).unwrap().value
    };
    let shown = [(1, None), (3, Some("full")), (5, Some("full")), (7, None)];
    assert_eq!(shown.map(|(counter, error)| save(&mut cx, counter, error)), [1.0, 1.0, 1.0, 7.0]);
}
