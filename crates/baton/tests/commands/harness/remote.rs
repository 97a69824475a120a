//! A plant on three hosts, each of which runs from its own copy of its share.

use std::fs;

use super::{Running, SMALL, Site, copy_tree};

pub struct Remote {
    pub hosts: [Running; 3],
    pub site: Site,
}

impl Remote {
    /// Each host's files are in `far/ADDRESS`.
    pub fn start(flags: &str) -> Self {
        let site = Site::new();
        let hosts = [1, 2, 3].map(|host| site.address(host));
        site.ok(&format!("init plant {SMALL} {flags} --hosts {}", hosts.join(",")));
        copy_tree(&site.path("plant/hosts"), &site.path("far"));
        let start =
            |host| site.spawn(&format!("up far/{host} --first-start plant/first-start/{host}"));
        let hosts = hosts.map(start);
        site.wait_for_health("healthy");
        Self { hosts, site }
    }

    /// The flag that has a command copy the shares of these hosts, and of no others.
    pub fn carrying_to(&self, hosts: &[u8]) -> String {
        let carry = |&host: &u8| {
            let host = self.site.address(host);
            format!("rsync -rc --exclude processes.json plant/hosts/{host}/ far/{host}\n")
        };
        fs::write(self.site.path("carry"), hosts.iter().map(carry).collect::<String>()).unwrap();
        "--distribute sh<carry".into()
    }
}
