//! Most requests are small writes, and the router's layers would cost one more than its handler does.
//! So they go round the router, through the same guard and the same checks.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use baton_api::{Problem, WriteAnswer};
use baton_node::access::Caller;
use baton_node::copy::Service;
use futures_util::FutureExt;

use super::connections::Connection;
use super::fresh::FreshBody;
use super::guard;

/// The answer to a longer one may be worth compressing, which only the router does.
const LONGEST: u64 = 8 << 10;

pub fn is_small_write(request: &Request) -> bool {
    request.method() == Method::POST
        && request.uri().path() == "/v1/write"
        && request.body().size_hint().upper().is_some_and(|length| length <= LONGEST)
}

pub fn answer(
    service: &Service,
    connection: &Arc<Connection>,
    request: Request,
) -> impl Future<Output = Response> {
    guard::admit(service, connection, request, |caller, request| {
        write(service, connection, caller, request).map(IntoResponse::into_response)
    })
}

async fn write(
    service: &Service,
    connection: &Arc<Connection>,
    caller: Caller,
    request: Request,
) -> Result<Response, Problem> {
    let FreshBody(request, terms) = FreshBody::read(request, service, connection).await?;
    Ok(response(service.write(&caller, request, terms).await?))
}

pub fn response(written: WriteAnswer) -> Response {
    let body = serde_json::to_vec(&written).expect("an answer is plain data");
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = if written.saved { StatusCode::OK } else { StatusCode::ACCEPTED };
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
