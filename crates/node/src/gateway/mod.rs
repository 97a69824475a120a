//! A gateway's two planes, each on its thread, and its devices.

mod devices;
mod drive_thread;
mod leaving;
mod leftovers;
mod log;
mod logged_actions;
mod logged_latches;
mod meter;
mod newsline;
mod output_list;
mod outputs;
mod point_thread;
mod shown;
mod simulated;
mod uncommanded;

use anyhow::{Context, Result, bail};
use baton_files::disk::{EpochSaver, PositionsFile};
use baton_files::log_files;
use baton_line::MapDoubt;
use baton_model::{BootId, Epoch, NodeId};
use baton_os::clock::SystemClock;
use baton_os::random;
use baton_os::threads::{self, Waker};
use baton_points::Publisher;
use baton_wire::Plane;

use self::drive_thread::{DriveThread, Revising};
pub use self::leaving::Leaving;
pub use self::log::{check_log_owner, last_epoch_obeyed};
pub use self::logged_actions::read as logged_actions;
use self::meter::Meter;
use self::newsline::Newsline;
use self::point_thread::PointThread;
use crate::node::{Node, NodeOptions};
use crate::queue;
use crate::transport::{Running, TrafficMetrics, Transport};

/// Starts the drive thread, and gives what the calling thread is to run, and the way to stop.
pub fn start(mut node: Node, options: &NodeOptions) -> Result<(PointThread, Leaving)> {
    let (NodeId::Gateway(me), Some(readout)) = (node.id, node.readout.take()) else {
        bail!("{} is a copy; start it with `baton copy`", node.name());
    };
    let data = node.open_data(options)?;
    devices::check_are_ours(&node, me, &data.path)?;
    let log_dir = options.log.clone().unwrap_or_else(|| node.dir.log());
    check_log_owner(&log_dir, &node.line, me)?;
    baton_os::directories::make_private(&log_dir)
        .with_context(|| format!("cannot create the log directory {}", log_dir.display()))?;

    let traffic = TrafficMetrics::default();
    let (drive_waker, waker) = (Waker::new()?, Waker::new()?);
    let (scans_in, scans) = queue::to(&waker);
    let (telemetry_in, telemetry) = queue::to(&waker);
    let positions = PositionsFile::start(&data.path, &node.line, me)?;
    let mut publisher = Publisher::new(node.line.clone(), me, BootId(random::number()));
    publisher.handle_recovered(&positions.load(), data.epoch_file.load() == Some(Epoch::NONE));
    let (answers_in, answers) = std::sync::mpsc::sync_channel(leftovers::MOST_ANSWERS);
    let point_thread = PointThread {
        answers: answers_in,
        roster: node.line.roster(),
        telemetry,
        told: None,
        outputs: Default::default(),
        publisher,
        positions,
        log_probe: log_files::probe_if_apart(&log_dir, &data.path)?,
        transport: Transport::bind(&node, Plane::Points, &traffic)?,
        scans,
        waker,
    };
    let mut clock = SystemClock::start();
    let leaving = Leaving::new(node.line.partner(me).is_some(), drive_waker.clone());
    let last_cycle = uncommanded::last_cycle(&log_dir);
    let has_disk = data.epoch_file.load().is_some();
    let doubt =
        MapDoubt { logged: last_cycle.as_ref().map(|it| it.revision), has_disk, was_called: false };
    // A partner may have been commanded since.
    let alone = if node.line.partner(me).is_none() { last_cycle } else { None };
    let last_command = alone.as_ref().map(|it| (clock.now().local, it.age));
    let (io, mapper) = devices::start(&node, me, &data.path, alone, answers, &drive_waker)?;
    let drive_thread = DriveThread {
        leaving: leaving.clone(),
        me,
        readout,
        io,
        revising: Revising::start(&node, me, &data.path, mapper, doubt, &drive_waker)?,
        transport: Transport::bind(&node, Plane::Lease, &traffic)?,
        clock,
        fence_saver: EpochSaver::start(data.epoch_file.clone(), drive_waker.clone())?,
        waker: drive_waker,
        scans: Newsline::new(scans_in),
        meter: Meter::new(
            &traffic,
            Running::with(node.digests, node.line.revision)[1],
            last_command,
        ),
        telemetry: telemetry_in,
        data,
        log_dir,
        node,
    };
    threads::spawn_urgent("drive", options.realtime_priority, move || drive_thread.run())?;
    Ok((point_thread, leaving))
}
