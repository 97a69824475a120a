//! Who a session is. The password is a bearer token, and the user name is not looked at.
//!
//! All that is asked of the copy for a session is asked with that token, so the copy decides.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use baton_adapter::{Adapter, lock, ticks};
use baton_api::binding::BoundToken;
use baton_api::client::{CopyClient, Error as CopyError};
use baton_api::{Identity, Role};
use opcua::crypto::SecurityPolicy;
use opcua::server::ServerEndpoint;
use opcua::server::authenticator::{AuthManager, Password, UserToken};
use opcua::types::{
    Error, ExtensionObject, StatusCode, UserNameIdentityToken, UserTokenPolicy, UserTokenType,
};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::TICK;
use crate::connections::Connections;
use crate::shares::{Share, Shares};
use crate::transport::{self, require};
use crate::values::status_of_error;

/// The names under which the library knows the two ways to sign in.
const PASSWORD_POLICY: &str = "userpass_none";
pub const ANONYMOUS_POLICY: &str = "anonymous";
/// How often the copy is asked whether each token still holds.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// With a token that is over its rate. Clients seldom wait longer than five seconds.
const PATIENCE: Duration = Duration::from_secs(3);
/// Of one token, at the copy. Each takes a connection, of which a token may have only so many.
const CALLS_AT_ONCE: usize = 16;
const WRITES_AT_ONCE: usize = 64;

pub struct Users {
    adapter: Arc<Adapter>,
    connections: Arc<Connections>,
    by_token: Mutex<HashMap<String, Arc<User>>>,
    shares: Arc<Shares>,
}

/// Someone whose token the copy has accepted.
pub struct User {
    /// For showing what it may write. Whether it may is for the copy to say.
    pub role: Role,
    pub copy: CopyClient,
    calls: Semaphore,
    /// Apart from the other calls, so that no stop waits behind reads. A write that finds no place soon goes without.
    pub writes: Semaphore,
    pub share: Arc<Share>,
    is_revoked: AtomicBool,
}

/// The ways to sign in. A password needs no encryption of its own, since the channel has it.
pub fn policies(allows_anonymous: bool) -> Vec<UserTokenPolicy> {
    let policy = |id: &str, token_type| UserTokenPolicy {
        policy_id: id.into(),
        token_type,
        security_policy_uri: SecurityPolicy::None.to_uri().into(),
        ..Default::default()
    };
    let anonymous = allows_anonymous.then(|| policy(ANONYMOUS_POLICY, UserTokenType::Anonymous));
    [policy(PASSWORD_POLICY, UserTokenType::UserName)].into_iter().chain(anonymous).collect()
}

/// The library would let anyone in anonymously, since it cannot tell our endpoints apart.
pub fn check_identity(identity: &ExtensionObject, allows_anonymous: bool) -> transport::Result<()> {
    let has_password = identity.inner_is::<UserNameIdentityToken>();
    require(has_password || allows_anonymous, StatusCode::BadIdentityTokenRejected)
}

/// Whether two sessions have one token, or are both anonymous.
pub fn are_same(one: &Option<Arc<User>>, other: &Option<Arc<User>>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

impl User {
    pub fn new(role: Role, copy: CopyClient, share: Arc<Share>) -> Self {
        let [calls, writes] = [CALLS_AT_ONCE, WRITES_AT_ONCE].map(Semaphore::new);
        Self { role, copy, calls, writes, share, is_revoked: AtomicBool::new(false) }
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    /// Repeats for a while a call that the token's rate turns away. OPC UA clients would not.
    pub async fn patiently<T, F>(&self, call: impl Fn() -> F) -> Result<T, CopyError>
    where
        F: Future<Output = Result<T, CopyError>>,
    {
        let deadline = Instant::now() + PATIENCE;
        let _turn = self.calls.acquire().await;
        loop {
            match call().await {
                Err(error) if error.is_busy() && Instant::now() < deadline => sleep(TICK).await,
                answer => return answer,
            }
        }
    }
}

impl Users {
    pub fn new(adapter: Arc<Adapter>, connections: Arc<Connections>) -> Self {
        Self { adapter, connections, by_token: Mutex::default(), shares: Arc::default() }
    }

    /// Whoever the library knows by `token`, which must still hold. Nobody, if it is anonymous.
    pub fn of(&self, token: &UserToken) -> Result<Option<Arc<User>>, StatusCode> {
        let user = lock(&self.by_token).get(&token.0).cloned();
        require(user.is_some() || token.is_anonymous(), StatusCode::BadUserAccessDenied)
            .map(|()| user)
    }

    /// Forgets the tokens that have been revoked, and closes their connections.
    pub async fn keep_checking(&self) {
        let mut ticks = ticks(CHECK_EVERY);
        loop {
            ticks.tick().await;
            let users = lock(&self.by_token).clone();
            for (token, user) in users {
                let answer = user.copy.get::<Identity>("/v1/me").await;
                if matches!(answer, Err(CopyError::Refused { status: 401, .. })) {
                    lock(&self.by_token).remove(&token);
                    user.is_revoked.store(true, Ordering::Relaxed);
                    self.connections.turn_out(&user);
                }
            }
        }
    }
}

#[async_trait]
impl AuthManager for Users {
    async fn authenticate_anonymous_token(&self, _: &ServerEndpoint) -> Result<(), Error> {
        Ok(())
    }

    async fn authenticate_username_identity_token(
        &self,
        _: &ServerEndpoint,
        _name: &str,
        password: &Password,
    ) -> Result<UserToken, Error> {
        let (token, refusal) =
            (password.get(), |status| Error::new(status, "the token is refused"));
        let fits_a_header = token.bytes().all(|byte| byte.is_ascii_graphic());
        // A bound token has any number of spellings, and each would get a user's shares.
        let is_whole = BoundToken::parse(token).is_none();
        require(fits_a_header && is_whole, StatusCode::BadUserAccessDenied).map_err(refusal)?;
        if !lock(&self.by_token).contains_key(token) {
            let copy = self.adapter.copy_for(token);
            let identity = copy.get::<Identity>("/v1/me").await;
            let role = identity.map_err(|error| refusal(status_of_error(&error)))?.role;
            let user = Arc::new(User::new(role, copy, self.shares.add()));
            lock(&self.by_token).entry(token.into()).or_insert(user);
        }
        Ok(UserToken(token.into()))
    }

    fn user_token_policies(&self, _: &ServerEndpoint) -> Vec<UserTokenPolicy> {
        policies(true)
    }
}
