//! What a story can tell from the gateways' logs and the copies' reports.

use baton_lease::{Event, Readiness};
use baton_line::Record;

use super::*;

impl Story {
    pub(super) fn copies(&self) -> Vec<NodeId> {
        self.world.line().roster().copy_ids().map(NodeId::from).collect()
    }

    pub(super) fn gateways(&self) -> Vec<NodeId> {
        self.world.line().roster().gateway_ids().map(NodeId::from).collect()
    }

    pub(super) fn nodes(&self) -> Vec<NodeId> {
        self.world.line().roster().node_ids().collect()
    }

    /// From here on, gaps and counts leave out what has happened so far.
    pub(super) fn forget(&mut self) {
        self.since = self.world.now();
    }

    /// When one gateway accepted computed commands, and in which epochs.
    pub(super) fn commands(&self, at: NodeId) -> impl DoubleEndedIterator<Item = (Time, Epoch)> {
        self.log().filter_map(move |(t, logger, record)| match record {
            Record::Cycle { epoch, .. } if *logger == gateway(at) => Some((*t, *epoch)),
            _ => None,
        })
    }

    /// The epoch that was obeyed last, anywhere.
    pub(super) fn epoch(&self) -> Epoch {
        self.obeyed().next_back().map_or(Epoch::NONE, |(_, epoch)| epoch)
    }

    /// Whoever was obeyed in the last cycle or so, anywhere.
    pub(super) fn holder(&self) -> Option<NodeId> {
        let last = self.obeyed().next_back().filter(|&(t, _)| self.world.now() - t < ms(150));
        last.map(|(_, epoch)| epoch.owner().into())
    }

    /// The longest that one gateway has gone without a command since its first.
    pub(super) fn gap_at(&self, gateway: NodeId) -> Duration {
        let times: Vec<_> = self.commands(gateway).map(|(t, _)| t).collect();
        let ends = times.iter().copied().skip(1).chain([self.world.now()]);
        times.iter().zip(ends).map(|(&start, end)| end - start).max().expect("it had a command")
    }

    pub(super) fn gap(&self) -> Duration {
        self.gateways().into_iter().map(|gateway| self.gap_at(gateway)).max().unwrap()
    }

    pub(super) fn count(&self, matches: impl Fn(&Record) -> bool) -> usize {
        self.log().filter(|(_, _, record)| matches(record)).count()
    }

    /// When the copies reported such events.
    pub(super) fn reports(&self, matches: impl Fn(&Event) -> bool) -> Vec<Time> {
        let events = self.world.history().lease_events.iter();
        events.filter(|(t, _, event)| *t >= self.since && matches(event)).map(|e| e.0).collect()
    }

    pub(super) fn was_elected(&self, node: NodeId) -> bool {
        self.world.history().lease_events.iter().any(|(t, at, event)| {
            *t >= self.since && *at == copy(node) && matches!(event, Event::Elected(..))
        })
    }

    pub(super) fn outputs(&mut self, at: NodeId) -> Vec<f32> {
        self.world.outputs(gateway(at)).to_vec()
    }

    pub(super) fn lease_status(&mut self, node: NodeId) -> baton_lease::Status {
        self.world.lease_status(copy(node)).expect("the copy runs")
    }

    pub(super) fn readiness(&mut self, node: NodeId) -> Readiness {
        self.lease_status(node).readiness
    }

    /// Unlike the audit, this excuses nothing, whatever has befallen the disks.
    pub(super) fn assert_that_epochs_never_overlapped(&self) {
        let mut obeyed: Vec<_> = self.obeyed().collect();
        obeyed.sort();
        let fall = obeyed.windows(2).find(|pair| pair[1].1 < pair[0].1);
        assert_eq!(fall, None, "a gateway went back to an older epoch");
    }

    pub(super) fn log(&self) -> impl DoubleEndedIterator<Item = &(Time, GatewayId, Record)> {
        self.world.history().log.iter().filter(|(t, ..)| *t >= self.since)
    }

    fn obeyed(&self) -> impl DoubleEndedIterator<Item = (Time, Epoch)> {
        self.world.history().log.iter().filter_map(|(t, _, record)| match record {
            Record::Cycle { epoch, .. }
            | Record::Hold { epoch, .. }
            | Record::Action { epoch, .. } => Some((*t, *epoch)),
            _ => None,
        })
    }
}
