//! What the tests of the commands share.

mod plant;
mod relay;
mod remote;
mod site;
mod witness;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_admin::manifest::ProcessId;
use baton_admin::supervisor::die_with_parent;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::plant::Plant;
pub use self::relay::Relayed;
pub use self::remote::Remote;
pub use self::site::{Running, Site};

/// A written point that takes 0 to 100 and moves nothing.
pub const RECIPE: &str = "R01-RCP001";
/// Flags for a line that is cheap to run.
pub const SMALL: &str = "--points 12000 --gateways 2";

/// Only a test that fails waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A program that `scripts/install-peers` provides: from its Python environment, or else the system's.
pub fn peer(program: &str) -> Command {
    let python = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/peers/bin");
    let dirs = [python.as_path(), Path::new("/usr/bin"), Path::new("/usr/sbin")];
    let found = dirs.iter().map(|dir| dir.join(program)).find(|path| path.exists());
    let mut command = Command::new(found.unwrap_or_else(|| program.into()));
    die_with_parent(command.stdin(Stdio::null()));
    command
}

pub fn id(node: &str) -> ProcessId {
    ProcessId::new("line-01", node)
}

/// Repeats an attempt until it succeeds. Its error says what it is waiting for.
#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(result) => return result,
            Err(wanted) => assert!(Instant::now() < deadline, "gave up waiting for {wanted}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Lets the tests hold more connections than the usual limit on open files.
pub fn allow_many_files() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
}

pub fn send(signal: Signal, pid: u32) {
    kill(Pid::from_raw(pid.cast_signed()), signal).unwrap();
}

/// Every file in a tree, in the order of their paths.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

pub fn copy_tree(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

pub fn text(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap()
}
