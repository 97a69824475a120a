use super::*;
use crate::Error;
use crate::replica::queries::{self, Queries};
use crate::version::COUNTER_STEP;

/// A Serving copy that takes writes.
struct Writer {
    cx: Context,
    values: Values,
    queries: Queries,
}

fn write(cx: &mut Context) -> (Vec<(Register, f64)>, crate::replica::stamps::Dates) {
    let values = vec![(POINT, 7.0)];
    let dates = cx.stamps.begin(cx.now.local, cx.me, &values, &[]);
    (values, dates)
}

impl Writer {
    fn new() -> Self {
        let (cx, State { values, .. }) = serving();
        Self { queries: Queries::new(cx.roster()), cx, values }
    }

    /// Begins a write, and returns the number of its query.
    fn begin(&mut self) -> u64 {
        let write = write(&mut self.cx);
        self.queries.begin(&mut self.cx, &mut self.values, write, 0, only(B)).unwrap();
        self.query_to_b()
    }

    fn query_to_b(&mut self) -> u64 {
        self.queries.flush(&mut self.cx);
        let first = sent(&mut self.cx).into_iter().next();
        let Some((NodeId::Copy(B), Part::Query { query, .. })) = first else { panic!("{first:?}") };
        query
    }

    /// B answers with a counter of so many steps. Returns the steps of the writes that then go on.
    fn hear(&mut self, query: u64, steps: u64) -> Vec<u64> {
        self.queries.take_counter(&mut self.cx, &mut self.values, B, query, steps * COUNTER_STEP);
        self.reserved()
    }

    fn reserved(&mut self) -> Vec<u64> {
        let reserved = self.queries.take_reserved(&mut self.cx, &self.values, |_, _| true);
        reserved.iter().map(|(batch, _)| batch.version.major / COUNTER_STEP).collect()
    }
}

#[test]
fn a_write_takes_its_version_from_a_query_that_was_made_after_it_began() {
    let mut writer = Writer::new();
    let (first, second) = (writer.begin(), writer.begin());
    assert_eq!(writer.hear(first, 0), [1]);
    assert_eq!(writer.hear(second, 99), []);
    let again = writer.query_to_b();
    assert_eq!(writer.hear(again, 99), [100]);
    assert_eq!(writer.queries.silent(&writer.cx), only(C));
}

#[test]
fn a_write_is_outbid_only_once_and_stays_ahead_of_those_behind_it() {
    let mut writer = Writer::new();
    let (first, second) = (writer.begin(), writer.begin());
    assert_eq!(writer.hear(first, 41), []);
    let again = writer.query_to_b();
    assert_eq!(writer.hear(second, 41), []);
    assert_eq!(writer.hear(again, 99), [42, 43]);
}

#[test]
fn a_reservation_counts_only_in_its_round() {
    let mut writer = Writer::new();
    let before = writer.begin();
    writer.queries.reserve_again(&writer.cx);
    let after = writer.query_to_b();
    assert_eq!(writer.hear(before, 0), []);
    assert_eq!(writer.hear(after, 1), [1]);
}

#[test]
fn a_writer_counts_itself_only_up_to_the_ceiling_on_its_disk() {
    let mut writer = Writer::new();
    writer.values.raise_counter(writer.cx.log.label.counter_ceiling);
    let query = writer.begin();
    assert_eq!(writer.hear(query, 0), []);
    writer.cx.log.keep_ceiling_above(writer.values.counter());
    sync(&mut writer.cx);
    assert_eq!(writer.reserved().len(), 1);
}

#[test]
fn a_copy_answers_only_up_to_the_ceiling_on_its_disk() {
    let (mut cx, State { mut values, .. }) = serving();
    let reserve = cx.log.label.counter_ceiling + COUNTER_STEP;
    queries::answer(&mut cx, &mut values, B, 1, reserve, &[]);
    assert_eq!(sent(&mut cx), []);
    sync(&mut cx);
    assert_eq!(sent(&mut cx), [(B.into(), Part::Counter { query: 1, counter: 0, times: vec![] })]);
    assert!(values.counter() == reserve && cx.log.has_synced_ceiling(reserve));
}

#[test]
fn everybody_is_asked_when_the_quorum_is_slow() {
    let mut writer = Writer::new();
    writer.begin();
    let Writer { cx, queries, .. } = &mut writer;
    wait(cx, 100);
    queries.retry(cx);
    queries.flush(cx);
    assert_eq!(recipients(cx), [B.into(), C.into()]);
}

#[test]
fn a_write_is_refused_while_too_much_is_pending() {
    let Writer { mut cx, mut values, mut queries } = Writer::new();
    let write = write(&mut cx);
    let answer = queries.begin(&mut cx, &mut values, write, 1 << 30, only(B));
    assert_eq!(answer, Err(Error::Busy));
}

#[test]
fn only_a_copy_that_has_caught_up_gives_its_counter() {
    for (standing, answers) in [(Standing::CatchingUp, 0), (Standing::Provisional, 1)] {
        let (mut cx, mut state) = starting_as(standing);
        queries::answer(&mut cx, &mut state.values, B, 1, COUNTER_STEP, &[]);
        assert_eq!(sent(&mut cx).len(), answers);
    }
}

#[test]
fn an_answer_to_a_query_that_was_never_made_counts_for_nothing() {
    let mut writer = Writer::new();
    let query = writer.begin();
    assert_eq!(writer.hear(u64::MAX, 0), []);
    assert_eq!(writer.hear(query, 0), [1]);
}
