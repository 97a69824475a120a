//! Making bearer tokens.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::LineDir;
use baton_files::provision;
use baton_files::tokens::{ApiTokens, TokenList};

use super::{Credentials, Grant, Role, plants_key};

const LONGEST_NAME: usize = 64;
/// So many, with the longest names, still make a list that copies pass on.
const MOST_TOKENS: usize = 750;

/// What a token is made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Some lines, and never another.
    Lines,
    /// Any line that is added later too.
    Plant,
}

impl Credentials {
    /// The tokens that a line accepts, by name.
    pub fn tokens(&self, line: &str) -> Result<BTreeMap<String, Grant>> {
        Ok(self.token_list(line)?.tokens.0)
    }

    pub(super) fn token_list(&self, line: &str) -> Result<TokenList> {
        Ok(self.with_reach(read_text(&self.line_dir(line).api_tokens(), TokenList::from_text)?))
    }

    /// In a plant of one line, any token of release 0.2.0 may have been made for that line alone.
    pub(super) fn with_reach(&self, mut list: TokenList) -> TokenList {
        if list.lacks_local && self.manifest.lines().len() == 1 {
            list.local = list.tokens.0.keys().cloned().collect();
        }
        list
    }

    /// Makes a token that is good on these lines once it has been [spread](Self::spread). It is kept
    /// nowhere, so this is its only showing.
    pub fn add_token(
        &mut self,
        (lines, reach): (&[&str], Reach),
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
            let tokens = self.tokens(line)?;
            ensure!(
                tokens.len() < MOST_TOKENS,
                "{line} has {MOST_TOKENS} tokens, which is the most: revoke some first"
            );
            ensure!(
                !tokens.contains_key(name),
                "{line} has a token for {name}: revoke it first, or choose another name"
            );
        }
        // A plant that an earlier release made needs them from now on.
        self.note_realms()?;
        let token = provision::new_api_token();
        let mut grant = Grant::new(&token, role, rate);
        grant.expires = expires;
        for line in lines {
            let mut list = self.token_list(line)?;
            list.tokens.0.insert(name.into(), grant.clone());
            list.local.extend((reach == Reach::Lines).then(|| name.into()));
            self.publish_list(line, list, &[])?;
        }
        Ok(token)
    }

    pub(super) fn publish_tokens(&self, line: &str, tokens: BTreeMap<String, Grant>) -> Result<()> {
        self.publish_list(
            line,
            TokenList { tokens: ApiTokens(tokens), ..self.token_list(line)? },
            &[],
        )
    }

    /// It follows itself as it was, and the `others`.
    pub(super) fn publish_list(
        &self,
        line: &str,
        mut list: TokenList,
        others: &[TokenList],
    ) -> Result<()> {
        list.advance(
            others,
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        );
        let (identity, key) = (self.public_keys(line)?.line_identity(), plants_key(&self.dir).ok());
        self.publish(line, LineDir::api_tokens, &list.text(identity, key.as_ref()))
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
            self.publish_tokens(line, tokens)
        })
    }
}
