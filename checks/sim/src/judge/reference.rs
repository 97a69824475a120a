//! One controller that never fails, for each gateway. It takes the steps that went into the obeyed
//! commands, and every output must be the same as its own, bit for bit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_audit::Time;
use baton_control::{Carry, Section, State};
use baton_line::{Scan, StateId, Trace};
use baton_model::{Epoch, GatewayId, Line, PointId, PointKind};

/// Longer than any value may be used, on any clock that the guarantee allows.
const SCANS_KEPT_FOR: Duration = Duration::from_secs(3);

/// A holder may have this many commands in flight for a writer, and as many holds for its partner.
const UNCONFIRMED_CYCLES: u64 = 20;

type Finding<T = ()> = Result<T, String>;

/// Names a step. Its state keeps that name through changes of revision.
type Key = (Epoch, u64);

fn key(id: StateId) -> Key {
    (id.epoch, id.cycle)
}

pub(super) struct Reference {
    gateway: GatewayId,
    /// By number, each revision that has been chosen.
    revisions: BTreeMap<u32, (Arc<Line>, Section)>,
    /// What it has made of the steps that were obeyed, and the revision that that is of.
    state: (State, u32),
    last_obeyed: Option<Key>,
    /// Whether the gateway has restarted since.
    has_forgotten: bool,
    is_paired: bool,
    /// The last step before a pair's last switch. The holder goes on from it, as after a restart.
    last_of_old_writer: Option<Key>,
    /// The last command of this epoch that began from the blank state.
    began_again: Option<Key>,
    /// Every step that a holder took, and the state that follows from it.
    steps: BTreeMap<Key, (Trace, State)>,
    /// What the gateway has read lately, and when.
    scans: VecDeque<(Time, Scan)>,
}

impl Reference {
    pub fn new(line: Arc<Line>, gateway: GatewayId) -> Self {
        let section = Section::new(&line, gateway);
        Self {
            gateway,
            is_paired: line.partner(gateway).is_some(),
            began_again: None,
            last_of_old_writer: None,
            state: (section.blank(), 1),
            revisions: [(1, (line, section))].into(),
            last_obeyed: None,
            has_forgotten: false,
            steps: BTreeMap::new(),
            scans: VecDeque::new(),
        }
    }

    pub fn learn(&mut self, line: Arc<Line>) {
        let number = line.revision.id().number;
        if self.revisions.get(&number).is_none_or(|(known, _)| *known != line)
            && line.roster().has(self.gateway)
        {
            self.revisions.insert(number, (line.clone(), Section::new(&line, self.gateway)));
        }
    }

    pub fn switched(&mut self) {
        self.last_of_old_writer = self.steps.keys().next_back().copied();
    }

    pub fn restarted(&mut self) {
        self.has_forgotten = true;
    }

    /// The gateway sends a scan, perhaps not for the first time.
    pub fn scanned(&mut self, t: Time, scan: &Scan) {
        if self.scans.back().is_none_or(|(_, last)| last.sample.taken != scan.sample.taken) {
            self.scans.push_back((t, scan.clone()));
        }
        while self.scans.pop_front_if(|(at, _)| t - *at > SCANS_KEPT_FOR).is_some() {}
    }

    /// A holder has taken a step. Returns the state that it must have made.
    pub fn stepped(&mut self, trace: Trace) -> Finding<&State> {
        let id = trace.id;
        let section =
            &self.revisions.get(&id.revision).ok_or(format!("G11: {id:?} was never chosen"))?.1;
        let parent = trace.parent.map_or(Some(section.blank()), |parent| {
            let (made, state) = self.steps.get(&key(parent))?;
            Some(self.parent_of(&trace, state, made.id.revision))
        });
        let parent = parent.ok_or(format!("G9: {id:?} comes from a state that nobody made"))?;
        let state = section.step(&parent, &trace.step).state;
        match self.steps.insert(key(id), (trace, state)) {
            Some(_) => Err(format!("G9: two states are named {id:?}")),
            None => Ok(&self.steps[&key(id)].1),
        }
    }

    /// How much older than a command's own scan is the oldest behind a step that it would commit.
    pub fn reach_back(&self, id: StateId) -> Duration {
        let step = |id: Option<StateId>| {
            id.map(key)
                .filter(|&id| Some(id) > self.last_obeyed.max(self.last_of_old_writer))
                .and_then(|id| Some(&self.steps.get(&id)?.0))
        };
        let steps = std::iter::successors(step(Some(id)), |trace| step(trace.parent));
        let scans: Vec<_> = steps.map(|trace| trace.step.sample.taken).collect();
        scans.iter().filter_map(|&scan| scans[0].since(scan)).max().unwrap_or_default()
    }

    /// The gateway has obeyed a command. Returns the outputs that it must have had, and whether it was
    /// an approximate start.
    pub fn obeyed(&mut self, id: StateId, is_owed_state: bool) -> Finding<(Vec<f32>, bool)> {
        let (mut steps, mut at) = (Vec::new(), Some(key(id)));
        while let Some(id) = at.filter(|&id| Some(id) > self.last_obeyed) {
            let (trace, _) = self.steps.get(&id).ok_or(format!("G9: nobody computed {id:?}"))?;
            steps.push(trace);
            at = trace.parent.map(key);
        }
        if steps.first().is_some_and(|own| own.id != id) {
            return Err(format!("G11: {id:?} was computed by another revision"));
        }
        let last = self.last_obeyed.replace(key(id));
        let is_exact = at == last;
        // A pair's state is lost to a new holder that cannot ask both gateways, and to any holder that has
        // to switch before it has heard that its approximate start was committed.
        let is_young =
            self.began_again.is_some_and(|(_, cycle)| id.cycle < cycle + UNCONFIRMED_CYCLES);
        let may_be_lost = self.is_paired
            && !is_owed_state
            && (is_young || last.is_none_or(|(it, _)| it != id.epoch));
        self.began_again = (!is_exact || last.is_none())
            .then_some(key(id))
            .or(self.began_again)
            .filter(|(it, _)| *it == id.epoch);
        let may_begin_again =
            (std::mem::take(&mut self.has_forgotten) || may_be_lost) && at.is_none();
        if !is_exact && !may_begin_again {
            self.state = (self.steps[&key(id)].1.clone(), id.revision);
            return Err(format!("G9: {id:?} comes from {at:?}, and forgets {last:?}"));
        }
        for trace in steps.into_iter().rev() {
            let (revision, section) = (trace.id.revision, self.section(trace.id.revision));
            let parent = trace.parent.map(|_| self.parent_of(trace, &self.state.0, self.state.1));
            self.state = (
                section.step(&parent.unwrap_or_else(|| section.blank()), &trace.step).state,
                revision,
            );
        }
        Ok((self.state.0.outputs(self.section(id.revision).actuators()), !is_exact))
    }

    /// The sensors behind other gateways that a step has used as good, with the values that it used.
    pub fn remote_readings(&self, id: StateId) -> Vec<(PointId, GatewayId, f32)> {
        let ((line, section), (_, state)) = (&self.revisions[&id.revision], &self.steps[&key(id)]);
        let is_sensor =
            |&(point, _): &_| matches!(line.catalog.kind(point), PointKind::Measured(_));
        let used = |(point, of)| Some((point, of, section.read(state, point)? as f32));
        section.remote_points().filter(is_sensor).filter_map(used).collect()
    }

    /// Whether this input has had this value at any scan since then.
    pub fn has_read(&self, point: PointId, value: f32, since: Time) -> bool {
        self.scans.iter().any(|(t, scan)| {
            let inputs =
                &self.revisions[&scan.revision.number].0.gateways[self.gateway.index()].inputs;
            *t >= since
                && inputs.binary_search(&point).is_ok_and(|at| scan.sample.inputs[at] == value)
        })
    }

    fn section(&self, revision: u32) -> &Section {
        &self.revisions[&revision].1
    }

    /// The state that a step began from, given that state as an earlier revision had it. Between two
    /// steps it may have been carried through any of the revisions in between.
    fn parent_of(&self, trace: &Trace, state: &State, from: u32) -> State {
        let to = trace.id.revision;
        if from >= to {
            return state.clone();
        }
        let mut ways = vec![(from, state.clone())];
        for (&next, (line, _)) in self.revisions.range(from + 1..=to) {
            for at in 0..ways.partition_point(|&(revision, _)| revision < next) {
                let carry = Carry::between(&self.revisions[&ways[at].0].0, line, self.gateway);
                let way = (next, carry.apply(&ways[at].1));
                if !ways.contains(&way) {
                    ways.push(way);
                }
            }
        }
        ways.retain(|&(revision, _)| revision == to);
        let taken = ways.iter().position(|(_, way)| Some(way.digest()) == trace.carried);
        ways.swap_remove(taken.unwrap_or(0)).1
    }
}
