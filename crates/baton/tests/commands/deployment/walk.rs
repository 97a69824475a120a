//! Each runbook works to the letter after any other, on four machines with TLS.
//!
//! `BATON_SEED=7` takes them in another order.

use std::time::Duration;
use std::{fs, thread};

use baton_admin::client::{CopyClient, Error};
use fastrand::Rng;

use super::hosts::{Hosts, runbook};
use crate::harness::{Site, block_on, eventually};

const DISTRIBUTE: &str =
    "for h in $(ls plant/hosts); do rsync -rpc plant/hosts/$h/ $h/etc/baton || exit 1; done";

struct Walk {
    hosts: Hosts,
    rng: Rng,
    /// The runbooks replace copy b and its machine.
    host_of_b: u8,
    revoked: Vec<String>,
}

impl Walk {
    fn follow(&mut self, runbook: &str) {
        self.hosts.follow(&runbook.replace("10.0.1.2", &format!("10.0.1.{}", self.host_of_b)));
    }

    fn replace_a_copy(&mut self) {
        self.hosts.cut_power(2);
        self.hosts.add(self.host_of_b);
        self.follow(runbook!("replace-a-copy"));
    }

    fn replace_a_gateway(&mut self) {
        self.hosts.replace(4);
        self.follow(runbook!("replace-a-gateway"));
    }

    fn replace_a_machine(&mut self) {
        self.hosts.cut_power(2);
        self.hosts.add(5);
        let [old, new] = [2, 5].map(|it| self.hosts.site.address(it));
        self.interrupt(&format!("replace plant {old} {new} --yes --no-wait"));
        self.follow(runbook!("replace-a-machine"));
        self.host_of_b = 5;
    }

    fn upgrade(&mut self) {
        self.follow(runbook!("upgrade"));
    }

    fn lose_the_majority(&mut self) {
        let (opening, endings) =
            runbook!("lost-majority").split_once("## When the copies").unwrap();
        let (with_disks, without) = endings.split_once("## When their disks").unwrap();
        // The survivor is not bound to have a saved write, so we make sure that it does.
        self.hosts.cut_power(1);
        self.hosts.site.ok("set T1-TIC.SP=72");
        self.hosts.cut_power(2);
        self.follow(opening);
        let disks_too = self.rng.bool();
        for host in [1, self.host_of_b].into_iter().filter(|_| disks_too) {
            fs::remove_dir_all(self.hosts.root(host).join("var/lib/baton")).unwrap();
        }
        self.follow(if disks_too { without } else { with_disks });
        assert_eq!(self.hosts.site.value("T1-RCP1"), 12.0);
    }

    fn black_out(&mut self) {
        self.hosts.site.ok("backup nightly.json");
        for host in 1..=4 {
            self.hosts.cut_power(host);
        }
        for host in [4, 1] {
            self.hosts.boot(host);
        }
        self.follow("```console\n$ ssh 10.0.1.2 systemctl start baton-copy@line-01.b\n```\n");
        self.follow(runbook!("blackout"));
    }

    fn rotate(&mut self) {
        let is_theft = self.rng.bool();
        self.revoked.extend(is_theft.then(|| self.hosts.site.manifest().token));
        let command = if is_theft { "rotate --after-theft" } else { "rotate" };
        self.interrupt(command);
        let ended =
            self.hosts.site.command(command).env("BATON_DISTRIBUTE", DISTRIBUTE).output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
    }

    fn interrupt(&mut self, command: &str) {
        let mut running =
            self.hosts.site.command(command).env("BATON_DISTRIBUTE", DISTRIBUTE).spawn().unwrap();
        thread::sleep(Duration::from_millis(self.rng.u64(..2000)));
        running.kill().unwrap();
        running.wait().unwrap();
    }

    fn assert_refuses_the_revoked(&self) {
        let manifest = self.hosts.site.manifest();
        for (copy, token) in manifest
            .copies("line-01")
            .flat_map(|copy| self.revoked.iter().map(move |it| (copy, it)))
        {
            eventually(|| match block_on(CopyClient::new(copy, token.trim()).status()) {
                Err(Error::Refused { status: 401, .. }) => Ok(()),
                answer => Err(format!("{} gives a revoked token {:?}", copy.id, answer.map(drop))),
            });
        }
    }
}

#[test]
fn each_runbook_works_after_any_other() {
    Site::apart(walk);
}

fn walk() {
    let seed = std::env::var("BATON_SEED").map_or(1, |it| it.parse().unwrap());
    let hosts = Hosts::deployed();
    assert!(hosts.site.path("plant/authority.pem").exists());
    let revoked = vec![hosts.site.ok("token add leaver --role operator")];
    hosts.site.ok("token revoke leaver");
    let mut walk = Walk { hosts, rng: Rng::with_seed(seed), host_of_b: 2, revoked };
    let mut steps = [
        Walk::replace_a_copy,
        Walk::replace_a_gateway,
        Walk::replace_a_machine,
        Walk::upgrade,
        Walk::lose_the_majority,
        Walk::black_out,
        Walk::rotate,
    ];
    walk.rng.shuffle(&mut steps);
    for (step, mark) in steps.into_iter().zip(1..) {
        walk.hosts.site.ok(&format!("set T1-RCP2={mark}"));
        step(&mut walk);
        let site = &walk.hosts.site;
        site.wait_for_health("healthy");
        assert_eq!(["T1-TIC.SP", "T1-RCP2"].map(|it| site.value(it)), [72.0, f64::from(mark)]);
        let records = site.ok("records T1-RCP2 --kind write");
        assert!((1..=mark).all(|it| records.contains(&format!("→ {it}"))), "{records}");
        walk.assert_refuses_the_revoked();
    }
    walk.hosts.assert_audit_is_clean();
}
