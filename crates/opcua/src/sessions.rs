//! What we know of each session: whose it is, and on which connection. The library keeps its timeout.
//!
//! When there are too many, whoever has the most gives up the one that has been idle longest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use opcua::crypto::random;
use opcua::types::{ByteString, NodeId, StatusCode};

use crate::quotas::REFERENCES;
use crate::transport::{Application, Result, require};
use crate::users::User;

/// A session outlives its connection by up to [`LONGEST_TIMEOUT`], and an idle one is small.
pub const MOST_SESSIONS: usize = 1024;
pub const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The least that the standard allows for a session.
pub const NONCE_BYTES: usize = 32;

/// By their secret token.
#[derive(Default)]
pub struct Sessions {
    entries: HashMap<NodeId, Entry>,
    created: u64,
}

/// A session that has been activated.
#[derive(Clone)]
pub struct Session {
    pub id: u64,
    /// Nobody, if it is anonymous.
    pub user: Option<Arc<User>>,
}

/// A connection, as its sessions see it.
pub struct Origin {
    pub channel: u32,
    pub application: Option<Application>,
}

struct Entry {
    /// Until it is activated, its user is that of the connection that made it.
    session: Session,
    is_active: bool,
    origin: Origin,
    /// What the client must sign to activate it next.
    nonce: ByteString,
    used: Instant,
    references_kept: usize,
}

impl Sessions {
    /// Gives the new session's nonce.
    pub fn create(
        &mut self,
        token: NodeId,
        origin: Origin,
        maker: Option<Arc<User>>,
        now: Instant,
    ) -> ByteString {
        self.created += 1;
        let (session, nonce) =
            (Session { id: self.created, user: maker }, random::byte_string(NONCE_BYTES));
        let entry = Entry {
            session,
            is_active: false,
            origin,
            nonce: nonce.clone(),
            used: now,
            references_kept: 0,
        };
        self.entries.insert(token, entry);
        nonce
    }

    /// Forgets a session if there is no room for another, and gives its token.
    pub fn make_room(&mut self, now: Instant) -> Option<NodeId> {
        (self.entries.len() >= MOST_SESSIONS).then_some(())?;
        let mut counts = HashMap::<_, usize>::new();
        for entry in self.entries.values() {
            *counts.entry(entry.owner()).or_default() += 1;
        }
        let claim =
            |entry: &Entry| (entry.has_lapsed(now), counts[&entry.owner()], now - entry.used);
        let token = self.entries.iter().max_by_key(|(_, entry)| claim(entry))?.0.clone();
        self.entries.remove(&token).map(|_| token)
    }

    /// What a connection must sign to activate a session, if it may. Only one that is active may move.
    pub fn challenge(&self, token: &NodeId, origin: &Origin) -> Result<ByteString> {
        let entry = self.entries.get(token).ok_or(StatusCode::BadSessionIdInvalid)?;
        require(
            entry.origin.application == origin.application,
            StatusCode::BadSecurityChecksFailed,
        )?;
        let may_be_here = entry.is_active || entry.origin.channel == origin.channel;
        require(may_be_here, StatusCode::BadSecureChannelIdInvalid)?;
        Ok(entry.nonce.clone())
    }

    /// Gives the session as it was and as it is, and its next nonce.
    pub fn activate(
        &mut self,
        token: &NodeId,
        origin: Origin,
        user: Option<Arc<User>>,
        now: Instant,
    ) -> Result<([Session; 2], ByteString)> {
        let entry = self.entries.get_mut(token).ok_or(StatusCode::BadSessionIdInvalid)?;
        let before = entry.session.clone();
        (entry.session.user, entry.is_active, entry.origin, entry.used) = (user, true, origin, now);
        entry.nonce = random::byte_string(NONCE_BYTES);
        Ok(([before, entry.session.clone()], entry.nonce.clone()))
    }

    /// The session of a request that came on `channel`.
    pub fn find(&mut self, token: &NodeId, channel: u32, now: Instant) -> Result<Session> {
        let entry = self.entries.get_mut(token).ok_or(StatusCode::BadSessionIdInvalid)?;
        require(entry.is_active, StatusCode::BadSessionNotActivated)?;
        require(entry.origin.channel == channel, StatusCode::BadSecureChannelIdInvalid)?;
        let is_revoked = entry.session.user.as_ref().is_some_and(|user| user.is_revoked());
        require(!is_revoked, StatusCode::BadUserAccessDenied)?;
        entry.used = now;
        Ok(entry.session.clone())
    }

    pub fn close(&mut self, token: &NodeId, channel: u32) -> Result<Session> {
        let entry = self.entries.get(token).ok_or(StatusCode::BadSessionIdInvalid)?;
        require(entry.origin.channel == channel, StatusCode::BadSecureChannelIdInvalid)?;
        let session = entry.session.clone();
        self.entries.remove(token);
        Ok(session)
    }

    /// Counts references that a Browse leaves for BrowseNext, for as long as its session lasts.
    /// Forgets the sessions that must give way for them, and gives their tokens.
    pub fn keep_references(
        &mut self,
        token: &NodeId,
        count: usize,
        now: Instant,
    ) -> Result<Vec<NodeId>> {
        let asker = if count > 0 { self.entries.get(token) } else { None };
        let Some(user) = asker.map(Entry::owner) else { return Ok(Vec::new()) };
        let live = self.entries.iter().filter(|(_, entry)| !entry.has_lapsed(now));
        let (tokens, mut kept): (Vec<_>, Vec<_>) =
            live.map(|(token, entry)| (token, (entry.owner(), entry.references_kept))).unzip();
        kept.push((user, count));
        let mut surplus = Vec::new();
        // Anybody can be anonymous, so that ends no token's session.
        while let Some(at) = user.and_then(|_| REFERENCES.who_gives_way(user, &kept)) {
            kept[at].1 = 0;
            surplus.push(tokens[at].clone());
        }
        require(REFERENCES.allows(user, &kept), StatusCode::BadNoContinuationPoints)?;
        self.entries.retain(|token, _| !surplus.contains(token));
        self.entries.entry(token.clone()).and_modify(|entry| entry.references_kept += count);
        Ok(surplus)
    }
}

impl Entry {
    fn owner(&self) -> Option<*const User> {
        self.session.user.as_ref().map(Arc::as_ptr)
    }

    fn has_lapsed(&self, now: Instant) -> bool {
        now - self.used > LONGEST_TIMEOUT
    }
}
