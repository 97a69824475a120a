//! Where a plant's files lie.
//!
//! ```text
//! arbiter/arbiter.key           secret; belongs on no node's host
//! plant.key                     secret; signs revisions and API tokens, and belongs on no node's host
//! authority.key                 secret; signs the copies' certificates, and belongs on no node's host
//! authority.pem                 what clients must trust, if any copy speaks TLS
//! plant.json                    where every copy answers; the console's map of the plant
//! lines/LINE/line.toml          these three are shared by the line's nodes, and hold no secret
//! lines/LINE/public-keys.toml
//! lines/LINE/api-tokens.toml
//! lines/LINE/revision           the newest that was applied, as the plant's key signed it
//! lines/LINE/floor              an epoch above which its gateways start, if it was made from a backup
//! lines/LINE/NODE/node.key      secret; only that node's host needs this directory
//! lines/LINE/NODE/tls.pem       secret; a copy's key and certificate, if it speaks TLS
//! lines/LINE/NODE/changes/      a copy's record of who changed what
//! lines/LINE/NODE/data/         state, and nothing else
//! lines/LINE/NODE/log/          a gateway's record of what it did
//! adapters/LINE.COPY.KIND/         secret; all that an adapter may read: its token, and its own keys
//! ```

use std::path::{Path, PathBuf};

/// The name of the list of a plant's processes.
pub const MANIFEST: &str = "processes.json";

/// The directory of a whole plant.
#[derive(Clone, Debug)]
pub struct PlantDir(PathBuf);

impl PlantDir {
    /// The plant at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The arbiter's own directory.
    pub fn arbiter(&self) -> PathBuf {
        self.0.join("arbiter")
    }

    /// The arbiter's secret key.
    pub fn arbiter_key(&self) -> PathBuf {
        self.arbiter().join("arbiter.key")
    }

    /// The secret key that signs revisions and lists of API tokens.
    pub fn key(&self) -> PathBuf {
        self.0.join("plant.key")
    }

    /// The secret key of the plant's certificate authority.
    pub fn authority_key(&self) -> PathBuf {
        self.0.join("authority.key")
    }

    /// The certificate of the plant's authority.
    pub fn authority(&self) -> PathBuf {
        self.0.join("authority.pem")
    }

    /// The list of every line's copies and their addresses.
    pub fn directory(&self) -> PathBuf {
        self.0.join("plant.json")
    }

    /// The list of its processes.
    pub fn manifest(&self) -> PathBuf {
        self.0.join(MANIFEST)
    }

    /// The directory that holds every line's.
    pub fn lines(&self) -> PathBuf {
        self.0.join("lines")
    }

    /// The directory that holds every adapter's.
    pub fn adapters(&self) -> PathBuf {
        self.0.join("adapters")
    }

    /// The directory of one adapter, such as `a.opcua`. It lies apart from every node's key.
    pub fn adapter(&self, line: &str, name: &str) -> PathBuf {
        self.adapters().join(format!("{line}.{name}"))
    }

    /// The directory of one line.
    pub fn line(&self, name: &str) -> LineDir {
        LineDir(self.lines().join(name))
    }
}

/// The directory of one line.
#[derive(Clone, Debug)]
pub struct LineDir(PathBuf);

impl LineDir {
    /// The line at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The plant that it lies in.
    pub fn plant(&self) -> PlantDir {
        PlantDir(self.0.join("../.."))
    }

    /// The line's configuration.
    pub fn config(&self) -> PathBuf {
        self.0.join("line.toml")
    }

    /// The public keys of its nodes and of the arbiter.
    pub fn public_keys(&self) -> PathBuf {
        self.0.join("public-keys.toml")
    }

    /// The digests of the bearer tokens that its copies accept.
    pub fn api_tokens(&self) -> PathBuf {
        self.0.join("api-tokens.toml")
    }

    /// An epoch above which its gateways start.
    pub fn floor(&self) -> PathBuf {
        self.0.join("floor")
    }

    /// The directory of one of its nodes.
    pub fn node(&self, name: &str) -> NodeDir {
        NodeDir(self.0.join(name))
    }
}

/// The directory of one copy or gateway.
#[derive(Clone, Debug)]
pub struct NodeDir(PathBuf);

impl NodeDir {
    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The node's secret key.
    pub fn key(&self) -> PathBuf {
        self.0.join("node.key")
    }

    /// A copy's secret TLS key and its certificate.
    pub fn certificate(&self) -> PathBuf {
        self.0.join("tls.pem")
    }

    /// A copy's record of who changed what.
    pub fn changes(&self) -> PathBuf {
        self.0.join("changes")
    }

    /// The node's state.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// A gateway's log.
    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }
}
