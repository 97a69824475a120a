//! A scratch directory and a block of loopback addresses for one test, and ways to run `baton` there.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::thread;

use baton_admin::manifest::Manifest;
use baton_admin::supervisor::die_with_parent;
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;

use super::{eventually, send, text};

/// Set for a test that runs in a network of its own.
const IS_APART: &str = "BATON_TEST_IS_APART";

static PLANTS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// The tests mostly wait, so even a small machine runs six. A larger one leaves each two cores.
fn plants_at_once() -> usize {
    (thread::available_parallelism().unwrap().get() / 2).clamp(6, 16)
}

/// One test's corner of the machine. Commands run in its directory, so its plant is `./plant`.
pub struct Site {
    dir: TempDir,
    block: u8,
    /// How many of the places for plants it takes.
    places: usize,
    /// While we listen here, no test of this checkout or another takes our addresses.
    _claim: TcpListener,
}

impl Site {
    pub fn new() -> Self {
        Self::taking(1)
    }

    /// For a test that counts cycles, beside which no other runs.
    pub fn alone() -> Self {
        Self::taking(plants_at_once())
    }

    /// Runs the calling test in a network of its own. It may filter that, and its addresses are not loopback's, so they need TLS.
    pub fn apart(test: impl FnOnce()) {
        if std::env::var_os(IS_APART).is_some() {
            return test();
        }
        let _place = Self::new();
        let ended = Command::new("unshare")
            .args(["--map-root-user", "--net", "sh", "-ec"])
            .arg("ip link set lo up; ip address add 10.0.0.1/8 dev lo; exec \"$0\" --exact $1 --nocapture")
            .arg(std::env::current_exe().unwrap())
            .arg(thread::current().name().unwrap())
            .env(IS_APART, "1")
            .output()
            .unwrap();
        let said = text(ended.stdout) + &text(ended.stderr);
        assert!(said.contains("ok. 1 passed"), "{said}");
        print!("{said}");
    }

    fn taking(places: usize) -> Self {
        let is_full = |taken: &mut usize| *taken + places > plants_at_once();
        *PLANTS.1.wait_while(PLANTS.0.lock().unwrap(), is_full).unwrap() += places;
        let claim =
            |block| Some((block, TcpListener::bind(format!("127.34.{block}.0:7399")).ok()?));
        let (block, _claim) = (1..=255).find_map(claim).expect("a block of addresses is free");
        Self { dir: tempfile::tempdir().unwrap(), block, places, _claim }
    }

    pub fn address(&self, host: u8) -> String {
        let network = if std::env::var_os(IS_APART).is_some() { 10 } else { 127 };
        format!("{network}.34.{}.{host}", self.block)
    }

    /// The flag that keeps a plant inside our block.
    pub fn base(&self) -> String {
        format!("--base-address {}", self.address(0))
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.dir.path().join(relative)
    }

    pub fn manifest(&self) -> Manifest {
        Manifest::load(&self.path("plant")).unwrap()
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn ok(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.output(arguments);
        let (stdout, stderr) = (text(stdout), text(stderr));
        assert!(status.success(), "baton {arguments}: {status}\n{stdout}{stderr}");
        stdout
    }

    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{arguments} --json"))).unwrap()
    }

    /// Runs a command that must fail cleanly, with `complaint` in its message.
    pub fn fails(&self, arguments: &str, complaint: &str) {
        let Output { status, stderr, .. } = self.output(arguments);
        let stderr = text(stderr);
        assert!(matches!(status.code(), Some(1 | 2)), "baton {arguments}: {status}\n{stderr}");
        assert!(stderr.contains(complaint), "baton {arguments} lacks `{complaint}`:\n{stderr}");
    }

    pub fn output(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// Starts a command that runs until it is stopped.
    pub fn spawn(&self, arguments: &str) -> Running {
        self.background(&mut self.command(arguments))
    }

    /// The same for any program.
    pub fn background(&self, command: &mut Command) -> Running {
        let output = self.path(&format!("output-{}", fastrand::u64(..)));
        let file = File::create(&output).unwrap();
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn();
        Running { child: child.unwrap(), output }
    }

    /// What `baton status` says of the first line, even if that is nothing good.
    pub fn status(&self) -> Value {
        let report: Value = serde_json::from_slice(&self.output("status --json").stdout).unwrap();
        report["lines"][0].clone()
    }

    pub fn wait_for_health(&self, health: &str) -> Value {
        eventually(|| {
            let status = self.status();
            if status["health"] == health {
                Ok(status)
            } else {
                Err(format!("{health}: {status:#}"))
            }
        })
    }

    /// A point's value, as `baton get` gives it.
    pub fn value(&self, point: &str) -> Value {
        self.json(&format!("get {point}"))["points"][point]["value"].clone()
    }

    /// The ids of all processes that were started for a node under our directory.
    pub fn node_pids(&self) -> Vec<String> {
        let ours = format!("\0{}/", self.dir.path().canonicalize().unwrap().display());
        let entries = fs::read_dir("/proc").unwrap().flatten();
        let is_ours = |entry: &fs::DirEntry| {
            fs::read_to_string(entry.path().join("cmdline")).is_ok_and(|line| line.contains(&ours))
        };
        entries.filter(is_ours).map(|entry| entry.file_name().into_string().unwrap()).collect()
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_baton"));
        command.args(arguments.split_whitespace()).current_dir(&self.dir).stdin(Stdio::null());
        command.env_remove("BATON_PLANT").env_remove("BATON_LINE").env("NO_COLOR", "1");
        command.env_remove("BATON_TOKEN").env_remove("BATON_DISTRIBUTE");
        die_with_parent(&mut command);
        command
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        *PLANTS.0.lock().unwrap() -= self.places;
        PLANTS.1.notify_all();
    }
}

/// A command in the background.
pub struct Running {
    child: Child,
    output: PathBuf,
}

impl Running {
    pub fn printed(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    pub fn wait_for(&self, words: &str) {
        eventually(|| {
            let printed = self.printed();
            if printed.contains(words) { Ok(()) } else { Err(format!("`{words}` in:\n{printed}")) }
        });
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        send(signal, self.pid());
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        eventually(|| self.child.try_wait().unwrap().ok_or("an exit".into()))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if thread::panicking() {
            let printed = fs::read_to_string(&self.output).unwrap_or_default();
            let last = Vec::from_iter(printed.lines().rev().take(20));
            eprintln!("--- {:?}, newest first\n{}", self.child.try_wait(), last.join("\n"));
        }
        drop((self.child.kill(), self.child.wait()));
    }
}
