//! Elections whose round trips are long beside the cycle, or beside the round trip to the gateways.

use super::*;

/// A firewall leaves a distant standby the only copy that reaches G2. Every copy still reaches G1.
#[test]
fn a_distant_standby_that_reaches_more_gateways_is_elected_without_starving_the_rest() {
    for (copies, one_way) in
        [3, 4, 5].into_iter().flat_map(|n| [120, 165, 185, 200].map(|it| (n, it)))
    {
        let mut story = Story::steady(Setup { copies, ..Setup::default() }, one_way);
        let mut local = story.copies();
        let remote = local.pop().unwrap();
        for (from, to) in [(vec![remote], local.clone()), (local.clone(), vec![remote])] {
            story.inject(Fault::Delay(Links { from, to, only: None }, ms(one_way)));
        }
        story.wait(4_000);
        story.forget();
        story.part(&[G2], &local);
        story.wait(12_000);
        let (dark, case) = (story.longest_wait_at(G1), format!("{copies} copies, {one_way} ms"));
        assert!(dark < ms(2_000), "{case}: dark for {dark:?}");
        assert_eq!([G1, G2].map(|it| story.holder_at(it)), [Some(remote); 2], "{case}");
        assert!(story.elections() <= 2, "{case}: {} elections", story.elections());
        story.end();
    }
}

#[test]
fn a_line_with_a_short_cycle_replaces_its_holder_over_a_long_round_trip() {
    const TEN: &[(&str, &str)] = &[("[[unit]]", "timing = { cycle_ms = 10 }\n[[unit]]")];
    const TWENTY: &[(&str, &str)] = &[("[[unit]]", "timing = { cycle_ms = 20 }\n[[unit]]")];
    for (amendments, one_way) in [(TEN, 40), (TEN, 50), (TEN, 100), (TWENTY, 100), (TWENTY, 125)] {
        let mut story = Story::steady(Setup { amendments, ..Setup::default() }, one_way);
        story.inject(Fault::Network(Conditions { latency: ms(one_way), ..QUIET }));
        story.wait(5_000);
        story.kill(&[story.owner()]);
        let dark = story.darkest(&[G1, G2]);
        assert!(dark < ms(2_000), "{amendments:?}, {one_way} ms: dark for {dark:?}");
    }
}

#[test]
fn a_claimant_that_waits_for_several_starting_copies_loses_no_round_trip_to_their_questions() {
    let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, 0);
    story.inject(Fault::Network(Conditions { latency: ms(50), ..QUIET }));
    story.wait(2_000);
    story.kill(&[G2]);
    story.wait(2_000);
    story.kill(&[A, B, C]);
    story.wait(2_000);
    story.start(&[A, B, C]);
    story.wait(1_500);
    let took = story.within(1_000, |story| story.holder().is_some());
    // Their questions, the answers, a request, its votes and a command.
    assert!(took < ms(5 * 50 + 10), "{took:?} after the silence");
    story.end();
}
