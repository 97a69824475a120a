use super::*;
use crate::Error;

#[test]
fn a_withheld_answer_leaves_once_the_disk_has_synced_unless_its_asker_has_restarted() {
    let mut cx = context(Standing::Serving);
    cx.log.touch();
    for peer in [B, C] {
        cx.link.send_once_synced(&cx.log, peer, Part::Want(Version::INITIAL));
    }
    assert_eq!(sent(&mut cx), []);
    assert!(cx.link.meet(C.into(), BootId(2)));
    sync(&mut cx);
    assert_eq!(recipients(&mut cx), [B.into()]);
}

#[test]
fn behind_a_queue_changes_are_refused_and_messages_wait_for_a_tick() {
    let mut cx = context(Standing::Serving);
    (0..5).for_each(|_| cx.link.tick(cx.now.local, Some(ms(1_000))));
    assert_eq!(cx.link.check_for_queue(), Err(Error::Swamped));
    assert_eq!(sent(&mut cx), []);
    cx.link.send(B, Part::Want(Version::INITIAL));
    assert_eq!(sent(&mut cx), []);
    cx.link.tick(cx.now.local, Some(ms(1_000)));
    assert_eq!(recipients(&mut cx), [B.into()]);
}
