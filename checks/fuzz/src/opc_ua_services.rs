//! The requests of a client that has signed in, through the whole OPC UA adapter and its library.
//!
//! One adapter lasts for many cases, so a case that fails may need those that came before it.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::StatusCode;
use axum::routing::any;
use baton_adapter::{Adapter, Catalog};
use baton_api::{AdapterCredentials, AdapterSettings, CatalogPoint, Kind, Role};
use baton_model::{ClientCertificates, OpcUa};
use baton_opcua::transport::chunk::{self, MAX_CHUNK};
use baton_opcua::transport::messages;
use bytes::{Bytes, BytesMut};
use nix::time::ClockId;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::types::{
    ActivateSessionRequest, BinaryEncodable, ContextOwned, CreateSessionRequest,
    CreateSubscriptionRequest, ExtensionObject, MessageSecurityMode, OpenSecureChannelRequest,
    UnregisterNodesRequest, UserNameIdentityToken,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

/// After so many, subscriptions are numbered from one again, as the seeds expect.
const CASES_FOR_AN_ADAPTER: usize = 5_000;
/// An adapter that has stood still for this long hangs up on everyone, as it may on a busy machine.
const FROZEN: Duration = Duration::from_millis(1900);
/// Where a request's session token lies, if its type's id is short and the token is null.
const TOKEN: std::ops::Range<usize> = 4..6;
/// Where a chunk's request id lies. Its body follows.
const REQUEST_ID: std::ops::Range<usize> = 20..24;

/// The little that the adapter needs of a copy.
const ANSWERS: [(&str, &str); 3] = [
    ("/v1/me", r#"{"name": "fuzz", "role": "engineer"}"#),
    ("/v1/write", r#"{"saved": true, "versions": {}}"#),
    (
        "/v1/read",
        r#"{"state": "serving", "points": {"U-A": {"value": 1, "version": "1", "quality": "good", "age_ms": 1}}}"#,
    ),
];

thread_local! {
    /// It keeps the adapter's key, which is slow to make.
    static DIR: TempDir = tempfile::tempdir().unwrap();
    static ADAPTER: RefCell<Option<(Client, Runtime, usize)>> = const { RefCell::new(None) };
}

struct Client {
    stream: TcpStream,
    unread: BytesMut,
    channel: u32,
    sent: u32,
    token: Vec<u8>,
    answered: Instant,
}

/// The case is a request with a null session token, which is replaced by that of a real session.
pub fn run(bytes: &[u8]) {
    let is_whole = bytes.len() < MAX_CHUNK / 2 && bytes.starts_with(&[1, 0]);
    let request = messages::decode(bytes).ok().filter(|_| is_whole && bytes[TOKEN] == [0, 0]);
    match request {
        // These end the session or its channel, which the other target covers.
        None
        | Some(
            RequestMessage::OpenSecureChannel(_)
            | RequestMessage::CloseSecureChannel(_)
            | RequestMessage::CloseSession(_),
        ) => {}
        Some(_) => ADAPTER.with_borrow_mut(|adapter| {
            adapter.take_if(|(_, _, cases)| *cases >= CASES_FOR_AN_ADAPTER);
            let (client, runtime, cases) = adapter.get_or_insert_with(|| {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                let runtime = runtime.unwrap();
                (runtime.block_on(open_adapter()), runtime, 0)
            });
            *cases += 1;
            let began = processor_time();
            if runtime.block_on(client.try_case(bytes)).is_none() {
                let (waited, worked) = (client.answered.elapsed(), processor_time() - began);
                assert!(worked < FROZEN / 2, "the case itself held the adapter up for {worked:?}");
                assert!(waited >= FROZEN, "the adapter has gone, {waited:?} after its last answer");
                eprintln!("the adapter has hung up, after this process stood still for {waited:?}");
                *adapter = None;
            }
        }),
    }
}

/// The adapter runs on this thread.
fn processor_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

async fn open_adapter() -> Client {
    let listen = async || TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (copy, socket) = (listen().await, listen().await.local_addr().unwrap());
    let http = format!("http://{}", copy.local_addr().unwrap());
    let routes = ANSWERS.into_iter().fold(Router::new(), |routes, (path, answer)| {
        routes.route(path, any(async move |_: Bytes| answer))
    });
    tokio::spawn(axum::serve(copy, routes.fallback(StatusCode::SERVICE_UNAVAILABLE)).into_future());

    let credentials = AdapterCredentials {
        http,
        authority: None,
        address: socket.ip(),
        second: None,
        token: "adapter".into(),
    };
    let opcua =
        Some(OpcUa { socket, second_address: None, client_certificates: ClientCertificates::Any });
    let (line, copy) = ("line".into(), "a".to_owned());
    let settings = AdapterSettings {
        line,
        copies: vec![copy.clone()],
        copy,
        opcua,
        opcua_of_copies: Vec::from_iter(opcua),
        mqtt: None,
        history: None,
    };
    let (name, unit, role) = ("U-A".into(), "%".into(), Some(Role::Operator));
    let point = CatalogPoint {
        steers_program: false,
        in_recipe: None,
        moves: None,
        usage: None,
        name,
        kind: Kind::Written,
        unit,
        min: 0.0,
        max: 100.0,
        whole: false,
        choices: Vec::new(),
        states: Default::default(),
        description: String::new(),
        role,
    };
    let adapter = DIR.with(|dir| {
        Adapter::detached(dir.path(), credentials, settings, Catalog::new(vec![point]))
    });
    tokio::spawn(async { baton_opcua::serve(Arc::new(adapter)).await.unwrap() });
    Client::sign_in(socket).await
}

impl Client {
    async fn sign_in(socket: SocketAddr) -> Self {
        let stream = loop {
            match TcpStream::connect(socket).await {
                Ok(stream) => break stream,
                Err(_) => tokio::task::yield_now().await,
            }
        };
        stream.set_nodelay(true).unwrap();
        let mut client = Self {
            stream,
            unread: BytesMut::new(),
            channel: 0,
            sent: 0,
            token: vec![0, 0],
            answered: Instant::now(),
        };
        client.open().await;
        let session = CreateSessionRequest { requested_session_timeout: 1e6, ..Default::default() };
        let ResponseMessage::CreateSession(created) = client.ask(session).await else {
            panic!("no session was made");
        };
        client.token =
            created.authentication_token.encode_to_vec(&ContextOwned::default().context());
        let user_identity_token = ExtensionObject::from_message(UserNameIdentityToken {
            policy_id: "userpass_none".into(),
            user_name: "fuzz".into(),
            password: b"token".to_vec().into(),
            ..Default::default()
        });
        let activated =
            client.ask(ActivateSessionRequest { user_identity_token, ..Default::default() });
        assert!(matches!(activated.await, ResponseMessage::ActivateSession(_)));
        let subscription = CreateSubscriptionRequest {
            requested_lifetime_count: u32::MAX,
            publishing_enabled: true,
            ..Default::default()
        };
        assert!(matches!(client.ask(subscription).await, ResponseMessage::CreateSubscription(_)));
        client
    }

    async fn open(&mut self) {
        let size = MAX_CHUNK as u32;
        let hello = chunk::build(b"HELF", &[0, size, size, 0, 0], &chunk::string(b""));
        let request = OpenSecureChannelRequest {
            security_mode: MessageSecurityMode::None,
            ..Default::default()
        };
        let policy = chunk::string(b"http://opcfoundation.org/UA/SecurityPolicy#None");
        let rest = [policy, vec![0; 16], messages::encode(&RequestMessage::from(request)).unwrap()];
        let opening = chunk::build(b"OPNF", &[0], &rest.concat());
        self.stream.write_all(&[hello, opening].concat()).await.unwrap();
        self.next_chunk().await.unwrap();
        self.channel =
            u32::from_le_bytes(self.next_chunk().await.unwrap()[8..12].try_into().unwrap());
    }

    /// Not every request is answered at once, so the case is followed by one that is.
    async fn try_case(&mut self, body: &[u8]) -> Option<Bytes> {
        let case = self.chunk_of(body);
        let after =
            messages::encode(&RequestMessage::from(UnregisterNodesRequest::default())).unwrap();
        let chunks = [case, self.chunk_of(&after)].concat();
        self.exchange(&chunks).await
    }

    async fn ask(&mut self, request: impl Into<RequestMessage>) -> ResponseMessage {
        let chunk = self.chunk_of(&messages::encode(&request.into()).unwrap());
        messages::decode(&self.exchange(&chunk).await.unwrap()[REQUEST_ID.end..]).unwrap()
    }

    fn chunk_of(&mut self, body: &[u8]) -> Vec<u8> {
        self.sent += 1;
        let body = [&body[..TOKEN.start], &self.token, &body[TOKEN.end..]].concat();
        chunk::build(b"MSGF", &[self.channel, 1, self.sent, self.sent], &body)
    }

    /// Gives the answer to the last of these chunks, unless the adapter hangs up without a word.
    async fn exchange(&mut self, chunks: &[u8]) -> Option<Bytes> {
        self.stream.write_all(chunks).await.ok()?;
        loop {
            let chunk = self.next_chunk().await?;
            assert!(chunk.starts_with(b"MSG"), "the adapter has hung up: {chunk:?}");
            if chunk[REQUEST_ID] == self.sent.to_le_bytes() {
                self.answered = Instant::now();
                return Some(chunk);
            }
        }
    }

    async fn next_chunk(&mut self) -> Option<Bytes> {
        loop {
            if let Some(chunk) = chunk::take(&mut self.unread).unwrap() {
                return Some(chunk);
            }
            self.stream.read_buf(&mut self.unread).await.ok().filter(|&count| count > 0)?;
        }
    }
}
