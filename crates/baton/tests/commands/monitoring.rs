//! The metrics, the alerts, the dashboard and the OpenAPI document, held against outside programs.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{Plant, RECIPE, Running, block_on, eventually, id, peer, text};

const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().expect("scripts/install-peers has been run");
    let (stdout, stderr) = (text(output.stdout), text(output.stderr));
    assert!(output.status.success(), "{command:?}\n{stdout}{stderr}");
    stdout
}

struct Prometheus {
    url: String,
    _process: Running,
}

impl Prometheus {
    fn scrape(plant: &Plant) -> Self {
        plant.site.ok("monitor watch --every 500ms");
        let socket = format!("{}:9090", plant.site.address(200));
        let mut command = peer("prometheus");
        command.args(["--config.file=watch/prometheus.yml", "--storage.tsdb.path=watch/data"]);
        command.args(["--web.listen-address", &socket]).current_dir(plant.site.path(""));
        Self { url: format!("http://{socket}"), _process: plant.site.background(&mut command) }
    }

    #[track_caller]
    fn wait_for(&self, query: &str) {
        eventually(|| {
            let mut ask = peer("promtool");
            let output = ask.args(["query", "instant", &self.url, query]).output().unwrap();
            let is_so = text(output.stdout).contains("=>");
            if is_so { Ok(()) } else { Err(format!("{query}: {}", text(output.stderr))) }
        });
    }
}

#[test]
fn the_alert_rules_pass_their_own_tests() {
    succeed(peer("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(MONITORING));
}

#[test]
fn prometheus_sees_a_takeover_and_has_data_for_every_panel_and_alert() {
    let plant = Plant::start("--tls --takeover wait");
    let prometheus = Prometheus::scrape(&plant);
    prometheus.wait_for("count(up == 1) == 3 and count(baton_gateway_gap_seconds_count > 9) == 6");
    plant.site.ok(&format!("set {RECIPE}=1"));

    let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let metrics = block_on(plant.client(&holder).metrics()).unwrap();
    fs::write(plant.site.path("metrics"), &metrics).unwrap();
    let scraped = File::open(plant.site.path("metrics")).unwrap();
    succeed(peer("promtool").args(["check", "metrics"]).stdin(scraped));
    let [alerts, dashboard] = ["alerts.yml", "dashboard.json"]
        .map(|file| fs::read_to_string(format!("{MONITORING}/{file}")).unwrap());
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("baton_")) {
        prometheus.wait_for(name);
    }
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap();
            prometheus.wait_for(&query.replace("$line", ".*").replace("$__rate_interval", "1m"));
        }
    }

    plant.supervisor.kill(&id(&holder)).unwrap();
    for alert in ["BatonTakeover", "BatonOutputGap", "BatonCopyDown"] {
        prometheus.wait_for(&format!(r#"ALERTS{{alertname="{alert}",line="line-01"}}"#));
    }
}

#[test]
fn a_gap_that_spans_a_gateways_restart_fires_an_alert() {
    for (flags, gateways) in [("", &["g1"][..]), ("--paired", &["g1", "g1b"])] {
        let plant = Plant::start(flags);
        let prometheus = Prometheus::scrape(&plant);
        prometheus.wait_for("count(count by (copy) (baton_gateway_gap_seconds_count > 9)) == 3");
        plant.kill(gateways);
        std::thread::sleep(Duration::from_secs(2));
        plant.restart(gateways);
        prometheus.wait_for(r#"ALERTS{alertname="BatonLongOutputGap",gateway="g1"}"#);
    }
}

#[test]
fn a_gateway_counts_the_gap_of_a_blackout() {
    let (plant, nodes) = (Plant::start(""), ["a", "b", "c", "g1", "g2"]);
    plant.kill(&nodes);
    std::thread::sleep(Duration::from_secs(2));
    plant.restart(&nodes);
    plant.site.wait_for_health("healthy");
    Prometheus::scrape(&plant).wait_for(
        r#"baton_gateway_gap_seconds_count > ignoring (le) baton_gateway_gap_seconds_bucket{le=~"2|2.0"}"#,
    );
}

#[test]
fn schemathesis_finds_no_answer_that_the_document_does_not_allow() {
    let plant = Plant::start("--history");
    let document = format!("http://{}/openapi.json", plant.socket("b"));
    let mut run = peer("schemathesis");
    run.args([
        "--config-file",
        &format!("{MONITORING}/../checks/peers/schemathesis.toml"),
        "run",
        &document,
    ]);
    run.env("BATON_TOKEN", plant.site.manifest().token).env("no_proxy", "*");
    succeed(run.current_dir(plant.site.path("")));
    plant.site.wait_for_health("healthy");
    plant.assert_audit_is_clean();
}
