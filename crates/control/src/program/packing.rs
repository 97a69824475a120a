//! Variables in a form that outlasts a blackout and a revision. A phase's checkpoint has them, and so has what a program retains.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_logic::{Program, Variable};
use baton_model::fingerprint_of_bytes;

/// A digest of a name.
pub type Key = [u8; 6];

/// Each value by the key of its variable. One that is left out has its initial value.
pub type Packed = BTreeMap<Key, Vec<u8>>;

/// Those of a program's variables that are saved.
#[derive(Debug, Default)]
pub struct Packing {
    variables: BTreeMap<Key, Variable>,
    initial: Arc<[u64]>,
}

impl Packing {
    pub fn new(code: &Program, is_saved: impl Fn(&Variable) -> bool) -> Self {
        let saved = code.variables().iter().filter(|it| is_saved(it));
        let variables = saved.map(|it| (key(&it.identity()), it.clone())).collect();
        Self { variables, initial: code.initial().into() }
    }

    pub fn is_empty(&self) -> bool {
        self.variables.is_empty()
    }

    pub fn variables(&self) -> impl Iterator<Item = &Variable> {
        self.variables.values()
    }

    /// Every value, so that a revision of an initial one changes none.
    pub fn pack_all(&self, kept: &[u64]) -> Packed {
        self.variables.iter().map(|(&key, variable)| (key, variable.pack(kept))).collect()
    }

    /// Those that differ from their initial values.
    pub fn pack(&self, kept: &[u64]) -> Packed {
        let mut packed = Packed::new();
        for (&key, variable) in &self.variables {
            let value = variable.pack(kept);
            if value != variable.pack(&self.initial) {
                packed.insert(key, value);
            }
        }
        packed
    }

    /// Gives each of its variables the value that it had.
    pub fn unpack(&self, kept: &mut [u64], packed: &Packed) {
        for (key, variable) in &self.variables {
            match packed.get(key) {
                Some(value) => variable.unpack(kept, value),
                None => variable.unpack(kept, &variable.pack(&self.initial)),
            }
        }
    }

    /// Whether a revision has taken away any variable that had been changed.
    pub fn lacks_any_of(&self, packed: &Packed) -> bool {
        packed.keys().any(|it| !self.variables.contains_key(it))
    }
}

pub fn key(name: &str) -> Key {
    let [key @ .., _, _] = fingerprint_of_bytes(name.as_bytes()).to_le_bytes();
    key
}
