//! Hot redundancy: each copy names the others, and says how good a choice it is.

use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use baton_api::{AdapterSettings, CopyState, State};
use opcua::server::ServerHandle;
use opcua::server::node_manager::memory::CoreNodeManager;
use opcua::types::{DataValue, RedundancySupport, VariableId, Variant};

use crate::settings::application_uri;

// The standard calls 200 and above healthy, 2 to 199 degraded, and 1 without data.
const HOLDER: u8 = 255;
const SERVING: u8 = 250;
const SURVIVOR: u8 = 190;
const NOTHING_DRIVEN: u8 = 170;
const PROVISIONAL: u8 = 150;
const IMPAIRED: u8 = 100;
const CUT_OFF: u8 = 50;
const NO_DATA: u8 = 1;

/// It must come before any client does, since the library starts at the highest level.
pub fn declare(server: &ServerHandle, adapter: &AdapterSettings) -> Result<()> {
    server.set_service_level(NO_DATA);
    let copies: Vec<_> = adapter.copies.iter().map(|copy| application_uri(adapter, copy)).collect();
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

/// There is no state while the copy does not answer.
pub fn show_level(server: &ServerHandle, copy_state: Option<CopyState>) {
    server.set_service_level(copy_state.map_or(NO_DATA, level));
}

pub fn level_shown(server: &ServerHandle) -> u8 {
    server.info().service_level.load(Ordering::Relaxed)
}

fn level(copy_state: CopyState) -> u8 {
    match copy_state.state {
        State::CatchingUp => NO_DATA,
        State::Survivor => SURVIVOR,
        _ if copy_state.is_cut_off => CUT_OFF,
        _ if copy_state.is_impaired => IMPAIRED,
        State::Provisional => PROVISIONAL,
        State::Serving if copy_state.sees_nothing_driven => NOTHING_DRIVEN,
        State::Serving if copy_state.holds.is_some() => HOLDER,
        State::Serving => SERVING,
    }
}
