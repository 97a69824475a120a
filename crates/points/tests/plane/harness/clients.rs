//! What clients, and the side that drives, do to a copy.

use std::time::Duration;

use baton_model::*;
use baton_points::*;

use super::{Plane, ms};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Write(Result<Written, Error>),
    Action(Result<Option<Outcome>, Error>),
}

impl Plane {
    /// The `nth` of the written points that take any value from 0 to 100.
    pub fn recipe(&self, nth: u32) -> PointId {
        let name = format!("T{}-RCP{:04}", nth % 2 + 1, nth / 2 + 1);
        self.line.catalog.find(&name).unwrap_or_else(|| panic!("no {name}"))
    }

    pub fn sensor(&self, gateway: GatewayId) -> PointId {
        PointId(self.line.gateways[gateway.index()].sensors.start)
    }

    pub fn computed(&self) -> PointId {
        PointId(self.line.catalog.range_of(PointKind::Computed).start)
    }

    /// Begins to write one value, which no other write of the story uses, to some points.
    pub fn begin_write(
        &mut self,
        copy: CopyId,
        points: &[PointId],
        value: f64,
    ) -> Result<Ticket, Error> {
        let now = self.now;
        let ticket =
            self.replica(copy).handle_write(now, points.iter().map(|&p| (p, value)).collect())?;
        self.promises.write_begun(now, copy, ticket, points, value);
        self.drain(copy);
        Ok(ticket)
    }

    pub fn write(
        &mut self,
        copy: CopyId,
        points: &[PointId],
        value: f64,
    ) -> Result<Written, Error> {
        let ticket = self.begin_write(copy, points, value)?;
        let Answer::Write(answer) = self.await_answer(copy, ticket) else { panic!("not a write") };
        answer
    }

    /// Writes the first recipe point, and expects it to be saved.
    pub fn save(&mut self, copy: CopyId, value: f64) -> Version {
        let written = self.write(copy, &[self.recipe(0)], value).unwrap();
        assert!(written.saved);
        written.version
    }

    /// Begins a dose at the actuator behind a gateway, with a stamp of its own.
    pub fn begin_action(
        &mut self,
        copy: CopyId,
        id: &str,
        gateway: GatewayId,
        is_heard: bool,
    ) -> Result<Ticket, Error> {
        let actuator = self.line.actuator_named(&format!("T{}-DP1", gateway.0 + 1)).unwrap();
        let (now, id) = (self.now, ActionId(id.into()));
        let stamp = is_heard.then(|| Stamp::new(BootId(self.rng.u64(..)), now.local));
        let ticket = self.replica(copy).handle_action(now, id, actuator, 50.0, ms(500), stamp)?;
        self.drain(copy);
        Ok(ticket)
    }

    pub fn act(
        &mut self,
        copy: CopyId,
        id: &str,
        gateway: GatewayId,
        is_heard: bool,
    ) -> Result<Option<Outcome>, Error> {
        let ticket = self.begin_action(copy, id, gateway, is_heard)?;
        let Answer::Action(answer) = self.await_answer(copy, ticket) else {
            panic!("not an action")
        };
        answer
    }

    pub fn await_answer(&mut self, copy: CopyId, ticket: Ticket) -> Answer {
        self.run_until(ms(2_000), |plane| plane.answer_to(copy, ticket).is_some());
        self.answer_to(copy, ticket).expect("an answer comes within 2 s")
    }

    pub fn answer_to(&self, copy: CopyId, ticket: Ticket) -> Option<Answer> {
        self.answers.get(&(copy, ticket)).copied()
    }

    pub fn request(&mut self, copy: CopyId, request: Request) {
        let now = self.now;
        self.promises.requested(copy, &request);
        self.replica(copy).handle_request(now, request);
        self.drain(copy);
    }

    pub fn survive(&mut self, copy: CopyId, reseed: bool) {
        self.request(copy, Request::Survive { epoch: Epoch::of_token(1, copy), reseed });
    }

    /// For a story that goes beyond what the promises cover.
    pub fn forgive_old_disk(&mut self) {
        self.promises.may_lose_writes = true;
    }

    pub fn read(&mut self, copy: CopyId, point: PointId) -> Result<Reading, Error> {
        self.wake(copy);
        let now = self.now;
        Ok(self.replica(copy).read(now, &[point])?[0])
    }

    /// The value and quality of the first recipe point.
    pub fn shown(&mut self, copy: CopyId) -> (f64, Quality) {
        let reading = self.read(copy, self.recipe(0)).unwrap();
        (reading.value.unwrap(), reading.quality)
    }

    /// The last setting of the first recipe point.
    pub fn setting(&self, copy: CopyId) -> Option<f64> {
        self.hosts[copy.index()].notices.iter().rev().find_map(|notice| match notice {
            Notice::Settings(values) => values.iter().rfind(|v| v.0 == self.recipe(0)).map(|v| v.1),
            _ => None,
        })
    }

    pub fn status(&mut self, copy: CopyId) -> Status {
        let now = self.now;
        self.replica(copy).status(now)
    }

    pub fn has_reported(&self, copy: CopyId, event: &Event) -> bool {
        self.hosts[copy.index()].events.contains(event)
    }

    /// Runs until a copy has this standing, and says how long that took.
    #[track_caller]
    pub fn expect(&mut self, copy: CopyId, standing: Standing) -> Duration {
        let took = self.run_until(ms(10_000), |plane| plane.status(copy).standing == standing);
        took.unwrap_or_else(|| panic!("{copy:?} is not {standing:?}: {:?}", self.status(copy)))
    }

    #[track_caller]
    pub fn expect_all(&mut self, standing: Standing) {
        for copy in self.copies() {
            self.expect(copy, standing);
        }
    }

    /// Expects a copy to answer nothing for a long while, and says what it waits for.
    #[track_caller]
    pub fn expect_stuck(&mut self, copy: CopyId) -> Waiting {
        let point = self.recipe(0);
        assert_eq!(self.run_until(ms(10_000), |plane| plane.read(copy, point).is_ok()), None);
        self.status(copy).waiting.unwrap()
    }

    /// Whether all running copies show the same version and value of every point.
    pub fn has_converged(&mut self) -> bool {
        self.copies().for_each(|copy| self.wake(copy));
        let (now, ids) = (self.now, self.line.catalog.ids().collect::<Vec<_>>());
        let views =
            self.hosts.iter().filter_map(|host| host.running.as_ref()).map(|(replica, _)| {
                let readings = replica.read(now, &ids).ok()?;
                Some(
                    readings
                        .iter()
                        .map(|reading| (reading.version, reading.value))
                        .collect::<Vec<_>>(),
                )
            });
        views.collect::<Option<Vec<_>>>().is_some_and(|views| views.iter().all(|v| *v == views[0]))
    }
}
