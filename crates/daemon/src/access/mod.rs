//! Who may use a copy, for what, and how often.

mod allowance;
mod tokens;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Result;
use baton_model::{Line, PointId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::allowance::Allowance;
pub use self::tokens::{ApiTokens, Grant, Role};
use self::tokens::{Digest, sha256};
use crate::disk::read_text;
use crate::node::{Live, Node};

/// The connections that a token with a limited rate may hold at one copy.
const CONNECTIONS_EACH: usize = 256;

/// So many points in a request cost as much as another request.
const POINTS_PER_REQUEST: usize = 100;

/// The tokens that a copy accepts at this moment.
pub(crate) struct Access {
    accounts: Live<BTreeMap<Digest, Arc<Account>>>,
    /// Sorted.
    engineers_points: Vec<PointId>,
}

struct Account {
    name: String,
    grant: Grant,
    allowance: Option<Mutex<Allowance>>,
    connections: Arc<Semaphore>,
}

/// Someone who has shown a token.
#[derive(Clone)]
pub(crate) struct Caller {
    account: Arc<Account>,
    pub from: IpAddr,
}

impl Access {
    pub fn watch(node: &Node) -> Result<Self> {
        let path = node.line_dir.api_tokens();
        let accounts = node.housekeeping.watch(vec![path.clone()], move || {
            let ApiTokens(grants) = read_text(&path, ApiTokens::from_text)?;
            let accounts = grants.into_iter().map(|(name, grant)| Account::new(name, grant));
            Ok(accounts.map(|account| (account.grant.sha256, Arc::new(account))).collect())
        })?;
        Ok(Self { accounts, engineers_points: engineers_points(&node.line) })
    }

    pub fn authenticate(&self, token: &str, from: IpAddr) -> Option<Caller> {
        Some(Caller { account: self.accounts.load().get(&sha256(token))?.clone(), from })
    }

    /// The caller's role, unless its token has been revoked since it was shown.
    pub fn role_of(&self, caller: &Caller) -> Option<Role> {
        self.accounts.load().get(&caller.account.grant.sha256).map(|account| account.grant.role)
    }

    pub fn role_to_write(&self, point: PointId) -> Role {
        match self.engineers_points.binary_search(&point) {
            Ok(_) => Role::Engineer,
            Err(_) => Role::Operator,
        }
    }
}

impl Account {
    fn new(name: String, grant: Grant) -> Self {
        let allowance = grant.rate().map(|rate| Mutex::new(Allowance::new(rate, Instant::now())));
        let most = if allowance.is_some() { CONNECTIONS_EACH } else { Semaphore::MAX_PERMITS };
        Self { name, grant, allowance, connections: Arc::new(Semaphore::new(most)) }
    }
}

impl Caller {
    #[cfg(test)]
    pub fn example(role: Role) -> Self {
        let account = Account::new(role.to_string(), Grant::new("", role, None));
        Self { account: Arc::new(account), from: [127, 0, 0, 1].into() }
    }

    pub fn name(&self) -> &str {
        &self.account.name
    }

    /// The role that it had when it showed its token.
    pub fn role(&self) -> Role {
        self.account.grant.role
    }

    /// Counts one request against its rate, and says whether it may be served.
    pub fn admit(&self) -> bool {
        self.with_allowance(|allowance| allowance.admit(Instant::now())).unwrap_or(true)
    }

    /// Makes it wait longer for its next request, after one about so many points.
    pub fn charge(&self, points: usize) {
        self.with_allowance(|allowance| allowance.charge(points / POINTS_PER_REQUEST));
    }

    /// Leave to keep one more connection open.
    pub fn connect(&self) -> Option<OwnedSemaphorePermit> {
        self.account.connections.clone().try_acquire_owned().ok()
    }

    fn with_allowance<T>(&self, change: impl FnOnce(&mut Allowance) -> T) -> Option<T> {
        let allowance = self.account.allowance.as_ref()?;
        Some(change(&mut allowance.lock().expect("a panic ends the process")))
    }
}

/// Tuning, and the points in which control keeps its own record of alarms.
fn engineers_points(line: &Line) -> Vec<PointId> {
    let tuning = line.loops.iter().map(|control| control.points);
    let tuning = tuning.flat_map(|p| [Some(p.gain), p.integral, p.derivative, p.ramp]).flatten();
    let alarms = line.alarms.iter().flat_map(|alarm| [alarm.active, alarm.shelved]);
    let journal = line.journal.iter().flat_map(|journal| journal.slots().flatten());
    let mut points: Vec<_> = tuning.chain(alarms).chain(journal).collect();
    points.sort_unstable();
    points
}
