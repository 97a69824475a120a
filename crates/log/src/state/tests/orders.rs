use baton_model::{Epoch, Issued, Writer};

use super::*;

const HALTED: Option<Refusal> = Some(Refusal::Halted(X));

fn date(millis: u64) -> Issued {
    Issued::after(Stamp::new(BootId(1), LocalTime::default() + Duration::from_millis(millis)))
}

/// A stop or a start, which was given at this time of the first view.
fn command(runs: bool, given_ms: u64, conditions: &[(Register, Version)]) -> Operation {
    let (orders, voids) = if runs { (vec![X], vec![]) } else { (vec![], vec![X]) };
    let (given, dates) = (LogTime(View(8), given_ms), [(X, date(0))].into());
    let terms = Terms { given, recounted: None, overlap_ms: 200, orders, dates, voids };
    Operation::Order {
        values: vec![(X, runs.into())],
        conditions: conditions.into(),
        terms: terms.into(),
    }
}

fn reply(seen: Position, number: u64, value: f64) -> Operation {
    let values = vec![Replied { register: X, value, serial: None, voids: vec![(X, date(900))] }];
    Operation::Reply(Reply { seen, number: (Epoch(8), number), values })
}

#[test]
fn an_order_from_before_a_stop_is_refused_unless_it_overlaps_or_names_that() {
    for (given_ms, names_it, refusal) in [(799, false, HALTED), (800, false, None), (0, true, None)]
    {
        let mut log = Log { time: Duration::from_secs(1), ..Log::new() };
        let stop = (X, Version::of(log.apply(command(false, 1_000, &[])).0.position));
        let (verdict, _) = log.apply(command(true, given_ms, names_it.then_some(stop).as_slice()));
        assert_eq!((verdict.refusal, log.state().at(X).value), (refusal, refusal.is_none().into()));
    }
}

#[test]
fn no_time_of_an_earlier_view_shows_that_an_order_followed_a_stop() {
    let mut log = Log { view: View(16), ..Log::new() };
    log.apply(command(false, 0, &[]));
    assert_eq!(log.apply(command(true, 5_000, &[])).0.refusal, HALTED);
}

#[test]
fn an_order_gets_the_date_of_a_trip_only_if_it_was_given_after_that_was_saved() {
    let mut log = Log { time: Duration::from_secs(1), ..Log::new() };
    log.apply(reply(Position::default(), 1, 0.0));
    assert_eq!(log.apply(command(true, 999, &[])).0.refusal, HALTED);
    log.apply(command(true, 1_000, &[]));
    assert_eq!(log.state().setting(X).unwrap().writer, Writer::Client(Some(date(900))));
}

#[test]
fn a_reply_replaces_an_earlier_reply_but_no_later_one_and_no_unseen_write() {
    let mut log = Log::new();
    let seen = log.apply(write(&[(X, 1.0)], &[])).0.position;
    let steps = [
        reply(seen, 5, 2.0),
        reply(seen, 7, 3.0),
        reply(seen, 6, 4.0),
        write(&[(X, 5.0)], &[]),
        reply(seen, 8, 6.0),
    ];
    let values = steps.map(|step| {
        log.apply(step);
        log.state().at(X).value
    });
    assert_eq!(values, [2.0, 3.0, 3.0, 5.0, 5.0]);
}

#[test]
fn a_reply_keeps_a_halts_key_only_if_it_saves_the_value_and_only_as_long_as_any_key() {
    let (mut log, key) = (Log::new(), crate::Key { name: "stop".into(), digest: 0 });
    let keyed = |seen| {
        let Operation::Reply(reply) = reply(seen, 1, 0.0) else { unreachable!() };
        Operation::Spend(reply.into(), vec![(X, key.id())])
    };
    let start = log.apply(command(true, 0, &[])).0.position;
    log.apply(keyed(Position::default()));
    assert_eq!(log.state().spent(key.id(), X), None);
    let saved = log.apply(keyed(start)).0.position;
    let bytes = postcard::to_extend(&log.state(), Vec::new()).unwrap();
    let stored: State = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(stored.spent(key.id(), X).unwrap().saved, Some((0.0, saved)));
    log.time += RETENTION + Duration::from_secs(1);
    log.apply(Operation::Confirm(Vec::new()));
    assert_eq!(log.state().spent(key.id(), X), None);
}
