//! The TCP connection to one address, or one serial port, on which its units take turns.
//!
//! A serial bridge has one bus, and often takes one connection. A request holds the connection from
//! its sending to its answer, and any failure resets it, since a late answer would be taken for the next one's.

mod turns;

use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::{Bus, Device, Place};
use baton_os::clock::{deadline_in, left_until, moment};
use baton_os::threads::Alarm;
use tokio::sync::Mutex;
use tokio_modbus::bytes::Bytes;
use tokio_modbus::client::{Client, rtu};
use tokio_modbus::{ExceptionCode, Request, Slave};

use self::turns::Turns;
use super::frames;
use super::held_writes::{Guard, Recallable};
use super::serial::Port;
use super::stream::{Shared, Stream, connect, is_local};

/// A server that takes one connection must have seen the last one go.
const PAUSE_AFTER_RESET: Duration = Duration::from_millis(2);
/// How often a server that is thought to hang up is given the chance not to.
const TRY_TO_KEEP_EVERY: Duration = Duration::from_secs(1);

/// What a device made of a request. After a refusal the connection is still good.
pub type Answer<T> = Result<T, ExceptionCode>;

pub struct Server {
    pub turns: Turns<Wire>,
    /// If it has several units: when one that has stopped answering may next hold up the others.
    pub next_probe: Mutex<Deadline>,
    /// Each unit that uses it holds a clone, whether or not it is still in the map.
    pub users: Arc<()>,
    /// Whom its wire calls from, its two pauses, and its bus.
    manners: (Option<IpAddr>, Duration, Duration, Option<Bus>),
}

/// The gateway, as far as its connections differ from another's.
#[derive(Clone, Copy, Default)]
pub struct Caller {
    pub address: Option<IpAddr>,
    pub is_paired: bool,
}

pub struct Wire {
    caller: Caller,
    address: Place,
    bus: Option<Bus>,
    port: Port,
    connect_pause: Duration,
    request_pause: Duration,
    open: Option<Open>,
    /// It begins anywhere, so that an answer to the last process is not taken for ours.
    pub next_id: u16,
    /// No request leaves before this, and no connection is made.
    free_at: Deadline,
    /// How many answers this connection has had, and the last that the server closed.
    answers: u32,
    closed_after: Option<u32>,
    /// How many the server gives before it hangs up, if it has done so twice after as many.
    most_answers: Option<u32>,
    /// When a connection is next kept beyond that.
    trial_at: Deadline,
    sources: Sources,
}

/// Where its connections come from.
///
/// A server that has missed our reset may keep its only connection for us for ever. A call from that one's port ends it,
/// since TCP then resets it again. A firewall may shun that port, so only every other try is made from it.
#[derive(Default)]
struct Sources {
    latest: Option<SocketAddr>,
    last_answered: Option<SocketAddr>,
    is_its_turn: bool,
}

impl Sources {
    fn next(&mut self) -> Option<SocketAddr> {
        let source = if self.is_its_turn { self.last_answered } else { None };
        self.is_its_turn ^= true;
        source
    }

    fn note_answer(&mut self) {
        (self.last_answered, self.is_its_turn) = (self.latest, false);
    }
}

struct Open {
    stream: Shared,
    /// A serial port has none.
    /// It is dropped after the stream, so that its timers run until a write has been called back.
    guard: Option<Guard>,
}

/// A gateway's servers, by the devices that they serve.
pub struct Servers {
    shared: Vec<(Place, Arc<Server>)>,
    pub caller: Caller,
}

impl Servers {
    pub fn new(devices: &[Arc<Device>], caller: Caller) -> Self {
        let mut sharing: Vec<_> =
            devices.iter().map(|it| &**it).filter(|it| !it.manners.has_own_connection).collect();
        sharing.sort_by_key(|device| &device.address);
        let groups = sharing.chunk_by(|one, other| one.address == other.address);
        let shared =
            groups.map(|units| (units[0].address.clone(), Server::new(units, caller))).collect();
        Self { shared, caller }
    }

    /// Those of another revision's devices. One that would be no different is kept, with its connection.
    pub fn revised(&self, devices: &[Arc<Device>], caller: Caller) -> Self {
        let mut next = Self::new(devices, caller);
        for (address, server) in &mut next.shared {
            let old = self.shared.iter().find(|it| it.0 == *address && it.1.is_like(server));
            if let Some(old) = old {
                server.clone_from(&old.1);
            }
        }
        next
    }

    /// One that it lacks is made for this `caller`, so units that have left the map share theirs too.
    pub fn of(&mut self, device: &Device, caller: Caller) -> Arc<Server> {
        if device.manners.has_own_connection {
            return Server::new(&[device], caller);
        }
        let at = self.shared.binary_search_by_key(&&device.address, |(address, _)| address);
        let at = at.unwrap_or_else(|at| {
            self.shared.insert(at, (device.address.clone(), Server::new(&[device], caller)));
            at
        });
        self.shared[at].1.clone()
    }
}

impl Server {
    /// `units` have one address.
    pub fn new(units: &[&Device], caller: Caller) -> Arc<Self> {
        let manners = units.iter().map(|unit| unit.manners);
        let bus = units[0].manners.bus;
        let wire = Wire {
            caller,
            address: units[0].address.clone(),
            bus,
            port: Port::default(),
            connect_pause: manners.clone().map(|it| it.connect_pause).max().unwrap_or_default(),
            request_pause: manners
                .map(|it| it.request_pause)
                .chain(bus.map(Bus::silence))
                .max()
                .unwrap_or_default(),
            open: None,
            next_id: RandomState::new().hash_one(()) as u16,
            free_at: moment(),
            answers: 0,
            closed_after: None,
            most_answers: None,
            trial_at: moment(),
            sources: Sources::default(),
        };
        let (next_probe, users) = (Mutex::new(moment()), Arc::default());
        let manners = (caller.address, wire.connect_pause, wire.request_pause, bus);
        Arc::new(Self { turns: Turns::new(wire), next_probe, users, manners })
    }

    /// Whether it could stand in for another server of its address.
    pub fn is_like(&self, other: &Self) -> bool {
        self.manners == other.manners
    }
}

impl Wire {
    /// Connects if need be, and returns when a request can leave at once.
    pub async fn prepare(&mut self, timeout: Duration, timer: &mut Alarm) -> Result<()> {
        wait_until(self.free_at, timer).await;
        match (&self.address, self.bus) {
            (Place::Serial(path), Some(bus)) => {
                let stream = self.port.cleared(path, bus)?;
                self.open = Some(Open { stream, guard: None });
            }
            (&Place::Tcp(socket), _) if self.open.is_none() => {
                let stream =
                    connect(self.caller.address, self.sources.next(), socket, timeout, timer)
                        .await?;
                self.sources.latest = Some(stream.local_addr()?);
                let guard = Some(Guard::new(&stream, self.caller.is_paired)?);
                // A device on this machine has each write at once, and must be left to carry it out as any other would.
                if self.caller.is_paired && !is_local(socket) {
                    self.attach(Recallable::new(stream)?, guard);
                } else {
                    self.attach(stream, guard);
                }
                wait_until(deadline_in(self.connect_pause), timer).await;
            }
            _ => {}
        }
        Ok(())
    }

    pub fn attach(&mut self, stream: impl Stream, guard: Option<Guard>) {
        self.open = Some(Open { stream: Shared::new(stream), guard });
        self.answers = 0;
    }

    pub fn hang_up(&mut self) {
        if self.open.take().is_some() {
            self.free_at = deadline_in(left_until(self.free_at).max(PAUSE_AFTER_RESET));
        }
    }

    /// Whether the server is expected to have hung up, so that only a read may find out.
    pub fn is_on_trial(&self) -> bool {
        self.open.is_some() && Some(self.answers) == self.most_answers
    }

    /// Asks whether a request may leave. If so, and it has a `permit`, that binds it until its answer.
    /// It is an error, which resets the connection, if this host could keep such a request for later.
    pub fn clear(
        &mut self,
        permit: Option<Deadline>,
        device: &Device,
        may_leave: impl FnOnce() -> bool,
    ) -> Result<bool> {
        let guard = self.open.as_mut().and_then(|open| open.guard.as_mut());
        let Some((guard, until)) = guard.zip(permit) else { return Ok(may_leave()) };
        guard.clear(until, device, may_leave).inspect_err(|_| self.hang_up())
    }

    /// Makes one request, or several reads, within one timeout.
    ///
    /// A failure resets the connection here and now, before anyone is told that the write is over. The device may
    /// still carry that out, so a gateway whose partner could follow it at once lets the whole timeout pass first.
    pub async fn exchange(
        &mut self,
        device: &Device,
        requests: &[Request<'_>],
        timer: &mut Alarm,
    ) -> Result<Vec<Answer<Bytes>>> {
        let mut open = self.open.take().expect("it has been prepared");
        let first_id = self.next_id;
        self.next_id = first_id.wrapping_add(requests.len() as u16);
        let mut times_out_at = None;
        // This begins once the request has left.
        let timeout = async {
            times_out_at = Some(deadline_in(device.timeout));
            timer.time_out(device.timeout).await;
        };
        let result = tokio::select! {
            biased;
            result = open.call(device, first_id, requests) => result.map_err(|error| self.explain(error)),
            () = timeout => Err(anyhow::anyhow!("no answer came in {:?}", device.timeout)),
        };
        for _ in result.iter() {
            self.sources.note_answer();
        }
        self.answers = self.answers.saturating_add(requests.len() as u32);
        if result.is_ok() && Some(self.answers) > self.most_answers.max(self.closed_after) {
            (self.most_answers, self.closed_after) = (None, None);
        }
        // A write that met the hang-up might have been carried out or not, and could not be repeated.
        let is_spent = Some(self.answers) == self.most_answers;
        let is_kept = result.is_ok() && (!is_spent || left_until(self.trial_at).is_zero());
        if is_spent && is_kept {
            self.trial_at = deadline_in(TRY_TO_KEEP_EVERY);
        }
        let least_pause = if is_kept { Duration::ZERO } else { PAUSE_AFTER_RESET };
        self.free_at = deadline_in(self.request_pause.max(least_pause));
        self.open = is_kept.then_some(open);
        if result.is_err() && self.caller.is_paired && requests.iter().any(is_write) {
            wait_until(times_out_at.unwrap_or(deadline_in(device.timeout)), timer).await;
        }
        result
    }

    fn explain(&mut self, error: tokio_modbus::Error) -> anyhow::Error {
        use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match &error {
            tokio_modbus::Error::Transport(error)
                if matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe) =>
            {
                self.note_hang_up();
                anyhow::anyhow!("it closed the connection")
            }
            _ => anyhow::Error::from(error).context("the connection broke"),
        }
    }

    fn note_hang_up(&mut self) {
        let Self { ref address, answers, .. } = *self;
        if answers > 0
            && self.closed_after.replace(answers) == Some(answers)
            && self.most_answers.replace(answers) != Some(answers)
        {
            tracing::info!(
                "{address} hangs up after answer {answers}, so each connection is renewed then"
            );
        }
    }
}

impl Open {
    async fn call(
        &mut self,
        device: &Device,
        first_id: u16,
        requests: &[Request<'_>],
    ) -> Result<Vec<Answer<Bytes>>, tokio_modbus::Error> {
        let (stream, unit) = (self.stream.clone(), device.unit_id);
        let answers = match device.manners.bus {
            Some(_) => {
                match rtu::attach_slave(stream, Slave(unit)).call(requests[0].clone()).await? {
                    Ok(response) => vec![Ok(frames::data_of(&requests[0], response)?)],
                    Err(why) => vec![Err(why)],
                }
            }
            None => frames::exchange(stream, (unit, first_id), requests).await?,
        };
        if let Some(guard) = &self.guard
            && is_write(&requests[0])
        {
            guard.note_answer();
        }
        Ok(answers)
    }
}

pub async fn wait_until(deadline: Deadline, timer: &mut Alarm) {
    let left = left_until(deadline);
    if !left.is_zero() {
        timer.sleep(left).await;
    }
}

pub fn is_write(request: &Request<'_>) -> bool {
    use Request::{ReadCoils, ReadDiscreteInputs, ReadHoldingRegisters, ReadInputRegisters};
    !matches!(
        request,
        ReadCoils(..) | ReadDiscreteInputs(..) | ReadHoldingRegisters(..) | ReadInputRegisters(..)
    )
}
