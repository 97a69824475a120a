//! Copies find for themselves that their hosts are busy, and what they then save together is saved as surely.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use baton_lab::faults::{Dial, Panel, install_preload};
use futures_util::future::join_all;

use crate::harness::{PATIENCE, Plant, RECIPE, block_on, eventually, id};

/// Writes fifty values in a second, whatever the answers. Returns the versions of those that are saved.
async fn write_for_a_second(plant: &Plant) -> Vec<String> {
    let client = &plant.client("c");
    let write = async |nth: u32| {
        tokio::time::sleep(Duration::from_millis(20) * nth).await;
        let written = client.write(&[(RECIPE, f64::from(nth))]).await.ok()?;
        written.versions.get(RECIPE).cloned()
    };
    join_all((0..50).map(write)).await.into_iter().flatten().collect()
}

fn has_gathered(plant: &Plant) -> bool {
    let metrics = block_on(plant.client("c").metrics()).unwrap_or_default();
    let count = metrics.lines().find_map(|it| it.strip_prefix("baton_gathered_writes_total "));
    count.is_some_and(|it| it != "0")
}

#[test]
fn copies_with_slow_disks_gather_their_writes_and_those_outlast_any_one() {
    let plant = Plant::start("");
    let library = install_preload(&plant.site.path("")).unwrap();
    let panels = ["b", "c"].map(|copy| {
        let (dials, data) = (plant.site.path(&format!("dials-{copy}")), &plant.process(copy).data);
        let (panel, launch) = Panel::create(&dials, &library, data).unwrap();
        plant.supervisor.set_launch(&id(copy), launch);
        panel
    });
    plant.restart(&["b", "c"]);

    let (is_over, began) = (AtomicBool::new(false), Instant::now());
    let mut versions = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::SeqCst) && began.elapsed() < PATIENCE * 2 {
                for (is_stalled, ms) in [(true, 40), (false, 10)] {
                    for panel in &panels {
                        panel.turn(Dial::DiskStall, is_stalled);
                    }
                    thread::sleep(Duration::from_millis(ms));
                }
            }
        });
        eventually(|| {
            versions.extend(block_on(write_for_a_second(&plant)));
            if has_gathered(&plant) { Ok(()) } else { Err("a gathered write".into()) }
        });
        is_over.store(true, Ordering::SeqCst);
    });

    plant.kill(&["c"]);
    let mut readings = eventually(|| {
        block_on(plant.client("a").read_confirmed(&[RECIPE])).map_err(|error| error.to_string())
    });
    let shown = readings.points.remove(RECIPE).unwrap().version.unwrap();
    assert!(shown >= versions.into_iter().max().unwrap());
}
