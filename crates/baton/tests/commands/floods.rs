//! A flood at any port loses no cycle, and locks no operator out.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use baton_model::Line;
use tokio::net::TcpSocket;

use crate::harness::{Plant, Site, allow_many_files, block_on};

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
    let ports = [
        holder.lease.first(),
        holder.points.first(),
        holder.quiet.first(),
        gateway.lease.first(),
        gateway.points.first(),
    ];
    flood(&plant, ports.repeat(3).into_iter().map(forgeries).collect());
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
        assert_some_were_refused(&metrics, why);
    }
}

#[track_caller]
fn assert_some_were_refused(metrics: &str, why: &str) {
    let count = format!(r#"baton_refused_clients_total{{why="{why}"}} "#);
    assert!(metrics.contains(&count) && !metrics.contains(&(count + "0\n")), "{metrics}");
}

/// Asks for the status on a new connection, from a machine that is slow to speak.
fn ask_from_afar(from: SocketAddr, to: SocketAddr, token: &str) -> io::Result<String> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(from)?;
    let connect = async { tokio::time::timeout(LASTS, socket.connect(to)).await??.into_std() };
    let mut stream = block_on(connect)?;
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(LASTS))?;
    thread::sleep(Duration::from_millis(1500));
    let headers = format!("authorization: Bearer {token}\r\nconnection: close\r\n");
    stream.write_all(format!("GET /v1/status HTTP/1.1\r\n{headers}\r\n").as_bytes())?;
    io::read_to_string(stream)
}

#[test]
fn a_viewer_who_shows_its_token_amid_silent_connections_keeps_no_operator_out() {
    let plant = Plant::start_at(Site::alone(), "");
    let (to, token) = (plant.socket("a").parse().unwrap(), plant.site.manifest().token);
    let from = SocketAddr::new(plant.site.address(200).parse().unwrap(), 0);
    let viewer = plant.site.ok("token add greedy --role viewer");
    let show = format!("GET /v1/me HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", viewer.trim());
    allow_many_files();
    let connect = || TcpStream::connect_timeout(&to, Duration::from_millis(10));
    // Over the limit on strangers, by fewer than the kernel's queue holds.
    let mut held: Vec<_> = std::iter::repeat_with(connect).flatten().take(1124).collect();
    let answer = thread::scope(|scope| {
        let operator = scope.spawn(|| ask_from_afar(from, to, &token));
        for turn in (0..).take_while(|_| !operator.is_finished()) {
            drop(held.get(turn).map(|mut stream| stream.write_all(show.as_bytes())));
            held.extend(connect());
            thread::sleep(Duration::from_millis(100));
        }
        operator.join().unwrap()
    });
    assert!(answer.as_ref().is_ok_and(|it| it.starts_with("HTTP/1.1 200")), "{answer:?}");
}

#[test]
fn an_operator_who_connects_during_a_flood_of_silent_connections_is_served() {
    let plant = Plant::start_at(Site::alone(), "");
    let (to, token) = (plant.socket("a").parse().unwrap(), plant.site.manifest().token);
    let from = SocketAddr::new(plant.site.address(200).parse().unwrap(), 0);
    let operators = || {
        thread::scope(|scope| {
            let arrive = |_| {
                thread::sleep(Duration::from_millis(100));
                scope.spawn(|| ask_from_afar(from, to, &token))
            };
            let operators: Vec<_> = (0..30).map(arrive).collect();
            operators.into_iter().map(|operator| operator.join().unwrap()).collect::<Vec<_>>()
        })
    };
    let answers = thread::scope(|scope| {
        let mut squat = squatters(to);
        // By then the strangers are at their connection limit.
        for _ in 0..1200 {
            squat();
        }
        let operators = scope.spawn(operators);
        while !operators.is_finished() {
            squat();
        }
        operators.join().unwrap()
    });

    let is_served = |answer: &io::Result<String>| {
        answer.as_ref().is_ok_and(|it| it.starts_with("HTTP/1.1 200"))
    };
    let unserved: Vec<_> = answers.iter().filter(|answer| !is_served(answer)).collect();
    assert!(unserved.is_empty(), "{} were not served: {unserved:?}", unserved.len());
    let metrics = block_on(plant.client("a").metrics()).unwrap();
    assert_some_were_refused(&metrics, "connections");
}
