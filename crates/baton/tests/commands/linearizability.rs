//! Whatever befalls the copies, clients see one point that changes at one moment of each call. Porcupine judges that.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use baton_admin::client::{Error, Write};
use porcupine_rs::{Model, Operation, check_operations};

use crate::harness::{PATIENCE, Plant, RECIPE, block_on, eventually, id};

const COPIES: [&str; 3] = ["a", "b", "c"];
const CLIENTS: usize = 6;
/// Short, so that clients leave a frozen copy with their requests still in it.
const GIVES_UP_AFTER: Duration = Duration::from_millis(400);
const PAUSE: Duration = Duration::from_millis(3);
/// Each write has a value of its own, which is its serial in these steps. The first is above the point's initial value.
const STEP: f64 = 1.0 / 4096.0;
const INITIAL: u32 = 50 * 4096;

#[derive(Clone, Debug)]
enum Call {
    Read(u32),
    /// With the value whose version its condition names, if it has one.
    Write {
        from: Option<u32>,
        to: u32,
        is_saved: bool,
    },
}

#[derive(Clone, Debug)]
struct Point;

impl Model for Point {
    type State = u32;
    type Op = Call;
    type Metadata = ();

    fn init() -> u32 {
        INITIAL
    }

    fn step(&value: &u32, call: &Call) -> (bool, u32) {
        match *call {
            Call::Read(shown) => (shown == value, value),
            Call::Write { from, to, is_saved } => (
                is_saved == from.is_none_or(|from| from == value),
                if is_saved { to } else { value },
            ),
        }
    }
}

struct Run<'a> {
    plant: &'a Plant,
    began: Instant,
    serial: AtomicU32,
    history: Mutex<Vec<Operation<Point>>>,
    is_over: AtomicBool,
}

impl Run<'_> {
    async fn work(&self) {
        let copies = COPIES.map(|copy| self.plant.client(copy).with_timeout(GIVES_UP_AFTER));
        let any = || fastrand::choice(&copies).unwrap();
        while !self.is_over.load(Ordering::Relaxed) && self.began.elapsed() < 2 * PATIENCE {
            tokio::time::sleep(PAUSE).await;
            let called = self.now();
            let Ok(readings) = any().read_confirmed(&[RECIPE]).await else { continue };
            let reading = &readings.points[RECIPE];
            let seen = (reading.value.unwrap() / STEP) as u32;
            self.record(called, Call::Read(seen));

            let to = self.serial.fetch_add(1, Ordering::Relaxed);
            // Only its key keeps a write without a condition from landing twice.
            let from = (!to.is_multiple_of(4)).then_some(seen);
            let values = [(RECIPE, f64::from(to) * STEP)];
            let write =
                Write::new(&values).only_if(from.map(|_| (RECIPE, reading.version.as_deref())));
            let called = self.now();
            let is_saved = loop {
                match any().submit(&write).await {
                    Ok(written) => break written.saved,
                    Err(Error::Refused { status: 412, .. }) => break false,
                    Err(error) => {
                        assert!(
                            !error.is_final() && self.began.elapsed() < 2 * PATIENCE,
                            "{error}"
                        );
                    }
                }
                tokio::time::sleep(PAUSE).await;
            };
            self.record(called, Call::Write { from, to, is_saved });
        }
    }

    fn now(&self) -> i64 {
        self.began.elapsed().as_nanos() as i64
    }

    fn record(&self, call_time: i64, op: Call) {
        let return_time = self.now();
        let call = Operation { client_id: None, call_time, return_time, op, metadata: None };
        self.history.lock().unwrap().push(call);
    }

    /// Waits until more conditional writes have been saved, and more refused.
    fn await_progress(&self) {
        let since = self.history.lock().unwrap().len();
        for wanted in [true, false] {
            let counts = |call: &&Operation<Point>| matches!(call.op, Call::Write { from: Some(_), is_saved, .. } if is_saved == wanted);
            eventually(|| {
                match self.history.lock().unwrap()[since..].iter().filter(counts).count() {
                    3.. => Ok(()),
                    few => Err(format!("more than {few} writes with `saved` {wanted}")),
                }
            });
        }
    }
}

#[test]
fn conditional_writes_and_confirmed_reads_are_linearizable_while_each_copy_is_killed_and_frozen() {
    let plant = Plant::start("");
    let run = Run {
        plant: &plant,
        began: Instant::now(),
        serial: AtomicU32::new(INITIAL + 1),
        history: Mutex::default(),
        is_over: AtomicBool::new(false),
    };
    thread::scope(|scope| {
        for _ in 0..CLIENTS {
            scope.spawn(|| block_on(run.work()));
        }
        for copy in COPIES {
            plant.kill(&[copy]);
            run.await_progress();
            plant.restart(&[copy]);
            plant.site.wait_for_health("healthy");
        }
        for copy in COPIES {
            plant.freeze(copy);
            thread::sleep(GIVES_UP_AFTER);
            run.await_progress();
            plant.supervisor.resume(&id(copy)).unwrap();
            plant.site.wait_for_health("healthy");
        }
        run.await_progress();
        run.is_over.store(true, Ordering::Relaxed);
    });

    let mut history = run.history.into_inner().unwrap();
    assert!(check_operations(&history), "{history:#?}");
    let last_read = history.iter_mut().rfind(|call| matches!(call.op, Call::Read(_))).unwrap();
    last_read.op = Call::Read(INITIAL);
    assert!(!check_operations(&history), "the checker passes an old value");
    eprintln!("{} calls", history.len());
}
