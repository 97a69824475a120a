//! One request for a lease, and the votes that it has gathered.

use std::time::Duration;

use baton_model::{Gateways, LocalTime, NodeId, Now, PatientTime};

use super::detector::Detector;
use crate::grants::{Grants, Release, Remainder};
use crate::lives::Tenures;
use crate::{Certificate, Lease, Signature};

#[derive(Debug)]
pub(super) struct Request {
    pub certificate: Certificate<Lease>,
    pub at: LocalTime,
    /// Those that we had heard when we made it.
    pub tenures: Tenures,
    /// For each vote, what its voter had granted to older epochs. The vote counts once none of that
    /// stands. It says nothing of another request: the voter may restart, and grant anew, between.
    inherited: Vec<(NodeId, Grants)>,
    /// The voters that knew of the newest set when they signed.
    pub informed: baton_model::Copies,
}

impl Request {
    pub fn new(at: LocalTime, lease: Lease, tenures: Tenures) -> Self {
        Self {
            certificate: Certificate::unsigned(lease),
            at,
            tenures,
            inherited: Vec::new(),
            informed: Default::default(),
        }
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
        signers: crate::certificate::Signers,
        release: Release,
        detector: &Detector,
    ) -> Option<Duration> {
        if !self.certificate.has_enough(signers) {
            return None;
        }
        let quotes = detector.quotes(now.local);
        let wait = |grants: &Grants| {
            let standing = grants.standing(now.patient, &quotes, release);
            standing
                .filter(|it| self.is_held_by(it, detector))
                .map(|remainder| remainder.left)
                .max()
                .unwrap_or_default()
        };
        let waits =
            Vec::from_iter(self.inherited.iter().map(|(node, grants)| (*node, wait(grants))));
        let is_enough = |long: &Duration| {
            signers.are_enough(waits.iter().filter(|it| it.1 <= *long).map(|it| it.0))
        };
        waits.iter().map(|it| it.1).filter(is_enough).min()
    }

    /// For each vote, the gateways that would still hold it back at that time, but for a fence.
    pub fn bound(
        &self,
        at: PatientTime,
        detector: &Detector,
    ) -> impl Iterator<Item = (NodeId, Gateways)> {
        self.inherited.iter().map(move |(node, grants)| {
            let standing = grants.standing(at, &[], Release::Fence);
            (
                *node,
                standing.filter(|it| self.is_held_by(it, detector)).map(|it| it.gateway).collect(),
            )
        })
    }

    fn is_held_by(&self, grant: &Remainder, detector: &Detector) -> bool {
        !detector.excuses(self.certificate.body.epoch.owner(), grant)
    }
}
