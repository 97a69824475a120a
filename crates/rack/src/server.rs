//! A rack's connections, and their frames.
//!
//! A request that has arrived is carried out even if its connection has been reset since, as on any device that runs Linux.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::request::{Origin, Request, refusal};

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
/// Any more are closed at once.
const MOST_CONNECTIONS: usize = 64;
/// A client that has lost power says no goodbye.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
/// Room for the requests of a whole poll, whose answers then leave together.
const REQUESTS: usize = 1 << 12;

/// What stands behind the connections.
pub trait Device: Send + 'static {
    /// An error ends the connection.
    fn answer(&mut self, request: &Request) -> io::Result<Answer>;

    /// A request with this function made no sense, and has been refused.
    fn note_senseless(&mut self, _function: u8) {}
}

/// What becomes of a request.
pub enum Answer {
    Now(Vec<u8>),
    After(Duration, Vec<u8>),
    /// The connection is closed after it.
    Last(Vec<u8>),
    None,
}

/// Serves each connection that has a request, and then looks again, as a controller's scan does.
/// So a stall holds up the whole rack, and never one client's request while another's pass it.
pub fn serve_in_turn(listeners: &[TcpListener], device: &Mutex<impl Device>) -> ! {
    for it in listeners.iter() {
        it.set_nonblocking(true).expect("it is a socket");
    }
    let mut clients = Vec::<Client>::new();
    loop {
        let mut are_ready = wait_for_any(&clients, listeners).into_iter();
        clients.retain_mut(|client| match are_ready.next() {
            Some(true) => client.serve(device).is_ok(),
            _ => client.busy_at.elapsed() < IDLE_LIMIT,
        });
        let called = listeners.iter().zip(are_ready).filter(|&(_, is_ready)| is_ready);
        for (stream, _) in called.filter_map(|(listener, _)| listener.accept().ok()) {
            if clients.len() < MOST_CONNECTIONS && stream.set_nonblocking(true).is_ok() {
                clients.extend(Client::new(stream));
            }
        }
    }
}

/// Says of each client, and then of each listener, whether it is ready.
fn wait_for_any(clients: &[Client], listeners: &[TcpListener]) -> Vec<bool> {
    let wish =
        |it: &Client| if it.unsent.is_empty() { PollFlags::POLLIN } else { PollFlags::POLLOUT };
    let mut sockets =
        Vec::from_iter(clients.iter().map(|it| PollFd::new(it.stream.as_fd(), wish(it))));
    sockets.extend(listeners.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
    // After an interruption none is.
    _ = poll(&mut sockets, PollTimeout::NONE);
    sockets.iter().map(|it| it.any() != Some(false)).collect()
}

/// Serves one connection until it ends. A gateway ends each with a reset, which is no news.
pub fn serve_alone(stream: TcpStream, device: &Mutex<impl Device>) {
    if let Ok(mut client) = stream.set_read_timeout(Some(IDLE_LIMIT)).and(Client::new(stream)) {
        while client.serve(device).is_ok() {}
    }
}

struct Client {
    stream: TcpStream,
    from: IpAddr,
    answers: usize,
    opened_at: Instant,
    busy_at: Instant,
    unserved: Vec<u8>,
    unsent: Vec<u8>,
}

impl Client {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let (from, busy_at) = (stream.peer_addr()?.ip(), Instant::now());
        Ok(Self {
            stream,
            from,
            answers: 0,
            opened_at: busy_at,
            busy_at,
            unserved: Vec::new(),
            unsent: Vec::new(),
        })
    }

    /// Answers what one read brings, once the last answers have left. An error ends the connection.
    fn serve(&mut self, device: &Mutex<impl Device>) -> io::Result<()> {
        let outcome = if self.unsent.is_empty() { self.take_requests(device) } else { Ok(()) };
        if !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                sent => _ = self.unsent.drain(..sent?),
            }
        }
        outcome
    }

    fn take_requests(&mut self, device: &Mutex<impl Device>) -> io::Result<()> {
        let mut bytes = [0; REQUESTS];
        match self.stream.read(&mut bytes)? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            count => self.unserved.extend(&bytes[..count]),
        }
        let unserved = std::mem::take(&mut self.unserved);
        let mut rest = &unserved[..];
        while let Some((&header, after)) = rest.split_first_chunk::<HEADER>() {
            let [_, _, 0, 0, 0, length @ 2..=254, _] = header else {
                return Err(ErrorKind::InvalidData.into());
            };
            let Some((body, after)) = after.split_at_checked(usize::from(length) - 1) else {
                break;
            };
            self.answer(header, body, device)?;
            rest = after;
        }
        self.unserved = rest.into();
        Ok(())
    }

    fn answer(
        &mut self,
        mut header @ [.., unit]: [u8; HEADER],
        body: &[u8],
        device: &Mutex<impl Device>,
    ) -> io::Result<()> {
        let idle = std::mem::replace(&mut self.busy_at, Instant::now()).elapsed();
        let origin = Origin {
            from: self.from,
            unit,
            answers: self.answers,
            idle,
            opened_at: self.opened_at,
        };
        let answer = match Request::parse(body, origin) {
            Ok(request) => lock(device).answer(&request)?,
            Err(code) => {
                lock(device).note_senseless(body[0]);
                Answer::Now(refusal(body[0], code))
            }
        };
        let (Answer::Now(text) | Answer::After(_, text) | Answer::Last(text)) = &answer else {
            return Ok(());
        };
        if let Answer::After(delay, _) = answer {
            thread::sleep(delay);
        }
        header[5] = text.len() as u8 + 1;
        (self.answers, self.busy_at) = (self.answers + 1, Instant::now());
        for part in [&header[..], text] {
            self.unsent.extend(part);
        }
        match answer {
            Answer::Last(_) => Err(ErrorKind::ConnectionAborted.into()),
            _ => Ok(()),
        }
    }
}

pub fn lock<T>(device: &Mutex<T>) -> MutexGuard<'_, T> {
    device.lock().expect("answering does not panic")
}
