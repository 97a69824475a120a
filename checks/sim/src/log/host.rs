//! One copy's machine, and what its process does around the replica.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_audit::Time;
use baton_log::disk::MemoryDisk;
use baton_log::{
    Effect, Message, Operation, Options, Register, Replica, Reported, Request, Save, State, Store,
    Subject, Ticket, Trust,
};
use baton_model::{
    BootId, Clock, CopyId, Epoch, LocalTime, NodeId, Now, Override, OverrideId, OverrideKind, Owner,
};
use baton_wire::{Outlook, Packet, ReliableTransport};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::judge::Judge;
use crate::Damage;
use crate::clock::HostClock;
use crate::disk::Handle;

/// What can be wrong with a disk while its copy runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Its syncs do not return.
    Hung,
    /// Its writes fail.
    Full,
}

pub(super) enum Input {
    Datagram(CopyId, Vec<u8>),
    Timer,
    /// The thread has taken all that was waiting, and now looks at its work.
    EndOfBatch,
    /// The save of this life has ended.
    Synced(BootId),
    Submit(usize, Request, Duration),
    Survey,
    Relax(Trust),
    OldDisk,
    WriteAlone(u32, Vec<(Register, f64)>),
}

#[derive(Serialize, Deserialize)]
enum Payload<M> {
    Whole(M),
    /// From and to the lives of these numbers. A real transport has a session for each pair of them.
    Piece(u32, u32, Packet),
}

pub(super) struct Host {
    options: Options,
    copy: CopyId,
    pub clock: HostClock,
    pub stalled_until: Time,
    /// Until a copy that serves has saved something, its disk may be bad.
    pub is_damaged: bool,
    disk: Rc<RefCell<MemoryDisk>>,
    disk_fault: Option<DiskFault>,
    backups: Vec<MemoryDisk>,
    lives: u32,
    process: Option<Process>,
}

struct Process {
    boot: BootId,
    clock: Clock,
    now: Now,
    timer: Time,
    replica: Replica,
    store: Store<Handle>,
    /// With whether the copy was serving when it began.
    in_flight: Option<(Save, bool)>,
    transport: ReliableTransport<Subject>,
    life: u32,
    /// The latest life of each peer that has sent a piece or a receipt.
    lives: BTreeMap<CopyId, u32>,
    calls: BTreeMap<Ticket, usize>,
    /// Calls whose clients have gone, which the thread has yet to see.
    hung_up: Vec<usize>,
    surveys: BTreeMap<LocalTime, Time>,
}

pub(super) fn whole(message: &Message) -> Vec<u8> {
    encode(&Payload::Whole(message))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a message can be encoded")
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("a message can be decoded")
}

impl Host {
    /// With a disk as `init` leaves it, and a backup of that.
    pub fn new(options: Options, copy: CopyId, first: &State) -> Self {
        let mut host = Self {
            options,
            copy,
            clock: HostClock::new(),
            stalled_until: Time(0),
            is_damaged: false,
            disk: Rc::default(),
            disk_fault: None,
            backups: Vec::new(),
            lives: 0,
            process: None,
        };
        Store::init(host.handle(), &host.owner(), first.clone()).expect("a new disk works");
        host.back_up();
        host
    }

    fn handle(&self) -> Handle {
        Handle { disk: self.disk.clone(), dies_before_sync: false }
    }

    fn owner(&self) -> Owner {
        Owner::named("line", &super::name(self.copy).to_string(), None)
    }

    pub fn replica(&self) -> Option<&Replica> {
        self.process.as_ref().map(|it| &it.replica)
    }

    fn process(&mut self) -> &mut Process {
        self.process.as_mut().expect("it runs")
    }

    pub fn start(&mut self, now: Time, is_busy: bool, rng: &mut Rng) {
        let (store, recovered) = Store::open(self.handle(), self.owner(), self.options.roster)
            .expect("a copy can open its own disk");
        assert!(
            self.is_damaged || recovered.loss().is_none(),
            "a sound disk is taken for {:?}",
            recovered.loss()
        );
        let boot = BootId(rng.u64(..));
        self.lives += 1;
        self.process = Some(Process {
            boot,
            clock: Clock::new(self.clock.read(now)),
            now: Now::default(),
            timer: Time::NEVER,
            replica: Replica::new(self.options, self.copy, boot, recovered, Now::default()),
            store,
            in_flight: None,
            transport: ReliableTransport::default(),
            life: self.lives,
            lives: BTreeMap::new(),
            calls: BTreeMap::new(),
            hung_up: Vec::new(),
            surveys: BTreeMap::new(),
        });
        self.process().replica.set_host_busy(is_busy);
    }

    /// A save in flight has not begun, is written but not synced, or is done.
    pub fn kill(&mut self, loses_power: bool, rng: &mut Rng) {
        self.stalled_until = Time(0);
        if let Some(Process { mut store, in_flight: Some((save, _)), .. }) = self.process.take()
            && rng.u8(..4) > 0
        {
            store.disk_mut().dies_before_sync = rng.u8(..3) > 0;
            _ = store.save(&save);
        }
        if loses_power {
            self.disk.borrow_mut().lose_power(rng.u64(..));
        }
    }

    pub fn set_disk(&mut self, fault: Option<DiskFault>) {
        self.disk_fault = fault;
        self.disk.borrow_mut().set_failing(fault == Some(DiskFault::Full));
    }

    pub fn has_hung_disk(&self) -> bool {
        self.disk_fault == Some(DiskFault::Hung)
    }

    pub fn back_up(&mut self) {
        self.backups.push(self.disk.borrow().clone());
    }

    pub fn damage(&mut self, damage: Damage, rng: &mut Rng) {
        assert!(self.process.is_none(), "a disk is damaged only while its copy is down");
        self.is_damaged = true;
        match damage {
            Damage::Empty | Damage::NoEpoch => drop(self.disk.take()),
            Damage::Corrupt => self.disk.borrow_mut().flip_byte(rng.u64(..)),
            Damage::Old => {
                drop(self.disk.replace(self.backups[rng.usize(..self.backups.len())].clone()))
            }
        }
        self.set_disk(self.disk_fault);
    }

    pub fn hang_up(&mut self, call: usize) {
        for it in self.process.iter_mut() {
            it.hung_up.push(call);
        }
    }

    /// Returns whether the process was there to take it.
    pub fn take(&mut self, time: Time, input: Input, judge: &mut Judge) -> bool {
        let Some(it) = &mut self.process else {
            if let Input::Submit(call, ..) = input {
                judge.answer(time, call, Err(baton_log::Error::CatchingUp), None);
            }
            return false;
        };
        it.now = it.clock.advance(self.clock.read(time));
        match input {
            Input::Datagram(from, bytes) => it.receive(from, &bytes),
            Input::Timer => {
                it.timer = if it.timer <= time { Time::NEVER } else { it.timer };
                it.replica.pacer_mut().handle_timeout(it.now.local);
                it.transport.handle_timeout(it.now.local);
                it.replica.handle_timeout(it.now);
            }
            Input::Synced(boot) => {
                let Some((save, was_serving)) = it.in_flight.take_if(|_| boot == it.boot) else {
                    return false;
                };
                let result = it.store.save(&save);
                self.is_damaged &= !(was_serving && result.is_ok());
                it.replica.handle_saved(it.now, result);
            }
            Input::Submit(call, request, wait) if judge.is_waiting(call) => {
                judge.arrive(time, call);
                let may_wait = matches!(request.operation, Operation::Write { .. });
                match it.replica.submit(it.now, request, it.now.local + wait) {
                    Ok(ticket) => {
                        it.calls.insert(ticket, call);
                        if may_wait {
                            it.replica.gather(ticket);
                        }
                    }
                    Err(error) => judge.answer(time, call, Err(error), None),
                }
            }
            Input::Submit(..) => return false,
            Input::EndOfBatch => it.replica.handle_timeout(it.now),
            Input::Survey => {
                it.surveys.insert(it.now.local, time);
                it.replica.survey(it.now);
            }
            Input::Relax(trust) => it.replica.relax(it.now, trust),
            Input::OldDisk => it.replica.handle_old_disk(it.now),
            Input::WriteAlone(token, values) => it.write_alone(token, &values),
        }
        for (ticket, _) in it.calls.extract_if(.., |_, call| it.hung_up.contains(call)) {
            it.replica.handle_hang_up(ticket);
        }
        it.hung_up.clear();
        true
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.process().replica.poll_effect()
    }

    pub fn poll_packet(&mut self) -> Option<(CopyId, Vec<u8>)> {
        let it = self.process();
        let (NodeId::Copy(to), packet) =
            it.transport.poll_packet(it.now.local, Some(it.replica.pacer()))?
        else {
            return None;
        };
        let theirs = it.lives.get(&to).copied().unwrap_or_default();
        Some((to, encode(&Payload::<Message>::Piece(it.life, theirs, packet))))
    }

    /// When to wake the process, unless a timer that is no later is set.
    pub fn set_timer(&mut self, now: Time) -> Option<Time> {
        let it = self.process.as_mut()?;
        let deadline = it.replica.deadline();
        assert!(
            deadline > it.now.local,
            "a replica that has done its work asks to be woken at once"
        );
        let deadline = it
            .transport
            .deadline()
            .into_iter()
            .chain(it.replica.pacer().deadline())
            .fold(deadline, Ord::min);
        let time = now + self.clock.true_span(deadline - it.now.local)?;
        (time < it.timer).then(|| it.timer = time).map(|()| time)
    }

    pub fn carry(&mut self, to: CopyId, subject: Subject, message: &Message) {
        let it = self.process();
        it.transport.expect(Outlook::of(it.replica.pacer(), it.now.local));
        it.transport.send(it.now.local, to.into(), subject, || encode(message));
    }

    /// Returns the input that ends it.
    pub fn begin_save(&mut self, save: Save) -> Input {
        let it = self.process();
        let earlier = it.in_flight.replace((save, it.replica.status().is_serving));
        assert!(earlier.is_none(), "one save is in flight at a time");
        Input::Synced(it.boot)
    }

    /// Its call.
    pub fn answered(&mut self, ticket: Ticket) -> (usize, &Replica) {
        let it = self.process();
        (it.calls.remove(&ticket).expect("a request has one answer"), &it.replica)
    }

    /// The true time at which a survey began.
    pub fn leveled(&mut self, begun: LocalTime) -> (Time, &Replica) {
        let it = self.process();
        (it.surveys[&begun], &it.replica)
    }
}

impl Process {
    /// The token's number stands for its epoch. A register that the line lacks gets a name of its own.
    fn write_alone(&mut self, token: u32, values: &[(Register, f64)]) {
        let state = self.replica.state();
        let id = OverrideId { epoch: Epoch(token.into()), count: self.replica.table_changes() + 1 };
        let base = state.mark().position.into();
        let reported = |&(register, value): &(Register, f64)| {
            let name = state.names().find(|it| it.1 == register);
            let name = name.map_or(format!("{register:?}"), |it| it.0.into());
            Reported::new(name, Override { id, value, base, kind: OverrideKind::Setting })
        };
        let write = values.iter().map(reported).collect();
        self.replica.keep(self.now, token, write, None);
    }

    fn receive(&mut self, from: CopyId, bytes: &[u8]) {
        let message = match decode(bytes) {
            Payload::Whole(message) => Some(message),
            Payload::Piece(theirs, ours, packet) => {
                let latest = self.lives.entry(from).or_insert(theirs);
                if theirs > *latest {
                    *latest = theirs;
                    self.transport.forget(from.into());
                }
                // A receipt for an earlier life of ours names other messages than this life's. Nothing else does, and a peer learns
                // of this life only from our answers.
                let is_current = *latest == theirs && (!packet.is_receipt() || ours == self.life);
                if packet.is_full_piece() {
                    self.replica.note_piece(self.now, from);
                }
                let whole = is_current.then(|| {
                    self.transport.handle_packet(
                        self.now.local,
                        from.into(),
                        packet,
                        Some(self.replica.pacer_mut()),
                    )
                });
                if self.transport.take_headway(from.into()) {
                    self.replica.note_headway(self.now, from);
                }
                whole.flatten().map(|bytes| decode(&bytes))
            }
        };
        match message {
            Some(message) => self.replica.handle_message(self.now, from, message),
            None => self.replica.handle_timeout(self.now),
        }
    }
}
