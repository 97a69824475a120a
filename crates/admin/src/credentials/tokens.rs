//! Making and revoking bearer tokens.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::SystemTime;
use std::{fs, thread};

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
        let read = || anyhow::Ok(ApiTokens::from_text(&fs::read_to_string(&path)?)?.0);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Makes a token that is good on these lines. It is kept nowhere, so this is its only showing.
    pub fn add_token(
        &self,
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
        let token = provision::new_api_token();
        let mut grant = Grant::new(&token, role, rate);
        grant.expires = expires;
        self.set_grant(lines, name, Some(&grant))?;
        Ok(token)
    }

    /// Revokes a token on these lines. Commands cannot do without the manifest's own, so that one is
    /// replaced, on every line, and then the answer is `true`.
    pub fn revoke_token(&mut self, lines: &[&str], name: &str) -> Result<bool> {
        let mut grants = Vec::new();
        for line in lines {
            grants.extend(self.tokens(line)?.remove(name));
        }
        ensure!(!grants.is_empty(), "there is no token for {name}: see `baton token list`");
        if !grants.iter().any(|grant| grant.is_for(&self.manifest.token)) {
            return self.set_grant(lines, name, None).map(|()| false);
        }
        let token = provision::new_api_token();
        let grant = Grant::new(&token, Role::Engineer, None);
        let changed = self.set_grant(&self.manifest.lines(), name, Some(&grant));
        // Even if it has not reached every host, the files here now know only the new one.
        self.manifest.token = token;
        self.manifest.renew_console_link(&self.dir)?;
        self.manifest.save(&self.dir)?;
        changed.map(|()| true)
    }

    /// Returns once the copies that read these files have had time to.
    fn set_grant(&self, lines: &[&str], name: &str, grant: Option<&Grant>) -> Result<()> {
        for line in lines {
            let mut tokens = self.tokens(line)?;
            tokens.remove(name);
            tokens.extend(grant.map(|grant| (name.to_owned(), grant.clone())));
            self.publish(line, LineDir::api_tokens, &ApiTokens(tokens).to_text())?;
        }
        self.distribute()?;
        thread::sleep(RELOAD_EVERY * 5 / 4);
        Ok(())
    }
}
