//! A socket that carries chunks, and knows how long each may have lain in it.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use opcua::types::StatusCode;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::lateness::Arrivals;
use crate::transport::{Result, chunk, require};

pub const CLOSED: StatusCode = StatusCode::BadConnectionClosed;
/// A peer that takes nothing for this long has gone. Its unsent answers must not hold its user's share.
const STALLED_AFTER: Duration = Duration::from_secs(10);

pub struct Socket {
    stream: TcpStream,
    unread: BytesMut,
    arrivals: Arrivals,
    /// When the first and the last of the unread bytes came, at the earliest.
    first_came: Instant,
    last_came: Instant,
    /// How many more bytes had come before we last [waited](Self::await_hang_up), until a later one is taken.
    awaited: Option<usize>,
    /// What did not fit in the socket's buffers, oldest first.
    unsent: VecDeque<Unsent>,
    /// The bytes of those that hold no room, but for the first.
    uncounted: usize,
    /// When the first of those began to leave, and when the peer last took any of it.
    sending_since: Instant,
    last_taken: Instant,
}

struct Unsent {
    bytes: Bytes,
    /// Its request's part of its user's share.
    room: Option<OwnedSemaphorePermit>,
}

impl Unsent {
    fn uncounted(&self) -> usize {
        if self.room.is_some() { 0 } else { self.bytes.len() }
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // It fails only on a connection that has already ended.
        drop(stream.set_nodelay(true));
        let (unread, now) = (BytesMut::new(), Instant::now());
        let arrivals = Arrivals::new(now);
        Self {
            stream,
            unread,
            arrivals,
            first_came: now,
            last_came: now,
            awaited: None,
            unsent: VecDeque::new(),
            uncounted: 0,
            sending_since: now,
            last_taken: now,
        }
    }

    /// A chunk, and when it began to come, at the earliest. Nothing is lost if this is given up.
    pub async fn next_chunk(&mut self) -> Result<(Bytes, Instant)> {
        loop {
            if let Some(chunk) = self.next_chunk_or_room().await? {
                return Ok(chunk);
            }
        }
    }

    /// The same, while it sends what is [queued](Self::queue). It gives nothing when the last of that leaves.
    pub async fn next_chunk_or_room(&mut self) -> Result<Option<(Bytes, Instant)>> {
        loop {
            if self.is_backed_up() {
                self.send_what_fits()?;
                if !self.is_backed_up() {
                    return Ok(None);
                }
            }
            if let Some(chunk) = chunk::take(&mut self.unread)? {
                self.awaited = self.awaited.and_then(|bytes| bytes.checked_sub(chunk.len()));
                return Ok(Some((chunk, std::mem::replace(&mut self.first_came, self.last_came))));
            }
            let is_backed_up = self.is_backed_up();
            let (mut reader, writer) = self.stream.split();
            let count = tokio::select! {
                count = reader.read_buf(&mut self.unread) => count,
                _ = writer.writable(), if is_backed_up => continue,
            };
            let count = count.ok().filter(|&count| count > 0).ok_or(CLOSED)?;
            self.last_came = self.arrivals.note_read(count);
            if count == self.unread.len() {
                self.first_came = self.last_came;
            }
            self.look();
        }
    }

    /// Returns once these bytes have left, after all that was queued.
    pub async fn send(&mut self, bytes: &[u8]) -> Result<()> {
        self.queue(Bytes::copy_from_slice(bytes), None)?;
        self.flush().await
    }

    /// Sends what fits at once, and keeps the rest, with its `room`.
    pub fn queue(&mut self, bytes: Bytes, room: Option<OwnedSemaphorePermit>) -> Result<()> {
        self.look();
        let unsent = Unsent { bytes, room };
        if self.is_backed_up() {
            self.uncounted += unsent.uncounted();
        } else {
            (self.sending_since, self.last_taken) = (Instant::now(), Instant::now());
        }
        self.unsent.push_back(unsent);
        self.send_what_fits()
    }

    /// Returns once all that was queued has left.
    pub async fn flush(&mut self) -> Result<()> {
        while self.is_backed_up() {
            _ = timeout(STALLED_AFTER, self.stream.writable()).await;
            self.send_what_fits()?;
        }
        Ok(())
    }

    pub fn is_backed_up(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The bytes that wait behind another answer, and that no user's share counts.
    pub fn uncounted_bytes(&self) -> usize {
        self.uncounted
    }

    /// For how long the answer that is leaving has been doing so.
    pub fn wait_of_oldest_unsent(&self) -> Duration {
        if self.is_backed_up() { self.sending_since.elapsed() } else { Duration::ZERO }
    }

    fn send_what_fits(&mut self) -> Result<()> {
        while let Some(first) = self.unsent.front_mut() {
            match self.stream.try_write(&first.bytes) {
                Ok(count) => first.bytes.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return require(self.last_taken.elapsed() < STALLED_AFTER, CLOSED);
                }
                Err(_) => return Err(CLOSED),
            }
            self.last_taken = Instant::now();
            if first.bytes.is_empty() {
                self.unsent.pop_front();
                self.uncounted -= self.unsent.front().map_or(0, Unsent::uncounted);
                self.sending_since = self.last_taken;
            }
        }
        Ok(())
    }

    /// Gives a peer whose packets were held up the time to say that it has hung up.
    ///
    /// One wait serves all that has come by then, or the last of many writes would be too old to make.
    pub async fn await_hang_up(&mut self) {
        if self.awaited.is_none() {
            let in_kernel = rustix::io::ioctl_fionread(&self.stream).unwrap_or_default();
            self.awaited = Some(self.unread.len() + in_kernel as usize);
            baton_os::tcp::await_hang_up(self.stream.as_raw_fd()).await;
        }
    }

    /// Whether the peer has closed its end, even if some of its requests are still unread.
    pub fn has_hung_up(&self) -> bool {
        let mut ours = [PollFd::new(&self.stream, PollFlags::RDHUP)];
        poll(&mut ours, Some(&Timespec::default())) == Ok(1)
    }

    /// Notes that nothing waits to be read, if that is so. A chunk is taken to be as old as the last look.
    pub fn look(&mut self) {
        let now = Instant::now();
        if rustix::io::ioctl_fionread(&self.stream) == Ok(0) {
            self.arrivals.note_empty(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_peer_that_takes_nothing_of_its_answers_is_given_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0);
        let more_than_any_buffer = vec![0; 128 << 20];
        let sent = timeout(6 * STALLED_AFTER, socket.send(&more_than_any_buffer)).await;
        assert_eq!(sent, Ok(Err(CLOSED)));
    }

    #[tokio::test]
    async fn chunks_that_came_together_share_one_wait_for_a_hanging_up() {
        const CHUNK: &[u8] = b"MSGF\x10\0\0\0contents";
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0);
        for _ in 0..2 {
            peer.write_all(&CHUNK.repeat(3)).await.unwrap();
            let mut waits = Vec::new();
            for _ in 0..3 {
                socket.next_chunk().await.unwrap();
                let mut wait = pin!(socket.await_hang_up());
                waits
                    .push(wait.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            }
            assert_eq!(waits, [true, false, false]);
        }
    }
}
