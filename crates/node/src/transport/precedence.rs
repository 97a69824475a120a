//! Asks the network to let a socket's datagrams go first.
//!
//! Clients that all ask at once, or copies that all catch up at once, fill a slow link's queue within
//! a cycle. That is too soon for any sender to notice and hold back, so only the queue can help.

use std::io;
use std::net::UdpSocket;

use socket2::SockRef;

/// The highest rank in our own host's queue that takes no privilege.
const HOST_PRIORITY: u32 = 6;

/// Marks all that `socket` sends with `dscp`. Nothing relies on the mark being honoured.
pub fn claim(socket: &UdpSocket, dscp: u8) -> io::Result<()> {
    // The lowest two bits of the field are ECN's.
    let (options, class) = (SockRef::from(socket), u32::from(dscp) << 2);
    match socket.local_addr()?.is_ipv4() {
        true => options.set_tos_v4(class)?,
        false => options.set_tclass_v6(class)?,
    }
    // Last, because the kernel derives a lower one from the mark.
    options.set_priority(HOST_PRIORITY)
}
