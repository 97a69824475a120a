//! Whether a line's file, as edited, still fits the keys and disks that `baton init` made for it.
//!
//! A majority is counted from the file, so nodes whose files list different copies could each find
//! one. Epochs, versions and log positions name a node by its place in the file. And certificates,
//! shares and commands have each node's address from `init`.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use baton_model::{Deed, Line, Member, Revision};
use baton_wire::PublicKeys;
use serde::Deserialize;

use crate::disk::read_text;
use crate::layout::LineDir;

const OTHERWISE: &str =
    "then start the line, and give it an edited copy of this file with `baton apply`";

pub fn check(dir: &LineDir, line: &Line, keys: &PublicKeys) -> Result<()> {
    let refusal = |problem| anyhow!("{}: {problem}; {OTHERWISE}", dir.config().display());
    let members = line.members();
    check_name(dir, line, keys).and_then(|()| check_names(keys, &members)).map_err(refusal)?;
    match &keys.founding {
        Some(founding) => check_members(&founding.members, &members).map_err(refusal),
        None => check_members(&members_in_manifest(dir, line), &members).map_err(|problem| {
            refusal(anyhow!(
                "{problem}; or correct processes.json, if the line has been running so"
            ))
        }),
    }
}

/// Refuses a `file` that is not what the line's `newest` revision says, since no node would run it.
pub fn check_applied(dir: &LineDir, file: &Revision, newest: &Deed) -> Result<()> {
    let (path, number) = (dir.config(), newest.revision.number());
    let path = path.display();
    ensure!(
        file.digest() == newest.revision.digest(),
        "{path} is ignored: it or a program of its differs from revision {number}, which is what the \
         line runs. To run it, use `baton apply PLANT {path}`, and add `--stopped` if the line is \
         stopped. If it is only out of date, copy the plant's own over it"
    );
    Ok(())
}

fn check_name(dir: &LineDir, line: &Line, keys: &PublicKeys) -> Result<()> {
    let path = dir.path().canonicalize()?;
    let of_directory = path.file_name().filter(|_| dir.plant().manifest().exists());
    let founded = keys.founding.as_ref().map(|founding| &*founding.name);
    let made = founded.or_else(|| of_directory?.to_str()).unwrap_or(&line.name);
    ensure!(made == line.name, "its disks were made as {made}; set `name` back to \"{made}\"");
    Ok(())
}

fn check_names(keys: &PublicKeys, members: &[Member]) -> Result<()> {
    let made: BTreeSet<_> = keys.nodes.keys().map(String::as_str).collect();
    let named: BTreeSet<_> = members.iter().map(|member| &*member.name).collect();
    let changed = Vec::from_iter(made.symmetric_difference(&named).copied()).join(", ");
    ensure!(
        changed.is_empty(),
        "an edit cannot add or remove nodes ({changed}); list {} in `copy` and `gateway`",
        Vec::from_iter(made).join(", ")
    );
    Ok(())
}

/// `made` may be only some of the line's nodes.
fn check_members(made: &[Member], members: &[Member]) -> Result<()> {
    let is_place_of = |old: &Member, new: &Member| (&old.name, &old.kind) == (&new.name, &new.kind);
    let names_in = |kind| {
        let listed = made.iter().filter(|member| member.kind == kind);
        Vec::from_iter(listed.map(|member| &*member.name)).join(", ")
    };
    let mut later = members.iter();
    for old in made {
        let new = later.find(|new| is_place_of(old, new)).ok_or_else(|| {
            let (kind, names) = (&old.kind, names_in(old.kind.as_str()));
            anyhow!("an edit cannot reorder nodes; list {names} in `{kind}`, in that order")
        })?;
        check_sockets(old, new)?;
    }
    Ok(())
}

fn check_sockets(old: &Member, new: &Member) -> Result<()> {
    let Member { name, address, second_address, ports, .. } = old;
    let written = match second_address {
        Some(second) => format!(r#"["{address}", "{second}"]"#),
        None => format!(r#""{address}""#),
    };
    ensure!(
        (new.address, new.second_address) == (*address, *second_address),
        "an edit cannot move a node; set the `address` of {name} back to {written}"
    );
    for (key, port) in ports {
        ensure!(
            new.ports.get(key) == Some(port),
            "an edit cannot move a node; set the `{key}` of {name} back to {port}"
        );
    }
    Ok(())
}

/// Earlier releases kept no founding, but their `init` listed the nodes for a supervisor. A host's
/// share lists only its own, and a node need not be given the list: its disk has the order too.
fn members_in_manifest(dir: &LineDir, line: &Line) -> Vec<Member> {
    #[derive(Deserialize)]
    struct Manifest {
        processes: Vec<Process>,
    }
    #[derive(Deserialize)]
    struct Process {
        line: String,
        kind: String,
        id: String,
        address: std::net::IpAddr,
        http: Option<String>,
    }
    let member = |Process { kind, id: name, address, http, .. }| {
        let port = http.and_then(|url| url.rsplit(':').next()?.parse().ok());
        let ports = port.map(|port| ("http_port".into(), port)).into_iter().collect();
        Member { name, kind, address, second_address: None, ports }
    };
    let manifest = read_text(&dir.plant().manifest(), |text| serde_json::from_str(text));
    let processes = manifest.map_or(Vec::new(), |Manifest { processes }| processes);
    let is_ours = |it: &Process| it.line == line.name && line.node_named(&it.id).is_some();
    processes.into_iter().filter(is_ours).map(member).collect()
}
