//! The client's end of `POST /v1/watch`.

use std::time::Duration;

use reqwest::Response;
use tokio::time::{Instant, timeout_at};

use super::Error;
use super::copy::parse;
use crate::Readings;

/// A copy speaks every second, so one that is silent for this long is frozen or cut off.
pub const LONGEST_SILENCE: Duration = Duration::from_millis(2500);

/// A stream of changes from one copy.
#[derive(Debug)]
pub struct Watch {
    response: Response,
    unread: Vec<u8>,
    /// Of the wait for more bytes. It stands even if that wait is given up and begun again.
    deadline: Option<Instant>,
}

impl Watch {
    pub(super) fn new(response: Response) -> Self {
        Self { response, unread: Vec::new(), deadline: None }
    }

    /// At first every point, and then those that have changed, which may be none. Nothing is lost if this is given up.
    pub async fn next(&mut self) -> Result<Readings, Error> {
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
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + LONGEST_SILENCE);
        let chunk = timeout_at(deadline, self.response.chunk()).await;
        self.deadline = None;
        let chunk = chunk.map_err(|_| Error::NoAnswer("the copy has fallen silent".into()))??;
        self.unread.extend(chunk.ok_or_else(|| Error::NoAnswer("the copy has hung up".into()))?);
        Ok(())
    }
}
