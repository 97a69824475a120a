//! Which nodes are on a machine.

use baton_admin::machines::nodes_on;
use baton_admin::manifest::Process;
use serde_json::json;

/// Each node is its line, the end of its address, and any `host`. Gives the places of those on the machine.
fn places_on(machine: &str, nodes: &[(&str, u8, Option<&str>)]) -> String {
    let node = |(id, (line, address, host)): (usize, &(&str, u8, Option<&str>))| {
        let node = json!({
            "line": line, "kind": "copy", "id": id.to_string(), "host": host,
            "address": format!("10.0.0.{address}"), "argv": [], "data": "",
        });
        serde_json::from_value::<Process>(node).unwrap()
    };
    let nodes = Vec::from_iter(nodes.iter().enumerate().map(node));
    nodes_on(machine, &Vec::from_iter(&nodes)).iter().map(|it| &*it.id).collect()
}

#[test]
fn a_machine_has_its_nodes_whatever_their_lines_call_it() {
    let nodes = [
        ("l1", 1, Some("edge")),
        ("l2", 1, None),
        ("l3", 1, Some("io")),
        ("l3", 2, Some("io")),
        ("l1", 3, Some("other")),
    ];
    for name in ["edge", "io", "10.0.0.1"] {
        assert_eq!(places_on(name, &nodes), "0123", "{name}");
    }
}

#[test]
fn an_address_with_two_names_in_one_line_stands_in_for_two_machines() {
    let nodes = [("l1", 1, Some("m1")), ("l1", 1, Some("m2")), ("l2", 1, Some("m2"))];
    assert_eq!(places_on("m1", &nodes), "0");
}
