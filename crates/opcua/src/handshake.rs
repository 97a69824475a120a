//! What a client may ask before it has signed in: our endpoints, and a session (part 4, 5.4 and 5.6).
//!
//! The library sees only channels in the clear. So all that ties a session to an application and
//! its key is checked here, and the library is left to know the session's user.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use baton_adapter::{Adapter, lock};
use baton_model::OpcUa;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::crypto::{create_signature_data, random, verify_signature_data};
use opcua::server::ServerHandle;
use opcua::types::{
    ActivateSessionRequest, ByteString, CreateSessionRequest, EndpointDescription,
    FindServersRequest, FindServersResponse, GetEndpointsRequest, GetEndpointsResponse, NodeId,
    ResponseHeader, SignatureData, StatusCode, UAString,
};
use tokio::sync::Semaphore;

use crate::alarms::Alarms;
use crate::certificates::Certificates;
use crate::library::Upstream;
use crate::settings::{self, MOST_SESSIONS};
use crate::transport::{Identity, Peer, Result, leaf_of, require};
use crate::{redundancy, users};

/// The least that the standard allows for a session.
const NONCE_BYTES: usize = 32;

pub struct Handshake {
    pub upstream: Upstream,
    pub alarms: Arc<Alarms>,
    adapter: Arc<Adapter>,
    config: OpcUa,
    certificates: Arc<Certificates>,
    library: ServerHandle,
    /// By their secret token.
    sessions: Mutex<HashMap<NodeId, Session>>,
    /// Turns at RSA, one at a time for strangers and one for known users. So strangers can keep one
    /// core busy, but neither the thread that serves nor a signed-in client's renewal waits for them.
    turns: [Arc<Semaphore>; 2],
}

#[derive(Clone)]
struct Session {
    peer: Option<Peer>,
    /// What the client must sign to activate it next.
    nonce: ByteString,
}

impl Handshake {
    pub fn new(
        adapter: Arc<Adapter>,
        config: OpcUa,
        certificates: Certificates,
        upstream: Upstream,
        library: ServerHandle,
        alarms: Arc<Alarms>,
    ) -> Self {
        let (certificates, turns) =
            (Arc::new(certificates), [1, 1].map(Semaphore::new).map(Arc::new));
        Self {
            upstream,
            alarms,
            adapter,
            config,
            certificates,
            library,
            sessions: Mutex::default(),
            turns,
        }
    }

    /// Does slow work on another thread. The turn lasts until it is done, even if its client has gone.
    pub async fn with_key<T: Send + 'static>(
        &self,
        is_known: bool,
        work: impl FnOnce(&Identity) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.turns[usize::from(is_known)].clone().acquire_owned().await;
        let certificates = self.certificates.clone();
        let done =
            tokio::task::spawn_blocking(move || (work(&certificates.identity), drop(turn)).0);
        done.await.or(Err(StatusCode::BadShutdown))?
    }

    pub fn get_endpoints(&self, request: &GetEndpointsRequest) -> ResponseMessage {
        let mut endpoints = self.endpoints(&request.endpoint_url);
        endpoints.retain(|ours| is_wanted(&request.profile_uris, &ours.transport_profile_uri));
        let response_header = ResponseHeader::new_good(&request.request_header);
        GetEndpointsResponse { response_header, endpoints: Some(endpoints) }.into()
    }

    pub fn find_servers(&self, request: &FindServersRequest) -> ResponseMessage {
        let mut servers = vec![settings::application(&self.adapter.settings, self.config)];
        servers.retain(|ours| is_wanted(&request.server_uris, &ours.application_uri));
        let response_header = ResponseHeader::new_good(&request.request_header);
        FindServersResponse { response_header, servers: Some(servers) }.into()
    }

    pub async fn create_session(
        &self,
        peer: Option<Peer>,
        is_known: bool,
        mut request: CreateSessionRequest,
        ask: impl AsyncFnOnce(RequestMessage) -> Result<ResponseMessage>,
    ) -> Result<ResponseMessage> {
        let is_allowed = peer.is_some() || settings::has_plain_endpoint(self.config);
        require(is_allowed, StatusCode::BadSecurityModeRejected)?;
        let signature = match peer.clone() {
            Some(peer) => self.vet(peer, is_known, &request).await?,
            None => SignatureData::null(),
        };
        let url = std::mem::replace(&mut request.endpoint_url, self.upstream.url().into());
        let mut response = ask(request.into()).await?;
        if let ResponseMessage::CreateSession(created) = &mut response {
            created.server_signature = signature;
            created.server_certificate = self.certificates.identity.certificate.as_byte_string();
            created.server_endpoints = Some(self.endpoints(&url));
            created.server_nonce = self.challenge(created.authentication_token.clone(), peer);
        }
        Ok(response)
    }

    pub async fn activate_session(
        &self,
        peer: Option<Peer>,
        mut request: ActivateSessionRequest,
        ask: impl AsyncFnOnce(RequestMessage) -> Result<ResponseMessage>,
    ) -> Result<ResponseMessage> {
        let token = request.request_header.authentication_token.clone();
        let session = lock(&self.sessions).get(&token).cloned();
        let session = session.ok_or(StatusCode::BadSessionIdInvalid)?;
        let is_same = Peer::is_same(session.peer.as_ref(), peer.as_ref());
        require(is_same, StatusCode::BadSecurityChecksFailed)?;
        if let Some(Peer { policy, certificate, .. }) = &peer {
            let (ours, nonce) = (&self.certificates.identity.certificate, session.nonce.as_ref());
            verify_signature_data(&request.client_signature, *policy, certificate, ours, nonce)
                .or(Err(StatusCode::BadApplicationSignatureInvalid))?;
        }
        users::check_identity(&request.user_identity_token, peer.is_none())?;
        request.user_token_signature = SignatureData::null();
        let mut response = ask(request.into()).await?;
        if let ResponseMessage::ActivateSession(activated) = &mut response {
            activated.server_nonce = self.challenge(token, peer);
            // A client that has just moved here reads the level next, and chooses by it.
            redundancy::show_level(&self.library, self.adapter.fresh_copy_state().await);
        }
        Ok(response)
    }

    /// Decides whether to trust the channel's application, and then shows it that we have our key.
    async fn vet(
        &self,
        peer: Peer,
        is_known: bool,
        request: &CreateSessionRequest,
    ) -> Result<SignatureData> {
        let (theirs, nonce) = (peer.certificate.as_byte_string(), request.client_nonce.clone());
        let is_same = leaf_of(request.client_certificate.as_ref()) == theirs.as_ref();
        require(is_same, StatusCode::BadSecurityChecksFailed)?;
        require(nonce.len() >= NONCE_BYTES, StatusCode::BadNonceInvalid)?;
        let certificates = self.certificates.clone();
        let vet = move |identity: &Identity| {
            certificates.vet(&peer)?;
            Ok(create_signature_data(&identity.key, peer.policy, &theirs, &nonce)?)
        };
        self.with_key(is_known, vet).await
    }

    /// Gives a session its next nonce. The library does not say when one ends, so it is asked.
    fn challenge(&self, token: NodeId, peer: Option<Peer>) -> ByteString {
        let (mut sessions, nonce) = (lock(&self.sessions), random::byte_string(NONCE_BYTES));
        if sessions.len() >= 2 * MOST_SESSIONS {
            let living = self.library.session_manager().read();
            sessions.retain(|token, _| living.find_by_token(token).is_some());
        }
        sessions.insert(token, Session { peer, nonce: nonce.clone() });
        nonce
    }

    /// Under the very URL that the client used, since some look for it letter by letter.
    fn endpoints(&self, asked: &UAString) -> Vec<EndpointDescription> {
        let is_ours = asked.as_ref().starts_with("opc.tcp://");
        let common = EndpointDescription {
            endpoint_url: if is_ours { asked.clone() } else { self.config.url().into() },
            server: settings::application(&self.adapter.settings, self.config),
            server_certificate: self.certificates.identity.certificate.as_byte_string(),
            ..Default::default()
        };
        settings::endpoints(self.config, &common).collect()
    }
}

/// An empty filter lets everything through.
fn is_wanted(filter: &Option<Vec<UAString>>, ours: &UAString) -> bool {
    filter.as_ref().is_none_or(|wanted| wanted.is_empty() || wanted.contains(ours))
}
