//! No process dies, hangs or hides a failure because its output is closed, full or never read.

use std::fs::{self, File, Permissions};
use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use baton_admin::supervisor::die_with_parent;
use nix::sys::signal::Signal;
use rustix::fs::{OFlags, fcntl_setfl};

use crate::harness::{Plant, SMALL, Site, block_on, eventually, send};

/// A process that is killed when the test ends.
struct Process(Child);

impl Process {
    fn start(command: &mut Command, output: impl Fn() -> Stdio) -> Self {
        Self(command.stdout(output()).stderr(output()).spawn().unwrap())
    }

    fn end(&mut self) -> ExitStatus {
        eventually(|| self.0.try_wait().unwrap().ok_or("an exit".into()))
    }

    fn stop(&mut self) -> ExitStatus {
        send(Signal::SIGTERM, self.0.id());
        self.end()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

/// A pipe that is full, and whose reader lives and reads nothing.
struct Stalled {
    _reader: PipeReader,
    writer: PipeWriter,
}

impl Stalled {
    fn new() -> Self {
        let (_reader, mut writer) = io::pipe().unwrap();
        fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
        while writer.write(b".").is_ok() {}
        fcntl_setfl(&writer, OFlags::empty()).unwrap();
        Self { _reader, writer }
    }

    fn output(&self) -> Stdio {
        self.writer.try_clone().unwrap().into()
    }
}

fn closed() -> Stdio {
    io::pipe().unwrap().1.into()
}

fn full() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

fn command_of(argv: &[String]) -> Command {
    let mut command = Command::new(&argv[0]);
    die_with_parent(command.args(&argv[1..]));
    command
}

fn new_plant() -> Site {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    site
}

/// Kills copy c once the line is healthy, and waits for `up` to bring it back.
fn assert_up_respawns(site: &Site, meanwhile: impl FnOnce()) {
    let pid = || site.wait_for_health("healthy")["copies"][2]["pid"].as_u64().unwrap();
    let killed = pid();
    send(Signal::SIGKILL, killed as u32);
    meanwhile();
    eventually(|| if pid() == killed { Err("another process".into()) } else { Ok(()) });
}

#[test]
fn a_command_keeps_its_exit_status_when_its_reader_has_gone() {
    let plant = Plant::start("");
    let code =
        |arguments: &str| Process::start(&mut plant.site.command(arguments), closed).end().code();
    // Any time between two cycles is too long, so the audit fails as soon as there have been two.
    let audit = "audit plant --max-gap-ms 1";
    eventually(|| (!plant.site.output(audit).status.success()).then_some(()).ok_or("a gap".into()));
    assert_eq!(code(audit), Some(1));
    // A sensor, since a process that another test is starting can hold the pipe open for a moment.
    for sound in ["status", "completions bash", "watch R01-FT101"] {
        assert_eq!(code(sound), Some(0), "{sound}");
    }
}

#[test]
fn a_command_that_cannot_say_why_it_fails_still_exits_with_1() {
    let (site, stalled) = (Site::new(), Stalled::new());
    let outputs: [&dyn Fn() -> Stdio; 3] = [&closed, &full, &|| stalled.output()];
    for output in outputs {
        assert_eq!(Process::start(&mut site.command("copy nowhere"), output).end().code(), Some(1));
    }
}

#[test]
fn help_that_cannot_be_written_is_a_failure() {
    let site = Site::new();
    for arguments in ["--help", "--version", "help set"] {
        let code = |output: fn() -> Stdio| {
            Process::start(&mut site.command(arguments), output).end().code()
        };
        assert_eq!([code(full), code(closed)], [Some(1), Some(0)], "{arguments}");
    }
}

#[test]
fn up_carries_on_when_its_output_is_on_a_full_disk() {
    let site = new_plant();
    let mut up = Process::start(&mut site.command("up --respawn"), full);
    assert_up_respawns(&site, || ());
    assert!(up.stop().success());
}

#[test]
fn up_carries_on_and_obeys_sigterm_when_nobody_reads_its_output() {
    let (site, stalled) = (new_plant(), Stalled::new());
    let mut up = Process::start(&mut site.command("up --respawn"), || stalled.output());
    assert_up_respawns(&site, || ());
    assert!(up.stop().success());
}

#[test]
fn up_tries_again_to_start_a_node_whose_program_could_not_be_run() {
    let site = new_plant();
    let program = site.path("baton");
    // By another process, or one that a test starts meanwhile would hold the file open for writing.
    assert!(
        Command::new("cp")
            .arg(env!("CARGO_BIN_EXE_baton"))
            .arg(&program)
            .status()
            .unwrap()
            .success()
    );
    let argv = [program.to_str().unwrap(), "up", "--respawn", "plant"].map(String::from);
    let up = site.background(command_of(&argv).current_dir(site.path("")));
    up.wait_for("Under control");
    fs::set_permissions(&program, Permissions::from_mode(0o644)).unwrap();
    assert_up_respawns(&site, || {
        up.wait_for("cannot start line-01/c");
        fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    });
}

#[test]
fn sigterm_ends_a_copy_that_has_said_hundreds_of_things_that_nobody_has_read() {
    let (plant, stalled) = (Plant::start(""), Stalled::new());
    plant.kill(&["c"]);
    let mut copy = Process::start(&mut command_of(&plant.process("c").argv), || stalled.output());
    plant.site.wait_for_health("healthy");
    let client = plant.client("a");
    block_on(async {
        // Every two handovers are three lines.
        for to in ["a", "c"].into_iter().cycle().take(200) {
            drop(client.handover(to).await);
        }
    });
    assert!(copy.stop().success());
}

#[test]
fn an_adapter_that_fails_exits_with_1_though_nobody_reads_why() {
    let (plant, stalled) = (Plant::start("--opcua"), Stalled::new());
    plant.kill(&["a.opcua"]);
    let mut command = command_of(&plant.process("a.opcua").argv);
    let mut adapter = Process::start(command.args(["--memory", "1"]), || stalled.output());
    assert_eq!(adapter.end().code(), Some(1));
}
