//! Taking a port or a lock that the node's previous process may still have.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};

/// A killed process keeps its ports and locks until the kernel has torn it down.
const RELEASE_TRIES: usize = 50;
const RELEASE_PAUSE: Duration = Duration::from_millis(20);

/// Binds a socket, and says what to do if that fails.
pub fn bind<S>(address: SocketAddr, bind: impl Fn(SocketAddr) -> io::Result<S>) -> Result<S> {
    once_released(ErrorKind::AddrInUse, || bind(address)).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "{address} is in use; stop the process that has it (`ss -tulpn src {address}` names \
             it), or give this node another address in line.toml"
        ),
        ErrorKind::AddrNotAvailable => anyhow!(
            "this host has no address {}; run the node on its own host, or correct line.toml",
            address.ip()
        ),
        _ => anyhow!("cannot listen on {address}: {error}"),
    })
}

/// Tries for a second to take something that the node's previous process may still have.
pub fn once_released<T>(taken: ErrorKind, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..RELEASE_TRIES {
        match take() {
            Err(error) if error.kind() == taken => std::thread::sleep(RELEASE_PAUSE),
            result => return result,
        }
    }
    take()
}
