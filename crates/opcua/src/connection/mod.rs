//! One client's connection: its secure channel on one side, and the library on the other.

mod backlog;
mod publishing;
mod requests;

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::ticks;
use opcua::core::ResponseMessage;
use opcua::server::ServerHandle;
use opcua::types::{ServiceFault, StatusCode, WriteResponse};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{Interval, timeout, timeout_at};

use self::backlog::Backlog;
use self::publishing::PublishQueue;
use self::requests::{Relayed, Request};
use crate::TICK;
use crate::connections::Place;
use crate::handshake::Handshake;
use crate::lateness::{ClientClock, Upload};
use crate::library::Library;
use crate::nodes::Nodes;
use crate::socket::{CLOSED, Socket};
use crate::stream::Stream;
use crate::subscriptions::Subscriptions;
use crate::transport::chunk::{self, Hello, MAX_CHUNK, Message};
use crate::transport::{Channel, Result, messages, require};

const TIME_FOR_HELLO: Duration = Duration::from_secs(30);
/// For our last words to reach a client.
const PARTING: Duration = Duration::from_secs(1);
/// Longer than the library takes over any request.
const DRAINING: Duration = Duration::from_secs(10);

/// A connection stops reading once so many bytes of answers that hold no room wait behind another.
const MOST_UNCOUNTED: usize = 256 << 10;

/// What all connections are served by.
pub struct Services {
    pub handshake: Handshake,
    pub nodes: Arc<Nodes>,
    pub subscriptions: Mutex<Subscriptions>,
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
    backlog: Backlog,
    /// By the id that the library knows them by.
    relayed: HashMap<u32, Relayed>,
    /// They end with the connection, and the copy sees that.
    writes: JoinSet<(Caller, Result<WriteResponse>, OwnedSemaphorePermit)>,
    stream: Stream,
    publishes: PublishQueue,
}

/// What pairs a response with its request.
#[derive(Clone, Copy)]
struct Caller {
    request_id: u32,
    handle: u32,
}

pub async fn serve(client: TcpStream, place: &Place, services: &Services) {
    let mut client = Socket::new(client);
    let status = tokio::select! {
        biased;
        () = place.must_give_way.notified() => StatusCode::BadTcpNotEnoughResources,
        Err(status) = converse(&mut client, place, services) => status,
    };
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
        backlog: Backlog::default(),
        relayed: HashMap::new(),
        writes: JoinSet::new(),
        stream: Stream::new(),
        publishes: PublishQueue::default(),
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
    /// While answers wait to leave, only writes are begun. So no stop waits for its client to take an answer.
    async fn turn(&mut self) -> Result<()> {
        let may_answer = !self.client.is_backed_up();
        let response = async {
            match &mut self.library {
                Some(library) => library.next().await,
                None => pending().await,
            }
        };
        tokio::select! {
            chunk = self.client.next_chunk_or_room() => {
                let Some((chunk, came)) = chunk? else { return self.publish().await };
                self.handle_chunk(chunk.into(), came).await
            }
            request = self.backlog.next(self.place.share()), if may_answer => {
                self.handle_request(request).await
            }
            response = response, if may_answer => self.handle_response(response?).await,
            Some(Ok((caller, answer, _room))) = self.writes.join_next() => {
                self.reply(caller, answer.map(Into::into)).await
            }
            _ = self.ticks.tick() => {
                self.client.look();
                // Half a chunk has left, so no error can follow it.
                let waited = self.client.wait_of_oldest_unsent();
                require(!self.place.share().has_overstayed(waited), CLOSED)?;
                self.publish().await
            }
        }
    }

    async fn handle_chunk(&mut self, chunk: Vec<u8>, came: Instant) -> Result<()> {
        let is_known = self.place.is_known();
        require_brevity(&chunk, is_known)?;
        let share = self.place.share();
        // A user's request is opened first, to see which turn it waits for.
        let is_early = is_known && chunk.starts_with(b"MSG");
        if !is_early {
            self.place.wait_for_turn().await;
        }
        let open = || self.channel.handle_chunk(&chunk);
        let message = match &chunk[..3] {
            b"OPN" => return self.open(chunk, is_known).await,
            b"CLO" => return Err(StatusCode::BadConnectionClosed),
            _ if is_early => share.take_in(open).await?,
            _ => share.spend(open)?,
        };
        let has_room = self.place.keep_unfinished(self.channel.unfinished());
        require(has_room, StatusCode::BadTcpNotEnoughResources)?;
        let upload = Upload::with_chunk(self.upload, came, Instant::now());
        self.upload = (self.channel.unfinished() > 0).then_some(upload);
        let Some(Message { request_id, body }) = message else { return Ok(()) };
        let header = share.spend(|| messages::header_of(&body))?;
        let caller = Caller { request_id, handle: header.request_handle };
        let request =
            Request { caller, body, sent: upload.sent(&mut self.clock, header.timestamp) };
        if is_early { self.line_up(request).await } else { self.handle_request(request).await }
    }

    /// Writes keep their order, and pass all other requests that wait.
    async fn line_up(&mut self, mut request: Request) -> Result<()> {
        let share = self.place.share();
        if requests::is_brief_write(&request.body) {
            share.wait_to_write().await;
            return self.handle_request(request).await;
        }
        let must_wait = !self.backlog.is_empty() || !share.has_turn() || self.client.is_backed_up();
        if must_wait && !messages::is_write(&request.body) {
            let Some(surplus) = self.backlog.push(&share, request) else { return Ok(()) };
            if !self.backlog.is_empty() {
                share.wait_to_write().await;
                return self.reply(surplus.caller, Err(StatusCode::BadServerTooBusy)).await;
            }
            request = surplus;
            self.await_client().await?;
        }
        // Its bytes are still ours to keep.
        let has_room = self.place.keep_unfinished(request.body.len().saturating_sub(MAX_CHUNK));
        require(has_room, StatusCode::BadTcpNotEnoughResources)?;
        share.wait_for_turn().await;
        self.place.keep_unfinished(0);
        self.handle_request(request).await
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

    async fn handle_request(&mut self, request: Request) -> Result<()> {
        let caller = request.caller;
        match self.answer(request).await.transpose() {
            None => Ok(()),
            Some(Err(StatusCode::BadConnectionClosed)) => Err(StatusCode::BadConnectionClosed),
            Some(answer) => self.reply(caller, answer).await,
        }
    }

    async fn reply(&mut self, caller: Caller, answer: Result<ResponseMessage>) -> Result<()> {
        self.reply_holding(caller, answer, None).await
    }

    /// The request keeps its `room` until the answer has left.
    async fn reply_holding(
        &mut self,
        caller: Caller,
        answer: Result<ResponseMessage>,
        room: Option<OwnedSemaphorePermit>,
    ) -> Result<()> {
        let response = answer.unwrap_or_else(|why| ServiceFault::new(caller.handle, why).into());
        self.send(caller, self.place.share().spend(|| messages::encode(&response))?, room).await
    }

    async fn send(
        &mut self,
        Caller { request_id, handle }: Caller,
        mut body: Vec<u8>,
        room: Option<OwnedSemaphorePermit>,
    ) -> Result<()> {
        if body.len() > self.hello.max_message {
            let fault = ServiceFault::new(handle, StatusCode::BadResponseTooLarge);
            body = messages::encode(&ResponseMessage::from(fault))?;
        }
        let seal = || self.channel.send(Instant::now(), &Message { request_id, body });
        let sealed = self.place.share().spend(seal)?;
        self.client.queue(sealed.into(), room)?;
        if self.client.uncounted_bytes() > MOST_UNCOUNTED {
            self.await_client().await?;
        }
        Ok(())
    }

    /// Reads nothing until every answer has left.
    async fn await_client(&mut self) -> Result<()> {
        let share = self.place.share();
        tokio::select! {
            biased;
            sent = self.client.flush() => sent,
            // Half a chunk has left, so no error can follow it.
            () = share.overstays() => Err(StatusCode::BadConnectionClosed),
        }
    }
}

/// The library works on after a client has gone, so hanging up must not give it its room back.
impl Drop for Connection<'_> {
    fn drop(&mut self) {
        let (Some(mut library), Ok(runtime)) = (self.library.take(), Handle::try_current()) else {
            return;
        };
        let mut relayed = std::mem::take(&mut self.relayed);
        runtime.spawn(timeout(DRAINING, async move {
            while !relayed.is_empty()
                && let Ok(response) = library.next().await
            {
                relayed.remove(&response.request_id);
            }
        }));
    }
}
