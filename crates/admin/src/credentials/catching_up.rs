//! Brings the tokens here up to date with the copies', since this directory may be a backup, or one of several.
//!
//! Revocations do not rest on this: a copy refuses a list that was made without knowing of its own.

use anyhow::{Context, Result};
use baton_files::disk::RevisionFile;
use baton_files::tokens::{ApiTokens, TokenList};
use baton_model::Signed;
use futures_util::future::{join_all, try_join_all};

use super::{Credentials, Grant};
use crate::client::{CopyClient, Error, STATUS_TIMEOUT, TokensInForce};
use crate::manifest::Process;

impl Credentials {
    /// Takes over whatever has been done from elsewhere to the tokens of every line, or of `only` one.
    ///
    /// If that has revoked the manifest's own token, it stays revoked, and the manifest gets another.
    pub async fn catch_up_with_tokens(&mut self, only: Option<&str>) -> Result<()> {
        let manifest = self.manifest.clone();
        let all = manifest.lines();
        let lines = only.map_or_else(|| all.clone(), |it| vec![it]);
        let held = try_join_all(lines.iter().map(|it| self.lists_of(it))).await?;
        let mut revoked = None;
        for (line, held) in lines.iter().zip(&held) {
            revoked = revoked.or(self.our_name_if_revoked(line, held)?);
        }
        let Some(name) = revoked else {
            return lines.iter().zip(&held).try_for_each(|it| self.take_over(it.0, it.1, true));
        };
        let held = try_join_all(all.iter().map(|it| self.lists_of(it))).await?;
        // Whoever has that name now keeps it.
        let is_free =
            |name: &String| held.iter().flatten().all(|it| !it.tokens.0.contains_key(name));
        let name = (2..).map(|nth| format!("{name}-{nth}")).find(is_free);
        self.note_next_token(&name.context("there is no end to the numbers")?)?;
        all.iter().zip(&held).try_for_each(|it| self.take_over(it.0, it.1, false))?;
        self.finish_replacing_own_token()?;
        self.spread(&all).await?;
        self.renew_console_link().await
    }

    /// What the copies show, and what their disks here have: one may be stopped, or refuse our token.
    async fn lists_of(&self, line: &str) -> Result<Vec<TokenList>> {
        let bearers = &self.bearers()?;
        let shown = join_all(self.manifest.copies(line).map(|it| self.list_at(it, bearers))).await;
        let kept = self.manifest.copies(line).map(|it| self.list_kept_by(it));
        Ok(shown.into_iter().chain(kept).flatten().collect())
    }

    /// The list on a copy's disk, if that is on this machine.
    pub(super) fn list_kept_by(&self, copy: &Process) -> Option<TokenList> {
        self.the_plants(&copy.line, RevisionFile::of_tokens(&copy.data).load()?)
    }

    fn our_name_if_revoked(&self, line: &str, held: &[TokenList]) -> Result<Option<String>> {
        let (ours, bearers) = (self.token_list(line)?, self.bearers()?);
        let is_ours = |grant: &Grant| bearers.iter().any(|it| grant.is_for(it));
        let is_revoked =
            latest(held).any(|it| !ours.replaces(it) && !it.tokens.0.values().any(is_ours));
        Ok(ours.tokens.0.into_iter().find(|it| is_revoked && is_ours(&it.1)).map(|it| it.0))
    }

    /// The list that a copy has shown, unless it has made that up.
    pub(super) fn verified(&self, line: &str, shown: &TokensInForce) -> Option<TokenList> {
        self.the_plants(line, shown.list.as_ref()?.signed()?)
    }

    fn the_plants(&self, line: &str, signed: Signed) -> Option<TokenList> {
        let keys = self.public_keys(line).ok()?;
        let mut editions = [&keys].into_iter().chain(keys.also.as_deref());
        signed
            .is_signed(|text, by| editions.any(|it| it.plants_key().verify(text, by)))
            .then_some(())?;
        let list =
            TokenList::from_signed(signed).filter(|it| it.line == Some(keys.line_identity()))?;
        Some(self.with_reach(list))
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
    fn take_over(&self, line: &str, held: &[TokenList], keeps_ours: bool) -> Result<()> {
        let mut ours = self.token_list(line)?;
        if held.iter().all(|it| ours.replaces(it)) {
            return Ok(());
        }
        let (latest, revoked) = (Vec::from_iter(latest(held)), self.unconfirmed()?);
        let mut tokens = latest[0].tokens.0.clone();
        tokens.retain(|name, grant| {
            latest.iter().all(|it| it.tokens.0.get(name) == Some(grant))
                && !revoked.contains(&(line.into(), name.clone()))
        });
        // Our own may have been replaced here, and not yet at the copies.
        tokens.extend(
            ours.tokens.0.into_iter().filter(|it| keeps_ours && it.1.is_for(&self.manifest.token)),
        );
        ours.tokens = ApiTokens(tokens);
        ours.local = latest.iter().flat_map(|it| it.local.clone()).collect();
        ours.neighbours = latest.iter().flat_map(|it| it.neighbours.clone()).collect();
        self.publish_list(line, ours, held)
    }
}

/// Those that none of the others replaces.
fn latest(held: &[TokenList]) -> impl Iterator<Item = &TokenList> {
    held.iter().filter(|one| held.iter().all(|it| it.number == one.number || !it.replaces(one)))
}
