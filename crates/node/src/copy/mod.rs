//! A copy's two planes, each on its thread, and the [`Service`] through which clients reach them.

mod busy_host;
mod change_log;
mod conflicts;
mod drive_thread;
mod last_look;
mod line_files;
mod outputs;
mod plant_directory;
mod point_log;
mod point_thread;
mod records;
mod report;
mod revising;
mod service;
mod start;
mod token_courier;
mod trips;

use std::path::Path;

use anyhow::{Context, Result};
use baton_files::disk::{DataDir, host_boot};
use baton_line::Driver;
use baton_model::{BootId, CopyId, fingerprint_of_bytes};
use baton_os::clock::SystemClock;
use baton_os::random;
use baton_os::threads::{self, Waker};
use baton_points::{Replica, Store};
use baton_wire::Plane;

use self::change_log::ChangeLog;
use self::drive_thread::{DriveThread, View};
use self::plant_directory::DirectoryFile;
use self::point_log::PointLog;
use self::point_thread::PointThread;
use self::records::{Archivist, Feed};
pub(crate) use self::records::{Gloss, Remark, alarms::Remembered};
pub use self::report::TurnedAway;
use self::report::{Adapters, Files, Metrics};
pub use self::service::{Client, Excess, Refusal, Service, Terms};
use crate::access::Access;
use crate::node::{Node, NodeOptions};
use crate::queue;
use crate::transport::{TrafficMetrics, Transport};

/// Starts a copy's other threads, and gives what the calling thread is to run.
pub fn start(
    node: &Node,
    me: CopyId,
    data: DataDir,
    access: Access,
    options: &NodeOptions,
) -> Result<Service> {
    let changes_dir = node.changes_dir(options);
    let thread = start_planes(node, me, data, &access, &changes_dir)?;
    let (lost, health) = (thread.metrics.changes_lost.clone(), thread.record_health.clone());
    let change_log = ChangeLog::start(changes_dir.clone(), lost, health)?;
    Ok(Service::new(thread, access, change_log, DirectoryFile::of(node), &changes_dir))
}

fn start_planes(
    node: &Node,
    me: CopyId,
    data: DataDir,
    access: &Access,
    changes_dir: &Path,
) -> Result<PointThread> {
    let traffic = TrafficMetrics::default();
    let lease_transport = Transport::bind(node, Plane::Lease, &traffic)?;
    let transport = Transport::bind(node, Plane::Points, &traffic)?;
    let (disk, path) = (data.point_log(&node.line, me), data.path.clone());
    tracing::info!("copy {} starts", node.name());

    let (drive_waker, waker) = (Waker::new()?, Waker::new()?);
    let (to_drive, inbox) = queue::to(&drive_waker);
    let (outbox, from_drive) = queue::to(&waker);
    let (boot, mut clock) = (BootId(random::number()), SystemClock::start());
    let now = clock.now();
    let driver = Driver::new(node.line.clone(), me, boot, node.notary(), now);
    let view = View::of(&driver, now);
    let drive_thread = DriveThread {
        driver,
        courier: node.courier(),
        transport: lease_transport,
        clock: clock.clone(),
        host_boot: host_boot().map(|it| BootId(fingerprint_of_bytes(it.as_bytes()))),
        waker: drive_waker,
        heartbeat: node.heartbeat.clone(),
        inbox,
        outbox,
    };
    // It goes first, so that its silence passes while the points are loaded. It cannot vote without them.
    threads::spawn_urgent("drive", node.priority, move || {
        // This thread lasts as long as the process, and so must the lock.
        let _locked = data;
        drive_thread.run();
    })?;
    let viewed_at = now.local;

    let (store, recovered) = Store::open(disk, &node.line, me)
        .with_context(|| format!("cannot use {}", path.display()))?;
    let now = clock.now();

    Ok(PointThread {
        line: node.line.clone(),
        me,
        replica: Replica::new(node.line.clone(), me, boot, recovered, now),
        boot,
        records: Feed::to(Archivist::start(changes_dir.into(), path.clone(), waker.clone())?),
        reviser: revising::start(node, me, &path, &waker)?,
        applied: node.applied.clone(),
        file: node.file.clone(),
        transport,
        read_at: now.local,
        clock,
        log: PointLog::start(store, waker.clone())?,
        host: busy_host::BusyHost::watch(),
        waker,
        to_drive,
        from_drive,
        view,
        viewed_at,
        counted_at: now.local,
        start: start::Start::Lease,
        last_look: last_look::LastLook::NotDue(baton_api::State::CatchingUp),
        looked_at: now.local,
        history: Default::default(),
        files: Files::open(&node.line, &path)?,
        tokens: token_courier::TokenCourier::new(&node.line, me, access.lists.clone()),
        drained: Default::default(),
        outputs: Default::default(),
        tallies: None,
        impairment: Default::default(),
        ailments: Default::default(),
        record_health: Default::default(),
        adapters: Adapters::new(&node.line),
        trips: trips::Trips::default(),
        writes: Default::default(),
        actions: Default::default(),
        metrics: Metrics::new(node, &traffic),
    })
}
