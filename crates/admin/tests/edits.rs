//! A rollout tries each edit on one line, so it must tell edits apart.

use baton_admin::plan::{Change, Plan, Present};
use baton_model::{Line, Sources};

const LINE: &str = "name = 'l'
copy = [{ name = 'a', address = '127.0.0.1' }, { name = 'b', address = '127.0.0.2' }, { name = 'c', address = '127.0.0.3' }]
gateway = [{ name = 'g1', address = '127.0.0.4', simulate = true }]
[[unit]]
name = 'T'
gateways = ['g1']
points = [{ name = 'HIGH', span = [0, 200], initial = 92 }, { name = 'LOW', span = [0, 200], initial = 10 }]
actuators = [{ name = 'V', safe = 0 }]
programs = [{ name = 'P', file = 'p.st' }]
";
const PROGRAM: &str = "PROGRAM P
VAR_EXTERNAL V : REAL; END_VAR
VAR Base, Trim : REAL; END_VAR
Base := 40.0;
Trim := 1.0;
V := Base + Trim;
END_PROGRAM
";

fn edit(from: &str, to: &str) -> Vec<Change> {
    let parse = |text: &str, program: String| {
        Line::parse_with("", text, &Sources::from([("p.st".into(), program)])).unwrap()
    };
    let text = LINE.replace(from, to);
    let (old, new) = (parse(LINE, PROGRAM.into()), parse(&text, PROGRAM.replace(from, to)));
    Plan::between((LINE, &old), (&text, &new), &Present::default()).changes
}

#[test]
fn two_edits_are_the_same_only_if_their_texts_are() {
    assert_ne!(edit("40.0", "41.0"), edit("40.0", "42.0"));
    assert_eq!(edit("40.0", "41.0"), edit("40.0", "41.0"));
    let adding =
        |safe| edit("safe = 0 }", &format!("safe = 0 }}, {{ name = 'W', safe = {safe} }}"));
    assert_ne!(adding(0), adding(100));
    assert_eq!(adding(0), adding(0));
}
