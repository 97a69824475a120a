use baton_model::{Epoch, Override, OverrideId, OverrideKind};

use super::*;
use crate::Table;

const STOPPED: f64 = 0.0;

impl Log {
    /// An override that is made now, by a holder that has the whole log.
    fn made(&self, epoch: u64, count: u64, value: f64, kind: OverrideKind) -> Override {
        let id = OverrideId { epoch: Epoch(epoch), count };
        Override { id, value, base: self.state().mark().position.into(), kind }
    }

    fn report(&mut self, reported: Reported) -> Change {
        self.time += Duration::from_millis(10);
        self.apply(Operation::Override(Report::of_holder(vec![reported], Vec::new()).into())).1
    }

    fn land(&mut self, table: &Table) -> Change {
        self.time += Duration::from_millis(10);
        self.apply(Operation::Override(table.report().into())).1
    }

    fn now(&self) -> LogTime {
        LogTime(self.view, self.time.as_millis() as u64)
    }

    /// A client's write of x that is no stop.
    fn lift(&mut self, value: f64, given: LogTime) -> Option<Refusal> {
        let (orders, dates, voids) = (Vec::new(), Vec::new(), Vec::new());
        let terms = Terms { given, recounted: None, overlap_ms: 200, orders, dates, voids }.into();
        let halting = Halting::new(Vec::new(), vec![X]).into();
        let (values, conditions) = (vec![(X, value)], Vec::new());
        self.apply(Operation::Halting { values, conditions, terms, halting }).0.refusal
    }

    fn reply_in(&mut self, epoch: u64, seen: Position, value: f64) {
        let values = vec![Replied { register: X, value, serial: None, voids: Vec::new() }];
        self.apply(Operation::Reply(Reply { seen, number: (Epoch(epoch), 1), values }));
    }

    /// The saved value of x, and the listed one.
    fn shown(&self) -> (f64, Option<f64>) {
        let listed = self.state().override_marks(X).listed;
        (self.state().at(X).value, listed.map(|listed| listed.value))
    }
}

fn of_x(it: Override) -> Reported {
    let voids = if it.kind == OverrideKind::Stop { vec!["x".into()] } else { Vec::new() };
    Reported::new("x".into(), it).voiding(voids)
}

fn table_of(it: Override) -> Table {
    let mut table = Table::default();
    table.keep(1, vec![of_x(it)], None);
    table
}

fn running() -> Log {
    let mut log = Log::new();
    log.apply(write(&[(X, 1.0)], &[]));
    log
}

#[test]
fn a_stop_is_saved_unless_a_client_has_written_since_and_is_then_listed_until_the_next() {
    let mut log = running();
    let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
    log.report(of_x(stop));
    assert_eq!(log.shown(), (STOPPED, None));

    let stop = log.made(1, 2, STOPPED, OverrideKind::Stop);
    assert_eq!(log.lift(2.0, log.now()), None);
    assert_eq!(log.report(of_x(stop)).overridden, [X]);
    assert_eq!(Vec::from_iter(log.state().listed_overrides()), [(X, stop)]);
    assert_eq!(log.shown(), (2.0, Some(STOPPED)));

    assert_eq!(log.lift(3.0, log.now()), None);
    log.report(of_x(stop));
    assert_eq!(log.shown(), (3.0, None));
    assert!(!stop.stands(&log.state().override_marks(X)));
}

#[test]
fn a_write_from_before_the_entry_of_a_stop_is_refused_but_a_repeated_report_refuses_no_more() {
    let mut log = running();
    let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
    log.lift(2.0, log.now());
    let before = log.now();
    log.report(of_x(stop));
    assert_eq!(log.lift(3.0, before), Some(Refusal::Halted(X)));
    assert_eq!(log.shown(), (2.0, Some(STOPPED)));
    let after = log.now();
    log.report(of_x(stop));
    assert_eq!(log.lift(3.0, after), None);
}

#[test]
fn a_stop_ends_if_the_saved_value_still_stops_as_much() {
    for is_replaced in [false, true] {
        let mut log = running();
        let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
        log.apply(write(&[(X, -1.0)], &[]));
        let matched = log.state().at(X).version;
        if is_replaced {
            log.lift(2.0, log.now());
        }
        log.report(of_x(stop).matched_by(matched));
        assert_eq!(log.shown(), if is_replaced { (2.0, Some(STOPPED)) } else { (-1.0, None) });
    }
}

#[test]
fn a_holder_only_lists_a_survivors_setting_and_the_table_saves_it() {
    let mut log = running();
    let setting = log.made(1, 1, 5.0, OverrideKind::Setting);
    log.report(of_x(setting));
    assert_eq!(log.shown(), (1.0, Some(5.0)));
    log.land(&table_of(setting));
    assert_eq!(log.shown(), (5.0, None));
    assert_eq!(log.state().setting(X).and_then(|saved| saved.issued()), None, "it is no order");
}

#[test]
fn a_survivors_lift_ends_an_earlier_stop_in_whichever_order_they_land() {
    for stop_lands_first in [false, true] {
        let mut log = running();
        let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
        let lift = log.made(2, 1, 5.0, OverrideKind::Setting);
        if stop_lands_first {
            log.report(of_x(stop));
        }
        log.land(&table_of(lift));
        log.report(of_x(stop));
        assert_eq!(log.shown(), (5.0, None));
    }
}

#[test]
fn a_late_reset_lifts_no_later_trip_in_whichever_order_they_land() {
    for trip_lands_first in [false, true] {
        let mut log = running();
        let reset = log.made(1, 1, 5.0, OverrideKind::Setting);
        let seen = log.state().mark().position;
        if trip_lands_first {
            log.reply_in(2, seen, 10.0);
        }
        let lost = log.land(&table_of(reset)).lost;
        log.reply_in(2, seen, 10.0);
        assert_eq!((log.shown(), lost.len()), ((10.0, None), usize::from(trip_lands_first)));
    }
}

#[test]
fn control_ends_only_a_stop_whose_lift_it_has_replaced() {
    for knows_of_it in [false, true] {
        let mut log = running();
        let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
        log.lift(2.0, log.now());
        log.report(of_x(stop));
        let lift = log.made(2, 1, 3.0, OverrideKind::Setting);
        let follows = if knows_of_it { lift.id } else { OverrideId::default() };
        log.land(&table_of(log.made(2, 2, 4.0, OverrideKind::Control { follows })));
        assert_eq!(log.shown(), (4.0, (!knows_of_it).then_some(STOPPED)));
    }
}

#[test]
fn controls_reply_ends_the_stop_that_it_has_replaced_in_whichever_order_they_land() {
    for stop_lands_first in [false, true] {
        let mut log = running();
        let (stop, seen) =
            (log.made(1, 1, STOPPED, OverrideKind::Stop), log.state().mark().position);
        if stop_lands_first {
            log.report(of_x(stop));
        }
        let values = vec![Replied { register: X, value: 7.0, serial: None, voids: Vec::new() }];
        let reply = Reply { seen, number: (Epoch(1), 2), values };
        log.apply(Operation::ReplyOver(reply.into(), vec![(X, stop.id)]));
        log.report(of_x(stop));
        assert_eq!(log.shown(), (7.0, None));
    }
}

#[test]
fn the_repeat_of_a_survivors_write_changes_nothing_and_learns_whether_it_was_beaten() {
    let mut log = running();
    let mut table = Table::default();
    let told = |request: &Request| Some((request.key.clone()?, Version::INITIAL));
    let [for_x, for_y] = [keyed("x", 5.0), keyed("y", 6.0)];
    table.keep(1, vec![of_x(log.made(1, 1, 5.0, OverrideKind::Setting))], told(&for_x));
    let of_y = Reported::new("y".into(), log.made(1, 2, 6.0, OverrideKind::Setting));
    table.keep(1, vec![of_y], told(&for_y));
    log.apply(write(&[(X, 2.0)], &[]));
    let change = log.land(&table);
    assert_eq!((change.values, change.lost), (vec![(Y, 6.0)], vec![(X, 5.0)]));
    assert_eq!(log.apply(for_x).0.refusal, Some(Refusal::Beaten(X)));
    assert!(matches!(log.apply(for_y).0, Verdict { refusal: None, is_repeat: true, .. }));
    assert_eq!(log.shown(), (2.0, None));
}

#[test]
fn a_write_is_known_to_be_beaten_though_its_key_comes_in_a_later_entry() {
    let (mut log, mut table, first) = (running(), Table::default(), keyed("x", 5.0));
    let told = |request: &Request| Some((request.key.clone()?, Version::INITIAL));
    table.keep(1, vec![of_x(log.made(1, 1, 5.0, OverrideKind::Setting))], told(&first));
    for count in 2..3_000 {
        let of_y = Reported::new("y".into(), log.made(1, count, 6.0, OverrideKind::Setting));
        table.keep(1, vec![of_y], told(&keyed(count.to_string(), 6.0)));
    }
    log.apply(write(&[(X, 2.0)], &[]));
    while !table.is_empty() {
        log.land(&table);
        table.forget(&table.report());
    }
    assert_eq!(log.apply(first).0.refusal, Some(Refusal::Beaten(X)));
    assert_eq!(log.apply(keyed("2", 6.0)).0.refusal, None);
}

/// Clients, a holder that changes and lags, and reports and tables that land late or twice. Values are numbered as
/// their writes begin, and a stop's is negative.
#[test]
fn control_lifts_a_stop_only_for_a_later_write_and_ends_on_what_every_copy_shows() {
    let mut lifts = 0;
    for seed in 0..2_000 {
        let (mut rng, mut log) = (fastrand::Rng::with_seed(seed), running());
        let (mut epoch, mut seen) = (1, log.state().clone());
        let (mut held, mut owed) = (None::<Override>, None::<f64>);
        let (mut asked, mut flying) = (Vec::<(f64, LogTime)>::new(), Vec::<Report>::new());
        let mut last_lift = 0.0;
        for count in 2..40 {
            let (number, is_stop) = (count as f64, rng.bool());
            log.time += Duration::from_millis(10);
            match rng.u8(..7) {
                0 => {
                    last_lift = number;
                    asked.push((number, log.now()));
                }
                1 if !asked.is_empty() => {
                    let (value, given) = asked.swap_remove(rng.usize(..asked.len()));
                    log.lift(value, given);
                }
                2 => {
                    let (value, kind) = match is_stop {
                        true => (-number, OverrideKind::Stop),
                        false => (number, OverrideKind::Setting),
                    };
                    let base = seen.mark().position.into();
                    let it = Override { base, ..log.made(epoch, count, value, kind) };
                    (held, owed) = (Some(it), is_stop.then_some(number));
                    if rng.bool() {
                        flying.push(table_of(it).report());
                    }
                }
                3 => {
                    flying.extend(held.map(|held| Report::of_holder(vec![of_x(held)], Vec::new())))
                }
                4 if !flying.is_empty() => {
                    let report = flying[rng.usize(..flying.len())].clone();
                    log.apply(Operation::Override(report.into()));
                }
                5 => epoch += 1,
                _ => seen = log.state().clone(),
            }
            held = seen.override_marks(X).in_force(held);
            let used = held.map_or(seen.at(X).value, |held| held.value);
            if used > 0.0
                && let Some(stop) = owed.take()
            {
                assert!(last_lift > stop && used > stop, "seed {seed}: {used} lifts stop {stop}");
                lifts += 1;
            }
        }
        if let Some(held) = held {
            log.report(of_x(held));
        }
        let marks = log.state().override_marks(X);
        assert_eq!(marks.in_force(held), marks.listed, "seed {seed}");
        assert_eq!(log.lift(99.0, log.now()), None, "seed {seed}");
        assert_eq!(log.state().override_marks(X).in_force(held), None, "seed {seed}");

        let snapshot = postcard::to_stdvec(log.state()).unwrap();
        assert_eq!(&postcard::from_bytes::<State>(&snapshot).unwrap(), log.state());
    }
    assert!(lifts > 20, "only {lifts} stops were lifted");
}

#[test]
fn the_record_of_a_write_that_lifts_a_listed_stop_has_the_stop_as_its_old_value() {
    let mut log = running();
    let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
    log.apply(write(&[(X, 2.0)], &[]));
    log.report(of_x(stop));
    assert_eq!(log.shown(), (2.0, Some(STOPPED)));

    for value in [2.0, 3.0] {
        log.apply(notes::noted(write(&[(X, value)], &[])));
    }
    assert_eq!(notes::replacements(&log), [(X, Some(STOPPED), 2.0), (X, Some(2.0), 3.0)]);
}

#[test]
fn what_a_reseed_keeps_ends_with_a_stop_that_control_never_had_whichever_comes_first() {
    for (was_heard, is_table_first) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut log = running();
        let stop = log.made(1, 1, STOPPED, OverrideKind::Stop);
        let follows = if was_heard { stop.id } else { OverrideId::default() };
        let kept = log.made(2, 0, 2.0, OverrideKind::Kept { follows });
        if !is_table_first {
            log.report(of_x(kept));
        }
        log.land(&table_of(stop));
        log.report(of_x(kept));
        assert_eq!(log.shown(), (STOPPED, was_heard.then_some(2.0)));
        assert_eq!(kept.stands(&log.state().override_marks(X)), was_heard);
    }
}

/// The migration applies that release's entries again, and must find the values and versions that it did.
#[test]
fn a_survivors_stop_in_a_holders_report_is_listed_but_was_saved_by_release_0_4() {
    for (first_byte, expected) in [(0, (STOPPED, None)), (2, (1.0, Some(STOPPED)))] {
        let mut log = running();
        let token = Epoch(1).next_token_for(baton_model::CopyId(0)).unwrap();
        let stop = of_x(log.made(token.0, 1, STOPPED, OverrideKind::Stop));
        let mut stored = postcard::to_stdvec(&Report::of_holder(vec![stop], Vec::new())).unwrap();
        stored[0] = first_byte;
        log.apply(Operation::Override(postcard::from_bytes(&stored).unwrap()));
        assert_eq!(log.shown(), expected);
    }
}
