//! A command's order gets through while one of the copies could carry it out.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::json;

use crate::batches::{KETTLE, put_kettle};
use crate::harness::{Plant, Site, block_on, eventually, text};

const SWITCH: &str = "POST /v1/switch";

fn insist(plant: &Plant, command: &str) {
    eventually(|| {
        let output = plant.site.output(command);
        output.status.success().then_some(()).ok_or(text(output.stderr))
    });
}

#[test]
fn a_batch_is_started_at_the_copy_that_is_well_though_the_others_confirm_sooner() {
    let site = Site::new();
    put_kettle(&site);
    site.ok(&format!("init plant --from {KETTLE}"));
    let plant = Plant::run(site);
    let well = plant.socket("a").to_owned();
    plant.relay(move |request| match request.is_for(&well) {
        true => {
            thread::sleep(Duration::from_millis(200));
            request.pass();
        }
        false if request.is("GET /v1/status") => {}
        false if request.is("POST /v1/batches") => drop(request.answer(409, "")),
        false => request.pass(),
    });
    insist(&plant, "batch start UF --plant relayed");
}

#[test]
fn a_batch_is_started_at_a_copy_that_hears_its_gateway_though_none_is_well() {
    let site = Site::new();
    put_kettle(&site);
    site.ok(&format!("init plant --from {KETTLE}"));
    let plant = Plant::run(site);
    let status = eventually(|| {
        let status = block_on(plant.client("a").status()).map_err(|it| it.to_string())?;
        status.waiting.is_empty().then(|| json!(status)).ok_or("a copy that is well".into())
    });
    let unheard = move |gateways: &[&str]| {
        let wait = |it| json!({ "reason": format!("gateway {it} is not heard"), "remedy": "" });
        let mut status = status.clone();
        status["waiting"] = gateways.iter().map(wait).collect();
        status.to_string()
    };
    let hearing = plant.socket("c").to_owned();
    plant.relay(move |request| match (request.is("GET /v1/status"), request.is_for(&hearing)) {
        (true, true) => {
            thread::sleep(Duration::from_millis(500));
            drop(request.answer(200, &unheard(&["g2"])));
        }
        (true, false) => drop(request.answer(200, &unheard(&["g1", "g2"]))),
        (false, false) if request.is("POST /v1/batches") => {
            drop(request.answer(409, r#"{"title": "", "status": 409, "detail": "it is deaf"}"#));
        }
        (false, _) => request.pass(),
    });
    let output = plant.site.output("batch start UF --plant relayed");
    assert!(output.status.success(), "{}", text(output.stderr));
}

#[test]
fn a_pair_is_switched_while_one_copy_is_down_and_another_cannot_catch_up() {
    let plant = Plant::start("--paired");
    insist(&plant, "handover --to a");
    insist(&plant, "switch --to g1");
    plant.kill(&["b", "c"]);
    plant.restart(&["b"]);
    eventually(|| {
        let status = block_on(plant.client("b").status()).map_err(|it| it.to_string())?;
        status.holder.ok_or("a holder".into())
    });
    insist(&plant, "switch --to g1b");
}

#[test]
fn a_switch_that_may_have_been_made_is_never_repeated_without_a_key_to_know_it_by() {
    let plant = Plant::start("--paired");
    let refusal = r#"{"title": "", "status": 503, "detail": "", "effect": "none"}"#;
    // The answer is lost either to the first order, which has a key, or to the second, which has none.
    for (lost, keyless) in [(0, 0), (1, 1)] {
        let counts = Arc::new([0, 0].map(AtomicUsize::new));
        let seen = counts.clone();
        plant.relay(move |request| {
            if !request.is(SWITCH) {
                return request.pass();
            }
            seen[1].fetch_add(usize::from(!request.has_key()), Ordering::Relaxed);
            if seen[0].fetch_add(1, Ordering::Relaxed) != lost {
                drop(request.answer(503, refusal));
            }
        });
        plant.site.fails("switch --to g1b --plant relayed", "no answer");
        let [all, without] = counts.each_ref().map(|it| it.load(Ordering::Relaxed));
        assert_eq!(without, keyless);
        assert!(keyless == 0 || all == 2, "{all} orders");
    }
}

#[test]
fn a_read_goes_to_a_survivor_that_drives_though_a_majority_serves_beyond_a_cut() {
    let plant = crate::amounts::plant();
    plant.site.ok("set T-SP=80");
    let status = json!(block_on(plant.client("a").status()).unwrap());
    let saved = json!(block_on(plant.client("a").read_confirmed(&["T-SP"])).unwrap());
    for (driven, shown) in [(json!(["g1"]), 20.0), (json!([]), 80.0)] {
        let (survivor, status, saved) =
            (plant.socket("c").to_owned(), status.clone(), saved.clone());
        plant.relay(move |request| {
            let (mut status, mut readings) = (status.clone(), saved.clone());
            status["waiting"] = json!([{ "reason": "a copy is not heard", "remedy": "" }]);
            status["driven"] = json!([]);
            if request.is_for(&survivor) {
                (status["state"], status["driven"]) = (json!("survivor"), driven.clone());
                readings["state"] = json!("survivor");
                readings["points"]["T-SP"]["value"] = json!(20.0);
            }
            if request.is("GET /v1/status") {
                drop(request.answer(200, &status.to_string()));
            } else if request.is("POST /v1/read") {
                drop(request.answer(200, &readings.to_string()));
            } else {
                request.pass();
            }
        });
        let readings = plant.site.json("get T-SP --plant relayed");
        assert_eq!(readings["points"]["T-SP"]["value"], shown);
    }
}
