//! Changes of the in-sync set, beside a second fault.

use baton_sim::log::{DiskFault, Setup};
use baton_sim::ms;

use crate::steps::{SETTLE, line_with, save};

/// A change that cannot be committed counts all the same, so it would make the full disk one that is needed.
#[test]
fn a_long_reboot_beside_a_full_disk_does_not_stop_writes_for_good() {
    let (mut plant, [a, b, c]) =
        line_with(Setup { removes_after: Some(ms(3_000)), ..Setup::default() });
    save(&mut plant, a, 0);
    plant.run_for(ms(500));
    plant.set_disk(b, Some(DiskFault::Full));
    plant.kill(c, true);
    plant.run_for(SETTLE);
    plant.start(c);
    plant.run_for(SETTLE * 4);
    save(&mut plant, a, 0);
}
