//! As much of an MQTT 3.1.1 client as an edge node needs, over the library's codec.
//!
//! It has no queue. A broker that does not take a packet in time is given up.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_adapter::Adapter;
use baton_api::tls;
use baton_model::{Broker, read_text};
use baton_os::sockets;
use bytes::{Bytes, BytesMut};
use rumqttc::{
    Connect, ConnectReturnCode, LastWill, Login, Packet, PubAck, Publish, QoS, Subscribe,
    SubscribeFilter, SubscribeReasonCode,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::echo::Echo;
use crate::edge_node::Message;
use crate::inbox::{Inbox, Incoming};

/// The broker declares us dead after one and a half times this without a packet.
const KEEP_ALIVE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(10);
/// What each of the broker's addresses gets before the next is tried too, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);
/// For the broker to confirm our death.
const PARTING: Duration = Duration::from_secs(1);
const READ_AT_ONCE: usize = 16 << 10;

/// In the adapter's directory. They are read at each connection, so they may be put there later.
const AUTHORITY_FILE: &str = "mqtt-authority.pem";
const LOGIN_FILE: &str = "mqtt-login";

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

pub struct Connection {
    stream: Box<dyn Stream>,
    /// That of `stream`.
    socket: RawFd,
    login: Option<Login>,
    inbox: Inbox,
    pub echo: Echo,
    pub has_hung_up: bool,
    /// The commands that we have taken and not yet acknowledged.
    owed: Vec<u16>,
    pinged: Instant,
    is_answered: bool,
}

impl Connection {
    pub async fn dial(adapter: &Adapter, broker: &Broker) -> Result<Self> {
        let login = read_if_there(&adapter.dir.join(LOGIN_FILE))?;
        let stream = timeout(PATIENCE, open(adapter, broker)).await;
        let stream = stream.context("it does not answer").flatten();
        let (stream, socket) =
            stream.with_context(|| format!("cannot reach {}:{}", broker.host, broker.port))?;
        Ok(Self {
            stream,
            socket,
            login: login.as_deref().map(parse_login).transpose()?,
            inbox: Inbox::default(),
            echo: Echo::default(),
            has_hung_up: false,
            owed: Vec::new(),
            pinged: Instant::now(),
            is_answered: true,
        })
    }

    /// Starts a clean session with a will, and subscribes to `commands` and to our own `births`.
    pub async fn sign_in(
        &mut self,
        client_id: String,
        will: Message,
        [commands, births]: [String; 2],
    ) -> Result<()> {
        let connect = Connect {
            keep_alive: KEEP_ALIVE.as_secs() as u16,
            last_will: Some(LastWill::new(will.topic, will.payload, QoS::AtLeastOnce, false)),
            login: self.login.take(),
            ..Connect::new(client_id)
        };
        self.send(Packet::Connect(connect)).await?;
        match timeout(PATIENCE, self.next_packet()).await.context("the broker is silent")?? {
            Packet::ConnAck(answer) if answer.code == ConnectReturnCode::Success => {}
            Packet::ConnAck(answer) => bail!("the broker refuses us: {:?}", answer.code),
            _ => bail!("the broker does not speak MQTT"),
        }
        self.inbox.births_topic.clone_from(&births);
        let filters = [(commands, QoS::AtLeastOnce), (births, QoS::AtMostOnce)];
        let filters = filters.map(|(topic, qos)| SubscribeFilter::new(topic, qos));
        let subscribe = Subscribe { pkid: 1, ..Subscribe::new_many(filters) };
        self.send(Packet::Subscribe(subscribe)).await
    }

    /// Publishes our death, and only once the broker has it tells the broker to drop the will.
    pub async fn sign_out(mut self, death: Message) -> Result<()> {
        let death =
            Publish { pkid: 2, ..Publish::new(death.topic, QoS::AtLeastOnce, death.payload) };
        let farewell = async {
            self.send(Packet::Publish(death)).await?;
            while !matches!(self.next_packet().await?, Packet::PubAck(_)) {}
            self.send(Packet::Disconnect).await
        };
        timeout(PARTING, farewell).await.context("the broker is silent")?
    }

    /// Whether a message that is made now would not have to wait for earlier ones.
    pub fn has_room(&self) -> bool {
        sockets::is_drained(self.socket)
    }

    pub async fn publish(&mut self, message: Message) -> Result<()> {
        self.send(Packet::Publish(Publish::new(message.topic, QoS::AtMostOnce, message.payload)))
            .await
    }

    /// The payload of the next command. Nothing is lost if this is given up.
    pub async fn receive(&mut self) -> Result<Bytes> {
        loop {
            match self.next_packet().await? {
                Packet::Publish(command) => {
                    ensure!(self.owed.len() < u16::MAX.into(), "the broker reuses packet ids");
                    self.owed.extend((command.qos != QoS::AtMostOnce).then_some(command.pkid));
                    return Ok(command.payload);
                }
                Packet::SubAck(answer) => self.note_denials(&answer.return_codes),
                _ => {}
            }
        }
    }

    fn note_denials(&mut self, answers: &[SubscribeReasonCode]) {
        let is_denied = |filter: usize| answers.get(filter) == Some(&SubscribeReasonCode::Failure);
        if is_denied(0) {
            tracing::warn!("the MQTT broker denies us commands, so no host can ask for a birth");
        }
        if is_denied(1) {
            tracing::warn!(
                "the MQTT broker denies us our own births, so a lost one goes unnoticed"
            );
            self.echo.deny();
        }
    }

    /// Acknowledges commands, pings when that is due, and fails if the last ping was never answered.
    pub async fn keep_alive(&mut self) -> Result<()> {
        for id in std::mem::take(&mut self.owed) {
            self.send(Packet::PubAck(PubAck::new(id))).await?;
        }
        if self.pinged.elapsed() < KEEP_ALIVE {
            return Ok(());
        }
        ensure!(self.is_answered, "the broker has stopped answering");
        (self.pinged, self.is_answered) = (Instant::now(), false);
        self.send(Packet::PingReq).await
    }

    async fn send(&mut self, packet: Packet) -> Result<()> {
        let mut bytes = BytesMut::with_capacity(packet.size());
        packet.write(&mut bytes, usize::MAX)?;
        let sent = async { self.stream.write_all(&bytes).await.and(self.stream.flush().await) };
        let sent = timeout(PATIENCE, sent).await.context("the broker has stopped reading")?;
        self.has_hung_up |= sent.is_err();
        Ok(sent?)
    }

    async fn next_packet(&mut self) -> Result<Packet> {
        loop {
            match self.inbox.take()? {
                Some(Incoming::Packet(packet)) => return Ok(packet),
                Some(Incoming::Birth) => self.echo.hear(),
                None => {
                    self.inbox.unread.reserve(READ_AT_ONCE);
                    let count = self.stream.read_buf(&mut self.inbox.unread).await;
                    self.has_hung_up |= !matches!(count, Ok(1..));
                    ensure!(count? > 0, "the broker has closed the connection");
                    // The answer to a ping may be behind megabytes of our own birth.
                    self.is_answered = true;
                }
            }
        }
    }
}

async fn open(adapter: &Adapter, broker: &Broker) -> Result<(Box<dyn Stream>, RawFd)> {
    let stream = connect(adapter.address(), broker).await?;
    stream.set_nodelay(true)?;
    let socket = stream.as_raw_fd();
    if !broker.tls {
        return Ok((Box::new(stream), socket));
    }
    let path = adapter.dir.join(AUTHORITY_FILE);
    let authority = read_if_there(&path)?
        .with_context(|| format!("put its authority's certificate in {}", path.display()))?;
    let tls = TlsConnector::from(Arc::new(tls::client_of_anothers_server(&authority)));
    let stream = tls.connect(broker.host.clone().try_into()?, stream).await;
    let plainly = |error| match tls::explain(&error) {
        Some(fault) => anyhow!("{fault} (see {AUTHORITY_FILE})"),
        None => anyhow::Error::from(error),
    };
    Ok((Box::new(stream.map_err(plainly)?), socket))
}

/// On loopback it sends from the copy's own address, so that a firewall can tell copies apart.
/// Elsewhere the broker may lie on another network than the line's.
async fn connect(from: IpAddr, broker: &Broker) -> Result<TcpStream> {
    let addresses: Vec<_> = lookup_host((&*broker.host, broker.port)).await?.collect();
    let on_loopback = |ip: IpAddr| ip.is_loopback() && ip.is_ipv4();
    match addresses.iter().find(|to| on_loopback(to.ip()) && on_loopback(from)) {
        Some(&to) => {
            let socket = TcpSocket::new_v4()?;
            socket.bind((from, 0).into())?;
            Ok(socket.connect(to).await?)
        }
        None => connect_to_any(addresses).await,
    }
}

/// Tries each address a moment after the one before, so that a silent one hides no other.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> Result<TcpStream> {
    let mut tries = JoinSet::new();
    for (place, address) in (0..).zip(addresses) {
        tries.spawn(async move {
            sleep(HEAD_START * place).await;
            TcpStream::connect(address).await
        });
    }
    let mut failure = anyhow!("its name has no address");
    while let Some(outcome) = tries.join_next().await {
        match outcome? {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error.into(),
        }
    }
    Err(failure)
}

fn read_if_there(path: &Path) -> Result<Option<String>> {
    Ok(path.exists().then(|| read_text(path)).transpose()?)
}

fn parse_login(text: &str) -> Result<Login> {
    match text.trim_end_matches(['\r', '\n']).lines().collect::<Vec<_>>()[..] {
        [user, password] => Ok(Login::new(user, password)),
        _ => bail!("{LOGIN_FILE} must have two lines: a user name, and then a password"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn an_address_that_never_answers_does_not_hide_the_next() {
        // A listener whose queue is full drops further connections without a word.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let silent = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let sound = TcpListener::bind("127.0.0.1:0").await.unwrap();

        let addresses = vec![silent.local_addr().unwrap(), sound.local_addr().unwrap()];
        let stream = timeout(PATIENCE, connect_to_any(addresses)).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), sound.local_addr().unwrap());
    }
}
