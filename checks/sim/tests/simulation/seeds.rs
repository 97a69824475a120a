use baton_sim::{Compared, Detail, Hazard, Summary, run, search};

fn run_all(seeds: impl Iterator<Item = u64> + Send + 'static, hazards: &[Hazard]) -> Summary {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = search(seeds, hazards, cores, 10);
    assert!(summary.failures.is_empty(), "{summary}\nscripts/simulate --replay SEED tells more");
    summary
}

#[test]
fn a_fixed_set_of_seeds_breaks_no_promise_and_reaches_every_path() {
    let summary = run_all(0..2_000, Hazard::BASIC);
    assert_eq!(summary.reached.missed(), [], "{summary}");
    assert!(summary.promises.values().all(|&(checked, _)| checked > 0), "{summary}");
    let Compared { outputs, takeovers, approximate_starts, .. } = summary.compared;
    assert!(outputs > 100 * summary.runs && takeovers > summary.runs, "{summary}");
    assert!(approximate_starts > summary.runs / 20, "{summary}");
}

#[test]
fn programs_agree_with_the_reference_controller_through_any_storm() {
    let summary = run_all(0..300, &[Hazard::BASIC, &[Hazard::Programs]].concat());
    let Compared { takeovers, approximate_starts, .. } = summary.compared;
    assert!(takeovers > summary.runs && approximate_starts > summary.runs / 20, "{summary}");
}

#[test]
fn revisions_change_no_output_and_reach_every_node_through_any_storm() {
    run_all(0..300, &[Hazard::BASIC, &[Hazard::Revisions]].concat());
    run_all(0..100, &[Hazard::Revisions, Hazard::Pairs, Hazard::Logic]);
}

#[test]
fn edits_of_every_kind_keep_every_promise_through_any_storm() {
    run_all(0..100, EDITING);
    run_all(0..50, &[Hazard::Edits, Hazard::Pairs, Hazard::Forces]);
}

#[test]
fn storms_pass_where_busy_hosts_gather_the_writes() {
    run_all(0..60, &[Hazard::BusyHosts, Hazard::Logic, Hazard::NamedNetworks, Hazard::Mixed]);
}

#[test]
fn storms_pass_where_hosts_that_are_short_of_cores_gather_for_longer() {
    use Hazard::*;
    run_all(0..40, &[BusyHosts, FewCores, Logic, NamedNetworks, Mixed]);
}

#[test]
fn shared_machines_keep_every_promise_through_any_storm() {
    run_all(0..100, &[Hazard::SharedMachines, Hazard::Logic, Hazard::NamedNetworks]);
}

const EDITING: &[Hazard] = &[Hazard::Edits, Hazard::Logic, Hazard::Programs];

#[test]
fn pairs_keep_every_promise_and_lose_their_memory_only_as_promised_through_any_storm() {
    let summary = run_all(0..400, &[Hazard::BASIC, &[Hazard::Pairs]].concat());
    let Compared { takeovers, approximate_starts, .. } = summary.compared;
    assert!(takeovers > summary.runs && approximate_starts > summary.runs / 20, "{summary}");
}

/// The holder lost the state between a called spare's scan and its step, which bumped a valve.
#[test]
fn a_pairs_approximate_start_begins_from_its_outputs() {
    run_all(539..540, &[Hazard::BASIC, &[Hazard::Pairs]].concat());
}

#[test]
fn pairs_go_on_from_where_a_watchdog_left_a_valve_just_before_a_switch() {
    assert_eq!(run_all([2_096, 2_336, 2_665].into_iter(), &Hazard::usual()).runs, 3);
}

#[test]
fn machinery_behind_watchdogs_and_late_writes_moves_only_as_it_was_asked_to() {
    run_all(0..300, &[Hazard::Flapping, Hazard::Logic, Hazard::Watchdogs, Hazard::LateWrites]);
}

#[test]
fn output_is_in_time_behind_a_deep_queue_that_only_the_line_could_fill() {
    run_all(0..200, &[Hazard::SlowLink]);
}

/// About one storm in 400 is late, so some of these will be, however the draws move. It stops at the first.
#[test]
fn output_is_in_time_though_such_a_link_comes_all_at_once() {
    baton_known::still_fails("a-burst-fills-a-deep-queue", "accepted no computed command", || {
        let summary = search(0..6_000, &[Hazard::OwnLink], 4, 1);
        assert!(summary.failures.is_empty(), "{summary}");
    });
}

/// While that bug is open, this keeps what has been gained. Of these storms 33 used to be late.
#[test]
fn few_storms_fill_such_a_queue() {
    let summary = search(0..420, &[Hazard::OwnLink], 4, 420);
    assert!(summary.failures.len() < 8, "{summary}");
}

#[test]
fn a_successor_that_goes_deaf_as_it_is_elected_is_replaced_in_time_on_a_line_that_waits() {
    run_all([7_001_435].into_iter(), Hazard::BASIC);
}

#[test]
fn no_valve_bumps_in_the_storm_in_which_one_did() {
    run_all([11_026_170].into_iter(), Hazard::BASIC);
}

#[test]
fn output_is_in_time_in_the_storms_that_a_long_search_found() {
    run_all(
        [11_010_405, 11_015_154, 11_017_013, 11_023_982, 11_025_407].into_iter(),
        Hazard::BASIC,
    );
}

#[test]
fn a_spare_does_not_keep_a_holder_in_office_whose_clock_stands_still() {
    assert_eq!(run_all([10_681].into_iter(), &Hazard::usual()).runs, 1);
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("../../failed-seeds.txt").lines();
    let numbers = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
    let seeds: Vec<u64> = numbers.map(|number| number.parse().unwrap()).collect();
    // Most of them failed before there were hazards, and dead copies would tell any of them anew.
    let earlier =
        Vec::from_iter(Hazard::BASIC.iter().copied().filter(|&it| it != Hazard::DeadCopies));
    run_all(seeds.clone().into_iter().filter(|&it| Hazard::DeadCopies.is_in(it)), Hazard::BASIC);
    for hazards in [&[], &earlier[..]] {
        assert!(run_all(seeds.clone().into_iter(), hazards).runs > 0);
    }
}

#[test]
fn storms_in_which_copies_come_and_go_break_no_promise() {
    run_all(0..100, &[Hazard::Members]);
    run_all(100..130, &[Hazard::Members, Hazard::Pairs, Hazard::DeadCopies]);
}

#[test]
fn a_seed_replays_exactly_however_closely_it_is_watched() {
    for seed in 0..4 {
        let [first, second] = [(); 2].map(|()| run(seed, Hazard::BASIC, Detail::Messages));
        assert!(first.trace.lines().count() > 1_000);
        assert!(first.trace == second.trace, "seed {seed} told two stories");
        let unwatched = run(seed, Hazard::BASIC, Detail::Nothing);
        assert_eq!((first.report, first.tally), (unwatched.report, unwatched.tally));
    }
    assert_ne!(run(0, &[], Detail::Story).trace, run(1, &[], Detail::Story).trace);
}

#[test]
fn a_starting_copy_that_is_cut_from_its_leader_catches_up_through_another() {
    run_all([431].into_iter(), &[&[Hazard::Revisions], Hazard::BASIC].concat());
}

#[test]
fn a_survivor_shows_its_write_between_its_merge_and_the_sync_of_that() {
    run_all([713].into_iter(), &[&[Hazard::Pairs], Hazard::BASIC].concat());
}

#[test]
fn seeds_in_which_a_paired_lines_copies_have_long_been_dead() {
    let seeds = (2_000..).filter(|&seed| Hazard::DeadCopies.is_in(seed)).take(100);
    run_all(seeds, &[Hazard::BASIC, &[Hazard::Pairs]].concat());
}

#[test]
fn forces_keep_to_their_time_and_yield_to_lock_outs_through_storms_revisions_and_switches() {
    assert!(run_all(0..200, &[Hazard::BASIC, &[Hazard::Forces]].concat()).compared.forced > 500);
    run_all(0..100, &[Hazard::Forces, Hazard::Revisions, Hazard::Pairs]);
}

/// What a seed draws from the usual hazards but for edits, which would tell its story anew.
fn run_without_edits(seeds: impl Iterator<Item = u64>) {
    let (retold, same): (Vec<_>, Vec<_>) = seeds.partition(|&it| Hazard::Edits.is_in(it));
    run_all(same.into_iter(), &Hazard::usual());
    for seed in retold {
        let mixed = Hazard::MIXED.iter().filter(|&&it| it != Hazard::Edits && it.is_in(seed));
        run_all([seed].into_iter(), &Vec::from_iter(Hazard::BASIC.iter().chain(mixed).copied()));
    }
}

#[test]
fn the_mixed_storms_that_have_edits_break_no_promise_without_them() {
    run_without_edits((0..300).filter(|&it| Hazard::Edits.is_in(it)));
}

#[test]
fn storms_that_mix_every_hazard_break_no_promise() {
    let seeds = 0..300;
    assert!(Hazard::MIXED.iter().all(|it| seeds.clone().any(|seed| it.is_in(seed))));
    run_all(seeds, &Hazard::usual());
}

#[test]
fn the_mixed_storms_that_once_failed_pass() {
    run_without_edits([20_000_725, 20_003_244, 20_005_285].into_iter());
}

/// Each of these broke a promise, or misled the judge.
#[test]
fn the_storms_that_a_search_with_edits_found_pass() {
    let found =
        [1_930, 2_377, 6_548, 10_263, 10_814, 12_375, 16_140, 17_849, 20_206, 21_362, 23_092];
    run_all(found.into_iter().map(|it| 31_000_000 + it).chain([1_662]), &Hazard::usual());
}

/// The judge once held it to a client's entry that the first survivor's table had replaced.
#[test]
fn a_second_survivors_write_replaces_the_firsts() {
    run_all([77_002_032].into_iter(), &Hazard::usual());
}

#[test]
fn a_holder_whose_threads_are_slow_to_pass_on_a_revision_is_replaced_in_time() {
    run_all([31_004_980].into_iter(), &Hazard::usual());
}

#[test]
fn a_pair_starts_approximately_only_where_the_promises_allow_it() {
    run_all([31_031_860].into_iter(), &Hazard::usual());
    run_all([31_017_683, 31_045_580, 31_048_094].into_iter(), &Hazard::usual());
}

#[test]
fn an_outage_counts_against_a_force_though_a_new_holder_goes_on_at_the_partner() {
    run_all([31_028_045].into_iter(), &Hazard::usual());
}

/// Each of these broke a promise, or misled the judge.
#[test]
fn the_storms_that_the_next_search_found_pass() {
    let found = [35_157, 43_294, 58_216, 64_613, 65_231, 65_337, 65_487, 67_244];
    run_all(found.into_iter().map(|it| 31_000_000 + it), &Hazard::usual());
}

#[test]
fn a_spare_that_has_missed_a_revision_takes_its_section_back_to_no_older_one() {
    run_without_edits([20_001_135].into_iter());
}

#[test]
fn a_motor_that_a_late_write_stops_just_after_a_switch_stays_stopped() {
    run_without_edits([20_002_319].into_iter());
}

#[test]
fn a_pair_keeps_every_other_promise_though_a_claimants_clock_is_ten_times_too_fast() {
    run_all([31_011_736].into_iter(), &Hazard::usual());
}

#[test]
fn the_storm_in_which_a_blank_gateway_was_not_driven_passes() {
    run_without_edits([31_008_227].into_iter());
}

#[test]
fn a_new_holder_waits_for_the_writer_that_takes_its_fence_just_after_the_spare() {
    run_all([32_010_052, 32_022_616, 32_026_428].into_iter(), &Hazard::usual());
}

#[test]
fn a_survivor_shows_no_write_of_its_own_that_control_has_given_up() {
    run_all([32_015_017].into_iter(), &Hazard::usual());
}

/// This storm failed until its draws moved. Its cause was never traced, so it proves no fix.
#[test]
fn a_gateway_that_has_missed_two_revisions_is_driven_in_time() {
    run_all([32_023_560].into_iter(), &Hazard::usual());
}

#[test]
fn restarted_copies_drive_in_time_while_another_is_down_in_a_change_of_copies() {
    baton_known::still_fails("rare-storms-are-late", "no computed command", || {
        run_all([32_027_654, 32_029_594, 32_032_380, 32_047_762].into_iter(), &Hazard::usual());
    });
}
