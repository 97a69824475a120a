//! Where the copy brings its clients' requests. It listens on loopback only, and wants a secret that only the copy is told.

use std::convert::Infallible;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE,
};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use baton_api::{AdapterListener, BYTES, HistoryRequest, MendRequest, Problem, Run};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::query::{Answer, Failure, Query};
use crate::series::now;
use crate::{Historian, blocking, mending};

/// Each may take 100 MB.
static ANSWERING: Semaphore = Semaphore::const_new(2);
/// Apart from those, so that two histories which are answering can still help each other.
static LENDING: Semaphore = Semaphore::const_new(2);
/// The bytes of answers that wait for slow clients.
static UNSENT: Semaphore = Semaphore::const_new(200 << 20);
/// A period is sent at about 250 kB a second, since it shares the network with the commands.
const PACE: (usize, Duration) = (4 << 10, Duration::from_millis(15));
/// An attempt that meets a damaged file sets it aside, and the next does without it.
const MOST_ATTEMPTS: usize = 8;
/// The size above which a copy compresses its own answers.
const LARGE: usize = 32 << 10;

pub async fn serve(historian: Arc<Historian>) -> io::Result<()> {
    let address = Some(historian.adapter.address()).filter(IpAddr::is_loopback);
    let listener = TcpListener::bind((address.unwrap_or(Ipv4Addr::LOCALHOST.into()), 0)).await?;
    let secret = [(); 2].map(|()| format!("{:016x}", baton_os::random::number())).concat();
    let bearer = format!("Bearer {secret}");
    // The very first answer may need the others.
    mending::learn_peers(&historian).await;
    historian.adapter.listen(AdapterListener { socket: listener.local_addr()?, secret });
    historian.adapter.report(None);
    historian.adapter.fresh_copy_state().await;
    let guard = move |request: Request, next: Next| {
        let is_copy = request.headers().get(AUTHORIZATION).is_some_and(|it| *it == bearer);
        async move { if is_copy { Ok(next.run(request).await) } else { Err(StatusCode::UNAUTHORIZED) } }
    };
    let router =
        Router::new().route("/v1/history", post(history)).route("/v1/history/mend", post(mend));
    let router = router.layer(DefaultBodyLimit::disable()).layer(from_fn(guard));
    let listener =
        axum::serve::ListenerExt::tap_io(listener, |stream| drop(stream.set_nodelay(true)));
    axum::serve(listener, router.with_state(historian)).await
}

async fn history(
    State(historian): State<Arc<Historian>>,
    headers: HeaderMap,
    Json(request): Json<HistoryRequest>,
) -> Result<Response, Problem> {
    let query = Arc::new(Query::new(request, now())?);
    let takes_gzip = headers.get(ACCEPT_ENCODING).is_some_and(|it| it == "gzip");
    let mut attempts = 1..MOST_ATTEMPTS;
    loop {
        match answer(&historian, query.clone(), takes_gzip).await {
            Err(Failure::Disk(error)) if attempts.next().is_some() => {
                tracing::warn!("{error}, so it asks the other histories");
                mending::start_over(&historian);
            }
            answer => return Ok(answer?),
        }
    }
}

async fn answer(
    historian: &Arc<Historian>,
    query: Arc<Query>,
    takes_gzip: bool,
) -> Result<Response, Failure> {
    let turn = ANSWERING.acquire().await;
    let sources = mending::sources_for(historian, &query).await;
    blocking(historian, move |historian| {
        let (_turn, answer) = (turn, query.answer(&sources)?);
        let is_unknown =
            |(name, json): &(&String, &Vec<u8>)| *json == b"[]" && historian.store.lacks(name);
        if let Some((name, _)) = query.names.iter().zip(&answer.samples).find(is_unknown) {
            let words =
                format!("this line has no point {name:.80}, and had none then; see its catalog");
            return Err(Failure::Invalid(words));
        }
        Ok(json_response(pieces_of(&query.names, answer), takes_gzip))
    })
    .await
}

/// A [`History`](baton_api::History). It may run to 30 MB, so what is large is not copied together.
fn pieces_of(names: &[String], Answer { samples, is_thinned }: Answer) -> Vec<Vec<u8>> {
    let (mut pieces, mut open) = (Vec::new(), br#"{"points":{"#.to_vec());
    for (at, (name, json)) in names.iter().zip(samples).enumerate() {
        open.extend(format!("{}{}:", if at == 0 { "" } else { "," }, json!(name)).bytes());
        match json.len() > LARGE {
            true => pieces.extend([std::mem::take(&mut open), json]),
            false => open.extend(json),
        }
    }
    open.extend(if is_thinned { r#"},"thinned":true}"# } else { "}}" }.bytes());
    pieces.push(open);
    pieces
}

/// It is compressed here, so that the copy has only to pass it on.
fn json_response(pieces: Vec<Vec<u8>>, takes_gzip: bool) -> Response {
    let length = |pieces: &[Vec<u8>]| pieces.iter().map(Vec::len).sum::<usize>();
    let encoding = (takes_gzip && length(&pieces) > LARGE).then_some([(CONTENT_ENCODING, "gzip")]);
    let pieces = if encoding.is_some() { vec![gzip(&pieces)] } else { pieces };
    let length = length(&pieces);
    let Ok(room) = UNSENT.try_acquire_many(length as u32).map(Arc::new) else {
        let words = "too many large answers wait to be read here; ask again, or at another copy";
        return Problem::new(StatusCode::SERVICE_UNAVAILABLE, words).into_response();
    };
    let hold =
        move |bytes| Ok::<_, Infallible>(Bytes::from_owner(Unsent { bytes, _room: room.clone() }));
    let body = Body::from_stream(stream::iter(pieces).map(hold));
    ([(CONTENT_TYPE, "application/json")], [(CONTENT_LENGTH, length)], encoding, body)
        .into_response()
}

/// A piece of an answer, which counts toward [`UNSENT`] until it has left our memory.
struct Unsent {
    bytes: Vec<u8>,
    _room: Arc<SemaphorePermit<'static>>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn gzip(pieces: &[Vec<u8>]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    let written = pieces.iter().try_for_each(|piece| encoder.write_all(piece));
    written.and_then(|()| encoder.finish()).expect("memory takes any bytes")
}

async fn mend(
    State(historian): State<Arc<Historian>>,
    Json(request): Json<MendRequest>,
) -> Result<Response, Problem> {
    if !Run::are_in_order(&request.known)
        || !request.points.as_ref().is_none_or(|it| it.is_sorted())
    {
        return Err(Failure::Invalid("the runs and the points must be in order".into()).into());
    }
    let (is_awaited, turn) = (request.points.is_some(), LENDING.acquire().await);
    let piece = blocking(&historian, move |historian| {
        let _turn = turn;
        mending::piece_for(&request, &historian.store.sources())
    });
    let piece = piece.await.map_err(Failure::Disk)?;
    let body = if is_awaited { piece.into() } else { paced(&piece) };
    Ok(([(CONTENT_TYPE, BYTES)], body).into_response())
}

fn paced(bytes: &[u8]) -> Body {
    let chunks: Vec<_> = bytes.chunks(PACE.0).map(Bytes::copy_from_slice).collect();
    Body::from_stream(stream::iter(chunks).then(async |chunk| {
        tokio::time::sleep(PACE.1).await;
        Ok::<_, Infallible>(chunk)
    }))
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Invalid(words) => Self::new(StatusCode::UNPROCESSABLE_ENTITY, words),
            Failure::Disk(error) => Self::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("{error}; ask again, or at another copy"),
            ),
        }
    }
}
