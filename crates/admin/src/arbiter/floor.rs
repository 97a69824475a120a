//! A line's file `floor`: an epoch above which its gateways start, whatever has become of their disks.
//!
//! No majority gets above a generation without hearing of it. So each is noted where a replaced host's share comes from.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use baton_files::disk::checked;
use baton_files::layout::{LineDir, PlantDir};
use baton_files::load;
use baton_lease::Token;
use baton_model::{CopyId, Epoch, SanityLimit};

use crate::{files, init};

/// The start of 2026, in Unix time.
const FIRST_DATE: Duration = Duration::from_secs(1_767_225_600);
/// No line has tokens so often for long. The generations that every node believes last for 44 years.
const GENERATION: Duration = Duration::from_secs(6 * 3600);
/// What is left of those, however wrong the date.
const SPARE_GENERATIONS: u32 = 1_000;

/// Notes any generation that a token opens, in the plant in `dir`. Do this before the token is delivered.
pub fn note_token(dir: &Path, token: &Token) -> Result<()> {
    if !token.terms.epoch.opens_generation() {
        return Ok(());
    }
    let keys = load::public_keys(&PlantDir::new(dir).line(&token.terms.line))?;
    let mut editions = [&keys].into_iter().chain(keys.also.as_deref());
    ensure!(
        token.is_signed(|text, by| editions.any(|it| it.arbiter.verify(text, &by.into()))),
        "it was not signed by this plant's arbiter"
    );
    note(dir, &token.terms.line, token.terms.epoch)
}

/// Raises a line's floor, in the plant in `dir` and in its hosts' shares.
pub(super) fn note(dir: &Path, line: &str, epoch: Epoch) -> Result<()> {
    let plants = [dir.to_owned()].into_iter().chain(init::folders_of_hosts(dir).0);
    let dirs = plants.map(|it| PlantDir::new(it).line(line));
    dirs.filter(|it| it.path().exists()).try_for_each(|it| raise_floor(&it, epoch))
}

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
    Epoch(passed.as_secs().saturating_mul(each_second)).min(most).owned_by(CopyId(0))
}
