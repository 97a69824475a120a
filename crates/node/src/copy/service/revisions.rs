//! Takes a new revision from a client.

use baton_api::{Record, RecordKind};
use baton_lease::GatewayView;
use baton_model::{Formats, Line, Revision};
use baton_points::NotYet;

use super::points::{enlist, open_state, wait_for};
use super::roles::done;
use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::point_thread::PointThread;

impl Service {
    /// The revisions that this copy has kept, oldest first.
    pub fn revisions(&self) -> Vec<Revision> {
        let ours = self.line().revision.clone();
        self.0.kept.all().filter(|kept| kept.id() < ours.id()).chain([ours.clone()]).collect()
    }

    /// Makes `revision` the line's, and waits until a majority has saved that.
    pub async fn activate(&self, caller: &Caller, revision: Revision) -> Result<(), Refusal> {
        let change = Record::saying(RecordKind::Apply, format!("run revision {}", revision.id()));
        let work = async {
            match self.check(revision).await? {
                Some(line) => self.choose(line).await,
                None => Ok(()),
            }
        };
        self.on_behalf_of(caller, Role::Engineer, change, work, done).await
    }

    /// The line that a revision makes, unless this copy has taken that very revision already.
    async fn check(&self, revision: Revision) -> Result<Option<Line>, Refusal> {
        let invalid = |why: String| Refusal::Invalid(format!("{why}; nothing has changed"));
        if !revision.is_signed_by(|text, it| self.0.keys.load().verify_revision(text, it)) {
            return Err(invalid("this revision is not signed by the plant's key".into()));
        }
        let contents = revision.contents().map_err(|error| invalid(error.to_string()))?;
        self.look(open_state).map_err(|error| self.refusal(error))?;
        let (active, id) = (self.line().clone(), revision.id());
        if (&contents.line, contents.origin) != (&active.name, active.origin) {
            return Err(invalid(format!("this revision is for another line than {}", active.name)));
        }
        if id <= active.revision.id() && self.revisions().iter().any(|kept| kept.id() == id) {
            return Ok(None);
        }
        if contents.parent.number > active.revision.id().number {
            return Err(Refusal::NotYet(format!(
                "a copy has yet to fetch revision {}",
                contents.parent
            )));
        }
        if contents.parent != active.revision.id() {
            let runs = active.revision.id();
            return Err(Refusal::Conflict(format!(
                "another came first, and the line runs revision {runs}"
            )));
        }
        if !(active.next().formats..=Formats::NEWEST).contains(&contents.formats) {
            return Err(invalid(format!("this copy cannot go to formats {}", contents.formats)));
        }
        // A full line takes milliseconds to compile, for which writes must not wait.
        let line = tokio::task::spawn_blocking(move || Line::of(&revision)).await;
        let line = line.expect("a panic ends the process").map_err(|it| invalid(it.to_string()))?;
        if line.timing.fixed() != active.timing.fixed() {
            return Err(invalid("this timing can change only while the line is stopped".into()));
        }
        if let Some(gateway) = line.paired_anew_since(&active) {
            let name = line.name_of(gateway);
            return Err(invalid(format!(
                "{name} can gain or lose a partner only while the line is stopped"
            )));
        }
        if !line.can_follow(&active) {
            return Err(invalid("this revision gives other meanings to the line's ids".into()));
        }
        if let Some((actuator, _)) = line.taken_from(&active).first() {
            return Err(invalid(format!("{actuator} cannot change its gateway in one revision")));
        }
        Ok(Some(line))
    }

    async fn choose(&self, line: Line) -> Result<(), Refusal> {
        let id = line.revision.id();
        self.look(|thread, _| check_nodes(thread, &line))?;
        let answer = self.change(|thread, now| {
            let ticket = thread.replica.handle_activate(now, line.revision.clone())?;
            thread.reviser.remember(line.into());
            Ok(enlist(ticket, &mut thread.awaited))
        });
        let outcome = wait_for(answer).await;
        // An earlier try at another copy may have brought this very revision here meanwhile.
        match self.look(|thread, _| thread.line.revision.id() == id) {
            true => Ok(()),
            false => outcome.map_err(|error| self.refusal(error)),
        }
    }
}

/// If the replica has meanwhile taken a later revision, this one will be refused whatever is said here.
fn check_nodes(thread: &PointThread, next: &Line) -> Result<(), Refusal> {
    let Err(not_yet) = thread.replica.check_nodes(next) else { return Ok(()) };
    let (NotYet::Absent(copies) | NotYet::Inheriting(copies)) = not_yet;
    let who = copies.iter().map(|copy| next.name_of(copy)).collect::<Vec<_>>().join(" and ");
    let lease = &thread.view.lease;
    let is_behind = |view: &GatewayView| {
        view.age < next.timing.lease && view.report.stage < thread.line.members.stage
    };
    let behind = lease.gateways.iter().flatten().find(|view| is_behind(view));
    if let Some(view) = behind {
        let gateway = thread.line.name_of(view.report.quote.gateway);
        return Err(Refusal::NotYet(format!(
            "{gateway} must fetch the revision that the copies run"
        )));
    }
    Err(Refusal::NotYet(match not_yet {
        _ if lease.holder.is_none() || lease.epoch.is_token() => {
            "a majority must drive the line before its nodes can change".into()
        }
        NotYet::Absent(_) => format!("{who} must be running, and catch up"),
        NotYet::Inheriting(_) => format!("{who} must take over from the old set of copies"),
    }))
}
