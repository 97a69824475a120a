//! Breadth-first search of a specification, by stateright.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::available_parallelism;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{Guarantee, Observer, Specification};

const MOST_THREADS: usize = 16;
const SAFETY: &str = "every guarantee holds";

/// What a search that broke no guarantee has covered.
#[derive(Debug)]
pub struct Coverage {
    /// Distinct states, but for the names of interchangeable nodes.
    pub states: usize,
    /// Milestones that no path reached.
    pub missed: Vec<&'static str>,
}

/// Steps from the start that break a guarantee.
#[derive(Debug)]
pub struct Counterexample {
    /// What the last step breaks.
    pub broken: Guarantee,
    /// The steps, in order.
    pub steps: Vec<String>,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?} is broken in {} steps:", self.broken, self.steps.len())?;
        self.steps.iter().try_for_each(|step| writeln!(f, "  {step}"))
    }
}

/// Visits every reachable state, unless it finds one that breaks a guarantee.
pub fn explore<S: Specification>(specification: &S) -> Result<Coverage, Counterexample> {
    let threads = available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    search(specification, None, threads)
}

/// Looks for the fewest steps that break this guarantee, whatever else they break on the way.
/// It uses one thread, because several would not keep to the order of depth.
pub fn refute<S: Specification>(specification: &S, guarantee: Guarantee) -> Option<Counterexample> {
    search(specification, Some(guarantee), 1).err()
}

/// Takes so many random paths, for bounds at which the states are too many to visit. Each kind of step is as
/// likely as any other, however many steps there are of it.
pub fn wander<S: Specification>(specification: &S, paths: u64) -> Option<Counterexample> {
    const TRIES: usize = 6_000;
    let mut kinds = Vec::<Vec<S::Step>>::new();
    for step in specification.steps() {
        match kinds.iter_mut().find(|kind| discriminant(&kind[0]) == discriminant(&step)) {
            Some(kind) => kind.push(step),
            None => kinds.push(vec![step]),
        }
    }
    (0..paths).find_map(|seed| {
        let (mut rng, mut state, mut steps) =
            (fastrand::Rng::with_seed(seed), specification.start(), Vec::new());
        // Each path has its own favourites, so that scarce steps, such as faults, are not always used up first.
        let odds: Vec<_> = kinds.iter().map(|_| 1 << rng.u8(..5)).collect();
        for _ in 0..TRIES {
            let kind = rng.usize(..kinds.len());
            let Some(&step) = rng.choice(&kinds[kind]).filter(|_| rng.u8(..odds[kind]) == 0) else {
                continue;
            };
            let (mut next, mut seen) = (state, Observer::default());
            if specification.take(&mut next, step, &mut seen).is_some() && next != state {
                state = next;
                steps.push(step);
            }
            if let Some(&broken) = seen.broken.first() {
                return Some(Counterexample {
                    broken,
                    steps: steps.iter().map(|it| format!("{it:?}")).collect(),
                });
            }
        }
        None
    })
}

fn search<S: Specification>(
    specification: &S,
    only: Option<Guarantee>,
    threads: usize,
) -> Result<Coverage, Counterexample> {
    let search = Search {
        specification: specification.clone(),
        steps: specification.steps(),
        milestones: specification.milestones().into_iter().map(|m| (m, false.into())).collect(),
        only,
    };
    let builder = search.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    if let Some(path) = checker.discovery(SAFETY) {
        let broken = path.last_state().broken.expect("a counterexample breaks something");
        let steps = path.into_actions().iter().map(|step| format!("{step:?}")).collect();
        return Err(Counterexample { broken, steps });
    }
    let missed = checker.model().milestones.iter().filter(|(_, reached)| !reached.load(Relaxed));
    let missed = missed.map(|&(milestone, _)| milestone).collect();
    Ok(Coverage { states: checker.unique_state_count(), missed })
}

struct Search<S: Specification> {
    specification: S,
    steps: Vec<S::Step>,
    /// Milestones belong to steps. As flags in the state they would multiply the states.
    milestones: Vec<(&'static str, AtomicBool)>,
    only: Option<Guarantee>,
}

#[derive(Clone, Debug)]
struct Visit<S: Specification> {
    state: S::State,
    canonical: S::State,
    broken: Option<Guarantee>,
}

impl<S: Specification> PartialEq for Visit<S> {
    fn eq(&self, other: &Self) -> bool {
        self.state == other.state && self.broken == other.broken
    }
}

/// Stateright tells states apart by their hashes. Renaming nodes only here, and not in the state
/// that is explored, lets every node keep its name throughout a counterexample.
impl<S: Specification> Hash for Visit<S> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.canonical, self.broken).hash(hasher);
    }
}

impl<S: Specification> Search<S> {
    fn visit(&self, state: S::State, broken: Option<Guarantee>) -> Visit<S> {
        Visit { state, canonical: self.specification.canonical(&state), broken }
    }
}

impl<S: Specification> Model for Search<S> {
    type State = Visit<S>;
    type Action = S::Step;

    fn init_states(&self) -> Vec<Visit<S>> {
        vec![self.visit(self.specification.start(), None)]
    }

    fn actions(&self, visit: &Visit<S>, actions: &mut Vec<S::Step>) {
        if visit.broken.is_none() {
            actions.extend(&self.steps);
        }
    }

    fn next_state(&self, visit: &Visit<S>, step: S::Step) -> Option<Visit<S>> {
        let (mut state, mut seen) = (visit.state, Observer::default());
        self.specification.take(&mut state, step, &mut seen)?;
        for (milestone, reached) in &self.milestones {
            if !reached.load(Relaxed) && seen.reached.contains(milestone) {
                reached.store(true, Relaxed);
            }
        }
        let broken = seen.broken.into_iter().find(|&g| self.only.is_none_or(|only| only == g));
        (broken.is_some() || state != visit.state).then(|| self.visit(state, broken))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, visit: &Visit<S>| visit.broken.is_none())]
    }
}
