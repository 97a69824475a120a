//! Where a task's state comes from: the gateway's scans and snapshots, or the last holder's bequest.

use baton_lease::{Report, Start};
use baton_model::{BootId, Epoch, LocalTime, Stamp, Timing};

use super::{Followed, Task};
use crate::StateId;
use crate::driver::bequest::{Bequest, Giving};
use crate::driver::lineage::{Lineage, Named};
use crate::driver::reporter::Reporter;
use crate::driver::staging::{Arrears, Staging};
use crate::transfer::Snapshot;

impl Task {
    pub fn handle_snapshot(&mut self, snapshot: Snapshot) {
        // Both gateways of a pair may think that they write, and neither soon sends again what has arrived.
        // A scan from the epoch that made a state is left over from then, and does not ask for it.
        let is_named = self.scan.as_ref().is_some_and(|(scan, _)| {
            scan.state == Some(snapshot.id) && scan.report.quote.fence != snapshot.id.epoch
        });
        let is_better = |kept: &Snapshot| match kept.id == snapshot.id {
            true => kept.revision > snapshot.revision,
            false => self.is_paired && kept.id > snapshot.id && !is_named,
        };
        if !self.fetched.as_ref().is_some_and(is_better) {
            (self.fetched, self.is_followed) = (Some(snapshot), false);
        }
    }

    /// Frees the states that a later fence has made useless, or that a survivor may have replaced.
    pub fn handle_report(&mut self, report: &Report, rival: Epoch) {
        self.life = Some(report.quote.stamp.boot());
        if report.ready && report.start != Start::Driven {
            self.start = self.life.zip(Some(report.start));
        }
        // It may be a straggler from an earlier life, and a state that is dropped during a switch is not fetched again.
        // A present life tells its doubts again once it is ready.
        let can_wait = self.is_paired && !report.ready;
        let ended = self.lineage.take_if(|lineage| !can_wait && !lineage.outlasts(report, rival));
        let may_be_wanted = |it: &Lineage| {
            let is_token = it.epoch.is_token() || report.quote.fence.is_token();
            report.start != Start::Driven && !report.start.doubts(it.epoch) && !is_token
        };
        self.ended = ended.or(self.ended.take()).filter(may_be_wanted);
        self.bequest.take_if(|(it, _)| {
            report.start.doubts(it.snapshot.id.epoch)
                || report.start == Start::Driven && report.quote.fence > it.through
        });
    }

    /// Another copy has heard this life of the gateway. If that is old news, it will not use what we send.
    pub fn hear_of(&mut self, life: BootId) {
        self.life = Some(life);
    }

    /// The life of the gateway that has lost a state which we have.
    pub fn bereft_life(&self) -> Option<BootId> {
        let lineage = self.lineage.as_ref().or(self.ended.as_ref())?;
        self.life.filter(|&life| lineage.to_bequeath(life).is_some())
    }

    pub fn bequeath(&self, now: LocalTime, giving: &Giving) -> Option<Bequest> {
        // We may yet go on at a restarted gateway's partner.
        if self.is_paired {
            return None;
        }
        let (lineage, life) = (self.lineage.as_ref().or(self.ended.as_ref())?, self.life?);
        let named = lineage.to_bequeath(life)?;
        Some(Bequest {
            gateway: self.gateway,
            life,
            through: giving.unbroken_until(lineage.epoch),
            snapshot: self.snapshot(named.id?, &named.state),
            age: named.age(now),
        })
    }

    pub fn handle_bequest(&mut self, bequest: Bequest, sent_after: LocalTime) {
        if self.bequest.as_ref().is_none_or(|(other, _)| other.through <= bequest.through) {
            self.bequest = Some((bequest, sent_after));
        }
    }

    /// Not if a survivor may have driven the gateway since.
    pub fn could_inherit_from(&self, epoch: Epoch) -> bool {
        let start =
            self.start.filter(|&(life, _)| self.lineage.as_ref().is_some_and(|it| it.life == life));
        !epoch.is_token() && start.is_some_and(|(_, start)| !start.doubts(epoch))
    }

    /// Uses it, if we would otherwise begin from the blank state and nobody can have driven since.
    pub fn take_up_bequest(&mut self, epoch: Epoch, last_driver: Epoch) {
        let is_blank = |it: &&mut Lineage| it.epoch == epoch && it.is_approximate;
        let Some(lineage) = self.lineage.as_mut().filter(is_blank) else { return };
        let Some(((bequest, sent_after), (scan, _))) = self.bequest.take().zip(self.scan.as_ref())
        else {
            return;
        };
        let Bequest { life, through, snapshot: Snapshot { id, revision, patch }, age, .. } =
            bequest;
        let is_last = (last_driver.max(self.stepped_in)..epoch).contains(&through)
            && revision == self.line.revision
            && [lineage.life, scan.sample.taken.boot()] == [life; 2]
            && self.start.is_some_and(|(of, start)| of == life && !start.doubts(id.epoch));
        if let Some(state) = self.section.blank().patched(&patch)
            && is_last
        {
            let (made_at, age_before) = (age.and(Some(sent_after)), age.unwrap_or_default());
            lineage.take_up(Named { made_at, age_before, ..Named::given(Some(id), state) });
            self.staging = Staging::Idle;
        }
    }

    /// Brings our states into line with the newest scan. `claimed_at` is when we made this epoch known.
    pub fn follow(
        &mut self,
        epoch: Epoch,
        claimed_at: Option<LocalTime>,
        rival: Epoch,
        timing: &Timing,
    ) -> Option<Followed> {
        // A scan from before our fence may name a state that the old holder has since replaced.
        let (scan, _) = self.scan.as_ref().filter(|(scan, _)| scan.report.quote.fence == epoch)?;
        if std::mem::replace(&mut self.is_followed, true) {
            return None;
        }
        let (report, named, stamp) = (scan.report, scan.state, scan.report.quote.stamp);
        if let Some(at) = claimed_at {
            self.clock_bound.learn(stamp, at, timing);
        }
        self.lineage.take_if(|lineage| !lineage.reaches(epoch, rival));
        let is_ours =
            |lineage: &&mut Lineage| (lineage.epoch, lineage.life) == (epoch, stamp.boot());
        let Some(lineage) = self.lineage.as_mut().filter(is_ours) else {
            return Some(self.begin_lineage(epoch, stamp, named));
        };
        let Some(committed) = named.map_or(Some(Vec::new()), |id| lineage.confirm(id)) else {
            return Some(self.begin_lineage(epoch, stamp, named));
        };
        if lineage.drop_expired(stamp, timing.max_input_age) {
            self.last = None;
            self.staging.settle(self.last_id);
        }
        if let Some(&Named { id: Some(id), made_at: Some(made_at), .. }) = committed.last() {
            let idle = report.idle.unwrap_or_default().min(timing.lease);
            self.clock_bound.learn(stamp, made_at + timing.least_on_another_clock(idle), timing);
            self.staging.settle(id);
            self.fetched = None;
        }
        Some(Followed::Committed(committed))
    }

    /// Starts from the state that a scan names, or from what is left if it names none.
    fn begin_lineage(&mut self, epoch: Epoch, stamp: Stamp, named: Option<StateId>) -> Followed {
        let (last, blank, life) = (self.lineage.take(), self.section.blank(), stamp.boot());
        let set_aside = self.set_aside.take();
        if last.as_ref().is_none_or(|last| last.epoch != epoch) {
            self.reporter = Reporter::default();
        }
        (self.staging, self.arrears, self.ended) = (Staging::Idle, Arrears::default(), None);
        let Some(id) = named else {
            let blank = Named::given(None, blank);
            self.lineage = Some(Lineage::after_restart(last, epoch, life, blank));
            self.restore_readback();
            return Followed::Committed(Vec::new());
        };
        let fetched =
            self.fetched.as_ref().filter(|it| (it.id, it.revision) == (id, self.line.revision));
        let Some(state) = fetched.and_then(|snapshot| blank.patched(&snapshot.patch)) else {
            self.set_aside = last.filter(|last| last.epoch != epoch).or(set_aside);
            return Followed::Lacks(id, stamp);
        };
        let held = Named::given(Some(id), state);
        let lineage = self.lineage.insert(Lineage::from_held(epoch, life, held.clone()));
        (lineage.has_lost_steps, lineage.is_chained) = (self.stepped_in == epoch, self.is_paired);
        Followed::Committed(vec![held])
    }
}
