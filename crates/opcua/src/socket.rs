//! A socket that carries chunks, and knows how long each may have lain in it.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use opcua::types::StatusCode;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::lateness::Arrivals;
use crate::transport::{Result, chunk};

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
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // It fails only on a connection that has already ended.
        drop(stream.set_nodelay(true));
        let (unread, now) = (BytesMut::new(), Instant::now());
        let arrivals = Arrivals::new(now);
        Self { stream, unread, arrivals, first_came: now, last_came: now, awaited: None }
    }

    /// A chunk, and when it began to come, at the earliest. Nothing is lost if this is given up.
    pub async fn next_chunk(&mut self) -> Result<(Bytes, Instant)> {
        loop {
            if let Some(chunk) = chunk::take(&mut self.unread)? {
                self.awaited = self.awaited.and_then(|bytes| bytes.checked_sub(chunk.len()));
                return Ok((chunk, std::mem::replace(&mut self.first_came, self.last_came)));
            }
            let count = self.stream.read_buf(&mut self.unread).await;
            let count = count.ok().filter(|&count| count > 0).ok_or(CLOSED)?;
            self.last_came = self.arrivals.note_read(count);
            if count == self.unread.len() {
                self.first_came = self.last_came;
            }
            self.look();
        }
    }

    pub async fn send(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.look();
        while !bytes.is_empty() {
            let sent = timeout(STALLED_AFTER, self.stream.write_buf(&mut bytes)).await;
            sent.or(Err(CLOSED))?.or(Err(CLOSED))?;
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
