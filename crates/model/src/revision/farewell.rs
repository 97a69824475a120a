//! What tells a node that its line has gone on without it.
//!
//! Nobody shares a key with it any more, so it is given no revision. A farewell says only that one node has left,
//! which stays true, so anybody may read or repeat it. The plant's key signs it as the node leaves: no stolen node can
//! make one, and a rotation that the node has missed does not spoil it.

use serde::{Deserialize, Serialize};

use super::{Fate, Revision};
use crate::{ConfigError, Line, NodeId, Sockets};

/// Every revision carries them, at about 100 bytes each.
const MOST_KEPT: usize = 200;

/// The plant's word that a node has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Farewell {
    /// Another may have it by now.
    pub seat: NodeId,
    /// The node's port for leases.
    pub address: Sockets,
    /// Its [text](Self::text_for), and then the signature.
    pub signed: Vec<u8>,
}

impl Farewell {
    /// Each begins with this, and no token, deed or other datagram does.
    pub const PURPOSE: &[u8] = b"baton farewell 1\n";

    /// What would be signed for this node, and for no other in its seat or on another line.
    pub fn text_for(line: &Line, node: NodeId) -> Vec<u8> {
        let who = (line.identity, node, line.membership.joined(node));
        postcard::to_extend(&who, Self::PURPOSE.to_vec()).expect("ids are plain data")
    }
}

impl Revision {
    /// Adds a farewell for each node that the line had `before`, and that this revision forgets.
    pub fn bid_farewell(
        &mut self,
        before: &Line,
        sign: impl Fn(&[u8]) -> [u8; 64],
    ) -> Result<(), ConfigError> {
        let line = self.line()?;
        let Some(nodes) = &mut self.nodes else { return Ok(()) };
        let all = &mut nodes.membership.farewells;
        let is_forgotten = |&it: &NodeId| before.fate_in(&line, it) == Fate::Forgotten;
        for seat in before.roster().node_ids().filter(is_forgotten) {
            let address = match seat {
                NodeId::Copy(it) => before.copies[it.index()].lease,
                NodeId::Gateway(it) => before.gateways[it.index()].lease,
            };
            let mut signed = Farewell::text_for(before, seat);
            signed.extend(sign(&signed));
            all.push(Farewell { seat, address, signed });
        }
        all.drain(..all.len().saturating_sub(MOST_KEPT));
        Ok(())
    }
}
