//! Who a session is. The password is a bearer token, and the user name is not looked at.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use async_trait::async_trait;
use opcua::server::authenticator::{
    AuthManager, Password, UserToken, user_pass_security_policy_id,
};
use opcua::server::node_manager::RequestContext;
use opcua::server::{ANONYMOUS_USER_TOKEN_ID, ServerEndpoint};
use opcua::types::{Error, StatusCode, UserTokenPolicy, UserTokenType};

use super::{Porch, RemoteService};
use crate::access::Caller;

/// For a connection that did not come through the porch, and so is from this host.
const THIS_HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

#[derive(Clone)]
pub struct Users {
    service: RemoteService,
    porch: Arc<Porch>,
}

impl Users {
    pub fn new(service: RemoteService, porch: Arc<Porch>) -> Self {
        Self { service, porch }
    }

    /// Tells the porch whose connection this is.
    pub fn welcome(&self, context: &RequestContext) {
        if let Some(caller) = self.caller(context) {
            self.porch.recognise(channel(context), context.session_id, caller);
        }
    }

    /// Whoever sent a request about so many points, if it has a token and is within its rate.
    pub fn admit(&self, context: &RequestContext, points: usize) -> Result<Caller, StatusCode> {
        let caller = self.caller(context).ok_or(StatusCode::BadUserAccessDenied)?;
        if !caller.admit(16 * points) {
            return Err(StatusCode::BadServerTooBusy);
        }
        Ok(caller)
    }

    /// The token is looked up at each request, so revoking it ends what a session may do.
    pub fn caller(&self, context: &RequestContext) -> Option<Caller> {
        let from = self.porch.address_of(channel(context)).unwrap_or(THIS_HOST);
        let token = Some(&context.token).filter(|token| !token.is_anonymous())?;
        self.service.access().authenticate(&token.0, from)
    }
}

#[async_trait]
impl AuthManager for Users {
    async fn authenticate_anonymous_token(&self, endpoint: &ServerEndpoint) -> Result<(), Error> {
        let refusal = || Error::new(StatusCode::BadIdentityTokenRejected, "a token is needed");
        self.supports_anonymous(endpoint).then_some(()).ok_or_else(refusal)
    }

    async fn authenticate_username_identity_token(
        &self,
        _: &ServerEndpoint,
        _name: &str,
        password: &Password,
    ) -> Result<UserToken, Error> {
        match self.service.access().authenticate(password.get(), THIS_HOST) {
            Some(_) => Ok(UserToken(password.get().into())),
            None => Err(Error::new(StatusCode::BadUserAccessDenied, "the token is wrong")),
        }
    }

    fn user_token_policies(&self, endpoint: &ServerEndpoint) -> Vec<UserTokenPolicy> {
        let policy =
            |policy_id, token_type| UserTokenPolicy { policy_id, token_type, ..Default::default() };
        let mut policies =
            vec![policy(user_pass_security_policy_id(endpoint), UserTokenType::UserName)];
        if endpoint.user_token_ids.contains(ANONYMOUS_USER_TOKEN_ID) {
            policies.push(policy("anonymous".into(), UserTokenType::Anonymous));
        }
        policies
    }
}

fn channel(context: &RequestContext) -> u32 {
    context.session.read().secure_channel_id()
}
