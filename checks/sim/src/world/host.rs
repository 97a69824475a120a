//! The machine that one node runs on. It outlives the node's processes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_audit::Time;
use baton_lease::{Elector, Signer};
use baton_line::{Driver, Gateway, Inputs, Record};
use baton_model::{BootId, Epoch, Line, LocalTime, NodeId, Now, PointId};
use baton_points::{Publisher, Replica, Standing};
use fastrand::Rng;

use super::action_log::ActionLog;
use crate::Plane;
use crate::clock::HostClock;
use crate::disk::DataDir;
use crate::field::{Devices, Field, Sensors};
use crate::notary::HashNotary;
use crate::setup::{Setup, Tank};
use crate::thread::{Machine, Thread};

pub(super) struct Host {
    pub node: NodeId,
    pub clock: HostClock,
    pub disk: DataDir,
    /// A gateway's devices and sensors.
    pub field: Option<Field>,
    /// The last epoch in a gateway's log, if a story has it keep one from life to life.
    pub logged: Option<Epoch>,
    pub action_log: ActionLog,
    /// By a gateway's log: when the safe state is due, if a life has begun or it has come since the last command.
    pub safe_at: Option<Time>,
    /// By the same: when the last command came, and for how long that life then waited for another.
    pub commanded: (Time, Duration),
    /// When the last command came by a log that is on the data's volume, and by the last backup of that.
    pub last_cycles: [Option<Time>; 2],
    /// The revision that was copied to it, which is the first unless it joined later. A spare machine has none.
    pub share: Option<u64>,
    pub faults: HostFaults,
    pub process: Option<Process>,
    pub spins: [u32; 2],
}

/// What the faults in force come to, for one host. Arrays are by plane.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct HostFaults {
    pub is_kept_down: bool,
    pub is_stalled: [bool; 2],
    pub is_suspended: bool,
    pub lag: [Duration; 2],
    pub queue_lag: Duration,
    pub disk_is_stalled: bool,
    pub disk_is_full: bool,
    pub device_is_stalled: bool,
    /// By device.
    pub device_is_lost: [bool; 2],
    pub clock_error_percent: i32,
}

pub(super) struct Process {
    pub boot: BootId,
    pub threads: [Thread; 2],
    /// How far each plane last said that it could be trusted.
    pub standing: [Standing; 2],
    /// The newest revision that it has prepared.
    pub prepared: Arc<Line>,
    /// That of the point plane's notices, and then those that it is about to tell of.
    pub told: VecDeque<Arc<Line>>,
}

impl Host {
    pub fn new(setup: &Setup, line: &Line, tanks: &[Tank], node: NodeId, seed: u64) -> Self {
        let field = match node {
            NodeId::Copy(_) => None,
            NodeId::Gateway(id) => Some(Field {
                devices: Devices::new(line, id),
                sensors: Sensors::new(
                    setup,
                    &tanks[line.section_of(id).index()],
                    !seed ^ u64::from(id.0),
                ),
            }),
        };
        Self {
            node,
            clock: HostClock::new(),
            disk: DataDir::new(line, node),
            field,
            logged: None,
            action_log: ActionLog::default(),
            safe_at: None,
            commanded: Default::default(),
            last_cycles: [None; 2],
            share: Some(1),
            faults: HostFaults::default(),
            process: None,
            spins: [0; 2],
        }
    }

    pub fn start(
        &mut self,
        t: Time,
        line: &Arc<Line>,
        setup: &crate::Setup,
        rng: &mut Rng,
    ) -> BootId {
        let (boot, now, epoch) = (BootId(rng.u64(..)), Now::default(), self.disk.epoch);
        let notary = Box::new(HashNotary(Signer::Node(self.node)));
        let machines = match self.node {
            NodeId::Copy(me) => {
                let recovered = self.disk.open_points(line, me);
                let mut replica = Replica::new(line.clone(), me, boot, recovered, now);
                replica.set_host_busy(setup.is_busy);
                replica.set_short_of_cores(setup.is_short_of_cores);
                let mut driver = Driver::new(line.clone(), me, boot, notary, now);
                driver.trace();
                [
                    Machine::Driver { driver: driver.into(), leaving_since: None },
                    Machine::Replica { replica: replica.into(), tickets: BTreeMap::new() },
                ]
            }
            NodeId::Gateway(me) => {
                let field = self.field.as_mut().expect("every gateway has a field");
                field.reconnect();
                let outputs = &field.devices.outputs;
                let mut gateway = Gateway::new(line.clone(), me, boot, epoch, outputs, notary, now);
                if let Some(epoch) = self.logged {
                    gateway.handle_logged(epoch);
                }
                let actions = self.action_log.begin_life(t, boot, epoch == Some(Epoch::NONE));
                gateway.handle_logged_actions(now, actions);
                if let Some(it) = self.last_cycles[0] {
                    gateway.handle_last_command(t - it);
                }
                let safe_at = *self
                    .safe_at
                    .get_or_insert(t + line.timing.hold.saturating_sub(self.commanded.1));
                gateway.handle_uncommanded(line.timing.hold - (safe_at.max(t) - t));
                let mut publisher = Publisher::new(line.clone(), me, boot);
                publisher.handle_recovered(&self.disk.positions, epoch == Some(Epoch::NONE));
                [
                    Machine::Gateway {
                        gateway: gateway.into(),
                        inputs: Inputs::new(line, me),
                        rescans: Default::default(),
                    },
                    Machine::Publisher(publisher.into()),
                ]
            }
        };
        let threads = machines.map(|machine| Thread::new(machine, self.clock.read(t), t));
        let standing = [Standing::CatchingUp; 2];
        self.process = Some(Process {
            boot,
            threads,
            standing,
            prepared: line.clone(),
            told: [line.clone()].into(),
        });
        boot
    }

    /// Keeps what a gateway's next life would learn from this record.
    pub fn note_logged(&mut self, t: Time, record: &Record) {
        self.action_log.note(t, record);
        match record {
            Record::Cycle { .. } => {
                (self.safe_at, self.commanded) = (None, (t, Duration::ZERO));
                self.last_cycles[0] = Some(t);
            }
            Record::Uncommanded => self.commanded.1 = t - self.commanded.0,
            Record::SafeState => self.safe_at = Some(t),
            _ => {}
        }
    }

    pub fn boot(&self) -> Option<BootId> {
        self.process.as_ref().map(|process| process.boot)
    }

    /// Whether the lease plane has learned the newest epoch in this life.
    pub fn is_ready(&self) -> bool {
        let standing = self.process.as_ref().map(|process| process.standing[Plane::Lease as usize]);
        standing > Some(Standing::CatchingUp)
    }

    /// Whether the lease plane runs, and has done all that was due by now.
    pub fn is_up_to_date(&self) -> bool {
        let lease = Plane::Lease as usize;
        let is_prompt = !self.faults.is_stalled[lease] && self.faults.lag[lease].is_zero();
        is_prompt && self.process.as_ref().is_some_and(|p| p.threads[lease].outbox.is_empty())
    }

    pub fn thread(&mut self, plane: Plane) -> Option<&mut Thread> {
        self.process.as_mut().map(|process| &mut process.threads[plane as usize])
    }

    /// What the lease plane's clock would read now. Its thread may have stalled since its last step.
    pub fn drive_time(&self, t: Time) -> LocalTime {
        let process = self.process.as_ref().expect("only a running gateway moves its devices");
        process.threads[Plane::Lease as usize].clock.clone().advance(self.clock.read(t)).local
    }

    /// Gives a thread its step. Returns how long it may then sleep, on its own clock.
    pub fn step(&mut self, t: Time, plane: Plane) -> Option<Duration> {
        let threads = &mut self.process.as_mut()?.threads;
        let thread = &mut threads[plane as usize];
        thread.step(t, self.clock.read(t), self.field.as_mut());
        thread.sleep()
    }

    /// A copy's elector and the time on its clock, if its thread could answer now.
    pub fn elector(&mut self, t: Time) -> Option<(&Elector, Now)> {
        match self.running(t, Plane::Lease)? {
            (Machine::Driver { driver, .. }, now) => Some((driver.elector(), now)),
            _ => None,
        }
    }

    /// The ids by which a copy's points now know these.
    pub fn ids_of(&mut self, points: &[PointId]) -> Vec<PointId> {
        let revising = self.thread(Plane::Points).and_then(|it| it.revising.as_ref());
        points.iter().map(|&point| revising.map_or(point, |it| it.id_of(point))).collect()
    }

    /// A copy's replica and the time on its clock, if its thread could answer now.
    pub fn replica(&mut self, t: Time) -> Option<(&mut Replica, Now)> {
        match self.running(t, Plane::Points)? {
            (Machine::Replica { replica, .. }, now) => Some((replica, now)),
            _ => None,
        }
    }

    fn running(&mut self, t: Time, plane: Plane) -> Option<(&mut Machine, Now)> {
        let (readings, is_stalled) = (self.clock.read(t), self.faults.is_stalled[plane as usize]);
        let thread = self.thread(plane).filter(|_| !is_stalled)?;
        Some((&mut thread.machine, thread.clock.advance(readings)))
    }
}
