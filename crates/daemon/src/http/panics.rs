//! A client repeats a failed request at every copy, so one that ended a copy would end them all.
//!
//! A panic while the point plane was being changed is another matter. It poisons that plane's lock, and the plane's
//! own task then ends the process.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use baton_api::Problem;
use baton_os::output::contain_panic;

/// Gives nothing if the `work` panics.
pub fn contained<T>(
    mut work: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = Option<T>> {
    poll_fn(move |context| match contain_panic(|| work.as_mut().poll(context)) {
        Ok(progress) => progress.map(Some),
        Err(report) => {
            tracing::error!("a request has met a bug, and has failed: {report}");
            Poll::Ready(None)
        }
    })
}

pub fn apology() -> Response {
    let detail = "this request has met a bug in the copy, whose diagnostics say where; it may or may not take effect";
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail).into_response()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    #[tokio::test]
    async fn work_that_panics_after_a_wait_fails_alone() {
        let work = async |index: usize| {
            tokio::task::yield_now().await;
            [7][index]
        };
        assert_eq!(contained(pin!(work(1))).await, None);
        assert_eq!(contained(pin!(work(0))).await, Some(7));
    }
}
