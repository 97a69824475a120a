//! Revisions: which one the line runs, and applying the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_api::{
    AppliedRevision, ControlState, Link, NodeRelease, RecordKind, Revisions, SignedRevision, State,
    Status, WhatRuns,
};
use baton_model::{
    Applied, Deed, Keeping, Line, Now, PointId, PointKind, Release, Settlement, Signed,
};
use baton_points::{Error, LONGEST_WAIT, Ledger, Version};

use super::orders::new_timer;
use super::points::{enlist, open_state, wait_for};
use super::{Refusal, Service};
use crate::access::{Caller, Role, engineers_points};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::point_thread::PointThread;
use crate::copy::records::Remark;

/// How often a copy looks whether a change of voters has been left half done.
const LOOK_AT_VOTERS_EVERY: Duration = Duration::from_millis(500);

/// What requests need of one revision.
pub(super) struct Edition {
    pub line: Arc<Line>,
    engineers_points: Vec<PointId>,
    /// The history in the deed that was last asked about. A command asks again and again, and a deed is slow to unpack.
    history: Mutex<Option<(Arc<Signed>, Vec<Applied>)>>,
}

impl Edition {
    pub fn of(line: Arc<Line>) -> Arc<Self> {
        Arc::new(Self {
            engineers_points: engineers_points(&line),
            line,
            history: Mutex::default(),
        })
    }

    fn history_in(&self, signed: Arc<Signed>) -> Vec<Applied> {
        let mut known = self.history.lock().expect("a panic ends the process");
        known.take_if(|it| it.0 != signed);
        let unpack = || (signed.clone(), signed.deed().map_or(Vec::new(), |it| it.history));
        known.get_or_insert_with(unpack).1.clone()
    }
}

impl Service {
    /// A handle that speaks in the ids of the revision that the copy runs now, and until the next `await`.
    #[must_use]
    pub fn latest(&self) -> Self {
        Self(self.0.clone(), self.latest_edition().clone())
    }

    pub(super) fn is_latest(&self) -> bool {
        Arc::ptr_eq(&self.1, &self.latest_edition())
    }

    pub(super) fn publish_edition(&self, line: &Arc<Line>) {
        let mut latest = self.latest_edition();
        if !Arc::ptr_eq(&latest.line, line) {
            *latest = Edition::of(line.clone());
        }
    }

    fn latest_edition(&self) -> MutexGuard<'_, Arc<Edition>> {
        self.0.latest.lock().expect("a panic ends the process")
    }

    /// The least role that may write `point`.
    pub fn role_to_write(&self, point: PointId) -> Role {
        match self.1.engineers_points.binary_search(&point) {
            Ok(_) => Role::Engineer,
            Err(_) => Role::Operator,
        }
    }

    /// Waits until this copy has taken up the log's revision, and says whether that was in time.
    pub(super) async fn await_revision(&self, deadline: Instant) -> bool {
        while Instant::now() < deadline && self.lock().replica.awaits_revision() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Instant::now() < deadline
    }

    /// Who has applied what, and how far each node has come.
    pub fn revisions(&self) -> Revisions {
        let (line, nodes, releases, newest) = self.look(|thread, now| {
            let status = thread.status(now);
            (thread.line.clone(), nodes(thread, &status), releases(thread, &status), newest(thread))
        });
        let history = newest.map_or(Vec::new(), |it| self.1.history_in(it));
        let dosing = self.look(|thread, _| {
            let dosed = thread.replica.dosed_actuators().into_iter();
            dosed.map(|it| thread.line.actuators[it.index()].name.clone()).collect()
        });
        let roster = line.roster();
        let is_heard = |&copy: &_| nodes.get(line.name_of(copy)).is_some_and(Option::is_some);
        Revisions {
            hears_majority: roster.voters.is_majority(roster.copy_ids().filter(is_heard).collect()),
            dosing,
            running: line.revision.number,
            protocol: line.protocol,
            releases,
            nodes,
            leftovers: self.lock().files.leftovers.clone(),
            applied: history.into_iter().rev().map(AppliedRevision::from).collect(),
        }
    }

    /// All that the next revision is planned from.
    pub fn what_runs(&self, caller: &Caller) -> Result<WhatRuns, Refusal> {
        self.require(caller, Role::Engineer)?;
        let found = self.look(|thread, now| {
            open_state(thread, now)?;
            (!thread.replica.awaits_revision()).then_some(()).ok_or(Error::Revised)?;
            Ok(WhatRuns {
                identity: thread.line.identity,
                file: thread.applied.is_none().then(|| (*thread.file).clone()),
                newest: newest(thread).map(|it| SignedRevision::from(&*it)),
                logged: thread.replica.logged_revision().map_or(0, |it| it.0),
                dormant: thread.replica.dormant_values(),
            })
        });
        found.map_err(|error| self.refusal(error))
    }

    /// All that control remembers, as far as this copy drives.
    pub async fn control_state(&self, caller: &Caller) -> Result<ControlState, Refusal> {
        self.require(caller, Role::Engineer)?;
        let (line, states, books) =
            self.ask_driver(&mut new_timer()?, |driver, _| driver.memory()).await?;
        let whole = |(section, state): (_, Arc<baton_control::State>)| {
            (line.name_of(section).to_owned(), state.since(&state.blanked()))
        };
        Ok(ControlState {
            release: Release::THIS.to_string(),
            protocol: line.protocol,
            revision: line.revision.number,
            sections: states.into_iter().map(whole).collect(),
            forces: self.lock().replica.forces().to_vec(),
            books,
        })
    }

    /// Gets ready for a revision that is about to be saved, so that writes need not wait when it is.
    pub async fn foresee(&self, caller: &Caller, request: &SignedRevision) -> Result<(), Refusal> {
        self.require(caller, Role::Engineer)?;
        let (signed, _) = self.verified(request)?;
        let prepared = self.lock().reviser.foresee(signed);
        prepared.await;
        Ok(())
    }

    /// Saves a revision in the log. The nodes then change over by themselves.
    pub async fn apply(
        &self,
        caller: &Caller,
        request: &SignedRevision,
    ) -> Result<Revisions, Refusal> {
        self.require(caller, Role::Engineer)?;
        let (signed, deed) = self.verified(request)?;
        let change = Change::Apply { revision: deed.revision.number() };
        let outcome =
            |it: &baton_points::Written| Outcome::Saved { version: it.version.to_string() };
        if !self.has_logged(&signed) {
            let saving = self.save_revision(signed.clone(), deed, Some(caller));
            let result = self.on_behalf_of(caller, Role::Engineer, change, saving, outcome).await;
            // An earlier try may have been on its way.
            if !(matches!(result, Err(Refusal::Conflict(_))) && self.has_logged(&signed)) {
                result?;
            }
        }
        Ok(self.revisions())
    }

    /// Takes the final step of a change of voters whose command has been cut short, since the line needs two majorities
    /// until then. A command that still runs has until the second look.
    pub async fn finish_changes_of_voters(self) {
        let mut was_due = false;
        loop {
            tokio::time::sleep(LOOK_AT_VOTERS_EVERY).await;
            let due = final_step(&self.lock());
            let is_overdue = std::mem::replace(&mut was_due, due.is_some());
            if let Some((deed, signed)) =
                due.filter(|_| is_overdue).and_then(|it| Some((it.deed()?, it)))
            {
                // If no other copy was first, the next look tries again.
                _ = self.latest().save_revision(signed.into(), deed, None).await;
            }
        }
    }

    fn has_logged(&self, signed: &Arc<Signed>) -> bool {
        self.lock().replica.logged_revision().is_some_and(|(_, logged)| logged == signed)
    }

    fn verified(&self, request: &SignedRevision) -> Result<(Arc<Signed>, Deed), Refusal> {
        let signed = request.signed().filter(|it| self.access().lists.is_the_plants(it));
        let found = signed.and_then(|it| Some((it.deed()?, it)));
        let (deed, signed) = found.ok_or_else(|| {
            Refusal::Invalid(
                "this is no revision that the plant's key has signed; make one with `baton apply`"
                    .into(),
            )
        })?;
        Ok((signed.into(), deed))
    }

    async fn save_revision(
        &self,
        signed: Arc<Signed>,
        deed: Deed,
        caller: Option<&Caller>,
    ) -> Result<baton_points::Written, Refusal> {
        let remark = remark_on(&deed, caller);
        let (ours, settled) = (self.line().clone(), deed.settled.clone());
        let (last, prepared) =
            self.look(|thread, _| (newest(thread), thread.reviser.foresee(signed.clone())));
        prepared.await;
        let judge = move || {
            let refuse = |why: &dyn std::fmt::Display| {
                Refusal::Invalid(format!("this line cannot run the revision: {why}"))
            };
            let line = deed.line(&ours).map_err(|why| refuse(&why))?;
            // The log refuses one that has been overtaken, and says so.
            let last = last.and_then(|it| it.deed());
            let is_next =
                last.as_ref().is_none_or(|it| it.revision.number() < deed.revision.number());
            if is_next && deed.is_forgetful(last, &ours, &line) {
                return Err(refuse(
                    &"an earlier release has made it, so upgrade the `baton` command",
                ));
            }
            Ok(line)
        };
        let line = tokio::task::spawn_blocking(judge).await.expect("a panic ends the process")?;
        self.look(|thread, now| check_voters(thread, &line, now))?;
        let service = self.latest();
        let began = Instant::now();
        let hand_in = |thread: &mut PointThread, now| {
            if open_state(thread, now)? != State::Serving || thread.replica.status(now).cut_off {
                return Err(Error::TooLate);
            }
            let values = with_rewritten(thread, &line, &settled);
            let note = remark.as_ref().map(|remark| remark.note(Ledger::Changes));
            let ticket = thread.replica.handle_apply(now, signed.clone(), &line, &values, note)?;
            Ok(enlist(ticket, &mut thread.writes))
        };
        let result = loop {
            let answer = self.change(|thread, now| {
                super::overrides::check_untouched(thread, &line, &settled)?;
                check_in_use(thread, &line, now).map(|()| hand_in(thread, now))
            })?;
            let is_as_planned = answer.is_ok();
            match wait_for(answer).await {
                // A write or a force has got in first, and it may be of a value that the plan does not rest on.
                Err(Error::Condition(_) | Error::Overtaken)
                    if is_as_planned && began.elapsed() < LONGEST_WAIT => {}
                result => break result,
            }
        };
        result.map_err(|error| match error {
            Error::Revised => Refusal::Conflict(
                "another revision was applied first, and this one has changed nothing; look at `baton revisions`, and apply again".into(),
            ),
            Error::Condition(point) if service.is_latest() => Refusal::Conflict(format!(
                "{} has been written since the plan was made; nothing was changed, apply again",
                service.line().catalog.point(point).name
            )),
            error => service.refusal(error),
        })
    }
}

/// The plan has checked this too, but an engineer may have looked at that for minutes.
fn check_in_use(thread: &PointThread, next: &Line, now: Now) -> Result<(), Refusal> {
    let value = |point| match thread.line.catalog.kind(point) {
        PointKind::Written => saved(thread, point),
        _ => thread.replica.read(now, &[point]).ok()?.pop()?.latest(),
    };
    let verdict = Keeping(&thread.line, next).check(value, thread.replica.forces());
    verdict.map_err(|why| Refusal::Conflict(why.to_string()))
}

/// All the values that are saved with a revision.
fn with_rewritten(thread: &PointThread, next: &Line, settled: &[Settlement]) -> Vec<Settlement> {
    let planned = BTreeSet::from_iter(settled.iter().map(|it| &it.point));
    let rewritten = Keeping(&thread.line, next).rewritten(|point| saved(thread, point)).into_iter();
    rewritten.filter(|it| !planned.contains(&it.point)).chain(settled.iter().cloned()).collect()
}

fn saved(PointThread { replica, .. }: &PointThread, point: PointId) -> Option<f64> {
    (replica.saved_version(point) != Version::INITIAL).then(|| replica.saved_value(point))
}

/// The voters change only through a joint revision, and that lasts until both the lease and the log have changed.
fn check_voters(thread: &PointThread, next: &Line, now: Now) -> Result<(), Refusal> {
    let (ours, theirs) = (thread.line.roster().voters, next.roster().voters);
    let serving = thread.replica.status(now).serving(thread.me).within(thread.view.lease.present);
    // The log refuses one that is not later than ours.
    let may_follow = ours.may_become(theirs, have_voters_changed(thread), serving)
        || next.revision.number <= thread.line.revision.number;
    may_follow.then_some(()).ok_or_else(|| Refusal::Conflict("a change of copies takes a majority of the old and of the new, and a gateway that they drive".into()))
}

fn have_voters_changed(thread: &PointThread) -> bool {
    let number = thread.line.roster().voters.number;
    thread.view.lease.changed_voters == Some(number) && thread.replica.has_changed_voters(number)
}

/// The revision that leaves the line to its new voters, once that may be saved.
fn final_step(thread: &PointThread) -> Option<Signed> {
    let is_joint = thread.line.roster().voters.are_joint();
    let applied = thread.applied.as_ref()?;
    if is_joint && have_voters_changed(thread) { applied.finished() } else { None }
}

/// The newest that was ever applied, whether or not this copy runs it.
/// Its record names the token that applied it. The author is whatever name the command was given, and stands in for
/// the token only in the last step of a change that a copy finishes by itself.
fn remark_on(deed: &Deed, caller: Option<&Caller>) -> Option<Remark> {
    let AppliedRevision { number, author, summary, .. } = deed.history.last()?.clone().into();
    let remark = Remark::new(RecordKind::Revision, format!("revision {number}"), summary);
    let Some(caller) = caller else { return Some(Remark { who: Some(author), ..remark }) };
    let mut remark = remark.by(caller);
    if author != caller.name() {
        remark.text += &format!(" (author: {author})");
    }
    Some(remark)
}

fn newest(thread: &PointThread) -> Option<Arc<Signed>> {
    let logged = thread.replica.logged_revision().filter(|it| it.0 >= thread.line.revision.number);
    logged.map(|it| it.1).or(thread.applied.as_ref()).cloned()
}

fn releases(thread: &PointThread, status: &Status) -> BTreeMap<String, NodeRelease> {
    let others = status.peers.iter().chain(&status.gateways).map(|it| {
        let node = if it.link != Link::Silent { thread.line.node_named(&it.name) } else { None };
        (it.name.clone(), node.and_then(|node| thread.transport.release_of(node)))
    });
    let all = others.chain([(status.copy.clone(), Some(Release::THIS))]);
    all.filter_map(|(name, release)| Some((name, release?.into()))).collect()
}

fn nodes(thread: &PointThread, status: &Status) -> BTreeMap<String, Option<u64>> {
    let others = status.peers.iter().chain(&status.gateways).map(|it| {
        let node = if it.link == Link::Up { thread.line.node_named(&it.name) } else { None };
        (it.name.clone(), node.and_then(|node| thread.files.revision_of(node)))
    });
    others.chain([(status.copy.clone(), Some(status.revision))]).collect()
}
