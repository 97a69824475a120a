//! A copy's process.

mod changes;
mod drive_thread;
mod events;
mod history;
mod metrics;
mod point_log;
mod point_thread;
mod service;
mod start;
mod status;
mod system_alarms;
mod waits;

use anyhow::{Context, Result, bail};
use baton_line::Driver;
use baton_model::{BootId, CopyId, NodeId};
use baton_points::{FileDisk, Replica, Store};
use baton_wire::Plane;

use self::changes::Changes;
use self::drive_thread::{DriveThread, View};
use self::metrics::Metrics;
pub use self::metrics::Turned;
use self::point_log::PointLog;
use self::point_thread::PointThread;
pub use self::service::{Refusal, Service};
pub use self::status::Footing;
use self::status::summary;
use crate::access::Access;
use crate::clock::SystemClock;
use crate::directory::DirectoryFile;
use crate::disk::{DataDir, EpochSaver};
use crate::node::{self, Node, NodeOptions};
use crate::systemd::Manager;
use crate::threads::{self, Doorbell};
use crate::transport::Transport;
use crate::{doors, entropy, http, queue};

/// Runs a copy until SIGTERM or SIGINT, and then hands the line over if it has it. The process
/// must then exit, which ends its threads.
pub fn run_copy(options: NodeOptions) -> Result<()> {
    node::run(options.diagnostics, async {
        let stop = node::stop_signal()?;
        let (node, manager) = (Node::load(&options)?, Manager::find()?);
        let NodeId::Copy(me) = node.id else {
            bail!("{} is a gateway; start it with `baton gateway`", node.name());
        };
        let access = Access::watch(&node)?;
        let data = node.open_data(&options)?;
        let door = http::Door::open(&node, node.line.copies[me.index()].http)?;
        let thread = start(&node, me, data)?;
        let changes_dir = options.log.clone().unwrap_or_else(|| node.dir.changes());
        let changes = Changes::start(changes_dir, thread.metrics.changes_lost.clone())?;
        let service = Service::new(thread, access, changes, DirectoryFile::of(&node));
        doors::open(&node, me, &service)?;
        tokio::select! {
            result = service.keep_turning() => result,
            result = service.keep_beat() => Ok(result?),
            result = door.serve(service.clone()) => Ok(result?),
            Err(error) = manager.keep_told(&node.heart, || summary(&service.status())) => Err(error),
            () = async { stop.await; manager.tell_of_stopping(); service.leave().await } => Ok(()),
        }
    })
}

fn start(node: &Node, me: CopyId, data: DataDir) -> Result<PointThread> {
    let lease_transport = Transport::bind(node, Plane::Lease)?;
    let transport = Transport::bind(node, Plane::Points)?;
    let (store, recovered) = Store::open(FileDisk::new(&data.path), &node.line, me)
        .with_context(|| format!("cannot use {}", data.path.display()))?;
    let ceiling = data.epoch_file.load();
    tracing::info!(ceiling = ceiling.map(|ceiling| ceiling.0), "copy {} starts", node.name());

    let (drive_bell, doorbell) = (Doorbell::new()?, Doorbell::new()?);
    let (to_drive, inbox) = queue::to(&drive_bell);
    let (outbox, from_drive) = queue::to(&doorbell);
    let (boot, mut clock) = (BootId(entropy::number()), SystemClock::start());
    let now = clock.now();
    let driver = Driver::new(node.line.clone(), me, boot, ceiling, node.notary(), now);
    let view = View::of(&driver, now);
    let drive_thread = DriveThread {
        driver,
        transport: lease_transport,
        clock: clock.clone(),
        ceiling_saver: EpochSaver::start(data.epoch_file.clone(), drive_bell.clone())?,
        doorbell: drive_bell,
        heart: node.heart.clone(),
        inbox,
        outbox,
    };
    let log = PointLog::start(store, drive_thread.ceiling_saver.forgotten(), doorbell.clone())?;
    threads::spawn_urgent("drive", node.priority, move || {
        // This thread lasts as long as the process, and so must the lock.
        let _locked = data;
        drive_thread.run();
    })?;
    Ok(PointThread {
        line: node.line.clone(),
        me,
        replica: Replica::new(node.line.clone(), me, boot, entropy::number(), recovered, now),
        transport,
        clock,
        log,
        doorbell,
        to_drive,
        from_drive,
        view,
        viewed_at: now.local,
        start: start::Start::Lease,
        history: Default::default(),
        writes: Default::default(),
        actions: Default::default(),
        metrics: Metrics::new(node),
    })
}
