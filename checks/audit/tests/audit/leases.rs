//! G1 to G4, windows and gaps.

use std::time::Duration;

use baton_audit::Promise::*;
use baton_audit::{Closure, FaultKind, State, Status};

use crate::story::{Story, at, names};

#[test]
fn a_run_in_which_nothing_happened_fails() {
    Story::new().breaks(&[]);
}

#[test]
fn logs_alone_say_nothing_of_leases_or_of_resumption() {
    let mut story = Story::new();
    story.drive("a", 1, 0..1000).drive("b", 2, 9000..10_000);
    story.keeps(G1);
    story.keeps(G2);
    story.has(G3, Status::NotExercised);
    story.has(G4, Status::NotExercised);
}

#[test]
fn an_epoch_may_not_fall_even_across_a_restart_of_the_gateway() {
    let mut story = Story::new();
    story.drive_at("g1", "b", 2, 0..500).start("g1", "second", 600);
    story.drive_at("g1", "a", 1, 700..800).breaks(&[G1, G2]);
}

#[test]
fn an_epoch_may_not_have_another_holder_at_another_gateway() {
    Story::new().drive_at("g1", "a", 1, 0..500).drive_at("g2", "b", 1, 0..500).breaks(&[G1]);
}

#[test]
fn a_cycle_may_not_be_accepted_twice() {
    Story::new().drive("a", 1, 0..500).drive_at("g1", "a", 1, 400..500).breaks(&[G1]);
}

#[test]
fn a_hold_answers_for_its_epoch_like_any_command() {
    Story::new().drive("b", 2, 0..500).hold("a", 1, 500..600).breaks(&[G1, G2]);
    Story::new().drive("a", 1, 0..500).hold("a", 1, 400..500).breaks(&[G1]);
    drives_without_a_majority_until(2500).hold("a", 1, 2500..2700).breaks(&[G3]);
}

#[test]
fn a_hold_ends_no_gap_and_is_not_the_output_that_g4_promises() {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000).fault(1000..9000, FaultKind::Down("a".into()));
    story.hold("b", 2, 1100..3500).drive("b", 2, 3500..9000).breaks(&[G4]);
    let gap = story.0.output_gap(at(1000), at(1000)).unwrap();
    assert_eq!(gap.length(), Duration::from_millis(2600));
}

#[test]
fn a_run_in_which_nothing_was_computed_fails() {
    Story::new().hold("a", 1, 0..1000).breaks(&[]);
}

fn lingering_holder(mut story: Story) -> Story {
    story.drive_at("g1", "a", 1, 0..1000).drive_at("g1", "b", 2, 1000..2000);
    story.drive_at("g2", "a", 1, 50..1100).drive_at("g2", "b", 2, 1150..2000);
    story
}

#[test]
fn an_old_epoch_may_not_linger_at_a_gateway_that_has_not_heard_of_the_new() {
    lingering_holder(Story::new()).breaks(&[G2]);
}

#[test]
fn times_from_different_hosts_prove_an_order_only_beyond_their_error() {
    for (error_ms, is_proved) in [(24, true), (25, false)] {
        let mut story = lingering_holder(Story::new());
        for log in story.0.logs.values_mut() {
            log.clock_error = Duration::from_millis(error_ms);
        }
        assert_eq!(story.verdict(G2).broken > 0, is_proved);
    }
}

#[test]
fn only_a_fast_voter_or_a_slow_gateway_excuses_an_overlap() {
    let with_clock = |node: &str, percent| {
        let mut story = lingering_holder(Story::watched(2000));
        story.fault(0..2000, FaultKind::ClockRate { node: node.into(), percent });
        story
    };
    with_clock("c", 11.0).is_excused(G2);
    with_clock("g2", -11.0).is_excused(G2);
    with_clock("c", 10.0).breaks(&[G2]);
    with_clock("a", -100.0).breaks(&[G2]);
    with_clock("g2", 50.0).breaks(&[G2]);
}

#[test]
fn a_window_must_close_before_another_holder_opens_one() {
    let closing_at = |ms| {
        let mut story = Story::new();
        story.drive_at("g1", "a", 1, 0..1000).drive_at("g1", "b", 2, 1000..2000);
        story.close("g1", "a", 1, ms, Closure::Expired);
        story
    };
    closing_at(990).keeps(Windows);
    closing_at(1010).breaks(&[Windows]);
}

#[test]
fn an_expired_window_may_open_again_but_a_fenced_one_may_not() {
    let reopened = |why| {
        let mut story = Story::new();
        story.drive("a", 1, 0..1000).close("g1", "a", 1, 1500, why).drive("a", 1, 2000..3000);
        story
    };
    reopened(Closure::Expired).keeps(G1);
    reopened(Closure::Fenced).breaks(&[Windows]);
}

/// From 1 s on, no copy's votes reach another.
fn drives_without_a_majority_until(ms: u64) -> Story {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..ms).fault(1000..9000, FaultKind::Down("c".into()));
    story.cut(1000..9000, &["b"], &["a"]);
    story
}

#[test]
fn a_holder_without_a_majority_must_stop_within_a_lease() {
    drives_without_a_majority_until(2500).keeps(G3);
    drives_without_a_majority_until(2600).breaks(&[G3]);
}

#[test]
fn a_token_covers_its_survivor_only_and_only_for_its_duration() {
    let with_token = |survivor: &str, span| {
        let mut story = drives_without_a_majority_until(8000);
        let survivor = survivor.into();
        story.fault(span, FaultKind::Token { survivor, without: vec![], reseed: false });
        story
    };
    with_token("a", 2000..8000).keeps(G3);
    with_token("b", 2000..8000).breaks(&[G3]);
    with_token("a", 2000..4000).breaks(&[G3]);
}

#[test]
fn a_gateway_that_a_token_leaves_out_is_outside_g2() {
    let mut story = lingering_holder(Story::watched(2000));
    let (survivor, without) = ("b".into(), names(&["g2"]));
    story.fault(900..2000, FaultKind::Token { survivor, without, reseed: false }).keeps(G2);
}

#[test]
fn a_holder_that_keeps_one_peer_of_two_may_drive_on() {
    Story::watched(9000).drive("a", 1, 0..9000).cut(0..9000, &["b"], &["a"]).keeps(G1);
}

/// The holder dies at 1 s, and a successor drives from `ms` on.
fn resumes_at(ms: u64) -> Story {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000).fault(1000..9000, FaultKind::Down("a".into()));
    story.drive("b", 2, ms..9000);
    story
}

#[test]
fn output_must_resume_within_two_seconds_of_the_fault() {
    resumes_at(3000).keeps(G4);
    resumes_at(3001).breaks(&[G4]);
    resumes_at(9000).breaks(&[G4]);
}

#[test]
fn output_is_not_owed_while_its_conditions_fail() {
    let unmet = |story: &mut Story| story.has(G4, Status::NotExercised);
    unmet(resumes_at(6000).cut(0..5000, &["b"], &["c"]));
    unmet(resumes_at(6000).cut(0..5000, &["c"], &["g1"]));
    unmet(resumes_at(6000).fault(100..200, FaultKind::Down("c".into())));
    unmet(resumes_at(6000).fault(0..5000, FaultKind::Network { severe: true }));
    unmet(
        resumes_at(6000).fault(0..5000, FaultKind::ClockRate { node: "b".into(), percent: -20.0 }),
    );
}

#[test]
fn on_a_strict_line_a_restarting_copy_counts_while_every_gateway_can_tell_it_the_epoch() {
    let restarting = || {
        let mut story = resumes_at(6000);
        story.fault(400..450, FaultKind::Down("c".into())).status("c", 500, State::CatchingUp);
        story
    };
    restarting().breaks(&[G4]);
    restarting().fault(0..9000, FaultKind::Down("g2".into())).has(G4, Status::NotExercised);
}

#[test]
fn a_restarting_copy_counts_after_a_token_if_a_copy_other_than_the_survivor_has_caught_up() {
    let after_a_token_for = |survivor: &str| {
        let mut story = resumes_at(6000);
        story.fault(400..450, FaultKind::Down("c".into())).status("c", 500, State::CatchingUp);
        let survivor = survivor.into();
        story.fault(0..1000, FaultKind::Token { survivor, without: vec![], reseed: false });
        story
    };
    after_a_token_for("a").breaks(&[G4]);
    after_a_token_for("b").has(G4, Status::NotExercised);
}

#[test]
fn a_restarting_copy_counts_unless_its_disk_is_bad_or_it_catches_up_slowly() {
    let restarting = || {
        let mut story = resumes_at(6000);
        story.fault(400..450, FaultKind::Down("c".into())).status("c", 500, State::CatchingUp);
        story
    };
    restarting().breaks(&[G4]);
    restarting().fault(420..421, FaultKind::DiskLost("c".into())).has(G4, Status::NotExercised);
    let mut slow = restarting();
    slow.0.run.as_mut().unwrap().restarts_count = false;
    slow.has(G4, Status::NotExercised);
}

#[test]
fn a_stalled_or_full_disk_excuses_a_gap_only_in_a_majority_that_needs_a_restarting_copy() {
    for fault in [FaultKind::DiskStalled, FaultKind::DiskFull] {
        resumes_at(4000).fault(0..9000, fault("b".into())).breaks(&[G4]);
        let beside_a_restart = |node: &str| {
            let mut story = resumes_at(6000);
            story.fault(400..450, FaultKind::Down("c".into())).status("c", 500, State::CatchingUp);
            story.fault(0..9000, fault(node.into()));
            story
        };
        beside_a_restart("a").breaks(&[G4]);
        beside_a_restart("b").has(G4, Status::NotExercised);
        beside_a_restart("c").has(G4, Status::NotExercised);
    }
}

fn stalled_points(node: &str) -> FaultKind {
    FaultKind::Points(FaultKind::Stalled(node.into()).into())
}

#[test]
fn only_a_long_loss_of_most_copies_points_excuses_a_late_takeover() {
    let late = |stalled: &[&str], since| {
        let mut story = Story::watched(39_000);
        story.drive("a", 1, 0..30_000).fault(30_000..39_000, FaultKind::Down("a".into()));
        for node in stalled {
            story.fault(since..39_000, stalled_points(node));
        }
        story
    };
    late(&["b", "c"], 0).keeps(G1);
    late(&["b", "c"], 15_000).breaks(&[G4]);
    late(&["a"], 0).breaks(&[G4]);
    late(&["g1", "g2"], 0).breaks(&[G4]);
}

#[test]
fn a_restarted_gateway_waits_for_the_copies_points_only_if_its_holder_has_gone() {
    let never_driven_again = |stalled, holder, epoch| {
        let mut story = Story::watched(9000);
        story.drive("a", 1, 0..1000).start("g2", "second", 1000);
        story.drive_at("g1", holder, epoch, 1100..9000).fault(0..9000, stalled_points(stalled));
        story
    };
    never_driven_again("b", "b", 2).keeps(G1);
    never_driven_again("b", "a", 1).breaks(&[G4]);
    never_driven_again("g2", "b", 2).breaks(&[G4]);
}

#[test]
fn output_is_owed_again_once_a_majority_is_back() {
    resumes_at(7100).cut(0..5000, &["b"], &["c"]).breaks(&[G4]);
    let mut story = resumes_at(7100);
    story.fault(100..200, FaultKind::Down("c".into())).status("c", 5000, State::Serving);
    story.breaks(&[G4]);
}

#[test]
fn a_stalled_disk_a_lossy_network_or_a_dead_gateway_excuses_no_gap() {
    resumes_at(4000).fault(0..9000, FaultKind::DiskStalled("b".into())).breaks(&[G4]);
    resumes_at(4000).fault(0..9000, FaultKind::Network { severe: false }).breaks(&[G4]);
    resumes_at(4000).fault(0..9000, FaultKind::Down("g2".into())).breaks(&[G4]);
}

#[test]
fn a_nodes_return_or_a_handover_in_mid_takeover_excuses_no_gap() {
    resumes_at(3500).cut(0..2000, &["a"], &["b"]).breaks(&[G4]);
    resumes_at(3500).fault(2000..2000, FaultKind::Handover("b".into())).breaks(&[G4]);
}

#[test]
fn a_gateway_that_only_a_minority_reaches_excuses_no_gap_at_the_others() {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000).cut(1000..9000, &["b", "c", "g1"], &["a", "g2"]);
    story.drive_at("g1", "b", 2, 3200..9000).breaks(&[G4]);
}

#[test]
fn no_takeover_is_owed_that_would_leave_dark_a_gateway_that_is_being_driven() {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000).drive_at("g1", "a", 1, 1000..3300);
    story.cut(1000..9000, &["a"], &["g2"]).cut(1000..3300, &["b", "c"], &["g1"]);
    story.cut(1000..1400, &["a"], &["b", "c"]);
    let report = story.drive("b", 2, 3300..9000).0.judge();
    assert!(report.is_clean(), "{report}");
}

#[test]
fn a_starting_gateway_is_owed_output_by_any_majority_that_reaches_it() {
    let never_driven = |absent: &[&str], cut_off: &[&str]| {
        let mut story = Story::watched(9000);
        story.0.run.as_mut().unwrap().gateways.push("g3".into());
        story.drive("a", 1, 0..9000).start("g3", "first", 0).cut(0..9000, cut_off, &["g3"]);
        for &copy in absent {
            story.fault(0..9000, FaultKind::Down(copy.into()));
        }
        story
    };
    never_driven(&["c"], &["g1", "g2"]).breaks(&[G4]);
    never_driven(&["c"], &["g1", "g2", "b"]).keeps(G1);
    never_driven(&["c"], &["g1"]).breaks(&[G4]);
    never_driven(&[], &["g1", "g2"]).breaks(&[G4]);

    let rebooted = |absent, cut_off| {
        let mut story = never_driven(absent, cut_off);
        story.fault(0..1, FaultKind::Rebooted("g3".into()));
        story
    };
    rebooted(&["c"], &["g1", "g2"]).breaks(&[G4]);
    rebooted(&["c"], &["g1"]).breaks(&[G4]);
    rebooted(&[], &["g1", "g2"]).breaks(&[G4]);
}

#[test]
fn gateways_that_have_all_rebooted_are_owed_output_beside_a_dead_copy() {
    let rebooted = |absent: &[&str]| {
        let mut story = Story::watched(9000);
        story.drive("a", 1, 0..9000);
        for gateway in ["g3", "g4", "g5"] {
            story.0.run.as_mut().unwrap().gateways.push(gateway.into());
            story.start(gateway, "first", 0).cut(0..9000, &["g1", "g2"], &[gateway]);
            story.fault(0..1, FaultKind::Rebooted(gateway.into()));
        }
        for &copy in absent {
            story.fault(0..9000, FaultKind::Down(copy.into()));
        }
        story
    };
    rebooted(&["c"]).breaks(&[G4]);
    rebooted(&[]).breaks(&[G4]);
}

#[test]
fn a_starting_gateway_that_has_once_reached_a_sibling_needs_none_later() {
    let mut story = Story::watched(12_000);
    story.0.run.as_mut().unwrap().gateways.push("g3".into());
    story.fault(0..12_000, FaultKind::Down("c".into())).cut(0..7000, &["a"], &["b"]);
    story.start("g3", "first", 0).cut(6000..12_000, &["g1", "g2"], &["g3"]);
    story.drive("a", 1, 7500..12_000).breaks(&[G4]);
}

#[test]
fn a_gateway_that_lost_its_disk_is_owed_output_by_any_majority() {
    let never_driven = |lost: &[&str], absent: &[&str]| {
        let mut story = Story::watched(9000);
        story.drive_at("g1", "a", 1, 0..9000);
        for &node in absent {
            story.fault(0..9000, FaultKind::Down(node.into()));
        }
        for &node in lost {
            story.fault(0..0, FaultKind::DiskLost(node.into()));
        }
        story
    };
    never_driven(&["g1"], &["c"]).breaks(&[G4]);
    never_driven(&["g2"], &["c"]).breaks(&[G4]);
    never_driven(&["g2"], &[]).breaks(&[G4]);
    never_driven(&["g1", "g2"], &[]).breaks(&[G4]);
    never_driven(&["g2", "c"], &[]).breaks(&[G4]);

    // Even with no disk left that could have known of a token.
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000);
    for node in ["g1", "g2", "c"] {
        story.fault(1000..1000, FaultKind::DiskLost(node.into()));
    }
    story.start("g1", "second", 1000).start("g2", "second", 1000).breaks(&[G4]);
}

#[test]
fn a_starting_gateways_two_leases_do_not_run_while_its_clock_stands_still() {
    let first_driven_at = |ms, stopped: &str| {
        let mut story = Story::watched(9000);
        story.drive_at("g1", "a", 1, 0..9000).drive_at("g2", "a", 1, ms..9000);
        story.fault(0..1000, FaultKind::ClockRate { node: stopped.into(), percent: -100.0 });
        story
    };
    first_driven_at(6000, "g2").keeps(G1);
    first_driven_at(6100, "g2").breaks(&[G4]);
    first_driven_at(6000, "g1").breaks(&[G4]);
}

#[test]
fn a_faults_gap_is_that_of_the_worst_gateway() {
    let mut story = Story::watched(9000);
    story.drive("a", 1, 0..1000).fault(950..9000, FaultKind::Down("a".into()));
    story.drive_at("g1", "b", 2, 1100..9000).drive_at("g2", "b", 2, 1300..9000);
    let gap = story.0.judge().lines[0].faults[0].gap.clone().unwrap();
    assert_eq!((gap.gateway.as_str(), gap.from, gap.until), ("g2", at(900), at(1300)));
}

#[test]
fn a_line_that_never_recovers_has_a_gap_to_the_end_of_the_run() {
    let gap = resumes_at(9000).0.output_gap(at(1000), at(1000)).unwrap();
    assert_eq!((gap.length(), gap.resumed), (Duration::from_millis(8100), false));
}

#[test]
fn a_takeover_is_needless_unless_a_fault_was_aimed_at_the_holder() {
    let with_cut = |from: &[&str], to: &[&str]| {
        let mut story = Story::watched(2000);
        story.drive("a", 1, 0..1000).drive("b", 2, 1000..2000).cut(900..1200, from, to);
        story.0.judge().lines[0].needless_takeovers.clone()
    };
    assert_eq!(with_cut(&["b", "c"], &["a"]), []);
    assert_eq!(with_cut(&["a", "b"], &["c"]), [at(1000)]);
}

#[test]
fn a_stalled_voter_grants_nothing_until_it_wakes_and_then_may_answer_what_it_was_sent() {
    let stalled_until = |ms| {
        let mut story = Story::watched(3000);
        story.drive("a", 1, 0..3000).fault(0..3000, FaultKind::Down("c".into()));
        story.fault(1000..ms, FaultKind::Stalled("b".into())).cut(2000..3000, &["a"], &["b"]);
        story
    };
    stalled_until(2100).keeps(G1);
    stalled_until(3000).breaks(&[G3]);
}

#[test]
fn output_is_owed_only_with_a_majority_of_every_set_of_voters_of_its_time() {
    for (until, broken) in [(500, true), (9000, false)] {
        let mut story = Story::watched(9000);
        let voters = |copies: &[&str], until| baton_audit::Voters {
            from: at(0),
            until: at(until),
            copies: names(copies),
        };
        story.0.run.as_mut().unwrap().voters =
            vec![voters(&["a", "b"], until), voters(&["a", "b", "c"], 9000)];
        story.drive("a", 1, 0..1000).fault(1000..9000, FaultKind::Down("a".into()));
        story.drive("b", 2, 3500..9000);
        if broken { story.breaks(&[G4]) } else { story.has(G4, Status::NotExercised) }
    }
}
