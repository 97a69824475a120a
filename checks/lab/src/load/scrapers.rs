//! A monitoring system, as eager as any is likely to be.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};

use super::Load;
use super::clients::Clients;

const EVERY: Duration = Duration::from_secs(1);

impl Load {
    /// Fetches every copy's metrics once a second, until the run ends.
    pub fn add_scrapers(&self) {
        for line in &self.lines {
            for copy in 0..line.copies().len() {
                self.runtime.spawn(scrape(line.clone(), copy));
            }
        }
    }
}

async fn scrape(line: Arc<Clients>, copy: usize) {
    let mut turns = interval(EVERY);
    turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        turns.tick().await;
        let copies = line.copies();
        match copies[copy % copies.len()].client.metrics().await {
            Ok(_) => line.tally().scrapes += 1,
            Err(error) if error.is_final() => {
                return line.tally().note_nonsense(format!("a scraper was told: {error}"));
            }
            // The copy is down or cut off, as the case may intend.
            Err(_) => {}
        }
    }
}
