//! No limit of a token keeps its stop out.

use baton_admin::client::CopyClient;

use crate::harness::{Plant, RECIPE, block_on, eventually, text};

#[test]
fn a_token_that_is_deep_in_debt_at_every_copy_can_still_stop_and_lock_out_and_nothing_else() {
    let plant = Plant::start("");
    let token = plant.site.ok("token add ann --role operator --rate 1");
    let [ann, ..] = ["a", "b", "c"].map(|copy| {
        let client = CopyClient::new(plant.process(copy), token.trim());
        // This costs two minutes of her rate.
        eventually(|| block_on(client.catalog()).map_err(|error| error.to_string()));
        client
    });
    let stop = plant
        .site
        .command("set R02-M206.CMD=stop")
        .env("BATON_TOKEN", token.trim())
        .output()
        .unwrap();
    assert!(stop.status.success(), "{}", text(stop.stderr));
    assert!(block_on(ann.write(&[("R01-M206.TRIP", 1.0)])).unwrap().saved);
    for other in [("R02-M206.CMD", 1.0), (RECIPE, 5.0), ("NOTHING", 0.0)] {
        assert!(block_on(ann.write(&[other])).unwrap_err().is_busy());
    }
    assert_eq!(plant.site.value("R02-M206.CMD"), 0.0);
}
