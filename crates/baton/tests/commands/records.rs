//! `baton records`, on lines that lose copies.

use std::fs;

use baton_api::client::Write;
use baton_api::{RecordKind, RecordQuery};
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, Site, block_on, eventually};

impl Site {
    /// Waits until what a command prints has a line with all of these words, in any spacing.
    pub fn wait_for_row(&self, command: &str, words: &[&str]) {
        eventually(|| {
            let printed = String::from_utf8(self.output(command).stdout).unwrap();
            let has_row = printed.lines().any(|row| words.iter().all(|it| row.contains(it)));
            has_row.then_some(()).ok_or(format!("{words:?} in\n{printed}"))
        });
    }

    /// A slow first start raises `SYS-STOPPED`, and a stop before that is cleared counts as the same. Returns how
    /// often it has been raised.
    pub fn wait_for_stops_to_be_cleared(&self) -> usize {
        self.wait_for_row("records", &["takeover"]);
        eventually(|| {
            let stops = self.ok("records SYS-STOPPED");
            let [raised, cleared] = ["raised", "cleared"].map(|it| stops.matches(it).count());
            (raised == cleared).then_some(raised).ok_or(format!("its end, in\n{stops}"))
        })
    }

    fn records(&self, flags: &str) -> Vec<Value> {
        self.json(&format!("records {flags}"))["records"].as_array().unwrap().clone()
    }
}

impl Plant {
    /// As on a new host, with neither its data nor its files of records.
    pub fn replace(&self, copy: &str) {
        self.kill(&[copy]);
        for folder in ["data", "changes"] {
            let path = self.site.path(&format!("plant/lines/line-01/{copy}/{folder}"));
            fs::remove_dir_all(&path).unwrap();
            fs::create_dir(path).unwrap();
        }
        self.restart(&[copy]);
        self.site.wait_for_health("healthy");
    }
}

#[test]
fn a_saved_write_is_on_record_with_its_author_and_old_value_after_every_copy_has_been_replaced() {
    let plant = Plant::start("");
    let (ann, first) = (plant.client_as("a", "ann --role operator"), plant.site.value(RECIPE));
    let once = Write::new(&[(RECIPE, 12.0)]);
    for write in [&Write::new(&[(RECIPE, 11.0)]), &once, &once] {
        block_on(ann.submit(write)).unwrap();
    }
    for copy in ["a", "b", "c"] {
        plant.replace(copy);
    }
    let changes = Vec::from_iter(
        plant.site.records("--who ann").iter().map(|it| it["points"][RECIPE].clone()),
    );
    assert_eq!(
        changes,
        [
            json!({"was": 11.0, "value": 12.0, "unit": "%"}),
            json!({"was": first, "value": 11.0, "unit": "%"})
        ]
    );
    plant.site.wait_for_row("records R01-RCP", &["write", "ann", RECIPE, "11 → 12 %"]);
    assert!(plant.site.records("R02 --kind write").is_empty());
}

#[test]
fn one_list_has_writes_alarms_acknowledgements_actions_takeovers_and_revisions() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok("set R02-M206.TRIP=1");
    site.wait_for_row(
        "alarms",
        &["line-01", "unacknowledged", "R02-XA206", "The agitator has tripped"],
    );
    site.ok("acknowledge R02-XA206");
    site.fails("acknowledge R02-XA20", "no alarm R02-XA20 stands");
    site.ok("act R01-DP401 100 --duration-ms 50");
    let to = site.json("handover")["holder"].as_str().unwrap().to_owned();
    let file = fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(site.path("new.toml"), file.replace("Monomer feed is low", "Too little monomer"))
        .unwrap();
    site.ok("apply plant new.toml --yes --author ana");
    for words in [
        &["write", "R02-M206.TRIP", "0 → 1"][..],
        &["alarm", "R02-XA206", "raised: The agitator has tripped"],
        &["acknowledgement", "R02-XA206.ACKED"],
        &["action", "R01-DP401", "100% for 50 ms"],
        &["order", &to, "was ordered to take the line"],
        &["takeover", &to, "(handover), after a gap of"],
        &["revision 2", "ana"],
    ] {
        site.wait_for_row("records", words);
    }
    assert!(!site.ok("records").contains("LOCKED"));
}

#[test]
fn a_program_pushes_out_nobodys_records_and_what_leaves_the_logs_memory_stays_on_disk() {
    let plant = Plant::start("");
    let (ann, bob) =
        (plant.client_as("a", "ann --role operator"), plant.client_as("a", "bob --role operator"));
    block_on(ann.write(&[(RECIPE, 77.0)])).unwrap();
    let program = plant.client("a");
    for nth in 0..2_000 {
        _ = block_on(program.write(&[("R01-RCP002", f64::from(nth % 100))])).unwrap()
    }
    let of_ann = RecordQuery { who: Some("ann".into()), ..RecordQuery::default() };
    let count_at = |copy| block_on(plant.client(copy).records(&of_ann)).unwrap().records.len();
    plant.replace("c");
    assert_eq!(count_at("c"), 1);
    assert_eq!(
        plant.site.records("R01-RCP002 --bulk -n 1")[0]["points"]["R01-RCP002"]["was"],
        98.0
    );

    let names = block_on(bob.catalog()).unwrap().points.into_iter().map(|it| it.name);
    let recipe =
        Vec::from_iter(names.filter(|it| it.contains("-RCP")).take(120).map(|it| (it, 5.0)));
    for _ in 0..60 {
        block_on(bob.write(&recipe)).unwrap();
    }
    plant.replace("c");
    assert_eq!(["a", "b", "c"].map(count_at), [1, 1, 1]);
    plant.kill(&["a"]);
    assert_eq!(plant.site.records("--who ann").len(), 1);
    let writes = RecordQuery { kinds: vec![RecordKind::Write], ..RecordQuery::default() };
    let last = block_on(plant.client("c").records(&writes)).unwrap().records.remove(0);
    assert_eq!((last.points.len(), last.more), (100, Some(20)));
}
