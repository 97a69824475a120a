//! A rack's connections, and their frames.

use std::convert::Infallible;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use baton_model::Sockets;
use baton_model::devices::{Admits, Device};
use nix::poll::{PollFd, PollFlags, ppoll};

use crate::rack::{Rack, Sender};

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
const MOST_CONNECTIONS: usize = 16;
/// A client that has lost power says no goodbye. These are in cycles.
const IDLE_LIMIT: u32 = 100;
/// A device that has room for only one must be quick to drop it.
const SHORT_IDLE_LIMIT: u32 = 5;
const READ_AT_ONCE: usize = 8192;

pub struct Server {
    listeners: Vec<TcpListener>,
    clients: Vec<Client>,
    admits: Admits,
    cycle: Duration,
    rack: Rack,
}

struct Client {
    stream: TcpStream,
    sender: Sender,
    unanswered: Vec<u8>,
    heard: Instant,
}

impl Server {
    pub fn bind(device: &Device, cycle: Duration, rack: Rack) -> io::Result<Self> {
        let listeners = device.sockets().into_iter().flat_map(Sockets::all).map(TcpListener::bind);
        let listeners = listeners.collect::<io::Result<Vec<_>>>()?;
        listeners.iter().try_for_each(|listener| listener.set_nonblocking(true))?;
        Ok(Self { listeners, clients: Vec::new(), admits: device.admits, cycle, rack })
    }

    /// It fails only if the log does.
    pub fn run(mut self) -> io::Result<Infallible> {
        let limit = if self.admits == Admits::Many { IDLE_LIMIT } else { SHORT_IDLE_LIMIT };
        let mut answers = Vec::new();
        loop {
            let events = self.wait();
            let now = Instant::now();
            self.rack.catch_up(now)?;
            // As in most small TCP stacks, a reset discards what has not been read.
            let mut is_open: Vec<_> =
                events.iter().map(|it| !it.contains(PollFlags::POLLHUP)).collect();
            for at in (0..self.clients.len()).filter(|&at| events[at] == PollFlags::POLLIN) {
                let is_rival = |(other, client): (usize, &Client)| {
                    other != at && is_open[other] && client.sender.has_written
                };
                let has_rival = self.clients.iter().enumerate().any(is_rival);
                let client = &mut self.clients[at];
                client.sender.may_write = self.admits != Admits::OneWriter || !has_rival;
                client.heard = now;
                is_open[at] = client.serve(&mut self.rack, &mut answers)?;
            }
            let mut is_open = is_open.into_iter();
            self.clients
                .retain(|it| is_open.next() == Some(true) && now - it.heard < self.cycle * limit);
            let callers = &events[events.len() - self.listeners.len()..];
            for listener in (0..callers.len()).filter(|&at| callers[at] == PollFlags::POLLIN) {
                // One that has gone already is no news.
                _ = self.accept(listener, now);
            }
        }
    }

    /// Gives the events of each client, and then each listener's.
    fn wait(&self) -> Vec<PollFlags> {
        let files = self.clients.iter().map(|client| client.stream.as_fd());
        let files = files.chain(self.listeners.iter().map(AsFd::as_fd));
        let mut files: Vec<_> = files.map(|file| PollFd::new(file, PollFlags::POLLIN)).collect();
        // If it is interrupted, nothing has an event.
        _ = ppoll(&mut files, Some(self.cycle.into()), None);
        files.iter().map(|file| file.revents().unwrap_or(PollFlags::POLLHUP)).collect()
    }

    fn accept(&mut self, listener: usize, now: Instant) -> io::Result<()> {
        let (stream, from) = self.listeners[listener].accept()?;
        let room = if self.admits == Admits::OneConnection { 1 } else { MOST_CONNECTIONS };
        if self.clients.len() < room {
            stream.set_nonblocking(true)?;
            stream.set_nodelay(true)?;
            let sender = Sender { address: from.ip(), may_write: false, has_written: false };
            self.clients.push(Client { stream, sender, unanswered: Vec::new(), heard: now });
        }
        Ok(())
    }
}

impl Client {
    /// Answers all that has come, at once, and says whether the connection is still good.
    fn serve(&mut self, rack: &mut Rack, answers: &mut Vec<u8>) -> io::Result<bool> {
        let mut bytes = [0; READ_AT_ONCE];
        match self.stream.read(&mut bytes) {
            Ok(length @ 1..) => self.unanswered.extend(&bytes[..length]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            _ => return Ok(false),
        }
        answers.clear();
        let mut rest = &self.unanswered[..];
        while let Some((header, body)) = rest.split_first_chunk::<HEADER>() {
            let &[_, _, 0, 0, 0, length @ 1..=254, _] = header else { return Ok(false) };
            let Some((request, after)) = body.split_at_checked(usize::from(length) - 1) else {
                break;
            };
            let start = answers.len();
            answers.extend(header);
            rack.answer(&mut self.sender, request, answers)?;
            answers[start + 5] = (answers.len() - start - (HEADER - 1)) as u8;
            rest = after;
        }
        self.unanswered = rest.to_vec();
        Ok(self.stream.write_all(answers).is_ok())
    }
}
