//! A link to the console works once, whatever becomes of its copy.

use std::fs;

use baton_admin::client::{Error, Method};
use serde_json::{Value, json};

use crate::harness::{Plant, block_on, eventually};

fn is_taken(plant: &Plant, link: &str) -> bool {
    let code = json!({ "code": link.trim().split_once("#code=").unwrap().1 });
    match block_on(plant.client("a").call::<Value>(Method::POST, "/sign-in", &code)) {
        Ok(answer) => answer["token"] == plant.site.manifest().token,
        Err(Error::Refused { status: 401, .. }) => false,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_used_link_stays_used_when_its_copys_host_is_replaced() {
    let plant = Plant::start("");
    let links = [plant.site.manifest().console, plant.site.ok("console")];
    assert!(links.iter().all(|link| is_taken(&plant, link)));

    plant.kill(&["a"]);
    for dir in ["data", "changes"] {
        fs::remove_dir_all(plant.site.path("plant/lines/line-01/a").join(dir)).unwrap();
    }
    // The second time it has its data again, and must still know that it once lost the list.
    for _ in 0..2 {
        plant.restart(&["a"]);
        plant.site.wait_for_health("healthy");
        assert!(!links.iter().any(|link| is_taken(&plant, link)), "a link has worked twice");
    }
    eventually(|| {
        is_taken(&plant, &plant.site.ok("console")).then_some(()).ok_or("a new link".into())
    });
}

#[test]
fn a_used_link_stays_used_when_only_its_copys_data_is_moved_to_a_new_host() {
    let plant = Plant::start("");
    let link = plant.site.manifest().console;
    assert!(is_taken(&plant, &link));

    plant.kill(&["a"]);
    fs::remove_dir_all(plant.site.path("plant/lines/line-01/a/changes")).unwrap();
    plant.restart(&["a"]);
    plant.site.wait_for_health("healthy");
    assert!(!is_taken(&plant, &link), "the link has worked twice");
}

#[test]
fn a_used_link_stays_used_when_its_list_is_lost_from_a_release_that_kept_no_receipt() {
    let plant = Plant::start("");
    let link = plant.site.manifest().console;
    assert!(is_taken(&plant, &link));

    plant.kill(&["a"]);
    fs::remove_dir_all(plant.site.path("plant/lines/line-01/a/changes")).unwrap();
    fs::remove_file(plant.process("a").data.join("receipt-path")).unwrap();
    plant.restart(&["a"]);
    plant.site.wait_for_health("healthy");
    assert!(!is_taken(&plant, &link), "the link has worked twice");
}

#[test]
fn the_links_that_a_revocation_and_another_lines_rotation_leave_sign_in_on_a_replaced_host() {
    let plant = Plant::start("--lines 2");
    plant.kill(&["a"]);
    fs::remove_dir_all(plant.site.path("plant/lines/line-01/a/changes")).unwrap();
    plant.restart(&["a"]);
    plant.site.ok("status --wait 60s");
    for command in ["token revoke engineer", "rotate --line 2"] {
        plant.site.ok(command);
        let link = plant.site.manifest().console;
        assert_eq!([(); 2].map(|()| is_taken(&plant, &link)), [true, false], "{command}");
    }
}
