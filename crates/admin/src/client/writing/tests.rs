//! The client against stand-ins for copies, each of which counts the writes that it is sent.

use std::io::{BufRead, BufReader, Read, Write as _};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use serde_json::json;

use super::*;
use crate::client::{CopyClient, Endpoint};

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Saves,
    Survives,
    Refuses,
    Rejects,
    /// It takes a write, and from then on answers nothing.
    Dies,
    /// It answers all else, and saves a write only when it has been probed three times.
    Dawdles,
}

struct StandIn {
    conduct: Conduct,
    keys: Mutex<Vec<String>>,
    ages: Mutex<Vec<u64>>,
    probes: std::sync::atomic::AtomicUsize,
}

impl StandIn {
    fn keys(&self) -> Vec<String> {
        self.keys.lock().unwrap().clone()
    }

    fn serve(&self, stream: &TcpStream) -> Option<()> {
        let mut reader = BufReader::new(stream);
        loop {
            let lines = reader.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
            let header = |name| head.iter().find_map(|it| it.strip_prefix(name));
            let length = header("content-length: ").map_or(0, |it| it.parse().unwrap());
            reader.read_exact(&mut vec![0; length]).ok()?;
            self.keys.lock().unwrap().extend(header("idempotency-key: ").map(String::from));
            self.ages
                .lock()
                .unwrap()
                .extend(header("baton-age-ms: ").map(|it| it.parse::<u64>().unwrap()));
            if let Some((status, body)) = self.answer(head.first()?) {
                let length = body.len();
                let head =
                    format!("HTTP/1.1 {status} X\r\nbaton-clock-ms: 1\r\ncontent-length: {length}");
                (&mut &*stream).write_all(format!("{head}\r\n\r\n{body}").as_bytes()).ok()?;
            }
        }
    }

    fn answer(&self, request: &str) -> Option<(u16, String)> {
        if self.conduct == Conduct::Dies && !self.keys().is_empty() {
            return None;
        }
        let is_survivor = self.conduct == Conduct::Survives;
        if request.starts_with("HEAD") {
            self.probes.fetch_add(1, Ordering::Relaxed);
            return Some((200, String::new()));
        }
        if request.starts_with("GET") {
            let status = json!({
                "line": "l", "copy": "c", "state": if is_survivor { "survivor" } else { "serving" },
                "epoch": 1, "keys": baton_wire::Editions::default(), "waiting": [], "peers": [], "gateways": [], "driven": [],
            });
            return Some((200, status.to_string()));
        }
        while self.conduct == Conduct::Dawdles && self.probes.load(Ordering::Relaxed) < 3 {
            thread::sleep(Duration::from_millis(5));
        }
        Some(match self.conduct {
            Conduct::Refuses => (429, "{}".into()),
            Conduct::Rejects => (412, "{}".into()),
            _ => (200, json!({"saved": !is_survivor, "versions": {}}).to_string()),
        })
    }
}

/// Its client would wait for an answer for longer than a test takes.
fn line<const N: usize>(conducts: [Conduct; N]) -> (LineClient, [Arc<StandIn>; N]) {
    let mut copies = Vec::new();
    let stand_ins = conducts.map(|conduct| {
        let stand_in = Arc::new(StandIn {
            conduct,
            keys: Mutex::default(),
            ages: Mutex::default(),
            probes: 0.into(),
        });
        let (listener, theirs) = (TcpListener::bind("127.0.0.1:0").unwrap(), stand_in.clone());
        let endpoint = Endpoint {
            id: copies.len().to_string(),
            root: format!("http://{}", listener.local_addr().unwrap()),
            authority: String::new(),
            certified_since: None,
            from: None,
            second: None,
            audience: None,
        };
        copies.push(CopyClient::new(endpoint, "token").with_timeout(Duration::from_secs(50)));
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let theirs = theirs.clone();
                thread::spawn(move || theirs.serve(&stream));
            }
        });
        stand_in
    });
    (LineClient::of_copies("l", copies, Vec::new()), stand_ins)
}

const VALUES: [(&str, f64); 1] = [("A", 1.0)];

#[tokio::test]
async fn a_write_leaves_a_silent_copy_under_its_key_and_later_ones_shun_that() {
    let (line, [dead, other]) = line([Conduct::Dies, Conduct::Saves]);
    let way = line.copies()[0].way();
    // Nothing relieves it yet, so it is sure to be the first to be asked.
    line.experience.learned().credit = 0;
    let write = Write::new(&VALUES);
    let earn = async {
        while dead.keys().is_empty() || !way.is_silent() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        line.experience.learned().credit = WRITES_PER_REPEAT;
    };
    let (delivery, ()) = tokio::join!(line.deliver(0, &write), earn);
    assert!(matches!(delivery.attempts[..], [(1, None)]), "it did not wait for the first to fail");
    assert_eq!(dead.keys(), other.keys());
    assert!(line.deliver(0, &Write::new(&VALUES)).await.written.unwrap().saved);
    assert_eq!((dead.keys().len(), other.keys().len()), (1, 2));
}

#[tokio::test]
async fn a_repeat_says_how_old_its_write_is() {
    let (line, [first, second]) = line([Conduct::Refuses, Conduct::Saves]);
    let began = Instant::now();
    line.write(&Write::new(&VALUES)).await.unwrap();
    assert!(first.ages.lock().unwrap().is_empty());
    let ages = second.ages.lock().unwrap();
    assert!(matches!(ages[..], [age] if u128::from(age) <= began.elapsed().as_millis()));
}

#[tokio::test]
async fn a_survivor_never_relieves_a_silent_copy() {
    let (line, [_, survivor]) = line([Conduct::Dies, Conduct::Survives]);
    let write = Write::new(&VALUES);
    let has_been_weighed = async {
        while !line.experience.has_met_survivor() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        tokio::time::sleep(PAUSE * 2).await;
    };
    tokio::select! {
        delivery = line.deliver(0, &write) => panic!("{delivery:?}"),
        () = has_been_weighed => assert!(survivor.keys().is_empty()),
    }
}

#[tokio::test]
async fn no_failure_is_reported_while_the_first_request_may_still_be_saved() {
    let (line, [_, other]) = line([Conduct::Dies, Conduct::Rejects]);
    let write = Write::new(&VALUES);
    let has_been_rejected = async {
        while other.keys().is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        tokio::time::sleep(PAUSE * 2).await;
    };
    line.copies()[0].get::<serde_json::Value>("/v1/me").await.unwrap();
    tokio::select! {
        delivery = line.deliver(0, &write) => panic!("{delivery:?}"),
        () = has_been_rejected => {}
    }
}

#[tokio::test]
async fn a_copy_that_is_slow_to_save_is_probed_and_clears_itself() {
    let (line, [slow, _]) = line([Conduct::Dawdles, Conduct::Saves]);
    line.experience.learned().credit = 0;
    let delivery = line.deliver(0, &Write::new(&VALUES)).await;
    assert!(matches!(delivery.attempts[..], [(0, None)]));
    assert!(slow.probes.load(Ordering::Relaxed) >= 3 && !line.copies()[0].way().is_silent());
}

#[tokio::test]
async fn a_line_that_refuses_all_gets_a_tenth_more_requests_and_not_three_times_as_many() {
    let (line, copies) = line([Conduct::Refuses; 3]);
    let writes = 500;
    for first in 0..writes {
        assert!(line.deliver(first as usize % 3, &Write::new(&VALUES)).await.written.is_err());
    }
    let requests: usize = copies.iter().map(|it| it.keys().len()).sum();
    assert!(requests as u32 <= writes + MOST_REPEATS + writes / WRITES_PER_REPEAT, "{requests}");
    assert!(requests as u32 > writes, "a first refusal is no reason to give up");
}
