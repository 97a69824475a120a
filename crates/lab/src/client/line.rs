//! Requests to a line, through whichever of its copies answers.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, bail};
use futures_util::future::join_all;

use super::{CopyClient, Error, Status};
use crate::manifest::Manifest;

/// A client of one line. It stays with a copy for as long as that copy answers.
#[derive(Debug)]
pub struct LineClient {
    name: String,
    copies: Vec<CopyClient>,
    current: AtomicUsize,
}

impl LineClient {
    /// A client of every copy of `line`.
    pub fn new(manifest: &Manifest, line: &str) -> Self {
        let copies = manifest.copies(line).map(|copy| CopyClient::new(copy, &manifest.token));
        Self { name: line.into(), copies: copies.collect(), current: AtomicUsize::new(0) }
    }

    /// The line's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its copies, in order.
    pub fn copies(&self) -> &[CopyClient] {
        &self.copies
    }

    /// Asks every copy for its status, all at once.
    pub async fn statuses(&self) -> Vec<Result<Status, Error>> {
        join_all(self.copies.iter().map(CopyClient::status)).await
    }

    /// Puts a request to one copy after another, until one answers or finds fault with it.
    pub async fn any<T>(
        &self,
        request: impl AsyncFn(&CopyClient) -> Result<T, Error>,
    ) -> Result<T> {
        let first = self.current.load(Ordering::Relaxed);
        let mut failures = String::new();
        for at in (first..self.copies.len()).chain(0..first) {
            match request(&self.copies[at]).await {
                Ok(answer) => {
                    self.current.store(at, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(error) if error.is_final() => return Err(error.into()),
                Err(error) => failures += &format!("\n  {}: {error}", self.copies[at].id()),
            }
        }
        bail!("no copy of {} could answer; `baton status` says more{failures}", self.name)
    }
}
