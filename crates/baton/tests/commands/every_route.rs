//! No request ends a copy. Every route of the OpenAPI file gets each kind of name, id and number.
//!
//! `BATON_SEED` draws other requests.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::{env, thread};

use fastrand::Rng;
use serde_json::{Value, json};

use crate::batches::{KETTLE, put_kettle};
use crate::harness::{PATIENCE, Plant, Site, block_on};

const CLIENTS: usize = 48;
const NUMBERS: &str =
    "[0, 0, 1, 1, 2, 50, 100, 1000, 2001, -1, 0.5, 65536, 16777216, 4294967295, 4294967296,
    9223372036854775807, -9223372036854775808, 18446744073709551615, 1e308, -1e308, 1e-320]";

/// Fills in a schema. The first text is a given name, so that every route gets each of them.
struct Draw<'a> {
    document: &'a Value,
    names: &'a [String],
    first: Option<&'a str>,
    random: &'a mut Rng,
}

impl Draw<'_> {
    fn name(&mut self) -> String {
        self.first.take().unwrap_or_else(|| self.random.choice(self.names).unwrap()).into()
    }

    fn one_of(&mut self, list: &Value) -> Option<Value> {
        self.random.choice(list.as_array()?).cloned()
    }

    fn value(&mut self, schema: &Value) -> Value {
        if let Some(place) = schema["$ref"].as_str() {
            return self.value(self.document.pointer(&place[1..]).unwrap_or(&Value::Null));
        }
        if let Some(form) = self.one_of(&schema["oneOf"]) {
            return self.value(&form);
        }
        if let Some(word) = self.one_of(&schema["enum"]) {
            return word;
        }
        let (kind, several) =
            (schema["type"].get(0).unwrap_or(&schema["type"]), 0..self.random.usize(1..3));
        match (kind.as_str(), schema["properties"].as_object()) {
            (_, Some(fields)) => {
                let is_required = |name: &str| {
                    schema["required"].as_array().is_some_and(|all| all.contains(&name.into()))
                };
                let mut given = Vec::from_iter(
                    fields.iter().filter(|it| is_required(it.0) || self.random.bool()),
                );
                given.sort_by_key(|it| !is_required(it.0));
                given.into_iter().map(|(name, it)| (name.clone(), self.value(it))).collect()
            }
            (Some("object"), _) => several
                .map(|_| (self.name(), self.value(&schema["additionalProperties"])))
                .collect(),
            (Some("array"), _) => several.map(|_| self.value(&schema["items"])).collect(),
            (Some("integer" | "number"), _) => self.one_of(&NUMBERS.parse().unwrap()).unwrap(),
            (Some("boolean"), _) => self.random.bool().into(),
            _ => self.name().into(),
        }
    }

    fn request(&mut self, method: &str, path: &str, operation: &Value) -> (String, String) {
        let schema = operation.pointer("/requestBody/content/application~1json/schema");
        let (mut path, body) = (path.to_owned(), schema.map(|it| self.value(it).to_string()));
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            let (name, value) =
                (parameter["name"].as_str().unwrap(), self.value(&parameter["schema"]));
            let text = value.as_str().map_or(value.to_string(), String::from);
            let text = String::from_iter(text.bytes().map(|byte| format!("%{byte:02X}")));
            match parameter["in"].as_str() {
                Some("query") => {
                    path += &format!("{}{name}={text}", if path.contains('?') { '&' } else { '?' })
                }
                _ => path = path.replace(&format!("{{{name}}}"), &text),
            }
        }
        (format!("{} {path}", method.to_uppercase()), body.unwrap_or_default())
    }
}

/// One tag for each ending, kind and list of the catalog, the nodes, and some that are no names at all.
fn names(plant: &Plant) -> Vec<String> {
    let get = |path| block_on(plant.client("a").get::<Value>(path)).unwrap();
    let (mut lists, mut by_kind) = (get("/v1/catalog"), BTreeMap::new());
    (lists["programs"], lists["units"]) = (get("/v1/programs"), get("/v1/batches"));
    let interlocks = get("/v1/interlocks")["interlocks"].take();
    lists["interlocks"] =
        interlocks.as_object().unwrap().keys().map(|it| json!({"name": it})).collect();
    for (list, entries) in lists.as_object().unwrap() {
        for entry in entries.as_array().into_iter().flatten() {
            let name = entry["name"].as_str().or(entry["unit"].as_str()).unwrap();
            let ending = name.split_once('.').map(|it| it.1.replace(char::is_numeric, ""));
            by_kind.insert(
                format!("{list} {ending:?} {} {}", entry["kind"], entry["actions"]),
                name.to_owned(),
            );
        }
    }
    let others = ["b", "g1", "SYS-STOPPED", "history", "", " ", "\0", "../..", &"é".repeat(300)]
        .map(String::from);
    by_kind.into_values().chain(others).collect()
}

fn status_of(plant: &Plant, (call, body): &(String, String)) -> Option<u16> {
    let (mut stream, mut answer) = (TcpStream::connect(plant.socket("a")).ok()?, *b"HTTP/1.1 000");
    let headers = format!("Host: a\r\nAuthorization: Bearer {}", plant.supervisor.manifest().token);
    let request =
        format!("{call} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut answer)).ok()?;
    str::from_utf8(&answer[9..]).ok()?.parse().ok()
}

fn send_everything(plant: &Plant) {
    let seed = env::var("BATON_SEED").map_or(1, |it| it.parse().unwrap());
    let document: &Value = &block_on(plant.client("a").get("/openapi.json")).unwrap();
    let (names, random, mut requests) = (&names(plant), &mut Rng::with_seed(seed), Vec::new());
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            for name in names {
                requests.push(
                    Draw { document, names, first: Some(name), random }
                        .request(method, path, operation),
                );
            }
        }
    }
    requests.dedup();
    random.shuffle(&mut requests);
    assert!(requests.len() > 500, "only {} requests", requests.len());
    thread::scope(|scope| {
        for share in requests.chunks(requests.len() / CLIENTS) {
            scope.spawn(move || {
                for request in share {
                    let status = status_of(plant, request);
                    assert!(
                        matches!(status, Some(200..500 | 503)),
                        "seed {seed}: {request:?} got {status:?}"
                    );
                }
            });
        }
    });
    assert!(plant.supervisor.reap().is_empty());
}

#[test]
fn no_request_to_a_line_of_loops_and_doses_meets_a_panic() {
    send_everything(&Plant::start(""));
}

#[test]
fn no_request_to_a_line_of_programs_and_batches_meets_a_panic() {
    let site = Site::new();
    put_kettle(&site);
    site.ok(&format!("init plant --from {KETTLE}"));
    send_everything(&Plant::run(site));
}
