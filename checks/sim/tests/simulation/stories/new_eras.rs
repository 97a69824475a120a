//! A gateway puts a new era on its disk before it obeys in it, but waits for a failed disk only briefly.

use baton_line::Record;

use super::*;

impl Story {
    /// C is cut off and so hears of no new era, and G1's next start will open one.
    fn before_a_new_era(seed: u64, sync_ms: u64) -> Self {
        let mut story = Self::steady(Setup::default(), seed);
        if story.holder() == Some(C) {
            story.world.hand_over(copy(C), Some(copy(A)));
            story.wait(1_000);
        }
        story.part(&[C], &[A, B, G1, G2]);
        story.world.set_sync_time(ms(sync_ms));
        story.wait(1_000 + seed * 37 % 100);
        story.forget();
        story
    }

    /// Goes on to the very moment at which a gateway first obeys in a later era than `before`.
    fn until_a_new_era_at(&mut self, node: NodeId, before: Epoch) -> Epoch {
        for _ in 0..100_000 {
            if let Some(epoch) = self.epoch_at(node).filter(|&it| it >= before.next_era()) {
                return epoch;
            }
            self.world.run_for(Duration::from_micros(100));
        }
        panic!("{node:?} is never driven in a new era");
    }

    /// Every node loses its power, and only C and the gateways come back.
    fn epoch_of_a_token_after_a_blackout(&mut self, stalls: Vec<FaultId>) -> Epoch {
        self.inject_at(&self.nodes(), Fault::PowerCut);
        self.heal(stalls);
        self.reconnect();
        self.start(&[C, G1, G2]);
        self.wait(4_000);
        self.make_survivor(C);
        self.epoch()
    }

    fn expect_a_token_above(mut self, obeyed: Epoch) {
        let epoch = self.epoch_of_a_token_after_a_blackout(Vec::new());
        assert!(epoch > obeyed, "the epoch fell to {epoch:?} from {obeyed:?}");
        self.end();
    }
}

#[test]
fn a_token_is_above_an_era_that_a_gateway_first_obeyed_just_as_the_power_failed() {
    over_seeds(48, |seed| {
        let mut story = Story::before_a_new_era(seed, 40);
        let before = story.epoch();
        story.respawn(G1);
        let first = [G1, G2][seed as usize % 2];
        let obeyed = story.until_a_new_era_at(first, before);
        assert!(story.world.epoch_on_disk(first) >= Some(before.next_era()), "{seed}");
        story.expect_a_token_above(obeyed);
    });
}

#[test]
fn so_is_one_after_an_outage_though_the_disk_is_slow() {
    over_seeds(8, |seed| {
        let mut story = Story::before_a_new_era(seed, 250);
        let before = story.epoch();
        let cut = story.part(&[A, B], &[G1, G2]);
        story.respawn(G1);
        story.wait(4_000);
        story.heal(cut);
        let first = [G1, G2][seed as usize % 2];
        let obeyed = story.until_a_new_era_at(first, before);
        assert!(story.world.epoch_on_disk(first) >= Some(before.next_era()), "{seed}");
        story.expect_a_token_above(obeyed);
    });
}

// Limit: a-power-cut-outruns-a-new-era
/// A power cut may or may not lose a write that is under way.
#[test]
fn a_token_can_be_below_an_era_whose_sync_outlasted_the_wait() {
    let falls = |seed| {
        let mut story = Story::before_a_new_era(seed, 2);
        let before = story.epoch();
        let stalls = story.inject_at(&[G1, G2], Fault::DiskStall);
        story.respawn(G1);
        let obeyed = story.until_a_new_era_at(G1, before);
        let token = story.epoch_of_a_token_after_a_blackout(stalls);
        assert!(token > before, "{seed}: it is below what the disks had");
        token < obeyed
    };
    assert!((0..64).any(falls));
}

#[test]
fn gateways_whose_disks_hang_are_driven_in_a_new_era_and_a_running_one_loses_no_cycle() {
    over_seeds(8, |seed| {
        let mut story = Story::before_a_new_era(seed, 2);
        let before = story.epoch();
        story.inject_at(&[G1, G2], Fault::DiskStall);
        story.respawn(G1);
        story.within(2_100, |story| story.epoch_at(G1) >= Some(before.next_era()));
        story.wait(1_000);
        let is_a_cycle = |record: &Record| matches!(record, Record::Cycle { .. });
        let cycles = story.log().filter(|(_, at, record)| *at == gateway(G2) && is_a_cycle(record));
        let times = Vec::from_iter(cycles.map(|&(t, ..)| t));
        let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max();
        assert!(gap < Some(ms(200)), "{seed}: {gap:?}");
        assert!([G1, G2].iter().all(|&it| story.world.epoch_on_disk(it) < Some(before.next_era())));
        story.end();
    });
}

/// The holder dies as G1 starts, whose floor makes the successor open an era. Returns how long G2 then waits.
fn take_over_into_a_new_era(story: &mut Story, hangs: bool) -> Duration {
    let (before, holder) = (story.epoch(), story.holder().unwrap());
    let unheard = story.part(&[holder], &[G1]);
    story.respawn(G1);
    story.wait(1_490);
    if hangs {
        story.inject(Fault::DiskStall(G2));
    }
    let began = story.world.now();
    story.kill(&[holder]);
    story.heal(unheard);
    while story.epoch_at(G2) <= Some(before) {
        assert!(story.world.now() - began < ms(2_000), "the takeover is late");
        story.world.run_for(Duration::from_micros(100));
    }
    assert!(story.epoch_at(G2) >= Some(before.next_era()), "it opens no era");
    story.world.now() - began
}

#[test]
fn a_takeover_that_opens_an_era_is_obeyed_once_that_is_on_the_disk() {
    over_seeds(8, |seed| {
        let mut story = Story::steady(Setup::default(), seed);
        let before = story.epoch();
        story.world.set_sync_time(ms(40));
        take_over_into_a_new_era(&mut story, false);
        assert!(story.world.epoch_on_disk(G2) >= Some(before.next_era()), "{seed}");
    });
}

#[test]
fn it_waits_for_a_hung_disk_for_half_a_cycle_at_most() {
    over_seeds(8, |seed| {
        let [hung, sound] = [true, false].map(|hangs| {
            take_over_into_a_new_era(&mut Story::steady(Setup::default(), seed), hangs)
        });
        assert!(hung <= sound + ms(50), "{seed}: {hung:?} against {sound:?}");
    });
}
