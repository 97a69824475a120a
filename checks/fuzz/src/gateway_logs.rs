//! Any bytes as a gateway's log, read by the gateway when it starts and by the audit.

use std::fs;
use std::sync::LazyLock;

use baton_audit::{LogRecord, Records};
use baton_model::Line;
use tempfile::TempDir;

static LINE: LazyLock<Line> = LazyLock::new(|| baton_model::example(3));

thread_local! {
    static DIR: TempDir = tempfile::tempdir().unwrap();
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    DIR.with(|dir| {
        let extension = if bytes.starts_with(&[0x1f]) { "jsonl.gz" } else { "jsonl" };
        let path = dir.path().join("0000000001-20270101T000000Z").with_extension(extension);
        fs::write(&path, bytes).unwrap();
        let obeyed = baton_node::gateway::last_epoch_obeyed(dir.path(), &LINE);
        assert!(obeyed.is_none_or(|epoch| LINE.roster().could_draw(epoch)));
        baton_node::gateway::logged_actions(dir.path());
        fs::remove_file(path).unwrap();
    });
    let mut records = Records::new("example");
    let log = bytes.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<LogRecord>);
    for record in log {
        records.push_log("g1", record);
    }
    assert!(!records.judge().to_string().is_empty());
}
