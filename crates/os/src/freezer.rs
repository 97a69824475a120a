//! The freezer of cgroup v1 keeps even SIGKILL waiting, so no timer ends a process that it has frozen.

use std::fs;
use std::path::Path;

/// Linux gives the host's own namespace this fixed number.
const HOSTS_NAMESPACE: &str = "cgroup:[4026531835]";

/// Whether this process is in a group that such a freezer can freeze.
pub fn can_outlast_a_kill() -> bool {
    let groups = fs::read_to_string("/proc/thread-self/cgroup").unwrap_or_default();
    let namespace = fs::read_link("/proc/thread-self/ns/cgroup");
    let is_contained = namespace.is_ok_and(|name| name != Path::new(HOSTS_NAMESPACE));
    is_in_a_freezer(&groups, is_contained)
}

/// Only the host's root group cannot be frozen, and a container's own may look like that.
fn is_in_a_freezer(groups: &str, is_contained: bool) -> bool {
    for line in groups.lines() {
        let mut fields = line.splitn(3, ':').skip(1);
        let (Some(controllers), Some(path)) = (fields.next(), fields.next()) else { continue };
        if controllers.split(',').any(|controller| controller == "freezer") {
            return path != "/" || is_contained;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_group_of_the_old_freezer_below_the_hosts_root_counts() {
        for (groups, is_contained, counts) in [
            ("7:cpu:/a\n6:freezer:/docker/3f2a\n0::/", false, true),
            ("6:devices,freezer:/a:b", false, true),
            ("6:freezer:/\n0::/", true, true),
            ("7:cpu:/a\n6:freezer:/\n0::/system.slice/baton.service", false, false),
            ("0::/freezer", true, false),
            ("", false, false),
        ] {
            assert_eq!(is_in_a_freezer(groups, is_contained), counts, "{groups:?}");
        }
    }
}
