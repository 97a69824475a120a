//! Protocol 14 has no slips. So the keys of a survivor's writes take forms that the last release knows.

use crate::{Key, Merge, Operation, Request, Slip, State, Version};

/// The disk holds them as an inherited merge. Each name begins with a space, as no point's does.
const ON_DISK: (u32, u64) = (0, u64::MAX - 1);

pub(super) fn to_merge<'a>(slips: impl Iterator<Item = &'a Slip>) -> Option<Merge> {
    let value = |slip: &Slip| {
        slip.key.as_ref().map(|it| (format!(" {}", it.name), it.digest.into(), slip.version))
    };
    let values = Vec::from_iter(slips.filter_map(value));
    (!values.is_empty()).then_some(Merge { serial: ON_DISK, values })
}

pub(super) fn take_from(merges: &mut Vec<Merge>) -> Vec<Slip> {
    let values = merges.extract_if(.., |it| it.serial == ON_DISK).flat_map(|it| it.values);
    let slip = |(name, digest, version): (String, f64, _)| {
        let key = Some(Key { name: name.trim_start().into(), digest: digest as u32 });
        Slip { version, key, ..Slip::default() }
    };
    values.map(slip).collect()
}

/// A request that enters the key of a merged write, and changes nothing. It is refused if that write has given way.
pub(super) fn request(state: &State, slip: &Slip) -> Request {
    let unmet = |register| {
        let Version(view, part, index, count) = state.as_read(register).version;
        (register, Version(view, part, index, count ^ 1))
    };
    let operation = match state.winners_over(slip).into_keys().next() {
        Some(lost) => Operation::Write { values: Vec::new(), conditions: vec![unmet(lost)] },
        None => Operation::Confirm(Vec::new()),
    };
    Request { key: slip.key.clone(), ..operation.into() }
}
