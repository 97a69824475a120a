//! Revisions, and the ids that pass from each to the next.

use std::collections::BTreeMap;

use baton_model::{Contents, Line, PointId, Revision};

const NODES: &str = "name = 'line'
copy = [
  { name = 'a', address = '127.0.0.1' },
  { name = 'b', address = '127.0.0.2' },
  { name = 'c', address = '127.0.0.3' },
]
gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }]
[[unit]]
name = 'U'
gateways = ['g1']
";

fn text(points: &[String], actuators: &[String]) -> String {
    let list = |names: &[String], rest| {
        names.iter().map(|name| format!("{{ name = '{name}', {rest} }},")).collect::<String>()
    };
    let (points, actuators) = (list(points, "span = [0, 1]"), list(actuators, "safe = 0"));
    format!(
        "{NODES}points = [{points}]\nsensors = [{{ name = 'S', span = [0, 1] }}]\nactuators = [{actuators}]"
    )
}

fn contents_after(line: &Line, text: String) -> Contents {
    Contents { files: [(Contents::LINE_FILE.into(), text)].into(), ..line.next() }
}

fn revise(line: &Line, text: String) -> Line {
    let revision = Revision::seal(&contents_after(line, text), |_| [7; 64]);
    Line::of(&Revision::from_bytes(&revision.to_bytes()).unwrap()).unwrap()
}

/// Runs of `P00` to `P59` that do not overlap, in any order.
fn some_families(random: &mut fastrand::Rng) -> Vec<String> {
    let (mut families, mut next) = (Vec::new(), random.u32(..9));
    while next < 50 {
        let last = next + random.u32(..9);
        families.push(if last == next {
            format!("P{next:02}")
        } else {
            format!("P{{{next:02}..{last:02}}}")
        });
        next = last + 1 + random.u32(..9) * random.u32(..2);
    }
    random.shuffle(&mut families);
    families
}

#[test]
fn a_name_keeps_its_id_through_any_revisions_and_no_other_name_ever_has_it() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..30 {
        let mut line = Line::parse("line.toml", &text(&[], &[])).unwrap();
        let (mut points, mut keys) = (BTreeMap::<PointId, String>::new(), BTreeMap::new());
        for number in 2..12 {
            let written = text(&some_families(&mut random), &some_families(&mut random));
            let (alone, before) = (Line::parse("line.toml", &written).unwrap(), line.origin);
            let (earlier, mut stranger) = (line, alone.clone());
            line = revise(&earlier, written);
            stranger.origin = line.origin;
            assert!(line.can_follow(&earlier) && (number == 2 || !stranger.can_follow(&earlier)));
            assert_eq!((line.revision.id().number, line.origin), (number, before));
            assert_eq!(line.catalog.ids().count(), alone.catalog.len());
            for name in alone.catalog.ids().map(|id| alone.catalog.point(id).name) {
                let id = line.catalog.find(name).unwrap();
                assert!(points.iter().all(|(&its, known)| (its == id) == (known == name)));
                points.insert(id, name.to_owned());
            }
            for (&id, name) in &points {
                assert_eq!(line.catalog.point(id).name, name);
                assert_eq!(line.catalog.has(id), alone.catalog.find(name).is_some());
                assert_eq!(line.catalog.has(id), line.catalog.find(name).is_some());
            }
            for actuator in &line.actuators {
                assert_eq!(
                    *keys.entry(actuator.name.clone()).or_insert(actuator.key),
                    actuator.key
                );
                assert_eq!(line.keys.actuators.name(actuator.key.0), actuator.name);
            }
        }
    }
}

#[test]
fn a_revision_can_be_read_back_whatever_its_copies_serve() {
    let text = text(&[], &[]) + "\n[opcua]\n[history]\n[mqtt]\nbroker = 'mqtt://127.0.0.9'\n";
    let next = Line::parse("line.toml", &text).unwrap().next();
    assert_eq!(Revision::seal(&next, |_| [0; 64]).contents().unwrap(), next);
}

#[test]
fn a_file_for_another_line_makes_no_revision() {
    let line = Line::parse("line.toml", &text(&[], &[])).unwrap();
    let contents = contents_after(&line, text(&[], &[]).replace("'line'", "'other'"));
    let error = Line::draft("new.toml", &contents).unwrap_err().to_string();
    assert!(
        error.starts_with("new.toml:1: name: this file is for other, and not for line"),
        "{error}"
    );
}

#[test]
fn a_signature_covers_the_contents_and_the_contents_decide_the_name() {
    let line = Line::parse("line.toml", &text(&[], &[])).unwrap();
    assert!(!line.revision.is_signed_by(|_, _| true), "the first has no signature");
    let sign = |text: &[u8]| [text.iter().fold(0_u8, |sum, &byte| sum.wrapping_add(byte)); 64];
    let bytes = Revision::seal(&line.next(), sign).to_bytes();
    let is_sound = |bytes: &[u8]| {
        Revision::from_bytes(bytes).is_ok_and(|revision| {
            revision.is_signed_by(|text, signature| sign(text) == *signature)
                && revision.contents().is_ok()
        })
    };
    assert!(is_sound(&bytes));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(!is_sound(&changed), "byte {at}");
    }
}
