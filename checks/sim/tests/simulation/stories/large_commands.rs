//! A gateway with as many loops as a file may have, each of whose commands is dozens of datagrams.

use super::*;

const VALVES: u32 = 3_000;

/// A line with one gateway, whose every valve has a noisy PI loop under a PID loop.
fn with_cascades(seed: u64) -> Story {
    let outer = |nth| {
        let tuning = "setpoint = 50, gain = 0.6, integral_s = 10, derivative_s = 0.3";
        format!("{{ name = 'YIC{nth}', pv = 'XT{nth}', cascade = 'XIC{nth}', {tuning} }}, ")
    };
    let loops = format!("loops = [{}", String::from_iter((1..=VALVES).map(outer)));
    let setup = Setup {
        gateways: 1,
        more_loops: VALVES,
        has_more_meters: true,
        noise_percent: 1.0,
        amendments: vec![("loops = [", &*loops.leak())].leak(),
        encodes: false,
        ..Setup::default()
    };
    let mut story = Story::seeded(setup, seed);
    story.wait(4_000);
    assert!(story.holder().is_some(), "nothing is computed");
    story.forget();
    story
}

#[test]
fn six_thousand_loops_behind_one_gateway_run_on_a_lossy_network_and_through_a_recipe_and_a_takeover()
 {
    let mut story = with_cascades(0);
    story.inject(Fault::Network(Conditions::LOSSY));
    story.wait(3_000);
    // The onset of loss on a quiet network may cost a takeover.
    let elections = story.elections();
    let names = Vec::from_iter((1..=VALVES).map(|nth| format!("T1-YIC{nth}.SP")));
    let values = (2..).map(|nth| 40.0 + f64::from(nth).sqrt().fract());
    let recipe = story.order(B, &Vec::from_iter(names.iter().map(String::as_str).zip(values)));
    assert!(story.await_answer(recipe).saved().is_some());
    story.wait(4_000);
    assert_eq!(story.elections(), elections);
    assert!(story.world.take_traffic(Plane::Lease).most_fragments > 50);
    story.kill(&[story.owner()]);
    story.wait(3_000);
    assert!(story.longest_wait_at(G1) < ms(2_000), "{:?}", story.longest_wait_at(G1));
    story.end();
}
