//! The copies' records of changes hold just what their clients did, and were told.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use baton_admin::client::{ActionRequest, CopyClient, Error};
use baton_api::RecordQuery;
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, block_on, eventually, id};
use crate::health::Held;

const COPIES: [&str; 3] = ["a", "b", "c"];
const USERS: [(&str, &str); 3] = [("ann", "operator"), ("bob", "engineer"), ("eve", "viewer")];

fn merged(mut one: Value, other: &Value) -> Value {
    one.as_object_mut().unwrap().extend(other.as_object().unwrap().clone());
    one
}

/// What the record must say of a request, given its answer.
fn record_of(asked: Value, needs: &str, answer: Result<Value, Error>) -> Value {
    let outcome = match answer {
        Ok(outcome) => outcome,
        Err(Error::Refused { status: 403, .. }) => {
            return json!({ "kind": "forbidden", "needs": needs, "outcome": "refused" });
        }
        Err(Error::Refused { status: 503, .. }) => json!({ "outcome": "unknown" }),
        Err(Error::Refused { .. }) => json!({ "outcome": "refused" }),
        Err(error) => panic!("{error}"),
    };
    merged(asked, &outcome)
}

async fn write(client: &CopyClient, value: f64) -> Value {
    let answer = client.write(&[(RECIPE, value)]).await;
    let answer = answer.map(|it| json!({ "outcome": "saved", "version": it.versions[RECIPE] }));
    record_of(json!({ "kind": "write", "points": { RECIPE: value } }), "operator", answer)
}

async fn dose(client: &CopyClient, id: &str) -> Value {
    let request =
        ActionRequest { actuator: "R01-DP401".into(), value: 80.0, duration_ms: 100, fresh: false };
    let answer = client.act(id, &request).await;
    let answer = answer.map(|it| json!({ "outcome": "answered", "state": it.state }));
    record_of(merged(json!({ "kind": "action", "id": id }), &json!(request)), "operator", answer)
}

async fn hand_over(client: &CopyClient, to: &str) -> Value {
    let answer = client.handover(to).await.map(|_| json!({ "outcome": "done" }));
    record_of(json!({ "kind": "handover", "to": to }), "engineer", answer)
}

/// A copy's records, without what a client cannot know.
fn records(plant: &Plant, copy: &str) -> Vec<Value> {
    let path = plant.site.path(&format!("plant/lines/line-01/{copy}/changes/changes.log"));
    let text = fs::read_to_string(path).unwrap();
    let mut records: Vec<Value> = text.lines().flat_map(str::parse).collect();
    for record in &mut records {
        let record = record.as_object_mut().unwrap();
        assert!(record.remove("wall").is_some() && record.remove("from").is_some());
    }
    records
}

#[test]
fn a_whole_run_is_on_record_through_handovers_a_restart_and_the_loss_of_the_majority() {
    let plant = Plant::start("");
    let tokens =
        USERS.map(|(name, role)| plant.site.ok(&format!("token add {name} --role {role}")));
    let (mut told, mut turn) = (COPIES.map(|_| Vec::new()), 0);
    let mut all_try_everything = |at: usize| {
        for ((who, role), token) in USERS.iter().zip(&tokens) {
            let client = || CopyClient::new(plant.process(COPIES[at]), token.trim());
            eventually(|| block_on(client().status()).map_err(|error| error.to_string()));
            turn += 1;
            let (client, out_of_range) = (client(), 1000.0);
            let records = block_on(async {
                [
                    write(&client, turn.into()).await,
                    write(&client, out_of_range).await,
                    dose(&client, &format!("dose-{turn}")).await,
                    hand_over(&client, COPIES[at]).await,
                ]
            });
            told[at].extend(records.map(|it| merged(it, &json!({ "who": who, "role": role }))));
        }
    };
    let stop = |copy| {
        plant.supervisor.terminate(&id(copy)).unwrap();
        eventually(|| plant.supervisor.reap().pop().ok_or(format!("{copy} to stop")));
    };
    (0..3).for_each(&mut all_try_everything);
    stop("c");
    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
    all_try_everything(2);
    stop("b");
    stop("c");
    all_try_everything(0);

    for (copy, told) in COPIES.into_iter().zip(&told) {
        eventually(|| match records(&plant, copy) {
            records if records == *told => Ok(()),
            records => Err(format!("{copy} to record {told:#?}, and not {records:#?}")),
        });
    }
    let outcomes = told.concat().into_iter().map(|record| record["outcome"].clone());
    let outcomes: Vec<_> = outcomes.collect();
    for outcome in ["saved", "answered", "done", "refused", "unknown"] {
        assert!(outcomes.contains(&outcome.into()), "nothing was {outcome}");
    }
}

#[test]
fn the_writes_that_are_under_way_when_a_copy_is_stopped_are_on_record() {
    let plant = Plant::start("");
    plant.site.ok("handover --to a");
    // Each waits for a majority's disks, and may yet be saved when c has gone.
    let held = ["a", "b"].map(|copy| Held::new(&plant, copy, "point-log"));
    let send = |call: &str, body: &str| {
        let (token, length) = (plant.site.manifest().token, body.len());
        let head = format!("authorization: Bearer {token}\r\ncontent-length: {length}");
        let mut stream = TcpStream::connect(plant.socket("c")).unwrap();
        write!(stream, "{call} HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        stream
    };
    let body = json!({ "points": { RECIPE: 5 } }).to_string();
    let mut clients = Vec::new();
    // A few of the pending entries are the line's own, such as the record of a takeover.
    let most_own = 20;
    let pending = eventually(|| {
        clients.extend([(); 25].map(|()| send("POST /v1/write", &body)));
        let mut metrics = String::new();
        send("GET /metrics", "").read_to_string(&mut metrics).unwrap();
        let line = metrics.lines().find(|line| line.starts_with("baton_pending_writes"));
        line.and_then(|line| line.rsplit(' ').next()?.parse().ok())
            .filter(|&it: &usize| it >= 50)
            .ok_or(metrics.clone())
    });
    plant.supervisor.terminate(&id("c")).unwrap();
    eventually(|| plant.supervisor.reap().pop().ok_or("c to stop".into()));
    drop(held);
    let a = plant.client("a");
    eventually(|| block_on(a.write(&[(RECIPE, 6.0)])).map_err(|error| error.to_string()));
    let query = RecordQuery { limit: Some(2_000), ..RecordQuery::default() };
    let all = block_on(a.records(&query)).unwrap().records;
    let saved =
        all.iter().filter_map(|it| it.points.get(RECIPE)).filter(|it| it.value == 5.0).count();
    let under_way = saved.max(pending - most_own);
    assert!(records(&plant, "c").len() >= under_way, "some of {under_way} are not on record");
}
