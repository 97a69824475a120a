//! One controller that never fails, for each gateway. It takes the steps that went into the obeyed
//! commands, and every output must be the same as its own, bit for bit.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_audit::Time;
use baton_control::{Carry, Sample, Section, State};
use baton_lease::Turn;
use baton_line::{StateId, Trace};
use baton_model::{GatewayId, Line, NodeId, PointId, PointKind, Renumbering, Stamp};

use super::prefix::Prefix;
use crate::revising::renamed;

/// Longer than any value may be used, on any clock that the guarantee allows.
const SCANS_KEPT_FOR: Duration = Duration::from_secs(3);

type Finding<T = ()> = Result<T, String>;

pub(super) struct Reference {
    gateway: GatewayId,
    /// By revision.
    sections: BTreeMap<u64, (Arc<Line>, Section)>,
    /// From which revision to which each node has gone in one move.
    moves: BTreeSet<(u64, u64, NodeId)>,
    /// What it has made of the steps that were obeyed, and under which revision.
    state: State,
    pub revision: u64,
    last_obeyed: Option<StateId>,
    /// Whether the gateway has restarted since.
    has_forgotten: bool,
    /// When the gateways of its pair have stood down, on their own clocks.
    stood_down: Vec<Stamp>,
    /// The last turn in which each of a pair's steps was sent. A gateway may never hear of a turn of its own.
    turns: BTreeMap<StateId, u32>,
    /// The last of those before each switch. Its holder may be elected again before it sends another.
    switched_after: BTreeSet<StateId>,
    /// Every step that a holder took, and the state that follows from it.
    steps: BTreeMap<StateId, (Trace, State)>,
    /// What the gateway has read lately, and when.
    scans: VecDeque<(Time, Sample)>,
}

impl Reference {
    pub fn new(line: &Line, gateway: GatewayId) -> Self {
        let section = Section::new(line, gateway);
        Self {
            state: section.blank(),
            gateway,
            sections: [(line.revision.number, (line.clone().into(), section))].into(),
            moves: BTreeSet::new(),
            revision: line.revision.number,
            last_obeyed: None,
            has_forgotten: false,
            stood_down: Vec::new(),
            turns: BTreeMap::new(),
            switched_after: BTreeSet::new(),
            steps: BTreeMap::new(),
            scans: VecDeque::new(),
        }
    }

    pub fn add_revision(&mut self, node: NodeId, from: u64, line: &Arc<Line>) {
        if !matches!(node, NodeId::Gateway(it) if line.section_of(it) != self.gateway) {
            self.moves.insert((from, line.revision.number, node));
        }
        self.sections
            .entry(line.revision.number)
            .or_insert_with(|| (line.clone(), Section::new(line, self.gateway)));
    }

    /// Takes a step from a state of any revision, or from the blank one.
    fn step(&self, parent: Option<(u64, &State)>, trace: &Trace) -> State {
        let section = &self.sections[&trace.revision.number].1;
        section.step(&self.carried_for(parent, trace), &trace.step).state
    }

    /// Such a state, as a step began from it. It has come by moves that the holder or the section's gateways
    /// really made. The holder may have its own or theirs, so either will do.
    fn carried_for<'a>(&self, parent: Option<(u64, &'a State)>, trace: &Trace) -> Cow<'a, State> {
        let to = trace.revision.number;
        let Some((from, state)) = parent.filter(|it| it.0 < to) else {
            return self.carried(parent, to);
        };
        let mut ways = vec![(from, state.clone())];
        for &(old, new, node) in &self.moves {
            if new > to || matches!(node, NodeId::Copy(it) if it != trace.id.epoch.owner()) {
                continue;
            }
            for at in 0..ways.len() {
                if ways[at].0 == old {
                    let way = (new, self.carried(Some((old, &ways[at].1)), new).into_owned());
                    ways.extend((!ways.contains(&way)).then_some(way));
                }
            }
        }
        let ends = ways.into_iter().filter(|it| it.0 == to).map(|it| Cow::Owned(it.1));
        ends.max_by_key(|it| self.sections[&to].1.step(it, &trace.step).state == *trace.state)
            .unwrap_or_else(|| self.carried(parent, to))
    }

    /// Such a state, as this revision lays it out.
    fn carried<'a>(&self, state: Option<(u64, &'a State)>, to: u64) -> Cow<'a, State> {
        let (line, section) = &self.sections[&to];
        match state {
            None => Cow::Owned(section.blank()),
            Some((revision, state)) if revision == to => Cow::Borrowed(state),
            Some((revision, state)) => {
                let old = &self.sections[&revision].0;
                let carry =
                    Carry::between(old, line, &Renumbering::between(old, line), self.gateway);
                Cow::Owned(carry.expect("the gateway stays").apply(state))
            }
        }
    }

    pub fn restarted(&mut self) {
        self.has_forgotten = true;
    }

    pub fn stood_down(&mut self, at: Stamp) {
        self.stood_down.push(at);
    }

    /// The step from that scan may be another section's.
    pub fn sent_in(&mut self, turn: u32, id: StateId, scan: Stamp) {
        if self.steps.get(&id).is_some_and(|it| it.0.step.sample.taken == scan) {
            self.announced(Turn { epoch: id.epoch, number: turn });
            self.turns.insert(id, turn);
        }
    }

    /// A holder has named this turn to a gateway of the pair.
    pub fn announced(&mut self, Turn { epoch, number }: Turn) {
        let sent = StateId { epoch, cycle: 0 }..=StateId { epoch, cycle: u64::MAX };
        if let Some((&last, &turn)) = self.turns.range(sent).next_back()
            && turn < number
        {
            self.switched_after.insert(last);
        }
    }

    /// The gateway sends a scan, perhaps not for the first time.
    pub fn scanned(&mut self, t: Time, sample: &Sample) {
        if self.scans.back().is_none_or(|(_, last)| last.taken != sample.taken) {
            self.scans.push_back((t, sample.clone()));
        }
        while self.scans.pop_front_if(|(at, _)| t - *at > SCANS_KEPT_FOR).is_some() {}
    }

    /// A holder has taken a step. Returns the state that it must have made.
    pub fn stepped(&mut self, trace: Trace) -> Finding<&State> {
        let id = trace.id;
        let unknown = || format!("G9: {id:?} comes from a state that nobody made");
        let parent = trace.parent.map(|id| self.steps.get(&id).ok_or_else(unknown)).transpose()?;
        let state = self.step(parent.map(|(trace, state)| (trace.revision.number, state)), &trace);
        let goes_back =
            parent.is_some_and(|(it, _)| trace.step.sample.taken.precedes(it.step.sample.taken));
        match self.steps.insert(id, (trace, state)) {
            None if goes_back => Err(format!("G9: {id:?} has an older scan than its parent")),
            Some(_) => Err(format!("G9: two states are named {id:?}")),
            None => Ok(&self.steps[&id].1),
        }
    }

    pub fn check_prefix(&self, line: &Line, id: StateId, prefix: &mut Prefix) -> Finding {
        let (trace, next) = &self.steps[&id];
        let (own, section) = &self.sections[&trace.revision.number];
        let parent =
            trace.parent.map(|id| &self.steps[&id]).map(|it| (it.0.revision.number, &it.1));
        let parent = self.carried_for(parent, trace);
        prefix.check([line, own], section, &trace.step, [&parent, next])
    }

    pub fn last_obeyed(&self) -> Option<StateId> {
        self.last_obeyed
    }

    /// The scans behind the steps that a command would commit, its own first.
    fn scans_behind(&self, id: StateId) -> impl Iterator<Item = &Sample> {
        let step = |id: Option<StateId>| {
            id.filter(|&id| Some(id) > self.last_obeyed)
                .and_then(|id| Some(&self.steps.get(&id)?.0))
        };
        std::iter::successors(step(Some(id)), move |trace| step(trace.parent))
            .map(|trace| &trace.step.sample)
    }

    /// How much older than a command's own scan is the oldest of those.
    pub fn reach_back(&self, id: StateId) -> Duration {
        let mut scans: Vec<_> = self.scans_behind(id).map(|sample| sample.taken).collect();
        let Some(&own) = scans.first() else { return Duration::ZERO };
        // A pair goes on from the last step that an earlier turn was sent, as a restarted gateway does.
        scans.retain(|scan| !self.stood_down.iter().any(|&end| scan.precedes(end)));
        if let Some(last) = self.switched_after.range(..id).next_back() {
            let last = self.steps[last].0.step.sample.taken;
            scans.retain(|&scan| scan.boot() != last.boot() || last.precedes(scan));
        }
        let in_this_turn = scans.iter().take_while(|scan| scan.boot() == own.boot());
        in_this_turn.filter_map(|&scan| own.since(scan)).max().unwrap_or_default()
    }

    /// Whether any of those found this actuator's device in reach.
    pub fn has_found(&self, id: StateId, position: usize) -> bool {
        self.scans_behind(id).any(|sample| !sample.lost.contains(&(position as u16)))
    }

    /// The gateway has obeyed a command. Returns the outputs that it must have had, and whether it was
    /// an approximate start.
    pub fn obeyed(&mut self, id: StateId) -> Finding<(Vec<f32>, bool)> {
        let (mut steps, mut at) = (Vec::new(), Some(id));
        while let Some(id) = at.filter(|&id| Some(id) > self.last_obeyed) {
            let (trace, _) = self.steps.get(&id).ok_or(format!("G9: nobody computed {id:?}"))?;
            steps.push(trace);
            at = trace.parent;
        }
        let last = self.last_obeyed.replace(id);
        let is_exact = at == last;
        let may_begin_again = std::mem::take(&mut self.has_forgotten) && at.is_none();
        if !is_exact && !may_begin_again {
            self.state = self.steps[&id].1.clone();
            self.revision = self.steps[&id].0.revision.number;
            return Err(format!("G9: {id:?} comes from {at:?}, and forgets {last:?}"));
        }
        for trace in steps.into_iter().rev() {
            let parent = trace.parent.and(Some((self.revision, &self.state)));
            (self.state, self.revision) = (self.step(parent, trace), trace.revision.number);
        }
        Ok((self.state.outputs(self.sections[&self.revision].1.actuators()), !is_exact))
    }

    /// The `.CMD` and the `.TRIP` of its motor in the last state that was obeyed, if it has one.
    pub fn motor(&self) -> Option<[f64; 2]> {
        let (line, section) = &self.sections[&self.revision];
        let motor = line.motors.get(self.gateway.index())?;
        Some([section.read(&self.state, motor.command)?, section.read(&self.state, motor.trip)?])
    }

    /// The value of one of this line's points in the last state that was obeyed.
    pub fn read(&self, line: &Line, point: PointId) -> Option<f64> {
        let (own, section) = &self.sections[&self.revision];
        section.read(&self.state, renamed(point, line, own)?)
    }

    /// The sensors behind other gateways that a step has used as good, with the values that it used.
    pub fn remote_readings(&self, line: &Line, id: StateId) -> Vec<(PointId, GatewayId, f32)> {
        let (own, section) = &self.sections[&self.steps[&id].0.revision.number];
        let is_sensor = |&(point, _): &_| matches!(own.catalog.kind(point), PointKind::Measured(_));
        let used = |(point, of)| {
            Some((renamed(point, own, line)?, of, section.read(&self.steps[&id].1, point)? as f32))
        };
        section.remote_points().filter(is_sensor).filter_map(used).collect()
    }

    /// Whether the input at this position has had this value at any scan since then.
    pub fn has_read(&self, position: usize, value: f32, since: Time) -> bool {
        self.scans.iter().any(|(t, sample)| *t >= since && sample.inputs[position] == value)
    }
}
