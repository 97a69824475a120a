//! Old logs of a real gateway, once they have been packed.

use std::fs::File;
use std::time::{Duration, SystemTime};

use baton_files::log_files::{self, KEEP_BYTES};

use crate::harness::{Plant, eventually, files_under};

#[test]
fn a_packed_log_is_printed_and_audited_as_it_was_written() {
    let plant = Plant::start("");
    eventually(|| (plant.cycles("g1").len() > 30).then_some(()).ok_or("few cycles".into()));
    plant.kill(&["g1"]);
    let (site, dir) = (&plant.site, plant.process("g1").log.clone().unwrap());
    let look = || ["log", "audit"].map(|it| site.ok(&format!("{it} {}", dir.display())));
    let before = look();
    assert!(before[0].matches(r#""kind":"cycle""#).count() > 30);

    let long_ago = SystemTime::now() - Duration::from_secs(2 * 3_600);
    files_under(&dir).iter().for_each(|it| File::open(it).unwrap().set_modified(long_ago).unwrap());
    log_files::create_next(&dir).unwrap();
    (0..2).for_each(|_| log_files::tidy(&dir, KEEP_BYTES).unwrap());
    assert!(log_files::paths(&dir).unwrap()[0].to_string_lossy().ends_with(".jsonl.pack"));
    assert_eq!(look(), before);
    site.fails("log plant/lines", "holds no log");
}
