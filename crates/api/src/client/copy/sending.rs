//! How a request to a copy is dated, authorized and sent.

use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{CopyClient, Error, encode, parse};
use crate::client::deadline::ClockReading;
use crate::client::routes::{Repeat, Route};
use crate::{
    AGE_HEADER, CLOCK_HEADER, DEADLINE_HEADER, KEY_HEADER, Problem, RELAYED_HEADER, SENT_HEADER,
    STREAM_HEADER,
};

/// A copy refuses a change that has waited for longer, so it must not be made to look new.
const REPEAT_WITHIN: Duration = Duration::from_secs(1);

impl CopyClient {
    /// A call that the copy does not begin once we have given it up, however long it was on its way.
    pub(super) async fn change<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
        key: Option<&str>,
    ) -> Result<T, Error> {
        let (body, began) = (encode(body)?, Instant::now());
        let answer = match self.send_dated(method.clone(), path, body.clone(), key).await {
            // The copy has restarted, or its clock has leapt. Its refusal has shown us the new one.
            Err(Error::Refused { status: 408, .. })
                if self.timing.is_none() && began.elapsed() < self.timeout =>
            {
                let left = self.timeout.saturating_sub(began.elapsed());
                self.clone().with_timeout(left).send_dated(method, path, body, key).await
            }
            answer => answer,
        };
        parse(&answer?)
    }

    async fn send_dated(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
        key: Option<&str>,
    ) -> Result<Vec<u8>, Error> {
        let deadline = match self.timing {
            Some(timing) => timing.deadline,
            None => self.deadline().await?,
        };
        let mut headers = vec![(DEADLINE_HEADER, deadline.as_millis().to_string())];
        headers.extend(self.timing.map(|it| (SENT_HEADER, it.sent.as_micros().to_string())));
        if let Some(place) = self.timing.and_then(|timing| timing.place) {
            headers.push((STREAM_HEADER, place.to_string()));
        }
        headers
            .extend(self.first_tried.map(|it| (AGE_HEADER, it.elapsed().as_millis().to_string())));
        headers.extend(key.map(|key| (KEY_HEADER, key.into())));
        self.send(method, path, Some(body), &headers).await
    }

    /// For a request that is sent now. It asks the copy for its clock, unless an answer has just shown that.
    async fn deadline(&self) -> Result<Duration, Error> {
        let known = || {
            let now = Instant::now();
            self.clock().and_then(|reading| reading.deadline(now, now + self.timeout))
        };
        if let Some(deadline) = known() {
            return Ok(deadline);
        }
        let answer = self.send(Method::GET, "/v1/me", None, &[]).await;
        known().ok_or_else(|| match answer {
            Err(Error::NotSent(why) | Error::NoAnswer(why)) => Error::NotSent(why),
            _ => {
                Error::NotSent(format!("its answers lack `{CLOCK_HEADER}`; is it of this release?"))
            }
        })
    }

    fn hear_clock(&self, response: &Response) {
        let reading = response.headers().get(CLOCK_HEADER);
        if let Some(theirs) = reading.and_then(|it| it.to_str().ok()?.parse().ok()) {
            let theirs = Duration::from_millis(theirs);
            *self.clock() = Some(ClockReading { theirs, heard_at: Instant::now() });
        }
    }

    fn clock(&self) -> MutexGuard<'_, Option<ClockReading>> {
        self.clock.lock().expect("nothing panics under this lock")
    }

    fn with_relayed(&self, request: RequestBuilder) -> RequestBuilder {
        self.relayed.iter().fold(request, |request, value| request.header(RELAYED_HEADER, value))
    }

    pub(super) async fn send(
        &self,
        method: Method,
        path: &str,
        json: Option<Vec<u8>>,
        headers: &[(&str, String)],
    ) -> Result<Vec<u8>, Error> {
        let finish = |request: RequestBuilder| match &json {
            Some(json) => request.header(CONTENT_TYPE, "application/json").body(json.clone()),
            None => request,
        };
        let with_headers = |request: RequestBuilder| {
            headers.iter().fold(request, |request, (name, value)| request.header(*name, value))
        };
        let request = |it| finish(with_headers(it).timeout(self.timeout));
        let response = self.answer(method, path, request).await?;
        Ok(response.bytes().await?.into())
    }

    /// A response that reports success, with its body still unread.
    pub(super) async fn answer(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let repeat = repeat_of(&method, path);
        let request =
            |route: &Route| finish(self.with_relayed(route.request(method.clone(), path)));
        let response = self.authorized(repeat, request).await?;
        self.hear_clock(&response);
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = response.bytes().await?;
        let Problem { detail, effect, reason, .. } =
            parse(&body).unwrap_or_else(|_| Problem::new(status, status.to_string()));
        Err(Error::Refused { status: status.as_u16(), detail, effect, reason })
    }

    /// Asks a second time if the copy has refused the token for a realm that it has left.
    async fn authorized(
        &self,
        repeat: Repeat,
        request: impl Fn(&Route) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let (shown, began) = (self.bearer.shown(), Instant::now());
        let response = self.routes.send(repeat, |it| request(it).bearer_auth(&shown)).await?;
        self.bearer.hear(&response);
        if response.status() != StatusCode::UNAUTHORIZED || self.bearer.shown() == shown {
            return Ok(response);
        }
        if began.elapsed() >= REPEAT_WITHIN {
            return Err(Error::NotSent("the copy has a new key".into()));
        }
        self.routes.send(repeat, |it| request(it).bearer_auth(self.bearer.shown())).await
    }
}

/// A second request for a dose would be told that it is a repeat, and its caller would not know why.
pub(in crate::client) fn repeat_of(method: &Method, path: &str) -> Repeat {
    let is_harmless = method.is_idempotent() && !path.starts_with("/v1/actions/")
        || ["/v1/read", "/v1/watch", "/v1/history"].contains(&path);
    if is_harmless { Repeat::Harmless } else { Repeat::Never }
}
