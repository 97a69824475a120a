//! An OPC UA server for the line's points. `docs/opc-ua.md` is its manual.
//!
//! The library speaks the protocol and serves the standard nodes. It listens on loopback behind the
//! [`porch`], which takes the clients' connections, and it gets our nodes from [`nodes`].

mod attributes;
pub mod certificates;
mod monitors;
mod nodes;
mod porch;
mod redundancy;
mod settings;
mod tree;
mod users;
mod values;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, anyhow};
use baton_model::{CopyId, OpcUa};
use opcua::server::ServerHandle;
use opcua::server::node_manager::ServerContext;
use tokio::net::TcpListener;

use self::certificates::Certificates;
use self::monitors::Monitors;
use self::nodes::Nodes;
use self::porch::Porch;
use self::users::Users;
use super::{RemoteService, ticks};
use crate::node::Node;
use crate::os::retry;

/// How often the copy is sampled, for subscribers and for the service level.
const TICK: Duration = Duration::from_millis(100);
/// The library keeps a record for ever of each item that ends together with its subscription.
const MOST_ORPHANS: usize = 1_000_000;

pub(super) struct Door {
    me: CopyId,
    config: OpcUa,
    certificates: Certificates,
    listener: std::net::TcpListener,
    service: RemoteService,
}

impl Door {
    pub fn open(node: &Node, me: CopyId, config: OpcUa, service: RemoteService) -> Result<Self> {
        let certificates = Certificates::open(node, me, config)?;
        let listener = retry::bind(config.socket, std::net::TcpListener::bind)?;
        listener.set_nonblocking(true)?;
        Ok(Self { me, config, certificates, listener, service })
    }

    pub async fn serve(&self) -> Result<()> {
        let listener = TcpListener::try_from(self.listener.try_clone()?)?;
        // The standard nodes take megabytes, and most copies never see a client.
        let first = porch::accept(&listener).await;

        let inside = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let porch = Arc::new(Porch::new(inside.local_addr()?));
        let monitors = Arc::new(Monitors::new(self.service.clone()));
        let users = Users::new(self.service.clone(), porch.clone());
        let nodes = (self.service.clone(), users.clone(), monitors.clone());
        let (server, handle) = settings::of(self)
            .with_authenticator(Arc::new(users.clone()))
            .with_node_manager(move |context: ServerContext| {
                Nodes::new(&context, nodes.0, nodes.1, nodes.2)
            })
            .build()
            .map_err(|error| anyhow!(error))?;
        redundancy::declare(&handle, self.service.line())?;

        let guests = async {
            // The library has noted its own port by now, and would send clients there.
            tokio::task::yield_now().await;
            handle.info().port.store(self.config.socket.port(), Ordering::Relaxed);
            porch.serve(first, &listener).await;
        };
        tokio::select! {
            biased;
            result = server.run_with(inside) => result.map_err(|error| anyhow!(error)),
            () = redundancy::keep_level(&handle, &self.service) => Ok(()),
            () = porch.keep_order(self.service.access()) => Ok(()),
            () = keep_sampling(&handle, &monitors, &porch) => Ok(()),
            () = guests => Ok(()),
        }
    }
}

/// Returns when the server is due to be replaced.
async fn keep_sampling(handle: &ServerHandle, monitors: &Monitors, porch: &Porch) {
    let (mut ticks, mut turn, mut orphans) = (ticks(TICK), 0_u32, 0);
    while orphans < MOST_ORPHANS {
        ticks.tick().await;
        turn = turn.wrapping_add(1);
        orphans += monitors.sample(handle.subscriptions(), &porch.sessions(), turn).await;
    }
    tracing::warn!(
        "OPC UA starts afresh to free the memory of old subscriptions; clients must reconnect"
    );
}
