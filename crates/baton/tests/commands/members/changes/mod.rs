//! Changes of nodes, lines and tokens, made from directories that may be out of date. The racks are the judges.

mod machines;
mod one_writer;
mod paired_removals;
mod restarts;
mod safe_removals;
mod site_files;
mod tokens;
mod unnoted_steps;
mod walk;
mod whole_pairs;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use baton_admin::manifest::ProcessId;
use baton_admin::supervisor::Supervisor;
use baton_rack::scripted::Rack;

use crate::harness::{Site, eventually, files_under, peer, text};

/// Where a skid's valve stands while a line drives it. It is safe at 0.
const OPEN: u16 = 70;
const SKIDS: usize = 3;

/// What a line's file says. Each node has its name and the number of its host.
#[derive(Clone, Debug, PartialEq)]
struct Layout {
    name: &'static str,
    copies: Vec<(String, u8)>,
    gateways: Vec<(String, u8)>,
    /// The gateway of each.
    skids: BTreeMap<usize, String>,
    more: &'static str,
}

impl Layout {
    fn new(name: &'static str, first_host: u8) -> Self {
        let mut copies = Vec::from_iter(
            ["a", "b", "c", "g1", "g2"].map(String::from).into_iter().zip(first_host..),
        );
        Self { name, gateways: copies.split_off(3), copies, skids: BTreeMap::new(), more: "" }
    }

    fn with(&self, skid: usize, gateway: &str) -> Self {
        let mut layout = self.clone();
        layout.skids.insert(skid, gateway.into());
        layout
    }

    fn without(&self, node: &str) -> Self {
        let mut layout = self.clone();
        layout.copies.retain(|it| it.0 != node);
        layout.gateways.retain(|it| it.0 != node);
        layout.skids.retain(|_, it| it != node);
        layout
    }
}

fn north() -> Layout {
    Layout::new("north", 1)
}

fn south() -> Layout {
    Layout::new("south", 11)
}

/// A plant of such lines, and skids that any of them could drive.
struct Works {
    supervisor: Supervisor,
    racks: Vec<Rack>,
    site: Site,
}

impl Works {
    fn made(lines: &[Layout]) -> Self {
        let site = Site::new();
        let racks = Vec::from_iter((0..SKIDS).map(|_| Rack::at(&site.address(250))));
        let files = Vec::from_iter(lines.iter().map(|it| write_file(&site, &racks, it)));
        site.ok(&format!("init plant --from {}", files.join(" ")));
        Self {
            supervisor: Supervisor::new(site.manifest(), &site.path("plant/output")),
            racks,
            site,
        }
    }

    fn start(lines: &[Layout]) -> Self {
        let mut works = Self::made(lines);
        works.restart();
        works
    }

    /// Cuts the power of every node, and waits until every line is healthy again.
    fn restart(&mut self) {
        self.supervisor.stop_all(Duration::ZERO);
        self.supervisor.change_to(self.site.manifest(), Duration::ZERO);
        self.supervisor.start_all().unwrap();
        self.site.ok("status --wait 1m");
    }

    /// Makes `other` another engineer's copy of the plant's directory, as that is now.
    fn copy_the_directory(&self) {
        let mut rsync = peer("rsync");
        rsync
            .args(["-ac", "--delete"])
            .args(["data*", "log", "changes", "output"].map(|it| format!("--exclude={it}")));
        assert!(
            rsync
                .args(["plant/", "other"])
                .current_dir(self.site.path(""))
                .status()
                .unwrap()
                .success()
        );
        let list = self.site.path("other/processes.json");
        fs::write(&list, fs::read_to_string(&list).unwrap().replace("/plant/", "/other/")).unwrap();
    }

    fn file(&self, layout: &Layout) -> String {
        write_file(&self.site, &self.racks, layout)
    }

    /// `how` is the plant's directory, and any flags.
    fn apply(&mut self, how: &str, layout: &Layout) -> Result<String, String> {
        self.run(&format!("apply {how} {} --yes", self.file(layout)))
    }

    /// Starts and stops nodes meanwhile, as they are listed and unlisted. Gives the command's output, or its complaint.
    fn run(&mut self, arguments: &str) -> Result<String, String> {
        let mut command = self.site.command(arguments);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut has_ended = false;
        while !std::mem::replace(&mut has_ended, child.try_wait().unwrap().is_some()) {
            let (old, new) = (self.supervisor.manifest().clone(), self.site.manifest());
            self.supervisor.change_to(new.clone(), Duration::ZERO);
            for node in new.nodes().filter(|it| old.nodes().all(|old| old.argv != it.argv)) {
                self.supervisor.start(&node.process_id()).unwrap();
            }
            thread::sleep(Duration::from_millis(20));
        }
        let output = child.wait_with_output().unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    /// Nothing hears from the node meanwhile, and it then goes on as it was.
    fn with_frozen<T>(&mut self, line: &str, node: &str, during: impl FnOnce(&mut Self) -> T) -> T {
        let id = ProcessId::new(line, node);
        self.supervisor.pause(&id).unwrap();
        let result = during(self);
        // It may have been unlisted.
        drop(self.supervisor.resume(&id));
        result
    }

    fn valve(&self, skid: usize) -> u16 {
        self.racks[skid].state().value(0)
    }

    #[track_caller]
    fn wait_until_open(&self, skid: usize) {
        eventually(|| {
            (self.valve(skid) == OPEN).then_some(()).ok_or(format!("skid {skid} to open"))
        });
    }

    /// Those that have written to a skid since this was last asked, turn by turn.
    fn take_writers(&self, skid: usize) -> Vec<IpAddr> {
        let requests = std::mem::take(&mut self.racks[skid].state().requests);
        let writes = requests.iter().filter(|it| !it.written.is_empty());
        let mut writers = Vec::from_iter(writes.map(|it| it.origin.from));
        writers.dedup();
        writers
    }
}

impl Drop for Works {
    fn drop(&mut self) {
        if thread::panicking() {
            for path in files_under(&self.site.path("plant/output")) {
                eprintln!("--- {}\n{}", path.display(), fs::read_to_string(&path).unwrap());
            }
        }
    }
}

fn write_file(site: &Site, racks: &[Rack], layout: &Layout) -> String {
    let table = |kind, (name, host): &(String, u8)| {
        format!("[[{kind}]]\nname = '{name}'\naddress = '{}'\n", site.address(*host))
    };
    let mut file = format!("name = '{}'\n", layout.name);
    file.extend(layout.copies.iter().map(|it| table("copy", it)));
    for gateway @ (name, _) in &layout.gateways {
        let is_idle = layout.skids.values().all(|it| it != name);
        file += &format!(
            "{}simulate = {is_idle}
            [[unit]]\nname = '{name}'\ngateways = ['{name}']\npoints = [{{ name = 'P', span = [0, 9] }}]\n",
            table("gateway", gateway)
        );
    }
    for (&skid, gateway) in &layout.skids {
        let (address, port) = (racks[skid].socket.ip(), racks[skid].socket.port());
        file += &format!(
            "[[unit]]\nname = 'S{skid}'\ngateways = ['{gateway}']
            points = [{{ name = 'HAND', span = [0, 100], initial = {OPEN} }}]
            actuators = [{{ name = 'FV', safe = 0, follows = 'HAND' }}]
            [[modbus]]\nname = 'skid{skid}'\ngateway = '{gateway}'\naddress = '{address}'\nport = {port}
            outputs = [{{ tag = 'S{skid}-FV', table = 'holding', address = 0, raw = [0, 100] }}]\n"
        );
    }
    let name = format!("{}.toml", layout.name);
    fs::write(site.path(&name), file + layout.more).unwrap();
    name
}

#[track_caller]
fn assert_refused(outcome: Result<String, String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|it| it.contains(words)), "no `{words}` in {outcome:?}");
}
