//! How a line is doing, put together from what each of its copies says.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use futures_util::{StreamExt, stream};
use serde::Serialize;

use crate::client::{Error, LINES_AT_ONCE, LineClient, Link, State, Status, Wait, token_remedy};
use crate::manifest::{Manifest, Process};

/// One line.
#[derive(Debug, Serialize)]
pub struct LineSurvey {
    /// Its name.
    pub line: String,
    /// Whether it is under control.
    pub health: Health,
    /// The copy that drives it.
    pub holder: Option<String>,
    /// The newest epoch that any copy knows.
    pub epoch: u64,
    /// Its copies.
    pub copies: Vec<CopySurvey>,
    /// Its gateways.
    pub gateways: Vec<GatewaySurvey>,
    /// Whether it is healthy, or would be if every node had been restarted on the same file and all its logic ran.
    #[serde(skip)]
    pub is_whole: bool,
}

/// Whether a line is under control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every copy is serving and finds nothing amiss, every gateway is driven, and no device is faulty.
    Healthy,
    /// It is driven, but something is missing.
    Degraded,
    /// One copy drives it under the arbiter's token.
    Survivor,
    /// No gateway takes commands, or no copy that answers knows of a holder.
    NoOutput,
    /// No copy answers, so nothing is known.
    Unreachable,
}

/// One copy.
#[derive(Debug, Serialize)]
pub struct CopySurvey {
    /// Its name.
    pub id: String,
    /// Its process, if that is on this machine.
    pub pid: Option<u32>,
    /// What it says.
    pub status: Option<Status>,
    /// Why it says nothing.
    pub error: Option<String>,
    /// What to do about that, if it runs all the same.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remedy: Option<&'static str>,
}

/// One gateway.
#[derive(Debug, Serialize)]
pub struct GatewaySurvey {
    /// Its name.
    pub id: String,
    /// Its process, if that is on this machine.
    pub pid: Option<u32>,
    /// Whether the holder hears it, or any copy if the holder does not answer.
    pub heard: bool,
    /// Whether it is taking commands.
    pub driven: bool,
    /// Whether its partner is the one that writes.
    pub spare: bool,
    /// Whether it simulates its devices.
    pub simulated: bool,
    /// Its devices that are silent, or refuse requests.
    pub faulty_devices: BTreeSet<String>,
}

/// Asks every copy of these lines.
pub async fn survey(manifest: &Manifest, lines: &[&str]) -> Vec<LineSurvey> {
    let ask = async |&line| LineClient::new(manifest, line).statuses().await;
    let answers: Vec<_> = stream::iter(lines).map(ask).buffered(LINES_AT_ONCE).collect().await;
    // Only now, or a copy that started meanwhile would serve and have no process.
    let pids = local_processes();
    let pid = |process: &Process| pids.get(&(process.argv.join("\0") + "\0")).copied();
    let of_line = |(line, answers)| survey_line(manifest, line, answers, pid);
    lines.iter().copied().zip(answers).map(of_line).collect()
}

/// Asks every copy of one line, and does not look for its processes.
pub async fn health_of(manifest: &Manifest, line: &str) -> Health {
    let answers = LineClient::new(manifest, line).statuses().await;
    survey_line(manifest, line, answers, |_| None).health
}

fn survey_line(
    manifest: &Manifest,
    line: &str,
    answers: Vec<Result<Status, Error>>,
    pid: impl Fn(&Process) -> Option<u32>,
) -> LineSurvey {
    let copies = manifest.copies(line).zip(answers).map(|(copy, answer)| CopySurvey {
        id: copy.id.clone(),
        pid: pid(copy),
        error: answer.as_ref().err().map(ToString::to_string),
        remedy: answer.as_ref().err().and_then(token_remedy),
        status: answer.ok(),
    });
    let gateways = manifest.gateways(line).map(|gateway| (gateway.id.clone(), pid(gateway)));
    LineSurvey::new(line, copies.collect(), gateways)
}

impl LineSurvey {
    fn new(
        line: &str,
        copies: Vec<CopySurvey>,
        gateways: impl Iterator<Item = (String, Option<u32>)>,
    ) -> Self {
        let statuses = || copies.iter().filter_map(|copy| copy.status.as_ref());
        let epoch = statuses().map(|status| status.epoch).max().unwrap_or_default();
        let informed = statuses().filter(|s| s.holder.is_some()).max_by_key(|s| s.epoch);
        let holder = informed.and_then(|status| status.holder.clone());
        let holders_own = statuses().find(|status| Some(&status.copy) == holder.as_ref());
        // A copy knows best whether it drives.
        let holder = if holders_own.is_none_or(|s| s.holder.as_ref() == Some(&s.copy)) {
            holder
        } else {
            None
        };

        let witnesses = || statuses().filter(|s| holders_own.is_none_or(|own| own.copy == s.copy));
        let gateways = gateways.map(|(id, pid)| {
            let hears = |s: &Status| s.gateways.iter().any(|g| g.name == id && g.link == Link::Up);
            let driven = holder.is_some() && witnesses().any(|s| s.driven.contains(&id));
            let views = || witnesses().flat_map(|s| &s.gateways).filter(|g| g.name == id);
            let simulated = views().any(|g| g.simulated);
            let faulty_devices = views().flat_map(|g| g.faulty_devices.keys().cloned()).collect();
            GatewaySurvey {
                heard: witnesses().any(hears),
                driven,
                spare: views().any(|g| g.spare),
                simulated,
                faulty_devices,
                id,
                pid,
            }
        });
        let gateways: Vec<_> = gateways.collect();

        let content = statuses().filter(|s| s.state == State::Serving && s.holder == holder);
        let content = content.filter(|s| !finds_the_line_amiss(s));
        let is_whole =
            content.count() == copies.len() && gateways.iter().all(GatewaySurvey::is_well);
        let files_agree = statuses().all(|status| status.with_other_files().is_empty());
        let logic_runs = statuses().all(|status| status.stopped_logic.is_empty());
        let is_dark =
            gateways.iter().all(|it| !it.driven) && witnesses().any(Status::sees_no_output);
        let health = match (&holder, holders_own.map(|status| status.state)) {
            _ if statuses().next().is_none() => Health::Unreachable,
            (None, _) => Health::NoOutput,
            _ if is_dark => Health::NoOutput,
            (_, Some(State::Survivor)) => Health::Survivor,
            _ if is_whole && files_agree && logic_runs => Health::Healthy,
            _ => Health::Degraded,
        };
        Self { line: line.into(), health, holder, epoch, copies, gateways, is_whole }
    }

    /// What the copies are waiting for, each thing once, with the copies that say it.
    pub fn waits(&self) -> Vec<(&Wait, Vec<&str>)> {
        let mut waits: Vec<(&Wait, Vec<&str>)> = Vec::new();
        for status in self.copies.iter().filter_map(|copy| copy.status.as_ref()) {
            let waiting = status.waiting.iter().filter(|wait| self.is_safe_to_follow(wait));
            for wait in waiting.chain(&status.stopped_logic) {
                match waits.iter_mut().find(|(known, _)| *known == wait) {
                    Some((_, copies)) => copies.push(&status.copy),
                    None => waits.push((wait, vec![&status.copy])),
                }
            }
        }
        waits
    }

    /// A copy advises on what it hears. The others may know that the line needs no survivor.
    fn is_safe_to_follow(&self, wait: &Wait) -> bool {
        let is_serving = |status: &&Status| status.state == State::Serving;
        let hears_majority = |status: &Status| {
            let heard = status.peers.iter().filter(|peer| peer.link == Link::Up).count();
            2 * (heard + 1) > self.copies.len()
        };
        let serving = self.copies.iter().filter_map(|copy| copy.status.as_ref()).filter(is_serving);
        let has_majority = 2 * serving.filter(|s| hears_majority(s)).count() > self.copies.len();
        let is_driven = self.health <= Health::Degraded;
        !(wait.remedy.contains("baton arbiter grant") && (is_driven || has_majority))
    }
}

impl GatewaySurvey {
    /// Whether commands reach all its actuators.
    pub fn is_well(&self) -> bool {
        self.driven && self.faulty_devices.is_empty()
    }
}

/// An adapter that runs and reports trouble, such as a broker that is away, has a wait of its own. That is
/// no fault of the line's. Files that differ have one too, and are judged apart.
fn finds_the_line_amiss(status: &Status) -> bool {
    let troubled = status.adapters.iter().filter(|it| it.up && it.trouble.is_some());
    status.waiting.len() > troubled.count() + usize::from(!status.with_other_files().is_empty())
}

/// This machine's processes, by their command lines as the kernel gives them.
fn local_processes() -> BTreeMap<String, u32> {
    let process = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        Some((fs::read_to_string(entry.path().join("cmdline")).ok()?, pid))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(process).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// The health of a line whose copies all serve and agree on the holder, and whose copy c says this.
    fn health_when_c_waits_for(waiting: serde_json::Value) -> Health {
        let copy = |id: &str| {
            let status = json!({
                "line": "l", "copy": id, "state": "serving", "epoch": 8, "holder": "a",
                "keys": {"used": 0}, "peers": [], "gateways": [], "driven": ["g1"],
                "waiting": if id == "c" { waiting.clone() } else { json!([]) },
            });
            let status = Some(serde_json::from_value(status).unwrap());
            CopySurvey { id: id.into(), pid: None, status, error: None, remedy: None }
        };
        LineSurvey::new("l", ["a", "b", "c"].map(copy).into(), [("g1".into(), None)].into_iter())
            .health
    }

    #[test]
    fn a_line_whose_holder_drives_no_gateway_has_no_output() {
        let status = json!({
            "line": "l", "copy": "a", "state": "serving", "epoch": 8, "holder": "a", "keys": {"used": 0},
            "peers": [], "gateways": [{"name": "g1", "link": "up"}], "driven": [], "waiting": [],
        });
        let status = Some(serde_json::from_value(status).unwrap());
        let copies =
            vec![CopySurvey { id: "a".into(), pid: None, status, error: None, remedy: None }];
        let line = LineSurvey::new("l", copies, [("g1".into(), None)].into_iter());
        assert_eq!(line.health, Health::NoOutput);
    }

    #[test]
    fn a_line_is_healthy_only_if_no_copy_finds_anything_amiss() {
        assert_eq!(health_when_c_waits_for(json!([])), Health::Healthy);
        for reason in ["it is cut off from a majority", "its disk takes no writes"] {
            let waiting = json!([{"reason": reason, "remedy": ""}]);
            assert_eq!(health_when_c_waits_for(waiting), Health::Degraded);
        }
    }
}
