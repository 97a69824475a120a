//! Turns a body that cannot be read into a [`Problem`].

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
pub use baton_api::PROBLEM_JSON;
use baton_api::Problem;
use serde::de::DeserializeOwned;

/// A request's body, taken as JSON whatever its `Content-Type`, so that a plain `curl -d` works.
pub struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        parse(&read_body(request, state).await?).map(Self)
    }
}

pub async fn read_body(request: Request, state: &(impl Send + Sync)) -> Result<Bytes, Problem> {
    let bytes = Bytes::from_request(request, state).await;
    bytes.map_err(|error| Problem::new(error.status(), error.body_text()))
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    // Serde would take an array for a struct's fields in order.
    if bytes.trim_ascii_start().starts_with(b"[") {
        return Err(Problem::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "the body must be a JSON object".to_owned(),
        ));
    }
    match Json::from_bytes(bytes) {
        Ok(Json(body)) => Ok(body),
        Err(error) => Err(Problem::new(error.status(), error.body_text())),
    }
}
