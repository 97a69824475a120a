//! What systemd would do for one unit: run its command, and listen to what it says.

use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::Command;

use crate::harness::{Running, Site, eventually};

pub struct Service {
    pub process: Running,
    socket: UnixDatagram,
}

impl Service {
    /// Returns when the node says that it is ready.
    pub fn start(site: &Site, command: &mut Command) -> Self {
        let name = format!("baton-notify-{}", fastrand::u64(..));
        let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap());
        let socket = socket.unwrap();
        socket.set_nonblocking(true).unwrap();
        let process = site.background(command.env("NOTIFY_SOCKET", format!("@{name}")));
        let service = Self { process, socket };
        service.wait_for("READY=1");
        service
    }

    /// What it has said since we last listened.
    pub fn news(&self) -> String {
        let (mut news, mut bytes) = (String::new(), [0; 4096]);
        while let Ok(length) = self.socket.recv(&mut bytes) {
            news += &format!("{}\n", String::from_utf8_lossy(&bytes[..length]));
        }
        news
    }

    pub fn wait_for(&self, words: &str) {
        let wanted = |news| format!("`{words}` in `{news}`:\n{}", self.process.printed());
        eventually(|| {
            let news = self.news();
            if news.contains(words) { Ok(()) } else { Err(wanted(news)) }
        });
    }
}

/// The values of one key of a unit, such as `baton-copy@line-01.a`, as installed under `root`.
pub fn setting(root: &Path, unit: &str, key: &str) -> Vec<String> {
    let (template, instance) = unit.split_once('@').unwrap();
    let shared = if unit.starts_with("baton-adapter-") { "adapter" } else { "node" };
    let files = [
        format!("{template}@.service"),
        format!("{template}@.service.d/{shared}.conf"),
        format!("{template}@.service.d/10-sandbox.conf"),
    ];
    let texts = files.map(|file| fs::read_to_string(root.join("lib/systemd/system").join(file)));
    let text = texts.map(Result::unwrap).concat().replace("%i", instance);
    let values = text.lines().filter_map(|line| line.strip_prefix(key)?.strip_prefix('='));
    values.map(String::from).collect()
}

/// The unit's command line, with every path under `root`.
pub fn command_line(root: &Path, unit: &str) -> Vec<String> {
    let under_root = |word: &str| match word.strip_prefix('/') {
        Some(path) => root.join(path).display().to_string(),
        None => word.to_owned(),
    };
    setting(root, unit, "ExecStart")[0].split(' ').map(under_root).collect()
}
