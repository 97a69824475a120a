//! What a request must pass before its body is read: a token, and that token's limits.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::seats::Seat;
use crate::api::Problem;
use crate::copy::{Service, TurnedAway};

/// A refusal is held back for this long, so that asking again at once costs us next to nothing.
/// No harm is done if a step of the clock cuts it short, so Tokio's timer will do.
const PAUSE: Duration = Duration::from_millis(100);

/// Enough to read every point of a full line by name.
const MAX_BODY: usize = 4 << 20;

/// Lets a request through with its [`Caller`](crate::access::Caller) as an extension, or refuses it.
pub async fn authorize(
    State(service): State<Service>,
    Extension(seat): Extension<Arc<Seat>>,
    mut request: Request,
    next: Next,
) -> Response {
    let token = bearer_token(&request);
    let (why, refusal) = match token.and_then(|t| service.access().authenticate(t, seat.from)) {
        None => (TurnedAway::Unauthenticated, unauthenticated()),
        Some(caller) if !seat.take(&caller) => {
            (TurnedAway::Connections, too_many("this token has too many connections; close some"))
        }
        Some(caller) if !caller.admit() => {
            (TurnedAway::Rate, too_many("this token is over its rate; slow down, or ask for more"))
        }
        Some(caller) => {
            request.extensions_mut().insert(caller);
            DefaultBodyLimit::max(MAX_BODY).apply(&mut request);
            return next.run(request).await;
        }
    };
    service.count_refusal(why);
    tokio::time::sleep(PAUSE).await;
    refusal
}

fn bearer_token(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn unauthenticated() -> Response {
    let detail = "send `Authorization: Bearer TOKEN`, with a token from `baton token add` or from \
                  the plant's processes.json";
    ([(WWW_AUTHENTICATE, "Bearer")], Problem::new(StatusCode::UNAUTHORIZED, detail)).into_response()
}

fn too_many(detail: &str) -> Response {
    ([(RETRY_AFTER, "1")], Problem::new(StatusCode::TOO_MANY_REQUESTS, detail)).into_response()
}
