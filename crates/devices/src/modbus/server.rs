//! The TCP connection to one address, on which its units take turns.
//!
//! A serial bridge has one bus, and often takes one connection. A request holds the connection from
//! its sending to its answer, and any failure resets it, since a late answer would be taken for the next one's.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use anyhow::{Result, bail};
use baton_model::Deadline;
use baton_model::modbus::Device;
use baton_os::clock::{deadline_in, left_until, moment};
use baton_os::threads::Timer;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// A server that takes one connection must have seen the last one go.
const PAUSE_AFTER_RESET: Duration = Duration::from_millis(2);

/// What a device made of a request. After a refusal the connection is still good.
pub type Answer<T> = Result<T, ExceptionCode>;

/// What a connection runs over.
pub trait Stream: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static> Stream for T {}

pub struct Server {
    /// Turns are given in the order in which they were asked for.
    pub wire: Mutex<Wire>,
    /// If it has several units: when one that has stopped answering may next hold up the others.
    pub next_probe: Option<Mutex<Deadline>>,
}

pub struct Wire {
    address: SocketAddr,
    connect_pause: Duration,
    request_pause: Duration,
    client: Option<Context>,
    /// No request leaves before this, and no connection is made.
    free_at: Deadline,
    /// How many answers this connection has had, and the last that the server closed.
    answers: u32,
    closed_after: Option<u32>,
    /// How many the server gives before it hangs up, if it has done so twice after as many.
    most_answers: Option<u32>,
}

/// A gateway's servers, by the devices that they serve.
pub struct Servers(Vec<(SocketAddr, Arc<Server>)>);

impl Servers {
    pub fn new(devices: &[Device]) -> Self {
        let mut sharing: Vec<_> =
            devices.iter().filter(|it| !it.manners.has_own_connection).collect();
        sharing.sort_by_key(|device| device.address);
        let groups = sharing.chunk_by(|one, other| one.address == other.address);
        Self(groups.map(|units| (units[0].address, Server::new(units))).collect())
    }

    pub fn of(&self, device: &Device) -> Arc<Server> {
        let at = self.0.binary_search_by_key(&device.address, |&(address, _)| address);
        let shared = at.ok().filter(|_| !device.manners.has_own_connection);
        shared.map_or_else(|| Server::new(&[device]), |at| self.0[at].1.clone())
    }
}

impl Server {
    /// `units` have one address.
    pub fn new(units: &[&Device]) -> Arc<Self> {
        let manners = units.iter().map(|unit| unit.manners);
        let wire = Wire {
            address: units[0].address,
            connect_pause: manners.clone().map(|it| it.connect_pause).max().unwrap_or_default(),
            request_pause: manners.map(|it| it.request_pause).max().unwrap_or_default(),
            client: None,
            free_at: moment(),
            answers: 0,
            closed_after: None,
            most_answers: None,
        };
        let next_probe = (units.len() > 1).then(|| Mutex::new(moment()));
        Arc::new(Self { wire: Mutex::new(wire), next_probe })
    }
}

impl Wire {
    /// Connects if need be, and returns when a request can leave at once.
    pub async fn prepare(&mut self, timeout: Duration, timer: &mut Timer) -> Result<()> {
        wait_until(self.free_at, timer).await;
        if self.client.is_none() {
            self.attach(connect(self.address, timeout, timer).await?);
            wait_until(deadline_in(self.connect_pause), timer).await;
        }
        Ok(())
    }

    pub fn attach(&mut self, stream: impl Stream) {
        (self.client, self.answers) = (Some(tcp::attach(EndIsAnError(stream))), 0);
    }

    /// A failure resets the connection here and now, before anyone is told that the write is over.
    pub async fn exchange(
        &mut self,
        device: &Device,
        request: &Request<'_>,
        timer: &mut Timer,
    ) -> Result<Answer<Response>> {
        let mut client = self.client.take().expect("it has been prepared");
        client.set_slave(Slave(device.unit_id));
        let result = tokio::select! {
            biased;
            result = client.call(request.clone()) => result.map_err(|error| self.explain(error)),
            () = timer.sleep(device.timeout) => Err(anyhow::anyhow!("no answer came in {:?}", device.timeout)),
        };
        let result = result.and_then(|answer| match &answer {
            Ok(response) if !is_answer_to(request, response) => {
                bail!("its answer has another address, length or value than the request")
            }
            _ => Ok(answer),
        });
        self.answers = self.answers.saturating_add(1);
        // A write that met the hang-up might have been carried out or not, and could not be repeated.
        let is_kept = result.is_ok() && Some(self.answers) != self.most_answers;
        let least_pause = if is_kept { Duration::ZERO } else { PAUSE_AFTER_RESET };
        self.free_at = deadline_in(self.request_pause.max(least_pause));
        self.client = is_kept.then_some(client);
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
        let Self { address, answers, .. } = *self;
        if answers > 0 && self.closed_after.replace(answers) == Some(answers) {
            self.most_answers = Some(answers);
            tracing::info!(
                "{address} hangs up after answer {answers}, so each connection is renewed then"
            );
        }
    }
}

pub async fn wait_until(deadline: Deadline, timer: &mut Timer) {
    let left = left_until(deadline);
    if !left.is_zero() {
        timer.sleep(left).await;
    }
}

async fn connect(address: SocketAddr, timeout: Duration, timer: &mut Timer) -> Result<TcpStream> {
    let stream = tokio::select! {
        biased;
        stream = TcpStream::connect(address) => stream?,
        () = timer.sleep(timeout) => bail!("it took no connection in {timeout:?}"),
    };
    stream.set_nodelay(true)?;
    // After an ordinary close the kernel would go on sending a lost write for minutes. With
    // these it forgets the write when we close or die, and soon after the timeout if we are frozen.
    setsockopt(&stream, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
    setsockopt(&stream, sockopt::TcpUserTimeout, &(timeout.as_millis() as u32))?;
    Ok(stream)
}

/// The library compares only the header and the function.
fn is_answer_to(request: &Request<'_>, response: &Response) -> bool {
    use {Request as Q, Response as A};
    match (request, response) {
        (Q::ReadHoldingRegisters(_, count), A::ReadHoldingRegisters(words))
        | (Q::ReadInputRegisters(_, count), A::ReadInputRegisters(words)) => {
            words.len() == usize::from(*count)
        }
        (Q::ReadCoils(_, count), A::ReadCoils(bits))
        | (Q::ReadDiscreteInputs(_, count), A::ReadDiscreteInputs(bits)) => {
            bits.len() == usize::from(*count).next_multiple_of(8)
        }
        (Q::WriteMultipleRegisters(first, words), A::WriteMultipleRegisters(echo, count)) => {
            (first, words.len()) == (echo, usize::from(*count))
        }
        (Q::WriteMultipleCoils(first, bits), A::WriteMultipleCoils(echo, count)) => {
            (first, bits.len()) == (echo, usize::from(*count))
        }
        (Q::WriteSingleRegister(at, word), A::WriteSingleRegister(echo, echoed)) => {
            (at, word) == (echo, echoed)
        }
        (Q::WriteSingleCoil(at, bit), A::WriteSingleCoil(echo, echoed)) => {
            (at, bit) == (echo, echoed)
        }
        _ => false,
    }
}

/// At the end of a stream the library gives whatever `errno` an earlier call has left behind.
#[derive(Debug)]
struct EndIsAnError<S>(S);

impl<S: Stream> AsyncRead for EndIsAnError<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        let has_ended = room > 0 && buffer.remaining() == room;
        Poll::Ready(if has_ended { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

impl<S: Stream> AsyncWrite for EndIsAnError<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
