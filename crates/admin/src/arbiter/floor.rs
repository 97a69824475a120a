//! The file `floor` of a line that was made from a backup: an epoch above which its gateways start.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use baton_files::disk::checked;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{Epoch, SanityLimit};

use crate::files;

/// The start of 2026, in Unix time.
const FIRST_DATE: Duration = Duration::from_secs(1_767_225_600);
/// No line has tokens so often for long. The generations that every node believes last for 44 years.
const GENERATION: Duration = Duration::from_secs(6 * 3600);
/// What is left of those, however wrong the date.
const SPARE_GENERATIONS: u32 = 1_000;

pub(crate) fn raise_floor(dir: &LineDir, epoch: Epoch) -> Result<()> {
    if epoch <= load::floor(dir) {
        return Ok(());
    }
    files::write_public(&dir.floor(), checked::with_checksum(&epoch.to_string()).as_bytes())
}

/// The floor of a line that takes an earlier one's place. Its devices may remember that one's epochs, which nothing
/// else does, and only the date has surely gone on faster.
pub(super) fn by_date(now: SystemTime) -> Epoch {
    let passed = now.duration_since(SystemTime::UNIX_EPOCH + FIRST_DATE).unwrap_or_default();
    let each_second = Epoch::of_generation(1).0 / GENERATION.as_secs();
    let most = Epoch::of_generation(SanityLimit::HALFWAY.generation() - SPARE_GENERATIONS);
    let dated = Epoch(passed.as_secs().saturating_mul(each_second)).min(most);
    // In the middle of an era, the line might have no room for a token.
    dated.next_era().past_tokens()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_of_any_date_rises_with_it_and_leaves_room_for_every_token() {
        let mut last = Epoch::NONE;
        for second in 0..2 * GENERATION.as_secs() {
            let floor = by_date(SystemTime::UNIX_EPOCH + FIRST_DATE + Duration::from_secs(second));
            assert!(floor > last && !floor.is_token(), "{second}");
            assert_eq!(floor.tokens_left(), Epoch::NONE.tokens_left(), "{second}");
            last = floor;
        }
    }
}
