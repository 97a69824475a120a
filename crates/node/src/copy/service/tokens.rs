//! Taking a new list of tokens.

use std::time::Duration;

use baton_api::SignedRevision;

use super::{Refusal, Service};
use crate::access::{Caller, Role};

/// A disk that hangs must not keep a token from being revoked.
const LONGEST_WAIT_FOR_DISK: Duration = Duration::from_millis(500);

impl Service {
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
