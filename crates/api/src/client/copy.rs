//! One request to one copy, never repeated if it may have had an effect.

pub(super) mod sending;

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_lease::Token;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::bearer::Bearer;
use super::deadline::ClockReading;
use super::routes::{Route, Routes};
use super::{Watch, Write};
use crate::binding::Audience;
use crate::{
    ActionAnswer, ActionRequest, Catalog, ClientTiming, Effect, Readings, Reason, Status,
    WatchRequest, Written, tls,
};

/// Longer than any copy takes to give up on a majority.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(4);

/// Before a part of a watch is asked for again, and for how long it is.
const PAUSE: Duration = Duration::from_millis(500);
const FOR_A_PART: Duration = Duration::from_secs(30);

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
        /// What the request has changed.
        effect: Effect,
        /// Why, where that matters to a program.
        reason: Option<Reason>,
    },
    /// The copy claimed success in a body that makes no sense.
    #[error("the answer makes no sense: {0}")]
    Malformed(String),
}

impl Error {
    /// That of a copy which cannot serve for now, and has changed nothing.
    pub fn unavailable(detail: &str) -> Self {
        Self::Refused { status: 503, detail: detail.into(), effect: Effect::None, reason: None }
    }

    /// Whether the copy has refused for this reason.
    pub fn is_for(&self, why: Reason) -> bool {
        matches!(self, Self::Refused { reason, .. } if *reason == Some(why))
    }

    /// Whether the copy is well, and only asks this token to wait.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Refused { status: 429, .. })
    }

    /// Whether the request is sure to have had no effect.
    pub fn changed_nothing(&self) -> bool {
        match self {
            Self::NotSent(_) | Self::Refused { status: 400..=499, .. } => true,
            Self::Refused { effect, .. } => *effect == Effect::None,
            Self::NoAnswer(_) | Self::Malformed(_) => false,
        }
    }

    /// Whether the stops in a write are in effect, though it has not been saved.
    pub fn has_stopped_unsaved(&self) -> bool {
        matches!(self, Self::Refused { effect: Effect::Stops, .. })
    }

    /// Whether the request itself is at fault, so that it is not to be repeated at another copy.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Refused { status: 400..=407 | 409..=428 | 430..=499, .. })
            || self.is_for(Reason::UnsavedRefusal)
    }
}

/// The body of a read. It borrows the names, which a JSON value would copy one by one.
#[derive(Serialize)]
struct Read<'a> {
    points: Vec<&'a str>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    confirm: bool,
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
    /// The earliest [start](tls::start) of a certificate that is still its own.
    pub certified_since: Option<u64>,
    /// The address to send from, if it matters.
    pub from: Option<IpAddr>,
    /// Its root on a second network, and the address to send from there.
    pub second: Option<(String, Option<IpAddr>)>,
    /// Whom to [bind](crate::binding) tokens to. Without it they are shown whole.
    pub audience: Option<Audience>,
}

/// A client of one copy. Clones share their connections, which are kept alive.
#[derive(Clone, Debug)]
pub struct CopyClient {
    routes: Routes,
    id: String,
    bearer: Arc<Bearer>,
    timeout: Duration,
    relayed: Option<String>,
    timing: Option<ClientTiming>,
    first_tried: Option<Instant>,
    clock: Arc<Mutex<Option<ClockReading>>>,
}

/// One network's way to a copy. A copy that is merely slow to save still answers a probe, and so is not silent.
#[derive(Clone, Copy, Debug)]
pub struct Way<'a>(&'a Route);

impl Way<'_> {
    /// Whether a probe is overdue, with no answer to any request since.
    pub fn is_silent(self) -> bool {
        self.0.is_silent()
    }

    /// Returns once it [is silent](Self::is_silent), which takes 150 ms from its last answer.
    pub async fn falls_silent(self) {
        self.0.falls_silent().await;
    }
}

impl CopyClient {
    /// A client of `copy`, which shows it `token`.
    pub fn new(copy: impl Into<Endpoint>, token: &str) -> Self {
        let Endpoint { id, root, authority, certified_since, from, second, audience } = copy.into();
        let route =
            |root, from| Route::new(root, tls::client_since(&authority, certified_since), from);
        let routes = Routes::new(route(root, from), second.map(|(root, from)| route(root, from)));
        let (bearer, timeout) = (Bearer::new(token, audience).into(), DEFAULT_TIMEOUT);
        Self {
            routes,
            id,
            bearer,
            timeout,
            relayed: None,
            timing: None,
            first_tried: None,
            clock: Arc::default(),
        }
    }

    /// The root of its API, on the network on which it last answered.
    pub fn root(&self) -> &str {
        self.routes.root()
    }

    /// The way that a request would take now, to be watched while that request is unanswered.
    pub fn way(&self) -> Way<'_> {
        Way(self.routes.usual())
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

    /// The same client, whose changes bear the times of somebody else, for whom it relays.
    #[must_use]
    pub fn with_timing(self, timing: ClientTiming) -> Self {
        Self { timing: Some(timing), ..self }
    }

    /// The same client, whose changes are [repeats](crate::AGE_HEADER) of one that was first tried then.
    #[must_use]
    pub fn repeating(self, first_tried: Instant) -> Self {
        Self { first_tried: Some(first_tried), ..self }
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

    /// The line's revisions.
    pub async fn revisions(&self) -> Result<crate::Revisions, Error> {
        self.get("/v1/revisions").await
    }

    /// `GET /v1/overrides`.
    pub async fn overrides(&self) -> Result<Vec<crate::ListedOverride>, Error> {
        self.get("/v1/overrides").await
    }

    /// What the next revision is planned from.
    pub async fn what_runs(&self) -> Result<crate::WhatRuns, Error> {
        self.get("/v1/revisions/running").await
    }

    /// What control remembers, as far as this copy drives.
    pub async fn control_state(&self) -> Result<crate::ControlState, Error> {
        self.get("/v1/revisions/state").await
    }

    /// Has it get ready for a revision that is about to be saved. That changes nothing.
    pub async fn foresee(
        &self,
        revision: &crate::SignedRevision,
    ) -> Result<crate::Revisions, Error> {
        self.call(Method::POST, "/v1/revisions/next", revision).await
    }

    /// Has a revision saved. It is safe to repeat.
    pub async fn apply(&self, revision: &crate::SignedRevision) -> Result<crate::Revisions, Error> {
        self.call(Method::POST, "/v1/revisions", revision).await
    }

    /// Gives it a signed list of its line's tokens.
    pub async fn give_tokens(
        &self,
        list: &crate::SignedRevision,
    ) -> Result<crate::TokensInForce, Error> {
        self.call(Method::POST, "/v1/tokens", list).await
    }

    /// Reads points by name.
    pub async fn read(&self, names: &[impl AsRef<str>]) -> Result<Readings, Error> {
        let points = names.iter().map(AsRef::as_ref).collect();
        self.call(Method::POST, "/v1/read", &Read { points, confirm: false }).await
    }

    /// The same, once the copy shows every write that is saved. Only a survivor answers without that.
    pub async fn read_confirmed(&self, names: &[&str]) -> Result<Readings, Error> {
        self.call(Method::POST, "/v1/read", &Read { points: names.into(), confirm: true }).await
    }

    /// What the copy would drive on as a survivor. It answers in every state.
    pub async fn last_known(&self, names: &[&str]) -> Result<Readings, Error> {
        self.call(Method::POST, "/v1/last-known", &Read { points: names.into(), confirm: false })
            .await
    }

    /// Begins to watch points. The timeout covers only that beginning.
    pub async fn watch(&self, request: &WatchRequest) -> Result<Watch, Error> {
        let mut watch = Watch::default();
        for (nth, part) in super::watch::parts_of(request).iter().enumerate() {
            // A large request holds its token's memory at the copy until its first event has been read.
            watch.read_first_events().await?;
            let began = Instant::now();
            watch.add(loop {
                let begin = self.answer(Method::POST, "/v1/watch", |it| it.json(part));
                let begun = tokio::time::timeout(self.timeout, begin).await;
                match begun.map_err(|elapsed| Error::NoAnswer(elapsed.to_string()))? {
                    // The earlier parts may have used up the token's rate, and would again.
                    Err(error) if error.is_busy() && nth > 0 && began.elapsed() < FOR_A_PART => {
                        tokio::time::sleep(PAUSE).await;
                    }
                    answer => break answer?,
                }
            });
        }
        Ok(watch)
    }

    /// Writes points as one batch that will not be repeated, and so takes up none of the line's room for keys.
    pub async fn write(&self, values: &[(impl AsRef<str>, f64)]) -> Result<Written, Error> {
        self.submit(&Write::without_key(values)).await
    }

    /// Sends a write, or repeats it.
    pub async fn submit(&self, write: &Write<'_>) -> Result<Written, Error> {
        self.change(Method::POST, "/v1/write", write, write.key.as_deref()).await
    }

    /// Asks for a one-shot action, or how it went. This is safe to repeat, at any copy.
    pub async fn act(&self, id: &str, action: &ActionRequest) -> Result<ActionAnswer, Error> {
        self.change(Method::PUT, &format!("/v1/actions/{id}"), action, None).await
    }

    /// The units that make batches, each with its `last` so many.
    pub async fn batch_units(&self, last: u16) -> Result<Vec<crate::BatchUnit>, Error> {
        self.get(&format!("/v1/batches?last={last}")).await
    }

    /// The same, followed by the units that the line's file no longer has.
    pub async fn batch_units_ever(&self, last: u16) -> Result<Vec<crate::BatchUnit>, Error> {
        self.get(&format!("/v1/batches?last={last}&former=true")).await
    }

    /// The record of one batch.
    pub async fn batch_record(&self, unit: &str, number: u32) -> Result<crate::BatchRecord, Error> {
        self.get(&format!("/v1/batches/{unit}/{number}")).await
    }

    /// Gives an order to a batch. This is safe to repeat, at any copy.
    pub async fn order_batch(
        &self,
        unit: &str,
        number: u32,
        order: &crate::BatchOrder,
    ) -> Result<crate::BatchReceipt, Error> {
        self.change(Method::POST, &format!("/v1/batches/{unit}/{number}"), order, None).await
    }

    /// Who has each actuator that batches own.
    pub async fn owners(&self) -> Result<Vec<crate::Ownership>, Error> {
        self.get("/v1/owners").await
    }

    /// Ended batches, side by side.
    pub async fn compare_batches(
        &self,
        query: &crate::ComparisonQuery,
    ) -> Result<crate::Comparison, Error> {
        let query = serde_urlencoded::to_string(query).expect("a query is plain data");
        self.get(&format!("/v1/ended-batches?{query}")).await
    }

    /// The files of the ended batches `before` the one of this name, or of the newest.
    pub async fn kept_batches(&self, before: Option<&str>) -> Result<crate::KeptBatches, Error> {
        let query = before.map(|name| format!("?before={name}")).unwrap_or_default();
        self.get(&format!("/v1/ended-batches/files{query}")).await
    }

    /// The formulas of every recipe.
    pub async fn formulas(&self) -> Result<crate::Formulas, Error> {
        self.get("/v1/formulas?confirm=true").await
    }

    /// Changes a formula, unless this key has been used.
    pub async fn change_formula(
        &self,
        request: &crate::FormulaRequest,
        key: &str,
    ) -> Result<crate::Formulas, Error> {
        self.change(Method::POST, "/v1/formulas", request, Some(key)).await
    }

    /// Moves the line to the copy `to`.
    pub async fn handover(&self, to: &str) -> Result<Status, Error> {
        self.change(Method::POST, "/v1/handover", &json!({ "to": to }), None).await
    }

    /// Makes the gateway `to` the writer of its pair.
    pub async fn switch(&self, to: &str) -> Result<Status, Error> {
        self.change(Method::POST, "/v1/switch", &json!({ "to": to }), None).await
    }

    /// The same, unless this key has been used.
    pub async fn switch_once(&self, to: &str, key: &str) -> Result<Status, Error> {
        self.change(Method::POST, "/v1/switch", &json!({ "to": to }), Some(key)).await
    }

    /// Drains the paired gateways of a machine, and this copy if it is there; or undoes that.
    pub async fn drain(&self, machine: &str, undo: bool) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/drain", &json!({ "machine": machine, "undo": undo })).await
    }

    /// What this copy has of the line's records.
    pub async fn records(&self, query: &crate::RecordQuery) -> Result<crate::Records, Error> {
        self.call(Method::POST, "/v1/records", query).await
    }

    /// What the programs retain. A release before 0.4.0 retains nothing.
    pub async fn retained(&self) -> Result<crate::Retained, Error> {
        match self.get("/v1/retained").await {
            Err(Error::Refused { status: 404, .. }) => {
                Ok(crate::Retained { confirmed: true, ..Default::default() })
            }
            answer => answer,
        }
    }

    /// Starts a program again from the retained values of a backup.
    pub async fn restore_retained(
        &self,
        request: &crate::RestoreRequest,
        key: &str,
    ) -> Result<crate::Retained, Error> {
        self.change(Method::POST, "/v1/retained", request, Some(key)).await
    }

    /// Shelves a system alarm.
    pub async fn shelve(
        &self,
        request: &crate::ShelveRequest,
        key: &str,
    ) -> Result<crate::Overview, Error> {
        self.change(Method::POST, "/v1/shelve", request, Some(key)).await
    }

    /// Acknowledges system alarms.
    pub async fn acknowledge(&self, alarms: &[&str], key: &str) -> Result<crate::Overview, Error> {
        self.change(Method::POST, "/v1/acknowledge", &json!({ "alarms": alarms }), Some(key)).await
    }

    /// Makes a force or a bypass, and gives all that stand.
    pub async fn force(
        &self,
        force: &crate::ForceRequest,
    ) -> Result<Vec<crate::StandingForce>, Error> {
        self.change(Method::POST, "/v1/forces", force, None).await
    }

    /// Ends one, and gives all that still stand.
    pub async fn release(&self, subject: &str) -> Result<Vec<crate::StandingForce>, Error> {
        self.change(Method::POST, "/v1/forces/release", &json!({ "subject": subject }), None).await
    }

    /// What the arbiter must sign to let this copy drive alone.
    pub async fn petition(&self) -> Result<crate::TokenRequest, Error> {
        self.get("/v1/arbiter/request").await
    }

    /// Hands the copy a token.
    pub async fn offer_token(&self, token: &Token) -> Result<Status, Error> {
        self.call(Method::POST, "/v1/arbiter/token", token).await
    }

    /// The copy's metrics, as Prometheus text.
    pub async fn metrics(&self) -> Result<String, Error> {
        let body = self.send(Method::GET, "/metrics", None, &[]).await?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }

    /// Any `GET` that answers in JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        parse(&self.send(Method::GET, path, None, &[]).await?)
    }

    /// Any call that takes and answers JSON.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        parse(&self.send(method, path, Some(encode(body)?), &[]).await?)
    }

    /// A `POST` that takes JSON, and answers in another format.
    pub async fn ask_for_bytes(&self, path: &str, body: &impl Serialize) -> Result<Vec<u8>, Error> {
        self.send(Method::POST, path, Some(encode(body)?), &[]).await
    }
}

fn encode(body: &impl Serialize) -> Result<Vec<u8>, Error> {
    serde_json::to_vec(body).map_err(|error| Error::NotSent(error.to_string()))
}

pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|error| Error::Malformed(error.to_string()))
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        let was_sent = !error.is_connect() && !error.is_builder();
        // Not through an `anyhow::Error`, which may capture a backtrace under a global lock.
        let cause = match anyhow::Chain::new(&error).find_map(tls::explain) {
            Some(fault) => fault.into(),
            None => anyhow::Chain::new(&error).last().unwrap_or(&error).to_string(),
        };
        if was_sent { Self::NoAnswer(cause) } else { Self::NotSent(cause) }
    }
}
