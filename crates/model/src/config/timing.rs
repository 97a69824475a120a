//! Timing, and the rules that keep it safe.

use std::num::NonZeroU32;
use std::time::Duration;

use toml::Spanned;

use super::error::{Checked, Mistake};
use super::file;
use crate::Timing;

/// Time daemons slew a clock by up to 8.3% by default, so no line may assume much less.
const LEAST_DRIFT_PERCENT: u32 = 10;
const MOST_DRIFT_PERCENT: u32 = 50;
/// Output must resume within two seconds, and the successor needs some of that for its messages.
const LONGEST_WAIT_MS: u128 = 1900;

type Key = Option<Spanned<NonZeroU32>>;

pub fn resolve(keys: &file::Timing) -> Checked<Timing> {
    let usual = Timing::default();
    let read = |key: &Key, usual| {
        key.as_ref().map_or(usual, |ms| Duration::from_millis(ms.get_ref().get().into()))
    };
    let timing = Timing {
        cycle: read(&keys.cycle_ms, usual.cycle),
        lease: read(&keys.lease_ms, usual.lease),
        renew: read(&keys.renew_ms, usual.renew),
        retry: read(&keys.retry_ms, usual.retry),
        drift_percent: keys.drift_percent.as_ref().map_or(usual.drift_percent, |d| *d.get_ref()),
        max_input_age: read(&keys.max_input_age_ms, usual.max_input_age),
        hold: read(&keys.hold_ms, usual.hold),
        action_deadline: read(&keys.action_deadline_ms, usual.action_deadline),
        max_settings_age: read(&keys.max_settings_age_ms, usual.max_settings_age),
    };
    check_lease(&timing, keys)?;
    check_cycle(&timing, keys)?;
    Ok(timing)
}

fn check_lease(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    let drift = timing.drift_percent;
    if !(LEAST_DRIFT_PERCENT..=MOST_DRIFT_PERCENT).contains(&drift) {
        let problem = format!("leases cannot rest on a clock drift of {drift}%");
        let remedy =
            format!("set drift_percent from {LEAST_DRIFT_PERCENT} to {MOST_DRIFT_PERCENT}");
        return Err(blame(keys, &[], problem, remedy));
    }
    let usable = timing.usable_lease().as_millis();
    let needed = (timing.renew + timing.retry).max(timing.cycle).as_millis();
    if usable <= needed {
        let problem = format!(
            "a lease is usable for {usable} ms after drift, and would lapse before a cycle or a \
             retried renewal ({needed} ms)"
        );
        let suspects = [&keys.lease_ms, &keys.renew_ms, &keys.retry_ms, &keys.cycle_ms];
        return Err(blame(keys, &suspects, problem, "raise lease_ms, or lower renew_ms".into()));
    }
    let wait = timing.lease.as_millis() * 100 / u128::from(100 - drift);
    if wait > LONGEST_WAIT_MS {
        let problem = format!("a takeover could wait {wait} ms, and output must resume within 2 s");
        let most = LONGEST_WAIT_MS * u128::from(100 - drift) / 100;
        return Err(blame(keys, &[&keys.lease_ms], problem, format!("lower lease_ms to {most}")));
    }
    let takeover = wait + timing.cycle.as_millis();
    if timing.hold.as_millis() <= takeover {
        let problem = "outputs could go to their safe state during an ordinary takeover".into();
        let remedy = format!("raise hold_ms above {takeover}");
        return Err(blame(keys, &[&keys.hold_ms, &keys.lease_ms, &keys.cycle_ms], problem, remedy));
    }
    Ok(())
}

fn check_cycle(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    let cycle = timing.cycle.as_millis();
    for (name, key, span) in [
        ("max_input_age_ms", &keys.max_input_age_ms, timing.max_input_age),
        ("action_deadline_ms", &keys.action_deadline_ms, timing.action_deadline),
        ("max_settings_age_ms", &keys.max_settings_age_ms, timing.max_settings_age),
    ] {
        if span < timing.cycle {
            let problem = format!("{name} is shorter than a cycle");
            let remedy = format!("raise it to at least {cycle}");
            return Err(blame(keys, &[key, &keys.cycle_ms], problem, remedy));
        }
    }
    Ok(())
}

/// Points at the first suspect that the file sets, or else at the drift. The defaults are safe, so
/// it sets one of them.
fn blame(keys: &file::Timing, suspects: &[&Key], problem: String, remedy: String) -> Mistake {
    let span = suspects.iter().find_map(|key| key.as_ref()).map(Spanned::span);
    let span = span.or(keys.drift_percent.as_ref().map(Spanned::span));
    Mistake::new(span.map_or(0, |span| span.start), problem, remedy)
}
