//! Reads the keys of a survivor's writes from a file that was written before there were slips.

use crate::{Key, Merge, Slip};

/// The disk holds them as an inherited merge. Each name begins with a space, as no point's does.
const ON_DISK: (u32, u64) = (0, u64::MAX - 1);

pub(super) fn take_from(merges: &mut Vec<Merge>) -> Vec<Slip> {
    let values = merges.extract_if(.., |it| it.serial == ON_DISK).flat_map(|it| it.values);
    let slip = |(name, digest, version): (String, f64, _)| {
        let key = Some(Key { name: name.trim_start().into(), digest: digest as u32 });
        Slip { version, key, ..Slip::default() }
    };
    values.map(slip).collect()
}
