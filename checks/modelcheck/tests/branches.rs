//! Reseeds give up no more than they must, and each rule is needed.

mod common;

use baton_modelcheck::log::{Log, Rule, Strides, Trust};
use baton_modelcheck::{Guarantee, wander};

const RESEED: Log = Log { trust: Trust::Reseed, branches: 1, ..Log::BASE };

#[test]
fn what_a_reseed_gave_up_stays_gone_through_later_elections() {
    common::holds(Strides(Log { elections: 3, writes: 0, branches: 2, ..RESEED }));
    common::holds(Strides(Log { restarts: 2, ..RESEED }));
}

#[test]
fn a_reseed_keeps_all_of_the_best_log_however_many_disks_are_lost() {
    common::holds(Log { elections: 1, restarts: 3, ..RESEED });
}

#[test]
fn a_reseed_of_four_copies_keeps_the_best_log_and_is_final() {
    let four = Log { copies: 4, restarts: 2, ..RESEED };
    common::holds(Log { elections: 1, ..four });
    common::holds(Strides(Log { writes: 0, ..four }));
}

#[test]
fn a_reseed_can_count_on_a_copy_that_is_out_of_sync() {
    common::holds(Strides(Log { elections: 1, changes: 1, ..RESEED }));
}

#[test]
fn what_was_given_up_stays_gone_and_what_follows_is_kept_on_random_paths() {
    let model = Log { branches: 2, ..RESEED };
    for copies in 3..=5 {
        let model =
            Log { copies, elections: 3, writes: 2, restarts: 4, syncs_at_once: false, ..model };
        if let Some(story) = wander(&model, 5_000) {
            panic!("{model:?}\n{story}");
        }
    }
}

#[test]
fn without_the_tokens_number_a_copy_that_was_away_undoes_a_second_reseed() {
    let model = Log { elections: 3, branches: 2, without: Some(Rule::ReseedOutranks), ..RESEED };
    common::breaks(Guarantee::GivenUpStaysGone, Strides(model));
}

#[test]
fn limit_a_copy_that_was_in_sync_and_missed_a_reseed_can_go_on_beside_a_bad_disk() {
    common::breaks(Guarantee::GivenUpStaysGone, Strides(Log { writes: 0, changes: 1, ..RESEED }));
}

#[test]
fn without_ignoring_endings_a_reseed_drops_a_committed_entry_that_it_has() {
    let model = Log { restarts: 2, without: Some(Rule::ReseedIgnoresEndings), ..RESEED };
    common::breaks(Guarantee::SavedIsNeverLost, Strides(model));
}
