//! Who may use a copy, for what, and how often.

mod account;
mod allowance;
mod sign_in;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
pub use baton_api::Role;
use baton_files::disk::{DataDir, read_text};
use baton_files::tokens::{ApiTokens, Digest, Grant, sha256};
use baton_model::{Line, PointId};
use baton_os::clock;

use self::account::Account;
pub use self::account::{Caller, MAX_BODY};
use self::sign_in::SignIn;
use crate::node::{Live, Node};

#[derive(Clone, Default)]
struct Accounts {
    by_digest: BTreeMap<Digest, Arc<Account>>,
    fingerprint: String,
}

/// The tokens that a copy accepts at this moment.
pub struct Access {
    accounts: Live<Accounts>,
    /// Takes the console's one-time codes.
    pub sign_in: SignIn,
    /// Sorted.
    engineers_points: Vec<PointId>,
}

impl Access {
    /// Reads the line's tokens, now and whenever their file changes.
    pub fn watch(node: &Node, changes_dir: &Path, data: &DataDir) -> Result<Self> {
        let (path, mut last) = (node.line_dir.api_tokens(), Accounts::default());
        let accounts = node.housekeeping.watch(vec![path.clone()], move || {
            last = last.followed_by(read_text(&path, ApiTokens::from_text)?);
            Ok(last.clone())
        })?;
        let sign_in = SignIn::new(node, changes_dir, data)?;
        Ok(Self { accounts, sign_in, engineers_points: engineers_points(&node.line) })
    }

    /// Whose `token` is, if it is good.
    pub fn authenticate(&self, token: &str, from: IpAddr) -> Option<Caller> {
        Some(Caller { account: self.account(&sha256(token))?, from })
    }

    /// When a token expires or expired, if it is ours and has a limit.
    pub fn expiry_of(&self, token: &str) -> Option<SystemTime> {
        self.accounts.load().by_digest.get(&sha256(token))?.grant.expires
    }

    /// The caller's role, unless its token has been revoked or has expired since it was shown.
    pub fn role_of(&self, caller: &Caller) -> Option<Role> {
        self.account(&caller.account.grant.sha256).map(|account| account.grant.role)
    }

    /// The [fingerprint](ApiTokens::fingerprint) of the tokens that are in force.
    pub fn fingerprint(&self) -> String {
        self.accounts.load().fingerprint.clone()
    }

    /// The least role that may write `point`.
    pub fn role_to_write(&self, point: PointId) -> Role {
        match self.engineers_points.binary_search(&point) {
            Ok(_) => Role::Engineer,
            Err(_) => Role::Operator,
        }
    }

    fn account(&self, digest: &Digest) -> Option<Arc<Account>> {
        let account = self.accounts.load().by_digest.get(digest)?.clone();
        account.grant.expires.is_none_or(|expires| clock::wall() < expires).then_some(account)
    }
}

impl Accounts {
    /// A token that has not changed keeps its account, and so what it has used of its shares.
    fn followed_by(&self, tokens: ApiTokens) -> Self {
        let account = |(name, grant): (String, Grant)| {
            let old = self.by_digest.get(&grant.sha256);
            let kept = old.filter(|old| old.name == name && old.grant == grant);
            (grant.sha256, kept.cloned().unwrap_or_else(|| Account::new(name, grant).into()))
        };
        let fingerprint = tokens.fingerprint();
        Self { by_digest: tokens.0.into_iter().map(account).collect(), fingerprint }
    }
}

/// Tuning, and the points in which control keeps its own records.
fn engineers_points(line: &Line) -> Vec<PointId> {
    let tuning = line.loops.iter().map(|control| control.points);
    let tuning = tuning.flat_map(|p| [Some(p.gain), p.integral, p.derivative, p.ramp]).flatten();
    let holds = line.loops.iter().map(|control| control.points.held);
    let holds =
        holds.chain(line.motors.iter().flat_map(|it| [Some(it.held), Some(it.locked), it.on]));
    let holds = holds.flatten();
    let alarms = line.alarms.iter().flat_map(|alarm| [alarm.active, alarm.shelved]);
    let journal = line.journal.iter().flat_map(|journal| journal.slots().flatten());
    let mut points: Vec<_> = tuning.chain(holds).chain(alarms).chain(journal).collect();
    points.sort_unstable();
    points
}
