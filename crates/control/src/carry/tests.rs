//! These hold every block's words to the naming, whichever words the blocks come to have.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{Line, Renumbering};

use super::{Carry, Side, word};

/// Between them they have every kind of block.
fn lines() -> [Line; 4] {
    let example =
        |name| Line::load(format!("{}/../../examples/{name}", env!("CARGO_MANIFEST_DIR")));
    let generated =
        baton_plant::generate(&baton_plant::Options { points: 0, ..Default::default() });
    [
        Line::parse("", &generated),
        example("strategies.toml"),
        example("sequence/kettle.toml"),
        example("resin-kettle/kettle.toml"),
    ]
    .map(Result::unwrap)
}

/// If this fails, a word was taken without `Layout::cell`.
#[test]
fn a_revision_that_changes_nothing_carries_every_bit_of_any_state() {
    let mut random = fastrand::Rng::with_seed(1);
    for line in lines() {
        for gateway in line.roster().gateway_ids() {
            let side = Side::of(&line, gateway);
            let mut state = side.section.blank().scrambled(|_| random.u64(1..));
            // Some bits of a setting stand for no author.
            for (_, slot) in &side.section.settings {
                let held = slot.get(&state);
                slot.set(&mut state, held);
            }
            let carry = Carry::between(&line, &line, &Renumbering::between(&line, &line), gateway);
            let carried = carry.unwrap().apply(&state);
            let lost =
                (0..side.layout.words).filter(|&at| carried.get(word(at)) != state.get(word(at)));
            assert_eq!(
                Vec::from_iter(lost),
                Vec::from_iter(side.layout.busy),
                "only spare words may go"
            );
        }
    }
}

/// If this fails, a list's items would shift when one is added: give each a `Scope`.
#[test]
fn a_place_in_the_source_asks_for_equally_many_words_in_every_scope_of_a_kind() {
    let mut counts = BTreeMap::<_, BTreeSet<_>>::new();
    for line in lines() {
        for gateway in line.roster().gateway_ids() {
            for ((scope, place), words) in Side::of(&line, gateway).names.words {
                let kind = String::from_iter(scope.split(' ').next());
                counts.entry((kind, place)).or_default().insert(words.len());
            }
        }
    }
    counts.retain(|_, counts| counts.len() > 1);
    assert!(counts.is_empty(), "{counts:?}");
}
