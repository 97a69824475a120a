use baton_model::{Epoch, LocalTime};

use super::super::link::Subject;
use super::super::outlines::{Offers, Outlines};
use super::*;
use crate::message::{Bulky, Occasion, Preview};

const OCCASION: Occasion = Occasion::Refresh(Epoch(1));
const SUBJECT: Subject = Subject::Preview(OCCASION);

fn at(millis: u64) -> LocalTime {
    LocalTime::default() + ms(millis)
}

/// It is ten slices long.
fn recipe() -> Batch {
    Batch { values: (0..5_000).map(|n| (Register(n), n.into())).collect(), ..write(1, B, 0.0) }
}

fn whole() -> Bulky {
    let (saved, pending) = (vec![write(2, C, 1.0)], vec![recipe()]);
    let (named, revocable) = Default::default();
    Bulky::Preview(Box::new(Preview {
        occasion: OCCASION,
        saved,
        changes: 0,
        pending,
        named,
        revocable,
    }))
}

/// B and C have each sent us an outline of the same preview.
fn outlined(ours: &[Batch]) -> (Outlines, Offers) {
    let (mut outlines, mut offers) = (Outlines::default(), Offers::default());
    for peer in [B, C] {
        let Part::Outline(outline) = offers.outline(at(0), A, whole()) else { panic!() };
        outlines.take(at(0), peer, *outline, ours);
    }
    (outlines, offers)
}

/// Has these peers answer for as long as they are asked, and returns how many slices that took.
fn serve(outlines: &mut Outlines, offers: &mut Offers, now: LocalTime, peers: &[CopyId]) -> usize {
    let mut asked = outlines.ask(now, Duration::ZERO);
    let mut count = 0;
    while let Some((peer, wanted)) = asked.pop() {
        let Part::Slices { request, slices } = offers.answer(now, A, &wanted) else { panic!() };
        if peers.contains(&peer) {
            count += slices.len();
            outlines.take_slices(now, peer, request, &slices);
            asked.extend(outlines.ask(now, Duration::ZERO));
        }
    }
    count
}

fn filled(outlines: &mut Outlines) -> Vec<(CopyId, Part)> {
    iter::from_fn(|| outlines.poll_filled(at(0))).collect()
}

#[test]
fn what_two_peers_have_is_fetched_once_and_what_we_have_is_not_fetched() {
    for (ours, fetched) in [(vec![], 10), (vec![recipe()], 0)] {
        let (mut outlines, mut offers) = outlined(&ours);
        assert_eq!(serve(&mut outlines, &mut offers, at(0), &[B, C]), fetched);
        assert!(filled(&mut outlines) == [(B, whole().into()), (C, whole().into())]);
    }
}

#[test]
fn other_values_of_the_same_version_fill_no_outline() {
    let mut remains = recipe();
    remains.values.remove(4_999);
    let (mut outlines, mut offers) = outlined(&[remains]);
    assert_eq!(serve(&mut outlines, &mut offers, at(0), &[B, C]), 1);
    assert!(filled(&mut outlines)[0] == (B, whole().into()));
}

#[test]
fn what_a_dead_peer_owes_is_asked_of_another() {
    let (mut outlines, mut offers) = outlined(&[]);
    serve(&mut outlines, &mut offers, at(0), &[C]);
    assert!(filled(&mut outlines).is_empty());
    serve(&mut outlines, &mut offers, at(400), &[C]);
    assert_eq!(filled(&mut outlines).len(), 2);
}

#[test]
fn an_outline_is_given_up_when_its_source_has_let_go_of_it_or_is_silent() {
    let (mut outlines, _) = outlined(&[]);
    serve(&mut outlines, &mut Offers::default(), at(0), &[B]);
    assert!(!outlines.has(B, SUBJECT) && outlines.has(C, SUBJECT));
    outlines.expire(at(3_000));
    assert!(outlines.is_empty());
}

#[test]
fn no_outline_from_before_a_reseed_is_filled_after_it() {
    let (mut outlines, mut offers) = outlined(&[]);
    outlines.note_reseeds(Reseeds { heard: 1, done: 1 });
    serve(&mut outlines, &mut offers, at(0), &[B, C]);
    assert!(filled(&mut outlines).is_empty());
}
