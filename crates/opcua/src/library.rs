//! A connection to the library, in the clear, over which one client's requests are passed on.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use opcua::core::{RequestMessage, ResponseMessage};
use opcua::crypto::{SecurityPolicy, random};
use opcua::types::{MessageSecurityMode, OpenSecureChannelRequest};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::socket::{CLOSED, Socket};
use crate::transport::chunk::{self, Assembly, Fields, Hello, MAX_CHUNK, MAX_MESSAGE, Message};
use crate::transport::{Result, messages};

/// More than there can be connections.
const BACKLOG: u32 = 512;

/// Where the library listens. It hangs up on a Hello that names any other path, so the host's other
/// users cannot go round us.
pub struct Upstream {
    pub socket: SocketAddr,
    pub path: String,
}

pub struct Library {
    socket: Socket,
    channel: u32,
    token: u32,
    sent: u32,
    assembly: Assembly,
}

/// The library's sockets inherit their options from this, and would otherwise delay small answers.
pub fn listen() -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.listen(BACKLOG)
}

impl Upstream {
    pub fn new(socket: SocketAddr) -> Self {
        Self { socket, path: format!("/{}", hex::encode(random::byte_string(16))) }
    }

    pub fn url(&self) -> String {
        format!("opc.tcp://{}{}", self.socket, self.path)
    }
}

impl Library {
    /// Opens a channel that never needs renewing.
    pub async fn connect(upstream: &Upstream) -> Result<Self> {
        let mut socket = Socket::new(TcpStream::connect(upstream.socket).await.or(Err(CLOSED))?);
        let sizes = [0, MAX_CHUNK, MAX_CHUNK, MAX_MESSAGE, 0].map(|size| size as u32);
        let url = chunk::string(upstream.url().as_bytes());
        socket.send(&chunk::build(b"HELF", &sizes, &url)).await?;
        socket.next_chunk().await?;

        let request = messages::encode(&RequestMessage::from(OpenSecureChannelRequest {
            security_mode: MessageSecurityMode::None,
            requested_lifetime: u32::MAX,
            ..Default::default()
        }))?;
        let security = [SecurityPolicy::None.to_uri().as_bytes(), &[], &[]].map(chunk::string);
        let (security, numbers) = (security.concat(), [1_u32, 1].map(u32::to_le_bytes).concat());
        socket.send(&chunk::build(b"OPNF", &[0], &[security, numbers, request].concat())).await?;

        let (answer, _) = socket.next_chunk().await?;
        let mut fields = Fields::after_header(&answer)?;
        let _security = (fields.number()?, fields.string()?, fields.string()?, fields.string()?);
        let _numbers = (fields.number()?, fields.number()?);
        let ResponseMessage::OpenSecureChannel(opened) = messages::decode(fields.0)? else {
            return Err(CLOSED);
        };
        let (channel, token) = (opened.security_token.channel_id, opened.security_token.token_id);
        Ok(Self { socket, channel, token, sent: 1, assembly: Assembly::default() })
    }

    /// Gives the id that the response will bear. It is ours, since a client may use one twice.
    pub async fn send(&mut self, request: &[u8]) -> Result<u32> {
        let id = self.sent.wrapping_add(1);
        for (kind, piece) in Hello::AMPLE.cut(request) {
            self.sent = self.sent.wrapping_add(1);
            let numbers = [self.channel, self.token, self.sent, id];
            self.socket.send(&chunk::build(kind, &numbers, piece)).await?;
        }
        Ok(id)
    }

    /// The next response. Nothing is lost if this is given up.
    pub async fn next(&mut self) -> Result<Message> {
        loop {
            let (chunk, _) = self.socket.next_chunk().await?;
            let mut fields = Fields::after_header(&chunk)?;
            if chunk.starts_with(b"ERR") {
                return Err(fields.number()?.into());
            }
            let _channel_token_and_sequence =
                (fields.number()?, fields.number()?, fields.number()?);
            if let Some(response) = self.assembly.add(&chunk[..4], fields)? {
                return Ok(response);
            }
        }
    }
}
