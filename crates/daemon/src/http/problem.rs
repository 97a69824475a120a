//! Turns a body that cannot be read into a [`Problem`].

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
pub use baton_api::PROBLEM_JSON;
use baton_api::Problem;
use baton_node::access::Caller;
use baton_node::copy::TurnedAway;
use serde::de::DeserializeOwned;

use super::Served;

/// A request's body, taken as JSON whatever its `Content-Type`, so that a plain `curl -d` works.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Served> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, Served(service): &Served) -> Result<Self, Problem> {
        let caller = request.extensions().get::<Caller>().cloned();
        let bytes = read_body(request, service).await?;
        // A body can come long after the head that showed the token.
        if caller.is_some_and(|caller| service.access().role_of(&caller).is_none()) {
            service.count_refusal(TurnedAway::Unauthenticated);
            let detail = "this token has just expired or been revoked";
            return Err(Problem::new(StatusCode::UNAUTHORIZED, detail));
        }
        parse(&bytes).map(Self)
    }
}

pub async fn read_body(request: Request, state: &(impl Send + Sync)) -> Result<Bytes, Problem> {
    let bytes = Bytes::from_request(request, state).await;
    bytes.map_err(|error| Problem::new(error.status(), error.body_text()))
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    // Some editors and shells put a byte-order mark first.
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // Axum copies every key as it goes, so as to say where a fault is. Only a faulty body need pay for that.
    serde_json::from_slice(bytes).or_else(|_| match Json::from_bytes(bytes) {
        Ok(Json(body)) => Ok(body),
        Err(error) => Err(Problem::new(error.status(), error.body_text())),
    })
}
