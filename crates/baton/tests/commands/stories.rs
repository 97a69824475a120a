//! Runs the stories in `tests/peers`, which are told by programs that are not ours.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::Stdio;

use baton_audit::LogEvent;

use crate::harness::{Plant, id, peer};

impl Plant {
    /// Runs the function `story` of a Python file, and does to our nodes what it asks.
    pub fn play(&self, file: &str, story: &str) {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/peers").join(file);
        let mut python = peer("python");
        python.arg(file).arg(story).current_dir(self.site.path(""));
        python.env("BATON", env!("CARGO_BIN_EXE_baton"));
        python.env("MOSQUITTO", peer("mosquitto").get_program());
        python.env("OPEN62541", peer("open62541-client").get_program());
        python.env(
            "NODE_OPCUA",
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/peers/node-opcua"),
        );
        let mut teller = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        for order in BufReader::new(teller.stdout.take().unwrap()).lines().map(Result::unwrap) {
            let done = match order.split_once(' ') {
                Some(("kill", node)) => self.supervisor.kill(&id(node)),
                Some(("restart", node)) => self.supervisor.restart(&id(node)),
                Some(("stop", node)) => self.supervisor.terminate(&id(node)),
                Some(("pause", node)) => {
                    self.freeze(node);
                    Ok(())
                }
                Some(("resume", node)) => self.supervisor.resume(&id(node)),
                _ => panic!("the story asks for `{order}`"),
            };
            done.unwrap();
            writeln!(teller.stdin.as_ref().unwrap()).unwrap();
        }
        assert!(teller.wait().unwrap().success(), "{story} failed; did scripts/install-peers run?");
    }

    /// Plays a story during which every gateway must accept each cycle, all under one epoch.
    pub fn play_without_losing_a_cycle(&self, file: &str, story: &str) {
        self.assert_no_cycle_is_lost(|| self.play(file, story));
    }

    /// The same for anything else that takes five seconds or more.
    pub fn assert_no_cycle_is_lost(&self, during: impl FnOnce()) {
        let before = ["g1", "g2"].map(|gateway| (gateway, self.log(gateway).len()));
        during();
        for (gateway, before) in before {
            let cycle = |event: &LogEvent| match *event {
                LogEvent::Cycle { epoch, cycle, .. } => Some((epoch, cycle)),
                // A cycle that is late is not lost.
                LogEvent::Uncommanded => None,
                ref other => panic!("{gateway} logged {other:?}"),
            };
            let cycles: Vec<_> = self.log(gateway)[before..].iter().filter_map(cycle).collect();
            let skip = cycles.windows(2).find(|pair| pair[1] != (pair[0].0, pair[0].1 + 1));
            assert!(
                cycles.len() > 50 && skip.is_none(),
                "{gateway}: {} cycles, {skip:?}",
                cycles.len()
            );
        }
        assert!(self.supervisor.reap().is_empty(), "a node has exited");
    }
}
