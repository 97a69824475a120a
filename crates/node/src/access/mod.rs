//! Who may use a copy, for what, and how often.

mod account;
mod allowance;
mod lists;
mod pace;
mod sign_in;

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
pub use baton_api::Role;
use baton_api::binding::{Audience, BoundToken};
use baton_files::disk::DataDir;
use baton_files::tokens::{Digest, Grant, sha256};
use baton_model::{Line, PointId};
use baton_os::clock;
use baton_wire::Keyring;

use self::account::Account;
pub use self::account::{Caller, MAX_BODY};
pub(crate) use self::lists::TokenLists;
use self::sign_in::SignIn;
use crate::node::{Live, Node};

/// The tokens that a copy accepts at this moment.
pub struct Access {
    pub(crate) lists: Arc<TokenLists>,
    keys: Live<Keyring>,
    /// The names of our line and of this copy.
    names: (String, String),
    /// Takes the console's one-time codes.
    pub sign_in: SignIn,
}

impl Access {
    /// Reads the line's tokens, now and whenever their file changes.
    pub fn watch(node: &Node, changes_dir: &Path, data: &DataDir) -> Result<Self> {
        let lists = TokenLists::watch(node, &data.path)?;
        let sign_in = SignIn::new(node, changes_dir, data)?;
        let (keys, names) = (node.keys.clone(), (node.line.name.clone(), node.name().to_owned()));
        Ok(Self { lists, keys, names, sign_in })
    }

    /// Whose token this is, if it is good. It may be whole, or bound to this copy.
    pub fn authenticate(&self, token: &str, from: IpAddr) -> Option<Caller> {
        let (account, realm) = self.identify(token)?;
        Some(Caller { account, realm, from }).filter(|caller| self.role_of(caller).is_some())
    }

    /// When a token expired, if it is ours and has.
    pub fn expiry_of(&self, token: &str) -> Option<SystemTime> {
        self.identify(token)?.0.grant.expires.filter(|&expires| expires <= clock::wall())
    }

    /// The caller's role, unless its token has been revoked or has expired since it was shown, or
    /// was bound to a key that this copy has no more.
    pub fn role_of(&self, caller: &Caller) -> Option<Role> {
        let grant = &self.account(&caller.account.grant.sha256)?.grant;
        let is_ours = |realm| self.keys.load().realms().any(|(_, ours)| ours == realm);
        let is_in_time = grant.expires.is_none_or(|expires| clock::wall() < expires);
        (is_in_time && caller.realm.is_none_or(is_ours)).then_some(grant.role)
    }

    /// The realm that clients should bind their tokens to.
    pub fn newest_realm(&self) -> u64 {
        self.keys.load().realms().max().expect("a node has a key").1
    }

    /// The [fingerprint](baton_files::tokens::ApiTokens::fingerprint) of the tokens that are in force.
    pub fn fingerprint(&self) -> String {
        self.lists.in_force.load().fingerprint.clone()
    }

    /// A token's account, and the realm that it is bound to, whether or not those are still good.
    fn identify(&self, token: &str) -> Option<(Arc<Account>, Option<u64>)> {
        let digest = sha256(token);
        let Some(bound) = BoundToken::parse(token) else {
            return Some((self.account(&digest)?, None));
        };
        let account = self.account(&bound.digest)?;
        let mut last_bound = account.last_bound.lock().expect("a panic ends the process");
        if *last_bound != Some(digest) {
            let (line, copy) = self.names.clone();
            let audience = Audience { line, copy, realm: bound.realm };
            bound.is_for(&audience, account.grant.public_key.as_ref()?).then_some(())?;
            *last_bound = Some(digest);
        }
        Some((account.clone(), Some(bound.realm)))
    }

    fn account(&self, digest: &Digest) -> Option<Arc<Account>> {
        self.lists.in_force.load().by_digest.get(digest).cloned()
    }
}

/// Tuning, alarms' limits, and the points in which control keeps its own records. They are sorted.
pub(crate) fn engineers_points(line: &Line) -> Vec<PointId> {
    let tuning = line.loops.iter().flat_map(|it| it.tuning());
    let tuning = tuning.chain(line.calculations.iter().flat_map(|it| it.tuning()));
    let tuning = tuning.chain(line.alarms.iter().flat_map(|it| it.tuning()));
    let holds = line.loops.iter().map(|control| control.points.held);
    let holds =
        holds.chain(line.motors.iter().flat_map(|it| [Some(it.held), Some(it.locked), it.on]));
    let holds = holds.flatten().chain(line.programs.iter().map(|it| it.locked));
    let alarms = line.alarms.iter().flat_map(|alarm| [alarm.active, alarm.shelved, alarm.taken]);
    let mut points: Vec<_> = tuning.chain(holds).chain(alarms).collect();
    points.sort_unstable();
    points
}
