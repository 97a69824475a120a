//! Where a copy learns of the plant's other lines. Only the console needs that.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use baton_api::Directory;
use baton_files::disk::read_text;
use baton_model::{Line, Network, Sockets};

use crate::node::{Live, Node};

/// The plant's directory, which is read when asked for and so costs no memory.
#[derive(Clone)]
pub struct DirectoryFile {
    path: PathBuf,
    scheme: &'static str,
    lines: Live<Line>,
}

impl DirectoryFile {
    pub fn of(node: &Node) -> Self {
        let scheme = if node.dir.certificate().exists() { "https" } else { "http" };
        Self { path: node.line_dir.plant().directory(), scheme, lines: node.lines.clone() }
    }

    /// Reads it on another thread, since the disk may be stalled.
    pub async fn read(&self) -> Result<Directory> {
        let path = self.path.clone();
        let read =
            move || path.exists().then(|| read_text(&path, |text| serde_json::from_str(text)));
        let listed: Option<Directory> = tokio::task::spawn_blocking(read).await?.transpose()?;
        let Some(mut directory) = listed else { return Ok(self.own_line()) };
        // Nobody need bring this host a new file when copies come and go.
        if self.lines.load().revision.id().number > 1 {
            let Directory { lines, second_roots } = self.own_line();
            directory.lines.extend(lines);
            directory.second_roots.extend(second_roots);
        }
        Ok(directory)
    }

    /// What a copy can say without the file.
    fn own_line(&self) -> Directory {
        let line = self.lines.load();
        let root = |socket: SocketAddr| {
            let scheme = if socket.ip().is_loopback() { self.scheme } else { "https" };
            format!("{scheme}://{socket}")
        };
        let roots = line.copies.iter().map(|copy| (copy.name.clone(), root(copy.http.first())));
        let both = |http: Sockets| Some((root(http.first()), root(http.on(Network::Second)?)));
        Directory {
            lines: [(line.name.clone(), roots.collect())].into(),
            second_roots: line.copies.iter().filter_map(|copy| both(copy.http)).collect(),
        }
    }
}
