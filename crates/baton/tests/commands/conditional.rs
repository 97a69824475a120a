//! Conditional writes and reads from a majority, on real processes.

use baton_admin::client::{CopyClient, Error};

use crate::harness::{Plant, RECIPE, block_on, eventually};

/// Adds one to the point, as often as it can in so many tries. Returns how often it did, and how often it may have.
async fn count_up(copy: CopyClient, tries: u32) -> (u32, u32) {
    let (mut saved, mut in_doubt) = (0, 0);
    for _ in 0..tries {
        let Ok(read) = copy.read_from_majority(&[RECIPE]).await else { continue };
        let reading = &read.points[RECIPE];
        let (value, version) = (reading.value.unwrap(), reading.version.as_deref().unwrap());
        match copy.write_if(&[(RECIPE, value + 1.0)], &[(RECIPE, version)]).await {
            Ok(_) => saved += 1,
            Err(Error::Refused { status: 412, .. } | Error::NotSent(_)) => {}
            Err(_) => in_doubt += 1,
        }
    }
    (saved, in_doubt)
}

#[test]
fn three_clients_that_count_up_lose_no_count_though_a_copy_dies() {
    let plant = Plant::start("");
    plant.site.ok(&format!("set {RECIPE}=0"));
    let round = || {
        let counting = |copy| count_up(plant.client(copy), 15);
        let (a, b, c) =
            block_on(async { tokio::join!(counting("a"), counting("b"), counting("c")) });
        [a, b, c]
    };
    let first = round();
    plant.kill(&["a"]);
    let all = [first, round()].concat();
    let (saved, in_doubt) =
        all.iter().fold((0, 0), |(a, b), (saved, doubt)| (a + saved, b + doubt));
    let shown = plant.site.json(&format!("get {RECIPE} --majority"))["points"][RECIPE]["value"]
        .as_f64()
        .unwrap();
    assert!(
        saved >= 20 && (saved..=saved + in_doubt).contains(&(shown as u32)),
        "{all:?}: {shown}"
    );
}

#[test]
fn a_write_that_names_an_old_or_a_senseless_version_changes_nothing() {
    let plant = Plant::start("");
    let version = || {
        plant.site.json(&format!("get {RECIPE} --majority"))["points"][RECIPE]["version"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let first = version();
    plant.site.ok(&format!("set {RECIPE}=1 --if {RECIPE}={first}"));
    plant.site.fails(
        &format!("set {RECIPE}=2 R01-RCP002=2 --if {RECIPE}={first}"),
        "has been written since",
    );
    plant.site.fails(&format!("set {RECIPE}=3 --if {RECIPE}=7"), "not a version");
    plant.site.fails(&format!("set {RECIPE}=4 --if R01-FT101={first}"), "measured");
    assert!(version() > first);
    assert_eq!(
        [RECIPE, "R01-RCP002"].map(|it| plant.site.value(it).as_f64()),
        [Some(1.0), Some(50.0)]
    );

    plant.kill(&["a", "b"]);
    let copy = plant.client("c");
    eventually(|| match block_on(copy.read_from_majority(&[RECIPE])) {
        Err(Error::Refused { status: 503, .. }) => Ok(()),
        other => Err(format!("{other:?}")),
    });
    assert!(block_on(copy.read(&[RECIPE])).is_ok());
}
