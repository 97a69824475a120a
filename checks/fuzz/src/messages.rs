//! Authentic messages with any content, fed to the nodes of a running line.
//!
//! A case begins at one of the moments at which the rarer messages are about to be sent. It forges
//! some, and ends with ordinary work: a write, a dose, a cycle and a handover.

use std::iter::repeat_n;

use arbitrary::Arbitrary;
use baton_model::{CopyId, GatewayId, NodeId, Takeover};
use baton_sim::{Answer, Damage, Detail, Fault, Plane, Setup, World, ms};

use crate::snapshot::Snapshot;
use crate::{Edit, case};

const HOLDER: CopyId = CopyId(0);
pub(crate) const STANDBY: CopyId = CopyId(2);
const GATEWAY: GatewayId = GatewayId(0);

const MOST_FORGERIES: usize = 4;
/// A recovery takes seventy times as long as the rest of a case.
const CASES_PER_RECOVERY: u32 = 512;

/// How a line stands when the forging begins.
#[derive(Clone, Copy, Debug)]
enum Scene {
    Driven,
    HolderDead(Takeover),
    CopyStarting {
        is_wiped: bool,
    },
    CopyAboutToVote,
    GatewayStarting,
    Surviving,
    /// A copy has lost so many values that they come as an outline and its slices.
    CopyFetching,
}

const SCENES: [Scene; 9] = [
    Scene::Driven,
    Scene::HolderDead(Takeover::Wait),
    Scene::HolderDead(Takeover::Fence),
    Scene::CopyStarting { is_wiped: false },
    Scene::CopyStarting { is_wiped: true },
    Scene::CopyAboutToVote,
    Scene::GatewayStarting,
    Scene::Surviving,
    Scene::CopyFetching,
];

thread_local! {
    static WORLDS: [Snapshot<World>; SCENES.len()] = SCENES.map(|scene| Snapshot::of(scene, stage));
}

#[derive(Arbitrary, Debug)]
struct Case {
    scene: u8,
    /// What clients ask for as the forging begins, so that its messages are there to be forged.
    work: Work,
    forgeries: Vec<Forgery>,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Work {
    writes: bool,
    doses: bool,
    hands_over: bool,
}

/// The same edits to some messages in a row, of whatever kinds they are.
#[derive(Arbitrary, Debug)]
struct Forgery {
    skipped: u8,
    count: u8,
    edit: Edit,
    another: Option<Edit>,
}

/// Runs one case against the drivers and gateways.
pub fn on_the_lease_plane(bytes: &[u8]) {
    run(Plane::Lease, bytes);
}

/// Runs one case against the replicas and publishers.
pub fn on_the_point_plane(bytes: &[u8]) {
    run(Plane::Points, bytes);
}

fn run(plane: Plane, bytes: &[u8]) {
    let Some(case) = case::<Case>(bytes) else { return };
    let recovers = crc32fast::hash(bytes).is_multiple_of(CASES_PER_RECOVERY);
    WORLDS.with(|worlds| {
        let world = &worlds[usize::from(case.scene) % SCENES.len()];
        world.try_case(&(plane, case, recovers), |world, (plane, case, recovers)| {
            forge(world, *plane, &case.forgeries);
            work(world, case.work, 1);
            world.stop_forging();
            work(world, Work { writes: true, doses: true, hands_over: true }, 2);
            if *recovers {
                recover(world);
            }
        });
    });
}

fn forge(world: &mut World, plane: Plane, forgeries: &[Forgery]) {
    let mut edits = Vec::new();
    for Forgery { skipped, count, edit, another } in forgeries.iter().take(MOST_FORGERIES) {
        let both = [Some(edit.clone()), another.clone()];
        edits.extend(repeat_n([None, None], usize::from(skipped % 64)));
        edits.extend(repeat_n(both, usize::from(count % 8) + 1));
    }
    let mut edits = edits.into_iter();
    world.forge(move |sent_on, bytes| {
        let edits = (sent_on == plane).then(|| edits.next()).flatten();
        edits.into_iter().flatten().flatten().for_each(|edit| edit.apply(bytes));
    });
}

/// Asks for some work, and lets one cycle pass.
fn work(world: &mut World, Work { writes, doses, hands_over }: Work, dose: u32) {
    if writes {
        world.write(STANDBY, &world.writable_points()[..2]);
    }
    if doses {
        world.dose(STANDBY, GATEWAY, dose);
    }
    if hands_over {
        world.hand_over(STANDBY, None);
    }
    world.run_for(ms(100));
}

/// The thief has gone and every node is restarted in turn. The line must then be as good as new.
fn recover(world: &mut World) {
    world.faults().into_iter().for_each(|(fault, _)| world.heal(fault));
    let copies = (0..3).map(|copy| NodeId::from(CopyId(copy)));
    for node in [GATEWAY.into()].into_iter().chain(copies) {
        restart(world, node, false);
        world.run_for(ms(3000));
    }
    let obeyed = |world: &World| {
        let last = world.last_accepted(GATEWAY).filter(|last| world.now() - last.t < ms(200));
        last.expect("nobody drives").epoch.owner()
    };
    world.inject(Fault::Kill(obeyed(world).into()));
    world.run_for(ms(2000));
    let write = world.write(obeyed(world), &world.writable_points());
    world.run_for(ms(500));
    assert!(world.answer(write).and_then(Answer::saved).is_some(), "{:?}", world.answer(write));
}

fn driven(takeover: Takeover) -> World {
    driven_as(Setup { takeover, ..Setup::default() })
}

fn driven_as(setup: Setup) -> World {
    let setup = Setup { gateways: 1, encodes: false, ..setup };
    let mut world = World::new(setup, 0, Detail::Nothing);
    world.run_for(ms(2500));
    world.hand_over(HOLDER, Some(HOLDER));
    world.write(HOLDER, &world.writable_points());
    world.dose(HOLDER, GATEWAY, 0);
    world.run_for(ms(500));
    world
}

pub(crate) fn without_a_majority() -> World {
    let mut world = driven(Takeover::Fence);
    for copy in [HOLDER, CopyId(1)] {
        world.inject(Fault::Kill(copy.into()));
    }
    world.run_for(ms(2000));
    world
}

fn stage(scene: Scene) -> World {
    let mut world = match scene {
        Scene::HolderDead(takeover) => driven(takeover),
        Scene::Surviving => without_a_majority(),
        Scene::CopyFetching => driven_as(Setup { recipe_points: 510, ..Setup::default() }),
        _ => driven(Takeover::Fence),
    };
    match scene {
        Scene::Driven => {}
        Scene::HolderDead(_) => {
            world.inject(Fault::Kill(HOLDER.into()));
            world.run_for(ms(100));
        }
        Scene::CopyStarting { is_wiped } => restart(&mut world, CopyId(1).into(), is_wiped),
        Scene::CopyFetching => restart(&mut world, CopyId(1).into(), true),
        Scene::CopyAboutToVote => {
            restart(&mut world, CopyId(1).into(), false);
            world.run_for(silence() - ms(50));
        }
        Scene::GatewayStarting => {
            restart(&mut world, GATEWAY.into(), false);
            world.run_for(silence() - ms(50));
        }
        Scene::Surviving => {
            let terms = world.petition(STANDBY, ms(4000), true).expect("it is running");
            let token = world.grant(terms);
            world.present(STANDBY, token);
        }
    }
    world
}

/// For how long a starting node keeps silent.
fn silence() -> std::time::Duration {
    baton_model::Timing::default().lease
}

fn restart(world: &mut World, node: NodeId, is_wiped: bool) {
    let down = world.inject(Fault::Kill(node));
    if is_wiped {
        world.damage(node, Damage::Empty);
    }
    world.heal(down);
}
