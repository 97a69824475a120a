//! Roles, tokens, TLS, limits and the record of changes.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use baton_admin::client::{ActionRequest, CopyClient, Error, Method, WatchRequest};
use baton_admin::files::read_json;
use baton_admin::manifest::Process;
use serde_json::{Value, json};

use crate::harness::{
    Plant, RECIPE, SMALL, Site, block_on, eventually, files_under, id, peer, text,
};

const SETPOINT: &str = "R01-FIC101.SP";
const GAIN: &str = "R01-FIC101.GAIN";

fn status_of<T>(request: impl Future<Output = Result<T, Error>>) -> u16 {
    match block_on(request) {
        Ok(_) => 200,
        Err(Error::Refused { status, .. }) => status,
        Err(error) => panic!("{error}"),
    }
}

fn dose(duration_ms: u64) -> ActionRequest {
    ActionRequest { actuator: "R01-DP401".into(), value: 80.0, duration_ms, fresh: false }
}

/// Sends bytes on a connection of their own, and gives the start of the answer.
fn exchange(socket: &str, request: &str) -> (TcpStream, String) {
    let (mut stream, mut answer) = (TcpStream::connect(socket).unwrap(), [0; 1024]);
    // A copy may refuse a request without waiting for the rest of it.
    drop(stream.write_all(request.as_bytes()));
    let length = stream.read(&mut answer).unwrap();
    (stream, String::from_utf8_lossy(&answer[..length]).into())
}

fn changes(plant: &Plant, copy: &str, count: usize) -> Vec<Value> {
    let path = plant.site.path(&format!("plant/lines/line-01/{copy}/changes/changes.log"));
    eventually(|| {
        let text = fs::read_to_string(&path).unwrap_or_default();
        let records: Vec<_> = text.lines().flat_map(serde_json::from_str).collect();
        if records.len() == count { Ok(records) } else { Err(format!("{count} changes: {text}")) }
    })
}

#[test]
fn each_role_may_do_its_part_and_no_more() {
    let plant = Plant::start("");
    let [viewer, operator, engineer] = ["viewer", "operator", "engineer"]
        .map(|role| plant.client_as("b", &format!("some-{role} --role {role} --rate 100000")));
    let mut gain = plant.site.value(GAIN).as_f64().unwrap();
    for (client, expected) in [
        (viewer, [200, 403, 403, 403, 403, 403]),
        (operator, [200, 200, 200, 403, 403, 403]),
        (engineer, [200; 6]),
    ] {
        let statuses = [
            status_of(client.read(&[GAIN])),
            status_of(client.write(&[(SETPOINT, 50.0)])),
            status_of(client.act("dose", &dose(100))),
            status_of(client.write(&[(RECIPE, 77.0), (GAIN, gain / 2.0)])),
            status_of(client.petition()),
            status_of(client.handover("c")),
        ];
        assert_eq!(statuses, expected);
        let is_allowed = expected[3] == 200;
        gain /= if is_allowed { 2.0 } else { 1.0 };
        assert_eq!(plant.site.value(GAIN), gain);
        assert_eq!(plant.site.value(RECIPE) == 77.0, is_allowed, "a batch is refused whole");
    }
}

#[test]
fn a_revoked_token_stops_working_without_a_restart() {
    let plant = Plant::start("");
    let (ann, first) = (plant.client_as("a", "ann --role operator"), plant.client("a"));
    plant.site.fails("token add ann --role viewer", "revoke it first");
    assert_eq!(plant.site.json("token list")["tokens"][0]["role"], "operator");
    let is_refused = |client: &CopyClient| match status_of(client.status()) {
        401 => Ok(()),
        other => Err(format!("401, not {other}")),
    };
    plant.site.ok("token revoke ann");
    eventually(|| is_refused(&ann));
    plant.site.fails("token revoke ann", "no token for ann");

    assert_eq!(plant.site.json("token revoke engineer")["replaced"], true);
    eventually(|| is_refused(&first));
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_token_that_has_expired_is_told_so_and_its_watch_ends() {
    let plant = Plant::start("");
    let visitor = plant.client_as("a", "visitor --role viewer --expires-in 10s");
    let expires = plant.site.json("token list")["tokens"][1]["expires"].clone();
    block_on(async {
        let request = WatchRequest { points: vec![RECIPE.into()], every_ms: None };
        let mut watch = visitor.watch(&request).await.unwrap();
        let until_it_ends = async { while watch.next().await.is_ok() {} };
        tokio::time::timeout(std::time::Duration::from_secs(60), until_it_ends).await.unwrap();
    });
    assert_eq!(status_of(visitor.status()), 401);
    let refusal = block_on(visitor.status()).unwrap_err().to_string();
    assert!(refusal.contains(&format!("expired at {}", expires.as_str().unwrap())), "{refusal}");
    assert!(plant.site.ok("token list").contains("(expired)"));
}

#[test]
fn the_record_says_who_changed_what_even_if_they_hang_up() {
    let plant = Plant::start("");
    let token = plant.site.ok("token add ann --role operator");
    let ann = CopyClient::new(plant.process("a"), token.trim());
    let written = eventually(|| block_on(ann.write(&[(RECIPE, 12.0)])).map_err(|e| e.to_string()));
    assert_eq!(status_of(ann.act("days", &dose(3_600_001))), 422);
    assert_eq!(status_of(ann.handover("b")), 403);

    plant.kill(&["b", "c"]);
    let impatient = ann.with_timeout(std::time::Duration::from_millis(500));
    assert!(block_on(impatient.write(&[(RECIPE, 13.0)])).is_err());
    let records = changes(&plant, "a", 4);
    let field = |name| records.iter().map(|record| record[name].clone()).collect::<Value>();
    assert_eq!(field("who"), json!(["ann", "ann", "ann", "ann"]));
    assert_eq!(field("kind"), json!(["write", "action", "forbidden", "write"]));
    assert_eq!(field("outcome"), json!(["saved", "refused", "refused", "unknown"]));
    assert_eq!(field("points"), json!([{ RECIPE: 12.0 }, null, null, { RECIPE: 13.0 }]));
    assert_eq!(records[0]["version"], written.versions[RECIPE]);
}

#[test]
fn a_token_is_held_to_its_rate_and_its_connections_and_others_are_not() {
    let plant = Plant::start("");
    let slow = plant.client_as("a", "slow --role viewer --rate 1");
    assert!((0..5).any(|_| status_of(slow.status()) == 429));

    let token = plant.site.ok("token add many --role viewer");
    let ask = |token: &str| {
        let request = format!("GET /v1/me HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n");
        exchange(plant.socket("a"), &request)
    };
    let admitted = || {
        let (stream, answer) = ask(token.trim());
        if answer.contains(r#"{"name":"many","role":"viewer"}"#) { Ok(stream) } else { Err(answer) }
    };
    let mut held: Vec<_> = (0..256).map(|_| eventually(admitted)).collect();
    assert!(admitted().unwrap_err().starts_with("HTTP/1.1 429"));
    assert!(ask(&plant.site.manifest().token).1.starts_with("HTTP/1.1 200"));
    plant.client_as("a", "someone-else --role viewer");
    assert!(admitted().is_err(), "another's new token has given this one a second share");
    held.pop();
    eventually(admitted);
}

#[test]
fn oversized_and_broken_requests_get_an_error_of_the_protocol() {
    let plant = Plant::start("");
    let head =
        format!("POST /v1/write HTTP/1.1\r\nauthorization: Bearer {}", plant.site.manifest().token);
    let padded = format!(r#"{{"points": {{"{RECIPE}": 77}}{}}}"#, " ".repeat(4 << 20));
    for (request, status) in [
        (format!("{head}\r\ncontent-length: {}\r\n\r\n{padded}", padded.len()), 413),
        (format!("{head}\r\npadding: {}\r\n\r\n", "x".repeat(200_000)), 431),
        (format!("{head}\r\ncontent-length: 2\r\n\r\n{{]"), 400),
        ("\0\0\0\r\n\r\n".into(), 400),
    ] {
        let (_, answer) = exchange(plant.socket("a"), &request);
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
    }
    assert_ne!(plant.site.value(RECIPE), 77.0);
}

#[test]
fn with_tls_a_client_that_trusts_the_plant_is_served_and_plain_text_is_not() {
    let plant = Plant::start("--tls");
    let token = plant.site.manifest().token;
    let curl = |scheme: &str, trust: &[&str]| {
        let url = format!("{scheme}://{}/v1/write", plant.socket("a"));
        let mut curl = peer("curl");
        curl.args(["-sS", "--noproxy", "*", "--oauth2-bearer", &token, &url]).args(trust);
        curl.args(["-d", &format!(r#"{{"points": {{"{RECIPE}": 77}}}}"#)]);
        let output = curl.current_dir(plant.site.path("plant")).output().unwrap();
        text([output.stdout, output.stderr].concat())
    };
    assert!(curl("http", &[]).contains("speaks only TLS"));
    assert!(curl("https", &[]).contains("certificate"));
    assert_ne!(plant.site.value(RECIPE), 77.0);
    assert!(curl("https", &["--cacert", "authority.pem"]).contains(r#""saved":true"#));

    plant.site.ok(&format!("init other {SMALL} --tls"));
    let authority = fs::read_to_string(plant.site.path("other/authority.pem")).ok();
    let suspicious = CopyClient::new(&Process { authority, ..plant.process("a").clone() }, &token);
    assert!(matches!(block_on(suspicious.status()), Err(Error::NotSent(_))));
}

#[test]
fn off_loopback_a_copy_does_not_start_without_a_certificate() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} --base-address 192.0.2.0"));
    assert!(site.manifest().console.starts_with("https://192.0.2.1:"));
    fs::remove_file(site.path("plant/lines/line-01/a/tls.pem")).unwrap();
    site.fails("copy plant/lines/line-01/a", "must speak TLS");
}

#[test]
fn a_secret_is_in_one_private_file_and_in_no_log() {
    let plant = Plant::start("--tls");
    plant.site.ok(&format!("set {RECIPE}=1"));
    let stranger = CopyClient::new(plant.process("a"), &(plant.site.manifest().token + "0"));
    assert_eq!(status_of(stranger.status()), 401);
    let key = plant.site.path("plant/lines/line-01/b/node.key");
    fs::write(&key, fs::read_to_string(&key).unwrap().replace('\n', "!")).unwrap();
    plant.restart(&["b"]);
    plant.supervisor.terminate(&id("a")).unwrap();
    let mut exits = 0;
    eventually(|| {
        exits += plant.supervisor.reap().len();
        if exits >= 2 { Ok(()) } else { Err("two exits".into()) }
    });

    let files = files_under(&plant.site.path("plant"));
    let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let keys =
        files.iter().filter(|f| f.extension() == Some("key".as_ref()) || f.ends_with("tls.pem"));
    let secrets = keys.map(|file| {
        read(file).split_whitespace().find(|w| w.len() >= 64).unwrap()[..64].to_owned()
    });
    let secrets: Vec<_> = secrets.chain([plant.site.manifest().token]).collect();
    assert_eq!(secrets.len(), 12);
    for secret in secrets {
        let holders: Vec<_> = files.iter().filter(|file| read(file).contains(&secret)).collect();
        assert_eq!(holders.len(), 1, "{holders:?}");
        assert_eq!(fs::metadata(holders[0]).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn every_call_without_a_good_token_gets_401() {
    let plant = Plant::start("");
    let document: Value = block_on(plant.client("a").get("/openapi.json")).unwrap();
    let token = plant.site.manifest().token;
    let realm = plant.process("a").realm.as_ref().unwrap();
    // All that a host knows of a token.
    let listed =
        fs::read_to_string(plant.site.path("plant/lines/line-01/api-tokens.toml")).unwrap();
    let digest = listed.split("sha256 = \"").nth(1).unwrap().split('"').next().unwrap();
    let forged = format!("{digest}.{realm}.{}", "0".repeat(128));
    let headers =
        ["", &token[1..], digest, &forged].map(|it| format!("authorization: Bearer {it}"));
    for (path, calls) in document["paths"].as_object().unwrap() {
        let method = calls.as_object().unwrap().keys().next().unwrap().to_uppercase();
        let path = path.replace(['{', '}'], "");
        for header in &headers {
            let request = format!("{method} {path} HTTP/1.1\r\n{header}\r\n\r\n");
            let (_, answer) = exchange(plant.socket("a"), &request);
            assert!(answer.starts_with("HTTP/1.1 401"), "{request}{answer}");
        }
    }
}

#[test]
fn a_viewer_gets_403_from_the_calls_that_change_anything() {
    let plant = Plant::start("");
    let viewer = plant.client_as("c", "eve --role viewer --rate 100000");
    let document: Value = block_on(viewer.get("/openapi.json")).unwrap();
    plant.kill(&["a", "b"]);
    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter request plant --line 1 --survivor c");
    plant.site.ok("arbiter sign plant request.json --yes");
    let token: Value = read_json(&plant.site.path("token.json"), "a token").unwrap();
    for (path, calls) in document["paths"].as_object().unwrap() {
        let body = match path.as_str() {
            "/v1/read" | "/v1/last-known" | "/v1/watch" | "/v1/records" => continue,
            "/v1/write" => json!({ "points": { RECIPE: 1.0 } }),
            "/v1/actions/{id}" => json!(dose(100)),
            "/v1/handover" | "/v1/switch" => json!({ "to": "b" }),
            "/v1/drain" => json!({ "machine": "m1" }),
            "/v1/adapters/{kind}" => json!({ "life": 1, "ready": true }),
            "/v1/acknowledge" => json!({ "alarms": ["SYS-STOPPED"] }),
            "/v1/shelve" => json!({ "alarm": "SYS-AWAY", "duration_ms": 1000 }),
            "/v1/forces" => json!({ "subject": "R01-FV101", "value": 1, "duration_ms": 1000 }),
            "/v1/forces/release" => json!({ "subject": "R01-FV101" }),
            "/v1/batches/{unit}/{number}" => json!({ "order": "abort" }),
            "/v1/formulas" => json!({ "unit": "R01", "recipe": "R", "name": "A" }),
            "/v1/arbiter/token" => token.clone(),
            "/v1/revisions" | "/v1/revisions/next" | "/v1/tokens" => json!({ "signed": "00" }),
            "/v1/retained" => {
                json!({ "program": "P", "values": { "time_ms": 0, "variables": {} } })
            }
            "/v1/history" => continue,
            "/v1/history/feed" => json!({}),
            "/v1/history/mend" => json!({ "from": 0, "until": 1, "known": [] }),
            _ if calls.as_object().unwrap().keys().eq(["get"]) => continue,
            _ => panic!("this test does not know {path}"),
        };
        let method = if calls.get("put").is_some() { Method::PUT } else { Method::POST };
        let path = path.replace("{id}", "dose").replace("{kind}", "opcua");
        let path = path.replace("{unit}/{number}", "R01/1");
        assert_eq!(status_of(viewer.call::<Value>(method, &path, &body)), 403, "{path}");
    }
}
