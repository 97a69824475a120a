//! A write whose client hangs up while its copy hears no majority is never made.

use std::time::Duration;

use baton_admin::client::Quality;

use crate::harness::{Plant, RECIPE, block_on, eventually, id};

const OTHER: &str = "R02-RCP001";

#[test]
fn a_write_whose_client_hung_up_is_not_saved_when_a_majority_answers_after_all() {
    let plant = Plant::start("");
    assert!(block_on(plant.client("c").write(&[(RECIPE, 1.0)])).unwrap().saved);
    let others = [id("a"), id("b")];
    others.iter().for_each(|copy| plant.supervisor.pause(copy).unwrap());
    eventually(|| match block_on(plant.client("c").read(&[RECIPE])) {
        Ok(readings) if readings.points[RECIPE].quality == Quality::Stale => Ok(()),
        other => Err(format!("c to miss the others, and not {other:?}")),
    });
    let impatient = plant.client("c").with_timeout(Duration::from_millis(300));
    assert!(block_on(impatient.write(&[(RECIPE, 2.0)])).is_err());
    // This comes on a later connection, so c has seen the first one close.
    block_on(plant.client("c").status()).unwrap();

    others.iter().for_each(|copy| plant.supervisor.resume(copy).unwrap());
    plant.site.wait_for_health("healthy");
    // One copy's writes are saved in order, so the abandoned one would be by the time that this is.
    eventually(|| block_on(plant.client("c").write(&[(OTHER, 1.0)])).map_err(|e| e.to_string()));
    let readings = block_on(plant.client("c").read(&[RECIPE])).unwrap();
    assert_eq!(readings.points[RECIPE].value, Some(1.0));
}
