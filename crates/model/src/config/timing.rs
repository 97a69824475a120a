//! Timing, and the rules under which it keeps the promises.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use toml::Spanned;

use super::error::{Checked, Mistake};
use super::file;
use crate::{Condition, Gateways, Line, Motor, PointKind, Timing};

/// Time daemons slew a clock by up to 8.3% by default, so no line may assume much less.
const LEAST_DRIFT_PERCENT: u32 = 10;
const MOST_DRIFT_PERCENT: u32 = 50;
/// Output must resume within two seconds, and the successor needs some of that for its messages.
const LONGEST_WAIT_MS: u128 = 1900;
/// No takeover lasts longer, whether or not it waits for a lease.
const LONGEST_TAKEOVER_MS: u128 = 2000;
/// Failure detection waits for some cycles, which must outlast the delays of a congested network.
const SHORTEST_CYCLE_MS: u128 = 10;
/// Each step of a takeover may wait for a scan, and on a congested network for several.
const LONGEST_CYCLE_MS: u128 = 200;

/// A renewal quotes a stamp that may be a cycle old, and reaches the gateway with the next command.
const RENEWAL_CYCLES: u128 = 2;
/// The same goes for an order, which must be saved in between.
const ORDER_CYCLES: u128 = 3;
/// A device is read after one scan, for use in the next.
const DEVICE_READING_CYCLES: u128 = 2;
/// For the age of the date that an order is given, for saving it, and for the first step.
const CYCLES_BEFORE_A_ROW: u32 = 5;
/// A value from behind another gateway may be two cycles old, and is judged on a slow clock. This is
/// in hundredths of a cycle, and comes to three cycles at the least drift.
const REMOTE_VALUE_CENTICYCLES: u128 = 270;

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
    check_ranges(&timing, keys)?;
    check_renewal(&timing, keys)?;
    check_takeover(&timing, keys)?;
    check_deadlines(&timing, keys)?;
    Ok(timing)
}

fn check_ranges(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    let drift = timing.drift_percent;
    if !(LEAST_DRIFT_PERCENT..=MOST_DRIFT_PERCENT).contains(&drift) {
        let problem = format!("leases cannot rest on a clock drift of {drift}%");
        let remedy =
            format!("set drift_percent from {LEAST_DRIFT_PERCENT} to {MOST_DRIFT_PERCENT}");
        return Err(blame(keys, &[], problem, remedy));
    }
    let cycle = timing.cycle.as_millis();
    if !(SHORTEST_CYCLE_MS..=LONGEST_CYCLE_MS).contains(&cycle) {
        let harm = match cycle < SHORTEST_CYCLE_MS {
            true => "ordinary delays of the network would pass for a holder's failure",
            false => "output may not resume within 2 s",
        };
        let problem = format!("with a cycle of {cycle} ms, {harm}");
        let remedy = format!("set cycle_ms from {SHORTEST_CYCLE_MS} to {LONGEST_CYCLE_MS}");
        return Err(blame(keys, &[&keys.cycle_ms], problem, remedy));
    }
    Ok(())
}

fn check_renewal(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    let (cycle, usable) = (timing.cycle.as_millis(), timing.usable_lease().as_millis());
    let needed = (timing.renewal_interval() + timing.retry).as_millis() + RENEWAL_CYCLES * cycle;
    if usable > needed {
        return Ok(());
    }
    let problem = format!(
        "a lease is usable for {usable} ms after drift, and would lapse before a retried renewal \
         has reached the gateways ({needed} ms)"
    );
    let least = timing.on_another_clock(Duration::from_millis(needed as u64 + 1)).as_millis() + 1;
    let remedy = match least <= longest_lease_ms(timing) {
        true => format!("raise lease_ms to {least}"),
        false => format!("lower {}", those_above_the_usual(timing)),
    };
    let suspects = [&keys.lease_ms, &keys.renew_ms, &keys.retry_ms, &keys.cycle_ms];
    Err(blame(keys, &suspects, problem, remedy))
}

/// The settings that take more of a lease than the defaults do, each with its default.
fn those_above_the_usual(timing: &Timing) -> String {
    let settings = |it: &Timing| {
        let [renew, retry, cycle] = [it.renew, it.retry, it.cycle].map(|span| span.as_millis());
        let drift = it.drift_percent.into();
        [("renew_ms", renew), ("retry_ms", retry), ("cycle_ms", cycle), ("drift_percent", drift)]
    };
    let pairs = settings(timing).into_iter().zip(settings(&Timing::default()));
    let above = pairs.filter(|(ours, usual)| ours > usual);
    Vec::from_iter(above.map(|(_, (key, usual))| format!("{key} to {usual}"))).join(" and ")
}

fn longest_lease_ms(timing: &Timing) -> u128 {
    LONGEST_WAIT_MS * u128::from(100 - timing.drift_percent) / 100
}

fn check_takeover(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    let wait = timing.lease.as_millis() * 100 / u128::from(100 - timing.drift_percent);
    if wait > LONGEST_WAIT_MS {
        let problem = format!("a takeover could wait {wait} ms, and output must resume within 2 s");
        let remedy = format!("lower lease_ms to {}", longest_lease_ms(timing));
        return Err(blame(keys, &[&keys.lease_ms], problem, remedy));
    }
    let least = LONGEST_TAKEOVER_MS.max(wait + timing.cycle.as_millis() + 1);
    if timing.hold.as_millis() < least {
        let problem = "outputs could go to their safe state during an ordinary takeover".into();
        return Err(blame(keys, &[&keys.hold_ms], problem, format!("raise hold_ms to {least}")));
    }
    Ok(())
}

fn check_deadlines(timing: &Timing, keys: &file::Timing) -> Checked<()> {
    for (name, key, span, cycles) in [
        ("max_input_age_ms", &keys.max_input_age_ms, timing.max_input_age, 1),
        ("action_deadline_ms", &keys.action_deadline_ms, timing.action_deadline, ORDER_CYCLES),
        ("max_settings_age_ms", &keys.max_settings_age_ms, timing.max_settings_age, 1),
    ] {
        let least = cycles * timing.cycle.as_millis();
        if span.as_millis() < least {
            let unit = if cycles == 1 { "a cycle".into() } else { format!("{cycles} cycles") };
            let problem = format!("{name} is shorter than {unit}, which a sound line can take");
            let remedy = format!("raise {name} to {least}");
            return Err(blame(keys, &[key, &keys.cycle_ms], problem, remedy));
        }
    }
    Ok(())
}

/// Checks that an action or a start has the time to wait for its conditions.
pub fn check_action_deadline(line: &Line, keys: &file::Timing) -> Checked<()> {
    let least = (line.timing.interlocked_order() + longest_queue(line)).as_millis();
    let mut interlocks = line
        .actuators
        .iter()
        .filter(|it| it.actions)
        .flat_map(|it| &it.interlocks)
        .flat_map(Condition::points);
    let mut of_starts = line
        .motors
        .iter()
        .flat_map(|it| it.interlocks.iter().chain(&it.permissives))
        .flat_map(Condition::points);
    if line.timing.action_deadline.as_millis() >= least
        || interlocks.all(|&it| matches!(line.catalog.kind(it), PointKind::Measured(_)))
            && !of_starts.any(|&it| line.keepers().any(|(point, _)| point == it))
    {
        return Ok(());
    }
    let problem =
        "an action or a start could expire while it waits for its conditions, even on a sound line";
    let remedy = format!("raise action_deadline_ms to {least}");
    Err(blame(keys, &[&keys.action_deadline_ms], problem.into(), remedy))
}

/// A start that reads another gateway's block waits for that gateway, and orders that read its motor wait behind it.
fn longest_queue(line: &Line) -> Duration {
    let keepers: BTreeMap<_, _> = line.keepers().collect();
    let reads_across = |motor: &Motor| {
        let own = line.actuators[motor.actuator.index()].gateway;
        let mut conditions =
            motor.interlocks.iter().chain(&motor.permissives).flat_map(Condition::points);
        conditions.any(|it| keepers.get(it).is_some_and(|&keeper| keeper != own))
    };
    if line.motors.iter().any(reads_across) {
        line.timing.max_input_age * 2
    } else {
        Duration::ZERO
    }
}

/// Checks that the last of a row's starts is in time if all are given at once. A revision that is already saved runs all the same.
///
/// A crossing takes a cycle for the step to be confirmed, and then waits for the next gateway's scan. At worst, a round
/// of all the row's gateways takes one cycle less than two for each.
pub fn check_rows(line: &Line, text: &str) -> Checked<()> {
    let row = line.schedule().longest_row();
    let (crossings, gateways) = (row.len().saturating_sub(1), Gateways::from_iter(row).len());
    let cycles = 2 * crossings - crossings / gateways.max(1);
    let least = line.timing.cycle * (cycles as u32 + CYCLES_BEFORE_A_ROW);
    if crossings < 2 || line.timing.action_deadline >= least {
        return Ok(());
    }
    let problem = format!(
        "a row of blocks crosses gateways {crossings} times, so its last start could expire, even on a sound line"
    );
    let remedy = format!("raise action_deadline_ms to {}", least.as_millis());
    let keys = toml::from_str::<file::File>(text).expect("it has been parsed before").timing;
    Err(blame(&keys, &[&keys.action_deadline_ms], problem, remedy))
}

/// Checks that a line's inputs are good while nothing fails, which depends on where they come from.
pub fn check_input_age(line: &Line, keys: &file::Timing) -> Checked<()> {
    let (cycle, most) = (line.timing.cycle.as_millis(), line.timing.max_input_age.as_millis());
    let refuse = |what, least| {
        let problem = format!("{what} would be too old to use, even on a sound line");
        let remedy = format!("raise max_input_age_ms to {least}");
        Err(blame(keys, &[&keys.max_input_age_ms, &keys.cycle_ms], problem, remedy))
    };
    let slowest_percent = u128::from(100 - line.timing.drift_percent);
    let remote = (REMOTE_VALUE_CENTICYCLES * cycle).div_ceil(slowest_percent);
    if most < remote && !line.remote_readings().is_empty() {
        return refuse("a value from behind another gateway", remote);
    }
    let has_devices = line.gateways.iter().any(|gateway| !gateway.devices.is_empty());
    if most < DEVICE_READING_CYCLES * cycle && has_devices {
        return refuse("a device's reading", DEVICE_READING_CYCLES * cycle);
    }
    Ok(())
}

/// Whether any block reads another gateway's sensor, or a point of a block behind another gateway.
/// Points at the first suspect that the file sets, or else at the drift. The defaults are safe, so
/// it sets one of them.
fn blame(keys: &file::Timing, suspects: &[&Key], problem: String, remedy: String) -> Mistake {
    let span = suspects.iter().find_map(|key| key.as_ref()).map(Spanned::span);
    let span = span.or(keys.drift_percent.as_ref().map(Spanned::span));
    Mistake::new(span.map_or(0, |span| span.start), problem, remedy)
}
