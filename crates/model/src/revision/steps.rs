//! The revisions that lead a running line to a file, one step at a time.
//!
//! Each step follows from the running revision and the file alone. So whoever applies them needs no record of how far
//! it has come, and a change that was left half done can be finished, or turned toward another file.
//!
//! See `journal/decisions/changing-the-members.md`.

use std::fmt;

use super::nodes::{Admission, Nodes, Place};
use super::{Refusal, Revision, refusal};
use crate::{Copies, CopyId, GatewayId, Line, NodeId, Voters};

/// What one revision does. Nodes go by name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Admits newcomers: copies without a vote, and gateways with nothing behind them but what their names had.
    Join(Vec<String>),
    /// From now on a majority is one of these copies too. They should be serving.
    Joint(Vec<String>),
    /// Leaves the line to them. The copies [take this step themselves](super::Signed::finished), if nobody else does.
    Final,
    /// Tells these nodes to stop.
    Dismiss(Vec<String>),
    /// Gives the line the file's text, and forgets those that were told to stop. It admits these partners, which
    /// the last text may not have had the devices for.
    Text(Vec<String>),
}

impl Step {
    /// The nodes that it admits.
    pub fn newcomers(&self) -> &[String] {
        if let Self::Join(names) | Self::Text(names) = self { names } else { &[] }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Join(names) => write!(f, "admit {}", names.join(", ")),
            Self::Joint(names) => write!(f, "count a majority of {} too", names.join(", ")),
            Self::Final => write!(f, "count only the new voters"),
            Self::Dismiss(names) => write!(f, "stop {}", names.join(", ")),
            Self::Text(names) if names.is_empty() => write!(f, "run the file"),
            Self::Text(names) => write!(f, "run the file, and admit {}", names.join(", ")),
        }
    }
}

/// The nodes that a line has, and those that it is to have.
struct Change {
    nodes: Nodes,
    /// Those of the text that it runs, and of the file.
    written: Vec<Place>,
    wanted: Vec<Place>,
}

impl Revision {
    /// The steps to a file, which was read as `line`. There are none if this revision is that file in every way.
    /// The voters change only while the line `is_driven`, so if it is not, its gateways are replaced first.
    pub fn steps_to(&self, text: &str, line: &Line, is_driven: bool) -> Result<Vec<Step>, Refusal> {
        let written = self.line_as_written()?;
        refusal::check(&written, line)?;
        let nodes = self.nodes.clone().unwrap_or_else(|| Nodes::first(&written));
        let mut change = Change { nodes, written: places(&written), wanted: places(line) };
        change.check()?;
        let (mut revision, mut steps) =
            (Self { nodes: Some(change.nodes.clone()), ..self.clone() }, Vec::new());
        while let Some(step) = change.next_step(revision.has_files(text, line), is_driven) {
            revision = revision.after(&step, (text, line), 0, |_| Default::default())?;
            change.nodes = revision.nodes.clone().expect("once listed, the nodes stay so");
            if let Step::Text(_) = step {
                change.written.clone_from(&change.wanted);
            }
            steps.push(step);
        }
        Ok(steps)
    }

    /// The revision that takes the first of the [steps to](Self::steps_to) a file. Its number is `above` that one too.
    /// `key_of` gives the edition and the public key of each newcomer.
    pub fn after(
        &self,
        step: &Step,
        (text, line): (&str, &Line),
        above: u64,
        key_of: impl Fn(&str) -> (u32, [[u8; 32]; 2]),
    ) -> Result<Self, Refusal> {
        let mut next = Self { number: self.number.max(above).saturating_add(1), ..self.clone() };
        if let Step::Text(_) = step {
            (next.text, next.sources) = (text.into(), line.sources.clone());
            // Only a text with the very same nodes says all that there is to say of them.
            if self.nodes.is_none() && refusal::check_same_nodes(&self.line()?, line).is_ok() {
                return Ok(next);
            }
        }
        let mut nodes =
            next.nodes.take().map_or_else(|| self.line().map(|it| Nodes::first(&it)), Ok)?;
        let wanted = places(line);
        nodes.take(step, &wanted);
        next.free_seats(&nodes);
        for place in wanted.into_iter().filter(|it| step.newcomers().contains(&it.name)) {
            let ((edition, key), node) = (key_of(&place.name), next.seat(&place));
            nodes.admit(node, place, Admission { revision: next.number, edition, key });
        }
        Ok(Self { nodes: Some(nodes), ..next })
    }

    /// The revision that takes the [final step](Step::Final), if this one's voters are joint. That needs no file.
    pub fn finished(&self) -> Option<Self> {
        let mut nodes = self.nodes.clone().filter(|it| it.roster().voters.are_joint())?;
        nodes.take(&Step::Final, &[]);
        Some(Self { number: self.number.saturating_add(1), nodes: Some(nodes), ..self.clone() })
    }

    fn free_seats(&mut self, nodes: &Nodes) {
        for seats in [&mut self.copies, &mut self.gateways] {
            seats.keep_for(|name| nodes.named(name).is_some());
        }
    }

    fn seat(&mut self, place: &Place) -> NodeId {
        match place.is_copy() {
            true => CopyId(self.copies.give(&place.name)).into(),
            false => GatewayId(self.gateways.give(&place.name)).into(),
        }
    }
}

fn places(line: &Line) -> Vec<Place> {
    line.roster().node_ids().map(|it| Place::of(line, it)).collect()
}

fn has(places: &[Place], name: &str) -> bool {
    places.iter().any(|it| it.name == name)
}

fn names<'a>(places: impl Iterator<Item = &'a Place>) -> Option<Vec<String>> {
    Some(Vec::from_iter(places.map(|it| it.name.clone()))).filter(|it| !it.is_empty())
}

impl Change {
    fn check(&self) -> Result<(), Refusal> {
        for (_, old) in self.nodes.present() {
            // A gateway leaves last, and keeps its part in a pair.
            let may_follow = |new: &Place| match (old.is_copy(), new.is_copy()) {
                (false, false) => (&old.name, &old.partner_of) == (&new.name, &new.partner_of),
                both => both == (true, true),
            };
            if let Some(new) = self.wanted.iter().find(|it| it.clashes_with(old) && !may_follow(it))
            {
                return Err(Refusal::Clash { old: old.name.clone(), new: new.name.clone() });
            }
        }
        let staying = self.voters().filter(|it| self.is_wanted(it)).count();
        let of = self.voters().count().max(self.wanted_copies().count());
        if 2 * staying > of { Ok(()) } else { Err(Refusal::NoMajority { staying, of }) }
    }

    fn next_step(&self, has_the_text: bool, is_driven: bool) -> Option<Step> {
        if self.nodes.roster().voters.are_joint() {
            // That takes a driven gateway.
            let is_due = |it: &&Place| !is_driven && !it.is_copy();
            let leaving = self.members().filter(is_due).filter(|it| self.may_go(it));
            let joining = self.missing().filter(is_due).filter(|it| !self.awaits_the_text(it));
            return names(leaving)
                .map(Step::Dismiss)
                .or(names(joining).map(Step::Join))
                .or(Some(Step::Final));
        }
        let joining = self.missing().filter(|it| {
            !self.awaits_the_text(it) && !self.voters().any(|old| old.clashes_with(it))
        });
        let are_voters_right = self.voters().count() == self.wanted_copies().count()
            && self.voters().all(|it| self.is_wanted(it));
        let is_done = has_the_text && self.nodes.membership.dismissed.is_empty();
        (self.make_way().filter(|_| is_driven))
            .or_else(|| names(self.members().filter(|it| self.may_go(it))).map(Step::Dismiss))
            .or_else(|| names(joining).map(Step::Join))
            .or_else(|| self.make_way())
            .or_else(|| names(self.wanted_copies().filter(|_| !are_voters_right)).map(Step::Joint))
            .or_else(|| (!is_done).then(|| Step::Text(names(self.missing()).unwrap_or_default())))
    }

    /// A copy that moves leaves first. Its old self may still be making grants, of which the new one would know nothing.
    fn make_way(&self) -> Option<Step> {
        let may_stay = |old: &&Place| {
            self.is_wanted(old) || !self.wanted.iter().any(|it| it.clashes_with(old))
        };
        names(self.voters().filter(may_stay))
            .filter(|it| it.len() < self.voters().count())
            .map(Step::Joint)
    }

    /// A gateway stays until a text without it has left its outputs safe, unless its partner keeps them.
    fn may_go(&self, place: &Place) -> bool {
        let is_in_use = match place.is_copy() {
            true => self.voters().any(|it| it == place),
            false => {
                has(&self.written, &place.name)
                    && !has(&self.wanted, place.partner_of.as_ref().unwrap_or(&place.name))
            }
        };
        !self.is_wanted(place) && !is_in_use
    }

    fn awaits_the_text(&self, place: &Place) -> bool {
        place.partner_of.as_ref().is_some_and(|it| self.nodes.named(it).is_some())
            && !has(&self.written, &place.name)
    }

    fn is_wanted(&self, place: &Place) -> bool {
        self.wanted.iter().any(|it| it.is(place))
    }

    fn wanted_copies(&self) -> impl Iterator<Item = &Place> {
        self.wanted.iter().filter(|it| it.is_copy())
    }

    fn missing(&self) -> impl Iterator<Item = &Place> {
        self.wanted.iter().filter(|wanted| !self.members().any(|it| it.is(wanted)))
    }

    fn members(&self) -> impl Iterator<Item = &Place> {
        self.nodes
            .present()
            .filter(|it| !self.nodes.membership.dismissed.contains(&it.0))
            .map(|it| it.1)
    }

    fn voters(&self) -> impl Iterator<Item = &Place> {
        self.nodes.roster().voters.new.iter().map(|it| &self.nodes.places[&it.into()])
    }
}

impl Nodes {
    /// Does all of a step but to admit its newcomers.
    fn take(&mut self, step: &Step, wanted: &[Place]) {
        let (roster, dismissed) = (self.roster(), self.membership.dismissed.clone());
        let Voters { new, number, .. } = roster.voters;
        match step {
            // A gateway's successor takes its seat, which is its section's too.
            Step::Join(_) => {
                for it in dismissed.into_iter().filter(|it| matches!(it, NodeId::Copy(_))) {
                    self.forget(it);
                }
            }
            Step::Joint(names) => {
                let next: Copies = roster
                    .copy_ids()
                    .filter(|&it| names.contains(&self.places[&it.into()].name))
                    .collect();
                self.membership.voters = Some(Voters { old: new, new: next, number: number + 1 });
            }
            Step::Final => self.membership.voters = Some(Voters { old: new, new, number }),
            Step::Dismiss(names) => {
                self.membership
                    .dismissed
                    .extend(roster.node_ids().filter(|it| names.contains(&self.places[it].name)));
            }
            Step::Text(_) => {
                for it in dismissed {
                    self.forget(it);
                }
                let staying =
                    wanted.iter().filter_map(|it| Some((self.named(&it.name)?, it.clone())));
                self.places.extend(Vec::from_iter(staying));
            }
        }
    }

    fn forget(&mut self, node: NodeId) {
        self.membership.dismissed.remove(&node);
        self.membership.admissions.remove(&node);
        match node {
            NodeId::Copy(copy) => self.membership.former.0.insert(copy),
            NodeId::Gateway(gateway) => self.membership.former.1.insert(gateway),
        }
    }

    fn admit(&mut self, node: NodeId, place: Place, admission: Admission) {
        self.places.insert(node, place);
        self.membership.dismissed.remove(&node);
        self.membership.admissions.insert(node, admission);
        match node {
            NodeId::Copy(copy) => self.membership.former.0.remove(copy),
            NodeId::Gateway(gateway) => self.membership.former.1.remove(gateway),
        }
    }
}
