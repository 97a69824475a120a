//! A plant's machines, put together from what the copies of its lines say.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::client::{Job, MachineLoss, MachineStatus, State, Status};
use crate::manifest::Process;
use crate::survey::LineSurvey;

/// One machine, over all lines.
#[derive(Debug, Default, Serialize)]
pub struct MachineSurvey {
    /// How many copies and gateways it has.
    pub nodes: usize,
    /// How many of them are not heard.
    pub silent: usize,
    /// How many are drained.
    pub drained: usize,
    /// How many lines it drives.
    pub holders: usize,
    /// How many logs it leads.
    pub leaders: usize,
    /// How many pairs it writes for.
    pub writers: usize,
    /// The lines that its loss would cost something, by what.
    pub loss: BTreeMap<MachineLoss, Vec<String>>,
}

/// Every machine of these lines, by name.
pub fn machines(lines: &[LineSurvey]) -> BTreeMap<String, MachineSurvey> {
    let mut all = BTreeMap::<_, MachineSurvey>::new();
    for line in lines {
        for it in agreed(&Vec::from_iter(line.copies.iter().flat_map(|copy| &copy.status))) {
            let count = |job| it.work.iter().filter(|work| work.does == job).count();
            let sum = all.entry(it.name.clone()).or_default();
            sum.nodes += it.nodes.len();
            sum.silent += it.silent.len();
            sum.drained += it.drained.len();
            sum.holders += count(Job::Holds);
            sum.leaders += count(Job::Leads);
            sum.writers += count(Job::Writes);
            if it.loss != MachineLoss::Nothing {
                sum.loss.entry(it.loss).or_default().push(line.line.clone());
            }
        }
    }
    all
}

/// The nodes on the machine of this name, whatever their own lines call it. Lines that share an address share its machine,
/// unless a line gives that address two names: it then stands in for several machines.
pub fn nodes_on<'a>(machine: &str, nodes: &[&'a Process]) -> Vec<&'a Process> {
    let is_one_machine = |address| {
        let named = nodes.iter().filter(|it| it.address == address && it.host.is_some());
        let names = BTreeSet::from_iter(named.clone().map(|it| (&it.line, &it.host)));
        names.len() == BTreeSet::from_iter(named.map(|it| &it.line)).len()
    };
    let is_beside = |one: &Process, other: &Process| {
        one.address == other.address
            && (one.host.is_none() || other.host.is_none() || is_one_machine(one.address))
    };
    let mut names = BTreeSet::from([machine.to_owned()]);
    loop {
        let named =
            Vec::from_iter(nodes.iter().copied().filter(|it| names.contains(&it.machine())));
        let known = names.len();
        let beside = nodes.iter().filter(|it| named.iter().any(|one| is_beside(one, it)));
        names.extend(beside.map(|it| it.machine()));
        if names.len() == known {
            return named;
        }
    }
}

/// One line's machines, as its best informed copy sees them. The cost of a loss is the worst that any copy
/// foresees which would have to carry on, since only that one knows of its own links and disk.
pub(crate) fn agreed(statuses: &[&Status]) -> Vec<MachineStatus> {
    let holds = |status: &Status| status.holder.as_ref() == Some(&status.copy);
    let best =
        statuses.iter().max_by_key(|it| (it.state != State::CatchingUp, it.epoch, holds(it)));
    let mut machines = best.map(|it| it.machines.clone()).unwrap_or_default();
    let informed = statuses.iter().filter(|it| it.state == State::Serving && it.holder.is_some());
    for machine in &mut machines {
        let elsewhere = informed.clone().filter(|it| !machine.nodes.contains(&it.copy));
        let is_holders = best.is_some_and(|it| holds(it) && machine.nodes.contains(&it.copy));
        let unshared =
            if is_holders && machine.loss < MachineLoss::StopsActuators { best } else { None };
        if let Some(gateway) = unshared.and_then(|it| heard_by_none(it, elsewhere.clone().copied()))
        {
            let why = format!("no copy elsewhere reaches {gateway}");
            (machine.loss, machine.why) = (MachineLoss::StopsActuators, Some(why));
        }
        let views = elsewhere.flat_map(|it| &it.machines).filter(|it| it.name == machine.name);
        if let Some(worst) = views.max_by_key(|it| it.loss).filter(|it| it.loss > machine.loss) {
            (machine.loss, machine.why) = (worst.loss, worst.why.clone());
        }
    }
    machines
}

/// A gateway that the `holder` drives, if none of the `others` that have answered hears it or its partner.
fn heard_by_none<'a>(
    holder: &'a Status,
    others: impl Iterator<Item = &'a Status> + Clone,
) -> Option<&'a str> {
    others.clone().next()?;
    let heard = others.flat_map(|it| &it.gateways).filter(|it| it.link == baton_api::Link::Up);
    let section = |it: &'a baton_api::Neighbour| it.partner_of.as_deref().unwrap_or(&it.name);
    let driven = holder.gateways.iter().filter(|it| holder.driven.contains(&it.name));
    driven.map(section).find(|&name| heard.clone().all(|it| section(it) != name))
}
