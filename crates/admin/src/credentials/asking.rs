//! Asks a running line for its keys, nodes and tokens. The line is the truth, since this directory may be a backup, or one of several.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use baton_files::layout::PlantDir;
use baton_files::load;
use baton_files::tokens::TokenList;
use baton_model::Revision;
use baton_wire::Editions;
use futures_util::future::join_all;

use super::Credentials;
use crate::client::{CopyClient, Error, STATUS_TIMEOUT, Status, TokensInForce};
use crate::manifest::Process;

const USE_THE_NEWEST: &str =
    "use the one in which that was done, or a fresh copy of it, and copy no shares from here";

/// What the copies of one line have said.
pub(super) struct Answers {
    answers: Vec<Answer>,
    /// Whether a copy has refused every token that this directory has.
    is_refused: bool,
}

struct Answer {
    copy: CopyClient,
    status: Status,
    tokens: TokensInForce,
}

impl Answers {
    pub async fn of(copies: impl Iterator<Item = &Process>, bearers: &[String]) -> Self {
        let answers = join_all(copies.map(|it| ask(it, bearers))).await;
        let is_refused = answers.iter().any(|it| matches!(it, Ok(None)));
        Self { answers: answers.into_iter().flatten().flatten().collect(), is_refused }
    }

    pub fn tokens(&self) -> impl Iterator<Item = &TokensInForce> {
        self.answers.iter().map(|it| &it.tokens)
    }

    /// Without a token that the line takes, nothing can be learnt of it. One copy may just have yet to hear of ours.
    pub fn check_admitted(&self, line: &str) -> Result<()> {
        ensure!(
            !self.is_refused || !self.answers.is_empty(),
            "{line} refuses the token in processes.json, so nothing was changed: if another directory has revoked that \
             or rotated the keys, use that one, or put a valid engineer's token in processes.json"
        );
        Ok(())
    }

    /// Gives this list to those that have another. They pass it on, and take it only if it is later than theirs.
    pub async fn offer(&self, list: &TokenList) {
        let Some(signed) = list.signed.as_ref().map(Into::into) else { return };
        let wanted = list.tokens.fingerprint();
        let lacking = self.answers.iter().filter(|it| it.tokens.fingerprint != wanted);
        join_all(lacking.map(|it| it.copy.give_tokens(&signed))).await;
    }

    async fn newest_revision(&self) -> Option<Revision> {
        let revised = self.answers.iter().filter(|it| it.status.revision > 1);
        let runs = revised.max_by_key(|it| it.status.revision)?.copy.what_runs().await.ok()?;
        runs.file.or_else(|| Some(runs.newest?.signed()?.deed()?.revision))
    }
}

/// Nothing, if it refuses all of these tokens.
async fn ask(copy: &Process, bearers: &[String]) -> Result<Option<Answer>, Error> {
    for bearer in bearers {
        let copy = CopyClient::new(copy, bearer).with_timeout(STATUS_TIMEOUT);
        match copy.get("/v1/tokens").await {
            Err(Error::Refused { status: 401, .. }) => {}
            tokens => {
                return Ok(Some(Answer { tokens: tokens?, status: copy.status().await?, copy }));
            }
        }
    }
    Ok(None)
}

impl Credentials {
    /// Fails if a rotation has taken any node further than the keys that are here.
    pub(super) fn check_keys(&self, line: &str, said: &Answers) -> Result<()> {
        let ours = self.public_keys(line)?.editions();
        let is_later = |it: Editions| it.steps() > ours.steps();
        ensure!(
            !said.answers.iter().any(|it| is_later(it.status.keys)),
            "the keys of {line} have been rotated since this directory was copied, so nothing was changed: {USE_THE_NEWEST}"
        );
        Ok(())
    }

    /// Fails if a revision that is not here has added, moved or removed a node.
    pub(super) async fn check_nodes(&self, name: &str, said: &Answers) -> Result<()> {
        let newest = said.newest_revision().await.filter(Revision::lists_its_nodes);
        let Some(line) = newest.map(|it| it.line()).transpose()? else { return Ok(()) };
        let place = |it: &Process| (it.id.clone(), it.joined, it.address);
        let all = Process::all_of(&line, &PlantDir::new(&self.dir), Path::new(""));
        let members = all.iter().filter(|it| line.member_named(&it.id).is_some());
        let (theirs, ours) =
            (BTreeSet::from_iter(members.map(place)), self.nodes(name).map(place).collect());
        let differing = BTreeSet::from_iter(theirs.symmetric_difference(&ours).map(|it| &*it.0));
        ensure!(
            differing.is_empty()
                || load::line_unverified(&self.line_dir(name))?.revision.number
                    > line.revision.number,
            "{name} has added, moved or removed {}, which this directory does not know, so nothing was changed: \
             {USE_THE_NEWEST}. If it was done from here, run that command again",
            Vec::from_iter(differing).join(", ")
        );
        Ok(())
    }
}
