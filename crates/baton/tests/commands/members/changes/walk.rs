//! Random changes of nodes and lines, some from an old directory and some with a node frozen. After each, the power fails.
//!
//! `BATON_SEED=7` takes another walk.

use fastrand::Rng;

use super::*;

const STEPS: usize = 8;

struct Walk {
    works: Works,
    /// What the lines run.
    lines: Vec<Layout>,
    rng: Rng,
    hosts: std::ops::RangeFrom<u8>,
}

impl Walk {
    fn step(&mut self) {
        let before = self.writers();
        match self.rng.usize(..8) {
            0 if self.lines.len() == 2 => self.add_a_line(),
            0 | 1 if self.lines.len() == 3 => self.remove_a_line(),
            _ => self.change_a_line(),
        }
        self.judge(&before);
        self.works.restart();
        self.judge(&self.writers());
    }

    fn add_a_line(&mut self) {
        let first_host = self.hosts.nth(4).unwrap() - 4;
        let west = Layout::new("west", first_host).with(self.rng.usize(..SKIDS), "g1");
        eprintln!("add {west:?}");
        let outcome = self.works.run(&format!("line add {}", self.works.file(&west)));
        assert_eq!(outcome.is_ok(), self.is_fair(&west), "{outcome:?}");
        self.lines.extend(outcome.map(|_| west));
    }

    /// As the guide says to, under a supervisor other than `baton up`.
    fn remove_a_line(&mut self) {
        let west = self.lines.pop().unwrap();
        eprintln!("remove {west:?}");
        for (copy, _) in &west.copies {
            self.works.supervisor.kill(&ProcessId::new(west.name, copy)).unwrap();
        }
        self.works.run("line remove west --yes").unwrap();
    }

    fn change_a_line(&mut self) {
        let at = self.rng.usize(..self.lines.len());
        let old = self.lines[at].clone();
        let new =
            std::iter::repeat_with(|| self.edited(old.clone())).find(|it| *it != old).unwrap();
        // Newcomers' keys are made in the directory, and only the first one's nodes are run.
        let keeps_its_nodes = (&old.copies, &old.gateways) == (&new.copies, &new.gateways);
        let dir = if keeps_its_nodes && self.rng.bool() { "other" } else { "plant" };
        let nodes = Vec::from_iter(old.copies.iter().chain(&old.gateways));
        let frozen = self.rng.choice(nodes).filter(|_| self.rng.bool());
        eprintln!("from {dir}, with {frozen:?} frozen: {new:?}");
        let outcome = match frozen {
            Some((node, _)) => self
                .works
                .with_frozen(old.name, node, |it| it.apply(&format!("{dir} --no-wait"), &new)),
            None => self.works.apply(dir, &new),
        };
        if !self.is_fair(&new) {
            return assert!(outcome.is_err(), "{outcome:?}");
        }
        self.lines[at] = new.clone();
        if !outcome.as_ref().is_ok_and(|it| it.contains("runs revision")) {
            assert!(frozen.is_some() || dir == "other", "{outcome:?}");
            eventually(|| self.works.apply("plant", &new));
        }
    }

    fn edited(&mut self, mut line: Layout) -> Layout {
        let (skid, host) = (self.rng.usize(..SKIDS), self.hosts.next().unwrap());
        let [copy, gateway] = [&line.copies, &line.gateways].map(|it| self.rng.usize(..it.len()));
        match self.rng.usize(..13) {
            0 if line.copies.len() < 5 => line.copies.push((format!("c{host}"), host)),
            1 if line.copies.len() > 3 => drop(line.copies.remove(copy)),
            2 => line.copies[copy].1 = host,
            3 => line.gateways.push((format!("g{host}"), host)),
            4 if line.gateways.len() > 1 => return line.without(&line.gateways[gateway].0),
            5 => line.gateways[gateway].1 = host,
            6 => [&mut line.copies, &mut line.gateways]
                .into_iter()
                .for_each(|it| self.rng.shuffle(it)),
            7..10 => drop(line.skids.remove(&skid)),
            _ => return line.with(skid, &line.gateways[gateway].0),
        }
        line
    }

    /// Whether it takes no skid that another gateway or line has.
    fn is_fair(&self, new: &Layout) -> bool {
        new.skids.iter().all(|(skid, gateway)| {
            self.lines.iter().all(|old| {
                old.skids.get(skid).is_none_or(|it| (old.name, it) == (new.name, gateway))
            })
        })
    }

    /// The host that is to write each skid.
    fn writers(&self) -> Vec<Option<IpAddr>> {
        let host_in = |line: &Layout, skid| {
            let gateway = line.gateways.iter().find(|it| Some(&it.0) == line.skids.get(&skid))?;
            self.works.site.address(gateway.1).parse().ok()
        };
        (0..SKIDS).map(|skid| self.lines.iter().find_map(|it| host_in(it, skid))).collect()
    }

    /// A skid that nobody is to write is safe already. One that has changed hands has done so once.
    fn judge(&self, before: &[Option<IpAddr>]) {
        let now = self.writers();
        for skid in (0..SKIDS).filter(|&it| now[it].is_none()) {
            assert_eq!(self.works.valve(skid), 0, "skid {skid} was left open");
        }
        for skid in 0..SKIDS {
            now[skid].inspect(|_| self.works.wait_until_open(skid));
            let writers = self.works.take_writers(skid);
            let mut turns = [before[skid], now[skid]].into_iter().flatten();
            let are_in_turn = writers.iter().all(|writer| turns.any(|it| it == *writer));
            assert!(are_in_turn, "skid {skid} was written by {writers:?}");
        }
    }
}

#[test]
fn through_random_changes_a_skid_has_one_writer_and_is_safe_without_one() {
    let seed = std::env::var("BATON_SEED").map_or(9, |it| it.parse().unwrap());
    let lines = vec![north().with(0, "g1"), south().with(1, "g2")];
    let mut walk =
        Walk { works: Works::start(&lines), lines, rng: Rng::with_seed(seed), hosts: 30.. };
    walk.works.copy_the_directory();
    (0..STEPS).for_each(|_| walk.step());
}
