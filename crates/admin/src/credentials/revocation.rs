//! Revoking a bearer token, which is done only when every copy says so.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use baton_files::provision;

use super::{Credentials, Grant, Role};
use crate::files;

/// The names, each with its line, that are gone from the files here but perhaps not from every copy.
/// It tells a command that is being repeated from one whose name is mistyped.
type Unconfirmed = BTreeSet<(String, String)>;

impl Credentials {
    /// Revokes a token on these lines. Commands cannot do without the manifest's own, so that one is
    /// replaced, on every line, and then the answer is `true`.
    ///
    /// It fails, and can be repeated, unless every copy is then known to refuse the token.
    pub async fn revoke_token(&mut self, lines: &[&str], name: &str) -> Result<bool> {
        let entry = |line: &&str| ((*line).to_owned(), name.to_owned());
        let (mut unconfirmed, mut is_ours) = (self.unconfirmed()?, false);
        for line in lines {
            if let Some(grant) = self.tokens(line)?.get(name) {
                is_ours |= grant.is_for(&self.manifest.token);
                unconfirmed.insert(entry(line));
            }
        }
        let is_due = |line: &&str| unconfirmed.contains(&entry(line));
        let mut due: Vec<_> = lines.iter().copied().filter(is_due).collect();
        ensure!(!due.is_empty(), "there is no token for {name}: see `baton token list`");
        files::write_json(&self.unconfirmed_path(), &unconfirmed)?;
        if is_ours {
            self.replace_own_token(name)?;
            due = self.manifest.lines();
        } else {
            self.set_grant(&due, name, None)?;
        }
        let confirmed = self.distribute_and_confirm_tokens(&due).await;
        if confirmed.is_ok() {
            for line in due.iter() {
                unconfirmed.remove(&entry(line));
            }
            files::write_json(&self.unconfirmed_path(), &unconfirmed)?;
        }
        if is_ours {
            self.renew_console_link().await?;
        }
        confirmed?;
        Ok(is_ours)
    }

    pub(super) fn replace_own_token(&mut self, name: &str) -> Result<()> {
        self.note_next_token(name)?;
        self.finish_replacing_own_token()
    }

    pub(super) fn note_next_token(&mut self, name: &str) -> Result<()> {
        // A plant that an earlier release made needs them from now on.
        self.note_realms()?;
        files::write_json(&self.next_token_path(), &(name, provision::new_api_token()))
    }

    /// Until every line's file and the manifest have the new token, commands are refused somewhere.
    /// So it is first put where the next command finds it, if this one is cut short.
    pub(super) fn finish_replacing_own_token(&mut self) -> Result<()> {
        let path = self.next_token_path();
        if !path.exists() {
            return Ok(());
        }
        let (name, token): (String, String) = files::read_json(&path, "a name and a token")?;
        let grant = Grant::new(&token, Role::Engineer, None);
        self.set_grant(&self.manifest.lines(), &name, Some(&grant))?;
        self.note_former_token()?;
        self.manifest.token = token;
        self.manifest.renew_console_link(&self.dir)?;
        self.manifest.save(&self.dir)?;
        Ok(fs::remove_file(path)?)
    }

    fn next_token_path(&self) -> PathBuf {
        self.dir.join("next-token.json")
    }

    pub(super) fn unconfirmed(&self) -> Result<Unconfirmed> {
        let path = self.unconfirmed_path();
        let listed = path.exists().then(|| files::read_json(&path, "a list of revocations"));
        Ok(listed.transpose()?.unwrap_or_default())
    }

    fn unconfirmed_path(&self) -> PathBuf {
        self.dir.join("unconfirmed-revocations.json")
    }
}
