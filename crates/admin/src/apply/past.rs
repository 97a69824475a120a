//! No running copy goes before one that stays has fetched its records and its history.

use anyhow::{Result, ensure};
use baton_api::{AdapterKind, Link, State, Status};
use baton_model::{Fate, Line};

use crate::client::LineClient;

/// Refuses the step to `next` while that could lose the last of either.
pub async fn check_past_stays(client: &LineClient, line: &Line, next: &Line) -> Result<()> {
    let stays =
        |name: &str| line.node_named(name).is_some_and(|it| line.fate_in(next, it) == Fate::Stays);
    if line.each_copy().all(|it| stays(&it.name)) {
        return Ok(());
    }
    let statuses = client.statuses().await.into_iter().flatten();
    let (staying, going): (Vec<_>, Vec<_>) = statuses.partition(|it| stays(&it.copy));
    for status in &going {
        let lack =
            |what| format!("no copy that stays has yet fetched the {what} from {}", status.copy);
        ensure!(next.history.is_none() || history_stays(status, &staying), lack("history"));
        ensure!(records_stay(status, &staying), lack("records"));
    }
    Ok(())
}

fn history_stays(going: &Status, staying: &[Status]) -> bool {
    let of = |it: &Status| it.adapters.iter().find(|it| it.kind == AdapterKind::History).cloned();
    let runs = of(going).is_some_and(|it| it.up || it.trouble.is_some());
    !runs || staying.iter().filter_map(of).any(|it| it.up)
}

/// A copy from which nothing can be fetched is not waited for.
fn records_stay(going: &Status, staying: &[Status]) -> bool {
    let mut peers = staying.iter().flat_map(|it| &it.peers).filter(|it| it.name == going.copy);
    let is_in_reach = peers.any(|it| it.link == Link::Up || going.state == State::Serving);
    let mut fetched = staying.iter().filter_map(|it| it.has_records_of.as_ref()).flatten();
    !is_in_reach || going.has_records_of.is_none() || fetched.any(|it| *it == going.copy)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn status(copy: &str, has_records_of: Option<&[&str]>) -> Status {
        let peer = json!({"name": "c", "link": "up", "silent_ms": 0});
        Status {
            line: "line-01".into(),
            copy: copy.into(),
            state: State::Serving,
            epoch: 1,
            holder: None,
            revision: 1,
            log: Default::default(),
            keys: Default::default(),
            waiting: Vec::new(),
            peers: vec![serde_json::from_value(peer).unwrap()],
            gateways: Vec::new(),
            driven: Vec::new(),
            stopped_logic: Vec::new(),
            adapters: Vec::new(),
            networks: Vec::new(),
            machines: Vec::new(),
            lost_disk: false,
            has_records_of: has_records_of.map(|it| it.iter().map(|&it| it.into()).collect()),
        }
    }

    #[test]
    fn a_copy_goes_only_once_one_that_stays_has_its_records_unless_it_can_give_none() {
        let (going, fetching) = (status("c", Some(&["d", "e"])), status("d", Some(&["e"])));
        assert!(!records_stay(&going, &[fetching.clone(), status("e", None)]));
        assert!(records_stay(&going, &[fetching.clone(), status("e", Some(&["c"]))]));
        assert!(records_stay(&status("c", None), &[fetching]));
    }
}
