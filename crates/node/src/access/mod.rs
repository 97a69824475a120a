//! Who may use a copy, for what, and how often.

mod account;
mod allowance;
mod sign_in;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Result;
pub use baton_api::Role;
use baton_files::disk::read_text;
use baton_files::tokens::{ApiTokens, Digest, Grant, newest, sha256};
use baton_model::{Line, PointId, RevisionId};
use baton_os::clock;

use self::account::Account;
pub use self::account::{Caller, MAX_BODY};
use self::sign_in::SignIn;
use crate::node::{Live, Node};

const PANIC: &str = "a panic ends the process";

type Accounts = BTreeMap<Digest, Arc<Account>>;

/// The tokens that a copy accepts at this moment.
pub struct Access {
    accounts: Live<Accounts>,
    /// Takes the console's one-time codes.
    pub sign_in: SignIn,
    lines: Live<Line>,
    /// Sorted, with the revision that they are of.
    engineers_points: Mutex<(RevisionId, Vec<PointId>)>,
}

impl Access {
    /// Reads the line's tokens, now and whenever their file or the line's revision changes.
    pub fn watch(node: &Node, changes_dir: &Path) -> Result<Self> {
        let (path, lines) = (node.line_dir.api_tokens(), node.lines.clone());
        let (theirs, last) = (lines.clone(), Mutex::new(BTreeMap::new()));
        let revision = move || theirs.load().revision.id();
        let accounts = node.housekeeping.watch_with(vec![path.clone()], revision, move || {
            let read =
                |file: &str| ApiTokens::from_text(&newest(&lines.load().revision, file.into()));
            let (ApiTokens(grants), mut last) =
                (read_text(&path, read)?, last.lock().expect(PANIC));
            *last = grants.into_iter().map(|(name, grant)| account(&last, name, grant)).collect();
            Ok(last.clone())
        })?;
        let (sign_in, lines) = (SignIn::new(node, changes_dir)?, node.lines.clone());
        Ok(Self { accounts, sign_in, lines, engineers_points: Mutex::default() })
    }

    /// Whose `token` is, if it is good.
    pub fn authenticate(&self, token: &str, from: IpAddr) -> Option<Caller> {
        Some(Caller { account: self.account(&sha256(token))?, from })
    }

    /// When a token expires or expired, if it is ours and has a limit.
    pub fn expiry_of(&self, token: &str) -> Option<SystemTime> {
        self.accounts.load().get(&sha256(token))?.grant.expires
    }

    /// The caller's role, unless its token has been revoked or has expired since it was shown.
    pub fn role_of(&self, caller: &Caller) -> Option<Role> {
        self.account(&caller.account.grant.sha256).map(|account| account.grant.role)
    }

    /// The names of all tokens.
    pub fn names(&self) -> Vec<String> {
        self.accounts.load().values().map(|account| account.name.clone()).collect()
    }

    /// The least role that may write `point`.
    pub fn role_to_write(&self, point: PointId) -> Role {
        let (line, mut known) = (self.lines.load(), self.engineers_points.lock().expect(PANIC));
        if known.0 != line.revision.id() {
            *known = (line.revision.id(), engineers_points(&line));
        }
        match known.1.binary_search(&point) {
            Ok(_) => Role::Engineer,
            Err(_) => Role::Operator,
        }
    }

    fn account(&self, digest: &Digest) -> Option<Arc<Account>> {
        let account = self.accounts.load().get(digest)?.clone();
        account.grant.expires.is_none_or(|expires| clock::wall() < expires).then_some(account)
    }
}

/// A token that has not changed keeps its account, and so what it has used of its shares.
fn account(last: &Accounts, name: String, grant: Grant) -> (Digest, Arc<Account>) {
    let kept = last.get(&grant.sha256).filter(|it| (&it.name, &it.grant) == (&name, &grant));
    (grant.sha256, kept.cloned().unwrap_or_else(|| Account::new(name, grant).into()))
}

/// Tuning, alarms' limits, and the points in which control keeps its own records.
fn engineers_points(line: &Line) -> Vec<PointId> {
    let tuning = line.loops.iter().map(|control| control.points);
    let tuning = tuning.flat_map(|p| [Some(p.gain), p.integral, p.derivative, p.ramp]).flatten();
    let forward = line.loops.iter().map(|control| control.feedforward.map(|it| it.gain));
    let dynamics = line.calculations.iter().flat_map(|it| [it.delay, it.lag, it.lead]);
    let limits = line.alarms.iter().map(|alarm| alarm.limit);
    let tuning = tuning.chain(forward.chain(dynamics).chain(limits).flatten());
    let holds = line.loops.iter().map(|control| control.points.held);
    let holds = holds.chain(line.motors.iter().map(|motor| motor.held)).flatten();
    let alarms = line.alarms.iter().flat_map(|alarm| [alarm.active, alarm.shelved]);
    let journal = line.journal.iter().flat_map(|journal| journal.slots().flatten());
    let mut points: Vec<_> = tuning.chain(holds).chain(alarms).chain(journal).collect();
    points.sort_unstable();
    points
}
