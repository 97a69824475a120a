//! What every change of keys, tokens or nodes begins with: it takes over the copies' tokens, and is refused if this directory is behind in more.
//!
//! Revocations do not rest on this: a copy refuses a list that was made without knowing of its own.

use std::path::Path;

use anyhow::{Context, Result};
use baton_files::disk::RevisionFile;
use baton_files::tokens::{ApiTokens, TokenList};
use baton_model::Signed;
use futures_util::future::{join_all, try_join_all};

use super::asking::Answers;
use super::{Credentials, Grant};
use crate::client::TokensInForce;
use crate::manifest::{Manifest, Process};

impl Credentials {
    /// Takes over whatever has been done from elsewhere to the tokens of every line, or of `only` one. It fails,
    /// and changes nothing, if a line has later keys or other nodes than this directory.
    ///
    /// If the manifest's own token has been revoked, it stays revoked, and the manifest gets another.
    pub async fn catch_up(&mut self, only: Option<&str>) -> Result<()> {
        let (manifest, bearers) = (self.manifest.clone(), self.bearers()?);
        let all = manifest.lines();
        // A share lists all of its host's nodes, whatever their lines.
        let only = only.filter(|_| self.distribute.is_none());
        let lines = only.map_or_else(|| all.clone(), |it| vec![it]);
        let ask = async |line: &&str| {
            let said = Answers::of(manifest.copies(line), &bearers).await;
            self.check_keys(line, &said)?;
            self.check_nodes(line, &said).await?;
            let held = self.lists_of(line, &said);
            let revoked = self.our_name_if_revoked(line, &held)?;
            if revoked.is_none() {
                said.check_admitted(line)?;
            }
            anyhow::Ok((said, held, revoked))
        };
        let found = try_join_all(lines.iter().map(ask)).await?;
        let Some(name) = found.iter().find_map(|it| it.2.as_ref()) else {
            let agree = async |(line, (said, held, _)): (&&str, &(Answers, Vec<_>, _))| {
                self.take_over(line, held, true)?;
                // Copies that have lost their disks have only the list of their shares.
                said.offer(&self.token_list(line)?).await;
                anyhow::Ok(())
            };
            return join_all(lines.iter().zip(&found).map(agree)).await.into_iter().collect();
        };
        let held = try_join_all(all.iter().map(ask)).await?;
        let held = Vec::from_iter(held.into_iter().map(|it| it.1));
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

    /// The same for a `change` that has its nodes from the line's own revision. The copies that are `serving` then get
    /// the tokens that it has made, and lose those of the nodes that have left.
    ///
    /// The credentials are not kept open while a copy is awaited, since other lines need them.
    pub(crate) async fn change_line<T>(
        dir: &Path,
        (line, serving): (&str, &[String]),
        change: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let (manifest, bearers) = (Manifest::load(dir)?, Self::open_in_turn(dir)?.bearers()?);
        let copies = manifest.copies(line).filter(|it| serving.contains(&it.id));
        let said = Answers::of(copies, &bearers).await;
        {
            let ours = Self::open_in_turn(dir)?;
            ours.check_keys(line, &said)?;
            said.check_admitted(line)?;
            ours.take_over(line, &ours.lists_of(line, &said), true)?;
        }
        let changed = change()?;
        let list = Self::open_in_turn(dir)?.token_list(line)?;
        said.offer(&list).await;
        Ok(changed)
    }

    /// What the copies show, and what their disks here have: one may be stopped, or refuse our token.
    fn lists_of(&self, line: &str, said: &Answers) -> Vec<TokenList> {
        let shown = said.tokens().map(|it| self.verified(line, it));
        let kept = self.manifest.copies(line).map(|it| self.list_kept_by(it));
        shown.chain(kept).flatten().collect()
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
