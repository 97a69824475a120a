//! A directory lacks a step of a change of nodes, since its command was cut short or was run elsewhere.

use super::*;

fn with_a_fourth_copy() -> Layout {
    let mut layout = north();
    layout.copies.push(("d".into(), 20));
    layout
}

#[test]
fn the_arbiter_learns_of_new_nodes_from_a_restarted_survivor_but_only_by_the_plants_signature() {
    let (mut works, mut larger) = (Works::start(&[north()]), with_a_fourth_copy());
    larger.gateways.push(("g3".into(), 21));
    works.copy_the_directory();
    works.apply("plant", &larger.with(0, "g3")).unwrap();
    let [a, b, c] = ["a", "b", "c"].map(|it| ProcessId::new("north", it));
    for it in [&a, &b, &c] {
        works.supervisor.kill(it).unwrap();
    }
    works.supervisor.start(&c).unwrap();
    eventually(|| works.run("arbiter grant other --survivor c --yes"));
    works.take_writers(0);
    eventually(|| works.take_writers(0).pop().ok_or("g3 to be driven".into()));

    works.site.ok("arbiter request other --survivor c");
    let path = works.site.path("request.json");
    let mut request: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let signed = request["applied"]["signed"].as_str().unwrap();
    request["applied"]["signed"] = ("0".repeat(128) + &signed[128..]).into();
    fs::write(&path, request.to_string()).unwrap();
    works.site.fails("arbiter sign other request.json --yes", "does not know");
}

#[test]
fn a_change_that_is_taken_back_does_not_wait_for_its_newcomer() {
    let works = Works::start(&[north()]);
    let list = works.site.path("plant/processes.json");
    let without_it = fs::read(&list).unwrap();
    let apply = |layout| {
        let output =
            works.site.output(&format!("apply plant {} --yes --no-wait", works.file(layout)));
        text([output.stdout, output.stderr].concat())
    };
    let (larger, first) = (with_a_fourth_copy(), north());
    assert!(apply(&larger).contains("not finished"));
    fs::write(list, without_it).unwrap();
    let said = apply(&first);
    assert!(said.contains("north runs revision") && !said.contains("not finished"), "{said}");
}
