//! What copies and gateways alike are given to run with: their configuration, keys and directories.

mod departure;
mod housekeeping;
mod keys;
mod options;
mod revision;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use baton_control::{Readout, Section};
use baton_files::disk::DataDir;
use baton_files::layout::{LineDir, NodeDir};
use baton_files::load;
use baton_lease::Notary;
use baton_line::Courier;
use baton_model::{Digests, Fate, Line, NodeId, Remembering, Revision, Signed};
use baton_os::memory::{apart, tidy_up};
use baton_os::systemd::Heartbeat;
use baton_wire::Keyring;
use tokio::sync::watch;

pub(crate) use self::departure::Departure;
use self::housekeeping::Housekeeping;
pub use self::housekeeping::Live;
pub(crate) use self::keys::KeyWatch;
use self::keys::KeyringNotary;
pub use self::options::{Diagnostics, NodeOptions};

/// How a node ends its complaint if it is no longer one of its line's, so that no supervisor need try it again.
pub const HAS_LEFT: &str = "start only what the plant's processes.json now lists";

/// A node that has its configuration and its keys.
pub struct Node {
    /// Which of the line's nodes it is.
    pub id: NodeId,
    /// The revision of the line that it starts with. A gateway has only [its part](Line::keep_only_the_part_of).
    pub line: Arc<Line>,
    /// These three were made from the whole of it. Only a gateway has the last.
    pub(crate) fingerprint: u64,
    pub(crate) digests: Digests,
    pub(crate) readout: Option<Readout>,
    /// What its file says.
    pub file: Arc<Revision>,
    /// The applied revision that it starts with instead, if any.
    pub applied: Option<Arc<Signed>>,
    /// Its own keys, and the others' public ones.
    pub keys: Live<Keyring>,
    pub(crate) key_watch: KeyWatch,
    /// What the revisions that it has taken up mean for this process.
    pub fate: watch::Sender<Fate>,
    pub(crate) departure: Departure,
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
        // The parser's leavings stay in another heap, and this one gets only a tidy copy of the line.
        let remembering = Remembering::up_to(3);
        let data = data_path(&line_dir.node(&name), options);
        let parsed = apart(|| revision::read_ahead(&line_dir, &data))?;
        let node = Self::load_from(line_dir, &name, parsed.clone(), options);
        drop((parsed, remembering));
        tidy_up();
        node
    }

    fn load_from(
        line_dir: LineDir,
        name: &str,
        (text, line): (String, Line),
        options: &NodeOptions,
    ) -> Result<Self> {
        let file = Arc::new(Revision::first(&text, &line));
        let line = load::with_identity(&line_dir, line)?;
        let Some(id) = line.member_named(name) else {
            let names = line.roster().node_ids().map(|node| line.name_of(node));
            let names = Vec::from_iter(names.filter(|it| line.member_named(it).is_some()));
            bail!(
                "{} has no node {name}; its nodes are {}; {HAS_LEFT}",
                line.name,
                names.join(", ")
            );
        };
        load::check_node(&line_dir, &line, id)?;
        let (dir, housekeeping) = (line_dir.node(name), Housekeeping::start()?);
        let (data, keys) = (data_path(&dir, options), load::keys(&line_dir, &line, id)?);
        let joined = options.joined.or(line.membership.joined(id));
        let (mut line, applied) = revision::at_start((&file, line), &line_dir, &data, &keys)?;
        anyhow::ensure!(
            line.member_named(name) == Some(id) && line.membership.joined(id) == joined,
            "this {name} is no node of {} in revision {}; {HAS_LEFT}",
            line.name,
            line.revision.number
        );
        line.keep_only_the_inputs_of(id);
        let (fingerprint, digests, mut readout) = (line.fingerprint(), line.digests(), None);
        if let NodeId::Gateway(me) = id {
            readout = Some(Section::new(&line, line.section_of(me)).readout());
            line.keep_only_the_part_of(me);
        }
        let line = Arc::new(line);
        let key_watch = KeyWatch::start(&housekeeping, (&line_dir, &data), line.clone(), id)?;
        let fate = watch::Sender::new(Fate::Stays);
        let departure = Departure::new((&line, id), &data, key_watch.live.clone(), fate.clone());
        anyhow::ensure!(
            !departure.is_on_disk(),
            "this {name} was replaced or removed while it was away from {}; {HAS_LEFT}",
            line.name
        );
        Ok(Self {
            id,
            line,
            fingerprint,
            digests,
            readout,
            file,
            applied,
            keys: key_watch.live.clone(),
            key_watch,
            fate,
            departure,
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

    /// Brings it later revisions, and hands out the one that it has.
    pub fn courier(&self) -> Courier {
        let mut courier = Courier::new(self.line.roster(), self.id);
        if let Some(signed) = &self.applied {
            courier.handle_taken(self.line.revision.number, signed.clone());
        }
        courier
    }

    /// Where a copy keeps its record of changes.
    pub fn changes_dir(&self, options: &NodeOptions) -> PathBuf {
        options.log.clone().unwrap_or_else(|| self.dir.changes())
    }

    /// Locks its data directory.
    pub fn open_data(&self, options: &NodeOptions) -> Result<DataDir> {
        DataDir::open(data_path(&self.dir, options), &self.line, self.id)
    }
}

fn data_path(dir: &NodeDir, options: &NodeOptions) -> PathBuf {
    options.data.clone().unwrap_or_else(|| dir.data())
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
