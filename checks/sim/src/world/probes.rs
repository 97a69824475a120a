//! Ways into a copy that no client has, for stories about its points.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{CopyId, GatewayId, NodeId, PointId, PointKind};
use baton_points::{Book, Error, Notice, Reading, Request};

use super::World;
use crate::Plane;
use crate::thread::Input;

impl World {
    /// Reads any points at a copy that runs. As in a real node, it first takes in what has come
    /// quietly, and waits for a working disk to have that. The audit is not told.
    pub fn look(&mut self, copy: CopyId, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        let at = copy.index();
        if self.hosts[at].thread(Plane::Points).is_some_and(|thread| !thread.unread.is_empty()) {
            self.run_to(self.now, &[]);
            self.run_thread(at, Plane::Points);
        }
        self.await_disk(at);
        let points = self.hosts[at].ids_of(points);
        let (replica, now) = self.hosts[at].replica(self.now).expect("the copy runs");
        replica.read(now, &points)
    }

    /// How many of the overrides that a copy lists it calls stops.
    pub fn listed_stops(&mut self, copy: CopyId) -> usize {
        let (replica, _) = self.hosts[copy.index()].replica(self.now).expect("the copy runs");
        replica.overrides().iter().filter(|it| it.1.kind == baton_model::OverrideKind::Stop).count()
    }

    /// The points whose overrides a copy lists.
    pub fn overridden(&mut self, copy: CopyId) -> Vec<PointId> {
        let written = Vec::from_iter(self.line.catalog.range_of(PointKind::Written).map(PointId));
        let own_ids = self.hosts[copy.index()].ids_of(&written);
        let (replica, _) = self.hosts[copy.index()].replica(self.now).expect("the copy runs");
        let listed = BTreeSet::from_iter(replica.overrides().into_iter().map(|it| it.0));
        written
            .into_iter()
            .zip(own_ids)
            .filter(|it| listed.contains(&it.1))
            .map(|it| it.0)
            .collect()
    }

    /// What control uses for a written point behind this gateway, by the last command that was obeyed there.
    pub fn in_use(&self, gateway: GatewayId, point: PointId) -> Option<f64> {
        self.judge.setting_in_use(self.line.section_of(gateway), point)
    }

    /// One of a copy's books, if the copy answers.
    pub fn book(&mut self, copy: CopyId, name: &str) -> Option<Arc<Book>> {
        let at = self.position(copy);
        self.hosts[at].replica(self.now)?.0.book(name).ok()
    }

    fn await_disk(&mut self, at: usize) {
        let limit = self.now + self.setup.sync_time * 2;
        let save = self.hosts[at].replica(self.now).and_then(|(replica, _)| replica.save_to_show());
        let is_saving = |world: &mut Self| {
            let replica = world.hosts[at].replica(world.now).zip(save);
            replica.is_some_and(|((replica, _), save)| replica.is_saving(save))
        };
        while self.now < limit && is_saving(self) {
            self.deliver(at, Plane::Points, Input::Reader);
            self.run_for(self.setup.sync_time / 10);
        }
    }

    /// Asks something of a copy's points as its driving side would.
    pub fn slip_in_request(&mut self, copy: CopyId, request: Request) {
        self.hand(copy.index(), Plane::Points, self.now, Input::Request(request));
    }

    /// From now on, the longest that a healthy disk takes to sync.
    pub fn set_sync_time(&mut self, longest: Duration) {
        self.setup.sync_time = longest;
    }

    /// The file in which a copy keeps its points.
    pub fn point_file(&self, copy: CopyId) -> Vec<u8> {
        self.hosts[copy.index()].disk.point_file()
    }

    /// Replaces that file while the copy is down. The audit is not told.
    pub fn replace_point_file(&mut self, copy: CopyId, bytes: &[u8]) {
        let host = &mut self.hosts[copy.index()];
        assert!(host.process.is_none(), "a file is replaced only while its copy is down");
        host.disk.replace_point_file(bytes);
    }

    pub(super) fn scrutinise(&mut self, at: usize) {
        let NodeId::Copy(copy) = self.hosts[at].node else { return };
        let points: Vec<_> = self.line.catalog.ids().collect();
        let Some((replica, now)) = self.hosts[at].replica(self.now) else { return };
        if let Ok(readings) = replica.read(now, &points) {
            self.judge.scrutinise_readings(self.now, copy, readings);
        }
    }

    pub(super) fn note_notice(&mut self, at: usize, notice: &Notice) {
        let NodeId::Copy(copy) = self.hosts[at].node else { return };
        let notice = &*self.in_first_ids(at, notice);
        self.judge.scrutinise_notice(self.now, copy, notice);
        if *notice != Notice::InTouch {
            self.history.notices.entry(copy).or_default().push(notice.clone());
        }
    }
}
