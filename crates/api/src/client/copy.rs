//! One request to one copy. It is never repeated, except on a second network where that does no harm.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use baton_lease::{Pass, Petition, Token};
use baton_model::Revision;
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::Watch;
use super::routes::{Repeat, Route, Routes};
use crate::{
    ActionAnswer, ActionRequest, BatchOrder, BatchReceipt, BatchRecord, BatchUnit, Catalog,
    ForceRequest, Forced, Problem, RELAYED_HEADER, Readings, Records, RecordsRequest,
    RevisionEntry, SealedRevision, Status, SystemAlarm, WatchRequest, Written,
};

/// Longer than any copy takes to give up on a majority.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(4);

/// Why a request brought no answer to use.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// No connection was made, so the request had no effect.
    #[error("cannot connect: {0}")]
    NotSent(String),
    /// The request may have arrived, and may take effect.
    #[error("no answer: {0}")]
    NoAnswer(String),
    /// The copy said no. After a 4xx nothing has changed; after a 5xx a write may still take effect.
    #[error("{detail}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The copy's reason.
        detail: String,
    },
    /// The copy claimed success in a body that makes no sense.
    #[error("the answer makes no sense: {0}")]
    Malformed(String),
}

impl Error {
    /// Whether the copy is well, and only asks this token to wait.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Refused { status: 429, .. })
    }

    /// Whether the request itself is at fault, so that no other copy would answer differently.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Refused { status: 400..=428 | 430..=499, .. })
    }
}

/// The body of a read. It borrows the names, which a JSON value would copy one by one.
#[derive(Serialize)]
struct Read<'a> {
    points: Vec<&'a str>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    majority: bool,
}

/// The same for a write.
#[derive(Serialize)]
struct Write<'a> {
    points: BTreeMap<&'a str, &'a f64>,
    #[serde(rename = "if", skip_serializing_if = "BTreeMap::is_empty")]
    only_if: BTreeMap<&'a str, &'a str>,
}

/// Where a copy answers.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// Its name on its line.
    pub id: String,
    /// The root of its API.
    pub root: String,
    /// The certificate, in PEM, of the authority that vouches for it if it speaks TLS.
    pub authority: String,
    /// The address to send from, if it matters.
    pub from: Option<IpAddr>,
    /// Its root on the second network if it is on that, and the address to send from there.
    pub second: Option<(String, Option<IpAddr>)>,
}

/// A client of one copy. Clones share their connections, which are kept alive.
#[derive(Clone, Debug)]
pub struct CopyClient {
    routes: Routes,
    id: String,
    token: String,
    timeout: Duration,
    relayed: Option<String>,
}

impl CopyClient {
    /// A client of `copy`, which shows it `token`.
    pub fn new(copy: impl Into<Endpoint>, token: &str) -> Self {
        let Endpoint { id, root, authority, from, second } = copy.into();
        let second = second.map(|(root, from)| Route::new(root, &authority, from));
        let routes = Routes::new(Route::new(root, &authority, from), second);
        Self { routes, id, token: token.into(), timeout: DEFAULT_TIMEOUT, relayed: None }
    }

    /// The same client, giving up on each request after `timeout`.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The same client, through which the adapter with `adapter_token` relays for someone at `from`.
    #[must_use]
    pub fn relaying(self, adapter_token: &str, from: IpAddr) -> Self {
        Self { relayed: Some(format!("{adapter_token} {from}")), ..self }
    }

    /// The copy's name on its line.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// What the copy says of itself.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status").await
    }

    /// All that the line has.
    pub async fn catalog(&self) -> Result<Catalog, Error> {
        self.get("/v1/catalog").await
    }

    /// Reads points by name.
    pub async fn read(&self, names: &[impl AsRef<str>]) -> Result<Readings, Error> {
        self.read_as(names, false).await
    }

    /// The same, with every write that was saved before this call.
    pub async fn read_from_majority(&self, names: &[impl AsRef<str>]) -> Result<Readings, Error> {
        self.read_as(names, true).await
    }

    /// Either of those.
    pub async fn read_as(
        &self,
        names: &[impl AsRef<str>],
        majority: bool,
    ) -> Result<Readings, Error> {
        let points = names.iter().map(AsRef::as_ref).collect();
        self.exchange(Repeat::Harmless, Method::POST, "/v1/read", &Read { points, majority }).await
    }

    /// Begins to watch points. The timeout covers only that beginning.
    pub async fn watch(&self, request: &WatchRequest) -> Result<Watch, Error> {
        let begin = self.send(Repeat::Harmless, Method::POST, "/v1/watch", |it| it.json(request));
        let begun = tokio::time::timeout(self.timeout, begin).await;
        begun.map_err(|elapsed| Error::NoAnswer(elapsed.to_string()))?.map(Watch::new)
    }

    /// Writes points as one batch.
    pub async fn write(&self, values: &[(impl AsRef<str>, f64)]) -> Result<Written, Error> {
        self.write_if(values, &[]).await
    }

    /// The same, only if each of these points is at that version. Otherwise the status is 412.
    pub async fn write_if(
        &self,
        values: &[(impl AsRef<str>, f64)],
        versions: &[(&str, &str)],
    ) -> Result<Written, Error> {
        let points = values.iter().map(|(name, v)| (name.as_ref(), v)).collect();
        let only_if = versions.iter().copied().collect();
        self.call(Method::POST, "/v1/write", &Write { points, only_if }).await
    }

    /// Asks for a one-shot action, or how it went. This is safe to repeat, at any copy.
    pub async fn act(&self, id: &str, action: &ActionRequest) -> Result<ActionAnswer, Error> {
        self.call(Method::PUT, &format!("/v1/actions/{id}"), action).await
    }

    /// The units that make batches, each with its `last` so many.
    pub async fn batch_units(&self, last: u16) -> Result<Vec<BatchUnit>, Error> {
        self.get(&format!("/v1/batches?last={last}")).await
    }

    /// The record of one batch.
    pub async fn batch_record(&self, unit: &str, number: u32) -> Result<BatchRecord, Error> {
        self.get(&format!("/v1/batches/{unit}/{number}")).await
    }

    /// Gives an order to a batch. This is safe to repeat, at any copy.
    pub async fn order_batch(
        &self,
        unit: &str,
        number: u32,
        order: &BatchOrder,
    ) -> Result<BatchReceipt, Error> {
        self.call(Method::POST, &format!("/v1/batches/{unit}/{number}"), order).await
    }

    /// Moves the line to the copy `to`.
    pub async fn handover(&self, to: &str) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/handover", &json!({ "to": to })).await
    }

    /// Makes a gateway write in place of its partner.
    pub async fn switch(&self, to: &str) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/switch", &json!({ "to": to })).await
    }

    /// Who made each of the revisions that the copy has kept, newest first.
    pub async fn revisions(&self) -> Result<Vec<RevisionEntry>, Error> {
        self.get("/v1/revisions").await
    }

    /// One of those, whole. Its signature is for the caller to check.
    pub async fn revision(&self, number: u32) -> Result<Revision, Error> {
        let sealed: SealedRevision = self.get(&format!("/v1/revisions/{number}")).await?;
        sealed.open().map_err(|error| Error::Malformed(error.to_string()))
    }

    /// Makes a signed revision the line's. This is safe to repeat, at any copy.
    pub async fn activate(&self, revision: &Revision) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/revisions", &SealedRevision::from(revision)).await
    }

    /// Forces a sensor or an actuator, or bypasses an interlock.
    pub async fn force(&self, request: &ForceRequest) -> Result<Forced, Error> {
        self.call(Method::POST, "/v1/forces", request).await
    }

    /// Ends that, and gives the forces that still stand.
    pub async fn release(&self, name: &str) -> Result<Vec<Forced>, Error> {
        self.call(Method::POST, "/v1/forces/release", &json!({ "name": name })).await
    }

    /// Some of the line's records.
    pub async fn records(&self, request: &RecordsRequest) -> Result<Records, Error> {
        self.exchange(Repeat::Harmless, Method::POST, "/v1/records", request).await
    }

    /// Acknowledges system alarms for everyone, and gives those that stand.
    pub async fn acknowledge(&self, alarms: &[String]) -> Result<Vec<SystemAlarm>, Error> {
        self.call(Method::POST, "/v1/acknowledge", &json!({ "alarms": alarms })).await
    }

    /// What the arbiter must sign to let this copy drive alone.
    pub async fn petition(&self) -> Result<Petition, Error> {
        self.get("/v1/arbiter/request").await
    }

    /// Hands the copy a token.
    pub async fn offer_token(&self, token: &Token) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/arbiter/token", token).await
    }

    /// Has the copy take a pass to its gateway.
    pub async fn offer_pass(&self, pass: &Pass) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/arbiter/pass", pass).await
    }

    /// The copy's metrics, as Prometheus text.
    pub async fn metrics(&self) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&self.fetch("/metrics").await?).into_owned())
    }

    /// Any `GET` that answers in JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        parse(&self.fetch(path).await?)
    }

    /// Any call that takes and answers JSON.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let repeat = if method.is_idempotent() { Repeat::Harmless } else { Repeat::Never };
        self.exchange(repeat, method, path, body).await
    }

    /// A `POST` that changes nothing, and is answered with something other than JSON.
    pub async fn ask_for_bytes(&self, path: &str, body: &impl Serialize) -> Result<Vec<u8>, Error> {
        let finish = |request: RequestBuilder| request.timeout(self.timeout).json(body);
        Ok(self.send(Repeat::Harmless, Method::POST, path, finish).await?.bytes().await?.into())
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        repeat: Repeat,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let finish = |request: RequestBuilder| request.timeout(self.timeout).json(body);
        parse(&self.send(repeat, method, path, finish).await?.bytes().await?)
    }

    async fn fetch(&self, path: &str) -> Result<Vec<u8>, Error> {
        let finish = |request: RequestBuilder| request.timeout(self.timeout);
        Ok(self.send(Repeat::Harmless, Method::GET, path, finish).await?.bytes().await?.into())
    }

    async fn send(
        &self,
        repeat: Repeat,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let request = |route: &Route| {
            let request = finish(route.request(method.clone(), path).bearer_auth(&self.token));
            self.relayed.iter().fold(request, |request, by| request.header(RELAYED_HEADER, by))
        };
        success(self.routes.send(repeat, request).await?).await
    }
}

/// A response that reports success, with its body still unread.
async fn success(response: Response) -> Result<Response, Error> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = response.bytes().await?;
    let detail =
        parse(&body).map_or_else(|_| status.to_string(), |problem: Problem| problem.detail);
    Err(Error::Refused { status: status.as_u16(), detail })
}

pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|error| Error::Malformed(error.to_string()))
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        let was_sent = !error.is_connect() && !error.is_builder();
        // Not through an `anyhow::Error`, which may capture a backtrace under a global lock.
        let cause = anyhow::Chain::new(&error).last().unwrap_or(&error).to_string();
        if was_sent { Self::NoAnswer(cause) } else { Self::NotSent(cause) }
    }
}
