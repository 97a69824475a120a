//! Clients that write, read and retry doses at any copy, up or not.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{CopyId, GatewayId, PointId};

use super::dice::Dice;
use crate::agenda::Agenda;
use crate::{World, ms};

pub(super) struct Clients {
    dice: Dice,
    agenda: Agenda<Request>,
    copies: Vec<CopyId>,
    points: Vec<PointId>,
    /// The longest pauses between requests. A lost write shows only if it is not soon overwritten.
    write_pause: Duration,
    read_pause: Duration,
    dose_pause: Duration,
    doses: u32,
}

enum Request {
    Write,
    Read,
    NewDose,
    Dose(GatewayId, u32),
}

impl Clients {
    pub fn new(world: &World, mut dice: Dice) -> Self {
        let mut agenda = Agenda::new();
        for request in [Request::Write, Request::Read, Request::NewDose] {
            agenda.push(world.now() + dice.up_to(ms(2_000)), request);
        }
        let write_pause = ms(dice.pick(&[60, 300, 300, 1_500]));
        Self {
            agenda,
            copies: world.line.roster().copy_ids().collect(),
            points: world.writable_points(),
            write_pause: if world.setup.is_busy { ms(40) } else { write_pause },
            read_pause: ms(dice.pick(&[100, 400])),
            dose_pause: ms(dice.pick(&[600, 2_000, 20_000])),
            doses: 0,
            dice,
        }
    }

    pub fn busiest(world: &World, dice: Dice) -> Self {
        Self { write_pause: ms(60), dose_pause: ms(600), ..Self::new(world, dice) }
    }

    pub fn next_time(&self) -> Time {
        self.agenda.next_time()
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((now, request)) = self.agenda.pop(world.now()) {
            let copy = self.dice.pick(&self.copies);
            let pause = match request {
                Request::Write => {
                    world.write(copy, &self.batch());
                    self.write_pause
                }
                Request::Read => {
                    world.read(copy);
                    self.read_pause
                }
                Request::NewDose => {
                    self.plan_dose(world);
                    self.dose_pause
                }
                Request::Dose(gateway, number) => {
                    world.dose(copy, gateway, number);
                    continue;
                }
            };
            self.agenda.push(now + self.dice.up_to(pause), request);
        }
    }

    fn batch(&mut self) -> Vec<PointId> {
        if self.dice.one_in(30) {
            return self.points.clone();
        }
        // The hand stations come first, and the points after them are the ones that get read.
        let size = self.dice.pick(&[1, 1, 1, 2, 3]);
        self.dice.some(&self.points[..self.points.len().min(28)], size)
    }

    /// Impatient clients: some retries come before the first answer could, and some long after.
    fn plan_dose(&mut self, world: &World) {
        let gateway = GatewayId(self.dice.between(0, world.tanks.len() as i32 - 1) as u8);
        self.doses += 1;
        let mut time = world.now();
        for _ in 0..self.dice.between(1, 6) {
            self.agenda.push(time, Request::Dose(gateway, self.doses));
            let longest = self.dice.pick(&[ms(1), ms(100), ms(3_000), ms(3_000)]);
            time = time + self.dice.up_to(longest);
        }
    }
}
