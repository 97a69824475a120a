//! A client can hang up inside TLS, and leave its socket open. The server reads no further than the requests that it is
//! ready for, so it would see that only after it had carried those out.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::connections::{TrackedStream, lock};
use super::fresh::{count_unread, wait_of_unread};

/// A connection's TLS, in which one can look ahead.
pub struct Session {
    /// With the task that last waited to read it.
    stream: Mutex<(TlsStream<TrackedStream>, Option<Waker>)>,
    has_ended: AtomicBool,
}

/// What the server reads and writes.
pub struct SharedTls(Arc<Session>);

impl SharedTls {
    /// Lets the stream's connection look into it.
    pub fn new(stream: TlsStream<TrackedStream>) -> Self {
        let connection = stream.get_ref().0.1.clone();
        let session =
            Arc::new(Session { stream: Mutex::new((stream, None)), has_ended: false.into() });
        _ = connection.session.set(Arc::downgrade(&session));
        Self(session)
    }
}

impl Session {
    /// Whether the goodbye is among what has been taken from the socket.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    fn note_end(&self, stream: &mut TlsStream<TrackedStream>) {
        let state = stream.get_mut().1.process_new_packets();
        self.has_ended.store(state.map_or(true, |it| it.peer_has_closed()), Ordering::Relaxed);
    }

    /// Takes what lies in the socket, as far as TLS has room. The server then finds it there.
    pub fn look_ahead(&self) {
        let (stream, reader) = &mut *lock(&self.stream);
        while !self.has_ended() {
            let (TrackedStream(socket, connection), tls) = stream.get_mut();
            if count_unread(connection.socket) == 0 {
                return;
            }
            connection.note_wait(wait_of_unread(connection.socket));
            if tls.read_tls(&mut Direct(socket)).unwrap_or(0) == 0 {
                return;
            }
            self.note_end(stream);
            if let Some(reader) = reader.take() {
                reader.wake();
            }
        }
    }
}

/// Reads a socket whether or not the runtime has heard that it has bytes.
struct Direct<'a>(&'a tokio::net::TcpStream);

impl io::Read for Direct<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(nix::unistd::read(self.0, buffer)?)
    }
}

impl AsyncRead for SharedTls {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (stream, reader) = &mut *lock(&self.0.stream);
        let result = Pin::new(&mut *stream).poll_read(context, buffer);
        match result {
            Poll::Pending => *reader = Some(context.waker().clone()),
            Poll::Ready(_) => self.0.note_end(stream),
        }
        result
    }
}

impl AsyncWrite for SharedTls {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut lock(&self.0.stream).0).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0.stream).0).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0.stream).0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;
    use std::os::fd::AsRawFd;

    use baton_files::tls::{self, Authority};
    use baton_node::copy::Client;
    use baton_os::tcp::have_news;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::{TlsAcceptor, TlsConnector, client};

    use super::super::connections::Connection;
    use super::*;

    async fn in_turns<T>(connection: &Connection, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        std::future::poll_fn(|context| {
            connection.end_turn();
            work.as_mut().poll(context)
        })
        .await
    }

    async fn connect() -> (client::TlsStream<TcpStream>, SharedTls, Arc<Connection>) {
        let host = IpAddr::from([127, 0, 0, 1]);
        let authority = Authority::from_text(&Authority::generate().unwrap()).unwrap();
        let trusted = authority.certificate([host].into_iter()).unwrap();
        let ours = tls::server(&authority.issue("a", [host], &trusted).unwrap()).unwrap();
        let listener = TcpListener::bind((host, 0)).await.unwrap();
        let theirs = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let connection = Connection::new(host, socket.as_raw_fd());
        let connector = TlsConnector::from(Arc::new(baton_api::tls::client(&trusted)));
        let accepted =
            TlsAcceptor::from(Arc::new(ours)).accept(TrackedStream(socket, connection.clone()));
        let (client, server) =
            tokio::join!(connector.connect(host.into(), theirs), in_turns(&connection, accepted),);
        (client.unwrap(), SharedTls::new(server.unwrap()), connection)
    }

    /// The runtime gets no turn meanwhile.
    fn await_news(connection: &Connection) {
        while have_news([connection.socket].into_iter()).eq([false]) {
            std::thread::yield_now();
        }
    }

    #[tokio::test]
    async fn a_client_that_has_hung_up_is_seen_without_a_turn_of_its_task() {
        for (says_goodbye, is_read) in [(false, false), (true, false), (true, true)] {
            let (mut client, mut server, connection) = connect().await;
            client.write_all(b"one two").await.unwrap();
            await_news(&connection);
            assert!(!connection.has_hung_up(true), "a further request is no goodbye");
            let mut first = [0; 3];
            server.read_exact(&mut first).await.unwrap();
            assert_eq!(&first, b"one");

            if says_goodbye {
                client.get_mut().1.send_close_notify();
                client.flush().await.unwrap();
            } else {
                client.get_mut().0.shutdown().await.unwrap();
            }
            await_news(&connection);
            if is_read {
                in_turns(&connection, server.read_to_end(&mut Vec::new())).await.unwrap();
            }
            assert!(connection.has_hung_up(!is_read));
        }
    }
}
