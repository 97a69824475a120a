//! The shortcuts that a revision takes give what the long way does.

use std::collections::BTreeMap;

use baton_model::{Line, Remembering, Renumbering, Revision, Sources, differing_entries, entries};
use fastrand::Rng;

/// Copies and gateways in any order, and sensors in families that begin and end anywhere.
fn any_text(rng: &mut Rng, copies: &[u8]) -> String {
    let mut nodes = Vec::from_iter(
        copies.iter().map(|it| format!("[[copy]]\nname = 'c{it}'\naddress = '10.0.0.{it}'\n")),
    );
    for it in 1..=2 {
        nodes.push(format!(
            "[[gateway]]\nname = 'g{it}'\naddress = '10.0.1.{it}'\nsimulate = true\n"
        ));
    }
    rng.shuffle(&mut nodes);
    let (mut sensors, mut next) = (String::new(), 0);
    for _ in 0..4 {
        let first = next + rng.u32(..2);
        next = first + rng.u32(2..5);
        let top = 100 + rng.u8(..2);
        sensors += &format!("{{ name = 'T{{{first:02}..{:02}}}', span = [0, {top}] }},", next - 1);
    }
    let unit = "[[unit]]\nname = 'U{1..2}'\ngateways = ['g1', 'g2']\nactuators = [{ name = 'V', safe = 0 }]";
    format!("name = 'l'\n{}{unit}\nsensors = [{sensors}]\n", nodes.concat())
}

fn parse(text: &str) -> Line {
    Line::parse("line.toml", text).unwrap()
}

/// Only this test has the process remember, so what comes before that is parsed afresh.
#[test]
fn a_remembered_line_is_what_parsing_gives_at_each_step_of_a_change_of_copies() {
    for seed in 0..30 {
        let rng = &mut Rng::with_seed(seed);
        let copies = rng.choice([&[1, 2, 3, 4, 5][..], &[2, 3, 4]]).unwrap();
        let (first, last) = (any_text(rng, &[1, 2, 3]), any_text(rng, copies));
        let mut revisions = vec![Revision::first(&first, &parse(&first))];
        for step in revisions[0].steps_to(&last, &parse(&last), true).unwrap() {
            let before = revisions.last().unwrap();
            revisions.push(
                before.after(&step, (&last, &parse(&last)), 0, |_| Default::default()).unwrap(),
            );
        }
        let read =
            |it: &Revision| format!("{:?}", (it.line(), it.line_as_written(), parse(it.text())));
        let fresh = Vec::from_iter(revisions.iter().map(read));
        let _remembering = Remembering::up_to(rng.usize(1..5));
        for _ in 0..20 {
            let at = rng.usize(..revisions.len());
            assert!(read(&revisions[at]) == fresh[at], "seed {seed}, step {at}");
        }
    }

    let _remembering = Remembering::up_to(2);
    let text = any_text(&mut Rng::with_seed(0), &[1, 2, 3]) + "graphic = 'u.svg'\n";
    for width in [10, 20] {
        let drawing = format!("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} 10'/>");
        let sources = Sources::from([("u.svg".into(), drawing)]);
        assert_eq!(Line::parse_with("line.toml", &text, &sources).unwrap().sources, sources);
    }
    assert!(Line::parse("line.toml", &text).is_err(), "a file that has gone is missed");
}

#[test]
fn points_are_renumbered_by_name_however_their_families_are_cut() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let [old, new] = [(); 2].map(|()| parse(&any_text(rng, &[1, 2, 3])));
        let ids = Renumbering::between(&old, &new);
        for point in old.catalog.ids() {
            assert_eq!(ids.point(point), new.catalog.find(&old.catalog.name(point)), "seed {seed}");
        }
    }
}

#[test]
fn leaving_out_the_tables_that_two_files_share_hides_no_difference_and_makes_none() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let texts = [(); 2].map(|()| any_text(rng, &[1, 2, 3]));
        let differences = |[old, new]: [baton_model::Entries; 2]| {
            let each = old.keys().chain(new.keys());
            let each = each.map(|it| (it.clone(), [old.get(it).cloned(), new.get(it).cloned()]));
            BTreeMap::from_iter(each.filter(|(_, [old, new])| old != new))
        };
        let whole = differences([entries(&texts[0]), entries(&texts[1])]);
        assert_eq!(differences(differing_entries([&texts[0], &texts[1]])), whole, "seed {seed}");
    }
}
