//! Each saved change has one record at every copy, which never changes: through bursts, floods of alarms, revisions,
//! restarts, wrong clocks, full disks and new hosts, in a random order. `BATON_SEED` draws another.

mod crashes;
mod in_a_minority;
mod truth;
pub mod wrong_clocks;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{env, fs};

use baton_api::client::{CopyClient, Write};
use baton_api::{Record, RecordKind, RecordQuery};

use crate::harness::{Plant, block_on, eventually};
use crate::one_record::LINE;

const COPIES: [&str; 3] = ["a", "b", "c"];
const ALARMS: usize = 600;

struct Story {
    plant: Plant,
    /// Of the writes that have been saved.
    versions: BTreeSet<String>,
    raised: usize,
    seen: Vec<Record>,
}

impl Story {
    fn of(units: &str) -> Self {
        Self {
            plant: Plant::of_units(units),
            versions: BTreeSet::new(),
            raised: 0,
            seen: Vec::new(),
        }
    }

    fn with_alarms() -> Self {
        let alarm = r#"{ name = "A", when = "T-SP < 10", text = "No air", on_delay_s = 0 }"#;
        Self::of(&format!(
            "{LINE}[[unit]]\nname = \"U{{001..{ALARMS}}}\"\ngateways = [\"g1\"]\nalarms = [{alarm}]"
        ))
    }

    fn write(&mut self, copy: &str, values: &[(String, f64)]) {
        self.write_as(&self.plant.client(copy), values);
    }

    fn write_as(&mut self, client: &CopyClient, values: &[(String, f64)]) {
        let write = Write::new(values);
        let written = eventually(|| block_on(client.submit(&write)).map_err(|it| it.to_string()));
        self.versions.extend(written.versions.into_values());
    }

    /// More than the log's ledger holds. Each burst has a token of its own, so that none is a program's.
    fn burst(&mut self, copy: &str) {
        let client =
            self.plant.client_as(copy, &format!("cook-{} --role engineer", self.versions.len()));
        for _ in 0..40 {
            let recipe = Vec::from_iter(
                (1..=100).map(|it| (format!("T-R{it:03}"), self.versions.len() as f64)),
            );
            self.write_as(&client, &recipe);
        }
    }

    fn flood(&mut self, copy: &str) {
        self.write(copy, &[("T-SP".into(), 5.0)]);
        self.raised = ALARMS;
    }

    fn revise(&mut self, _: &str) {
        self.plant.site.apply_with(&[
            ("initial = 60", "initial = 85"),
            ("OLD", "NEW"),
            ("No air", "Low air"),
        ]);
    }

    fn miss_a_burst(&mut self, copy: &str) {
        self.plant.kill(&[copy]);
        self.burst(if copy == "a" { "b" } else { "a" });
        self.plant.restart(&[copy]);
    }

    fn black_out(&mut self, copy: &str) {
        self.write(copy, &[("T-R001".into(), 0.5)]);
        self.plant.kill(&COPIES);
        self.plant.restart(&COPIES);
    }

    fn mislead_a_clock(&mut self, copy: &str) {
        for hours in [5, -5, 0] {
            self.plant.kill(&[copy]);
            wrong_clocks::set_clock(&mut self.plant, copy, hours);
            self.plant.restart(&[copy]);
            self.write(copy, &[("T-R002".into(), 9.0 + hours as f64)]);
        }
    }

    /// Returns the file whose removal makes room again.
    fn fill_archive(&self, copy: &str) -> PathBuf {
        let path = self.plant.site.path(&format!("plant/lines/line-01/{copy}/changes/records.log"));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink("/dev/full", path.with_extension("full")).unwrap();
        fs::rename(path.with_extension("full"), &path).unwrap();
        path
    }

    fn fill_a_disk(&mut self, copy: &str) {
        let path = self.fill_archive(copy);
        self.burst(copy);
        self.plant.site.wait_for_row("alarms", &[&format!("SYS-COPY-{copy}"), "cannot record"]);
        self.plant.site.wait_for_health("degraded");
        assert!(
            block_on(self.plant.client(copy).records(&RecordQuery::default())).unwrap().incomplete
        );
        fs::remove_file(path).unwrap();
    }

    fn replace_each(&mut self, _: &str) {
        for copy in COPIES {
            self.plant.replace(copy);
        }
    }

    fn check(&mut self, copy: &str) -> Result<(), String> {
        let query = RecordQuery { limit: Some(RecordQuery::MOST), ..RecordQuery::default() };
        let answer =
            block_on(self.plant.client(copy).records(&query)).map_err(|it| it.to_string())?;
        let mut versions =
            Vec::from_iter(answer.records.iter().filter_map(|it| it.version.as_ref()));
        versions.sort();
        let is_raising = |it: &&Record| {
            it.kind == RecordKind::Alarm
                && it.subject.starts_with('U')
                && it.text.starts_with("raised")
        };
        let raised = answer.records.iter().filter(is_raising).count();
        let changed = self.seen.iter().find(|it| !answer.records.contains(it));
        if answer.incomplete
            || !self.versions.iter().eq(versions.iter().copied())
            || raised != self.raised
            || changed.is_some()
        {
            return Err(format!(
                "{} writes and {} alarms at {copy}: it has {} and {raised}, and lacks {changed:?}",
                self.versions.len(),
                self.raised,
                versions.len()
            ));
        }
        self.seen = answer.records;
        Ok(())
    }
}

#[test]
fn each_saved_change_keeps_its_one_record_at_every_copy() {
    let mut story = Story::with_alarms();
    story.write("a", &[("T-SP".into(), 85.0), ("T-OLD".into(), 1.0)]);
    let mut steps = [
        Story::burst,
        Story::flood,
        Story::revise,
        Story::miss_a_burst,
        Story::black_out,
        Story::mislead_a_clock,
        Story::fill_a_disk,
        Story::replace_each,
    ];
    let mut random =
        fastrand::Rng::with_seed(env::var("BATON_SEED").map_or(1, |it| it.parse().unwrap()));
    random.shuffle(&mut steps);
    for step in steps {
        step(&mut story, random.choice(COPIES).unwrap());
        story.plant.site.wait_for_health("healthy");
        for copy in COPIES {
            eventually(|| story.check(copy));
        }
    }

    story.plant.kill(&COPIES);
    story.plant.restart(&["b"]);
    story.plant.site.wait_for_row("records t-sp", &["T-SP", "60 → 85"]);
    assert_eq!(story.plant.site.json("records")["incomplete"], true);
}

#[test]
fn a_handover_is_on_record_though_its_copy_dies_as_it_answers() {
    let plant = Plant::of_units(LINE);
    let status = plant.site.wait_for_health("healthy");
    let holder = status["holder"].as_str().unwrap();
    let next = if holder == "a" { "b" } else { "a" };
    block_on(plant.client(holder).handover(next)).unwrap();
    plant.kill(&[holder]);
    plant.site.wait_for_row("records", &["order", "was ordered to take the line"]);
}

/// The full disks stand for a sync that has yet to end.
fn black_out_before_archiving(story: &mut Story, work: fn(&mut Story)) {
    let full = COPIES.map(|copy| story.fill_archive(copy));
    work(story);
    story.plant.kill(&COPIES);
    for path in full.iter() {
        fs::remove_file(path).unwrap();
    }
    story.plant.restart(&COPIES);
    story.plant.site.wait_for_health("healthy");
    eventually(|| {
        let answer = block_on(story.plant.client("a").records(&RecordQuery::default()));
        answer.is_ok_and(|it| !it.incomplete).then_some(()).ok_or("a whole answer".into())
    });
    story.check("a").unwrap();
}

#[test]
fn a_burst_keeps_its_records_though_every_copy_dies_before_it_has_archived_them() {
    black_out_before_archiving(&mut Story::of(LINE), |story| story.burst("a"));
}

#[test]
fn full_disks_keep_more_changes_through_a_blackout_than_the_log_can() {
    black_out_before_archiving(&mut Story::of(LINE), |story| {
        for _ in 0..8 {
            story.burst("a");
        }
    });
}

#[test]
fn a_flood_keeps_its_records_though_every_copy_dies_before_it_has_archived_them() {
    black_out_before_archiving(&mut Story::with_alarms(), |story| {
        story.flood("a");
        eventually(|| {
            let query = RecordQuery { prefix: "U".into(), ..RecordQuery::default() };
            let answer = block_on(story.plant.client("a").records(&query));
            let is_last = |it: &Record| it.number >= ALARMS as u64;
            let is_over = answer.is_ok_and(|it| it.records.iter().any(is_last));
            is_over.then_some(()).ok_or("the flood's end".into())
        });
    });
}

#[test]
fn a_blackout_is_on_record_as_a_stop_and_the_first_start_is_not() {
    let plant = Plant::start("");
    let (site, all) = (&plant.site, ["a", "b", "c", "g1", "g2"]);
    site.wait_for_row("records", &["takeover"]);
    assert!(!site.ok("records").contains("the line was down"));
    plant.kill(&all);
    std::thread::sleep(std::time::Duration::from_secs(3));
    plant.restart(&all);
    site.wait_for_row("alarms", &["returned", "SYS-STOPPED"]);
}

#[test]
fn a_record_names_the_changes_that_outran_the_log_while_no_archive_could_take_them() {
    let mut story = Story::of(LINE);
    let full = COPIES.map(|copy| story.fill_archive(copy));
    for _ in 0..8 {
        story.burst("a");
    }
    story.plant.kill(&COPIES);
    for path in full {
        // As if the disk had hung, so that not even its reserve took any.
        fs::remove_file(path.with_extension("reserve")).unwrap();
        fs::remove_file(path).unwrap();
    }
    story.plant.restart(&COPIES);
    story.plant.site.wait_for_health("healthy");
    story.plant.site.wait_for_row("records --kind gap", &["changes 1 to"]);
    let kept =
        story.plant.site.json("records --kind write -n 2000")["records"].as_array().unwrap().len();
    let gaps = story.plant.site.ok("records --kind gap");
    let lost = format!("changes 1 to {} are", story.versions.len() - kept);
    assert!(gaps.contains(&lost) && gaps.matches("changes 1 to").count() == 1, "{lost}: {gaps}");
}
