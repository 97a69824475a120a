//! Takes each line's list of tokens to its copies.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use baton_files::RELOAD_EVERY;
use baton_files::disk::read_text;
use baton_files::layout::PlantDir;
use baton_files::tokens::TokenList;
use futures_util::future::{join_all, try_join_all};
use tokio::time::sleep;

use super::{Credentials, POLL};
use crate::client::{CopyClient, Error, LineClient, STATUS_TIMEOUT, TokensInForce};
use crate::files;
use crate::init::is_split;
use crate::manifest::{Manifest, Process};

/// Copies read their files every second.
const PATIENCE: Duration = Duration::from_secs(5);
const SHUT_OUT: &str = ", which refuses the token in processes.json";
const UNSIGNED: &str = ", whose tokens were changed without plant.key: if that was in another directory, bring the key there";

enum Delivery {
    Accepted,
    /// With what is known of the cause.
    Unconfirmed(&'static str),
}

impl Credentials {
    /// Gives the copies of these lines the tokens that are here, and names those that may not have them.
    pub async fn spread(&self, lines: &[&str]) -> Result<Vec<String>> {
        let distributed = self.distribute();
        let behind = self.deliver_tokens(lines, RELOAD_EVERY * 5 / 4).await;
        distributed.and(behind)
    }

    /// Fails, and names the copies, unless all of these lines accept just the tokens that are here.
    pub async fn distribute_and_confirm_tokens(&self, lines: &[&str]) -> Result<()> {
        // Even if that fails, the operator needs to know where.
        let distributed = self.distribute();
        let behind = self.deliver_tokens(lines, PATIENCE).await?;
        let advice = if behind.iter().all(|it| it.contains(SHUT_OUT)) {
            "if another directory has revoked that token, use that one, or put a valid engineer's token in processes.json"
        } else {
            "see that each is running on a sound disk"
        };
        ensure!(
            behind.is_empty(),
            "what was withdrawn may still work at {}: {advice}, and run this again. \
             Without plant.key, copy their shares first",
            behind.join(", ")
        );
        distributed
    }

    async fn deliver_tokens(&self, lines: &[&str], patience: Duration) -> Result<Vec<String>> {
        let bearers = self.bearers()?;
        let deliver = async |line: &&str| {
            let list = self.token_list(line)?;
            let ask = async |copy: &Process| {
                let Delivery::Unconfirmed(why) =
                    self.deliver_to(copy, &list, &bearers, patience).await?
                else {
                    return Ok(None);
                };
                anyhow::Ok(Some(format!("{} ({}{why})", copy.process_id(), copy.address)))
            };
            try_join_all(self.manifest.copies(line).map(ask)).await
        };
        let behind = try_join_all(lines.iter().map(deliver)).await?.concat();
        let behind = Vec::from_iter(behind.into_iter().flatten());
        if behind.is_empty() && bearers.len() > 1 && lines == self.manifest.lines() {
            fs::remove_file(self.former_tokens_path())?;
        }
        Ok(behind)
    }

    async fn deliver_to(
        &self,
        copy: &Process,
        list: &TokenList,
        bearers: &[String],
        patience: Duration,
    ) -> Result<Delivery> {
        let clients = Vec::from_iter(
            bearers.iter().map(|it| CopyClient::new(copy, it).with_timeout(patience)),
        );
        let (wanted, deadline) = (list.tokens.fingerprint(), Instant::now() + patience);
        let reads_our_files = !is_split(&self.dir) && copy.address.is_loopback();
        loop {
            for (client, signed) in
                clients.iter().filter_map(|it| Some((it, list.signed.as_ref()?)))
            {
                if !matches!(
                    client.give_tokens(&signed.into()).await,
                    Err(Error::Refused { status: 401, .. })
                ) {
                    break;
                }
            }
            match clients[0].get::<TokensInForce>("/v1/tokens").await {
                Ok(theirs) if theirs.fingerprint == wanted && !theirs.unsaved => {
                    return Ok(Delivery::Accepted);
                }
                Ok(theirs)
                    if self.verified(&copy.line, &theirs).is_some_and(|it| !list.replaces(&it)) =>
                {
                    bail!(
                        "the tokens of {} have been changed from another directory, so this change may not count: run it again",
                        copy.line
                    )
                }
                // It will read them when it runs, unless its disk has a list that they know nothing of.
                Err(Error::NotSent(_)) if reads_our_files && is_stopped(copy) => {
                    let will = self.list_kept_by(copy).is_none_or(|it| list.replaces(&it));
                    return Ok(if will { Delivery::Accepted } else { Delivery::Unconfirmed("") });
                }
                _ if Instant::now() < deadline => sleep(POLL).await,
                Err(Error::Refused { status: 401, .. }) => {
                    return Ok(Delivery::Unconfirmed(SHUT_OUT));
                }
                Ok(theirs) if theirs.list.is_none() && list.signed.is_some() => {
                    return Ok(Delivery::Unconfirmed(UNSIGNED));
                }
                _ => return Ok(Delivery::Unconfirmed("")),
            }
        }
    }

    /// Only a token that a copy still accepts can bring it the list that revokes that token.
    pub(super) fn note_former_token(&self) -> Result<()> {
        files::write_json(&self.former_tokens_path(), &self.bearers()?)
    }

    /// The manifest's token, and those before it that a copy may still have.
    pub(super) fn bearers(&self) -> Result<Vec<String>> {
        Ok([vec![self.manifest.token.clone()], self.former_tokens()?].concat())
    }

    fn former_tokens(&self) -> Result<Vec<String>> {
        let path = self.former_tokens_path();
        if path.exists() { files::read_json(&path, "a list of tokens") } else { Ok(Vec::new()) }
    }

    fn former_tokens_path(&self) -> PathBuf {
        self.dir.join("former-tokens.json")
    }
}

/// Whether nothing listens at a copy's port on this host. A frozen copy still does, and wakes with its old tokens.
fn is_stopped(copy: &Process) -> bool {
    let socket = copy.http.as_ref().and_then(|root| root.split_once("://")?.1.parse().ok());
    let failure = socket.and_then(|socket| TcpStream::connect_timeout(&socket, POLL).err());
    failure.is_some_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

/// Gives each copy its list once, and does not wait for those that are away. They fetch it from the others.
pub async fn offer_tokens(dir: &Path, manifest: &Manifest, lines: &[&str]) -> Result<()> {
    let offer = async |line: &&str| {
        let list = read_text(&PlantDir::new(dir).line(line).api_tokens(), TokenList::from_text)?;
        let Some(signed) = &list.signed else { return Ok(()) };
        let client = LineClient::new(manifest, line);
        let give = async |it: &CopyClient| {
            it.clone().with_timeout(STATUS_TIMEOUT).give_tokens(&signed.into()).await
        };
        join_all(client.copies().iter().map(give)).await;
        anyhow::Ok(())
    };
    try_join_all(lines.iter().map(offer)).await.map(drop)
}
