//! What a client may ask before it has signed in: our endpoints, and a session (part 4, 5.4 and 5.6).
//!
//! The library sees only channels in the clear. So all that ties a session to an application and
//! its key is checked here, and the library is left to know the session's user.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use baton_adapter::{Adapter, lock};
use baton_model::OpcUa;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::crypto::verify_signature_data;
use opcua::server::ServerHandle;
use opcua::types::{
    ActivateSessionRequest, AnonymousIdentityToken, ApplicationDescription, CloseSessionRequest,
    CreateSessionRequest, EndpointDescription, ExtensionObject, FindServersRequest,
    FindServersResponse, GetEndpointsRequest, GetEndpointsResponse, NodeId, RequestHeader,
    ResponseHeader, SignatureData, StatusCode, UAString, UserNameIdentityToken,
};
use tokio::sync::Semaphore;

use crate::certificates::Certificates;
use crate::connections::Place;
use crate::library::Upstream;
use crate::sessions::{NONCE_BYTES, Origin, Session, Sessions};
use crate::transport::{Identity, Peer, Result, leaf_of, require};
use crate::users::{self, ANONYMOUS_POLICY, User, Users};
use crate::{redundancy, settings};

pub struct Handshake {
    pub upstream: Upstream,
    adapter: Arc<Adapter>,
    config: OpcUa,
    certificates: Arc<Certificates>,
    library: ServerHandle,
    users: Arc<Users>,
    pub sessions: Mutex<Sessions>,
    /// Turns at RSA, one at a time for strangers and one for known users. So strangers can keep one
    /// core busy, but neither the thread that serves nor a signed-in client's renewal waits for them.
    turns: [Arc<Semaphore>; 2],
}

/// The connection on which a request came.
pub struct Client<'a> {
    pub place: &'a Place,
    pub peer: Option<Peer>,
}

/// The library, on the client's own connection to it.
pub trait Ask {
    fn ask(
        &mut self,
        request: RequestMessage,
    ) -> impl Future<Output = Result<ResponseMessage>> + Send;
}

impl Handshake {
    pub fn new(
        adapter: Arc<Adapter>,
        config: OpcUa,
        certificates: Certificates,
        upstream: Upstream,
        library: ServerHandle,
        users: Arc<Users>,
    ) -> Self {
        let (certificates, turns) =
            (Arc::new(certificates), [1, 1].map(Semaphore::new).map(Arc::new));
        let sessions = Mutex::default();
        Self { upstream, adapter, config, certificates, library, users, sessions, turns }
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
        let mut servers = settings::applications(&self.adapter.present_settings());
        if let Some((ours, url)) = servers.first_mut().zip(url_in(&request.endpoint_url)) {
            put_first(ours, url);
        }
        servers.retain(|ours| is_wanted(&request.server_uris, &ours.application_uri));
        let response_header = ResponseHeader::new_good(&request.request_header);
        FindServersResponse { response_header, servers: Some(servers) }.into()
    }

    /// The library is told nothing that it would keep, such as the client's description.
    pub async fn create_session(
        &self,
        client: Client<'_>,
        request: CreateSessionRequest,
        library: &mut impl Ask,
    ) -> Result<ResponseMessage> {
        let is_allowed = client.peer.is_some() || settings::has_plain_endpoint(self.config);
        require(is_allowed, StatusCode::BadSecurityModeRejected)?;
        let signature = match client.peer.clone() {
            Some(peer) => self.vet(peer, client.place.is_known(), &request).await?,
            None => SignatureData::null(),
        };
        let bare = CreateSessionRequest {
            request_header: request.request_header,
            endpoint_url: self.upstream.url().into(),
            requested_session_timeout: request.requested_session_timeout,
            ..Default::default()
        };
        let mut created = match library.ask(bare.into()).await? {
            ResponseMessage::CreateSession(created) => created,
            refusal => return Ok(refusal),
        };
        let token = created.authentication_token.clone();
        library.ask(closable(&token).into()).await?;
        let surplus = lock(&self.sessions).make_room(Instant::now());
        created.server_nonce = lock(&self.sessions).create(
            token,
            client.origin(),
            client.place.user(),
            Instant::now(),
        );
        if let Some(surplus) = surplus {
            let request_header = header(&surplus);
            library
                .ask(CloseSessionRequest { request_header, delete_subscriptions: false }.into())
                .await?;
        }
        created.server_signature = signature;
        created.server_certificate = self.certificates.identity.certificate.as_byte_string();
        created.server_endpoints = Some(self.endpoints(&request.endpoint_url));
        Ok(ResponseMessage::CreateSession(created))
    }

    /// Gives the session as it was and as it is, too.
    pub async fn activate_session(
        &self,
        client: Client<'_>,
        request: ActivateSessionRequest,
        library: &mut impl Ask,
    ) -> Result<([Session; 2], ResponseMessage)> {
        let token = request.request_header.authentication_token.clone();
        let nonce = lock(&self.sessions).challenge(&token, &client.origin())?;
        if let Some(Peer { policy, certificate, .. }) = &client.peer {
            let (signature, ours) =
                (&request.client_signature, &self.certificates.identity.certificate);
            let verify =
                || verify_signature_data(signature, *policy, certificate, ours, nonce.as_ref());
            client
                .place
                .share()
                .spend(verify)
                .or(Err(StatusCode::BadApplicationSignatureInvalid))?;
        }
        users::check_identity(&request.user_identity_token, client.peer.is_none())?;
        let bare = ActivateSessionRequest {
            request_header: request.request_header,
            user_identity_token: without_name(request.user_identity_token),
            ..Default::default()
        };
        let mut activated = match library.ask(bare.into()).await? {
            ResponseMessage::ActivateSession(activated) => activated,
            refusal => return Err(refusal.response_header().service_result),
        };
        // A client that has just moved here reads the level next, and chooses by it.
        redundancy::show_level(&self.library, self.adapter.fresh_copy_state().await);
        let (user, now) = (self.user_of(&token)?, Instant::now());
        let (change, nonce) = lock(&self.sessions).activate(&token, client.origin(), user, now)?;
        activated.server_nonce = nonce;
        Ok((change, ResponseMessage::ActivateSession(activated)))
    }

    fn user_of(&self, token: &NodeId) -> Result<Option<Arc<User>>> {
        let session = self.library.session_manager().read().find_by_token(token);
        let user = session.and_then(|session| session.read().user_token().cloned());
        self.users.of(&user.ok_or(StatusCode::BadSessionIdInvalid)?)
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
            let signature =
                identity.key.sign(peer.policy, &[theirs.as_ref(), nonce.as_ref()].concat())?;
            let algorithm = peer.policy.asymmetric_signature_algorithm().into();
            Ok(SignatureData { algorithm, signature: signature.into() })
        };
        self.with_key(is_known, vet).await
    }

    /// Under the very URL that the client used, since some look for it letter by letter.
    fn endpoints(&self, asked: &UAString) -> Vec<EndpointDescription> {
        let mut common = EndpointDescription {
            endpoint_url: url_in(asked).cloned().unwrap_or_else(|| self.config.url().into()),
            server: settings::application(
                &self.adapter.settings,
                &self.adapter.settings.copy,
                self.config,
            ),
            server_certificate: self.certificates.identity.certificate.as_byte_string(),
            ..Default::default()
        };
        if let Some(url) = url_in(asked) {
            put_first(&mut common.server, url);
        }
        settings::endpoints(self.config, &common).collect()
    }
}

/// The address by which a client has reached us, which may be a forwarded port.
fn url_in(asked: &UAString) -> Option<&UAString> {
    Some(asked).filter(|it| it.as_ref().starts_with("opc.tcp://"))
}

fn put_first(server: &mut ApplicationDescription, url: &UAString) {
    let urls = server.discovery_urls.get_or_insert_default();
    if !urls
        .iter()
        .any(|it| it.as_ref().trim_end_matches('/') == url.as_ref().trim_end_matches('/'))
    {
        urls.insert(0, url.clone());
    }
}

impl Client<'_> {
    fn origin(&self) -> Origin {
        let application = self.peer.as_ref().map(Peer::application);
        Origin { channel: self.place.channel_id(), application }
    }
}

/// For a request of our own to the library, in a client's session.
pub fn header(token: &NodeId) -> RequestHeader {
    RequestHeader { authentication_token: token.clone(), ..Default::default() }
}

/// The library lets another connection close a session only once it is active, so we make it so there.
fn closable(token: &NodeId) -> ActivateSessionRequest {
    let anonymous = AnonymousIdentityToken { policy_id: ANONYMOUS_POLICY.into() };
    let user_identity_token = ExtensionObject::from_message(anonymous);
    ActivateSessionRequest {
        request_header: header(token),
        user_identity_token,
        ..Default::default()
    }
}

/// The library wants some name, and keeps it however long it is.
fn without_name(identity: ExtensionObject) -> ExtensionObject {
    let nameless = identity.inner_as::<UserNameIdentityToken>().map(|named| {
        ExtensionObject::from_message(UserNameIdentityToken {
            user_name: "-".into(),
            ..named.clone()
        })
    });
    nameless.unwrap_or(identity)
}

/// An empty filter lets everything through.
fn is_wanted(filter: &Option<Vec<UAString>>, ours: &UAString) -> bool {
    filter.as_ref().is_none_or(|wanted| wanted.is_empty() || wanted.contains(ours))
}
