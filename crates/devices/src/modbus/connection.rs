//! One device's requests, each with its timeout.
//!
//! A request may wait for its turn, for a connection or for a device that is busy. So whoever
//! makes one is asked again, at the last moment before each sending, whether it may still leave.

mod overdue;

use std::io;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use baton_model::modbus::{Device, TURN_REGISTERS, Table};
use baton_model::{Deadline, Epoch, Timing};
use baton_os::clock::{deadline_in, moment, since};
use baton_os::threads::Alarm;
use tokio_modbus::bytes::Bytes;
use tokio_modbus::{ExceptionCode, Request};

use self::overdue::{Markers, Overdue};
use super::channels::{self, Block};
use super::laps::Laps;
use super::readings::Inputs;
use super::serial;
use super::server::{Answer, Caller, Server, is_write, wait_until};
use super::stream::Stream;

/// "Busy" means that nothing was done. The request is made again this often, until its timeout has passed.
const REPEAT_WHILE_BUSY: Duration = Duration::from_millis(5);
/// After this many requests in a row that did not reach it, a unit is only probed.
const MOST_UNANSWERED: u32 = 2;
/// After a probe in vain, the units that answer get this many times as long.
const REST_AFTER_PROBE: u32 = 4;

pub struct Connection {
    device: Arc<Device>,
    server: Arc<Server>,
    /// One of [`Server::users`].
    seat: Arc<()>,
    /// The device's one timer, which is free between requests.
    pub timer: Alarm,
    unanswered: u32,
    /// On a serial bus, a late answer would collide with the next request, so that waits until then.
    rests_until: Deadline,
    /// Any server may be a bridge to a serial bus, and need not say so.
    overdue: Overdue,
    markers: Markers,
    pub laps: Laps,
    /// Whether the device itself has answered since this was last cleared.
    pub has_answered: bool,
}

/// Whether a bridge has answered for a device that it cannot reach.
pub fn is_from_bridge<T>(answer: &Answer<T>) -> bool {
    use ExceptionCode::{GatewayPathUnavailable, GatewayTargetDevice};
    matches!(answer, Err(GatewayPathUnavailable | GatewayTargetDevice))
}

/// Reads a device's sensors over any stream, and writes its outputs. This is how its answers are fuzzed.
pub async fn read_device(stream: impl Stream, device: &Device) -> Result<Vec<f32>> {
    let (server, mut readings) = (Server::new(&[device], Caller::default()), vec![]);
    {
        let wire = &mut server.turns.take(device, true).await.wire;
        wire.attach(stream, None);
        wire.next_id = 0;
    }
    let mut connection = Connection::new(Arc::new(device.clone()), server)?;
    connection.overdue.forget();
    for together in Inputs::all_of(device, &[]).chunks(device.reads_at_once) {
        let requests = Vec::from_iter(together.iter().map(Inputs::request));
        for (inputs, data) in together.iter().zip(connection.read_data(&requests, || ()).await?) {
            readings.extend(data.iter().flat_map(|data| inputs.decode(data)));
        }
    }
    for block in channels::writes(device, &device.outputs) {
        _ = connection.write(&block, &block.encode(|_| 0.0), None, || true).await?;
    }
    Ok(readings)
}

fn read_of<T>(&Block { table, first, count, .. }: &Block<'_, T>) -> Request<'static> {
    match table {
        Table::Holding => Request::ReadHoldingRegisters(first, count),
        Table::Input => Request::ReadInputRegisters(first, count),
        Table::Coil => Request::ReadCoils(first, count),
        Table::Discrete => Request::ReadDiscreteInputs(first, count),
    }
}

impl Connection {
    pub fn new(device: Arc<Device>, server: Arc<Server>) -> io::Result<Self> {
        let inputs = Vec::from_iter(device.inputs.iter());
        let polls = channels::reads(&device, &inputs).map(|it| read_of(&it));
        let markers =
            Markers::among(channels::outputs(&device).map(|it| read_of(&it)).chain(polls));
        let laps = Laps::stated(device.lap);
        Ok(Self {
            overdue: Overdue::unknown(device.reads_at_once),
            markers,
            laps,
            device,
            seat: server.users.clone(),
            server,
            timer: Alarm::new()?,
            unanswered: 0,
            rests_until: moment(),
            has_answered: false,
        })
    }

    /// Goes on with the last revision's TCP connection if it can, and says whether it does.
    pub fn inherit(&mut self, old: Self) -> bool {
        let are_own = [&self.device, &old.device].iter().all(|it| it.manners.has_own_connection);
        if are_own && self.server.is_like(&old.server) {
            (self.server, self.seat) = (old.server.clone(), old.seat);
        }
        self.unanswered = old.unanswered;
        self.laps = old.laps;
        self.laps.begin_at(self.device.lap);
        self.markers.inherit(old.markers);
        self.overdue.inherit(old.overdue);
        Arc::ptr_eq(&self.server, &old.server)
    }

    pub fn timeout(&self) -> Duration {
        self.device.timeout
    }

    /// Connects ahead of the first request, unless its server is connected already.
    pub async fn open(&mut self) -> Result<()> {
        let mut turn = self.server.turns.take(&self.device, self.is_urgent()).await;
        turn.wire.prepare(self.device.timeout, &mut self.timer).await
    }

    fn is_urgent(&self) -> bool {
        self.unanswered == 0 && self.device.written_addresses().next().is_some()
    }

    /// Leaves the device to another client, until the next request.
    pub async fn close(&mut self) {
        self.server.turns.take(&self.device, true).await.wire.hang_up();
        self.unanswered = 0;
    }

    /// The same, unless another unit is using the connection.
    pub async fn close_if_alone(&mut self) {
        if self.is_alone() {
            self.server.turns.take(&self.device, true).await.wire.hang_up();
        }
    }

    /// The server has a clone too.
    fn is_alone(&self) -> bool {
        Arc::strong_count(&self.seat) == 2
    }

    /// The unit has had its timeouts already.
    pub fn presume_dead(&mut self) {
        self.unanswered = MOST_UNANSWERED;
    }

    /// Whether it has stopped answering, and must leave most of the time to other units.
    pub fn is_only_probed(&self) -> bool {
        self.unanswered >= MOST_UNANSWERED && !self.is_alone()
    }

    /// The device may owe an answer to the partner, which a bridge would pass to us.
    pub fn follow_another_client(&mut self) {
        self.overdue.note_unknown();
    }

    /// Whether its last few requests have all failed to reach it, and none has since `has_answered` was cleared.
    pub fn is_unreached(&self) -> bool {
        !self.has_answered && self.unanswered >= MOST_UNANSWERED
    }

    /// Gives one word for each address, be it a register or a bit.
    pub async fn read<T>(&mut self, block: &Block<'_, T>) -> Result<Answer<Vec<u16>>> {
        let answer = self.read_data(from_ref(block), || ()).await?.remove(0);
        Ok(answer.map(|data| block.words(&data)))
    }

    /// Gives the data of each block's answer.
    pub async fn read_data<T>(
        &mut self,
        blocks: &[Block<'_, T>],
        mut on_leaving: impl FnMut(),
    ) -> Result<Vec<Answer<Bytes>>> {
        let mut may_leave = || {
            on_leaving();
            true
        };
        let answers =
            self.read_all(&Vec::from_iter(blocks.iter().map(read_of)), &mut may_leave).await;
        answers.with_context(|| format!("reading {}", blocks[0]))
    }

    /// Reads why the device has refused the turn of a command that was `given_at` that time. Returns whether a new lap is yet to mend that.
    pub async fn learn_the_lap(
        &mut self,
        turn: (Epoch, u32),
        given_at: Deadline,
        timing: &Timing,
    ) -> bool {
        let Some(first) = self.device.turn else { return false };
        let block =
            Block::<()> { table: Table::Holding, first, count: TURN_REGISTERS, channels: &[] };
        match self.read(&block).await {
            Ok(Ok(words)) => self.laps.note_refusal(turn, &words, given_at, timing.lease * 2),
            _ => false,
        }
    }

    /// Reads only to see that the device answers, which an overdue answer shows as well as any.
    pub async fn probe(&mut self, block: &Block<'_, ()>) -> Result<Answer<()>> {
        let answers = self.call(&[read_of(block)], None, || true).await;
        let answers = answers.with_context(|| format!("reading {block}"))?;
        Ok(answers.expect("a read is never withheld").remove(0).map(drop))
    }

    /// Gives `None` if it was withheld, so that nothing has been written. It must not land after its `permit`.
    pub async fn write<T>(
        &mut self,
        block: &Block<'_, T>,
        words: &[u16],
        permit: Option<Deadline>,
        may_leave: impl FnMut() -> bool,
    ) -> Result<Option<Answer<()>>> {
        let (first, is_single) = (block.first, self.device.manners.has_single_writes);
        let request = match (block.table.has_bits(), words) {
            (true, &[word]) if is_single => Request::WriteSingleCoil(first, word != 0),
            (false, &[word]) if is_single => Request::WriteSingleRegister(first, word),
            (true, _) => {
                Request::WriteMultipleCoils(first, words.iter().map(|&it| it != 0).collect())
            }
            (false, _) => Request::WriteMultipleRegisters(first, words.into()),
        };
        let answer = self.call(&[request], permit, may_leave).await;
        Ok(answer
            .with_context(|| format!("{block} may yet be written"))?
            .map(|mut it| it.remove(0).map(drop)))
    }

    /// Reads go together while no overdue answer could pass for any of theirs. One that a bridge gives up
    /// is overdue from then on, so those after it are made again.
    async fn read_all(
        &mut self,
        requests: &[Request<'_>],
        may_leave: &mut impl FnMut() -> bool,
    ) -> Result<Vec<Answer<Bytes>>> {
        let mut all = Vec::new();
        while let rest @ [first, others @ ..] = &requests[all.len()..] {
            let answers =
                if others.is_empty() || rest.iter().any(|it| self.overdue.could_pass_for(it)) {
                    self.read_one(first, may_leave).await?
                } else {
                    self.call(rest, None, &mut *may_leave).await?
                };
            let answers = answers.expect("a read is never withheld");
            let believed = answers.iter().position(is_from_bridge).map_or(rest.len(), |at| at + 1);
            all.extend(answers.into_iter().take(believed));
        }
        Ok(all)
    }

    /// A two-wire adapter may hear itself, so a read that has the very form of its answer is made in two parts.
    async fn read_one(
        &mut self,
        request: &Request<'_>,
        may_leave: &mut impl FnMut() -> bool,
    ) -> Result<Option<Vec<Answer<Bytes>>>> {
        let Some(parts) = self.device.manners.bus.and_then(|_| serial::unlike_an_echo(request))
        else {
            return self.read_in_step(request, may_leave).await;
        };
        let mut all = Vec::new();
        for part in parts {
            let answers = self.read_in_step(&part, may_leave).await?;
            match answers.as_deref() {
                Some([Ok(data)]) => all.extend_from_slice(data),
                _ => return Ok(answers),
            }
        }
        Ok(Some(vec![Ok(all.into())]))
    }

    /// Reads once no overdue answer could pass for this one's. Each answer to a marker rules out one at least.
    async fn read_in_step(
        &mut self,
        read: &Request<'_>,
        may_leave: &mut impl FnMut() -> bool,
    ) -> Result<Option<Vec<Answer<Bytes>>>> {
        while self.overdue.could_pass_for(read) {
            let is_only = self.markers.is_first_and_only(read);
            let next = self.markers.next(read);
            let marker = if is_only { None } else { next };
            let answer =
                self.ask(from_ref(marker.as_ref().unwrap_or(read)), None, &mut *may_leave).await;
            if self.unanswered > 0 || answer.is_err() {
                self.markers.note_missed(marker.as_ref(), answer.is_ok());
                return answer;
            }
            for it in marker.iter() {
                self.markers.note_answered(it);
            }
            if marker.is_none() {
                // All that such a unit allows is to throw one answer away, and wait for another.
                self.overdue.forget();
                if !is_only {
                    self.rests_until = deadline_in(self.device.timeout / 2);
                }
            }
        }
        self.call(from_ref(read), None, may_leave).await
    }

    async fn call(
        &mut self,
        requests: &[Request<'_>],
        permit: Option<Deadline>,
        mut may_leave: impl FnMut() -> bool,
    ) -> Result<Option<Vec<Answer<Bytes>>>> {
        let began = moment();
        loop {
            let answer = self.ask(requests, permit, &mut may_leave).await?;
            let is_busy =
                answer.iter().flatten().any(|it| *it == Err(ExceptionCode::ServerDeviceBusy));
            if !is_busy || since(began) + REPEAT_WHILE_BUSY >= self.device.timeout {
                return Ok(answer);
            }
            self.timer.sleep(REPEAT_WHILE_BUSY).await;
        }
    }

    /// Makes one try, in its turn. However many of a bridge's units are dead, they take a fifth of its time.
    async fn ask(
        &mut self,
        requests: &[Request<'_>],
        permit: Option<Deadline>,
        mut may_leave: impl FnMut() -> bool,
    ) -> Result<Option<Vec<Answer<Bytes>>>> {
        wait_until(self.rests_until, &mut self.timer).await;
        let mut probe = None;
        if self.is_only_probed() {
            let next = &self.server.next_probe;
            wait_until(**probe.insert(next.lock().await), &mut self.timer).await;
        }
        let is_urgent = self.is_urgent();
        let mut turn = self.server.turns.take(&self.device, is_urgent).await;
        let wire = &mut turn.wire;
        if wire.is_on_trial() {
            let itself =
                || Some(requests[0].clone()).filter(|it| requests.len() == 1 && !is_write(it));
            match self.markers.ahead_of(requests).or_else(itself) {
                Some(read) => {
                    wire.prepare(self.device.timeout, &mut self.timer).await?;
                    self.overdue.note_sent(&read);
                    drop(wire.exchange(&self.device, &[read], &mut self.timer).await);
                }
                None => wire.hang_up(),
            }
        }
        wire.prepare(self.device.timeout, &mut self.timer).await?;
        let sent = moment();
        if !wire.clear(permit, &self.device, &mut may_leave)? {
            return Ok(None);
        }
        let result = wire.exchange(&self.device, requests, &mut self.timer).await;
        let own = result.as_ref().ok().filter(|answers| !answers.iter().all(is_from_bridge));
        turn.note(since(sent), is_urgent && own.is_some());
        for (at, request) in requests.iter().enumerate() {
            self.overdue.note_sent(request);
            if let Some(answer) = own.map(|it| &it[at]).filter(|it| !is_from_bridge(it)) {
                self.overdue.note_answered(request, answer.is_err());
                self.markers.has_been_heard = true;
            }
        }
        if own.is_some() {
            (self.unanswered, self.has_answered) = (0, true);
        } else {
            self.unanswered = self.unanswered.saturating_add(1);
            if self.device.manners.bus.is_some() {
                self.rests_until = deadline_in(self.device.timeout / 2);
            }
            let took = since(sent).min(self.device.timeout);
            if let Some(mut next) = probe {
                *next = deadline_in(took * REST_AFTER_PROBE);
            }
        }
        result.map(Some)
    }
}
