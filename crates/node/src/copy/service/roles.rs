//! Every change passes here, whatever protocol brought it: its role is checked, and it is recorded.

use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::TurnedAway;
use crate::copy::change_log::{Change, Outcome};

/// What a forbidden attempt costs its caller, in requests. It keeps their records few.
const FORBIDDEN_COST: usize = 100;

impl Service {
    /// Does `work` if the caller has the role that it `needs`, and records what came of it.
    pub(super) async fn on_behalf_of<T>(
        &self,
        caller: &Caller,
        needs: Role,
        change: Change<'_>,
        work: impl Future<Output = Result<T, Refusal>>,
        outcome: impl FnOnce(&T) -> Outcome,
    ) -> Result<T, Refusal> {
        self.require(caller, needs)?;
        let mut entry = self.0.change_log.begin(caller, change);
        let result = work.await;
        entry.outcome = match &result {
            Ok(answer) => outcome(answer),
            Err(Refusal::Unavailable(_) | Refusal::Untried(..) | Refusal::Stopped(_)) => {
                Outcome::Unknown
            }
            Err(_) => Outcome::Refused,
        };
        result
    }

    pub(super) fn require(&self, caller: &Caller, needs: Role) -> Result<(), Refusal> {
        let role = self.access().role_of(caller);
        if role >= Some(needs) {
            return Ok(());
        }
        self.0.change_log.begin(caller, Change::Forbidden { needs }).outcome = Outcome::Refused;
        self.count_refusal(TurnedAway::Forbidden);
        caller.charge(FORBIDDEN_COST);
        let has = role
            .map_or("has expired or been revoked".into(), |role| format!("has the role {role}"));
        let name = caller.name();
        Err(Refusal::Forbidden(format!("this needs an {needs}, and the token of {name} {has}")))
    }
}
