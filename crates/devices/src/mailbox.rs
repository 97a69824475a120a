//! Where the drive thread and one device's link meet. Nothing queues: the latest word stands.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use baton_model::devices::Device;
use baton_model::{Deadline, DeviceFault};
use baton_os::threads::Waker;

use crate::blocks::{Block, Words};
use crate::connection::Bus;
use crate::refusals::Addresses;

/// How a device is served, under one revision of the line.
pub struct Plan {
    pub device: Device,
    pub inputs: Vec<Block>,
    pub outputs: Vec<Block>,
    pub heartbeat: Option<Block>,
    /// The gateway has a partner, so it writes nothing of its own accord.
    pub is_shared: bool,
    /// The gateway's own addresses, with the one that it would rather connect from first.
    pub home: Vec<IpAddr>,
    /// The serial line that it shares with others, if it is on one.
    pub bus: Option<Bus>,
    pub max_input_age: Duration,
}

/// What the gateway wants of a device.
#[derive(Clone)]
pub struct Orders {
    pub plan: Arc<Plan>,
    /// When it will want readings. A gateway that hangs asks for none, so its devices hear nothing.
    pub next_scan: Option<Deadline>,
    /// The holder's latest command, unless it has been withdrawn.
    pub command: Option<Command>,
    /// The gateway's own moves. The command never contradicts them.
    pub retreats: Arc<[Words]>,
    pub retreats_ordered: u64,
    pub errand: Option<Errand>,
    /// The device is no longer this gateway's.
    pub is_retired: bool,
}

#[derive(Clone)]
pub struct Command {
    pub number: u64,
    pub writes: Arc<[Words]>,
    pub until: Deadline,
    /// It goes over this connection or not at all: on the next, the outputs may stand elsewhere.
    pub connection: u64,
}

/// Writes that need no permit, and are sent once or not at all.
#[derive(Clone)]
pub struct Errand {
    pub number: u64,
    pub writes: Vec<Words>,
    pub leave_by: Deadline,
}

/// What a connected device last said.
#[derive(Clone)]
pub struct Report {
    pub connection: u64,
    pub plan: Arc<Plan>,
    /// Its outputs as they were read back. Those of a shared device follow our writes too.
    pub outputs: Vec<Words>,
    /// How often a poll has found that someone else had moved them.
    pub surprises: u64,
    /// Those of its inputs that it did not refuse.
    pub inputs: Arc<[Words]>,
    pub fresh_until: Deadline,
    /// Where it refused the last write.
    pub refused: Addresses,
    pub fault: Option<DeviceFault>,
}

pub struct Mailbox {
    orders: ArcSwap<Orders>,
    report: ArcSwapOption<Report>,
    is_writing: AtomicBool,
    /// The last command that the link has taken. It never takes one twice.
    taken: AtomicU64,
    /// The last errand that is over, one way or the other.
    errands_run: AtomicU64,
    /// The writes that the device has acknowledged, oldest first, unless a later one covers them.
    acknowledged: ArcSwap<Vec<Words>>,
    pub link_waker: Waker,
    drive_waker: Waker,
}

/// While this exists, a command may be on its way to the device.
pub struct Writing(Arc<Mailbox>);

impl Mailbox {
    pub fn new(orders: Orders, drive_waker: Waker) -> io::Result<Self> {
        Ok(Self {
            orders: ArcSwap::from_pointee(orders),
            report: ArcSwapOption::empty(),
            is_writing: AtomicBool::new(false),
            taken: AtomicU64::new(0),
            errands_run: AtomicU64::new(0),
            acknowledged: ArcSwap::default(),
            link_waker: Waker::new()?,
            drive_waker,
        })
    }

    pub fn order(&self, orders: &Orders) {
        self.orders.store(Arc::new(orders.clone()));
        self.link_waker.wake();
    }

    pub fn orders(&self) -> Arc<Orders> {
        self.orders.load_full()
    }

    pub fn file(&self, report: Option<Report>) {
        let is_in_reach = report.is_some();
        if self.report.swap(report.map(Arc::new)).is_some() != is_in_reach {
            self.drive_waker.wake();
        }
    }

    pub fn report(&self) -> Option<Arc<Report>> {
        self.report.load_full()
    }

    pub fn note_acknowledged(&self, write: &Words) {
        let earlier = self.acknowledged.load();
        let standing = earlier.iter().filter(|earlier| !write.block.contains(earlier.block));
        self.acknowledged.store(Arc::new(standing.chain([write]).cloned().collect()));
    }

    /// Whether these are the last words that the device has acknowledged for their block.
    pub fn has_acknowledged(&self, Words { block, words }: &Words) -> bool {
        self.acknowledged.load().iter().rev().find_map(|write| write.within(*block)) == Some(words)
    }

    /// The drive thread withdraws a command and then looks at the flag. The link raises the flag
    /// and then looks for the command. So at least one of the two sees what the other did.
    pub fn is_settled(&self, orders: &Orders) -> bool {
        !self.has_waiting(orders) && !self.is_writing.load(SeqCst) && self.errand(orders).is_none()
    }

    /// The errand that has yet to be run, if there is one.
    pub fn errand<'a>(&self, orders: &'a Orders) -> Option<&'a Errand> {
        orders.errand.as_ref().filter(|errand| errand.number > self.errands_run.load(SeqCst))
    }

    pub fn end_errand(&self, errand: &Errand) {
        self.errands_run.store(errand.number, SeqCst);
        self.drive_waker.wake();
    }

    /// Takes on the command that waits to be written, if any does.
    pub fn take_command(self: &Arc<Self>) -> Option<Writing> {
        if !self.has_waiting(&self.orders()) {
            return None;
        }
        self.is_writing.store(true, SeqCst);
        let writing = Writing(self.clone());
        self.taken.store(self.orders().command.as_ref()?.number, SeqCst);
        Some(writing)
    }

    fn has_waiting(&self, orders: &Orders) -> bool {
        orders.command.as_ref().is_some_and(|command| command.number > self.taken.load(SeqCst))
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.is_writing.store(false, SeqCst);
        // The window has closed meanwhile, and a fence may be waiting for this. So may a partner.
        let orders = self.0.orders();
        if orders.command.is_none() || orders.plan.is_shared {
            self.0.drive_waker.wake();
        }
    }
}
