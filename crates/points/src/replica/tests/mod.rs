//! Three replicas on a perfect network, for what the simulator cannot place or see: single messages, saves and notices.

mod gathering;
mod overriding;
mod reading;
mod recording;
mod repeats;
mod slow_disks;
mod starting;
mod streams;
mod surviving;
mod tables;
mod writing;

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, NodeId, Now, OverrideId, PointId};

use crate::message::{Message, Part};
use crate::*;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const G1: GatewayId = GatewayId(0);
const POINT: PointId = PointId(0);
const OTHER: PointId = PointId(1);

struct Trio {
    line: Arc<Line>,
    now: Now,
    copies: Vec<Member>,
    lives: u64,
    /// That of the last write that control has taken.
    last_id: OverrideId,
}

struct Member {
    replica: Replica,
    store: Store<MemoryDisk>,
    /// What it would send or receive is kept in its recipient's `missed`.
    is_cut_off: bool,
    missed: Vec<(NodeId, Message)>,
    /// Whether its control takes each write at once, while it is the survivor.
    has_control: bool,
    disk: Health,
    saving: Option<Effect>,
    /// All else that it has done.
    done: Vec<Effect>,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Sound,
    Hung,
    Full,
}

impl Trio {
    fn serving() -> Self {
        Self::on(baton_model::example(3), |disk, line, copy| Store::init(disk, line, copy).unwrap())
    }

    fn on(line: Line, init: impl Fn(&mut MemoryDisk, &Line, CopyId)) -> Self {
        let mut trio = Self {
            line: line.into(),
            now: Now::default(),
            copies: Vec::new(),
            lives: 0,
            last_id: OverrideId::start_of(Epoch(1)),
        };
        for at in [A, B, C] {
            let mut disk = MemoryDisk::default();
            init(&mut disk, &trio.line, CopyId(at as u8));
            let member = trio.start(at, disk);
            trio.copies.push(member);
        }
        trio.run(5_000);
        trio
    }

    fn start(&mut self, at: usize, disk: MemoryDisk) -> Member {
        let (store, found) = Store::open(disk, &self.line, CopyId(at as u8)).unwrap();
        self.lives += 1;
        Member {
            replica: Replica::new(
                self.line.clone(),
                CopyId(at as u8),
                BootId(self.lives),
                found,
                self.now,
            ),
            store,
            is_cut_off: self.copies.get(at).is_some_and(|it| it.is_cut_off),
            missed: Vec::new(),
            has_control: true,
            disk: Health::Sound,
            saving: None,
            done: Vec::new(),
        }
    }

    fn restart(&mut self, at: usize) {
        let disk = mem::take(self.copies[at].store.disk_mut());
        self.copies[at] = self.start(at, disk);
    }

    fn run(&mut self, millis: usize) {
        for at in [A, B, C].into_iter().cycle().take(millis) {
            self.step(at);
        }
    }

    /// Lets a millisecond pass, and one copy do all that it has to.
    fn step(&mut self, at: usize) {
        self.now = self.now + Duration::from_millis(1);
        self.copies[at].replica.handle_timeout(self.now);
        if let Some(save) = self.copies[at].saving.take() {
            self.perform(at, save);
        }
        while let Some(effect) = self.copies[at].replica.poll_effect() {
            self.perform(at, effect);
        }
    }

    fn perform(&mut self, at: usize, effect: Effect) {
        let (copy, from) = (&mut self.copies[at], CopyId(at as u8).into());
        match (effect, copy.disk) {
            (Effect::Send { to: NodeId::Copy(to), message }, _) => {
                let (is_cut_off, to) = (copy.is_cut_off, &mut self.copies[to.index()]);
                match is_cut_off || to.is_cut_off {
                    true => to.missed.push((from, message)),
                    false => to.replica.handle_message(self.now, from, message),
                }
            }
            (save @ Effect::Save { .. }, Health::Hung) => copy.saving = Some(save),
            (Effect::Save { .. }, Health::Full) => {
                copy.replica.handle_saved(self.now, Err(io::ErrorKind::StorageFull.into()));
            }
            (Effect::Save { save, then_send }, Health::Sound) => {
                copy.replica.handle_saved(self.now, copy.store.save(&save));
                if let Some((to, message)) = then_send {
                    self.perform(at, Effect::Send { to, message });
                }
            }
            (Effect::Notice(Notice::Direct(all)), _)
                if copy.replica.cx.is_surviving() && copy.has_control =>
            {
                for DirectWrite { asked, .. } in all {
                    self.last_id.count += 1;
                    let (id, base) = (self.last_id, copy.replica.cx.log.last_in_doubt().into());
                    copy.replica.handle_request(self.now, Request::Taken { asked, id, base });
                }
            }
            (other, _) => copy.done.push(other),
        }
    }

    fn begin(&mut self, at: usize, write: impl Into<Write>) -> Result<Ticket, Error> {
        self.copies[at].replica.handle_write(self.now, write, &[])
    }

    fn answer(&self, at: usize, ticket: Ticket) -> Option<Result<Written, Error>> {
        self.copies[at].done.iter().find_map(|it| match *it {
            Effect::Written(of, answer) if of == ticket => Some(answer),
            _ => None,
        })
    }

    fn write(&mut self, at: usize, write: impl Into<Write>) -> Result<Written, Error> {
        let ticket = self.begin(at, write)?;
        let answer = (0..700).find_map(|_| {
            self.run(3);
            self.answer(at, ticket)
        });
        answer.expect("every write is answered in 2 s")
    }

    fn save(&mut self, at: usize, value: f64) {
        assert_eq!(self.write(at, vec![(POINT, value)]).map(|it| it.saved), Ok(true));
    }

    fn read(&self, at: usize, point: PointId) -> Reading {
        self.copies[at].replica.read(self.now, &[point]).unwrap()[0]
    }

    fn status(&self, at: usize) -> Status {
        self.copies[at].replica.status(self.now)
    }

    /// The leader, and then the other two.
    fn roles(&self) -> [usize; 3] {
        [0, 1, 2].map(|it| (self.status(A).leader.unwrap().index() + it) % 3)
    }

    fn request(&mut self, at: usize, request: Request) {
        self.copies[at].replica.handle_request(self.now, request);
    }

    fn hear(&mut self, at: usize, from: GatewayId, part: Part) {
        let (replica, revision) = (&mut self.copies[at].replica, self.line.revision);
        let (to, parts) = (Some(replica.cx.boot), vec![part]);
        let message = Message { from: BootId(0), to, revision, parts, is_quiet: false };
        replica.handle_message(self.now, from.into(), message);
    }

    /// A gateway vouches that no log has come further than this.
    fn vouch(&mut self, at: usize, position: Position) {
        let (positions, landmarks) = (vec![position; 3], Landmarks::default());
        self.hear(at, G1, Part::Remembered { positions, vouches: true, landmarks });
    }

    /// What a copy says to a gateway in the next so many milliseconds.
    fn told(&mut self, at: usize, gateway: GatewayId, millis: usize) -> Vec<Part> {
        self.copies[at].done.clear();
        self.run(millis);
        let parts = self.copies[at].done.drain(..).flat_map(|it| match it {
            Effect::Send { to, message } if to == gateway.into() => message.parts,
            _ => Vec::new(),
        });
        parts.collect()
    }

    fn has_reported(&self, at: usize, event: Event) -> bool {
        self.copies[at].done.iter().any(|it| matches!(it, Effect::Event(it) if *it == event))
    }

    fn notices(&self, at: usize) -> impl Iterator<Item = &Notice> {
        self.copies[at]
            .done
            .iter()
            .filter_map(|it| if let Effect::Notice(it) = it { Some(it) } else { None })
    }
}
