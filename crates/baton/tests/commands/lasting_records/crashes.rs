//! A change of an alarm that any copy has listed lasts, through drawn crashes and full or lost disks.

use std::{env, fs};

use baton_api::{Record, RecordKind, RecordQuery};

use super::{COPIES, Story};
use crate::harness::{block_on, eventually};
use crate::one_record::LINE;

const ALARM: &str = r#"alarms = [{ name = "LO", when = "SP < 10", text = "No air", on_delay_s = 0, off_delay_s = 0 }]"#;

impl Story {
    fn of_kind(&self, copy: &str, kind: RecordKind) -> Result<Vec<Record>, String> {
        let prefix = if kind == RecordKind::Alarm { "T-LO".into() } else { String::new() };
        let query =
            RecordQuery { prefix, kinds: vec![kind], limit: Some(500), ..Default::default() };
        let answer = block_on(self.plant.client(copy).records(&query));
        Ok(answer.map_err(|error| error.to_string())?.records)
    }

    /// Raises or clears it, and returns as soon as the `witness` lists that.
    fn change_the_alarm(&mut self, witness: &str) {
        self.raised += 1;
        let (value, words) = if self.raised % 2 == 1 { (5.0, "raised") } else { (60.0, "cleared") };
        self.write(witness, &[("T-SP".into(), value)]);
        let change = eventually(|| {
            let records = self.of_kind(witness, RecordKind::Alarm)?;
            let is_new = |it: &Record| it.text.starts_with(words) && !self.seen.contains(it);
            records.into_iter().next().filter(is_new).ok_or(format!("`{words}` at {witness}"))
        });
        self.seen.push(change);
    }

    fn assert_every_change_is_kept(&self) {
        self.plant.site.wait_for_health("healthy");
        for copy in COPIES {
            eventually(|| {
                let records = self.of_kind(copy, RecordKind::Alarm)?;
                let lost = self.seen.iter().find(|change| !records.contains(change));
                lost.map_or(Ok(()), |change| Err(format!("{change:?} at {copy}")))
            });
        }
    }

    fn lose_records_of(&self, copy: &str) {
        for name in ["records.log", "records.reserve"] {
            let path = format!("plant/lines/line-01/{copy}/changes/{name}");
            fs::remove_file(self.plant.site.path(&path)).unwrap();
        }
    }
}

#[test]
fn a_listed_change_of_an_alarm_outlasts_a_blackout_and_every_other_disk() {
    let mut story = Story::of(&format!("{LINE}{ALARM}"));
    let seed = env::var("BATON_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = fastrand::Rng::with_seed(seed);
    let mut rounds = [[false, false], [false, true], [true, false], [true, true]].repeat(2);
    random.shuffle(&mut rounds);
    for [are_full, are_others_lost] in rounds {
        let witness = random.choice(COPIES).unwrap();
        // Its file, which the link hides, is put back afterwards.
        let mut hidden = Vec::new();
        if are_full {
            for copy in COPIES {
                let path = format!("plant/lines/line-01/{copy}/changes/records.log");
                let path = story.plant.site.path(&path);
                fs::hard_link(&path, path.with_extension("hidden")).unwrap();
                hidden.push(story.fill_archive(copy));
            }
        }
        for _ in 0..random.usize(1..4) {
            story.change_the_alarm(witness);
        }
        story.plant.kill(&COPIES);
        for path in hidden {
            fs::rename(path.with_extension("hidden"), path).unwrap();
        }
        for copy in COPIES {
            if are_others_lost && copy != witness {
                story.lose_records_of(copy);
            }
        }
        story.plant.restart(&COPIES);
        story.assert_every_change_is_kept();
    }
}

#[test]
fn only_the_death_of_every_copy_leaves_a_gap() {
    let mut story = Story::of(&format!("{LINE}{ALARM}"));
    story.change_the_alarm("a");
    for dead in [&["a"][..], &["b"], &["c", "a"], &COPIES] {
        story.plant.kill(dead);
        story.plant.restart(dead);
        story.assert_every_change_is_kept();
        for copy in COPIES {
            eventually(|| {
                let answer = block_on(story.plant.client(copy).records(&RecordQuery::default()));
                let is_whole = answer.is_ok_and(|answer| !answer.incomplete);
                is_whole.then_some(()).ok_or("a whole answer".into())
            });
            let gaps = story.of_kind(copy, RecordKind::Gap).unwrap();
            assert_eq!(gaps.is_empty(), dead.len() < COPIES.len(), "{dead:?}: {gaps:?}");
        }
    }
}

impl Story {
    /// Has c drive alone, and change the alarm. The others are frozen, and so have run all along when they go on.
    fn leave_c_alone(&mut self) {
        self.plant.freeze("a");
        self.plant.freeze("b");
        self.plant.site.wait_for_health("no_output");
        self.plant.site.ok("arbiter grant plant --survivor c --yes");
        self.plant.site.ok("set T-SP=5");
        self.plant.site.wait_for_row("records --kind alarm", &["T-LO", "raised"]);
    }

    /// The gaps that the others list, once they have entered the token's takeover.
    fn gaps_after_the_token(&self) -> Vec<Record> {
        for copy in ["a", "b"] {
            self.plant.supervisor.resume(&crate::harness::id(copy)).unwrap();
        }
        let leaders_gaps = |copy| {
            let takeovers = self.of_kind(copy, RecordKind::Takeover)?;
            if !takeovers.iter().any(|takeover| takeover.text.contains("(token)")) {
                return Err(format!("the token's takeover at {copy}"));
            }
            self.of_kind(copy, RecordKind::Gap)
        };
        ["a", "b"].into_iter().flat_map(|copy| eventually(|| leaders_gaps(copy))).collect()
    }
}

#[test]
fn a_survivor_that_dies_with_its_records_leaves_a_gap_though_the_others_have_run_all_along() {
    let mut story = Story::of(&format!("{LINE}{ALARM}"));
    story.plant.site.ok("set T-SP=60");
    story.leave_c_alone();
    let raised = story.of_kind("c", RecordKind::Alarm).unwrap().remove(0);
    story.plant.kill(&["c"]);
    story.lose_records_of("c");
    story.plant.restart(&["c"]);
    let gaps = story.gaps_after_the_token();
    assert!(gaps.first().is_some_and(|gap| gap.unix_ms <= raised.unix_ms), "{gaps:?} {raised:?}");
}

#[test]
fn a_survivor_that_hands_the_line_back_leaves_no_gap() {
    let mut story = Story::of(&format!("{LINE}{ALARM}"));
    story.plant.site.ok("set T-SP=60");
    story.leave_c_alone();
    assert_eq!(story.gaps_after_the_token(), []);
}
