//! Holds an admitted request to its token's shares of memory and of time.

use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use hyper::body::{Frame, SizeHint};
use nix::time::ClockId;
use tokio::sync::OwnedSemaphorePermit;

/// Does `work`, and gives the processor time that it took. What others did while it waited is left out.
pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let now = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let (mut work, mut took) = (pin!(work), Duration::ZERO);
    let result = std::future::poll_fn(|context| {
        let (began, result) = (now(), work.as_mut().poll(context));
        took += now().saturating_sub(began);
        result
    });
    (result.await, took)
}

/// Keeps `room` until the answer has left our memory: all of it, or the first event of a stream.
pub fn holding(room: OwnedSemaphorePermit, response: Response) -> Response {
    response.map(|body| Body::new(Holding { body, room: Some(room) }))
}

struct Holding {
    body: Body,
    room: Option<OwnedSemaphorePermit>,
}

struct Held {
    bytes: Bytes,
    _room: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for Holding {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, room } = &mut *self;
        let hold = |bytes| Bytes::from_owner(Held { bytes, _room: room.take() });
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(hold))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
