//! What a request must pass before its body is read: a token, and that token's limits.
//!
//! No limit keeps a stop out. A request that may have one is read all the same, and refused only if it has none.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{AUTHORIZATION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use baton_api::{Problem, RELAYED_HEADER};
use baton_node::access::{Caller, MAX_BODY, Role};
use baton_node::copy::{Excess, Service, TurnedAway};
use tokio::sync::OwnedSemaphorePermit;

use super::connections::Connection;
use super::{chunks, metered};

/// A refusal, or any answer beyond a limit, is held back for this long, so that asking again at once costs us next to nothing.
/// No harm is done if a step of the clock cuts it short, so Tokio's timer will do.
pub const PAUSE: Duration = Duration::from_millis(100);

/// Requests up to this length never wait for a large one, and are always searched for a stop. The limit on
/// connections bounds their memory.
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
    mut request: Request,
    answer: impl FnOnce(Caller, Request) -> F,
) -> Response {
    let relayed = request.headers().get(RELAYED_HEADER).and_then(|value| value.to_str().ok());
    let from =
        relayed.and_then(|it| service.relayed_for(it, connection.from)).unwrap_or(connection.from);
    let (access, token) = (service.access(), bearer_token(&request));
    let Some(caller) = token.and_then(|token| access.authenticate(token, from)) else {
        let refusal =
            unauthenticated(token.is_some(), token.and_then(|token| access.expiry_of(token)));
        service.count_refusal(TurnedAway::Unauthenticated);
        return held_back(refusal).await;
    };
    let has_place = connection.authenticate(&caller);
    if request.body().size_hint().upper().is_none() && is_a_stops_route(&request) {
        chunks::measure(&mut request, SMALL_BODY).await;
    }
    let length = request.body().size_hint();
    let [least, most] = [length.lower(), length.upper().unwrap_or(u64::MAX)]
        .map(|bytes| bytes.min(MAX_BODY as u64) as usize);
    let shares = take_shares(&caller, has_place, [least, most]).await;
    if let Err(excess) = shares {
        if caller.role() < Role::Operator || !may_serve_a_stop(&request) {
            service.count_refusal(excess.why);
            return held_back(too_many(excess.detail)).await;
        }
        request.extensions_mut().insert(excess);
    }
    let answer = pin!(answer(caller.clone(), request));
    let response = if caller.has_rate() && shares.is_ok() {
        let (response, took) = metered::timed(answer).await;
        caller.settle(least, took);
        response
    } else {
        answer.await
    };
    match shares {
        Ok(Some(room)) => metered::holding(room, response),
        Ok(None) => response,
        Err(excess) if response.status() == StatusCode::TOO_MANY_REQUESTS => {
            held_back(too_many(excess.detail)).await
        }
        Err(_) => held_back(response).await,
    }
}

/// Whether it must be read even beyond a limit.
pub fn may_serve_a_stop(request: &Request) -> bool {
    is_a_stops_route(request)
        && request.body().size_hint().upper().is_some_and(|it| it <= SMALL_BODY as u64)
}

/// Whether it is a write or a batch's order, or asks for a number that one of those must name.
fn is_a_stops_route(request: &Request) -> bool {
    let (path, query) = (request.uri().path(), request.uri().query());
    match *request.method() {
        Method::POST => path == "/v1/write" || path.starts_with("/v1/batches/"),
        _ if path == "/v1/catalog" => {
            query.is_some_and(|it| it.starts_with("only=") && it.len() <= SMALL_BODY)
        }
        _ => path == "/v1/batches" && query.is_none_or(|it| it == "last=1"),
    }
}

/// Takes a request's memory and time out of its token's shares, if its connection has a place in them.
async fn take_shares(
    caller: &Caller,
    has_place: bool,
    [least, most]: [usize; 2],
) -> Result<Option<OwnedSemaphorePermit>, Excess> {
    if !has_place {
        let detail = "this token has too many connections; close some";
        return Err(Excess { why: TurnedAway::Connections, detail });
    }
    let over_rate = |detail| Excess { why: TurnedAway::Rate, detail };
    let mut room = None;
    if most > SMALL_BODY {
        let made = tokio::time::timeout(LONGEST_WAIT, caller.make_room(most)).await;
        room = Some(
            made.or(Err(over_rate("this token has too many large requests; send fewer at once")))?,
        );
    }
    caller
        .admit(least)
        .then_some(room)
        .ok_or(over_rate("this token is over its rate; slow down, or ask for more"))
}

async fn held_back(response: Response) -> Response {
    tokio::time::sleep(PAUSE).await;
    response
}

fn bearer_token(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn unauthenticated(has_token: bool, expired: Option<SystemTime>) -> Response {
    let detail = match expired.map(humantime::format_rfc3339_seconds) {
        Some(time) => format!("this token expired at {time}; get a new one with `baton token add`"),
        None if has_token => "this token has been revoked, or is not for this line; get one with \
                              `baton token add`"
            .into(),
        None => "send `Authorization: Bearer TOKEN`, with a token from `baton token add` or from \
                 the plant's processes.json"
            .into(),
    };
    ([(WWW_AUTHENTICATE, "Bearer")], Problem::new(StatusCode::UNAUTHORIZED, detail)).into_response()
}

fn too_many(detail: &str) -> Response {
    ([(RETRY_AFTER, "1")], Problem::new(StatusCode::TOO_MANY_REQUESTS, detail)).into_response()
}
