//! The supervisor, with shell scripts for nodes.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_admin::manifest::{Kind, Manifest, Process, ProcessId};
use baton_admin::supervisor::{Launch, Supervisor};

fn supervise(script: &str, dir: &Path) -> (Supervisor, ProcessId) {
    let process = Process {
        seat: None,
        joined: None,
        host: None,
        partner_of: None,
        line: "line".into(),
        kind: Kind::Copy,
        id: "a".into(),
        address: [127, 0, 0, 1].into(),
        addresses: Vec::new(),
        argv: ["sh", "-c", script].map(String::from).into(),
        data: dir.into(),
        http: None,
        opcua: None,
        authority: None,
        certified_since: None,
        realm: None,
        log: None,
    };
    let id = process.process_id();
    let manifest = Manifest { token: "".into(), console: "".into(), processes: vec![process] };
    (Supervisor::new(manifest, dir), id)
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

#[test]
fn a_restart_uses_the_new_environment_and_keeps_the_old_output() {
    let dir = tempfile::tempdir().unwrap();
    let (supervisor, id) = supervise("echo life $LIFE; exec sleep 60", dir.path());
    let output = || fs::read_to_string(supervisor.output_path(&id)).unwrap();
    supervisor.start_all().unwrap();
    eventually(|| output() == "life\n");
    supervisor.set_launch(&id, Launch { env: vec![("LIFE".into(), "2".into())], wrapper: vec![] });
    supervisor.restart(&id).unwrap();
    eventually(|| output() == "life\nlife 2\n");
    assert!(supervisor.reap().is_empty(), "a kill that we ordered is no news");
}

#[test]
fn a_process_outlives_the_thread_that_started_it_but_not_its_supervisor() {
    let dir = tempfile::tempdir().unwrap();
    let (supervisor, id) = supervise("sleep 0.2; echo alive; exec sleep 60", dir.path());
    thread::scope(|scope| scope.spawn(|| supervisor.start(&id)).join().unwrap().unwrap());
    eventually(|| fs::read_to_string(supervisor.output_path(&id)).unwrap() == "alive\n");
    let pid = supervisor.pid(&id).unwrap();
    supervisor.pause(&id).unwrap();
    drop(supervisor);
    assert!(!exists(pid));
}

#[test]
fn a_process_that_ends_by_itself_is_reported_and_stays_down() {
    let dir = tempfile::tempdir().unwrap();
    let (supervisor, id) = supervise("exit 7", dir.path());
    supervisor.start(&id).unwrap();
    eventually(|| supervisor.pid(&id).is_none());
    let exits: Vec<_> = supervisor.reap().into_iter().map(|e| (e.id, e.status.code())).collect();
    assert_eq!(exits, [(id.clone(), Some(7))]);
    assert!(supervisor.reap().is_empty() && supervisor.pause(&id).is_err());
}
