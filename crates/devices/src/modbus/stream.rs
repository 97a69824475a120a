//! What a connection runs over, and how one is made.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Result, bail};
use baton_os::threads::Alarm;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

/// A TCP connection, a serial port, or a fuzzer's stand-in.
pub trait Stream: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + std::fmt::Debug + Send + Unpin + 'static> Stream for T {}

/// `ours` is the gateway's own address. It calls from that of an `earlier` connection, if one is given.
pub async fn connect(
    ours: Option<IpAddr>,
    earlier: Option<SocketAddr>,
    device: SocketAddr,
    timeout: Duration,
    timer: &mut Alarm,
) -> Result<TcpStream> {
    let socket = if device.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let ours = ours.filter(|ours| ours.is_ipv4() == device.is_ipv4() && is_local(device));
    if let Some(source) = earlier.or(ours.map(|ours| (ours, 0).into())) {
        socket.bind(source)?;
    }
    let stream = tokio::select! {
        biased;
        stream = socket.connect(device) => stream?,
        () = timer.sleep(timeout) => bail!("it took no connection in {timeout:?}"),
    };
    stream.set_nodelay(true)?;
    // After an ordinary close the kernel would go on sending a lost write for minutes. With
    // these it forgets the write when we close or die, and soon after the timeout if we are frozen.
    setsockopt(&stream, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
    setsockopt(&stream, sockopt::TcpUserTimeout, &(timeout.as_millis() as u32))?;
    Ok(stream)
}

/// To a device on this machine, all its gateways would seem to come from one address. For any other the
/// route must choose, since the device may be on a network that only this host's other port reaches.
pub fn is_local(device: SocketAddr) -> bool {
    let any = if device.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
    let routed = UdpSocket::bind((any, 0)).and_then(|it| it.connect(device).and(it.local_addr()));
    device.ip().is_loopback() || routed.is_ok_and(|source| source.ip() == device.ip())
}

/// A stream that both the library and [our own reads](super::frames) use, one at a time.
///
/// Its end is an error, since the library would give whatever `errno` an earlier call has left behind.
#[derive(Clone, Debug)]
pub struct Shared(pub Arc<Mutex<dyn Stream>>);

impl Shared {
    pub fn new(stream: impl Stream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    fn with<T>(&self, poll: impl FnOnce(Pin<&mut dyn Stream>) -> T) -> T {
        poll(Pin::new(&mut *self.0.lock().expect("polling does not panic")))
    }
}

impl AsyncRead for Shared {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(self.with(|stream| stream.poll_read(context, buffer)))?;
        let has_ended = room > 0 && buffer.remaining() == room;
        Poll::Ready(if has_ended { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

impl AsyncWrite for Shared {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.with(|stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_shutdown(context))
    }
}
