//! Three histories through drawn faults. No sample within `keep_hours` is lost, wrong, or given another unit.
//!
//! `HISTORY_SEEDS=1000..2000` tells other stories than the usual ones.

use super::*;
use crate::clock::{agreed, agreement};

const KEEP: Retention = Retention { seconds: 1500, ..AMPLE };
const NAMES: [&str; 2] = ["A", "B"];

struct Story {
    random: Rng,
    rigs: [Rig; 3],
    now: Second,
    unit: &'static str,
    /// Each second that some history recorded at its true time, with the unit.
    truth: BTreeMap<Second, &'static str>,
}

#[test]
fn no_fault_of_one_history_or_error_of_the_clocks_loses_or_changes_a_sample() {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let (random, rigs) = (Rng::with_seed(seed), [(); 3].map(|()| Rig::new(KEEP)));
        let mut story = Story { random, rigs, now: 1 << 26, unit: "°F", truth: BTreeMap::new() };
        story.run(400, None);
        for _ in 0..16 {
            story.suffer();
            story.run(10, None);
            story.mend();
            story.check();
        }
    }
}

impl Story {
    /// All record so many seconds, but for one that is `absent`.
    fn run(&mut self, length: Second, absent: Option<usize>) -> Range<Second> {
        let seconds = self.now..self.now + length;
        for (place, rig) in self.rigs.iter_mut().enumerate() {
            rig.unit = self.unit;
            if Some(place) != absent {
                rig.record(seconds.clone(), &NAMES, noise);
            }
        }
        self.truth.extend(seconds.clone().map(|second| (second, self.unit)));
        self.now = seconds.end;
        seconds
    }

    fn restart(&mut self, one: usize, limits: Retention) {
        self.rigs[one].store = Store::open(self.rigs[one].dir.path(), limits).unwrap();
    }

    fn suffer(&mut self) {
        let (one, length, fault) =
            (self.random.usize(..3), self.random.u32(5..700), self.random.u8(..12));
        println!("  fault {fault} of {one} at {}, for {length}", self.now);
        match fault {
            0 => self.unit = self.random.choice(["°F", "°C", "K"]).unwrap(),
            1 => {
                self.run(length, Some(one));
                self.restart(one, KEEP);
            }
            2 => {
                let cut = self.run(length, Some(one));
                self.rigs[one].record(cut, &NAMES, |_, _| FROZEN);
            }
            3 => self.rigs[one] = Rig::new(KEEP),
            4 => {
                self.now += 100_000;
                for one in 0..3 {
                    self.restart(one, KEEP);
                }
            }
            5 => {
                self.restart(one, Retention { bytes: 20_000, ..KEEP });
                self.run(length, None);
                self.restart(one, KEEP);
            }
            6 => self.damage(one),
            7 => {
                let error = i64::from(self.random.i32(3..1 << 20)) * 1000;
                let others = [agreement(0, [error; 2]), agreement(100, [error; 2])];
                let off = ((error + agreed(0, &others, 3).unwrap_or(0)) / 1000) as Second;
                let Range { start, end } = self.run(length, Some(one));
                self.rigs[one].record(start + off..end + off, &NAMES, |at, it| noise(at - off, it));
            }
            8 | 9 => self.mislead_every_clock(length, fault == 8),
            _ => self.split(one, length),
        }
    }

    /// Only `one` sees the point that is checked. Each of them may see the other.
    fn split(&mut self, one: usize, length: Second) {
        let seconds = self.now..self.now + length;
        for (place, rig) in self.rigs.iter().enumerate() {
            let sees = [self.random.bool(), place == one];
            let read = |at, point| if sees[point] { noise(at, point) } else { FROZEN };
            rig.record(seconds.clone(), &NAMES, read);
        }
        self.truth.extend(seconds.clone().map(|second| (second, self.unit)));
        self.now = seconds.end;
    }

    fn damage(&mut self, one: usize) {
        let files = fs::read_dir(self.rigs[one].dir.path()).unwrap().map(|it| it.unwrap().path());
        let mut files = Vec::from_iter(files.filter(|it| it.extension().is_some()));
        files.sort();
        let path = self.random.choice(files).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let place = self.random.usize(..bytes.len());
        match self.random.bool() {
            true => bytes[place] ^= 0x40,
            false => bytes.truncate(place),
        }
        if self.random.u8(..4) > 0 { fs::write(path, bytes) } else { fs::remove_file(path) }
            .unwrap();
        if self.random.bool() {
            self.restart(one, KEEP);
        }
    }

    fn mislead_every_clock(&mut self, length: Second, is_fast: bool) {
        let error = self.random.choice([25, 400, 31_536_000]).unwrap();
        let start = if is_fast { self.now + error } else { self.now - error };
        for rig in &self.rigs {
            rig.leap.set(if is_fast { error } else { 0 });
            rig.record(start..start + length, &NAMES, |_, _| good(-1));
            rig.leap.set(if is_fast { 0 } else { error });
        }
        self.now += length;
        // Those seconds were recorded too, and so count toward what is kept.
        self.truth.extend((self.now - length..self.now).map(|second| (second, "")));
    }

    fn mend(&self) {
        for rig in &self.rigs {
            rig.store.look_around().unwrap();
            for source in rig.store.sources().iter() {
                source.series(None).for_each(drop);
            }
            for other in self.rigs.iter() {
                rig.mend_from(other);
            }
            rig.tidy(self.now);
        }
    }

    fn check(&self) {
        for (place, rig) in self.rigs.iter().enumerate() {
            let samples = rig.ask("B", 0..self.now, None);
            let units = rig.answer("B", 0..self.now, None).units.remove(0);
            let kept = self.truth.iter().rev().take(KEEP.seconds as usize);
            for (&second, &unit) in kept.filter(|(_, unit)| !unit.is_empty()) {
                let expected = at(second, noise(second, 1));
                let found = samples.binary_search_by_key(&expected.0, |it| it.0);
                assert_eq!(found.map(|it| samples[it]), Ok(expected), "second {second} at {place}");
                let found = units.iter().rfind(|it| it.0 <= expected.0).unwrap();
                assert_eq!(found.1.as_deref(), Some(unit), "second {second} at {place}");
            }
        }
    }
}
