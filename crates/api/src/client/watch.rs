//! The client's end of `POST /v1/watch`.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use reqwest::Response;
use tokio::time::timeout_at;

use super::Error;
use super::copy::parse;
use super::lag::Lag;
use crate::{Readings, WatchEvent, WatchRequest};

/// A copy speaks twice a second, so one that is silent for this long is frozen or cut off.
pub const LONGEST_SILENCE: Duration = Duration::from_millis(2500);
/// What a watcher shows is stale once the last event that it has read is this old.
const LONGEST_LAG: Duration = Duration::from_secs(1);
/// For how long a watcher that is behind reads on, before it gives what it has.
const CATCH_UP: Duration = Duration::from_millis(500);

/// A copy takes a request of 4 MiB at most. The names in one may have so many bytes.
const MOST_NAMED: usize = 3 << 20;
/// A copy looks at a thousand points of one watch in 20 ms at most, and at every point in 10 s at least.
const POINTS_PER_MS: usize = 50;
const LONGEST_EVERY_MS: u64 = 10_000;

/// Requests that a copy takes, and that together cost it no more than the one would have.
pub(super) fn parts_of(WatchRequest { points, every_ms }: &WatchRequest) -> Vec<WatchRequest> {
    let longest = points.iter().map(String::len).max().unwrap_or(0) + r#""","#.len();
    let count = (MOST_NAMED / longest).max(1);
    if points.len() <= count {
        return vec![WatchRequest { points: points.clone(), every_ms: *every_ms }];
    }
    let least_ms = LONGEST_EVERY_MS.min((points.len() / POINTS_PER_MS) as u64);
    let every_ms = (*every_ms).max(Some(least_ms));
    points.chunks(count).map(|part| WatchRequest { points: part.into(), every_ms }).collect()
}

/// A stream of changes from one copy.
#[derive(Debug, Default)]
pub struct Watch {
    parts: Vec<Part>,
    /// How many of them have given their first events, and those as one, until all have.
    begun: usize,
    first: Option<Readings>,
}

impl Watch {
    pub(super) fn add(&mut self, response: Response) {
        self.parts.push(Part::new(response));
    }

    pub(super) async fn read_first_events(&mut self) -> Result<(), Error> {
        while let Some(part) = self.parts.get_mut(self.begun) {
            let news = part.next().await?;
            self.first = Some(merged(self.first.take(), news));
            self.begun += 1;
        }
        Ok(())
    }

    /// At first every point, and then those that have changed, which may be none. Events that have
    /// grown old in a queue are merged with those behind them. Nothing is lost if this is given up.
    pub async fn next(&mut self) -> Result<Readings, Error> {
        self.read_first_events().await?;
        if let Some(first) = self.first.take() {
            return Ok(first);
        }
        // Each comes first in its turn.
        self.parts.rotate_left(1);
        let mut awaited = Vec::from_iter(self.parts.iter_mut().map(|part| Box::pin(part.next())));
        poll_fn(|context| {
            let mut polls = awaited.iter_mut().map(|it| it.as_mut().poll(context));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    /// Whether all that [`Self::next`] has given may be over a second old, and must be shown as stale.
    pub fn is_behind(&self) -> bool {
        self.parts.iter().any(|part| part.lag.at(Instant::now()) > LONGEST_LAG)
    }
}

fn merged(older: Option<Readings>, newer: Readings) -> Readings {
    let Some(Readings { mut points, .. }) = older else { return newer };
    points.extend(newer.points);
    Readings { points, ..newer }
}

/// The answer to one request.
#[derive(Debug)]
struct Part {
    response: Response,
    unread: Vec<u8>,
    /// When the wait for more bytes began. It stands even if that wait is given up and begun again.
    waiting_since: Option<Instant>,
    /// How long we have waited for the next event's bytes.
    waited: Duration,
    lag: Lag,
    /// The old events that have been read in catching up, as one, and when that began.
    merged: Option<(Readings, Instant)>,
}

impl Part {
    fn new(response: Response) -> Self {
        let (lag, waited) = (Lag::new(Instant::now()), Duration::ZERO);
        Self { response, unread: Vec::new(), waiting_since: None, waited, lag, merged: None }
    }

    async fn next(&mut self) -> Result<Readings, Error> {
        loop {
            let WatchEvent { state, points, sent_ms, revision } = self.next_event().await?;
            let now = Instant::now();
            self.lag.hear(now, Duration::from_millis(sent_ms), std::mem::take(&mut self.waited));
            let (older, since) = self.merged.take().unzip();
            let (news, since) =
                (merged(older, Readings { state, points, revision }), since.unwrap_or(now));
            if self.lag.at(now) <= LONGEST_LAG / 2 || now >= since + CATCH_UP {
                return Ok(news);
            }
            self.merged = Some((news, since));
        }
    }

    async fn next_event(&mut self) -> Result<WatchEvent, Error> {
        let mut searched = 0;
        loop {
            let Some(length) = self.unread[searched..].iter().position(|&byte| byte == b'\n')
            else {
                searched = self.unread.len();
                self.fetch().await?;
                continue;
            };
            let line: Vec<_> = self.unread.drain(..=searched + length).collect();
            searched = 0;
            if let Some(data) = line.strip_prefix(b"data:") {
                return parse(data);
            }
        }
    }

    async fn fetch(&mut self) -> Result<(), Error> {
        let since = *self.waiting_since.get_or_insert_with(Instant::now);
        let chunk = timeout_at((since + LONGEST_SILENCE).into(), self.response.chunk()).await;
        self.waiting_since = None;
        self.waited += since.elapsed();
        let chunk = chunk.map_err(|_| Error::NoAnswer("the copy has fallen silent".into()))??;
        self.unread.extend(chunk.ok_or_else(|| Error::NoAnswer("the copy has hung up".into()))?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_names_than_one_request_takes_are_each_watched_once() {
        let points = Vec::from_iter((0..65_535).map(|nth| format!("{nth:081}")));
        let parts = parts_of(&WatchRequest { points: points.clone(), every_ms: Some(100) });
        assert!(parts.iter().all(|it| serde_json::to_vec(it).unwrap().len() < 4 << 20));
        assert_eq!(Vec::from_iter(parts.into_iter().flat_map(|it| it.points)), points);
    }
}
