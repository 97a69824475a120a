//! What a copy waits for, and what an operator can do about it, in plain words.

use baton_lease::{self as lease, Readiness};
use baton_model::{Line, NodeId};
use baton_points::{self as points, Waiting};

use crate::api::{Link, State, Status, Wait};

const NOTHING: &str = "nothing; this passes by itself";
const CHECK_DISK: &str = "if this lasts, check that its disk works and has room";

/// Everything that is amiss, the copy's own troubles first.
pub fn all(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
    is_stuck: bool,
) -> Vec<Wait> {
    let stuck = is_stuck.then(|| wait("its drive thread is not running", "restart this copy"));
    let disk = points.disk_error.as_ref().map(|error| {
        wait(format!("its disk takes no writes: {error}"), "make room on the disk, or replace it")
    });
    let catching_up =
        points.waiting.as_ref().map(|waiting| for_points(line, status, points, waiting));
    let starting = for_vote(line, lease.readiness);
    let has_only_to_level =
        status.state == State::CatchingUp && catching_up.is_none() && starting.is_none();
    let levelling = has_only_to_level.then(|| {
        wait(
            "its points have yet to be level with a majority's",
            "if this lasts, check that the copies reach each other's points ports, both ways",
        )
    });
    let own = [stuck, disk, catching_up, starting, levelling, for_majority(status, points, lease)];
    own.into_iter().flatten().chain(for_neighbours(status)).collect()
}

fn for_points(line: &Line, status: &Status, points: &points::Status, waiting: &Waiting) -> Wait {
    match waiting {
        Waiting::Fetching => {
            wait(format!("fetching points: {} of {}", points.fetched, points.points), NOTHING)
        }
        Waiting::Copies(copies) => wait(
            format!(
                "it needs the points of {} to be sure of every saved write",
                names(line, copies)
            ),
            "start or reconnect them; one whose disk is gone can start with an empty one",
        ),
        Waiting::Gateways(gateways) => wait(
            format!("it needs {} to confirm that its disk is not old", names(line, gateways)),
            "start or reconnect those gateways, or the missing copies",
        ),
        Waiting::Reseed(copies) => wait(
            format!("too many disks have lost data: those of {}", names(line, copies)),
            format!("run `{} --reseed`, if this copy has the best disk", grant(status)),
        ),
        Waiting::WriteBack => wait(
            "a majority has yet to save the unfinished writes that it found",
            "if this lasts, check the other copies' disks and links",
        ),
        Waiting::Disk => wait("its disk has yet to sync what it fetched", CHECK_DISK),
    }
}

fn for_vote(line: &Line, readiness: Readiness) -> Option<Wait> {
    match readiness {
        Readiness::Silent(_) => Some(wait("it keeps silent for one lease after a start", NOTHING)),
        Readiness::Recalling(copies) | Readiness::Provisional(copies) => Some(wait(
            format!(
                "it needs {} to say what the newest epoch is",
                names(line, &Vec::from_iter(copies.iter()))
            ),
            "start or reconnect them",
        )),
        Readiness::SavingCeiling => Some(wait("its disk has yet to sync a ceiling", CHECK_DISK)),
        Readiness::CatchingUp | Readiness::Voting => None,
    }
}

fn for_majority(status: &Status, points: &points::Status, lease: &lease::Status) -> Option<Wait> {
    if status.state == State::Survivor {
        return Some(wait(
            "it drives alone under a token, and writes to it are not saved",
            "bring the other copies back before the token ends",
        ));
    }
    match (points.cut_off, &status.holder) {
        (false, Some(_)) => None,
        (false, None) => (lease.readiness == Readiness::Voting).then(|| {
            wait("nobody drives the line", "if this lasts, see what the other copies wait for")
        }),
        (true, Some(_)) => Some(wait(
            "it is cut off from a majority, so it saves no writes and its values may be stale",
            "reconnect it, and use another copy meanwhile",
        )),
        (true, None) if matches!(lease.readiness, Readiness::Silent(_)) => None,
        (true, None) => {
            let token = lease.token_refusal.map(|why| format!("; {why}")).unwrap_or_default();
            Some(wait(
                format!("it hears no majority, and nobody that it hears drives the line{token}"),
                format!("start or reconnect the other copies, or run `{}`", grant(status)),
            ))
        }
    }
}

fn for_neighbours(status: &Status) -> impl Iterator<Item = Wait> {
    let different = status.peers.iter().chain(&status.gateways);
    let different = different.filter(|node| node.link == Link::OtherConfiguration).map(|node| {
        wait(
            format!("{} runs another configuration", node.name),
            "give every node of the line the same line.toml, and restart those that had another",
        )
    });
    let is_driving = status.holder.as_ref() == Some(&status.copy);
    let undriven =
        status.gateways.iter().filter(move |g| is_driving && !status.driven.contains(&g.name));
    different.chain(undriven.map(|gateway| {
        wait(
            format!("gateway {} takes no commands", gateway.name),
            "if this lasts, check that it runs, is connected and has room for its log",
        )
    }))
}

fn grant(status: &Status) -> String {
    format!("baton arbiter grant --line {} --survivor {}", status.line, status.copy)
}

fn wait(reason: impl Into<String>, remedy: impl Into<String>) -> Wait {
    Wait { reason: reason.into(), remedy: remedy.into() }
}

fn names(line: &Line, nodes: &[impl Into<NodeId> + Copy]) -> String {
    nodes.iter().map(|&node| line.name_of(node)).collect::<Vec<_>>().join(", ")
}
