//! Keeps a gateway's own host from delivering a write after its permit, and so after a partner's or a watchdog's.
//!
//! | Where a write could wait | What stops it |
//! |---|---|
//! | In the gateway, or in TCP until its repeat | A reset at the timeout, or the [`Tripwire`] if the gateway is frozen. One that no timer could kill [does not start](check_the_freezer) |
//! | For an answer to ARP | The [`Guard`] sends none that would |
//! | In any queue of the host, once it has been sent | [`Recallable`] makes it a request that changes nothing, at the timeout. The [`Guard`] sends none through a port for which the host would copy it first |
//!
//! With no partner, only a write that has yet to leave is stopped.
//! journal/decisions/a-host-holds-no-write.md has the reasons, and what is left.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use anyhow::{Context as _, Result, ensure};
use baton_model::Deadline;
use baton_model::modbus::{Device, LONGEST_PAIRED_TIMEOUT, Place};
use baton_os::next_hop::NextHop;
use baton_os::outbox::Outbox;
use baton_os::tripwire::Tripwire;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::frames::{self, Recall};
use super::stream::is_local;

/// Refuses a paired gateway that could be frozen beyond the [`Tripwire`]'s reach, if TCP could then repeat a write to a device that would take it.
pub fn check_the_freezer(devices: &[Arc<Device>]) -> Result<()> {
    if !baton_os::freezer::can_outlast_a_kill() {
        return Ok(());
    }
    for device in devices {
        let is_remote = matches!(device.address, Place::Tcp(address) if !is_local(address));
        ensure!(
            !is_remote || !device.is_written() || device.turn.is_some(),
            "this gateway runs under the freezer of cgroup v1, which could make a write to device {} arrive after \
             its partner's; run it outside that container or group, boot its host with cgroup v2 \
             (systemd.unified_cgroup_hierarchy=1), or give that device `turn`",
            device.name
        );
    }
    Ok(())
}

/// Decides whether each write of one connection may leave.
pub struct Guard {
    tripwire: Tripwire,
    is_paired: bool,
    /// A device on this machine has none, and only a pair asks.
    next_hop: Option<NextHop>,
    /// Whether that has been seen resolved. Over a link without ARP, such as a tunnel, it never is.
    uses_arp: bool,
    /// Whether its port has the host copy each packet before its queue, where no recall reaches it.
    is_copied: bool,
}

impl Guard {
    /// The stream has just been connected, by the thread that will write to it.
    pub fn new(stream: &TcpStream, is_paired: bool) -> Result<Self> {
        let next_hop = match stream.peer_addr()? {
            device @ SocketAddr::V4(socket) if is_paired && !is_local(device) => {
                NextHop::towards(*socket.ip()).context("cannot read this host's routes in /proc")?
            }
            _ => None,
        };
        let uses_arp = next_hop.as_ref().is_some_and(|hop| hop.is_resolved(stream.as_fd()));
        let is_copied = uses_arp
            && next_hop
                .as_ref()
                .is_some_and(|hop| hop.leaves_checksums_to_the_host(stream.as_fd()));
        Ok(Self {
            tripwire: Tripwire::new(stream.as_fd())?,
            is_paired,
            next_hop,
            uses_arp,
            is_copied,
        })
    }

    /// Says whether a write may leave whose permit ends at `until`. If so, the timers run until its answer.
    pub fn clear(
        &mut self,
        until: Deadline,
        device: &Device,
        may_leave: impl FnOnce() -> bool,
    ) -> Result<bool> {
        // A longer timeout is only for a device that refuses a replaced writer.
        let takes_late_writes = device.turn.is_none() && device.timeout <= LONGEST_PAIRED_TIMEOUT;
        // This comes before the timers, since older kernels make it wait while any link is being configured.
        if let Some(next_hop) = &self.next_hop {
            ensure!(
                !self.is_copied || device.turn.is_some(),
                "the port to {next_hop} has no checksum offload, so a write that waited in it could not be called back, \
                 and none was sent; turn that on (`ethtool -K PORT tx on`), use another port, or give the device `turn`"
            );
            let is_resolved = next_hop.is_resolved(self.tripwire.as_fd());
            ensure!(
                is_resolved || !self.uses_arp,
                "this host has lost {next_hop} and would hold a write, so none was sent; check that cable"
            );
            self.uses_arp = is_resolved;
        }
        ensure!(
            self.tripwire.arm(until, device.timeout, self.is_paired && takes_late_writes),
            "this host's TCP could repeat a frozen gateway's write, so none was sent; \
             put the route's `rto_min` and net.ipv4.tcp_rto_min_us back to 200 ms"
        );
        let may_leave = may_leave();
        if !may_leave {
            self.tripwire.disarm();
        }
        Ok(may_leave)
    }

    /// The write has been answered.
    pub fn note_answer(&self) {
        self.tripwire.disarm();
    }
}

/// A connection whose last write, if it is still in this host when the connection is dropped, leaves as one that changes nothing.
#[derive(Debug)]
pub struct Recallable {
    stream: TcpStream,
    outbox: Outbox,
    /// That of the last request, if it was a write.
    recall: Option<Recall>,
}

impl Recallable {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        Ok(Self { stream, outbox: Outbox::new()?, recall: None })
    }
}

impl Drop for Recallable {
    fn drop(&mut self) {
        // Nothing tells whether it has left. A container's packet no longer counts as its own while the host holds it.
        if let Some(Recall { at, byte }) = self.recall {
            self.outbox.overwrite(at, byte);
        }
    }
}

impl AsyncWrite for Recallable {
    /// A write comes whole and alone, once every earlier request has been answered. So the socket has room for it.
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        frame: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.recall = frames::recall_of(frame);
        if self.recall.is_none() {
            return Pin::new(&mut self.stream).poll_write(context, frame);
        }
        Poll::Ready(self.outbox.send(self.stream.as_fd(), frame).map(|()| frame.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl AsyncRead for Recallable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}
