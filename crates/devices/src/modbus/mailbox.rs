//! Where the drive thread and one device's link meet. Of orders and reports, the latest stands.

mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use arc_swap::ArcSwap;
use baton_model::modbus::Device;
use baton_model::{Access, Deadline, DeviceFault, Duty, Epoch, Move, PointId, Proof};
use baton_os::clock::moment;
use baton_os::threads::Waker;
use tokio::sync::Notify;

use super::by_position::ByPosition;
use super::readings::{Inputs, Polled, Readings};
use super::revision::Heir;

/// What the gateway wants of a device.
#[derive(Clone, Default)]
pub struct Orders {
    /// When it will want readings. A gateway that hangs asks for none, so its devices hear nothing.
    pub next_scan: Option<Deadline>,
    /// The holder's latest command, unless it has been withdrawn.
    pub command: Option<Command>,
    /// The gateway's own moves, by position. They overrule the command, so they are the later word.
    pub retreats: BTreeMap<usize, Retreat>,
    pub pairing: Option<Pairing>,
    pub warrant: Warrant,
    /// Whether a spare is to try the device's only connection.
    pub is_retried: bool,
}

/// What the gateway may do with no command.
#[derive(Clone, Default, PartialEq)]
pub enum Warrant {
    /// Not even read.
    #[default]
    None,
    /// Bring the outputs to rest, unless another writer shows.
    /// While the last one's confirmation `runs_until`, there has been no time for a successor.
    Unconfirmed { runs_until: Deadline },
    /// Anything until then, and afterwards the same.
    Until(Deadline),
}

impl Warrant {
    pub fn was_confirmed(&self) -> bool {
        matches!(self, Self::Until(_))
    }
}

/// Where a paired gateway stands.
#[derive(Clone, Copy)]
pub struct Pairing {
    pub duty: Duty,
    /// How often it has been called, and how often it has ceased to be the writer.
    pub calls: u64,
    pub dismissals: u64,
    pub turn: (Epoch, u32),
    /// By when the write that ends a dose must itself have ended.
    pub retreats_until: Deadline,
    /// Until when it may have a device's only connection, and until when the writer before it may.
    pub connects_until: Deadline,
    pub partner_connects_until: Deadline,
    /// Whether no spare could use that connection.
    pub is_irreplaceable: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Round {
    pub scan: Option<Deadline>,
    pub call: u64,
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
    pub given_at: Deadline,
    pub until: Deadline,
    /// The last read-back of which the gateway had heard. After another, the command is void.
    pub read_back: u64,
}

impl Pairing {
    /// While this stays the same, the partner cannot have written.
    pub fn tenure(self) -> ((Epoch, u32), u64) {
        (self.turn, self.dismissals)
    }

    pub fn of_a_spare() -> Self {
        let (duty, turn) = (Duty::Spare, (Epoch::NONE, 0));
        let [retreats_until, connects_until, partner_connects_until] = [moment(); 3];
        Self {
            duty,
            calls: 0,
            dismissals: 0,
            turn,
            retreats_until,
            connects_until,
            partner_connects_until,
            is_irreplaceable: false,
        }
    }
}

impl Orders {
    /// What the next round is for. It is due when this changes.
    pub fn round(&self) -> Round {
        Round { scan: self.next_scan, call: self.pairing.map_or(0, |pairing| pairing.calls) }
    }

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
#[derive(Clone)]
pub struct Report {
    /// How often they have been read back.
    pub read_backs: u64,
    /// Once they are known.
    pub outputs: ByPosition<Output>,
    /// Whether a write of the partner's, or of an earlier life, may be all that has moved them.
    pub is_inherited: bool,
    /// The positions of those that commands do not reach.
    pub lost: BTreeSet<usize>,
    pub fault: Option<DeviceFault>,
    /// Whether it answered its last request.
    pub is_reached: bool,
    /// Only that of a paired gateway's device is kept up.
    pub access: Access,
    /// Whether its link has the device's only connection, which a partner may want.
    pub keeps_a_partner_out: bool,
    /// The last of a paired gateway's calls for which it has been read, or has failed its second try.
    pub call: u64,
    pub outputs_read_at: Option<Deadline>,
    /// How long its commands have lately taken.
    pub command_takes: Duration,
    /// How many ran out of their permits, or met a failure that the next try has overcome.
    pub cut_short: u64,
}

#[derive(Clone, Copy)]
pub struct Output {
    pub last_move: Move<Deadline>,
    /// The read-back that last showed it to have been moved by anything but the gateway's orders.
    pub upset_at: u64,
    /// Whether it is a switch that has been put off, and has yet to be read as off.
    pub is_stopping: bool,
}

/// The access to a device whose requests have all fared alike.
pub fn for_every_request(device: &Device, inputs: &[Inputs], proof: Proof) -> Access {
    let if_any = |has_any: bool| if has_any { proof } else { Proof::Proven };
    Access {
        writes: if_any(device.is_written()),
        reads: if_any(device.is_written() || inputs.iter().any(|it| it.is_used)),
        displays: if_any(inputs.iter().any(|it| !it.is_used)),
        ..Access::default()
    }
}

pub struct Mailbox {
    orders: ArcSwap<Orders>,
    report: ArcSwap<Report>,
    pub inputs: Vec<Inputs>,
    /// Answers go as they come, so that a slow device's first readings do not wait for its last.
    /// A link polls only for scans and commands, so few can gather here.
    polled: mpsc::Sender<Polled>,
    is_writing: AtomicBool,
    /// Whether the link's own timer will wake it in time for the next regular scan's round.
    pub keeps_time: AtomicBool,
    /// The last command that the link has taken. It never takes one twice.
    taken: AtomicU64,
    /// Only the `modbus` thread touches this, when the drive thread has woken it.
    pub news: Notify,
    /// Whether a revision has ended its link, which has yet to notice, and what follows that.
    is_relieved: AtomicBool,
    heir: Mutex<Option<Heir>>,
    drive_waker: Waker,
}

/// While this exists, a command may be on its way to the device.
pub struct Writing(Arc<Mailbox>);

impl Mailbox {
    /// Also gives the drive thread's end of the readings.
    pub fn new(device: &Device, used: &[PointId], drive_waker: Waker) -> (Arc<Self>, Readings) {
        let inputs = Inputs::all_of(device, used);
        let (polled, answers) = mpsc::channel();
        let readings = Readings::new(&inputs, answers);
        let first = if device.has_one_connection { Proof::Untried } else { Proof::Failed };
        let unheard = Report {
            read_backs: 0,
            outputs: ByPosition::default(),
            is_inherited: false,
            lost: device.outputs.iter().map(|&(position, _)| position).collect(),
            fault: Some(DeviceFault::Silent),
            is_reached: false,
            keeps_a_partner_out: false,
            access: for_every_request(device, &inputs, first),
            call: 0,
            outputs_read_at: None,
            command_takes: Duration::ZERO,
            cut_short: 0,
        };
        let mailbox = Self {
            orders: ArcSwap::default(),
            report: ArcSwap::from_pointee(unheard),
            inputs,
            polled,
            is_writing: AtomicBool::new(false),
            keeps_time: AtomicBool::new(false),
            taken: AtomicU64::new(0),
            news: Notify::new(),
            is_relieved: AtomicBool::new(false),
            heir: Mutex::new(None),
            drive_waker,
        };
        (Arc::new(mailbox), readings)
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

    /// Nobody listens once a revision has replaced the mailbox.
    pub fn tell(&self, polled: Polled) {
        _ = self.polled.send(polled);
    }

    pub fn report(&self) -> Arc<Report> {
        self.report.load_full()
    }

    pub fn output(&self, position: usize) -> Option<Output> {
        self.report.load().outputs.get(position).copied()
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
        let writing = self.begin_writing();
        self.taken.store(self.orders().command.as_ref()?.number, SeqCst);
        Some(writing)
    }

    pub fn begin_writing(self: &Arc<Self>) -> Writing {
        self.is_writing.store(true, SeqCst);
        Writing(self.clone())
    }

    /// Waits for a command that it has yet to take.
    pub async fn next_command(&self) {
        while !self.has_waiting(&self.orders()) {
            self.news.notified().await;
        }
        for it in self.orders().command.iter() {
            self.taken.store(it.number, SeqCst);
        }
    }

    fn has_waiting(&self, orders: &Orders) -> bool {
        orders.command.as_ref().is_some_and(|command| command.number > self.taken.load(SeqCst))
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.is_writing.store(false, SeqCst);
        // If the window has closed meanwhile, a fence may be waiting for this. A pair's writer always owes word of it.
        let orders = self.0.orders();
        if orders.command.is_none() || orders.pairing.is_some() {
            self.0.drive_waker.wake();
        }
    }
}
