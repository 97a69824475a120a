//! What the kernel knows of a TCP connection, whatever this process and its clocks were doing.

use std::os::fd::RawFd;
use std::time::Duration;

const TCP_ESTABLISHED: u8 = 1;
/// A connection whose handshake was held up takes that for its round trip.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(150);

/// How long ago the peer last sent anything, unless it has hung up.
pub fn silence_of_peer(socket: RawFd) -> Option<Duration> {
    established(socket).map(|info| Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// For each of these, whether anything lies unread in it, be it only its end. That is one call of the kernel for all.
#[allow(unsafe_code)]
pub fn have_news(sockets: impl Iterator<Item = RawFd>) -> impl Iterator<Item = bool> {
    let mut all =
        Vec::from_iter(sockets.map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 }));
    // SAFETY: the kernel writes only to the `all.len()` members of `all`.
    let has_failed =
        !all.is_empty() && unsafe { libc::poll(all.as_mut_ptr(), all.len() as _, 0) } < 0;
    all.into_iter().map(move |it| has_failed || it.revents != 0)
}

/// How much longer its round trips have lately been than its shortest, unless the peer has hung up.
pub(crate) fn time_in_queues(socket: RawFd) -> Option<Duration> {
    let info = established(socket)?;
    Some(Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()))
}

/// How a connection stands with what it sends.
#[derive(Clone, Copy)]
pub(crate) struct Sending {
    /// How many segments with data it has sent.
    pub segments: u32,
    /// How long TCP would wait before it sent a lost one again.
    pub time_to_a_repeat: Duration,
}

/// There is none if the peer has hung up. A signal handler may ask.
pub(crate) fn sending(socket: RawFd) -> Option<Sending> {
    let info = established(socket)?;
    let time_to_a_repeat = Duration::from_micros(info.tcpi_rto.into());
    Some(Sending { segments: info.tcpi_data_segs_out, time_to_a_repeat })
}

/// Connecting to no address makes TCP forget all that it has yet to send, and leaves the file open.
/// A signal handler may do so.
#[allow(unsafe_code)]
pub(crate) fn reset(socket: RawFd) {
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the kernel reads that many bytes of `nowhere`, which has them.
    unsafe { libc::connect(socket, &nowhere, size_of_val(&nowhere) as _) };
}

/// Gives a peer that hung up long ago the time to say so.
///
/// When its packets have been lost for a while, TCP sends only the oldest again. The end of the
/// stream follows once that is acknowledged, which Linux would put off until we answer.
pub async fn await_hang_up(socket: RawFd) {
    acknowledge_now(socket);
    // The least, since the average includes the time for which the peer puts off its own acknowledgements.
    let round_trip =
        established(socket).map(|info| Duration::from_micros(info.tcpi_min_rtt.into()));
    if let Some(round_trip) = round_trip {
        tokio::time::sleep(2 * round_trip.min(LONGEST_ROUND_TRIP)).await;
    }
}

#[allow(unsafe_code)]
fn acknowledge_now(socket: RawFd) {
    let on: libc::c_int = 1;
    let (place, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `on`, which has that many.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_QUICKACK, place, length) };
}

#[allow(unsafe_code)]
fn established(socket: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` is all integers, so zeros are a value of it.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let place = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `info`, which has that many.
    unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) };
    // After an error the state is still zero, which is none of TCP's.
    (info.tcpi_state == TCP_ESTABLISHED).then_some(info)
}
