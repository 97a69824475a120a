//! What copies and gateways alike do to start and to stop.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use baton_lease::{Notary, Signature, Signer};
use baton_model::{Line, NodeId};
use baton_wire::{Keyring, NodeKey, PublicKeys};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;

use crate::chores::{Chores, Live};
use crate::disk::{DataDir, read_secret, read_text};
use crate::doors;
use crate::layout::{LineDir, NodeDir};
use crate::systemd::Heart;
use crate::traffic::TrafficMetrics;

/// A killed process keeps its ports and locks until the kernel has torn it down.
const RELEASE_TRIES: usize = 50;
const RELEASE_PAUSE: Duration = Duration::from_millis(20);

/// Diagnostics wait here while standard error is stalled, and beyond this many lines are lost.
const DIAGNOSTICS_BUFFER: usize = 256;

/// Which node to run.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// The node's directory, such as PLANT/lines/line-01/a. PLANT/lines/line-01.a means the same
    pub dir: PathBuf,
    /// Where its state is kept [default: DIR/data]
    #[arg(long, value_name = "PATH")]
    pub data: Option<PathBuf>,
    /// Where a gateway's log is kept [default: DIR/log], or a copy's record of changes
    /// [default: DIR/changes]
    #[arg(long, value_name = "PATH")]
    pub log: Option<PathBuf>,
    /// Where a copy that serves OPC UA files its clients' certificates [default: DIR/opcua]
    #[arg(long, value_name = "PATH")]
    pub opcua_state: Option<PathBuf>,
    /// How to write diagnostics to standard error
    #[arg(long, value_enum, default_value_t, value_name = "FORMAT", env = "BATON_DIAGNOSTICS")]
    pub diagnostics: Diagnostics,
    /// Run the threads that drive under SCHED_FIFO, at this priority
    #[arg(long, value_name = "1-99", env = "BATON_REALTIME_PRIORITY")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=99))]
    pub realtime_priority: Option<u8>,
}

/// The format of diagnostics. Both give each event's fields by name.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum Diagnostics {
    /// For people
    #[default]
    Text,
    /// One object a line, for log collectors
    Json,
}

/// A node that has its configuration and its keys.
pub struct Node {
    pub id: NodeId,
    pub line: Arc<Line>,
    pub keys: Live<Keyring>,
    pub line_dir: LineDir,
    pub dir: NodeDir,
    pub opcua_state: PathBuf,
    pub traffic: TrafficMetrics,
    pub chores: Chores,
    pub heart: Heart,
    pub priority: Option<u8>,
}

impl Node {
    pub fn load(options: &NodeOptions) -> Result<Self> {
        let (line_dir, name) = locate(options).with_context(|| {
            let dir = options.dir.display();
            format!("{dir} is not a node's directory; `baton init` makes PLANT/lines/LINE/NODE")
        })?;
        let line = Arc::new(Line::load(line_dir.config())?);
        let Some(id) = line.node_named(&name) else {
            let names: Vec<_> = line.roster().node_ids().map(|node| line.name_of(node)).collect();
            bail!("{} has no node {name}; its nodes are {}", line.name, names.join(", "));
        };
        let (dir, chores) = (line_dir.node(&name), Chores::start()?);
        let (public, secret, theirs) = (line_dir.public_keys(), dir.key(), line.clone());
        let files = vec![public.clone(), secret.clone()];
        let keys = chores.watch(files, move || load_keys(&theirs, id, &secret, &public))?;
        Ok(Self {
            id,
            line,
            keys,
            line_dir,
            opcua_state: options.opcua_state.clone().unwrap_or_else(|| dir.opcua()),
            dir,
            traffic: TrafficMetrics::default(),
            chores,
            heart: Heart::default(),
            priority: options.realtime_priority,
        })
    }

    pub fn name(&self) -> &str {
        self.line.name_of(self.id)
    }

    pub fn notary(&self) -> Box<dyn Notary> {
        Box::new(KeyringNotary(self.keys.clone()))
    }

    pub fn open_data(&self, options: &NodeOptions) -> Result<DataDir> {
        DataDir::open(options.data.clone().unwrap_or_else(|| self.dir.data()), &self.line, self.id)
    }
}

fn load_keys(line: &Line, us: NodeId, secret: &Path, public: &Path) -> Result<Keyring> {
    // A rotation writes a secret before its public half, so in this order none is missing.
    let public_keys = read_text(public, PublicKeys::from_text)?;
    let secrets = read_secret(secret, NodeKey::from_text)?;
    let nodes = line.roster().node_ids().map(|node| (node, line.name_of(node)));
    Keyring::new(us, secrets, nodes, &public_keys).with_context(|| {
        format!("take {} and {} from the same `baton init`", secret.display(), public.display())
    })
}

struct KeyringNotary(Live<Keyring>);

impl Notary for KeyringNotary {
    fn sign(&self, text: &[u8]) -> Signature {
        self.0.load().sign(text).into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        match signer {
            Signer::Node(node) => self.0.load().verify(node, text, &(*signature).into()),
            Signer::Arbiter => self.0.load().verify_arbiter(text, &(*signature).into()),
        }
    }
}

fn locate(options: &NodeOptions) -> Result<(LineDir, String)> {
    // The name of a systemd instance cannot hold a slash, and that of a line or a node has no dot.
    let dir = match options.dir.extension() {
        Some(node) if !options.dir.exists() => options.dir.with_extension("").join(node),
        _ => options.dir.clone(),
    };
    let dir = dir.canonicalize()?;
    let name = dir.file_name().and_then(|name| name.to_str()).context("it has no name")?;
    let line_dir = LineDir::new(dir.parent().context("it has no parent")?);
    anyhow::ensure!(line_dir.config().exists(), "there is no {}", line_dir.config().display());
    Ok((line_dir, name.to_owned()))
}

/// Binds a socket, and says what to do if that fails.
pub fn bind<S>(address: SocketAddr, bind: impl Fn(SocketAddr) -> io::Result<S>) -> Result<S> {
    once_released(ErrorKind::AddrInUse, || bind(address)).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "{address} is in use; stop the process that has it (`ss -tulpn src {address}` names \
             it), or give this node another address in line.toml"
        ),
        ErrorKind::AddrNotAvailable => anyhow!(
            "this host has no address {}; run the node on its own host, or correct line.toml",
            address.ip()
        ),
        _ => anyhow!("cannot listen on {address}: {error}"),
    })
}

/// Tries for a second to take something that the node's previous process may still have.
pub fn once_released<T>(taken: ErrorKind, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..RELEASE_TRIES {
        match take() {
            Err(error) if error.kind() == taken => std::thread::sleep(RELEASE_PAUSE),
            result => return result,
        }
    }
    take()
}

/// Makes the calling thread the node's point thread, until `main` returns.
pub fn run(format: Diagnostics, main: impl Future<Output = Result<()>>) -> Result<()> {
    abort_on_panic();
    let (stderr, _flush_at_exit) = tracing_appender::non_blocking::NonBlockingBuilder::default()
        .buffered_lines_limit(DIAGNOSTICS_BUFFER)
        .thread_name("diagnostics")
        .finish(io::stderr());
    let diagnostics = tracing_subscriber::fmt().with_writer(stderr).with_target(false);
    // The OPC UA library has a line for every bad packet, and may quote it.
    let ours =
        Targets::new().with_default(LevelFilter::INFO).with_target("opcua", LevelFilter::OFF);
    tracing::dispatcher::set_global_default(match format {
        Diagnostics::Text => diagnostics.finish().with(ours).into(),
        Diagnostics::Json => diagnostics.json().flatten_event(true).finish().with(ours).into(),
    })?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(main)
}

/// A node that has lost one of its threads must not live on, however it was compiled. Only a
/// door's can be done without.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        doors::contain_panic();
        std::process::abort();
    }));
}

/// Starts to listen for SIGTERM and SIGINT, and gives a future that waits for either.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
