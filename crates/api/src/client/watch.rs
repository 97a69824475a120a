//! The client's end of `POST /v1/watch`.

use std::time::{Duration, Instant};

use reqwest::Response;
use tokio::time::timeout_at;

use super::Error;
use super::copy::parse;
use super::lag::Lag;
use crate::{Readings, WatchEvent};

/// A copy speaks twice a second, so one that is silent for this long is frozen or cut off.
pub const LONGEST_SILENCE: Duration = Duration::from_millis(2500);
/// What a watcher shows is stale once the last event that it has read is this old.
const LONGEST_LAG: Duration = Duration::from_secs(1);
/// For how long a watcher that is behind reads on, before it gives what it has.
const CATCH_UP: Duration = Duration::from_millis(500);

/// A stream of changes from one copy.
#[derive(Debug)]
pub struct Watch {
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

impl Watch {
    pub(super) fn new(response: Response) -> Self {
        let (lag, waited) = (Lag::new(Instant::now()), Duration::ZERO);
        Self { response, unread: Vec::new(), waiting_since: None, waited, lag, merged: None }
    }

    /// At first every point, and then those that have changed, which may be none. Events that have
    /// grown old in a queue are merged with those behind them. Nothing is lost if this is given up.
    pub async fn next(&mut self) -> Result<Readings, Error> {
        loop {
            let WatchEvent { state, points, sent_ms, revision } = self.next_event().await?;
            let now = Instant::now();
            self.lag.hear(now, Duration::from_millis(sent_ms), std::mem::take(&mut self.waited));
            let (news, since) = match self.merged.take() {
                Some((Readings { points: mut older, .. }, since)) => {
                    older.extend(points);
                    (Readings { state, points: older, revision }, since)
                }
                None => (Readings { state, points, revision }, now),
            };
            if self.lag.at(now) <= LONGEST_LAG / 2 || now >= since + CATCH_UP {
                return Ok(news);
            }
            self.merged = Some((news, since));
        }
    }

    /// Whether all that [`Self::next`] has given may be over a second old, and must be shown as stale.
    pub fn is_behind(&self) -> bool {
        self.lag.at(Instant::now()) > LONGEST_LAG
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
