//! One request for a lease, and the votes that it has gathered.

use std::time::Duration;

use baton_model::{Gateways, LocalTime, NodeId, Now, PatientTime};

use super::detector::Detector;
use crate::certificate::Voters;
use crate::grants::{Grants, Release, Remainder};
use crate::{Certificate, Lease, Signature};

#[derive(Debug)]
pub(super) struct Request {
    pub certificate: Certificate<Lease>,
    pub at: LocalTime,
    pub number: u64,
    /// For each vote, what its voter had granted to older epochs. The vote counts once none of that
    /// stands. It says nothing of another request: the voter may restart, and grant anew, between.
    inherited: Vec<(NodeId, Grants)>,
}

impl Request {
    pub fn new(at: LocalTime, number: u64, lease: Lease) -> Self {
        Self { certificate: Certificate::unsigned(lease), at, number, inherited: Vec::new() }
    }

    pub fn add_vote(
        &mut self,
        now: PatientTime,
        from: NodeId,
        signature: Signature,
        remainders: &[Remainder],
        detector: &Detector,
    ) {
        if !self.certificate.has(from) {
            self.certificate.add(from, signature);
            let until = |one: &Remainder| {
                detector.closes_by(now, one.gateway, one.stamp).min(now + one.left)
            };
            self.inherited.push((from, Grants::inherited(remainders, until)));
        }
    }

    /// How long until enough votes count, if there are enough and no more fences go up.
    pub fn wait(
        &self,
        now: Now,
        voters: Voters,
        release: Release,
        detector: &Detector,
    ) -> Option<Duration> {
        voters.enough_among(self.certificate.signers())?;
        let quotes = detector.quotes(now.local);
        let wait = |grants: &Grants| {
            let standing = grants.standing(now.patient, &quotes, release);
            standing.map(|remainder| remainder.left).max().unwrap_or_default()
        };
        let mut waits: Vec<_> = self.inherited.iter().map(|(by, it)| (wait(it), *by)).collect();
        waits.sort_unstable();
        voters.enough_among(waits.iter().map(|&(_, by)| by)).map(|last| waits[last].0)
    }

    /// For each vote, the gateways that would still hold it back at that time, but for a fence.
    pub fn bound(&self, at: PatientTime) -> impl Iterator<Item = (NodeId, Gateways)> {
        self.inherited.iter().map(move |(by, grants)| (*by, grants.bound(at)))
    }
}
