//! Refuses a change that nobody is waiting for any more, or that has waited in a standing queue.
//!
//! The kernel takes connections and requests for a copy that is frozen. By the time the copy wakes,
//! the client has given up and written a newer value elsewhere, and the old one would overwrite it.
//!
//! Not all of a request need be in the socket by then. What did not fit in its buffer, or waited for
//! a TLS handshake, arrives only on waking and looks new. So a connection in which anything has lain
//! for too long is *late*: it takes no change, and is closed after its next answer. A shorter wait
//! counts against the patience of the next request, if that names one.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use baton_api::{ClientTiming, PATIENCE_HEADER, Problem, SENT_HEADER};
use baton_node::copy::{Service, TurnedAway};
use serde::de::DeserializeOwned;

use super::connections::Connection;
use super::problem::{parse, read_body};

/// The longest that a change may have lain in its socket.
pub const STALE_AFTER: Duration = Duration::from_secs(1);

const TCP_ESTABLISHED: u8 = 1;

/// A JSON body that arrived just now, from a client that is still there, and what that client has
/// said of its waiting.
pub struct FreshBody<T>(pub T, pub ClientTiming);

impl<T: DeserializeOwned> FromRequest<Service> for FreshBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, service: &Service) -> Result<Self, Problem> {
        let connection = request.extensions().get::<Arc<Connection>>().cloned();
        let connection = connection.expect("the listener tracks every connection");
        let patience = number_in(&request, PATIENCE_HEADER).map(Duration::from_millis);
        let patience = patience.map(|patience| patience.min(STALE_AFTER));
        let sent = number_in(&request, SENT_HEADER).map(Duration::from_micros);
        let limit = patience.unwrap_or(STALE_AFTER);
        let bytes = read_body(request, service).await?;
        let age = |waited: Duration| waited.max(connection.longest_wait());
        let is_fresh = |&waited: &Duration| age(waited) < limit;
        let Some(waited) = client_has_waited(connection.socket).filter(is_fresh) else {
            service.count_refusal(TurnedAway::Stale);
            let detail = "this copy was stalled and saw the request too late; nothing has changed";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail));
        };
        // Before parsing, so that a refusal costs far less than the change would have.
        if service.is_overloaded(waited) {
            service.count_refusal(TurnedAway::Overload);
            let detail = "more changes are coming than this copy can take; nothing has changed";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, detail));
        }
        let patience = patience.map(|patience| patience - age(waited));
        Ok(Self(parse(&bytes)?, ClientTiming { patience, sent }))
    }
}

/// How long what is about to be read has lain. A read lets more in, so ask before it.
pub fn wait_of_unread(socket: RawFd) -> Duration {
    // In this order, or bytes that end a long silence just now would pass for old ones.
    (count_unread(socket) > 0).then(|| client_has_waited(socket)).flatten().unwrap_or_default()
}

/// The bytes that lie in a socket.
#[allow(unsafe_code)]
pub fn count_unread(socket: RawFd) -> usize {
    let mut unread: libc::c_int = 0;
    // SAFETY: the kernel writes one `int` to `unread`, or nothing after an error.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &mut unread) };
    unread as usize
}

fn number_in(request: &Request, header: &str) -> Option<u64> {
    request.headers().get(header)?.to_str().ok()?.parse().ok()
}

/// How long ago the client last sent anything, unless it has hung up.
///
/// Asks the kernel, which saw the bytes arrive whatever this process and its clocks were doing.
#[allow(unsafe_code)]
fn client_has_waited(socket: RawFd) -> Option<Duration> {
    // SAFETY: `tcp_info` is all integers, so zeros are a value of it.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let place = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `info`, which has that many.
    unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) };
    // After an error the state is still zero, which is none of TCP's.
    (info.tcpi_state == TCP_ESTABLISHED)
        .then(|| Duration::from_millis(info.tcpi_last_data_recv.into()))
}
