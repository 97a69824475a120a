//! What a request must pass before its body is read: a token, and that token's limits.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use baton_api::{Problem, RELAYED_HEADER};
use baton_node::access::{Caller, MAX_BODY};
use baton_node::copy::{Service, TurnedAway};

use super::connections::Connection;
use super::metered;

/// A refusal is held back for this long, so that asking again at once costs us next to nothing.
/// No harm is done if a step of the clock cuts it short, so Tokio's timer will do.
pub const PAUSE: Duration = Duration::from_millis(100);

/// Requests up to this length never wait for a large one. The limit on connections bounds their memory.
const SMALL_BODY: usize = 16 << 10;

/// How long a large request waits for its token's earlier ones.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Lets a request through with its [`Caller`] as an extension, or refuses it.
pub async fn authorize(
    State(service): State<Service>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let answer = |caller: Caller, mut request: Request| {
        request.extensions_mut().insert(caller);
        DefaultBodyLimit::max(MAX_BODY).apply(&mut request);
        next.run(request)
    };
    admit(&service, &connection, request, answer).await
}

/// Has a request answered for its [`Caller`], or refuses it.
pub async fn admit<F: Future<Output = Response>>(
    service: &Service,
    connection: &Connection,
    request: Request,
    answer: impl FnOnce(Caller, Request) -> F,
) -> Response {
    let relayed = request.headers().get(RELAYED_HEADER).and_then(|value| value.to_str().ok());
    let from =
        relayed.and_then(|it| service.relayed_for(it, connection.from)).unwrap_or(connection.from);
    let (access, token) = (service.access(), bearer_token(&request));
    let (why, refusal) = match token.and_then(|token| access.authenticate(token, from)) {
        None => {
            let expired = token.and_then(|token| access.expiry_of(token));
            (TurnedAway::Unauthenticated, unauthenticated(expired))
        }
        Some(caller) if !connection.authenticate(&caller) => {
            (TurnedAway::Connections, too_many("this token has too many connections; close some"))
        }
        Some(caller) => match serve(caller, request, answer).await {
            Ok(response) => return response,
            Err(detail) => (TurnedAway::Rate, too_many(detail)),
        },
    };
    service.count_refusal(why);
    tokio::time::sleep(PAUSE).await;
    refusal
}

/// Takes the request's memory and time out of its token's shares, and only then reads it.
async fn serve<F: Future<Output = Response>>(
    caller: Caller,
    request: Request,
    answer: impl FnOnce(Caller, Request) -> F,
) -> Result<Response, &'static str> {
    let length = request.body().size_hint();
    let [least, most] = [length.lower(), length.upper().unwrap_or(u64::MAX)]
        .map(|bytes| bytes.min(MAX_BODY as u64) as usize);
    let mut room = None;
    if most > SMALL_BODY {
        let made = tokio::time::timeout(LONGEST_WAIT, caller.make_room(most)).await;
        room =
            Some(made.map_err(|_| "this token has too many large requests; send fewer at once")?);
    }
    if !caller.admit(least) {
        return Err("this token is over its rate; slow down, or ask for more");
    }
    let answer = pin!(answer(caller.clone(), request));
    let response = if caller.has_rate() {
        let (response, took) = metered::timed(answer).await;
        caller.settle(least, took);
        response
    } else {
        answer.await
    };
    Ok(match room {
        Some(room) => metered::holding(room, response),
        None => response,
    })
}

fn bearer_token(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn unauthenticated(expired: Option<SystemTime>) -> Response {
    let detail = match expired.map(humantime::format_rfc3339_seconds) {
        Some(time) => format!("this token expired at {time}; get a new one with `baton token add`"),
        None => "send `Authorization: Bearer TOKEN`, with a token from `baton token add` or from \
                 the plant's processes.json"
            .into(),
    };
    ([(WWW_AUTHENTICATE, "Bearer")], Problem::new(StatusCode::UNAUTHORIZED, detail)).into_response()
}

fn too_many(detail: &str) -> Response {
    ([(RETRY_AFTER, "1")], Problem::new(StatusCode::TOO_MANY_REQUESTS, detail)).into_response()
}
