//! Operators at their consoles.

use std::sync::Arc;
use std::time::Duration;

use baton_admin::client::{CopyClient, Error, Overview, WatchRequest};
use tokio::time::sleep;

use super::Load;
use super::clients::Clients;

/// As many points as a console's busiest display has.
const POINTS: usize = 100;
const OVERVIEW_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(250);

impl Load {
    /// Adds watchers to every line, spread over its copies, until the run ends. Each streams the
    /// measurements of some loops, and asks for the overview every second.
    pub fn add_watchers(&self, each_line: usize) {
        let targets = self.targets();
        for number in 0..each_line {
            let loops = targets.loops.iter().cycle().skip(number * POINTS).take(POINTS);
            let request = WatchRequest {
                points: loops.map(|block| block.pv.clone()).collect(),
                every_ms: None,
            };
            for line in &self.lines {
                self.runtime.spawn(watch(line.clone(), number, request.clone()));
            }
        }
    }
}

async fn watch(line: Arc<Clients>, first_copy: usize, request: WatchRequest) {
    for turn in first_copy.. {
        let copies = line.copies();
        let copy = &copies[turn % copies.len()];
        let Err(error) = tokio::select! {
            ended = stream(&line, &copy.client, &request) => ended,
            ended = poll(&copy.client) => ended,
        };
        if error.is_final() || matches!(error, Error::Malformed(_)) {
            return line.tally().nonsense.push(format!("a watcher was told: {error}"));
        }
        sleep(RETRY).await;
    }
}

type Ended = Result<std::convert::Infallible, Error>;

async fn stream(line: &Clients, copy: &CopyClient, request: &WatchRequest) -> Ended {
    let mut stream = copy.watch(request).await?;
    loop {
        let values = stream.next().await?.points.len();
        line.tally().watched += values as u64;
    }
}

async fn poll(copy: &CopyClient) -> Ended {
    loop {
        copy.get::<Overview>("/v1/overview").await?;
        sleep(OVERVIEW_EVERY).await;
    }
}
