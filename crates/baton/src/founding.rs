//! A new plant that takes the place of an old one. Its disks hold the backup before any node starts, so it
//! never drives on the file's first values, and it begins as the old one would after a blackout.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::files;
use baton_admin::init::LineFile;
use baton_api::{KeptBatch, RetainedByProgram};
use baton_control::batch::{Formula, Formulas};
use baton_control::{Origin, RetainedValues};
use baton_files::batch_archive::{BatchId, unpack};
use baton_model::{Append, Command, Line, PointId, PointKind, Stop, Usage};

use crate::backup::{Backup, warn_of_amount};
use crate::print;

/// Gives each line its backup. One that was forgotten would leave its line to drive on the file's first values.
pub fn take_backups(paths: &[PathBuf], lines: &mut [LineFile]) -> Result<()> {
    let mut backups = BTreeMap::new();
    for path in paths {
        let (backup, shown): (Backup, _) = (files::read_json(path, "a backup")?, path.display());
        let name = backup.line.clone();
        ensure!(
            !backup.last_known,
            "{shown} is an export of last-known values and no backup, so it may lack a stop or a lock-out"
        );
        ensure!(
            lines.iter().any(|file| file.line.name == name),
            "{shown} is of {name}, which no file of --from names: add its file, or edit its `line`"
        );
        let earlier = backups.insert(name.clone(), backup);
        ensure!(earlier.is_none(), "{shown} is a second backup of {name}: give only the newest");
    }
    for LineFile { line, saved, books, batches, .. } in lines {
        let name = &line.name;
        let backup = backups.get(name).with_context(|| {
            format!("{name} has no backup: add it, or if the line has never run, one whose `points` is empty")
        })?;
        let mut values = values_of(line, backup)?;
        for (&point, &value) in &values {
            if line.catalog.usage(point) == Usage::Amount {
                warn_of_amount(&line.catalog.name(point), value, line.catalog.initial(point));
            }
        }
        end_batches(line, backup, &mut values);
        for unit in &line.batch_units {
            let Some(&last) = backup.last_batches.get(&unit.name) else { continue };
            if let Err(misfit) = line.catalog.domain(unit.points.earlier).admit(last.into()) {
                bail!(
                    "the number of {}'s last batch {misfit}; correct the backup of {name}",
                    unit.name
                );
            }
            values.insert(unit.points.earlier, last.into());
        }
        *saved = with_latches(line, values);
        *books = retained_by(line, backup)?;
        books.extend(formulas_in(backup)?);
        for KeptBatch { name: file, packed, .. } in &backup.batches {
            ensure!(
                BatchId::parse(file).is_some_and(|(id, _)| unpack(&id, packed).is_some()),
                "the record {file:.80} is damaged; remove it from `batches` in the backup of {name}"
            );
        }
        batches.clone_from(&backup.batches);
    }
    Ok(())
}

fn retained_by(line: &Line, backup: &Backup) -> Result<Vec<Append>> {
    let (name, mut books) = (&line.name, Vec::new());
    for (tag, RetainedByProgram { time_ms, variables }) in &backup.retained {
        let Some(program) = line.programs.iter().find(|it| it.name == *tag) else {
            bail!("{name} has no program {tag}; correct `retained` in its backup");
        };
        match RetainedValues::default().restored(program, (*time_ms, Origin::Backup), variables, 0)
        {
            Ok(append) => books.push(append),
            Err(why) => bail!("{why}; correct `retained` in the backup of {name}"),
        }
    }
    Ok(books)
}

/// One that no longer fits its recipe is kept, and starts no batch until it is mended.
fn formulas_in(backup: &Backup) -> Result<Vec<Append>> {
    let mut recipes = BTreeMap::<_, Formulas>::new();
    for saved in &backup.formulas {
        let (name, line, version) = (&saved.name, &backup.line, saved.version);
        let is_sound = name.chars().all(|letter| !letter.is_control())
            && version <= u32::MAX.into()
            && saved.amounts.keys().eq(saved.meanings.keys());
        ensure!(
            is_sound,
            "formula {name:?} is damaged; correct `formulas` in the backup of {line}"
        );
        let amounts = saved.amounts.iter().zip(saved.meanings.values());
        let amounts = amounts.map(|((name, &it), meaning)| (name.clone(), (it, meaning.clone())));
        let (who, unix_ms, amounts) = (saved.who.clone(), saved.unix_ms, amounts.collect());
        let all = recipes.entry((&saved.unit, &saved.recipe)).or_default();
        all.version = all.version.max(version);
        all.named.insert(name.clone(), Formula { version, who, unix_ms, amounts });
    }
    Ok(recipes.iter().map(|((unit, recipe), all)| all.append(unit, recipe)).collect())
}

fn values_of(line: &Line, backup: &Backup) -> Result<BTreeMap<PointId, f64>> {
    let value = |(name, &value): (&String, &f64)| match point_for(line, backup, name, value) {
        Ok(point) => Ok((point, value)),
        Err(why) => {
            bail!("{} cannot be given {name} = {value}: {why}; correct its backup", line.name)
        }
    };
    backup.points.iter().map(value).collect()
}

fn point_for(line: &Line, backup: &Backup, name: &str, value: f64) -> Result<PointId, String> {
    let point = line.catalog.find(name).ok_or("there is no such point")?;
    line.catalog.domain(point).admit(value).map_err(|misfit| format!("it {misfit}"))?;
    let (codes, choices) =
        (baton_control::codes::names(line, point), line.catalog.domain(point).choices);
    let named =
        codes.get(&(value as i32)).map(String::as_str).or(choices.get(value as usize).copied());
    backup.check_meaning(name, named.unwrap_or(line.catalog.unit(point)))?;
    let is_written = line.catalog.kind(point) == PointKind::Written;
    is_written.then_some(point).ok_or_else(|| "it is not a setting".into())
}

/// The new line has no batch, so nothing there would end what one had set going.
fn end_batches(line: &Line, backup: &Backup, values: &mut BTreeMap<PointId, f64>) {
    for unit in line.batch_units.iter().filter(|it| !backup.idle_units.contains(&it.name)) {
        if unit.recipes.is_empty() && !backup.last_batches.contains_key(&unit.name) {
            continue;
        }
        let assigned = unit.assigned_points();
        let halts = assigned.iter().filter_map(|&it| baton_control::halt_of(line, it));
        for (point, rest) in halts.chain(line.orders_to_ignore(&assigned)) {
            if let Some(value) = values.get_mut(&point).filter(|it| **it != rest) {
                *value = rest;
                let (tag, unit) = (line.catalog.name(point), &unit.name);
                print::warning(format!(
                    "{tag} starts at {rest}, since {unit} may have had a batch at the backup"
                ));
            }
        }
    }
}

/// Adds what control would have saved of its own, on the cautious side, so that nothing starts unasked.
fn with_latches(line: &Line, mut values: BTreeMap<PointId, f64>) -> Vec<(PointId, f64)> {
    for motor in &line.motors {
        let Some(&command) = values.get(&motor.command) else { continue };
        // It runs on if it is found running, and is otherwise tripped.
        let may_run = Command::of(command) != Command::Stop;
        values.insert(motor.held, 0.0);
        values.extend(motor.on.map(|on| (on, f64::from(may_run))));
    }
    let latching = line.loops.iter().filter(|it| values.contains_key(&it.points.mode));
    let latches = Vec::from_iter(latching.filter_map(|it| Some((it.points.held?, 1.0))));
    // A program would take this for its first start, and give its orders afresh.
    values.extend(line.programs.iter().map(|it| (it.fault, Stop::MemoryLost.value())));
    let marks = line.marks(|point| values.get(&point).copied());
    values.extend(latches.into_iter().chain(marks));
    values.into_iter().collect()
}
