//! What one release can show of upgrades. `scripts/check-upgrade` takes a plant to a second.

use baton_admin::apply::plants_key;
use baton_files::disk::RevisionFile;
use baton_model::{Release, Signed};
use serde_json::json;

use crate::harness::{Plant, block_on, eventually};

/// What the next release would sign to finish its upgrade.
fn finish_of_the_next_release(plant: &Plant) -> Signed {
    let text = std::fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    std::fs::write(plant.site.path("edit.toml"), text + "# An edit.\n").unwrap();
    plant.site.ok("apply plant edit.toml --yes");
    let last = RevisionFile::new(&plant.site.path("plant/lines/line-01")).load().unwrap();
    let (mut deed, key) = (last.deed().unwrap(), plants_key(&plant.site.path("plant")).unwrap());
    (deed.revision, deed.protocol) = (deed.revision.above(2), Release::THIS.newest + 1);
    deed.signed(|text| key.sign(text))
}

#[test]
fn the_status_names_the_release_of_each_node_that_is_heard() {
    let plant = Plant::start("");
    let line = plant.site.json("upgrade finish")["lines"]["line-01"].take();
    let ours = json!({ "version": env!("CARGO_PKG_VERSION"), "protocol": Release::THIS.newest });
    assert_eq!(line["nodes"], json!({"a": ours, "b": ours, "c": ours, "g1": ours, "g2": ours}));
    assert_eq!((&line["state"], &line["protocol"]), (&json!("finished"), &ours["protocol"]));
    plant.kill(&["g2"]);
    eventually(|| {
        let text = plant.site.ok("upgrade status");
        text.contains("a b c g1; not heard: g2").then_some(()).ok_or(text)
    });
}

#[test]
fn no_copy_saves_and_no_node_starts_on_a_protocol_that_it_cannot_speak() {
    let plant = Plant::start("");
    let finish = finish_of_the_next_release(&plant);
    let why = format!("finished its upgrade to protocol {}", Release::THIS.newest + 1);
    let refusal = block_on(plant.client("a").apply(&(&finish).into())).unwrap_err();
    assert!(refusal.to_string().contains(&why), "{refusal}");
    plant.kill(&["c", "g2"]);
    for (kind, node) in [("copy", "c"), ("gateway", "g2")] {
        RevisionFile::new(&plant.process(node).data).save(&finish).unwrap();
        plant.site.fails(&format!("{kind} plant/lines/line-01/{node}"), &why);
    }
}
