//! An OPC UA server for the points of one copy. `docs/opc-ua.md` is its manual.
//!
//! ```text
//! client ── connections ── connection ─┬─ library ── nodes ─┬─ the copy's HTTP API,
//!           how many       transport,  │  browse, read      │  with the client's token
//!                          handshake,  ├─ writes ───────────┤
//!                          shares      └─ subscriptions ────┘
//! ```
//!
//! The library never meets a stranger's bytes. It listens on loopback, at a path that only this
//! process knows, and is given requests that have been decrypted and decoded once already.

pub mod transport;

mod attributes;
mod certificates;
mod connection;
mod connections;
mod feeds;
mod handshake;
mod lateness;
mod library;
mod nodes;
mod quotas;
mod redundancy;
mod sessions;
mod settings;
mod shares;
mod socket;
mod starts;
mod stream;
mod subscriptions;
mod tree;
mod users;
mod values;
mod weights;
mod writes;

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use baton_adapter::{Adapter, lock, ticks};
use baton_api::tls::Validity;
use baton_model::OpcUa;
use baton_os::ports::Listeners;
use opcua::server::node_manager::ServerContext;

use self::certificates::Certificates;
use self::connection::Services;
use self::connections::Connections;
use self::handshake::Handshake;
use self::library::Upstream;
use self::nodes::Nodes;
use self::subscriptions::Subscriptions;
use self::users::Users;

/// The memory past which the server ends itself, unless it is told otherwise.
pub const MEMORY_MIB: u64 = 800;
/// How often subscribers are given what has changed, and the service level is set.
const TICK: Duration = Duration::from_millis(100);

/// Serves until the adapter is stopped.
pub async fn serve(adapter: Arc<Adapter>) -> Result<()> {
    let config = adapter.settings.opcua.context("the line's file has no [opcua]")?;
    let open = async {
        let (listener, theirs) = (listen(config)?, adapter.clone());
        // Making a key can take seconds.
        let certificates = tokio::task::spawn_blocking(move || Certificates::open(&theirs, config));
        let certificates = certificates.await??;
        tokio::select! {
            never = keep_reporting(&adapter, certificates.validity) => match never {},
            result = serve_clients(&adapter, config, certificates, &listener) => result,
        }
    };
    tokio::select! {
        result = open => result,
        () = adapter.stopping() => Ok(()),
    }
}

/// Clients trust the certificate itself, and it may be the clock that is wrong. So one that is out of
/// date is reported, and never replaced unasked.
async fn keep_reporting(adapter: &Adapter, validity: Validity) -> Infallible {
    loop {
        adapter.report(validity.lapse(SystemTime::now()).map(|lapse| {
            format!(
                "its certificate {lapse}: if this machine's clock is right, delete certificate.pem \
                 and key.pem, restart the adapter, and have its clients trust the new certificate"
            )
        }));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

fn listen(config: OpcUa) -> Result<Listeners> {
    Listeners::open(config.sockets()).with_context(|| {
        format!("cannot listen on {}; free it, or give the copy another opcua_port", config.socket)
    })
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
    let connections = Arc::new(Connections::new());
    let users = Arc::new(Users::new(adapter.clone(), connections.clone()));
    let nodes = (adapter.clone(), users.clone());
    let (server, handle) = settings::of(&adapter.settings, &upstream, &certificates)
        .with_authenticator(users.clone())
        .with_node_manager(move |context: ServerContext| Nodes::new(&context, nodes.0, nodes.1))
        .build()
        .map_err(|error| anyhow!(error))?;
    redundancy::declare(&handle, &adapter.settings)?;
    let services = Arc::new(Services {
        handshake: Handshake::new(
            adapter.clone(),
            config,
            certificates,
            upstream,
            handle.clone(),
            users.clone(),
        ),
        nodes: handle.node_managers().get_of_type().context("our nodes are missing")?,
        subscriptions: Mutex::new(Subscriptions::new(adapter.clone())),
        library: handle.clone(),
    });

    let sampling = async {
        let (mut ticks, mut declared) = (ticks(TICK), adapter.settings.clone());
        loop {
            ticks.tick().await;
            if std::mem::replace(&mut declared, adapter.present_settings()) != declared {
                redundancy::declare(&handle, &declared)?;
            }
            connections.note_awake();
            redundancy::show_level(&handle, adapter.copy_state());
            lock(&services.subscriptions).sample(redundancy::level_shown(&handle), Instant::now());
        }
    };
    tokio::select! {
        biased;
        result = server.run_with(inside) => result.map_err(|error| anyhow!(error)),
        result = sampling => result,
        () = users.keep_checking() => Ok(()),
        () = connections.serve(first, listener, services.clone()) => Ok(()),
    }
}
