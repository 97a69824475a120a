//! Messages that decode, and yet are not what any copy would send.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use baton_log::{Effect, Message, Replica};
use baton_model::{CopyId, Now};
use baton_sim::log::{Plant, Sent};
use baton_sim::ms;

use crate::steps::line;

/// Each kind of message of a write, a survey and a restart, with its recipient as that was when it was sent.
fn samples() -> Vec<(Sent, Replica)> {
    let (mut plant, [a, b, c]) = line();
    let (mut samples, mut kinds) = (Vec::new(), BTreeSet::new());
    let mut watch = |plant: &mut Plant, span: Duration, act: &dyn Fn(&mut Plant)| {
        let (end, mut batch) = (plant.now() + span, plant.record(act));
        while plant.now() < end {
            for sent in batch {
                let kind = sent.message.to_string().replace(char::is_numeric, "");
                let recipient = plant.replica(sent.to).filter(|_| kinds.insert((sent.to, kind)));
                samples.extend(recipient.map(|it| (sent, it.clone())));
            }
            batch = plant.record(|plant| plant.run_for(Duration::from_micros(50)));
        }
    };
    watch(&mut plant, ms(20), &|plant| [b, c].into_iter().for_each(|it| _ = plant.write(it, [0])));
    watch(&mut plant, ms(20), &|plant| plant.survey(c));
    watch(&mut plant, ms(1_500), &|plant| {
        plant.kill(a, true);
        plant.write(b, [1]);
    });
    watch(&mut plant, ms(1_500), &|plant| plant.start(a));
    samples
}

/// Gives a replica the message, and then some seconds on a sound disk.
fn take(mut replica: Replica, from: CopyId, message: Message) {
    let mut now = Now { local: replica.deadline(), ..Now::default() };
    replica.handle_message(now, from, message);
    for wait in [1, 100, 1_000, 1_000].map(ms) {
        while let Some(effect) = replica.poll_effect() {
            if matches!(effect, Effect::Save(_)) {
                replica.handle_saved(now, Ok(()));
            }
        }
        now.local = now.local + wait;
        replica.handle_timeout(now);
    }
}

#[test]
fn no_message_with_one_field_garbled_makes_a_copy_panic() {
    let mut highest = [0xff; 10];
    highest[9] = 1;
    let (mut taken, mut panics) = (0, Vec::new());
    for (Sent { from, message, .. }, recipient) in samples() {
        let bytes = postcard::to_stdvec(&message).unwrap();
        for (at, &byte) in bytes.iter().enumerate() {
            let near = [0, 7, 0x7f, byte.wrapping_add(1), byte.wrapping_sub(1), byte ^ 8];
            for other in near.chunks(1).chain([&highest[..], &highest[2..]]) {
                let garbled = [&bytes[..at], other, &bytes[at + 1..]].concat();
                let Ok(garbled) = postcard::from_bytes::<Message>(&garbled) else { continue };
                let give = || take(recipient.clone(), from.copy, garbled.clone());
                taken += 1;
                panics.extend(catch_unwind(AssertUnwindSafe(give)).err().map(|_| garbled));
            }
        }
    }
    assert!(taken > 1_000, "only {taken} garbled messages decode");
    assert!(panics.is_empty(), "{} messages make a copy panic, as {:?}", panics.len(), panics[0]);
}

#[test]
fn no_message_makes_a_copy_promise_a_view_that_leaves_no_room_for_the_next() {
    let highest = (0..8).map(|leader| postcard::to_stdvec(&((1_u64 << 62) - 8 + leader)).unwrap());
    for (Sent { from, message, .. }, recipient) in samples() {
        let bytes = postcard::to_stdvec(&message).unwrap();
        for (at, view) in (0..bytes.len()).flat_map(|at| highest.clone().map(move |it| (at, it))) {
            let lie = [&bytes[..at], &view, &bytes[at + 1..]].concat();
            let Ok(lie) = postcard::from_bytes::<Message>(&lie) else { continue };
            let mut replica = recipient.clone();
            replica.handle_message(
                Now { local: replica.deadline(), ..Now::default() },
                from.copy,
                lie,
            );
            assert!(replica.status().promised.0 < 3 << 60, "{message}, at byte {at}");
        }
    }
}
