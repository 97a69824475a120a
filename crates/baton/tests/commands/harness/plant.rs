//! A plant that runs for one test.

use std::time::Duration;
use std::{fs, thread};

use baton_admin::client::CopyClient;
use baton_admin::manifest::{Process, ProcessId};
use baton_admin::supervisor::Supervisor;
use baton_audit::{LogEvent, LogRecord};
use baton_lab::load::{Fate, Load, Workload};

use super::witness::Witness;
use super::{SMALL, Site, block_on, eventually, files_under, text};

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
        Self::run_until(site, r#""health":"healthy""#)
    }

    /// The same, until the JSON status has these words once for each line.
    pub fn run_until(site: Site, words: &str) -> Self {
        let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
        supervisor.start_all().unwrap();
        eventually(|| {
            let report = text(site.output("status --json").stdout);
            let ready = report.matches(words).count();
            if ready == supervisor.manifest().lines().len() { Ok(()) } else { Err(report) }
        });
        Self { supervisor, site }
    }

    /// A node of the first line.
    fn id(&self, node: &str) -> ProcessId {
        ProcessId::new(self.supervisor.manifest().lines()[0], node)
    }

    pub fn process(&self, node: &str) -> &Process {
        self.supervisor.manifest().process(&self.id(node)).unwrap()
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
        for node in nodes.iter() {
            self.supervisor.kill(&self.id(node)).unwrap();
        }
    }

    pub fn restart(&self, nodes: &[&str]) {
        for node in nodes.iter() {
            self.supervisor.restart(&self.id(node)).unwrap();
        }
    }

    /// Empties a stopped gateway's data directory, but for what lets it obey a token.
    pub fn forget_all_but_the_fence(&self, gateway: &str) {
        for entry in std::fs::read_dir(&self.process(gateway).data).unwrap().map(Result::unwrap) {
            if entry.file_name() != "fence" {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Returns once the node has stopped. On a busy host its threads run on for a moment after the signal.
    pub fn freeze(&self, node: &str) {
        self.supervisor.pause(&self.id(node)).unwrap();
        let stat = format!("/proc/{}/stat", self.supervisor.pid(&self.id(node)).unwrap());
        let is_running = |stat: String| !stat.contains(") T ") && !stat.contains(") Z ");
        while fs::read_to_string(&stat).is_ok_and(is_running) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Freezes a paired writer while it has no write in flight, since one that has is rightly killed.
    pub fn freeze_between_commands(&self, gateway: &str) {
        let (cycle, between) = (Duration::from_millis(100), 50..85);
        let since_a_command = || {
            let records = self.records(gateway);
            let last = records.iter().rfind(|it| matches!(it.event, LogEvent::Cycle { .. }));
            Duration::from_nanos(baton_lab::clock::now().0 - last.unwrap().t.0)
        };
        eventually(|| {
            thread::sleep((cycle + Duration::from_millis(55)).saturating_sub(since_a_command()));
            self.freeze(gateway);
            if between.contains(&since_a_command().as_millis()) {
                return Ok(());
            }
            self.supervisor.resume(&self.id(gateway)).unwrap();
            Err("a moment between two commands".into())
        });
    }

    /// A gateway's log so far.
    pub fn log(&self, gateway: &str) -> Vec<LogEvent> {
        self.records(gateway).into_iter().map(|record| record.event).collect()
    }

    fn records(&self, gateway: &str) -> Vec<LogRecord> {
        let dir = self.process(gateway).log.as_ref().unwrap();
        let text: String =
            files_under(dir).iter().map(|f| fs::read_to_string(f).unwrap()).collect();
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The epoch and holder of every command that a gateway has accepted.
    pub fn commands(&self, gateway: &str) -> Vec<(u64, String)> {
        let command = |event| match event {
            LogEvent::Cycle { epoch, holder, .. } | LogEvent::Hold { epoch, holder, .. } => {
                Some((epoch, holder.to_string()))
            }
            _ => None,
        };
        self.log(gateway).into_iter().filter_map(command).collect()
    }

    /// The same, without the commands that computed nothing.
    pub fn cycles(&self, gateway: &str) -> Vec<(u64, String)> {
        let cycle = |event| match event {
            LogEvent::Cycle { epoch, holder, .. } => Some((epoch, holder.to_string())),
            _ => None,
        };
        self.log(gateway).into_iter().filter_map(cycle).collect()
    }

    /// Waits until a gateway accepts a new computed command from `holder`, and returns its epoch.
    pub fn wait_for_command(&self, gateway: &str, holder: &str) -> u64 {
        let before = self.cycles(gateway).len();
        eventually(|| match self.cycles(gateway)[before..].last() {
            Some((epoch, sender)) if sender == holder => Ok(*epoch),
            other => Err(format!("a command from {holder} at {gateway}; the last is {other:?}")),
        })
    }

    /// Runs `during` under twice the standard load, and checks that it costs no cycle, no takeover,
    /// no write and no promise. Only a stall of the host itself excuses a cycle or a takeover.
    pub fn assert_undisturbed_by(&self, during: impl FnOnce()) {
        let (dir, workload) = (self.site.path("plant"), Workload::standard().with_actions());
        let manifest = self.supervisor.manifest();
        let witness = Witness::start();
        let load =
            Load::start(manifest, &dir, &Default::default(), workload.times(2.0), 1).unwrap();
        let from = baton_lab::clock::now();
        during();
        let until = baton_lab::clock::now();
        load.settle().unwrap();
        for tally in load.finish().unwrap().values() {
            assert!(tally.nonsense.is_empty(), "{:?}", tally.nonsense);
            let unsaved = tally
                .writes
                .iter()
                .chain(&tally.recipes)
                .filter(|write| write.fate != Fate::Saved)
                .count();
            assert!(unsaved == 0 && !tally.writes.is_empty(), "{unsaved} writes were not saved");
        }
        let report = baton_audit::audit_paths(&[dir], &Default::default()).unwrap();
        assert!(report.is_clean(), "{report}");
        for line in &report.lines {
            witness.stalls().assert_explain_all_trouble(line, &(from..until));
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
