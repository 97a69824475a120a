//! How files are judged and merged. `tests/releases.rs` has the files that the releases really wrote.

use std::time::Duration;

use baton_log::Version;
use baton_model::{BootId, LocalTime, Outcome, Stamp};

use crate::merge::{Merged, merge};
use crate::old::{Action, Batch, Entry, Loss, Name, PointFile, Record, Reseeds};
use crate::verdicts::Verdict::{Empty, Old, Sound, Unrelated};
use crate::verdicts::{Verdict, are_enough, judge};

const OUR_BOOT: u64 = 77;
const FOREIGN_BOOT: u64 = 88;

fn nth(write: u64) -> Version {
    Version(write << 20, 0, OUR_BOOT, 0)
}

fn foreign(write: u64) -> Version {
    Version(write << 20, 0, FOREIGN_BOOT, 0)
}

fn shown(point: &str, version: Version, value: f64) -> Record {
    Record::Shown(Name::Point(point.into()), version, value)
}

fn batch(point: &str, version: Version, value: f64) -> Batch {
    Batch { version, values: vec![(Name::Point(point.into()), value)] }
}

fn holding(records: &[Record]) -> PointFile {
    PointFile { records: records.into(), ..PointFile::default() }
}

/// Has the saved `x = 1`, and these.
fn file(more: &[Record]) -> PointFile {
    holding(&[&[shown("x", nth(1), 1.0)], more].concat())
}

fn empty() -> PointFile {
    let mut file = PointFile::default();
    file.label.loss = Some(Loss::Empty);
    file
}

fn verdicts(files: &[PointFile]) -> Result<Vec<Verdict>, usize> {
    judge(files, &[], |_| false)
}

/// A person vouches for the first disk.
fn merged(files: &[PointFile]) -> Merged {
    merge(files, &judge(files, &[], |at| at == 0).unwrap(), |point, value| {
        point == "command" && value == 1.0
    })
}

fn value(point: &str, files: &[PointFile]) -> Option<f64> {
    merged(files).values.get(&Name::Point(point.into())).map(|cell| cell.value)
}

#[test]
fn a_write_that_one_disk_holds_as_pending_is_kept_since_another_disk_may_be_an_image() {
    let pending = Record::Pending(batch("x", nth(2), 2.0));
    assert_eq!(value("x", &[file(&[]), file(&[pending]), file(&[])]), Some(2.0));
}

#[test]
fn a_withdrawn_write_is_dropped_unless_a_later_save_may_have_counted_on_it() {
    let holder = file(&[Record::Pending(batch("x", nth(2), 2.0)), Record::Withdrawn(nth(2))]);
    for (others, expected) in [
        ([file(&[]), file(&[])], 1.0),
        ([file(&[]), file(&[Record::Bound(nth(2))])], 2.0),
        ([empty(), empty()], 2.0),
    ] {
        assert_eq!(value("x", &[std::slice::from_ref(&holder), &others].concat()), Some(expected));
    }
}

#[test]
fn a_start_that_no_majority_can_have_saved_is_dropped_and_such_a_stop_is_kept() {
    let [stop, start] = [0.0, 1.0].map(|it| file(&[Record::Pending(batch("command", nth(2), it))]));
    assert_eq!(value("command", &[stop, file(&[]), file(&[])]), Some(0.0));
    assert_eq!(value("command", &[start.clone(), file(&[]), file(&[])]), None);
    assert_eq!(value("command", &[start.clone(), empty(), file(&[])]), Some(1.0));
    assert_eq!(value("command", &[start.clone(), start, file(&[])]), Some(1.0));
}

#[test]
fn a_survivors_write_beats_what_it_saw_and_yields_to_a_later_saved_one() {
    let survivor = file(&[Record::Unsaved(batch("x", Version((1 << 20) + 1_025, 0, 5, 0), 2.0))]);
    let files = [survivor.clone(), file(&[]), file(&[])];
    assert_eq!((value("x", &files), merged(&files).unsaved), (Some(2.0), 1));
    let later = file(&[shown("x", nth(2), 3.0)]);
    assert_eq!(value("x", &[survivor, later.clone(), later]), Some(3.0));
}

#[test]
fn a_value_that_a_survivor_only_inherited_counts_only_if_most_disks_are_lost() {
    let survivor = file(&[Record::Inherited(Name::Point("x".into()), nth(2), 2.0)]);
    assert_eq!(value("x", &[survivor.clone(), file(&[]), empty()]), Some(1.0));
    assert_eq!(value("x", &[survivor, empty(), empty()]), Some(2.0));
}

#[test]
fn a_disk_that_missed_a_reseed_gives_only_what_it_took_under_a_later_token() {
    let under_token = |token: u64, point| {
        Record::Unsaved(batch(point, Version((1 << 20) + token * 1_024 + 1, 2, 5, 0), 2.0))
    };
    let absent =
        file(&[shown("given up", nth(2), 2.0), under_token(1, "early"), under_token(3, "late")]);
    let reseeded = PointFile { reseeds: Reseeds { heard: 2, done: 2 }, ..file(&[]) };
    let files = [reseeded.clone(), reseeded, absent];
    assert_eq!(["given up", "early", "late"].map(|it| value(it, &files)), [None, None, Some(2.0)]);
    assert_eq!(merged(&files).reseed, 2);
}

#[test]
fn an_action_has_the_most_that_any_disk_knows_of_it() {
    let stamp = Stamp::new(BootId(3), LocalTime::default());
    let (actuator, duration) = (Name::Actuator("valve".into()), Duration::ZERO);
    let action =
        |value| Action { id: "id".into(), actuator: actuator.clone(), value, duration, stamp };
    let proposed = |it: u8| Entry::Open {
        promised: (9, 0, OUR_BOOT),
        proposal: Some(((it.into(), 0, OUR_BOOT), action(it.into()))),
    };
    let saved = |outcome| Entry::Saved { action: action(2.0), outcome };
    let rising = [
        proposed(1),
        proposed(2),
        saved(None),
        saved(Some(Outcome::Running)),
        saved(Some(Outcome::Done)),
    ];
    for pair in rising.windows(2) {
        let [less, more] =
            [0, 1].map(|at| file(&[Record::Action("id".into(), pair[at].clone(), duration)]));
        let known = &merged(&[less.clone(), more, less]).actions["id"].0;
        assert_eq!(format!("{known:?}"), format!("{:?}", pair[1]));
    }
}

#[test]
fn a_disk_of_which_another_node_remembers_more_is_old() {
    let mut files = [file(&[]), file(&[]), empty()];
    assert!(are_enough(&verdicts(&files).unwrap()));
    assert_eq!(judge(&files, &[vec![1, 0, 0]], |_| false), Ok(vec![Old, Sound, Empty]));
    files[0].label.remembered = vec![0, 1, 1];
    assert_eq!(verdicts(&files), Ok(vec![Sound, Old, Empty]));
    assert!(!are_enough(&[Sound, Old, Empty]) && are_enough(&[Sound, Sound, Old, Empty]));
}

#[test]
fn a_foreign_disk_that_names_no_plant_is_refused_whatever_it_calls_its_newer_write() {
    let newer = batch("x", foreign(2), 2.0);
    for record in
        [shown("x", foreign(2), 2.0), Record::Pending(newer.clone()), Record::Unsaved(newer)]
    {
        for second in [file(&[]), empty()] {
            let files = [file(&[]), second, holding(std::slice::from_ref(&record))];
            assert_eq!(verdicts(&files), Err(2), "{files:?}");
            assert_eq!(judge(&files, &[], |at| at == 2).unwrap()[2], Sound);
        }
    }
}

#[test]
fn a_foreign_disk_is_refused_by_a_plant_that_has_saved_nothing() {
    let pending = Record::Pending(batch("x", foreign(2), 2.0));
    for records in [&[shown("x", foreign(2), 2.0)][..], &[pending, Record::Saved(foreign(2))]] {
        assert_eq!(verdicts(&[holding(&[]), holding(&[]), holding(records)]), Err(2));
    }
}

#[test]
fn a_disk_that_shares_no_write_and_has_nothing_newer_is_left_out_with_all_that_it_remembers() {
    let mut stranger = holding(&[shown("x", foreign(0), 2.0)]);
    (stranger.label.remembered, stranger.reseeds) = (vec![9; 3], Reseeds { heard: 1, done: 1 });
    let files = [file(&[]), file(&[]), stranger];
    assert_eq!(verdicts(&files), Err(0));
    assert_eq!(judge(&files, &[], |at| at == 0), Ok(vec![Sound, Sound, Unrelated]));
    assert_eq!(value("x", &files), Some(1.0));
}

#[test]
fn a_plants_first_write_is_kept_though_only_one_disk_has_it_if_that_is_vouched_for() {
    let survivor = holding(&[Record::Unsaved(batch("x", nth(1), 1.0))]);
    assert_eq!(value("x", &[survivor, holding(&[]), holding(&[])]), Some(1.0));
    assert_eq!(value("x", &[file(&[]), empty(), holding(&[])]), Some(1.0));
}

#[test]
fn most_disks_do_not_outvote_one_that_is_vouched_for() {
    let theirs = holding(&[shown("x", foreign(2), 2.0)]);
    let files = [theirs.clone(), theirs, file(&[])];
    assert_eq!(judge(&files, &[], |at| at == 2), Err(0));
    assert_eq!(judge(&files, &[], |at| at == 0), Ok(vec![Sound, Sound, Unrelated]));
}

#[test]
fn foreign_disks_do_not_pass_for_ours_though_ours_have_no_write_or_only_older_ones() {
    let theirs = holding(&[shown("x", foreign(2), 2.0)]);
    let unsaved = holding(&[Record::Pending(batch("x", foreign(2), 2.0))]);
    for files in [
        [theirs.clone(), theirs.clone(), holding(&[])],
        [theirs.clone(), theirs, file(&[])],
        [unsaved, holding(&[]), holding(&[])],
    ] {
        assert_eq!(verdicts(&files), Err(0));
    }
}
