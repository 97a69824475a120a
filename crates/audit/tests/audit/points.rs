//! G5 to G7.

use std::ops::Range;

use baton_audit::Promise::*;
use baton_audit::WriteAnswer::*;
use baton_audit::*;

use crate::story::{Story, call};

/// A point, a value, and a version or "" for none.
type Entry<'a> = (&'a str, f64, &'a str);

fn version(text: &str) -> Option<Name> {
    Some(Name::from(text)).filter(|text| !text.is_empty())
}

fn line() -> Story {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..9000);
    story
}

impl Story {
    fn write(&mut self, span: Range<u64>, answer: WriteAnswer, batch: &[Entry<'_>]) -> &mut Self {
        let written = |&(point, value, v): &Entry<'_>| Written {
            point: point.into(),
            value,
            version: version(v),
        };
        let points = batch.iter().map(written).collect();
        self.0.push(Record::Write(Write { call: call("a", span), points, answer }));
        self
    }

    fn read(&mut self, copy: &str, span: Range<u64>, shown: &[Entry<'_>]) -> &mut Self {
        let reading = |&(point, value, v): &Entry<'_>| Reading {
            point: point.into(),
            origin: Origin::Written,
            value: Some(value),
            version: version(v),
        };
        let (call, points) = (call(copy, span), shown.iter().map(reading).collect());
        self.0.push(Record::Read(Read { call, state: State::Serving, settled: false, points }));
        self
    }

    /// Changes the last read.
    fn but(&mut self, change: impl FnOnce(&mut Read)) -> &mut Self {
        change(self.0.reads.last_mut().unwrap());
        self
    }

    fn settled(&mut self) -> &mut Self {
        self.but(|read| read.settled = true)
    }

    fn restart(&mut self, copy: &str, span: Range<u64>) -> &mut Self {
        self.fault(span, FaultKind::Down(copy.into()))
    }
}

const OLD: Entry<'_> = ("p", 1.0, "v1");
const NEW: Entry<'_> = ("p", 2.0, "v2");

fn two_saved_writes() -> Story {
    let mut story = line();
    story.write(100..110, Saved, &[OLD]).write(200..210, Saved, &[NEW]);
    story
}

#[test]
fn a_restarted_copy_must_show_what_was_saved_before_it_started() {
    two_saved_writes().restart("b", 150..300).read("b", 400..401, &[NEW]).keeps(G5);
    two_saved_writes().restart("b", 150..300).read("b", 400..401, &[OLD]).breaks(&[G5]);
    two_saved_writes().restart("b", 150..300).read("b", 400..401, &[("p", 0.0, "")]).breaks(&[G5]);
}

#[test]
fn a_running_copy_may_lag_until_things_settle() {
    two_saved_writes().restart("b", 120..150).read("b", 400..401, &[OLD]).keeps(G5);
    two_saved_writes().read("b", 400..401, &[OLD]).settled().breaks(&[G5]);
}

#[test]
fn a_copy_may_not_answer_while_it_catches_up() {
    two_saved_writes()
        .read("b", 400..401, &[NEW])
        .but(|r| r.state = State::CatchingUp)
        .breaks(&[G5]);
}

#[test]
fn a_survivor_may_lack_saved_writes_and_show_unsaved_ones() {
    let mut story = two_saved_writes();
    story.restart("b", 150..300).write(500..501, Unsaved, &[("p", 3.0, "v9")]);
    story.read("b", 400..401, &[OLD]).but(|read| read.state = State::Survivor);
    story.read("b", 600..601, &[("p", 3.0, "v9")]).but(|read| {
        (read.state, read.points[0].origin) = (State::Survivor, Origin::Unsaved);
    });
    story.fault(740..750, FaultKind::DiskLost("b".into()));
    story.restart("b", 700..800).read("b", 900..901, &[("p", 3.0, "v3")]).settled().keeps(G5);
}

#[test]
fn a_provisional_copy_may_be_stale_only_after_a_disk_was_rolled_back() {
    let mut story = two_saved_writes();
    story.restart("b", 250..300).read("b", 400..401, &[OLD]).but(|r| r.state = State::Provisional);
    story.breaks(&[G5]);
    story.fault(260..270, FaultKind::DiskRolledBack("b".into())).is_excused(G5);
}

#[test]
fn a_loss_is_excused_only_if_most_disks_were_bad_at_once() {
    let second_disk_lost_at = |ms| {
        let mut story = two_saved_writes();
        story.fault(300..301, FaultKind::DiskLost("b".into())).status("b", 500, State::Serving);
        story.fault(ms..ms + 1, FaultKind::DiskRolledBack("c".into()));
        story.read("c", 900..901, &[OLD]).settled();
        story
    };
    second_disk_lost_at(400).is_excused(G5);
    second_disk_lost_at(600).breaks(&[G5]);
}

#[test]
fn a_read_may_not_show_what_nobody_wrote() {
    two_saved_writes().read("b", 400..401, &[("p", 7.0, "v2")]).breaks(&[G5]);
    two_saved_writes().read("b", 400..401, &[("p", 7.0, "v3")]).breaks(&[G5]);
    two_saved_writes().read("b", 400..401, &[("p", 1.0, "v3")]).breaks(&[G5]);
    two_saved_writes().read("b", 150..151, &[NEW]).breaks(&[G5]);
    two_saved_writes().read("b", 50..51, &[("p", 7.0, "v0")]).keeps(G5);
}

#[test]
fn a_write_in_doubt_may_appear_at_any_time_but_a_refused_one_never() {
    let answered = |answer| {
        let mut story = two_saved_writes();
        story.write(300..310, answer, &[("p", 3.0, "")]).read("b", 8000..8001, &[("p", 3.0, "v3")]);
        story
    };
    answered(InDoubt).keeps(G5);
    answered(Refused).breaks(&[G5]);
}

#[test]
fn reads_from_one_copy_may_not_go_backward_unless_they_overlap() {
    let after_new = |copy, span| {
        let mut story = line();
        story.read("b", 400..410, &[NEW]).read(copy, span, &[OLD]).read("b", 900..901, &[NEW]);
        story
    };
    after_new("b", 411..412).breaks(&[G6]);
    after_new("b", 409..412).keeps(G6);
    after_new("c", 411..412).keeps(G6);
}

#[test]
fn after_a_restart_only_a_sensor_may_have_no_value_and_none_an_older_one() {
    let after_restart = |origin, shown| {
        let mut story = line();
        story.read("b", 100..101, &[NEW]).but(|read| read.points[0].origin = origin);
        story.restart("b", 200..300).read("b", 400..401, &[shown]);
        story.but(|read| read.points[0].origin = origin);
        story
    };
    after_restart(Origin::Live, ("p", 0.0, "")).has(G6, Status::NotExercised);
    after_restart(Origin::Live, OLD).breaks(&[G6]);
    after_restart(Origin::Written, ("p", 0.0, "")).breaks(&[G6]);
}

#[test]
fn a_write_begun_after_another_was_saved_is_later_in_the_order() {
    two_saved_writes().keeps(G7);
    line().write(100..110, Saved, &[NEW]).write(111..120, Saved, &[OLD]).breaks(&[G7]);
    let mut overlapping = line();
    overlapping.write(100..110, Saved, &[NEW]).write(109..120, Saved, &[OLD]);
    overlapping.has(G7, Status::NotExercised);
}

#[test]
fn a_write_in_doubt_is_held_to_the_order_once_a_read_shows_its_version() {
    let mut story = line();
    story.write(100..110, Saved, &[NEW]).write(200..210, InDoubt, &[("p", 1.0, "")]);
    story.read("b", 300..301, &[OLD]).breaks(&[G7]);
}

#[test]
fn two_writes_may_not_share_a_version() {
    line().write(1..9, Saved, &[OLD]).write(1..9, Saved, &[("p", 5.0, "v1")]).breaks(&[G7]);
}

#[test]
fn a_batch_appears_whole_even_if_its_client_got_no_answer() {
    for (answer, v) in [(Saved, "v2"), (InDoubt, "")] {
        let showing = |q| {
            let mut story = line();
            story.write(1..9, Saved, &[("q", 1.0, "v1")]).write(15..90, Saved, &[("q", 3.0, "v3")]);
            story.write(10..20, answer, &[("p", 2.0, v), ("q", 2.0, v)]).read(
                "b",
                30..31,
                &[NEW, q],
            );
            story
        };
        showing(("q", 2.0, "v2")).keeps(G7);
        showing(("q", 3.0, "v3")).keeps(G7);
        showing(("q", 1.0, "v1")).breaks(&[G7]);
    }
}

#[test]
fn settled_copies_must_agree_on_a_write_in_doubt() {
    let mut story = line();
    story.write(100..110, Saved, &[OLD]).write(200..210, InDoubt, &[("p", 2.0, "")]);
    story.read("a", 5000..5001, &[NEW]).settled().read("b", 5000..5001, &[NEW]).settled().keeps(G7);
    story.read("c", 5000..5001, &[OLD]).settled().breaks(&[G7]);
}

#[test]
fn a_lost_disk_may_take_a_sensor_below_what_a_survivor_showed_but_not_below_what_came_before() {
    let after_restart = |shown| {
        let mut story = line();
        story.read("b", 100..101, &[NEW]).read("b", 200..201, &[("p", 4.0, "v4")]);
        story.but(|read| read.state = State::Survivor);
        story.fault(340..350, FaultKind::DiskLost("b".into()));
        story.restart("b", 300..400).read("b", 500..501, &[shown]);
        story.0.reads.iter_mut().for_each(|read| read.points[0].origin = Origin::Live);
        story
    };
    after_restart(("p", 3.0, "v3")).keeps(G6);
    after_restart(OLD).breaks(&[G6]);
}

#[test]
fn an_unsaved_value_may_vanish_only_with_its_disk() {
    let mut story = line();
    story.read("b", 100..101, &[NEW]).but(|read| read.points[0].origin = Origin::Unsaved);
    story.read("b", 500..501, &[OLD]).but(|read| read.points[0].origin = Origin::Live);
    story.breaks(&[G6]);
    story.restart("b", 300..400).read("b", 600..601, &[OLD]);
    story.but(|read| read.points[0].origin = Origin::Live).breaks(&[G6]);
    story.fault(340..350, FaultKind::DiskLost("b".into())).keeps(G6);
}

#[test]
fn a_restarted_survivor_may_go_back_only_if_its_disk_had_hung_filled_or_been_rolled_back() {
    let after = |fault: fn(Name) -> FaultKind, during| {
        let mut story = line();
        story.read("b", 100..101, &[OLD]).read("b", 2_000..2_001, &[NEW]);
        story.restart("b", 3_000..4_000).read("b", 5_000..5_001, &[OLD]);
        story.but(|read| read.state = State::Survivor).fault(during, fault("b".into()));
        story
    };
    after(FaultKind::Other, 3_400..3_500).breaks(&[G6]);
    after(FaultKind::DiskLost, 3_400..3_500).breaks(&[G6]);
    after(FaultKind::DiskStalled, 1_000..1_400).breaks(&[G6]);
    after(FaultKind::DiskStalled, 1_000..2_500).keeps(G6);
    after(FaultKind::DiskFull, 1_000..2_500).keeps(G6);
    after(FaultKind::DiskRolledBack, 3_400..3_500).keeps(G6);
}

#[test]
fn only_a_survivor_whose_disk_was_damaged_may_have_no_value_for_a_written_point() {
    let mut story = line();
    story.read("b", 100..101, &[OLD]).read("b", 150..151, &[NEW]);
    story.restart("b", 300..400).read("b", 500..501, &[("p", 0.0, "")]);
    story.but(|read| read.state = State::Survivor).breaks(&[G6]);
    story.fault(340..350, FaultKind::DiskLost("b".into())).keeps(G6);
    story.read("b", 600..601, &[("p", 0.0, "")]).breaks(&[G6]);
}

#[test]
fn damage_from_before_a_copy_last_served_excuses_no_missing_value() {
    let mut story = line();
    story.restart("b", 20..60).fault(30..40, FaultKind::DiskLost("b".into()));
    story.read("b", 100..101, &[OLD]).read("b", 150..151, &[NEW]);
    story.restart("b", 300..400).read("b", 500..501, &[("p", 0.0, "")]);
    story.but(|read| read.state = State::Survivor).breaks(&[G6]);
}

#[test]
fn an_unsaved_value_that_was_lost_with_its_disk_binds_a_survivor_until_it_has_served_again() {
    let after = |has_served| {
        let mut story = line();
        story.read("b", 100..101, &[NEW]).but(|read| read.points[0].origin = Origin::Unsaved);
        story.restart("b", 300..400).fault(340..350, FaultKind::DiskLost("b".into()));
        if has_served {
            story.read("b", 500..501, &[OLD]).but(|read| read.points[0].origin = Origin::Live);
        }
        story.read("b", 600..601, &[OLD]).but(|read| read.state = State::Survivor);
        story
    };
    after(false).breaks(&[G6]);
    after(true).keeps(G6);
}
