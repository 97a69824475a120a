//! One client's connection: its secure channel on one side, and the library on the other.

use std::convert::Infallible;
use std::future::pending;
use std::time::{Duration, Instant};

use opcua::core::{RequestMessage, ResponseMessage};
use opcua::types::{ServiceFault, StatusCode};
use tokio::net::TcpStream;
use tokio::time::{timeout, timeout_at};

use crate::connections::Place;
use crate::handshake::Handshake;
use crate::library::{Library, Socket};
use crate::transport::chunk::{self, Hello, Message};
use crate::transport::{Channel, Result, messages, require};
use crate::{alarms, aliases};

const TIME_FOR_HELLO: Duration = Duration::from_secs(30);
/// For our last words to reach a client.
const PARTING: Duration = Duration::from_secs(1);

struct Connection<'a> {
    client: &'a mut Socket,
    place: &'a Place,
    handshake: &'a Handshake,
    hello: Hello,
    channel: Channel,
    /// From the first call about a session.
    library: Option<Library>,
}

pub async fn serve(client: TcpStream, place: &Place, handshake: &Handshake) {
    let mut client = Socket::new(client);
    let Err(status) = converse(&mut client, place, handshake).await;
    if status != StatusCode::BadConnectionClosed {
        drop(timeout(PARTING, client.send(&chunk::error(status))).await);
    }
}

async fn converse(client: &mut Socket, place: &Place, handshake: &Handshake) -> Result<Infallible> {
    let first = timeout(TIME_FOR_HELLO, client.next_chunk()).await;
    let first = first.or(Err(StatusCode::BadTimeout))??;
    require_brevity(&first, false)?;
    let hello = Hello::read(&first)?;
    client.send(&hello.acknowledge()).await?;
    let channel = Channel::new(place.channel_id(), hello, Instant::now());
    let mut connection = Connection { client, place, handshake, hello, channel, library: None };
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
            chunk = self.client.next_chunk() => self.handle_chunk(chunk?.into()).await,
            response = response => self.send(&response?).await,
        }
    }

    async fn handle_chunk(&mut self, chunk: Vec<u8>) -> Result<()> {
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
                let Some(request) = request else { return Ok(()) };
                self.handle_request(request).await
            }
        }
    }

    async fn open(&mut self, chunk: Vec<u8>, is_known: bool) -> Result<()> {
        let opening = self.handshake.with_key(is_known, move |key| key.open(&chunk)).await?;
        let answer = self.channel.handle_opening(Instant::now(), opening)?;
        let (peer, id) = (self.channel.peer().cloned(), self.place.channel_id());
        let seal =
            self.handshake.with_key(is_known, move |key| key.seal(peer.as_ref(), id, &answer));
        self.client.send(&seal.await?).await
    }

    async fn handle_request(&mut self, message: Message) -> Result<()> {
        let (handle, request_id) = (messages::handle_of(&message.body)?, message.request_id);
        let response = match self.answer(&message).await {
            Ok(Some(response)) => response,
            Ok(None) => return Ok(()),
            Err(StatusCode::BadConnectionClosed) => return Err(StatusCode::BadConnectionClosed),
            Err(status) => ServiceFault::new(handle, status).into(),
        };
        self.send(&Message { request_id, body: messages::encode(&response)? }).await
    }

    /// Gives nothing for a request that the library will answer in its own time.
    async fn answer(&mut self, message: &Message) -> Result<Option<ResponseMessage>> {
        let (handshake, peer) = (self.handshake, self.channel.peer().cloned());
        let (request_id, is_known) = (message.request_id, self.place.is_known());
        let ask = async |request| self.ask(request_id, request).await;
        let request = messages::decode(&message.body)?;
        let names_events = alarms::names_events(&request);
        Ok(Some(match request {
            RequestMessage::GetEndpoints(request) => handshake.get_endpoints(&request),
            RequestMessage::FindServers(request) => handshake.find_servers(&request),
            RequestMessage::CreateSession(request) => {
                handshake.create_session(peer, is_known, *request, ask).await?
            }
            RequestMessage::ActivateSession(request) => {
                handshake.activate_session(peer, *request, ask).await?
            }
            RequestMessage::CreateMonitoredItems(request) if names_events && is_known => {
                let (response, enabling) =
                    alarms::create_items(&handshake.alarms, *request, ask).await?;
                for request in enabling {
                    self.ask(request_id, request).await?;
                }
                response
            }
            RequestMessage::ModifyMonitoredItems(request) if names_events && is_known => {
                alarms::modify_items(&handshake.alarms, *request, ask).await?
            }
            _ if names_events => return Err(StatusCode::BadUserAccessDenied),
            // A query has a where clause too, with which it could make the library recurse.
            RequestMessage::OpenSecureChannel(_)
            | RequestMessage::CloseSecureChannel(_)
            | RequestMessage::QueryFirst(_) => return Err(StatusCode::BadServiceUnsupported),
            mut request => {
                let body = aliases::substitute(&mut request).then(|| messages::encode(&request));
                let changed = body.transpose()?.map(|body| Message { request_id, body });
                let message = changed.as_ref().unwrap_or(message);
                self.library.as_mut().ok_or(StatusCode::BadSessionIdInvalid)?.send(message).await?;
                return Ok(None);
            }
        }))
    }

    /// Puts a request to the library and waits for its answer, passing on those to earlier requests.
    async fn ask(&mut self, request_id: u32, request: RequestMessage) -> Result<ResponseMessage> {
        let library = match self.library.take() {
            Some(library) => library,
            None => Library::connect(&self.handshake.upstream, self.hello).await?,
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

    async fn send(&mut self, response: &Message) -> Result<()> {
        self.client.send(&self.channel.send(Instant::now(), response)?).await
    }
}
