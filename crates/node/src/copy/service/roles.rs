//! Every change passes here, whatever protocol brought it: its role is checked, and it is recorded.

use baton_api::{Outcome, Record, RecordKind};

use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::TurnedAway;
use crate::copy::records::Recorder;

/// What a forbidden attempt costs its caller, in requests. It keeps their records few.
const FORBIDDEN_COST: usize = 100;

/// A change under way. It is recorded when dropped, so a client cannot escape by hanging up.
pub(super) struct Entry<'a> {
    recorder: &'a Recorder,
    pub record: Record,
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.recorder.record(std::mem::take(&mut self.record));
    }
}

/// For work of which there is no more to say than that it was done.
pub(super) fn done<T>(_: &T, _: &mut Record) -> Outcome {
    Outcome::Done
}

impl Service {
    /// Does `work` if the caller has the role that it `needs`, and records what came of it.
    pub(super) async fn on_behalf_of<T>(
        &self,
        caller: &Caller,
        needs: Role,
        record: Record,
        work: impl Future<Output = Result<T, Refusal>>,
        outcome: impl FnOnce(&T, &mut Record) -> Outcome,
    ) -> Result<T, Refusal> {
        self.require(caller, needs)?;
        let mut entry = self.begin(caller, record);
        let result = work.await;
        entry.record.outcome = Some(match &result {
            Ok(answer) => outcome(answer, &mut entry.record),
            Err(Refusal::Unavailable(_)) => Outcome::Unknown,
            Err(_) => Outcome::Refused,
        });
        result
    }

    pub(super) fn begin(&self, caller: &Caller, record: Record) -> Entry<'_> {
        let (who, role, from) =
            (Some(caller.name().into()), Some(caller.role()), Some(caller.from));
        let record = Record { who, role, from, outcome: Some(Outcome::Unknown), ..record };
        Entry { recorder: &self.0.recorder, record }
    }

    /// Refuses a caller who lacks a role, and records the attempt.
    pub fn require(&self, caller: &Caller, needs: Role) -> Result<(), Refusal> {
        let role = self.access().role_of(caller);
        if role >= Some(needs) {
            return Ok(());
        }
        // Its details are left out, or a viewer could push the records off the disk.
        let record = Record::saying(RecordKind::Forbidden, format!("this needs an {needs}"));
        self.begin(caller, record).record.outcome = Some(Outcome::Refused);
        self.count_refusal(TurnedAway::Forbidden);
        caller.charge(FORBIDDEN_COST);
        let has = role
            .map_or("has expired or been revoked".into(), |role| format!("has the role {role}"));
        let name = caller.name();
        Err(Refusal::Forbidden(format!("this needs an {needs}, and the token of {name} {has}")))
    }
}
