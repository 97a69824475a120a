//! No format on the wire or on disk changes without its number.

use std::fs;
use std::path::Path;

use baton_formats::{Recorded, describe};
use baton_model::Release;

/// Whatever can be decoded here is sent or stored, unless it is listed below.
const SOURCES: &[&str] =
    &["wire", "lease", "log", "points", "control", "line", "model", "node/src/transport"];

/// These are only ever text, in which a new key does no harm: a line's file, keys, and the HTTP API.
const TEXT: &[&str] = &[
    "model/src/adapters.rs",
    "model/src/blocks",
    "model/src/config",
    "model/src/founding.rs",
    "model/src/modbus.rs",
    "model/src/line.rs",
    "model/src/place.rs",
    "wire/src/keys.rs",
];

/// The same, for single types.
const TEXT_TYPES: &[&str] = &["Petition", "Usage"];

fn recorded(protocol: u8) -> Option<Recorded> {
    Recorded::load(&Recorded::dir(), protocol).unwrap()
}

fn missing<'a>(these: &'a [String], from: &[String]) -> Vec<&'a String> {
    these.iter().filter(|line| !from.contains(line)).collect()
}

#[test]
fn the_newest_formats_are_as_recorded() {
    let (protocol, now) = (Release::THIS.newest, describe(Release::THIS.newest));
    let Recorded { is_released, lines } = recorded(protocol).expect("run `scripts/record-formats`");
    let remedy = match is_released {
        true => "they are released: raise `Release::THIS`, as CONTRIBUTING.md explains",
        false => "they are not released yet: run `scripts/record-formats`",
    };
    let (gone, new) = (missing(&lines, &now), missing(&now, &lines));
    assert!(
        lines == now,
        "the formats of protocol {protocol} have changed, and {remedy}\ngone: {gone:#?}\nnew: {new:#?}"
    );
}

/// More may be accepted than was then, such as a new last variant.
#[test]
fn the_formats_of_the_last_release_are_still_spoken() {
    let before = Release::THIS.newest - 1;
    for protocol in Release::THIS.oldest..=before {
        let lines = recorded(protocol).expect("they have been recorded").lines;
        assert_eq!(
            missing(&lines, &describe(protocol)),
            [""; 0],
            "the formats of protocol {protocol}"
        );
    }
}

#[test]
fn no_type_that_can_be_decoded_is_left_out() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let description = describe(Release::THIS.newest);
    let is_described =
        |name: &str| description.iter().any(|it| it.split([' ', '#']).next() == Some(name));
    let (mut left, mut count, mut left_out) =
        (Vec::from_iter(SOURCES.iter().map(|it| crates.join(it))), 0, Vec::new());
    while let Some(path) = left.pop() {
        if path.ends_with("tests") || TEXT.iter().any(|text| path.ends_with(text)) {
            continue;
        }
        left.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
        for name in decodable_in(&fs::read_to_string(&path).unwrap_or_default()) {
            count += 1;
            left_out.extend(
                (!is_described(name) && !TEXT_TYPES.contains(&name))
                    .then(|| format!("{name} in {}", path.display())),
            );
        }
    }
    assert!(
        count > 50 && left_out.is_empty(),
        "add these to their crates' `Encodings`, or to `TEXT` here if they are only ever text: {left_out:#?}"
    );
}

fn decodable_in(source: &str) -> impl Iterator<Item = &str> {
    let items = source.split("#[derive(").skip(1).filter_map(|rest| rest.split_once(")]"));
    items.filter(|(derives, _)| derives.contains("Deserialize")).filter_map(|(_, item)| {
        let words = item.split(|c: char| !c.is_alphanumeric() && c != '$');
        let name = words.skip_while(|word| !["struct", "enum"].contains(word)).nth(1)?;
        // The description has the type from which such a one is made.
        let is_converted = item.split(name).next()?.contains("from = ");
        (!name.starts_with('$') && !is_converted).then_some(name)
    })
}
