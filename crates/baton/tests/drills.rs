//! Real processes under the standard load and real faults. Each test runs `baton drill`, which
//! makes a network of its own; the stories are in `checks/lab/scenarios`.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::{Condvar, Mutex};
use std::thread;

use serde_json::Value;

/// Runs a drill, which must pass and must have put `promises` to the test.
fn drill(arguments: &str, lines: usize, promises: &str) {
    let name = thread::current().name().unwrap().replace("::", ".");
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    _ = fs::remove_dir_all(&dir);
    let mut baton = Command::new(env!("CARGO_BIN_EXE_baton"));
    baton.arg("drill").args(arguments.split(' ')).args(["--seed", "1", "--json", "--lines"]);
    baton.arg(lines.to_string()).arg("--dir").arg(&dir);
    let output = with_room_for(lines, || baton.output()).unwrap();

    let progress = String::from_utf8_lossy(&output.stderr);
    let outcome: Value = serde_json::from_slice(&output.stdout).expect(&progress);
    let (checks, audit) = (outcome["checks"].as_array().unwrap(), &outcome["audit"]);
    let failed: Value = checks.iter().filter(|check| check["held"] == false).cloned().collect();
    let (verdicts, flaws, idle) = (&audit["verdicts"], &audit["flaws"], &outcome["idle_percent"]);
    let story = format!("{progress}\n{failed:#}\n{verdicts}\n{flaws}\nmachine {idle}% idle");
    assert!(output.status.success(), "{story}");
    for promise in ["G1", "G5", "G6", "G7"].into_iter().chain(promises.split_whitespace()) {
        assert_eq!(verdicts[promise]["status"], "held", "{promise}: {story}");
    }
    assert!(fs::read_to_string(dir.join("timeline.html")).unwrap().contains("line-01"));
    fs::remove_dir_all(dir).unwrap();
}

/// Plants that starve one another would miss deadlines that no fault took from them.
fn with_room_for<T>(lines: usize, run: impl FnOnce() -> T) -> T {
    static RUNNING: Mutex<usize> = Mutex::new(0);
    static ENDED: Condvar = Condvar::new();
    let room = (2 * thread::available_parallelism().unwrap().get()).clamp(lines, 10);
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running + lines > room).unwrap() += lines;
    let result = run();
    *RUNNING.lock().unwrap() -= lines;
    ENDED.notify_all();
    result
}

macro_rules! drills {
    ($lines:literal lines: $($test:ident: $arguments:literal, $promises:literal;)*) => {$(
        #[test]
        fn $test() {
            crate::drill($arguments, $lines, $promises);
        }
    )*};
}

mod with_three_four_and_five_copies {
    drills! { 3 lines:
        output_is_back_within_2_s_of_a_kill: "kill --copies mixed --takeover fence", "G2 G4";
        output_is_back_within_2_s_of_a_partition: "partition --copies mixed --takeover fence", "G2 G3 G4";
        a_stalled_holder_is_replaced_and_not_obeyed_when_it_wakes: "stalled-holder --takeover fence", "G2 G3 G4";
        output_stops_without_a_majority: "no-majority --copies mixed", "G2 G3";
        a_restarted_copy_answers_nothing_until_it_holds_every_saved_write: "catch-up", "G4";
        random_faults_break_no_promise: "random --copies mixed --duration 30s", "G2 G8";
    }
}

mod with_a_standby_restarting {
    drills! { 1 lines:
        output_is_back_within_2_s_whenever_the_holder_dies: "restarting-standby", "G2 G4";
    }
}

mod waiting_out_the_lease {
    drills! { 3 lines:
        output_is_back_within_2_s_of_a_kill: "kill --copies mixed --takeover wait", "G2 G4";
        output_is_back_within_2_s_of_a_partition: "partition --copies mixed --takeover wait", "G3 G4";
        a_stalled_holder_is_replaced_and_not_obeyed: "stalled-holder --takeover wait", "G3 G4";
    }
}

mod on_one_line {
    drills! { 1 lines:
        a_congested_network_stops_neither_output_nor_a_takeover: "congested-network", "G2 G4";
        a_line_that_stops_behind_a_deep_queue_starts_again: "deep-queue", "G2";
        a_fenced_holder_is_not_obeyed_though_its_lease_is_good: "brief-stall", "G2";
        output_is_back_within_2_s_when_a_new_holder_fails_at_once: "new-holder", "G2 G4";
        either_of_two_networks_may_fail_and_raises_an_alarm: "two-networks", "G2";
        a_writer_that_dies_freezes_or_is_cut_off_is_replaced_by_its_partner: "lost-writers", "G4 G8 Writers";
        a_paired_line_outlasts_any_one_machine: "lost-machines", "G2 G4 Writers";
        a_drained_machine_stays_idle_and_is_back_in_use_after_its_reboot: "drained-machines", "G2 G4 Writers";
        a_pair_keeps_its_rack_when_either_network_fails: "pair-networks", "Writers";
        a_silent_death_is_noticed: "power-cut", "G4";
        a_holder_that_believes_in_a_dead_lease_is_not_obeyed: "frozen-holder", "G3";
        a_stuck_drive_thread_loses_the_line: "stuck-drive", "G4";
        a_handover_and_a_rolling_restart_keep_output_going: "rolling-restart", "G2";
        a_revision_survives_failures_at_each_step: "revisions", "G2 G4";
        a_deaf_or_mute_holder_loses_the_line: "one-way-cuts", "G3 G4";
        a_holder_without_its_gateways_loses_the_line: "lost-gateways", "G4";
        a_deaf_standby_disturbs_nobody: "deaf-copy", "";
        a_flapping_standby_disturbs_nobody: "flapping-copy", "";
        the_other_gateways_carry_on_without_a_dead_one: "dead-gateway", "G4";
        two_copies_of_four_do_not_drive: "two-of-four", "G3";
        control_waits_for_no_disk: "stalled-disks", "G4";
        a_full_disk_is_never_acknowledged: "full-disk", "";
        a_copy_with_an_empty_corrupt_or_old_disk_catches_up: "lost-copy-disk", "";
        a_gateway_with_an_empty_corrupt_or_old_disk_rejoins: "lost-gateway-disk", "G2";
        an_old_disk_does_not_make_up_a_majority: "unconfirmed-rollback", "";
        nor_does_a_blackout_hide_it: "old-image", "";
        a_blackout_loses_no_saved_write: "blackout", "G2";
        modes_latches_ramps_acknowledgements_and_shelves_outlast_takeovers_and_a_blackout: "control-state", "G2 G4";
        a_strict_line_waits_for_every_copy: "strict", "";
        a_paired_line_needs_nobody_after_any_outage_while_a_machine_stays_dead: "dead-machine --paired", "G2 Writers";
        a_token_lets_one_survivor_drive_for_one_outage: "arbiter", "G2 G3";
        two_survivors_never_both_drive: "two-tokens", "G2 G3";
        empty_copies_reseed_from_a_survivor: "reseed", "";
        a_restarted_survivor_never_reads_backward: "restarted-survivor", "G2";
        no_dose_runs_twice_across_takeovers: "actions", "G8";
        clocks_within_a_tenth_break_nothing: "clocks", "G2 G3 G4";
    }
}
