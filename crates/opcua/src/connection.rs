//! One client's connection: its secure channel on one side, and the library on the other.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_adapter::ticks;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::server::ServerHandle;
use opcua::types::{RequestHeader, ServiceFault, StatusCode, UnregisterNodesRequest};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Interval, timeout, timeout_at};

use crate::TICK;
use crate::connections::Place;
use crate::handshake::Handshake;
use crate::lateness::{ClientClock, Upload};
use crate::library::Library;
use crate::nodes::Nodes;
use crate::socket::Socket;
use crate::transport::chunk::{self, Hello, Message};
use crate::transport::{Channel, Result, messages, require};
use crate::users::{User, Users};
use crate::writes::{self, Writer};

const TIME_FOR_HELLO: Duration = Duration::from_secs(30);
/// For our last words to reach a client.
const PARTING: Duration = Duration::from_secs(1);

/// What all connections are served by.
pub struct Services {
    pub handshake: Handshake,
    pub nodes: Arc<Nodes>,
    pub users: Arc<Users>,
    pub library: ServerHandle,
}

struct Connection<'a> {
    client: &'a mut Socket,
    place: &'a Place,
    services: &'a Services,
    hello: Hello,
    channel: Channel,
    /// From the first call about a session.
    library: Option<Library>,
    ticks: Interval,
    clock: ClientClock,
    /// The request that has yet to end.
    upload: Option<Upload>,
    /// The requests that wait for the copy. They end with the connection, and the copy sees that.
    waiting: JoinSet<(Caller, Result<ResponseMessage>)>,
}

/// What pairs a response with its request.
#[derive(Clone, Copy)]
struct Caller {
    request_id: u32,
    handle: u32,
}

pub async fn serve(client: TcpStream, place: &Place, services: &Services) {
    let mut client = Socket::new(client);
    let Err(status) = converse(&mut client, place, services).await;
    if status != StatusCode::BadConnectionClosed {
        drop(timeout(PARTING, client.send(&chunk::error(status))).await);
    }
}

async fn converse(client: &mut Socket, place: &Place, services: &Services) -> Result<Infallible> {
    let first = timeout(TIME_FOR_HELLO, client.next_chunk()).await;
    let (first, _) = first.or(Err(StatusCode::BadTimeout))??;
    require_brevity(&first, false)?;
    let hello = Hello::read(&first)?;
    client.send(&hello.acknowledge()).await?;
    let mut connection = Connection {
        client,
        place,
        services,
        hello,
        channel: Channel::new(place.channel_id(), hello, Instant::now()),
        library: None,
        ticks: ticks(TICK),
        clock: ClientClock::default(),
        upload: None,
        waiting: JoinSet::new(),
    };
    loop {
        let deadline = connection.channel.deadline().into();
        timeout_at(deadline, connection.turn()).await.or(Err(StatusCode::BadTimeout))??;
    }
}

/// A stranger's request is one chunk, so strangers cannot make us keep megabytes.
fn require_brevity(chunk: &[u8], is_known: bool) -> Result<()> {
    require(is_known || chunk[3] != b'C', StatusCode::BadRequestTooLarge)
}

impl Connection<'_> {
    async fn turn(&mut self) -> Result<()> {
        let response = async {
            match &mut self.library {
                Some(library) => library.next().await,
                None => pending().await,
            }
        };
        tokio::select! {
            chunk = self.client.next_chunk() => {
                let (chunk, came) = chunk?;
                self.handle_chunk(chunk.into(), came).await
            }
            Some(Ok((caller, answer))) = self.waiting.join_next() => self.reply(caller, answer).await,
            _ = self.ticks.tick() => {
                self.client.look();
                Ok(())
            }
            response = response => self.send(&response?).await,
        }
    }

    async fn handle_chunk(&mut self, chunk: Vec<u8>, came: Instant) -> Result<()> {
        let is_known = self.place.is_known();
        require_brevity(&chunk, is_known)?;
        if !is_known {
            self.place.wait_as_a_stranger().await;
        }
        match &chunk[..3] {
            b"OPN" => self.open(chunk, is_known).await,
            b"CLO" => Err(StatusCode::BadConnectionClosed),
            _ => {
                let request = self.channel.handle_chunk(&chunk)?;
                let has_room = self.place.keep_unfinished(self.channel.unfinished());
                require(has_room, StatusCode::BadTcpNotEnoughResources)?;
                let upload = Upload::with_chunk(self.upload, came, Instant::now());
                self.upload = (self.channel.unfinished() > 0).then_some(upload);
                let Some(request) = request else { return Ok(()) };
                self.handle_request(request, upload).await
            }
        }
    }

    async fn open(&mut self, chunk: Vec<u8>, is_known: bool) -> Result<()> {
        let opening =
            self.services.handshake.with_key(is_known, move |key| key.open(&chunk)).await?;
        let answer = self.channel.handle_opening(Instant::now(), opening)?;
        let (peer, id) = (self.channel.peer().cloned(), self.place.channel_id());
        let seal = self
            .services
            .handshake
            .with_key(is_known, move |key| key.seal(peer.as_ref(), id, &answer));
        self.client.send(&seal.await?).await
    }

    async fn handle_request(&mut self, message: Message, upload: Upload) -> Result<()> {
        let header = messages::header_of(&message.body)?;
        let caller = Caller { request_id: message.request_id, handle: header.request_handle };
        let sent = upload.sent(&mut self.clock, header.timestamp);
        match self.answer(caller, &message, sent).await.transpose() {
            None => Ok(()),
            Some(Err(StatusCode::BadConnectionClosed)) => Err(StatusCode::BadConnectionClosed),
            Some(answer) => self.reply(caller, answer).await,
        }
    }

    /// Gives nothing for a request that will be answered later.
    async fn answer(
        &mut self,
        caller: Caller,
        message: &Message,
        sent: Option<Instant>,
    ) -> Result<Option<ResponseMessage>> {
        let (handshake, peer) = (&self.services.handshake, self.channel.peer().cloned());
        let (request_id, is_known) = (caller.request_id, self.place.is_known());
        let ask = async |request| self.ask(request_id, request).await;
        Ok(Some(match messages::decode(&message.body)? {
            RequestMessage::GetEndpoints(request) => handshake.get_endpoints(&request),
            RequestMessage::FindServers(request) => handshake.find_servers(&request),
            RequestMessage::CreateSession(request) => {
                handshake.create_session(peer, is_known, *request, ask).await?
            }
            RequestMessage::ActivateSession(request) => {
                handshake.activate_session(peer, *request, ask).await?
            }
            RequestMessage::Write(request) => {
                let user = self.user_of(request_id, &request.request_header).await?;
                let (nodes, from) = (self.services.nodes.clone(), self.place.from);
                self.waiting.spawn(async move {
                    let writer = Writer { user: &user, from, since: sent };
                    (caller, writes::write(&nodes.tree, writer, *request).await.map(Into::into))
                });
                return Ok(None);
            }
            RequestMessage::OpenSecureChannel(_) | RequestMessage::CloseSecureChannel(_) => {
                return Err(StatusCode::BadServiceUnsupported);
            }
            _ => {
                self.library.as_mut().ok_or(StatusCode::BadSessionIdInvalid)?.send(message).await?;
                return Ok(None);
            }
        }))
    }

    /// Whose session a request belongs to. The library keeps the sessions, so it is given a request
    /// with nothing to do: it checks the session, and counts it as used.
    async fn user_of(&mut self, request_id: u32, header: &RequestHeader) -> Result<Arc<User>> {
        let empty = UnregisterNodesRequest { request_header: header.clone(), ..Default::default() };
        let verdict = self.ask(request_id, empty.into()).await?.response_header().service_result;
        require(verdict == StatusCode::BadNothingToDo, verdict)?;
        let sessions = self.services.library.session_manager().read();
        let session = sessions.find_by_token(&header.authentication_token);
        let token = session.and_then(|session| session.read().user_token().cloned());
        self.services.users.of(&token.ok_or(StatusCode::BadSessionIdInvalid)?)
    }

    /// Puts a request to the library and waits for its answer, passing on those to earlier requests.
    async fn ask(&mut self, request_id: u32, request: RequestMessage) -> Result<ResponseMessage> {
        let library = match self.library.take() {
            Some(library) => library,
            None => Library::connect(&self.services.handshake.upstream, self.hello).await?,
        };
        self.place.note_library_channel(library.channel);
        let library = self.library.insert(library);
        library.send(&Message { request_id, body: messages::encode(&request)? }).await?;
        loop {
            let response = library.next().await?;
            if response.request_id == request_id {
                return messages::decode(&response.body);
            }
            self.client.send(&self.channel.send(Instant::now(), &response)?).await?;
        }
    }

    async fn reply(&mut self, caller: Caller, answer: Result<ResponseMessage>) -> Result<()> {
        let response = answer.unwrap_or_else(|why| ServiceFault::new(caller.handle, why).into());
        let body = messages::encode(&response)?;
        self.send(&Message { request_id: caller.request_id, body }).await
    }

    async fn send(&mut self, response: &Message) -> Result<()> {
        self.client.send(&self.channel.send(Instant::now(), response)?).await
    }
}
