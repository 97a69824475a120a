//! The largest bounds known to finish in ten minutes each, on 8 cores and in 24 GB.
//!
//! `cargo run --release -p baton-modelcheck --example largest [PART OF A NAME]`

use std::process::ExitCode;
use std::time::Instant;

use baton_modelcheck::Budget::{AtMost, Unlimited};
use baton_modelcheck::action::Actions;
use baton_modelcheck::ceiling::Ceilings;
use baton_modelcheck::eras::Eras;
use baton_modelcheck::lease::{Leases, SlowWrites};
use baton_modelcheck::log::reads::Reads;
use baton_modelcheck::log::{Log, Strides, Trust};
use baton_modelcheck::token::Tokens;
use baton_modelcheck::{Clocks, Disks, Specification, explore};

const LEASES: Leases = Leases::BASE;
const TOKENS: Tokens = Tokens::BASE;

fn main() -> ExitCode {
    let one_restart = Leases { copy_restarts: AtMost(1), ..LEASES };
    let strict = Leases { disks: Disks::Old, loses_ceilings: false, ..LEASES };
    let wild = Leases { clocks: Clocks::Wild, gateways: 1, requests: 1, ..LEASES };
    let slow_writes = Some(SlowWrites { owners: [0, 0, 1, 1], are_paired: false });
    let witnessed = Leases {
        gateways_witness: true,
        blackouts: false,
        copy_restarts: AtMost(1),
        gateway_restarts: AtMost(0),
        ..strict
    };
    let reseed = Log { trust: Trust::Reseed, branches: 1, restarts: 2, ..Log::BASE };
    let verdicts = [
        check("lease-three-epochs", Leases { epochs: 3, ..LEASES }),
        check("lease-four-epochs", Leases { epochs: 4, ..one_restart }),
        check("lease-three-requests", Leases { requests: 3, ..LEASES }),
        check("lease-three-leases", Leases { epochs: 3, requests: 3, ..one_restart }),
        check("lease-three-gateways", Leases { gateways: 3, ..LEASES }),
        check("lease-four-copies", Leases { copies: 4, ..LEASES }),
        check("lease-five-copies", Leases { copies: 5, copy_restarts: AtMost(3), ..LEASES }),
        check("lease-slow-answers", Leases { slow_answers: true, ..LEASES }),
        check("lease-old-disks", Leases { slow_answers: true, copy_restarts: AtMost(3), ..strict }),
        check("lease-slow-writes", Leases { slow_writes, epochs: 3, ..witnessed }),
        check("lease-wild-slow-answers", Leases { slow_answers: true, ..wild }),
        check("lease-wild-three-epochs", Leases { epochs: 3, ..wild }),
        check("lease-wild-four-copies", Leases { copies: 4, ..wild }),
        check("lease-wild-five-copies", Leases { copies: 5, copy_restarts: AtMost(3), ..wild }),
        check("token-three-tokens", Tokens { tokens: 3, requests: 1, ..TOKENS }),
        check("token-three-gateways", Tokens { gateways: 3, requests: 1, ..TOKENS }),
        check("token-four-gateways", Tokens { gateways: 4, tokens: 1, requests: 1, ..TOKENS }),
        check(
            "eras-two-gateways",
            Eras { gateways: 2, tokens: 1, restarts: AtMost(1), ..Eras::BASE },
        ),
        check(
            "eras-reseeds",
            Eras { eras: 1, restarts: AtMost(1), outages: AtMost(2), reseeds: true, ..Eras::BASE },
        ),
        check("log-five-copies", Log { copies: 5, elections: 1, restarts: 2, ..Log::BASE }),
        check("log-two-writes", Log { writes: 2, ..Log::BASE }),
        check(
            "log-replaced-copy",
            Log {
                copies: 4,
                voters: Some([&[0, 1, 2], &[0, 1, 3]]),
                elections: 1,
                changes: 1,
                restarts: 0,
                ..Log::BASE
            },
        ),
        check("ceiling-two-elections", Ceilings { log: Log::BASE, without: None }),
        check("log-four-copy-reseed", Strides(Log { copies: 4, ..reseed })),
        check("reads-two-elections", Reads { log: Log::BASE, copy: 0, without: None }),
        check("action-three-ballots", Actions { ballots: 3, lost_disks: Unlimited, without: None }),
    ];
    if verdicts.contains(&Some(false)) || !verdicts.contains(&Some(true)) {
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

/// Returns whether the model passed, or `None` if it was not asked for.
fn check(name: &str, model: impl Specification) -> Option<bool> {
    if std::env::args().nth(1).is_some_and(|wanted| !name.contains(&wanted)) {
        return None;
    }
    let began = Instant::now();
    let result = explore(&model);
    match &result {
        Ok(coverage) if coverage.missed.is_empty() => {
            println!("{name}: holds in {} states, {:.0?}", coverage.states, began.elapsed());
        }
        Ok(coverage) => println!("{name}: never happens: {:?}", coverage.missed),
        Err(counterexample) => println!("{name}: {counterexample}"),
    }
    Some(result.is_ok_and(|coverage| coverage.missed.is_empty()))
}
