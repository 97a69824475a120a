//! Runs the scripts in `scripts/`, each of which shows the messages of one behaviour.
//!
//! Messages and syncs take next to no time. Heartbeats and probes are left out, as is any line that one command
//! has already shown. `UPDATE_GOLDENFILES=1` writes the outputs anew: read them before you keep them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::time::Duration;

use baton_log::disk::MemoryDisk;
use baton_log::{
    Cell, Effect, Message, Operation, Options, Register, Replica, Reported, Request, Save, State,
    Store, Ticket, Trust, Version,
};
use baton_model::{BootId, CopyId, Epoch, Now, Override, OverrideId, OverrideKind, Owner, Roster};
use goldenscript::{Argument, Command, Context, Runner};

const REGISTERS: [&str; 2] = ["x", "y"];

#[test]
fn every_script_shows_what_it_did() {
    for script in std::fs::read_dir("tests/scripts").unwrap() {
        goldenscript::run(&mut Line::default(), script.unwrap().path()).unwrap();
    }
}

#[derive(Default)]
struct Line {
    now: Now,
    hosts: Vec<Host>,
    lives: u64,
    cuts: BTreeSet<(usize, usize)>,
    /// Links that keep their messages until they are mended.
    clogs: BTreeMap<(usize, usize), Vec<Message>>,
    network: VecDeque<(usize, usize, Message)>,
    last_ticket: Option<(usize, Ticket)>,
    output: Vec<String>,
}

#[derive(Default)]
struct Host {
    process: Option<(Replica, Store<MemoryDisk>)>,
    /// While it is down.
    disk: MemoryDisk,
    image: MemoryDisk,
    is_hung: bool,
    save: Option<Save>,
}

fn name(copy: usize) -> char {
    char::from(b'a' + copy as u8)
}

fn owner(copy: usize) -> Owner {
    Owner::named("line", &name(copy).to_string(), None)
}

impl Runner for Line {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let (mut words, mut keys) = (Vec::new(), BTreeMap::new());
        for argument in &command.args {
            match argument {
                Argument::Positional(word) => words.push(word.as_str()),
                Argument::KeyValue(key, value) => drop(keys.insert(key.as_str(), value.as_str())),
                _ => return Err("an argument is a word, or a key and a value".into()),
            }
        }
        let copy = |nth: usize| usize::from(words[nth].as_bytes()[0] - b'a');
        let now = self.now;
        match command.name.as_str() {
            "line" => self.found(words[0].parse()?),
            "wait" => self.wait(words[0].parse()?),
            "status" => {
                for copy in 0..self.hosts.len() {
                    self.show(copy);
                }
            }
            "write" => self.write(copy(0), &keys)?,
            "hang_up" => {
                if let Some(it) = self.last_ticket {
                    self.replica(it.0).handle_hang_up(it.1);
                }
            }
            "survey" => self.replica(copy(0)).survey(now),
            "reseed" => self.replica(copy(0)).relax(now, Trust::Reseed(words[1].parse()?)),
            "kill" => {
                for nth in 0..words.len() {
                    self.kill(copy(nth));
                }
            }
            "start" => {
                for nth in 0..words.len() {
                    self.start(copy(nth), keys.get("disk").copied());
                }
            }
            "take_image" => {
                self.hosts[copy(0)].image =
                    self.hosts[copy(0)].process.as_mut().ok_or("down")?.1.disk_mut().clone()
            }
            "hang_disk" => {
                for nth in 0..words.len() {
                    self.hosts[copy(nth)].is_hung = true;
                }
            }
            "cut" => self.cuts.extend((1..words.len()).map(|nth| (copy(0), copy(nth)))),
            "clog" => {
                self.clogs.extend((1..words.len()).map(|nth| ((copy(0), copy(nth)), Vec::new())))
            }
            "mend" => self.mend(),
            other => return Err(format!("there is no command {other}").into()),
        }
        self.settle();
        let mut shown = BTreeSet::new();
        Ok(self
            .output
            .drain(..)
            .filter(|it| shown.insert(it.clone()))
            .map(|it| it + "\n")
            .collect())
    }
}

impl Line {
    fn roster(&self) -> Roster {
        Roster::of(self.hosts.len() as u8, 0)
    }

    fn replica(&mut self, copy: usize) -> &mut Replica {
        &mut self.hosts[copy].process.as_mut().expect("it runs").0
    }

    /// Gives the line new disks. Nothing is started.
    fn found(&mut self, copies: usize) {
        self.hosts.resize_with(copies, Host::default);
        let first =
            State::first(self.roster(), REGISTERS.map(|name| (name.into(), Cell::default())));
        for (copy, host) in self.hosts.iter_mut().enumerate() {
            Store::init(&mut host.disk, &owner(copy), first.clone()).unwrap();
        }
    }

    fn start(&mut self, copy: usize, disk: Option<&str>) {
        let (roster, host) = (self.roster(), &mut self.hosts[copy]);
        let disk = match disk {
            Some("empty") => MemoryDisk::default(),
            Some(_) => host.image.clone(),
            None => host.disk.clone(),
        };
        let (store, recovered) = Store::open(disk, owner(copy), roster).unwrap();
        let options = Options { roster, removes_after: Some(Duration::from_secs(30)) };
        self.lives += 1;
        host.process = Some((
            Replica::new(options, CopyId(copy as u8), BootId(self.lives), recovered, self.now),
            store,
        ));
    }

    fn kill(&mut self, copy: usize) {
        let host = &mut self.hosts[copy];
        (host.disk, host.save) = (host.process.take().expect("it runs").1.disk_mut().clone(), None);
    }

    fn mend(&mut self) {
        self.cuts.clear();
        for host in self.hosts.iter_mut() {
            host.is_hung = false;
        }
        for ((from, to), messages) in std::mem::take(&mut self.clogs) {
            self.network.extend(messages.into_iter().map(|message| (from, to, message)));
        }
    }

    /// `x=1 y=2`, and perhaps `key=K`, `if_unwritten=x`, `times=N` to make it large, or `token=N` for a survivor.
    fn write(&mut self, copy: usize, keys: &BTreeMap<&str, &str>) -> Result<(), Box<dyn Error>> {
        let (now, replica) = (self.now, self.replica(copy));
        let register =
            |name: &str| Register(REGISTERS.iter().position(|&it| it == name).unwrap() as u32);
        let values = REGISTERS
            .iter()
            .filter_map(|name| Some((register(name), keys.get(name)?.parse().unwrap())));
        let values =
            values.collect::<Vec<_>>().repeat(keys.get("times").map_or(Ok(1), |it| it.parse())?);
        let conditions = keys.get("if_unwritten").map(|name| (register(name), Version::INITIAL));
        if let Some(token) = keys.get("token") {
            let id = OverrideId { epoch: Epoch(token.parse()?), count: 1 };
            let (base, kind) = (replica.status().tip.into(), OverrideKind::Setting);
            let reported = |(Register(at), value)| {
                Reported::new(REGISTERS[at as usize].into(), Override { id, value, base, kind })
            };
            replica.keep(now, token.parse()?, values.into_iter().map(reported).collect(), None);
            return Ok(());
        }
        let operation = Operation::Write { values, conditions: conditions.into_iter().collect() };
        let request = Request::named(keys.get("key").map(|&it| it.into()), operation);
        match replica.submit(now, request, now.local + Duration::from_secs(2)) {
            Ok(ticket) => self.last_ticket = Some((copy, ticket)),
            Err(error) => self.output.push(format!("{} refuses: {error}", name(copy))),
        }
        Ok(())
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            for (replica, _) in self.hosts.iter_mut().filter_map(|it| it.process.as_mut()) {
                if replica.deadline() <= self.now.local {
                    replica.handle_timeout(self.now);
                }
            }
            self.settle();
        }
    }

    /// Delivers every message, and ends every sync that can end, until there are none.
    fn settle(&mut self) {
        loop {
            for copy in 0..self.hosts.len() {
                self.poll(copy);
            }
            self.now = self.now + Duration::from_micros(1);
            if let Some((from, to, message)) = self.network.pop_front() {
                if let Some((replica, _)) = &mut self.hosts[to].process {
                    replica.handle_message(self.now, CopyId(from as u8), message);
                }
            } else if let Some(host) =
                self.hosts.iter_mut().find(|it| it.save.is_some() && !it.is_hung)
            {
                let (replica, store) = host.process.as_mut().expect("it runs");
                replica.handle_saved(
                    self.now,
                    store.save(&host.save.take().expect("it is in flight")),
                );
            } else {
                return;
            }
        }
    }

    fn poll(&mut self, copy: usize) {
        while let Some(effect) = self.hosts[copy].process.as_mut().and_then(|it| it.0.poll_effect())
        {
            let what = match effect {
                Effect::Send(to, message) | Effect::Carry(to, _, message) => {
                    self.send((copy, to.index()), message);
                    continue;
                }
                Effect::Save(save) => {
                    self.hosts[copy].save = Some(save);
                    continue;
                }
                Effect::Applied(change) if change.lost.is_empty() => {
                    format!("applies {}", change.position)
                }
                Effect::Applied(change) => {
                    format!("applies {}, which loses {:?}", change.position, change.lost)
                }
                Effect::Answer(_, Ok(verdict)) => {
                    let what = verdict.refusal.map_or("saved".into(), |it| format!("{it:?}"));
                    format!(
                        "answers: {what} at {}{}",
                        verdict.position,
                        if verdict.is_repeat { ", a repeat" } else { "" }
                    )
                }
                Effect::Answer(_, Err(error)) => format!("answers: {error}"),
                Effect::Event(baton_log::Event::Opened(view)) => format!("opens {view}"),
                Effect::Event(baton_log::Event::Ended(view)) => format!("ends {view}"),
                Effect::Event(event) => format!("reports {event:?}"),
                Effect::Replaced => "takes a snapshot".into(),
                Effect::Level(_) => "has every saved write".into(),
            };
            self.output.push(format!("{} {what}", name(copy)));
        }
    }

    fn send(&mut self, (from, to): (usize, usize), message: Message) {
        let (text, is_cut) = (message.to_string(), self.cuts.contains(&(from, to)));
        if !text.contains("Ping") && self.hosts[to].process.is_some() {
            let arrow = if is_cut || self.clogs.contains_key(&(from, to)) { '↛' } else { '→' };
            self.output.push(format!("{} {arrow} {}  {text}", name(from), name(to)));
        }
        match self.clogs.get_mut(&(from, to)) {
            Some(clog) => clog.push(message),
            None if is_cut => {}
            None => self.network.push_back((from, to, message)),
        }
    }

    fn show(&mut self, copy: usize) {
        let Some((replica, _)) = &self.hosts[copy].process else { return };
        let (status, state) = (replica.status(), replica.state());
        let values = REGISTERS
            .iter()
            .filter_map(|name| Some(format!(" {name}={}", state.at(state.register(name)?).value)));
        self.output.push(format!(
            "{} {} leader={} joined={} tip={} committed={} in_sync={}{}",
            name(copy),
            if status.is_serving { "serving" } else { "waiting" },
            status.leader.map_or('-', |it| name(it.index())),
            status.joined,
            status.tip,
            status.committed,
            status.in_sync.new.iter().map(|it| name(it.index())).collect::<String>(),
            values.collect::<String>(),
        ));
    }
}
