//! Refuses a change that nobody is waiting for any more, or that has waited in a standing queue.
//!
//! The kernel takes connections and requests for a copy that is frozen. By the time the copy wakes,
//! the client has given up and written a newer value elsewhere, and the old one would overwrite it.
//!
//! Not all of a request need be in the socket by then. What did not fit in its buffer, or waited for
//! a TLS handshake, arrives only on waking and looks new. So a connection in which anything has lain
//! for too long is *late*: it takes no change, and is closed after its next answer. A shorter wait
//! counts against the patience of the next request, if that names one.
//!
//! A request that the network held up looks new too, unless it bears a deadline. Its client's hanging up
//! comes a round trip behind it, so we wait for that. If it names a patience, it is dated by our last answer,
//! and replaces nothing newer.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{FromRequest, Request};
use baton_api::{PATIENCE_HEADER, Problem};
use baton_node::copy::{Excess, Refusal, Service, Terms, TurnedAway};
use baton_os::{clock, tcp};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::Served;
use super::chunks::Began;
use super::connections::Connection;
use super::problem::{parse, read_body};

/// The longest that a change may have lain in its socket.
pub const STALE_AFTER: Duration = Duration::from_secs(1);

/// TCP waits longer before it sends a lost packet again. So nothing was lost of a request that follows
/// our last answer this closely.
const SOONEST_REPEAT: Duration = Duration::from_millis(100);

/// It is taken from the time that a write has to find its majority.
const LONGEST_WAIT_FOR_HANG_UP: Duration = Duration::from_millis(200);

/// A JSON body that arrived just now, from a client that is still there, and what its headers ask for.
pub struct FreshBody<T>(pub T, pub Terms);

impl<T: DeserializeOwned> FromRequest<Served> for FreshBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, Served(service): &Served) -> Result<Self, Problem> {
        let connection = request.extensions().get::<Arc<Connection>>().cloned();
        let connection = connection.expect("the listener tracks every connection");
        Self::read(request, service, &connection).await
    }
}

impl<T: DeserializeOwned> FreshBody<T> {
    pub async fn read(
        request: Request,
        service: &Service,
        connection: &Arc<Connection>,
    ) -> Result<Self, Problem> {
        let patience = number_in(&request, PATIENCE_HEADER).map(Duration::from_millis);
        let patience = patience.map(|patience| patience.min(STALE_AFTER));
        let mut terms = super::terms::read(request.headers())?;
        terms.client = Some(connection.clone());
        terms.excess = request.extensions().get().copied();
        let began = request.extensions().get().map_or_else(Instant::now, |&Began(at)| at);
        let may_be_a_stop = super::guard::may_serve_a_stop(&request);
        let bytes = read_body(request, service).await?;
        // Without a patience, a large body may take its time, so long as it keeps coming.
        let age = |waited: Duration| {
            let upload = patience.map_or(Duration::ZERO, |_| began.elapsed());
            waited.max(connection.longest_wait()).max(upload)
        };
        let fresh_wait = || {
            let is_fresh = |&waited: &Duration| {
                !connection.has_said_goodbye(true) && age(waited) < patience.unwrap_or(STALE_AFTER)
            };
            tcp::silence_of_peer(connection.socket).filter(is_fresh).ok_or_else(|| {
                service.count_refusal(TurnedAway::Stale);
                let detail = "this copy saw the request too late; nothing has changed";
                Problem::from(Refusal::Untried(detail.into(), None))
            })
        };
        let mut waited = fresh_wait()?;
        terms.given = terms.given.map(|it| it.earlier_by(age(waited)));
        terms.is_in_lockstep = connection.note_change(waited);
        if service.is_overloaded(bytes.len(), waited) {
            let detail = "more changes are coming than this copy can take; nothing has changed";
            terms.excess.get_or_insert(Excess { why: TurnedAway::Overload, detail });
        }
        // Before parsing, so that most refusals cost far less than the change would have.
        service.check_limits(&terms, || may_be_a_stop)?;
        let may_be_old = !connection.has_answered() || connection.silence() > SOONEST_REPEAT;
        let longest = longest_wait_for_hang_up(patience, terms.deadline.or(terms.sent).is_some());
        if may_be_old && !longest.is_zero() {
            let since = Instant::now();
            _ = timeout(longest, tcp::await_hang_up(connection.socket)).await;
            terms.held_back = since.elapsed().min(longest);
            waited = fresh_wait()?;
        }
        if let Some(patience) = patience {
            // It may have been sent right after our last answer, and given up as long ago as this.
            let given_up = connection.silence().checked_sub(patience);
            let given_up = if terms.deadline.is_none() { given_up } else { None };
            terms.sent = terms.sent.or(given_up.map(|ago| clock::moment().earlier_by(ago)));
            terms.patience = Some(clock::deadline_in(patience).earlier_by(age(waited)));
        }
        Ok(Self(parse(&bytes)?, terms))
    }
}

/// The wait must not itself make a change too late. One that bears a time of our clock needs none.
fn longest_wait_for_hang_up(patience: Option<Duration>, is_dated: bool) -> Duration {
    match is_dated {
        true => Duration::ZERO,
        false => LONGEST_WAIT_FOR_HANG_UP.min(patience.unwrap_or(STALE_AFTER) / 3),
    }
}

/// How long what is about to be read has lain. A read lets more in, so ask before it.
pub fn wait_of_unread(socket: RawFd) -> Duration {
    // In this order, or bytes that end a long silence just now would pass for old ones.
    (count_unread(socket) > 0).then(|| tcp::silence_of_peer(socket)).flatten().unwrap_or_default()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_hanging_up_makes_no_distant_clients_write_late() {
        let ms = Duration::from_millis;
        let longest = longest_wait_for_hang_up;
        assert_eq!(longest(None, false), ms(200));
        assert_eq!(longest(Some(ms(300)), false), ms(100));
        assert_eq!(longest(Some(ms(300)), true), Duration::ZERO);
    }
}
