//! Racks that take some writes and not others.

use std::future::poll_fn;
use std::io::Read;
use std::net::TcpListener;
use std::pin::pin;
use std::task::Poll;
use std::time::Instant;

use socket2::{SockFilter, SockRef};

use super::*;

/// Something never comes about if it has not after both. Some faults are shown only after a second.
const LEAST_ROUNDS: usize = 60;
const LEAST_WAIT: Duration = Duration::from_secs(2);
/// A round counts for no more of that wait. It takes a few to show a fault, however long one was held up.
const LONGEST_ROUND: Duration = Duration::from_millis(100);
const MOST_REQUESTS: usize = 100;

type IsLost = fn(Range<u16>, &[u16]) -> bool;

impl Rig {
    /// Its outputs are in these registers, and each scan brings a round at once.
    fn spread(kinds: &[Kind], registers: &[u16], heartbeat: Option<u16>) -> Self {
        let mut rig = Self::altered(kinds, Duration::ZERO, |line| {
            let device = &mut line.gateways[0].devices[0];
            device.heartbeat = heartbeat;
            for (at, channel) in device.outputs.iter_mut() {
                channel.address = registers[*at];
            }
        });
        // A gateway begins by ending any dose of an earlier life.
        let doses = (0..).zip(kinds).filter(|(_, kind)| **kind == Kind::Dose);
        rig.io.retreat(&doses.map(|(at, _)| (at, 0.0)).collect::<Vec<_>>());
        rig
    }

    /// Lets a few rounds pass with no command, as they do when a read-back has voided one.
    fn pause(&mut self) {
        let polls = |rig: &Self| rig.requests().iter().filter(|it| it.1.start == SENSOR).count();
        self.scan_a_while(|rig| polls(rig) > 2);
    }

    fn scan_and_command(&mut self, outputs: &[f32]) {
        self.io.scan(&mut Vec::new());
        self.io.write(outputs);
        self.scan_a_while(|rig| rig.io.is_settled());
    }

    /// It takes a scan for the link to connect again, and a faulty rack may never get as far.
    fn scan_a_while(&mut self, holds: impl Fn(&Self) -> bool) {
        self.rack().requests.clear();
        self.scan_until(|rig| holds(rig) || rig.rack().requests.len() > MOST_REQUESTS);
    }

    fn comes_about(&mut self, outputs: &[f32], holds: impl Fn(&Self) -> bool) -> bool {
        let (mut rounds, mut waited) = (0, Duration::ZERO);
        while rounds < LEAST_ROUNDS || waited < LEAST_WAIT {
            let began = Instant::now();
            self.pause();
            self.scan_and_command(outputs);
            if holds(self) {
                return true;
            }
            (rounds, waited) = (rounds + 1, waited + began.elapsed().min(LONGEST_ROUND));
        }
        false
    }
}

#[test]
fn a_write_that_the_network_loses_is_not_sent_on_for_a_gateway_that_is_frozen() {
    /// The instruction of classic BPF that says how many bytes of a packet to keep.
    const KEEP_BYTES: u16 = 0x06;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut device =
        line_of(&[Kind::Motor], listener.local_addr().unwrap()).gateways[0].devices[0].clone();
    device.timeout = Duration::from_millis(200);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let _timers_are_its_own = runtime.enter();
    let server = server::Server::new(&[&device], Caller::default());
    let mut connection = Connection::new(Arc::new(device.clone()), server).unwrap();
    runtime.block_on(connection.open()).unwrap();
    let (mut rack, _) = listener.accept().unwrap();
    SockRef::from(&rack).attach_filter(&[SockFilter::new(KEEP_BYTES, 0, 0, 0)]).unwrap();

    let block = channels::outputs(&device).next().unwrap();
    let mut write = pin!(connection.write(&block, &[100], None, || true));
    // It leaves, and its thread then stands still with the connection open.
    runtime.block_on(poll_fn(|context| Poll::Ready(write.as_mut().poll(context).is_pending())));
    thread::sleep(Duration::from_secs(1));
    SockRef::from(&rack).detach_filter().unwrap();
    rack.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert_eq!(rack.read(&mut [0; 64]).unwrap_or(0), 0, "it has come after all");
}

#[test]
fn a_write_that_is_never_answered_is_not_made_good_by_those_between_commands() {
    let takes_one_register = |registers: Range<u16>, _: &[u16]| registers.len() > 1;
    let takes_only_zero =
        |registers: Range<u16>, values: &[u16]| registers.start == 0 && values[0] > 0;
    let cases: [(_, _, IsLost); 3] = [
        (Kind::Loop, 0.0, takes_one_register),
        (Kind::Dose, 0.0, takes_one_register),
        (Kind::Loop, 40.0, takes_only_zero),
    ];
    for (kind, first, is_lost) in cases {
        let mut rig = Rig::spread(&[kind, Kind::Loop, Kind::Motor], &[0, 1, 5], None);
        for _ in 0..2 {
            rig.command(&[0.0, 40.0, 100.0]);
        }
        rig.fail_writes(move |at, values| is_lost(at, values).then_some(UNANSWERED));
        let outputs = [first, 41.0, 0.0];
        assert!(rig.comes_about(&outputs, |rig| rig.rack().value(5) == 0), "the pump runs on");
        assert!(rig.comes_about(&outputs, |rig| !rig.io.faults().is_empty()), "no fault is shown");

        rig.rack.mend();
        assert!(rig.comes_about(&outputs, |rig| rig.io.faults().is_empty()), "the fault stays");
    }
}

#[test]
fn an_idle_output_that_takes_a_write_of_its_own_feeds_the_watchdog_though_its_commands_fail() {
    let mut rig = Rig::spread(&[Kind::Loop, Kind::Loop, Kind::Motor], &[0, 1, 5], None);
    for _ in 0..2 {
        rig.command(&[0.0, 40.0, 100.0]);
    }
    rig.fail_writes(|at, _| (at.len() > 1).then_some(UNANSWERED));
    for _ in 0..10 {
        rig.scan_and_command(&[0.0, 41.0, 100.0]);
        rig.rack().requests.clear();
        rig.scan_until(|rig| writes(&rig.requests()).contains(&(0..1)));
    }
}

#[test]
fn an_output_whose_writes_go_unanswered_does_not_join_two_ends_of_leases_into_a_fault() {
    let timeout = Duration::from_secs(1);
    let mut rig = Rig::altered(&[Kind::Motor, Kind::Motor, Kind::Loop], Duration::ZERO, |line| {
        line.gateways[0].devices[0].timeout = timeout;
    });
    let outputs = [100.0, 100.0, 40.0];
    rig.command(&outputs);
    rig.fail_writes(|at, _| at.contains(&2).then_some(UNANSWERED));
    for _ in 0..2 {
        rig.io.permit(Some(deadline_in(timeout / 2)));
        rig.pause();
        rig.scan_and_command(&outputs);

        rig.io.permit(Some(deadline_in(AMPLE)));
        let began = Instant::now();
        until(|| {
            rig.scan_and_command(&outputs);
            let faults = rig.io.faults();
            assert_ne!(faults, [("rack".into(), DeviceFault::MissesCommands)]);
            began.elapsed() > timeout && faults == [("rack".into(), DeviceFault::RefusesWrites)]
        });
    }
}

#[test]
fn a_device_whose_every_command_is_broken_off_by_a_lost_heartbeat_is_faulty() {
    let mut rig = Rig::altered(&[Kind::Motor], Duration::ZERO, |line| {
        line.gateways[0].devices[0].heartbeat = Some(HEARTBEAT);
    });
    for _ in 0..2 {
        rig.command(&[100.0]);
    }
    let mailbox = rig.io.devices[0].mailbox.clone();
    rig.fail_writes(move |registers, _| {
        let is_commanding = !mailbox.is_settled(&Orders::default());
        (is_commanding && registers.start == HEARTBEAT).then_some(UNANSWERED)
    });
    assert!(rig.comes_about(&[0.0], |rig| !rig.io.faults().is_empty()), "no fault is shown");
}

/// Which writes fail goes by their registers, their length, their values or their place in a pattern.
fn draw_mishaps(
    random: &mut fastrand::Rng,
    spared: Option<u16>,
) -> impl FnMut(Range<u16>, &[u16]) -> Option<Reply> + use<> {
    let (rule, register, period) = (random.u8(..6), random.u16(..6), random.usize(2..5));
    let pattern: Vec<_> = (0..period).map(|_| random.bool()).collect();
    let how = if random.u8(..4) == 0 { REFUSED } else { UNANSWERED };
    let mut seen = 0;
    move |registers, values| {
        let fails = match rule {
            _ if spared.is_some_and(|it| registers.contains(&it)) => false,
            0 => registers.contains(&register),
            1 => registers.len() > 1,
            2 => registers.start != HEARTBEAT && values.iter().any(|&value| value > 0),
            3 => registers.len() > 1 || registers.contains(&register),
            4 if registers.start > register => false,
            _ => {
                seen += 1;
                pattern[seen % period]
            }
        };
        fails.then_some(how)
    }
}

#[test]
fn whichever_writes_fail_a_stop_arrives_or_a_fault_is_shown() {
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let all = [Kind::Motor, Kind::HeldMotor, Kind::Loop, Kind::Loop, Kind::Dose];
        let mut kinds: Vec<_> = (0..random.usize(2..7)).map(|_| all[random.usize(..5)]).collect();
        let pump = random.usize(..kinds.len());
        kinds[pump] = all[random.usize(..2)];
        let registers: Vec<_> = (0..kinds.len())
            .scan(0, |next, _| Some(std::mem::replace(next, *next + random.u16(1..3))))
            .collect();
        let mut rig = Rig::spread(&kinds, &registers, (random.u8(..4) == 0).then_some(HEARTBEAT));
        let mut draw = |kind: &Kind| match kind {
            Kind::Dose => 0.0,
            Kind::Loop => [0.0, 40.0][random.usize(..2)],
            _ => [0.0, 100.0][random.usize(..2)],
        };
        let [mut before, mut after]: [Vec<_>; 2] =
            [(); 2].map(|()| kinds.iter().map(&mut draw).collect());
        (before[pump], after[pump]) = (100.0, 0.0);
        for _ in 0..2 {
            rig.command(&before);
        }
        let spared = random.bool().then_some(registers[pump]);
        rig.fail_writes(draw_mishaps(&mut random, spared));

        let has_stopped = |rig: &Rig| rig.rack().value(registers[pump]) == 0;
        let is_told = |rig: &Rig| !rig.io.faults().is_empty();
        let is_over = rig.comes_about(&after, |rig| has_stopped(rig) || is_told(rig));
        assert!(is_over, "seed {seed}: the pump runs on, and no fault is shown");
    }
}
