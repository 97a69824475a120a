//! After the storm: a healed majority must make progress whatever ails the rest, and a healed line
//! must come to rest with every copy Serving the same values.

use std::time::Duration;

use baton_audit::{State, Time};
use baton_lease::Terms;
use baton_model::{CopyId, GatewayId, Halts, NodeId, Outcome, PointId, PointKind};
use baton_points::{Quality, Reading, Waiting};

use super::dice::Dice;
use crate::network::LONGEST_STRAGGLE;
use crate::{Answer, CallId, Fault, Links, Path, World, ms};

/// Far longer than any recovery should take. The audit holds takeovers to their 2 s.
const PATIENCE: Duration = ms(15_000);
/// Longer than a gateway's silence and the 2 s that follow it.
const A_TAKEOVER: Duration = ms(5_000);
const POLL: Duration = ms(100);

/// What is owed and did not happen, if anything.
type Progress = Result<(), String>;

pub(super) fn require(world: &mut World, dead: Option<GatewayId>, dice: &mut Dice) -> Progress {
    finishes_its_change(world)?;
    let roster = world.roster();
    let (copies, gateways): (Vec<_>, Vec<_>) =
        (roster.copy_ids().collect(), roster.gateway_ids().collect());
    let majority = dice.some(&copies, roster.copies.majority());
    let living: Vec<_> = gateways.iter().copied().filter(|&g| Some(g) != dead).collect();

    let storm_ended = world.now();
    heal(world, &majority, &living);
    if !are_in_sync(world, &majority) {
        // They owe no write. The audit judges their output meanwhile.
        world.run_for(A_TAKEOVER);
    } else if is_owed(world, &majority) {
        works(world, &majority, &living)
            .map_err(|what| format!("stuck with {majority:?}: {what}"))?;
        world.reach(Path::ProgressWithFaults, majority[0].into());
    }
    heal(world, &copies, &gateways);
    serves(world, &copies)
        .and_then(|()| works(world, &copies, &gateways))
        .and_then(|()| runs_one_revision(world, &copies, &gateways))
        .and_then(|()| doses(world, dice.pick(&copies), dice.pick(&gateways), storm_ended))
        .and_then(|()| settles(world, &copies))
        .and_then(|()| ends_its_overrides(world, &copies, &gateways))
        .map_err(|what| format!("stuck with all healed: {what}"))
}

/// A change of copies may wait for a newcomer, so it is owed only once all is healed.
fn finishes_its_change(world: &mut World) -> Progress {
    let all = world.line.roster();
    while let left @ 1.. = world.steps_left() {
        heal(world, &Vec::from_iter(all.copy_ids()), &Vec::from_iter(all.gateway_ids()));
        let voters = Vec::from_iter(world.roster().voters.new.iter());
        serves(world, &voters)?;
        eventually(world, |world| {
            if world.steps_left() < left {
                return Ok(());
            }
            for &it in voters.iter() {
                world.apply(it);
            }
            Err(format!("stuck {left} steps from the end, with {:?}", world.roster()))
        })?;
    }
    Ok(())
}

/// The others need no copy that has been out of sync all along, unless too many of their disks are bad.
pub(super) fn require_without(world: &mut World, dead: &[CopyId]) -> Progress {
    if dead.is_empty() || world.setup.first_copies.is_some() || world.judge.is_beyond_assumptions()
    {
        return Ok(());
    }
    let roster = world.line.roster();
    let living = Vec::from_iter(roster.copy_ids().filter(|copy| !dead.contains(copy)));
    let gateways = Vec::from_iter(roster.gateway_ids());
    heal(world, &living, &gateways);
    serves(world, &living)
        .and_then(|()| works(world, &living, &gateways))
        .map_err(|what| format!("stuck without {dead:?}: {what}"))
}

/// Mends these nodes and the links between them. Clocks stay as wrong as they may be.
fn heal(world: &mut World, copies: &[CopyId], gateways: &[GatewayId]) {
    let is_chosen = |node: &NodeId| match node {
        NodeId::Copy(copy) => copies.contains(copy),
        NodeId::Gateway(gateway) => gateways.contains(gateway),
    };
    let bound = world.line.timing.drift_percent;
    for (id, fault) in world.faults() {
        let stays = match &fault {
            Fault::Network(conditions) => !conditions.is_severe(),
            Fault::ClockRate(_, percent) if percent.unsigned_abs() <= bound => true,
            Fault::Cut(links) | Fault::Clog(links) => {
                let Links { from, to, only } = links.clone();
                let (inside, outside) = from.into_iter().partition(is_chosen);
                let beyond = to.iter().copied().filter(|node| !is_chosen(node)).collect();
                for (from, to) in [(outside, to), (inside, beyond)] {
                    let links = Links { from, to, only };
                    if !links.from.is_empty() && !links.to.is_empty() {
                        world.inject(Fault::Cut(links));
                    }
                }
                false
            }
            fault => fault.victim().is_some_and(|victim| !is_chosen(&victim)),
        };
        if !stays {
            world.heal(id);
        }
    }
}

/// A copy that is catching up counts where enough of the others serve, whatever its disk holds.
/// A stand-in saves no write, and the audit owes the output that one allows.
fn is_owed(world: &World, copies: &[CopyId]) -> bool {
    let is_sound = |node: NodeId| world.judge.damage_of(node).is_none();

    let caught_up = copies.iter().filter(|&&copy| world.state_of(copy) != State::CatchingUp);
    let serving = copies.iter().filter(|&&copy| world.state_of(copy) == State::Serving);
    let meet_every_majority = serving.count() + copies.len() > world.roster().copies.len();
    meet_every_majority
        || copies.iter().all(|&copy| is_sound(copy.into())) && caught_up.count() == copies.len()
}

/// One that is out of sync replaces no other.
fn are_in_sync(world: &mut World, copies: &[CopyId]) -> bool {
    let mut statuses = copies.iter().filter_map(|&copy| world.status(copy));
    statuses.all(|status| !copies.iter().any(|&copy| status.out_of_sync.contains(copy)))
}

/// A majority's epoch drives every gateway from their setpoints, and each copy can save a write.
fn works(world: &mut World, copies: &[CopyId], gateways: &[GatewayId]) -> Progress {
    let began = world.now();
    // One point takes all these writes, so that they hide no loss elsewhere.
    let probe = [*world.writable_points().last().expect("there are points")];
    let mut writes: Vec<Option<CallId>> = vec![None; copies.len()];
    eventually(world, |world| {
        let mut progress = Ok(());
        for (&copy, write) in copies.iter().zip(&mut writes) {
            match write.map(|call| world.answer(call)) {
                Some(Some(answer)) if answer.saved().is_some() => continue,
                Some(None) => {}
                _ => *write = Some(world.write(copy, &probe)),
            }
            progress = Err(format!("{copy:?} saves no write: {:?}", world.status(copy)));
        }
        for &gateway in gateways {
            let last = world.last_accepted(gateway).filter(|last| last.t > began);
            let last =
                last.filter(|last| !last.epoch.is_token() && world.now() - last.t < POLL * 2);
            let last = last.ok_or(format!("no majority drives {gateway:?}"))?;
            follows_setpoint(world, copies[0], gateway, last.station)?;
        }
        progress
    })
}

fn follows_setpoint(world: &mut World, copy: CopyId, gateway: GatewayId, output: f64) -> Progress {
    let station = world.tanks[world.line.section_of(gateway).index()].station;
    let readings = world.read(copy).unwrap_or_default();
    let shown =
        readings.iter().find(|it| it.0 == station).and_then(|(_, it)| it.in_use.or(it.value));
    check(shown == Some(output), || format!("{copy:?} shows {shown:?} but {output} is driven"))
}

/// Every copy is Serving. Where too many disks are gone, an operator reseeds when a copy asks for it.
fn serves(world: &mut World, copies: &[CopyId]) -> Progress {
    let mut next_token = world.now() + ms(2_500);
    eventually(world, |world| {
        let Some(&behind) = copies.iter().find(|&&c| world.state_of(c) != State::Serving) else {
            return Ok(());
        };
        if world.judge.is_beyond_assumptions() && world.now() >= next_token && reseed(world, copies)
        {
            next_token = world.now() + ms(6_000);
        }
        Err(format!("{behind:?} is not Serving: {:?}", world.status(behind)))
    })
}

fn reseed_terms(world: &mut World, copies: &[CopyId]) -> Option<Terms> {
    let statuses: Vec<_> = copies.iter().filter_map(|&c| Some((c, world.status(c)?))).collect();
    let is_asked = statuses.iter().any(|(_, s)| matches!(s.waiting, Some(Waiting::Reseed(_))));
    let best = statuses.iter().max_by_key(|(_, status)| (status.standing, status.loss.is_none()));
    let terms =
        best.filter(|_| is_asked).and_then(|&(copy, _)| world.petition(copy, PATIENCE, true));
    terms.filter(|terms| terms.stamps.len() == world.line.gateways.len())
}

/// Whether only a token below a forgotten era would restart the line. The guarantees end there, and so does the run.
pub(super) fn awaits_a_token_below_an_era(world: &mut World) -> bool {
    let copies = Vec::from_iter(world.roster().copy_ids());
    world.judge.is_beyond_assumptions()
        && reseed_terms(world, &copies).is_some_and(|terms| world.forgets_an_era(&terms))
}

fn reseed(world: &mut World, copies: &[CopyId]) -> bool {
    let Some(terms) = reseed_terms(world, copies).filter(|it| !world.forgets_an_era(it)) else {
        return false;
    };
    let token = world.grant(terms);
    world.present(token.terms.epoch.owner(), token);
    true
}

fn runs_one_revision(world: &mut World, copies: &[CopyId], gateways: &[GatewayId]) -> Progress {
    if !world.setup.is_revised {
        return Ok(());
    }
    eventually(world, |world| {
        let obeyed = gateways.iter().map(|&it| Some(world.revision_obeyed(it)));
        let all: Vec<_> =
            copies.iter().map(|&it| world.revision_at(it.into())).chain(obeyed).collect();
        check(all.iter().all(|it| *it == all[0]), || format!("the revisions differ: {all:?}"))
    })
}

/// A new dose runs. Another follows one that meets a busy pump, or that a straggler from the storm
/// may have bound to a gateway's earlier life.
fn doses(world: &mut World, copy: CopyId, gateway: GatewayId, storm_ended: Time) -> Progress {
    if world.has_late_writes(gateway) {
        eventually(world, |world| check(!world.has_late_writes(gateway), || "late writes".into()))?;
    }
    let (mut number, gateway) = (1_000_000, world.line.section_of(gateway));
    let mut call = world.dose(copy, gateway, number);
    let mut ask: fn(&mut World, _, _, _) -> _ = World::dose;
    eventually(world, |world| {
        let answer = world.answer(call);
        match answer {
            Some(Answer::Acted(Some(Outcome::Done))) => return Ok(()),
            Some(Answer::Acted(Some(Outcome::Refused))) => number += 1,
            // A switch may have come between.
            Some(Answer::Acted(Some(Outcome::Expired | Outcome::Cut { .. })))
                if world.setup.is_paired =>
            {
                number += 1
            }
            Some(Answer::Failed(baton_points::Error::Untraceable)) => ask = World::dose_afresh,
            Some(Answer::Acted(Some(Outcome::Unknown)))
                if world.now() - storm_ended < LONGEST_STRAGGLE =>
            {
                number += 1
            }
            _ => {}
        }
        if answer.is_some() {
            call = ask(world, copy, gateway, number);
        }
        Err(format!("no dose runs through {copy:?}: {answer:?}"))
    })
}

/// Every reading is good or has a listed override, and the copies agree. The audit then checks what they agree on.
fn settles(world: &mut World, copies: &[CopyId]) -> Progress {
    let line = world.line.clone();
    let written = |readings: Vec<(PointId, Reading)>| -> Vec<_> {
        let written =
            readings.into_iter().filter(|(p, _)| line.catalog.kind(*p) == PointKind::Written);
        written.map(|(_, reading)| (reading.version, reading.in_use)).collect()
    };
    eventually(world, |world| {
        let mut agreed = None;
        for &copy in copies {
            let status = world.status(copy);
            let is_at_rest = status.as_ref().is_some_and(|s| s.pending == 0 && !s.surviving);
            check(is_at_rest, || format!("{copy:?} is not at rest: {status:?}"))?;
            let readings = world.read(copy).ok_or(format!("{copy:?} does not answer"))?;
            let listed = world.overridden(copy);
            let owed =
                |point| if listed.contains(point) { Quality::Unsaved } else { Quality::Good };
            let poor = readings.iter().find(|(point, reading)| reading.quality != owed(point));
            check(poor.is_none(), || format!("{copy:?} shows {poor:?}"))?;
            let versions = written(readings);
            let agrees = *agreed.get_or_insert_with(|| versions.clone()) == versions;
            check(agrees, || format!("{copy:?} differs from the others"))?;
        }
        Ok(())
    })?;
    for &copy in copies {
        world.read_as(copy, true);
    }
    Ok(())
}

/// One write of its point ends each listed override, at every copy and in control.
fn ends_its_overrides(world: &mut World, copies: &[CopyId], gateways: &[GatewayId]) -> Progress {
    let listed = world.overridden(copies[0]);
    if listed.is_empty() {
        return Ok(());
    }
    world.reach(Path::OverrideListed, copies[0].into());
    let halts = Halts::new(world.line());
    for point in listed {
        // The write of a stop also writes its mark.
        if halts.is_mark(point) && !world.overridden(copies[0]).contains(&point) {
            continue;
        }
        let call = if world.writable_points().contains(&point) {
            world.write(copies[0], &[point])
        } else {
            let shown = world.look(copies[0], &[point]).ok().and_then(|it| it[0].in_use);
            let in_use = shown.ok_or(format!("the override of {point:?} is not shown"))?;
            world.write_values(copies[0], &[(point, in_use)])
        };
        eventually(world, |world| check(world.answer(call).is_some(), || "no answer".into()))?;
    }
    eventually(world, |world| {
        for &copy in copies {
            let listed = world.overridden(copy);
            check(listed.is_empty(), || format!("{copy:?} still lists {listed:?}"))?;
        }
        Ok(())
    })?;
    works(world, copies, gateways).and_then(|()| settles(world, copies))
}

fn eventually(world: &mut World, mut holds: impl FnMut(&mut World) -> Progress) -> Progress {
    let limit = world.now() + PATIENCE;
    loop {
        world.run_for(POLL);
        match holds(world) {
            Err(_) if world.now() < limit => {}
            progress => return progress,
        }
    }
}

fn check(holds: bool, otherwise: impl FnOnce() -> String) -> Progress {
    if holds { Ok(()) } else { Err(otherwise()) }
}
