//! Where the drive thread and one device's link meet. Nothing queues: the latest word stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::{ArcSwap, ArcSwapOption};
use baton_model::modbus::Device;
use baton_model::{Deadline, DeviceFault, Move};
use baton_os::threads::Waker;
use tokio::sync::Notify;

use super::channels;

/// What the gateway wants of a device.
#[derive(Clone, Default)]
pub struct Orders {
    /// When it will want readings. A gateway that hangs asks for none, so its devices hear nothing.
    pub next_scan: Option<Deadline>,
    /// The holder's latest command, unless it has been withdrawn.
    pub command: Option<Command>,
    /// The gateway's own moves, by position. They overrule the command, so they are the later word.
    pub retreats: BTreeMap<usize, Retreat>,
}

#[derive(Clone, Copy)]
pub struct Retreat {
    /// A later one has a higher number.
    pub number: u64,
    pub value: f32,
}

#[derive(Clone)]
pub struct Command {
    pub number: u64,
    /// For all the gateway's actuators.
    pub outputs: Arc<[f32]>,
    pub until: Deadline,
    /// The last read-back of which the gateway had heard. After another, the command is void.
    pub read_back: u64,
}

impl Orders {
    /// Where an output is to be.
    ///
    /// # Panics
    /// If there is no command.
    pub fn wanted(&self, position: usize) -> f32 {
        let command = self.command.as_ref().expect("only a command says where every output goes");
        self.retreats.get(&position).map_or(command.outputs[position], |retreat| retreat.value)
    }
}

/// What the link knows of its device's outputs.
pub struct Report {
    /// How often they have been read back.
    pub read_backs: u64,
    /// By position, once they are known.
    pub outputs: BTreeMap<usize, Output>,
    /// The positions of those that commands do not reach.
    pub lost: BTreeSet<usize>,
    pub fault: Option<DeviceFault>,
}

#[derive(Clone, Copy)]
pub struct Output {
    pub last_move: Move<Deadline>,
    /// The read-back that last showed it to have been moved by anything but the gateway's orders.
    pub upset_at: u64,
    /// Whether it is a switch that has been put off, and has yet to be read as off.
    pub is_stopping: bool,
}

/// The answer to one request for inputs.
pub struct Readings {
    pub values: Vec<f32>,
    pub asked_at: Deadline,
}

pub struct Mailbox {
    orders: ArcSwap<Orders>,
    report: ArcSwap<Report>,
    /// For each block of inputs, so that a slow device's first readings do not wait for its last.
    pub readings: Vec<ArcSwapOption<Readings>>,
    is_writing: AtomicBool,
    /// The last command that the link has taken. It never takes one twice.
    taken: AtomicU64,
    /// Only the `modbus` thread touches this, when the drive thread has woken it.
    pub news: Notify,
    drive_waker: Waker,
}

/// While this exists, a command may be on its way to the device.
pub struct Writing(Arc<Mailbox>);

impl Mailbox {
    pub fn new(device: &Device, drive_waker: Waker) -> Self {
        let unheard = Report {
            read_backs: 0,
            outputs: BTreeMap::new(),
            lost: device.outputs.iter().map(|&(position, _)| position).collect(),
            fault: Some(DeviceFault::Silent),
        };
        Self {
            orders: ArcSwap::default(),
            report: ArcSwap::from_pointee(unheard),
            readings: channels::inputs(device).map(|_| ArcSwapOption::empty()).collect(),
            is_writing: AtomicBool::new(false),
            taken: AtomicU64::new(0),
            news: Notify::new(),
            drive_waker,
        }
    }

    /// The link sees them at its next request, or once its thread is woken.
    pub fn order(&self, orders: &Orders) {
        self.orders.store(Arc::new(orders.clone()));
    }

    pub fn orders(&self) -> Arc<Orders> {
        self.orders.load_full()
    }

    pub fn file(&self, report: Report) {
        self.report.store(Arc::new(report));
    }

    pub fn report(&self) -> Arc<Report> {
        self.report.load_full()
    }

    pub fn output(&self, position: usize) -> Option<Output> {
        self.report.load().outputs.get(&position).copied()
    }

    pub fn wake_drive_thread(&self) {
        self.drive_waker.wake();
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
