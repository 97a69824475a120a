//! Replacing every bearer token, after a theft.
//!
//! Any client may show its token whole, and only the stolen host could say which did. So none is spared.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use baton_files::provision;
use serde::Serialize;

use super::Credentials;

/// A new token, with the rights of the one that it replaces. It is kept nowhere.
#[derive(Debug, Serialize)]
pub struct Reissued {
    /// Whose it is.
    pub name: String,
    /// Where it is good.
    pub lines: Vec<String>,
    /// The secret.
    pub token: String,
}

impl Credentials {
    /// Replaces the manifest's token, and all others but the adapters', which a rotation does. It takes
    /// effect once it has been [distributed](Self::distribute_and_confirm_tokens).
    pub fn reissue_tokens(&mut self) -> Result<Vec<Reissued>> {
        let (mut reissued, mut own_name) = (BTreeMap::new(), None);
        for line in self.manifest.lines() {
            let adapters = self.manifest.copies(line).flat_map(|copy| self.adapters_beside(copy));
            let adapters: BTreeSet<_> = adapters.map(|(_, _, token_name)| token_name).collect();
            let mut tokens = self.tokens(line)?;
            for (name, grant) in tokens.iter_mut().filter(|(name, _)| !adapters.contains(*name)) {
                if grant.is_for(&self.manifest.token) {
                    own_name = Some(name.clone());
                    continue;
                }
                let new =
                    reissued.entry((name.clone(), grant.sha256)).or_insert_with(|| Reissued {
                        name: name.clone(),
                        lines: vec![],
                        token: provision::new_api_token(),
                    });
                new.lines.push(line.to_owned());
                *grant = grant.passed_to(&new.token);
            }
            self.publish_tokens(line, tokens)?;
        }
        own_name.map_or(Ok(()), |name| self.replace_own_token(&name))?;
        Ok(reissued.into_values().collect())
    }
}
