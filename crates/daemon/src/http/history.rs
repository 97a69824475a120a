//! The calls about the past. A copy keeps none: it passes them on to its history, and the answers back.

use std::sync::LazyLock;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use baton_api::client::Relay;
use baton_api::{BYTES, FeedRequest, History, HistoryRequest, MendRequest, Problem};
use baton_model::fingerprint_of_bytes;
use baton_node::access::Caller;
use baton_node::copy::Service;
use futures_util::stream;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::Uncompressed;
use super::problem::JsonBody;

/// An answer of this length costs its token as much as another request.
const BYTES_PER_REQUEST: u64 = 64 << 10;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new().routes(routes!(history)).routes(routes!(mend)).routes(routes!(feed))
}

/// What points read in the past, on a line that keeps history. It answers in every state.
#[utoipa::path(
    post, path = "/v1/history", request_body = HistoryRequest,
    responses((status = OK, body = History, description = "The samples.")),
)]
async fn history(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<HistoryRequest>,
) -> Result<Response, Problem> {
    let encodings = headers.get(ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
    // Within one machine, compressing takes longer than sending.
    let takes_gzip = encodings.is_some_and(|it| it.contains("gzip")) && !caller.from.is_loopback();
    // The history keeps each token's share apart.
    let path = format!("/v1/history?{:x}", fingerprint_of_bytes(caller.name().as_bytes()));
    pass_on(&service, &caller, &path, takes_gzip, &request).await
}

/// What this copy's history saw better than another's. Only the line's histories may ask.
#[utoipa::path(
    post, path = "/v1/history/mend", request_body = MendRequest,
    responses((status = OK, content_type = BYTES, description = "A file of history, or nothing.")),
)]
async fn mend(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<MendRequest>,
) -> Result<Response, Problem> {
    service.require_a_history(&caller)?;
    pass_on(&service, &caller, "/v1/history/mend", false, &request).await
}

/// What has changed since this copy's history last asked, as it does each second. Only that may ask.
#[utoipa::path(
    post, path = "/v1/history/feed", request_body = FeedRequest,
    responses((status = OK, content_type = BYTES, description = "The changes.")),
)]
async fn feed(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<FeedRequest>,
) -> Result<impl IntoResponse, Problem> {
    let feed = service.feed(&caller, request).await?;
    Ok((Extension(Uncompressed), [(CONTENT_TYPE, BYTES)], feed.to_bytes()))
}

async fn pass_on(
    service: &Service,
    caller: &Caller,
    path: &str,
    takes_gzip: bool,
    body: &(impl Serialize + Sync),
) -> Result<Response, Problem> {
    static RELAY: LazyLock<Relay> = LazyLock::new(Relay::default);
    let answer = RELAY.post(&service.history_listener()?, path, takes_gzip, body).await;
    let answer = answer.map_err(|error| {
        let detail = format!("this copy's history is away ({error}); ask another copy");
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    })?;
    caller.charge((answer.content_length().unwrap_or_default() / BYTES_PER_REQUEST) as usize);
    let header = |name| answer.headers().get(&name).map(|value| (name, value.clone()));
    let headers: HeaderMap =
        [CONTENT_TYPE, CONTENT_ENCODING, CONTENT_LENGTH].into_iter().filter_map(header).collect();
    let status = answer.status();
    let chunks = stream::unfold(answer, async |mut answer| {
        // Writes share this thread, and must not wait for megabytes.
        tokio::task::yield_now().await;
        Some((answer.chunk().await.transpose()?, answer))
    });
    Ok((status, Extension(Uncompressed), headers, Body::from_stream(chunks)).into_response())
}
