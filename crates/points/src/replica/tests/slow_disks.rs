//! A copy that can follow the log is soon in sync.

use super::*;

#[test]
fn a_copy_with_a_slower_disk_gets_back_in_sync_under_steady_writes() {
    let mut trio = Trio::serving();
    let [leader, _, slow] = trio.roles();
    trio.copies[slow].is_cut_off = true;
    trio.run(32_000);
    assert!(!trio.status(leader).out_of_sync.is_empty());
    trio.save(leader, 2.0);
    trio.run(1_000);
    trio.copies[slow].is_cut_off = false;
    for round in 0..1_000 {
        trio.copies[slow].disk = Health::Hung;
        if let Some(Effect::Save { save, .. }) =
            trio.copies[slow].saving.take_if(|_| round % 10 == 0)
        {
            let copy = &mut trio.copies[slow];
            copy.replica.handle_saved(trio.now, copy.store.save(&save));
        }
        trio.begin(leader, vec![(POINT, 1.0)]).unwrap();
        trio.run(3);
    }
    assert!(trio.status(leader).out_of_sync.is_empty());
}
