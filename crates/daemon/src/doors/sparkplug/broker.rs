//! As much of an MQTT 3.1.1 client as an edge node needs, over the library's codec.
//!
//! It has no queue. A broker that does not take a packet in time is given up.

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_model::{Broker, CopyId};
use bytes::{Bytes, BytesMut};
use rumqttc::mqttbytes::Error as CodecError;
use rumqttc::{
    Connect, ConnectReturnCode, LastWill, Login, Packet, PubAck, Publish, QoS, Subscribe,
    SubscribeReasonCode,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;

use super::edge_node::Message;
use crate::disk::{read_secret, read_text};
use crate::node::{Live, Node};
use crate::tls;

/// The broker declares us dead after one and a half times this without a packet.
const KEEP_ALIVE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(10);
/// No command that we understand comes near this.
const MAX_INCOMING: usize = 1 << 20;

pub struct Dialler {
    broker: Broker,
    /// The copy's own address.
    from: IpAddr,
    tls: Live<Option<Arc<ClientConfig>>>,
    login: Live<Option<Login>>,
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

pub struct Connection {
    stream: Box<dyn Stream>,
    login: Option<Login>,
    unread: BytesMut,
    /// The commands that we have taken and not yet acknowledged.
    owed: Vec<u16>,
    pinged: Instant,
    is_answered: bool,
}

impl Dialler {
    pub fn new(node: &Node, me: CopyId, broker: &Broker) -> Result<Self> {
        let trust = |path: &Path| read_text(path, |pem| io::Result::Ok(Arc::new(tls::client(pem))));
        Ok(Self {
            broker: broker.clone(),
            from: node.line.copies[me.index()].points.ip(),
            tls: watch(node, node.line_dir.mqtt_authority(), trust)?,
            login: watch(node, node.dir.mqtt_login(), |path| read_secret(path, parse_login))?,
        })
    }

    pub async fn dial(&self) -> Result<Connection> {
        let Broker { host, port, .. } = &self.broker;
        let stream = timeout(PATIENCE, self.open()).await.context("it does not answer").flatten();
        Ok(Connection {
            stream: stream.with_context(|| format!("cannot reach {host}:{port}"))?,
            login: Option::clone(&self.login.load()),
            unread: BytesMut::new(),
            owed: Vec::new(),
            pinged: Instant::now(),
            is_answered: true,
        })
    }

    async fn open(&self) -> Result<Box<dyn Stream>> {
        let stream = self.connect().await?;
        stream.set_nodelay(true)?;
        if !self.broker.tls {
            return Ok(Box::new(stream));
        }
        let tls = Option::clone(&self.tls.load());
        let tls =
            tls.context("put its authority's certificate in the line's mqtt-authority.pem")?;
        let name = self.broker.host.clone().try_into()?;
        Ok(Box::new(TlsConnector::from(tls).connect(name, stream).await?))
    }

    /// On loopback it sends from the copy's own address, so that a firewall can tell copies apart.
    /// Elsewhere the broker may lie on another network than the line's.
    async fn connect(&self) -> Result<TcpStream> {
        let addresses: Vec<_> =
            lookup_host((&*self.broker.host, self.broker.port)).await?.collect();
        let on_loopback = |ip: IpAddr| ip.is_loopback() && ip.is_ipv4();
        match addresses.iter().find(|to| on_loopback(to.ip()) && on_loopback(self.from)) {
            Some(&to) => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((self.from, 0).into())?;
                Ok(socket.connect(to).await?)
            }
            None => Ok(TcpStream::connect(&addresses[..]).await?),
        }
    }
}

impl Connection {
    /// Starts a clean session with a will, and subscribes to `commands`.
    pub async fn sign_in(
        &mut self,
        client_id: String,
        will: Message,
        commands: String,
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
        let subscribe = Subscribe { pkid: 1, ..Subscribe::new(commands, QoS::AtLeastOnce) };
        self.send(Packet::Subscribe(subscribe)).await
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
                Packet::PingResp => self.is_answered = true,
                Packet::SubAck(answer)
                    if answer.return_codes.contains(&SubscribeReasonCode::Failure) =>
                {
                    tracing::warn!(
                        "the MQTT broker denies us commands, so no host can ask for a birth"
                    );
                }
                _ => {}
            }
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
        Ok(timeout(PATIENCE, sent).await.context("the broker has stopped reading")??)
    }

    async fn next_packet(&mut self) -> Result<Packet> {
        loop {
            match Packet::read(&mut self.unread, MAX_INCOMING) {
                Err(CodecError::InsufficientBytes(_)) => {}
                packet => return packet.context("the broker sent a bad packet"),
            }
            let count = self.stream.read_buf(&mut self.unread).await?;
            ensure!(count > 0, "the broker has closed the connection");
        }
    }
}

/// A file that may be put there later. The line does not wait for its historian's papers.
fn watch<T: Send + Sync + 'static>(
    node: &Node,
    path: PathBuf,
    load: impl Fn(&Path) -> Result<T> + Send + 'static,
) -> Result<Live<Option<T>>> {
    node.housekeeping
        .watch(vec![path.clone()], move || path.exists().then(|| load(&path)).transpose())
}

fn parse_login(text: &str) -> io::Result<Login> {
    match text.lines().collect::<Vec<_>>()[..] {
        [user, password] => Ok(Login::new(user, password)),
        _ => Err(io::Error::other("it must have two lines: a user name, and then a password")),
    }
}
