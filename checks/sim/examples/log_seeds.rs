//! Runs many seeds of the ordered log's simulation, or traces one.

#[path = "../tests/log/linearizable.rs"]
mod linearizable;

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{panic, thread};

use clap::Parser;

/// Runs seeds of the ordered log's simulation, and checks each history with Porcupine.
#[derive(Parser)]
struct Arguments {
    /// How many seeds.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many run at once.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Run only this seed, and print all that happens.
    #[arg(long)]
    trace: Option<u64>,
    /// Have survivors and reseeds too. No history is then checked.
    #[arg(long)]
    tokens: bool,
}

fn main() -> ExitCode {
    let Arguments { seeds, from, threads, trace, tokens } = Arguments::parse();
    let run = |seed, is_traced| {
        if !tokens {
            return baton_sim::log::run(seed, is_traced);
        }
        baton_sim::log::run_with_tokens(seed, is_traced);
        Vec::new()
    };
    if let Some(seed) = trace {
        let is_sound = linearizable::is_linearizable(&run(seed, true));
        return ExitCode::from(u8::from(!is_sound));
    }
    panic::set_hook(Box::new(|_| {}));
    let (next, calls, saved) = (AtomicU64::new(from), AtomicU64::new(0), AtomicU64::new(0));
    let failures = Mutex::new(Vec::new());
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
            .take_while(|&it| it < from + seeds)
        {
            let result = panic::catch_unwind(|| {
                let history = run(seed, false);
                calls.fetch_add(history.len() as u64, Relaxed);
                saved.fetch_add(
                    history.iter().filter_map(|it| it.saved_after()).count() as u64,
                    Relaxed,
                );
                assert!(
                    linearizable::is_linearizable(&history),
                    "broken: the history is linearizable"
                );
            });
            if let Err(panic) = result {
                let why = panic
                    .downcast_ref::<String>()
                    .map(String::as_str)
                    .or(panic.downcast_ref::<&str>().copied());
                println!("seed {seed}: {}", why.unwrap_or("it panicked"));
                failures.lock().expect("nothing panics with it").push(seed);
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let failed = failures.into_inner().expect("nothing panics with it").len();
    println!(
        "{failed} of {seeds} seeds failed; {} of {} calls were saved",
        saved.into_inner(),
        calls.into_inner()
    );
    ExitCode::from(u8::from(failed > 0))
}
