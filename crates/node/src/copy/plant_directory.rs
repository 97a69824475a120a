//! Where a copy learns of the plant's other lines. Only the console needs that.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use baton_api::Directory;
use baton_files::disk::read_text;
use baton_model::{Line, Network};

use crate::node::Node;

/// The plant's directory, which is read when asked for and so costs no memory.
#[derive(Clone)]
pub struct DirectoryFile {
    path: PathBuf,
    scheme: &'static str,
}

impl DirectoryFile {
    pub fn of(node: &Node) -> Self {
        let scheme = if node.dir.certificate().exists() { "https" } else { "http" };
        Self { path: node.line_dir.plant().directory(), scheme }
    }

    /// Reads it on another thread, since the disk may be stalled. Our own `line` may be newer than the file.
    pub async fn read(&self, line: &Line) -> Result<Directory> {
        let path = self.path.clone();
        let read = move || match path.exists() {
            true => read_text(&path, |text| serde_json::from_str(text)),
            false => Ok(Directory { lines: BTreeMap::new(), second_roots: BTreeMap::new() }),
        };
        let mut directory: Directory = tokio::task::spawn_blocking(read).await??;
        let root = |socket| format!("{}://{socket}", self.scheme);
        let copies = line.each_copy().map(|copy| (copy.name.clone(), root(copy.http.first())));
        let listed = directory.lines.insert(line.name.clone(), copies.collect());
        for (_, root) in listed.iter().flatten() {
            directory.second_roots.remove(root);
        }
        directory.second_roots.extend(line.each_copy().filter_map(|copy| {
            Some((root(copy.http.first()), root(copy.http.on(Network::Second)?)))
        }));
        Ok(directory)
    }
}
