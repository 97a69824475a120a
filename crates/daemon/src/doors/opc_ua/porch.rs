//! Takes the clients' connections, and relays their chunks to the library.
//!
//! The library takes any number of connections, buffers megabytes for each before it knows whose
//! it is, and never says where one came from. The porch makes up for that. It reads only the
//! header of a chunk, which is never encrypted.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use opcua::core::comms::tcp_types::ErrorMessage;
use opcua::types::{SimpleBinaryEncodable, StatusCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::{TICK, ticks};
use crate::access::{Access, Caller};
use crate::doors::remote_service::ABANDONED_AFTER;

const MOST_KNOWN: usize = 128;
const MOST_STRANGERS: usize = 128;
/// While strangers fill their places, one goes this often, so each has had over a second.
const CROWDED_PAUSE: Duration = Duration::from_millis(10);
/// Between the requests of a connection that has shown no token.
const STRANGER_PAUSE: Duration = Duration::from_millis(5);
/// For the library's last words to reach a client that has finished sending.
const PARTING: Duration = Duration::from_secs(1);

const HEADER: usize = 8;
const MAX_CHUNK: usize = 1 << 16;

pub struct Porch {
    library: SocketAddr,
    state: Mutex<State>,
}

struct State {
    /// In the order of their arrival.
    visits: BTreeMap<u64, Visit>,
    arrivals: u64,
    last_awake: Instant,
}

struct Visit {
    from: IpAddr,
    task: AbortHandle,
    /// The library's id for its secure channel.
    channel: Option<u32>,
    /// Its user, and the id of that user's latest session.
    known: Option<(Caller, u32)>,
}

/// Why a direction of a connection has ended.
enum End {
    Closed,
    Refused(StatusCode),
}

pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(_) => sleep(CROWDED_PAUSE).await,
        }
    }
}

impl Porch {
    pub fn new(library: SocketAddr) -> Self {
        let state = State { visits: BTreeMap::new(), arrivals: 0, last_awake: Instant::now() };
        Self { library, state: Mutex::new(state) }
    }

    pub async fn serve(self: &Arc<Self>, first: (TcpStream, SocketAddr), listener: &TcpListener) {
        self.admit(first);
        loop {
            self.admit(accept(listener).await);
            if self.lock().push_out_a_stranger() {
                sleep(CROWDED_PAUSE).await;
            }
        }
    }

    /// Closes the connections whose token has been revoked.
    pub async fn keep_order(&self, access: &Access) {
        let is_revoked = |visit: &Visit| {
            visit.known.as_ref().is_some_and(|(caller, _)| access.role_of(caller).is_none())
        };
        let mut ticks = ticks(TICK);
        loop {
            ticks.tick().await;
            self.awake().close_if(is_revoked);
        }
    }

    /// Notes that a channel is a known user's. Beyond [`MOST_KNOWN`] it remains a stranger's.
    pub fn recognise(&self, channel: u32, session: u32, caller: Caller) {
        let visits = &mut self.lock().visits;
        let has_room = visits.values().filter(|visit| visit.known.is_some()).count() < MOST_KNOWN;
        let visit = visits.values_mut().find(|visit| visit.channel == Some(channel));
        if let Some(visit) = visit.filter(|visit| has_room || visit.known.is_some()) {
            visit.known = Some((caller, session));
        }
    }

    pub fn address_of(&self, channel: u32) -> Option<IpAddr> {
        self.lock().visits.values().find(|visit| visit.channel == Some(channel)).map(|v| v.from)
    }

    /// The sessions of the known users that are connected.
    pub fn sessions(&self) -> Vec<u32> {
        self.lock().visits.values().filter_map(|visit| Some(visit.known.as_ref()?.1)).collect()
    }

    fn admit(self: &Arc<Self>, (client, from): (TcpStream, SocketAddr)) {
        let mut state = self.awake();
        state.arrivals += 1;
        let (porch, id) = (self.clone(), state.arrivals);
        let task = tokio::spawn(async move {
            porch.relay(id, client).await;
            porch.lock().visits.remove(&id);
        });
        let visit =
            Visit { from: from.ip(), task: task.abort_handle(), channel: None, known: None };
        state.visits.insert(id, visit);
    }

    async fn relay(&self, id: u64, mut client: TcpStream) {
        let Ok(mut library) = TcpStream::connect(self.library).await else { return };
        // These fail only on a connection that has already ended.
        drop((client.set_nodelay(true), library.set_nodelay(true)));
        let ((from_client, mut to_client), (from_library, mut to_library)) =
            (client.split(), library.split());
        let requests = async {
            let end = self.relay_requests(id, BufReader::new(from_client), &mut to_library).await;
            if matches!(end, End::Closed) {
                drop(to_library.shutdown().await);
                sleep(PARTING).await;
            }
            end
        };
        let end = tokio::select! {
            biased;
            end = requests => end,
            end = self.relay_responses(id, BufReader::new(from_library), &mut to_client) => end,
        };
        if let End::Refused(status) = end {
            let error = ErrorMessage::from_status_code(status).encode_to_vec();
            drop(timeout(PARTING, to_client.write_all(&error)).await);
        }
    }

    async fn relay_requests(
        &self,
        id: u64,
        mut client: impl AsyncRead + Unpin,
        library: &mut (impl AsyncWrite + Unpin),
    ) -> End {
        loop {
            let chunk = match read_chunk(&mut client).await {
                Ok(chunk) => chunk,
                Err(end) => return end,
            };
            let is_known = self.awake().visits.get(&id).map(|visit| visit.known.is_some());
            match is_known {
                None => return End::Closed,
                Some(true) => {}
                // More chunks would follow this one, and the library would keep them all.
                Some(false) if chunk[3] == b'C' => {
                    return End::Refused(StatusCode::BadRequestTooLarge);
                }
                Some(false) => sleep(STRANGER_PAUSE).await,
            }
            if library.write_all(&chunk).await.is_err() {
                return End::Closed;
            }
        }
    }

    async fn relay_responses(
        &self,
        id: u64,
        mut library: impl AsyncRead + Unpin,
        client: &mut (impl AsyncWrite + Unpin),
    ) -> End {
        while let Ok(chunk) = read_chunk(&mut library).await {
            if let [b'O', b'P', b'N', _, _, _, _, _, a, b, c, d, ..] = chunk[..]
                && let Some(visit) = self.lock().visits.get_mut(&id)
            {
                visit.channel = Some(u32::from_le_bytes([a, b, c, d]));
            }
            if client.write_all(&chunk).await.is_err() {
                break;
            }
        }
        End::Closed
    }

    /// If we have just been frozen, every connection is closed first: its client has moved on, and a
    /// write that it left here could overwrite one that it has since made at another copy.
    fn awake(&self) -> MutexGuard<'_, State> {
        let mut state = self.lock();
        if std::mem::replace(&mut state.last_awake, Instant::now()).elapsed() >= ABANDONED_AFTER {
            state.close_if(|_| true);
        }
        state
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a thread that panics never runs again")
    }
}

impl State {
    /// Closes the oldest stranger's connection if there are too many, and says whether it did.
    fn push_out_a_stranger(&mut self) -> bool {
        let mut strangers = self.visits.iter().filter(|(_, visit)| visit.known.is_none());
        let oldest =
            strangers.next().map(|(&id, _)| id).filter(|_| strangers.count() >= MOST_STRANGERS);
        oldest.and_then(|id| self.visits.remove(&id)).inspect(|visit| visit.task.abort()).is_some()
    }

    fn close_if(&mut self, must_go: impl Fn(&Visit) -> bool) {
        let gone = self.visits.extract_if(.., |_, visit| must_go(visit));
        gone.for_each(|(_, visit)| visit.task.abort());
    }
}

async fn read_chunk(stream: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>, End> {
    let mut header = [0; HEADER];
    stream.read_exact(&mut header).await.map_err(|_| End::Closed)?;
    let [kind @ .., _, a, b, c, d] = header;
    let size = u32::from_le_bytes([a, b, c, d]) as usize;
    if !matches!(&kind, b"HEL" | b"ACK" | b"ERR" | b"OPN" | b"MSG" | b"CLO") || size < HEADER {
        return Err(End::Refused(StatusCode::BadTcpMessageTypeInvalid));
    }
    if size > MAX_CHUNK {
        return Err(End::Refused(StatusCode::BadTcpMessageTooLarge));
    }
    let mut chunk = header.to_vec();
    chunk.resize(size, 0);
    stream.read_exact(&mut chunk[HEADER..]).await.map_err(|_| End::Closed)?;
    Ok(chunk)
}
