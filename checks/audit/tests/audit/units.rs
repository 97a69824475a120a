//! A change of unit gives a written point's last value one new version, and blanks a sensor until its next reading.

use baton_audit::Promise::*;
use baton_audit::WriteAnswer::Saved;
use baton_audit::*;

use crate::story::*;

const LAST: (&str, f64, &str) = ("p", 2.0, "v2");
const RENEWED: (&str, f64, &str) = ("p", 2.0, "v3");

fn with_a_new_unit_for(point: &str) -> Story {
    let mut story = Story::watched(9_000);
    story.drive("a", 1, 0..9_000);
    story.write(100..110, Saved, &[("p", 1.0, "v1")]).write(200..210, Saved, &[LAST]);
    story.read("a", 1_000..1_001, &[LAST]).settled();
    story.fault(2_000..2_100, FaultKind::UnitChanged(point.into()));
    story
}

#[test]
fn a_change_of_unit_gives_the_last_value_one_new_version() {
    let mut story = with_a_new_unit_for("p");
    story.read("a", 3_000..3_001, &[RENEWED]).read("b", 3_500..3_501, &[RENEWED]).settled();
    story.keeps(G5);
    story.read("a", 4_000..4_001, &[("p", 2.0, "v4")]).breaks(&[G5]);
}

#[test]
fn it_explains_no_older_value_no_other_point_and_nothing_before_it() {
    with_a_new_unit_for("p").read("a", 3_000..3_001, &[("p", 1.0, "v3")]).breaks(&[G5]);
    with_a_new_unit_for("q").read("a", 3_000..3_001, &[RENEWED]).breaks(&[G5]);
    with_a_new_unit_for("p").read("a", 1_500..1_501, &[RENEWED]).breaks(&[G5]);
}

#[test]
fn a_history_without_a_run_may_have_left_the_change_out() {
    let mut story = with_a_new_unit_for("q");
    story.0.run = None;
    story.read("a", 3_000..3_001, &[RENEWED]).settled().is_excused(G5);
    story.read("a", 4_000..4_001, &[("p", 1.0, "v4")]).breaks(&[G5]);
}

#[test]
fn a_sensor_shows_nothing_only_until_its_first_reading_in_the_new_unit() {
    let showing = |readings: &[(Option<f64>, &str)]| {
        let mut story = with_a_new_unit_for("s");
        for (ms, &(value, version)) in (1_500..).step_by(1_000).zip(readings) {
            story.read("a", ms..ms + 1, &[("s", 0.0, version)]).but(|read| {
                (read.points[0].origin, read.points[0].value) = (Origin::Live, value);
            });
        }
        story
    };
    let (old, nothing, new) = ((Some(20.0), "v1"), (None, ""), (Some(68.0), "v2"));
    showing(&[old, nothing, new]).keeps(G6);
    showing(&[old, new, nothing]).breaks(&[G6]);
    showing(&[old, (Some(20.0), "")]).breaks(&[G6]);
}

#[test]
fn without_a_run_a_new_settled_version_counts_as_excused() {
    let mut story = with_a_new_unit_for("q");
    story.0.run = None;
    story.read("a", 3_000..3_001, &[RENEWED]).settled().is_excused(G7);
}

#[test]
fn without_a_run_a_blank_sensor_counts_as_excused() {
    let mut story = with_a_new_unit_for("q");
    story.0.run = None;
    for (ms, value, version) in [(1_500, Some(20.0), "v1"), (2_500, None, "")] {
        story.read("a", ms..ms + 1, &[("s", 0.0, version)]).but(|read| {
            (read.points[0].origin, read.points[0].value) = (Origin::Live, value);
        });
    }
    story.is_excused(G6);
}
