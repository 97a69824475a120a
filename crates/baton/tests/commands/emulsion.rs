//! The emulsion line, on addresses of its own.

use std::fs;

use baton_api::{Batch, BatchRecord};

use crate::batches::put_kettle;
use crate::guide;
use crate::harness::{Plant, Site, eventually};

const LINE: &str = "examples/emulsion/line.toml";
const GUIDE: &str = include_str!("../../../../examples/emulsion/README.md");

/// The noise of a few readings.
const NOISE_KG: f64 = 1.5;

fn site() -> Site {
    let site = Site::new();
    put_kettle(&site);
    let text = fs::read_to_string(site.path(LINE)).unwrap().replace("\"emulsion\"", "\"line-01\"");
    fs::write(site.path(LINE), guide::on_site(&text, &site)).unwrap();
    site
}

fn record(site: &Site, number: u32) -> BatchRecord {
    serde_json::from_value(site.json(&format!("batch record {number}"))).unwrap()
}

/// Follows the batch until it is as wanted. A busy host may let a dose run over, which the operator accepts.
fn follow(site: &Site, number: u32, is_as_wanted: impl Fn(&Batch) -> bool) {
    let mut lines = 0;
    loop {
        let now = eventually(|| {
            let now = record(site, number);
            if now.lines.len() > lines { Ok(now) } else { Err(format!("{:?}", now.batch)) }
        });
        if is_as_wanted(&now.batch) {
            return;
        }
        if let Some(question) = now.batch.questions.iter().find(|it| it.step != "SAMPLE") {
            site.ok(&format!("batch answer 1 --step {}", question.step));
        }
        lines = now.lines.len();
    }
}

fn asks_for_a_sample(batch: &Batch) -> bool {
    batch.state == "running" && batch.questions.iter().any(|it| it.step == "SAMPLE")
}

fn kill_the_holder(plant: &Plant) {
    let status = plant.site.wait_for_health("healthy");
    let holder = status["holder"].as_str().unwrap();
    plant.kill(&[holder]);
    plant.restart(&[holder]);
}

/// What the rack's scales read: those of the reactor, the thinning tank and the store.
fn weights(site: &Site) -> [f64; 3] {
    ["R1-WEIGHT", "T1-WEIGHT", "STORE-WEIGHT"].map(|tag| site.value(tag).as_f64().unwrap())
}

/// Each dose is what was asked for, or an operator has accepted it. And the record accounts for all that the scales show.
fn assert_is_true(record: &BatchRecord, doses: &[(&str, f64)], [before, after]: [[f64; 3]; 2]) {
    let steps = &record.batch.steps;
    assert!(record.is_whole && steps.iter().all(|it| it.state == "complete"), "{record:?}");
    let dosed = Vec::from_iter(steps.iter().filter(|it| it.outputs.contains_key("Charged")));
    assert_eq!(Vec::from_iter(dosed.iter().map(|it| (&*it.name, it.inputs["Amount"]))), doses);
    for step in &dosed {
        let error = step.outputs["Charged"] - step.inputs["Amount"];
        let mut answers = record.lines.iter().filter(|it| it.kind == "answered");
        let is_accepted = answers.any(|it| it.step.as_ref() == Some(&step.name));
        assert!(error >= -5.0 && (error <= 5.0 || is_accepted), "{step:?}");
    }
    let output = |step: &str, name| steps.iter().find(|it| it.name == step).unwrap().outputs[name];
    let thinners = dosed.iter().filter(|it| it.phase == "T1-THIN").map(|it| it.outputs["Charged"]);
    let gains = [
        output("WATER", "Charged") + output("FEED", "Received") - output("SEND", "Sent"),
        output("SEND", "Received") + thinners.sum::<f64>() - output("STORE", "Sent"),
        output("STORE", "Received"),
    ];
    for ((gain, before), after) in gains.into_iter().zip(before).zip(after) {
        assert!(
            (before + gain - after).abs() < NOISE_KG,
            "{before} + {gain} is not {after}: {steps:?}"
        );
    }
}

#[test]
fn it_makes_two_grades_through_a_correction_and_killed_holders_with_one_true_record_each() {
    let site = site();
    site.ok(&format!("init plant --from {LINE}"));
    let plant = Plant::run(site);
    let site = &plant.site;
    site.ok("batch formula set PVA GLUE Monomer=550 Water=350 Thinner=80 Solids=56");
    site.ok("batch formula set PVA PAINT Monomer=400 Water=450 Thinner=150 Solids=40");

    let at_first = weights(site);
    site.ok("batch start PVA --formula GLUE --lot G-1");
    kill_the_holder(&plant);
    follow(site, 1, asks_for_a_sample);
    site.ok("batch answer 55.5");
    follow(site, 1, Batch::has_ended);

    let between = weights(site);
    site.ok("batch start PVA --formula PAINT --lot P-1");
    follow(site, 2, asks_for_a_sample);
    site.ok("batch answer 42");
    follow(site, 2, |batch| batch.state == "held");
    site.ok("batch run T1.THIN Amount=60 Expected=1400 Preact=2 Dribble=100 Tolerance=5");
    kill_the_holder(&plant);
    follow(site, 2, |batch| {
        batch.why.as_ref().is_some_and(|why| why.contains("by hand is complete"))
    });
    site.ok("batch resume");
    follow(site, 2, asks_for_a_sample);
    site.ok("batch answer 39.8");
    follow(site, 2, Batch::has_ended);

    let [glue, paint] = [1, 2].map(|number| record(site, number));
    assert_is_true(
        &glue,
        &[("MONOMER", 550.0), ("WATER", 350.0), ("THIN", 80.0)],
        [at_first, between],
    );
    let doses = [("MONOMER", 400.0), ("WATER", 450.0), ("THIN", 150.0), ("T1.THIN.hand1", 60.0)];
    assert_is_true(&paint, &doses, [between, weights(site)]);
    let lots = [&glue, &paint].map(|it| (it.batch.lot.as_deref(), &*it.batch.state));
    assert_eq!(lots, [(Some("G-1"), "complete"), (Some("P-1"), "complete")]);
    assert!(paint.lines.iter().any(|it| it.kind == "correction" && it.by.is_some()));
    plant.assert_audit_is_clean();
}

#[test]
fn its_guides_trial_holds() {
    let site = site();
    let mut trials = guide::steps(GUIDE).filter(|(command, _)| command.starts_with("baton try"));
    let (command, shown) = trials.next().unwrap();
    guide::check(site.ok(&command["baton ".len()..].replace('\'', "")), shown).unwrap();
}
