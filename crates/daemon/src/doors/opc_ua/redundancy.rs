//! Hot redundancy: each copy names the others, and says how good a choice it is.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_model::Line;
use opcua::server::ServerHandle;
use opcua::server::node_manager::memory::CoreNodeManager;
use opcua::types::{DataValue, RedundancySupport, VariableId, Variant};
use tokio::time::timeout;

use super::certificates::application_uri;
use super::{RemoteService, TICK, ticks};
use crate::api::State;
use crate::copy::Footing;

// The standard calls 200 and above healthy, 2 to 199 degraded, and 1 without data.
const HOLDER: u8 = 255;
const SERVING: u8 = 250;
const SURVIVOR: u8 = 190;
const PROVISIONAL: u8 = 150;
const CUT_OFF: u8 = 50;
const NO_DATA: u8 = 1;

/// A point thread that takes this long to answer has no data to give.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// It must come before any client does, since the library starts at the highest level.
pub fn declare(server: &ServerHandle, line: &Line) -> Result<()> {
    server.set_service_level(NO_DATA);
    let copies: Vec<_> = line.roster().copy_ids().map(|copy| application_uri(line, copy)).collect();
    let core = server.node_managers().get_of_type::<CoreNodeManager>();
    let core = core.context("the standard nodes are missing")?;
    for (variable, value) in [
        (
            VariableId::Server_ServerRedundancy_RedundancySupport,
            Variant::from(RedundancySupport::Hot as i32),
        ),
        (VariableId::Server_ServerRedundancy_ServerUriArray, copies.into()),
    ] {
        core.set_value(server.subscriptions(), &variable.into(), None, DataValue::new_now(value))?;
    }
    Ok(())
}

pub async fn keep_level(server: &ServerHandle, service: &RemoteService) {
    let mut ticks = ticks(TICK);
    loop {
        ticks.tick().await;
        let mut footing = pin!(service.footing());
        let footing = match timeout(STALLED_AFTER, &mut footing).await {
            Ok(footing) => footing,
            Err(_) => {
                server.set_service_level(NO_DATA);
                footing.await
            }
        };
        server.set_service_level(level(footing));
    }
}

fn level(footing: Footing) -> u8 {
    match footing.state {
        State::CatchingUp => NO_DATA,
        State::Survivor => SURVIVOR,
        _ if footing.is_cut_off => CUT_OFF,
        State::Provisional => PROVISIONAL,
        State::Serving if footing.holds.is_some() => HOLDER,
        State::Serving => SERVING,
    }
}
