//! Copies free the entries that all have applied, though some disk may not have them yet.

use super::*;

#[test]
fn writes_that_a_hung_disk_lacks_are_kept_after_the_others_have_freed_their_entries() {
    over_seeds(12, |seed| {
        let mut story = Story::steady(Setup::default(), seed);
        let [hung, dead, sound] = [0, 1, 2].map(|nth| [A, B, C][(seed as usize + nth) % 3]);
        let point = story.world.writable_points()[0];
        let stall = story.inject(Fault::DiskStall(hung));
        for _ in 0..300 {
            story.world.write(copy(sound), &[point]);
            story.wait(20);
        }
        story.write(sound, &[point]).1.unwrap();
        let saved = story.read(sound, point).unwrap().version;
        let victims = &[hung, sound, dead][..seed as usize / 3];
        let dark = story.inject_at(victims, Fault::PowerCut);
        story.heal(stall);
        story.heal(dark);
        story.wait(if victims.is_empty() { 0 } else { 4_000 });
        story.inject(Fault::PowerCut(dead));
        story.wait(3_000);
        assert_eq!(story.read(hung, point).unwrap().version, saved, "seed {seed}");
        story.write(hung, &[point]).1.unwrap();
        story.end();
    });
}
