//! The listener: it takes connections up to a limit, and insists on TLS off loopback.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use baton_api::binding::REALM_HEADER;
use baton_api::{CLOCK_HEADER, Problem};
use baton_files::disk::read_secret;
use baton_files::tls;
use baton_model::{Sockets, read_text};
use baton_node::copy::{Service, TurnedAway};
use baton_node::{Live, Node};
use baton_os::ports::Listeners;
use baton_os::tcp;
use baton_os::threads::Timer;
use futures_util::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tower_service::Service as _;

use super::connections::{Connection, Connections, SWEEP_EVERY, TrackedStream};
use super::console::allow_other_origins;
use super::goodbye::SharedTls;
use super::patience::Patience;
use super::problem::PROBLEM_JSON;
use super::turns::Turns;
use super::{panics, writes};

const MAX_CONNECTIONS: usize = 16_384;
/// Clients get at most this share of the files that we may open, so the disk never goes without.
const SHARE_OF_FILES: (u64, u64) = (3, 4);
/// The most that one connection buffers, and so the limit on a request's head.
const MAX_BUFFER: usize = 64 << 10;
/// While strangers are at their limit, we look this often whether some have shown a token.
const CROWDED_PAUSE: Duration = Duration::from_millis(125);
/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;

pub struct Listener {
    socket: Listeners,
    tls: Option<Live<ServerConfig>>,
    most_connections: usize,
}

impl Listener {
    /// Listens with TLS if the copy has a certificate, which off loopback it must.
    pub fn open(node: &Node, addresses: Sockets) -> Result<Self> {
        let path = node.dir.certificate();
        let watch = |path: PathBuf| {
            node.housekeeping.watch(vec![path.clone()], move || read_secret(&path, tls::server))
        };
        let has_tls = path.exists() || !addresses.are_loopback();
        let tls = has_tls.then(|| watch(path.clone())).transpose()?;
        if has_tls {
            report_lapses(node, path)?;
        }
        let socket = Listeners::open(addresses)?;
        let files = baton_os::raise_file_limit()?;
        let most_connections =
            MAX_CONNECTIONS.min((files / SHARE_OF_FILES.1 * SHARE_OF_FILES.0) as usize);
        Ok(Self { socket, tls, most_connections })
    }

    /// Answers requests until the node stops.
    pub async fn serve(self, service: Service) -> io::Result<()> {
        let router = super::router(service.clone());
        let (mut connections, mut pause) = (Connections::default(), Timer::new()?);
        let mut sweeps = pin!(futures_util::stream::unfold(Timer::new()?, async |mut timer| {
            timer.sleep(SWEEP_EVERY).await;
            Some(((), timer))
        }));
        let (mut patience, turns) = (Patience::default(), Turns::default());
        loop {
            let accepted = tokio::select! {
                accepted = self.socket.accept() => accepted,
                _ = sweeps.next(), if !connections.is_empty() => {
                    connections.sweep(|caller| service.access().role_of(caller).is_some());
                    patience.handle_sweep();
                    continue;
                }
            };
            let Ok((stream, from)) = accepted else {
                pause.sleep(CROWDED_PAUSE).await;
                continue;
            };
            if connections.is_full(self.most_connections) {
                service.count_refusal(TurnedAway::Connections);
                continue;
            }
            // It fails only on a connection that has already ended.
            drop(stream.set_nodelay(true));
            let tls = self.tls.as_ref().map(|tls| tls.load_full());
            let connection = Connection::new(from.ip(), stream.as_raw_fd());
            if tls.is_some() {
                connection.note_handshake_owed();
            }
            let visit = visit(
                TrackedStream(stream, connection.clone()),
                tls,
                router.clone(),
                service.clone(),
            );
            connections
                .add(&connection, tokio::spawn(turns.clone().take(connection.clone(), visit)));
            self.make_room(&mut connections, &mut patience, &mut pause, &service).await;
        }
    }

    /// Meanwhile new connections wait in the kernel's queue, as many as it holds.
    async fn make_room(
        &self,
        connections: &mut Connections,
        patience: &mut Patience,
        pause: &mut Timer,
        service: &Service,
    ) {
        while self.is_crowded(connections) && patience.is_left() {
            let unlimited = connections.count_unlimited();
            pause.sleep(CROWDED_PAUSE).await;
            if connections.count_unlimited() == unlimited {
                patience.handle_wasted_pause();
            }
        }
        if self.is_crowded(connections) {
            patience.handle_flood();
            for _ in 0..connections.push_out_strangers().await {
                service.count_refusal(TurnedAway::Connections);
            }
        }
    }

    fn is_crowded(&self, connections: &mut Connections) -> bool {
        connections.has_too_many_strangers() || connections.is_full(self.most_connections)
    }
}

async fn visit(
    stream: TrackedStream,
    tls: Option<Arc<ServerConfig>>,
    router: Router,
    service: Service,
) {
    let connection = stream.1.clone();
    let Some(tls) = tls else { return converse(stream, connection, router, service).await };
    let mut first = [0];
    if stream.0.peek(&mut first).await.is_ok_and(|length| length > 0) && first != [HANDSHAKE] {
        service.count_refusal(TurnedAway::NoTls);
        // A client that has gone needs no answer.
        return drop(refuse_plain_text(stream.0).await);
    }
    if tcp::silence_of_peer(connection.socket).is_none() {
        // The client has given up. Handshakes for such would keep the next ones waiting until they gave up too.
        return service.count_refusal(TurnedAway::Stale);
    }
    // Boxed, or every plain connection would carry the memory of a TLS session.
    Box::pin(async {
        if let Ok(stream) = TlsAcceptor::from(tls).accept(stream).await {
            converse(SharedTls::new(stream), connection, router, service).await;
        }
    })
    .await;
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    connection: Arc<Connection>,
    router: Router,
    service: Service,
) {
    let answer = hyper::service::service_fn(|request: Request<Incoming>| {
        let route = |request| route(request, &connection, &router, &service);
        allow_other_origins(request.map(Body::new), route).map(|mut response| {
            response.headers_mut().insert(REALM_HEADER, service.access().newest_realm().into());
            response
                .headers_mut()
                .insert(CLOCK_HEADER, (super::clock::read().as_millis() as u64).into());
            let is_late = connection.note_answer();
            if is_late {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        })
    });
    let mut http = http1::Builder::new();
    let serving =
        pin!(http.max_buf_size(MAX_BUFFER).serve_connection(TokioIo::new(stream), answer));
    // An error is the client's doing, and hyper has told it so if it could. A panic is in an answer's stream.
    drop(panics::contained(serving).await);
}

async fn route(
    mut request: Request,
    connection: &Arc<Connection>,
    router: &Router,
    service: &Service,
) -> Response {
    if writes::is_small_write(&request) {
        // Boxed, or every idle connection would keep the room for it.
        let mut answer = Box::pin(writes::answer(service, connection, request));
        return panics::contained(answer.as_mut()).await.unwrap_or_else(panics::apology);
    }
    request.extensions_mut().insert(connection.clone());
    let answer = panics::contained(pin!(router.clone().call(request))).await;
    answer.map_or_else(panics::apology, |Ok(response)| response)
}

async fn refuse_plain_text(mut stream: TcpStream) -> io::Result<()> {
    let detail = "this copy speaks only TLS: use https, and revoke any token that was just sent";
    let body = serde_json::to_string(&Problem::new(StatusCode::BAD_REQUEST, detail))?;
    let head = format!("content-type: {PROBLEM_JSON}\r\ncontent-length: {}", body.len());
    let answer = format!("HTTP/1.1 400 Bad Request\r\nconnection: close\r\n{head}\r\n\r\n{body}");
    stream.write_all(answer.as_bytes()).await?;
    stream.shutdown().await?;
    // Closing with its request unread would reset the connection, and the answer with it.
    tokio::io::copy(&mut stream.take(MAX_BUFFER as u64), &mut tokio::io::sink()).await.map(drop)
}

/// No client can connect to read a status once the certificate is out of date, so the diagnostics say it.
fn report_lapses(node: &Node, path: PathBuf) -> Result<()> {
    let files = vec![path.clone()];
    let validity = node.housekeeping.watch(files, move || Ok(tls::validity(&read_text(&path)?)))?;
    let mut said = None;
    node.housekeeping.add(move || {
        let lapse = validity.load().and_then(|it| it.lapse(SystemTime::now()));
        if lapse != said && let Some(lapse) = &lapse {
            tracing::error!(
                "this copy's certificate {lapse}, so no client can connect: set the clock, or run `baton renew`"
            );
        }
        said = lapse;
    });
    Ok(())
}
