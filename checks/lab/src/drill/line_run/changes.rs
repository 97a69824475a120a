//! The step that changes the line's file, while something goes wrong.

use std::thread;

use anyhow::Result;
use baton_audit::{ApplyAnswer, Time};

use super::{LineRun, POLL};
use crate::changes::{Edit, Ending, Engineer};
use crate::clock;
use crate::drill::random::Episodes;
use crate::drill::{Change, Step, Who};

impl LineRun<'_> {
    /// The line may have other copies after each episode, so each is drawn for those that it has.
    pub(super) fn follow_random_changes(&mut self, until: Time) -> Result<()> {
        while clock::now() < until {
            let (copies, gateways) = self.nodes();
            let episode =
                Episodes::new(self.rng.fork(), copies.len(), gateways.len()).draw_with_change();
            if self.plant.has_network || !episode.iter().any(Step::needs_sandbox) {
                self.follow(&episode)?;
            }
        }
        Ok(())
    }

    pub(super) fn change(&mut self, change: &Change) -> Result<()> {
        let engineer = Engineer { rig: &self.plant.rig, load: &self.plant.load, line: self.line };
        let names =
            |who: &Option<Who>| who.as_ref().map_or(Ok(Vec::new()), |it| self.roles.names(it));
        let (removed, moved) = (names(&change.remove)?, names(&change.relocate)?);
        let began = clock::now();
        let edit = if change.add + removed.len() + moved.len() > 0 {
            self.say(&format!(
                "apply: add {} copies, remove {removed:?}, move {moved:?}",
                change.add
            ));
            engineer.edit_copies(change.add, &removed, &moved)?
        } else {
            self.say("apply: change blocks");
            engineer.edit_blocks(0)?
        };
        self.last_fault = (began, began);
        if change.rival {
            return self.race(&engineer, &edit);
        }

        let mut attempt = engineer.start(&edit, true)?;
        attempt.await_saved(change.after);
        thread::sleep(change.within.mul_f64(self.rng.f64()));
        if change.interrupt {
            attempt.kill()?;
        }
        let disturbed = self.follow(&change.meanwhile).and_then(|()| self.heal(|_| true));
        let Ending { answer, said } = engineer.finish(attempt)?;
        disturbed?;
        if !change.may_fail && !change.interrupt {
            let expected = "`baton apply` to succeed".into();
            self.plant.check(self.line, expected, answer == ApplyAnswer::Running, said);
        }
        if answer != ApplyAnswer::Running {
            self.apply_again(&engineer, &edit)?;
        }
        engineer.conclude(&edit, began)
    }

    /// Whatever became of an attempt, the remedy is to give the same command again.
    fn apply_again(&self, engineer: &Engineer<'_>, edit: &Edit) -> Result<()> {
        self.wait_for("the same `baton apply` to succeed".into(), POLL, || {
            let ending = engineer.start(edit, false).and_then(|attempt| engineer.finish(attempt));
            let said = ending.map_or_else(
                |it| Some(format!("{it:#}")),
                |it| (it.answer != ApplyAnswer::Running).then_some(it.said),
            );
            said.inspect(|said| self.say(&format!("apply again: {said}"))).is_none().then_some(())
        })
    }

    fn race(&self, engineer: &Engineer<'_>, edit: &Edit) -> Result<()> {
        let other = engineer.edit_blocks(1)?;
        let attempts = [engineer.start(edit, true)?, engineer.start(&other, true)?];
        let mut endings =
            attempts.map(|it| engineer.finish(it)).into_iter().collect::<Result<Vec<_>>>()?;
        endings.sort_by_key(|ending| ending.answer != ApplyAnswer::Running);
        let answers: Vec<_> = endings.iter().map(|ending| ending.answer).collect();
        let held = answers == [ApplyAnswer::Running, ApplyAnswer::Refused];
        let found = format!("{answers:?}: {}", endings[1].said);
        self.plant.check(self.line, "one winner and one refusal".into(), held, found);
        Ok(())
    }
}
