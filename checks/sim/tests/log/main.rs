//! The ordered log, simulated by itself. `examples/log_seeds.rs` runs many more seeds.

mod forks;
mod garbled;
mod gathering;
mod in_sync;
mod late_messages;
mod linearizable;
mod progress;
mod steps;
mod tables;

use baton_sim::log::run;

use self::linearizable::is_linearizable;

#[test]
fn random_faults_break_no_promise_and_leave_a_linearizable_history() {
    for seed in 0..100 {
        println!("seed {seed}");
        assert!(is_linearizable(&run(seed, false)));
    }
}

#[test]
fn the_checker_rejects_a_confirmed_read_of_an_older_value() {
    let mut calls = run(1, false);
    let shown: Vec<_> =
        calls.iter().filter(|it| !it.shown.is_empty()).map(|it| it.shown.clone()).collect();
    assert_ne!(shown.first(), shown.last());
    calls.iter_mut().rfind(|it| !it.shown.is_empty()).unwrap().shown = shown[0].clone();
    assert!(!is_linearizable(&calls));
}

#[test]
fn copies_come_to_one_state_after_random_reseeds_and_survivors() {
    for seed in 0..100 {
        println!("seed {seed}");
        baton_sim::log::run_with_tokens(seed, false);
    }
}
