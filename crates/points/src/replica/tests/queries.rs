use super::*;
use crate::Error;
use crate::replica::queries::{self, Queries};

/// Begins a write, and returns the number of its query.
fn begin(cx: &mut Context, queries: &mut Queries) -> u64 {
    queries.begin(cx, vec![(POINT, 7.0)], 0, only(B)).unwrap();
    queries.flush(cx);
    let [(NodeId::Copy(B), Part::Query(query))] = sent(cx)[..] else { panic!("B was not asked") };
    query
}

#[test]
fn a_write_takes_its_version_from_a_query_that_was_made_after_it_began() {
    let (mut cx, State { mut values, .. }) = serving();
    let mut queries = Queries::default();
    let (first, second) = (begin(&mut cx, &mut queries), begin(&mut cx, &mut queries));
    for (query, counter) in [(first, 41), (second, 99)] {
        let versioned = queries.take_counter(&mut cx, &mut values, B, query, counter);
        let [(batch, _)] = &versioned[..] else { panic!("{versioned:?}") };
        assert_eq!(*batch, write(counter + 1, A, 7.0));
    }
    assert_eq!(queries.silent(&cx), only(C));
}

#[test]
fn everybody_is_asked_when_the_quorum_is_slow() {
    let mut cx = context(Standing::Serving);
    let mut queries = Queries::default();
    begin(&mut cx, &mut queries);
    wait(&mut cx, 100);
    queries.retry(&mut cx);
    queries.flush(&mut cx);
    assert_eq!(recipients(&mut cx), [B.into(), C.into()]);
}

#[test]
fn a_write_is_refused_while_too_much_is_pending() {
    let mut cx = context(Standing::Serving);
    let answer = Queries::default().begin(&mut cx, vec![(POINT, 7.0)], 1 << 30, only(B));
    assert_eq!(answer, Err(Error::Busy));
}

#[test]
fn only_a_copy_that_has_caught_up_gives_its_counter() {
    for (standing, answers) in [(Standing::CatchingUp, 0), (Standing::Provisional, 1)] {
        let (mut cx, state) = starting_as(standing);
        queries::answer(&mut cx, &state.values, B, 1);
        assert_eq!(sent(&mut cx).len(), answers);
    }
}
