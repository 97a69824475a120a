//! Authentic messages with any content, fed to the nodes of a running line.
//!
//! A case begins at one of the moments at which the rarer messages are about to be sent. It forges
//! some, and ends with ordinary work: a write, a dose, a cycle and a handover.

use std::cell::Cell;
use std::iter::repeat_n;
use std::rc::Rc;
use std::time::Duration;

use arbitrary::Arbitrary;
use baton_model::{CopyId, GatewayId, NodeId, Takeover};
use baton_sim::{Answer, Conditions, Damage, Detail, Fault, Links, Plane, Setup, World, ms};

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
    LargeScansLost,
    GatewayWithoutItsLog,
    LastHolderUnheard,
    /// A copy has lost so many values that their snapshot comes in pieces.
    CopyFetching,
    MotorStarted,
}

impl Scene {
    /// A word in the message that it leads up to, if it begins some time before that.
    fn cue(self) -> Option<&'static str> {
        match self {
            Self::GatewayWithoutItsLog => Some("Refill"),
            Self::LastHolderUnheard => Some("Ok(Packet"),
            Self::CopyFetching => Some("[Packet"),
            Self::MotorStarted => Some("Order"),
            _ => None,
        }
    }
}

/// A seed's first byte picks its scene, so the seeds depend on this order and this length.
const SCENES: [Scene; 13] = [
    Scene::Driven,
    Scene::HolderDead(Takeover::Wait),
    Scene::HolderDead(Takeover::Fence),
    Scene::CopyAboutToVote,
    Scene::GatewayStarting,
    Scene::CopyStarting { is_wiped: false },
    Scene::CopyStarting { is_wiped: true },
    Scene::LargeScansLost,
    Scene::Surviving,
    Scene::GatewayWithoutItsLog,
    Scene::LastHolderUnheard,
    Scene::CopyFetching,
    Scene::MotorStarted,
];

/// Enough inputs for a scan to have spares.
const MANY_INPUTS: &[(&str, &str)] = &[(
    "[[copy]]",
    "[[unit]]
    name = 'U{001..270}'
    gateways = ['g1']
    sensors = [{ name = 'TE{1..8}', span = [0, 100] }]
    actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
    motors = [{ actuator = 'M', interlocks = [
        'TE1 > 99', 'TE2 > 99', 'TE3 > 99', 'TE4 > 99', 'TE5 > 99', 'TE6 > 99', 'TE7 > 99', 'TE8 > 99',
    ] }]
    [[copy]]",
)];
const PERMISSIVE: &[(&str, &str)] =
    &[(r#"interlocks = ["T1-TE > 98"]"#, "permissives = ['RCP0001 < 0.5']")];

thread_local! {
    static WORLDS: [Snapshot<World>; SCENES.len()] = SCENES.map(|scene| {
        Snapshot::of((scene, until_the_cue(scene)), |(scene, wait)| {
            let mut world = stage(scene);
            world.run_for(wait);
            world
        })
    });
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
        for edit in edits.into_iter().flatten().flatten() {
            edit.apply(bytes);
        }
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
    for (fault, _) in world.faults() {
        world.heal(fault);
    }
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
    let mut world = World::new(Setup { gateways: 1, encodes: false, ..setup }, 0, Detail::Nothing);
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
        Scene::LargeScansLost => driven_as(Setup { amendments: MANY_INPUTS, ..Setup::default() }),
        Scene::CopyFetching => driven_as(Setup { recipe_points: 510, ..Setup::default() }),
        Scene::MotorStarted => {
            driven_as(Setup { has_logic: true, amendments: PERMISSIVE, ..Setup::default() })
        }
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
        Scene::LargeScansLost => _ = world.inject(Fault::Network(Conditions::LOSSY)),
        Scene::GatewayWithoutItsLog => {
            let down = world.inject(Fault::Kill(GATEWAY.into()));
            world.lose_log(GATEWAY);
            world.heal(down);
        }
        Scene::LastHolderUnheard => {
            restart(&mut world, GATEWAY.into(), false);
            world.run_for(silence() - ms(100));
            let (from, to) = (vec![HOLDER.into()], vec![GATEWAY.into()]);
            world.inject(Fault::Cut(Links { from, to, only: None }));
        }
        Scene::MotorStarted => {
            // The start is then judged against a halt.
            let (command, trip) = (world.point("T1-M.CMD"), world.point("T1-M.TRIP"));
            world.write_values(HOLDER, &[(command, 0.0)]);
            world.run_for(ms(300));
            world.write_values(STANDBY, &[(trip, 0.0), (command, 1.0)]);
        }
    }
    world
}

/// A rehearsal, which finds how long to wait for the scene's cue to be just ahead.
fn until_the_cue(scene: Scene) -> Duration {
    let Some(cue) = scene.cue() else { return Duration::ZERO };
    let (mut world, has_come) = (stage(scene), Rc::new(Cell::new(false)));
    let seen = Rc::clone(&has_come);
    world.forge(move |plane, bytes| {
        let text = match plane {
            Plane::Lease => format!("{:?}", postcard::from_bytes::<baton_line::Message>(bytes)),
            Plane::Points => format!("{:?}", postcard::from_bytes::<baton_points::Message>(bytes)),
        };
        seen.set(seen.get() || text.contains(cue));
    });
    let waited = (0..30_000).find(|_| {
        world.run_for(ms(1));
        has_come.get()
    });
    ms(waited.unwrap_or_else(|| panic!("{scene:?} leads to no {cue}"))).saturating_sub(ms(5))
}

/// For how long a starting node keeps silent.
fn silence() -> Duration {
    baton_model::Timing::default().lease
}

fn restart(world: &mut World, node: NodeId, is_wiped: bool) {
    let down = world.inject(Fault::Kill(node));
    if is_wiped {
        world.damage(node, Damage::Empty);
    }
    world.heal(down);
}
