//! A refusal under a key is final only if a majority has saved it, since any copy may be sent the repeat.

use baton_api::Reason;
use baton_api::client::{Error, Write};

use crate::amounts::{plant, revise, send};
use crate::harness::{Plant, block_on, eventually, id};

fn assert_that_a_bad_write_gets_its_reason_and_no_verdict(plant: &Plant) {
    let values = [("T-SP", 150.0)];
    let error = block_on(plant.client("c").submit(&Write::new(&values))).unwrap_err();
    let Error::Refused { status: 503, detail, .. } = &error else { panic!("{error:?}") };
    assert!(detail.contains("T-SP") && error.is_for(Reason::UnsavedRefusal), "{detail}");
    assert!(error.changed_nothing() && error.is_final());
}

#[test]
fn with_no_majority_a_refusal_is_not_final_and_still_gives_its_reason() {
    let plant = plant();
    plant.kill(&["a", "b"]);
    assert_that_a_bad_write_gets_its_reason_and_no_verdict(&plant);

    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter grant plant --survivor c --yes");
    eventually(|| block_on(plant.client("c").write(&[("T-SP", 1.0)])).map_err(|it| it.to_string()));
    assert_that_a_bad_write_gets_its_reason_and_no_verdict(&plant);

    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    let body = serde_json::json!({"points": {"T-SP": 150}});
    assert_eq!(send(&plant, "c", "write", &body, "saved"), 422);
}

#[test]
fn a_copy_that_has_missed_a_revision_does_not_refuse_what_the_others_have_saved_under_it() {
    let plant = plant();
    let body = serde_json::json!({"points": {"T-SP": 150}});
    plant.freeze("c");
    revise(&plant, "span = [0, 100]", "span = [0, 200]");
    assert_eq!(send(&plant, "a", "write", &body, "once"), 200);
    plant.supervisor.resume(&id("c")).unwrap();
    for copy in ["c", "a", "b"] {
        assert_eq!(send(&plant, copy, "write", &body, "once"), 200);
    }
}
