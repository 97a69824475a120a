//! Only the lease plane has failed, so a survivor's log goes on following a majority.

use baton_points::Notice;

use super::*;

/// A step between the two notices would pass the entry without taking it.
#[test]
fn control_has_a_saved_write_before_it_hears_that_the_survivors_log_goes_that_far() {
    let mut story = on_the_lease_plane(Story::steady(Setup::default(), 0));
    let leader = NodeId::from(story.status(A).view.leader());
    let survivor = story.next_after(leader);
    story.cut(&story.copies(), &story.copies());
    story.make_survivor(survivor);

    // It wakes to the entry, its commit and a tick, all at once.
    let stall = story.inject(Fault::Stall(survivor, Some(Plane::Points)));
    let value = story.save(leader);
    story.wait(500);
    story.heal(stall);
    story.wait(200);

    let notices = &story.world.history().notices[&copy(survivor)];
    let given = notices.iter().enumerate().find_map(|(nth, notice)| {
        let Notice::Settings(writes) = notice else { return None };
        Some((nth, writes.settings.iter().find(|it| it.1.value == value)?.1.position))
    });
    let (nth, position) = given.expect("the write has come");
    let passes_it = |it: &&Notice| matches!(it, Notice::Alone(it) if it.through >= position);
    assert_eq!(notices[..nth].iter().find(passes_it), None);
    story.end();
}
