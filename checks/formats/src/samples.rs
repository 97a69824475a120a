//! What has no type to describe it, made from fixed inputs and summed up in a digest.

use std::fs;
use std::time::Duration;

use baton_control::{Sample, Section, Settings, Step};
use baton_files::disk::DataDir;
use baton_model::{
    BootId, Contents, CopyId, Epoch, Formats, GatewayId, Line, LocalTime, Network, NodeId, Stamp,
    fingerprint,
};
use baton_wire::{ArbiterKey, Endpoint, Keyring, NodeKey, Plane, PublicKeys, Release};

const A: NodeId = NodeId::Copy(CopyId(0));
const G1: GatewayId = GatewayId(0);

/// Its variables are part of a section's state.
const PROGRAM: &str = "PROGRAM SAW
    VAR scans : DINT; warm : TON; last : ARRAY [0..2] OF BOOL; END_VAR
    VAR_OUTPUT level : REAL; END_VAR
    scans := scans + 1; warm(IN := TRUE, PT := T#1s); last[1] := warm.Q; level := level + 0.5;
    END_PROGRAM";

pub fn all(formats: Formats) -> impl Iterator<Item = String> {
    let first = Line::parse("line.toml", include_str!("../line.toml")).expect("it is valid");
    let mut contents = Contents { formats, ..first.next() };
    let text = format!("{}programs = [{{ name = 'SAW', file = 'saw.st' }}]", contents.text());
    contents.files = [(Contents::LINE_FILE.into(), text), ("saw.st".into(), PROGRAM.into())].into();
    let line = Line::draft("line.toml", &contents).expect("it is valid");
    let samples = [
        ("what nodes compare when they greet", first.common_ground()),
        ("a session's datagrams", fingerprint(&datagrams(formats))),
        ("a new data directory", fingerprint(&data_directory(&line))),
        ("a section's state", fingerprint(&state(&line))),
    ];
    samples.into_iter().map(|(what, digest)| format!("sample of {what}: {digest:016x}"))
}

/// The greetings of two nodes, and then a message of two fragments.
fn datagrams(formats: Formats) -> Vec<Vec<u8>> {
    let (names, now) = ([(A, "a"), (G1.into(), "g1")], LocalTime::default());
    let secret = |end: usize| NodeKey::from_seed([end as u8; 32]);
    let nodes = [0, 1].map(|end| (names[end].1.to_owned(), secret(end).public()));
    let public = PublicKeys::first(ArbiterKey::from_seed([9; 32]).public(), nodes.into());
    let release = Release { version: [0; 3], oldest: formats, newest: formats };
    let mut ends = [0, 1].map(|end| {
        let keys =
            Keyring::new(names[end].0, vec![secret(end)], names, &public).expect("all are there");
        Endpoint::of_release(release, &keys, Plane::Lease, 0, BootId(end as u64))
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

fn data_directory(line: &Line) -> Vec<(String, Vec<u8>)> {
    let root = tempfile::tempdir().expect("there is room");
    let data = root.path().join("data");
    DataDir::mark_as_member(&data, line, A).expect("there is room");
    let read = |entry: fs::DirEntry| {
        (entry.file_name().display().to_string(), fs::read(entry.path()).expect("it was just made"))
    };
    let mut files =
        Vec::from_iter(fs::read_dir(data).expect("it was just made").flatten().map(read));
    files.sort();
    files
}

/// A holder of one release goes on from the state that a holder of another has left at a gateway.
fn state(line: &Line) -> baton_control::Patch {
    let section = Section::new(line, G1);
    let (settings, mut state) = (Settings::new(&section), section.blank());
    for number in 1..=20 {
        let taken = Stamp::new(BootId(1), LocalTime::default() + line.timing.cycle * number);
        let inputs = vec![95.0 + number as f32; line.gateways[G1.index()].inputs.len()];
        let sample = Sample {
            taken,
            number: number.into(),
            inputs,
            lost: Vec::new(),
            upsets: 0,
            readback: None,
            is_new: true,
        };
        let step = Step {
            sample,
            sample_age: Duration::ZERO,
            downtime: Duration::ZERO,
            remote: Vec::new(),
            offers: settings.offers(&section, &state, true),
            records: Vec::new(),
            is_confirmed: true,
            epoch: Epoch(8),
        };
        state = section.step(&state, &step).state;
    }
    state.since(&section.blank())
}
