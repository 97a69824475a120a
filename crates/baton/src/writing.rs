//! Writes a batch through whichever copy answers, and gives no order twice.
//!
//! At another copy a batch is a new write. If its first attempt took effect, a second would start
//! a motor that somebody has stopped in between. So a batch with an order is sent again only if a
//! majority shows its points as they were before the first.

use std::cell::OnceCell;

use anyhow::{Context, Result};
use baton_admin::client::{CopyClient, Error, LineClient, Reading, Readings, State, Written};

use crate::print;

pub async fn write(line: &LineClient, values: &[(&str, f64)]) -> Result<Written> {
    if !values.iter().any(|&(name, value)| is_order(name, value)) {
        return line.any(async |copy| write_at(copy, values).await).await;
    }
    let names: Vec<_> = values.iter().map(|&(name, _)| name).collect();
    // The points before the first attempt that may have taken effect.
    let in_doubt = OnceCell::new();
    let attempt = async |copy: &CopyClient| {
        let present = match copy.read_confirmed(&names).await {
            // Such a majority saves writes. If this reading is old, that only keeps us from a repeat.
            Err(error) if in_doubt.get().is_none() && needs_a_provisional_copy(&error) => {
                copy.read(&names).await?
            }
            confirmed => confirmed?,
        };
        if let Some(before) = in_doubt.get().filter(|&before| !is_untouched(before, &present)) {
            return Ok(as_saved(values, before, &present));
        }
        let written = write_at(copy, values).await;
        if written.as_ref().is_err_and(|error| !error.changed_nothing()) {
            in_doubt.get_or_init(|| present);
        }
        written.map(Some)
    };
    let doubt = "this order may or may not have taken effect; look before you give it again";
    match line.any(attempt).await {
        Ok(written) => {
            written.context("its points have been written since it was sent").context(doubt)
        }
        Err(error) if in_doubt.get().is_some() => Err(error.context(doubt)),
        Err(error) => Err(error),
    }
}

async fn write_at(copy: &CopyClient, values: &[(&str, f64)]) -> Result<Written, Error> {
    copy.write(values).await.inspect_err(|error| {
        if let Error::NoAnswer(_) = error {
            let id = copy.id();
            print::warning(format!("copy {id} went silent, and may still make this write later"));
        }
    })
}

fn needs_a_provisional_copy(error: &Error) -> bool {
    matches!(error, Error::Refused { detail, .. } if detail.contains("needs a provisional one"))
}

/// A stop or a lock-out is none: it is safe to repeat, and must wait for nothing.
fn is_order(name: &str, value: f64) -> bool {
    match name.split_once('.').map(|(_, end)| end) {
        Some("CMD") => value != 0.0,
        Some("TRIP") => value == 0.0,
        Some("MODE" | "MAN" | "ACKED" | "SHELVE") => true,
        _ => false,
    }
}

/// A survivor's writes show in no version, so one that has any cannot tell.
fn is_untouched(before: &Readings, present: &Readings) -> bool {
    let is_same = |(a, b): (&Reading, &Reading)| a.version == b.version && b.unsaved.is_none();
    before.points.values().zip(present.points.values()).all(is_same)
}

/// The answer that was lost, if every point shows the batch, under one new version.
fn as_saved(values: &[(&str, f64)], before: &Readings, present: &Readings) -> Option<Written> {
    let version = present.points.values().next()?.version.as_ref()?;
    let shows = |&(name, value): &(&str, f64)| {
        let (old, new) = (before.points.get(name)?, present.points.get(name)?);
        let is_new = new.version.as_ref() == Some(version) && old.version < new.version;
        (is_new && new.latest() == Some(value)).then(|| (name.to_owned(), version.clone()))
    };
    let versions = values.iter().map(shows).collect::<Option<_>>()?;
    (present.state == State::Serving).then_some(Written { saved: true, versions })
}
