//! The Write service. A write is begun only while its client can be taken to wait for it.
//!
//! One that has given up may have saved a newer value at another copy, which ours would overwrite.
//! It may even have given up at once, so the copy is told when it was sent, and looks for such a value.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::Duration;

use baton_adapter::Adapter;
use baton_api::client::{CopyClient, Error, Write};
use baton_api::{ClientTiming, MAX_BATCH, State, Written};
use opcua::server::node_manager::ParsedWriteValue;
use opcua::types::{ResponseHeader, StatusCode, WriteRequest, WriteResponse, WriteValue};
use tokio::time::timeout_at;

use crate::lateness::Sent;
use crate::starts::{Start, Text};
use crate::stream::Numbered;
use crate::transport::Result;
use crate::transport::messages::operations;
use crate::tree::{Node, Tree};
use crate::users::User;
use crate::values;

/// How long a client is taken to wait, unless its request says less. A copy assumes the same.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(1);
/// A request's age is known only to a tick, so a client that says less than this could never write.
const LEAST_PATIENCE: Duration = Duration::from_millis(200);

/// Who asks for a write.
pub struct Writer<'a> {
    pub user: &'a User,
    pub from: IpAddr,
    /// When it began to wait, unless that is longer ago than our clock can say.
    pub since: Option<Sent>,
    pub number: Numbered,
}

/// Each node has its own result, as the standard has it. Those that are in order make one batch.
pub async fn write(
    tree: &Tree,
    writer: Writer<'_>,
    request: WriteRequest,
) -> Result<WriteResponse> {
    let writes = operations(request.nodes_to_write, MAX_BATCH)?;
    let (mut texts, mut names, mut wanted, mut is_text) = (vec![], vec![], vec![], vec![]);
    for write in writes {
        let text = Text::of(tree, &write);
        is_text.push(text.is_some());
        if let Some(text) = text {
            texts.push(text);
            continue;
        }
        names.push(match tree.find(&write.node_id) {
            Some(Node::Point(point)) => &*tree.catalog.point(point).name,
            _ => "",
        });
        wanted.push(to_write(tree, write));
    }
    refuse_contradictions(&mut wanted);
    let start = (!texts.is_empty()).then(|| Start::of(tree, &texts, &wanted));
    if let Some(Err(refusal)) = start {
        // No batch starts without its lot. The rest of the request may be a stop.
        let recipes = texts.iter().map(|text| block_of(&tree.catalog.point(text.start).name));
        let recipes = HashSet::<_>::from_iter(recipes);
        for (name, write) in names.iter().zip(&mut wanted) {
            if write.is_ok() && (recipes.contains(&block_of(name)) || name.ends_with(".START")) {
                *write = Err(refusal);
            }
        }
    }
    refuse_partial_orders(&names, &mut wanted);
    let batch: Vec<_> = wanted.iter().flatten().cloned().collect();
    let patience = patience(request.request_header.timeout_hint);
    let saved = match (batch.is_empty(), &start) {
        (true, _) => None,
        (false, Some(Ok(start))) => save(tree, writer, patience, &batch, Some(start)).await,
        (false, _) => save(tree, writer, patience, &batch, None).await,
    };
    let status = saved.unwrap_or(StatusCode::BadOutOfService);
    let mut of_points = wanted.into_iter().map(|write| write.err().unwrap_or(status));
    let of_texts = start.and_then(Result::err).unwrap_or(status);
    let results =
        is_text.iter().filter_map(|&it| if it { Some(of_texts) } else { of_points.next() });
    Ok(WriteResponse {
        response_header: ResponseHeader::new_good(&request.request_header),
        results: Some(results.collect()),
        diagnostic_infos: None,
    })
}

/// The answer to a session without a user.
pub fn deny(request: WriteRequest) -> Result<WriteResponse> {
    let count = operations(request.nodes_to_write, MAX_BATCH)?.len();
    Ok(WriteResponse {
        response_header: ResponseHeader::new_good(&request.request_header),
        results: Some(vec![StatusCode::BadUserAccessDenied; count]),
        diagnostic_infos: None,
    })
}

/// The standard gives a request's writes no order, so a point that is given two values takes neither.
fn refuse_contradictions(wanted: &mut [Result<(String, f64)>]) {
    let (mut first, mut disputed) = (HashMap::new(), HashSet::new());
    for (name, value) in wanted.iter().flatten() {
        if *first.entry(name).or_insert(value) != value {
            disputed.insert(name.clone());
        }
    }
    for write in wanted {
        if write.as_ref().is_ok_and(|(name, _)| disputed.contains(name)) {
            *write = Err(StatusCode::BadInvalidArgument);
        }
    }
}

/// A start must not go by a parameter's old value because its new one was refused, nor a question by the last answer.
/// A node that is no point has no name here, and may have been meant for any of them.
fn refuse_partial_orders(names: &[&str], wanted: &mut [Result<(String, f64)>]) {
    let refused = names.iter().zip(&*wanted).filter(|(_, write)| write.is_err());
    let refused = HashSet::<_>::from_iter(refused.map(|(&name, _)| name));
    let blocks = HashSet::<_>::from_iter(refused.iter().map(|name| block_of(name)));
    for (name, write) in names.iter().zip(wanted) {
        let is_order = name.ends_with(".START") || name.ends_with(".PROMPT");
        if is_order && write.is_ok() && (blocks.contains(&block_of(name)) || refused.contains("")) {
            *write = Err(StatusCode::BadInvalidArgument);
        }
    }
}

fn block_of(tag: &str) -> Option<&str> {
    tag.split_once('.').map(|(block, _)| block)
}

fn patience(timeout_hint_ms: u32) -> Duration {
    match timeout_hint_ms {
        0 => CLIENTS_PATIENCE,
        hint => Duration::from_millis(hint.into()).clamp(LEAST_PATIENCE, CLIENTS_PATIENCE),
    }
}

fn to_write(tree: &Tree, write: WriteValue) -> Result<(String, f64)> {
    let write = ParsedWriteValue::parse(write)?;
    match tree.find(&write.node_id) {
        Some(Node::Point(point)) => {
            let point = tree.catalog.point(point);
            Ok((point.name.clone(), values::to_write(point, &write)?))
        }
        None if write.node_id.namespace != 0 => Err(StatusCode::BadNodeIdUnknown),
        _ => Err(StatusCode::BadNotWritable),
    }
}

/// Gives nothing if the copy was not asked.
async fn save(
    Tree { adapter, catalog, .. }: &Tree,
    Writer { user, from, since, number }: Writer<'_>,
    patience: Duration,
    batch: &[(String, f64)],
    start: Option<&Start>,
) -> Option<StatusCode> {
    let Sent { earliest, likeliest, .. } = since?;
    let deadline = earliest + patience;
    // Only the copy can tell a stop, and it takes one beyond any limit.
    let _place = timeout_at((earliest + patience / 3).into(), user.writes.acquire()).await;
    let [sent, deadline] = [likeliest, deadline].map(|moment| adapter.on_copys_clock(moment));
    let timing = ClientTiming { sent: sent?, deadline: deadline?, place: Some(number.place()) };
    let copy = adapter.relay(user.copy.clone(), from).with_timing(timing);
    if let Some(start) = start {
        return Some(start.give(&copy).await);
    }
    // A copy that names no revision is of a release that takes no meanings.
    let described =
        |name: &str| Some(catalog.point(catalog.find(name)?)).filter(|_| catalog.revision > 0);
    let write = Write::new(batch).meant_as(described);
    Some(values::status_of_write(&submit(adapter, &copy, &write).await))
}

/// Asks once more if the outcome is open. Even after the deadline, the key shows a write that has been saved.
async fn submit(
    adapter: &Adapter,
    copy: &CopyClient,
    write: &Write<'_>,
) -> std::result::Result<Written, Error> {
    let first = copy.submit(write).await;
    let knows_keys = adapter.copy_state().is_some_and(|it| it.state == State::Serving);
    match first {
        Err(error) if knows_keys && !error.changed_nothing() => {
            copy.submit(write).await.or(Err(error))
        }
        settled => settled,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_is_refused_with_a_parameter_of_its_own_recipe() {
        let names = ["K-A.Kg", "K-A.START", "K-A.Time", "L-A.START"];
        let mut wanted = names.map(|it| Ok((it.into(), 1.0)));
        wanted[0] = Err(StatusCode::BadOutOfRange);
        refuse_partial_orders(&names, &mut wanted);
        assert_eq!(wanted.map(|it| it.is_ok()), [false, false, true, true]);
    }

    #[test]
    fn a_prompt_is_refused_with_its_answer_and_any_order_with_an_unknown_node_but_no_stop() {
        for (refused, is_started) in [("K-BATCH.ANSWER", true), ("", false)] {
            let names = [refused, "K-BATCH.PROMPT", "K-BATCH.STOP", "K-A.START"];
            let mut wanted = names.map(|it| Ok((it.into(), 1.0)));
            wanted[0] = Err(StatusCode::BadTypeMismatch);
            refuse_partial_orders(&names, &mut wanted);
            assert_eq!(wanted.map(|it| it.is_ok()), [false, false, true, is_started]);
        }
    }
}
