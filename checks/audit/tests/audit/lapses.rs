//! Output is not owed once the settings have lapsed, until the point plane has a majority again.

use baton_audit::*;

use crate::story::*;

/// a is dead, and b and c are parted from then until 40 s. On the point plane they stay so for this much longer.
fn owes_output(parted_at: u64, longer_ms: u64) -> bool {
    owes_output_with_an_age_of(30_000, parted_at, longer_ms)
}

fn owes_output_with_an_age_of(max_settings_age_ms: u64, parted_at: u64, longer_ms: u64) -> bool {
    let mut story = Story::watched(60_000);
    story.0.run.as_mut().unwrap().max_settings_age_ms = max_settings_age_ms;
    story.drive("a", 1, 0..parted_at).drive("b", 2, 45_000..60_000);
    story.fault(parted_at..60_000, FaultKind::Down("a".into()));
    story.cut(parted_at..40_000, &["b"], &["c"]);
    let cut = FaultKind::Cut { from: vec!["b".into()], to: vec!["c".into()] };
    story.fault(39_000..40_000 + longer_ms, FaultKind::Points(cut.into()));
    story.status("b", 500, State::Serving).status("c", 500, State::Serving);
    story.verdict(Promise::G4).broken > 0
}

#[test]
fn only_a_long_outage_whose_log_still_has_no_majority_excuses_output() {
    assert!(!owes_output(5_000, 5_000));
    assert!(owes_output(20_000, 5_000));
    assert!(owes_output(5_000, 0));
}

#[test]
fn the_lines_own_setting_says_how_long_an_outage_must_be() {
    assert!(owes_output_with_an_age_of(60_000, 5_000, 5_000));
    assert!(!owes_output_with_an_age_of(8_000, 20_000, 5_000));
    assert!(owes_output_with_an_age_of(100, 5_000, 0));
}

#[test]
fn output_is_owed_whichever_one_copy_is_cut_from_the_point_plane() {
    for [lone, holder, other] in [["c", "a", "b"], ["b", "c", "a"], ["a", "b", "c"]] {
        let mut story = Story::watched(60_000);
        story.drive(holder, 1, 0..40_000).drive(holder, 2, 45_000..60_000);
        let cut = FaultKind::Cut { from: vec![lone.into()], to: vec![holder.into(), other.into()] };
        story.fault(5_000..60_000, FaultKind::Points(cut.into()));
        story.status(holder, 500, State::Serving).status(other, 500, State::Serving);
        assert!(story.verdict(Promise::G4).broken > 0, "{lone}");
    }
}
