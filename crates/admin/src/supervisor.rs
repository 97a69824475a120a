//! Starts, signals and restarts a plant's processes. None of them outlives its supervisor.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::prctl;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, getpid, getppid};

use crate::manifest::{Manifest, ProcessId};

/// Tells a node which process is its supervisor.
const PARENT_VARIABLE: &str = "BATON_SUPERVISOR";

/// What to add to a process's own command line when it is next started.
#[derive(Clone, Debug, Default)]
pub struct Launch {
    /// Extra environment.
    pub env: Vec<(OsString, OsString)>,
    /// A command to put in front, such as `nsenter`. It must `exec` the rest and not fork.
    pub wrapper: Vec<OsString>,
}

/// A process that ended without being told to.
#[derive(Clone, Debug)]
pub struct Exit {
    /// Which one.
    pub id: ProcessId,
    /// How it ended.
    pub status: ExitStatus,
}

impl Exit {
    /// Whether it is how a paired gateway ends itself when it has frozen with a write in hand. Nobody can tell
    /// that from a person's SIGKILL.
    pub fn may_be_a_fence(&self, manifest: &Manifest) -> bool {
        let mut paired = manifest.sections(&self.id.line).filter(|it| it.len() > 1).flatten();
        self.status.signal() == Some(Signal::SIGKILL as i32) && paired.any(|it| it.id == self.id.id)
    }
}

/// The parent of a plant's processes. It restarts nothing by itself, and kills them all when dropped.
#[derive(Debug)]
pub struct Supervisor {
    manifest: Manifest,
    output_dir: PathBuf,
    spawner: Spawner,
    children: Mutex<BTreeMap<ProcessId, Child>>,
    launches: Mutex<BTreeMap<ProcessId, Launch>>,
    programs: Mutex<BTreeMap<ProcessId, Option<PathBuf>>>,
}

impl Supervisor {
    /// Starts nothing yet. What each process prints is appended to a file under `output_dir`.
    pub fn new(manifest: Manifest, output_dir: &Path) -> Self {
        Self {
            manifest,
            output_dir: output_dir.into(),
            spawner: Spawner::new(),
            children: Mutex::default(),
            launches: Mutex::default(),
            programs: Mutex::default(),
        }
    }

    /// The plant that it runs.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Sets how a process is launched from now on.
    pub fn set_launch(&self, id: &ProcessId, launch: Launch) {
        lock(&self.launches).insert(id.clone(), launch);
    }

    /// Sets the program that a process runs from its next start, if that is not its own.
    pub fn set_program(&self, id: &ProcessId, program: Option<&Path>) {
        lock(&self.programs).insert(id.clone(), program.map(PathBuf::from));
    }

    /// Starts every process that is not running.
    pub fn start_all(&self) -> Result<()> {
        for program in
            self.manifest.adapters().filter_map(|adapter| adapter.argv.first()).map(Path::new)
        {
            ensure!(
                program.exists(),
                "this plant has an adapter, and its program {} is missing: build it with \
                 `cargo build --release`, or install it beside `baton`",
                program.display()
            );
        }
        let ids = self.manifest.processes.iter().map(|process| process.process_id());
        ids.filter(|id| self.pid(id).is_none()).try_for_each(|id| self.start(&id))
    }

    /// Starts one process, which must not be running.
    pub fn start(&self, id: &ProcessId) -> Result<()> {
        let command = self.command(id)?;
        let program = PathBuf::from(command.get_program());
        ensure!(self.pid(id).is_none(), "{id} is already running");
        let child = self.spawner.spawn(command);
        let child =
            child.with_context(|| format!("cannot start {id} with {}", program.display()))?;
        lock(&self.children).insert(id.clone(), child);
        Ok(())
    }

    /// Kills a process with SIGKILL, if it is running, and waits until it is gone.
    pub fn kill(&self, id: &ProcessId) -> Result<()> {
        let child = lock(&self.children).remove(id);
        child.map_or(Ok(()), kill).with_context(|| format!("cannot kill {id}"))
    }

    /// Kills a process and starts it again.
    pub fn restart(&self, id: &ProcessId) -> Result<()> {
        self.kill(id)?;
        self.start(id)
    }

    /// Asks a process to end, with SIGTERM, and does not wait. [`Self::reap`] reports the end.
    pub fn terminate(&self, id: &ProcessId) -> Result<()> {
        self.signal(id, Signal::SIGTERM)
    }

    /// Freezes a process.
    pub fn pause(&self, id: &ProcessId) -> Result<()> {
        self.signal(id, Signal::SIGSTOP)
    }

    /// Wakes a frozen process.
    pub fn resume(&self, id: &ProcessId) -> Result<()> {
        self.signal(id, Signal::SIGCONT)
    }

    /// The operating system's id for a process, unless it has ended.
    pub fn pid(&self, id: &ProcessId) -> Option<u32> {
        let mut children = lock(&self.children);
        let child = children.get_mut(id)?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// The processes that have ended since the last call, other than by [`Self::kill`].
    pub fn reap(&self) -> Vec<Exit> {
        let mut exits = Vec::new();
        lock(&self.children).retain(|id, child| {
            let status = child.try_wait().ok().flatten();
            exits.extend(status.map(|status| Exit { id: id.clone(), status }));
            status.is_none()
        });
        exits
    }

    /// Asks every process to end, and kills those that have not after `grace`.
    pub fn stop_all(&self, grace: Duration) {
        self.stop(grace, |_| true);
    }

    /// Runs this plant from now on, and stops the processes that it lacks. It starts none.
    pub fn change_to(&mut self, manifest: Manifest, grace: Duration) {
        let joined = |plant: &Manifest, id: &ProcessId| plant.process(id).map(|it| it.joined);
        self.stop(grace, |id| joined(&manifest, id) != joined(&self.manifest, id));
        self.manifest = manifest;
    }

    fn stop(&self, grace: Duration, is_due: impl Fn(&ProcessId) -> bool) {
        let mut children: Vec<_> =
            lock(&self.children).extract_if(.., |id, _| is_due(id)).map(|it| it.1).collect();
        let running = |child: &mut Child| matches!(child.try_wait(), Ok(None));
        children.retain_mut(running);
        for child in &children {
            // A failure means that the process is gone already.
            let _ = signal(child, Signal::SIGTERM).and(signal(child, Signal::SIGCONT));
        }
        let deadline = Instant::now() + grace;
        while !children.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
            children.retain_mut(running);
        }
        for child in children {
            let _ = kill(child);
        }
    }

    /// The file that holds what a process has printed, in all its lives.
    pub fn output_path(&self, id: &ProcessId) -> PathBuf {
        self.output_dir.join(&id.line).join(format!("{}.log", id.id))
    }

    fn command(&self, id: &ProcessId) -> Result<Command> {
        let process =
            self.manifest.process(id).with_context(|| format!("the plant has no {id}"))?;
        let Launch { env, wrapper } = lock(&self.launches).get(id).cloned().unwrap_or_default();
        let mut program = lock(&self.programs).get(id).cloned().flatten();
        let argv =
            process.argv.iter().map(|word| program.take().map_or(word.into(), OsString::from));
        let mut words = wrapper.into_iter().chain(argv);
        let mut command = Command::new(words.next().with_context(|| format!("{id} has no argv"))?);

        let path = self.output_path(id);
        let output = fs::create_dir_all(self.output_dir.join(&id.line))
            .and_then(|()| File::options().create(true).append(true).open(&path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        command.args(words).envs(env).stdin(Stdio::null());
        command.stdout(output.try_clone()?).stderr(output);
        // In a group of its own, a node does not hear the terminal's Ctrl-C: we stop it in order.
        command.process_group(0);
        // Forking a large process stops all its threads for tens of milliseconds, a drill's network
        // among them. Our own program can arm itself, and so can be spawned without a fork.
        if env::current_exe().is_ok_and(|ours| ours == command.get_program()) {
            command.env(PARENT_VARIABLE, getpid().to_string());
        } else {
            die_with_parent(&mut command);
        }
        Ok(command)
    }

    fn signal(&self, id: &ProcessId, what: Signal) -> Result<()> {
        let mut children = lock(&self.children);
        let child = children.get_mut(id).with_context(|| format!("{id} is not running"))?;
        ensure!(child.try_wait()?.is_none(), "{id} is not running");
        signal(child, what).with_context(|| format!("cannot send {what} to {id}"))
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop_all(Duration::ZERO);
    }
}

/// The kernel kills a child when the *thread* that forked it ends, so one lasting thread forks all.
#[derive(Debug)]
struct Spawner(mpsc::SyncSender<(Command, mpsc::SyncSender<io::Result<Child>>)>);

impl Spawner {
    fn new() -> Self {
        let (orders, inbox) = mpsc::sync_channel(0);
        let spawner = Self(orders);
        thread::spawn(move || {
            for (mut command, reply) in inbox {
                reply.send(command.spawn()).expect("whoever ordered a process waits for it");
            }
        });
        spawner
    }

    fn spawn(&self, command: Command) -> io::Result<Child> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.0.send((command, reply)).expect("the thread lives as long as its spawner");
        answer.recv().expect("the thread answers every order")
    }
}

/// Has the kernel kill the child when the thread that spawns it ends, even by SIGKILL.
#[allow(unsafe_code, reason = "only the child itself can ask for this, between fork and exec")]
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || arm(parent)) };
}

/// Has the kernel kill this process when the supervisor that started it ends, if one did.
pub fn die_with_supervisor() -> io::Result<()> {
    let parent = env::var(PARENT_VARIABLE).ok().and_then(|pid| pid.parse().ok());
    parent.map_or(Ok(()), |pid| arm(Pid::from_raw(pid)))
}

fn arm(parent: Pid) -> io::Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    // The parent may have died just before that call, and then no signal will come.
    if getppid() == parent { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
}

/// The child must not have been waited for, or its id could be another process's by now.
fn signal(child: &Child, signal: Signal) -> io::Result<()> {
    Ok(killpg(Pid::from_raw(child.id().cast_signed()), signal)?)
}

fn kill(mut child: Child) -> io::Result<()> {
    child.kill()?;
    child.wait().map(drop)
}

/// A panic elsewhere must not keep us from ending the children.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
