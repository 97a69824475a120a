//! What lasts from one revision to the next, and what cannot change in one.

use std::collections::BTreeSet;

use baton_model::{Line, Renumbering, Revision, Step};

const UNITS: &str = "
[[unit]]
name = 'T'
gateways = ['g1']
points = [{ name = 'P{10..19}', span = [0, 9] }, { name = 'X', span = [0, 9] }]
sensors = [{ name = 'S{1..5}', span = [0, 9] }]
actuators = [{ name = 'A', safe = 0 }, { name = 'B', safe = 0 }]
";

/// A node's number is in its name and its address.
fn file(copies: &[u16], gateways: &[u16]) -> String {
    let list = |letter: char, all: &[u16]| {
        let node = |n: &u16| {
            format!(
                "{{ name = '{letter}{n}', address = '127.{}.{}.{}' }},",
                letter as u8,
                n / 250,
                n % 250 + 1
            )
        };
        String::from_iter(all.iter().map(node))
    };
    format!(
        "name = 'l'\ncopy = [{}]\ngateway = [{}]{UNITS}",
        list('c', copies),
        list('g', gateways).replace(" }", ", simulate = true }")
    )
}

fn line(text: &str) -> Line {
    Line::parse("line.toml", text).unwrap()
}

fn first(text: &str) -> Revision {
    Revision::first(text, &line(text))
}

/// Every revision on the way to a file, from this one on.
fn way(from: &Revision, text: &str) -> Vec<Revision> {
    let (line, mut way) = (line(text), vec![from.clone()]);
    for step in from.steps_to(text, &line, true).unwrap() {
        way.push(
            way.last().unwrap().after(&step, (text, &line), 0, |_| Default::default()).unwrap(),
        );
    }
    way
}

#[test]
fn revision_1_is_the_line_of_its_files_and_needs_none_of_them_again() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/sequence/kettle.toml");
    let (text, line) = Line::load_all(path.as_ref()).unwrap().remove(0);
    let bytes = postcard::to_stdvec(&Revision::first(&text, &line)).unwrap();
    let revision: Revision = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(
        (revision.number(), revision.line().unwrap().fingerprint()),
        (1, line.fingerprint())
    );
}

#[test]
fn a_renumbering_keeps_each_tag_and_kind_in_both_directions() {
    let text = file(&[1, 2, 3], &[1]);
    let edited = (text.replace("P{10..19}", "P{05..14}").replace("'A'", "'C'"))
        .replace(
            "S{1..5}', span = [0, 9] }",
            "S{3..9}', span = [0, 9] }, { name = 'X', span = [0, 1] }",
        )
        .replace(", { name = 'X', span = [0, 9] }", "");
    let (old, new) = (line(&text), line(&edited));
    for (from, to) in [(&old, &new), (&new, &old)] {
        let ids = Renumbering::between(from, to);
        let kept = Vec::from_iter(from.catalog.ids().filter_map(|id| {
            let tag = to.catalog.point(ids.point(id)?).name;
            assert_eq!(tag, from.catalog.point(id).name);
            tag.strip_prefix("T-")
        }));
        assert_eq!(kept, ["P10", "P11", "P12", "P13", "P14", "S3", "S4", "S5"]);
        let actuators = [0, 1, 2].map(|id| ids.actuator(baton_model::ActuatorId(id)));
        assert_eq!(actuators, [None, to.actuator_named("T-B"), None]);
    }
}

#[test]
fn a_node_keeps_its_number_wherever_the_file_lists_it() {
    let text = file(&[4, 3, 2, 1], &[2, 1]);
    let next = way(&first(&file(&[1, 2, 3], &[1])), &text).pop().unwrap();
    let names = Vec::from_iter(next.line().unwrap().members().into_iter().map(|it| it.name));
    assert_eq!((next.number(), &*names.join(" ")), (5, "c1 c2 c3 c4 g1 g2"));
}

#[test]
fn seats_never_run_out_and_neighbouring_revisions_never_differ_over_one() {
    let copies = |turn: u16| [0, 1, 2, 3, 4].map(|it| 2 * turn + it);
    let mut last = first(&file(&copies(0), &[1]));
    for turn in 1..3_000 {
        let text = file(&copies(turn), &[1]);
        let next = way(&last, &text).pop().unwrap();
        for old in copies(turn - 1) {
            for new in copies(turn) {
                assert_eq!(
                    last.seat_of(&format!("c{old}")) == next.seat_of(&format!("c{new}")),
                    old == new
                );
            }
        }
        last = next;
    }
}

#[test]
fn a_change_that_a_running_line_cannot_make_is_refused_with_the_way_to_make_it() {
    let rack = |gateway: u8| {
        let unit = format!(
            "[[unit]]\nname = 'U{gateway}'\ngateways = ['g{gateway}']\nactuators = [{{ name = 'V', safe = 0 }}]\n"
        );
        format!(
            "{unit}[[modbus]]\nname = 'rack{gateway}'\ngateway = 'g{gateway}'\naddress = '127.0.0.9'\nheartbeat = 9\n\
             outputs = [{{ tag = 'U{gateway}-V', table = 'holding', address = 0, raw = [0, 1000] }}]\n"
        )
    };
    let with = |copies: &[u16], gateway| {
        let own = format!(".{}'", gateway + 1);
        file(copies, &[1, 2, 3]).replace(&format!("{own}, simulate = true"), &own) + &rack(gateway)
    };
    let text = with(&[1, 2, 3], 2);
    for (edited, words) in [
        (text.replace("'l'", "'other'"), "this file is for other, and the line is l"),
        (with(&[1, 4, 5], 2), "a majority: 1 of 3"),
        (with(&[1, 2, 4, 5], 2), "a majority: 2 of 4"),
        (text.replace("127.99.0.", "127.99.9."), "a majority: 0 of 3"),
        (
            text.replace("name = 'g3'", "partner_of = 'g2', name = 'g3'")
                .replace(".4', simulate = true", ".4'"),
            "remove g3 first",
        ),
        (text.replace("['g1']", "['g3']"), "T-A would move from g1 to g3"),
        (with(&[1, 2, 3], 3), "rack2 would move from g2 to g3"),
        (text.clone() + "[timing]\ncycle_ms = 50", "only `hold_ms`"),
    ] {
        let message = first(&text).steps_to(&edited, &line(&edited), true).unwrap_err().to_string();
        assert!(message.contains(words), "{message}");
    }
    for edited in [
        text.replace("127.99.0.2", "127.99.9.2"),
        with(&[1, 2, 4], 2),
        with(&[1, 2, 3, 4, 5], 2),
        text.clone() + "[timing]\nhold_ms = 4000",
    ] {
        way(&first(&text), &edited);
    }
}

#[test]
fn a_change_that_is_left_at_any_step_can_be_finished_or_turned_toward_another_file() {
    let three = file(&[1, 2, 3], &[1, 2]);
    let moved = three.replace("127.99.0.4", "127.99.9.4").replace("127.103.0.2", "127.103.9.2");
    let files = [three, moved, file(&[1, 2, 3, 4, 5], &[1]), file(&[1, 2, 6], &[1, 2, 3])];
    for (from, to) in files[1..].iter().flat_map(|it| [(&files[0], it), (it, &files[0])]) {
        for (left, end) in way(&first(from), to).iter().flat_map(|it| [(it, from), (it, to)]) {
            let lines = Vec::from_iter(way(left, end).iter().map(|it| it.line().unwrap()));
            for [old, new] in lines.array_windows() {
                assert!(old.roster().voters.may_become(
                    new.roster().voters,
                    true,
                    new.roster().copies
                ));
            }
            let last = lines.last().unwrap();
            let places = |line: &Line| {
                BTreeSet::from_iter(line.members().iter().map(|it| format!("{it:?}")))
            };
            assert_eq!(places(last), places(&line(end)));
            assert_eq!(
                [last.roster().voters.old, last.roster().voters.new],
                [last.roster().copies; 2]
            );
        }
    }
}

#[test]
fn a_last_gateway_that_dies_while_the_voters_are_joint_can_be_replaced() {
    let five = file(&[1, 2, 3, 4, 5], &[1]);
    let joint = &way(&first(&file(&[1, 2, 3], &[1])), &five)[2];
    let moved = five.replace("127.103.0.2", "127.103.9.2");
    let steps = joint.steps_to(&moved, &line(&moved), false).unwrap();
    assert_eq!(
        steps[..3],
        [Step::Dismiss(vec!["g1".into()]), Step::Join(vec!["g1".into()]), Step::Final]
    );
}
