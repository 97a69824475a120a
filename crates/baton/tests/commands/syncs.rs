//! What must wait for a disk does, and what must reach one does.

use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_admin::client::WatchRequest;
use nix::libc::SYS_fdatasync;
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use serde_json::Value;

use crate::harness::{Plant, RECIPE, block_on, eventually};
use crate::health::Held;

/// What c answers at `path`, once it has been seen to hold that back until its disk has a write.
fn answer_after_saving(plant: &Plant, point: &str, path: &str) -> (f64, Value) {
    let mut values = [20.0, 30.0].into_iter().cycle();
    eventually(|| {
        let (value, held) = (values.next().unwrap(), Held::new(plant, "c", "point-log"));
        block_on(plant.client("c").write(&[(point, value)])).map_err(|error| error.to_string())?;
        thread::scope(|scope| {
            let asking = scope.spawn(|| block_on(plant.client("c").get::<Value>(path)));
            thread::sleep(Duration::from_millis(300));
            let has_waited = !asking.is_finished();
            drop(held);
            match asking.join().unwrap() {
                Ok(answer) if has_waited => Ok((value, answer)),
                _ => Err(format!("{path} to wait for the disk")),
            }
        })
    })
}

#[test]
fn faceplates_and_alarms_wait_for_the_disk_that_keeps_a_saved_write_from_them() {
    let plant = Plant::start("");
    let (setpoint, plates) = ("R01-FIC302.SP", "/v1/faceplates?prefix=R01-FIC302");
    answer_after_saving(&plant, setpoint, "/v1/alarms");
    eventually(|| {
        let (saved, answer) = answer_after_saving(&plant, setpoint, plates);
        let shown = &answer["loops"][0]["setpoint"]["value"];
        if *shown == saved { Ok(()) } else { Err(format!("{saved}, and not {shown}")) }
    });
}

#[test]
fn a_watch_speaks_every_second_while_its_copy_waits_for_the_disk() {
    let plant = Plant::start("");
    let request = WatchRequest { points: vec!["R01-FIC302.SP".into()], every_ms: Some(100) };
    let mut values = [20.0, 30.0].into_iter().cycle();
    let mut silence = async || {
        let mut watch = plant.client("c").watch(&request).await?;
        watch.next().await?;
        let began = Instant::now();
        // A look that began now and waited for the disk would end a second later.
        tokio::time::sleep(Duration::from_millis(700)).await;
        let _held = Held::new(&plant, "c", "point-log");
        plant.client("c").write(&[(RECIPE, values.next().unwrap())]).await?;
        watch.next().await.map(|_| began.elapsed())
    };
    eventually(|| match block_on(silence()) {
        Ok(silence) if silence < Duration::from_millis(1400) => Ok(()),
        other => Err(format!("a watch that is not silent for long: {other:?}")),
    });
}

/// The name of the file that a thread, stopped in a system call, is syncing.
fn file_being_synced(Held(thread): &Held) -> Option<String> {
    let call = fs::read_to_string(format!("/proc/{thread}/syscall")).unwrap();
    let descriptor = call.strip_prefix(&format!("{SYS_fdatasync} 0x"))?.split(' ').next()?;
    let descriptor = u32::from_str_radix(descriptor, 16).unwrap();
    Some(fs::read_link(format!("/proc/{thread}/fd/{descriptor}")).ok()?.display().to_string())
}

#[test]
fn a_gateway_has_the_kernel_sync_its_log_after_an_action() {
    let plant = Plant::start("");
    let held = Held::new(&plant, "g1", "log-sync");
    ptrace::syscall(held.0, None).unwrap();
    let synced = eventually(|| {
        plant.site.output("act R01-DP401 80 --duration-ms 100");
        let look = || waitpid(held.0, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG)).unwrap();
        while look() != WaitStatus::StillAlive {
            match file_being_synced(&held) {
                Some(file) => return Ok(file),
                None => ptrace::syscall(held.0, None).unwrap(),
            }
            thread::sleep(Duration::from_millis(10));
        }
        Err("a sync".into())
    });
    assert!(synced.contains("/g1/log/") && synced.ends_with(".jsonl"), "{synced}");
}
