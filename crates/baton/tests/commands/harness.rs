//! A scratch directory and a block of loopback addresses for one test, and ways to run `baton` there.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use baton_admin::client::CopyClient;
use baton_admin::manifest::{Manifest, Process, ProcessId};
use baton_admin::supervisor::{Supervisor, die_with_parent};
use baton_audit::{LogEvent, LogRecord};
use baton_lab::load::{Fate, Load, Workload};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

/// A written point that takes 0 to 100 and moves nothing.
pub const RECIPE: &str = "R01-RCP001";
/// Flags for a line that is cheap to run.
pub const SMALL: &str = "--points 12000 --gateways 2";

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const PLANTS_AT_ONCE: usize = 6;
static PLANTS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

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
        Self::taking(PLANTS_AT_ONCE)
    }

    fn taking(places: usize) -> Self {
        let is_full = |taken: &mut usize| *taken + places > PLANTS_AT_ONCE;
        *PLANTS.1.wait_while(PLANTS.0.lock().unwrap(), is_full).unwrap() += places;
        let claim =
            |block| Some((block, TcpListener::bind(format!("127.34.{block}.0:7399")).ok()?));
        let (block, _claim) = (1..=255).find_map(claim).expect("a block of addresses is free");
        Self { dir: tempfile::tempdir().unwrap(), block, places, _claim }
    }

    pub fn address(&self, host: u8) -> String {
        format!("127.34.{}.{host}", self.block)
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

    fn command(&self, arguments: &str) -> Command {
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
        drop((self.child.kill(), self.child.wait()));
    }
}

/// A running plant whose processes the test starts and stops. Names mean nodes of its first line.
pub struct Plant {
    pub supervisor: Supervisor,
    pub site: Site,
}

impl Plant {
    pub fn start(flags: &str) -> Self {
        Self::start_whole(|_| format!("{SMALL} {flags}"))
    }

    /// A plant of the usual size, unless the flags say otherwise.
    pub fn start_whole(flags: impl FnOnce(&Site) -> String) -> Self {
        let site = Site::new();
        site.ok(&format!("init plant {} {}", site.base(), flags(&site)));
        Self::run(site)
    }

    /// A small plant, at a site of the caller's choice.
    pub fn start_at(site: Site, flags: &str) -> Self {
        site.ok(&format!("init plant {SMALL} {} {flags}", site.base()));
        Self::run(site)
    }

    /// Starts the plant that has been made at a site.
    pub fn run(site: Site) -> Self {
        let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
        supervisor.start_all().unwrap();
        eventually(|| {
            let report = text(site.output("status --json").stdout);
            let healthy = report.matches(r#""health":"healthy""#).count();
            if healthy == supervisor.manifest().lines().len() { Ok(()) } else { Err(report) }
        });
        Self { supervisor, site }
    }

    pub fn process(&self, node: &str) -> &Process {
        self.supervisor.manifest().process(&id(node)).unwrap()
    }

    pub fn client(&self, copy: &str) -> CopyClient {
        CopyClient::new(self.process(copy), &self.supervisor.manifest().token)
    }

    /// A client of `copy` with a new token, made by `baton token add` with these arguments.
    pub fn client_as(&self, copy: &str, arguments: &str) -> CopyClient {
        let token = self.site.ok(&format!("token add {arguments}"));
        let client = CopyClient::new(self.process(copy), token.trim());
        eventually(|| block_on(client.status()).map_err(|error| error.to_string()));
        client
    }

    /// The address of a copy's HTTP API.
    pub fn socket(&self, copy: &str) -> &str {
        self.process(copy).http.as_ref().unwrap().split_once("//").unwrap().1
    }

    pub fn kill(&self, nodes: &[&str]) {
        nodes.iter().for_each(|node| self.supervisor.kill(&id(node)).unwrap());
    }

    pub fn restart(&self, nodes: &[&str]) {
        nodes.iter().for_each(|node| self.supervisor.restart(&id(node)).unwrap());
    }

    /// A gateway's log so far.
    pub fn log(&self, gateway: &str) -> Vec<LogEvent> {
        let dir = self.process(gateway).log.as_ref().unwrap();
        let text: String =
            files_under(dir).iter().map(|f| fs::read_to_string(f).unwrap()).collect();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str::<LogRecord>(line).unwrap().event).collect()
    }

    /// The epoch and holder of every command that a gateway has accepted.
    pub fn commands(&self, gateway: &str) -> Vec<(u64, String)> {
        let command = |event| match event {
            LogEvent::Cycle { epoch, holder, .. } => Some((epoch, holder.to_string())),
            _ => None,
        };
        self.log(gateway).into_iter().filter_map(command).collect()
    }

    /// Waits until a gateway accepts a new command from `holder`, and returns its epoch.
    pub fn wait_for_command(&self, gateway: &str, holder: &str) -> u64 {
        let before = self.commands(gateway).len();
        eventually(|| match self.commands(gateway)[before..].last() {
            Some((epoch, sender)) if sender == holder => Ok(*epoch),
            other => Err(format!("a command from {holder} at {gateway}; the last is {other:?}")),
        })
    }

    /// Runs `during` under twice the standard load, and checks that it costs no cycle, no takeover,
    /// no write and no promise.
    pub fn assert_undisturbed_by(&self, during: impl FnOnce()) {
        let (dir, workload) = (self.site.path("plant"), Workload::standard().with_actions());
        let manifest = self.supervisor.manifest();
        let load = Load::start(manifest, &dir, Default::default(), workload.times(2.0), 1).unwrap();
        let from = baton_lab::clock::now();
        during();
        let until = baton_lab::clock::now();
        load.settle().unwrap();
        for tally in load.finish().unwrap().values() {
            assert!(tally.nonsense.is_empty(), "{:?}", tally.nonsense);
            let unsaved = tally.writes.iter().filter(|write| write.fate != Fate::Saved).count();
            assert!(unsaved == 0 && !tally.writes.is_empty(), "{unsaved} writes were not saved");
        }
        let report = baton_audit::audit_paths(&[dir], &Default::default()).unwrap();
        assert!(report.is_clean(), "{report}");
        for line in &report.lines {
            let gaps = line.gaps.iter().filter(|gap| gap.until > from && gap.from < until);
            let gaps: Vec<_> = gaps.collect();
            assert!(gaps.is_empty(), "cycles were lost: {gaps:?}");
            assert_eq!(line.needless_takeovers, []);
        }
    }

    /// Ends the plant, and has the audit judge its gateways' logs.
    pub fn assert_audit_is_clean(self) {
        self.supervisor.stop_all(Duration::ZERO);
        let report = baton_audit::audit_paths(&[self.site.path("plant")], &Default::default());
        let report = report.unwrap();
        assert!(report.is_clean(), "{report}");
    }
}

impl Drop for Plant {
    fn drop(&mut self) {
        if thread::panicking() {
            for path in files_under(&self.site.path("plant/output")) {
                eprintln!("--- {}\n{}", path.display(), fs::read_to_string(&path).unwrap());
            }
        }
    }
}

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
