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
    pub fn write(
        &mut self,
        span: Range<u64>,
        answer: WriteAnswer,
        batch: &[Entry<'_>],
    ) -> &mut Self {
        let written = |&(point, value, v): &Entry<'_>| Written {
            point: point.into(),
            value,
            version: version(v),
        };
        let points = batch.iter().map(written).collect();
        self.0.push(Record::Write(Write { call: call("a", span), points, answer }));
        self
    }

    pub fn read(&mut self, copy: &str, span: Range<u64>, shown: &[Entry<'_>]) -> &mut Self {
        let reading = |&(point, value, v): &Entry<'_>| Reading {
            unsaved: None,
            last_known: None,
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
    pub fn but(&mut self, change: impl FnOnce(&mut Read)) -> &mut Self {
        change(self.0.reads.last_mut().unwrap());
        self
    }

    pub fn settled(&mut self) -> &mut Self {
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
    story.read("b", 600..601, &[OLD]).but(|read| {
        (read.state, read.points[0].unsaved) = (State::Survivor, Some(3.0));
    });
    story.fault(740..750, FaultKind::DiskLost("b".into()));
    story.restart("b", 700..800).read("b", 900..901, &[("p", 3.0, "v3")]).settled().keeps(G5);
}

#[test]
fn one_disk_that_was_rolled_back_excuses_no_stale_value() {
    let mut story = two_saved_writes();
    story.restart("b", 250..300).read("b", 400..401, &[OLD]).but(|r| r.state = State::Provisional);
    story.breaks(&[G5]);
    story.fault(260..270, FaultKind::DiskRolledBack("b".into())).breaks(&[G5]);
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
fn nothing_that_befalls_its_disk_lets_a_copy_go_back() {
    use FaultKind::{DiskFull, DiskLost, DiskRolledBack, DiskStalled};
    for fault in [DiskFull, DiskLost, DiskRolledBack, DiskStalled] {
        for origin in [Origin::Written, Origin::Live] {
            let mut story = line();
            story.read("b", 2_000..2_001, &[NEW]).fault(1_000..3_500, fault("b".into()));
            story.restart("b", 3_000..4_000).read("b", 5_000..5_001, &[OLD]);
            for read in &mut story.0.reads {
                (read.state, read.points[0].origin) = (State::Survivor, origin);
            }
            story.breaks(&[G6]);
        }
    }
}

#[test]
fn only_a_survivor_that_has_restarted_may_have_no_value_for_a_written_point() {
    let mut story = line();
    story.read("b", 150..151, &[NEW]).read("b", 500..501, &[("p", 0.0, "")]);
    story.but(|read| read.state = State::Survivor).breaks(&[G6]);
    story.restart("b", 300..400).read("b", 100..101, &[OLD]).keeps(G6);
    story.read("b", 600..601, &[("p", 0.0, "")]).breaks(&[G6]);
}

#[test]
fn an_unsaved_value_is_one_that_somebody_wrote() {
    let mut story = two_saved_writes();
    story.read("b", 600..601, &[NEW]).but(|read| read.points[0].unsaved = Some(7.0)).breaks(&[G5]);
}
