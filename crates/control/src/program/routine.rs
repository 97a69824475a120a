//! Some Structured Text, joined to the line. Programs and phases each run one.

use baton_logic::{External, Moment, Run};
use baton_model::{Binding, Stop};

use super::{Kind, Link, Memory, Order};
use crate::layout::Layout;
use crate::scan::Scan;

#[derive(Debug)]
pub struct Routine {
    pub memory: Memory,
    /// By its externals.
    pub links: Box<[Link]>,
    /// By its externals: the range of its type, if its point can go beyond that.
    ranges: Box<[Option<(f64, f64)>]>,
    pub budget: u32,
}

/// What a scan has assigned to each external.
pub type Assigned = Vec<Option<f64>>;

/// A scan that has finished, and has had no effect yet.
pub struct Finished<'a> {
    pub run: Run<'a>,
    pub assigned: Assigned,
}

impl Routine {
    pub fn new(layout: &mut Layout<'_>, memory: Memory, bindings: &[Binding], budget: u32) -> Self {
        let externals = memory.code.externals().iter().zip(bindings);
        let range = |(external, binding): (&External, &Binding)| {
            external.narrower_than(layout.line.catalog.span(binding.point()?))
        };
        let ranges = externals.clone().map(range).collect();
        let links = externals.map(|(it, &binding)| Link::new(layout, it, binding)).collect();
        Self { memory, links, ranges, budget }
    }

    /// Each with its position among the externals.
    pub fn orders(&self) -> impl Iterator<Item = (usize, Order)> {
        self.links.iter().enumerate().filter_map(|(at, it)| Some((at, it.order()?)))
    }

    /// The positions of the externals that it needs, and that are bad. A valve that is out of reach doses nothing, whatever is assigned to it.
    pub fn lacking(&self, scan: &Scan<'_>) -> impl Iterator<Item = usize> {
        (0..self.links.len()).filter(|&position| {
            let external = &self.memory.code.externals()[position];
            let is_needed = (external.is_read || external.is_assigned) && !external.is_guarded;
            let (_, is_good) = self.read(scan, position);
            is_needed && !is_good
        })
    }

    /// An external's value, and whether that is good. One that its type cannot hold is not.
    pub fn read(&self, scan: &Scan<'_>, position: usize) -> (f64, bool) {
        let scalar = self.memory.code.externals()[position].scalar;
        let (value, is_good) = self.links[position].read(scan, scalar);
        match self.ranges[position] {
            Some((least, greatest)) if !(least..=greatest).contains(&value.round()) => (0.0, false),
            _ => (value, is_good),
        }
    }

    /// Runs it from these variables. Call this only if it [lacks](Self::lacking) nothing.
    pub fn run(&self, scan: &Scan<'_>, kept: &[u64], moment: Moment) -> Result<Finished<'_>, Stop> {
        self.run_on(kept, moment, |position| self.read(scan, position))
    }

    /// The same, with the externals as this gives them.
    pub fn run_on(
        &self,
        kept: &[u64],
        moment: Moment,
        read: impl Fn(usize) -> (f64, bool),
    ) -> Result<Finished<'_>, Stop> {
        let mut run = self.memory.code.begin(kept);
        for (position, external) in self.memory.code.externals().iter().enumerate() {
            let (value, is_good) = read(position);
            run.set(external, value, is_good);
        }
        run.scan(moment, self.budget).map_err(Stop::Fault)?;
        let assigned =
            self.externals().map(|(it, link)| Some(link.value_of(it.scalar, run.assigned(it)?)));
        Ok(Finished { assigned: assigned.collect(), run })
    }

    /// Keeps the variables as a scan has left them.
    pub fn remember(&self, scan: &mut Scan<'_>, run: &Run<'_>) {
        self.memory.store(&mut scan.next.state, &run.kept());
    }

    /// Carries out what it has assigned. `may_start` is as in [`Order::give`].
    pub fn carry_out(
        &self,
        scan: &mut Scan<'_>,
        assigned: &Assigned,
        may_start: impl Fn(Kind) -> bool,
    ) {
        // A loop takes no output until it is in manual, so a change of mode gives that anew.
        for (at, mode) in self.orders().filter(|it| it.1.kind == Kind::Mode) {
            if mode.is_new(scan, assigned[at]) && assigned[at] != Some(scan.setting(mode.slot)) {
                let manual = self
                    .orders()
                    .filter(|(_, it)| (it.kind, it.output) == (Kind::Manual, mode.output));
                for (_, it) in manual {
                    scan.set(it.last, None);
                }
            }
        }
        for (link, &value) in self.links.iter().zip(assigned) {
            link.write(scan, value, link.order().is_none_or(|it| may_start(it.kind)));
        }
    }

    fn externals(&self) -> impl Iterator<Item = (&External, Link)> {
        self.memory.code.externals().iter().zip(self.links.iter().copied())
    }
}
