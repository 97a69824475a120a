//! A TCP connection that forgets a write once its timeout has passed.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use baton_os::stream::Stream;
use nix::sys::socket::{SockaddrStorage, setsockopt, sockopt};
use tokio::net::TcpSocket;

/// Since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The most that the kernel accepts for it.
const USUAL_RTO_MIN: Duration = Duration::from_millis(200);

/// Connects from the gateway's own address, so that a firewall and the device can tell who it is.
/// A device on a network of its own has no way back to that address, so there the kernel chooses.
pub async fn connect(home: &[IpAddr], device: SocketAddr, timeout: Duration) -> io::Result<Stream> {
    let socket = if device.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(home) = home.iter().copied().find(|&ip| is_on_the_way(ip, device)) {
        socket.bind((home, 0).into())?;
    }
    // After an ordinary close the kernel would go on sending a lost write for minutes. With this it
    // forgets the write when we close or die.
    setsockopt(&socket, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
    // If we are frozen it must give up by itself. It counts from its first repeat, which always leaves.
    let first_repeat = (timeout / 4).min(USUAL_RTO_MIN);
    let patience =
        if repeat_after(&socket, first_repeat) { timeout - first_repeat } else { timeout };
    setsockopt(&socket, sockopt::TcpUserTimeout, &(patience.as_millis().max(1) as u32))?;
    let stream = socket.connect(device).await?;
    stream.set_nodelay(true)?;
    Stream::new(stream.into_std()?.into())
}

/// Says whether the kernel agreed.
#[allow(unsafe_code)]
fn repeat_after(socket: &TcpSocket, span: Duration) -> bool {
    let (file, micros) = (socket.as_raw_fd(), span.as_micros() as libc::c_int);
    let (value, size) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the kernel reads one `int`, and `micros` outlives the call.
    unsafe { libc::setsockopt(file, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, size) == 0 }
}

/// Whether `home` belongs to the interface by which the device is reached.
fn is_on_the_way(home: IpAddr, device: SocketAddr) -> bool {
    if home.is_ipv4() != device.is_ipv4() {
        return false;
    }
    if home.is_loopback() {
        return device.ip().is_loopback();
    }
    usual_source(device)
        .and_then(interface_of)
        .is_some_and(|usual| Some(usual) == interface_of(home))
}

/// Connecting a datagram socket sends nothing, and shows the address that the kernel would choose.
fn usual_source(device: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if device.is_ipv4() { [0; 4].into() } else { [0u8; 16].into() };
    let probe = UdpSocket::bind((any, 0)).ok()?;
    Some(probe.connect(device).and_then(|()| probe.local_addr()).ok()?.ip())
}

fn interface_of(ip: IpAddr) -> Option<String> {
    let is_it = |address: SockaddrStorage| {
        address.as_sockaddr_in().is_some_and(|ours| ip == ours.ip())
            || address.as_sockaddr_in6().is_some_and(|ours| ip == ours.ip())
    };
    Some(nix::ifaddrs::getifaddrs().ok()?.find(|it| it.address.is_some_and(is_it))?.interface_name)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;
    use std::thread::sleep;

    use socket2::{SockFilter, SockRef};

    use super::*;

    #[test]
    fn a_lost_write_is_not_repeated_after_its_timeout_though_its_sender_is_frozen() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let (listener, timeout) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(50));
        let address = listener.local_addr().unwrap();
        let mut stream = runtime.block_on(connect(&[address.ip()], address, timeout)).unwrap();
        let mut device = listener.accept().unwrap().0;
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&device).attach_filter(&[drop_all]).unwrap();

        stream.send(b"open", None).unwrap();
        let is_quick = repeat_after(&TcpSocket::new_v4().unwrap(), timeout);
        sleep(timeout * 2 + if is_quick { Duration::ZERO } else { USUAL_RTO_MIN * 2 });
        SockRef::from(&device).detach_filter().unwrap();
        device.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        assert!(device.read(&mut [0; 4]).is_err());
    }
}
