//! Packs a survivor's oldest writes into one entry.

use std::collections::BTreeSet;

use crate::entry::size_of;
use crate::state::Adopted;
use crate::{Adoption, Merge, Slip, State};

/// One entry takes about so many bytes. That is the largest recipe, and a little more.
const ROOM: usize = 64 << 10;

/// The first of these slips, and of the writes after the one that it `follows`. There is none if the first write names
/// a point that has no register yet.
pub(super) fn pack<'a>(
    state: &State,
    (merges, replies): (&[Merge], &BTreeSet<(u32, u64)>),
    slips: impl Iterator<Item = &'a Slip>,
    follows: Option<(u32, u64)>,
) -> Option<Adoption> {
    let merges = &merges[merges.partition_point(|it| Some(it.serial) <= follows)..];
    let mut taken = 0;
    let mut fits = |size: usize| {
        let fits = taken == 0 || taken + size <= ROOM;
        taken += if fits { size } else { 0 };
        fits
    };
    let writes = merges.iter().map_while(|it| by_number(state, it, replies.contains(&it.serial)));
    let mut writes = Vec::from_iter(writes.take_while(|it| fits(size_of(it))));
    let left_out = merges.get(writes.len()).map(|it| it.serial);
    if writes.is_empty() && left_out.is_some() {
        return None;
    }
    let has_more = merges.get(writes.len()).is_some_and(|it| by_number(state, it, false).is_some());
    let slips =
        slips.take_while(|it| !has_more && left_out.is_none_or(|next| it.version.serial() < next));
    let slips = slips.take_while(|it| fits(size_of(it))).cloned().collect();

    Adopted::drop_replaced(&mut writes);
    Some(Adoption { writes, slips, follows, has_more })
}

/// All the values of one write replace the same version.
fn by_number(state: &State, merge: &Merge, is_reply: bool) -> Option<Adopted> {
    let values = merge.values.iter().map(|it| Some((state.register(&it.0)?, it.1)));
    Some(Adopted {
        serial: merge.serial,
        is_reply,
        replaced: merge.values.first()?.2,
        values: values.collect::<Option<_>>()?,
    })
}
