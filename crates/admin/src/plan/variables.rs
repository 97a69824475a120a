//! What becomes of the variables of a program or a phase that a revision changes.

use baton_model::Line;

use super::Reset;

#[derive(Clone, Copy)]
struct Code<'a> {
    name: &'a str,
    digest: u64,
    code: &'a baton_logic::Program,
}

fn codes(line: &Line) -> impl Iterator<Item = Code<'_>> {
    let programs = line.programs.iter().map(|it| (&it.name, it.digest, &it.code));
    let phases = line.batch_units.iter().flat_map(|it| &it.phases);
    let all = programs.chain(phases.map(|it| (&it.name, it.digest, &it.code)));
    all.map(|(name, digest, code)| Code { name, digest, code })
}

/// Those that do not carry over.
pub fn resets(old: &Line, new: &Line) -> Vec<Reset> {
    let (mut added, mut retyped, mut dropped) = (Vec::new(), Vec::new(), Vec::new());
    for new in codes(new) {
        let Some(old) = codes(old).find(|old| old.name == new.name && old.digest != new.digest)
        else {
            continue;
        };
        let unmatched = |of: Code<'_>, other: Code<'_>| -> Vec<String> {
            let unmatched = of.code.matched(other.code).into_iter().filter(|(_, it)| it.is_none());
            unmatched.map(|(it, _)| format!("{}.{}", of.name, it.name)).collect()
        };
        let mut gone = unmatched(old, new);
        for name in unmatched(new, old) {
            let was = gone.iter().position(|it| it.eq_ignore_ascii_case(&name));
            if was.map(|at| gone.remove(at)).is_some() { &mut retyped } else { &mut added }
                .push(name);
        }
        dropped.extend(gone);
    }
    let all = [
        (added, "is a new variable, and starts from its initial value"),
        (retyped, "has another type, and starts from its initial value"),
        (dropped, "is no longer a variable, and its value is forgotten"),
    ];
    all.into_iter()
        .filter(|(names, _)| !names.is_empty())
        .map(|(names, what)| Reset { names, what })
        .collect()
}
