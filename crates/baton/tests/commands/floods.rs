//! A flood at any door loses no cycle.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use baton_model::Line;

use crate::harness::{Plant, Site, block_on};

const LASTS: Duration = Duration::from_secs(5);

type Attack<'a> = Box<dyn FnMut() + Send + 'a>;

/// Repeats each attack on a thread of its own, as fast as it goes.
fn flood(plant: &Plant, attacks: Vec<Attack<'_>>) {
    plant.assert_undisturbed_by(|| {
        let began = Instant::now();
        thread::scope(|scope| {
            for mut attack in attacks {
                scope.spawn(move || {
                    // They stand for other machines, and must not win merely by taking our processors.
                    rustix::process::nice(19).unwrap();
                    while began.elapsed() < LASTS {
                        attack();
                    }
                });
            }
        });
    });
}

fn holder(plant: &Plant) -> String {
    plant.site.status()["holder"].as_str().unwrap().into()
}

/// Greetings that claim to be copy b's, which cost their receiver more than anything else.
fn forgeries(to: SocketAddr) -> Attack<'static> {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let datagram = [&[baton_wire::PROTOCOL_VERSION, 1, 0][..], &[7; 1197]].concat();
    Box::new(move || drop(socket.send_to(&datagram, to)))
}

#[test]
fn forged_datagrams_at_a_holder_and_a_gateway() {
    let plant = Plant::start_at(Site::alone(), "");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let (holder, gateway) = (holder(&plant), &line.gateways[0]);
    let holder = line.copies.iter().find(|copy| copy.name == holder).unwrap();
    let doors = [holder.lease, holder.points, holder.quiet, gateway.lease, gateway.points];
    flood(&plant, doors.repeat(3).into_iter().map(forgeries).collect());
}

/// Sends a request over and over, on a new connection whenever the last one is closed.
fn requests(to: SocketAddr, request: String) -> Attack<'static> {
    let mut held = None;
    Box::new(move || {
        let exchange = |mut stream: TcpStream| {
            stream.set_read_timeout(Some(LASTS)).ok()?;
            stream.write_all(request.as_bytes()).ok()?;
            (stream.read(&mut [0; 1 << 16]).ok()? > 0).then_some(stream)
        };
        held =
            held.take().or_else(|| TcpStream::connect_timeout(&to, LASTS).ok()).and_then(exchange);
    })
}

/// Opens connections and says nothing.
fn squatters(to: SocketAddr) -> Attack<'static> {
    let mut held = VecDeque::new();
    Box::new(move || {
        held.extend(TcpStream::connect_timeout(&to, Duration::from_millis(100)));
        held.drain(..held.len().saturating_sub(3000));
    })
}

#[test]
fn requests_rubbish_and_silent_connections_at_a_holder() {
    let plant = Plant::start_at(Site::alone(), "");
    let (holder, viewer) = (holder(&plant), plant.site.ok("token add greedy --role viewer"));
    let to = plant.socket(&holder).parse().unwrap();
    let get = |path, token: &str| {
        requests(
            to,
            format!("GET {path} HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", token.trim()),
        )
    };
    let mut attacks = vec![squatters(to), requests(to, "\0\r\n\r\n".into())];
    for _ in 0..4 {
        attacks.extend([get("/metrics", &viewer), get("/v1/catalog", &viewer), get("/", "guess")]);
        attacks.push(get("/v1/status", "guess"));
    }
    flood(&plant, attacks);

    let metrics = block_on(plant.client(&holder).metrics()).unwrap();
    for why in ["unauthenticated", "rate"] {
        let count = format!(r#"baton_refused_clients_total{{why="{why}"}} "#);
        assert!(metrics.contains(&count) && !metrics.contains(&(count + "0\n")), "{metrics}");
    }
}
