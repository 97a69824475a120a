//! Taking a new list of tokens.

use std::time::Duration;

use baton_api::{SignedRevision, TokensInForce};

use super::{Refusal, Service};
use crate::access::{Caller, Role};

/// A disk that hangs must not keep a token from being revoked.
const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_millis(500);

impl Service {
    /// Only an engineer is shown the list itself.
    pub fn tokens_in_force(&self, caller: &Caller) -> TokensInForce {
        let stock =
            if caller.role() >= Role::Engineer { self.access().lists.stock() } else { None };
        let list = stock.map(|(_, signed)| SignedRevision::from(&*signed));
        let unsaved = !self.access().lists.would_outlast_a_restart();
        TokensInForce { fingerprint: self.access().fingerprint(), list, unsaved }
    }

    /// Puts it in force, unless this copy has a later one. The other copies then fetch it.
    pub async fn take_tokens(&self, caller: &Caller, list: &SignedRevision) -> Result<(), Refusal> {
        self.require(caller, Role::Engineer)?;
        let saving = list.signed().and_then(|it| self.access().lists.offer(it)).ok_or_else(|| {
            Refusal::Invalid("this is no list of this line's tokens that the plant's key has signed; use `baton token`".into())
        })?;
        _ = tokio::time::timeout(LONGEST_WAIT_FOR_DISK, saving).await;
        Ok(())
    }
}
