//! What was truly recorded is kept as it was, through revisions, wrong clocks and damage.

use axum::response::IntoResponse;

use super::*;
use crate::clock::{agreed, agreement};
use crate::shares::Shares;

const AN_HOUR: Retention = Retention { seconds: 3600, ..AMPLE };

#[test]
fn a_sample_keeps_its_unit_through_a_revision_a_merge_and_mending() {
    let [mut rig, other] = [(); 2].map(|()| Rig::new(AMPLE));
    for (unit, seconds) in [("°F", 0..30), ("°C", 30..50)] {
        rig.unit = unit;
        rig.record(seconds, &["SP"], |_, _| good(100));
    }
    rig.seal();
    other.mend_from(&rig);
    let from = |second, unit: &str| (in_ms(START + second), Some(unit.into()));
    for rig in [&rig, &other] {
        assert_eq!(rig.answer("SP", 5..50, None).units, [[from(5, "°F"), from(30, "°C")]]);
        assert_eq!(rig.answer("SP", 40..50, None).units, [[from(40, "°C")]]);
        assert_eq!(rig.ask("SP", 5..50, None), [at(5, good(100)), at(30, good(100))]);
    }
}

#[test]
fn a_file_without_units_is_given_none() {
    let rig = Rig::new(AMPLE);
    fs::write(rig.dir.path().join("1.history"), include_bytes!("../formats/segment-1.bin"))
        .unwrap();
    rig.store.look_around().unwrap();
    assert_eq!(rig.answer("R1-SP", 0..6, None).units, [[(in_ms(START), None)]]);
}

#[test]
fn a_clock_gives_way_to_a_majority_and_to_nothing_less() {
    let ahead = |ms| agreement(ms, [0, 0]);
    assert_eq!(agreed(0, &[ahead(18_000_000), ahead(18_000_300)], 3), Some(18_000_000));
    assert_eq!(agreed(0, &[ahead(300), ahead(-18_000_000)], 3), Some(0));
    assert_eq!(agreed(0, &[ahead(9000)], 3), None);
    assert_eq!(agreed(0, &[ahead(9000), ahead(9000)], 5), None);
    assert_eq!(agreed(9000, &[], 3), None);
    assert_eq!(agreed(9000, &[ahead(100)], 3), Some(0));
}

#[test]
fn seconds_that_a_wrong_clock_claimed_are_answered_truly_once_it_is_right() {
    let (truly, falsely) = (1, 2);
    let fast_from_the_start = [(0, 125..135, falsely), (0, 110..200, truly)];
    let fast = [(0, 0..100, truly), (25, 125..135, falsely), (0, 110..200, truly)];
    let fast_twice = [&fast[..], &[(25, 225..230, falsely)]].concat();
    let fast_again =
        [&fast_from_the_start[..], &[(25, 225..230, falsely), (0, 205..210, truly)]].concat();
    let slow = [(0, 0..200, truly), (0, 150..160, falsely), (50, 210..220, truly)];
    for story in [&fast_from_the_start[..], &fast, &fast_twice, &fast_again, &slow] {
        let [mut rig, other] = [(); 2].map(|()| Rig::new(AMPLE));
        for (leap, seconds, value) in story.iter().cloned() {
            rig.leap.set(leap);
            rig.record(seconds, &["SP"], |_, _| good(value));
        }
        rig.seal();
        other.mend_from(&rig);
        for rig in [&rig, &other] {
            assert_eq!(rig.ask("SP", 110..200, None), [at(110, good(truly))], "{story:?}");
        }
    }
}

#[test]
fn a_hole_is_not_filled_by_what_a_fast_clock_has_left_there() {
    let [rig, other] = [(); 2].map(|()| Rig::new(AMPLE));
    rig.record(100..200, &["SP"], |_, _| good(2));
    rig.record(0..120, &["SP"], |_, _| good(1));
    assert!(rig.store.losses() > 0, "what it had mended counts no longer");
    rig.record(130..150, &["SP"], |_, _| good(1));
    assert_eq!(rig.ask("SP", 0..150, None), [at(0, good(1)), at(120, NOTHING), at(130, good(1))]);
    other.record(0..150, &["SP"], |_, _| good(1));
    rig.mend_from(&other);
    assert_eq!(rig.ask("SP", 0..150, None), [at(0, good(1))]);
}

#[test]
fn what_was_recorded_last_is_kept_after_a_clock_was_a_year_fast() {
    for limits in [AN_HOUR, Retention { bytes: 30_000, ..AMPLE }] {
        let rig = Rig::new(limits);
        rig.record(31_536_000..31_542_000, &["A"], noise);
        rig.record(0..1300, &["A"], noise);
        assert_eq!(rig.ask("A", 0..1300, None).len(), 1300);
    }
}

#[test]
fn a_second_that_was_mended_counts_once() {
    let [rig, other] = [(); 2].map(|()| Rig::new(AN_HOUR));
    rig.record(0..1500, &["FT"], noise);
    rig.record(90_000..91_820, &["FT"], |_, _| (Some(0.0), Quality::Stale));
    other.record(90_000..91_820, &["FT"], noise);
    rig.mend_from(&other);
    rig.tidy(91_820);
    assert_eq!(rig.kept(), 0..91_820);
}

#[test]
fn what_a_full_disk_has_dropped_is_fetched_once_there_is_room() {
    let (mut rig, other) = (Rig::new(Retention { bytes: 12_000, ..AMPLE }), Rig::new(AMPLE));
    for it in [&rig, &other] {
        it.record(0..2400, &["A"], noise);
    }
    rig.store.look_around().unwrap();
    rig.mend_from(&other);
    assert!(rig.kept().start > 0 && rig.store.losses() == 0);
    rig.store.retention = AMPLE;
    rig.store.look_around().unwrap();
    assert!(rig.store.losses() > 0);
    rig.mend_from(&other);
    assert_eq!(rig.kept(), 0..2400);
}

#[test]
fn a_file_that_is_put_back_is_read_and_stays() {
    let mut rig = Rig::new(AN_HOUR);
    rig.record(0..600, &["FT"], noise);
    rig.seal();
    let (path, first) = (rig.only_file(), rig.ask("FT", 0..600, None));
    let bytes = fs::read(&path).unwrap();
    rig.store = Store::open(rig.dir.path(), AN_HOUR).unwrap();
    rig.record(600..5000, &["FT"], noise);
    assert!(!path.exists());
    fs::write(&path, bytes).unwrap();
    rig.store.look_around().unwrap();
    assert_eq!(rig.ask("FT", 0..600, None), first);
    rig.store = Store::open(rig.dir.path(), AN_HOUR).unwrap();
    rig.record(5000..6100, &["FT"], noise);
    assert_eq!(rig.ask("FT", 0..600, None), first);
    assert_eq!(rig.ask("FT", 600..2400, None), []);
}

#[test]
fn a_file_that_cannot_be_read_is_a_loss_and_stays_while_it_is_the_last() {
    let [mut rig, other] = [(); 2].map(|()| Rig::new(AMPLE));
    rig.record(0..20, &["FT"], noise);
    rig.seal();
    let (path, whole, losses) = (rig.only_file(), rig.ask("FT", 0..20, None), rig.store.losses());
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    other.mend_from(&rig);
    rig.tidy(20);
    assert!(rig.store.losses() > losses);
    assert!(rig.store.has_lost(START..START + 1, &rig.store.sources()));
    assert!(rig.store.troubles().concat().contains("it cannot read"));
    fs::remove_dir(&path).and_then(|()| fs::write(&path, bytes)).unwrap();
    rig.tidy(20);
    assert_eq!(rig.ask("FT", 0..20, None), whole);
    assert!(rig.store.troubles().is_empty());
}

#[test]
fn what_is_borrowed_comes_in_as_many_pieces_as_it_takes() {
    let rig = Rig::new(AMPLE);
    rig.record(0..120, &["P00000"], noise);
    let points = Some((0..40_000).map(|it| format!("P{it:05}")).collect());
    let (mut wanted, mut sources) =
        (Wanted { window: START..START + 120, points, compared_until: 0 }, Vec::new());
    while let Some(request) = wanted.request(&sources) {
        let piece = wanted.take(&request, &piece_for(&request, &rig.store).unwrap()).unwrap();
        sources.extend(piece.map(|it| std::sync::Arc::new(it) as _));
    }
    assert!(sources.len() > 1);
    assert_eq!(crate::series::seconds_in(Merge::new(&sources, 0..Second::MAX).runs()), 120);
}

#[test]
fn a_token_that_leaves_answers_unread_is_refused_before_any_other() {
    let shares = Shares::default();
    let ask = |token| shares.of(token).room_for(30 << 20).map_err(|it| it.into_response().status());
    let unread = Vec::from_iter((0..12).map(|_| ask("viewer")));
    assert!(unread[11].as_ref().is_err_and(|status| *status == 429));
    assert!(ask("operator").is_ok());
    drop(unread);
    assert!(ask("viewer").is_ok());
}
