//! What is shown is what is in use, and a refusal gives its true reason.

use std::fs;

use baton_admin::client::{ActionRequest, Quality};
use futures_util::future::join_all;
use serde_json::Value;

use crate::harness::{Plant, Site, block_on, eventually, text};

const FILE: &str = "plant/lines/line-01/line.toml";
const NODES: [&str; 4] = ["a", "b", "c", "g1"];

fn tank(timing: &str) -> Plant {
    let site = Site::new();
    let [a, b, c, g1] = [1, 2, 3, 4].map(|host| site.address(host));
    let file = format!(
        r#"name = "line-01"
        timing = {{ {timing} }}
        copy = [{{ name = "a", address = "{a}" }}, {{ name = "b", address = "{b}" }}, {{ name = "c", address = "{c}" }}]
        gateway = [{{ name = "g1", address = "{g1}" }}]
        [[unit]]
        name = "T"
        gateways = ["g1"]
        points = [{{ name = "RCP", span = [0, 90] }}]
        sensors = [{{ name = "TT", span = [0, 100], simulate = {{ start = 60 }} }}]
        actuators = [{{ name = "TV", safe = 0 }}, {{ name = "DOSE", safe = 0, actions = true }}]
        loops = [{{ name = "TIC", pv = "TT", actuator = "TV", setpoint = 40, gain = 3 }}]
        alarms = [{{ name = "HOT", when = "TT > 80", text = "Too hot" }}]"#
    );
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    Plant::run(site)
}

fn edit(plant: &Plant, from: &str, to: &str) {
    let text = fs::read_to_string(plant.site.path(FILE)).unwrap();
    assert!(text.contains(from), "the file has no `{from}`");
    fs::write(plant.site.path(FILE), text.replace(from, to)).unwrap();
}

fn bounce(plant: &Plant, nodes: &[&str]) {
    plant.kill(nodes);
    plant.restart(nodes);
}

fn system_alarms(plant: &Plant, copy: &str) -> String {
    let overview = block_on(plant.client(copy).get::<Value>("/v1/overview"));
    overview.map_or_else(|error| error.to_string(), |it| it["system_alarms"].to_string())
}

/// The holder, and the standbys.
fn roles(plant: &Plant) -> [&'static str; 3] {
    let (holder, mut copies) = (plant.site.status()["holder"].clone(), ["a", "b", "c"]);
    copies.sort_by_key(|&copy| holder != copy);
    copies
}

#[test]
fn a_line_whose_holder_has_a_lease_and_computes_nothing_has_no_output() {
    let plant = tank("max_settings_age_ms = 8000");
    let [holder, dead, late] = roles(&plant);
    plant.kill(&[dead, late]);
    // The vote that `late` lends is timed from its own start, and so outlasts the holder's settings.
    let stopped = || system_alarms(&plant, holder).contains("SYS-STOPPED");
    eventually(|| stopped().then_some(()).ok_or("the output to stop".into()));
    std::thread::sleep(std::time::Duration::from_secs(3));
    plant.restart(&[late]);
    eventually(|| {
        let status = plant.site.status();
        let is_held_in_vain = status["holder"] == holder && status["health"] == "no_output";
        let is_told = system_alarms(&plant, holder).contains("computes nothing")
            && status.to_string().contains("no majority has confirmed its settings");
        (is_held_in_vain && is_told).then_some(()).ok_or(status.to_string())
    });
}

#[test]
fn a_line_is_degraded_until_every_node_that_uses_an_edit_has_been_restarted() {
    let plant = tank("");
    for (from, to, users) in
        [("TT > 80", "TT > 50", &NODES[..3]), ("timing = ", "takeover = 'wait'\ntiming = ", &NODES)]
    {
        edit(&plant, from, to);
        let (&last, others) = users.split_last().unwrap();
        for &node in others {
            bounce(&plant, &[node]);
            plant.site.ok("status --wait 60s");
        }
        let status = plant.site.status();
        assert_eq!(status["health"], "degraded");
        assert!(status.to_string().contains(&format!("another line.toml than {last}")), "{status}");
        assert!(system_alarms(&plant, "a").contains("SYS-FILES"));
        bounce(&plant, &[last]);
        plant.site.wait_for_health("healthy");
    }
}

#[test]
fn a_saved_value_outside_a_narrowed_span_reads_as_it_is_used_and_its_backup_restores() {
    let plant = tank("");
    plant.site.ok("set T-TIC.GAIN=20 T-RCP=80");
    edit(&plant, "gain = 3", "gain = 1");
    edit(&plant, "[0, 90]", "[0, 70]");
    bounce(&plant, &NODES);
    plant.site.wait_for_health("healthy");
    assert_eq!(["T-TIC.GAIN", "T-RCP"].map(|point| plant.site.value(point)), [10.0, 70.0]);
    plant.site.ok("backup backup.json");
    assert!(plant.site.ok("restore backup.json").contains("Nothing differs"));
}

#[test]
fn a_dose_without_a_majority_is_refused_for_certain_and_never_runs() {
    const DOSE: &str = "act T-DOSE 100 --duration-ms 100";
    let plant = tank("");
    let [holder, standbys @ ..] = roles(&plant);
    plant.kill(&standbys);
    plant.site.wait_for_health("no_output");
    eventually(|| {
        let status = plant.site.status().to_string();
        status.contains("hears no majority").then_some(()).ok_or(status)
    });
    plant.site.fails(DOSE, "this command has started nothing");
    eventually(|| {
        let grant = plant.site.output(&format!("arbiter grant plant --survivor {holder} --yes"));
        grant.status.success().then_some(()).ok_or(text(grant.stderr))
    });
    plant.site.fails(DOSE, "a survivor takes no new actions");
    plant.restart(&standbys);
    plant.site.ok("status --wait 60s");
    assert!(!plant.log("g1").iter().any(|it| matches!(it, baton_audit::LogEvent::Action { .. })));
}

#[test]
fn the_arbiter_sees_the_setpoints_of_copies_that_are_catching_up() {
    let plant = tank("");
    plant.site.ok("set T-TIC.SP=73.5");
    for copy in ["a", "c"] {
        let shown = || block_on(plant.client(copy).read(&["T-TIC.SP"])).unwrap().points;
        eventually(|| (shown()["T-TIC.SP"].value == Some(73.5)).then_some(()).ok_or(copy.into()));
    }
    plant.kill(&NODES);
    plant.restart(&["a", "c", "g1"]);
    let known = eventually(|| {
        let [a, c] = ["a", "c"].map(|it| block_on(plant.client(it).last_known(&["T-TIC.SP"])));
        a.and(c).map_err(|error| error.to_string())
    });
    let reading = &known.points["T-TIC.SP"];
    assert_eq!((reading.value, reading.last_known), (None, Some(73.5)));
    assert_eq!(reading.quality, Quality::Stale);
    plant.site.fails("get T-TIC.SP", "add --last-known");
    assert_eq!(plant.site.ok("get T-TIC.SP --last-known").matches("73.5").count(), 2);
    plant.site.fails("arbiter grant plant --survivor a", "73.5");
}

#[test]
fn a_line_with_all_the_actions_that_it_can_remember_says_so_and_comes_back_from_a_blackout() {
    const CLIENTS: usize = 200;
    const MOST_ACTIONS: usize = 65_536;
    let plant = tank("");
    let request =
        ActionRequest { actuator: "T-DOSE".into(), value: 50.0, duration_ms: 1, fresh: false };
    let copies = ["a", "b", "c"].map(|copy| plant.client(copy));
    let ask_until_full = async |client: usize| {
        for number in (client..2 * MOST_ACTIONS).step_by(CLIENTS) {
            let answer = copies[client % 3].act(&number.to_string(), &request).await;
            if answer.is_err_and(|error| error.to_string().contains("which is its limit")) {
                return;
            }
        }
    };
    block_on(join_all((0..CLIENTS).map(ask_until_full)));
    plant
        .site
        .fails("act T-DOSE 50 --duration-ms 1", "remembers 65536 actions, which is its limit");
    assert_eq!(plant.site.status()["health"], "degraded");
    assert!(system_alarms(&plant, "a").contains("SYS-ACTIONS"));

    bounce(&plant, &NODES);
    let before = plant.cycles("g1").len();
    eventually(|| (plant.cycles("g1").len() > before).then_some(()).ok_or("output".into()));
}
