//! An OPC UA server for the points of one copy. `docs/opc-ua.md` is its manual.
//!
//! ```text
//! client ── connections ── connection ── library ── nodes ── the copy's HTTP API
//!           how many       transport,   sessions,   ours, with
//!                          handshake    services    the client's token
//! ```
//!
//! The library never meets a stranger's bytes. It listens on loopback, at a path that only this
//! process knows, and is given requests that have been decrypted and decoded once already.

pub mod transport;

mod alarms;
mod aliases;
mod attributes;
mod certificates;
mod connection;
mod connections;
mod feeds;
mod handshake;
mod history;
mod library;
mod monitors;
mod nodes;
mod redundancy;
mod settings;
mod tree;
mod units;
mod users;
mod values;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use baton_adapter::{Adapter, lock, ticks};
use baton_model::OpcUa;
use baton_os::sockets::Listeners;
use opcua::server::node_manager::ServerContext;

use self::alarms::Alarms;
use self::certificates::Certificates;
use self::connections::Connections;
use self::handshake::Handshake;
use self::library::Upstream;
use self::monitors::Monitors;
use self::nodes::Nodes;
use self::users::Users;

/// How often subscribers are given what has changed, and the service level is set.
const TICK: Duration = Duration::from_millis(100);

/// Serves until the adapter is stopped.
pub async fn serve(adapter: Arc<Adapter>) -> Result<()> {
    let config = adapter.settings.opcua.context("the line's file has no [opcua]")?;
    let open = async {
        let listener = Listeners::open(config.sockets()).with_context(|| {
            format!(
                "cannot listen on {}; free it, or give the copy another opcua_port",
                config.socket
            )
        })?;
        let theirs = adapter.clone();
        // Making a key can take seconds.
        let certificates = tokio::task::spawn_blocking(move || Certificates::open(&theirs, config));
        let certificates = certificates.await??;
        adapter.report(None);
        serve_clients(&adapter, config, certificates, &listener).await
    };
    tokio::select! {
        result = open => result,
        () = adapter.stopping() => Ok(()),
    }
}

async fn serve_clients(
    adapter: &Arc<Adapter>,
    config: OpcUa,
    certificates: Certificates,
    listener: &Listeners,
) -> Result<()> {
    // The standard nodes take megabytes, and most adapters never see a client.
    let first = connections::accept(listener).await;

    let inside = library::listen()?;
    let upstream = Upstream::new(inside.local_addr()?);
    let (connections, monitors) =
        (Arc::new(Connections::new()), Arc::new(Monitors::new(adapter.clone())));
    let users = Arc::new(Users::new(adapter.clone(), connections.clone()));
    let alarms = Arc::new(Alarms::new(adapter.clone()));
    let nodes = (adapter.clone(), users.clone(), monitors.clone(), alarms.clone());
    let (server, handle) = settings::of(&adapter.settings, &upstream, &certificates)
        .with_authenticator(users.clone())
        .with_node_manager(move |context: ServerContext| {
            Nodes::new(&context, nodes.0, nodes.1, nodes.2, nodes.3)
        })
        .build()
        .map_err(|error| anyhow!(error))?;
    redundancy::declare(&handle, &adapter.settings)?;
    let (ours, theirs) = (adapter.clone(), handle.clone());
    let handshake = Handshake::new(ours, config, certificates, upstream, theirs, alarms.clone());

    let sampling = async {
        let mut ticks = ticks(TICK);
        for turn in (0..=u32::MAX).cycle() {
            ticks.tick().await;
            redundancy::show_level(&handle, adapter.copy_state());
            let sessions = connections.sessions();
            monitors.sample(handle.subscriptions(), &sessions, turn);
            lock(&alarms.listeners).deliver(&handle, &sessions);
        }
    };
    tokio::select! {
        biased;
        result = server.run_with(inside) => result.map_err(|error| anyhow!(error)),
        () = sampling => Ok(()),
        () = alarms.keep_surveying() => Ok(()),
        () = users.keep_checking() => Ok(()),
        () = connections.serve(first, listener, Arc::new(handshake)) => Ok(()),
    }
}
