//! Making bearer tokens.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::thread;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use baton_files::layout::LineDir;
use baton_files::tokens::ApiTokens;
use baton_files::{RELOAD_EVERY, provision};

use super::{Credentials, Grant, Role};

const LONGEST_NAME: usize = 64;

impl Credentials {
    /// The tokens that a line accepts, by name.
    pub fn tokens(&self, line: &str) -> Result<BTreeMap<String, Grant>> {
        let path = self.line_dir(line).api_tokens();
        let read = || anyhow::Ok(ApiTokens::from_text(&baton_model::read_text(&path)?)?.0);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Makes a token that is good on these lines once it has been [spread](Self::spread). It is kept
    /// nowhere, so this is its only showing.
    pub fn add_token(
        &mut self,
        lines: &[&str],
        name: &str,
        role: Role,
        rate: Option<NonZeroU32>,
        expires: Option<SystemTime>,
    ) -> Result<String> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
        ensure!(
            (1..=LONGEST_NAME).contains(&name.len()) && name.chars().all(is_plain),
            "a token's name has up to {LONGEST_NAME} letters, digits and any of -_.@"
        );
        for line in lines {
            let is_free = !self.tokens(line)?.contains_key(name);
            ensure!(
                is_free,
                "{line} has a token for {name}: revoke it first, or choose another name"
            );
        }
        // A plant that an earlier release made needs them from now on.
        self.note_realms()?;
        let token = provision::new_api_token();
        let mut grant = Grant::new(&token, role, rate);
        grant.expires = expires;
        self.set_grant(lines, name, Some(&grant))?;
        Ok(token)
    }

    /// Carries a change to the hosts, and returns once their copies have had time to read it.
    pub fn spread(&self) -> Result<()> {
        let distributed = self.distribute();
        thread::sleep(RELOAD_EVERY * 5 / 4);
        distributed
    }

    pub(super) fn set_grant(
        &self,
        lines: &[&str],
        name: &str,
        grant: Option<&Grant>,
    ) -> Result<()> {
        lines.iter().try_for_each(|line| {
            let mut tokens = self.tokens(line)?;
            tokens.remove(name);
            tokens.extend(grant.map(|grant| (name.to_owned(), grant.clone())));
            self.publish(line, LineDir::api_tokens, &ApiTokens(tokens).to_text())
        })
    }
}
