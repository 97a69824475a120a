//! Forces and bypasses, and the positions of actuators.

use std::fs;
use std::time::Duration;

use baton_admin::client::{
    ActionRequest, Error, ForceRequest, Forced, Quality, RecordKind, WatchRequest,
};
use serde_json::{Value, json};

use crate::harness::{Plant, SMALL, Site, block_on, eventually, files_under};

const VALVE: &str = "R01-FV305";

impl Plant {
    fn reading(&self, name: &str) -> Value {
        self.site.json(&format!("get {name}"))["points"][name].clone()
    }

    fn wait_for_value(&self, name: &str, value: f64) -> Value {
        eventually(|| match self.reading(name) {
            reading if reading["value"] == value => Ok(reading),
            reading => Err(format!("{name} at {value}: {reading}")),
        })
    }

    fn forces(&self, copy: &str) -> Vec<Forced> {
        eventually(|| block_on(self.client(copy).get("/v1/forces")).map_err(|it| it.to_string()))
    }

    /// What each computed command at these gateways gave an actuator, with the host's time.
    fn moves(&self, gateways: &[&str], actuator: &str) -> Vec<(Duration, f64)> {
        let files =
            gateways.iter().flat_map(|it| files_under(self.process(it).log.as_ref().unwrap()));
        let text: String = files.map(|file| fs::read_to_string(file).unwrap()).collect();
        let (mut position, mut moves) = (0, Vec::new());
        for record in text.lines().flat_map(serde_json::from_str::<Value>) {
            if let Some(names) = record["actuators"].as_array() {
                position = names.iter().position(|name| name == actuator).unwrap();
            } else if let Some(value) = record["values"][position].as_f64() {
                moves.push((Duration::from_nanos(record["t"].as_u64().unwrap()), value));
            }
        }
        moves.sort_by_key(|&(t, _)| t);
        moves
    }

    /// Forces the valve while `during` runs, and checks that it stays there for that time, and no longer.
    fn assert_force_runs_its_time(&self, gateways: &[&str], during: impl FnOnce()) {
        const LENGTH: Duration = Duration::from_secs(20);
        self.site.ok(&format!("force set {VALVE} 83.25 --for {}s", LENGTH.as_secs()));
        during();
        assert_eq!(self.site.json("force list")[0]["name"], VALVE, "it has outlived all that");
        self.wait_for_records("--kind force", "ended, because its time ran out", 1);
        let moves = eventually(|| {
            let moves = self.moves(gateways, VALVE);
            if moves.last().unwrap().1 < 70.0 {
                Ok(moves)
            } else {
                Err("the loop to take over".into())
            }
        });
        let is_forced = |&(_, value): &(Duration, f64)| value == 83.25;
        let (first, last) =
            (moves.iter().position(is_forced).unwrap(), moves.iter().rposition(is_forced).unwrap());
        assert!(moves[first..=last].iter().all(is_forced), "{moves:?}");
        let lasted = moves[last].0 - moves[first].0;
        assert!(lasted > LENGTH * 9 / 10 && lasted <= LENGTH, "{lasted:?}");
        assert!(
            moves[last..].windows(2).take(10).all(|it| (it[1].1 - it[0].1).abs() < 2.0),
            "{moves:?}"
        );
        assert_eq!(self.site.json("force list"), json!([]));
    }
}

#[test]
fn a_forced_output_outlives_its_holder_and_a_revision_and_ends_in_time_without_a_bump() {
    let plant = Plant::start("");
    plant.assert_force_runs_its_time(&["g1"], || {
        assert_eq!(plant.wait_for_value(VALVE, 83.25)["forced"], 83.25);
        assert_eq!(plant.wait_for_value("R01-FIC305.OUT", 83.25)["quality"], "forced");
        let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
        plant.kill(&[&holder]);
        plant.restart(&[&holder]);
        plant.site.wait_for_health("healthy");
        let file = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
        fs::write(plant.site.path("new.toml"), file.replacen("gain = 0.7", "gain = 0.8", 1))
            .unwrap();
        plant.site.ok("apply plant new.toml --yes");
        let forced = plant.forces(&holder).remove(0);
        assert_eq!(
            (forced.who.as_deref(), forced.value, forced.taken),
            (Some("engineer"), Some(83.25), true)
        );
    });
    plant.wait_for_records(VALVE, "forced to 83.25 % for 20s", 1);
    assert_eq!(plant.reading("R01-FIC305.OUT")["quality"], "good");
    plant.assert_audit_is_clean();
}

#[test]
fn a_force_outlives_the_loss_of_a_pairs_writer() {
    let plant = Plant::start("--paired");
    plant.assert_force_runs_its_time(&["g1", "g1b"], || {
        plant.kill(&[&block_on(plant.client("a").status()).unwrap().pairs[0].writer.clone()]);
    });
}

#[test]
fn a_bypass_is_saved_on_a_majority_and_a_blackout_ends_it() {
    let plant = Plant::start("");
    assert!(plant.site.ok("force interlocks").contains("R01-XV405.INTERLOCK1   LT404 > 95"));
    plant.site.ok("force bypass R01-XV405.INTERLOCK1 --for 1h");
    plant.site.ok("force set R01-LT404 99 --for 1h");
    plant.wait_for_value("R01-LAH404.ACTIVE", 1.0);
    assert!(plant.site.ok("get R01-LT404").contains("99 %   measured  forced, reads "));
    assert!(plant.site.value("R01-LT404").as_f64().unwrap() < 50.0, "the true level is given too");
    assert!(
        block_on(plant.client("c").metrics())
            .unwrap()
            .lines()
            .any(|it| it.starts_with("baton_forces") && it.ends_with(" 2"))
    );
    assert_eq!(plant.wait_for_value("R01-XV405.STATE", 1.0)["quality"], "forced");

    plant.kill(&["a", "b", "c"]);
    plant.restart(&["a", "b", "c"]);
    eventually(|| if plant.forces("b").len() == 2 { Ok(()) } else { Err("both forces".into()) });

    plant.kill(&["a", "b", "c", "g1", "g2"]);
    plant.restart(&["a", "b", "c", "g1", "g2"]);
    plant.site.wait_for_health("healthy");
    plant.wait_for_records("--kind force", "ended, because its gateway restarted", 2);
    assert_eq!(plant.site.json("force list"), json!([]));
    assert_eq!(plant.reading("R01-LT404")["quality"], "good");
}

#[test]
fn a_forced_sensor_is_what_a_block_behind_another_gateway_reads_until_it_is_released() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    let file = site.path("plant/lines/line-01/line.toml");
    let unit = r#"
        [[unit]]
        name = "FAR"
        gateways = ["g2"]
        calculations = [{ name = "TWICE", value = '"R01-FT305" * 2', span = [0, 100] }]
    "#;
    fs::write(&file, fs::read_to_string(&file).unwrap() + unit).unwrap();
    let plant = Plant::run(site);
    plant.site.ok("force set R01-FT305 24.5 --for 1h");
    plant.wait_for_value("FAR-TWICE", 49.0);
    plant.site.ok("force release R01-FT305");
    eventually(|| {
        if plant.site.value("FAR-TWICE") == 49.0 { Err("a true value".into()) } else { Ok(()) }
    });
    let records = plant.records("c", &[RecordKind::Force], 2);
    assert_eq!(
        (records[1].who.as_deref(), records[1].text.as_deref()),
        (Some("engineer"), Some("released"))
    );
}

#[test]
fn a_force_that_may_not_be_or_makes_no_sense_is_told_why_and_changes_nothing() {
    let plant = Plant::start("");
    let request = ForceRequest { name: VALVE.into(), value: Some(1.0), duration_ms: 60_000 };
    let operator = plant.client_as("a", "ann --role operator");
    assert!(matches!(block_on(operator.force(&request)), Err(Error::Refused { status: 403, .. })));
    assert!(matches!(block_on(operator.release(VALVE)), Err(Error::Refused { status: 403, .. })));
    plant.site.ok("set R01-P404.TRIP=1");
    for (command, words) in [
        ("set R01-FV305 50", "--for"),
        ("set R01-FV305 101 --for 1m", "from 0 to 100"),
        ("set R01-FT305 51 --for 1m", "from 0 to 50"),
        ("set R01-FT305 NaN --for 1m", "to a number"),
        ("set R01-M206 50 --for 1m", "0 or 100"),
        ("set R01-FV305 50 --for 25h", "from a second to 24 hours"),
        ("set R01-FIC305.SP 5 --for 1m", "is not a sensor"),
        ("set R01-XV405.INTERLOCK1 1 --for 1m", "takes no value"),
        ("bypass R01-XV405.INTERLOCK3 --for 1m", "no sensor, actuator or interlock"),
        ("bypass R01-FV305 --for 1m", "force it to a value"),
        ("release R01-FV305", "is not forced"),
        ("set R01-P404 100 --for 1m", "a trip holds the actuator"),
    ] {
        plant.site.fails(&format!("force {command}"), words);
    }
    assert_eq!(plant.site.json("force list"), json!([]));

    for number in (1..=16).chain([16]) {
        let name = plant.site.json("get R01-TE5*")["points"]
            .as_object()
            .unwrap()
            .keys()
            .nth(number)
            .cloned();
        plant.site.ok(&format!("force set {} 1 --for 1h", name.unwrap()));
    }
    plant.site.fails("force set R01-FT305 1 --for 1h", "16 forces stand behind g1 already");
    plant.kill(&["b", "c"]);
    let request = ForceRequest { name: "R02-FV305".into(), ..request };
    assert!(matches!(
        block_on(plant.client("a").force(&request)),
        Err(Error::Refused { status: 503, .. })
    ));
    assert_eq!(plant.forces("a").len(), 16);
}

#[test]
fn an_actuator_is_read_where_it_stands_during_a_dose_and_in_the_safe_state() {
    let plant = Plant::start("");
    let catalog = block_on(plant.client("a").catalog()).unwrap();
    let names: Vec<_> = catalog.actuators.into_iter().map(|actuator| actuator.name).collect();
    eventually(|| {
        let readings = block_on(plant.client("b").read(&names)).unwrap().points;
        let good = readings.values().filter(|it| it.quality == Quality::Good).count();
        if good == 400 { Ok(()) } else { Err(format!("400 positions, not {good}")) }
    });
    plant.site.fails("set R01-DP401=5", "R01-DP401");

    block_on(async {
        let request = WatchRequest { points: vec!["R01-DP401".into()], every_ms: None };
        let mut watch = plant.client("c").watch(&request).await.unwrap();
        let dose = ActionRequest { actuator: "R01-DP401".into(), value: 61.37, duration_ms: 4_000 };
        plant.client("a").act("dose", &dose).await.unwrap();
        let mut seen = Vec::new();
        for _ in 0..60 {
            seen.extend(watch.next().await.unwrap().points.into_values().map(|it| it.value));
            if seen.len() == 3 {
                break;
            }
        }
        assert_eq!(seen, [0.0, 61.37, 0.0].map(Some));
    });

    let has = |valve: &str, value, quality| {
        eventually(|| {
            match block_on(plant.client("a").read(&[valve])).unwrap().points.remove(valve) {
                Some(reading) if (reading.value, reading.quality) == (Some(value), quality) => {
                    Ok(())
                }
                other => Err(format!("{valve} at {value}: {other:?}")),
            }
        });
    };
    plant.kill(&["b", "c"]);
    has("R01-TV301", 100.0, Quality::Good);
    plant.kill(&["g1"]);
    has("R01-TV301", 100.0, Quality::Stale);
}
