//! Takes datagrams from a TUN device and hands them back late, twice or never.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use baton_os::threads;
use nix::poll::{PollFd, PollFlags, poll};

use super::conditions::{Conditions, Link, Traffic, Weather};

/// A worker with datagrams in hand wakes this often, and not once for each.
const TICK: Duration = Duration::from_micros(250);
/// An idle worker wakes this often, to see whether the relay is still wanted.
const IDLE_MS: u16 = 500;
/// A worker that holds this many loses what comes next.
const MOST_HELD: usize = 200_000;
/// Taking in yields to handing back after this many.
const BATCH: usize = 256;

/// The relay. Its workers end when it is dropped.
pub struct Relay(Arc<Mutex<Spell>>);

/// The present conditions, and when they began.
struct Spell {
    weather: Weather,
    began: Instant,
    worst_lateness: Duration,
}

impl Spell {
    fn of(weather: Weather) -> Self {
        Self { weather, began: Instant::now(), worst_lateness: Duration::ZERO }
    }

    fn note_lateness(&mut self, lateness: Duration) {
        self.worst_lateness = self.worst_lateness.max(lateness);
    }
}

impl Relay {
    /// Starts a worker on each queue of the device.
    pub fn start(queues: Vec<File>) -> io::Result<Self> {
        let weather = Weather::new(Conditions::default(), Traffic::default(), 0);
        let spell = Arc::new(Mutex::new(Spell::of(weather)));
        for tun in queues {
            let worker = Worker { tun, held: BinaryHeap::new(), drained: Instant::now() };
            let spell = Arc::downgrade(&spell);
            // However heavy it is, an ordinary thread gives way to each drive thread that it wakes.
            threads::spawn_urgent("relay", Some(1), move || worker.run(&spell))?;
        }
        Ok(Self(spell))
    }

    pub fn set(&self, weather: Weather) {
        *lock(&self.0) = Spell::of(weather);
    }

    pub fn traffic(&self) -> Traffic {
        let spell = lock(&self.0);
        let relay_late_ms = spell.worst_lateness.as_millis() as u64;
        Traffic { relay_late_ms, ..spell.weather.traffic(spell.began.elapsed()) }
    }
}

fn lock(spell: &Mutex<Spell>) -> MutexGuard<'_, Spell> {
    spell.lock().expect("the weather does not panic")
}

struct Worker {
    tun: File,
    held: BinaryHeap<Reverse<(Instant, Vec<u8>)>>,
    /// When we last found the device empty, or woke to find it not.
    drained: Instant,
}

impl Worker {
    fn run(mut self, spell: &Weak<Mutex<Spell>>) {
        while let Some(spell) = spell.upgrade() {
            let taken = self.take_in(&spell);
            self.hand_back(&spell);
            drop(spell);
            if taken == 0 && self.held.is_empty() {
                // An interrupted wait only makes the next look earlier.
                _ = poll(&mut [PollFd::new(self.tun.as_fd(), PollFlags::POLLIN)], IDLE_MS);
                self.drained = Instant::now();
            } else if taken < BATCH {
                thread::sleep(TICK);
            }
        }
    }

    fn take_in(&mut self, spell: &Mutex<Spell>) -> usize {
        let mut buffer = [0; 2048];
        for taken in 0..BATCH {
            let Ok(length) = self.tun.read(&mut buffer) else {
                self.drained = Instant::now();
                return taken;
            };
            let packet = &buffer[..length];
            let Some(link) = link_of(packet) else { continue };
            let mut spell = lock(spell);
            let now = Instant::now();
            let since = now - spell.began;
            spell.note_lateness(now - self.drained);
            let delays = spell.weather.fate(since, link, length);
            drop(spell);
            for delay in delays.into_iter().flatten() {
                if self.held.len() < MOST_HELD {
                    self.held.push(Reverse((now + delay, packet.to_vec())));
                }
            }
        }
        BATCH
    }

    fn hand_back(&mut self, spell: &Mutex<Spell>) {
        let now = Instant::now();
        if let Some(Reverse((due, _))) = self.held.peek() {
            lock(spell).note_lateness(now.saturating_duration_since(*due));
        }
        while let Some(Reverse((_, packet))) = self.held.peek().filter(|next| next.0.0 <= now) {
            // What the kernel will not take is lost, as on any network.
            _ = self.tun.write(packet);
            self.held.pop();
        }
    }
}

/// The addresses of an IPv4 packet. The kernel also sends IPv6 chatter to every new device.
fn link_of(packet: &[u8]) -> Option<Link> {
    let header = packet.first_chunk::<20>().filter(|header| header[0] >> 4 == 4)?;
    let [.., a, b, c, d, e, f, g, h] = *header;
    Some((Ipv4Addr::new(a, b, c, d), Ipv4Addr::new(e, f, g, h)))
}
