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
    inherited: Vec<Grants>,
}

impl Request {
    pub fn new(at: LocalTime, lease: Lease, tenures: Tenures) -> Self {
        Self { certificate: Certificate::unsigned(lease), at, tenures, inherited: Vec::new() }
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
            self.inherited.push(Grants::inherited(remainders, until));
        }
    }

    /// How long until so many votes count, if there are that many and no more fences go up.
    pub fn wait(
        &self,
        now: Now,
        votes: usize,
        release: Release,
        detector: &Detector,
    ) -> Option<Duration> {
        if self.inherited.len() < votes {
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
        let mut waits: Vec<_> = self.inherited.iter().map(wait).collect();
        waits.sort_unstable();
        waits.get(votes - 1).copied()
    }

    /// For each vote, the gateways that would still hold it back at that time, but for a fence.
    pub fn bound(&self, at: PatientTime, detector: &Detector) -> impl Iterator<Item = Gateways> {
        self.inherited.iter().map(move |grants| {
            let standing = grants.standing(at, &[], Release::Fence);
            standing.filter(|it| self.is_held_by(it, detector)).map(|it| it.gateway).collect()
        })
    }

    fn is_held_by(&self, grant: &Remainder, detector: &Detector) -> bool {
        !detector.excuses(self.certificate.body.epoch.owner(), grant)
    }
}
