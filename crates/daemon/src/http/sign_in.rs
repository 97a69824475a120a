//! Where the console turns a one-time code into its token. It is the one path that needs no token.

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use baton_api::Problem;
use baton_node::copy::{Service, TurnedAway};
use serde::Deserialize;

use super::Served;
use super::guard::PAUSE;
use super::problem::JsonBody;

const LONGEST_BODY: usize = 1024;

#[derive(Deserialize)]
struct Code {
    code: String,
}

pub fn route() -> Router<Served> {
    Router::new()
        .route("/sign-in", post(sign_in).get(list).layer(DefaultBodyLimit::max(LONGEST_BODY)))
}

/// The name is no secret: it takes the copy's key to make a code.
async fn list(State(service): State<Service>) -> impl IntoResponse {
    let answer = Json(serde_json::json!({ "list": service.access().sign_in.list() }));
    ([(CACHE_CONTROL, "no-store")], answer)
}

async fn sign_in(
    State(service): State<Service>,
    body: Result<JsonBody<Code>, Problem>,
) -> Response {
    if let Ok(JsonBody(Code { code })) = body
        && let Some(token) = service.access().sign_in.redeem(&code).await
    {
        let answer = Json(serde_json::json!({ "token": token }));
        return ([(CACHE_CONTROL, "no-store")], answer).into_response();
    }
    service.count_refusal(TurnedAway::Unauthenticated);
    tokio::time::sleep(PAUSE).await;
    let detail = "this link has been used, or has expired; `baton console` prints a new one";
    Problem::new(StatusCode::UNAUTHORIZED, detail).into_response()
}
