//! Refuses a change that nobody is waiting for any more.
//!
//! The kernel takes connections and requests for a copy that is frozen. By the time the copy wakes,
//! the client has given up and written a newer value elsewhere, and the old one would overwrite it.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use baton_api::Problem;
use baton_node::copy::{Service, TurnedAway};
use serde::de::DeserializeOwned;

use super::connections::Connection;
use super::problem::{parse, read_body};

/// The longest that a change may have lain in its socket.
const STALE_AFTER: Duration = Duration::from_secs(1);

const TCP_ESTABLISHED: u8 = 1;

/// A JSON body that arrived just now, from a client that is still there.
pub struct FreshBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Service> for FreshBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, service: &Service) -> Result<Self, Problem> {
        Unparsed::from_request(request, service).await?.parse_if_fresh(service).map(Self)
    }
}

/// A body that has been read, and may yet have to wait.
pub struct Unparsed {
    pub bytes: Bytes,
    socket: RawFd,
}

impl FromRequest<Service> for Unparsed {
    type Rejection = Problem;

    async fn from_request(request: Request, service: &Service) -> Result<Self, Problem> {
        let connection = request.extensions().get::<Arc<Connection>>();
        let socket = connection.expect("the listener tracks every connection").socket;
        Ok(Self { bytes: read_body(request, service).await?, socket })
    }
}

impl Unparsed {
    pub fn parse_if_fresh<T: DeserializeOwned>(self, service: &Service) -> Result<T, Problem> {
        if client_has_waited(self.socket).is_none_or(|waited| waited >= STALE_AFTER) {
            service.count_refusal(TurnedAway::Stale);
            let detail = "this copy was stalled and saw the request too late; nothing has changed";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail));
        }
        parse(&self.bytes)
    }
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
