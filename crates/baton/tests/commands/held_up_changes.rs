//! A change that the network held up, and that its client has given up, is not made when it arrives.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use baton_admin::client::{ClientTiming, CopyClient, Endpoint, PATIENCE_HEADER};
use baton_audit::LogEvent;
use nix::errno::Errno;
use nix::libc;
use serde_json::json;

use crate::harness::{Plant, RECIPE, block_on};

/// By then TCP has timed out, and sends nothing more until its oldest packet is acknowledged.
const GIVES_UP_AFTER: Duration = Duration::from_millis(700);
const PATIENCE: Duration = Duration::from_secs(1);

/// The peer's kernel drops packets that bear a signature (RFC 2385) which it does not expect.
/// That loses one connection's packets, and needs no firewall.
#[allow(unsafe_code)]
fn sign(socket: &TcpStream, is_on: bool) -> nix::Result<()> {
    #[repr(C)]
    struct Signature(socket2::SockAddrStorage, [u8; 2], u16, i32, [u8; 80]);
    let peer = socket2::SockAddr::from(socket.peer_addr().unwrap()).as_storage();
    let signature = Signature(peer, [0; 2], is_on.into(), 0, [1; 80]);
    let (place, length) = ((&raw const signature).cast(), size_of::<Signature>() as u32);
    // SAFETY: the kernel reads `length` bytes of `signature`, which has that many.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_MD5SIG, place, length)
    };
    Errno::result(result).map(drop)
}

/// Not every kernel has those signatures, so this tries them. If they lose nothing, it says that the test is left out.
pub fn can_lose_packets() -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut receiver = listener.accept().unwrap().0;
    let mut arrives_within = |limit| {
        receiver.set_read_timeout(Some(limit)).unwrap();
        receiver.read_exact(&mut [0]).is_ok()
    };
    let can = sign(&sender, true).is_ok()
        && sender.write_all(b"?").is_ok()
        && !arrives_within(Duration::from_millis(100))
        && sign(&sender, false).is_ok()
        && arrives_within(Duration::from_secs(10));
    if !can {
        eprintln!("left out: this kernel lacks TCP_MD5SIG");
    }
    can
}

/// A kept-alive connection to copy c.
struct Client<'a> {
    plant: &'a Plant,
    stream: BufReader<TcpStream>,
}

impl<'a> Client<'a> {
    /// Linux delays its acknowledgements once a connection has been used.
    fn used(plant: &'a Plant) -> Self {
        let stream = TcpStream::connect(plant.socket("c")).unwrap();
        let mut client = Self { plant, stream: BufReader::new(stream) };
        for _ in 0..3 {
            client.send("GET /v1/me", "", "");
            assert_eq!(client.answer(), Some(200));
        }
        client
    }

    fn send(&mut self, call: &str, headers: &str, body: &str) {
        let (token, length) = (self.plant.site.manifest().token, body.len());
        let head = format!("{headers}authorization: Bearer {token}\r\ncontent-length: {length}");
        let request = format!("{call} HTTP/1.1\r\n{head}\r\n\r\n{body}");
        self.stream.get_mut().write_all(request.as_bytes()).unwrap();
    }

    fn write(&mut self, headers: &str, value: f64) {
        self.send("POST /v1/write", headers, &format!(r#"{{"points": {{"{RECIPE}": {value}}}}}"#));
    }

    /// The status, unless the copy hangs up.
    fn answer(&mut self) -> Option<u16> {
        let lines = self.stream.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "))?;
        self.stream.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap();
        head[0].split(' ').nth(1)?.parse().ok()
    }

    fn hang_up(&self) {
        thread::sleep(GIVES_UP_AFTER);
        self.stream.get_ref().shutdown(Shutdown::Write).unwrap();
    }

    fn lose_packets(&self, are_lost: bool) {
        sign(self.stream.get_ref(), are_lost).unwrap();
    }

    /// Saves a newer value at another copy, and heals the path. Gives the value that the point ends with.
    fn save_elsewhere_and_heal(&mut self, value: f64) -> Option<f64> {
        assert!(block_on(self.plant.client("a").write(&[(RECIPE, value)])).unwrap().saved);
        self.lose_packets(false);
        self.answer();
        // One copy's writes are saved in order.
        block_on(self.plant.client("c").write(&[("R02-RCP001", value)])).unwrap();
        block_on(self.plant.client("a").read_confirmed(&[RECIPE])).unwrap().points[RECIPE].value
    }
}

#[test]
fn a_write_or_a_dose_whose_client_hung_up_while_its_packets_were_lost_is_not_made() {
    if !can_lose_packets() {
        return;
    }
    let plant = Plant::start("");
    let [mut writer, mut doser] = [(); 2].map(|()| Client::used(&plant));
    writer.lose_packets(true);
    writer.write("", 90.0);
    writer.hang_up();
    assert_eq!(writer.save_elsewhere_and_heal(20.0), Some(20.0));

    doser.lose_packets(true);
    let dose = r#"{"actuator": "R01-DP401", "value": 80, "duration_ms": 100}"#;
    doser.send("PUT /v1/actions/given-up", "", dose);
    doser.hang_up();
    doser.lose_packets(false);
    doser.answer();
    plant.site.ok("act R01-DP401 80 --duration-ms 100 --wait");
    let log = [plant.log("g1"), plant.log("g2")].into_iter().flatten();
    assert_eq!(log.filter(|event| matches!(event, LogEvent::Action { .. })).count(), 1);
}

#[test]
fn a_write_whose_patience_ran_out_on_its_way_replaces_nothing_newer() {
    if !can_lose_packets() {
        return;
    }
    let (plant, patience) =
        (Plant::start(""), format!("{PATIENCE_HEADER}: {}\r\n", PATIENCE.as_millis()));
    let mut client = Client::used(&plant);
    client.lose_packets(true);
    client.write(&patience, 90.0);
    thread::sleep(PATIENCE * 3 / 2);
    assert_eq!(client.save_elsewhere_and_heal(20.0), Some(20.0));

    // Neither a repeat at once, nor one after a silence in which nobody wrote, is in doubt.
    for silence in [Duration::ZERO, PATIENCE * 3 / 2] {
        thread::sleep(silence);
        client.write(&patience, 90.0);
        assert_eq!(client.answer(), Some(200));
    }
}

#[test]
fn a_held_up_write_with_no_deadline_or_condition_passes_for_a_new_one() {
    if !can_lose_packets() {
        return;
    }
    let plant = Plant::start("");
    let mut client = Client::used(&plant);
    client.lose_packets(true);
    client.write("", 90.0);
    thread::sleep(GIVES_UP_AFTER);
    let value = client.save_elsewhere_and_heal(20.0);
    // Limit: an-undated-http-change-lands-late
    assert_eq!(value, Some(90.0));

    let readings = block_on(plant.client("c").read_confirmed(&[RECIPE])).unwrap();
    let write = json!({"points": {RECIPE: 80}, "if": {RECIPE: readings.points[RECIPE].version}});
    client.lose_packets(true);
    client.send("POST /v1/write", "", &write.to_string());
    assert_eq!(client.save_elsewhere_and_heal(30.0), Some(30.0));
}

#[test]
fn our_own_client_takes_back_what_has_not_left_when_it_gives_up() {
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&deaf).set_recv_buffer_size(1).unwrap();
    let (id, root) = ("a".into(), format!("http://{}", deaf.local_addr().unwrap()));
    let authority = String::new();
    let copy = Endpoint {
        id,
        root,
        authority,
        certified_since: None,
        from: None,
        second: None,
        audience: None,
    };
    // With these it need not ask for the copy's clock first.
    let timing = ClientTiming { sent: Duration::ZERO, deadline: PATIENCE, place: None };
    let client = CopyClient::new(copy, "token").with_timeout(GIVES_UP_AFTER).with_timing(timing);
    assert!(block_on(client.write(&[("P".repeat(8000), 1.0)])).is_err());
    // A program that another test is starting has the client's socket too, for a moment. To read then would let the rest leave.
    let (mut stream, mut arrived) = (deaf.accept().unwrap().0, Vec::new());
    for _ in (0..1_000).take_while(|_| stream.peer_addr().is_ok()) {
        thread::sleep(Duration::from_millis(10));
    }
    drop(stream.read_to_end(&mut arrived));
    assert!(!arrived.ends_with(b"}}"), "the whole write arrived after it was given up");
}
