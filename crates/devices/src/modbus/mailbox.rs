//! Where the drive thread and one device's link meet. Nothing queues: the latest word stands.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use arc_swap::{ArcSwap, ArcSwapOption};
use baton_model::modbus::Device;
use baton_model::{Deadline, DeviceFault};
use baton_os::threads::Waker;

/// What the gateway wants of a device.
#[derive(Clone, Default)]
pub struct Orders {
    /// When it will want readings. A gateway that hangs asks for none, so its devices hear nothing.
    pub next_scan: Option<Deadline>,
    /// The holder's latest command, unless it has been withdrawn.
    pub command: Option<Command>,
    /// The gateway's own moves, by position. They overrule the command, so they are the later word.
    pub retreats: BTreeMap<usize, f32>,
    pub retreats_ordered: u64,
}

#[derive(Clone)]
pub struct Command {
    pub number: u64,
    /// For all the gateway's actuators.
    pub outputs: Arc<[f32]>,
    pub until: Deadline,
    /// It goes over this connection or not at all: on the next, the outputs may stand elsewhere.
    pub connection: u64,
}

/// What a connected device last said.
pub struct Report {
    pub connection: u64,
    /// Its outputs, as they stood when the connection was made.
    pub found: Arc<[f32]>,
    pub readings: Vec<f32>,
    pub fresh_until: Deadline,
    /// The positions of the outputs whose last write it refused.
    pub refused: Vec<usize>,
    pub fault: Option<DeviceFault>,
}

pub struct Mailbox {
    orders: ArcSwap<Orders>,
    report: ArcSwapOption<Report>,
    is_writing: AtomicBool,
    /// The last command that the link has taken. It never takes one twice.
    taken: AtomicU64,
    /// The bits of the last value that the device has acknowledged for each of its positions.
    acknowledged: BTreeMap<usize, AtomicU32>,
    pub link_waker: Waker,
    drive_waker: Waker,
}

/// While this exists, a command may be on its way to the device.
pub struct Writing(Arc<Mailbox>);

impl Mailbox {
    pub fn new(device: &Device, drive_waker: Waker) -> io::Result<Self> {
        let nothing_yet = |&(position, _): &_| (position, f32::NAN.to_bits().into());
        Ok(Self {
            orders: ArcSwap::default(),
            report: ArcSwapOption::empty(),
            is_writing: AtomicBool::new(false),
            taken: AtomicU64::new(0),
            acknowledged: device.outputs.iter().map(nothing_yet).collect(),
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
        self.report.store(report.map(Arc::new));
    }

    pub fn report(&self) -> Option<Arc<Report>> {
        self.report.load_full()
    }

    pub fn note_acknowledged(&self, position: usize, value: f32) {
        self.acknowledged[&position].store(value.to_bits(), SeqCst);
    }

    pub fn has_acknowledged(&self, position: usize, value: f32) -> bool {
        self.acknowledged.get(&position).is_some_and(|bits| bits.load(SeqCst) == value.to_bits())
    }

    /// The drive thread withdraws a command and then looks at the flag. The link raises the flag
    /// and then looks for the command. So at least one of the two sees what the other did.
    pub fn is_settled(&self, orders: &Orders) -> bool {
        !self.has_waiting(orders) && !self.is_writing.load(SeqCst)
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
        // The window has closed meanwhile, and a fence may be waiting for this.
        if self.0.orders().command.is_none() {
            self.0.drive_waker.wake();
        }
    }
}
