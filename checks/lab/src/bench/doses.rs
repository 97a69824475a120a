//! Switches between partners, each in the middle of a dose. The audit judges what the racks saw.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_admin::client::{ActionRequest, ActionState, LineClient};
use baton_audit::Time;

use super::stage::Stage;
use crate::clock;

/// Far longer than a switch takes, so that none ends by itself.
const DOSE_MS: u64 = 2000;
const DOSE_PERCENT: f64 = 50.0;
/// After a request that failed, as one may while the holder changes.
const PAUSE: Duration = Duration::from_millis(100);

impl Stage<'_> {
    pub(super) fn switch_during_doses(&self, span: Duration) -> Result<()> {
        let (manifest, until) = (self.rig.manifest(), clock::now() + span);
        let mut pairs = Vec::new();
        for line in manifest.lines() {
            let client = LineClient::new(manifest, line);
            let mut dosers =
                self.load.block_on(client.any(async |copy| copy.catalog().await))?.actuators;
            dosers.retain(|actuator| actuator.actions);
            dosers.dedup_by(|one, other| one.gateway == other.gateway);
            pairs.extend(dosers.into_iter().map(|doser| (line, doser.gateway, doser.name)));
        }
        thread::scope(|scope| {
            for (line, gateway, doser) in &pairs {
                scope.spawn(move || self.keep_switching(line, gateway, doser, until));
            }
        });
        manifest.lines().into_iter().try_for_each(|line| self.wait_for_spares(line))
    }

    fn keep_switching(&self, line: &str, gateway: &str, doser: &str, until: Time) {
        let client = LineClient::new(self.rig.manifest(), line);
        let dose =
            ActionRequest { actuator: doser.into(), value: DOSE_PERCENT, duration_ms: DOSE_MS };
        let once = async || -> Result<()> {
            let id = format!("{gateway}-{}", clock::now().0);
            while client.any(async |copy| copy.act(&id, &dose).await).await?.state
                == ActionState::Pending
            {}
            let pairs = client.any(async |copy| copy.status().await).await?.pairs;
            let pair = pairs.iter().find(|pair| pair.writer == gateway || pair.spare == gateway);
            let spare = &pair.context("the gateway has no partner")?.spare;
            client.any(async |copy| copy.switch(spare).await).await.map(drop)
        };
        while clock::now() < until {
            if self.load.block_on(once()).is_err() {
                sleep(PAUSE);
            }
        }
    }
}
