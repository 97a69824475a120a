//! Where the copy brings its clients' requests. It listens on loopback only, and wants a secret that only the copy is told.

use std::collections::BTreeMap;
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
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use baton_api::{
    AdapterListener, BYTES, FeedPoint, HistoryRequest, HistoryStates, HistoryUnit, MendRequest,
    Problem, Run,
};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::query::{Answer, Failure, Query};
use crate::shares::{Room, Share};
use crate::{Historian, blocking, clock, lending};

/// Each may take 100 MB.
static ANSWERING: Semaphore = Semaphore::const_new(2);
/// Apart from those, so that two histories which are answering can still help each other.
static LENDING: Semaphore = Semaphore::const_new(2);
/// A period is sent at about 250 kB a second, since it shares the network with the commands.
const PACE: (usize, Duration) = (4 << 10, Duration::from_millis(15));
/// The size above which a copy compresses its own answers.
const LARGE: usize = 32 << 10;

pub async fn serve(historian: Arc<Historian>) -> io::Result<()> {
    let address = Some(historian.adapter.address()).filter(IpAddr::is_loopback);
    let listener = TcpListener::bind((address.unwrap_or(Ipv4Addr::LOCALHOST.into()), 0)).await?;
    let secret = [(); 2].map(|()| format!("{:016x}", baton_os::random::number())).concat();
    let bearer = format!("Bearer {secret}");
    historian.adapter.listen(AdapterListener { socket: listener.local_addr()?, secret });
    historian.report();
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
    uri: Uri,
    headers: HeaderMap,
    Json(request): Json<HistoryRequest>,
) -> Result<Response, Problem> {
    let query = Arc::new(Query::new(request, historian.clock.now())?);
    if query.names.is_empty() {
        return Ok(Json(json!({"points": {}, "clock_ms": clock::of_machine()})).into_response());
    }
    let takes_gzip = headers.get(ACCEPT_ENCODING).is_some_and(|it| it == "gzip");
    let share = historian.shares.of(uri.query().unwrap_or_default());
    let _turn = share.turn().await;
    loop {
        let losses = historian.store.losses();
        match answer(&historian, query.clone(), share.clone(), takes_gzip).await {
            // A damaged file has been set aside, and the next attempt does without it.
            Err(Failure::Disk(error)) if historian.store.losses() != losses => {
                tracing::warn!("{error}, so it asks the other histories");
            }
            answer => return Ok(answer?),
        }
    }
}

async fn answer(
    historian: &Arc<Historian>,
    query: Arc<Query>,
    share: Arc<Share>,
    takes_gzip: bool,
) -> Result<Response, Failure> {
    let turn = ANSWERING.acquire().await;
    let (sources, is_whole) = lending::sources_for(historian, &query).await?;
    blocking(historian, move |historian| {
        let (_turn, answer) = (turn, query.answer(&sources)?);
        let is_unknown = |(name, json): &(&String, &Vec<u8>)| {
            is_whole && *json == b"[]" && historian.store.lacks(name)
        };
        if let Some((name, _)) = query.names.iter().zip(&answer.samples).find(is_unknown) {
            let words =
                format!("this line has no point {name:.80}, and had none then; see its catalog");
            return Err(Failure::Invalid(words));
        }
        Ok(json_response(pieces_of(&query.names, answer, is_whole), &share, takes_gzip))
    })
    .await
}

/// A [`History`](baton_api::History). It may run to 30 MB, so what is large is not copied together.
fn pieces_of(names: &[String], answer: Answer, is_whole: bool) -> Vec<Vec<u8>> {
    let Answer { samples, units, is_thinned } = answer;
    let (mut pieces, mut open) = (Vec::new(), br#"{"points":{"#.to_vec());
    for (at, (name, json)) in names.iter().zip(samples).enumerate() {
        open.extend(format!("{}{}:", if at == 0 { "" } else { "," }, json!(name)).bytes());
        match json.len() > LARGE {
            true => pieces.extend([std::mem::take(&mut open), json]),
            false => open.extend(json),
        }
    }
    let (all_units, mut units, mut states) = (units, BTreeMap::new(), BTreeMap::new());
    for (name, its) in names.iter().zip(all_units) {
        let (its_units, its_states) = parted(its);
        units.extend((!its_units.is_empty()).then_some((name, its_units)));
        states.extend((!its_states.is_empty()).then_some((name, its_states)));
    }
    let rest = [
        (!units.is_empty()).then(|| format!(r#","units":{}"#, json!(units))),
        (!states.is_empty()).then(|| format!(r#","states":{}"#, json!(states))),
        is_thinned.then(|| r#","thinned":true"#.into()),
        (!is_whole).then(|| r#","incomplete":true"#.into()),
    ];
    open.extend(format!("}}{}}}", String::from_iter(rest.into_iter().flatten())).bytes());
    pieces.push(open);
    pieces
}

/// Takes the names of values out from among a point's units. Either list is empty if it would say nothing.
fn parted(mut units: Vec<HistoryUnit>) -> (Vec<HistoryUnit>, Vec<HistoryStates>) {
    let mut states = Vec::new();
    for (ms, unit) in &mut units {
        let names = unit.as_deref().and_then(FeedPoint::states_in);
        if names.is_some() {
            *unit = Some(String::new());
        }
        states.push((*ms, names.unwrap_or_default()));
    }
    units.dedup_by(|later, earlier| later.1 == earlier.1);
    states.dedup_by(|later, earlier| later.1 == earlier.1);
    let has_units = units.iter().any(|it| it.1.as_deref() != Some(""));
    let has_states = states.iter().any(|it| !it.1.is_empty());
    (if has_units { units } else { Vec::new() }, if has_states { states } else { Vec::new() })
}

/// It is compressed here, so that the copy has only to pass it on.
fn json_response(pieces: Vec<Vec<u8>>, share: &Arc<Share>, takes_gzip: bool) -> Response {
    let length = |pieces: &[Vec<u8>]| pieces.iter().map(Vec::len).sum::<usize>();
    let encoding = (takes_gzip && length(&pieces) > LARGE).then_some([(CONTENT_ENCODING, "gzip")]);
    let pieces = if encoding.is_some() { vec![gzip(&pieces)] } else { pieces };
    let length = length(&pieces);
    let room = match share.room_for(if length > LARGE { length } else { 0 }) {
        Ok(room) => Arc::new(room),
        Err(problem) => return problem.into_response(),
    };
    let hold =
        move |bytes| Ok::<_, Infallible>(Bytes::from_owner(Unsent { bytes, _room: room.clone() }));
    let body = Body::from_stream(stream::iter(pieces).map(hold));
    ([(CONTENT_TYPE, "application/json")], [(CONTENT_LENGTH, length)], encoding, body)
        .into_response()
}

/// A piece of an answer, which counts toward its token's share until it has left our memory.
struct Unsent {
    bytes: Vec<u8>,
    _room: Arc<Room>,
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
        lending::piece_for(&request, &historian.store)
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
            Failure::NotLent(why) => Self::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!(
                    "this history lacks some of that time, and cannot borrow it ({why}); ask another copy"
                ),
            ),
            Failure::Disk(error) => Self::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("{error}; ask again, or at another copy"),
            ),
        }
    }
}
