//! What has no type to describe it, made from fixed inputs and summed up in a digest.

use std::fs;
use std::path::Path;

use baton_admin::trial::Trial;
use baton_files::disk::DataDir;
use baton_model::{
    BootId, CopyId, Digests, GatewayId, Line, LocalTime, Network, NodeId, Release, Revision,
    fingerprint_of_bytes,
};
use baton_wire::{ArbiterKey, Endpoint, Keyring, Likeness, NodeKey, Plane, PublicKeys};

const A: NodeId = NodeId::Copy(CopyId(0));
const G1: GatewayId = GatewayId(0);

pub fn all(protocol: u8) -> impl Iterator<Item = String> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("line.toml");
    let text = include_str!("../line.toml");
    let line = Line { protocol, ..Line::parse_at(&path, text).expect("it is valid") };
    let Digests { of_copy, of_gateway } = line.digests();
    let compared = (line.fingerprint(), line.frame(), of_copy, of_gateway);
    let samples = [
        ("what nodes compare of their files", fingerprint(&compared)),
        ("a revision's digest", Revision::first(text, &line).digest().into()),
        ("a session's datagrams", fingerprint(&datagrams(protocol))),
        ("a copy's first disk", fingerprint(&data_directory(&line, A))),
        ("a gateway's first disk", fingerprint(&data_directory(&line, G1.into()))),
        ("a section's state", fingerprint(&state(&line))),
    ];
    samples.into_iter().map(|(what, digest)| format!("sample of {what}: {digest:016x}"))
}

/// The greetings of two nodes, and then a message of two fragments.
fn datagrams(protocol: u8) -> Vec<Vec<u8>> {
    let (names, now) = ([(A, "a"), (G1.into(), "g1")], LocalTime::default());
    let secret = |end: usize| NodeKey::from_seed([end as u8; 32]);
    let nodes = [0, 1].map(|end| (names[end].1.to_owned(), secret(end).public()));
    let public = PublicKeys::first(ArbiterKey::from_seed([9; 32]).public(), nodes.into());
    let release = Release { version: [0; 3], oldest: protocol, newest: protocol };
    let likeness = Likeness { release, protocol, ..0.into() };
    let mut ends = [0, 1].map(|end| {
        let keys =
            Keyring::new(names[end].0, vec![secret(end)], names, &public).expect("all are there");
        Endpoint::new(&keys, Plane::Lease, likeness, BootId(end as u64))
    });
    let mut sent = Vec::new();
    ends[0].handle_timeout(now);
    while let Some(mut datagram) = ends.iter_mut().find_map(Endpoint::poll_datagram) {
        sent.push(datagram.bytes.clone());
        let to = &mut ends[usize::from(datagram.to != A)];
        to.receive::<()>(now, Network::First, &mut datagram.bytes).expect("it is a greeting");
    }
    ends[0].send(now, G1.into(), &vec![7_u8; 2000]).expect("it is small enough");
    sent.extend(std::iter::from_fn(|| ends[0].poll_datagram()).map(|datagram| datagram.bytes));
    sent
}

fn data_directory(line: &Line, node: NodeId) -> Vec<(String, Vec<u8>)> {
    let root = tempfile::tempdir().expect("there is room");
    let data = root.path().join("data");
    DataDir::mark_as_member(&data, line, node).expect("there is room");
    let read = |entry: fs::DirEntry| {
        (entry.file_name().display().to_string(), fs::read(entry.path()).expect("it was just made"))
    };
    let mut files =
        Vec::from_iter(fs::read_dir(data).expect("it was just made").flatten().map(read));
    files.sort();
    files
}

/// A holder of one release goes on from the state that a holder of another has left at a gateway.
fn state(line: &Line) -> Vec<baton_control::Patch> {
    let mut trial = Trial::new(line);
    trial.cycle();
    trial.snapshots().collect()
}

fn fingerprint(sample: &impl serde::Serialize) -> u64 {
    fingerprint_of_bytes(&postcard::to_stdvec(sample).expect("it is plain data"))
}
