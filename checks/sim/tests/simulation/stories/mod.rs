//! Each story brings about one interleaving on purpose, and ends with the audit's verdict.

// What stories share, and those that try or measure many guarantees at once.
mod clients;
mod dense_faults;
mod detection_survey;
mod observing;
mod state_survey;

// G1 to G3: epochs never fall, and only one holder is obeyed, within its lease.
mod early_votes;
mod eras_and_tokens;
mod floors;
mod floors_under_faults;
mod forgetting;
mod new_eras;
mod outages;
mod replacing_a_survivor;
mod restarts;
mod starting_gateways;
mod stolen_keys;
mod tokens;
mod wrong_clocks;

// G4: output resumes in time.
mod alarm_floods;
mod bad_networks;
mod dead_machines;
mod deep_queues;
mod distant_voters;
mod half_working_links;
mod held_up_starts;
mod holders;
mod large_batches;
mod large_commands;
mod late_takeovers;
mod on_time;
mod restarting_standby;
mod rising_outputs;
mod round_trips;
mod shared_machines;
mod standing_in;
mod takeovers;
mod timings;
mod two_networks;

// G8: a dose runs once at most, and its report is true.
mod dose_interlocks;
mod doses;
mod ledger;
mod old_ids;
mod pumps;

// G9, G10: a takeover changes nothing, and no old reading is used.
mod batches;
mod early_states;
mod every_alarm_is_entered;
mod exact_states;
mod forces;
mod lone_gateways;
mod memory;
mod old_inputs;
mod old_readings;
mod programs;
mod settings;

// Stops get through, and nothing starts out of order or unasked.
mod behind_a_recipe;
mod blind_writes;
mod devices;
mod ordered_writes;
mod orders;
mod overrides;
mod overtaking;
mod reseeded_batches;
mod reseeded_orders;
mod stops_on_two_roads;
mod stops_through_tokens;
mod undelivered_orders;
mod undone_halts;
mod unsaved_halts;
mod watchdogs;

// G12, and changes to a running line.
mod members;
mod pairs;
mod revisions;

// Displays and the status are true.
mod displays;
mod holder_histories;
mod quality;
mod unused_parts;

// G5 to G7, G11: saved writes are kept, and are shown in one order.
mod after_a_token;
mod bare_majorities;
mod batch_sizes;
mod cannot_be_closed;
mod catching_up;
mod dated_writes;
mod denials;
mod failed_writes;
mod freed_entries;
mod interrupted_reseeds;
mod lost_disks;
mod old_images;
mod point_files;
mod points;
mod previews;
mod pulls;
mod pulsed_halts;
mod put_back;
mod recipes;
mod returning;
mod survivors;
mod survivors_last_entries;
mod survivors_that_follow;
mod survivors_values;
mod survivors_versions;
mod survivors_writes_in_order;
mod two_bad_disks;
mod unsaved;
mod withdrawals;
mod write_bursts;
mod write_costs;
mod writes;
mod writing_again;

use std::time::Duration;

use baton_audit::Time;
use baton_lease::Token;
use baton_model::{CopyId, Epoch, GatewayId, NodeId, Takeover};
use baton_sim::{
    Conditions, Damage, Detail, Fault, FaultId, Links, Path, Plane, Setup, VALVE, World, ms,
};

const A: NodeId = NodeId::Copy(CopyId(0));
const B: NodeId = NodeId::Copy(CopyId(1));
const C: NodeId = NodeId::Copy(CopyId(2));
const D: NodeId = NodeId::Copy(CopyId(3));
const E: NodeId = NodeId::Copy(CopyId(4));
const G1: NodeId = NodeId::Gateway(GatewayId(0));
const G2: NodeId = NodeId::Gateway(GatewayId(1));
const G3: NodeId = NodeId::Gateway(GatewayId(2));
const G4: NodeId = NodeId::Gateway(GatewayId(3));

/// A healthy network on which every message takes exactly a millisecond.
const QUIET: Conditions = Conditions { latency: ms(1), jitter: ms(0), ..Conditions::HEALTHY };
/// The flow at which the loops leave their valves alone, and where G1's then stand.
/// The amendment that makes the recipe's points ordinary settings, whatever interlock reads them.
const NO_STOPS: (&str, &str) = (r#"name = "RCP"#, r#"stops = false, name = "RCP"#);

const SETPOINT: f32 = 60.0;
const AT_REST: [f32; 3] = [37.0, 0.0, 0.0];

/// After so many milliseconds, the log has gone on without a silent copy.
const UNTIL_OUT_OF_SYNC: u64 = 32_000;

/// How a node goes down: its process alone, or its whole machine.
type Stop = fn(NodeId) -> Fault;

struct Story {
    world: World,
    /// The plane whose links are cut and clogged, if not both.
    plane: Option<Plane>,
    /// Gaps and counts leave out what happened before this.
    since: Time,
}

impl Story {
    /// A line whose nodes have only just started.
    fn cold(setup: Setup) -> Self {
        Self::seeded(setup, 0)
    }

    fn seeded(setup: Setup, seed: u64) -> Self {
        let seed = seed + (other_draws() << 32);
        Self { world: World::new(setup, seed, Detail::Story), plane: None, since: Time(0) }
    }

    /// A line on a quiet network that has only ever been driven by A, and whose outputs are at rest.
    fn steady(setup: Setup, seed: u64) -> Self {
        Self::seeded(Setup { flow: SETPOINT, ..setup }, seed).once_steady()
    }

    fn once_steady(mut self) -> Self {
        self.inject(Fault::Network(QUIET));
        self.wait(3_000);
        assert_eq!(self.holder(), Some(A));
        self
    }

    /// The same, with two gateways. G1's valve is not where the line's file would start it.
    fn of(copies: u8, takeover: Takeover) -> Self {
        Self::of_line(Setup { copies, takeover, ..Setup::default() })
    }

    fn of_line(setup: Setup) -> Self {
        let mut story = Self::cold(Setup { flow: SETPOINT, ..setup });
        story.world.move_by_hand(gateway(G1), VALVE, AT_REST[VALVE]);
        story.restart(&[G1]);
        story.once_steady()
    }

    /// A line that A has been driving for a while.
    fn driven(setup: Setup) -> Self {
        let mut story = Self::cold(setup);
        story.wait(2_500);
        story.world.hand_over(copy(A), Some(copy(A)));
        story.wait(500);
        assert_eq!(story.holder_at(G1), Some(A));
        story
    }

    fn wait(&mut self, millis: u64) {
        self.world.run_for(ms(millis));
    }

    /// Runs until some node reaches the path, and stops it right there.
    fn until(&mut self, path: Path) -> NodeId {
        let moment = self.world.run_to(self.world.now() + ms(5_000), &[path]);
        moment.unwrap_or_else(|| panic!("{path:?} never came")).node
    }

    /// Runs until a condition holds, looking every millisecond. Returns how long that took.
    #[track_caller]
    fn within(&mut self, millis: u64, mut holds: impl FnMut(&mut Self) -> bool) -> Duration {
        let began = self.world.now();
        while !holds(self) {
            assert!(self.world.now() - began < ms(millis), "it did not come within {millis} ms");
            self.wait(1);
        }
        self.world.now() - began
    }

    fn inject(&mut self, fault: Fault) -> Vec<FaultId> {
        vec![self.world.inject(fault)]
    }

    fn inject_at(&mut self, nodes: &[NodeId], fault: impl Fn(NodeId) -> Fault) -> Vec<FaultId> {
        nodes.iter().map(|&node| self.world.inject(fault(node))).collect()
    }

    fn heal(&mut self, faults: Vec<FaultId>) {
        for id in faults {
            self.world.heal(id);
        }
    }

    /// Mends every link, and wakes every thread.
    fn reconnect(&mut self) {
        for (id, fault) in self.world.faults() {
            if matches!(fault, Fault::Cut(_) | Fault::Clog(_) | Fault::Stall(..)) {
                self.world.heal(id);
            }
        }
    }

    fn kill(&mut self, nodes: &[NodeId]) -> Vec<FaultId> {
        self.inject_at(nodes, Fault::Kill)
    }

    /// Kills a copy for so long that the others no longer wait for it when they restart.
    fn go_without(&mut self, node: NodeId) {
        self.kill(&[node]);
        self.wait(UNTIL_OUT_OF_SYNC);
    }

    fn cut(&mut self, from: &[NodeId], to: &[NodeId]) -> Vec<FaultId> {
        self.inject(Fault::Cut(Links { from: from.into(), to: to.into(), only: self.plane }))
    }

    fn clog(&mut self, from: &[NodeId], to: &[NodeId]) -> Vec<FaultId> {
        self.inject(Fault::Clog(Links { from: from.into(), to: to.into(), only: self.plane }))
    }

    fn part(&mut self, these: &[NodeId], those: &[NodeId]) -> Vec<FaultId> {
        [self.cut(these, those), self.cut(those, these)].concat()
    }

    fn restart(&mut self, nodes: &[NodeId]) {
        let down = self.inject_at(nodes, Fault::PowerCut);
        self.heal(down);
    }

    fn restart_with(&mut self, node: NodeId, damage: Damage) {
        let down = self.inject(Fault::PowerCut(node));
        self.world.damage(node, damage);
        self.heal(down);
    }

    fn token_for(&mut self, survivor: NodeId, duration: Duration) -> Token {
        let terms = self.world.petition(copy(survivor), duration, false).unwrap();
        self.world.grant(terms)
    }

    /// As if nobody knew an era: no era is above it, and no ceiling.
    fn token_that_opens_a_generation(&mut self, survivor: NodeId, duration: Duration) -> Token {
        let mut terms = self.world.petition(copy(survivor), duration, false).unwrap();
        terms.epoch = Epoch::of_token(terms.number, copy(survivor));
        self.world.grant(terms)
    }

    fn restart_by(&mut self, stop: Stop, node: NodeId) {
        let down = self.inject(stop(node));
        self.heal(down);
    }

    /// Restarts a node's process, and not its machine.
    fn respawn(&mut self, node: NodeId) {
        self.restart_by(Fault::Kill, node);
    }

    /// The same on a snapshot of its disk, with no reboot.
    fn respawn_on_a_snapshot(&mut self, node: NodeId) {
        let down = self.kill(&[node]);
        self.world.damage(node, Damage::Old);
        self.heal(down);
    }

    fn lose_answers_to_starting_gateways(&mut self) {
        self.world.forge(|plane, bytes| {
            let message = postcard::from_bytes(bytes).ok().filter(|_| plane == Plane::Lease);
            if matches!(message, Some(baton_line::Message::Lease(baton_lease::Message::Floor(_)))) {
                bytes.clear();
            }
        });
    }

    /// Restarts a gateway, and freezes it in its silence until the faults are healed. Its sibling's restart opens the
    /// era of its floor meanwhile, so it will then be driven with no election.
    fn freeze_at_its_start(&mut self, node: NodeId, sibling: NodeId) -> Vec<FaultId> {
        self.respawn(node);
        self.wait(10);
        let frozen =
            [self.inject(Fault::Stall(node, None)), self.inject(Fault::ClockRate(node, -100))];
        self.respawn(sibling);
        self.wait(2_000);
        frozen.concat()
    }

    /// The epoch that the gateway has obeyed within the last two cycles.
    fn epoch_at(&self, gateway: NodeId) -> Option<Epoch> {
        let last = self.world.last_accepted(self::gateway(gateway))?;
        (self.world.now() - last.t < ms(200)).then_some(last.epoch)
    }

    fn holder_at(&self, gateway: NodeId) -> Option<NodeId> {
        self.epoch_at(gateway).map(|epoch| epoch.owner().into())
    }

    fn times(&self, path: Path) -> u64 {
        self.world.tally()[path]
    }

    fn end(self) {
        self.assert_that_epochs_never_overlapped();
        let verdict = self.world.verdict();
        assert!(verdict.violations.is_empty(), "{verdict}");
    }
}

/// With `STORY_DRAWS=1`, or 2, and so on, every story meets other losses and delays. One that fails
/// then was passing by luck.
fn other_draws() -> u64 {
    std::env::var("STORY_DRAWS").map_or(0, |number| number.parse().expect("a whole number"))
}

fn on_the_lease_plane(mut story: Story) -> Story {
    story.plane = Some(Plane::Lease);
    story
}

/// Runs the seeds from 0 on, several at once.
fn over_seeds<T: Send>(seeds: u64, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let run = &run;
        let share =
            |first| scope.spawn(move || (first..seeds).step_by(6).map(run).collect::<Vec<_>>());
        let threads: Vec<_> = (0..6).map(share).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn copy(node: NodeId) -> CopyId {
    let NodeId::Copy(copy) = node else { panic!("{node:?} is no copy") };
    copy
}

fn gateway(node: NodeId) -> GatewayId {
    let NodeId::Gateway(gateway) = node else { panic!("{node:?} is no gateway") };
    gateway
}
