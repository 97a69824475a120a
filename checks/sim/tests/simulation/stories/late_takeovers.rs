//! Takeovers that have little of their 2 s to spare. These stories read the gateways' logs, and excuse nothing.

use baton_lease::Event;

use super::*;

const G4_LIMIT: Duration = ms(2_000);
/// What a line of full size sends when it is healthy, in bytes a second.
pub(super) const HEALTHY_RATE: f64 = 230_000.0;
/// So many loops give a gateway a state of four pieces, as on the generated line.
const LOOPS_OF_A_REAL_STATE: u32 = 115;

/// A line that has had time to learn its network.
fn line(network: Conditions, setup: Setup, seed: u64) -> Story {
    let mut story = Story::seeded(Setup { encodes: false, ..setup }, seed);
    story.wait(3_000);
    story.inject(Fault::Network(network));
    story.wait(3_000 + seed * 37 % 300);
    // Loss alone moves a line now and then, and a fault must not strike a holder that has just been replaced.
    story.within(2_000, |story| {
        let is_later =
            |it: &_| matches!(it, baton_lease::Event::Elected(epoch, _) if *epoch > story.epoch());
        story.reports(is_later).is_empty()
    });
    story
}

/// Tells a story with each of so many seeds. Returns the gaps that are too long, each with its seed.
fn late_of(seeds: u64, story: impl Fn(u64) -> Duration + Sync) -> Vec<(Duration, u64)> {
    let mut runs = over_seeds(seeds, |seed| (story(seed), seed));
    runs.retain(|&(gap, _)| gap >= G4_LIMIT);
    runs
}

/// The two still hear each other, and the rest hear them.
fn holder_goes_deaf_with_a_gateway(network: Conditions, seed: u64) -> Duration {
    let mut story = line(network, Setup::default(), seed);
    let deaf = [story.owner(), G2];
    let mut rest = story.nodes();
    rest.retain(|node| !deaf.contains(node));
    story.cut(&rest, &deaf);
    story.darkest_of(&[G1])
}

#[test]
fn a_holder_that_goes_deaf_together_with_a_gateway_is_replaced_in_time() {
    let late_on = |network| late_of(60, |seed| holder_goes_deaf_with_a_gateway(network, seed));
    assert_eq!([Conditions::HEALTHY, Conditions::BUSY].map(late_on), [[], []]);
    // A lease is waited out, and once in some thousands a spell of loss takes all that is left.
    let late = late_on(Conditions::congested(HEALTHY_RATE));
    assert!(late.len() <= 1, "{late:?}");
}

/// Spells of loss have no longest length, so a few may be late.
#[test]
fn a_state_of_real_size_is_handed_over_in_time_when_the_holder_dies_with_a_gateway() {
    let late = late_of(1_000, |seed| {
        let (copies, more_loops) = (3 + (seed % 3) as u8, LOOPS_OF_A_REAL_STATE);
        let setup = Setup { copies, gateways: 4, more_loops, ..Setup::default() };
        let mut story = line(Conditions::SATURATED, setup, seed);
        story.inject_at(&[story.owner(), G4], Fault::PowerCut);
        story.darkest_of(&[G1, G2, G3])
    });
    assert!(late.len() <= 3, "{late:?}");
}

/// This is the spell that the stories above meet now and then. It makes about one run in 60 late, so if 120
/// seeds happen to have none, more are tried.
// Limit: loss-after-a-waited-lease
#[test]
fn a_spell_of_loss_just_after_a_lease_is_waited_out_can_make_output_late() {
    let wait_with = |seed| {
        let mut story =
            line(Conditions::SATURATED, Setup { gateways: 4, ..Setup::default() }, seed);
        story.inject_at(&[story.owner(), G4], Fault::PowerCut);
        story.forget();
        story.until(Path::Leased);
        let spell = story.cut(&story.copies(), &[G1]);
        story.wait(350);
        story.heal(spell);
        story.wait(1_000);
        story.longest_wait_at(G1)
    };
    let mut batches = (0..2_400).step_by(120).map(|first| late_of(120, |it| wait_with(first + it)));
    let late = batches.find(|late| !late.is_empty()).expect("the limit is gone");
    assert!(late.iter().all(|&(gap, _)| gap < G4_LIMIT + ms(1_000)), "it stayed dark: {late:?}");
}

/// The spell begins before any command may be sent, and lasts until the 2 s are over, wherever the last one fell.
// Limit: loss-after-a-waited-lease
#[test]
fn a_spell_that_takes_all_that_the_wait_leaves_puts_output_off_until_it_ends() {
    let mut story = line(Conditions::SATURATED, Setup { gateways: 4, ..Setup::default() }, 0);
    story.inject_at(&[story.owner(), G4], Fault::PowerCut);
    story.forget();
    story.wait(1_000);
    let spell = story.cut(&story.nodes(), &[G1]);
    story.wait(1_300);
    story.heal(spell);
    story.wait(1_000);
    let wait = story.longest_wait_at(G1);
    assert!((G4_LIMIT..ms(3_200)).contains(&wait), "{wait:?}");
}

/// Why no design can drive before that spell. The rest of the line hears the same from a holder and a
/// gateway that are dead as from two that are only cut off, and those go on until their lease ends.
#[test]
fn a_holder_that_is_only_cut_off_with_a_gateway_drives_it_for_as_long_as_a_dead_one_is_waited_for()
{
    let [dead, cut_off] = [true, false].map(|is_dead| {
        let mut story = Story::steady(Setup::default(), 0);
        story.wait(1_000);
        story.part(&[A, G2], &[B, C, G1]);
        if is_dead {
            story.inject_at(&[A, G2], Fault::PowerCut);
        }
        story.wait(850);
        story.forget();
        story.wait(100);
        assert_eq!(story.commands(G2).next().is_none(), is_dead);
        let waited = story.within(1_000, |story| story.commands(G1).next().is_some());
        story.end();
        waited
    });
    assert!(dead.abs_diff(cut_off) < ms(10), "{dead:?} and {cut_off:?}");
}

/// From the heal on, the holder and two other copies reach each other and every gateway.
#[test]
fn a_claimant_that_reaches_half_the_gateways_does_not_hold_up_one_that_reaches_all() {
    let late = late_of(500, |seed| {
        let setup = Setup { copies: 5, gateways: 4, ..Setup::default() };
        let mut story = line(Conditions::congested(HEALTHY_RATE), setup, seed);
        let holder = copy(story.owner());
        let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|after| CopyId((holder.0 + after) % 5).into());
        let near = [a, d, G1, G2];
        story.part(&near, &[c, e]);
        let cuts = story.part(&near, &[b, G3, G4]);
        story.wait(650 + seed * 7 % 250);
        story.heal(cuts);
        story.darkest_of(&[G1, G2, G3, G4])
    });
    assert_eq!(late, []);
}

/// It has its votes, and waits out its predecessor's lease. The other copies still hear it, but only G4 hears them.
#[test]
fn a_claimant_that_goes_deaf_while_it_waits_does_not_hold_up_its_successor() {
    let late = late_of(24, |seed| {
        let setup = Setup { copies: 5, gateways: 4, takeover: Takeover::Wait, ..Setup::default() };
        let mut story = line(Conditions::HEALTHY, setup, seed);
        let holder = story.owner();
        let claimant = story.next_after(holder);
        let deaf = [holder, claimant, G1, G2, G3];
        let mut rest = story.nodes();
        rest.retain(|node| !deaf.contains(node));
        story.inject_at(&rest, |node| Fault::ClockRate(node, -10));
        story.kill(&[holder]);
        story.forget();
        story.within(1_000, |story| story.was_elected(claimant));
        story.wait(10);
        story.cut(&rest, &deaf);
        story.forget();
        story.within(3_000, |story| story.commands(G4).next().is_some())
    });
    assert_eq!(late, []);
}

#[test]
fn a_standby_whose_disk_hangs_still_votes_after_a_thousand_takeovers() {
    let mut story = Story::driven(Setup { encodes: false, ..Setup::default() });
    story.inject(Fault::DiskStall(C));
    for heir in [B, A].into_iter().cycle().take(1_100) {
        story.world.hand_over(copy(heir), Some(copy(heir)));
        story.wait(400);
        assert_eq!(story.holder(), Some(heir));
    }
    story.kill(&[A]);
    assert!(story.darkest_of(&[G1, G2]) < G4_LIMIT);
}

/// The holder has died, just after a standby restarted.
fn death_beside_a_restart(seed: u64) -> Story {
    let more_loops = LOOPS_OF_A_REAL_STATE;
    let setup = Setup { gateways: 4, more_loops, ..Setup::default() };
    let mut story = line(Conditions::congested(HEALTHY_RATE), setup, seed);

    let holder = story.owner();
    story.restart(&[story.next_after(holder)]);
    story.wait(seed % 100);
    story.inject(Fault::PowerCut(holder));
    story
}

/// The wait for the gateways' word leaves a third of the 2 s, which a long spell of loss can use up.
#[test]
fn output_is_back_in_time_beside_a_restarting_standby_on_a_congested_network() {
    let late = late_of(300, |seed| death_beside_a_restart(seed).darkest_of(&[G1, G2, G3, G4]));
    assert!(late.len() <= 1, "{late:?}");
}

/// Neither candidate hears the other, and both have long been waiting for that vote.
#[test]
fn a_copy_that_returns_backs_only_the_candidate_that_reaches_more_gateways() {
    let mut worse_elected = 0;
    for seed in 0..30 {
        let setup = Setup { gateways: 3, ..Setup::default() };
        let mut story = line(Conditions::congested(HEALTHY_RATE), setup, seed);
        let worse = story.owner();
        let better = story.next_after(worse);
        let off = story.inject(Fault::PowerCut(story.next_after(better)));
        story.part(&[worse], &[better, G1, G2]);
        story.wait(2_000 + seed * 27);
        story.heal(off);
        story.darkest_of(&[G1, G2, G3]);
        worse_elected += usize::from(story.was_elected(worse));
        story.assert_that_epochs_never_overlapped();
    }
    assert!(worse_elected <= 2, "it was elected in {worse_elected} runs");
}

#[test]
fn a_candidate_is_elected_while_the_restarting_standby_still_waits_for_the_gateways() {
    let mut story = Story::steady(Setup::default(), 0);
    story.wait(1_000);
    story.restart(&[C]);
    story.inject(Fault::PowerCut(A));
    let is_fenced = |story: &mut Story| {
        story.lease_status(B).gateways[0].is_some_and(|it| it.report.quote.fence.owner() == copy(B))
    };
    story.within(2_000, is_fenced);
    assert!(!matches!(story.readiness(C), baton_lease::Readiness::StandingIn(_)));
    assert_eq!(story.holder(), None);
    story.within(500, |story| story.holder() == Some(B));
    story.end();
}

#[test]
fn a_long_spell_of_loss_as_a_standby_restarts_does_not_make_a_takeover_late() {
    let mut story = Story::steady(Setup::default(), 0);
    story.wait(1_000);
    let spell = story.cut(&[G2], &[C]);
    story.restart(&[C]);
    story.inject(Fault::PowerCut(A));
    story.wait(850);
    story.heal(spell);
    story.wait(3_000);
    assert!(story.gap() < G4_LIMIT, "it is late");
}

/// After a blackout only A votes, C has an empty disk, and the gateways wait for a majority. Then B starts.
fn majority_returns_to_waiting_gateways(network: Conditions, drift: i32, seed: u64) -> Duration {
    let setup = Setup { gateways: 3, encodes: false, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.blackout();
    story.world.damage(C, Damage::Empty);
    story.inject(Fault::Network(network));
    story.inject(Fault::ClockRate(B, drift));
    story.start(&[A, B]);
    story.wait(4_000);
    story.inject(Fault::PowerCut(B));
    story.start(&[C, G1, G2, G3]);
    story.wait(3_000 + seed * 37 % 100);
    story.start(&[B]);
    let darkest = story.darkest_of(&[G1, G2, G3]);
    story.assert_that_epochs_never_overlapped();
    darkest
}

/// With the slow clock and the congested network, this is the story of seed 76040323.
#[test]
fn gateways_that_wait_for_a_majority_are_driven_within_two_seconds_of_its_return() {
    let late_on = |network, drift| {
        late_of(24, |seed| majority_returns_to_waiting_gateways(network, drift, seed))
    };
    assert_eq!([Conditions::HEALTHY, Conditions::BUSY].map(|it| late_on(it, 0)), [[], []]);
    let late = [0, -10].map(|drift| late_on(Conditions::congested(HEALTHY_RATE), drift)).concat();
    assert!(late.is_empty(), "{late:?} are late");
}

/// No blackout: the gateways run throughout. Every copy dies, A comes back, and later B does.
fn majority_returns_to_running_gateways(network: Conditions, drift: i32, seed: u64) -> Duration {
    let setup = Setup { gateways: 3, encodes: false, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.go_without(C);
    story.inject(Fault::Network(network));
    story.inject(Fault::ClockRate(B, drift));
    story.kill(&[A, B]);
    story.start(&[A]);
    story.wait(4_000 + seed * 37 % 100);
    story.start(&[B]);
    let darkest = story.darkest_of(&[G1, G2, G3]);
    story.assert_that_epochs_never_overlapped();
    darkest
}

/// It loses nothing and always takes as long, so no draws can hide a needless round trip there.
const DISTANT: Conditions = Conditions { latency: ms(50), ..Conditions::HEALTHY };

#[test]
fn gateways_that_never_stopped_are_driven_within_two_seconds_of_a_majoritys_return() {
    let late_on = |network, drift| {
        late_of(24, |seed| majority_returns_to_running_gateways(network, drift, seed))
    };
    let congested = Conditions::congested(HEALTHY_RATE);
    for network in [Conditions::HEALTHY, Conditions::BUSY, Conditions::LOSSY, congested, DISTANT] {
        assert_eq!(late_on(network, -10), []);
    }
}

/// B's first answer is lost, and A's pre-votes are overdue and seldom repeated. Sometimes A has just begun afresh.
#[test]
fn a_starting_copy_repeats_its_backing() {
    let is_elected_soon = over_seeds(8, |phase| {
        let mut story = Story::steady(Setup::default(), 0);
        story.kill(&[B, C]);
        story.wait(8_000 + phase * 100);
        story.start(&[B]);
        story.wait(1_090);
        let spell = story.cut(&[B], &[A]);
        story.wait(120);
        story.heal(spell);
        story.forget();
        story.wait(60);
        let is_elected = story.was_elected(A);
        story.end();
        is_elected
    });
    assert!(is_elected_soon.iter().filter(|&&it| it).count() >= 6, "{is_elected_soon:?}");
}

/// Their questions are lost from just before B can answer them.
#[test]
fn a_new_voter_answers_waiting_gateways_without_being_asked_again() {
    let mut story = Story::steady(Setup { gateways: 3, ..Setup::default() }, 0);
    story.go_without(C);
    story.blackout();
    story.start(&[A, G1, G2, G3]);
    story.wait(4_000);
    story.start(&[B]);
    story.wait(1_490);
    story.cut(&story.gateways(), &[B]);
    story.wait(400);
    story.reconnect();
    assert!(story.holder_at(G1).is_some());
    story.end();
}

/// A's renewals to C are held up while G1 restarts. They name its first life, so no fence could release a
/// grant for them, and they come while C still waits for B's vote.
fn renewals_come_late(restarts: u32, each_ms: u64) {
    for takeover in [Takeover::Fence, Takeover::Wait] {
        let setup = Setup { takeover, ..Setup::default() };
        let mut story = Story::steady(setup, 0);
        let held_up = story.clog(&[A], &[C]);
        story.wait(400);
        for _ in 0..restarts {
            story.respawn(G1);
            story.wait(each_ms);
        }
        story.forget();
        story.inject(Fault::PowerCut(A));
        story.restart(&[B]);
        story.wait(800);
        story.heal(held_up);
        story.wait(3_000);
        let gap = story.longest_wait_at(G2);
        assert!(gap < G4_LIMIT, "{takeover:?}: {gap:?}");
        story.end();
    }
}

#[test]
fn a_dead_holders_late_renewal_for_a_gateways_last_life_does_not_hold_up_its_successor() {
    renewals_come_late(1, 3_000);
}

#[test]
fn a_renewal_that_is_seconds_late_and_two_of_a_gateways_lives_old_holds_up_no_successor() {
    renewals_come_late(2, 3_000);
}

/// The holder dies. As its successor is elected, that one and G1 cease to hear the `unheard`, though the rest
/// still hear the two. The 2 s count from this second failure.
fn successor_goes_deaf(mut story: Story, unheard: fn(&Story) -> Vec<NodeId>) -> Story {
    story.kill(&[story.owner()]);
    let elections = [Path::ElectedHolderFailed, Path::ElectedGatewaysLost, Path::ElectedVacant];
    let elected = story.world.run_to(story.world.now() + G4_LIMIT, &elections);
    let deaf = [elected.expect("a successor").node, G1];
    let mut rest = unheard(&story);
    rest.retain(|node| !deaf.contains(node));
    story.cut(&rest, &deaf);
    story
}

fn assert_that_a_deaf_successor_is_replaced_in_time(unheard: fn(&Story) -> Vec<NodeId>) {
    for takeover in [Takeover::Wait, Takeover::Fence] {
        for network in [Conditions::HEALTHY, Conditions::BUSY] {
            let late = late_of(6, |seed| {
                let story = line(network, Setup { copies: 5, takeover, ..Setup::default() }, seed);
                successor_goes_deaf(story, unheard).darkest(&[G2])
            });
            assert_eq!(late, [], "{takeover:?}, {network:?}");
        }
    }
}

#[test]
fn a_successor_that_goes_deaf_with_a_gateway_as_it_is_elected_is_replaced_in_time() {
    assert_that_a_deaf_successor_is_replaced_in_time(Story::nodes);
}

/// It reaches as many gateways as any rival, and on a line that is set to wait it has a second to go.
#[test]
fn a_deaf_successor_that_still_hears_every_gateway_is_replaced_in_time() {
    assert_that_a_deaf_successor_is_replaced_in_time(Story::copies);
}

/// The others cannot elect anybody until its request has run out. A new one would have to be waited out.
#[test]
fn a_deaf_successor_whose_request_runs_out_binds_its_voters_no_further() {
    let setup = Setup { copies: 5, ..Setup::default() };
    let mut story = successor_goes_deaf(Story::steady(setup, 0), Story::nodes);
    let spell = story.part(&[C, D, E], &[C, D, E]);
    story.forget();
    story.wait(1_400);
    story.heal(spell);
    story.wait(2_000);
    assert!(story.longest_wait_at(G2) < G4_LIMIT, "{:?}", story.longest_wait_at(G2));
    story.end();
}

fn distant_line(slow: NodeId) -> Story {
    let mut story = Story::steady(Setup { gateways: 3, ..Setup::default() }, 0);
    story.inject(Fault::Network(DISTANT));
    story.inject(Fault::ClockRate(slow, -10));
    story.wait(2_000);
    story
}

/// The silence of a copy on such a clock, in milliseconds.
const SLOW_SILENCE: u64 = 1_667;

/// A copy starts, and completes a majority. The election must be over before it can vote, and its epoch must
/// drive. Only the floor of a gateway that has just started may bring another.
#[track_caller]
fn assert_elected_during_the_silence(mut story: Story, gateways: &[NodeId]) {
    story.forget();
    story.wait(SLOW_SILENCE);
    let before = story.reports(|event| matches!(event, Event::Elected(..))).len();
    story.wait(2_000);
    let (_, first) = story.commands(gateways[0]).next().expect("it is driven");
    let until_then = story.reports(|event| matches!(event, Event::Elected(it, _) if *it <= first));
    let all = story.reports(|event| matches!(event, Event::Elected(..)));
    assert_eq!([before, until_then.len(), all.len()], [1, 1, 2]);
    assert_eq!(story.epoch(), first.next_era());
    assert!(gateways.iter().all(|&gateway| story.longest_wait_at(gateway) < G4_LIMIT));
    story.end();
}

/// G3 answers B, but has obeyed nobody since it started. So B will take its ceiling as promised.
fn beside_a_gateway_that_cannot_bear_witness() -> Story {
    let mut story = distant_line(B);
    story.go_without(C);
    // B leads the log, and times that absence on its slow clock.
    story.wait(UNTIL_OUT_OF_SYNC / 9);
    story.kill(&[B]);
    story.wait(1_500);
    story.respawn(G3);
    story.wait(3_000);
    story.start(&[B]);
    story
}

#[test]
fn a_starting_copy_names_its_ceiling_early_beside_a_gateway_that_cannot_bear_witness() {
    assert_elected_during_the_silence(beside_a_gateway_that_cannot_bear_witness(), &[G1, G2]);
}

#[test]
fn one_election_is_enough_beside_a_gateway_that_cannot_bear_witness() {
    let mut story = beside_a_gateway_that_cannot_bear_witness();
    story.forget();
    let elections = [SLOW_SILENCE, 2_000].map(|millis| {
        story.wait(millis);
        story.reports(|event| matches!(event, Event::Elected(..))).len()
    });
    baton_known::still_fails("a-starting-copy-backs-a-claimant-late", "[1, 2]", || {
        assert_eq!(elections, [1, 1]);
    });
}

#[test]
fn the_gateway_that_cannot_bear_witness_is_driven_in_time_too() {
    baton_known::still_fails("a-starting-copy-backs-a-claimant-late", "< G4_LIMIT", || {
        assert_elected_during_the_silence(
            beside_a_gateway_that_cannot_bear_witness(),
            &[G1, G2, G3],
        );
    });
}

#[test]
fn a_late_renewal_holds_up_no_successor_if_the_holder_dies_while_the_gateway_starts() {
    baton_known::still_fails("a-starting-copy-backs-a-claimant-late", "Fence", || {
        renewals_come_late(1, 1_300);
    });
}
