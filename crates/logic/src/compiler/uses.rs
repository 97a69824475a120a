//! What each unit does with the variables, and what follows for the program once every body has been read.

use std::collections::BTreeMap;

use super::*;
use crate::machine::{Binary, Op};
use crate::syntax::Class;
use crate::{Origin, OwnVariable};

/// What one unit's body does. A variable goes by its [root](Place::root).
#[derive(Default)]
pub struct Uses {
    pub read: HashSet<Address>,
    pub assigned: HashSet<Address>,
    /// Those that it assigns from their own values.
    pub counts: HashSet<Address>,
    /// The one in which a standard timer keeps its start.
    pub start: Option<Address>,
    /// The instances that it calls, or passes on to be called.
    pub called: HashSet<Address>,
    pub named_members: Vec<NamedMember>,
    /// Whether it assigns to a `VAR_IN_OUT`.
    pub changes_an_argument: bool,
    /// Its calls that one system would make, and another skip.
    pub skippable_calls: Vec<SkippableCall>,

    /// Whether it calls `TIME()` or `CYCLE_TIME()`,
    pub keeps_time: bool,
    /// and whether that is the former, outside the standard timers.
    pub reads_the_clock: bool,
    /// The instructions that make 32 bits of a `TIME`, and those that subtract one `TIME` from another.
    pub narrowed_times: Vec<usize>,
    pub differences_of_times: Vec<usize>,
    /// Whether it makes a `TIME` of 32 bits.
    pub widens_a_time: bool,
}

/// An input or an output of an instance, as in `Delay.Q`.
pub struct NamedMember {
    pub root: Address,
    /// The number of its function block.
    pub unit: usize,
    pub at: At,
    pub is_input: bool,
}

pub struct SkippableCall {
    pub callee: usize,
    pub at: At,
    pub has_outputs: bool,
}

impl Compiler<'_> {
    /// The unit of this number, and all that it calls.
    fn reached_from(&self, number: usize) -> BTreeSet<usize> {
        let (mut reached, mut left) = (BTreeSet::new(), vec![number]);
        while let Some(caller) = left.pop() {
            if reached.insert(caller) {
                left.extend(self.calls[caller].iter().map(|&(callee, _)| callee));
            }
        }
        reached
    }

    fn uses_from(&self, number: usize) -> Vec<&Uses> {
        self.reached_from(number).into_iter().map(|it| &self.uses[it]).collect()
    }

    pub fn keeps_time(&self, main: &Unit) -> bool {
        self.uses_from(main.number).iter().any(|it| it.keeps_time)
    }

    pub fn reads_the_clock(&self, main: &Unit) -> bool {
        self.uses_from(main.number).iter().any(|it| it.reads_the_clock)
    }

    /// Other systems have a clock of 32 bits. So a library takes `TIME()` as a `DWORD`, perhaps makes a `TIME` of
    /// that again, and counts on the difference of two such readings being right across the wrap.
    pub fn let_readings_of_the_clock_wrap(&mut self) {
        for uses in &self.uses {
            for &position in &uses.narrowed_times {
                if let Op::Convert { from, .. } = &mut self.code.ops[position] {
                    *from = Scalar::Lint;
                }
            }
            if !uses.widens_a_time {
                continue;
            }
            for &position in &uses.differences_of_times {
                if let Op::Binary { op, .. } = &mut self.code.ops[position] {
                    *op = Binary::SubtractReadings;
                }
            }
        }
    }

    /// CODESYS works out both sides of `AND`, and OpenPLC every choice of `SEL`. Each skips what the other does not.
    pub fn refuse_skippable_effects(&mut self) {
        let mut outside = HashSet::<Address>::from_iter(self.externals.iter().map(|it| it.address));
        outside.extend(self.kept_globals.iter().map(|it| it.place.root));
        let mut has_effects = HashMap::new();
        for call in self.uses.iter().flat_map(|it| &it.skippable_calls) {
            let has_effects = *has_effects.entry(call.callee).or_insert_with(|| {
                self.uses[call.callee].changes_an_argument
                    || self
                        .uses_from(call.callee)
                        .iter()
                        .any(|it| !it.assigned.is_disjoint(&outside))
            });
            if has_effects || call.has_outputs {
                let problem =
                    "this call changes a variable, and systems differ on when they skip it";
                let remedy = "call it in a statement of its own, or write AND_THEN or OR_ELSE";
                self.mistakes.add(call.at, format!("{problem}; {remedy}"));
            }
        }
    }

    /// A timer that is only given its inputs never runs.
    pub fn refuse_uncalled_instances(&mut self) {
        let read = HashSet::<&Address>::from_iter(self.uses.iter().flat_map(|it| &it.read));
        let mut called = HashSet::<&Address>::from_iter(self.uses.iter().flat_map(|it| &it.called));
        for NamedMember { root, at, is_input, .. } in
            self.uses.iter().flat_map(|it| &it.named_members)
        {
            // An input that is read back serves as a plain variable.
            if at.file != 0
                || !self.own_instances.contains(root)
                || *is_input && read.contains(root)
            {
                continue;
            }
            // To note it as called keeps it to one mistake.
            if called.insert(root) {
                let problem = "this function block is never called, so its outputs never change";
                self.mistakes
                    .add(*at, format!("{problem}; call it in every scan, as in `Delay();`"));
            }
        }
    }

    /// An instance runs in its block's frame, so meanwhile its name would find it as it was before the call.
    pub fn refuse_naming_a_running_instance(&mut self) {
        let globals =
            HashSet::<Address>::from_iter(self.kept_globals.iter().map(|it| it.place.root));
        let mut callees = HashMap::new();
        for (number, uses) in self.uses.iter().enumerate() {
            for member in uses.named_members.iter().filter(|it| globals.contains(&it.root)) {
                let callees =
                    callees.entry(member.unit).or_insert_with(|| self.reached_from(member.unit));
                if callees.contains(&number) {
                    let problem = "this may be the very instance that is running";
                    self.mistakes.add(member.at, format!("{problem}; pass the value as an input"));
                }
            }
        }
    }

    /// The program's own variables, and the globals that it has any use for.
    pub fn own_variables(&self, main: &Unit) -> Vec<OwnVariable> {
        let uses = self.uses_from(main.number);
        let mut all = Vec::new();
        let mut add = |name: Name<'_>, title: String, origin, root: Address, has_initial_value| {
            all.push(OwnVariable {
                name: title,
                is_private: self.attributes[name.at.file].has_own_globals,
                origin,
                is_read: uses.iter().any(|it| it.read.contains(&root)),
                is_assigned: uses.iter().any(|it| it.assigned.contains(&root)),
                has_initial_value,
                place: self.place_of(name.at),
            });
        };
        let (_, written) = self.queue[main.number];
        for declaration in &written.variables {
            let origin = match declaration.class {
                Class::Input => Origin::Input,
                Class::Output => Origin::Output,
                Class::Local | Class::Temporary => Origin::Local,
                _ => continue,
            };
            for &name in &declaration.names {
                if let Some(Ok(place)) = main.scope.get(&name.key())
                    && declaration.location.is_none()
                    && operators::scalar_of(&place.ty).is_some()
                {
                    add(name, name.text.into(), origin, place.root, declaration.initial.is_some());
                }
            }
        }
        for (unit, written) in &self.queue {
            for declaration in written.variables.iter().filter(|it| it.class == Class::Static) {
                for &name in &declaration.names {
                    if let Some(Ok(place)) = unit.scope.get(&name.key()) {
                        let title = format!("{}.{}", unit.name, name.text);
                        add(name, title, Origin::Static, place.root, declaration.initial.is_some());
                    }
                }
            }
        }
        for (key, resolved) in BTreeMap::from_iter(&self.globals) {
            let (name, declaration) = self.names.globals[key];
            if let Some(Ok(place)) = resolved
                && declaration.location.is_none()
            {
                let is_external = self.globals_named_external.contains(key);
                add(
                    name,
                    name.text.into(),
                    Origin::Global { is_external },
                    place.root,
                    declaration.initial.is_some(),
                );
            }
        }
        all
    }
}
