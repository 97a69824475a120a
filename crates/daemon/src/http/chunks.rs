//! A body in chunks does not say how long it is. We read its beginning, so that a small one counts as small.

use std::time::Instant;

use axum::body::{Body, Bytes};
use axum::extract::Request;
use futures_util::{StreamExt, stream};

/// When we began to read a request's body.
#[derive(Clone, Copy)]
pub struct Began(pub Instant);

/// Gives a request's body a known length, unless it has more than the `most` bytes.
pub async fn measure(request: &mut Request, most: usize) {
    request.extensions_mut().insert(Began(Instant::now()));
    let mut rest = std::mem::take(request.body_mut()).into_data_stream();
    let mut read = Vec::new();
    *request.body_mut() = loop {
        match rest.next().await {
            None => break read.into(),
            Some(Ok(chunk)) if read.len() + chunk.len() <= most => read.extend(chunk),
            Some(last) => {
                break Body::from_stream(stream::iter([Ok(Bytes::from(read)), last]).chain(rest));
            }
        }
    };
}
