//! A recipe goes to a gateway ahead of the step that takes it, and the link may not carry it.

use baton_sim::MOTOR;

use super::*;

const AMENDMENTS: &[(&str, &str)] = &[
    ("interlocks = [\"T1-TE > 98\"]", "interlocks = ['RCP0001 > 0.5']"),
    (
        "[[copy]]",
        "[[unit]]
        name = 'U{001..100}'
        gateways = ['g1']
        points = [{ name = 'S', span = [0, 100] }]
        alarms = [{ name = 'XA', when = 'S > 5', text = 'High' }]
        [[copy]]",
    ),
];

/// The motor runs. Then these copies' long datagrams cease to reach G1, and a recipe is saved.
fn after_a_recipe(narrowed: &[NodeId], seed: u64) -> (Story, Vec<FaultId>) {
    after_a_recipe_on(AMENDMENTS, narrowed, seed)
}

fn after_a_recipe_on(
    amendments: &'static [(&str, &str)],
    narrowed: &[NodeId],
    seed: u64,
) -> (Story, Vec<FaultId>) {
    let setup = Setup { has_logic: true, amendments, ..Setup::default() };
    let mut story = Story::steady(setup, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.order(B, &[("T1-M.CMD", 1.0)]);
    story.wait(1_000 + seed * 17);
    assert!(story.outputs(G1)[MOTOR] > 0.0);
    let links = Links { from: narrowed.into(), to: vec![G1], only: None };
    let narrow = story.inject(Fault::Narrow(links, 1_000));
    let names: Vec<_> = (1..=100).map(|unit| format!("U{unit:03}-S")).collect();
    let recipe = names.iter().zip(70..).map(|(name, n)| (name.as_str(), f64::from(n) / 7.0));
    let write = story.order(B, &Vec::from_iter(recipe));
    assert!(story.await_answer(write).saved().is_some());
    story.wait(500);
    story.forget();
    (story, narrow)
}

#[test]
fn a_halt_does_not_wait_behind_a_recipe_that_cannot_reach_its_gateway() {
    let halts = [("T1-M.CMD", 0.0), ("T1-M.TRIP", 1.0), ("T1-RCP0001", 1.0)];
    for (halt, seed) in halts.into_iter().zip(0..) {
        let (mut story, _) = after_a_recipe(&[A, B, C], seed);
        story.order(C, &[halt]);
        story.wait(300);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0, "{halt:?}");
    }
}

#[test]
fn a_value_that_sets_two_interlocks_does_not_wait_behind_a_recipe() {
    const TWO: &[(&str, &str)] = &[
        AMENDMENTS[0],
        AMENDMENTS[1],
        ("actions = true", "actions = true, interlocks = ['RCP0001 > 0.5']"),
    ];
    let (mut story, _) = after_a_recipe_on(TWO, &[A, B, C], 0);
    story.order(C, &[("T1-RCP0001", 9.0)]);
    story.wait(300);
    assert_eq!(story.outputs(G1)[MOTOR], 0.0);
}

#[test]
fn a_start_after_that_halt_waits_for_the_recipe_and_is_then_carried_out() {
    let (mut story, narrow) = after_a_recipe(&[A, B, C], 0);
    for command in [0.0, 1.0] {
        let write = story.order(C, &[("T1-M.CMD", command)]);
        story.await_answer(write);
    }
    story.wait(500);
    assert_eq!(story.outputs(G1)[MOTOR], 0.0);
    story.heal(narrow);
    story.wait(1_500);
    assert!(story.outputs(G1)[MOTOR] > 0.0);
    story.end();
}

#[test]
fn a_holder_that_cannot_deliver_a_recipe_gives_way_to_a_copy_that_can() {
    for seed in 0..4 {
        let (mut story, _) = after_a_recipe(&[A], seed);
        story.wait(6_000);
        assert_eq!(story.value_at(B, "U100-XA.ACTIVE"), Some(1.0), "seed {seed}");
        assert!(story.gap() < ms(2_000), "seed {seed}: {:?}", story.gap());
        assert!(story.outputs(G1)[MOTOR] > 0.0, "seed {seed}");
    }
}

#[test]
fn a_gateway_that_no_copy_can_give_a_recipe_is_not_driven_on_the_old_settings_for_ever() {
    for seed in 0..4 {
        let (mut story, narrow) = after_a_recipe(&[A, B, C], seed);
        story.wait(40_000);
        assert_eq!(story.outputs(G1)[MOTOR], 0.0, "seed {seed}");
        story.forget();
        story.wait(10_000);
        assert!(story.gap_at(G2) < ms(2_000), "seed {seed}: {:?}", story.gap_at(G2));
        story.heal(narrow);
        story.wait(4_000);
        assert_eq!(story.value_at(B, "U100-XA.ACTIVE"), Some(1.0), "seed {seed}");
    }
}

/// Long datagrams cease to reach G1, and 5,000 points are saved with values from `least` up.
fn after_a_long_recipe(least: f64) -> (Story, Vec<FaultId>) {
    let amendments = &[(
        "[[copy]]",
        "[[unit]]
        name = 'U{0001..5000}'
        gateways = ['g1']
        points = [{ name = 'S', span = [0, 100] }]
        alarms = [{ name = 'XA', when = 'S > 5', text = 'High' }]
        [[copy]]",
    )];
    let mut story = Story::steady(Setup { amendments, ..Setup::default() }, 0);
    let narrow = narrow_to_g1(&mut story);
    let names: Vec<_> = (1..=5_000).map(|unit| format!("U{unit:04}-S")).collect();
    // Values with a pattern would be packed into one datagram.
    let values = (2..).map(|n| least + f64::from(n).sqrt().fract());
    let write = story.order(B, &Vec::from_iter(names.iter().map(String::as_str).zip(values)));
    assert!(story.await_answer(write).saved().is_some());
    (story, narrow)
}

fn narrow_to_g1(story: &mut Story) -> Vec<FaultId> {
    story.inject(Fault::Narrow(Links { from: vec![A, B, C], to: vec![G1], only: None }, 1_000))
}

/// The settings are by then older than they may be. But the link now carries the recipe, if slowly.
#[test]
fn a_gateway_that_returns_over_a_long_link_is_driven_while_its_recipe_is_on_its_way() {
    let (mut story, narrow) = after_a_long_recipe(0.0);
    story.wait(2_500);
    let cut = story.part(&[G1], &[A, B, C]);
    story.wait(40_000);
    story.heal([narrow, cut].concat());
    story.inject(Fault::Network(Conditions { latency: ms(80), ..QUIET }));
    story.within(1_500, |story| story.holder_at(G1).is_some());
    story.forget();
    story.wait(5_000);
    assert!(story.gap_at(G1) < ms(1_000), "{:?}", story.gap_at(G1));
}

/// Each time the link carries the first pieces of the recipe, and never the rest.
#[test]
fn a_link_that_carries_long_datagrams_only_for_moments_does_not_keep_the_old_settings_in_use() {
    let (mut story, mut narrow) = after_a_long_recipe(10.0);
    story.inject(Fault::Network(Conditions { latency: ms(40), ..QUIET }));
    for _ in 0..5 {
        story.wait(8_000);
        story.heal(narrow);
        story.wait(200);
        narrow = narrow_to_g1(&mut story);
        story.forget();
    }
    story.wait(5_000);
    let is_driven = story.commands(G1).next().is_some();
    let has_arrived = story.value_at(B, "U0001-XA.ACTIVE") == Some(1.0);
    assert!(has_arrived || !is_driven, "it is still driven on the old settings");
}

/// The state that the holder has kept is short enough for a command, and with the recipe it is not.
#[test]
fn a_restarted_gateways_first_command_has_a_recipe_that_was_saved_while_it_was_away() {
    let setup = Setup { has_logic: true, amendments: AMENDMENTS, ..Setup::default() };
    let mut story = Story::steady(setup, 0);
    let away = story.kill(&[G1]);
    let names: Vec<_> = (1..=100).map(|unit| format!("U{unit:03}-S")).collect();
    let recipe = names.iter().zip(70..).map(|(name, n)| (name.as_str(), f64::from(n) / 70.0));
    story.order(B, &Vec::from_iter(recipe));
    let write = story.write_at(B);
    story.wait(500);
    story.forget();
    story.heal(away);
    story.within(5_000, |story| story.commands(G1).next().is_some());
    assert_eq!(story.world.last_accepted(GatewayId(0)).unwrap().station, write.value());
    story.end();
}
