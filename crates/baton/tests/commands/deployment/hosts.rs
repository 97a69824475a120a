//! The four hosts of `docs/deployment.md`: each a directory and a loopback address.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;

use super::package::{PACKAGE, succeed, unpack};
use super::service::{Service, command_line};
use crate::guide;
use crate::harness::{Running, Site, eventually, peer, text};
use crate::modbus::start_device;

const GUIDE: &str = include_str!("../../../../../docs/deployment.md");
const AS_THE_NODES_USER: &str = " -og --chown=baton:baton";
/// Each node's unit, in the order of their hosts' numbers.
pub const UNITS: [&str; 4] = [
    "baton-copy@line-01.a",
    "baton-copy@line-01.b",
    "baton-copy@line-01.c",
    "baton-gateway@line-01.g1",
];

macro_rules! runbook {
    ($name:literal) => {
        include_str!(concat!("../../../../../docs/runbooks/", $name, ".md"))
    };
}
pub(super) use runbook;

pub struct Hosts {
    pub services: BTreeMap<String, Service>,
    _device: Running,
    pub site: Site,
}

impl Hosts {
    /// Follows the guide to a running line.
    pub fn deployed() -> Self {
        let site = Site::new();
        fs::write(site.path("tank.toml"), guide::line_file(GUIDE, &site)).unwrap();
        fs::copy(&*PACKAGE, site.path("baton.deb")).unwrap();
        let mut hosts = Self { services: BTreeMap::new(), _device: start_device(&site), site };
        for host in 1..=4 {
            hosts.replace(host);
        }
        hosts.follow(GUIDE);
        hosts
    }

    pub fn root(&self, host: u8) -> PathBuf {
        self.site.path(&self.site.address(host))
    }

    pub fn cut_power(&mut self, host: u8) {
        self.services.remove(UNITS[usize::from(host) - 1]);
    }

    pub fn boot(&mut self, host: u8) {
        self.start(&self.root(host), UNITS[usize::from(host) - 1]);
    }

    /// Puts a machine with nothing on it in a host's place.
    pub fn replace(&mut self, host: u8) {
        self.cut_power(host);
        self.add(host);
    }

    pub fn add(&self, host: u8) {
        drop(fs::remove_dir_all(self.root(host)));
        for dir in ["tmp", "etc", "var/lib"] {
            fs::create_dir_all(self.root(host).join(dir)).unwrap();
        }
    }

    /// Runs every command of a document, and checks what it shows. Those that only look are
    /// repeated until they see it, as a person would.
    pub fn follow(&mut self, document: &str) {
        let document = guide::on_site(document, &self.site);
        assert_ne!(guide::steps(&document).count(), 0);
        for (command, shown) in guide::steps(&document) {
            if let Some(hosts) = command.strip_prefix("for host in ") {
                let body = shown.lines().take_while(|line| line.trim() != "done");
                for host in hosts.strip_suffix("; do").unwrap().split(' ') {
                    for line in body.clone() {
                        self.run(line.replace("$host", host).trim());
                    }
                }
            } else if command == "baton status" || command.starts_with("baton get") {
                eventually(|| {
                    guide::check(text(self.shell(command).output().unwrap().stdout), shown)
                });
            } else {
                guide::check(self.run(command), shown).unwrap();
            }
        }
    }

    fn run(&mut self, command: &str) -> String {
        match command.split(' ').collect::<Vec<_>>()[..] {
            ["ssh", host, ref remote @ ..] => self.run_on(&self.site.path(host), remote),
            ["rsync", .., to] => {
                self.assert_gives_files_to_their_node(command, to);
                // HOST:/path becomes a path under the host's directory. These hosts have only one user.
                let command = command.replace(":/", "/").replace(AS_THE_NODES_USER, "");
                return succeed(&mut self.shell(&command));
            }
            _ => return succeed(&mut self.shell(command)),
        }
        String::new()
    }

    /// `rsync` writes as root, and systemd gives a unit's directory to its user only at its first start.
    fn assert_gives_files_to_their_node(&self, command: &str, to: &str) {
        let Some(host) = to.strip_suffix(":/var/lib/baton") else { return };
        let has_run = self.site.path(host).join("var/log/baton").exists();
        assert!(!has_run || command.contains(AS_THE_NODES_USER), "no node can read: {command}");
    }

    fn run_on(&mut self, root: &Path, command: &[&str]) {
        match *command {
            ["apt-get", "install", "-y", package] => unpack(&root.join(&package[1..]), root),
            ["systemctl", "enable", "--now", unit] | ["systemctl", "start", unit] => {
                self.start(root, unit);
            }
            ["systemctl", "stop", unit] => {
                let mut service = self.services.remove(unit).unwrap();
                assert!(service.process.stop(Signal::SIGTERM).success());
            }
            ["systemctl", "restart", unit] => {
                self.run_on(root, &["systemctl", "stop", unit]);
                self.start(root, unit);
            }
            _ => panic!("the test's hosts cannot run {command:?}"),
        }
    }

    fn start(&mut self, root: &Path, unit: &str) {
        let words = command_line(root, unit);
        let service = Service::start(&self.site, peer(&words[0]).args(&words[1..]));
        self.services.insert(unit.into(), service);
    }

    fn shell(&self, command: &str) -> std::process::Command {
        let programs = Path::new(env!("CARGO_BIN_EXE_baton")).parent().unwrap().display();
        let mut shell = peer("sh");
        shell.args(["-c", command]).current_dir(self.site.path("."));
        shell.env_clear().env("PATH", format!("{programs}:/usr/bin:/bin"));
        shell
    }

    /// Ends the line, and has the audit judge what its gateway logged.
    pub fn assert_audit_is_clean(mut self) {
        self.services.clear();
        let logs = [self.root(4).join("var/log/baton")];
        let report = baton_audit::audit_paths(&logs, &Default::default()).unwrap();
        assert!(report.is_clean(), "{report}");
    }
}
