//! Where a copy learns of the plant's other lines. Only the console needs that.

use std::path::PathBuf;

use anyhow::Result;
use baton_api::Directory;
use baton_files::disk::read_text;
use baton_model::Network;

use crate::node::Node;

/// The plant's directory, which is read when asked for and so costs no memory.
#[derive(Clone)]
pub struct DirectoryFile {
    path: PathBuf,
    /// What a copy can say without the file.
    own_line: Directory,
}

impl DirectoryFile {
    pub fn of(node: &Node) -> Self {
        let scheme = if node.dir.certificate().exists() { "https" } else { "http" };
        let copies = node
            .line
            .copies
            .iter()
            .map(|copy| (copy.name.clone(), format!("{scheme}://{}", copy.http.first())));
        let root = |socket| format!("{scheme}://{socket}");
        let second_roots = node.line.each_copy().filter_map(|copy| {
            Some((root(copy.http.first()), root(copy.http.on(Network::Second)?)))
        });
        let lines = [(node.line.name.clone(), copies.collect())].into();
        let own_line = Directory { lines, second_roots: second_roots.collect() };
        Self { path: node.line_dir.plant().directory(), own_line }
    }

    /// Reads it on another thread, since the disk may be stalled.
    pub async fn read(&self) -> Result<Directory> {
        let Self { path, own_line } = self.clone();
        let read = move || match path.exists() {
            true => read_text(&path, |text| serde_json::from_str(text)),
            false => Ok(own_line),
        };
        tokio::task::spawn_blocking(read).await?
    }
}
