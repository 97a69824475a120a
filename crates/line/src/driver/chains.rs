//! A condition may read a block whose own conditions read another. A write moves along such a *chain* by
//! one link in each step, so a start or an action at its end waits for as many steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{ActuatorId, Condition, GatewayId, Line, LocalTime, PointId};

/// Everything behind an order waits with it, so it waits for no more than this.
const MOST_LINKS: usize = 16;
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// The steps that an order has yet to wait for.
#[derive(Clone, Debug, Default)]
pub(super) struct Chain {
    links: usize,
    gateways: BTreeSet<GatewayId>,
    /// When the wait for the next link began.
    since: Option<LocalTime>,
}

#[derive(Debug)]
pub(super) struct Chains {
    /// By each motor's `.CMD`.
    pub of_starts: BTreeMap<PointId, Chain>,
    pub of_actions: BTreeMap<ActuatorId, Chain>,
    /// At most half of the time that an order can spare, so that none expires for it.
    pub longest_wait: Duration,
}

impl Chains {
    /// An order may have to `queue` for so long as well.
    pub fn new(line: &Line, queue: Duration) -> Self {
        let blocks = Blocks::new(line);
        let starts = line.motors.iter().filter_map(|it| {
            Some((it.command, blocks.chain(it.permissives.iter().chain(&it.interlocks))?))
        });
        let actions = (line.actuators.iter().zip(0..).filter(|(it, _)| it.actions))
            .filter_map(|(it, id)| Some((ActuatorId(id), blocks.chain(&it.interlocks)?)));
        let spare =
            line.timing.action_deadline.saturating_sub(line.timing.interlocked_order() + queue);
        Self {
            of_starts: starts.collect(),
            of_actions: actions.collect(),
            longest_wait: LONGEST_WAIT.min(spare / 2),
        }
    }

    /// For how long chains can hold up the starts that are in line.
    pub fn longest_delay(&self) -> Duration {
        if self.of_starts.is_empty() { Duration::ZERO } else { self.longest_wait }
    }
}

impl Chain {
    /// One that lasts as long as both.
    pub fn join(mut self, other: &Self) -> Self {
        self.links = self.links.max(other.links);
        self.gateways.extend(&other.gateways);
        self
    }

    /// Counts a link each time that all its gateways have committed a further step. Returns whether none is left.
    pub fn advance(
        &mut self,
        now: LocalTime,
        has_settings_from: impl Fn(GatewayId, LocalTime) -> bool,
    ) -> bool {
        let since = *self.since.get_or_insert(now);
        if self.links > 0 && self.gateways.iter().all(|&it| has_settings_from(it, since)) {
            (self.links, self.since) = (self.links - 1, Some(now));
        }
        self.links == 0
    }
}

/// Each block's gateway and conditions, and which block keeps each point.
#[derive(Default)]
struct Blocks<'a> {
    all: Vec<(GatewayId, Vec<&'a Condition>)>,
    keepers: BTreeMap<PointId, usize>,
}

impl<'a> Blocks<'a> {
    fn new(line: &'a Line) -> Self {
        let mut blocks = Self::default();
        for it in &line.motors {
            let gateway = line.actuators[it.actuator.index()].gateway;
            blocks.add(it.kept_points(), gateway, it.permissives.iter().chain(&it.interlocks));
        }
        for it in &line.loops {
            let actuator = &line.actuators[it.actuator.index()];
            blocks.add(it.kept_points(), actuator.gateway, &actuator.interlocks);
        }
        for it in &line.alarms {
            blocks.add(it.points(), it.gateway, it.unless.iter().chain([&it.when]));
        }
        blocks
    }

    fn add(
        &mut self,
        points: impl IntoIterator<Item = PointId>,
        gateway: GatewayId,
        conditions: impl IntoIterator<Item = &'a Condition>,
    ) {
        self.keepers.extend(points.into_iter().map(|point| (point, self.all.len())));
        self.all.push((gateway, Vec::from_iter(conditions)));
    }

    /// The longest chain behind these conditions, unless it has one link, for which every order waits anyway.
    fn chain(&self, conditions: impl IntoIterator<Item = &'a Condition>) -> Option<Chain> {
        let keeper = |it: &Condition| self.keepers.get(&it.point).copied();
        let mut next: BTreeSet<_> = conditions.into_iter().filter_map(keeper).collect();
        let (mut seen, mut links) = (next.clone(), 0);
        // A chain with more links than blocks has gone round in a circle.
        while !next.is_empty() && links < seen.len().min(MOST_LINKS) {
            links += 1;
            next =
                next.iter().flat_map(|&at| &self.all[at].1).copied().filter_map(keeper).collect();
            seen.extend(&next);
        }
        let gateways = seen.iter().map(|&at| self.all[at].0).collect();
        (links > 1).then_some(Chain { links, gateways, since: None })
    }
}
