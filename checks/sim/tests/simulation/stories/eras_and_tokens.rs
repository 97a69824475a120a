//! Runs of tokens, splits and restarts on any disk, in any order. The steps are seconds apart, so
//! that each takes effect: a seed's storm is too short for a token, an era and another token.
//!
//! `BATON_SEEDS=0..5000 cargo test -p baton-sim eras_and_tokens` runs more of them.

use fastrand::Rng;

use super::*;

const STEPS: usize = 40;

#[test]
fn promises_hold_through_tokens_and_eras_in_any_order() {
    let seeds = std::env::var("BATON_SEEDS").unwrap_or("0..30".into());
    let (first, end) = seeds.split_once("..").expect("seeds look like 0..100");
    let (first, end): (u64, u64) = (first.parse().unwrap(), end.parse().unwrap());
    let fails = |seed| std::panic::catch_unwind(|| Run::new(seed).play()).is_err();
    let failed = over_seeds(end - first, |nth| Some(first + nth).filter(|&seed| fails(seed)));
    assert_eq!(failed.into_iter().flatten().collect::<Vec<_>>(), [0; 0], "these seeds failed");
}

struct Run {
    story: Story,
    dice: Rng,
    /// Tokens have left these out, so they stay down.
    isolated: Vec<NodeId>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut dice = Rng::with_seed(seed);
        let setup = Setup {
            copies: dice.choice([3, 3, 4, 5]).unwrap(),
            gateways: dice.u8(1..=4),
            takeover: dice.choice([Takeover::Fence, Takeover::Wait]).unwrap(),
            has_logic: dice.bool(),
            ..Setup::default()
        };
        let mut story = Story::seeded(setup, seed);
        story.wait(3_000);
        Self { story, dice, isolated: Vec::new() }
    }

    fn play(mut self) {
        for _ in 0..STEPS {
            self.step();
            self.story.wait(self.dice.choice([0, 100, 1_000, 1_700, 2_500, 4_000]).unwrap());
        }
        self.story.reconnect();
        self.start(self.story.nodes());
        self.story.wait(8_000);
        if self.isolated.is_empty() {
            self.expect_output();
        }
        self.story.end();
    }

    fn step(&mut self) {
        let node = self.dice.choice(self.story.nodes()).unwrap();
        let copy = self.dice.choice(self.story.copies()).unwrap();
        let gateway = self.dice.choice(self.story.gateways()).unwrap();
        match self.dice.u8(..20) {
            0..2 => self.split(),
            2..4 => self.cut_off_with_the_gateways(copy),
            4..6 => self.story.reconnect(),
            6 => drop(self.story.kill(&[node])),
            7..9 => self.start(self.story.nodes()),
            9 => self.story.back_up(gateway),
            10..13 => self.restart(gateway),
            13..16 => self.restart(node),
            _ => self.grant(copy),
        }
    }

    fn split(&mut self) {
        let (these, those): (Vec<_>, Vec<_>) =
            self.story.nodes().into_iter().partition(|_| self.dice.bool());
        self.story.reconnect();
        self.story.part(&these, &those);
    }

    fn cut_off_with_the_gateways(&mut self, survivor: NodeId) {
        let others: Vec<_> = self.story.copies().into_iter().filter(|&it| it != survivor).collect();
        self.story.reconnect();
        self.story.part(&others, &[self.story.gateways(), vec![survivor]].concat());
        self.story.wait(2_500);
        self.grant(survivor);
    }

    fn start(&mut self, mut nodes: Vec<NodeId>) {
        nodes.retain(|node| !self.isolated.contains(node));
        self.story.start(&nodes);
    }

    fn restart(&mut self, node: NodeId) {
        let stop = self.dice.choice([Fault::Kill, Fault::PowerCut]).unwrap();
        self.story.inject(stop(node));
        let damage =
            self.dice.choice([None, None, Some(Damage::Empty), Some(Damage::Old)]).unwrap();
        if let Some(damage) = damage.filter(|_| self.story.world.may_damage(node)) {
            self.story.world.damage(node, damage);
        }
        self.start(vec![node]);
    }

    /// Whichever gateways the survivor does not hear are switched off first, if they are no more than half.
    fn grant(&mut self, survivor: NodeId) {
        let Some(terms) = self.story.world.petition(copy(survivor), ms(60_000), false) else {
            return;
        };
        let is_named = |node: &NodeId| terms.stamps.iter().any(|&(it, _)| it == gateway(*node));
        let (named, left_out): (Vec<_>, Vec<_>) =
            self.story.gateways().into_iter().partition(is_named);
        let is_news = left_out.iter().any(|node| !self.isolated.contains(node));
        let is_beyond = named.len() < left_out.len() || self.story.world.forgets_an_era(&terms);
        if is_beyond || is_news && self.dice.u8(..3) > 0 {
            return;
        }
        self.story.kill(&left_out);
        self.isolated.extend(left_out);
        let token = self.story.world.grant(terms);
        self.story.world.present(copy(survivor), token);
    }

    fn expect_output(&mut self) {
        let is_driven = |story: &Story, node| story.epoch_at(node).is_some_and(|it| !it.is_token());
        self.story.within(5_000, |story| story.gateways().iter().all(|&it| is_driven(story, it)));
    }
}
