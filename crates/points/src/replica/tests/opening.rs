use super::*;
use crate::Error;
use crate::replica::opening::Opening;
use crate::replica::streams::Streams;

#[test]
fn without_sensors_a_copy_answers_once_they_have_stalled_and_it_has_asked_a_majority_again() {
    let (mut cx, state) = serving();
    let (mut opening, streams) = (Opening::new(cx.now.local), Streams::new(&cx.line, cx.now.local));
    let mut pulls = Pulls::new(Default::default(), cx.now.local);
    let mut advance = |cx: &mut Context, pulls: &Pulls| {
        opening.advance(cx, &state.values, pulls, &streams, false);
        opening.check_answering(cx)
    };
    for pause in [500, 500] {
        wait(&mut cx, pause);
        merge(&mut cx, &state, &mut pulls, B, Standing::Serving);
        assert_eq!(advance(&mut cx, &pulls), Err(Error::CatchingUp));
    }
    assert_eq!(advance(&mut cx, &pulls), Err(Error::CatchingUp));
    merge(&mut cx, &state, &mut pulls, B, Standing::Serving);
    assert_eq!(advance(&mut cx, &pulls), Ok(()));
}

#[test]
fn the_catch_up_rate_counts_from_when_a_peer_first_appears() {
    let mut cx = context(Standing::CatchingUp);
    Arc::make_mut(&mut cx.line).catch_up_rate = Some(10);
    let mut opening = Opening::new(cx.now.local);
    for admitted in [0, 20, 40] {
        wait(&mut cx, 2_000);
        opening.begin_pacing(cx.now.local);
        assert_eq!(opening.admitted_points(&cx), admitted);
    }
}
