//! The HTTP API. It runs on the point thread, so no client can delay a cycle.

mod catalog;
mod problem;
mod routes;

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::TcpListener;

use crate::access::ApiTokens;
use crate::api::Problem;
use crate::copy::Service;

/// Enough to read every point of a full line by name.
const MAX_BODY: usize = 4 << 20;

/// Answers requests until the node stops.
pub async fn serve(listener: TcpListener, service: Service, tokens: ApiTokens) -> io::Result<()> {
    // Under the usual soft limit of 1,024, waiting clients could leave no file for the ceiling.
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let router = Router::from(routes::documented())
        .fallback(no_such_path)
        .method_not_allowed_fallback(no_such_method)
        .layer(DefaultBodyLimit::max(MAX_BODY))
        .layer(middleware::from_fn_with_state(Arc::new(tokens), authorize))
        .with_state(service);
    // It fails only on a connection that has already ended.
    let listener = listener.tap_io(|connection| drop(connection.set_nodelay(true)));
    axum::serve(listener, router.into_make_service()).await
}

async fn authorize(State(tokens): State<Arc<ApiTokens>>, request: Request, next: Next) -> Response {
    if bearer_token(&request).is_some_and(|token| tokens.accepts(token)) {
        return next.run(request).await;
    }
    let detail =
        "send `Authorization: Bearer TOKEN`, with the token from the plant's processes.json";
    ([(WWW_AUTHENTICATE, "Bearer")], Problem::new(StatusCode::UNAUTHORIZED, detail)).into_response()
}

fn bearer_token(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

async fn no_such_path(uri: Uri) -> Problem {
    let detail = format!("there is no {}; /openapi.json lists what there is", uri.path());
    Problem::new(StatusCode::NOT_FOUND, detail)
}

async fn no_such_method(method: Method, uri: Uri) -> Problem {
    let detail = format!("{} does not take {method}; see the Allow header", uri.path());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, detail)
}
