//! Making and revoking bearer tokens.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroU32;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use baton_files::layout::LineDir;
use baton_files::tokens::{ApiTokens, newest};
use baton_files::{RELOAD_EVERY, provision};
use baton_model::Contents;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::{Credentials, Grant, Role};
use crate::client::LINES_AT_ONCE;
use crate::init::is_split;
use crate::revise::{self, Reviser, Terms};

const LONGEST_NAME: usize = 64;

impl Credentials {
    /// The tokens that a line accepts, by name.
    pub fn tokens(&self, line: &str) -> Result<BTreeMap<String, Grant>> {
        let path = self.line_dir(line).api_tokens();
        let read = || anyhow::Ok(ApiTokens::from_text(&self.tokens_text(line)?)?.0);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Makes a token that is good on these lines. It is kept nowhere, so this is its only showing.
    pub async fn add_token(
        &self,
        lines: &[&str],
        name: &str,
        role: Role,
        rate: Option<NonZeroU32>,
        expires: Option<SystemTime>,
    ) -> Result<(String, Vec<Unreached>)> {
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
        Ok((token, self.set_grant(lines, name, Some(&grant)).await?))
    }

    /// Revokes a token on these lines. Commands cannot do without the manifest's own, so that one is
    /// replaced, on every line, and then the answer is `true`.
    pub async fn revoke_token(
        &mut self,
        lines: &[&str],
        name: &str,
    ) -> Result<(bool, Vec<Unreached>)> {
        let mut grants = Vec::new();
        for line in lines {
            grants.extend(self.tokens(line)?.remove(name));
        }
        ensure!(!grants.is_empty(), "there is no token for {name}: see `baton token list`");
        if !grants.iter().any(|grant| grant.is_for(&self.manifest.token)) {
            return self.set_grant(lines, name, None).await.map(|unreached| (false, unreached));
        }
        let token = provision::new_api_token();
        let grant = Grant::new(&token, Role::Engineer, None);
        let changed = self.set_grant(&self.manifest.lines(), name, Some(&grant)).await;
        // Even if it has not reached every host, the files here now know only the new one.
        self.manifest.token = token;
        self.manifest.renew_console_link(&self.dir)?;
        self.manifest.save(&self.dir)?;
        changed.map(|unreached| (true, unreached))
    }

    /// Puts the change in the files, and sends it through each line whose nodes read other files than these.
    /// Returns the lines that it did not reach, once the copies that read these files have had time to.
    async fn set_grant(
        &self,
        lines: &[&str],
        name: &str,
        grant: Option<&Grant>,
    ) -> Result<Vec<Unreached>> {
        let set = async |&line: &&str| {
            let mut text = with_grant(&self.tokens_text(line)?, name, grant)?;
            let is_here =
                !is_split(&self.dir) && self.nodes(line).all(|it| it.address.is_loopback());
            let sent =
                if is_here { Ok(()) } else { self.send_grant(line, name, grant, &mut text).await };
            self.publish(line, LineDir::api_tokens, &text)?;
            anyhow::Ok(sent.err().map(|why| Unreached { line: line.into(), why }))
        };
        let outcomes: Vec<_> =
            stream::iter(lines).map(set).buffered(LINES_AT_ONCE).try_collect().await?;
        let unreached: Vec<_> = outcomes.into_iter().flatten().collect();
        if !unreached.is_empty() {
            self.distribute()?;
        }
        sleep(RELOAD_EVERY * 5 / 4).await;
        Ok(unreached)
    }

    /// Leaves in `text` the tokens that it sent, which are the line's own with this one change.
    async fn send_grant(
        &self,
        line: &str,
        name: &str,
        grant: Option<&Grant>,
        text: &mut String,
    ) -> Result<()> {
        let mut reviser = Reviser::open(&self.dir, &self.manifest, line).await?;
        *text =
            with_grant(&newest(&reviser.active().revision, self.tokens_text(line)?), name, grant)?;
        let summary = match grant {
            Some(grant) => format!("give {name} a token, as {}", grant.role),
            None => format!("revoke the token of {name}"),
        };
        let change = |contents: &mut Contents| {
            contents.files.insert(LineDir::API_TOKENS.into(), text.clone());
            contents.summary = vec![summary];
        };
        reviser.revise(&Terms::new(""), change, &drop).await
    }

    pub(super) fn tokens_text(&self, line: &str) -> Result<String> {
        let dir = self.line_dir(line);
        let path = dir.api_tokens();
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(revise::last_recorded(&dir).iter().fold(text, |text, revision| newest(revision, text)))
    }
}

/// A line that a change of tokens could not be sent through. It has the change only in its files.
#[derive(Debug)]
pub struct Unreached {
    /// Its name.
    pub line: String,
    /// Why not.
    pub why: anyhow::Error,
}

fn with_grant(text: &str, name: &str, grant: Option<&Grant>) -> Result<String> {
    let mut tokens = ApiTokens::from_text(text)?;
    tokens.0.remove(name);
    tokens.0.extend(grant.map(|grant| (name.to_owned(), grant.clone())));
    Ok(tokens.to_text_after(text))
}
