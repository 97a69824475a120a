//! A panic ends its process, whatever has become of the output.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use nix::sys::resource::{Resource, setrlimit};

const NAME: &str = "a_panic_ends_the_process_though_nobody_reads_its_report";
/// Set in the process that is to panic, which is this test run again.
const IS_THE_VICTIM: &str = "BATON_TEST_PANICS";
const MORE_THAN_A_PIPE_HOLDS: usize = 4 << 20;
const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn a_panic_that_is_contained_ends_nothing() {
    if env::var_os(IS_THE_VICTIM).is_some() {
        baton_os::output::abort_on_panic();
        let report = baton_os::output::contain_panic(|| panic!("a bad request")).unwrap_err();
        return assert!(report.contains("panics.rs") && report.contains("a bad request"));
    }
    let mut again = Command::new(env::current_exe().unwrap());
    again.arg("a_panic_that_is_contained_ends_nothing").env(IS_THE_VICTIM, "1");
    assert!(again.stdout(Stdio::null()).status().unwrap().success());
}

#[test]
fn a_panic_ends_the_process_though_nobody_reads_its_report() {
    if env::var_os(IS_THE_VICTIM).is_some() {
        setrlimit(Resource::RLIMIT_CORE, 0, 0).unwrap();
        baton_os::output::abort_on_panic();
        panic!("{}", "!".repeat(MORE_THAN_A_PIPE_HOLDS));
    }
    let mut again = Command::new(env::current_exe().unwrap());
    again.args([NAME, "--nocapture"]).env(IS_THE_VICTIM, "1");
    let mut victim = again.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let deadline = Instant::now() + PATIENCE;
    while victim.try_wait().unwrap().is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    victim.kill().unwrap();
    assert_eq!(victim.wait().unwrap().signal(), Some(libc::SIGABRT));
}
