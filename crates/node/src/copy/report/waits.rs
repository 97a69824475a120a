//! What a copy waits for, and what an operator can do about it, in plain words.

use baton_api::{Link, State, Status, Wait};
use baton_lease::{self as lease, GatewayView, Readiness};
use baton_model::{GatewayId, Gateways, Line, NodeId};
use baton_points::{self as points, Standing, Waiting};

use super::adapters;
use super::devices;

const NOTHING: &str = "nothing; this passes by itself";
const CHECK_DISK: &str = "if this lasts, check that its disk works and has room";

/// What only the passing of time shows of the side that drives.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriveTroubles {
    pub is_stuck: bool,
    /// Whether a majority's holder has gone without this copy's vote for some renewals.
    pub is_uncounted: bool,
}

/// Everything that is amiss, the copy's own troubles first.
pub fn all(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
    drive: DriveTroubles,
) -> Vec<Wait> {
    // Whatever else it lacks follows from this, and the usual remedies would do harm.
    if status.runs_other_logic() {
        return vec![wait(
            "it runs another configuration than the gateways, so it will never drive",
            "give it their line.toml and programs, and restart it; to change the logic, restart every node with the new file",
        )];
    }
    let stuck =
        drive.is_stuck.then(|| wait("its drive thread is not running", "restart this copy"));
    let disk = for_disk(points);
    let catching_up =
        points.waiting.as_ref().map(|waiting| for_points(line, status, points, lease, waiting));
    let starting = for_vote(line, status, points, lease);
    let has_only_to_level = matches!(status.state, State::CatchingUp | State::Provisional)
        && catching_up.is_none()
        && starting.is_none();
    let levelling = has_only_to_level.then(|| {
        wait(
            "its points have yet to be level with a majority's",
            "if this lasts, check that the copies reach each other's points ports, both ways",
        )
    });
    let own = [stuck, disk, catching_up, starting, levelling, for_majority(status, points, lease)];
    let adapters =
        adapters::troubles(&status.adapters).map(|(_, reason, remedy)| wait(reason, remedy));
    own.into_iter()
        .flatten()
        .chain(for_serving(line, status, points, lease, drive.is_uncounted))
        .chain(for_neighbours(line, status, points, lease))
        .chain(for_copies_out_of_sync(line, status, points))
        .chain(for_other_files(status))
        .chain(for_unsaved_writes(points))
        .chain(for_full_ledger(points))
        .chain(devices::troubles(status).map(|(_, wait)| wait))
        .chain(adapters)
        .collect()
}

pub fn for_disk(points: &points::Status) -> Option<Wait> {
    let stalled = || wait("its disk has not finished a sync for over a second", CHECK_DISK);
    let failed = points.disk_error.as_ref().map(|error| {
        wait(format!("its disk takes no writes: {error}"), "make room on the disk, or replace it")
    });
    failed.or_else(|| points.is_disk_stalled.then(stalled))
}

fn for_unsaved_writes(points: &points::Status) -> Option<Wait> {
    (points.unsaved > 0 && !points.surviving).then(|| {
        wait(
            format!("{} values that it took as a survivor are not saved yet", points.unsaved),
            "keep it running; if this lasts, check that it reaches a majority's points ports",
        )
    })
}

pub fn for_stale_values(points: &points::Status) -> Option<Wait> {
    points.is_stale.then(|| {
        wait(
            "it may lack saved writes, so its values are stale",
            "if this lasts, check the copies' disks, and that datagrams of full size pass both ways",
        )
    })
}

pub fn for_copies_out_of_sync(
    line: &Line,
    status: &Status,
    points: &points::Status,
) -> Option<Wait> {
    let (roster, out) = (line.roster(), Some(points.out_of_sync).filter(|it| !it.is_empty())?);
    let rest = names(line, roster.voters.all().without(out).iter());
    let (out, needed) = (names(line, out.iter()), roster.voters.new.majority());
    let remedy = match lacking_for_a_quorum(line, status, points) {
        Some(silent) => format!(
            "start or reconnect {silent}, with an empty disk if need be. Meanwhile a stop is \
             carried out, but is not saved"
        ),
        None => format!(
            "start or reconnect {out}, with an empty disk if need be, and stop no other copy \
             until this has cleared"
        ),
    };
    let reason = format!(
        "the log has gone on without {out}, so a restart or a write needs {needed} of {rest}"
    );
    Some(wait(reason, remedy))
}

/// The silent copies that are in sync, if the others that are make no quorum.
pub fn lacking_for_a_quorum(
    line: &Line,
    status: &Status,
    points: &points::Status,
) -> Option<String> {
    let in_sync = line.roster().voters.all().without(points.out_of_sync).iter();
    let (silent, heard): (Vec<_>, Vec<_>) = in_sync.partition(|&copy| {
        status.peers.iter().any(|peer| peer.name == line.name_of(copy) && peer.link != Link::Up)
    });
    (!line.roster().voters.is_majority(heard.into_iter().collect()) && points.leader.is_none())
        .then(|| names(line, silent.into_iter()))
}

pub fn for_other_files(status: &Status) -> Option<Wait> {
    let revised = status.peers.iter().chain(&status.gateways).filter(|it| it.other_revision);
    let revised = Vec::from_iter(revised.map(|it| it.name.as_str()));
    if !revised.is_empty() {
        return Some(wait(
            format!("it runs another revision than {}", revised.join(", ")),
            "nothing, while a change is being taken up; if this lasts, see `baton revisions`",
        ));
    }
    let differing = status.with_other_files();
    (!differing.is_empty()).then(|| {
        wait(
            format!("it started from another line.toml than {}", differing.join(", ")),
            "give every node of the line the same file, and restart those that started from another",
        )
    })
}

pub fn for_full_ledger(points: &points::Status) -> Option<Wait> {
    (points.actions >= points::MAX_IDS).then(|| {
        wait(
            format!(
                "it remembers {} actions, which is its limit, and takes no new ones",
                points::MAX_IDS
            ),
            format!(
                "find the client that asks for so many; each is forgotten after {} minutes",
                points::ACTION_RETENTION.as_secs() / 60
            ),
        )
    })
}

pub fn for_record_of_changes() -> Wait {
    wait(
        "it cannot record who changes what",
        "check that the disk with its changes works and has room",
    )
}

/// A copy goes on saying `serving` when it has fallen out of step, and then it is no standby to rely on.
fn for_serving(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
    is_uncounted: bool,
) -> Vec<Wait> {
    if status.state != State::Serving || points.cut_off {
        return Vec::new();
    }
    let leaderless = points.is_leaderless.then(|| {
        wait(
            "it hears no leader of the log, so writes wait",
            "if this lasts, check the copies' disks, and that they reach each other's points ports",
        )
    });
    let uncounted = is_uncounted.then(|| {
        wait(
            "the holder does not count its vote",
            "if this lasts, check that the copies reach each other's lease ports, both ways",
        )
    });
    let silent = status.peers.iter().chain(&status.gateways).filter(|it| it.link == Link::Silent);
    let silent: Vec<_> =
        silent.filter(|it| !it.disk_fails).map(|node| node.name.as_str()).collect();
    let unheard = (!silent.is_empty()).then(|| {
        wait(format!("it does not hear {}", silent.join(", ")), "start or reconnect them")
    });
    let unheard_by = (!points.unheard_by.is_empty()).then(|| {
        wait(
            format!("it is not heard by {}", names(line, points.unheard_by.iter())),
            "check that its datagrams reach them, or it cannot take them over",
        )
    });
    let blocked = heard_among(line, status, lease.blocked.iter().copied()).map(|nodes| {
        wait(
            format!("it gets no answer from the lease port of {nodes}"),
            "check that datagrams pass between their lease ports, both ways, or a takeover may fail",
        )
    });
    [for_stale_values(points), leaderless, uncounted, unheard, unheard_by, blocked]
        .into_iter()
        .flatten()
        .collect()
}

/// What is amiss if these nodes do not answer pings on the point plane.
pub fn for_points_ports(
    line: &Line,
    status: &Status,
    blocked: impl Iterator<Item = NodeId>,
) -> Option<Wait> {
    heard_among(line, status, blocked).map(|nodes| {
        wait(
            format!("it gets no answer from a points port or quiet port of {nodes}"),
            "check that datagrams pass between their points ports and their quiet ports, both ways",
        )
    })
}

/// What is amiss if these nodes answer short pings, and no long ones.
pub fn for_long_datagrams(
    line: &Line,
    status: &Status,
    narrow: impl Iterator<Item = NodeId>,
) -> Option<Wait> {
    heard_among(line, status, narrow).map(|nodes| {
        wait(
            format!("long datagrams are lost between it and {nodes}"),
            "check the MTU between their hosts, both ways: `ping -M do -s 1200` must be answered",
        )
    })
}

/// What is amiss if these gateways do not answer the pings of that one.
pub fn for_siblings(
    line: &Line,
    status: &Status,
    gateway: GatewayId,
    blocked: Gateways,
) -> Option<Wait> {
    let name = heard_among(line, status, std::iter::once(gateway.into()))?;
    heard_among(line, status, blocked.iter().map(NodeId::from)).map(|siblings| {
        wait(
            format!("gateway {name} gets no answer from the lease port of {siblings}"),
            "check that datagrams of full size pass between their lease ports, both ways, or a gateway that restarts may have to wait",
        )
    })
}

/// The names of those that are heard, if any is. The others have waits of their own.
fn heard_among(
    line: &Line,
    status: &Status,
    nodes: impl Iterator<Item = NodeId>,
) -> Option<String> {
    let neighbours = || status.peers.iter().chain(&status.gateways);
    let is_unheard =
        |node| neighbours().any(|it| it.name == line.name_of(node) && it.link != Link::Up);
    Some(names(line, nodes.filter(|&node| !is_unheard(node)))).filter(|names| !names.is_empty())
}

fn for_points(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
    waiting: &Waiting,
) -> Wait {
    match waiting {
        Waiting::Fetching => {
            wait(format!("fetching points: {} of {}", points.fetched, points.points), NOTHING)
        }
        Waiting::Copies(copies) => wait(
            format!(
                "it needs the points of {} to be sure of every saved write",
                names(line, copies.iter().copied())
            ),
            end_the_wait_for_copies(line, status, points, lease),
        ),

        Waiting::Positions(gateways) => wait(
            format!(
                "it needs a gateway to say whether any copy's disk is old, and lacks {}",
                names(line, gateways.iter().copied())
            ),
            "start or reconnect them; one whose disk is gone can start with an empty one",
        ),
        Waiting::Reseed(copies) => wait(
            format!(
                "too many disks have lost data, or had their files put back: those of {}",
                names(line, copies.iter().copied())
            ),
            reseed(status, lease),
        ),
        Waiting::Election => wait(
            "the copies have yet to elect a leader for their log",
            "if this lasts, check the other copies' disks and links",
        ),
        Waiting::Disk => wait("its disk has yet to sync what it fetched", CHECK_DISK),
    }
}

fn for_vote(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
) -> Option<Wait> {
    match lease.readiness {
        Readiness::Silent(_) => Some(wait("it keeps silent for one lease after a start", NOTHING)),
        Readiness::StandingIn(left) => Some(wait(
            format!(
                "it lends its vote for {} s more, and no write is saved without a majority that \
                 serves: when that time is up, output may stop",
                left.as_secs()
            ),
            "start or reconnect the missing copies now, or if there are none, check the disks",
        )),
        Readiness::Recalling(copies) => Some(wait(
            format!("it needs {} to say what the newest epoch is", names(line, copies.iter())),
            end_the_wait_for_copies(line, status, points, lease),
        )),
        Readiness::SavingCeiling => Some(wait(
            "it cannot vote until the log has saved a higher ceiling for epochs",
            "if this lasts, check the copies' disks, and that they reach each other's points ports",
        )),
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
                why_no_token(status, lease).unwrap_or_else(|| {
                    format!("start or reconnect the other copies, or run {}", grant_to_this(status))
                }),
            ))
        }
    }
}

fn for_neighbours(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
) -> Vec<Wait> {
    let different = status.peers.iter().chain(&status.gateways);
    let different = different.filter(|node| node.link == Link::OtherConfiguration).map(|node| {
        wait(
            format!("{} runs another configuration", node.name),
            "give every node of the line the same line.toml and programs, and restart those that had another",
        )
    });
    let estranged = status.peers.iter().chain(&status.gateways);
    let estranged = estranged.filter(|node| node.link == Link::OtherRelease).map(|node| {
        wait(
            format!(
                "the releases of {} and {} share no protocol that the line may use",
                status.copy, node.name
            ),
            "see `baton upgrade status`, and install the release that the line's other nodes run",
        )
    });
    let is_driving = status.holder.as_ref() == Some(&status.copy);
    let gateways = status.gateways.iter().zip(&lease.gateways).filter_map(|(gateway, view)| {
        let view = if gateway.link == Link::Up { *view } else { None };
        if view.is_some_and(|view| !view.report.ready) {
            return Some(for_starting_gateway(&gateway.name, status));
        }
        (is_driving && !status.driven.contains(&gateway.name))
            .then(|| for_undriven_gateway(line, &gateway.name, view, points))
    });
    let disks = status.gateways.iter().filter(|gateway| gateway.disk_fails).map(|gateway| {
        wait(
            format!("a disk of gateway {} hangs, is full, or takes no writes", gateway.name),
            CHECK_DISK,
        )
    });
    different.chain(estranged).chain(gateways).chain(disks).collect()
}

/// Why a holder's gateway is not driven. It is the gateway's fault only if the holder has something to send.
fn for_undriven_gateway(
    line: &Line,
    gateway: &str,
    heard: Option<GatewayView>,
    points: &points::Status,
) -> Wait {
    match heard {
        Some(_) if !points.surviving && points.age > line.timing.max_settings_age => wait(
            format!(
                "it computes nothing for {gateway}: no majority has confirmed its settings for too long"
            ),
            "start or reconnect the missing copies, or if there are none, check the disks",
        ),
        Some(view) if view.report.idle.is_some() && !view.report.is_controlled => wait(
            format!(
                "gateway {gateway} is only told to hold its outputs, and gets no computed ones"
            ),
            "if this lasts, check that long datagrams pass between it and the holder, both ways",
        ),
        _ => wait(
            format!("gateway {gateway} takes no commands"),
            "if this lasts, check that it runs, is connected and has room for its log",
        ),
    }
}

/// A copy that runs and cannot vote yet gives its own reason, so only those that are out of reach are named.
fn for_starting_gateway(gateway: &str, status: &Status) -> Wait {
    let reason =
        format!("gateway {gateway} is starting, and waits for a majority of copies that can vote");
    let away = status.peers.iter().filter(|peer| peer.link != Link::Up);
    match away.map(|peer| peer.name.as_str()).collect::<Vec<_>>().join(", ") {
        away if away.is_empty() => {
            wait(reason, "if this lasts, check the copies' disks, and that it reaches one of them")
        }
        away => wait(reason, format!("if this lasts, start or reconnect {away}")),
    }
}

/// What to do instead, unless this copy can see for itself that nobody drives any gateway.
fn why_no_token(status: &Status, lease: &lease::Status) -> Option<String> {
    if status
        .peers
        .iter()
        .chain(&status.gateways)
        .any(|n| matches!(n.link, Link::OtherConfiguration | Link::OtherRelease))
    {
        return Some("mend the configuration first; the others may be driving the line".into());
    }
    let may_be_driven = |view: &Option<GatewayView>| view.is_none_or(|v| v.report.idle.is_some());
    let gateways = status.gateways.iter().zip(&lease.gateways);
    let doubtful = gateways.filter(|(node, view)| node.link != Link::Up || may_be_driven(view));
    let doubtful: Vec<_> = doubtful.map(|(node, _)| node.name.as_str()).collect();
    (!doubtful.is_empty()).then(|| {
        format!(
            "start or reconnect the other nodes. Another copy may be driving {}: see what the \
             others say, and only if none drives, follow the runbook for a lost majority",
            doubtful.join(", ")
        )
    })
}

/// A token is named only if this copy can see that the line stands still.
fn end_the_wait_for_copies(
    line: &Line,
    status: &Status,
    points: &points::Status,
    lease: &lease::Status,
) -> String {
    let remedy = "start or reconnect them; one whose disk is gone can start with an empty one";
    let is_silent = matches!(lease.readiness, Readiness::Silent(_));
    if is_silent || status.holder.is_some() || why_no_token(status, lease).is_some() {
        return remedy.into();
    }
    // A copy that has not restarted makes the better survivor, since its values are not in doubt.
    let serving = points.peers.iter().find(|(_, standing)| *standing == Standing::Serving);
    let grant = match serving {
        Some(&(copy, _)) => format!("`{}`", grant_for(status, line.name_of(copy))),
        None => grant_to_this(status),
    };
    format!("{remedy}. To drive the line meanwhile, run {grant}")
}

/// The arbiter refuses a copy whose disk has lost data, unless it is told to accept that.
fn grant_to_this(status: &Status) -> String {
    let grant = grant_for(status, &status.copy);
    match status.lost_disk {
        true => format!("`{grant} --accept-lost-disk`, if no copy that runs has a sound disk"),
        false => format!("`{grant}`"),
    }
}

fn grant_for(status: &Status, survivor: &str) -> String {
    format!("baton arbiter grant --line {} --survivor {survivor}", status.line)
}

/// Only a survivor's token can be replaced by one that reseeds. A majority's disks are good enough.
fn reseed(status: &Status, lease: &lease::Status) -> String {
    let grant = grant_for(status, &status.copy);
    let grant = || format!("run `{grant} --reseed`, if this copy has the best disk");
    match &status.holder {
        None => why_no_token(status, lease).unwrap_or_else(grant),
        Some(holder) if !lease.epoch.is_token() => format!("nothing yet, while {holder} drives"),
        Some(holder) if *holder == status.copy => grant(),
        Some(holder) => format!("see what the survivor, {holder}, advises"),
    }
}

fn wait(reason: impl Into<String>, remedy: impl Into<String>) -> Wait {
    Wait { reason: reason.into(), remedy: remedy.into() }
}

fn names(line: &Line, nodes: impl Iterator<Item = impl Into<NodeId>>) -> String {
    nodes.map(|node| line.name_of(node)).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_model::{BootId, CopyId, Epoch, Stamp};

    use super::*;

    fn status(state: State) -> Status {
        Status {
            revision: 1,
            line: baton_model::example(3).name,
            copy: "a".into(),
            state,
            epoch: 9,
            holder: None,
            log: Default::default(),
            keys: Default::default(),
            waiting: Vec::new(),
            peers: Vec::new(),
            gateways: Vec::new(),
            driven: Vec::new(),
            stopped_logic: Vec::new(),
            adapters: Vec::new(),
            networks: Vec::new(),
            machines: Vec::new(),
            lost_disk: false,
            has_records_of: None,
        }
    }

    fn serving_points() -> points::Status {
        points::Status {
            standing: Standing::Serving,
            surviving: false,
            waiting: None,
            fetched: 0,
            overrides: 0,
            points: 0,
            cut_off: false,
            age: Duration::from_secs(5),
            is_stale: false,
            peers: Vec::new(),
            unheard_by: Default::default(),
            loss: None,
            disk_error: None,
            is_disk_stalled: false,
            leader: Some(CopyId(1)),
            is_leaderless: false,
            out_of_sync: Default::default(),
            view: Default::default(),
            position: 0,
            pending: 0,
            unsaved: 0,
            actions: 0,
        }
    }

    /// The waits of copy a, which hears the others and whose points once caught up.
    fn waits(state: State, readiness: Readiness) -> Vec<Wait> {
        waits_after(state, readiness, |_, _| {})
    }

    fn waits_after(
        state: State,
        readiness: Readiness,
        mishap: impl FnOnce(&mut points::Status, &mut DriveTroubles),
    ) -> Vec<Wait> {
        waits_with(state, readiness, |points, _, drive| mishap(points, drive))
    }

    fn waits_with(
        state: State,
        readiness: Readiness,
        mishap: impl FnOnce(&mut points::Status, &mut lease::Status, &mut DriveTroubles),
    ) -> Vec<Wait> {
        let line = baton_model::example(3);
        let holder = (readiness == Readiness::Voting).then(|| "b".into());
        let mut status = Status { holder, ..status(state) };
        let mut points = serving_points();
        let mut lease = lease::Status {
            accounts: lease::Accounts::default(),
            readiness,
            epoch: Epoch(status.epoch),
            holder: None,
            token_used: None,
            token_refusal: None,
            lease_left: None,
            changed_voters: None,
            present: Default::default(),
            blocked: Vec::new(),
            narrow: Vec::new(),
            gateways: Vec::new(),
        };
        let mut drive = DriveTroubles::default();
        mishap(&mut points, &mut lease, &mut drive);
        status.lost_disk = points.loss.is_some();
        all(&line, &status, &points, &lease, drive)
    }

    #[test]
    fn a_serving_copy_that_lacks_saved_writes_says_so() {
        let waits = waits_after(State::Serving, Readiness::Voting, |it, _| it.is_stale = true);
        assert!(waits.iter().any(|wait| wait.reason.contains("may lack saved writes")));
    }

    #[test]
    fn a_node_that_has_yet_to_take_up_a_revision_is_not_said_to_have_another_file() {
        let reason = |other_revision: bool| {
            let peer = serde_json::json!({
                "name": "b", "link": "up", "other_file": true, "other_revision": other_revision,
                "faulty_devices": {},
            });
            let peers = vec![serde_json::from_value(peer).unwrap()];
            for_other_files(&Status { peers, ..status(State::Serving) }).unwrap().reason
        };
        assert_eq!(reason(true), "it runs another revision than b");
        assert_eq!(reason(false), "it started from another line.toml than b");
    }

    #[test]
    fn a_survivor_does_not_blame_the_age_of_its_settings_for_a_gateway_that_takes_no_commands() {
        let line = baton_model::example(3);
        let stamp = Stamp::new(BootId(1), Default::default());
        let report = lease::Report {
            has_own_epoch: true,
            quote: lease::Quote { gateway: GatewayId(0), stamp, fence: Epoch::NONE },
            ready: true,
            floor: None,
            start: lease::Start::Undriven { token: Epoch::NONE, witnessed_from: None },
            knows_its_actions: true,
            is_controlled: false,
            idle: None,
            reminded: None,
            complaint: None,
            round: 0,
            is_at_rest: false,
            rest: Duration::ZERO,
            response_timeout: Duration::ZERO,
            pair: None,
            voters: 0,
        };
        let view = GatewayView { report, age: Duration::ZERO };
        let reason = |surviving| {
            let age = line.timing.max_settings_age * 2;
            let points = points::Status { surviving, age, ..serving_points() };
            for_undriven_gateway(&line, "g1", Some(view), &points).reason
        };
        assert!(reason(false).contains("no majority has confirmed its settings"));
        assert_eq!(reason(true), "gateway g1 takes no commands");
    }

    #[test]
    fn a_serving_copy_without_a_leader_says_so() {
        let waits = waits_after(State::Serving, Readiness::Voting, |it, _| it.is_leaderless = true);
        assert!(waits.iter().any(|wait| wait.reason.contains("no leader")));
    }

    #[test]
    fn a_serving_copy_that_a_gateway_does_not_hear_says_so() {
        let waits = waits_after(State::Serving, Readiness::Voting, |it, _| {
            it.unheard_by.insert(baton_model::GatewayId(0));
        });
        assert!(waits.iter().any(|wait| wait.reason == "it is not heard by g1"));
    }

    #[test]
    fn a_serving_copy_names_the_nodes_whose_lease_ports_do_not_answer() {
        let waits = waits_with(State::Serving, Readiness::Voting, |_, lease, _| {
            lease.blocked = vec![CopyId(2).into(), baton_model::GatewayId(0).into()];
        });
        assert_eq!(waits[0].reason, "it gets no answer from the lease port of c, g1");
    }

    #[test]
    fn a_serving_copy_whose_votes_do_not_arrive_says_so() {
        let waits = waits_after(State::Serving, Readiness::Voting, |_, it| it.is_uncounted = true);
        assert!(waits.iter().any(|wait| wait.remedy.contains("lease ports")));
    }

    #[test]
    fn a_starting_copy_that_hears_the_others_and_is_not_heard_points_to_the_cut() {
        let [wait] = &waits(State::CatchingUp, Readiness::Voting)[..] else {
            panic!("neither plane waits for anything, and yet the copy must say what it waits for");
        };
        assert!(wait.remedy.contains("points ports, both ways"), "{wait:?}");
        assert_eq!(waits(State::Provisional, Readiness::Voting), std::slice::from_ref(wait));
        assert_eq!(waits(State::Serving, Readiness::Voting), []);
    }

    #[test]
    fn a_serving_copy_names_the_writes_that_it_has_yet_to_merge() {
        let waits = waits_after(State::Serving, Readiness::Voting, |it, _| it.unsaved = 5_000);
        assert!(waits.iter().any(|it| it.reason.contains("not saved yet")), "{waits:?}");
    }

    #[test]
    fn a_copy_whose_disk_is_lost_advises_no_grant_that_would_be_refused() {
        for loss in [None, Some(points::Loss::Empty)] {
            let waits = waits_after(State::CatchingUp, Readiness::CatchingUp, |it, _| {
                (it.loss, it.cut_off) = (loss, true);
                it.waiting = Some(Waiting::Copies(vec![CopyId(1), CopyId(2)]));
            });
            assert_eq!(waits.len(), 2);
            for Wait { remedy, .. } in waits {
                assert!(remedy.contains("arbiter grant"), "{remedy}");
                assert_eq!(remedy.contains("--accept-lost-disk"), loss.is_some(), "{remedy}");
            }
        }
    }

    #[test]
    fn a_copy_says_who_is_out_of_sync_and_whom_a_write_then_needs() {
        let waits = waits_after(State::Serving, Readiness::Voting, |it, _| {
            it.out_of_sync.insert(CopyId(2));
        });
        assert!(waits[0].reason.ends_with("without c, so a restart or a write needs 2 of a, b"));
    }
}
