//! Follows `docs/batches.md`, and runs its kettle through faults. Doses are judged by what the rack was told.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use baton_admin::client::{BatchOrder, BatchRecord, Error, LineClient};
use baton_audit::{DeviceEvent, DeviceRecord};
use nix::sys::signal::Signal;

use crate::guide;
use crate::harness::{Plant, Site, block_on, eventually, files_under, id, text};

const GUIDE: &str = include_str!("../../../../docs/batches.md");
const KETTLE: &str = include_str!("../../../../examples/resin-kettle/kettle.toml");
const PHASES: &str = include_str!("../../../../examples/resin-kettle/phases.st");
const GRAPHIC: &str = include_str!("../../../../examples/resin-kettle/kettle.svg");

/// The first of each kettle's outputs, in order, and what the first two charge in a second at 1%.
const VALVES: [&str; 5] = ["FORMALIN", "UREA", "CAUSTIC", "ACID", "DRAIN"];
const KG_PER_S: [f64; 2] = [2.5, 1.5];
const OUTPUTS: usize = 8;
const IN_ONE_BATCH: [&str; 7] = ["FORMALIN", "UREA", "CAUSTIC", "ACID", "CAUSTIC", "UREA", "DRAIN"];

#[test]
fn the_guide_makes_a_batch() {
    let site = Site::new();
    fs::write(site.path("kettle.toml"), guide::on_site(KETTLE, &site)).unwrap();
    fs::write(site.path("phases.st"), PHASES).unwrap();
    fs::write(site.path("kettle.svg"), GRAPHIC).unwrap();
    let mut up = None;
    for (command, shown) in guide::steps(GUIDE) {
        let command = &command.strip_prefix("baton ").unwrap().replace('\'', "");
        if command == "up" {
            up = Some(site.spawn(command));
            site.wait_for_health("healthy");
        } else if command == "batch status" {
            eventually(|| guide::check(site.ok(command), shown));
        } else {
            guide::check(site.ok(command), shown).unwrap();
        }
    }
    assert!(up.expect("the guide starts the plant").stop(Signal::SIGINT).success());
}

/// Makes a plant of so many kettles, `K11` and on, behind one pair of gateways.
pub fn init_kettles(site: &Site, count: usize) {
    let each = |line: &str| -> String {
        let (before, rest) = line.split_once("address = ").unwrap();
        let (address, after) = rest.split_once(',').unwrap();
        let moved = |at| {
            let (tag, address) = (format!("K{}-", 11 + at), address.parse::<usize>().unwrap());
            let words = if line.contains("holding") { 2 * OUTPUTS } else { OUTPUTS };
            format!("{}address = {},{after}\n", before.replace("K1-", &tag), address + at * words)
        };
        (0..count).map(moved).collect()
    };
    let lines =
        KETTLE.lines().map(|it| if it.contains("tag = ") { each(it) } else { format!("{it}\n") });
    let file = guide::on_site(&lines.collect::<String>(), site)
        .replace("\"K1\"", &format!("\"K{{11..{}}}\"", 10 + count))
        .replace("heartbeat = 100", "heartbeat = 10000")
        // The harness knows a plant's first line by this name.
        .replace("\"kettle\"", "\"line-01\"");
    fs::write(site.path("kettle.toml"), file).unwrap();
    fs::write(site.path("phases.st"), PHASES).unwrap();
    fs::write(site.path("kettle.svg"), GRAPHIC).unwrap();
    site.ok("init plant --from kettle.toml");
}

fn kettles(count: usize) -> Plant {
    let site = Site::new();
    init_kettles(&site, count);
    Plant::run(site)
}

#[test]
fn batches_go_through_kills_stalls_switches_and_revisions() {
    through_faults(4, 1);
}

#[test]
#[ignore = "it takes four minutes"]
fn a_hundred_batches_go_through_kills_stalls_switches_and_revisions() {
    through_faults(20, 5);
}

fn through_faults(count: usize, rounds: u32) {
    let (plant, is_over) = (kettles(count), AtomicBool::new(false));
    let line = || LineClient::new(plant.supervisor.manifest(), "line-01");
    let (strikes, writes) = thread::scope(|scope| {
        let operator = scope.spawn(|| block_on(operate(&line(), rounds)));
        let load = scope.spawn(|| block_on(write_until(&line(), &is_over)));
        let (mut dice, mut strikes) = (fastrand::Rng::with_seed(1), 0);
        let _over = SetOnDrop(&is_over);
        while !operator.is_finished() {
            strike(&plant, &mut dice, strikes);
            strikes += 1;
        }
        is_over.store(true, Ordering::Relaxed);
        (strikes, load.join().unwrap())
    });
    let epochs: std::collections::BTreeSet<_> =
        ["g1", "g1b"].iter().flat_map(|it| plant.cycles(it)).collect();
    println!("{strikes} strikes, {} holders, {writes} writes", epochs.len());
    assert!(strikes >= 6 && writes > 100);

    for (at, openings) in openings(&plant, count).into_iter().enumerate() {
        assert_eq!(
            Vec::from_iter(openings.iter().map(|it| it.0)),
            IN_ONE_BATCH.repeat(rounds as usize)
        );
        for (number, openings) in (1..).zip(openings.chunks(IN_ONE_BATCH.len())) {
            let record = plant.site.json(&format!("batch record {number} --unit K{}", 11 + at));
            let record = serde_json::from_value(record).unwrap();
            assert_whole(&record);
            for (step, opening) in [("FORMALIN", 0), ("UREA", 1), ("UREA2", 5)] {
                let step = record.batch.steps.iter().find(|it| it.name == step).unwrap();
                let (asked, charged, kg) =
                    (step.inputs["Amount"], step.outputs["Charged"], openings[opening].1);
                // A rack that is starved of time lets less through than its clock suggests.
                assert!(
                    charged >= asked && (0.85 * asked..1.5 * asked).contains(&kg),
                    "{kg} for {step:?}"
                );
            }
        }
    }
    plant.assert_audit_is_clean();
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// One failure at a time, of each kind in turn.
fn strike(plant: &Plant, dice: &mut fastrand::Rng, nth: usize) {
    let status = plant.site.wait_for_health("healthy");
    thread::sleep(Duration::from_millis(dice.u64(500..2_500)));
    let holder = status["holder"].as_str().unwrap();
    let [writer, spare] =
        if status["gateways"][0]["driven"] == true { ["g1", "g1b"] } else { ["g1b", "g1"] };
    let (victim, lasts) = ([holder, writer][nth % 2], Duration::from_millis(dice.u64(50..3_000)));
    match nth % 6 {
        0 | 1 => {
            plant.kill(&[victim]);
            thread::sleep(lasts);
            plant.restart(&[victim]);
        }
        2 | 3 => {
            plant.supervisor.pause(&id(victim)).unwrap();
            thread::sleep(lasts);
            plant.supervisor.resume(&id(victim)).unwrap();
        }
        4 => _ = plant.site.ok(&format!("switch --to {spare}")),
        _ => {
            let added = format!("VAR Added{nth} : INT; END_VAR VAR_INPUT Amount");
            fs::write(plant.site.path("phases.st"), PHASES.replace("VAR_INPUT Amount", &added))
                .unwrap();
            plant.site.ok("apply plant kettle.toml --yes");
        }
    }
}

/// Starts batches and answers them until each unit has made so many. None may be held.
async fn operate(line: &LineClient, rounds: u32) {
    let began = std::time::Instant::now();
    loop {
        assert!(began.elapsed() < Duration::from_secs(180) * rounds, "the batches do not end");
        tokio::time::sleep(Duration::from_millis(200)).await;
        line.choose_copy().await;
        let Ok(units) = line.any(async |copy| copy.batch_units(1).await).await else { continue };
        let mut orders = Vec::new();
        for unit in &units {
            let last = unit.batches.first().cloned().unwrap_or_default();
            assert!(["", "running", "complete"].contains(&&*last.state), "{}: {last:?}", unit.unit);
            if last.state != "running" && last.number < rounds {
                let parameters = [("Formalin".into(), f64::from(1_300 + 50 * last.number))].into();
                orders.push((
                    &unit.unit,
                    last.number + 1,
                    BatchOrder::Start { recipe: "UF".into(), parameters },
                ));
            }
            let answers =
                last.questions.iter().map(|it| BatchOrder::Answer { line: it.line, value: 16.0 });
            orders.extend(answers.map(|order| (&unit.unit, last.number, order)));
        }
        if orders.is_empty() && units.iter().all(|it| it.batches[0].has_ended()) {
            return;
        }
        // Whatever is not taken is still to do at the next look.
        let give = async |(unit, number, order): &(&String, u32, BatchOrder)| {
            line.any(async |copy| copy.order_batch(unit, *number, order).await).await
        };
        futures_util::future::join_all(orders.iter().map(give)).await;
    }
}

/// Writes a point that no running batch uses, as fast as it is saved. Returns how often.
async fn write_until(line: &LineClient, is_over: &AtomicBool) -> u32 {
    let mut saved = 0;
    while !is_over.load(Ordering::Relaxed) {
        let values = [("K11-UF.FlowTime", f64::from(12 + saved % 4))];
        saved += u32::from(line.any(async |copy| copy.write(&values).await).await.is_ok());
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    saved
}

fn assert_whole(BatchRecord { is_whole, batch, lines, .. }: &BatchRecord) {
    let texts = |kind: &str, step: Option<&str>| -> Vec<_> {
        let lines = lines.iter().filter(|it| it.kind == kind && it.step.as_deref() == step);
        lines.map(|it| it.text.as_deref().or(it.by.as_deref()).unwrap()).collect()
    };
    assert!(*is_whole && batch.steps.len() == 11, "{batch:?}");
    assert_eq!(texts("state", None), ["running", "complete"]);
    for step in &batch.steps {
        assert_eq!(texts("step", Some(&step.name)), ["starting", "running", "complete"]);
    }
    assert_eq!([texts("order", None), texts("answered", Some("CONDENSE"))], [["engineer"]; 2]);
    assert_eq!(texts("alarm", None).last(), Some(&"returned"));
}

/// For each kettle, each time that a valve was open, and what it must then have let through.
fn openings(plant: &Plant, count: usize) -> Vec<Vec<(&'static str, f64)>> {
    let log = plant.process("rack").log.as_ref().unwrap();
    let log: String = files_under(log).iter().map(|it| fs::read_to_string(it).unwrap()).collect();
    let (mut all, mut open) = (vec![Vec::new(); count], BTreeMap::new());
    for DeviceRecord { t, event } in log.lines().filter_map(|it| serde_json::from_str(it).ok()) {
        let (first, values) = match event {
            DeviceEvent::Write { first, values, .. } => (first, values),
            DeviceEvent::Watchdog => (0, vec![0.0; count * OUTPUTS]),
            _ => continue,
        };
        for (output, value) in (first..).zip(values).filter(|it| it.0 % OUTPUTS < VALVES.len()) {
            let (openings, valve): (&mut Vec<(_, f64)>, _) =
                (&mut all[output / OUTPUTS], output % OUTPUTS);
            let was = open.remove(&output).inspect(|&(at, since, percent): &(usize, _, f32)| {
                let lasted: Duration = t - since;
                openings[at].1 +=
                    lasted.as_secs_f64() * f64::from(percent) * KG_PER_S.get(valve).unwrap_or(&0.0);
            });
            if value > 0.0 {
                let at = was.map_or(openings.len(), |it| it.0);
                openings.extend(was.is_none().then_some((VALVES[valve], 0.0)));
                open.insert(output, (at, t, value));
            }
        }
    }
    all
}

#[test]
fn after_a_blackout_a_batch_says_why_it_is_held_and_its_charge_is_made_up_to_the_weight() {
    let (plant, nodes) = (kettles(1), ["a", "b", "c", "g1", "g1b"]);
    let site = &plant.site;
    site.ok("batch start UF Formalin=1600");
    eventually(|| {
        (site.value("K11-METERED").as_f64() > Some(0.0)).then_some(()).ok_or("formalin".into())
    });
    plant.kill(&nodes);
    thread::sleep(Duration::from_secs(5));
    plant.restart(&nodes);
    let shown = "K11 batch 1 of UF is held: control lost its memory…\nFORMALIN held Amount=1600 Charged=… Tare=0";
    eventually(|| guide::check(text(site.output("batch status").stdout), shown));
    let before = site.value("K11-METERED").as_f64().unwrap();
    assert!(before < 1_600.0, "the blackout came too late to show anything");
    site.ok("set K11-AGITATOR.TRIP=0");
    site.ok("batch restart");
    guide::check(site.ok("batch follow"), "CONDENSE asks: …").unwrap();
    let after = site.value("K11-METERED").as_f64().unwrap();
    assert!((1_600.0..1_625.0).contains(&after), "{before} and then {after}");

    site.ok("batch abort");
    guide::check(site.ok("batch follow --to-the-end"), "K11 batch 1 of UF is aborted").unwrap();
    guide::check(site.ok("batch list"), "K11 1 UF aborted …").unwrap();
    plant.assert_audit_is_clean();
}

#[test]
fn an_order_that_cannot_be_meant_is_refused_and_nobody_can_write_a_record() {
    let plant = kettles(2);
    let site = &plant.site;
    site.fails("batch start UF", "choose a unit with --unit: K11, K12");
    site.fails("batch hold -u K11", "K11 has made no batch");
    site.fails("batch start MF -u K11", "K11 has no recipe MF");
    site.fails("batch start UF Melamine=1 -u K11", "it has Formalin, Urea");
    site.fails("batch start UF Urea=9000 -u K11", "250 to 650");
    site.fails("set K11-BATCH.LINES=0", "nobody can write");
    site.fails("set K11-BATCH.BY01=65", "nobody can write");

    let start = BatchOrder::Start { recipe: "UF".into(), parameters: BTreeMap::new() };
    let give = |who: &baton_admin::client::CopyClient| block_on(who.order_batch("K11", 1, &start));
    let name = "a.very.long.name-of-an-operator@brannock.example";
    let (viewer, operator) = (
        plant.client_as("a", "guest --role viewer"),
        plant.client_as("b", &format!("{name} --role operator")),
    );
    assert!(matches!(give(&viewer), Err(Error::Refused { status: 403, .. })));
    eventually(|| give(&operator).unwrap().is_taken.then_some(()).ok_or("the start".into()));
    assert!(give(&operator).unwrap().is_taken, "it is safe to repeat");
    assert!(matches!(give(&plant.client("b")), Err(Error::Refused { status: 409, .. })));
    site.fails("batch restart -u K11", "is running, and cannot take that order");
    site.fails("batch answer 15 -u K11", "no such question stands");
    site.ok("set K11-BATCH.STOP=1");
    let shown = format!("… order start by {name}\n… order stop by engineer\n… state stopped");
    eventually(|| guide::check(site.ok("batch record -u K11"), &shown));
}
