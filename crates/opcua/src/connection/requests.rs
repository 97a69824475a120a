//! Who answers each request: the handshake, our own services, or the library.

use std::time::Instant;

use baton_adapter::lock;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::types::{
    ActivateSessionRequest, CloseSessionRequest, PublishRequest, RequestHeader, StatusCode,
    UnregisterNodesRequest,
};
use tokio::sync::OwnedSemaphorePermit;

use super::{Caller, Connection};
use crate::handshake::{self, Ask};
use crate::lateness::Sent;
use crate::library::Library;
use crate::sessions::Session;
use crate::shares::BRIEF_WRITE;
use crate::socket::CLOSED;
use crate::subscriptions::{NewItems, Subscriptions};
use crate::transport::chunk::Message;
use crate::transport::{Result, messages, require};
use crate::weights;
use crate::writes::{self, Writer};

/// A request that the library has yet to answer. It holds its room until the client has the answer.
pub struct Relayed {
    caller: Caller,
    /// If it is a read of these items' first values.
    items: Option<NewItems>,
    room: OwnedSemaphorePermit,
}

/// A request, as it came.
pub struct Request {
    pub caller: Caller,
    pub body: Vec<u8>,
    /// When its client began to wait.
    pub sent: Option<Sent>,
}

pub fn is_brief_write(body: &[u8]) -> bool {
    body.len() <= BRIEF_WRITE && messages::is_write(body)
}

impl Connection<'_> {
    /// Gives nothing for a request that will be answered later.
    pub(super) async fn answer(&mut self, raw: Request) -> Result<Option<ResponseMessage>> {
        let (services, share) = (self.services, self.place.share());
        let client = handshake::Client { place: self.place, peer: self.channel.peer().cloned() };
        let (request, allocations) = share.spend(|| messages::decode_and_count(&raw.body))?;
        let size = weights::of_size(raw.body.len(), allocations);
        let held = share.hold(size)?;
        Ok(Some(match request {
            RequestMessage::GetEndpoints(request) => services.handshake.get_endpoints(&request),
            RequestMessage::FindServers(request) => services.handshake.find_servers(&request),
            RequestMessage::CreateSession(request) => {
                services.handshake.create_session(client, *request, self).await?
            }
            RequestMessage::ActivateSession(request) => self.activate(client, *request).await?,
            RequestMessage::CloseSession(request) => self.close_session(*request).await?,
            RequestMessage::OpenSecureChannel(_) | RequestMessage::CloseSecureChannel(_) => {
                return Err(StatusCode::BadServiceUnsupported);
            }
            RequestMessage::Publish(request) => {
                return self.queue_publish(raw.caller, *request).await.map(|()| None);
            }
            request if Subscriptions::serves(&request) => {
                let session = self.use_session(request.request_header()).await?;
                share.spend(|| {
                    lock(&services.subscriptions).serve(&session, request, Instant::now())
                })?
            }
            request => {
                drop(held);
                return self.begin(raw, request, size).await.map(|()| None);
            }
        }))
    }

    /// Passes on one of the library's answers.
    pub(super) async fn handle_response(&mut self, response: Message) -> Result<()> {
        let Some(Relayed { caller, items, room }) = self.relayed.remove(&response.request_id)
        else {
            return Ok(());
        };
        let Some(items) = items else { return self.send(caller, response.body, Some(room)).await };
        let created = self.place.share().spend(|| match messages::decode(&response.body)? {
            ResponseMessage::Read(read) => {
                let (values, now) = (read.results.unwrap_or_default(), Instant::now());
                Ok(lock(&self.services.subscriptions).finish_items(items, values, now)?.into())
            }
            refusal => Err(refusal.response_header().service_result),
        });
        self.reply_holding(caller, created, Some(room)).await
    }

    /// Sends what the subscriptions have for the Publish requests that wait here.
    pub(super) async fn publish(&mut self) -> Result<()> {
        let (services, channel, share) =
            (self.services, self.place.channel_id(), self.place.share());
        // The other half is for what surrounds the changes.
        let bytes = self.hello.max_message / 2;
        // A client that is slow to take its answers skips values.
        while !self.client.is_backed_up() {
            let now = Instant::now();
            let publish = |token: &_| {
                let session = lock(&services.handshake.sessions).find(token, channel, now)?;
                lock(&services.subscriptions).publish(&session, now, bytes)
            };
            let due = share.spend(|| self.publishes.pop(now, publish));
            let Some((caller, answer)) = due else { return Ok(()) };
            self.reply(caller, answer.map(Into::into)).await?;
        }
        Ok(())
    }

    /// Begins a request that may wait for the copy, if its user has room for it.
    async fn begin(&mut self, raw: Request, request: RequestMessage, size: usize) -> Result<()> {
        let (services, share, now) = (self.services, self.place.share(), Instant::now());
        let (tree, sessions) = (&*services.nodes.tree(), &services.handshake.sessions);
        let (caller, token) = (raw.caller, &request.request_header().authentication_token);
        let session = lock(sessions).find(token, self.place.channel_id(), now)?;
        let weight = share.spend(|| weights::of(&request, size, tree, &services.library))?;
        let room = match is_brief_write(&raw.body) {
            true => share.admit_write(weight.work)?,
            false => share.admit(weight.work)?,
        };
        let surplus = lock(sessions).keep_references(token, weight.references_kept, now)?;
        for token in &surplus {
            let request_header = handshake::header(token);
            self.ask(CloseSessionRequest { request_header, delete_subscriptions: false }.into())
                .await?;
        }
        match request {
            RequestMessage::Write(request) => {
                let user = self.use_session(&request.request_header).await?.user;
                let Some(user) = user else {
                    return self.reply(caller, writes::deny(*request).map(Into::into)).await;
                };
                if raw.sent.is_some_and(|sent| !sent.is_dated) {
                    self.client.await_hang_up().await;
                }
                require(!self.client.has_hung_up(), CLOSED)?;
                let (nodes, from, since) = (services.nodes.clone(), self.place.from, raw.sent);
                let number = self.stream.next_write();
                self.writes.spawn(async move {
                    let writer = Writer { user: &user, from, since, number };
                    (caller, writes::write(&nodes.tree(), writer, *request).await, room)
                });
                Ok(())
            }
            RequestMessage::CreateMonitoredItems(request) => {
                let begin =
                    || lock(&services.subscriptions).begin_items(session, tree, *request, now);
                let (items, read) = share.spend(begin)?;
                let read = messages::encode(&RequestMessage::from(read))?;
                self.relay(&read, Relayed { caller, items: Some(items), room }).await
            }
            _ => self.relay(&raw.body, Relayed { caller, items: None, room }).await,
        }
    }

    async fn activate(
        &mut self,
        client: handshake::Client<'_>,
        request: ActivateSessionRequest,
    ) -> Result<ResponseMessage> {
        let services = self.services;
        let ([before, after], response) =
            services.handshake.activate_session(client, request, self).await?;
        lock(&services.subscriptions).handle_activation(&before, &after, Instant::now());
        if let Some(user) = after.user {
            self.place.recognise(user);
        }
        Ok(response)
    }

    async fn close_session(&mut self, request: CloseSessionRequest) -> Result<ResponseMessage> {
        let (token, channel) =
            (&request.request_header.authentication_token, self.place.channel_id());
        let session = lock(&self.services.handshake.sessions).close(token, channel)?;
        if request.delete_subscriptions {
            lock(&self.services.subscriptions).delete_all(&session);
        }
        self.ask(request.into()).await
    }

    async fn queue_publish(&mut self, caller: Caller, request: PublishRequest) -> Result<()> {
        let (session, now) = (self.use_session(&request.request_header).await?, Instant::now());
        let acknowledge =
            || lock(&self.services.subscriptions).acknowledge(&session, &request, now);
        let acknowledged = self.place.share().spend(acknowledge)?;
        if let Some(surplus) =
            self.publishes.push(caller, request.request_header, acknowledged, now)
        {
            self.reply(surplus, Err(StatusCode::BadTooManyPublishRequests)).await?;
        }
        self.publish().await
    }

    /// The session of a request that we serve ourselves. The library keeps its timeout, so it is
    /// given a request with nothing to do: it checks the session, and counts it as used.
    async fn use_session(&mut self, header: &RequestHeader) -> Result<Session> {
        let (token, channel) = (&header.authentication_token, self.place.channel_id());
        let session =
            lock(&self.services.handshake.sessions).find(token, channel, Instant::now())?;
        let empty = UnregisterNodesRequest::default();
        let request = UnregisterNodesRequest { request_header: handshake::header(token), ..empty };
        let verdict = self.ask(request.into()).await?.response_header().service_result;
        require(verdict == StatusCode::BadNothingToDo, verdict).map(|()| session)
    }

    async fn relay(&mut self, request: &[u8], relayed: Relayed) -> Result<()> {
        let id = self.library().await?.send(request).await?;
        self.relayed.insert(id, relayed);
        Ok(())
    }

    async fn library(&mut self) -> Result<&mut Library> {
        let library = match self.library.take() {
            Some(library) => library,
            None => Library::connect(&self.services.handshake.upstream).await?,
        };
        Ok(self.library.insert(library))
    }
}

impl Ask for Connection<'_> {
    /// Puts a request to the library and waits for its answer, passing on those to earlier requests.
    async fn ask(&mut self, request: RequestMessage) -> Result<ResponseMessage> {
        let id = self.library().await?.send(&messages::encode(&request)?).await?;
        loop {
            let response = self.library().await?.next().await?;
            if response.request_id == id {
                return messages::decode(&response.body);
            }
            self.handle_response(response).await?;
        }
    }
}
