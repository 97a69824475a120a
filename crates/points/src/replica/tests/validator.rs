use super::*;
use crate::replica::streams::Streams;
use crate::replica::validator::Validator;
use crate::stream::Mark;

#[test]
fn a_part_fits_only_if_its_ids_exist_and_its_numbers_can_have_been_reached() {
    let (cx, state) = serving();
    let streams = Streams::new(&cx.line, cx.now.local);
    let mut validator = Validator::new(cx.roster(), &label(), cx.now.local);
    let mut fits = |part| validator.fits(&cx, &state.values, &streams, &part);
    assert!(fits(Part::Learn(write(1_000_000, B, 7.0))));
    assert!(!fits(Part::Learn(write(u64::MAX, B, 7.0))));
    assert!(!fits(Part::Learn(Batch {
        values: vec![(Register(u32::MAX), 7.0)],
        ..write(1, B, 7.0)
    })));
    assert!(fits(Part::Newest { stream: STREAMS - 1, mark: Mark::default() }));
    assert!(!fits(Part::Newest { stream: STREAMS, mark: Mark::default() }));
}
