//! What the kernel knows of a TCP connection.

use std::os::fd::RawFd;
use std::time::Duration;

use crate::tcp;

/// Short messages need not wait for each other's acknowledgements.
const MOST_IN_FLIGHT: libc::c_int = 4096;
/// Nor need long ones while round trips take no more than this beyond the shortest. To wait would leave a long
/// link idle, and the loss of a message's end unnoticed until a timer runs out.
const SHORT_QUEUE: Duration = Duration::from_millis(100);

/// Whether what is written now would go out at once, and find no queue of ours along the way.
///
/// A socket takes megabytes before it blocks, so one who must send only what is newest asks this first.
pub fn is_drained(socket: RawFd) -> bool {
    let [unsent, unacknowledged] = [libc::SIOCOUTQNSD as _, libc::TIOCOUTQ];
    let is_path_clear = || tcp::time_in_queues(socket).is_some_and(|time| time <= SHORT_QUEUE);
    count(socket, unsent) == 0
        && (count(socket, unacknowledged) <= MOST_IN_FLIGHT || is_path_clear())
}

#[allow(unsafe_code)]
fn count(socket: RawFd, question: libc::Ioctl) -> libc::c_int {
    let mut bytes: libc::c_int = 0;
    // SAFETY: for both questions the kernel writes one `int` to `bytes`, or nothing after an error.
    unsafe { libc::ioctl(socket, question, &mut bytes) };
    bytes
}
