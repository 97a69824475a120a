//! Some Structured Text, joined to the line. Programs and phases each run one.

use baton_logic::{Moment, Scalar};
use baton_model::{Binding, Stop};

use super::{Link, Memory};
use crate::layout::Layout;
use crate::scan::Scan;

#[derive(Debug)]
pub struct Routine {
    pub memory: Memory,
    /// By its externals.
    pub links: Box<[Link]>,
    budget: u32,
}

impl Routine {
    pub fn new(layout: &mut Layout<'_>, memory: Memory, bindings: &[Binding], budget: u32) -> Self {
        let externals = memory.code.externals().iter().zip(bindings);
        let links = externals.map(|(it, &binding)| Link::new(layout, it, binding)).collect();
        Self { memory, links, budget }
    }

    /// Nothing that it does takes effect until it has finished. `carry_out` then gets what it has assigned to each external.
    pub fn scan(
        &self,
        scan: &mut Scan<'_>,
        moment: Moment,
        mut carry_out: impl FnMut(&mut Scan<'_>, Link, Scalar, Option<f64>),
    ) -> Result<(), Stop> {
        let (code, mut kept) = (&self.memory.code, self.memory.load(&scan.next.state));
        let mut run = code.begin(&kept);
        for ((external, link), position) in code.externals().iter().zip(&self.links).zip(0..) {
            let (value, is_good) = link.read(scan, external.scalar);
            // A valve that is out of reach doses nothing, whatever is assigned to it.
            if !is_good && (external.is_read || external.is_assigned) && !external.is_guarded {
                return Err(Stop::BadInput(position));
            }
            run.set(external, value, is_good);
        }
        run.scan(moment, self.budget).map_err(Stop::Fault)?;
        run.keep(&mut kept);
        self.memory.store(&mut scan.next.state, &kept);
        for (external, &link) in code.externals().iter().zip(&self.links) {
            carry_out(scan, link, external.scalar, run.assigned(external));
        }
        Ok(())
    }
}
