use baton_model::{BootId, CopyId, LocalTime, Stamp};

use super::*;
use crate::history::History;

mod books;
mod generated;
mod notes;
mod orders;
mod overrides;
mod renewals;
mod revisions;

const X: Register = Register(0);
const Y: Register = Register(1);

struct Log {
    history: History,
    time: Duration,
    view: View,
}

impl Log {
    fn new() -> Self {
        let registers = ["x", "y"].map(|name| (name.into(), Cell::default()));
        let first = State::first(Roster::of(3, 0), registers);
        Self { history: History::new(first.into()), time: Duration::ZERO, view: View(8) }
    }

    fn apply(&mut self, request: impl Into<Request>) -> (Verdict, Change) {
        self.apply_through(CopyId(0), request)
    }

    fn apply_through(&mut self, copy: CopyId, request: impl Into<Request>) -> (Verdict, Change) {
        let serial = self.history.tip().index() + 1;
        let id = RequestId { copy, life: View(8), serial };
        let content = Content::Request { id, oldest_open: serial, request: request.into().into() };
        self.history.append(Entry { view: self.view, time: self.time.as_millis() as u64, content });
        let change = self.history.commit_toward(serial).unwrap();
        (self.state().verdict(id).unwrap(), change)
    }

    fn state(&self) -> &State {
        self.history.state()
    }

    fn merge(&mut self, serial: (u32, u64), value: f64, replaced: Version) -> f64 {
        self.apply(Operation::Merge(Merge { serial, values: vec![("x".into(), value, replaced)] }));
        self.state().at(X).value
    }
}

fn write(values: &[(Register, f64)], conditions: &[(Register, Version)]) -> Operation {
    Operation::Write { values: values.into(), conditions: conditions.into() }
}

fn keyed(key: impl ToString, value: f64) -> Request {
    Request::named(Some(key.to_string()), write(&[(X, value)], &[]))
}

fn dose(id: &str, value: f32, boot: u64) -> Operation {
    let stamp = Stamp::new(BootId(boot), LocalTime::default());
    Operation::Act(
        ActionId(id.into()),
        Dose { actuator: Y, value, duration: RETENTION / 100, stamp },
    )
}

#[test]
fn one_stale_condition_or_undeclared_register_refuses_the_whole_batch() {
    let mut log = Log::new();
    let seen = Version::of(log.apply(write(&[(X, 1.0)], &[])).0.position);
    let before = [log.state().at(X), log.state().at(Y)];
    let stale = log.apply(write(&[(X, 2.0), (Y, 2.0)], &[(X, seen), (Y, seen)])).0;
    let unknown = log.apply(write(&[(X, 2.0), (Register(2), 2.0)], &[])).0;
    assert_eq!(stale.refusal, Some(Refusal::Condition(Y)));
    assert_eq!(unknown.refusal, Some(Refusal::Undeclared(Register(2))));
    assert_eq!([log.state().at(X), log.state().at(Y)], before);
    assert_eq!(log.apply(write(&[(Y, 3.0)], &[(X, seen)])).1.values, [(Y, 3.0)]);
}

#[test]
fn a_name_keeps_its_register_and_its_value_when_it_is_declared_again() {
    let mut log = Log::new();
    log.apply(write(&[(Y, 1.0)], &[]));
    log.apply(Operation::Declare(vec!["z".into(), "y".into()]));
    assert_eq!(["y", "z"].map(|name| log.state().register(name)), [Some(Y), Some(Register(2))]);
    assert_eq!(log.state().at(Y).value, 1.0);
}

#[test]
fn a_key_is_remembered_for_its_time_while_it_is_among_the_newest() {
    let mut log = Log::new();
    let first = log.apply(keyed("first", 1.0)).0;
    log.time = RETENTION;
    assert_eq!(log.apply(keyed("first", 1.0)).0, Verdict { is_repeat: true, ..first });
    log.time += Duration::from_millis(1);
    assert!(!log.apply(keyed("first", 1.0)).0.is_repeat);
    assert!((0..=MOST_KEYS).all(|key| log.apply(keyed(key, 2.0)).0.refusal.is_none()));
    log.time += KEY_HONOURED * 2;
    assert!(log.apply(keyed(1, 2.0)).0.is_repeat && !log.apply(keyed(0, 2.0)).0.is_repeat);
}

#[test]
fn no_flood_of_writes_makes_the_log_forget_a_key_that_it_must_still_honour() {
    let mut log = Log::new();
    assert!((0..keys::MOST_HONOURED).all(|key| log.apply(keyed(key, 1.0)).0.refusal.is_none()));
    log.time = KEY_HONOURED * 5 / 4;
    assert_eq!(log.apply(keyed("new", 2.0)).0.refusal, Some(Refusal::TooManyKeys));
    assert_eq!(log.apply(write(&[(X, 3.0)], &[])).0.refusal, None);
    assert!(log.apply(keyed(0, 1.0)).0.is_repeat);
    assert!(crate::entry::size_of(log.state()) < baton_wire::MAX_CARRIED / 2);
    log.time += Duration::from_millis(1);
    assert_eq!(log.apply(keyed("new", 2.0)).1.values, [(X, 2.0)]);
}

#[test]
fn a_reseed_leaves_a_gap_at_each_gateway_until_its_ids_have_been_read_back() {
    let (mut log, id) = (Log::new(), ActionId("dose".into()));
    let all_of = |reseed, gateway: &str| {
        Operation::Refill(UsedIds {
            reseed,
            ids: vec![id.clone()],
            completes: Some(gateway.into()),
        })
    };
    assert!(!log.state().has_gap("g1"));
    log.view = View::of_reseed(2).next_for(CopyId(0));
    log.apply(all_of(2, "g1"));
    log.apply(all_of(1, "g2"));
    assert_eq!(["g1", "g2"].map(|it| log.state().has_gap(it)), [false, true]);
    assert!(log.state().is_used(&id));
    log.time = RETENTION * 2;
    log.apply(write(&[], &[]));
    assert!(!log.state().has_gap("g2") && !log.state().is_used(&id));
}

#[test]
fn an_id_keeps_its_first_action_and_stamp_and_the_most_that_was_reported() {
    let (mut log, id) = (Log::new(), ActionId("dose".into()));
    assert_eq!(log.apply(dose("dose", 40.0, 1)).1.action, Some(id.clone()));
    let (again, change) = log.apply(dose("dose", 40.0, 2));
    assert!(again.is_repeat && change.action.is_none());
    assert_eq!(log.apply(dose("dose", 41.0, 1)).0.refusal, Some(Refusal::IdReused));
    for outcome in [Outcome::Running, Outcome::Done, Outcome::Unknown] {
        log.apply(Operation::Report(id.clone(), outcome));
    }
    let (kept, outcome) = log.state().action(&id).unwrap();
    assert_eq!((kept.stamp.boot(), outcome), (BootId(1), Some(Outcome::Done)));
}

#[test]
fn a_full_ledger_refuses_new_actions_and_forgets_none_before_its_time() {
    let mut log = Log::new();
    for id in 0..MOST_ACTIONS {
        log.apply(dose(&id.to_string(), 1.0, 1));
    }
    log.time = RETENTION;
    assert_eq!(log.apply(dose("new", 1.0, 1)).0.refusal, Some(Refusal::TooManyActions));
    assert!(log.apply(dose("0", 1.0, 1)).0.is_repeat);
    log.time += Duration::from_millis(1);
    assert_eq!(log.apply(dose("new", 1.0, 1)).0.refusal, None);
}

#[test]
fn an_era_only_rises() {
    let mut log = Log::new();
    let changes =
        [5.0, 4.0, 5.0, 6.0].map(|era| log.apply(Operation::Raise(X, era)).1.values.len());
    assert_eq!((changes, log.state().at(X).value), ([1, 0, 0, 1], 6.0));
}

#[test]
fn a_merge_lands_once_and_over_an_earlier_merge_but_never_over_a_later_write() {
    let mut log = Log::new();
    assert_eq!(log.merge((1, 2), 12.0, Version::INITIAL), 12.0);
    assert_eq!(log.merge((1, 1), 11.0, Version::INITIAL), 12.0);
    assert_eq!(log.merge((2, 1), 21.0, Version::INITIAL), 21.0);
    let later = Version::of(log.apply(write(&[(X, 5.0)], &[])).0.position);
    assert_eq!(log.merge((2, 1), 21.0, later), 5.0);
    assert_eq!(log.merge((3, 2), 32.0, Version::INITIAL), 5.0);
    // That refusal was a judgement too.
    assert_eq!(log.merge((3, 1), 31.0, later), 5.0);
    assert_eq!(log.merge((4, 1), 41.0, later), 41.0);
}

#[test]
fn a_merge_that_gives_way_ends_only_those_earlier_ones_that_would_have_too() {
    let mut log = Log::new();
    let saved = Version::of(log.apply(write(&[(X, 5.0)], &[])).0.position);
    assert_eq!(log.merge((3, 1), 31.0, Version::INITIAL), 5.0);
    assert_eq!(log.merge((1, 1), 11.0, saved), 11.0);
    assert_eq!(log.merge((1, 2), 12.0, saved), 12.0);
    assert_eq!(log.merge((2, 1), 21.0, Version::INITIAL), 12.0);
    assert_eq!(log.merge((3, 1), 31.0, Version::INITIAL), 12.0);
    let bytes = postcard::to_stdvec(log.state()).unwrap();
    let part = postcard::to_stdvec(&(3_u8, vec![(X, 3_u32, 1_u64, saved)])).unwrap();
    assert!(bytes.ends_with(&part), "disks hold the annex's part in this form");
    assert_eq!(&postcard::from_bytes::<State>(&bytes).unwrap(), log.state());
}

#[test]
fn a_merge_that_agrees_with_a_write_that_it_missed_ends_every_earlier_one() {
    let mut log = Log::new();
    let saved = Version::of(log.apply(write(&[(X, 5.0)], &[])).0.position);
    log.merge((2, 1), 5.0, Version::INITIAL);
    assert_eq!(log.merge((1, 1), 11.0, saved), 5.0);
}

#[test]
fn a_snapshot_is_read_back_as_it_was() {
    let mut log = Log::new();
    log.apply(keyed("b", 1.0));
    log.apply(keyed("a", 2.0));
    log.apply(dose("dose", 1.0, 1));
    log.merge((1, 1), 3.0, Version::INITIAL);
    let bytes = postcard::to_stdvec(log.state()).unwrap();
    assert_eq!(&postcard::from_bytes::<State>(&bytes).unwrap(), log.state());
}

#[test]
fn a_dated_write_gives_way_only_to_a_later_one_through_another_copy_and_leaves_its_key_free() {
    let mut log = Log::new();
    let dated = |key, since| Request { since: Some(since), ..keyed(key, 7.0) };
    log.apply(write(&[(X, 1.0)], &[]));
    log.apply_through(CopyId(1), write(&[(Y, 2.0)], &[]));
    assert_eq!(log.apply(dated("first", 0)).0.refusal, None);

    let rival = log.apply_through(CopyId(1), write(&[(X, 3.0)], &[])).0.position.index;
    log.apply(write(&[(X, 4.0)], &[]));
    assert_eq!(log.apply(dated("second", rival - 1)).0.refusal, Some(Refusal::Overtaken));
    assert_eq!(log.state().at(X).value, 4.0);
    assert_eq!(log.apply(dated("second", rival)).0.refusal, None);
}

/// One that is too large is never sent, and its asker never catches up.
#[test]
fn the_largest_snapshot_that_a_line_can_have_can_be_carried() {
    let mut log = Log::new();
    (log.view, log.time) = (View::of_reseed(9), Duration::from_secs(1 << 30));
    log.apply(write(&[(X, 1.0)], &[]));
    let mut growth = |request: Request| {
        let before = crate::entry::size_of(log.state());
        log.apply(request);
        // Indexes grow longer over the years.
        crate::entry::size_of(log.state()) - before + 20
    };
    let longest_name = "x".repeat(90);
    let merge = Merge { serial: (9, 1), values: vec![(longest_name, 1.0, Version::INITIAL)] };
    let points = baton_model::Line::MOST_WRITTEN_POINTS as usize;
    let total = growth(Operation::Merge(merge).into()) * points
        + growth(keyed("key", 1.0)) * keys::MOST_HONOURED
        + growth(dose(&"x".repeat(crate::LONGEST_KEY), 1.0, u64::MAX).into()) * MOST_ACTIONS * 3
            / 2;
    assert!(total <= baton_wire::MAX_CARRIED, "{total} bytes");
}
