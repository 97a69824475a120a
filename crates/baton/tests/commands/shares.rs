//! One token cannot use up another's share of watches, memory or time.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use std::{fs, thread};

use baton_admin::client::{CopyClient, Error, WatchRequest};
use serde_json::json;

use crate::harness::{Plant, RECIPE, Site, block_on};

/// As many as fit in the largest body.
const REPEATS: usize = 322_000;
const READERS: usize = 100;

/// Well above what one token's share of requests can need, and far below what a hundred would.
const MOST_GROWTH_MIB: u64 = 150;

#[test]
fn a_viewer_that_takes_every_watch_it_can_leaves_an_operator_a_whole_line() {
    let plant = Plant::start_whole(|_| String::new());
    let viewer = plant.client_as("a", "greedy --role viewer --rate 100000");
    let operator = plant.client_as("a", "ann --role operator");
    block_on(async {
        let mut watches = Vec::new();
        for size in [4_900, 1_000, 1] {
            let request = WatchRequest { points: vec![RECIPE.into(); size], every_ms: Some(100) };
            let refusal = loop {
                match viewer.watch(&request).await {
                    Ok(watch) => watches.push(watch),
                    Err(refusal) => break refusal,
                }
            };
            assert!(refusal.to_string().contains("watch"), "{refusal}");
        }
        let points = viewer.catalog().await.unwrap().points.into_iter().map(|point| point.name);
        let request = WatchRequest { points: points.collect(), every_ms: None };
        let mut watch = operator.watch(&request).await.unwrap();
        assert_eq!(watch.next().await.unwrap().points.len(), 50_000);
    });
}

#[test]
fn a_hundred_reads_of_the_largest_size_cost_little_memory_and_hold_up_no_write() {
    let plant = Plant::start_at(Site::alone(), "");
    let operator = plant.client_as("a", "ann --role operator");
    let body = json!({ "points": vec![RECIPE; REPEATS] }).to_string();
    let sized = format!("content-length: {}\r\n\r\n{body}", body.len());
    let chunked =
        format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
    let viewer = plant.site.ok("token add greedy --role viewer");
    let before = peak_mib(&plant);
    for token in [viewer.trim(), &plant.site.manifest().token] {
        for rest in [&sized, &chunked] {
            let request =
                format!("POST /v1/read HTTP/1.1\r\nauthorization: Bearer {token}\r\n{rest}");
            let served = beside_writes(plant.socket("a"), &request, &operator);
            let growth = peak_mib(&plant) - before;
            println!("{served} were served, and the peak has grown by {growth} MiB");
            assert!(served > 0 && growth < MOST_GROWTH_MIB, "{served} served, {growth} MiB");
            // Until the viewer has paid its debt.
            thread::sleep(Duration::from_secs(3));
        }
    }
}

/// Sends every request but for its last byte, and then those. Gives how many were served.
fn beside_writes(socket: &str, request: &str, operator: &CopyClient) -> usize {
    let (most, last) = request.as_bytes().split_at(request.len() - 1);
    let is_served = || {
        let (mut stream, mut answer) = (TcpStream::connect(socket).ok()?, [0; 12]);
        stream.write_all(most).ok()?;
        thread::sleep(Duration::from_millis(500));
        stream.write_all(last).ok()?;
        stream.read_exact(&mut answer).ok().filter(|()| &answer == b"HTTP/1.1 200")
    };
    thread::scope(|scope| {
        let readers: Vec<_> = (0..READERS).map(|_| scope.spawn(is_served)).collect();
        while readers.iter().any(|reader| !reader.is_finished()) {
            let written: Result<_, Error> = block_on(operator.write(&[(RECIPE, 1.0)]));
            assert!(written.unwrap().saved);
            thread::sleep(Duration::from_millis(50));
        }
        readers.into_iter().filter_map(|reader| reader.join().unwrap()).count()
    })
}

#[test]
fn answers_that_a_token_does_not_read_count_against_it_alone() {
    let plant = Plant::start_whole(|_| String::new());
    let operator = plant.client_as("a", "ann --role operator");
    let names = block_on(operator.catalog()).unwrap().points.into_iter().map(|point| point.name);
    let names: Vec<_> = names.collect();
    let body = json!({ "points": names }).to_string();
    let (token, length) = (plant.site.manifest().token, body.len());
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {length}");
    let request = format!("POST /v1/read HTTP/1.1\r\n{head}\r\n\r\n{body}");
    let before = peak_mib(&plant);
    let ask = || {
        let mut stream = TcpStream::connect(plant.socket("a")).unwrap();
        drop((stream.write_all(request.as_bytes()), stream.peek(&mut [0])));
        stream
    };
    let _unread: Vec<_> = thread::scope(|scope| {
        let askers: Vec<_> = (0..READERS).map(|_| scope.spawn(ask)).collect();
        askers.into_iter().map(|asker| asker.join().unwrap()).collect()
    });
    let growth = peak_mib(&plant) - before;
    assert!(growth < MOST_GROWTH_MIB, "{growth} MiB");
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    assert_eq!(block_on(operator.read(&names)).unwrap().points.len(), names.len());
}

/// The most memory that the first copy has ever had.
fn peak_mib(plant: &Plant) -> u64 {
    let pid = plant.site.status()["copies"][0]["pid"].clone();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}
