//! What copies and gateways alike are given to run with: their configuration, keys and directories.

mod housekeeping;
mod keys;
mod options;
mod revisions;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use baton_files::disk::{DataDir, KeptRevisions};
use baton_files::layout::{LineDir, NodeDir};
use baton_lease::Notary;
use baton_model::{Line, NodeId};
use baton_os::systemd::Heartbeat;
use baton_wire::Keyring;

use self::housekeeping::Housekeeping;
pub use self::housekeeping::Live;
use self::keys::{KeyFiles, KeyKeeper, KeyringNotary};
pub use self::options::{Diagnostics, NodeOptions};
pub(crate) use self::revisions::{Prepared, Reviser};

const LOOK_AGAIN: std::time::Duration = std::time::Duration::from_millis(250);

/// A node that has its configuration and its keys.
pub struct Node {
    /// Which of the line's nodes it is.
    pub id: NodeId,
    /// The line's configuration, as it started with it.
    pub line: Arc<Line>,
    /// The same, as of the latest revision that it has.
    pub lines: Live<Line>,
    /// The revisions in its data directory.
    pub kept: Arc<KeptRevisions>,
    /// Its own keys, and the others' public ones.
    pub keys: Live<Keyring>,
    key_keeper: Arc<KeyKeeper>,
    /// The files that the line's nodes share.
    pub line_dir: LineDir,
    /// Its own files.
    pub dir: NodeDir,
    /// Takes up files that change.
    pub housekeeping: Housekeeping,
    /// The drive thread's sign of life.
    pub heartbeat: Heartbeat,
    /// The drive thread's real-time priority, if it is to have one.
    pub priority: Option<u8>,
    /// The DSCP of the lease plane's datagrams.
    pub dscp: u8,
}

impl Node {
    /// Reads the configuration and the keys.
    pub fn load(options: &NodeOptions) -> Result<Self> {
        let (line_dir, name) = locate(options).with_context(|| {
            let dir = options.dir.display();
            format!("{dir} is not a node's directory; `baton init` makes PLANT/lines/LINE/NODE")
        })?;
        let dir = line_dir.node(&name);
        let kept = KeptRevisions::in_data(&options.data.clone().unwrap_or_else(|| dir.data()));
        let (line, id) = await_place(&line_dir, &kept, &name)?;
        let housekeeping = Housekeeping::start()?;
        let files = KeyFiles { public: line_dir.public_keys(), secret: dir.key() };
        let watched = vec![files.public.clone(), files.secret.clone()];
        let key_keeper = Arc::new(KeyKeeper::new(id, files, line.clone())?);
        let theirs = key_keeper.clone();
        housekeeping.watch(watched, move || theirs.reload())?;
        Ok(Self {
            id,
            lines: Arc::new(line.clone().into()),
            line,
            kept: kept.into(),
            keys: key_keeper.keys.clone(),
            key_keeper,
            line_dir,
            dir,
            housekeeping,
            heartbeat: Heartbeat::default(),
            priority: options.realtime_priority,
            dscp: options.dscp,
        })
    }

    /// Its name in the line's configuration.
    pub fn name(&self) -> &str {
        self.line.name_of(self.id)
    }

    /// Signs and verifies for the lease plane.
    pub fn notary(&self) -> Box<dyn Notary> {
        Box::new(KeyringNotary(self.keys.clone()))
    }

    /// Where a copy keeps the line's records.
    pub fn changes_dir(&self, options: &NodeOptions) -> PathBuf {
        options.log.clone().unwrap_or_else(|| self.dir.changes())
    }

    /// Locks its data directory.
    pub fn open_data(&self, options: &NodeOptions) -> Result<DataDir> {
        DataDir::open(options.data.clone().unwrap_or_else(|| self.dir.data()), &self.line, self.id)
    }
}

/// A node that has its key, and is not on the line yet, waits for the revision that adds it.
fn await_place(
    line_dir: &LineDir,
    kept: &KeptRevisions,
    name: &str,
) -> Result<(Arc<Line>, NodeId)> {
    let mut has_told = false;
    loop {
        let line = revisions::to_start_with(line_dir, &line_dir.node(name), kept)?;
        if let Some(id) = line.node_named(name) {
            let text = std::fs::read_to_string(line_dir.config()).unwrap_or_default();
            if line.revision.contents()?.text() != text {
                let (number, file) = (line.revision.id(), line_dir.config());
                tracing::warn!(
                    "runs revision {number}; only `baton apply` brings in what differs in {}",
                    file.display()
                );
            }
            return Ok((line.into(), id));
        }
        let names: Vec<_> = line.roster().node_ids().map(|node| line.name_of(node)).collect();
        let words = format!("{} has no node {name}; its nodes are {}", line.name, names.join(", "));
        if !line_dir.node(name).key().exists() {
            bail!(words);
        }
        if !std::mem::replace(&mut has_told, true) {
            tracing::warn!("{words}; waiting for {} to add it", line_dir.revision().display());
        }
        std::thread::sleep(LOOK_AGAIN);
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
