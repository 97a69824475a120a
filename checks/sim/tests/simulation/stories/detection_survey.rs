//! What failure detection achieves, in one page. A change to it is weighed by running this before and after:
//!
//! `SAMPLES=2000 cargo test -p baton-sim survey_of_detection -- --ignored --nocapture`
//!
//! `FIRST_SEED` draws other samples, which shows how much of a difference is chance. `ONLY` keeps the rows
//! whose names begin with one of its words, which commas part.

use baton_lease::Closure;
use baton_line::Record;
use baton_model::Takeover::{Fence, Wait};

use super::bad_networks::Network::{self, *};
use super::bad_networks::line;
use super::*;

/// Strikes a line, and returns the gateways that are still owed output.
type Failure = fn(&mut Story, u64) -> &'static [NodeId];

const ALL: &[NodeId] = &[G1, G2, G3, G4];

const FAILURES: &[(&str, Network, Takeover, Failure)] = &[
    ("kill", Healthy, Fence, kill),
    ("kill-after-a-minute", Healthy, Fence, kill_after_a_minute),
    ("kill", Quiet, Fence, kill),
    ("kill", Busy, Fence, kill),
    ("kill", Lossy, Fence, kill),
    ("kill", Congested, Fence, kill),
    ("kill", Shared, Fence, kill),
    ("kill", Saturated, Fence, kill),
    ("kill-after-hiccup", Quiet, Fence, kill_after_a_hiccup),
    ("kill-waiting", Congested, Wait, kill),
    ("cut-from-peers", Congested, Fence, cut_from_peers),
    ("gateways-lost", Congested, Fence, lose_gateways),
    ("crossed", Busy, Fence, cross),
    ("one-dying", Saturated, Fence, lose_gateways_while_one_dies),
    ("one-deaf", Saturated, Fence, lose_a_gateway_beside_a_deaf_one),
];

fn kill(story: &mut Story, _: u64) -> &'static [NodeId] {
    story.kill(&[story.owner()]);
    ALL
}

/// By then the gateways know how late its scheduler can be.
fn kill_after_a_minute(story: &mut Story, seed: u64) -> &'static [NodeId] {
    story.wait(60_000);
    kill(story, seed)
}

/// The holder's scheduler was late a moment before, though not late enough to cost it the line.
fn kill_after_a_hiccup(story: &mut Story, seed: u64) -> &'static [NodeId] {
    story.inject(Fault::Stall(story.owner(), None));
    story.wait(60);
    story.reconnect();
    story.wait(seed * 7 % 300);
    kill(story, seed)
}

fn cut_from_peers(story: &mut Story, _: u64) -> &'static [NodeId] {
    story.part(&[story.owner()], &story.copies());
    ALL
}

fn lose_gateways(story: &mut Story, seed: u64) -> &'static [NodeId] {
    let holder = story.owner();
    story.cut(&[holder], &[G1, G2][..1 + seed as usize % 2]);
    if seed % 4 < 2 {
        story.cut(&[holder], &[story.next_after(holder)]);
    }
    ALL
}

/// The holder loses one gateway, and the copy whose turn is next loses another.
fn cross(story: &mut Story, _: u64) -> &'static [NodeId] {
    story.part(&[story.owner()], &[G1]);
    story.part(&[story.next_after(story.owner())], &[G2]);
    ALL
}

fn lose_gateways_while_one_dies(story: &mut Story, seed: u64) -> &'static [NodeId] {
    lose_gateways(story, seed);
    story.wait(seed * 7 % 400);
    story.kill(&[G4]);
    &ALL[..3]
}

fn lose_a_gateway_beside_a_deaf_one(story: &mut Story, seed: u64) -> &'static [NodeId] {
    story.cut(&story.copies(), &[G4]);
    story.wait(seed * 13 % 1_500);
    story.part(&[story.owner()], &[G1]);
    &ALL[..3]
}

/// Something that is no reason to move the line.
type Nuisance = fn(u64) -> Story;

const NUISANCES: &[(&str, Nuisance)] = &[
    ("healthy", |seed| line(Healthy, Fence, seed)),
    ("busy", |seed| line(Busy, Fence, seed)),
    ("lossy", |seed| line(Lossy, Fence, seed)),
    ("congested", |seed| line(Congested, Fence, seed)),
    ("shared", |seed| line(Shared, Fence, seed)),
    ("saturated", |seed| line(Saturated, Fence, seed)),
    ("onset", |seed| onset(4, Fence, seed)),
    ("onset-waiting", |seed| onset(4, Wait, seed)),
    ("onset-two-gateways", |seed| onset(2, Fence, seed)),
    ("late-scheduler", |seed| {
        let mut story = line(Quiet, Fence, seed);
        story.inject(Fault::Stall(story.owner(), None));
        story.wait(40 + seed % 20);
        story.reconnect();
        story
    }),
    ("deaf-gateway", |seed| {
        let mut story = line(Saturated, Fence, seed);
        story.cut(&story.copies(), &[G1]);
        story
    }),
];

/// A quiet network has just become congested.
fn onset(gateways: u8, takeover: Takeover, seed: u64) -> Story {
    let mut story =
        Story::steady(Setup { gateways, takeover, encodes: false, ..Setup::default() }, seed);
    story.wait(seed % 300);
    story.forget();
    story.turn(Congested);
    story
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn survey_of_detection() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    let (samples, first) = (setting("SAMPLES").unwrap_or(2000), setting("FIRST_SEED").unwrap_or(0));
    let only = std::env::var("ONLY").unwrap_or_default();
    for &(name, network, takeover, fail) in
        FAILURES.iter().filter(|row| only.split(',').any(|it| row.0.starts_with(it)))
    {
        let mut gaps = over_seeds(samples, |sample| {
            let mut story = line(network, takeover, first + sample);
            let owed = fail(&mut story, first + sample);
            // The gap runs from the last command before the failure.
            let accepted = |&it: &NodeId| story.world.last_accepted(gateway(it)).map(|last| last.t);
            story.since = owed.iter().filter_map(accepted).min().unwrap_or(story.since);
            story.wait(3_000);
            owed.iter().map(|&it| story.longest_wait_at(it)).max().unwrap().as_millis() as u64
        });
        gaps.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| gaps[gaps.len() * percent / 100]);
        let late = gaps.iter().filter(|&&gap| gap > 2000).count();
        println!("{name} {network:?}: median {median} ms, p99 {p99} ms, late {late}");
    }
    for &(name, begin) in
        NUISANCES.iter().filter(|row| only.split(',').any(|it| row.0.starts_with(it)))
    {
        let runs = over_seeds(samples, |sample| {
            let mut story = begin(first + sample);
            story.world.take_traffic(Plane::Lease);
            story.wait(10_000);
            let lapsed =
                |r: &Record| matches!(r, Record::WindowClosed { why: Closure::Expired, .. });
            let messages = story.world.take_traffic(Plane::Lease).datagrams;
            [story.elections(), story.count(lapsed), messages]
        });
        let [needless, lapses, messages] =
            [0, 1, 2].map(|at| runs.iter().map(|run| run[at]).sum::<usize>());
        let rate = messages / runs.len() / 10;
        println!("{name}: needless {needless}, lapses {lapses}, {rate} datagrams a second");
    }
}
