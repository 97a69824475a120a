//! The line's one list of who changed what, and the acknowledgement of system alarms.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use baton_admin::client::{Error, Outcome, Overview, Record, RecordKind, RecordsRequest};
use baton_lab::load::{Fate, Load, Workload, WriteSample};
use serde_json::json;

use crate::harness::{Plant, RECIPE, block_on, eventually};

const COPIES: [&str; 3] = ["a", "b", "c"];

impl Plant {
    /// A copy's records of these kinds, oldest first, once there are so many.
    pub fn records(&self, copy: &str, kinds: &[RecordKind], count: usize) -> Vec<Record> {
        let request =
            RecordsRequest { kinds: kinds.into(), limit: Some(1_000), ..Default::default() };
        eventually(|| match block_on(self.client(copy).records(&request)) {
            Ok(page) if page.records.len() == count => Ok(page.records.into_iter().rev().collect()),
            other => Err(format!("{count} records at {copy}: {other:#?}")),
        })
    }

    /// Kills a copy, and starts it again without its data or its records.
    fn lose_disk(&self, copy: &str) {
        self.kill(&[copy]);
        for dir in ["data", "changes"] {
            let dir = self.site.path(&format!("plant/lines/line-01/{copy}/{dir}"));
            fs::remove_dir_all(&dir).and_then(|()| fs::create_dir(dir)).unwrap();
        }
        self.restart(&[copy]);
        self.site.wait_for_health("healthy");
    }

    /// Waits until `baton records` with these arguments has these words in so many rows.
    pub fn wait_for_records(&self, arguments: &str, words: &str, count: usize) {
        eventually(|| {
            let list = self.site.ok(&format!("records {arguments}"));
            let rows = list.lines().filter(|row| row.contains(words)).count();
            if rows == count { Ok(()) } else { Err(format!("{count} of `{words}` in:\n{list}")) }
        });
    }
}

#[test]
fn every_copy_lists_who_changed_what_from_which_value_after_each_has_lost_its_disk() {
    let plant = Plant::start("");
    let people = COPIES.map(|copy| plant.client_as(copy, &format!("at-{copy} --role operator")));
    let mut was = plant.site.value(RECIPE).as_f64();
    for (value, person) in (1..=9).zip(people.iter().cycle()) {
        eventually(|| block_on(person.read_from_majority(&[RECIPE])).map_err(|it| it.to_string()));
        block_on(person.write(&[(RECIPE, value.into())])).unwrap();
    }
    let recipe: Vec<_> = (1..=120).map(|at| (format!("R02-RCP{at:03}"), fastrand::f64())).collect();
    block_on(people[1].write(&recipe)).unwrap();

    let listed = plant.records("a", &[RecordKind::Write], 10);
    for ((record, value), copy) in listed.iter().zip(1..=9).zip(COPIES.iter().cycle()) {
        let (changed, value) = (record.points[RECIPE], f64::from(value));
        assert_eq!((changed.was, changed.value), (was.replace(value), value));
        assert_eq!((&*record.copy, record.who.clone()), (*copy, Some(format!("at-{copy}"))));
    }
    assert!(recipe.iter().all(|(name, value)| listed[9].points[name].value == *value));

    for copy in COPIES {
        COPIES
            .iter()
            .for_each(|it| assert_eq!(plant.records(it, &[RecordKind::Write], 10), listed));
        plant.lose_disk(copy);
    }
    assert_eq!(plant.records("c", &[RecordKind::Write], 10), listed);
    let is_incomplete = |wanted| {
        eventually(|| {
            match block_on(plant.client("c").records(&Default::default())).unwrap().incomplete {
                is if is == wanted => Ok(()),
                _ => Err(format!("incomplete to be {wanted}")),
            }
        });
    };
    is_incomplete(false);
    plant.kill(&["a", "b"]);
    is_incomplete(true);
    plant.wait_for_records(&format!("{RECIPE} --who at-b --since 1h"), "4 → 5", 1);
    plant.wait_for_records("--kind write", "and 115 more points", 1);
}

#[test]
fn alarms_takeovers_and_revisions_are_listed_once_each_also_after_a_blackout() {
    let plant = Plant::start("");
    plant.site.ok("set R02-M206.TRIP=1");
    plant.wait_for_records("R02-XA206", "raised", 1);

    let file = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(plant.site.path("new.toml"), file.replacen("gain = 0.7", "gain = 0.8", 1)).unwrap();
    plant.site.ok("apply plant new.toml --yes");
    plant.wait_for_records("--kind revision", "gain 0.7 → 0.8", 1);

    let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let to = COPIES.into_iter().find(|copy| *copy != holder).unwrap();
    let epoch = &plant.site.json(&format!("handover --to {to}"))["epoch"];
    let handover = format!("copy {to} drives the line in epoch {epoch} (handover), after a gap");
    plant.wait_for_records("--kind takeover", &handover, 1);

    plant.kill(&COPIES);
    plant.restart(&COPIES);
    let epoch = &plant.site.wait_for_health("healthy")["epoch"];
    plant.wait_for_records("--kind takeover", &format!("in epoch {epoch} "), 1);
    plant.wait_for_records("--kind takeover", &handover, 1);
    plant.wait_for_records("--kind revision", "gain 0.7 → 0.8", 1);
    plant.wait_for_records("R02-XA206", "raised", 1);
}

#[test]
fn a_system_alarm_is_acknowledged_for_everyone_without_a_majority_and_only_until_it_clears() {
    const ALARM: &str = "SYS-GATEWAY-g2";
    let plant = Plant::start("--copies 5");
    let (ann, viewer) =
        (plant.client_as("a", "ann --role operator"), plant.client_as("a", "vi --role viewer"));
    let wait_for = |copy: &str, wanted: Option<Option<&str>>| {
        eventually(|| {
            let seen = block_on(plant.client(copy).get::<Overview>("/v1/overview"));
            let alarms = seen.map_err(|error| error.to_string())?.system_alarms;
            let by =
                alarms.iter().find(|it| it.name == ALARM).map(|it| it.acknowledged_by.as_deref());
            if by == wanted { Ok(()) } else { Err(format!("{wanted:?} at {copy}: {alarms:?}")) }
        });
    };
    plant.site.fails(&format!("acknowledge {ALARM}"), "no system alarm SYS-GATEWAY-g2 stands");
    plant.kill(&["g2"]);
    plant.wait_for_records(ALARM, "raised: Gateway g2 is silent", 1);
    plant.kill(&["c", "d", "e"]);
    let names = [ALARM.to_owned(), "SYS-NONE".to_owned()];
    assert!(matches!(
        block_on(viewer.acknowledge(&names[..1])),
        Err(Error::Refused { status: 403, .. })
    ));
    assert!(matches!(block_on(ann.acknowledge(&names)), Err(Error::Refused { status: 409, .. })));
    wait_for("a", Some(None));

    block_on(ann.acknowledge(&names[..1])).unwrap();
    wait_for("b", Some(Some("ann")));
    plant.kill(&["a"]);
    plant.restart(&["c", "d", "e"]);
    wait_for("e", Some(Some("ann")));
    let record = plant.records("e", &[RecordKind::Acknowledgement], 1).remove(0);
    assert_eq!((record.who.as_deref(), record.tag.as_deref()), (Some("ann"), Some(ALARM)));

    plant.restart(&["a", "g2"]);
    plant.site.wait_for_health("healthy");
    ["a", "b", "c", "d", "e"].into_iter().for_each(|copy| wait_for(copy, None));
    plant.kill(&["g2"]);
    wait_for("b", Some(None));
}

#[test]
fn a_question_that_makes_no_sense_is_told_why() {
    let plant = Plant::start("");
    plant.site.fails("records --since yesterday", "give a span such as 8h");
    plant.site.fails("records --since 1h --until 2h", "from_ms is after to_ms");
    plant.site.fails("records --kind gossip", "possible values");
    for (body, words) in [
        (json!({ "limit": 0 }), "limit is from 1 to 1000"),
        (json!({ "before": "then" }), "the `next` of an earlier answer"),
    ] {
        let request = serde_json::from_value(body).unwrap();
        let refusal = block_on(plant.client("a").records(&request)).unwrap_err();
        assert!(refusal.is_final() && refusal.to_string().contains(words), "{refusal}");
    }
}

#[test]
fn under_load_every_copy_lists_each_saved_write_although_one_loses_its_disk_and_a_force_runs_on() {
    let plant = Plant::start("");
    let (dir, manifest) = (plant.site.path("plant"), plant.supervisor.manifest());
    let workload = Workload::standard().with_actions();
    let load = Load::start(manifest, &dir, &Default::default(), workload, 1).unwrap();
    plant.site.ok("force set R01-FV102 33.5 --for 1h");
    sleep(Duration::from_secs(8));
    let victim = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let killed = baton_lab::clock::now();
    plant.lose_disk(&victim);
    sleep(Duration::from_secs(8));
    assert_eq!(plant.site.value("R01-FV102"), 33.5);
    load.settle().unwrap();
    let tally = load.finish().unwrap().into_values().next().unwrap();

    // The bulk of its last three seconds may not have left it, nor a piece that had to be asked for.
    let saved = tally.writes.iter().chain(&tally.recipes).filter(|it| it.fate == Fate::Saved);
    let is_at_risk = |it: &&WriteSample| {
        *it.copy == *victim && it.due < killed && killed - it.due < Duration::from_secs(4)
    };
    let (most, least) = (saved.clone().count(), saved.filter(|it| !is_at_risk(it)).count());
    assert!(least > 500, "{least}");
    let list = |copy| {
        let mut request = RecordsRequest {
            kinds: vec![RecordKind::Write],
            limit: Some(1_000),
            ..Default::default()
        };
        let mut ids = Vec::new();
        loop {
            let page = block_on(plant.client(copy).records(&request)).unwrap();
            let saved = page.records.into_iter().filter(|it| it.outcome == Some(Outcome::Saved));
            ids.extend(saved.map(|record| record.id));
            let Some(next) = page.next else { return ids };
            request.before = Some(next);
        }
    };
    eventually(|| match COPIES.map(list) {
        [a, b, c] if a == b && b == c && a.len() >= least => Ok(()),
        lists => Err(format!("{least} to {most} at each: {:?}", lists.map(|it| it.len()))),
    });
    plant.assert_audit_is_clean();
}
