//! `baton restore`.

mod batches;
mod formulas;
mod plant;
mod retained;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::client::{
    Catalog, CatalogPoint, CopyClient, LineClient, MAX_BATCH, Reading, Readings, State, Write,
};
use baton_admin::files;
use baton_control::Trip;
use baton_model::{Command, Usage};
use serde::Serialize;

use crate::backup::{self, Backup};
use crate::block_on;
use crate::points::await_allowance;
use crate::print::{self, Format, count};
use crate::target::Target;

/// An output is shown to within half of this, in percent.
const OUTPUT_STEP: f64 = 0.1;

#[derive(clap::Args, Clone)]
pub struct Args {
    /// What `baton backup` wrote: a line's file, or a whole plant's folder
    file: PathBuf,
    /// Show what would change, and write nothing
    #[arg(long)]
    dry_run: bool,
    /// Also restore loops' modes and manual outputs, motors' commands, points that actuators follow, and programs' inputs. This can start machinery
    #[arg(long)]
    with_modes: bool,
    /// Also restore programs' RETAIN variables. Each such program starts again from them, as after a blackout
    #[arg(long)]
    with_retained: bool,
    /// Leave out points that the line no longer has, or that no longer take their values
    #[arg(long)]
    skip_unfit: bool,
    /// Take a file from `baton export`. It is no backup, and may undo writes that were saved
    #[arg(long)]
    from_export: bool,
    /// Give the values to a survivor, which cannot save them. Restore again when a majority is back
    #[arg(long)]
    unsaved: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
    /// Only refuse what would be refused, and say nothing else.
    #[arg(skip)]
    only_checks: bool,
}

impl Args {
    fn warn(&self, text: impl std::fmt::Display) {
        if !self.only_checks {
            print::warning(text);
        }
    }
}

/// What has been restored, or would be.
#[derive(Default, Serialize)]
struct Restored<'a> {
    changes: Vec<Change<'a>>,
    left_out: Vec<Change<'a>>,
    saved: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    formulas: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    retained: Vec<String>,
    /// Those of them that are found stopped afterwards.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stopped: Vec<String>,
    /// The ended batches that the backup has, and the line lacks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    lacking_batches: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
struct Change<'a> {
    point: &'a str,
    from: Option<f64>,
    to: f64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if args.file.is_dir() {
        return plant::run(&args);
    }
    let (report, text) = restore(&args)?;
    args.format.report(&report, text)?;
    Ok(ExitCode::SUCCESS)
}

fn read(args: &Args) -> Result<Backup> {
    let backup: Backup = files::read_json(&args.file, "a backup")?;
    ensure!(
        !backup.last_known || args.from_export,
        "{} is an export of last-known values and no backup, so it may undo writes that were saved: \
         restore a backup, or add --from-export",
        args.file.display()
    );
    Ok(backup)
}

/// Returns what to say of it, to a program and to a person.
fn restore(args: &Args) -> Result<(serde_json::Value, String)> {
    let mut backup = read(args)?;
    block_on(async {
        let line = args.target.connect().await?;
        let (ours, theirs) = (line.name(), &backup.line);
        ensure!(
            ours == theirs,
            "this backup is of {theirs}; to give it to {ours}, edit its `line`"
        );
        let copy = line.current_copy().await?;
        let catalog = copy.catalog().await?;
        backup.add_recipes_amounts(&catalog);
        let restored = give(args, &backup, (&line, copy), &catalog).await?;
        Ok((serde_json::to_value(&restored)?, describe(&backup, &restored, args.dry_run)))
    })
}

/// Whatever can be refused is refused before the first write.
async fn give<'a>(
    args: &Args,
    backup: &'a Backup,
    (line, copy): (&LineClient, &CopyClient),
    catalog: &Catalog,
) -> Result<Restored<'a>> {
    let names = choose(args, backup, catalog)?;
    let present = backup::read(copy, &names).await?;
    let state = present.state;
    await_allowance(copy).await?;
    if !args.only_checks {
        crate::points::warn_unless_serving(state);
    }
    let programs = retained::choose(args, backup, copy).await?;
    let mut formulas = formulas::choose(args, backup, (copy, catalog)).await?;
    if state == State::Survivor {
        allow_for_a_survivor(args, !programs.is_empty(), &mut formulas)?;
    }
    let (same, differing) = compare(backup, &names, &present);
    let running = motors_not_stopped(copy, &only(Usage::Trip, catalog, &differing)).await?;
    let effects = effects(catalog);
    let (mut changes, left_out): (Vec<_>, Vec<_>) = differing.into_iter().partition(|change| {
        args.with_modes
            || !would_move_machinery(args, &effects, change)
                && !would_stop_a_motor(args, &running, change)
    });
    let programs = retained::with_points(copy, programs).await?;
    for Change { point, .. } in &left_out {
        if let Some(program) = programs.iter().find(|it| it.uses(point)) {
            bail!(
                "{} would run on the backup's retained values and on today's {point}; nothing was \
                 changed: add --with-modes, or first give that point the backup's value",
                program.name()
            );
        }
    }
    let retained = Vec::from_iter(programs.iter().map(|it| it.name().to_owned()));
    if args.only_checks {
        return Ok(Restored::default());
    }
    if args.with_modes {
        warn_of_outputs_that_stay(copy, backup, &only(Usage::Mode, catalog, &same)).await?;
    }
    let lacking_batches = batches::lacking(line, backup).await;
    let (mut saved, mut stopped) = (false, Vec::new());
    if !args.dry_run {
        let same = if args.with_modes { only(Usage::Setting, catalog, &same) } else { Vec::new() };
        await_allowance(copy).await?;
        // These need the highest role, so a token that lacks it has changed nothing.
        formulas::write(line, &formulas).await?;
        saved =
            write_in_turns((line, copy), backup, programs, (&same, &mut changes), &effects).await?;
        stopped = retained::stopped(copy, &retained).await;
        // What a survivor has already may be on its disk alone.
        saved &= !changes.is_empty() || state != State::Survivor;
        ensure!(
            saved || args.unsaved,
            "the line lost its majority, so the restore is NOT SAVED: run it again when one is back"
        );
    }
    let formulas = formulas.iter().map(|it| format!("{} of {}-{}", it.name, it.unit, it.recipe));
    let formulas = formulas.collect();
    Ok(Restored { changes, left_out, saved, formulas, retained, stopped, lacking_batches })
}

/// Writes the programs' values and the `changes`, to which it adds any of the `same` that no longer is. Returns whether all is saved.
async fn write_in_turns<'a>(
    (line, copy): (&LineClient, &CopyClient),
    backup: &Backup,
    programs: Vec<retained::Program>,
    (same, changes): (&[Change<'a>], &mut Vec<Change<'a>>),
    effects: &BTreeMap<&str, String>,
) -> Result<bool> {
    let turns = retained::in_turns(programs, changes.iter().map(|it| it.point));
    let (mut due, mut saved) = (std::mem::take(changes), true);
    for turn in turns {
        // Until it waits, a program or a person may yet change a point that was found to be the same.
        let is_used = |point: &&str| turn.iter().any(|it| it.uses(point));
        let doubted = Vec::from_iter(same.iter().map(|it| it.point).filter(is_used));
        if !due.is_empty() || !doubted.is_empty() || turn.len() > 1 {
            retained::write(copy, &turn, true).await?;
        }
        if !doubted.is_empty() {
            let present = crate::points::read(copy, &doubted).await;
            let present = present.context("programs may have stopped: run it again")?;
            due.extend(compare(backup, &doubted, &present).1);
        }
        changes.extend(&due);
        // Those that move machinery are in the first write, and so in one.
        due.sort_by_key(|it| !effects.contains_key(it.point));
        let (first, rest) = due.split_at(due.len().min(MAX_BATCH));
        saved &= write(line, first).await?;
        retained::write(copy, &turn, false).await?;
        for more in rest.chunks(MAX_BATCH) {
            await_allowance(copy).await?;
            saved &= write(line, more).await?;
        }
        due.clear();
    }
    Ok(saved)
}

/// The points that have the backup's value, and those that differ.
fn compare<'a>(
    backup: &Backup,
    names: &[&'a str],
    present: &Readings,
) -> (Vec<Change<'a>>, Vec<Change<'a>>) {
    let change = |&point: &&'a str| {
        let (to, reading) = (backup.points[point], present.points.get(point));
        Change { point, from: reading.and_then(|it| replaced_by(to, it, present.state)), to }
    };
    names.iter().map(change).partition(|it| it.from == Some(it.to))
}

/// The value in use, unless that is `value` already and only an override, which a majority can save.
fn replaced_by(value: f64, reading: &Reading, state: State) -> Option<f64> {
    let used = backup::in_use(reading);
    if used == Some(value) && state != State::Survivor { reading.value } else { used }
}

/// It can save nothing.
fn allow_for_a_survivor(
    args: &Args,
    has_programs: bool,
    formulas: &mut Vec<baton_api::FormulaRequest>,
) -> Result<()> {
    if !std::mem::take(formulas).is_empty() {
        args.warn("leaving out the formulas, which a survivor cannot save");
    }
    ensure!(
        !has_programs || args.dry_run,
        "a survivor cannot restore retained values; nothing was changed: bring back a majority"
    );
    ensure!(
        args.unsaved || args.dry_run,
        "a survivor cannot save a restore, and a saved write that it missed would undo it; \
                 nothing was changed: bring back a majority, or add --unsaved to drive on these \
                 values until then"
    );
    args.warn(
        "a saved write that this survivor missed will return, whatever is written here: \
                 restore again when a majority is back",
    );
    Ok(())
}

fn describe(backup: &Backup, restored: &Restored, dry_run: bool) -> String {
    let Restored { changes, left_out, saved, formulas, retained, stopped, lacking_batches } =
        restored;
    let outcome = match (dry_run, saved) {
        (true, _) => "would change",
        (false, true) => "restored and saved",
        (false, false) => "restored, NOT SAVED until a majority returns",
    };
    let rows = changes.iter().map(|Change { point, from, to }| {
        format!("{point}\t{}\t{to}", from.map_or("-".into(), |from| from.to_string()))
    });
    let (table, points) =
        (print::table("POINT\tFROM\tTO", rows), count(changes.len(), "point", "points"));
    let mut text = match (changes.len(), left_out.len()) {
        (0, 0)
            if backup.retained.is_empty() && formulas.is_empty() && lacking_batches.is_empty() =>
        {
            format!("Nothing differs from the backup of {}.", backup.taken)
        }
        (0, 0) => format!("No point differs from the backup of {}.", backup.taken),
        (0, _) => format!("Nothing is restored from the backup of {}.", backup.taken),
        _ => format!("{table}\n\n{points} {outcome}, from the backup of {}.", backup.taken),
    };
    if !left_out.is_empty() {
        let points = count(left_out.len(), "point that differs is", "points that differ are");
        text += &format!("\n{points} left out, since actuators would move: see --with-modes.");
    }
    let verb = if dry_run { "would be" } else { "are" };
    if !formulas.is_empty() {
        text += &format!("\nThese formulas {verb} restored: {}.", formulas.join(", "));
    }
    if !retained.is_empty() {
        text += &format!("\nThe retained values of {} {verb} restored.", retained.join(", "));
    }
    if !stopped.is_empty() {
        text +=
            &format!("\nThese programs are STOPPED: {}. See `baton alarms`.", stopped.join(", "));
    }
    if let Some(newest) = lacking_batches.first() {
        text += &format!(
            "\nThe line lacks {} of the backup, up to {newest}, and a restore puts none back. \
             Keep this file: a backup that replaces it takes them over.",
            count(lacking_batches.len(), "ended batch", "ended batches")
        );
    }
    text
}

/// The points to restore. The whole file is checked here, so that a bad one changes nothing.
fn choose<'a>(args: &Args, backup: &'a Backup, catalog: &Catalog) -> Result<Vec<&'a str>> {
    let known: BTreeMap<_, _> = catalog.points.iter().map(|point| (&point.name, point)).collect();
    let mut names = Vec::new();
    for (name, value) in &backup.points {
        match usage_if_fit(backup, known.get(name).copied(), *value) {
            // Any other cause of a trip would be a lie. It left its motor's command at stop.
            Ok(Usage::Trip) if Trip::of(*value) != Some(Trip::LockedOut) => {}
            Ok(_) => {
                if let Some(in_recipe) = known[name].in_recipe.filter(|_| !args.only_checks) {
                    backup::warn_of_amount(name, *value, in_recipe);
                }
                names.push(name.as_str());
            }
            Err(why) if args.skip_unfit => {
                args.warn(format!("leaving out {name} = {value}: {why}"));
            }
            Err(why) => bail!(
                "the line cannot be given {name} = {value}: {why}; correct the file, or add --skip-unfit"
            ),
        }
    }
    Ok(names)
}

fn usage_if_fit(
    backup: &Backup,
    point: Option<&CatalogPoint>,
    value: f64,
) -> Result<Usage, String> {
    let point = point.ok_or("there is no such point")?;
    backup.check_meaning(&point.name, backup::meaning(point, value))?;
    point.domain().admit(value).map_err(|misfit| format!("it {misfit}"))?;
    let usage = backup::usage(point).filter(|&usage| usage != Usage::Record);
    match usage.ok_or("it is not a setting")? {
        Usage::Trip if value == 0.0 => Err("a restore resets no trip".into()),
        usage => Ok(usage),
    }
}

fn only<'a>(usage: Usage, catalog: &Catalog, changes: &[Change<'a>]) -> Vec<Change<'a>> {
    let points = catalog.points.iter().filter(|it| backup::usage(it) == Some(usage));
    let names = BTreeSet::from_iter(points.map(|it| &*it.name));
    changes.iter().filter(|it| names.contains(it.point)).copied().collect()
}

/// Of the motors that these trips would lock out.
async fn motors_not_stopped(copy: &CopyClient, changes: &[Change<'_>]) -> Result<BTreeSet<String>> {
    let command = |change: &Change| Some(format!("{}.CMD", change.point.strip_suffix(".TRIP")?));
    let commands = Vec::from_iter(changes.iter().filter_map(command));
    let names: Vec<_> = commands.iter().map(String::as_str).collect();
    let mut readings = crate::points::read(copy, &names).await?.points;
    readings.retain(|_, reading| reading.latest() != Some(Command::Stop.value()));
    Ok(readings.keys().filter_map(|name| Some(name.strip_suffix(".CMD")?.into())).collect())
}

/// The lock-out may have been released since the backup, for a good reason. Warns if so.
fn would_stop_a_motor(
    args: &Args,
    running: &BTreeSet<String>,
    Change { point, to, .. }: &Change,
) -> bool {
    let motor = point.strip_suffix(".TRIP").filter(|&motor| running.contains(motor));
    if let Some(motor) = motor {
        args.warn(format!(
            "leaving out the lock-out of {motor}, which would stop it: add --with-modes, or `baton set {point}={to}`"
        ));
    }
    motor.is_some()
}

/// A point that an actuator goes by is a manual output by another name. Nor can a program's recipe be told from its start.
fn effects(catalog: &Catalog) -> BTreeMap<&str, String> {
    let inputs = catalog.points.iter().filter(|it| it.steers_program);
    let followed = catalog.actuators.iter().filter_map(|it| Some((it.follows.as_ref()?, &it.name)));
    let moving = catalog.points.iter().filter_map(|it| Some((&it.name, it.moves.as_ref()?)));
    let moves =
        moving.chain(followed).map(|(point, name)| (&**point, format!("would move {name}")));
    let modes = catalog.points.iter().filter(|it| backup::usage(it) == Some(Usage::Mode));
    (inputs.map(|it| (&*it.name, "a program reads or sets".into())).chain(moves))
        .chain(modes.map(|it| (&*it.name, "can move machinery".into())))
        .collect()
}

/// Warns if so.
fn would_move_machinery(
    args: &Args,
    effects: &BTreeMap<&str, String>,
    Change { point, to, .. }: &Change,
) -> bool {
    let effect = effects.get(point);
    if let Some(effect) = effect {
        args.warn(format!(
            "leaving out {point} = {to}, which {effect}: add --with-modes, or `baton set {point}={to}`"
        ));
    }
    effect.is_some()
}

/// No change of mode moves an output. Nor is an equal `.MAN` written again, since it may have been out of
/// use when the backup was taken, and would then move a valve to where it never was.
async fn warn_of_outputs_that_stay(
    copy: &CopyClient,
    backup: &Backup,
    same: &[Change<'_>],
) -> Result<()> {
    let in_manual = |name: &str| backup.points.get(&format!("{name}.MODE")) == Some(&0.0);
    let outputs: BTreeMap<_, _> = same
        .iter()
        .filter_map(|it| Some((it.point.strip_suffix(".MAN").filter(|name| in_manual(name))?, it)))
        .map(|(name, it)| (format!("{name}.OUT"), it))
        .collect();
    let names: Vec<_> = outputs.keys().map(String::as_str).collect();
    for (name, reading) in crate::points::read(copy, &names).await?.points {
        if let Some(Change { point, to, .. }) = outputs.get(&name)
            && let Some(output) = reading.beyond_saved().or(reading.value)
            && (output - to).abs() > OUTPUT_STEP
        {
            print::warning(format!(
                "{name} stays at {output:.1}, since {point} is {to} already: `baton set {point}={to}` moves it"
            ));
        }
    }
    Ok(())
}

/// Returns whether a majority has it all.
async fn write(line: &LineClient, changes: &[Change<'_>]) -> Result<bool> {
    if changes.is_empty() {
        return Ok(true);
    }
    let values = Vec::from_iter(changes.iter().map(|change| (change.point, change.to)));
    let written = line.write(&Write::new(&values)).await;
    Ok(written.context("the restore may be incomplete: run it again")?.saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_that_has_the_backups_value_is_saved_unless_by_a_survivor() {
        let reading = serde_json::json!({ "value": 0.0, "in_use": 80.0, "quality": "good" });
        let reading = serde_json::from_value(reading).unwrap();
        assert_eq!(replaced_by(80.0, &reading, State::Serving), Some(0.0));
        assert_eq!(replaced_by(80.0, &reading, State::Survivor), Some(80.0));
        assert_eq!(replaced_by(0.0, &reading, State::Serving), Some(80.0));
    }
}
