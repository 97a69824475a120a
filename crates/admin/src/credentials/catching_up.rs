//! Brings the tokens here up to date with the copies', since this directory may be a backup, or one of several.
//!
//! Revocations do not rest on this: a copy refuses a list that was made without knowing of its own.

use anyhow::Result;
use baton_files::tokens::{ApiTokens, TokenList};
use futures_util::future::{join_all, try_join_all};

use super::Credentials;
use crate::client::{CopyClient, Error, STATUS_TIMEOUT, TokensInForce};
use crate::manifest::Process;

impl Credentials {
    /// Takes over whatever has been done to these lines' tokens from elsewhere.
    pub async fn catch_up_with_tokens(&self, lines: &[&str]) -> Result<()> {
        let bearers = &self.bearers()?;
        let catch_up = async |line: &&str| {
            let held =
                join_all(self.manifest.copies(line).map(|it| self.list_at(it, bearers))).await;
            self.take_over(line, &Vec::from_iter(held.into_iter().flatten()))
        };
        try_join_all(lines.iter().map(catch_up)).await.map(drop)
    }

    /// The list that a copy has shown, unless it has made that up.
    pub(super) fn verified(&self, line: &str, shown: &TokensInForce) -> Option<TokenList> {
        let (keys, signed) = (self.public_keys(line).ok()?, shown.list.as_ref()?.signed()?);
        let mut editions = [&keys].into_iter().chain(keys.also.as_deref());
        signed
            .is_signed(|text, by| editions.any(|it| it.plants_key().verify(text, by)))
            .then_some(())?;
        TokenList::from_signed(signed).filter(|it| it.line == Some(keys.line_identity()))
    }

    async fn list_at(&self, copy: &Process, bearers: &[String]) -> Option<TokenList> {
        for bearer in bearers {
            match CopyClient::new(copy, bearer).with_timeout(STATUS_TIMEOUT).get("/v1/tokens").await
            {
                Err(Error::Refused { status: 401, .. }) => {}
                answer => return self.verified(&copy.line, &answer.ok()?),
            }
        }
        None
    }

    /// Where the copies have lists that know nothing of each other, only what all of those admit is kept.
    fn take_over(&self, line: &str, held: &[TokenList]) -> Result<()> {
        let mut ours = self.token_list(line)?;
        if held.iter().all(|it| ours.replaces(it)) {
            return Ok(());
        }
        let is_latest =
            |one: &&TokenList| held.iter().all(|it| it.number == one.number || !it.replaces(one));
        let (latest, revoked) =
            (Vec::from_iter(held.iter().filter(is_latest)), self.unconfirmed()?);
        let mut tokens = latest[0].tokens.0.clone();
        tokens.retain(|name, grant| {
            latest.iter().all(|it| it.tokens.0.get(name) == Some(grant))
                && !revoked.contains(&(line.into(), name.clone()))
        });
        // Our own may have been replaced here, and not yet at the copies.
        tokens.extend(ours.tokens.0.into_iter().filter(|it| it.1.is_for(&self.manifest.token)));
        ours.tokens = ApiTokens(tokens);
        ours.local = latest.iter().flat_map(|it| it.local.clone()).collect();
        self.publish_list(line, ours, held)
    }
}
