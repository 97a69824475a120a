use baton_sim::{Detail, run};

#[test]
fn a_seed_replays_exactly_however_closely_it_is_watched() {
    for seed in 0..4 {
        let [first, second] = [(); 2].map(|()| run(seed, Detail::Messages));
        assert!(first.trace.lines().count() > 1_000);
        assert!(first.trace == second.trace, "seed {seed} told two stories");
        let unwatched = run(seed, Detail::Nothing);
        assert_eq!((first.report, first.tally), (unwatched.report, unwatched.tally));
    }
    assert_ne!(run(0, Detail::Story).trace, run(1, Detail::Story).trace);
}
