//! Lets the point plane's own traffic do the work of its pings.
//!
//! A message says whether its sender has lately heard us at the same port. If so, its arrival proves that port both
//! ways. Each time here errs early, so a port that is blocked is found no later than by pings alone.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{LocalTime, NodeId};

use super::Port;

/// It spans two receipts for displayed values, and the cycle for which one may lie unread.
const LATELY: Duration = Duration::from_millis(350);

#[derive(Default)]
pub struct Proofs {
    /// When the sockets were last found empty. All that is read has come since.
    pub emptied_at: LocalTime,
    ports: BTreeMap<(NodeId, Port), Seen>,
}

#[derive(Default)]
struct Seen {
    heard_at: LocalTime,
    proven_at: Option<LocalTime>,
}

impl Proofs {
    pub fn hear(&mut self, from: (NodeId, Port), hears_us: bool) {
        let seen = self.ports.entry(from).or_default();
        seen.heard_at = self.emptied_at;
        if hears_us {
            seen.proven_at = Some(self.emptied_at - LATELY);
        }
    }

    pub fn has_heard(&self, now: LocalTime, from: (NodeId, Port)) -> bool {
        self.ports.get(&from).is_some_and(|it| now - it.heard_at <= LATELY)
    }

    /// The ports that have been proved since the last call, each with a time at which it worked both ways.
    pub fn take(&mut self) -> impl Iterator<Item = ((NodeId, Port), LocalTime)> {
        self.ports.iter_mut().filter_map(|(&port, it)| Some((port, it.proven_at.take()?)))
    }
}

#[cfg(test)]
mod tests {
    use baton_model::GatewayId;

    use super::*;

    const QUIET: (NodeId, Port) = (NodeId::Gateway(GatewayId(0)), Port::Quiet);

    #[test]
    fn only_a_peer_that_hears_us_proves_a_port_and_only_as_of_when_it_may_have() {
        let emptied_at = LocalTime::default() + Duration::from_secs(1);
        let mut proofs = Proofs { emptied_at, ..Proofs::default() };
        proofs.hear(QUIET, false);
        assert_eq!(proofs.take().count(), 0);
        proofs.hear(QUIET, true);
        assert!(proofs.take().eq([(QUIET, emptied_at - LATELY)]));
    }

    #[test]
    fn we_vouch_for_no_other_port_and_not_for_what_has_lain_through_a_stall() {
        let (mut proofs, start) = (Proofs::default(), LocalTime::default());
        proofs.hear(QUIET, false);
        assert!(proofs.has_heard(start + LATELY, QUIET));
        assert!(!proofs.has_heard(start + LATELY, (QUIET.0, Port::Points)));
        assert!(!proofs.has_heard(start + LATELY * 2, QUIET));
    }
}
