//! A change that is repeated has one effect, one record and its first answer, whatever has been revised meanwhile.

use std::fs;
use std::time::Duration;

use baton_api::client::Write;
use baton_api::{RecordKind, RecordQuery};
use baton_audit::LogEvent;
use futures_util::future::select;

use crate::harness::{Plant, Site, block_on, eventually, id, text};

pub const LINE: &str = r#"
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "SP", span = [0, 100], initial = 60 }, { name = "OLD", span = [0, 9] }, { name = "R{001..100}", span = [0, 1e6] }]
actuators = [{ name = "DOSE", safe = 0, actions = true }, { name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
"#;

impl Plant {
    /// A line of three copies and one gateway, with these units.
    pub fn of_units(units: &str) -> Self {
        let site = Site::new();
        site.init_units(&["a", "b", "c"], units);
        Self::run(site)
    }
}

impl Site {
    /// Makes a line of these copies and one gateway, with these units.
    pub fn init_units(&self, copies: &[&str], units: &str) {
        let node = |name, host| format!(r#"name = "{name}", address = "{}""#, self.address(host));
        let copies = copies.iter().zip([1, 2, 3, 5, 6]);
        let copies =
            Vec::from_iter(copies.map(|(&name, host)| format!("{{ {} }}", node(name, host))))
                .join(", ");
        let nodes =
            format!("copy = [{copies}]\ngateway = [{{ {}, simulate = true }}]", node("g1", 4));
        fs::write(self.path("line.toml"), format!("name = \"line-01\"\n{nodes}{units}")).unwrap();
        self.ok("init plant --from line.toml");
    }

    /// Applies the line's file with these words replaced.
    pub fn apply_with(&self, replacements: &[(&str, &str)]) {
        let file = fs::read_to_string(self.path("plant/lines/line-01/line.toml")).unwrap();
        let file = replacements.iter().fold(file, |file, (old, new)| file.replace(old, new));
        fs::write(self.path("new.toml"), file).unwrap();
        self.ok("apply plant new.toml --yes");
    }
}

#[test]
fn a_repeat_gets_its_first_answer_after_a_revision_has_narrowed_or_removed_what_it_names() {
    let plant = Plant::of_units(LINE);
    let writes = [Write::new(&[("T-SP", 90.0)]), Write::new(&[("T-OLD", 1.0)])];
    let first =
        writes.each_ref().map(|it| block_on(plant.client("a").submit(it)).unwrap().versions);
    plant.site.ok("set T-SP=70");
    let dose = serde_json::json!({"actuator": "T-DOSE", "value": 80, "duration_ms": 60_000});
    let ask = || {
        block_on(plant.client("b").call::<serde_json::Value>(
            "PUT".parse().unwrap(),
            "/v1/actions/one",
            &dose,
        ))
        .unwrap()
    };
    eventually(|| (ask()["running"] == true).then_some(()).ok_or("the dose".into()));

    plant.site.apply_with(&[("[0, 100]", "[0, 80]"), ("OLD", "NEW"), ("DOSE", "DOSE1")]);
    assert_eq!(writes.map(|it| block_on(plant.client("b").submit(&it)).unwrap().versions), first);
    plant.site.fails("set T-SP=90", "0 to 80");
    assert_eq!(ask()["state"], "cut");
    let query = RecordQuery {
        kinds: vec![RecordKind::Write, RecordKind::Action],
        ..RecordQuery::default()
    };
    assert_eq!(block_on(plant.client("b").records(&query)).unwrap().records.len(), 4);
}

#[test]
fn refusals_and_repeats_cost_nobody_a_record() {
    let plant = Plant::of_units(LINE);
    let (ann, once) = (plant.client_as("a", "ann --role engineer"), Write::new(&[("T-SP", 1.0)]));
    block_on(async {
        for _ in 0..210 {
            ann.submit(&once).await.unwrap();
            ann.write(&[("T-SP", 101.0)]).await.unwrap_err();
        }
        ann.write(&[("T-SP", 2.0)]).await.unwrap();
    });
    plant.site.wait_for_row("records --who ann", &["1 → 2"]);
}

#[test]
fn of_a_batch_that_cannot_be_saved_only_the_stop_is_recorded() {
    let plant = Plant::of_units(LINE);
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    let others = Vec::from_iter(["a", "b", "c"].into_iter().filter(|it| *it != holder));
    plant.kill(&others);
    plant.restart(&others[..1]);
    let write = Write::new(&[("T-OLD", 5.0), ("T-PUMP.CMD", 0.0)]);
    eventually(|| match block_on(plant.client(others[0]).submit(&write)) {
        Err(error) if error.has_stopped_unsaved() => Ok(()),
        other => Err(format!("the stop, and not {other:?}")),
    });
    plant.restart(&others[1..]);
    plant.site.wait_for_row("records", &["T-PUMP.CMD", "set to 0, without a majority"]);
    assert!(!text(plant.site.output("records").stdout).contains("T-OLD"));
}

/// A pump runs. Copy `c` and gateway `g2` are down, and the disk of `b` is full, so nothing is saved.
fn pumping_with_one_disk() -> Plant {
    let site = Site::new();
    let [a, b, c, g1, g2] = [1, 2, 3, 4, 5].map(|host| site.address(host));
    let file = format!(
        r#"name = "line-01"
        copy = [{{ name = "a", address = "{a}" }}, {{ name = "b", address = "{b}" }}, {{ name = "c", address = "{c}" }}]
        gateway = [{{ name = "g1", address = "{g1}", simulate = true }}, {{ name = "g2", address = "{g2}", simulate = true }}]
        {LINE}
        [[unit]]
        name = "U"
        gateways = ["g2"]
        actuators = [{{ name = "PUMP", safe = 0 }}]
        motors = [{{ actuator = "PUMP", interlocks = ["T-OLD > 5"] }}]"#
    );
    fs::write(site.path("line.toml"), file).unwrap();
    site.ok("init plant --from line.toml");
    let plant = Plant::run(site);
    crate::nodes::restart_after(&plant, "b", "trap '' XFSZ");
    plant.site.wait_for_health("healthy");
    eventually(|| {
        plant.site.output("set T-PUMP.TRIP=0 T-PUMP.CMD=1");
        (plant.site.value("T-PUMP") == 100.0).then_some(()).ok_or("the pump to run".into())
    });
    plant.kill(&["c", "g2"]);
    save(&plant, "T-SP=40");
    limit_files_of_b(&plant, "100");
    plant
}

fn limit_files_of_b(plant: &Plant, bytes: &str) {
    let pid = plant.supervisor.pid(&id("b")).unwrap();
    crate::nodes::run(&format!("prlimit --pid {pid} --fsize={bytes}:"));
}

fn save(plant: &Plant, assignment: &str) {
    eventually(|| {
        let output = plant.site.output(&format!("set {assignment}"));
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
}

/// Its client hangs up as soon as the pump has stopped, unless it has an answer by then.
fn stop_and_hang_up(plant: &Plant, values: &[(&str, f64)]) {
    let (client, write) = (plant.client("a"), Write::new(values));
    let has_stopped = || {
        let mut log = plant.log("g1").into_iter().rev();
        let last = log.find_map(|it| match it {
            LogEvent::Cycle { values, .. } => Some(values),
            _ => None,
        });
        last.is_some_and(|values| values.iter().all(|&it| it == 0.0))
    };
    block_on(async {
        let writing = async {
            loop {
                assert!(client.submit(&write).await.is_err());
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let stopping = async {
            while !has_stopped() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        };
        let either = select(Box::pin(writing), Box::pin(stopping));
        tokio::time::timeout(Duration::from_secs(60), either).await.expect("the pump runs on");
    });
}

#[test]
fn a_stop_that_cannot_be_saved_is_recorded_though_its_client_does_not_wait_for_the_answer() {
    let plant = pumping_with_one_disk();
    stop_and_hang_up(&plant, &[("T-PUMP.CMD", 0.0), ("T-OLD", 1.0)]);
    plant.site.wait_for_row("records", &["T-PUMP.CMD", "set to 0, without a majority"]);
}

#[test]
fn a_stop_that_cannot_be_saved_is_recorded_though_its_write_has_another_whose_gateway_is_down() {
    let plant = pumping_with_one_disk();
    stop_and_hang_up(&plant, &[("T-PUMP.CMD", 0.0), ("U-PUMP.CMD", 0.0), ("T-OLD", 1.0)]);
    limit_files_of_b(&plant, "unlimited");
    save(&plant, "T-SP=41");
    plant.site.wait_for_row("records", &["T-SP", "41"]);
    let records = plant.site.ok("records");
    assert!(records.contains("set to 0, without a majority"), "nobody is named");
}

#[test]
fn the_record_of_a_batch_tells_of_a_force_that_stood_and_of_an_operators_write() {
    let site = Site::new();
    crate::batches::put_kettle(&site);
    site.ok(&format!("init plant --from {}", crate::batches::KETTLE));
    let plant = Plant::run(site);
    let force = serde_json::json!({"subject": "K1-TEMP", "value": 20, "duration_ms": 600_000});
    let client = plant.client("a");
    let ask = || {
        block_on(client.call::<serde_json::Value>("POST".parse().unwrap(), "/v1/forces", &force))
    };
    eventually(|| ask().map_err(|it| it.to_string()));
    for command in ["batch start UF", "set K1-AGITATOR.CMD=stop", "batch abort"] {
        plant.site.ok(command);
    }
    plant.site.wait_for_row("batch record 1", &["force K1-TEMP"]);
    plant.site.wait_for_row("batch record 1", &["write K1-AGITATOR.CMD 0"]);
    plant.site.wait_for_row("records", &["K1-BATCH.ABORT", "abort batch 1"]);
}
