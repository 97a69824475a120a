//! Engineers who apply revisions, and the threads that prepare them.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use baton_line::{CourierEffect, DriverRevision, GatewayRevision, Message};
use baton_model::{CopyId, GatewayId, Line, NodeId, Signed, Transition, Writes};
use baton_points::Notice;

use super::editions::Editions;
use super::{World, trace};
use crate::revising::{News, Revising, number_of, renamed};
use crate::thread::Input;
use crate::{Plane, ms};

/// Each node takes so much longer to prepare one than the node before it.
const PREPARATION: Duration = ms(13);

impl World {
    /// Asks a copy to save the revision after the one that it runs.
    pub fn apply(&mut self, copy: CopyId) {
        let Some(running) = self.revision_at(copy.into()) else { return };
        if self.members.is_some() && self.propose(copy, running).is_none() {
            return;
        }
        if let Some(seed) = self.setup.edits.filter(|_| self.members.is_none()) {
            let editions = self.editions.get_or_insert_with(|| Editions::new(&self.setup, seed));
            editions.follow(&self.setup, running);
        }
        trace!(self, Story, Some(copy.into()), "is asked to apply revision {}", running + 1);
        let news = News::Apply(Arc::unwrap_or_clone(self.line_of(running + 1)).into());
        self.hand(copy.index(), Plane::Points, self.now, Input::Revision(news));
    }

    /// The newest revision that a node has taken up, if it runs.
    pub fn revision_at(&self, node: NodeId) -> Option<u64> {
        Some(self.hosts[self.position(node)].process.as_ref()?.prepared.revision.number)
    }

    /// The revision of the last command that a gateway, or its partner, has obeyed.
    pub fn revision_obeyed(&self, gateway: GatewayId) -> u64 {
        self.judge.revision_obeyed(self.line.section_of(gateway))
    }

    pub(super) fn note_revision_read(&mut self, copy: CopyId) {
        let thread = self.hosts[copy.index()].thread(Plane::Points);
        if let Some(revising) = thread.and_then(|it| it.revising.as_ref()) {
            self.judge.reads_by(self.now, copy, revising.line.revision.number);
        }
    }

    pub(super) fn line_on_disk(&self, at: usize) -> Arc<Line> {
        self.line_of(self.hosts[at].disk.revision.or(self.hosts[at].share).expect("it is no spare"))
    }

    pub(super) fn line_of(&self, revision: u64) -> Arc<Line> {
        match (&self.members, &self.editions) {
            (Some(members), _) => members.line(revision).clone(),
            _ if revision == 1 => self.line.clone(),
            (_, Some(editions)) => editions.line(revision).clone(),
            _ => self.setup.revision(revision).into(),
        }
    }

    pub(super) fn equip_for_revisions(&mut self, at: usize, line: &Arc<Line>) {
        let host = &mut self.hosts[at];
        for plane in Plane::BOTH.into_iter().filter(|_| self.setup.is_revised) {
            let revising = Revising::new(host.node, [&self.line, line], plane == Plane::Lease);
            host.thread(plane).expect("it has just started").revising = Some(revising);
        }
    }

    pub(super) fn perform_for_courier(&mut self, at: usize, effect: CourierEffect) {
        match effect {
            CourierEffect::Send(to, it) => {
                self.send(at, to, Plane::Lease, Message::Parcel(it), Input::Lease)
            }
            CourierEffect::Offer(signed) => self.prepare_revision(at, &signed),
        }
    }

    pub(super) fn prepare_revision(&mut self, at: usize, signed: &Arc<Signed>) {
        let number = number_of(signed);
        if self.revision_at(self.hosts[at].node).is_none_or(|it| it >= number) {
            return;
        }
        let new = Arc::unwrap_or_clone(self.line_of(number));
        if !self.meet_fate(at, &new) {
            return;
        }
        let host = &mut self.hosts[at];
        let process = host.process.as_mut().expect("it runs");
        let old = std::mem::replace(&mut process.prepared, new.clone().into());
        if !(host.faults.disk_is_stalled || host.faults.disk_is_full) {
            host.disk.revision = Some(number);
        }
        self.judge.revision_prepared(self.now, host.node, old.revision.number, &process.prepared);
        let transition = Transition::between(Arc::unwrap_or_clone(old), new);
        trace!(self, Story, Some(self.hosts[at].node), "prepares {transition:?}");
        let (plane, news) = match self.hosts[at].node {
            NodeId::Copy(me) => {
                (Plane::Points, News::ForCopy(DriverRevision::prepare(transition, me).into()))
            }
            NodeId::Gateway(me) => {
                (Plane::Lease, News::ForGateway(GatewayRevision::prepare(transition, me).into()))
            }
        };
        self.hand(at, plane, self.now + PREPARATION * (at as u32 + 1), Input::Revision(news));
    }

    pub(super) fn pass_on_revision(&mut self, at: usize, news: News) {
        let News::ForCopy(revision) = &news else {
            trace!(self, Story, Some(self.hosts[at].node), "changes over: {news:?}");
            return self.enqueue(at, Plane::Points, Input::Revision(news));
        };
        for it in self.hosts[at].process.iter_mut() {
            it.told.push_back(revision.transition.new.clone());
        }
        self.enqueue(at, Plane::Lease, Input::Revision(news));
    }

    /// Call it once for each notice, in order.
    pub(super) fn in_first_ids<'a>(&mut self, at: usize, notice: &'a Notice) -> Cow<'a, Notice> {
        let Some(process) = self.hosts[at].process.as_mut().filter(|_| self.setup.is_revised)
        else {
            return Cow::Borrowed(notice);
        };
        if matches!(notice, Notice::Revised(_)) {
            process.told.pop_front();
        }
        let mut notice = notice.clone();
        if let Notice::Settings(Writes { settings, .. }) | Notice::Alone(Writes { settings, .. }) =
            &mut notice
        {
            settings.retain_mut(|it| {
                renamed(it.0, &process.told[0], &self.line).map(|id| it.0 = id).is_some()
            });
        }
        Cow::Owned(notice)
    }
}
