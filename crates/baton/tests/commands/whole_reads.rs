//! `baton get` shows one moment.

use std::collections::BTreeSet;
use std::thread;

use crate::harness::{Plant, block_on};

#[test]
fn get_shows_no_part_of_a_batch_however_many_points_it_reads() {
    let plant = Plant::start("");
    let tags = ["R01-RCP001", "R20-RCP001"];
    let write = |value| block_on(plant.client("a").write(&tags.map(|tag| (tag, f64::from(value)))));
    write(0).unwrap();
    thread::scope(|scope| {
        let reader = scope.spawn(|| {
            for _ in 0..3 {
                let read = plant.site.json("get *");
                let values = BTreeSet::from(
                    tags.map(|tag| read["points"][tag]["value"].as_f64().unwrap() as u8),
                );
                assert_eq!(values.len(), 1, "{values:?}");
            }
        });
        for value in (0..100).cycle().take_while(|_| !reader.is_finished()) {
            _ = write(value);
        }
    });
}
