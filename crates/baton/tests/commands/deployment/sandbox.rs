//! What a unit's sandbox would make of the system calls that `strace` saw.

use std::collections::BTreeSet;
use std::path::Path;

use super::package::succeed;
use super::service::{command_line, setting};
use crate::harness::peer;

/// glibc tries this when it first shrinks a thread's heap, and shrinks it all the same if it is hidden.
const OVERCOMMIT: &str = "\"/proc/sys/vm/overcommit_memory\"";

pub struct Sandbox {
    calls: BTreeSet<String>,
    families: String,
    writable: Vec<String>,
    /// Whether the program itself could be the one that opens [`OVERCOMMIT`].
    names_overcommit: bool,
}

impl Sandbox {
    pub fn of(root: &Path, unit: &str) -> Self {
        let [allowed, denied] = &setting(root, unit, "SystemCallFilter")[..] else {
            panic!("the filter is no longer one list and its exceptions");
        };
        let directories = |(under, key)| {
            let path = move |dir| format!("{}/{under}/{dir}", root.display());
            setting(root, unit, key).into_iter().map(path)
        };
        let keys = [
            ("var/lib", "StateDirectory"),
            ("var/log", "LogsDirectory"),
            ("run", "RuntimeDirectory"),
        ];
        let mut search = peer("grep");
        search.args(["-qF", "overcommit_memory"]).arg(&command_line(root, unit)[0]);
        Self {
            calls: &system_calls(allowed) - &system_calls(&denied[1..]),
            families: setting(root, unit, "RestrictAddressFamilies").concat(),
            writable: keys.into_iter().flat_map(directories).collect(),
            names_overcommit: search.status().unwrap().code() != Some(1),
        }
    }

    pub fn allows(&self, call: &str, arguments: &str) -> bool {
        let is_writable = self.writable.iter().any(|dir| arguments.contains(dir));
        match call {
            "socket" => self.families.contains(arguments.split(',').next().unwrap()),
            "openat" if arguments.contains("O_RDONLY") => {
                let is_glibcs = arguments.contains(OVERCOMMIT) && !self.names_overcommit;
                is_glibcs || !arguments.contains("\"/proc/sys")
            }
            "openat" | "mkdir" | "rename" | "unlink" => is_writable,
            "mmap" | "mprotect" => !arguments.contains("PROT_WRITE|PROT_EXEC"),
            _ => self.calls.contains(call),
        }
    }
}

/// The name and the arguments of the call that begins on this line of a trace, if one does.
pub fn call_in(line: &str) -> Option<(&str, &str)> {
    let call = line.trim_start_matches(|c: char| c.is_ascii_digit() || c == ' ');
    call.split_once('(').filter(|_| call.starts_with(|c: char| c.is_ascii_lowercase()))
}

/// The system calls that a word of `SystemCallFilter` stands for.
fn system_calls(word: &str) -> BTreeSet<String> {
    if !word.starts_with('@') {
        return [word.to_owned()].into();
    }
    let group = succeed(peer("systemd-analyze").args(["syscall-filter", word]));
    let members = group.lines().filter(|line| line.starts_with(' ')).map(str::trim);
    members.filter(|member| !member.starts_with('#')).flat_map(system_calls).collect()
}
