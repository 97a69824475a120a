//! Random changes of nodes and lines, some from an old directory and most with a fault. After each, the power fails.
//!
//! Every kind of change is dealt to one of a few short walks or a long one, which run at once. `BATON_SEED=7` deals otherwise.

use baton_rack::scripted::Reply;
use fastrand::Rng;

use super::*;

const STEPS: usize = 3;
const MOST_STEPS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    AddCopy,
    RemoveCopy,
    MoveCopy,
    AddGateway,
    RemoveGateway,
    MoveGateway,
    Reorder,
    FreeSkid,
    PassSkid,
    StealSkid,
    StealWithinLine,
    AddLine,
    RemoveLine,
}

/// All but a copy's strike at the skid that the change concerns.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    FrozenCopy,
    FrozenGateway,
    IsolatedGateway,
    SlowRack,
}

struct Walk {
    works: Works,
    /// What the lines run.
    lines: Vec<Layout>,
    rng: Rng,
    hosts: std::ops::RangeFrom<u8>,
    /// What may strike while a gateway lets a skid go.
    partings: &'static [Fault],
}

impl Walk {
    fn step(&mut self, change: Change) {
        if self.writers().iter().all(Option::is_none) {
            self.finish(&self.lines[0].with(0, &self.lines[0].gateways[0].0));
            self.judge(&[None; SKIDS]);
        }
        if change == Change::RemoveLine && self.lines.len() == 2 {
            self.step(Change::AddLine);
        }
        let before = self.writers();
        match change {
            Change::AddLine => self.add_a_line(),
            Change::RemoveLine => self.remove_a_line(),
            _ => self.change_a_line(change),
        }
        self.judge(&before);
        self.works.restart();
        self.judge(&self.writers());
    }

    /// It first asks for a skid that is taken.
    fn add_a_line(&mut self) {
        let name = if self.lines.len() == 2 { "west" } else { "east" };
        let (mut line, writers) =
            (Layout::new(name, self.hosts.nth(4).unwrap() - 4), self.writers());
        let taken = line.with(writers.iter().position(Option::is_some).unwrap(), "g1");
        assert_refused(
            self.works.run(&format!("line add {}", self.works.file(&taken))),
            "two holders",
        );
        line.skids.extend(writers.iter().position(Option::is_none).map(|it| (it, "g1".into())));
        self.works.run(&format!("line add {}", self.works.file(&line))).unwrap();
        self.lines.push(line);
    }

    /// As the guide says to, under a supervisor other than `baton up`.
    fn remove_a_line(&mut self) {
        let line = self.lines.pop().unwrap();
        for (copy, _) in &line.copies {
            self.works.supervisor.kill(&ProcessId::new(line.name, copy)).unwrap();
        }
        self.works.run(&format!("line remove {} --yes", line.name)).unwrap();
    }

    /// It goes as far as it can while the fault stands, and is finished afterwards.
    fn change_a_line(&mut self, change: Change) {
        let driven = Vec::from_iter((0..SKIDS).filter(|&it| self.writers()[it].is_some()));
        let skid = self.rng.choice(driven).unwrap();
        let mut old = self.lines.iter().find(|it| it.skids.contains_key(&skid)).unwrap().clone();
        let newcomer = match change {
            Change::RemoveCopy if old.copies.len() == 3 => Some(Change::AddCopy),
            Change::StealWithinLine | Change::RemoveGateway if old.gateways.len() == 1 => {
                Some(Change::AddGateway)
            }
            _ => None,
        };
        if let Some(addition) = newcomer {
            old = self.edits(addition, old, skid).remove(0);
            self.finish(&old);
        }
        let usual = [Fault::None, Fault::FrozenCopy, Fault::FrozenGateway];
        let lets_go =
            [Change::RemoveGateway, Change::MoveGateway, Change::FreeSkid, Change::PassSkid]
                .contains(&change);
        let fault = *self.rng.choice(if lets_go { self.partings } else { &usual }).unwrap();
        let node = match fault {
            Fault::FrozenCopy => &self.rng.choice(&old.copies).unwrap().0,
            _ => &old.skids[&skid],
        };
        let (node, mut edits) =
            (ProcessId::new(old.name, node), self.edits(change, old.clone(), skid));
        eprintln!("{change:?} with {fault:?} at {node}: {edits:?}");
        self.strike(fault, &node, &old);
        while let Some(new) = edits.first().filter(|it| self.attempt(it, fault)).cloned() {
            self.note(&new);
            edits.remove(0);
        }
        // It may have been unlisted.
        match fault {
            Fault::IsolatedGateway if self.works.supervisor.pid(&node).is_none() => {
                drop(self.works.supervisor.start(&node))
            }
            _ => drop(self.works.supervisor.resume(&node)),
        }
        if change == Change::StealWithinLine {
            // What was refused in one step is fair in two.
            edits.splice(..0, self.edits(Change::FreeSkid, old.clone(), skid));
        }
        for it in edits.iter().filter(|_| change != Change::StealSkid) {
            self.finish(it);
        }
        if fault == Fault::IsolatedGateway {
            // Its turn ends only with the safe value that it owes to a skid which nobody has taken.
            self.finish(&self.lines.iter().find(|it| it.name == old.name).unwrap().clone());
        }
    }

    fn edits(&mut self, change: Change, mut line: Layout, skid: usize) -> Vec<Layout> {
        let (host, copy) = (self.hosts.next().unwrap(), self.rng.usize(..line.copies.len()));
        let gateway = line.gateways.iter().position(|it| it.0 == line.skids[&skid]).unwrap();
        let others = Vec::from_iter(self.lines.iter().filter(|it| it.name != line.name));
        let taker = self.rng.choice(others).map(|it| it.with(skid, &it.gateways[0].0)).unwrap();
        match change {
            Change::AddCopy => line.copies.push((format!("c{host}"), host)),
            Change::RemoveCopy => drop(line.copies.remove(copy)),
            Change::MoveCopy => line.copies[copy].1 = host,
            Change::AddGateway => line.gateways.push((format!("g{host}"), host)),
            Change::RemoveGateway => line = line.without(&line.gateways[gateway].0),
            Change::MoveGateway => line.gateways[gateway].1 = host,
            Change::Reorder => {
                for it in [&mut line.copies, &mut line.gateways] {
                    it.rotate_left(1);
                }
            }
            Change::StealSkid => return vec![taker],
            Change::StealWithinLine => {
                line = line.with(skid, &line.gateways[(gateway + 1) % line.gateways.len()].0)
            }
            _ => drop(line.skids.remove(&skid)),
        }
        [line].into_iter().chain((change == Change::PassSkid).then_some(taker)).collect()
    }

    fn strike(&self, fault: Fault, node: &ProcessId, line: &Layout) {
        let skids = line.skids.iter().filter(|it| *it.1 == node.id);
        let racks = Vec::from_iter(skids.map(|it| self.works.racks[*it.0].clone()));
        match fault {
            Fault::None => {}
            Fault::FrozenCopy | Fault::FrozenGateway => self.works.supervisor.pause(node).unwrap(),
            Fault::IsolatedGateway => {
                self.works.supervisor.kill(node).unwrap();
                // Its last write may be waiting at the rack.
                thread::sleep(Duration::from_millis(500));
                for it in racks.iter() {
                    it.state().put(0, 0);
                }
            }
            Fault::SlowRack => {
                for it in racks.iter() {
                    it.reply(|_| Reply::Ignore);
                }
                thread::spawn(move || {
                    (thread::sleep(Duration::from_secs(3)), racks.iter().for_each(Rack::mend))
                });
            }
        }
    }

    /// Says whether the command has claimed success.
    fn attempt(&mut self, new: &Layout, fault: Fault) -> bool {
        // Newcomers' keys are made in the directory, and only the first one's nodes are run.
        let keeps_its_nodes = self
            .lines
            .iter()
            .any(|old| (&old.copies, &old.gateways) == (&new.copies, &new.gateways));
        let dir = if keeps_its_nodes && self.rng.bool() { "other" } else { "plant" };
        let flags = match fault {
            Fault::IsolatedGateway => "--isolated",
            Fault::FrozenCopy | Fault::FrozenGateway => "--no-wait",
            Fault::None | Fault::SlowRack => "",
        };
        let outcome = self.works.apply(&format!("{dir} {flags}"), new);
        let may_fail = flags == "--no-wait" || dir == "other" || !self.is_fair(new);
        assert!(outcome.is_ok() || may_fail, "{outcome:?}");
        assert!(self.is_fair(new) || outcome.is_err(), "{outcome:?}");
        outcome.is_ok_and(|it| it.contains("runs revision"))
    }

    fn finish(&mut self, new: &Layout) {
        eventually(|| self.works.apply("plant", new));
        self.note(new);
    }

    /// A command has succeeded, so what nobody is to write must be safe already.
    fn note(&mut self, new: &Layout) {
        assert!(self.is_fair(new), "it took a skid that was not free");
        *self.lines.iter_mut().find(|it| it.name == new.name).unwrap() = new.clone();
        self.assert_that_free_skids_are_safe();
    }

    fn assert_that_free_skids_are_safe(&self) {
        for skid in (0..SKIDS).filter(|&it| self.writers()[it].is_none()) {
            assert_eq!(self.works.valve(skid), 0, "skid {skid} was left open");
        }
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

    /// A skid that has changed hands has done so once.
    fn judge(&self, before: &[Option<IpAddr>]) {
        self.assert_that_free_skids_are_safe();
        let now = self.writers();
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
    use Change::*;
    let mut rng = Rng::with_seed(std::env::var("BATON_SEED").map_or(1, |it| it.parse().unwrap()));
    let mut deck = [
        AddCopy,
        RemoveCopy,
        MoveCopy,
        AddGateway,
        RemoveGateway,
        MoveGateway,
        Reorder,
        FreeSkid,
        PassSkid,
        StealSkid,
        AddLine,
        RemoveLine,
    ];
    rng.shuffle(&mut deck);
    let at_the_skid = &[Fault::FrozenGateway, Fault::IsolatedGateway, Fault::SlowRack][..];
    let mut hands =
        Vec::from_iter(deck.chunks(STEPS).map(|it| (it.to_vec(), at_the_skid, rng.fork())));
    rng.shuffle(&mut deck);
    let mut long = [&[StealWithinLine, RemoveGateway], &deck[..MOST_STEPS - 2]].concat();
    rng.shuffle(&mut long);
    hands.push((long, &[Fault::FrozenCopy], rng));
    thread::scope(|scope| {
        for (hand, partings, rng) in hands {
            scope.spawn(move || {
                let lines = vec![north().with(0, "g1"), south().with(1, "g2")];
                let mut walk =
                    Walk { works: Works::start(&lines), lines, rng, hosts: 30.., partings };
                walk.works.copy_the_directory();
                for &change in hand.iter() {
                    walk.step(change);
                }
            });
        }
    });
}
